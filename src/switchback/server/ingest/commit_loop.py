"""The write path. One cycle takes a step in every busy shard, stores the segments, moves the heads, answers.

All of a server's shards share one write to the disks and one transaction, so the cost of a commit does not
grow with the number of clusters. The transaction also checks that the catalog is the one that the steps
were made from: an experiment created meanwhile must have its first block opened before any measurement
that falls in it. And it checks that the segments are of the present era, which lets older packs expire.

A cycle that finds the disks full is dropped, and its shards are replayed. Until there is room again they take
only frozen steps, which hold no measurements and so go to the kept shelf, where room is left for them.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from itertools import islice
from typing import NamedTuple, TypeVar

import msgspec

from switchback.clock import SECOND_US, Clock
from switchback.errors import DiskFullError, UnavailableError
from switchback.log.chain import Draft, Head
from switchback.log.parts import put_whole
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata import audit_trail
from switchback.metadata.coalescer import SEATS
from switchback.metadata.store import MAX_OPERATIONS, MetaStore
from switchback.segments.store import Ref, SegmentKind, SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import FleetTime
from switchback.server.ingest import limits
from switchback.server.ingest.flow_control import Credit
from switchback.server.ingest.pace import cycle_us
from switchback.server.ingest.shard import Proposal
from switchback.server.meters import Meters
from switchback.server.placement.membership import Membership
from switchback.server.placement.placement import Placement

STEPS_US = 150_000
"""The budget shrinks to what this machine gets through in this time. Pings and heartbeats wait meanwhile."""
_LEAST_BUDGET_BYTES = 2 << 20
OUTAGE_US = 2 * SECOND_US
"""A cycle that takes longer was not working: its time counts towards nobody's silence."""
_RETRY_US = 100_000

T = TypeVar("T")
log = logging.getLogger(__name__)


class _Era(NamedTuple):
    number: int
    revision: int
    """Of the retention key that gave it."""


class Committer:
    def __init__(
        self,
        placement: Placement,
        membership: Membership,
        time: FleetTime,
        catalog: Catalog,
        meta: MetaStore,
        segments: SegmentStore,
        credit: Credit,
        meters: Meters,
        clock: Clock,
    ) -> None:
        self._meters = meters
        self.collect: Callable[[], None] = lambda: None
        """Reads what nodes have sent."""
        self._placement = placement
        self._membership = membership
        self._time = time
        self._catalog = catalog
        self._meta = meta
        self._segments = segments
        self._credit = credit
        self._clock = clock
        self._storing_since_us: int | None = None
        self._stored_us: int | None = None
        self._fitting_bytes = limits.BUDGET_BYTES
        self._era = _Era(0, 0)
        self._full = False
        self._may_seal = False
        """While they are full, the disks still have room on the kept shelf."""
        self._senders = 0
        """In the last cycle."""

    def can_store(self) -> bool:
        """A busy peer may be too slow to tell the time, and still take segments."""
        now_us, since_us = self._clock.monotonic_us(), self._storing_since_us
        has_stored = self._stored_us is not None and now_us - self._stored_us < OUTAGE_US
        stuck = since_us is not None and now_us - since_us >= OUTAGE_US
        return (has_stored or self._time.reaches_enough_peers) and not stuck

    async def run(self) -> None:
        last_us = self._clock.monotonic_us()
        while True:
            if self._full:
                self._full = not await self._has_room("raw")
                self._may_seal = await self._has_room("kept")
            began_us = self._clock.monotonic_us()
            backlog, began = False, self._time.now()
            if self._membership.fresh and self._placement.serving:
                worked_us, last_us = began_us - last_us, began_us
                if worked_us > OUTAGE_US:
                    worked_us = 0
                    for shard in self._placement.shards.values():
                        shard.resume()
                self.collect()
                backlog = await self._cycle(worked_us)
            length_us = cycle_us(self._senders, self._seal_due_in_us(began.high_us) if began else None)
            spent_us = self._clock.monotonic_us() - began_us
            await asyncio.sleep(0 if backlog else max(0, length_us - spent_us) / SECOND_US)

    def _seal_due_in_us(self, from_us: int) -> int | None:
        times_us = [
            shard.held[1].next_settled_us() for shard in self._placement.shards.values() if shard.held
        ]
        return min((time_us - from_us for time_us in times_us if time_us), default=None)

    async def _cycle(self, worked_us: int) -> bool:
        """Return whether work was left over."""
        shards = sorted(self._placement.shards.values(), key=lambda shard: shard.load_bytes_per_s)
        guard = self._catalog.guard
        proposals = []
        budget_bytes = whole_bytes = min(limits.BUDGET_BYTES, max(_LEAST_BUDGET_BYTES, self._fitting_bytes))
        backlog, unfinished, spent_us = False, False, 0
        for done, shard in enumerate(shards):
            now = self._time.now()
            assert now is not None
            share_bytes = max(1, budget_bytes // (len(shards) - done))
            began_us = self._clock.monotonic_us()
            proposal = None
            with self._placement.containing_faults(shard):
                if self._full:
                    proposal = shard.propose_frozen(self._may_seal)
                else:
                    proposal = shard.propose(now.high_us, worked_us, share_bytes)
            if proposal:
                spent_us += self._clock.monotonic_us() - began_us
                proposals.append(proposal)
                budget_bytes -= proposal.cost_bytes
                backlog |= shard.senders_waiting > 0
                unfinished |= proposal.unfinished
                await asyncio.sleep(0)
        if backlog:
            self._fitting_bytes = (whole_bytes - budget_bytes) * STEPS_US // max(1, spent_us)
        self._senders = sum(proposal.intake.senders for proposal in proposals)
        writes = [(proposal, proposal.draft) for proposal in proposals if proposal.draft]
        era, began_us = self._era, self._clock.monotonic_us()
        heads = iter(await self._store(writes, era))
        moves = []
        while chunk := dict(islice(heads, MAX_OPERATIONS - SEATS - 1)):
            moves.append(self._move_heads(chunk, guard, era))
        await asyncio.gather(*moves)
        if writes:
            intakes = [proposal.intake for proposal, _ in writes if proposal.shard.held]
            self._meters.committed(intakes, self._clock.monotonic_us() - began_us)
        for proposal in proposals:
            if proposal.shard.held:
                with self._placement.containing_faults(shard := proposal.shard):
                    shard.accept(proposal, self._credit, self._placement.welcome(shard.cluster))
        return backlog or unfinished

    async def _has_room(self, shelf: SegmentKind) -> bool:
        with suppress(UnavailableError):
            await self._segments.put(shelf, [])
            return True
        return False

    async def _store(self, writes: list[tuple[Proposal, Draft]], era: _Era) -> list[tuple[Proposal, Head]]:
        self._storing_since_us = self._clock.monotonic_us()
        shelf = writes[0][0].shelf if writes else "raw"
        raw, kept = await asyncio.gather(
            self._put(shelf, [draft.raw for _, draft in writes], era.number if shelf == "raw" else 0),
            self._put("kept", [draft.kept for _, draft in writes]),
        )
        self._storing_since_us = None
        if raw is None or kept is None:
            self._full = True
            for proposal, _ in writes:
                if proposal.intake.records:
                    self._placement.release(proposal.shard)
            return []
        if writes:
            self._stored_us = self._clock.monotonic_us()
        return [
            (p, p.log.next_head(draft, *refs)) for (p, draft), *refs in zip(writes, raw, kept, strict=True)
        ]

    async def _put(
        self, shelf: SegmentKind, groups: list[list[bytes]], era: int = 0
    ) -> list[list[Ref]] | None:
        """None if there is no room."""

        async def put(segments: Sequence[bytes]) -> list[Ref]:
            return await self._insist(lambda: self._segments.put(shelf, segments, era))

        try:
            refs = iter(await put_whole(put, [whole for group in groups for whole in group]))
        except DiskFullError:
            return None
        return [list(islice(refs, len(group))) for group in groups]

    async def _move_heads(self, heads: dict[Proposal, Head], guard: dict[str, int], era: _Era) -> None:
        """Return once each head is committed or its shard is given up.

        A transaction that timed out may have happened, so a failed compare is settled by reading the heads.
        """
        while True:
            if guard != self._catalog.guard:
                guard = self._catalog.guard
                for proposal in heads:
                    if proposal.shard.held and proposal.shard.plans_due(proposal.at_us) != []:
                        self._placement.release(proposal.shard)
            heads = {proposal: head for proposal, head in heads.items() if proposal.shard.held}
            if not heads:
                return
            values = {proposal.log.key: msgspec.msgpack.encode(head) for proposal, head in heads.items()}
            expect = {proposal.log.key: proposal.log.revision for proposal in heads}
            marks = [act for proposal in heads for act in proposal.acts]
            try:
                outcome = await self._membership.carpool.drive(
                    {**guard, RETENTION: era.revision, **expect}, values | audit_trail.puts("marks", marks)
                )
                if outcome.succeeded:
                    for proposal, head in heads.items():
                        proposal.log.committed(head, outcome.revision, proposal.at_us)
                    return
                outcome = await self._meta.transact(read=[*values, RETENTION])
                for proposal, head in list(heads.items()):
                    key = proposal.log.key
                    if key in outcome.entries and outcome.entries[key].value == values[key]:
                        proposal.log.committed(head, outcome.revision_of(key), proposal.at_us)
                        del heads[proposal]
                    elif outcome.revision_of(key) != proposal.log.revision:
                        self._placement.release(proposal.shard)
                stored_in = era.number
                era = self._era = _Era(policy_in(outcome).period, outcome.revision_of(RETENTION))
                if era.number != stored_in and any(proposal.shelf == "raw" for proposal in heads):
                    # No earlier attempt can commit any more.
                    heads = dict(await self._store([(p, p.draft) for p in heads if p.draft], era))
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
