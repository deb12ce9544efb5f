"""The write path. One cycle takes a step in every busy shard, stores the segments, moves the heads, answers.

All of a server's shards share one write to the disks and one transaction, so the cost of a commit does not
grow with the number of clusters. The transaction also checks that the catalog is the one that the steps
were made from: an experiment created meanwhile must have its first block opened before any measurement
that falls in it. And it checks that the segments are of the present period, which lets older packs expire.

A cycle that finds the disks full is dropped, and its shards are replayed. Until there is room again they take
only frozen steps, which hold no measurements and so go to the kept packs, where room is left for them.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock
from switchback.errors import DiskFullError, UnavailableError
from switchback.ledger import sealing
from switchback.log.chain import Move
from switchback.log.parts import put_whole
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata import audit_trail
from switchback.metadata.store import MAX_OPERATIONS, MetaStore
from switchback.segments.store import FIRST_GROUP, Lane, PackGroup, Ref, SegmentKind, SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import FleetTime
from switchback.server.ingest import limits
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.pace import EARLY_GAP_US, Pace
from switchback.server.ingest.shard import Ready, Shard
from switchback.server.metrics import Meters
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.placement import Placement
from switchback.timing import BATCH_INTERVAL_US, COMMIT_TICK_US

OUTAGE_US = 2 * SECOND_US
"""A cycle that takes longer was not working: its time counts towards nobody's silence."""
_TRANSIT_US = 200_000
"""For a report to get here once it is cut."""
_TIMER_ERROR_US = 2_000
_RETRY_US = 100_000
_SLICE_US = 30_000
"""Steps run for this long before they yield. After each shard, a commit would queue behind every caller."""

T = TypeVar("T")
log = logging.getLogger(__name__)


class _Period(NamedTuple):
    number: int
    revision: int
    """Of the retention key that gave it."""


class _Taken(NamedTuple):
    """A step on its way to the log."""

    owned: OwnedShard
    shard: Shard
    ready: Ready

    @property
    def held(self) -> bool:
        """If not, the shard was given up meanwhile, and the step must be dropped."""
        return self.owned.held is self.shard


class CommitLoop:
    def __init__(
        self,
        placement: Placement,
        time: FleetTime,
        catalog: Catalog,
        meta: MetaStore,
        segments: SegmentStore,
        pace: Pace,
        health: HealthMonitor,
        meters: Meters,
        clock: Clock,
    ) -> None:
        self._meters = meters
        self._placement = placement
        self._time = time
        self._catalog = catalog
        self._meta = meta
        self._segments = segments
        self._pace = pace
        self._clock = clock
        self._health = health
        self._period = _Period(0, 0)
        self._full = False
        self._may_seal = False
        """While they are full, the disks still have room on the kept packs."""

    async def run(self) -> None:
        last_us = tick_us = self._clock.monotonic_us()
        worked_us = 0
        while True:
            if self._full:
                self._full = not await self._has_room("raw")
                self._may_seal = await self._has_room("kept")
            began_us = self._clock.monotonic_us()
            if not (self._health.own() > Health.DOUBTED and self._placement.serving):
                await self._pace.wait(began_us, began_us + EARLY_GAP_US)
                continue
            shards, asking = list(self._placement.shards.values()), self._pace.take_asking()
            if began_us - last_us <= OUTAGE_US:
                worked_us += began_us - last_us
            else:
                for owned in shards:
                    if owned.held:
                        owned.held.resume()
            last_us = began_us
            if began_us >= tick_us - _TIMER_ERROR_US:
                tick_us = began_us + COMMIT_TICK_US
            else:
                shards = [owned for owned in shards if owned in asking]
            self._health.cycle_began()
            left_over = await self._cycle(shards, worked_us)
            self._health.cycle_ended()
            tick_us = min(tick_us, self._next_seal_us(shards))
            for owned in left_over:
                self._pace.wake(owned)
            if left_over:
                await asyncio.sleep(0)
            else:
                await self._pace.wait(began_us, tick_us if self._placement.shards else None)

    def _next_seal_us(self, shards: list[OwnedShard]) -> int:
        """When one of them next needs a step for a seal's sake, on the monotonic clock."""
        now_us, now = self._clock.monotonic_us(), self._time.now()
        states = (owned.held.ledger.state for owned in shards if owned.held and not self._full)
        times_us = [time_us for state in states if (time_us := sealing.next_step_us(state, _TRANSIT_US))]
        if not (now and times_us):
            return now_us + COMMIT_TICK_US
        return max(now_us + min(times_us) - now.high_us + 2 * _TIMER_ERROR_US, now_us + _TIMER_ERROR_US)

    async def _cycle(self, shards: list[OwnedShard], worked_us: int) -> list[OwnedShard]:
        """Return those that had more to do than their steps had room for."""
        guard = self._catalog.guard
        steps = await self._step(shards, worked_us)
        if writes := [step for step in steps if step.ready.draft]:
            period, began_us = self._period, self._clock.monotonic_us()
            heads = iter(await self._store(writes, period))
            moves, splits = [], any(step.ready.draft and step.ready.draft.new_shard for step in writes)
            while chunk := dict(islice(heads, (MAX_OPERATIONS - 2) // (3 if splits else 1))):
                moves.append(self._move_heads(chunk, guard, period))
            await asyncio.gather(*moves)
            self._meters.committed([s.ready for s in writes if s.held], self._clock.monotonic_us() - began_us)
        self._answer(steps)
        return [step.owned for step in steps if step.ready.unfinished]

    async def _step(self, shards: list[OwnedShard], worked_us: int) -> list[_Taken]:
        """The shards share the budget equally. The least busy go first, and leave the rest to the others."""
        shards = sorted(shards, key=lambda owned: owned.senders.pending_bytes)
        steps, budget_bytes = [], limits.BUDGET_BYTES
        yielded_us = self._clock.monotonic_us()
        for done, owned in enumerate(shards):
            now = self._time.now()
            assert now is not None
            if (shard := owned.held) is None:
                continue
            share_bytes = max(1, budget_bytes // (len(shards) - done))
            ready = None
            with self._placement.containing_faults(owned):
                if self._full:
                    ready = shard.frozen_step(self._may_seal, owned.marks)
                elif self._placement.may_split and (split := shard.split_step()):
                    ready = split
                elif ready := shard.step(now.high_us, worked_us, share_bytes, owned.marks):
                    owned.note_load(ready.cost_bytes, worked_us)
            if ready and (ready.draft or ready.answers or ready.marks):
                steps.append(_Taken(owned, shard, ready))
                budget_bytes -= ready.cost_bytes
                if self._clock.monotonic_us() - yielded_us >= _SLICE_US:
                    await asyncio.sleep(0)
                    yielded_us = self._clock.monotonic_us()
        return steps

    def _answer(self, steps: list[_Taken]) -> None:
        for step in steps:
            if step.held:
                with self._placement.containing_faults(step.owned):
                    welcome = self._placement.welcome(step.owned.cluster)
                    step.owned.answer(step.ready, replace(welcome, interval_us=BATCH_INTERVAL_US))

    async def _has_room(self, kind: SegmentKind) -> bool:
        with suppress(UnavailableError):
            await self._segments.put(kind, [])
            return True
        return False

    async def _store(self, steps: list[_Taken], period: _Period) -> list[tuple[_Taken, Move]]:
        self._health.store_began()
        kind, drafts = steps[0].ready.kind, [step.ready.draft for step in steps if step.ready.draft]
        lanes = [lane for step, draft in zip(steps, drafts, strict=True) for lane in step.shard.lanes(draft)]
        raw, kept = await asyncio.gather(
            self._put(kind, [draft.raw for draft in drafts], lanes, period.number),
            self._put("kept", [draft.kept for draft in drafts]),
        )
        self._health.store_ended(stored=raw is not None and kept is not None)
        if raw is None or kept is None:
            self._full = True
            for step in steps:
                if step.ready.has_records:
                    self._placement.release(step.owned)
            return []
        return [
            (step, step.shard.log.move(draft, *refs))
            for step, draft, *refs in zip(steps, drafts, raw, kept, strict=True)
        ]

    async def _put(
        self, kind: SegmentKind, drafts: list[list[bytes]], lanes: Iterable[Lane] = (), period: int = 0
    ) -> list[list[Ref]] | None:
        """None if there is no room. Raw segments come with a lane each."""
        wholes = [whole for draft in drafts for whole in draft]
        groups = [PackGroup(period, lane) for lane in lanes] if kind == "raw" else [FIRST_GROUP] * len(wholes)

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

    async def _move_heads(self, heads: dict[_Taken, Move], guard: dict[str, int], period: _Period) -> None:
        """Return once each head is committed or its shard is given up.

        A transaction that timed out may have happened, so a failed compare is settled by reading the heads.
        """
        while True:
            if guard != self._catalog.guard:
                guard = self._catalog.guard
                for step in heads:
                    if step.held and step.shard.plans_due(step.ready.at_us) != []:
                        self._placement.release(step.owned)
            heads = {step: move for step, move in heads.items() if step.held}
            if not heads:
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
                        step.shard.log.committed(move.head, outcome.revision, step.ready.at_us)
                    return
                outcome = await self._meta.transact(read=[*values, RETENTION])
                for step, move in list(heads.items()):
                    key = step.shard.log.key
                    if key in outcome.entries and outcome.entries[key].value == values[key]:
                        step.shard.log.committed(move.head, outcome.revision_of(key), step.ready.at_us)
                        del heads[step]
                    elif outcome.revision_of(key) != step.shard.log.revision:
                        self._placement.release(step.owned)
                stored_in = period.number
                period = self._period = _Period(policy_in(outcome).period, outcome.revision_of(RETENTION))
                if period.number != stored_in and any(step.ready.kind == "raw" for step in heads):
                    # No earlier attempt can commit any more.
                    heads = dict(await self._store(list(heads), period))
                await self._catalog.refresh()
            except UnavailableError as error:
                log.warning("cannot commit: %s", error)
                self._meters.metadata_failures.inc()
                await asyncio.sleep(_RETRY_US / SECOND_US)

    async def _insist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                return await attempt()
            except UnavailableError as error:
                log.warning("cannot store segments: %s", error)
                self._meters.segment_failures.inc()
                if isinstance(error, DiskFullError):
                    raise
                await asyncio.sleep(_RETRY_US / SECOND_US)
