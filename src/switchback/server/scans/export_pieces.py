"""From pieces of many batches to the columns that differ by row. All are decoded together, as a call to
numpy costs about as much as a batch's rows."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

from switchback.ledger.columns import Run, times_of, values_of
from switchback.wire.labels import MARK


class Piece(NamedTuple):
    """Consecutive rows of one run."""

    run: Run
    start: int
    rows: int
    first_row: int
    """In the batch."""
    held_back: bool
    """Only the declared metrics may be shown."""


def row_columns(pieces: Sequence[Piece], declared: Sequence[str]) -> list[Any]:
    """`row`, `time`, `metrics` and `other_metrics`. The last is a map, as a node may report any name."""
    counts = np.array([piece.rows for piece in pieces])
    starts, total = np.cumsum(counts) - counts, counts.sum()
    alike: defaultdict[tuple[tuple[str, ...], tuple[str, ...], bool], list[int]] = defaultdict(list)
    for number, piece in enumerate(pieces):
        alike[piece.run.group.metrics, piece.run.group.types, piece.held_back].append(number)
    others = {
        key: [] if key[2] else [name for name in key[0] if name not in declared and name[0] != MARK]
        for key in alike
    }
    widths = np.zeros(len(pieces), np.int64)
    for key, numbers in alike.items():
        widths[numbers] = len(others[key])
    offsets = np.concatenate([[0], np.repeat(widths, counts).cumsum()])

    values, absent = np.zeros((len(declared), total)), np.ones((len(declared), total), bool)
    names: dict[str, int] = {}
    other_keys, other_values = np.empty(offsets[-1], np.int64), np.empty(offsets[-1])
    for key, numbers in alike.items():
        runs, sources = _sources([pieces[number] for number in numbers])
        targets = _ranges(starts[numbers], counts[numbers])
        for column, name in enumerate(declared):
            if name in key[0]:
                values[column][targets], absent[column][targets] = values_of(runs, name)[sources], False
        for column, name in enumerate(others[key]):
            places = offsets[targets] + column
            other_keys[places] = names.setdefault(name, len(names))
            other_values[places] = values_of(runs, name)[sources]

    runs, sources = _sources(pieces)
    return [
        pa.array(_ranges([piece.first_row for piece in pieces], counts).astype(np.int32)),
        pa.array(times_of(runs)[sources], pa.timestamp("us", "UTC")),
        pa.StructArray.from_arrays(
            [pa.array(column, mask=mask) for column, mask in zip(values, absent, strict=True)], declared
        ),
        pa.MapArray.from_arrays(
            pa.array(offsets, pa.int32()),
            pa.array(list(names), pa.string()).take(other_keys),
            pa.array(other_values),
            mask=pa.array(np.repeat([piece.held_back for piece in pieces], counts)),
        ),
    ]


def _sources(pieces: Sequence[Piece]) -> tuple[list[Run], NDArray[np.int64]]:
    """The pieces' runs, and where the pieces' rows lie among the rows of those."""
    runs: list[Run] = []
    starts, end = [], 0
    for piece in pieces:
        if not runs or runs[-1] is not piece.run:
            runs.append(piece.run)
            end += piece.run.group.count
        starts.append(end - piece.run.group.count + piece.start)
    return runs, _ranges(starts, np.array([piece.rows for piece in pieces]))


def _ranges(starts: ArrayLike, counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """One after another."""
    ranges: NDArray[np.int64] = np.repeat(np.asarray(starts) - (np.cumsum(counts) - counts), counts)
    return ranges + np.arange(len(ranges))
