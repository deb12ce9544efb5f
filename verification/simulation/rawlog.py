"""The committed logs, read straight from the disks, with a batch decoder written from the wire's README."""

import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

import msgspec
import zstandard

from switchback.ledger.records import Deliver, Dropped, Join, Open, PartClosed, Record, Sealed, Step
from switchback.ledger.seal import LateNote, Seal
from switchback.log.chain import Head, Reports, Segment
from switchback.schedule.versions import ExperimentRecord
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
    is_counted: bool = False
    """Its batch says how many requests are unrecorded."""
    only_for: tuple[str, ...] = ()


def distrusts(sent: Row | Deliver, experiment: str) -> bool:
    return sent.clock_in_doubt and experiment in (sent.only_for or [experiment])


class Logged(NamedTuple):
    record: Record
    at_us: int
    committed_us: int
    """True time."""


class Written(NamedTuple):
    order: int
    at_us: int
    head: Head


class Commit(NamedTuple):
    order: int
    committed_us: int
    shard: str
    step: Step


@dataclass
class Log:
    """The logs of a cluster's shards as one, in the order of their commits. A shard goes by its first id."""

    records: list[Logged] = field(default_factory=list)
    shards: list[str] = field(default_factory=list)
    """Whose each record is."""
    born_us: dict[str, int] = field(default_factory=dict)
    """When each shard's head was first written."""
    agents: set[str] = field(default_factory=set)
    batches: list[tuple[int, Batch, bytes]] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    only_totalled: list[Row] = field(default_factory=list)
    """Those of `rows` whose batches were logged without them. They are as their nodes sent them."""
    seals: list[Seal] = field(default_factory=list)
    late: list[LateNote] = field(default_factory=list)
    refs: list[Ref] = field(default_factory=list)
    """Everything that a head has led to."""
    broken: list[str] = field(default_factory=list)
    """Commits that the final head does not lead to, or that no disk holds."""
    opened: dict[tuple[str, str, int], int] = field(default_factory=dict)
    closed: dict[tuple[str, int], dict[str, int]] = field(default_factory=dict)
    sealed: dict[tuple[str, int], int] = field(default_factory=dict)
    dropped: dict[tuple[str, str, int], int] = field(default_factory=dict)

    def left_open(self) -> list[tuple[str, str, int]]:
        """By shard, experiment and block."""
        return [key for key in self.opened if key[1:] not in self.sealed and key not in self.dropped]

    def closed_at(self, seal: Seal, stream: str) -> int:
        """The position of the record that closed its block in the shard that then held the stream."""
        closed = self.closed.get((seal.plan.experiment, seal.plan.block), {})
        place = "" if stream in self.agents else stream
        return closed.get(max((start for start in closed if start <= place), default=""), len(self.records))

    def in_time(self, seal: Seal, row: Row) -> bool:
        """Whether it came while its block was open."""
        opened = self.opened.get((self.shards[row.position], seal.plan.experiment, seal.plan.block), -1)
        return opened < row.position < self.closed_at(seal, row.stream)


class Stored:
    """All that the metadata and the disks hold."""

    def __init__(self, install: Install) -> None:
        self.copies_needed = install.copies_needed
        self._disks = [machine.disk for machine in install.machines.values()] + install.evidence.deleted
        self._sent = {identity(data): data for data in install.evidence.sent}
        self.records: dict[str, list[tuple[int, ExperimentRecord]]] = {}
        """Every value that each experiment's key has had, and from when."""
        heads: dict[str, dict[str, list[Written]]] = {}
        for order, (at_us, key, value) in enumerate(install.metadata.writes):
            kind, _, name = key.partition("/")
            if kind == "experiments":
                self.records.setdefault(name, []).append(
                    (at_us, msgspec.json.decode(value, type=ExperimentRecord))
                )
            elif kind == "shards":
                cluster, _, start = name.partition("/")
                written = Written(order, at_us, msgspec.msgpack.decode(value, type=Head))
                heads.setdefault(cluster, {}).setdefault(start, []).append(written)
        self.final = {name: values[-1][1] for name, values in self.records.items()}
        self.logs = {cluster: self._read_log(values) for cluster, values in heads.items()}

    def _read(self, ref: Ref, log: Log) -> bytes | None:
        log.refs.append(ref)
        for disk in self._disks:
            if disk.holds(ref):
                return bytes(disk.durable[ref.pack][ref.offset : ref.offset + ref.size])
        log.broken.append(f"no disk holds {ref.pack} at {ref.offset}")
        return None

    def _read_log(self, shards: dict[str, list[Written]]) -> Log:
        log = Log()
        log.born_us = {start: heads[0].at_us for start, heads in shards.items()}
        commits = [
            commit for start, heads in shards.items() for commit in self._read_shard(start, heads, log)
        ]
        for _, committed_us, start, step in sorted(commits, key=lambda commit: commit.order):
            for record in step.records:
                position = len(log.records)
                if isinstance(record, Deliver):
                    batch = msgspec.msgpack.decode(record.batch, type=Batch)
                    log.batches.append((position, batch, record.batch))
                    emptied = batch.copy_of is not None and not batch.groups
                    if emptied and (sent := self._sent.get(identity(record.batch))):
                        batch = msgspec.msgpack.decode(sent, type=Batch)
                        log.only_totalled += rows_of(batch, position, record.shift_us, step.at_us)
                    rows = rows_of(batch, position, record.shift_us, step.at_us)
                    log.rows += (
                        row._replace(clock_in_doubt=record.clock_in_doubt, only_for=record.only_for)
                        for row in rows
                    )
                elif isinstance(record, Join) and record.role == "agent":
                    log.agents.add(record.stream)
                elif isinstance(record, Open):
                    log.opened[start, record.plan.experiment, record.plan.block] = position
                elif isinstance(record, Dropped):
                    log.dropped[start, record.experiment, record.block] = position
                elif isinstance(record, PartClosed | Sealed):
                    log.closed.setdefault((record.experiment, record.block), {}).setdefault(start, position)
                    if isinstance(record, Sealed):
                        log.sealed[record.experiment, record.block] = position
                log.records.append(Logged(record, step.at_us, committed_us))
                log.shards.append(start)
        return log

    def _read_shard(self, start: str, heads: list[Written], log: Log) -> list[Commit]:
        """Its commits, oldest first. Its reports go straight to `log`.

        A commit goes by its digest, since a put can store it twice, and a rebuild takes either.
        """
        written = {each.head.tail.digest: each for each in reversed(heads) if each.head.tail}
        commits, each = [], heads[-1]
        ref = heads[-1].head.tail
        while ref and (data := self._read(ref, log)):
            segment = msgspec.msgpack.decode(data, type=Segment)
            each = written.pop(ref.digest, each._replace(at_us=0))
            commits.append(Commit(each.order, each.at_us, start, segment.step))
            ref = segment.previous
        log.broken += [
            f"the log does not lead to the commit made at {each.at_us}" for each in written.values()
        ]
        ref = heads[-1].head.reports
        while ref and (data := self._read(ref, log)):
            reports = msgspec.msgpack.decode(data, type=Reports)
            if reports.packed:
                unpacked = msgspec.msgpack.decode(
                    zstandard.decompress(reports.packed), type=list[Seal | LateNote]
                )
                reports = msgspec.structs.replace(reports, reports=unpacked)
            log.seals[:0] = [report for report in reports.reports if isinstance(report, Seal)]
            log.late += [report for report in reports.reports if isinstance(report, LateNote)]
            ref = reports.previous
        for checkpoint in dict.fromkeys(each.head.checkpoint for each in heads if each.head.checkpoint):
            self._read(checkpoint.state, log)
            self._read(checkpoint.chapter, log)
        return commits[::-1]


def identity(data: bytes) -> tuple[str, int, int]:
    """The same for a batch and for every smaller copy of it. In a long run, two checksums may be alike."""
    batch = msgspec.msgpack.decode(data, type=Batch)
    return batch.stream, batch.seq, zlib.crc32(data) if batch.copy_of is None else batch.copy_of


def rows_of(batch: Batch, position: int, shift_us: int, arrived_us: int) -> Iterator[Row]:
    planes = zstandard.decompress(batch.payload) if batch.payload else b""
    shift_us = shift_us if batch.watermark_us is None else 0
    at = 0
    for group in batch.groups:
        columns, count = {}, group.count
        for number, (name, letter) in enumerate(zip(("", *group.metrics), ("I", *group.types), strict=True)):
            width = struct.calcsize(letter)
            code_bits, shift, base, _ = group.packing[number] if group.packing else (8 * width, 0, 0, 0)
            codes = planes[at : (at := at + (count * code_bits + 7) // 8)]
            if name in ("", "n", "value"):
                raw = b"".join(
                    ((base + _code(codes, row, count, code_bits)) << shift).to_bytes(width, "little")
                    for row in range(count)
                )
                columns[name] = struct.unpack(f"<{count}{letter}", raw)
        for ticks, n, value in zip(accumulate(columns[""]), columns["n"], columns["value"], strict=True):
            time_us = max(group.first_us, (group.first_us // group.tick_us + ticks) * group.tick_us)
            time_us = min(min(time_us, group.last_us) + shift_us, arrived_us)
            yield Row(
                position,
                batch.stream,
                batch.seq,
                time_us,
                group.stamps,
                int(n),
                value,
                False,
                batch.unrecorded is not None,
            )


def _code(codes: bytes, row: int, count: int, code_bits: int) -> int:
    return codes[row // 8] >> row % 8 & 1 if code_bits == 1 else int.from_bytes(codes[row::count], "little")
