"""Some of a cluster's app nodes, and the open-loop load that falls on them.

The clock alone decides when requests arrive: no reply is ever awaited. A lane that falls behind catches up,
and what it cannot begin within `MAX_LAG_S` it counts as shed. So a slow machine shows as an achieved rate
below the offered one, and never as a lighter offer.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from itertools import dropwhile

import numpy as np
from numpy.typing import NDArray

import switchback
from switchback.clock import SECOND_US, Interval
from switchback.fleet import autoscaler
from switchback.fleet.cache_node import cache_of
from switchback.fleet.latency import Conditions, Queueing, draw_latency
from switchback.fleet.layout import LanePlan
from switchback.fleet.messages import Staffing
from switchback.fleet.nodes import POLL_S, FleetTime, Nodes
from switchback.fleet.protocol import MAX_KEYS, Link, Reply
from switchback.fleet.spec import TICK_S, FleetSpec
from switchback.fleet.tally import Tally
from switchback.fleet.turnover import Cause, replacements

MAX_LAG_S = 2.0
LOAD_WINDOW_TICKS = 10
EDGE_MARGIN_US = 25_000
"""Recording a batch takes less than this."""
MAX_HOLD_S = 1.0
SLOW_SHARE = 0.05
FULL_BATCH_KEYS = 2000
"""A lane that gathers several ticks' requests sends them once it has this many."""
_GOLDEN = (math.sqrt(5) - 1) / 2


class Lane:
    def __init__(
        self,
        spec: FleetSpec,
        plan: LanePlan,
        staffing: Staffing,
        links: Sequence[Link],
        nodes: Nodes,
        tally: Tally,
    ) -> None:
        self.cluster = plan.group.cluster
        self.links = links
        self.staffing = staffing
        self.end_tick = spec.ticks
        self.counts: Counter[str] = Counter()
        self.loaded_until_s = 0.0
        self._spec, self._plan, self._nodes, self._tally = spec, plan, nodes, tally
        self._traffic = spec.traffic(self.cluster.number, self.cluster.cache_nodes)
        self._random = np.random.default_rng([spec.seed, spec.index, self.cluster.number, plan.number])
        self._running: list[switchback.Node] = []
        self._seats: list[int] = []
        """Of the running nodes."""
        self._generations: Counter[int] = Counter()
        self._changing: set[asyncio.Task[None]] = set()
        self._conditions = Conditions()
        self._unrecorded: set[object] = set()
        self._gathered: list[NDArray[np.int64]] = []
        self._resize(staffing.nodes)
        self._fleet_time = FleetTime(self._running, spec.true_us)
        self._first_tick = staffing.from_tick
        self._window_load = 0.0
        self.load_per_s = self.cluster.rate * (self._span[1] - self._span[0])

    async def run(self, start_s: float, tasks: asyncio.TaskGroup) -> list[asyncio.Task[None]]:
        """Returns when every request is recorded, with the tasks that are still changing nodes."""
        start_s += TICK_S * self._random.random()
        planned = dropwhile(lambda each: each.tick < self._first_tick, replacements(self._spec, self._plan))
        upcoming = next(planned, None)
        tick, turn = self._first_tick, int(self._random.integers(self._spec.batch_ticks))
        while tick < self.end_tick:
            due_s = start_s + tick * TICK_S
            await asyncio.sleep(max(0, due_s - time.monotonic()))
            if self.staffing.nodes != self._size and tick >= self.staffing.from_tick:
                self._send()
                for node in self._resize(self.staffing.nodes):
                    self._change(tasks, self._remove(node, "scale_in"))
            while upcoming and upcoming.tick <= tick:
                if (seat := upcoming.seat_among(self._size)) in self._seats:
                    self._change(tasks, self._replace(seat, upcoming.cause))
                upcoming = next(planned, None)
            if rate := self._conditions.crashes_per_hour:
                for index in np.flatnonzero(self._random.random(len(self._seats)) < rate * TICK_S / 3600):
                    self._change(tasks, self._replace(self._seats[index], "crashed"))
            self._arrive(tick, in_time=time.monotonic() - due_s < MAX_LAG_S)
            tick += 1
            if tick % self._spec.batch_ticks == turn or sum(map(len, self._gathered)) >= FULL_BATCH_KEYS:
                self._send()
            if (tick - self._first_tick) % LOAD_WINDOW_TICKS == 0:
                self.load_per_s, self._window_load = self._window_load / (LOAD_WINDOW_TICKS * TICK_S), 0.0
        self._send()
        await self._settle()
        return list(self._changing)

    def watch(self) -> None:
        """Call often: it follows the nodes' clocks, and notices a cache node that has gone silent."""
        self._fleet_time = FleetTime(self._running, self._spec.true_us)
        for link in self.links:
            link.expire()

    def _resize(self, size: int) -> list[switchback.Node]:
        """Returns the nodes that get no more requests."""
        numbers, before = self._plan.nodes(size), len(self._running)
        self._running += map(self._open, numbers[len(self._running) :])
        self._running, leaving = self._running[: len(numbers)], self._running[len(numbers) :]
        self._seats = numbers
        self.counts["opened"] += max(0, len(numbers) - before)
        self.counts["scale_in"] += len(leaving)
        weights = self._plan.group.weights_at(size)[numbers]
        self._size, self._span, self._odds = size, self._plan.span(size), weights / (weights.sum() or 1)
        return leaving

    def _open(self, seat: int) -> switchback.Node:
        machine = f"{self._spec.index}-" if self._spec.machines else ""
        generation = f".{self._generations[seat]}" if self._generations[seat] else ""
        name = f"{self.cluster.name}-app-{machine}{seat}{generation}"
        return self._nodes.open(self.cluster.name, name, "app")

    def _change(self, tasks: asyncio.TaskGroup, work: Coroutine[None, None, None]) -> None:
        self._changing.add(task := tasks.create_task(work))
        task.add_done_callback(self._changing.discard)

    async def _replace(self, seat: int, cause: Cause) -> None:
        """A deploy moves the traffic once the new node is ready. After a death it cannot wait for that."""
        self._generations[seat] += 1
        node = self._open(seat)
        if cause == "deploy":
            await node.wait_ready_async(None)
        if seat in self._seats:
            index = self._seats.index(seat)
            node, self._running[index] = self._running[index], node
            self._fleet_time = FleetTime(self._running, self._spec.true_us)
            self.counts.update(("opened", cause))
            await self._remove(node, cause)
        else:
            await self._remove(node, "scale_in")

    async def _remove(self, node: switchback.Node, cause: Cause) -> None:
        await self._settle()
        await self._nodes.remove(node, cause)

    async def _settle(self) -> None:
        """Wait for the requests that are in flight now."""
        batches = set(self._unrecorded)
        while batches & self._unrecorded:
            await asyncio.sleep(POLL_S)

    def _arrive(self, tick: int, in_time: bool) -> None:
        first, end = (self._spec.arrived(self.cluster.rate, each) for each in (tick, tick + 1))
        # The dither gives every lane its share even when a tick has fewer requests than there are lanes.
        low, high = (first + int(edge * (end - first) + tick * _GOLDEN % 1) for edge in self._span)
        self._window_load += high - low
        room = MAX_KEYS - sum(map(len, self._gathered))
        count = min(high - low, room) if in_time and not any(link.full for link in self.links) else 0
        self.counts.update(offered=high - low, shed=high - low - count)
        if count:
            self._gathered.append(self._traffic.requests(low, count).keys)

    def _send(self) -> None:
        if not self._gathered:
            return
        keys, self._gathered = np.concatenate(self._gathered), []
        if len(self.links) == 1:
            self._begin(self.links[0], keys)
            return
        homes = cache_of(keys, len(self.links))
        for number, link in enumerate(self.links):
            if len(part := keys[homes == number]):
                self._begin(link, part)

    def _begin(self, link: Link, keys: NDArray[np.int64]) -> None:
        counts = self._random.multinomial(len(keys), self._odds).tolist()
        dealt = list(zip(self._running, counts, strict=True))
        if joining := self._nodes.joining:
            self.counts["untimed"] += sum(n for node, n in dealt if node in joining and not node.now())
        self._unrecorded.add(batch := object())
        finish = partial(self._finish, batch, [node.begin() for node, n in dealt for _ in range(n)])
        if self._spec.slow_s and self._random.random() < SLOW_SHARE:
            link.send(keys, partial(_later, self._spec.slow_s, finish))
        else:
            link.send(keys, finish)

    def _finish(
        self, batch: object, requests: list[switchback.Request], reply: Reply | None, held_s: float = 0
    ) -> None:
        """Record now, or just after the edge of a window if that is near: see `tally`."""
        low_us, high_us = self._fleet_time.now()
        edge_us = self._tally.next_edge_us(self.cluster.name, low_us) if self._spec.hold_at_edges else None
        if edge_us is not None and edge_us <= high_us + EDGE_MARGIN_US:
            hold_s = (edge_us - low_us) / SECOND_US + 0.001
            if held_s + hold_s <= MAX_HOLD_S:
                loop = asyncio.get_running_loop()
                loop.call_later(hold_s, self._finish, batch, requests, reply, held_s + hold_s)
                return
        self._unrecorded.remove(batch)
        self._record(requests, reply, low_us)

    def _has_untimed(self) -> bool:
        joining = self._nodes.joining
        return bool(joining) and any(node in joining and not node.now() for node in self._running)

    def _record(self, requests: list[switchback.Request], reply: Reply | None, from_us: int) -> None:
        if reply is None:
            self.counts["unserved"] += len(requests)
            reply = Reply(bytes(len(requests)), (b"", b""), Queueing(refused=1.0))
        else:
            self._conditions = reply.conditions
            for token in dict.fromkeys(reply.tokens):
                for request in requests:
                    request.merge(token)
        hits = np.frombuffer(reply.hits, np.uint8)
        latency_ms, errors = draw_latency(
            hits, self.staffing.utilization, reply.queueing, reply.conditions, self._random
        )
        values = zip(requests, latency_ms.tolist(), reply.hits, errors.tobytes(), strict=True)
        for request, latency, hit, error in values:
            request.record(latency_ms=latency, hit=hit, error=error)
        when = Interval(from_us, self._fleet_time.now().high_us)
        stamps = [request.stamps for request in requests]
        self._tally.add(self.cluster.name, stamps, when, latency_ms, hits, errors, self._has_untimed())
        self._window_load += autoscaler.load(0, reply.hits.count(0) * reply.queueing.wait_ms)
        self.loaded_until_s = time.monotonic()


def _later(delay_s: float, finish: Callable[[Reply | None], None], reply: Reply | None) -> None:
    asyncio.get_running_loop().call_later(delay_s, finish, reply)
