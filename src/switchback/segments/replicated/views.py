"""What the other servers have of this server's own packs.

Servers ask each other only for what changed, and keep only what is about a pack that they hold. One that
gains a pack looks it up at all the others. While nothing changes, nobody asks at all: servers tell each other
so as they compare their clocks.

A server of 0.7.0 or earlier neither looks packs up nor offers them. While there is one, all are tracked.
"""

import asyncio
import contextlib
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from switchback import spans
from switchback.errors import UnavailableError
from switchback.segments.expiry import Expiry
from switchback.segments.replicated.local import INVENTORY_PAGE, inventory_number
from switchback.segments.replicated.transport import NO_COPY, Copy, Inventory, Offer, Replica
from switchback.spans import Spans

INVENTORY_TIMEOUT_S = 3.0
LISTINGS_AT_ONCE = 4
"""Of those that take several pages. More would hold up the event loop."""
_NAMES_PER_COPY = 10
"""About so many can be looked up for the cost of listing one."""


@dataclass
class View:
    seen_s: float
    present: bool = False
    writable: bool = True
    run: str = ""
    cursor: int = 0
    lost_bytes: int | None = None
    unscrubbed: int = 0
    damages: int = 0
    offers_changed: int = 0
    offers: dict[str, Offer] | None = field(default_factory=dict)
    """As in `Inventory`, like those above."""
    copies: dict[str, Copy] = field(default_factory=dict)
    unasked: list[str] = field(default_factory=list)
    """Packs that it may have listed before this server had them."""

    @property
    def number(self) -> int:
        return inventory_number(self.run, self.cursor + self.offers_changed, self.writable, self.lost_bytes)

    def good(self, pack: str) -> Spans:
        return self.copies.get(pack, NO_COPY).good


class Views:
    def __init__(
        self,
        name: str,
        members: Callable[[], Sequence[str]],
        live: Callable[[], Mapping[str, Replica]],
        is_server: bool,
    ) -> None:
        """A command is no server, and tracks all packs."""
        self.views: dict[str, View] = {}
        self.changes = 0
        """How often a server has come, gone or restarted, or a copy has been damaged, mended or given up."""
        self.told: Callable[[], Mapping[str, int]] = dict
        """The numbers of the servers' inventories, as of the last second or two."""
        self._name, self._members, self._live, self._is_server = name, members, live, is_server
        self._tracks_all = not is_server
        self._changed: dict[str, None] = {}
        self._expiry = Expiry()
        self._looking, self._listing = asyncio.Lock(), asyncio.Semaphore(LISTINGS_AT_ONCE)

    @property
    def all_answer(self) -> bool:
        return all(view.present for view in self.views.values())

    def holders(self, pack: str, where: Spans) -> list[str]:
        """The servers that answer, and have all of those bytes."""
        return [name for name, v in self.views.items() if v.present and not spans.minus(where, v.good(pack))]

    def held(self, pack: str) -> Spans:
        """What has a good copy on some server that answers."""
        return spans.union(*(view.good(pack) for view in self.views.values() if view.present))

    def copies(self, pack: str) -> dict[str, Copy]:
        return {name: view.copies[pack] for name, view in self.views.items() if pack in view.copies}

    async def look(self, told: Mapping[str, int] | None = None) -> None:
        """Bring the views up to date, but for those that have the numbers in `told`."""
        async with self._looking:
            now_s, live, before = asyncio.get_running_loop().time(), self._live(), self.views
            self.views = {name: before.get(name) or View(now_s) for name in self._members()}
            self.changes += before.keys() != self.views.keys()
            for gone in sorted(before.keys() - self.views.keys()):
                self._note_changed(before[gone].copies)
            await self._ask(self.views[self._name], live.get(self._name))
            asks = []
            for name, view in self._others().items():
                if told and view.present and name in live and told.get(name) == view.number:
                    view.seen_s = now_s
                    if not view.unasked:
                        continue
                asks.append(self._ask(view, live.get(name)))
            await asyncio.gather(*asks)
            self._follow_releases()

    def _others(self) -> dict[str, View]:
        return {name: view for name, view in self.views.items() if name != self._name}

    def _follow_releases(self) -> None:
        tracks_all = not self._is_server or any(view.offers is None for view in self.views.values())
        if tracks_all == self._tracks_all:
            return
        self._tracks_all, own = tracks_all, self.views[self._name].copies
        for view in self._others().values():
            self._note_changed(view.copies)
            view.copies = {pack: copy for pack, copy in view.copies.items() if pack in own}
            view.cursor, view.unasked = 0, []

    def _note_changed(self, packs: Iterable[str]) -> None:
        self._changed.update(dict.fromkeys(packs))

    async def _ask(self, view: View, replica: Replica | None) -> None:
        present = False
        if replica is not None:
            with contextlib.suppress(TimeoutError, UnavailableError):
                if (page := await self._ask_page(view, replica)).more:
                    async with self._listing:
                        await self._catch_up(view, replica, page)
                await self._look_up(view, replica)
                present = True
        self.changes += present != view.present
        view.present = present

    async def _catch_up(self, view: View, replica: Replica, page: Inventory) -> None:
        own = self.views[self._name]
        wants_all = self._tracks_all or view is own or page.offers is None
        if wants_all or (page.last_cursor - page.cursor) * _NAMES_PER_COPY < len(own.copies):
            while page.more:
                await asyncio.sleep(0)  # Its own disk answers without a wait.
                page = await self._ask_page(view, replica)
        else:
            view.cursor, view.unasked = page.last_cursor, list(own.copies)
            await self._look_up(view, replica)

    async def _look_up(self, view: View, replica: Replica) -> None:
        while view.unasked and view.offers is not None:
            async with asyncio.timeout(INVENTORY_TIMEOUT_S):
                self._take_copies(view, await replica.look_up(view.unasked[-INVENTORY_PAGE:]))
            del view.unasked[-INVENTORY_PAGE:]

    async def _ask_page(self, view: View, replica: Replica) -> Inventory:
        async with asyncio.timeout(INVENTORY_TIMEOUT_S):
            page = await replica.inventory(view.run, view.cursor, self._name * self._is_server)
        self._take(view, page)
        return page

    def _take(self, view: View, page: Inventory) -> None:
        self.changes += (page.run, page.damages) != (view.run, view.damages)
        if page.run != view.run:
            self._note_changed(view.copies)
            view.copies, view.unasked = {}, []
        if view is self.views[self._name] and not self._tracks_all:
            self._ask_others_about([pack for pack in page.copies if pack not in view.copies])
        self._take_copies(view, page.copies)
        view.run, view.cursor, view.writable = page.run, page.cursor, page.writable
        view.damages, view.offers, view.offers_changed = page.damages, page.offers, page.offers_changed
        view.seen_s, view.lost_bytes = asyncio.get_running_loop().time(), page.lost_bytes
        view.unscrubbed = page.unscrubbed

    def _ask_others_about(self, gained: list[str]) -> None:
        for view in self._others().values():
            view.unasked += gained if view.cursor else ()
            if len(view.unasked) > view.cursor:  # Its whole list is shorter.
                view.cursor, view.unasked = 0, []

    def _take_copies(self, view: View, copies: Mapping[str, Copy]) -> None:
        """All views share a pack's name, and its copy while they agree."""
        own, is_damage_new = self.views[self._name].copies, False
        for pack in copies if self._tracks_all or view.copies is own else filter(own.__contains__, copies):
            if not self._expiry.covers(pack):
                pack, copy, own_copy = sys.intern(pack), copies[pack], own.get(pack, NO_COPY)
                is_damage_new |= copy.damaged != view.copies.get(pack, NO_COPY).damaged
                view.copies[pack], self._changed[pack] = own_copy if copy == own_copy else copy, None
        self.changes += is_damage_new
