"""Deciding which raw packs expire. Nothing does until an admin or an experiment sets a duration.

Packs mix shards, so they expire by lane and by period: an hour, or a sixteenth of the shortest duration in
use if that is less. Periods run while there is no duration too, so that a first one knows the age of what is
stored. All is in one key.

1. A head moves only in a transaction that compares this key, to segments of the key's last period. So once a
   new period has begun, no log can gain a segment in an older pack, however long a writer was paused.
2. The heads are then read, and the period notes what they need of older packs: for a takeover, and to read
   an unsealed block again. Whatever a takeover needs later is among that, or is written later.
3. Nothing expires that a young period needs, and the last period is always young.
4. If a log cannot be read, nothing expires. But if it needed only its home's packs when it was last read,
   that holds only for those.

None of that rests on a clock. Time only says when a period stops being young.

A running block holds all the periods since it began. An overdue one may wait for days, so it holds only the
packs of its own log, which go to a lane apart. While the disks are full a block holds nothing, since it can
seal without its raw measurements (see `server/ingest/refolder`).
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US, Interval
from switchback.errors import FormatError, UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.log.chain import (
    HEADS,
    Head,
    decode_head,
    open_plans,
    read_chapter,
    read_tail,
    seal_part_refs,
    state_refs,
)
from switchback.log.expiry import is_expired
from switchback.log.lanes import UNKNOWN_KEEPS_S, is_overdue, keep_s_of
from switchback.log.policy import MAX_PINS, Policy, RetentionPeriod
from switchback.metadata import audit_trail
from switchback.metadata.store import MetaStore, Outcome
from switchback.metadata.watched_key import WatchedKey
from switchback.periods import next_period
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.segments import pack as packs
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore
from switchback.wire.frames import decode

RETENTION = "retention"
PERIODS_KEPT = 16
LONGEST_PERIOD_US = 3600 * SECOND_US
_LOOK_EVERY_US = 5 * SECOND_US

log = logging.getLogger(__name__)
_policies = msgspec.msgpack.Decoder(Policy)


def policy_in(outcome: Outcome) -> Policy:
    entry = outcome.entries.get(RETENTION)
    return decode(_policies, entry.value, "retention policy") if entry else Policy()


class Retention:
    def __init__(
        self,
        meta: MetaStore,
        store: SegmentStore,
        now: Callable[[], Interval | None],
        monotonic_us: Callable[[], int],
        records: Callable[[], Iterable[ExperimentRecord]] = tuple,
        earlier_releases: Callable[[], Awaitable[Sequence[str]]] | None = None,
    ) -> None:
        """`earlier_releases` names the servers that would ignore a home's hold."""
        self._earlier_releases = earlier_releases
        self._meta = meta
        self._store = store
        self._now = now
        self._monotonic_us = monotonic_us
        self._histories = records
        self._seen = -1, 0
        """The last period, and when this server first saw it, on its monotonic clock."""
        self._period_us = LONGEST_PERIOD_US
        self.last_read = Policy()
        self.key = WatchedKey(RETENTION)
        self.problem = ""
        """Why this server's last round failed, or what holds expiry up."""

    async def policy(self) -> Policy:
        self.last_read = policy_in(await self._meta.transact(read=[RETENTION]))
        return self.last_read

    async def keep_for(
        self, keep_us: int | None, done: Sequence[audit_trail.Act] = (), limits_own: bool = False
    ) -> Policy:
        """`done` is recorded with the change, if there is one."""
        while True:
            outcome = await self._meta.transact(read=[RETENTION])
            policy = policy_in(outcome)
            if (policy.keep_us, policy.limits_own) == (keep_us, limits_own):
                return policy
            await self._swap(outcome, replace(policy, keep_us=keep_us, limits_own=limits_own), done)

    async def run(self, expire: Callable[[Expiry], Awaitable[None]]) -> None:
        """Every server runs this. Of those that race to take a step, any one may win."""
        read = None
        while True:
            try:
                if read is None or self.key.is_due:
                    with self.key.reading():
                        read = await self._meta.transact(read=[RETENTION])
                await expire(policy_in(read).expiry)
                await self.step(read)
                self.problem = _crowding(self.last_read) or _holding(self.last_read)
            except (UnavailableError, FormatError) as error:
                if self.problem != str(error):
                    log.warning("retention waits: %s", error)
                self.problem = str(error)
            if self._period_us <= _LOOK_EVERY_US:  # A look a moment early would cost a whole period.
                await asyncio.sleep(self._period_us / SECOND_US)
            else:
                await next_period(_LOOK_EVERY_US / SECOND_US)

    async def step(self, read: Outcome | None = None) -> None:
        """Begin a period if one is due, learn what it needs, and let the oldest expire."""
        outcome = read or await self._meta.transact(read=[RETENTION])
        policy, now = policy_in(outcome), self._now()
        self.last_read = policy
        if now is None:
            return
        policy = self._with_lanes(policy, now.high_us)
        if policy.periods[-1].began_us > now.high_us + self._period_us:  # Fleet time has been set back.
            periods = (
                replace(p, began_us=min(p.began_us, now.high_us), watched_us=p.age_us) for p in policy.periods
            )
            policy = replace(policy, periods=tuple(periods))
        last, watched_us = policy.periods[-1], self._watched_us(policy)
        # The date lets periods go on if servers restart more often than that. It adds nothing to their ages.
        dated = bool(last.began_us or policy.keep_us) and now.low_us - last.began_us >= 2 * self._period_us
        if last.needs_from is not None and (watched_us >= self._period_us or dated):
            period = RetentionPeriod(last.number + 1, now.high_us, None, last.age_us + watched_us)
            policy = replace(policy, periods=(*policy.periods, period))
            if not (outcome := await self._swap(outcome, policy)).succeeded:
                return
        age_us = policy.periods[-1].age_us + self._watched_us(policy)
        if policy.periods[-1].needs_from is None:
            policy = await self._with_needs(policy, outcome.revision)
        if (policy := policy.aged(age_us)) != policy_in(outcome):
            await self._swap(outcome, policy)

    def _watched_us(self, policy: Policy) -> int:
        """The least for which the last period has lasted."""
        if self._seen[0] != policy.period:
            self._seen = policy.period, self._monotonic_us()
        return self._monotonic_us() - self._seen[1]

    def _with_lanes(self, policy: Policy, now_us: int) -> Policy:
        """Note every `keep_raw`. Those that may soon have something to delete set the length of a period."""
        own, keeps_us = dict(policy.own), [policy.keep_us] if policy.keep_us else []
        if policy.limits_own:  # The lane for unreadable experiments is no experiment's `keep_raw`.
            own.setdefault(max(UNKNOWN_KEEPS_S), 0)
        for record in self._histories():
            for keep_s in filter(None, (keep_s_of(version.experiment) for version in record.versions)):
                own.setdefault(keep_s, 0)
                if now_us < record.end_us + LONGEST_PERIOD_US and record.experiment.start_us <= now_us:
                    keeps_us.append(keep_s * SECOND_US)
        self._period_us = min([LONGEST_PERIOD_US, *(keep_us // PERIODS_KEPT for keep_us in keeps_us)])
        return replace(policy, own=own)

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
        # With no duration, the last period's packs are not worth listing one by one.
        needs_from = policy.period if policy.keep_us or policy.own else periods[-2].number
        at_home, down = dict[str, str](), set[str]()
        for key, entry in heads.entries.items():
            if (head := decode_head(entry.value)).frozen:
                periods = tuple(replace(period, needs_from=period.number) for period in periods)
                continue
            home = policy.at_home.get(shard := key.removeprefix(HEADS))
            home = home if head.homes() == {home} else None
            try:
                if home in down:
                    raise UnavailableError(f"{home} is down")
                plans, names = await needs(self._store, cluster_of(shard), head, expiry)
            except UnavailableError:
                if not home or (
                    home not in down and self._earlier_releases and await self._earlier_releases()
                ):
                    raise
                at_home[shard] = home
                down.add(home)
                continue
            homes = {packs.home_of(name) for name in names if packs.kind_of(name) == "raw"}
            if len(homes) == 1 and all(homes):
                at_home[shard] = min(homes)
            needed |= {name for name in names if packs.kind_of(name) == "raw" and not expiry.covers(name)}
            running = (plan for plan in plans if not is_overdue(plan, periods[-1].began_us))
            needs_from = min([needs_from, *(policy.period_at(plan.start_us) for plan in running)])
        older = sorted(  # What a home's hold has kept may lie before all that its lane keeps.
            pack
            for pack in needed
            if packs.period_of(pack) < max(needs_from, expiry.kept_from(packs.lane_of(pack)))
        )
        pinned = policy.pinned | dict.fromkeys(older, policy.period)
        periods = (*periods[:-1], replace(periods[-1], needs_from=needs_from))
        return replace(policy.holding(down), periods=periods, pinned=pinned, at_home=at_home)


def _holding(policy: Policy) -> str:
    return "; ".join(f"the logs in {home} cannot be read, so its packs are kept" for home in policy.held)


def _crowding(policy: Policy) -> str:
    needed_now = sum(last == policy.period for last in policy.pinned.values())
    return f"the shards need more old packs than the limit of {MAX_PINS:,}" if needed_now >= MAX_PINS else ""


async def needs(
    store: SegmentStore, cluster: str, head: Head, expiry: Expiry
) -> tuple[list[BlockPlan], set[str]]:
    """The unsealed blocks, and the packs that a takeover or a replay of them reads."""
    tail = await read_tail(store, head)
    plans = await open_plans(store, cluster, head, tail)
    since_us = min((plan.start_us for plan in plans), default=None)
    names = {ref.pack for ref, _ in tail} | {ref.pack for ref in await seal_part_refs(store, head)}
    checkpoint = head.checkpoint
    while checkpoint is not None and not await is_expired(store, checkpoint, expiry):
        names |= {ref.pack for ref in (checkpoint.chapter, *await state_refs(store, checkpoint))}
        chapter = await read_chapter(store, checkpoint)
        if since_us is None or chapter.at_us < since_us:
            break
        names |= {ref.pack for ref in chapter.segments}
        checkpoint = chapter.previous
    return plans, names
