"""A server keeps away from etcd until its launcher says that the machine is still part of the install.

Only a quorum can tell, and a removal by 0.6.0 or earlier left a mark for launchers alone. Meanwhile the
server starts, and behaves as any that has no quorum: it takes halts, and tells nodes of them. The launcher's
word is a line on standard input.
"""

import asyncio
import os
import sys
from collections.abc import AsyncIterator, Mapping, Sequence

from switchback.api.status import WAITS_FOR_QUORUM
from switchback.errors import UnavailableError
from switchback.metadata.etcd import TIMEOUT_S, EtcdMeta
from switchback.metadata.store import Expected, Outcome
from switchback.server.settings import ServerSettings


class HeldEtcd(EtcdMeta):
    def __init__(self, settings: ServerSettings) -> None:
        super().__init__(settings.etcd, settings.calling_tls(), server=settings.name)
        self._released = asyncio.Event()
        asyncio.get_running_loop().add_reader(sys.stdin.fileno(), self._hear)

    async def transact(
        self,
        *,
        expect: Expected | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        await self._await_release()
        return await super().transact(expect=expect, put=put, delete=delete, read=read)

    async def watch(self, key: str) -> AsyncIterator[None]:
        await self._await_release()
        async for _ in super().watch(key):
            yield

    def _hear(self) -> None:
        """A launcher that ends without a word leaves the server held, until the next one ends it."""
        asyncio.get_running_loop().remove_reader(sys.stdin.fileno())
        if os.read(sys.stdin.fileno(), 1):
            self._released.set()

    async def _await_release(self) -> None:
        if not self._released.is_set():
            try:
                await asyncio.wait_for(self._released.wait(), TIMEOUT_S)
            except TimeoutError:
                raise UnavailableError(WAITS_FOR_QUORUM) from None
