"""An agent's open sources, which take turns at the work on their readings."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import TypeVar

from switchback.agent.series.peers import Peers
from switchback.agent.series.source import Source
from switchback.agent.series.stamps import Past
from switchback.agent.stream import CLOSE_TIMEOUT_S, new_spool
from switchback.node.grant_holder import GrantHolder
from switchback.node.link.config import LinkConfig
from switchback.node.spool.orphans import new_folder
from switchback.wire.limits import new_stream_id
from switchback.wire.messages import Role

_LARGE_BYTES, _MANY_SERIES = 512 << 10, 3000

Result = TypeVar("Result")


class Sources:
    def __init__(self, link_config: LinkConfig, spools: Path, agent: str) -> None:
        self.link_config, self.agent = link_config, agent
        self.open: set[Source] = set()
        self.protects: GrantHolder | None = None
        """The agent's own stream, if it can withdraw treatment when these show harm and no server answers."""
        self.past = Past()
        self.peers = Peers()
        self._spools = spools
        self._turn, self._large_turn = asyncio.Lock(), asyncio.Lock()

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """For work on a reading. However many arrive at once, the cache is polled between any two."""
        async with self._turn:
            await asyncio.sleep(0)
            yield

    async def parsed(self, size_bytes: int, parse: Callable[[], Result]) -> Result:
        if size_bytes >= _LARGE_BYTES:
            return await self._in_thread(parse)
        async with self.turn():
            return parse()

    async def metered(self, series: int, work: Callable[[], Result]) -> Result:
        return await self._in_thread(work) if series >= _MANY_SERIES else work()

    async def _in_thread(self, work: Callable[[], Result]) -> Result:
        """For one large source at a time, while the others and the cache are still served."""
        async with self._large_turn:
            return await asyncio.to_thread(work)

    @contextlib.asynccontextmanager
    async def opened(
        self, name: str, role: Role = "source", *, first_shard: bool = False
    ) -> AsyncIterator[Source]:
        stream = new_stream_id(first_shard=first_shard)
        spool = new_spool(self.link_config, new_folder(self._spools, stream), stream, name, role)
        source = Source(self, spool)
        if self.protects:
            source.protect_itself(self.protects)
        sending = asyncio.create_task(source.link.run())
        self.open.add(source)
        try:
            yield source
        finally:
            self.open.remove(source)
            await source.close(sending, CLOSE_TIMEOUT_S)
