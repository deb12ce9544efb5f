"""What a shard knows of its cluster's other shards. It reads their heads while a block waits for them.

Only what they have committed is seen, and never less than was seen before.
"""

import asyncio
from dataclasses import dataclass, field, replace

from switchback.errors import UnavailableError
from switchback.ledger.merge import SealPart
from switchback.ledger.shards import FIRST, start_of
from switchback.log.chain import LogWriter, read_cluster_heads, read_seal_parts
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import Ref
from switchback.server.ingest.errands import Errand, ErrandList, Stores, drop

_READS_AT_ONCE = 8
_LEAST_PAUSE_S = 0.025
_MOST_PAUSE_S = 1.0
_PAUSE_SHARE = 0.1
"""Of the time since the last news. A dead node can hold a block up for half an hour."""


@dataclass(frozen=True)
class _News:
    revision: int = 0
    ready: dict[str, int] = field(default_factory=dict)
    """By experiment, the last block that all the others could close."""
    refs: dict[str, Ref | None] = field(default_factory=dict)
    parts: dict[str, dict[tuple[str, int], SealPart]] = field(default_factory=dict)


class Siblings:
    def __init__(self, writer: LogWriter, errands: ErrandList) -> None:
        self._writer = writer
        self._errands = errands
        self._known = _News()
        self._looking: Errand[_News] | None = None

    @property
    def parts(self) -> dict[str, dict[tuple[str, int], SealPart]]:
        """By shard and place. The first shard reads all the others', and they read only the first's."""
        return self._known.parts

    def all_ready(self, plan: BlockPlan) -> bool:
        return self._known.ready.get(plan.experiment, -1) >= plan.block

    def take_news(self) -> None:
        if self._looking and (news := self._looking.result):
            self._known, self._looking = news, None

    def follow(self) -> None:
        if self._looking is None:
            look = _Lookout(self._writer, self._known).look
            self._looking = self._errands.add(Errand("its other shards", look, urgent=True))

    def stop(self) -> None:
        """A shard can cease to be ready, so that news does not keep."""
        drop(self._looking)
        self._known, self._looking = replace(self._known, ready={}), None


class _Lookout:
    def __init__(self, writer: LogWriter, known: _News) -> None:
        self._writer = writer
        self._known = known
        self._quiet_s = 0.0

    async def look(self, stores: Stores) -> _News | None:
        """None, after a pause, if there is no news."""
        writer, known = self._writer, self._known
        least = max(known.revision, writer.revision)
        revision, heads = await read_cluster_heads(stores.meta, writer.cluster)
        if revision < least:
            raise UnavailableError("etcd gave a stale answer")
        is_first = start_of(writer.shard) == FIRST
        heads = {start: head for start, head in heads.items() if (start == FIRST) != is_first}
        each = [head.ready for head in heads.values()]
        ready = {name: min(one[name] for one in each) for name in each[0] if all(name in one for one in each)}
        refs = {start: head.parts for start, head in heads.items()}
        if (ready, refs) == (known.ready, known.refs):
            pause_s = min(max(_LEAST_PAUSE_S, self._quiet_s * _PAUSE_SHARE), _MOST_PAUSE_S)
            self._quiet_s += pause_s
            await asyncio.sleep(pause_s)
            return None
        parts = dict(known.parts)

        async def read(start: str, ref: Ref | None) -> None:
            found = await read_seal_parts(stores.segments, ref) if ref else []
            parts[start] = {part.plan.place: part for part in found}

        changed = [start for start, ref in refs.items() if start not in parts or ref != known.refs[start]]
        for some in range(0, len(changed), _READS_AT_ONCE):
            await asyncio.gather(
                *(read(start, refs[start]) for start in changed[some : some + _READS_AT_ONCE])
            )
        return _News(revision, ready, refs, parts)
