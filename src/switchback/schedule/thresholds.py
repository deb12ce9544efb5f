"""What a grant tells a node of where harm begins, for when it is cut off."""

from collections import defaultdict
from typing import Literal

from switchback.schedule.versions import ExperimentRecord, Version
from switchback.wire.messages import Threshold
from switchback.wire.stamp import Arm

FEWEST = 20


def thresholds_of(record: ExperimentRecord, version: Version) -> dict[str, tuple[Threshold, ...]]:
    """By cluster: the levels that the watch stored, or else the file's limits. Candidates share them."""
    experiment, clusters = version.experiment, sorted(version.experiment.weights)
    stored = {
        (one.arm, one.metric): one.limits for one in record.grave_levels if one.version == version.number
    }
    treated = range(1, len(experiment.arms))
    found: defaultdict[str, list[Threshold]] = defaultdict(list)
    for name, metric in experiment.metrics.items():
        arm, (top, per) = int(Arm.TREATMENT), metric.ratio or (name, "")
        sides: dict[Literal["lower", "higher"], float | None]
        sides = {"lower": metric.halt_above, "higher": metric.halt_below}
        for better, stated in sides.items():
            own = (
                dict(zip(clusters, stored.get((arm, name), ()), strict=False))
                if better == metric.better
                else {}
            )
            for cluster in clusters:
                if (limit := stated if own.get(cluster) is None else own[cluster]) is not None:
                    found[cluster] += (
                        Threshold(each, top, better, float(limit), FEWEST, per) for each in treated
                    )
    return {cluster: tuple(its) for cluster, its in found.items()}
