"""One experiment's seals, as arrays.

A seal is large and there may be millions, so a panel is merged from parts (see `panel_parts`). Counts and
sums stay by slice, cluster and block, laid out so that the analysis reads them in place. A panel belongs to
one thread.
"""

import copy
from collections.abc import Iterable, Mapping, Sequence
from itertools import compress
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from switchback.analysis.inputs.absences import Absences
from switchback.analysis.inputs.panel_parts import (
    LABEL_FIELDS,
    METRIC_FIELDS,
    SEAL_FIELDS,
    SLICES_USED,
    PairHistograms,
    PanelPart,
    PartBuilder,
    Tallies,
)
from switchback.analysis.inputs.table import Floats, Integers, Series, Totals
from switchback.ledger.seal import Seal
from switchback.schedule.experiment import Metric
from switchback.spans import Spans
from switchback.wire.series import NameUse

_DIGEST_WORDS = 4
_TALLY_FIELDS = len(Tallies._fields)


class _Grid:
    """Values by field, cluster and block. It grows to hold whatever is asked of it.

    Most fields count mishaps. One that is zero throughout is never written, so the system gives it no memory.
    """

    def __init__(self, fields: int, room: tuple[int, int], dtype: type[Any] = np.float64) -> None:
        self._array: NDArray[Any] = np.zeros((fields, *room), dtype)
        self._written = np.zeros(fields, bool)

    def reaching(self, rows: int, blocks: int) -> NDArray[Any]:
        fields, has_rows, has_blocks = self._array.shape
        if rows > has_rows or blocks > has_blocks:
            rows, blocks = (
                has if needs <= has else needs + needs // 4 + 1
                for needs, has in ((rows, has_rows), (blocks, has_blocks))
            )
            grown = np.zeros((fields, rows, blocks), self._array.dtype)
            for field in np.flatnonzero(self._written):
                grown[field, :has_rows, :has_blocks] = self._array[field]
            self._array = grown
        return self._array

    def put(self, rows: Integers, blocks: Integers, values: NDArray[Any] | int) -> None:
        array = self.reaching(rows.max(initial=-1) + 1, blocks.max(initial=-1) + 1)
        values, places = np.broadcast_to(values, (len(array), len(rows))), rows * array.shape[2] + blocks
        self._written |= values.any(axis=1)
        for field in np.flatnonzero(self._written):
            array[field].put(places, values[field])

    def view(self, rows: int, blocks: range) -> NDArray[Any]:
        return self.reaching(rows, blocks.stop)[:, :rows, blocks.start : blocks.stop]

    def reorder(self, old_rows: list[int]) -> None:
        for field in compress(self.reaching(len(old_rows), 0), self._written):
            field[: len(old_rows)] = field[old_rows]


class Panel:
    def __init__(self, clusters: Sequence[str] = (), blocks: int = 0) -> None:
        """The arguments only spare it from growing and reordering."""
        self._rows = {cluster: row for row, cluster in enumerate(clusters)}
        self._room = len(clusters), blocks
        self._sealed = _Grid(1, self._room, np.bool_)
        self._digests = _Grid(_DIGEST_WORDS, self._room, np.uint64)
        self._tallies = _Grid(_TALLY_FIELDS, self._room)
        self._absences = _Grid(len(Absences._fields), self._room)
        self._causes = {"": 0}
        self._late: Mapping[str, Mapping[int, int]] = {}
        self._metrics: dict[str, tuple[_Grid, PairHistograms]] = {}
        self._blank: Mapping[str, Spans] = {}

    @classmethod
    def of(cls, seals: Iterable[Seal]) -> "Panel":
        panel, builder = cls(), PartBuilder()
        for seal in seals:
            builder.add(seal, seal.digest())
        panel.merge(builder.build())
        return panel

    def without(self, blocks: Mapping[str, Spans]) -> "Panel":
        """For reading, with no measurements in these clusters' blocks. Histograms keep every whole pair."""
        view = copy.copy(self)
        view._blank = blocks
        return view

    def merge(self, part: PanelPart) -> None:
        """No seal may be in two parts."""
        self._apply(part, 1)

    def remove(self, part: PanelPart) -> None:
        """Undo `merge`."""
        self._apply(part, -1)

    def _apply(self, part: PanelPart, sign: int) -> None:
        row_of = np.array([self._row(cluster) for cluster in part.clusters], np.int64)
        cause_of = np.array([self._causes.setdefault(cause, len(self._causes)) for cause in part.causes])

        def put(grid: _Grid, clusters: Integers, blocks: Integers, values: NDArray[Any] | int) -> None:
            grid.put(row_of[clusters], blocks, values if sign > 0 else 0)

        clusters, blocks, values = part.rows.arrays(SEAL_FIELDS)
        tallies = Tallies(*values[:_TALLY_FIELDS])
        texts = tallies.cause, tallies.applied, tallies.units, tallies.names, tallies.driven
        cause, applied, units, names, driven = (cause_of[each.astype(np.int64)] for each in texts)
        tallies = tallies._replace(cause=cause, applied=applied, units=units, names=names, driven=driven)
        put(self._sealed, clusters, blocks, True)
        put(
            self._digests,
            clusters,
            blocks,
            np.frombuffer(part.digests, np.uint64).reshape(-1, _DIGEST_WORDS).T,
        )
        put(self._tallies, clusters, blocks, np.array(tallies))
        put(self._absences, clusters, blocks, values[_TALLY_FIELDS:])
        for metrics, fields in ((part.metrics, METRIC_FIELDS), (part.by_label, LABEL_FIELDS)):
            for name, metric in metrics.items():
                grid, histograms = self._metric(name, fields)
                put(grid, *metric.rows.arrays(fields))
                histograms.merge(metric, sign)

    def set_late(self, late: Mapping[str, Mapping[int, int]]) -> None:
        """Late measurements by cluster and block."""
        self._late = late

    def late(self, clusters: Sequence[str], blocks: range) -> Floats:
        counts = np.zeros((len(clusters), len(blocks)))
        for row, cluster in enumerate(clusters):
            for block, count in self._late.get(cluster, {}).items():
                if block in blocks:
                    counts[row, block - blocks.start] = count
        return counts * ~within(self._blank, clusters, blocks) if self._blank else counts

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

    def applied(
        self, clusters: Sequence[str], blocks: range
    ) -> list[tuple[list[str] | None, NDArray[np.bool_]]]:
        """Each value of `Seal.applied`, and where it stands."""
        return self._decoded(self.tallies(clusters, blocks).applied, "null")

    def driven(
        self, clusters: Sequence[str], blocks: range
    ) -> list[tuple[list[str] | None, NDArray[np.bool_]]]:
        """Each value of `Seal.driven`, and where it stands."""
        return self._decoded(self.tallies(clusters, blocks).driven, "null")

    def units(
        self, clusters: Sequence[str], blocks: range
    ) -> list[tuple[list[list[str]], NDArray[np.bool_]]]:
        """Each value of `Seal.units`, and where it stands."""
        return self._decoded(self.tallies(clusters, blocks).units, "[]")

    def names(self, clusters: Sequence[str], blocks: range) -> tuple[list[list[NameUse]], Integers]:
        """Each value of `Seal.names`, and by cluster and block, which of them stands there."""
        numbers, texts = self.tallies(clusters, blocks).names.astype(np.int64), list(self._causes)
        used, places = np.unique(numbers, return_inverse=True)
        told = [msgspec.json.decode(texts[each] or "[]", type=list[NameUse]) for each in used]
        return told, places.reshape(numbers.shape)

    def _decoded(self, numbers: Floats, unsealed: str) -> list[tuple[Any, NDArray[np.bool_]]]:
        used, texts = np.flatnonzero(np.bincount(numbers.astype(np.int64).ravel())), list(self._causes)
        return [(msgspec.json.decode(texts[each] or unsealed), numbers == each) for each in used]

    def series(self, name: str, metric: Metric, clusters: Sequence[str], blocks: range) -> Series:
        grid, merged = self._metric(name)
        fields = self._view(grid, clusters, blocks)
        counts, sums = (fields[at : at + SLICES_USED].transpose(1, 2, 0) for at in (0, SLICES_USED))
        invalid, unbucketed, *left_out = fields[2 * SLICES_USED :]
        histograms = merged.over(range(blocks.start // 2, blocks.stop // 2))
        excluded, washout, carried, guard, *outlasting = map(Totals, left_out[0::2], left_out[1::2])
        mixed = self.tallies(clusters, blocks).mixed > 0
        strays = Totals(*(each * mixed for each in excluded)) if mixed.any() else None
        return Series(
            counts,
            sums,
            metric,
            histograms,
            invalid,
            excluded,
            washout,
            None,
            strays,
            carried,
            guard,
            None,
            tuple(outlasting),
            unbucketed=unbucketed if unbucketed.any() else None,
        )

    def label_series(self, key: str, metric: Metric, clusters: Sequence[str], blocks: range) -> Series:
        """Each kept window is its one slice."""
        grid, merged = self._metric(key, LABEL_FIELDS)
        counts, sums = self._view(grid, clusters, blocks)[..., None]
        return Series(counts, sums, metric, merged.over(range(blocks.start // 2, blocks.stop // 2)))

    def seals(self, clusters: Sequence[str], blocks: range) -> tuple[int, str]:
        """How many there are, and the digest of their digests, by cluster and then by block."""
        sealed = self.sealed(clusters, blocks)
        digests = self._view(self._digests, clusters, blocks).transpose(1, 2, 0)[sealed]
        return len(digests), blake3(digests.tobytes()).hexdigest()

    @staticmethod
    def seal_bytes(metrics: int, by_label: int) -> int:
        """What each seal adds, with so many series of each kind."""
        own = _DIGEST_WORDS + SEAL_FIELDS
        return 8 * (own + metrics * METRIC_FIELDS + by_label * LABEL_FIELDS)

    @property
    def size_bytes(self) -> int:
        """Nearly all of it."""
        return sum(grid.reaching(0, 0).nbytes for grid in self._grids())

    def _grids(self) -> list[_Grid]:
        metrics = (grid for grid, _ in self._metrics.values())
        return [self._sealed, self._digests, self._tallies, self._absences, *metrics]

    def _row(self, cluster: str) -> int:
        return self._rows.setdefault(cluster, len(self._rows))

    def _metric(self, name: str, fields: int = METRIC_FIELDS) -> tuple[_Grid, PairHistograms]:
        if name not in self._metrics:
            self._metrics[name] = _Grid(fields, self._room), PairHistograms(fields == METRIC_FIELDS)
        return self._metrics[name]

    def _view(self, grid: _Grid, clusters: Sequence[str], blocks: range) -> NDArray[Any]:
        """Good until the next call with other clusters, which moves those to the first rows."""
        if list(map(self._row, clusters)) != list(range(len(clusters))):
            order = list(dict.fromkeys((*clusters, *self._rows)))
            for each in self._grids():
                each.reorder([self._rows[cluster] for cluster in order])
            self._rows |= {cluster: row for row, cluster in enumerate(order)}
        values = grid.view(len(clusters), blocks)
        if not self._blank or grid in (self._sealed, self._digests):
            return values
        return np.asarray(values * ~within(self._blank, clusters, blocks))


def within(spans: Mapping[str, Spans], clusters: Sequence[str], blocks: range) -> NDArray[np.bool_]:
    """By cluster and block."""
    flags = np.zeros((len(clusters), len(blocks)), bool)
    for row, cluster in enumerate(clusters):
        for span in spans.get(cluster, ()):
            flags[row, slice(*(max(edge - blocks.start, 0) for edge in span))] = True
    return flags
