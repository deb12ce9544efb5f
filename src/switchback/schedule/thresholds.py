"""What a grant tells a node of where harm begins, for when it is cut off.

1. A level that the watch has stored holds for its cluster and metric in every later version, until another is
   stored. It lapses only if the metric is no longer watched, or measures something else.
2. A grant has the thresholds of every version that it has blocks of, since no other grant may follow it.
"""

from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter
from typing import Literal

from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import ExperimentRecord, Version
from switchback.wire.messages import Threshold

FEWEST = 20


def made_of(metric: Metric) -> tuple[object, ...]:
    """While this stays the same, so does what is usual for it."""
    return metric.ratio, metric.series, metric.per, metric.scale, metric.series_unit, metric.gauge


def with_levels(experiment: Experiment) -> dict[str, tuple[object, ...]]:
    """The metrics that can have a level, each with what that level is of."""
    return {
        name: (metric.better, *made_of(metric))
        for name, metric in experiment.metrics.items()
        if _limit_of(metric) is not None or (experiment.auto_halt and metric.gauge != "sum")
    }


def levels_of(record: ExperimentRecord, version: Version) -> dict[str, dict[str, float]]:
    """By metric and cluster. A limit that an edit sets replaces one, unless the default rule is nearer."""
    wanted, auto_halt, found = with_levels(version.experiment), version.experiment.auto_halt, {}
    stored = (one for one in record.grave_levels if one.version <= version.number and one.metric in wanted)
    for one in sorted(stored, key=attrgetter("version")):
        then = record.versions[one.version - 1].experiment
        if with_levels(then).get(one.metric) != wanted[one.metric]:
            continue
        metric = version.experiment.metrics[one.metric]
        limit, sign = _limit_of(metric), 1 if metric.better == "lower" else -1
        is_as_it_was = limit == _limit_of(then.metrics[one.metric]) and then.auto_halt <= auto_halt
        found[one.metric] = {
            cluster: level
            for cluster, level in zip(sorted(then.weights), one.limits, strict=False)
            if level is not None and cluster in version.experiment.weights
            if limit is None or is_as_it_was or (auto_halt and sign * level < sign * limit)
        }
    return found


def thresholds_of(record: ExperimentRecord, version: Version) -> dict[str, tuple[Threshold, ...]]:
    """By cluster, while that version is in force."""
    later = (each for each, _ in record.spans(version.first_block, record.horizon) if each is not version)
    found = defaultdict[str, dict[Threshold, None]](dict)
    for each in (version, *later):
        for cluster, threshold in _in_version(record, each):
            found[cluster][threshold] = None
    return {cluster: tuple(its) for cluster, its in found.items()}


def _in_version(record: ExperimentRecord, version: Version) -> Iterator[tuple[str, Threshold]]:
    """The levels that the watch stored, or else the file's limits. Candidates share them."""
    experiment, levels = version.experiment, levels_of(record, version)
    for name, metric in experiment.metrics.items():
        top, per = metric.ratio or (name, "")
        sides: dict[Literal["lower", "higher"], float | None]
        sides = {"lower": metric.halt_above, "higher": metric.halt_below}
        for better, stated in sides.items():
            own = levels.get(name, {}) if better == metric.better else {}
            for cluster in experiment.weights:
                if (limit := own.get(cluster, stated)) is not None:
                    for arm in range(1, len(experiment.arms)):
                        yield cluster, Threshold(arm, top, better, float(limit), FEWEST, per)


def _limit_of(metric: Metric) -> float | None:
    """On its bad side."""
    return metric.halt_above if metric.better == "lower" else metric.halt_below
