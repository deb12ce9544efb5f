"""One experiment's part of the shards' links, for a reader that cannot wait until all seals are published.

A link has the seals of every experiment on its shard, and is checked only as a whole. So the reader of the
shard's own server reads it once, and gives each other reader the part that it asks for, in one call for all
its shards. Links are immutable, so any server gives the same, and whatever none gives is read directly.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

import msgspec

from switchback.errors import FormatError, UnavailableError
from switchback.log.reports import Link, read_link
from switchback.segments.store import Ref, SegmentStore
from switchback.server.results.outliving import outliving
from switchback.wire.frames import decode

PATH = "findings/excerpts"
MOST_LINKS = 64
"""Of one chain. A longer one is a backlog that nobody has published."""
_KEPT_BYTES = 256 << 20
_KEPT_S = 60
_ANSWER_BYTES = 16 << 20
_ANSWERS_WITHIN_S = 10
_CHAINS_AT_ONCE = 8

log = logging.getLogger(__name__)


class Stretch(msgspec.Struct, frozen=True, array_like=True):
    """Of a chain."""

    head: Ref | None
    cursor: Ref | None
    partner: Ref | None
    """An earlier link, with the first seal of a pair."""


class _Question(msgspec.Struct, frozen=True):
    experiment: str
    stretches: list[Stretch]


class _Divided(NamedTuple):
    previous: Ref | None
    parts: dict[str, bytes]
    """By experiment. Under "" is that of any other."""

    def part(self, experiment: str) -> bytes:
        return self.parts.get(experiment, self.parts[""])


_questions, _answers = msgspec.msgpack.Decoder(_Question), msgspec.msgpack.Decoder(list[tuple[Ref, bytes]])


class Excerpts:
    def __init__(
        self,
        store: SegmentStore,
        server_of: Callable[[str], str],
        ask: Callable[[str, bytes], Awaitable[bytes]],
    ) -> None:
        """`server_of` a shard is empty if there is no other to `ask`."""
        self._store, self._server_of, self._ask = store, server_of, ask
        self._kept: dict[Ref, asyncio.Future[_Divided]] = {}
        self._kept_bytes = 0

    async def fetch(self, experiment: str, stretches: Mapping[str, Stretch]) -> dict[Ref, Link]:
        """As many as other servers give. The stretches are by shard."""
        by_server, found = defaultdict[str, list[Stretch]](list), dict[Ref, Link]()
        for shard, stretch in stretches.items():
            by_server[self._server_of(shard)].append(stretch)

        async def ask(server: str) -> None:
            question = msgspec.msgpack.encode(_Question(experiment, by_server[server]))
            try:
                async with asyncio.timeout(_ANSWERS_WITHIN_S):
                    answer = await self._ask(server, question)
                found.update((ref, Link(part)) for ref, part in decode(_answers, answer, "excerpts"))
            except (UnavailableError, FormatError, TimeoutError) as error:
                log.info("reading whole links, since %s gives no seals of %s: %r", server, experiment, error)

        await asyncio.gather(*map(ask, filter(None, by_server)))
        return found

    async def read(self, experiment: str, ref: Ref) -> Link:
        return Link((await self._divided(ref)).part(experiment))

    async def answer(self, data: bytes) -> bytes:
        question, parts, size_bytes = decode(_questions, data, "question"), list[tuple[Ref, bytes]](), 0

        async def add(ref: Ref) -> Ref | None:
            nonlocal size_bytes
            divided = await self._divided(ref)
            parts.append((ref, part := divided.part(question.experiment)))
            size_bytes += len(part)
            return divided.previous

        async def walk_some() -> None:
            while question.stretches:
                stretch = question.stretches.pop()
                ref, partner = stretch.head, stretch.partner
                for _ in range(MOST_LINKS):
                    if ref and ref != stretch.cursor and size_bytes < _ANSWER_BYTES:
                        ref = await add(ref)
                if partner and size_bytes < _ANSWER_BYTES:
                    await add(partner)

        await asyncio.gather(*(walk_some() for _ in range(_CHAINS_AT_ONCE)))
        return msgspec.msgpack.encode(parts)

    async def _divided(self, ref: Ref) -> _Divided:
        if ref not in self._kept:
            self._kept[ref] = outliving(self._divide(ref))
        return await asyncio.shield(self._kept[ref])

    async def _divide(self, ref: Ref) -> _Divided:
        try:
            link = await read_link(self._store, ref)
            divided = _Divided(link.previous, link.by_experiment())
        except BaseException:
            del self._kept[ref]
            raise
        has_room = self._kept_bytes + link.size_bytes <= _KEPT_BYTES
        self._kept_bytes += link.size_bytes
        asyncio.get_running_loop().call_later(_KEPT_S * has_room, self._forget, ref, link.size_bytes)
        return divided

    def _forget(self, ref: Ref, size_bytes: int) -> None:
        del self._kept[ref]
        self._kept_bytes -= size_bytes
