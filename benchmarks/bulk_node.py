"""One node of the bulk sender: the SDK's own link, dialer and stamper, with batches made by numpy.

Only the request path and the spool on disk are left out, and it cuts its batches when the SDK would. Rows
are drawn a million at a time, already in byte planes. A latency is a float32 of at least 1/8, so it is a
whole number of `LATENCY_UNIT`, and sums are kept as integers.
"""

import asyncio
import time
import uuid
from collections import OrderedDict
from random import Random
from types import SimpleNamespace
from typing import NamedTuple

import msgspec
import numpy as np

from switchback.clock import SECOND_US, Fix, SystemClock, drift_us
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Opener
from switchback.node.link.link import Link
from switchback.node.spool.recorder import CUT_BYTES
from switchback.node.stamper import GrantState, decide
from switchback.schedule.experiment import Metric
from switchback.timing import next_batch_us
from switchback.wire.batch import Batch, Group
from switchback.wire.messages import Ack, Grant
from switchback.wire.packing import pack
from switchback.wire.rounding import Rounding
from switchback.wire.stamp import Stamp

METRICS = ("latency_ms", "hit", "error")
LATENCY_UNIT = 2.0**-26
MOST_ROWS = CUT_BYTES // (8 * (2 + len(METRICS)))
"""In one batch. The SDK cuts there too."""
DRAWN_ROWS = 1 << 20

Totals = dict[tuple[str, tuple[Stamp, ...]], list[int]]
"""By cluster and stamps: the count, then the sum of each metric."""

clock = SystemClock()


class Source:
    """New random rows: Poisson arrivals, a log-normal latency and two flags."""

    def __init__(self, precision: str, reuse: int) -> None:
        self.totals: Totals = {}
        percent = float(precision.rstrip("%")) if precision else None
        self._kept_bits = min(23, Metric("lower", precision_percent=percent).kept_bits)
        self._reuse, self._passes = reuse, 0
        self._random = np.random.default_rng()
        self._draw()

    def take(
        self, cluster: str, stamps: tuple[Stamp, ...], count: int, from_us: int, to_us: int
    ) -> tuple[Group, bytes]:
        if self._next + count >= DRAWN_ROWS:
            self._passes, self._next = self._passes + 1, 0
            if self._passes % self._reuse == 0:
                self._draw()
        first, end = self._next, self._next + count
        self._next = end
        arrivals = self._arrivals[first : end + 1]
        offsets_us = (arrivals[:-1] - arrivals[0]) * ((to_us - from_us) / (arrivals[-1] - arrivals[0]))
        offsets_us = offsets_us.astype("<u4")
        last_us = from_us + int(offsets_us[-1])
        offsets_us[1:] -= offsets_us[:-1]
        planes = offsets_us.view(np.uint8).reshape(-1, 4).T.tobytes() + self._planes[:, first:end].tobytes()
        totals = self.totals.setdefault((cluster, stamps), [0, 0, 0, 0])
        for index, amount in enumerate([count, *(self._sums[:, end] - self._sums[:, first]).tolist()]):
            totals[index] += amount
        return Group(stamps, METRICS, ("f", "B", "B"), count, from_us, last_us), planes

    def _draw(self) -> None:
        random = self._random
        latency = np.exp(random.standard_normal(DRAWN_ROWS, np.float32) * 0.6 + 0.7).clip(0.125, 4096)
        latency.view(np.uint32)[:] &= ~np.uint32((1 << 23 - self._kept_bits) - 1)
        chance = random.random((2, DRAWN_ROWS), np.float32)
        self._planes = np.empty((6, DRAWN_ROWS), np.uint8)
        self._planes[:4] = latency.view(np.uint8).reshape(-1, 4).T
        self._planes[4:] = chance[0] < 0.55, chance[1] < 0.002
        self._sums = np.zeros((3, DRAWN_ROWS + 1), np.int64)
        self._sums[0, 1:] = latency / LATENCY_UNIT
        self._sums[1:, 1:] = self._planes[4:]
        self._sums.cumsum(axis=1, out=self._sums)
        self._arrivals = (random.standard_exponential(DRAWN_ROWS) + 1e-6).cumsum()
        self._next = 0


class Entry(NamedTuple):
    seq: int
    count: int
    data: bytes
    cut_us: int
    floor_us: int = 0
    own_time: bool = False
    follows: None = None
    dating: None = None


class MemorySpool:
    """What `Link` uses of a spool. It holds whatever the servers have not answered, without a limit."""

    def __init__(self, node: str, counts: "Counts") -> None:
        self.origin = SimpleNamespace(stream=uuid.uuid4().hex, node=node, role="app")
        self.progress = SimpleNamespace(next_seq=0, ended=False, lost=False)
        self.entries: OrderedDict[int, Entry] = OrderedDict()
        self.backlog = SimpleNamespace(entries=self.entries, read=lambda entry: entry.data)
        self.unanswered_seq = self._watermark_us = 0
        self._counts = counts

    def add(self, watermark_us: int, rows: list[tuple[Group, bytes]], rounding: Rounding) -> None:
        """It makes at once the smaller copy that the SDK makes as it sends."""
        seq, groups = self.progress.next_seq, tuple([group for group, _ in rows])
        batch = Batch(1, self.origin.stream, seq, watermark_us, (), groups, b"")
        if rows:
            batch = pack(batch, b"".join([planes for _, planes in rows]), rounding, self._watermark_us, seq)
            batch = msgspec.structs.replace(batch, copy_of=seq)
        self._watermark_us = watermark_us
        entry = self.entries[seq] = Entry(
            seq, batch.count, msgspec.msgpack.encode(batch), clock.monotonic_us()
        )
        self.progress.next_seq += 1
        self._counts.recorded += entry.count
        self._counts.batches += 1

    def see_fix(self, fix: Fix) -> None:
        pass

    def contradicts(self, ack: Ack) -> bool:
        return False

    def answer(self, ack: Ack) -> None:
        next_seq, late = ack.next_seq, {answer.seq: answer.count for answer in ack.late}
        for seq in range(self.unanswered_seq, next_seq):
            waited_us = clock.monotonic_us() - self.entries[seq].cut_us
            self._counts.waited_us += waited_us
            self._counts.longest_wait_us = max(self._counts.longest_wait_us, waited_us)
            self._counts.acknowledged += self.entries.pop(seq).count - late.get(seq, 0)
            self._counts.late += late.get(seq, 0)
        self.unanswered_seq = max(self.unanswered_seq, next_seq)

    def discard(self, entry: Entry) -> None:
        raise RuntimeError(f"A server refused batch {entry.seq} of {self.origin.node}.")


class Counts(msgspec.Struct):
    recorded: int = 0
    acknowledged: int = 0
    late: int = 0
    batches: int = 0
    waited_us: int = 0
    """From cut to answer, summed over the batches."""
    longest_wait_us: int = 0
    streams: int = 0
    connections: int = 0


class Shared(NamedTuple):
    """What the nodes of one process have in common."""

    token: str
    addresses: tuple[str, ...]
    source: Source
    counts: Counts
    random: Random


class Node:
    """One stream. It records at `rate` from `begin` on, whenever it has fleet time and a grant."""

    def __init__(self, cluster: str, name: str, rate: float, opener: Opener, shared: Shared) -> None:
        self.rate = rate
        self.speed = 1.0
        """Seconds' worth of rows and batches in each second."""
        self.ready = asyncio.Event()
        self._cluster, self._shared = cluster, shared
        self._spool = MemorySpool(name, shared.counts)
        link_config = LinkConfig(cluster, shared.token, shared.addresses, opener, clock, shared.random)
        self.link = Link(link_config, self._spool, self, clock.monotonic_us())
        self.sending = asyncio.create_task(self.link.run())
        shared.counts.streams += 1
        self._knowledge = GrantState()
        self._stamps: tuple[Stamp, ...] = ()
        self._stamped_until_us = 0
        self._spans: list[tuple[int, int, tuple[Stamp, ...]]] = []
        """Not yet cut. In fleet time, by the fix that made the stamps, so that each row is in its block."""
        self._offset_us = 0
        self._reached_us: int | None = None
        self._watermark_us = self._cut_us = 0
        self._phase = shared.random.random()

    def on_fix(self, fix: Fix) -> None:
        self._knowledge = self._knowledge._replace(fix=fix)
        if self.link.grant:
            self.ready.set()

    def on_grant(self, grant: Grant) -> None:
        now_us = clock.monotonic_us()
        self._stamp_until(now_us)
        self._knowledge = self._knowledge._replace(experiments=grant.experiments, granted_us=now_us)
        self._stamped_until_us = 0
        if self._knowledge.fix:
            self.ready.set()

    def on_ack(self, next_seq: int) -> None:
        pass

    def begin(self) -> None:
        self._reached_us = clock.monotonic_us()

    async def run_until(self, end_s: float) -> None:
        """Cut batches when they are due, up to that Unix time."""
        while True:
            link, fix = self.link, self._knowledge.fix
            assert fix is not None
            now_us = fix.at(clock.monotonic_us()).low_us
            last_us = self._watermark_us = self._watermark_us or now_us
            interval_us = int(min(link.interval_us, MOST_ROWS / self.rate * SECOND_US) / self.speed)
            due_us = next_batch_us(
                max(last_us, self._cut_us), self._phase, interval_us, self._knowledge.experiments
            )
            wait_s, left_s = (due_us - now_us) / SECOND_US, end_s - time.time()
            if left_s <= max(wait_s, 0):
                await asyncio.sleep(left_s)
                return
            while (wait_us := due_us - self._knowledge.fix.at(clock.monotonic_us()).low_us) > 0:
                await asyncio.sleep((wait_us + drift_us(wait_us)) / SECOND_US + 0.001)
            self._cut_us = due_us
            self.cut()

    def cut(self) -> None:
        fix, shared, rounding = self._knowledge.fix, self._shared, self.link.grant.rounding
        assert fix is not None
        now_us = clock.monotonic_us()
        self._stamp_until(now_us)
        low_us = fix.at(now_us).low_us
        if self._spans:
            low_us = min(low_us, self._spans[-1][1])
        rows: list[tuple[Group, bytes]] = []
        held = 0
        most = 2 * MOST_ROWS
        for from_us, to_us, stamps in self._spans:
            count = int(self.rate * self.speed * max(0, to_us - from_us) / SECOND_US + shared.random.random())
            from_us = max(from_us, self._watermark_us)
            span_us = max(to_us - from_us, 0)
            for done in range(0, count if stamps else 0, most):
                some = min(most, count - done)
                start_us = from_us + span_us * done // count
                if held + some > most:
                    self._spool.add(min(start_us, low_us), rows, rounding)
                    rows, held = [], 0
                end_us = from_us + span_us * (done + some) // count
                rows.append(shared.source.take(self._cluster, stamps, some, start_us, end_us))
                held += some
        self._spans.clear()
        self._watermark_us = max(self._watermark_us, low_us)
        if rows or self.link.caught_up:
            self._spool.add(self._watermark_us, rows, rounding)
        self.link.poke()

    def close(self) -> None:
        self._spool.progress.ended = True
        self.cut()

    def _stamp_until(self, now_us: int) -> None:
        fix = self._knowledge.fix
        while fix and self._reached_us is not None and self._reached_us < now_us:
            if self._reached_us >= self._stamped_until_us:
                decisions, self._stamped_until_us = decide(self._knowledge, self._reached_us)
                self._stamps = tuple([decision.stamp for decision in decisions.values() if decision.stamp])
                self._offset_us = fix.offset_us
            from_us = self._reached_us + self._offset_us
            self._reached_us = min(now_us, self._stamped_until_us)
            if self._spans and self._spans[-1][2] == self._stamps:
                from_us = self._spans.pop()[0]
            self._spans.append((from_us, self._reached_us + self._offset_us, self._stamps))
