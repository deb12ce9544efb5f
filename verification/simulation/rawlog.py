"""The committed logs, read straight from the disks, with a batch decoder written from docs/wire-format.md."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

import msgspec
import zstandard

from switchback.ledger.records import Deliver, Open, Record, Sealed
from switchback.ledger.seal import LateNote, Seal
from switchback.log.chain import Head, Reports, Segment
from switchback.schedule.versions import History
from switchback.segments.store import Ref
from switchback.wire.batch import Batch
from switchback.wire.stamp import Stamp
from verification.simulation.servers import Install


class Row(NamedTuple):
    position: int
    """Of its record in the log."""
    stream: str
    seq: int
    time_us: int
    stamps: tuple[Stamp, ...]
    n: int
    value: float
    clock_in_doubt: bool = False


class Logged(NamedTuple):
    record: Record
    at_us: int
    committed_us: int
    """True time."""


@dataclass
class Log:
    records: list[Logged] = field(default_factory=list)
    batches: list[tuple[int, Batch, bytes]] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    seals: list[Seal] = field(default_factory=list)
    late: list[LateNote] = field(default_factory=list)
    refs: list[Ref] = field(default_factory=list)
    """Everything that a head has led to."""
    broken: list[str] = field(default_factory=list)
    """Commits that the final head does not lead to, or that no disk holds."""
    opened: dict[tuple[str, int], int] = field(default_factory=dict)
    sealed: dict[tuple[str, int], int] = field(default_factory=dict)

    def span_of(self, seal: Seal) -> tuple[int, int]:
        """The positions of the records that opened and sealed its block."""
        block = seal.plan.experiment, seal.plan.block
        return self.opened.get(block, -1), self.sealed.get(block, len(self.records))


class Stored:
    """All that the metadata and the disks hold."""

    def __init__(self, install: Install) -> None:
        self.copies_needed = install.copies_needed
        self._disks = [machine.disk for machine in install.machines.values()]
        self.histories: dict[str, list[tuple[int, History]]] = {}
        """Every value that each experiment's key has had, and from when."""
        heads: dict[str, list[tuple[int, Head]]] = {}
        for at_us, key, value in install.metadata.writes:
            kind, _, name = key.partition("/")
            if kind == "experiments":
                self.histories.setdefault(name, []).append((at_us, msgspec.json.decode(value, type=History)))
            elif kind == "shards":
                heads.setdefault(name, []).append((at_us, msgspec.msgpack.decode(value, type=Head)))
        self.final = {name: values[-1][1] for name, values in self.histories.items()}
        self.logs = {cluster: self._read_log(values) for cluster, values in heads.items()}

    def _read(self, ref: Ref, log: Log) -> bytes | None:
        log.refs.append(ref)
        for disk in self._disks:
            if disk.holds(ref):
                return bytes(disk.durable[ref.pack][ref.offset : ref.offset + ref.size])
        log.broken.append(f"no disk holds {ref.pack} at {ref.offset}")
        return None

    def _read_log(self, heads: list[tuple[int, Head]]) -> Log:
        log = Log()
        committed_us = {head.tail: at_us for at_us, head in reversed(heads) if head.tail}
        steps = []
        ref = heads[-1][1].tail
        while ref and (data := self._read(ref, log)):
            segment = msgspec.msgpack.decode(data, type=Segment)
            steps.append((segment.step, committed_us.pop(ref, 0)))
            ref = segment.previous
        log.broken += [f"the log does not lead to the commit made at {us}" for us in committed_us.values()]
        for step, at_us in reversed(steps):
            for record in step.records:
                if isinstance(record, Deliver):
                    batch = msgspec.msgpack.decode(record.batch, type=Batch)
                    log.batches.append((len(log.records), batch, record.batch))
                    rows = rows_of(batch, len(log.records), record.shift_us, step.at_us)
                    log.rows += (row._replace(clock_in_doubt=record.clock_in_doubt) for row in rows)
                elif isinstance(record, Open):
                    log.opened[record.plan.experiment, record.plan.block] = len(log.records)
                elif isinstance(record, Sealed):
                    log.sealed[record.experiment, record.block] = len(log.records)
                log.records.append(Logged(record, step.at_us, at_us))
        ref = heads[-1][1].reports
        while ref and (data := self._read(ref, log)):
            reports = msgspec.msgpack.decode(data, type=Reports)
            log.seals[:0] = [report for report in reports.reports if isinstance(report, Seal)]
            log.late += [report for report in reports.reports if isinstance(report, LateNote)]
            ref = reports.previous
        for checkpoint in dict.fromkeys(head.checkpoint for _, head in heads if head.checkpoint):
            self._read(checkpoint.state, log)
            self._read(checkpoint.chapter, log)
        return log


def rows_of(batch: Batch, position: int, shift_us: int, arrived_us: int) -> Iterator[Row]:
    planes = zstandard.decompress(batch.payload) if batch.groups else b""
    shift_us = shift_us if batch.watermark_us is None else 0
    at = 0
    for group in batch.groups:
        columns = {}
        for name, letter in zip(("", *group.metrics), ("I", *group.types), strict=True):
            size = group.count * struct.calcsize(letter)
            if name in ("", "n", "value"):
                raw = b"".join(planes[at + row : at + size : group.count] for row in range(group.count))
                columns[name] = struct.unpack(f"<{group.count}{letter}", raw)
            at += size
        for step_us, n, value in zip(accumulate(columns[""]), columns["n"], columns["value"], strict=True):
            time_us = min(min(group.first_us + step_us, group.last_us) + shift_us, arrived_us)
            yield Row(position, batch.stream, batch.seq, time_us, group.stamps, int(n), value)
