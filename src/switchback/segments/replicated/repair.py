"""The background work that keeps three good copies of every pack, with no operator.

Five loops share only what `LocalPacks` and the `Survey` know, so a long one delays no other:
the survey finds what is missing, the refill fetches it, the scrub finds damage that nobody reads, the
upkeep watches the disk and saves the index, and the last lists the folder for whoever waits on that.

While the install is behind with ingest, the routine scrub and the copying of packs that are safe already go
slowly. They never stop, and a pack that one more loss could take is not held back.
"""

import asyncio
import contextlib
import functools
import heapq
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping

from switchback import spans
from switchback.errors import UnavailableError
from switchback.periods import next_period
from switchback.segments import pack as packs
from switchback.segments.layout import COPIES
from switchback.segments.replicated.inventory import Survey
from switchback.segments.replicated.local import LocalPacks
from switchback.segments.replicated.transport import Offer, Replica
from switchback.segments.replicated.turns import in_turns
from switchback.segments.replicated.writer import SLOWEST_BYTES_PER_S
from switchback.spans import Spans

ROUND_S = 2.0
FETCH_TIMEOUT_S = 4.0
REFILL_BYTES_PER_S = 128 << 20
REFILL_PLAN_S = 30.0
"""After this long the refill chooses again, in case some pack has become more urgent."""
PLAN_PACKS = 5000
"""The refill and the scrub put this many in order at a time."""
SCRUB_BYTES_PER_S = 32 << 20
SCRUB_MEAN_BYTES_PER_S = 1 << 20
"""The rest after a scrub is what it would have taken at this rate, within the two bounds below."""
MIN_SCRUB_REST_S = 60.0
MAX_SCRUB_REST_S = 7 * 86400.0
SLOWER_WHILE_BEHIND = 8
REREAD_S = 30.0
RELIST_S_PER_PACK = 0.005
MAX_REWRITE_PAUSE_S = 300.0
REPLACE_AT_PAUSE_S = 16.0
"""A file is replaced once its pause has grown to this, which takes three failures in a row."""
MIN_SAVE_S = 15.0
SAVE_S_PER_PACK = 0.001

log = logging.getLogger(__name__)


class Repair:
    def __init__(self, local: LocalPacks, survey: Survey, live: Callable[[], Mapping[str, Replica]]) -> None:
        self.is_ingest_behind: Callable[[], bool] = bool
        self._local = local
        self._survey = survey
        self._live = live
        self._unwritable: dict[str, tuple[float, float]] = {}
        """By pack whose file could not be written: when to try again, and the pause before that."""
        self._scrub_due_s = self._relist_due_s = self._saved_s = self._reread_due_s = -math.inf
        self._saved_packs = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for step in (self._survey.round, self._refill, self._scrub, self._upkeep, self._relist_if_asked):
                group.create_task(self._repeat(step))

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await self._local.open()
                await step()
            except UnavailableError as error:
                log.debug("repair will try again: %s", error)
            await next_period(ROUND_S)

    async def _salvage(self) -> None:
        """Find the frames that are on this disk already."""
        local = self._local
        if _now_s() >= self._reread_due_s:
            self._reread_due_s = _now_s() + REREAD_S
            for pack, where in local.unreadable.items():
                local.unread[pack] = spans.union(local.unread.get(pack, ()), where)
            local.unreadable.clear()
        for pack, where in list(local.unread.items()):
            if self._rests(pack):
                continue
            with contextlib.suppress(UnavailableError), self._rewriting(pack):
                unknown = spans.minus(where, local.copy(pack).good)
                await _paced(local.examine(pack, unknown), REFILL_BYTES_PER_S)
                if local.unread.get(pack) is where:
                    del local.unread[pack]

    async def _refill(self) -> None:
        await self._replace_unwritable()
        await self._salvage()
        survey, wanted = self._survey, self._survey.offered() | self._survey.wanted
        sources = [(name, replica) for name, replica in self._live().items() if name != self._local.name]
        until_s = _now_s() + REFILL_PLAN_S
        has_room = self._local.has_room_for_stopgaps
        due = (p for p, offer in wanted.items() if (has_room or not offer.is_stopgap) and not self._rests(p))
        # The fewest copies first, and among those the seals, whose kind sorts first.
        order = heapq.nsmallest(PLAN_PACKS, due, lambda p: (p in self._unwritable, wanted[p].copies, p))
        async for pack in in_turns(order):
            if not self._local.writable or _now_s() > until_s:
                return
            if wanted[pack].is_stopgap and not self._local.has_room_for_stopgaps:
                continue
            sources = sources[1:] + sources[:1]
            for name, source in list(sources):
                if not (missing := spans.minus(survey.to_fetch(pack, name), self._local.copy(pack).good)):
                    continue
                try:
                    fetched = self._fetch(source, pack, missing)
                    with self._rewriting(pack):
                        await _paced(fetched, REFILL_BYTES_PER_S, self._slowing(_can_wait(wanted[pack])))
                except (TimeoutError, UnavailableError) as error:
                    log.debug("cannot refill %s from %s: %r", pack, name, error)
                    if isinstance(error, TimeoutError):
                        sources.remove((name, source))

    async def _replace_unwritable(self) -> None:
        """Only while others have all of the pack, and keep the copies that a write needs."""
        local, survey = self._local, self._survey
        for pack, (_, pause_s) in list(self._unwritable.items()):
            if pause_s < REPLACE_AT_PAUSE_S or self._rests(pack) or pack not in survey.wanted:
                continue
            whole = spans.union(survey.wanted[pack].spans, local.held(pack))
            others = [name for name in survey.holders(pack, whole) if name != local.name]
            if local.writable and survey.layout.for_pack(pack).is_safe(others):
                log.warning("%s replaces its file %s, which it cannot write", local.name, pack)
                with contextlib.suppress(UnavailableError):
                    await local.discard(pack)

    def _slowing(self, can_wait: bool) -> Callable[[], int]:
        return lambda: SLOWER_WHILE_BEHIND if can_wait and self.is_ingest_behind() else 1

    def _rests(self, pack: str) -> bool:
        return pack in self._unwritable and _now_s() < self._unwritable[pack][0]

    @contextlib.contextmanager
    def _rewriting(self, pack: str) -> Iterator[None]:
        """A failed write stops all others until the next probe. So one bad file is tried ever more seldom."""
        was_sound, before = not self._local.failure, self._local.copy(pack).good
        try:
            yield
        except UnavailableError:
            if was_sound and self._local.failure:
                log.warning("%s cannot repair its file %s: %s", self._local.name, pack, self._local.failure)
                pause_s = min(2 * self._unwritable.get(pack, (0, ROUND_S))[1], MAX_REWRITE_PAUSE_S)
                self._unwritable[pack] = _now_s() + pause_s, pause_s
            raise
        if spans.minus(self._local.copy(pack).good, before):
            self._unwritable.pop(pack, None)

    async def _fetch(self, source: Replica, pack: str, where: Spans) -> AsyncIterator[int]:
        read = functools.partial(_read, source, pack)
        for span in where:
            async for window in packs.walk(pack, span, read):
                for good in window.good:
                    await self._local.write(pack, good[0], window.part(good))
                for start, end in spans.minus((window.span,), window.good)[:1]:
                    async with asyncio.timeout(FETCH_TIMEOUT_S):
                        await source.doubt(pack, start, end - start)
                yield len(window.data)

    async def _scrub(self) -> None:
        local = self._local
        await self._check_urgent()
        if _now_s() < self._scrub_due_s:
            return
        resumed = bool(local.scrubbed)
        while some := heapq.nsmallest(PLAN_PACKS, filter(local.scrubbed.__lt__, local.copies)):
            for pack in some:
                await self._check(pack, can_wait=True)
                local.scrubbed = pack
                await self._check_urgent()
            if len(some) < PLAN_PACKS:
                break
        local.scrubbed = ""
        if not resumed:
            rest_s = local.stored_bytes / SCRUB_MEAN_BYTES_PER_S
            self._scrub_due_s = _now_s() + min(max(rest_s, MIN_SCRUB_REST_S), MAX_SCRUB_REST_S)

    async def _check_urgent(self) -> None:
        """What a reader has doubted, and what a command waits for."""
        local = self._local
        await self._check_doubted()
        for pack in list(local.unscrubbed):
            request = local.unscrubbed.get(pack)
            await self._check(pack)
            if request and local.unscrubbed.get(pack) is request:
                del local.unscrubbed[pack]
            await self._check_doubted()

    async def _check_doubted(self) -> None:
        for pack in list(self._local.doubted):
            del self._local.doubted[pack]
            if await self._check(pack):
                self._scrub_due_s = -math.inf  # Damage seldom comes alone.

    async def _check(self, pack: str, can_wait: bool = False) -> bool:
        """Return whether there was new damage. Old damage is read again too."""
        before = self._local.copy(pack)
        found = False

        async def steps() -> AsyncIterator[int]:
            nonlocal found
            async for size in self._local.examine(pack, spans.union(before.good, before.damaged)):
                found |= bool(spans.minus(self._local.copy(pack).damaged, before.damaged))
                yield size

        await _paced(steps(), SCRUB_BYTES_PER_S, self._slowing(can_wait))
        return found

    async def _relist_if_asked(self) -> None:
        while await self._local.relist_wanted.wait():
            await self._local.relist()

    async def _upkeep(self) -> None:
        local = self._local
        if _now_s() >= self._relist_due_s:
            await local.relist()
            self._relist_due_s = _now_s() + len(local.copies) * RELIST_S_PER_PACK
        # Until the index lists a new pack, nothing would show a rebuild that its file has been deleted.
        least_s = 0 if len(local.copies) > self._saved_packs else MIN_SAVE_S
        if _now_s() >= self._saved_s + max(least_s, len(local.copies) * SAVE_S_PER_PACK):
            self._saved_s, self._saved_packs = _now_s(), len(local.copies)
            await local.save()
        await (local.measure() if local.writable else local.probe("raw"))


def _can_wait(offer: Offer) -> bool:
    """It has what an acknowledgement needs, or as many copies as it ever will."""
    return offer.is_stopgap or offer.copies >= COPIES


async def _read(source: Replica, pack: str, offset: int, size: int) -> bytes:
    async with asyncio.timeout(FETCH_TIMEOUT_S + size / SLOWEST_BYTES_PER_S):
        return await source.read(pack, offset, size)


async def _paced(steps: AsyncIterator[int], bytes_per_s: int, slowing: Callable[[], int] = lambda: 1) -> None:
    """Keep under the rate, and rest for as long as each step took: a busy disk or link is left half free."""
    began_s = _now_s()
    async for size in steps:
        took_s = _now_s() - began_s
        await asyncio.sleep(max(min(took_s, ROUND_S), size * slowing() / bytes_per_s - took_s))
        began_s = _now_s()


def _now_s() -> float:
    return asyncio.get_running_loop().time()
