"""The retention policy: what has been set, when each period began, and what has expired. No I/O.

A period's age is counted on the install's own age, which grows only while some server watches it on its
monotonic clock. Fleet time can leap with a wrong wall clock, and so never makes anything older.
"""

from typing import Literal

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.segments import pack as packs
from switchback.segments.expiry import Expiry

_DATES_TO_AN_AGE = 32
"""Old periods are joined while they span less than this part of their age, so the list stays short."""
_IDLE_PINS = 1000


class RetentionPeriod(msgspec.Struct, frozen=True, array_like=True):
    number: int
    began_us: int
    """In fleet time."""
    needs_from: int | None
    """The period in which the oldest block began that was running as this one began. None until known."""
    watched_us: int | None = None
    """The install's age as it began. Earlier releases noted only the date."""

    @property
    def age_us(self) -> int:
        return self.began_us if self.watched_us is None else self.watched_us


class Policy(msgspec.Struct, frozen=True, array_like=True):
    format: Literal[1] = 1
    keep_us: int | None = None
    periods: tuple[RetentionPeriod, ...] = (RetentionPeriod(0, 0, 0),)
    """Those that have not expired in every lane, oldest first."""
    pinned: dict[str, int] = {}
    """Packs from before a period's `needs_from`, each with the last period that needs it."""
    before_period: int = 0
    own: dict[int, int] = {}
    """As in `Expiry`."""
    limits_own: bool = False
    """`keep_us` also cuts short every longer `keep_raw`."""

    @property
    def period(self) -> int:
        return self.periods[-1].number

    @property
    def expiry(self) -> Expiry:
        return Expiry(max(self.before_period, self.periods[0].number), frozenset(self.pinned), self.own)

    def period_at(self, time_us: int) -> int:
        return max((p.number for p in self.periods if p.began_us <= time_us), default=self.periods[0].number)

    def own_keep_us(self, keep_s: int) -> int:
        return (
            min(keep_s * SECOND_US, self.keep_us) if self.limits_own and self.keep_us else keep_s * SECOND_US
        )

    def aged(self, age_us: int) -> "Policy":
        """Without what only old periods need, now that the install has that age. All needs must be known."""
        young_from = self._young_from(age_us - self.keep_us) if self.keep_us else 0
        own_young_from = {keep_s: self._young_from(age_us - self.own_keep_us(keep_s)) for keep_s in self.own}
        before_period = max(self.expiry.before_period, self._needed_from(young_from))
        own = {
            keep_s: max(old, self._needed_from(own_young_from[keep_s])) for keep_s, old in self.own.items()
        }
        oldest = min([before_period, *own.values()])

        def is_needed(pack: str, last: int) -> bool:
            lane = packs.lane_of(pack)
            by_own = bool(lane.keep_s) and last >= own_young_from.get(lane.keep_s, 0)
            return by_own or (lane.or_install and last >= young_from)

        pinned = {pack: last for pack, last in self.pinned.items() if is_needed(pack, last)}
        # Old pins of packs that nothing threatens yet would pile up while retention is off.
        threatened = Expiry(before_period, frozenset(), own).covers
        idle = sorted(
            (last, pack) for pack, last in pinned.items() if last < self.period and not threatened(pack)
        )
        for _, pack in idle[:-_IDLE_PINS] if self.keep_us is None else ():
            if packs.lane_of(pack).or_install:
                del pinned[pack]
        periods = _thinned([period for period in self.periods if period.number >= oldest])
        return replace(self, periods=periods, pinned=pinned, before_period=before_period, own=own)

    def _young_from(self, cutoff_us: int) -> int:
        """Every period before this one had ended when the install had that age."""
        return max((period.number for period in self.periods if period.age_us <= cutoff_us), default=0)

    def _needed_from(self, young_from: int) -> int:
        needed = min(period.needs_from or 0 for period in self.periods if period.number >= young_from)
        return max((p.number for p in self.periods if p.number <= min(needed, young_from)), default=0)


def _thinned(periods: list[RetentionPeriod]) -> tuple[RetentionPeriod, ...]:
    """To forget when a period began only makes it expire later."""
    kept, now_us = periods[:1], periods[-1].age_us
    for period, later in zip(periods[1:], [*periods[2:], None], strict=False):
        if later and (later.age_us - kept[-1].age_us) * _DATES_TO_AN_AGE <= now_us - later.age_us:
            kept[-1] = replace(kept[-1], needs_from=min(kept[-1].needs_from or 0, period.needs_from or 0))
        else:
            kept.append(period)
    return tuple(kept)
