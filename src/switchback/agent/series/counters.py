"""What a counter's first value counts for. No I/O.

An SDK dates an observed counter from its first collection, whatever that had counted before. So a new series
has the same bytes whether it holds new events or a past, and only the experiment can say which. `increases`
finds the values that are first, and this decides on them. `pasts` checks those that have no date.
"""

from switchback.agent.series.points import Point, Series
from switchback.agent.series.rules import Rules, Use

BASELINE = (
    "has a new series, whose first value may hold a past, so it counts from then on. If its process adds to "
    'it from 0, declare counter = "added"'
)


def begins_at_zero(counter: str, point: Point) -> bool:
    """`counter` is the metric's declaration, if any. No SDK observes a histogram, but an exporter may."""
    if point.buckets is None:
        return counter == "added"
    return bool(point.start_us) or counter != "observed"


def measuring(rules: Rules, series: Series, increase: Point) -> set[str]:
    """The metrics whose measurements it counts. A numerator is an amount, which may have any size."""
    return {use.rule.metric for use in counting(rules, series, increase) if use.is_per or not use.rule.per}


def counting(rules: Rules, series: Series, increase: Point) -> tuple[Use, ...]:
    """The uses that it counts for. For the others it is only a baseline."""
    uses = rules.uses(series)
    if not increase.is_first:
        return uses
    return tuple(use for use in uses if begins_at_zero(use.rule.counter, increase))
