"""Makes one transaction of the plain reads that are asked for at one moment, and one of the plain writes.

The watch keeps keys for each experiment, and turns to all of them at once. Sent apart, each call takes a
connection, and one that is slow loses it. The handshakes then keep etcd too busy to store a suspension:
see journal/bugs/watch-swamps-etcd.md. No call waits here for another's answer.
"""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from switchback.metadata.store import MAX_OPERATIONS, Expected, MetaStore, Outcome
from switchback.metadata.transaction import covers
from switchback.server.results.outliving import outliving

BUNDLE_BYTES = 256_000
"""A larger value goes alone."""


@dataclass
class _Bundle:
    answer: "asyncio.Future[Outcome]" = field(init=False)
    put: dict[str, bytes] = field(default_factory=dict)
    read: list[str] = field(default_factory=list)
    is_sent: bool = False

    def has_room(self, put: Mapping[str, bytes], read: Sequence[str]) -> bool:
        values = *self.put.values(), *put.values()
        operations = len(values) + len(self.read) + len(read)
        return not self.is_sent and operations <= MAX_OPERATIONS and sum(map(len, values)) <= BUNDLE_BYTES


class BundledCalls:
    def __init__(self, meta: MetaStore) -> None:
        self._meta = meta
        self._latest: dict[bool, _Bundle] = {}
        """By whether it writes. Reads go on when a full disk refuses writes."""

    async def transact(
        self,
        *,
        expect: Expected | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        if expect or delete or (put and read):
            return await self._meta.transact(expect=expect, put=put, delete=delete, read=read)
        put = put or {}
        if not ((bundle := self._latest.get(bool(put))) and bundle.has_room(put, read)):
            bundle = self._latest[bool(put)] = _Bundle()
            bundle.answer = outliving(self._send(bundle))
        bundle.put |= put
        bundle.read += read
        outcome = await asyncio.shield(bundle.answer)
        own = {key: entry for key, entry in outcome.entries.items() if any(covers(it, key) for it in read)}
        return outcome._replace(entries=own)

    async def close(self) -> None:
        await self._meta.close()

    async def _send(self, bundle: _Bundle) -> Outcome:
        """It begins once the tasks that were ready before it have had their turn."""
        bundle.is_sent = True
        return await self._meta.transact(put=bundle.put, read=bundle.read)
