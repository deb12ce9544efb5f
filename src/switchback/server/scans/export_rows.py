"""The columns of an export's measurements. docs/reference.md describes them."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from switchback.ledger.columns import Run, runs_of, shift_of, times_of
from switchback.ledger.payload import unpack_payload
from switchback.ledger.records import Deliver
from switchback.ledger.seal import CACHE_UNCONFIRMED
from switchback.ledger.tally import exclusion
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.server.scans.export_pieces import Piece, row_columns
from switchback.wire.batch import decode_batch
from switchback.wire.labels import labels_in
from switchback.wire.stamp import Stamp, stamp_for

_TAKE_AT_CELLS = 8_000_000
_RUN_OVERHEAD_CELLS = 100
_CELL_BYTES = 8
_TEXT = pa.dictionary(pa.int32(), pa.string())
_TIME = pa.timestamp("us", "UTC")
_INT = pa.int64()


class _Labels(NamedTuple):
    """The columns that a piece's rows share."""

    experiment: str
    cluster: str
    block: int
    tally: str | None
    reason: str | None
    late: bool
    node: str
    role: str
    stream: str
    seq: int
    stamp_version: int | None
    stamp_block: int | None
    stamp_arm: str | None
    stamp_status: str | None
    stamps: str
    held_back: bool
    labels: str


_LABEL_TYPES = {
    **dict.fromkeys(_Labels._fields, _TEXT),
    **dict.fromkeys(("block", "seq", "stamp_version", "stamp_block"), _INT),
    **dict.fromkeys(("late", "held_back"), pa.bool_()),
}


class _Window(NamedTuple):
    """A span with no edge in it: of a block, of its kept part, of a doubt, or of what is held back."""

    plan: BlockPlan | None
    """None outside the blocks to export."""
    name: str
    doubt: str | None
    held_back: bool
    until_us: int


class RawRows:
    """Collects the measurements that finished in the given blocks.

    Within the half-open spans of `hold_back_us`, a row has only this experiment's own stamp and metrics.
    """

    def __init__(
        self,
        record: ExperimentRecord,
        cluster: str,
        plans: Mapping[int, BlockPlan],
        hold_back_us: Sequence[tuple[int, int]],
    ) -> None:
        self.opened = self.sealed = -1
        """The last block that the log has opened, and sealed, at the point where it is being read."""
        self.repeated = range(0)
        """Sealed blocks whose time has come again there. A row in that time is none of theirs."""
        self.doubt_edges_us: Mapping[int, list[int]] = {}
        """By block, for the shard whose log is being read."""
        self.count = self.counted = self.late = self.held_back = 0
        self.late_by_block: Counter[int] = Counter()
        self._record, self._grid = record, record.experiment
        self._cluster = cluster
        self._plans = plans
        self._hold_back_us = hold_back_us
        self._declared = sorted(
            {name for version in record.versions for name in version.experiment.recorded_metrics}
        )
        self._pieces: list[Piece] = []
        self._labels: list[_Labels] = []
        self._cells = 0
        self.schema = pa.schema(
            {
                **_LABEL_TYPES,
                "row": pa.int32(),
                "time": _TIME,
                "metrics": pa.struct(dict.fromkeys(self._declared, pa.float64())),
                "other_metrics": pa.map_(pa.string(), pa.float64()),
            }
        )
        self.parquet_options = {
            "use_dictionary": [*_LABEL_TYPES, "other_metrics.key_value.key"],
            "write_statistics": ["block", "time", "late"],
            "write_batch_size": 1 << 16,
        }

    @property
    def full(self) -> bool:
        return self._cells >= _TAKE_AT_CELLS

    def add(self, record: Deliver, arrived_us: int, joined: Mapping[str, tuple[str, str]]) -> None:
        batch = decode_batch(record.batch)
        node, role = joined[batch.stream]
        planes = unpack_payload(batch)
        first_row, had = 0, len(self._pieces)
        for run in runs_of(batch, planes, shift_of(batch, record.shift_us), arrived_us, record):
            stamp = stamp_for(self._grid.name, run.group.stamps)
            arm = self._record.arm_name(stamp.version, stamp.arm) if stamp else None
            tallied = stamp_for(self._grid.name, run.stamps)
            for window, start, end in self._cut(run):
                if plan := window.plan:
                    tally, reason = self._tally(plan, window.name, exclusion(tallied, plan) or window.doubt)
                    shown = ((stamp,) if stamp else ()) if window.held_back else run.group.stamps
                    labels = _Labels(
                        experiment=plan.experiment,
                        cluster=self._cluster,
                        block=plan.block,
                        tally=tally,
                        reason=reason,
                        late=plan.block <= self.sealed,
                        node=node,
                        role=role,
                        stream=batch.stream,
                        seq=batch.seq,
                        stamp_version=stamp.version if stamp else None,
                        stamp_block=stamp.block if stamp else None,
                        stamp_arm=arm,
                        stamp_status=stamp.status.label if stamp else None,
                        stamps=_stamps_json(shown, plan.experiment, arm),
                        held_back=window.held_back,
                        labels=_labels_json(run.group.metrics, plan.labels if window.held_back else None),
                    )
                    self._keep(labels, Piece(run, start, end - start, first_row + start, window.held_back))
            first_row += run.group.count
        if len(self._pieces) > had:
            self._cells += len(planes) // _CELL_BYTES

    def forget_sealed_after(self, time_us: int) -> None:
        first = min([self._grid.block_at(time_us), *self.repeated[:1]])
        self.repeated = range(first, self.sealed + 1)

    def take(self) -> Any:
        """What has been collected, as a table."""
        pieces, labels = self._pieces, self._labels
        self._pieces, self._labels, self._cells = [], [], 0
        if not pieces:
            return self.schema.empty_table()
        counts = [piece.rows for piece in pieces]
        piece_of_row = pa.array(np.repeat(np.arange(len(pieces), dtype=np.int32), counts))
        columns = [
            pa.array(column, kind).take(piece_of_row)
            for column, kind in zip(zip(*labels, strict=True), _LABEL_TYPES.values(), strict=True)
        ]
        return pa.Table.from_arrays([*columns, *row_columns(pieces, self._declared)], schema=self.schema)

    def _cut(self, run: Run) -> Iterator[tuple[_Window, int, int]]:
        """The run's rows by window. Most runs lie in one, and their times are not read here."""
        window = self._window_at(run.first_us)
        if run.last_us < window.until_us:
            yield window, 0, run.group.count
            return
        times_us, start = times_of([run]), 0
        while start < len(times_us):
            window = self._window_at(int(times_us[start]))
            end = int(times_us.searchsorted(window.until_us))
            yield window, start, end
            start = end

    def _window_at(self, time_us: int) -> _Window:
        block = self._grid.block_at(time_us)
        until_us, name = self._grid.start_of(block + 1), "washout"
        if plan := None if block in self.repeated else self._plans.get(block):
            if time_us < plan.start_us + plan.washout_us:
                until_us = plan.start_us + plan.washout_us
            elif time_us < plan.end_us - plan.guard_us:
                until_us, name = plan.end_us - plan.guard_us, "included"
        edges_us = self.doubt_edges_us.get(block, [])
        passed = bisect_right(edges_us, time_us)
        until_us = min([until_us, *edges_us[passed : passed + 1]])
        held_back = any(from_us <= time_us < to_us for from_us, to_us in self._hold_back_us)
        until_us = min([until_us, *(us for span in self._hold_back_us for us in span if us > time_us)])
        return _Window(plan, name, CACHE_UNCONFIRMED if passed % 2 else None, held_back, until_us)

    def _tally(self, plan: BlockPlan, window: str, reason: str | None) -> tuple[str | None, str | None]:
        if plan.block <= self.sealed:
            return None, "late"
        if plan.block > self.opened:
            return None, "unscheduled"
        return "excluded" if reason else window, reason

    def _keep(self, labels: _Labels, piece: Piece) -> None:
        count = piece.rows
        self._pieces.append(piece)
        self._labels.append(labels)
        self._cells += _RUN_OVERHEAD_CELLS + count * (
            len(labels) + len(self._declared) + len(piece.run.group.metrics)
        )
        self.count += count
        self.counted += count * (labels.tally is not None)
        self.late += count * labels.late
        self.late_by_block[labels.block] += count * labels.late
        self.held_back += count * labels.held_back


class LostRows(RawRows):
    """Of blocks that a restore or a rollback lost. No seal counts them."""

    def _tally(self, plan: BlockPlan, window: str, reason: str | None) -> tuple[str | None, str | None]:
        return None, "lost_block"


@lru_cache(maxsize=1024)
def _stamps_json(stamps: tuple[Stamp, ...], experiment: str, arm: str | None) -> str:
    """Only the arm of this `experiment` has its name. Another's candidate goes by its number."""
    by_experiment = {
        s.experiment: {"version": s.version, "block": s.block, "arm": s.arm.label, "status": s.status.label}
        for s in stamps
    }
    if arm:
        by_experiment[experiment]["arm"] = arm
    return msgspec.json.encode(by_experiment).decode()


@lru_cache(maxsize=1024)
def _labels_json(columns: tuple[str, ...], only: tuple[tuple[str, object], ...] | None) -> str:
    labels = labels_in(columns).items()
    return msgspec.json.encode({k: v for k, v in labels if only is None or k in dict(only)}).decode()
