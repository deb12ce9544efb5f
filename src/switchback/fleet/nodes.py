"""The SDK nodes of one process: opening them, ending them, and adding up what they report.

They spool to one folder. A node that leaves has its spool deleted, so no other finds it: to each, the disk
is as good as its own, and fresh.
"""

import asyncio
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, Literal

import switchback
from switchback.clock import SECOND_US, Interval, SystemClock, drift_us
from switchback.config import ClientConfig
from switchback.fleet.recorder import Diary, Recorder
from switchback.fleet.report import LostNode
from switchback.fleet.spec import FleetSpec
from switchback.fleet.turnover import Cause
from switchback.timing import BATCH_INTERVAL_US

COUNTERS = ("recorded", "acknowledged", "late", "dropped")
POLL_S = 0.05
SPOOL_BYTES = 1 << 40
"""The bound is for a folder, and this one stands for many machines' disks."""
CUT_DELAY_US = BATCH_INTERVAL_US + 3 * SECOND_US
"""The SDK turns its monotonic clock into fleet time when it cuts a batch."""


class SkewedClock(SystemClock):
    """Its wall clock is wrong by an amount that its name decides, and that may jump now and then."""

    def __init__(self, name: str, spread_s: float, step_s: float | None) -> None:
        self._name, self._spread_s, self._step_s = name, spread_s, step_s

    def wall_us(self) -> int:
        step = self.monotonic_us() // (self._step_s * SECOND_US) if self._step_s else 0
        error_s = (random.Random(f"{self._name}/{step}").random() - 0.5) * self._spread_s
        return super().wall_us() + round(error_s * SECOND_US)


class FleetTime:
    """Bounds that hold for what any of some nodes takes for fleet time."""

    def __init__(self, nodes: Iterable[switchback.Node], true_us: Callable[[], int]) -> None:
        self._clock = SystemClock()
        lows_us, highs_us = [], []
        for node in nodes:
            before_us = self._clock.monotonic_us()
            if now := node.now():
                lows_us.append(now.low_us - self._clock.monotonic_us())
                highs_us.append(now.high_us - before_us)
        true_offset_us = true_us() - self._clock.monotonic_us()
        self._low_us = min(lows_us, default=true_offset_us) - drift_us(CUT_DELAY_US)
        self._high_us = max(highs_us, default=true_offset_us) + drift_us(CUT_DELAY_US)

    def now(self) -> Interval:
        monotonic_us = self._clock.monotonic_us()
        return Interval(monotonic_us + self._low_us, monotonic_us + self._high_us)


class Nodes:
    def __init__(self, spec: FleetSpec, configs: Mapping[str, ClientConfig], spool_dir: str) -> None:
        self._spec, self._configs, self._spool_dir = spec, configs, spool_dir
        self.slowest_join_s = 0.0
        self.recorder = Recorder(spec.true_us, spec.look_s) if spec.witness else None
        self.joining: dict[switchback.Node, asyncio.Task[None]] = {}
        self.lost: list[LostNode] = []
        self._open: dict[switchback.Node, str] = {}
        """With their names."""
        self._leaving: dict[switchback.Node, asyncio.Task[None]] = {}
        self._closed: Counter[str] = Counter()

    def open(
        self,
        cluster: str,
        name: str,
        role: Literal["app", "cache"],
        on_flip: Callable[[str, str, dict[str, Any]], None] | None = None,
    ) -> switchback.Node:
        spec, opened_us = self._spec, self._spec.true_us()
        skew = SkewedClock(f"{spec.seed}/{name}", spec.clock_spread_s, spec.clock_step_s)
        node = switchback.connect(
            cluster,
            config=self._configs[cluster],
            name=name,
            role=role,
            spool_dir=self._spool_dir,
            spool_bytes=SPOOL_BYTES,
            metric_types={"latency_ms": "float32"},
            on_flip=on_flip,
            shared=False,
            clock=skew if spec.clock_spread_s else None,
        )
        self._open[node] = name
        if self.recorder:
            self.recorder.watch(node, Diary(cluster, name, role, opened_us))
        self.joining[node] = asyncio.create_task(self._join(node, time.monotonic()))
        return node

    def problems(self) -> list[str]:
        """One for each node that has no grant yet."""
        return [node.stats().problem for node in self.joining if not node.peek().stamps]

    def counts(self) -> Counter[str]:
        counts = self._closed.copy()
        for node in self._open:
            counts.update(_counts(node))
        return counts

    async def remove(self, node: switchback.Node, cause: Cause) -> None:
        """If this is cancelled, `close_all` sees to the node."""
        if self._spec.steady and cause == "scale_in":
            await node.flush_async(None)
            self._leaving[node] = asyncio.create_task(self._close(node))
        else:
            self._leaving[node] = asyncio.create_task(self._take_away(node, cause))
        await asyncio.shield(self._leaving[node])
        del self._leaving[node]

    async def close_all(self) -> None:
        await asyncio.gather(*self._leaving.values())
        await asyncio.gather(*map(self._close, list(self._open)))

    async def _join(self, node: switchback.Node, opened_s: float) -> None:
        if await node.wait_ready_async(None):
            self.slowest_join_s = max(self.slowest_join_s, time.monotonic() - opened_s)
        del self.joining[node]

    async def _close(self, node: switchback.Node) -> None:
        if self.recorder:
            self.recorder.forget(node)
        await node.close_async(self._spec.flush_s)
        del self._open[node]
        self._closed.update(_counts(node))

    async def _take_away(self, node: switchback.Node, cause: Cause) -> None:
        if self.recorder:
            self.recorder.forget(node)
        at_us = self._spec.true_us()
        if cause in ("vanished", "crashed"):
            self._delete_spool(node)  # While the node holds its lock, so that no other can adopt it.
            await node.vanish_async()
            closed = False
        else:
            closed = await node.close_as_at_exit_async()
        name, stats = self._open.pop(node), node.stats()
        self._closed.update(_counts(node))
        if not closed:
            self._delete_spool(node)
            self._closed["lost"] += (lost := stats.recorded - stats.acknowledged - stats.late - stats.dropped)
            self.lost.append(
                LostNode(
                    cluster=node.cluster,
                    node=name,
                    stream=stats.stream,
                    cause=cause,
                    at_us=at_us,
                    recorded=stats.recorded,
                    lost=lost,
                )
            )

    def _delete_spool(self, node: switchback.Node) -> None:
        for spool in Path(self._spool_dir).glob(f"*/{node.cluster}/*{node.stats().stream}"):
            shutil.rmtree(spool, ignore_errors=True)


def _counts(node: switchback.Node) -> dict[str, int]:
    stats = node.stats()
    return {name: getattr(stats, name) for name in COUNTERS}
