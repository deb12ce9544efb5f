"""The write path. One cycle takes a step in every busy shard, stores the segments, moves the heads, answers.

All of a server's shards share one write to the disks and one transaction, so the cost of a commit does not
grow with the number of clusters. The transaction also checks that the catalog has no block that the steps
did not know of: an experiment created meanwhile must have its first block opened before any measurement
that falls in it. And it checks that the segments are of the present period, which lets older packs expire.

An owner that has work left over takes its next steps while the last commit, so that it does not stand idle
for a slow metadata store. `taken_step` has the rules for that.

A cycle that finds the disks full is dropped, and its shards are replayed. Until there is room again they take
only frozen steps, which hold no measurements and so go to the kept packs, where room is left for them.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate, islice
from operator import itemgetter
from typing import NamedTuple, TypeVar

from switchback.clock import SECOND_US, Interval
from switchback.errors import DiskFullError, UnavailableError
from switchback.log.chain import Move, encode_receipt
from switchback.log.parts import put_whole
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata import audit_trail
from switchback.metadata.store import MAX_OPERATIONS, Outcome
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.server.fleet_time.keeper import FleetTime
from switchback.server.ingest import limits
from switchback.server.ingest.budget import Budget
from switchback.server.ingest.feeds import Feeds
from switchback.server.ingest.lag import SLOW_CYCLE_US
from switchback.server.ingest.owned_shard import OwnedShard, Stage
from switchback.server.ingest.owned_shards import OwnedShards
from switchback.server.ingest.pace import EARLY_GAP_US
from switchback.server.ingest.shard import Ready, Shard
from switchback.server.ingest.taken_step import TakenStep
from switchback.server.ingest.turns import urgency
from switchback.server.metrics import Meters
from switchback.server.placement.health import HealthMonitor
from switchback.server.ticks import until_tick_us

OUTAGE_US = 2 * SECOND_US
"""No cycle counts for more towards anybody's silence. One that takes longer was an outage, and counts for
nothing, unless the owner was in good health throughout, and only waited for slow stores."""
_TIMER_ERROR_US = 2_000
_BUDGETS_WHILE_BEHIND = 2
"""A cycle ends in a wait for the disks and the metadata store, so a longer one gets more done each second."""
_EQUAL_PART = 1 / 4
_TURNS_FOR_REPLAYS = 12
"""Of the loop, after each step. To read one link takes about so many, and its nodes have waited longest."""
_AFTER_NEW_PERIOD_US = 30 * SECOND_US
"""No steps overlap for so long. A new period costs an overlap a replay, so short ones could stop a shard."""
_RETRY_US = 100_000

T = TypeVar("T")
log = logging.getLogger(__name__)


class _Period(NamedTuple):
    number: int
    revision: int
    """Of the retention key that gave it."""

    @staticmethod
    def of(outcome: Outcome) -> "_Period":
        return _Period(policy_in(outcome).period, outcome.revision_of(RETENTION))


class CommitLoop:
    def __init__(
        self,
        owned: OwnedShards,
        time: FleetTime,
        health: HealthMonitor,
        meters: Meters,
        feeds: Feeds,
    ) -> None:
        self._feeds = feeds
        self._meters = meters
        self._owned = owned
        self._time = time
        self._catalog = owned.catalog
        self._meta = owned.meta
        self._segments = owned.segments
        self._pace = owned.pace
        self._clock = owned.clock
        self._health = health
        self._period = _Period(0, 0)
        self.tick_us = 0
        """When all shards next step together, on the monotonic clock."""
        self._budget = Budget()
        self._behind = False
        """The last cycle spent a whole budget."""
        self._full = False
        self._may_seal = False
        """While they are full, the disks still have room on the kept packs."""
        self._receipts: list[bytes] = []
        """For the seals that were committed since the last write. They go with the next."""
        self._committing: list[asyncio.Task[None]] = []
        """Those of the last cycle, each from its transaction to its answers."""
        self._unanswered: dict[Shard, TakenStep] = {}
        """Each shard's latest step, until it is answered."""
        self._overlaps_from_us = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as commits:
            await self._run_cycles(commits)

    async def _run_cycles(self, commits: asyncio.TaskGroup) -> None:
        last_us = self.tick_us = self._clock.monotonic_us()
        worked_us, lapses, was_slow = 0, -1, False
        while True:
            if self._full:
                self._full = not await self._has_room("raw")
                self._may_seal = await self._has_room("kept")
                if not self._full:  # Or else the whole backlog would be stored twice, on disks just freed.
                    with suppress(UnavailableError):
                        self._period = _Period.of(await self._meta.transact(read=[RETENTION]))
            began_us = self._clock.monotonic_us()
            if not self._owned.may_commit:
                lapses = -1
                await asyncio.sleep(EARLY_GAP_US / SECOND_US)
                continue
            is_tick = began_us >= self.tick_us - _TIMER_ERROR_US
            shards, asking = list(self._owned.shards.values()), self._pace.begin(is_tick=is_tick)
            if began_us - last_us <= OUTAGE_US or lapses == self._health.lapses:
                worked_us += min(began_us - last_us, OUTAGE_US)
            else:
                for owned in shards:
                    if owned.held:
                        owned.held.resume()
            self._owned.lag.note_cycle(began_us - last_us, was_behind=self._behind or was_slow)
            last_us, lapses = began_us, self._health.lapses
            if is_tick:
                self.tick_us = began_us + until_tick_us(self._time.now())
            else:
                shards = [owned for owned in shards if owned in asking]
            self._feeds.note_hung_doors()
            await self._cycle(shards, worked_us, commits)
            was_slow = self._clock.monotonic_us() - began_us > SLOW_CYCLE_US
            if self._owned.shards:
                self._pace.begin_by(self.tick_us)
            await self._pace.wait()

    async def _cycle(self, shards: list[OwnedShard], worked_us: int, commits: asyncio.TaskGroup) -> None:
        """While the owner is behind, its first steps are on their way to the disks as it takes the next.

        With work left over, it returns once its steps are stored, and the next cycle begins as they commit.
        """
        steps, spent_bytes, sent_bytes = list[TakenStep](), 0, 0
        budget_bytes, earlier, has_more = self._budget.bytes, self._committing, False
        self._committing = []

        async def send(steps: list[TakenStep]) -> None:
            await _all_done(earlier)
            period, began_us = self._period, self._clock.monotonic_us()
            if writes := [step for step in steps if step.ready.draft and step.held]:
                with self._meters.storing.time():
                    await self._store(writes, period)
                self._budget.note_stored(_cost_bytes(writes), self._clock.monotonic_us() - began_us)
            self._committing.append(commits.create_task(self._commit(steps, writes, period, began_us)))

        async with asyncio.TaskGroup() as sending:
            with self._meters.stepping.time():
                async for step in self._steps(shards, worked_us):
                    steps.append(step)
                    spent_bytes += step.ready.cost_bytes
                    has_more |= step.ready.unfinished
                    if self._behind and spent_bytes - sent_bytes >= budget_bytes // 2:
                        sending.create_task(send(steps))
                        steps, sent_bytes = [], spent_bytes
            await send(steps)
        self._behind = spent_bytes >= budget_bytes
        if self._full or not (self._behind or has_more):  # A step taken now would only make others wait.
            await _all_done(self._committing)

    async def _commit(
        self, steps: list[TakenStep], writes: list[TakenStep], period: _Period, began_us: int
    ) -> None:
        if writes:
            stored, moves = (step for step in writes if step.move), []
            splits = any(step.ready.draft and step.ready.draft.new_shard for step in writes)
            while chunk := list(islice(stored, (MAX_OPERATIONS - 3) // (3 if splits else 1))):
                moves.append(self._move_heads(chunk, period))
            with self._meters.moving.time():
                await asyncio.gather(*moves)
            self._pace.committed(large=_cost_bytes(writes) > limits.BUDGET_BYTES // 4)
            self._meters.committed([s.ready for s in writes if s.held], self._clock.monotonic_us() - began_us)
        self._answer(steps)
        for step in steps:
            if self._unanswered.get(step.shard) is step:
                del self._unanswered[step.shard]
        if self._receipts and not writes:
            receipts, self._receipts = self._receipts, []
            with suppress(UnavailableError):  # Nobody waits for them.
                await self._segments.put("kept", receipts)

    def _plan_next(self, owned: OwnedShard, ready: Ready, now: Interval) -> None:
        for errand in ready.errands:
            owned.begin(errand)
        if ready.unfinished:
            self._pace.ask(owned, at_once=True)
        if ready.next_step_us:  # The tick moves, since the other shards' blocks end together with this one's.
            wait_us = max(0, ready.next_step_us - now.high_us + _TIMER_ERROR_US) + _TIMER_ERROR_US
            self.tick_us = min(self.tick_us, self._clock.monotonic_us() + wait_us)

    async def _steps(self, shards: list[OwnedShard], worked_us: int) -> AsyncIterator[TakenStep]:
        """The least busy go first, and leave the rest of the budget to the others.

        Part of it is shared equally, so that a backlog starves no live cluster. The rest goes by how much is
        waiting and for how long, so that a shard which is large or has been taken over does not stay behind.
        """
        pending = sorted(((owned.senders.pending_bytes + 1, owned) for owned in shards), key=itemgetter(0))
        needs = [
            urgency(owned.senders, owned.state) + 1 if self._behind and owned.held else pending_bytes
            for pending_bytes, owned in pending
        ]
        needs_left = list(accumulate(reversed(needs)))[::-1]
        budget_bytes = self._budget.bytes * (_BUDGETS_WHILE_BEHIND if self._behind else 1)
        replaying = list(self._owned.shards.values())
        full = self._full  # A commit of this cycle may set it, but the steps of one commit are of one kind.
        for done, (_, owned) in enumerate(pending):
            share = _EQUAL_PART / (len(shards) - done) + (1 - _EQUAL_PART) * needs[done] / needs_left[done]
            if (now := self._time.now()) is None:  # This process was paused, or its clock has leapt.
                return
            if (shard := owned.held) is None:
                continue
            guard = self._catalog.plans_guard
            may_overlap = self._clock.monotonic_us() >= self._overlaps_from_us
            if (last := self._unanswered.get(shard)) and not (may_overlap and last.let_next_follow(guard)):
                self._pace.ask(owned, at_once=True)  # This cycle ends only after that step.
                continue
            share_bytes = min(max(1, int(budget_bytes * share)), self._budget.bytes)
            ready, shard.blind_us = None, self._feeds.blind_spots.length_us(shard.cluster)
            shard.home, shard.most_format = self._owned.home_of(shard.cluster), self._owned.most_format
            with owned.containing_faults():
                if full:
                    ready = shard.frozen_step(self._may_seal, owned.marks)
                elif split := shard.split_step():
                    ready = split
                elif ready := shard.step(now.high_us, worked_us, share_bytes, owned.marks):
                    owned.note_load(ready.cost_bytes, worked_us)
            if ready:
                self._plan_next(owned, ready, self._time.now() or now)
            if ready and (ready.draft or ready.answers or ready.marks):
                self._unanswered[shard] = step = TakenStep(owned, shard, ready, guard)
                yield step
                budget_bytes -= ready.cost_bytes
                replaying = [each for each in replaying if each.stage is Stage.REPLAYING]
                for _ in range(_TURNS_FOR_REPLAYS if replaying and ready.delivered else 1):
                    await asyncio.sleep(0)

    def _answer(self, steps: list[TakenStep]) -> None:
        welcome = self._owned.welcome()
        for step in steps:
            if step.held:
                with step.owned.containing_faults():
                    step.owned.answer(step.ready, welcome)

    async def _has_room(self, kind: SegmentKind) -> bool:
        with suppress(UnavailableError):
            await self._segments.put(kind, [])
            return True
        return False

    async def _store(self, steps: list[TakenStep], period: _Period) -> None:
        """Give each step its move, unless the disks are full."""
        kind, drafts = steps[0].ready.kind, [step.ready.draft for step in steps if step.ready.draft]
        groups = [
            PackGroup(period.number, lane, step.shard.home)
            for step, draft in zip(steps, drafts, strict=True)
            for lane in step.shard.lanes(draft)
        ]
        receipts, self._receipts = self._receipts, []
        put_raw = partial(self._put, kind, [draft.raw for draft in drafts], groups)
        put_kept = partial(self._put, "kept", [receipts, *(draft.kept for draft in drafts)])
        if any(draft.has_seals for draft in drafts):  # Seals with no step then prove a loss to a rebuild.
            kept = None if (raw := await put_raw()) is None else await put_kept()
        else:
            raw, kept = await asyncio.gather(put_raw(), put_kept())
        self._health.store_ended(stored=raw is not None and kept is not None)
        if raw is None or kept is None:
            self._full = True
            for step in steps:
                if step.ready.has_records:
                    step.drop()
            return
        for step, draft, *refs in zip(steps, drafts, raw, kept[1:], strict=True):
            step.move = step.shard.log.move(draft, *refs)

    async def _put(
        self, kind: SegmentKind, drafts: list[list[bytes]], groups: Sequence[PackGroup] = ()
    ) -> list[list[Ref]] | None:
        """None if there is no room. Raw segments come with a group each."""
        wholes = [whole for draft in drafts for whole in draft]
        groups = groups if kind == "raw" else [FIRST_GROUP] * len(wholes)

        async def put(group: PackGroup, segments: Sequence[bytes]) -> list[Ref]:
            return await self._insist(lambda: self._segments.put(kind, segments, group))

        async def put_group(group: PackGroup) -> Iterator[Ref]:
            alike = [whole for whole, its in zip(wholes, groups, strict=True) if its == group]
            return iter(await put_whole(partial(put, group), alike))

        distinct = list(dict.fromkeys(groups))
        try:
            stored = dict(zip(distinct, await asyncio.gather(*map(put_group, distinct)), strict=True))
        except DiskFullError:
            return None
        refs = (next(stored[group]) for group in groups)
        return [list(islice(refs, len(draft))) for draft in drafts]

    async def _move_heads(self, steps: list[TakenStep], period: _Period) -> None:
        """Return once each head is committed or its shard is given up.

        A transaction that timed out may have happened, so a failed compare is settled by reading the heads.
        """
        while True:
            guard = self._catalog.plans_guard
            for step in steps:
                if step.held and step.guard != guard and not step.shard.may_commit(step.ready):
                    step.drop()
            if not (heads := {step: step.move for step in steps if step.held and step.move}):
                return
            values = {key: value for move in heads.values() for key, value in move.puts.items()}
            expect = {step.shard.log.key: step.shard.log.revision for step in heads}
            marks = [act for step in heads for act in step.ready.acts]
            try:
                outcome = await self._meta.transact(
                    expect={**guard, RETENTION: period.revision, **expect},
                    put=values | audit_trail.puts("marks", marks),
                )
                if outcome.succeeded:
                    for step, move in heads.items():
                        self._committed(step, move, outcome.revision)
                    return
                self._meters.retries.inc()
                outcome, _ = await asyncio.gather(  # Between regions each takes 0.2 s, and joiners wait.
                    self._meta.transact(read=[*values, RETENTION]), self._catalog.refresh()
                )
                steps = []
                for step, move in heads.items():
                    key = step.shard.log.key
                    if key in outcome.entries and outcome.entries[key].value == values[key]:
                        self._committed(step, move, outcome.revision_of(key))
                    elif outcome.revision_of(key) != step.shard.log.revision:
                        step.drop()
                    else:
                        steps.append(step)
                stored_in = period.number
                period = self._period = _Period.of(outcome)
                if period.number != stored_in and any(step.ready.kind == "raw" for step in steps):
                    await self._store_again(steps, period)
            except UnavailableError as error:
                log.warning("cannot commit: %s", error)
                self._meters.metadata_failures.inc()
                await asyncio.sleep(_RETRY_US / SECOND_US)

    async def _store_again(self, steps: list[TakenStep], period: _Period) -> None:
        """In a new period, since no earlier attempt can commit any more."""
        self._overlaps_from_us = self._clock.monotonic_us() + _AFTER_NEW_PERIOD_US
        for step in steps:
            step.move = None
            if step.is_built_on:
                step.drop()
        if steps := [step for step in steps if step.held]:
            await self._store(steps, period)

    def _committed(self, step: TakenStep, move: Move, revision: int) -> None:
        step.committed(revision)
        if step.ready.draft and step.ready.draft.has_seals and move.head.reports:
            self._receipts.append(encode_receipt(move.head.reports))

    async def _insist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                return await attempt()
            except UnavailableError as error:
                log.warning("cannot store segments: %s", error)
                self._meters.segment_failures.inc()
                self._health.store_failed()
                if isinstance(error, DiskFullError):
                    raise
                await asyncio.sleep(_RETRY_US / SECOND_US)


def _cost_bytes(steps: list[TakenStep]) -> int:
    return sum(step.ready.cost_bytes for step in steps)


async def _all_done(tasks: list[asyncio.Task[None]]) -> None:
    for task in tasks:
        await task
