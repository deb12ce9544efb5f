"""Checks on a new file's `halt_above` and `halt_below`. A limit that cannot do its job is worse than none.

Stored experiments are not held to these.
"""

import re

from switchback.schedule.experiment import Metric
from switchback.schedule.rules import refuse
from switchback.schedule.selectors import parse_selectors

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
    for field, limit in _limits(metric):
        if _is_share(metric) and not 0 <= limit <= _whole(metric):
            raise refuse(
                f"metrics.{name}.{field}",
                f"{name} is a share of requests, from 0 to {_whole(metric):g}, and never {limit:g}. "
                f'For a percentage, write {field} = "{abs(limit):g}%".',
            )


def notes(name: str, metric: Metric) -> list[str]:
    """Nothing in the file says whether nodes record this metric as 0 or 1."""
    return [
        f"{name} has {field} = {limit:g}, which a share of requests can never cross. "
        f'If it is one, write {field} = "{limit:g}%". If not, give it a `unit`.'
        for field, limit in _limits(metric)
        if _may_be_share(name, metric) and _whole(metric) < limit <= 100
    ]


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


def _is_share(metric: Metric) -> bool:
    """Whether it divides some of a counter's series by that counter."""
    if not metric.per:
        return False
    whole = parse_selectors(metric.per)
    return all(
        any(part.name == each.name and set(each.matchers) <= set(part.matchers) for each in whole)
        for part in parse_selectors(metric.series)
    )
