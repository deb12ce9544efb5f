"""The latest blocks of one version of an experiment, sealed or not, kept for the rules that halt it.

A measurement counts under its block's scheduled arm, excluded or not: a treatment that crashes a cache has
its errors excluded. Nothing here may be shown, as most of it is unsealed.
"""

from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from operator import add

import msgspec
import numpy as np
from numpy.typing import NDArray

from switchback.analysis.halting.limits import RECENT_READINGS, broken_limit
from switchback.analysis.halting.twice_as_bad import RECENT_BLOCKS, Floats, KeptWindows, twice_as_bad
from switchback.clock import SECOND_US
from switchback.ledger.seal import ExcludedSummary, MetricSummary, Seal
from switchback.ledger.shards import cluster_of
from switchback.ledger.tally import Tally
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import Trip, Version
from switchback.wire.stamp import Arm

FRESH_US = 60 * SECOND_US
"""What arrives for a slice that ended longer ago is a backlog. It says nothing of the present."""

Slices = tuple[list[int], list[float]]
"""Counts and sums."""


class BlockTotals(msgspec.Struct, frozen=True, array_like=True):
    cluster: str
    """Or the name of one of its shards, until `by_cluster` has added them up."""
    block: int
    arm: Arm
    metrics: dict[str, Slices]

    @classmethod
    def of_seal(cls, seal: Seal) -> "BlockTotals":
        return cls(seal.cluster, seal.plan.block, seal.plan.arm, _added(seal.metrics, seal.excluded_metrics))

    @classmethod
    def of_kept(
        cls, seal: Seal, *parts: Mapping[str, tuple[int, float, *tuple[float, ...]]]
    ) -> "BlockTotals":
        """For a block that no longer `needs_slices`. Each total starts with a kept window's count and sum."""
        metrics: dict[str, Slices] = {}
        for name, totals in (item for part in parts for item in part.items()):
            counts, sums = metrics.setdefault(name, ([0] * SLICES, [0.0] * SLICES))
            counts[KEPT.start] += totals[0]
            sums[KEPT.start] += totals[1]
        return cls(seal.cluster, seal.plan.block, seal.plan.arm, metrics)

    @classmethod
    def of_tally(cls, cluster: str, tally: Tally) -> "BlockTotals":
        confirmed = {name: one.finish() for name, one in tally.metrics.items() if name in tally.plan.metrics}
        excluded = {name: one.finish() for name, one in tally.excluded_metrics.items()}
        return cls(cluster, tally.plan.block, tally.plan.arm, _added(confirmed, excluded))


def by_cluster(of_shards: Iterable[BlockTotals]) -> list[BlockTotals]:
    """A shard counts once, though both its owners may answer while it moves."""
    alike: dict[tuple[str, int, Arm], dict[str, BlockTotals]] = {}
    for each in of_shards:
        alike.setdefault((cluster_of(each.cluster), each.block, each.arm), {})[each.cluster] = each
    return [
        BlockTotals(*place, _summed(item for each in shards.values() for item in each.metrics.items()))
        for place, shards in alike.items()
    ]


def _added(*parts: Mapping[str, MetricSummary | ExcludedSummary]) -> dict[str, Slices]:
    return _summed((name, (s.slice_counts, s.slice_sums)) for part in parts for name, s in part.items())


def _summed(metrics: Iterable[tuple[str, tuple[Sequence[int], Sequence[float]]]]) -> dict[str, Slices]:
    totals: dict[str, Slices] = {}
    for name, (more_counts, more_sums) in metrics:
        counts, sums = totals.get(name, ([0] * SLICES, [0.0] * SLICES))
        totals[name] = list(map(add, counts, more_counts)), list(map(add, sums, more_sums))
    return totals


class RecentBlocks:
    """Each array has a metric's sum, its divisor and its count along one axis, as `limits.Readings` has."""

    def __init__(self, version: Version) -> None:
        self.version = version
        experiment = self._experiment = version.experiment
        self._rows = {cluster: row for row, cluster in enumerate(experiment.weights)}
        self._limited = [
            m.halt_above is not None or m.halt_below is not None for m in experiment.metrics.values()
        ]
        self._slice_ends_us = np.array(experiment.edges_us[1:])
        self._kept: dict[int, tuple[NDArray[np.int8], Floats]] = {}
        """By block: each cluster's arm, and its totals by metric in the kept slices that have ended."""
        self._fresh: dict[tuple[str, int], Floats] = {}
        """By cluster and block, the totals by metric and slice that are already in a reading."""
        self._readings: list[list[deque[Floats]]] = [
            [deque(maxlen=RECENT_READINGS) for _ in Arm] for _ in experiment.metrics
        ]

    @property
    def has_rules(self) -> bool:
        return self._experiment.auto_halt or any(self._limited)

    def first_block(self, now_us: int) -> int:
        """Earlier ones are of no use."""
        return max(self.version.first_block, (self._experiment.block_at(now_us) + 2 - RECENT_BLOCKS) // 2 * 2)

    def needs_slices(self, block: int, now_us: int) -> bool:
        return any(self._limited) and self._experiment.start_of(block + 1) > now_us - FRESH_US

    def look(self, blocks: Iterable[BlockTotals], now_us: int) -> Trip | None:
        """Take in blocks that may have changed since the last look. Repeats do no harm."""
        first, grid = self.first_block(now_us), self._experiment
        reading = np.zeros((len(Arm), len(grid.metrics), 3))
        changed = False
        for totals in blocks:
            if totals.metrics and totals.block >= first and totals.cluster in self._rows:
                values, ends_us = self._values(totals), grid.start_of(totals.block) + self._slice_ends_us
                changed |= self._keep(totals, values[:, :, KEPT][:, :, ends_us[KEPT] <= now_us].sum(axis=2))
                if any(self._limited) and (fresh := ends_us > now_us - FRESH_US).any():
                    reading[totals.arm] += self._growth(totals, values)[:, :, fresh].sum(axis=2)
        self._kept = {block: kept for block, kept in self._kept.items() if block >= first}
        fresh_block = grid.block_at(now_us - FRESH_US)
        self._fresh = {place: values for place, values in self._fresh.items() if place[1] >= fresh_block}
        return self._broken_limit(reading) or (
            self._twice_as_bad(first) if changed and grid.auto_halt else None
        )

    def _values(self, totals: BlockTotals) -> Floats:
        values = np.zeros((len(self._limited), 3, SLICES))
        for row, (name, metric) in zip(values, self._experiment.metrics.items(), strict=True):
            top, bottom = (totals.metrics.get(part) for part in metric.ratio or (name, name))
            if top:
                row[0] = top[1]
            if bottom:
                row[1], row[2] = bottom[1] if metric.ratio else bottom[0], bottom[0]
        return values

    def _keep(self, totals: BlockTotals, values: Floats) -> bool:
        """Return whether that is news."""
        if not values.any():
            return False
        if totals.block not in self._kept:
            rows = len(self._rows)
            self._kept[totals.block] = np.zeros(rows, np.int8), np.zeros((rows, *values.shape))
        (arms, kept), row = self._kept[totals.block], self._rows[totals.cluster]
        if np.array_equal(kept[row], values):
            return False
        arms[row], kept[row] = totals.arm, values
        return True

    def _growth(self, totals: BlockTotals, values: Floats) -> Floats:
        """A shard's new owner may be a commit behind the old one, which is no growth."""
        before = self._fresh.get((totals.cluster, totals.block), np.zeros_like(values))
        after = np.where(values[:, 2:] >= before[:, 2:], values, before)
        self._fresh[totals.cluster, totals.block] = after
        return after - before

    def _broken_limit(self, reading: Floats) -> Trip | None:
        for index, (name, metric) in enumerate(self._experiment.metrics.items()):
            if not self._limited[index]:
                continue
            readings = self._readings[index]
            for arm in Arm:
                if reading[arm, index, 2]:
                    readings[arm].append(reading[arm, index].copy())
            if reading[Arm.TREATMENT, index, 2]:
                control = np.array(readings[Arm.CONTROL] or self._last_control(index)).reshape(-1, 3)
                if rule := broken_limit(metric, np.array(readings[Arm.TREATMENT]), control):
                    return Trip(metric=name, rule=rule)
        return None

    def _last_control(self, index: int) -> list[Floats]:
        """For a server that has taken over while the whole fleet is on treatment."""
        by_block = (
            kept[arms == Arm.CONTROL, index].sum(axis=0) for _, (arms, kept) in sorted(self._kept.items())
        )
        return [totals for totals in by_block if totals[2]][-1:]

    def _twice_as_bad(self, first: int) -> Trip | None:
        arms = np.zeros((len(self._rows), max(self._kept) + 1 - first), np.int8)
        for index, (name, metric) in enumerate(self._experiment.metrics.items()):
            if self._limited[index]:
                continue
            values = np.zeros((*arms.shape, 3))
            for block, (block_arms, kept) in self._kept.items():
                arms[:, block - first], values[:, block - first] = block_arms, kept[:, index]
            windows = KeptWindows(first - self.version.first_block, arms, values[..., 0], values[..., 1])
            if twice_as_bad(windows, metric.better):
                return Trip(metric=name, rule="twice_as_bad")
        return None
