"""The owner's part in bounding the memory of blocks that wait. `ledger.packed_tallies` has the ledger's.

1. Only overdue blocks are packed, so a healthy cluster packs none, however wide its experiments.
2. When those have over `OPEN_SUMMARIES` in memory, the latest are packed, since they will seal last.
3. What is packed is stored at once, by an errand.
4. A block is recalled in the step that closes it, so nothing goes to and fro.
5. A page that cannot be read holds up only its own experiment, until it can be or its block is given up.
"""

import asyncio
import logging
from collections.abc import Iterable, Iterator
from math import inf
from typing import TypeVar

from switchback.errors import UnavailableError
from switchback.ledger.packed_tallies import merged, summaries_in
from switchback.ledger.records import TallyArchived, TallyPacked, TallyRecalled
from switchback.ledger.state import State
from switchback.ledger.tally import Tally
from switchback.log import archive
from switchback.log.lanes import ALWAYS_OVERDUE_US, is_overdue
from switchback.schedule.plan import BlockPlan
from switchback.server.ingest import limits
from switchback.server.ingest.errands import RETRY_S, Errand, ErrandList, Stores, drop

T = TypeVar("T")
_MERGED_AT_ONCE = 16
_TALLIES = "its archived tallies"

log = logging.getLogger(__name__)


def overdue(state: State) -> list[Tally]:
    """In the order of their ends."""
    at_us, by_end = state.at_us, state.by_end
    if not by_end.has_ended(at_us):
        return []
    surely_us = at_us - ALWAYS_OVERDUE_US
    lately = [each for each in by_end.ending(surely_us, at_us) if is_overdue(each.plan, at_us)]
    return by_end.ending(-inf, surely_us) + lately


def is_far_behind(state: State) -> bool:
    """Whether its overdue blocks may be too many for its memory."""
    summaries = 0
    for tally in overdue(state):
        if (summaries := summaries + tally.plan.summaries()) > limits.OPEN_SUMMARIES:
            return True
    return False


class TallyArchiver:
    def __init__(self, errands: ErrandList) -> None:
        self.packed_bytes = 0
        """In the ledger, and not stored yet."""
        self._errands = errands
        self._storing: Errand[list[tuple[Tally, TallyArchived]]] | None = None
        self._reading: Errand[dict[bytes, bytes | None]] | None = None
        self._read: dict[bytes, bytes | None] = {}
        """All that the archive has of some blocks, by their pointers. None if it could not be read."""

    def stop(self) -> None:
        drop(self._storing, self._reading)
        self._storing, self._reading, self._read = None, None, {}

    def records_due(self, state: State) -> Iterator[TallyArchived | TallyPacked]:
        """Each must be applied before the next is asked for."""
        if self._storing and (stored := self._storing.result):
            self._storing, still_open = None, set(map(id, state.tallies))
            yield from (record for tally, record in stored if id(tally) in still_open)
        held = [each for each in overdue(state) if summaries_in(each)]
        if (summaries := sum(map(summaries_in, held))) > limits.OPEN_SUMMARIES and state.format > 7:
            while (
                held and summaries > limits.OPEN_SUMMARIES * 3 // 4
            ):  # With room to spare, for fewer writes.
                summaries -= summaries_in(tally := held.pop())
                yield TallyPacked(*tally.plan.place)
        packed = [each for each in state.tallies if each.packed]
        self.packed_bytes = sum(len(one) for each in packed for one in each.packed)
        if packed and self._storing is None:
            self._storing = self._errands.add(_store(packed))

    def at_hand(
        self, state: State, ready: Iterable[tuple[BlockPlan, T]]
    ) -> Iterator[tuple[BlockPlan, T, TallyRecalled | None]]:
        """Those of `ready` that can close now, each with the record to apply first. It reads ahead."""
        if self._reading and (read := self._reading.result):
            self._reading, self._read = None, read
        away = {each.plan.place: each.archived for each in state.tallies if each.packed or each.archived}
        stuck, failing, wanted, summaries = set[str](), set[str](), dict[bytes, BlockPlan](), 0
        for plan, passed_on in ready:
            page = away.get(plan.place)
            if (packed := self._read.get(page) if page else b"") is None:
                stuck.add(plan.experiment)
            if packed is not None and plan.experiment not in stuck:
                self._read.pop(page or b"", None)
                yield plan, passed_on, TallyRecalled(*plan.place, packed) if plan.place in away else None
            elif page and plan.experiment not in failing:
                wanted[page] = plan
                if packed is None and page in self._read:  # It is tried again, and takes no room.
                    failing.add(plan.experiment)
                    continue
                summaries += plan.summaries()
                if len(wanted) - len(failing) >= limits.STEP_SEALS or summaries >= limits.OPEN_SUMMARIES:
                    break
        if wanted and self._reading is None:
            self._reading = self._errands.add(Errand(_TALLIES, lambda s: _read(wanted, s), urgent=True))


def _store(tallies: list[Tally]) -> Errand[list[tuple[Tally, TallyArchived]]]:
    pages = [archive.TallyPage(1, each.archived, each.packed) for each in tallies]

    async def store(stores: Stores) -> list[tuple[Tally, TallyArchived]]:
        pointers = await archive.add_tallies(stores.segments, pages)
        return [
            (tally, TallyArchived(*tally.plan.place, len(page.packed), pointer))
            for tally, page, pointer in zip(tallies, pages, pointers, strict=True)
        ]

    return Errand(_TALLIES, store)


async def _read(plans: dict[bytes, BlockPlan], stores: Stores) -> dict[bytes, bytes | None]:
    async def of_block(pointer: bytes) -> bytes | None:
        plan, found = plans[pointer], list[bytes]()
        try:
            async for page in archive.tally_pages(stores.segments, pointer):
                found += page.packed
                if len(found) > _MERGED_AT_ONCE:
                    found = [merged(plan, found)]
        except UnavailableError as error:
            log.warning("block %d of %s waits for %s: %s", plan.block, plan.experiment, _TALLIES, error)
            return None
        return merged(plan, found)

    read = await asyncio.gather(*map(of_block, plans))
    if None in read:
        await asyncio.sleep(RETRY_S)
    return dict(zip(plans, read, strict=True))
