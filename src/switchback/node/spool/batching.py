"""From a page's rows to the columns of batches that keep within the wire's limits. No I/O."""

import logging
from array import array
from bisect import bisect_left
from collections.abc import Collection, Iterator, Mapping
from functools import lru_cache
from itertools import chain, pairwise
from typing import Any

from switchback.node._request import long_requests_in
from switchback.node.spool.page import WORD_BYTES, Table
from switchback.spans import Spans
from switchback.wire import _columns
from switchback.wire.batch import TIME_BYTES, LongRequests, Rows
from switchback.wire.labels import with_labels
from switchback.wire.limits import MAX_COLUMNS, MAX_GROUPS, MAX_LABEL_CHARACTERS, MAX_METRICS
from switchback.wire.stamp import Status

MAX_SPAN_US = 1 << 32

_log = logging.getLogger("switchback")


def to_columns(table: Table, offset_us: int, floor_us: int, float32: Collection[str]) -> list[Rows]:
    """Times become `offset_us` plus the monotonic clock, but never less than `floor_us`."""
    groups = []
    for shape, rows in table.items():
        width = shape.words
        _columns.sort_rows(rows, width)
        times_us = array("q", _columns.times(rows, width, offset_us, floor_us)[0])
        columns: dict[str, Any] = {
            name: array(*_columns.values(rows, width, 1 + index, name in float32))
            for name, index in _usable(shape.metrics)
        }
        long = None
        if shape.has_durations and (found := long_requests_in(rows, width)):
            began_us = max(0, found[0] + offset_us)
            # A row whose time was raised to `floor_us` took that much longer.
            long = LongRequests(began_us, max(found[1], times_us[0] - began_us))
        groups.append(Rows(shape.stamps, times_us, with_labels(columns, shape.labels, len(times_us)), long))
    return groups


def keep_between(table: Table, from_us: int, to_us: int) -> int:
    """Remove the rows outside that span of the monotonic clock, and return how many there were."""
    kept_ns, before = range(from_us * 1000, to_us * 1000), table.rows
    for shape, rows in list(table.items()):
        row_bytes = shape.words * WORD_BYTES
        times_ns = array("q", rows)[shape.words - 1 :: shape.words]
        if min(times_ns) not in kept_ns or max(times_ns) not in kept_ns:
            del table[shape]
            for row, time_ns in enumerate(times_ns):
                if time_ns in kept_ns:
                    table.add(shape, rows[row * row_bytes : (row + 1) * row_bytes])
    return before - table.rows


def latest_us(table: Table) -> int:
    """The time of its last row or note on the monotonic clock, or 0."""
    times_ns = (max(array("q", rows)[shape.words - 1 :: shape.words]) for shape, rows in table.items())
    return max([0, *(time_ns // 1000 for time_ns in times_ns), *(note.alive_us for note in table.notes)])


@lru_cache(maxsize=256)
def _usable(metrics: tuple[str, ...]) -> list[tuple[str, int]]:
    named = [(name, index) for index, name in enumerate(metrics) if 0 < len(name) <= MAX_LABEL_CHARACTERS]
    usable = named[:MAX_METRICS]
    if len(usable) < len(metrics):
        _log.warning(
            "Left out %d metrics of a measurement: it may have %d, with names of 1 to %d characters.",
            len(metrics) - len(usable),
            MAX_METRICS,
            MAX_LABEL_CHARACTERS,
        )
    return usable


def part_by_name(groups: list[Rows], spans_us: Mapping[str, Spans]) -> dict[tuple[str, ...], list[Rows]]:
    """Confirmed rows go under the names in whose spans they lie, and all others under no name."""
    parts: dict[tuple[str, ...], list[Rows]] = {(): groups}
    for name, its in spans_us.items():
        for names, rows in list(parts.items()):
            within, parts[names] = _part_at(rows, its)
            if within:
                parts[(*names, name)] = within
    return parts


def _part_at(groups: list[Rows], spans_us: Spans) -> tuple[list[Rows], list[Rows]]:
    """The confirmed rows within those spans, and all the others."""
    within, others = list[Rows](), list[Rows]()
    for group in groups:
        times_us, confirmed = group.times_us, any(stamp.status is Status.CONFIRMED for stamp in group.stamps)
        cuts = [bisect_left(times_us, edge_us) for edge_us in chain(*spans_us)] if confirmed else []
        for index, (start, end) in enumerate(pairwise([0, *cuts, len(times_us)])):
            if start < end:
                (within if index % 2 else others).append(_between(group, start, end))
    return within, others


def split(groups: list[Rows], limit_bytes: int) -> Iterator[list[Rows]]:
    """Yield the groups of one batch after another. `limit_bytes` covers the columns and their names."""
    batch: list[Rows] = []
    size_bytes = columns = 0
    for group in groups:
        row_bytes = TIME_BYTES + sum([column.itemsize for column in group.columns.values()])
        names = [*group.columns, *[stamp.experiment for stamp in group.stamps]]
        names_bytes = len("".join(names).encode()) + 24 * len(names)
        for part in _slices(group, max(1, limit_bytes // row_bytes)):
            part_bytes = names_bytes + len(part.times_us) * row_bytes
            if batch and (
                size_bytes + part_bytes > limit_bytes
                or columns + len(part.columns) > MAX_COLUMNS
                or len(batch) == MAX_GROUPS
            ):
                yield batch
                batch, size_bytes, columns = [], 0, 0
            batch.append(part)
            size_bytes += part_bytes
            columns += len(part.columns)
    if batch:
        yield batch


def _slices(group: Rows, limit_rows: int) -> Iterator[Rows]:
    times_us, start = group.times_us, 0
    while start < len(times_us):
        end = min(start + limit_rows, bisect_left(times_us, times_us[start] + MAX_SPAN_US))
        yield group if end - start == len(times_us) else _between(group, start, end)
        start = end


def _between(group: Rows, start: int, end: int) -> Rows:
    columns = {name: data[start:end] for name, data in group.columns.items()}
    return group._replace(times_us=group.times_us[start:end], columns=columns)
