"""Deciding which raw packs expire. Nothing does until an admin sets a duration.

Packs mix all shards, so they expire by era: a span of about a sixteenth of that duration. Until there is one,
an era is an hour, so that a first retention knows the age of what is stored. All is in one key.

1. A head moves only in a transaction that compares this key, to segments of the key's last era. So once a
   new era has begun, no log can gain a segment in an older pack, however long a writer was paused.
2. The heads are then read, and the era notes what they need of older packs: for a takeover, and to read
   a running block again. Whatever a takeover needs later is among that, or is written later.
3. Nothing expires that a young era needs, and the last era is always young.

None of that rests on a clock. Time only says when an era stops being young.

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
from switchback.log.expiry import Expiry, is_expired
from switchback.metadata import audit_trail
from switchback.metadata.store import MetaStore, Outcome
from switchback.segments import pack as packs
from switchback.segments.store import SegmentStore
from switchback.wire.frames import decode

RETENTION = "retention"
ERAS_KEPT = 16
ALWAYS_YOUNG = ERAS_KEPT // 2
"""A clock that leaps ahead begins only one era, so it cannot expire everything."""
ERA_WHILE_OFF_US = 3600 * SECOND_US
_MAX_ERAS = 1024
_ERAS_WHILE_OFF = 256
_SPARED_WHILE_OFF = 1000
_MAX_SPARED = 15_000
_LOOK_EVERY_US = 5 * SECOND_US
_RETRY_US = SECOND_US // 2

log = logging.getLogger(__name__)


class Era(msgspec.Struct, frozen=True, array_like=True):
    number: int
    began_us: int
    needs_from: int | None
    """The era in which the oldest block began that had a need as this one began. None until it is known."""


class Policy(msgspec.Struct, frozen=True, array_like=True):
    format: Literal[1] = 1
    keep_us: int | None = None
    eras: tuple[Era, ...] = (Era(0, 0, 0),)
    """Those that have not expired, oldest first."""
    spared: dict[str, int] = {}
    """Packs from before an era's `needs_from`, each with the last era that needs it."""

    @property
    def era(self) -> int:
        return self.eras[-1].number

    @property
    def era_us(self) -> int:
        return ERA_WHILE_OFF_US if self.keep_us is None else self.keep_us // ERAS_KEPT

    @property
    def expiry(self) -> Expiry:
        return Expiry(self.eras[0].number, frozenset(self.spared))

    def era_at(self, time_us: int) -> int:
        return max((era.number for era in self.eras if era.began_us <= time_us), default=self.eras[0].number)

    def aged(self, cutoff_us: int) -> "Policy":
        """Without what only eras that ended by `cutoff_us` need. The last era's needs must be known."""
        young_from = min(self.era_at(cutoff_us), self._always_young_from())
        needed = {era.needs_from or 0 for era in self.eras if era.number >= young_from}
        oldest = max((era.number for era in self.eras if era.number <= min(needed)), default=0)
        eras = [era for era in self.eras if era.number >= oldest]
        if len(eras) > _MAX_ERAS:  # A long block holds them. To forget a date only makes `era_at` earlier.
            eras = [
                era
                for at, era in enumerate(eras)
                if at % 2 == 0 or era.number >= young_from or era.number in needed
            ]
        return replace(
            self,
            eras=tuple(eras),
            spared={pack: last for pack, last in self.spared.items() if last >= young_from},
        )

    def condensed(self) -> "Policy":
        """Bounded, though nothing expires. The older half of the eras are joined in pairs."""
        eras = self.eras
        if len(eras) > _ERAS_WHILE_OFF:
            half = _ERAS_WHILE_OFF // 2
            pairs = zip(eras[:half:2], eras[1:half:2], strict=True)
            joined = (replace(a, needs_from=min(a.needs_from or 0, b.needs_from or 0)) for a, b in pairs)
            eras = (*joined, *eras[half:])
        # To drop one that has not expired leaves it to a later retention.
        droppable = sorted(
            (last, pack)
            for pack, last in self.spared.items()
            if last < self.era and packs.era_of(pack) >= eras[0].number
        )
        dropped = {pack for _, pack in droppable[:-_SPARED_WHILE_OFF]}
        return replace(
            self, eras=eras, spared={p: last for p, last in self.spared.items() if p not in dropped}
        )

    def _always_young_from(self) -> int:
        """Shorter eras, from before the duration was raised, count for only a part of one."""
        left_us = ALWAYS_YOUNG * (self.era_us if self.keep_us else 0)
        for later, era in pairwise(reversed(self.eras)):
            if (left_us := left_us - min(self.era_us, later.began_us - era.began_us)) <= 0:
                return min(era.number, self.era - ALWAYS_YOUNG)
        return self.eras[0].number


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
                rest_us = min(_LOOK_EVERY_US, policy.era_us)
                await expire(policy.expiry)
                await self.step(read)
                self.problem = ""
            except (UnavailableError, FormatError) as error:
                if self.problem != str(error):
                    log.warning("retention waits: %s", error)
                self.problem = str(error)
            await asyncio.sleep(rest_us / SECOND_US)

    async def step(self, read: Outcome | None = None) -> None:
        """Begin an era if one is due, learn what it needs, and let the oldest expire."""
        outcome = read or await self._meta.transact(read=[RETENTION])
        policy, now = policy_in(outcome), self._now()
        if now is None:
            return
        self._first_us = min(self._first_us or now.low_us, now.low_us)
        if policy.eras[-1].began_us > now.high_us + policy.era_us:  # Fleet time was ahead, and was set back.
            eras = tuple(replace(era, began_us=min(era.began_us, now.high_us)) for era in policy.eras)
            policy = replace(policy, eras=eras)
        last = policy.eras[-1]
        began_us = last.began_us or (self._first_us if policy.keep_us is None else 0)
        if last.needs_from is not None and now.low_us - began_us >= policy.era_us:
            policy = replace(policy, eras=(*policy.eras, Era(last.number + 1, now.high_us, None)))
            outcome = await self._swap(outcome, policy)
            if not outcome.succeeded:
                return
        if policy.eras[-1].needs_from is None:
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
        eras, expiry, needed = policy.eras, policy.expiry, set[str]()
        # While off, the last era's packs are not worth listing one by one.
        needs_from = policy.era if policy.keep_us else eras[-2].number
        for key, entry in heads.entries.items():
            if (head := decode_head(entry.value)).frozen:
                eras = tuple(replace(era, needs_from=era.number) for era in eras)
                continue
            since_us, names = await _needs(self._store, key.removeprefix(HEADS), head, policy)
            needed |= {name for name in names if packs.shelf_of(name) == "raw" and not expiry.covers(name)}
            if since_us is not None:
                needs_from = min(needs_from, policy.era_at(since_us))
        older = sorted(pack for pack in needed if packs.era_of(pack) < needs_from)
        spared = policy.spared | dict.fromkeys(older, policy.era)
        if len(spared) > _MAX_SPARED:
            raise UnavailableError(
                f"the shards need {len(spared):,} old packs, over the limit of {_MAX_SPARED:,}"
            )
        return replace(policy, eras=(*eras[:-1], replace(eras[-1], needs_from=needs_from)), spared=spared)


async def _needs(
    store: SegmentStore, cluster: str, head: Head, policy: Policy
) -> tuple[int | None, set[str]]:
    """When the oldest block with a need began, and the packs that a takeover or a replay of it reads."""
    tail, at_us = await read_tail(store, head), policy.eras[-1].began_us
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
