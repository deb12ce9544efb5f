"""What a shard knows of its cluster's other shards. It reads their heads while a block waits for them.

Only what they have committed is seen, and never less than was seen before.
"""

import asyncio
import logging
from collections.abc import Callable

from switchback.errors import UnavailableError
from switchback.ledger.merge import SealPart
from switchback.ledger.shards import FIRST, start_of
from switchback.log.chain import LogWriter, read_cluster_heads, read_seal_parts
from switchback.metadata.store import MetaStore
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import Ref, SegmentStore

_LEAST_PAUSE_S = 0.025
_MOST_PAUSE_S = 1.0
_PAUSE_SHARE = 0.1
"""Of the time since the last news. A dead node can hold a block up for half an hour."""

log = logging.getLogger(__name__)


class Siblings:
    def __init__(
        self, writer: LogWriter, meta: MetaStore, segments: SegmentStore, wake: Callable[[], None]
    ) -> None:
        self.parts: dict[str, dict[BlockPlan, SealPart]] = {}
        """By shard. The first shard reads all the others', and they read only the first's."""
        self._ready: dict[str, int] = {}
        """By experiment, the last block that all the others could close."""
        self._refs: dict[str, Ref | None] = {}
        self._revision = 0
        self._writer = writer
        self._meta = meta
        self._segments = segments
        self._wake = wake
        self._task: asyncio.Task[None] | None = None

    def all_ready(self, plan: BlockPlan) -> bool:
        return self._ready.get(plan.experiment, -1) >= plan.block

    def follow(self) -> None:
        if self._task is None:
            self._task = asyncio.create_task(self._follow())
        elif self._task.done():
            self._task.result()

    def stop(self) -> None:
        """A shard can cease to be ready, so that news does not keep."""
        if self._task:
            self._task.cancel()
        self._task, self._ready = None, {}

    async def _follow(self) -> None:
        quiet_s = 0.0
        while True:
            try:
                if await self._read():
                    quiet_s = 0
                    self._wake()
            except UnavailableError as error:
                about = {"cluster": self._writer.cluster}
                log.warning("%s waits for its other shards: %s", self._writer.shard, error, extra=about)
            pause_s = min(max(_LEAST_PAUSE_S, quiet_s * _PAUSE_SHARE), _MOST_PAUSE_S)
            quiet_s += pause_s
            await asyncio.sleep(pause_s)

    async def _read(self) -> bool:
        """Return whether there was news."""
        least = max(self._revision, self._writer.revision)
        revision, heads = await read_cluster_heads(self._meta, self._writer.cluster)
        if revision < least:
            raise UnavailableError("etcd gave a stale answer")
        is_first = start_of(self._writer.shard) == FIRST
        heads = {start: head for start, head in heads.items() if (start == FIRST) != is_first}
        each = [head.ready for head in heads.values()]
        ready = {name: min(one[name] for one in each) for name in each[0] if all(name in one for one in each)}
        moved = {
            s: head.parts for s, head in heads.items() if s not in self._refs or self._refs[s] != head.parts
        }
        news = bool(moved) or ready != self._ready
        self._revision, self._ready = revision, ready
        for start, ref in moved.items():
            parts = await read_seal_parts(self._segments, ref) if ref else []
            self._refs[start], self.parts[start] = ref, {part.plan: part for part in parts}
        return news
