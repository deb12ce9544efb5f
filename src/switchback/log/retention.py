"""Deciding which raw packs expire. Nothing does until an admin sets a duration.

Packs mix all shards, so they expire by period: a span of about a sixteenth of that duration. Until there is
one, a period is an hour, so that a first retention knows the age of what is stored. All is in one key.

1. A head moves only in a transaction that compares this key, to segments of the key's last period. So once a
   new period has begun, no log can gain a segment in an older pack, however long a writer was paused.
2. The heads are then read, and the period notes what they need of older packs: for a takeover, and to read
   a running block again. Whatever a takeover needs later is among that, or is written later.
3. Nothing expires that a young period needs, and the last period is always young.

None of that rests on a clock. Time only says when a period stops being young.

A block can seal without its raw measurements (see `server/refolder`), and it may wait for days. So its need
ends when it does, or when it no longer waits for a cache's agent, and at once if the disks are full.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise
from typing import Literal

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US, Interval
from switchback.errors import FormatError, UnavailableError
from switchback.log.chain import HEADS, Head, decode_head, open_plans, read_chapter, read_tail, state_refs
from switchback.log.expiry import is_expired
from switchback.metadata import audit_trail
from switchback.metadata.store import MetaStore, Outcome
from switchback.segments import pack as packs
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore
from switchback.wire.frames import decode

RETENTION = "retention"
PERIODS_KEPT = 16
ALWAYS_YOUNG = PERIODS_KEPT // 2
"""A clock that leaps ahead begins only one period, so it cannot expire everything."""
PERIOD_WHILE_OFF_US = 3600 * SECOND_US
_MAX_PERIODS = 1024
_PERIODS_WHILE_OFF = 256
_PINNED_WHILE_OFF = 1000
_MAX_PINNED = 15_000
_LOOK_EVERY_US = 5 * SECOND_US
_RETRY_US = SECOND_US // 2

log = logging.getLogger(__name__)


class RetentionPeriod(msgspec.Struct, frozen=True, array_like=True):
    number: int
    began_us: int
    needs_from: int | None
    """The period in which the oldest block began that had a need as this one began. None until known."""


class Policy(msgspec.Struct, frozen=True, array_like=True):
    format: Literal[1] = 1
    keep_us: int | None = None
    periods: tuple[RetentionPeriod, ...] = (RetentionPeriod(0, 0, 0),)
    """Those that have not expired, oldest first."""
    pinned: dict[str, int] = {}
    """Packs from before a period's `needs_from`, each with the last period that needs it."""

    @property
    def period(self) -> int:
        return self.periods[-1].number

    @property
    def period_us(self) -> int:
        return PERIOD_WHILE_OFF_US if self.keep_us is None else self.keep_us // PERIODS_KEPT

    @property
    def expiry(self) -> Expiry:
        return Expiry(self.periods[0].number, frozenset(self.pinned))

    def period_at(self, time_us: int) -> int:
        return max(
            (period.number for period in self.periods if period.began_us <= time_us),
            default=self.periods[0].number,
        )

    def aged(self, cutoff_us: int) -> "Policy":
        """Without what only periods that ended by `cutoff_us` need. The last period's needs must be known."""
        young_from = min(self.period_at(cutoff_us), self._always_young_from())
        needed = {period.needs_from or 0 for period in self.periods if period.number >= young_from}
        oldest = max((period.number for period in self.periods if period.number <= min(needed)), default=0)
        periods = [period for period in self.periods if period.number >= oldest]
        if (
            len(periods) > _MAX_PERIODS
        ):  # A long block holds them. To forget a date only makes `period_at` earlier.
            periods = [
                period
                for at, period in enumerate(periods)
                if at % 2 == 0 or period.number >= young_from or period.number in needed
            ]
        return replace(
            self,
            periods=tuple(periods),
            pinned={pack: last for pack, last in self.pinned.items() if last >= young_from},
        )

    def condensed(self) -> "Policy":
        """Bounded, though nothing expires. The older half of the periods are joined in pairs."""
        periods = self.periods
        if len(periods) > _PERIODS_WHILE_OFF:
            half = _PERIODS_WHILE_OFF // 2
            pairs = zip(periods[:half:2], periods[1:half:2], strict=True)
            joined = (replace(a, needs_from=min(a.needs_from or 0, b.needs_from or 0)) for a, b in pairs)
            periods = (*joined, *periods[half:])
        # To drop one that has not expired leaves it to a later retention.
        droppable = sorted(
            (last, pack)
            for pack, last in self.pinned.items()
            if last < self.period and packs.period_of(pack) >= periods[0].number
        )
        dropped = {pack for _, pack in droppable[:-_PINNED_WHILE_OFF]}
        return replace(
            self, periods=periods, pinned={p: last for p, last in self.pinned.items() if p not in dropped}
        )

    def _always_young_from(self) -> int:
        """Shorter periods, from before the duration was raised, count for only a part of one."""
        left_us = ALWAYS_YOUNG * (self.period_us if self.keep_us else 0)
        for later, period in pairwise(reversed(self.periods)):
            if (left_us := left_us - min(self.period_us, later.began_us - period.began_us)) <= 0:
                return min(period.number, self.period - ALWAYS_YOUNG)
        return self.periods[0].number


_policies = msgspec.msgpack.Decoder(Policy)


def policy_in(outcome: Outcome) -> Policy:
    entry = outcome.entries.get(RETENTION)
    return decode(_policies, entry.value, "retention policy") if entry else Policy()


class Retention:
    def __init__(self, meta: MetaStore, store: SegmentStore, now: Callable[[], Interval | None]) -> None:
        self._meta = meta
        self._store = store
        self._now = now
        self._first_us: int | None = None
        """When this server first knew the time."""
        self.problem = ""
        """Why this server's last round failed."""

    async def policy(self) -> Policy:
        return policy_in(await self._meta.transact(read=[RETENTION]))

    async def keep_for(self, keep_us: int | None, done: Sequence[audit_trail.Act] = ()) -> Policy:
        """`done` is recorded with the change, if there is one."""
        while True:
            outcome = await self._meta.transact(read=[RETENTION])
            policy = policy_in(outcome)
            if policy.keep_us == keep_us:
                return policy
            await self._swap(outcome, replace(policy, keep_us=keep_us), done)

    async def run(self, expire: Callable[[Expiry], Awaitable[None]]) -> None:
        """Every server runs this. Of those that race to take a step, any one may win."""
        while True:
            rest_us = _RETRY_US
            try:
                policy = policy_in(read := await self._meta.transact(read=[RETENTION]))
                rest_us = min(_LOOK_EVERY_US, policy.period_us)
                await expire(policy.expiry)
                await self.step(read)
                self.problem = ""
            except (UnavailableError, FormatError) as error:
                if self.problem != str(error):
                    log.warning("retention waits: %s", error)
                self.problem = str(error)
            await asyncio.sleep(rest_us / SECOND_US)

    async def step(self, read: Outcome | None = None) -> None:
        """Begin a period if one is due, learn what it needs, and let the oldest expire."""
        outcome = read or await self._meta.transact(read=[RETENTION])
        policy, now = policy_in(outcome), self._now()
        if now is None:
            return
        self._first_us = min(self._first_us or now.low_us, now.low_us)
        if (
            policy.periods[-1].began_us > now.high_us + policy.period_us
        ):  # Fleet time was ahead, and was set back.
            periods = tuple(
                replace(period, began_us=min(period.began_us, now.high_us)) for period in policy.periods
            )
            policy = replace(policy, periods=periods)
        last = policy.periods[-1]
        began_us = last.began_us or (self._first_us if policy.keep_us is None else 0)
        if last.needs_from is not None and now.low_us - began_us >= policy.period_us:
            policy = replace(
                policy, periods=(*policy.periods, RetentionPeriod(last.number + 1, now.high_us, None))
            )
            outcome = await self._swap(outcome, policy)
            if not outcome.succeeded:
                return
        if policy.periods[-1].needs_from is None:
            policy = await self._with_needs(policy, outcome.revision)
        policy = policy.condensed() if policy.keep_us is None else policy.aged(now.low_us - policy.keep_us)
        if policy != policy_in(outcome):
            await self._swap(outcome, policy)

    async def _swap(self, read: Outcome, policy: Policy, done: Sequence[audit_trail.Act] = ()) -> Outcome:
        return await self._meta.transact(
            expect={RETENTION: read.revision_of(RETENTION)},
            put={RETENTION: msgspec.msgpack.encode(policy)} | audit_trail.puts("install", done),
            read=[RETENTION],
        )

    async def _with_needs(self, policy: Policy, revision: int) -> Policy:
        """Heads from before `revision` could need too little, and etcd has had bugs that give those."""
        heads = await self._meta.transact(read=[HEADS])
        if heads.revision < revision:
            raise UnavailableError("etcd gave a stale answer")
        periods, expiry, needed = policy.periods, policy.expiry, set[str]()
        # While off, the last period's packs are not worth listing one by one.
        needs_from = policy.period if policy.keep_us else periods[-2].number
        for key, entry in heads.entries.items():
            if (head := decode_head(entry.value)).frozen:
                periods = tuple(replace(period, needs_from=period.number) for period in periods)
                continue
            since_us, names = await _needs(self._store, key.removeprefix(HEADS), head, policy)
            needed |= {name for name in names if packs.kind_of(name) == "raw" and not expiry.covers(name)}
            if since_us is not None:
                needs_from = min(needs_from, policy.period_at(since_us))
        older = sorted(pack for pack in needed if packs.period_of(pack) < needs_from)
        pinned = policy.pinned | dict.fromkeys(older, policy.period)
        if len(pinned) > _MAX_PINNED:
            raise UnavailableError(
                f"the shards need {len(pinned):,} old packs, over the limit of {_MAX_PINNED:,}"
            )
        return replace(
            policy, periods=(*periods[:-1], replace(periods[-1], needs_from=needs_from)), pinned=pinned
        )


async def _needs(
    store: SegmentStore, cluster: str, head: Head, policy: Policy
) -> tuple[int | None, set[str]]:
    """When the oldest block with a need began, and the packs that a takeover or a replay of it reads."""
    tail, at_us = await read_tail(store, head), policy.periods[-1].began_us
    plans, has_caches = await open_plans(store, cluster, head, tail)
    needy = (plan for plan in plans if plan.end_us + (plan.missing_after_us if has_caches else 0) > at_us)
    since_us = min((plan.start_us for plan in needy), default=None)
    names = {ref.pack for ref, _ in tail}
    checkpoint, expiry = head.checkpoint, policy.expiry
    while checkpoint is not None and not await is_expired(store, checkpoint, expiry):
        names |= {ref.pack for ref in (checkpoint.chapter, *await state_refs(store, checkpoint))}
        chapter = await read_chapter(store, checkpoint)
        if since_us is None or chapter.at_us < since_us:
            break
        names |= {ref.pack for ref in chapter.segments}
        checkpoint = chapter.previous
    return since_us, names
