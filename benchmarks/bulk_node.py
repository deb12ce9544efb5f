"""One node of the bulk sender: the SDK's own link, pacer and clock check, with batches made by numpy.

Only the request path and the spool on disk are left out. A node dates its rows by the lower bound of its
fleet time, and stamps them as a node with an exact clock would, so the nodes of a cluster share their stamps.
Its batches say all that a real node's do: long requests, requests under way, and that no process has died.
"""

import asyncio
import socket
import sys
import time
import uuid
from collections import Counter, OrderedDict
from dataclasses import dataclass, field
from random import Random
from types import SimpleNamespace
from typing import NamedTuple, cast
from zlib import crc32

import msgspec
from msgspec.structs import replace

from benchmarks.bulk_rows import METRICS, Source, Taken
from switchback.clock import SECOND_US, Interval, SystemClock, TimeBounds
from switchback.config import ClientConfig
from switchback.node.dating import Dating, dating_of
from switchback.node.grant_holder import GrantHolder
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Call
from switchback.node.link.tls import TlsConnection, open_tls
from switchback.node.pacer import Pacer
from switchback.node.spool.recorder import CUT_BYTES
from switchback.node.spool.records import Origin, Progress
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US, GrantState, decide, to_next_edge_us
from switchback.wire.batch import Batch, ClientChange, Unrecorded
from switchback.wire.messages import Ack, ExperimentGrant, Grant
from switchback.wire.packing import is_allowed, pack, with_unrecorded_each
from switchback.wire.rounding import Rounding, Use
from switchback.wire.stamp import Stamp

MOST_ROWS = CUT_BYTES // (8 * (2 + len(METRICS)))
"""The SDK cuts a batch as soon as it has this many."""
WAIT_STEP_MS = 20
REQUEST_S = 0.0024
"""The mean of the rows' latencies."""
_LAST_DATA_AT = 52
"""`tcpi_last_data_recv` in Linux's `tcp_info`."""

clock = SystemClock()


class Record(msgspec.Struct):
    """What nodes have seen. Seconds are Unix seconds, and times are rounded up to `WAIT_STEP_MS`."""

    counts: dict[str, dict[int, int]] = {}
    """By kind of event, then by second."""
    waits: dict[str, dict[int, dict[int, int]]] = {}
    """By what was awaited, the second in which the wait began, and its length in milliseconds."""

    def count(self, kind: str, amount: int = 1, second: int | None = None) -> None:
        by_second, second = self.counts.setdefault(kind, {}), second or int(time.time())
        by_second[second] = by_second.get(second, 0) + amount

    def waited(self, kind: str, since_s: float, until_s: float = 0) -> None:
        lengths = self.waits.setdefault(kind, {}).setdefault(int(since_s), {})
        length_ms = (int(((until_s or time.time()) - since_s) * 1000) // WAIT_STEP_MS + 1) * WAIT_STEP_MS
        lengths[length_ms] = lengths.get(length_ms, 0) + 1

    def absorb(self, other: "Record") -> None:
        for kind, counts in other.counts.items():
            for second, amount in counts.items():
                self.count(kind, amount, second)
        for kind, waits in other.waits.items():
            by_second = self.waits.setdefault(kind, {})
            for second, lengths in waits.items():
                by_second[second] = dict(Counter(by_second.get(second)) + Counter(lengths))

    def total(self, kind: str, from_s: float = 0, to_s: float = FOREVER_US) -> int:
        return sum(n for second, n in self.counts.get(kind, {}).items() if from_s <= second < to_s)

    def lengths_s(self, kind: str, from_s: float = 0, to_s: float = FOREVER_US) -> dict[str, float]:
        """Of the waits that began in that time."""
        lengths: Counter[int] = Counter()
        for second, some in self.waits.get(kind, {}).items():
            if from_s <= second < to_s:
                lengths.update(some)
        figures: dict[str, float] = {"count": lengths.total()}
        seen = 0
        for length_ms, count in sorted(lengths.items()):
            seen += count
            for name, share in ("median", 0.5), ("p99", 0.99), ("worst", 1):
                if seen >= share * figures["count"]:
                    figures.setdefault(name, length_ms / 1000)
        return figures


class Entry(NamedTuple):
    seq: int
    count: int  # type: ignore[assignment]
    data: bytes
    cut_s: float
    floor_us: int
    follows: int | None
    dating: Dating | None
    own_time: bool = False


class MemorySpool:
    """What a link uses of a spool. It holds whatever the servers have not answered, without a limit."""

    def __init__(self, node: str, record: Record, clients: int = 0) -> None:
        self._clients = clients
        self.origin = Origin(uuid.uuid4().hex, node, "app", "", clock.monotonic_us(), 0)
        self.progress = Progress()
        self.entries: OrderedDict[int, Entry] = OrderedDict()
        self.backlog = SimpleNamespace(
            entries=self.entries, read=lambda entry: entry.data, settle_answered=lambda _: None
        )
        self.unanswered_seq = 0
        self.uses: tuple[Use, ...] | None = None
        self._grants: tuple[ExperimentGrant, ...] = ()
        self._time_bounds: TimeBounds | None = None
        self._record = record
        self._under_way: tuple[tuple[Stamp, ...], int] = (), 0

    def add(self, watermark_us: int, rows: list[Taken], rounding: Rounding | None, under_way: int) -> None:
        """It makes at once the smaller copy that the SDK makes as it sends."""
        progress, groups = self.progress, tuple([group for group, _ in rows])
        changes = self._unrecorded(groups[-1].stamps if groups else (), under_way)
        seq, follows, floor_us = progress.next_seq, progress.checksum, progress.watermark_us or 0
        batch = Batch(1, self.origin.stream, seq, watermark_us, (), groups, b"", follows=follows)
        batch = replace(batch, deaths=(), unrecorded=changes)
        if self._clients and not seq:
            joined = (ClientChange(f"{self.origin.node}:{n}", watermark_us) for n in range(self._clients))
            batch = replace(batch, clients=tuple(joined))
        dating = progress.time_bounds and dating_of(
            batch, progress.time_bounds, self._grants, self.uses or ()
        )
        if rows:
            assert rounding
            batch = _packed(batch, rows, rounding, floor_us)
        data = msgspec.msgpack.encode(replace(batch, copy_of=seq) if rows else batch)
        self.entries[seq] = Entry(seq, batch.count, data, time.time(), floor_us, follows, dating)
        progress.next_seq, progress.checksum = seq + 1, seq if rows else crc32(data)
        progress.watermark_us, progress.time_bounds = watermark_us, self._time_bounds
        self._record.count("recorded", batch.count)
        self._record.count("batches")

    def _unrecorded(self, stamps: tuple[Stamp, ...], count: int) -> tuple[Unrecorded, ...]:
        """The requests that were under way at the last cut have ended, and so many are now."""
        (before, ended), self._under_way = self._under_way, (stamps, count)
        changes = {(each.experiment, each.block): count for each in stamps}
        for each in before:
            changes[each.experiment, each.block] = changes.get((each.experiment, each.block), 0) - ended
        return tuple([Unrecorded(*block, change) for block, change in changes.items() if change])

    def see_time_bounds(self, time_bounds: TimeBounds) -> None:
        self._time_bounds, self.progress.time_bounds = time_bounds, self.progress.time_bounds or time_bounds

    def see_grants(self, grants: tuple[ExperimentGrant, ...]) -> None:
        self._grants = grants

    def watermark_at_most_us(self, seq: int) -> None:
        """Its clock is never ahead."""

    def contradicts(self, ack: Ack) -> bool:
        return False

    def answer(self, ack: Ack) -> None:
        late = {answer.seq: answer.count for answer in ack.late}
        while self.unanswered_seq < ack.next_seq:
            entry = self.entries.pop(self.unanswered_seq)
            self.unanswered_seq += 1
            self._record.waited("answer", entry.cut_s)
            self._record.count("acknowledged", entry.count - late.get(entry.seq, 0))
            if entry.seq in late:
                self._record.count("late", late[entry.seq])

    def discard(self, entry: Entry) -> None:
        raise RuntimeError(f"A server refused batch {entry.seq} of {self.origin.node}.")


def _packed(batch: Batch, rows: list[Taken], rounding: Rounding, floor_us: int) -> Batch:
    (group, sample), *others = rows
    if sample.packed and not others:
        alike = sample.packed.groups[0]
        group = replace(group, packing=alike.packing, tick_us=alike.tick_us)
        copy = replace(batch, format=2, groups=(group,), payload=sample.packed.payload)
        if is_allowed(copy, rounding, group.last_us):
            return with_unrecorded_each(copy, rounding)
    copy = pack(batch, b"".join([each.sample.planes for each in rows]), rounding, floor_us, batch.seq)
    sample.packed = copy if len(copy.groups) == 1 else None
    return copy


class Surge(NamedTuple):
    """A time in which every node records `times` as much."""

    from_us: int = 0
    to_us: int = 0
    times: float = 1
    rise_us: int = 0
    """It sets in evenly over this time."""

    def weighted_us(self, from_us: int, to_us: int) -> float:
        return to_us - from_us + (self._surged_us(to_us) - self._surged_us(from_us)) * (self.times - 1)

    def _surged_us(self, until_us: int) -> float:
        inside_us = max(0, min(until_us, self.to_us) - self.from_us)
        rising_us = min(inside_us, self.rise_us)
        return inside_us - rising_us + rising_us**2 / max(1, 2 * self.rise_us)


@dataclass
class Shared:
    """What the nodes of one process have in common."""

    config: ClientConfig
    source: Source
    surge: Surge
    clients: int = 0
    record: Record = field(default_factory=Record)
    random: Random = field(default_factory=Random)
    _stamps: dict[object, tuple[Stamp, ...]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.tls = self.config.tls()

    def stamps(
        self, cluster: str, grants: tuple[ExperimentGrant, ...], at_us: int
    ) -> tuple[tuple[Stamp, ...], int]:
        """Those of a request at that fleet time, and the time until which they stay so."""
        ends_us = [at_us + to_next_edge_us(grant, at_us) for grant in grants]
        until_us = min([FOREVER_US, *ends_us, *(g.expires_us for g in grants if g.expires_us > at_us)])
        key = cluster, *ends_us, *((grant.halted, grant.expires_us > at_us) for grant in grants)
        if key not in self._stamps:
            middle_us = (at_us + until_us) // 2
            decisions, _ = decide(GrantState(grants, 0, TimeBounds(0, Interval(middle_us, middle_us))), 0)
            self._stamps[key] = tuple([each.stamp for each in decisions.values() if each.stamp])
        return self._stamps[key], until_us


def _quiet_s(connection: TlsConnection) -> float:
    """Since its kernel last received data. A real node would not wait behind a thousand others to read
    that."""
    info = connection._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_AT + 4)
    return int.from_bytes(info[_LAST_DATA_AT:], sys.byteorder) / 1000


class Node(GrantHolder):
    """One stream. It records `rate` rows a second from `begin` on."""

    def __init__(self, cluster: str, name: str, rate: float, shared: Shared) -> None:
        self.batches = MemorySpool(name, shared.record, shared.clients)
        config = shared.config
        link_config = LinkConfig(
            cluster,
            config.node_token,
            config.ingest,
            self._open,
            clock,
            shared.random,
            regions=config.regions_by_address,
        )
        super().__init__(link_config, cast(Spool, self.batches))
        self.sending = asyncio.create_task(self.link.run())
        self.informed = asyncio.Event()
        self.speed = 1.0
        """Seconds' worth of rows and batches in each second."""
        self._cluster, self._rate, self._shared = cluster, rate, shared
        self._born_s = time.time()
        self._pacer = Pacer(self.link, clock, self._tick)
        self._full: asyncio.TimerHandle | None = None
        self._owes_heartbeat = False
        self._stamps: tuple[Stamp, ...] = ()
        self._stamped_until_us = 0
        self._spans: list[tuple[int, int, tuple[Stamp, ...]]] = []
        """Times whose rows are not yet cut."""
        self._reached_us: int | None = None
        self._connections = self._left = 0
        self._connection: TlsConnection | None = None
        self._awaited_halts: dict[str, tuple[float, int | None]] = {}
        self._pacer.start()
        shared.record.count("streams")

    async def _open(self, address: str, call: Call) -> TlsConnection:
        count = self._shared.record.count
        if self._connections > self._left and self._connection and self.link.dialer.problem:
            self._left, is_open = self._connections, self._connection._is_open
            stuck = ", and its machine too" if is_open and self._connection.has_undelivered() else ""
            count(f"left: {self.link.dialer.problem}{stuck} ")
        try:
            connection = await open_tls(self._shared.tls, address, call)
        except BaseException as error:
            count("refused_calls" if isinstance(error, ConnectionRefusedError) else "abandoned_calls")
            raise
        count("reconnections" if self.informed.is_set() else "first_connections")
        self._connections, self._connection = self._connections + 1, connection
        return connection

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        super().on_time_bounds(time_bounds)
        self._review()

    def on_grant(self, grant: Grant) -> None:
        self._stamp_until_now()
        self._stamped_until_us = 0
        super().on_grant(grant)
        self._review()
        for each in grant.experiments if self._awaited_halts else ():
            if (each.halted or each.pauses) and each.name in self._awaited_halts:
                asked_s, connection = self._awaited_halts.pop(each.name)
                kind = "halt" if connection == self._connections else "halt_after_connecting"
                self._shared.record.waited(kind, asked_s)
                if kind == "halt" and self._connection and self.link.connected:
                    self._shared.record.waited(
                        "halt_arrival", asked_s, time.time() - _quiet_s(self._connection)
                    )

    def on_ack(self, next_seq: int) -> None:
        if self._owes_heartbeat and self.link.caught_up:
            self._tick()

    def _review(self) -> None:
        self._pacer.review()
        if self.ready and not self.informed.is_set():
            self.informed.set()
            self._shared.record.waited("joining", self._born_s)
            self._shared.record.count("joined")

    def await_halt(self, name: str, asked_s: float) -> None:
        """Time it. It counts as a halt of a connected node if it comes on the connection that is open now."""
        self._awaited_halts[name] = asked_s, self._connections if self.link.connected else None

    def begin(self) -> None:
        self._reached_us = self._low_us()
        self._cut_when_full(self._shared.random.random())

    def close(self) -> None:
        self._pacer.stop()
        self._owes_heartbeat, self.batches.progress.ended = False, True
        if self.ready:
            self.cut()
        self._reached_us = None

    def _low_us(self) -> int:
        now = self.now()
        assert now
        return max(now.low_us, self._reached_us or 0, self.batches.progress.watermark_us or 0)

    def _tick(self) -> None:
        """As in the SDK, a node that cannot send piles up no empty batches."""
        caught_up, watermark_us = self.link.caught_up, self.batches.progress.watermark_us
        if self.ready:
            self.cut()
        self._owes_heartbeat = not caught_up and self.batches.progress.watermark_us == watermark_us

    def _cut_when_full(self, share: float = 1) -> None:
        if self._full:
            self._full.cancel()
        if self._reached_us is None or self.batches.progress.ended:
            return
        interval_us = self.link.interval_us
        rows = self._rate * self._shared.surge.weighted_us(self._reached_us, self._reached_us + interval_us)
        if (cuts := self.speed * max(1, rows / SECOND_US / MOST_ROWS)) > 1:
            self._full = asyncio.get_running_loop().call_later(
                share * interval_us / SECOND_US / cuts, self._cut_or_wait, interval_us / cuts
            )

    def _cut_or_wait(self, full_after_us: float) -> None:
        """As in the SDK, a batch may grow to twice its size while it waits for other nodes' turns."""
        if 0 < self._pacer.gather_us <= 2 * full_after_us:
            self._pacer.come_early()
        else:
            self.cut()

    def cut(self) -> None:
        assert self.link.grant
        shared, rounding, low_us = self._shared, self.link.grant.rounding, self._stamp_until_now()
        rows: list[Taken] = []
        held, most = 0, 2 * MOST_ROWS
        for from_us, to_us, stamps in self._spans:
            mean = self._rate * self.speed * shared.surge.weighted_us(from_us, to_us) / SECOND_US
            count, span_us = int(mean + shared.random.random()), to_us - from_us
            for done in range(0, count if stamps else 0, most):
                some = min(most, count - done)
                start_us = from_us + span_us * done // count
                if held + some > most:
                    self.batches.add(start_us, rows, rounding, self._under_way())
                    rows, held = [], 0
                end_us = from_us + span_us * (done + some) // count
                rows.append(shared.source.take(self._cluster, stamps, some, start_us, end_us))
                held += some
        self._spans.clear()
        if rows or self.link.caught_up or self.batches.progress.ended:
            self.batches.add(low_us or self._low_us(), rows, rounding, self._under_way())
        self._cut_when_full()
        self.link.poke()

    def _under_way(self) -> int:
        """About a Poisson count of requests."""
        mean = 0 if self.batches.progress.ended else self._rate * REQUEST_S
        return max(0, round(self._shared.random.gauss(mean, mean**0.5)))

    def _stamp_until_now(self) -> int | None:
        if self._reached_us is None:
            return None
        low_us = self._low_us()
        while (from_us := self._reached_us) < low_us:
            if from_us >= self._stamped_until_us:
                grants = self.grant_state.experiments
                self._stamps, self._stamped_until_us = self._shared.stamps(self._cluster, grants, from_us)
            self._reached_us = min(low_us, self._stamped_until_us)
            if self._spans and self._spans[-1][2] == self._stamps:
                from_us = self._spans.pop()[0]
            self._spans.append((from_us, self._reached_us, self._stamps))
        return low_us
