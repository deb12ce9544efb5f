"""One process of the fleet, with its lanes of app nodes and its cache nodes. The supervisor starts it.

It ends its load and closes its nodes when it is told to, on SIGTERM, and when the supervisor is gone.
"""

import asyncio
import contextlib
import gc
import signal
import socket
import ssl
import sys
import time
from collections import Counter, defaultdict
from functools import partial
from multiprocessing.connection import Connection

import uvloop

import switchback
from switchback.fleet.cache_node import CacheNode
from switchback.fleet.lane import Lane
from switchback.fleet.layout import CachePlan, LanePlan
from switchback.fleet.messages import STATUS_EVERY_S, Orders, Outcome, Setup, Status
from switchback.fleet.nodes import POLL_S, Nodes
from switchback.fleet.protocol import Link
from switchback.fleet.spec import TICK_S
from switchback.fleet.tally import Tally
from switchback.fleet.tls import cache_tls

LINGER_S = 15.0
"""How long cache nodes go on serving the processes that have not finished."""
SWITCH_INTERVAL_S = 0.0005
"""The SDK's thread waits this long for the interpreter after each system call while the load is running."""


class Worker:
    def __init__(self, setup: Setup, supervisor: Connection) -> None:
        self._setup, self._supervisor = setup, supervisor
        self._nodes = Nodes(setup.spec, setup.configs, setup.spool_dir)
        self._tally = Tally()
        self._caches = [CacheNode(setup.spec, plan) for plan in setup.plan.caches]
        self._lanes = [self._make_lane(plan) for plan in setup.plan.lanes]
        self._start_s: float | None = None
        self._end_tick = setup.spec.ticks
        self._cpu_before_s = 0.0
        self._node_counts: Counter[str] = Counter()
        self._finished = False
        self._obey(setup.orders)

    async def run(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._end_at, 0)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._talk())
                await self._serve()
                await self._nodes.close_all()
                self._finished = True
        finally:
            await self._nodes.close_all()
        self._tally.turn(0)
        self._node_counts = self._nodes.counts()
        diaries = self._nodes.recorder.diaries if self._nodes.recorder else []
        with contextlib.suppress(OSError):
            self._supervisor.send(Outcome(self._status(), self._tally, diaries, self._nodes.lost))

    def _make_lane(self, plan: LanePlan) -> Lane:
        setup, cluster = self._setup, plan.group.cluster
        tls = self._tls(cluster.name, serving=False)
        links = [
            Link(setup.addresses[CachePlan(cluster, number)], tls) for number in range(cluster.cache_nodes)
        ]
        return Lane(setup.spec, plan, setup.orders.staffing[cluster.name], links, self._nodes, self._tally)

    def _tls(self, cluster: str, serving: bool) -> ssl.SSLContext | None:
        """Without a list of machines, cache nodes listen only on loopback."""
        setup = self._setup
        return cache_tls(setup.configs[cluster].node_token, serving=serving) if setup.spec.machines else None

    async def _serve(self) -> None:
        caches = zip(self._caches, self._setup.plan.caches, self._setup.listeners, strict=True)
        servers = [await self._listen(*each) for each in caches]
        async with asyncio.TaskGroup() as tasks:
            endless = [tasks.create_task(link.run()) for lane in self._lanes for link in lane.links]
            endless.append(tasks.create_task(self._keep_house()))
            await asyncio.sleep(POLL_S)
            while self._start_s is None and self._end_tick:
                await asyncio.sleep(POLL_S)
            gc.freeze()
            while self._end_tick and time.monotonic() < (self._start_s or 0) - POLL_S:
                await asyncio.sleep(POLL_S)
            self._cpu_before_s = time.process_time()
            if (start_s := self._start_s) is not None:
                runs = [tasks.create_task(lane.run(start_s, tasks)) for lane in self._lanes]
                while self._end_tick and time.monotonic() < start_s + self._end_tick * TICK_S:
                    await asyncio.sleep(POLL_S)
                for run in runs:
                    endless += await run
            for task in endless:
                task.cancel()
        stopped_early = self._end_tick < self._setup.spec.ticks and self._setup.spec.machines
        deadline_s = time.monotonic() + (1 if stopped_early else LINGER_S)
        while any(cache.clients for cache in self._caches) and time.monotonic() < deadline_s:
            await asyncio.sleep(POLL_S)
        for server in servers:
            server.close()

    async def _listen(self, cache: CacheNode, plan: CachePlan, descriptor: int) -> asyncio.Server:
        name = plan.cluster.name
        node = self._nodes.open(name, f"{name}-cache-{plan.number}", "cache", cache.on_flip)
        serve = partial(cache.serve, partial(_token, node))
        listener, tls = socket.socket(fileno=descriptor), self._tls(name, serving=True)
        return await asyncio.start_server(serve, sock=listener, backlog=4096, ssl=tls)

    async def _keep_house(self) -> None:
        while True:
            for _ in range(round(1 / POLL_S)):
                await asyncio.sleep(POLL_S)
                for lane in self._lanes:
                    lane.watch()
            self._tally.turn()
            self._node_counts = self._nodes.counts()

    async def _talk(self) -> None:
        try:
            while not self._finished:
                await asyncio.sleep(STATUS_EVERY_S)
                self._obey(await asyncio.to_thread(self._exchange, self._status()))
        except (OSError, EOFError):
            self._end_at(0)

    def _exchange(self, status: Status) -> Orders:
        self._supervisor.send(status)
        orders: Orders = self._supervisor.recv()
        return orders

    def _obey(self, orders: Orders) -> None:
        self._start_s = orders.start_s
        self._end_at(orders.end_tick)
        self._tally.learn(orders.records or ())
        for lane in self._lanes:
            lane.staffing = orders.staffing[lane.cluster.name]
        for cache in self._caches:
            cache.backend_ms = orders.backend_ms

    def _end_at(self, tick: int) -> None:
        self._end_tick = min(self._end_tick, tick)
        for lane in self._lanes:
            lane.end_tick = self._end_tick

    def _status(self) -> Status:
        loads: defaultdict[str, float] = defaultdict(float)
        for lane in self._lanes:
            loads[lane.cluster.name] += lane.load_per_s
        links = [link for lane in self._lanes for link in lane.links]
        return Status(
            counts=sum((lane.counts for lane in self._lanes), self._node_counts),
            database_uses=[cache.database_use for cache in self._caches],
            loads=dict(loads),
            node_problems=self._nodes.problems() if self._start_s is None else [],
            unreached_caches=frozenset(link.address for link in links if not link.connected),
            slowest_join_s=self._nodes.slowest_join_s,
            cpu_s=time.process_time() - self._cpu_before_s,
            loaded_until_s=max((lane.loaded_until_s for lane in self._lanes), default=0.0),
            settled_us=self._nodes.recorder.settled_us() if self._nodes.recorder else 0,
        )


def _token(node: switchback.Node) -> bytes:
    return node.peek().token


async def _work(supervisor: Connection) -> None:
    await Worker(supervisor.recv(), supervisor).run()


if __name__ == "__main__":
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    gc.set_threshold(100_000)
    uvloop.run(_work(Connection(int(sys.argv[1]))))
