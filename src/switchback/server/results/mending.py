"""Giving up summaries of which a segment is lost, so that they are made again from the seals.

A store cannot tell lost from out of reach, and summaries may be all that is left of a lost seal. So they go
only if every chain of reports can be read to its start, and the segment still cannot be read after that.
"""

import asyncio
import logging
import math
from collections.abc import Sequence
from contextlib import suppress

from switchback.errors import UnavailableError
from switchback.log.chain import read_heads
from switchback.log.reports import read_link
from switchback.metadata.store import MetaStore
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind, SegmentStore
from switchback.server.results.summaries import SUMMARIES

log = logging.getLogger(__name__)

GIVEN_UP = SUMMARIES + ".given-up"
"""Written each time, so that servers which met the same loss give up no summaries that were made since."""
_REST_S = 600
"""After a chain could not be read."""
_CHAINS_AT_ONCE = 8


class SummaryStore:
    """The SegmentStore through which summaries are read. It remembers one that could not be."""

    def __init__(self, meta: MetaStore, store: SegmentStore) -> None:
        self.given_up_revision = 0
        """Of that key, at the last look at the summaries."""
        self._meta = meta
        self._store = store
        self._unread: tuple[Ref, int] | None = None
        self._rests_until_s = -math.inf

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._store.put(kind, segments, group)

    async def get(self, ref: Ref) -> bytes:
        revision = self.given_up_revision
        try:
            return await self._store.get(ref)
        except UnavailableError:
            self._unread = ref, revision
            raise

    async def give_up_if_lost(self) -> bool:
        now_s = asyncio.get_running_loop().time
        unread, self._unread = self._unread, None
        if unread is None or now_s() < self._rests_until_s or await self._can_read(unread[0]):
            return False
        ref, revision = unread
        if (await self._meta.transact(read=[GIVEN_UP])).revision_of(GIVEN_UP) != revision:
            return False
        began_s, is_whole = now_s(), await self._can_read_every_chain()
        if not is_whole:  # A short outage ends the walk at once, and then costs little rest.
            self._rests_until_s = now_s() + min(_REST_S, 10 * (now_s() - began_s))
        if not is_whole or await self._can_read(ref):
            return False
        log.warning("A summary in %s is lost. The sealed blocks are summarized again.", ref.pack)
        await self._meta.transact(expect={GIVEN_UP: revision}, put={GIVEN_UP: b""}, delete=[SUMMARIES])
        return True

    async def _can_read(self, ref: Ref) -> bool:
        with suppress(UnavailableError):
            await self._store.get(ref)
            return True
        return False

    async def _can_read_every_chain(self) -> bool:
        refs = [head.reports for head in (await read_heads(self._meta)).values()]
        failed = False

        async def walk() -> None:
            nonlocal failed
            while refs and not failed:
                if ref := refs.pop():
                    try:
                        refs.append((await read_link(self._store, ref)).previous)
                    except UnavailableError:
                        failed = True

        await asyncio.gather(*(walk() for _ in range(_CHAINS_AT_ONCE)))
        return not failed
