"""Naming as lost the blocks that were sealed again after a rollback, before any node had shown it.

1. The witness's last Ack has the time at which the lost history gave it. The logs stop before that, and the
   servers came back after it. So every second seal is later, and hardly any sound one is.
2. Servers that nobody tells the time may resume it where their disks left off. One that began behind its
   wall clock therefore doubts every seal since its start.
3. The lost history sealed only blocks that had ended when the servers came back. The first report that is
   well after that Ack is no earlier. Later blocks keep their seals, unless the time was resumed.
4. The key `rollback` has that time until this is done, so another server can take over.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.shards import FIRST, start_of
from switchback.log.chain import HEADS, decode_head
from switchback.log.reports import read_link
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog

_LONGEST_COMMIT_US = 60 * SECOND_US
"""The older disks may have a step that began after the witness's, and committed before it."""
_RETRY_S = 1.0

log = logging.getLogger(__name__)


class SealedAgain:
    def __init__(
        self, catalog: Catalog, meta: MetaStore, store: SegmentStore, is_senior: Callable[[], bool]
    ) -> None:
        self.due = asyncio.Event()
        """Set it when the catalog changes."""
        self.resumed_us: int | None = None
        """The fleet time at which this server began, if its wall clock was ahead of that."""
        self._catalog, self._meta, self._store, self._is_senior = catalog, meta, store, is_senior

    async def run(self) -> None:
        problem = ""
        while await self.due.wait():
            self.due.clear()
            while self._catalog.rollback.answered_us:
                try:
                    if self._is_senior():
                        await self._name()
                except UnavailableError as error:
                    if problem != (problem := str(error)):
                        log.warning("cannot yet tell which blocks were sealed twice: %s", error)
                await asyncio.sleep(_RETRY_S)

    async def _name(self) -> None:
        rollback = self._catalog.rollback
        since_us, back_us = min(rollback.answered_us, self.resumed_us or rollback.answered_us), rollback.at_us
        first_blocks: dict[str, dict[str, int]] = defaultdict(dict)
        unread = None
        for key, entry in sorted((await self._meta.transact(read=[HEADS])).entries.items()):
            ref = decode_head(entry.value).reports if start_of(key.removeprefix(HEADS)) == FIRST else None
            try:
                while ref and (link := await read_link(self._store, ref)).at_us > since_us:
                    if self.resumed_us is None and link.at_us > rollback.answered_us + _LONGEST_COMMIT_US:
                        back_us = min(back_us, link.at_us)
                    for name, cluster, block, _ in link.encoded():
                        if block is not None:
                            first_blocks[name][cluster] = min(block, first_blocks[name].get(cluster, block))
                    ref = link.previous
            except UnavailableError as error:
                unread = error
        for name in sorted(first_blocks.keys() & rollback.experiments & self._catalog.records.keys()):
            await self._catalog.lose_to_rollback(name, first_blocks[name], back_us)
        if unread:
            raise unread
        await self._catalog.settle_rollback(rollback)
