"""What a full launch would do, by brute force, beside the seals that an experiment would have.

1. A world draws every request once. It then says what each would have recorded under any arm.
2. The seals have each request under the arm that was served, and as long after its flip as it came.
3. The truth has each request twice: on control, and long after a launch. It is the statistic of all of them,
   washouts included, over the whole run, on the clusters that the experiment lists last.

So the truth uses no weight, window or estimate of the analysis.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from switchback.ledger.seal import Deaths, ExcludedSummary, Member, MetricSummary, Seal
from switchback.schedule.durations import UNITS_US
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import KEPT, SLICES, BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Status
from verification.calibration import estimator
from verification.calibration.layout import Floats, Ints

HOUR_US = UNITS_US["h"]
_ROSTER = (Member("a" * 32, "app", "app"),)
_DROPPED_BITS = 47
"""Of a float, to give its bucket."""

Values = dict[str, Floats]
"""By recorded metric and request. NaN where a request does not record it."""


class Requests(NamedTuple):
    """Of one cluster in one block."""

    cluster: str
    hours: Floats
    """When each came, from the start of the run."""
    random: np.random.Generator
    """It gives the same draws under every arm."""
    arm: str
    stay_hours: Floats
    """How long the cluster had run that arm."""
    is_truth: bool
    """The whole fleet has always run that arm."""

    @property
    def treated(self) -> bool:
        return self.arm != "control"

    @property
    def minutes(self) -> Floats:
        """Past the hour."""
        return self.hours % 1 * 60

    def around(self, mean: Floats | float, share: float = 0.05) -> Floats:
        """A value for each, which scatters by that share."""
        return mean * self.random.normal(1, share, len(self.hours))


@dataclass(frozen=True)
class World:
    rate: Callable[[str, Floats], Floats | float]
    """Takes a cluster and times in hours, and gives its requests an hour. It is read once a minute."""
    serve: Callable[[Requests], Values]


@dataclass(frozen=True)
class Run:
    world: World
    record: ExperimentRecord
    """Its blocks are whole minutes, and frozen. Its pauses cover whole blocks."""
    seed: int = 0

    def judged(self, *neighbours: ExperimentRecord, end_block: float = math.inf) -> estimator.Results:
        """With `end_block`, it is an early look."""
        sealed = (seal for seal in self.seals() if seal.plan.block < end_block)
        return estimator.from_record(sealed, self.record, neighbours)

    def looks(
        self, end_blocks: Iterable[int], neighbours: Sequence[ExperimentRecord] = ()
    ) -> Iterator[estimator.Results]:
        """Each end is of a pair, and later than the last."""
        seals = list(self.seals())
        spans = pairwise((0, *end_blocks))
        parts = ([seal for seal in seals if first <= seal.plan.block < end] for first, end in spans)
        return estimator.as_seals_come(parts, self.record, neighbours)

    def truth(
        self, metric: str, quantile: float | None = None, arm: str = "treatment"
    ) -> tuple[float, float]:
        """That statistic on control, and after a launch of the arm."""
        ratio = self.record.experiment.metrics[metric].ratio

        def statistic(values: Values) -> float:
            if ratio:
                return float(np.nansum(values[ratio[0]]) / np.nansum(values[ratio[1]]))
            own = values[metric]
            return float(np.nanmean(own) if quantile is None else np.nanquantile(own, quantile))

        return statistic(self._all_on("control")), statistic(self._all_on(arm))

    def seals(self) -> Iterator[Seal]:
        record, schedule = self.record, Schedule(self.record)
        for cluster in record.clusters():
            last, since_hours = "control", -math.inf
            for plan in schedule.plans(cluster, 0, record.end_us) or ():
                is_paused = any(
                    each.covers(cluster) and each.from_us <= plan.start_us < (each.until_us or math.inf)
                    for each in record.pauses
                )
                if (arm := "control" if is_paused else record.arm_name(plan.version, plan.arm)) != last:
                    last, since_hours = arm, self._hours(plan.start_us)
                hours, values = self._served(cluster, plan.block, arm, since_hours)
                slices = np.searchsorted(
                    [self._hours(edge) for edge in plan.edges_us()[1:-1]], hours, "right"
                )
                yield _seal(cluster, plan, slices, values, is_paused)

    def _all_on(self, arm: str) -> Values:
        found = defaultdict(list)
        for cluster in self.record.experiment.weights:
            for block in range(self.record.blocks):
                for name, values in self._served(cluster, block, arm, None)[1].items():
                    found[name].append(values)
        return {name: np.concatenate(parts) for name, parts in found.items()}

    def _served(self, cluster: str, block: int, arm: str, since_hours: float | None) -> tuple[Floats, Values]:
        random = np.random.default_rng([self.seed, block, *cluster.encode()])
        minutes = self.record.experiment.block_us // UNITS_US["m"]
        starts = block * minutes + np.arange(minutes)
        counts = random.poisson(self.world.rate(cluster, (starts + 0.5) / 60) / 60, minutes)
        hours = (starts.repeat(counts) + random.random(counts.sum())) / 60
        stay_hours = hours - (-math.inf if since_hours is None else since_hours)
        return hours, self.world.serve(Requests(cluster, hours, random, arm, stay_hours, since_hours is None))

    def _hours(self, at_us: int) -> float:
        return (at_us - self.record.experiment.start_us) / HOUR_US


def _seal(cluster: str, plan: BlockPlan, slices: Ints, values: Values, is_paused: bool) -> Seal:
    counts = tuple(np.bincount(slices, minlength=SLICES).tolist())
    whole = {name: _summary(slices, values[name]) for name in plan.metrics}
    nothing = _summary(slices[:0], np.zeros(0))
    return Seal(
        cluster=cluster,
        plan=plan,
        sealed_us=plan.end_us,
        versions=(plan.version,),
        roster=_ROSTER,
        missing=(),
        confirmed=nothing.slice_counts if is_paused else counts,
        excluded={Status.SUSPENDED.label: counts} if is_paused else {},
        metrics=dict.fromkeys(whole, nothing) if is_paused else whole,
        excluded_metrics={
            name: ExcludedSummary(each.slice_counts, each.slice_sums)
            for name, each in whole.items()
            if is_paused
        },
        deaths=Deaths(0, (), 0),
    )


def _summary(slices: Ints, values: Floats) -> MetricSummary:
    slices, values = slices[~np.isnan(values)], 1.0 * values[~np.isnan(values)]
    kept = values[(slices >= KEPT.start) & (slices < KEPT.stop)]
    signs = np.where(kept < 0, -1, 1)
    keys, counts = np.unique(signs * (np.abs(kept).view(np.int64) >> _DROPPED_BITS), return_counts=True)
    return MetricSummary(
        count=len(kept),
        sum=float(kept.sum()),
        buckets=tuple(keys.tolist()),
        bucket_counts=tuple(counts.tolist()),
        slice_counts=tuple(np.bincount(slices, minlength=SLICES).tolist()),
        slice_sums=tuple((1.0 * np.bincount(slices, values, SLICES)).tolist()),
        slice_invalid=(0,) * SLICES,
    )
