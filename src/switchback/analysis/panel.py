"""One experiment's seals, folded into arrays as they arrive.

A seal is large and there may be millions, so none is kept. Counts and sums stay by slice, cluster and block,
laid out so that the analysis reads them in place. Histograms are merged over clusters as soon as a cluster
has both blocks of a pair. A panel belongs to one thread.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from switchback.analysis.absences import Absences, absences_of
from switchback.analysis.quantiles import pair_scales
from switchback.analysis.table import Floats, Histograms, Integers, Series, Totals, ran_its_arm
from switchback.ledger.seal import CACHE_UNCONFIRMED, ExcludedSummary, MetricSummary, Seal
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT
from switchback.wire.stamp import Arm, Status

FORMAT = 3
"""Of `Panel.dump`. Raise it with any change to what `add` derives from a seal, as servers keep dumps."""

_SLICES = KEPT.stop
"""The guard window is of no use here."""
_DIGEST_BYTES = 32
_STUCK = (
    Status.APPLYING.label,
    Status.APPLY_FAILED.label,
    Status.MIXED.label,
    "wrong_stamp",
    CACHE_UNCONFIRMED,
)
"""Reasons that may mean treatment in a control block. Every other unconfirmed node runs control."""

_NO_BUCKETS = np.zeros((2, 2, 0))

_Buckets = tuple[Integers, Floats]


class Tallies(NamedTuple):
    """Measurements by cluster and block. The first three are as in `Table`."""

    confirmed: Floats
    excluded: Floats
    off_arm: Floats
    whole: Floats
    """With the washout."""
    cause: Floats
    """Numbers the main cause of exclusion."""


class Layout(NamedTuple):
    """What names the arrays of a dump."""

    clusters: list[str]
    metrics: list[str]
    unpaired: list[tuple[str, int, Arm, list[str]]]
    """Cluster, pair, arm and metrics."""
    causes: list[str]


class _Grid:
    """Values by field, cluster and block. It grows to hold whatever is asked of it."""

    def __init__(self, fields: int, dtype: type[Any] = np.float64) -> None:
        self._array: NDArray[Any] = np.zeros((fields, 0, 0), dtype)

    def reaching(self, rows: int, blocks: int) -> NDArray[Any]:
        fields, has_rows, has_blocks = self._array.shape
        if rows > has_rows or blocks > has_blocks:
            rows, blocks = (
                has if needs <= has else needs + needs // 4 + 1
                for needs, has in ((rows, has_rows), (blocks, has_blocks))
            )
            grown = np.zeros((fields, rows, blocks), self._array.dtype)
            grown[:, :has_rows, :has_blocks] = self._array
            self._array = grown
        return self._array

    def put(self, row: int, block: int, values: Sequence[float] | NDArray[Any]) -> None:
        self.reaching(row + 1, block + 1)[:, row, block] = values

    def view(self, rows: int, blocks: range) -> NDArray[Any]:
        return self.reaching(rows, blocks.stop)[:, :rows, blocks.start : blocks.stop]

    def restore(self, array: NDArray[Any]) -> None:
        self._array = array

    def reorder(self, old_rows: list[int]) -> None:
        for field in self.reaching(len(old_rows), 0):
            field[: len(old_rows)] = field[old_rows]


class _Merged:
    """One metric's histograms by pair, short or held, and arm. A bucket gets a column when first seen."""

    def __init__(self) -> None:
        self._columns: dict[int, int] = {}
        self._pairs: dict[int, Floats] = {}

    def buckets(self, summary: MetricSummary) -> _Buckets:
        columns = self._columns
        try:
            found = np.fromiter(map(columns.__getitem__, summary.buckets), np.int64, len(summary.buckets))
        except KeyError:
            found = np.array([columns.setdefault(key, len(columns)) for key in summary.buckets], np.int64)
        return found, np.array(summary.bucket_counts, np.float64)

    def add(self, pair: int, blocks: list[tuple[Arm, _Buckets | None]]) -> None:
        merged = self._pairs.setdefault(pair, _NO_BUCKETS)
        if lacking := len(self._columns) - merged.shape[2]:
            merged = self._pairs[pair] = np.pad(merged, ((0, 0), (0, 0), (0, lacking)))
        held = blocks[0][0] == blocks[1][0]
        sizes = np.array([buckets[1].sum() if buckets else 0.0 for _, buckets in blocks])
        for (arm, buckets), scale in zip(blocks, (1.0, 1.0) if held else pair_scales(sizes), strict=True):
            if buckets:
                merged[int(held), arm][buckets[0]] += scale * buckets[1]

    def over(self, pairs: range) -> Histograms:
        keys = np.array(list(self._columns), np.int64)
        counts = np.zeros((len(pairs), 2, 2, len(keys)))
        for row, pair in enumerate(pairs):
            if (merged := self._pairs.get(pair)) is not None:
                counts[row, :, :, : merged.shape[2]] = merged
        order = np.argsort(keys)
        return Histograms(keys[order], counts[:, 0][:, :, order], counts[:, 1][:, :, order])

    def dump(self) -> Iterator[NDArray[Any]]:
        yield np.array(list(self._columns), np.int64)
        yield np.array(list(self._pairs), np.int64)
        yield from self._pairs.values()

    def restore(self, arrays: Iterator[NDArray[Any]]) -> None:
        self._columns = {key: column for column, key in enumerate(next(arrays).tolist())}
        self._pairs = {pair: next(arrays) for pair in next(arrays).tolist()}


class Panel:
    def __init__(self) -> None:
        self._rows: dict[str, int] = {}
        self._sealed = _Grid(1, np.bool_)
        self._digests = _Grid(_DIGEST_BYTES // 8, np.uint64)
        self._tallies = _Grid(len(Tallies._fields))
        self._absences = _Grid(len(Absences._fields))
        self._causes = {"": 0}
        self._late: Mapping[str, Mapping[int, int]] = {}
        self._metrics: dict[str, tuple[_Grid, _Merged]] = {}
        """The fields are each slice's count, each slice's sum, the kept invalid values, and `_left_out`."""
        self._unpaired: dict[tuple[str, int], tuple[Arm, dict[str, _Buckets]]] = {}

    def add(self, seal: Seal, digest: str | None = None) -> None:
        """Seals may come in any order, and a repeat is ignored. Pass `digest` if it is already known."""
        row, block, arm = self._row(seal.cluster), seal.plan.block, seal.plan.arm
        sealed = self._sealed.reaching(row + 1, block + 1)
        if sealed[0, row, block]:
            return
        sealed[0, row, block] = True
        self._digests.put(row, block, np.frombuffer(bytes.fromhex(digest or seal.digest()), np.uint64))

        confirmed = sum(seal.confirmed[KEPT])
        by_reason = {reason: sum(counts[KEPT]) for reason, counts in seal.excluded.items()}
        excluded = sum(by_reason.values())
        off_arm = excluded if arm == Arm.TREATMENT else sum(by_reason.get(reason, 0) for reason in _STUCK)
        cause = self._causes.setdefault(_exclusion_cause(seal), len(self._causes))
        self._tallies.put(row, block, (confirmed, excluded, off_arm, sum(seal.counts.values()), cause))
        self._absences.put(row, block, absences_of(seal, confirmed + excluded))

        buckets = {}
        for name, summary in seal.metrics.items():
            grid, merged = self._metric(name)
            invalid = sum(summary.slice_invalid[KEPT])
            by_slice = *summary.slice_counts[:_SLICES], *summary.slice_sums[:_SLICES]
            grid.put(row, block, (*by_slice, invalid, *_left_out(summary, seal.excluded_metrics.get(name))))
            if ran_its_arm(confirmed, excluded):
                buckets[name] = merged.buckets(summary)
        if other := self._unpaired.pop((seal.cluster, block // 2), None):
            for name in {*buckets, *other[1]}:
                self._metric(name)[1].add(
                    block // 2, [(arm, buckets.get(name)), (other[0], other[1].get(name))]
                )
        else:
            self._unpaired[seal.cluster, block // 2] = arm, buckets

    def set_late(self, late: Mapping[str, Mapping[int, int]]) -> bool:
        """Late measurements by cluster and block. They are in no dump. Return whether they changed."""
        changed, self._late = late != self._late, late
        return changed

    def late(self, clusters: Sequence[str], blocks: range) -> Floats:
        counts = np.zeros((len(clusters), len(blocks)))
        for row, cluster in enumerate(clusters):
            for block, count in self._late.get(cluster, {}).items():
                if block in blocks:
                    counts[row, block - blocks.start] = count
        return counts

    def sealed_until(self, cluster: str, blocks: range) -> int:
        """The first of these blocks that the cluster has not sealed, or their end."""
        row = self._row(cluster)
        sealed = self._sealed.reaching(row + 1, 0)[0, row, blocks.start : blocks.stop]
        return blocks.start + (len(sealed) if sealed.all() else int(sealed.argmin()))

    def sealed(self, clusters: Sequence[str], blocks: range) -> NDArray[np.bool_]:
        """By cluster and block."""
        return np.asarray(self._view(self._sealed, clusters, blocks)[0])

    def tallies(self, clusters: Sequence[str], blocks: range) -> Tallies:
        return Tallies(*self._view(self._tallies, clusters, blocks))

    def absences(self, clusters: Sequence[str], blocks: range) -> Absences:
        return Absences(*self._view(self._absences, clusters, blocks))

    def exclusion_causes(self, clusters: Sequence[str], blocks: range) -> NDArray[np.object_]:
        return np.array(list(self._causes), object)[self.tallies(clusters, blocks).cause.astype(np.int64)]

    def series(self, name: str, metric: Metric, clusters: Sequence[str], blocks: range) -> Series:
        grid, merged = self._metric(name)
        fields = self._view(grid, clusters, blocks)
        counts, sums = (fields[at : at + _SLICES].transpose(1, 2, 0) for at in (0, _SLICES))
        invalid, *left_out = fields[2 * _SLICES :]
        histograms = merged.over(range(blocks.start // 2, blocks.stop // 2))
        return Series(counts, sums, metric, histograms, invalid, Totals(*left_out[:2]), Totals(*left_out[2:]))

    def seals(self, clusters: Sequence[str], blocks: range) -> tuple[int, str]:
        """How many there are, and the digest of their digests, by cluster and then by block."""
        sealed = self.sealed(clusters, blocks)
        digests = self._view(self._digests, clusters, blocks).transpose(1, 2, 0)[sealed]
        return len(digests), blake3(digests.tobytes()).hexdigest()

    @property
    def size_bytes(self) -> int:
        """Nearly all of it."""
        return sum(grid.reaching(0, 0).nbytes for grid in self._grids())

    def layout(self) -> Layout:
        unpaired = [(*place, arm, list(buckets)) for place, (arm, buckets) in self._unpaired.items()]
        return Layout(list(self._rows), list(self._metrics), unpaired, list(self._causes))

    def dump(self) -> Iterator[NDArray[Any]]:
        """With `layout`, all that `restore` needs."""
        used = np.flatnonzero(self._sealed.reaching(0, 0).any(axis=(0, 1)))
        for grid in self._grids():
            yield np.ascontiguousarray(grid.view(len(self._rows), range(used.max(initial=-1) + 1)))
        for _, merged in self._metrics.values():
            yield from merged.dump()
        for _, buckets in self._unpaired.values():
            for both in buckets.values():
                yield from both

    @classmethod
    def restore(cls, layout: Layout, arrays: Iterator[NDArray[Any]]) -> "Panel":
        panel = cls()
        panel._rows = {cluster: row for row, cluster in enumerate(layout.clusters)}
        panel._causes = {cause: number for number, cause in enumerate(layout.causes)}
        metrics = [panel._metric(name) for name in layout.metrics]
        for grid in panel._grids():
            grid.restore(next(arrays))
        for _, merged in metrics:
            merged.restore(arrays)
        for cluster, pair, arm, names in layout.unpaired:
            panel._unpaired[cluster, pair] = arm, {name: (next(arrays), next(arrays)) for name in names}
        return panel

    def _grids(self) -> list[_Grid]:
        metrics = (grid for grid, _ in self._metrics.values())
        return [self._sealed, self._digests, self._tallies, self._absences, *metrics]

    def _row(self, cluster: str) -> int:
        return self._rows.setdefault(cluster, len(self._rows))

    def _metric(self, name: str) -> tuple[_Grid, _Merged]:
        if name not in self._metrics:
            self._metrics[name] = _Grid(2 * _SLICES + 5), _Merged()
        return self._metrics[name]

    def _view(self, grid: _Grid, clusters: Sequence[str], blocks: range) -> NDArray[Any]:
        """Good until the next call with other clusters, which moves those to the first rows."""
        if list(map(self._row, clusters)) != list(range(len(clusters))):
            order = list(dict.fromkeys((*clusters, *self._rows)))
            for each in self._grids():
                each.reorder([self._rows[cluster] for cluster in order])
            self._rows = {cluster: row for row, cluster in enumerate(order)}
        return grid.view(len(clusters), blocks)


def _exclusion_cause(seal: Seal) -> str:
    if seal.doubts and CACHE_UNCONFIRMED in seal.excluded:
        return f"the cache {seal.doubts[0].cache} was down or unconfirmed"
    reason = max(seal.excluded, key=lambda each: sum(seal.excluded[each]), default="")
    return reason and f"requests were excluded as `{reason}`"


def _left_out(summary: MetricSummary, excluded: ExcludedSummary | None) -> tuple[float, ...]:
    """The excluded count and sum in the kept window, then all counts and sums outside it."""
    counts, sums = (excluded.slice_counts, excluded.slice_sums) if excluded else ((), ())
    outside = (
        sum(own[: KEPT.start] + own[KEPT.stop :] + more[: KEPT.start] + more[KEPT.stop :])
        for own, more in ((summary.slice_counts, counts), (summary.slice_sums, sums))
    )
    return sum(counts[KEPT]), sum(sums[KEPT]), *outside
