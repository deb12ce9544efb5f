"""Which raw packs are gone for good.

A pack's name carries its period and its lane, so one small value says what has expired, however many packs
there were. A server that was away or rolled back needs only the latest value.
"""

from collections.abc import Collection

import msgspec

from switchback.segments import pack as packs
from switchback.segments.store import Lane, Ref
from switchback.spans import Spans


class Expiry(msgspec.Struct, frozen=True):
    before_period: int = 0
    """By the install's retention."""
    pinned: frozenset[str] = frozenset()
    """Older packs that a shard still needs."""
    own: dict[int, int] = {}
    """For each `keep_raw`, in seconds, the first period that has not expired by it."""
    shared: dict[int, int] = {}
    """The same for its packs that the install's retention keeps too. Both must allow that at one moment."""
    given_up: dict[str, Spans] = {}
    """By pack, the lost segments that an operator has given up. Readers take them as expired."""
    held: dict[str, "Expiry"] = {}
    """By home whose logs cannot be read, what had expired before that. It stands for that home's packs."""

    def __bool__(self) -> bool:
        return bool(self.before_period or self.given_up) or any(self.own.values())

    def kept_from(self, lane: Lane) -> int:
        """The first period that has not expired in that lane."""
        if not lane.keep_s:
            return self.before_period
        own = self.own.get(lane.keep_s, 0)
        return self.shared.get(lane.keep_s, min(own, self.before_period)) if lane.or_install else own

    def covers(self, pack: str) -> bool:
        if self.held and (earlier := self.held.get(packs.home_of(pack))) is not None:
            return earlier.covers(pack)
        if not pack.startswith("raw-") or pack in self.pinned:
            return False
        return packs.period_of(pack) < self.kept_from(packs.lane_of(pack))

    def is_given_up(self, ref: Ref) -> bool:
        return any(start <= ref.offset < end for start, end in self.given_up.get(ref.pack, ()))

    def is_gone(self, ref: Ref) -> bool:
        return self.covers(ref.pack) or self.is_given_up(ref)

    def covers_any(self, refs: Collection[Ref]) -> bool:
        return any(map(self.covers, {ref.pack for ref in refs})) or any(map(self.is_given_up, refs))
