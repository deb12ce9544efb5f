"""Which raw packs are gone for good.

A pack's name carries its retention period, so one small value says what has expired, however many packs
there were. A server that was away or rolled back needs only the latest value.
"""

from collections.abc import Iterable

import msgspec

from switchback.segments import pack as packs
from switchback.segments.store import Ref


class Expiry(msgspec.Struct, frozen=True):
    before_period: int = 0
    pinned: frozenset[str] = frozenset()
    """Older packs that a shard still needs."""

    def covers(self, pack: str) -> bool:
        return (
            pack.startswith("raw-") and packs.period_of(pack) < self.before_period and pack not in self.pinned
        )

    def covers_any(self, refs: Iterable[Ref]) -> bool:
        return any(map(self.covers, {ref.pack for ref in refs}))
