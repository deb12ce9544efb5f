"""What a screen needs of its seals: one value of each metric for each cluster and block.

A quantile is that of all an arm's requests, as in the verdict. A block's value is then that quantile, moved
by as much as its own share of requests beyond it would move it.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from switchback.analysis.candidates.estimate import Effects, Floats
from switchback.analysis.estimates.quantiles import quantiles_of, shares_below
from switchback.analysis.inputs.table import Integers, ran_its_arm, ratio
from switchback.clock import SECOND_US
from switchback.ledger.seal import Seal
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Status

Totals = Mapping[str, Sequence[float]]
"""By recorded metric, the count and then the sum."""


class Readings:
    def __init__(self, experiment: Experiment, clusters: Sequence[str]) -> None:
        """`experiment` is any version from the screen."""
        self.names = ["control", *sorted(experiment.candidates)]
        self.rows = {cluster: row for row, cluster in enumerate(clusters)}
        self.experiment = experiment
        self.arms = np.zeros((len(clusters), 0), np.int64)
        """By cluster and block, a place in `names`."""
        self.cells = {name: np.zeros((2, len(clusters), 0)) for name in experiment.metrics}
        """By metric: the values, and the traffic behind them, which is 0 where there is no value."""
        self._histograms: dict[tuple[int, int], tuple[Integers, Floats]] = {}
        """By cluster and block, if a quantile decides: the primary metric's buckets, and their counts."""
        self.failures = np.zeros((2, len(clusters), 0))
        """The deaths, and the share of requests that went unrecorded. NaN where nobody counted."""

    def reach(self, blocks: int) -> None:
        if (more := blocks - self.arms.shape[1]) > 0:
            self.arms = np.pad(self.arms, ((0, 0), (0, more)))
            self.cells = {name: np.pad(its, ((0, 0), (0, 0), (0, more))) for name, its in self.cells.items()}
            self.failures = np.pad(self.failures, ((0, 0), (0, 0), (0, more)), constant_values=np.nan)

    def add(self, record: ExperimentRecord, seal: Seal, included: Totals, excluded: Totals) -> None:
        """The seal needs its metrics only if a quantile decides."""
        plan = seal.plan
        self.reach(plan.block + 1)
        cell = self.rows[seal.cluster], plan.block
        self.arms[cell] = self.names.index(record.arm_name(plan.version, plan.arm))
        self.failures[:, *cell] = _failures(seal)
        left_out = sum(sum(counts[KEPT]) for counts in seal.excluded.values())
        if ran_its_arm(sum(seal.confirmed[KEPT]), left_out) and Status.SUSPENDED.label not in seal.excluded:
            for name, cells in self.cells.items():
                cells[:, *cell] = self._value(name, seal, included, excluded)
            primary = self.experiment.primary_metric
            if self.experiment.primary_quantile and self.cells[primary][1, *cell]:
                own = seal.metrics[primary]
                self._histograms[cell] = np.array(own.buckets, np.int64), np.array(own.bucket_counts, float)

    def effects(self, metric: str, turns: Sequence[range], quantile: float | None = None) -> Effects:
        """Each turn is the blocks in which one stay is measured. Only the primary metric has a `quantile`."""
        self.reach(turns[-1].stop if turns else 0)
        blocks = np.array(turns, np.int64).reshape(len(turns), -1) if turns else np.zeros((0, 1), np.int64)
        values, traffic = self.cells[metric][:, :, blocks]
        if quantile:
            values = self._around_quantiles(quantile, set(blocks.ravel().tolist()))[:, blocks]
        whole: Floats = traffic.sum(axis=2)
        means = (values * traffic).sum(axis=2) / np.where(whole > 0, whole, np.nan)
        return Effects(means, whole, self.arms[:, blocks].max(axis=2), len(self.names))

    def _around_quantiles(self, q: float, blocks: set[int]) -> Floats:
        """By cluster and block."""
        values, step = np.zeros(self.arms.shape), min(q, 1 - q) / 2
        for arm in range(len(self.names)):
            own = {
                cell: its
                for cell, its in self._histograms.items()
                if cell[1] in blocks and self.arms[cell] == arm
            }
            if not own:
                continue
            keys, counts = (np.concatenate(each) for each in zip(*own.values(), strict=True))
            distinct, places = np.unique(keys, return_inverse=True)
            merged = 1.0 * np.bincount(places, counts)
            low, middle, high = (
                float(quantiles_of(distinct, merged, each)) for each in (q - step, q, q + step)
            )
            below = counts * shares_below(distinct, np.array([middle]))[0, places]
            cell_of = np.repeat(np.arange(len(own)), [len(each) for each, _ in own.values()])
            beyond = below.sum() / counts.sum() - ratio(
                np.bincount(cell_of, below), np.bincount(cell_of, counts)
            )
            values[tuple(np.array(list(own)).T)] = middle + beyond * (high - low) / (2 * step)
        return values

    def _value(self, name: str, seal: Seal, included: Totals, excluded: Totals) -> tuple[float, float]:
        experiment, metric = self.experiment, self.experiment.metrics[name]
        count, total, *_ = included.get(metric.ratio[0] if metric.ratio else name, (0, 0))
        if metric.ratio:
            below = included.get(metric.ratio[1], (0, 0))[1] * bool(count or not metric.gauge)
            total *= experiment.tick_us / SECOND_US if metric.gauge else 1
            return (total / below, abs(below)) if below else (0, 0)
        if not count:
            return 0, 0
        if metric.gauge == "sum":
            edges_us = seal.plan.edges_us()
            first, end = (math.ceil(edges_us[at] / experiment.tick_us) for at in (KEPT.start, KEPT.stop))
            sources = (count + excluded.get(name, (0,))[0]) / max(end - first, 1)
            return total / count * sources, 1
        return total / count, count


def _failures(seal: Seal) -> tuple[float, float]:
    deaths = (seal.deaths.count if seal.deaths else 0) + (seal.vanished.count if seal.vanished else 0)
    requests = seal.requests
    return deaths, requests.unrecorded / requests.begun if requests and requests.begun else math.nan
