"""The retention policy: what has been set, when each period began, and what has expired. No I/O.

A period's age is counted on the install's own age, which grows only while some server watches it on its
monotonic clock. Fleet time can leap with a wrong wall clock, and so never makes anything older.
"""

from bisect import bisect_right
from collections.abc import Collection
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from switchback import formats
from switchback.clock import SECOND_US
from switchback.segments import pack as packs
from switchback.segments.expiry import Expiry
from switchback.segments.store import Lane
from switchback.spans import Spans

_DATES_TO_AN_AGE = 32
"""Old periods are joined while they span less than this part of their age, so the list stays short."""
MAX_PINS = 15_000
"""The policy must fit in one transaction."""
_IDLE_PINS = 1000
"""Of earlier periods, while retention is off."""
_NUMBER = attrgetter("number")


class RetentionPeriod(msgspec.Struct, frozen=True, array_like=True):
    number: int
    began_us: int
    """In fleet time."""
    needs_from: int | None
    """The period in which the oldest block began that was running as this one began. None until known."""
    watched_us: int | None = None
    """The install's age as it began. Earlier releases noted only the date."""
    spares_from: int | None = None
    """The oldest period of any pack that it needs, and that the policy had no room to pin."""

    @property
    def holds_from(self) -> int:
        return min(self.needs_from or 0, self.number if self.spares_from is None else self.spares_from)

    def sparing(self, period: int | None) -> "RetentionPeriod":
        known = [each for each in (self.spares_from, period) if each is not None]
        return replace(self, spares_from=min(known, default=None))

    @property
    def age_us(self) -> int:
        return self.began_us if self.watched_us is None else self.watched_us


class Policy(msgspec.Struct, frozen=True, array_like=True):
    format: formats.RetentionPolicy = 1
    keep_us: int | None = None
    periods: tuple[RetentionPeriod, ...] = (RetentionPeriod(0, 0, 0),)
    """Oldest first. The first is no later than any that has not expired in every lane."""
    pinned: dict[str, int] = {}
    """Packs from before a period's `needs_from`, each with the last period that needs it."""
    before_period: int = 0
    own: dict[int, int] = {}
    """As in `Expiry`."""
    limits_own: bool = False
    """`keep_us` also cuts short every longer `keep_raw`."""
    shared: dict[int, int] = {}
    """As in `Expiry`."""
    given_up: dict[str, Spans] = {}
    held: dict[str, Expiry] = {}
    """Both as in `Expiry`."""
    at_home: dict[str, str] = {}
    """The shards that needed only one home's packs when their logs were last read, each with that home."""

    @property
    def period(self) -> int:
        return self.periods[-1].number

    @property
    def expiry(self) -> Expiry:
        before_period = max(self.before_period, self.periods[0].number)  # As earlier releases meant it.
        return Expiry(before_period, frozenset(self.pinned), self.own, self.shared, self.given_up, self.held)

    def holding(self, homes: Collection[str]) -> "Policy":
        """Nothing more expires in those, and every other catches up."""
        held = {}
        for home in homes:
            pinned = frozenset(pack for pack in self.pinned if packs.home_of(pack) == home)
            held[home] = self.held.get(home, replace(self.expiry, pinned=pinned, given_up={}, held={}))
        return replace(self, held=held)

    def period_at(self, time_us: int) -> int:
        return max((p.number for p in self.periods if p.began_us <= time_us), default=self.periods[0].number)

    def own_keep_us(self, keep_s: int) -> int:
        return (
            min(keep_s * SECOND_US, self.keep_us) if self.limits_own and self.keep_us else keep_s * SECOND_US
        )

    def aged(self, age_us: int) -> "Policy":
        """Without what only old periods need, now that the install has that age. All needs must be known."""
        by_install = self._young_from(age_us - self.keep_us) if self.keep_us else 0
        young_from = {Lane(): by_install}
        for keep_s in self.own:
            by_own = young_from[Lane(keep_s, False)] = self._young_from(age_us - self.own_keep_us(keep_s))
            young_from[Lane(keep_s, True)] = min(by_own, by_install)
        kept_from = self.expiry.kept_from
        kept = {lane: max(kept_from(lane), self._needed_from(young)) for lane, young in young_from.items()}
        pinned, ahead = {}, []
        for pack, last in self.pinned.items():
            lane = packs.lane_of(pack)
            if is_ahead := packs.period_of(pack) >= kept.get(lane, 0):
                ahead.append(pack)
            if is_ahead or last >= young_from[lane]:
                pinned[pack] = last
        first = max(0, bisect_right(self.periods, min(kept.values()), key=_NUMBER) - 1)
        return replace(
            self,
            periods=_thinned(list(self.periods[first:])),
            pinned=pinned,
            before_period=kept[Lane()],
            own={keep_s: kept[Lane(keep_s, False)] for keep_s in self.own},
            shared={keep_s: kept[Lane(keep_s, True)] for keep_s in self.own},
        )._with_fewer_pins(ahead)

    def _with_fewer_pins(self, ahead: list[str]) -> "Policy":
        """Expiry has not reached the packs `ahead`. So a period can hold it back, in place of pinning one.

        Those go first that hold it back least.
        """
        ahead = sorted(ahead, key=lambda pack: (self.pinned[pack] - packs.period_of(pack), pack))
        idle = [pack for pack in ahead if self.pinned[pack] < self.period]
        unpinned = set(idle[:-_IDLE_PINS] if self.keep_us is None else ())
        excess = max(0, len(self.pinned) - len(unpinned) - MAX_PINS)
        unpinned.update([pack for pack in ahead if pack not in unpinned][:excess])
        periods = list(self.periods)
        for pack in unpinned:
            at = max(0, bisect_right(periods, self.pinned[pack], key=_NUMBER) - 1)
            periods[at] = periods[at].sparing(packs.period_of(pack))
        pinned = {pack: last for pack, last in self.pinned.items() if pack not in unpinned}
        return replace(self, periods=tuple(periods), pinned=pinned)

    def _young_from(self, cutoff_us: int) -> int:
        """Every period before this one had ended when the install had that age."""
        return max((period.number for period in self.periods if period.age_us <= cutoff_us), default=0)

    def _needed_from(self, young_from: int) -> int:
        needed = min(period.holds_from for period in self.periods if period.number >= young_from)
        return max((p.number for p in self.periods if p.number <= min(needed, young_from)), default=0)


def _thinned(periods: list[RetentionPeriod]) -> tuple[RetentionPeriod, ...]:
    """To forget when a period began only makes it expire later."""
    kept, now_us = periods[:1], periods[-1].age_us
    for period, later in zip(periods[1:], [*periods[2:], None], strict=False):
        if later and (later.age_us - kept[-1].age_us) * _DATES_TO_AN_AGE <= now_us - later.age_us:
            needs_from = min(kept[-1].needs_from or 0, period.needs_from or 0)
            kept[-1] = replace(kept[-1], needs_from=needs_from).sparing(period.spares_from)
        else:
            kept.append(period)
    return tuple(kept)
