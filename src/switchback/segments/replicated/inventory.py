"""Which of this server's packs lack a copy, and who should make it.

Each holder of a pack chooses for itself. A chosen server that has some of the pack has chosen itself too. One
that has none is offered it. Either way it pulls. Two that disagree for a moment make one copy too many, which
is harmless. Only changed packs are judged again, so a round costs the same with 50 packs as with a million.

A pack is measured against what was known of it one round earlier. Otherwise every pack that is being
written would look short of copies, by the writes that are on their way.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from switchback import spans
from switchback.segments.expiry import Expiry
from switchback.segments.layout import Layout
from switchback.segments.pack import kind_of
from switchback.segments.replicated.offers import Offers, Urgency
from switchback.segments.replicated.transport import NO_COPY, Copy, Offer, Replica
from switchback.segments.replicated.turns import in_turns
from switchback.segments.replicated.views import Views
from switchback.spans import Spans

ABSENCE_S = 60.0
"""A server may be away this long, as for a restart, before others take over its share of the packs."""
PACKS_PER_ROUND = 100_000
"""More wait for the next, so that the views stay fresh."""


class _Standing(NamedTuple):
    present: bool
    writable: bool
    expected: bool


class Survey(Views):
    def __init__(
        self,
        name: str,
        members: Callable[[], Sequence[str]],
        live: Callable[[], Mapping[str, Replica]],
        layout: Callable[[], Layout],
        offers: Offers | None = None,
    ) -> None:
        """Only a server has `offers`."""
        super().__init__(name, members, live, is_server=offers is not None)
        self.rounds = 0
        self.is_behind = True
        """Some changes have waited for more than a round."""
        self.short: set[str] = set()
        self.exposed: set[str] = set()
        """Those of the short that lack even the copies of an acknowledgement."""
        self.lost_bytes: dict[str, int] = {}
        """By pack: damaged somewhere, and good on no server that answers. They may be orphans."""
        self.wanted: dict[str, Offer] = {}
        """The packs that this server has chosen to fill."""
        self._offers = offers or Offers()
        self._current_layout = layout
        self.layout = layout()
        """As of the last round."""
        self._standing: dict[str, _Standing] = {}
        self._earlier: dict[str, Spans] = {}
        self._has_backlog = True

    async def expire(self, expiry: Expiry) -> None:
        if expiry == self._expiry:
            return
        self.changes += expiry.given_up != self._expiry.given_up
        self._expiry = expiry
        for view in [view for name, view in self.views.items() if self._tracks_all or name == self._name]:
            async for pack in in_turns(view.copies):
                if expiry.covers(pack):
                    self._forget_findings(pack)
                    for each in self.views.values():
                        each.copies.pop(pack, None)

    def offered(self) -> dict[str, Offer]:
        offers = (view.offers for view in self.views.values() if view.present and view.offers)
        return {
            pack: offer for some in offers for pack, offer in some.items() if not self._expiry.covers(pack)
        }

    def to_fetch(self, pack: str, source: str) -> Spans:
        """What this server should have of the pack, and that one can give."""
        if not (view := self.views.get(source)) or not view.present or self._expiry.covers(pack):
            return ()
        if pack in self.wanted:
            return spans.common(self.wanted[pack].spans, view.good(pack))
        return view.offers[pack].spans if view.offers and pack in view.offers else ()

    async def round(self) -> None:
        now_s = asyncio.get_running_loop().time()
        await self.look(None if self._earlier else self.told())
        await self._follow_servers(now_s)
        changed = {self._changed.popitem()[0] for _ in range(min(len(self._changed), PACKS_PER_ROUND))}
        earlier, self._earlier = self._earlier, {}
        async for pack in in_turns(sorted(changed | earlier.keys())):
            copies = self.copies(pack)
            goods = {copy.good for copy in copies.values()}
            whole = goods.pop() if len(goods) == 1 else spans.union(*goods)
            if pack in changed:
                self._earlier[pack] = whole
            if (before := earlier.get(pack)) is not None:
                self._judge(pack, whole if before == whole else spans.common(before, whole), copies)
        self.is_behind, self._has_backlog = self._has_backlog or bool(self._changed), bool(self._changed)
        self._changed = self._changed or {}  # An emptied dict keeps its room.
        self.rounds += 1

    async def _follow_servers(self, now_s: float) -> None:
        """Note the packs that a change to the servers may bear on."""
        before, layout = self._standing, self._current_layout()
        self._standing = {
            name: _Standing(view.present, view.writable, now_s - view.seen_s < ABSENCE_S)
            for name, view in self.views.items()
        }
        if (before, layout) != (self._standing, self.layout):
            moved = [n for n, its in self._standing.items() if layout != self.layout or its != before.get(n)]
            self.layout = layout
            for some in self.short, self.lost_bytes, self.wanted, *(self.views[n].copies for n in moved):
                async for pack in in_turns(some):
                    self._changed[pack] = None

    def _forget_findings(self, pack: str) -> None:
        if pack in self.short:
            self.short.remove(pack)
            self.exposed.discard(pack)
            self._offers.withdraw(pack)
        self.lost_bytes.pop(pack, None)
        self.wanted.pop(pack, None)

    def _judge(self, pack: str, whole: Spans, copies: Mapping[str, Copy]) -> None:
        self._forget_findings(pack)
        damaged = [copy.damaged for copy in copies.values() if copy.damaged]
        if damaged and (lost := spans.minus(spans.union(*damaged), self.held(pack))):
            self.lost_bytes[pack] = spans.length(lost)
        if not whole:
            return
        layout, standing = self.layout.for_pack(pack), self._standing
        complete = [
            n for n, copy in copies.items() if copy.good == whole or not spans.minus(whole, copy.good)
        ]
        holders = [name for name in complete if standing[name].present]
        if is_short := not layout.is_whole(holders):
            self.short.add(pack)
            if not layout.is_safe(holders) and not layout.is_safe(
                self.holders(pack, spans.common(whole, self.held(pack)))
            ):
                self.exposed.add(pack)
        may_offer = is_short and not layout.is_whole([name for name in complete if standing[name].expected])
        if not (self._is_server and (may_offer or self._name not in complete)):
            return
        chosen = self._choose(pack, whole, copies)
        is_stopgap = layout.is_safe(holders) and not layout.is_whole(chosen)
        for name in (each for each in chosen if each not in complete):
            if name == self._name:
                self.wanted[pack] = Offer(whole, len(holders), is_stopgap)
            elif may_offer and name not in copies and copies.get(self._name, NO_COPY).good:
                self._offers.add(pack, name, Urgency(is_stopgap, len(holders), kind_of(pack)))

    def _choose(self, pack: str, whole: Spans, copies: Mapping[str, Copy]) -> list[str]:
        """Whoever lacks the pack's end may not be written to, and would then never be done."""
        size, ranks = spans.length(whole), {}
        able = {name for name, its in self._standing.items() if its.expected and its.writable}
        for name, copy in copies.items():
            missing = spans.length(spans.minus(whole, copy.good))
            lead = spans.end_of(copy.good) - spans.end_of(whole)
            ranks[name] = -1 if lead > 0 else missing + (size if lead < 0 else 0)
            if self._standing[name].expected and not missing:
                able.add(name)
        return self.layout.holders(pack, able, lambda name: ranks.get(name, 2 * size))
