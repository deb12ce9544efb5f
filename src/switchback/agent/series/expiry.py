"""Counters that leave a page and come back, with no start of their own. No I/O, and no clock.

Nothing says whether such a series has begun again from 0, so its value on return is only a baseline. But one
that expires while it is idle, as a rare error's does, has all its events in that value.

1. One return of a series that had stopped growing is an accident, and is only named.
2. A second shows that the name's events go uncounted as a rule. A ratio would read them as 0, so it is
   refused from that source, unless a series of its denominator came back with them.
"""

from collections import Counter

from switchback.agent.series.points import Series
from switchback.agent.series.rules import Rules

EXPIRES = (
    "{} has series that expire and come back, and does not say from what count, so their events would read "
    "as 0. Export its _created times, or keep its series"
)


class Expiry:
    def __init__(self) -> None:
        self.refused: dict[str, str] = {}
        """As in `Page.unidentified`."""
        self._doubted = Counter[tuple[str, str]]()
        """By metric and name, in how many readings."""
        self._returned: list[Series] = []

    def note_return(self, series: Series) -> None:
        self._returned.append(series)

    def settle(self, rules: Rules) -> None:
        if not (self._returned or self._doubted):
            return
        uses = [(series, use) for series in self._returned for use in rules.uses(series) if use.rule.per]
        pers = {(use.rule, series.labels): (series.name, use.suffix) for series, use in uses if use.is_per}
        alone = set[tuple[str, str]]()
        for series, use in uses:
            if not use.is_per and pers.get((use.rule, series.labels)) in (None, (series.name, use.suffix)):
                alone.add((use.rule.metric, series.name))
        self._doubted.update(alone)
        self._returned = []
        metrics = {rule.metric for rule in rules.rules}
        self.refused = {
            metric: EXPIRES.format(name)
            for (metric, name), readings in self._doubted.items()
            if readings > 1 and metric in metrics
        }
