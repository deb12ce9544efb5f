"""A limit or a margin on a share of requests, where 1 is all of them and is easily typed for 1%.

1. A new file is refused if it shows that a metric is a share, and gives it a number that could do no job.
2. If it only may be one, the file gets a note, since nothing but its values can tell.
3. Whatever judges the values ignores a `doubtful` margin once they show a share. So that holds for stored
   experiments too. A `unit` other than `%` is the user's word that the metric is something else, unless it
   has the name of a middleware's flag.
"""

import re

from switchback.schedule.experiment import Metric
from switchback.schedule.implied import IMPLIED
from switchback.schedule.rules import refuse
from switchback.schedule.selectors import parse_selectors

WIDEST_MARGIN = 0.5
"""Nobody accepts harm to half of all requests, so a margin from here up was meant as a percentage."""
WIDE_MARGIN = 0.1
_UNIT_IN_NAME = re.compile(r"[_.](ns|us|ms|s|seconds|bytes)\Z")


def from_percent(path: str, field: str, metric: Metric, percent: float) -> float:
    """In the metric's units. `path` is the metric's place in the file."""
    name = path.removeprefix("metrics.")
    if not _may_be_share(name, metric):
        raise refuse(
            f"metrics.{name}.{field}",
            f"a percentage is for a share of requests, such as an error rate. Give {name} a plain number.",
        )
    return _whole(metric) * percent / 100


def check(name: str, metric: Metric) -> None:
    bad, good = ("halt_above", "halt_below") if metric.better == "lower" else ("halt_below", "halt_above")
    if getattr(metric, bad) is None and getattr(metric, good) is not None:
        raise refuse(
            f"metrics.{name}.{good}",
            f"{metric.better} is better for {name}, so this would halt only a treatment that helps. "
            f"Write `{bad}`, or give both to keep {name} within a range.",
        )
    if (
        _is_flag(name, metric)
        and metric.unit == "%"
        and (_limits(metric) or has_doubtful_margin(name, metric))
    ):
        raise refuse(
            f"metrics.{name}.unit",
            f'middlewares record {name} as 0 or 1, and "%" would put its margin and limits on a scale of '
            "100. Remove it, since a share is shown as a percentage anyway. If you record 0 or 100, write "
            'unit = "percent".',
        )
    if not _is_share(name, metric):
        return
    for field, limit in _limits(metric):
        if limit < 0 or _is_never_crossed(metric, field, limit):
            raise refuse(
                f"metrics.{name}.{field}",
                f"{name} is a share of requests, from 0 to {_whole(metric):g}, and never crosses {limit:g}. "
                f'For a percentage, write {field} = "{abs(limit):g}%".',
            )
    if has_doubtful_margin(name, metric):
        raise refuse(
            f"metrics.{name}.margin",
            f"{name} is a share of requests, from 0 to 1, so this would excuse nearly any harm. "
            f"{ways_to_write(metric)}",
        )


def notes(name: str, metric: Metric) -> list[str]:
    """Nothing in the file says whether nodes record this metric as 0 or 1."""
    found = [
        f"{name} has {field} = {limit:g}, which a share of requests can never cross. "
        f'If it is one, write {field} = "{limit:g}%". If not, give it a `unit`.'
        for field, limit in _limits(metric)
        if _may_be_share(name, metric) and _is_never_crossed(metric, field, limit) and limit <= 100
    ]
    margin = metric.margin or 0
    if has_doubtful_margin(name, metric):
        found.append(
            f"{name} has margin = {margin:g}, which is ignored if its values are all from 0 to 1. "
            f"{ways_to_write(metric)}"
        )
    elif _is_share(name, metric) and _whole(metric) == 1 and margin >= WIDE_MARGIN:
        found.append(
            f"{name} has margin = {margin:g}, which accepts harm to {100 * margin:g} in each 100 requests. "
            f"For {margin:g} of a percentage point, write margin = {margin / 100:g}."
        )
    return found


def has_doubtful_margin(name: str, metric: Metric) -> bool:
    """The unit `%` does not say whether nodes record a whole as 1 or as 100."""
    may_be_share = _may_be_share(name, metric) and (metric.scale or 1) == 1
    return (may_be_share or _is_flag(name, metric)) and (metric.margin or 0) >= WIDEST_MARGIN


def has_doubtful_margin_by_totals(name: str, metric: Metric) -> bool:
    """For what sees only counts and sums, in which a rare 100 looks like a hundred 1s."""
    return has_doubtful_margin(name, metric) and (_whole(metric) == 1 or _is_flag(name, metric))


def ways_to_write(metric: Metric) -> str:
    """For a doubtful margin."""
    margin = metric.margin or 0
    return (
        f'Write margin = {margin / 100:g} for that many percentage points, or margin = "{margin:g}%" for '
        "that much of control. If it is no share, give it its own `unit`."
    )


def _is_never_crossed(metric: Metric, field: str, limit: float) -> bool:
    return limit > _whole(metric) or (field, limit) == ("halt_above", _whole(metric))


def _limits(metric: Metric) -> list[tuple[str, float]]:
    limits = ("halt_above", metric.halt_above), ("halt_below", metric.halt_below)
    return [(field, limit) for field, limit in limits if limit is not None]


def _whole(metric: Metric) -> float:
    """What a share is when it holds for every request."""
    return metric.scale or (100 if metric.unit == "%" and not metric.series else 1)


def _may_be_share(name: str, metric: Metric) -> bool:
    has_unit = metric.unit not in ("", "%") or _UNIT_IN_NAME.search(name)
    is_histogram = metric.series and not (metric.per or metric.gauge)
    return not (has_unit or metric.quantiles or is_histogram)


def _is_flag(name: str, metric: Metric) -> bool:
    return name in IMPLIED and not (metric.series or metric.ratio or metric.unit == "percent")


def _is_share(name: str, metric: Metric) -> bool:
    """Whether it is a middleware's flag, or divides some of a counter's series by that counter."""
    if not metric.per:
        return _is_flag(name, metric) and _may_be_share(name, metric) and not metric.unit
    whole = parse_selectors(metric.per)
    return all(
        any(part.name == each.name and set(each.matchers) <= set(part.matchers) for each in whole)
        for part in parse_selectors(metric.series)
    )
