"""What an owner shows the harm watch, and what it does when the watch cannot see.

The watch sees the batches that a shard has taken, and those that it holds back for want of room or of a
quorum. If it cannot see a shard for long, or cannot store a suspension, the shard's nodes get expired grants,
so they run control until it can. Time in which this server is cut off, and has no nodes, does not count.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Container, Mapping, Set
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import FormatError
from switchback.ledger.columns import runs_of
from switchback.ledger.fold import Fold, RunningTotals, add_total
from switchback.ledger.payload import unpack_payload
from switchback.ledger.shards import cluster_of
from switchback.schedule.versions import ExperimentRecord, Suspension
from switchback.server.core import OwnerCore
from switchback.server.flow_control import MOST_BYTES
from switchback.server.ingest.limits import BUDGET_BYTES
from switchback.server.ingest.owned_shard import OwnedShard, Withheld
from switchback.server.ingest.senders import Sender
from switchback.server.watch.deltas import ShardTotals, Watching, not_in
from switchback.server.watch.reporters import Reporters, reporters_of, watermarks_us
from switchback.server.watch.restarts import UNSETTLED_AFTER_S, are_too_long, read_unsettled_s
from switchback.server.watch.rules.signals import signals_of
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Hello, Send

BLIND_AFTER_S = 45
"""Another server takes the watch over in less."""
_PEEK_AFTER_S = 2
_STARTING_S = 0.05
_NOT_ASKED = "the harm watch cannot reach its owner"
_NOT_HEARD = "its nodes' measurements cannot be taken in"
_NOT_JUDGED = "the harm watch has failed"
_NOT_SETTLED = "the harm watch keeps starting afresh"
_NOT_STORED = "a suspension for harm cannot be stored"

log = logging.getLogger(__name__)


@dataclass
class _Waiting:
    """A sender whose first message has not been taken."""

    first: object
    waited_s: int = 0
    unheard_s: int = 0
    peeked: int = 0
    totals: RunningTotals = field(default_factory=dict)
    """Of its first `peeked` messages."""


@dataclass
class _Seen:
    asked_s: dict[str, dict[int, int]] = field(default_factory=dict)
    """By experiment and by a watch's age, the `WatchHealth`'s second at which one so old last asked."""
    streams: int = 0
    """How many were connected when there was last a quorum."""
    waiting: dict[Sender, _Waiting] = field(default_factory=dict)
    peeked: dict[Sender, _Waiting] = field(default_factory=dict)
    """Those of `waiting` whose batches it has looked into. In an owner that is merely behind, none."""
    worked_us: int = 0
    frozen_us: int = 0
    """In which the ledger's time stood still, though all its nodes were heard."""
    watermarks_at_us: int = -1
    watermarks_us: tuple[int, int] = 0, 0
    reporters: Reporters = field(default_factory=Reporters)
    """As of the step at that time. Many watches ask between two steps."""


class _Block(NamedTuple):
    """The present one of an experiment. Nothing that the watch depends on changes within it."""

    record: ExperimentRecord
    from_us: int
    until_us: int
    watched: Container[str]
    """Its clusters, or none if it is not watched."""


def _block_at(record: ExperimentRecord, now_us: int) -> _Block:
    grid, block = record.experiment, record.experiment.block_at(now_us)
    in_force = record.version_at(block).experiment  # As the watch does.
    clusters = in_force.weights if record.state(now_us) == "running" and signals_of(in_force) else ()
    return _Block(record, grid.start_of(block), grid.start_of(block + 1), clusters)


class WatchHealth:
    def __init__(self, core: OwnerCore) -> None:
        self._core = core
        self._seen: defaultdict[OwnedShard, _Seen] = defaultdict(_Seen)
        self._second = 0
        """It stands still while this server is cut off."""
        self._failing: frozenset[str] = frozenset()
        self._unsettled_s: dict[str, dict[int, int]] = {}
        """By experiment, as its watch last told it, or else as it was stored when the first shard came."""
        self._has_read_unsettled = False
        self._blocks: dict[str, _Block] = {}
        self._unstored: dict[str, tuple[Suspension, ...]] = {}
        core.owned.before_claim.append(self._prepare)

    async def _prepare(self, shard: OwnedShard) -> None:
        """What its last owner withheld must not come back in this one's first grants."""
        core = self._core
        if not self._has_read_unsettled:
            now = core.time.now()
            stored = await read_unsettled_s(core.owned.meta, now.low_us if now else None)
            self._unsettled_s, self._has_read_unsettled = stored | self._unsettled_s, True
        # It may lack the catalog, or the time.
        while any(map(are_too_long, self._unsettled_s.values())) and not core.healthy:
            await asyncio.sleep(_STARTING_S)
        if now := core.time.now():
            self._withhold(shard, self._seen[shard], _covering(self._watched(now.low_us), shard))

    async def run(self) -> None:
        while True:
            while not self._core.shards:
                await self._core.briefed.wait()
            await asyncio.sleep(1)
            self.pass_second()

    def totals(self, watching: Watching) -> list[ShardTotals]:
        age_s_of, found = watching.age_s_of, []
        self._failing = watching.failing | {name for name in self._failing if age_s_of(name) is None}
        for name in self._core.catalog.records if watching.ages_s is None else watching.ages_s:
            unsettled_s = watching.unsettled_s_of(name)
            if unsettled_s or (age_s_of(name) or 0) >= BLIND_AFTER_S:  # Or it has yet to read the count.
                self._unsettled_s[name] = unsettled_s
        # A new watch does not know of those that the last has yet to hand over.
        kept = {name: its for name, its in self._unstored.items() if (age_s_of(name) or 0) < BLIND_AFTER_S}
        self._unstored = kept | watching.unstored
        records = filter(None, map(self._core.catalog.records.get, watching.ages_s or ()))
        wanted = [version.experiment.weights for record in records for version in record.versions]
        for name, shard in self._core.shards.items():
            seen, cluster = self._seen[shard], cluster_of(name)
            for experiment in seen.asked_s if watching.ages_s is None else watching.ages_s:
                asked_s, age_s = seen.asked_s.get(experiment), age_s_of(experiment)
                if asked_s and age_s is not None and name not in watching.unseen:
                    asked_s |= {least_s: self._second for least_s in asked_s if least_s <= age_s}
            if (held := shard.held) and (watching.wants_all or any(cluster in each for each in wanted)):
                totals, heard = dict(held.ledger.running_totals()), 0
                for sender, waiting in seen.peeked.items():
                    heard += not waiting.unheard_s
                    if sender.inbox and sender.inbox[0] is waiting.first:
                        for metric, total in waiting.totals.items():
                            add_total(totals, metric, *total)
                is_behind = shard.senders.count_waiting() - heard > len(shard.senders.by_stream) / 2
                is_behind |= heard < len(seen.peeked)
                worked_us, openings = held.ledger.state.worked_us + seen.frozen_us, held.ledger.openings()
                own = tuple(held.ledger.own_suspensions.values())
                if seen.watermarks_at_us != (state := held.ledger.state).at_us:
                    seen.watermarks_at_us, seen.watermarks_us = state.at_us, watermarks_us(state.roster)
                    seen.reporters = reporters_of(state)
                told = held.ledger.kinds(), own, seen.watermarks_us, None, seen.reporters
                answer = ShardTotals(name, shard.epoch, worked_us, totals, is_behind, openings, *told)
                found.append(replace(answer, held=held.held_totals()) if watching.wants_held else answer)
        return found

    def pass_second(self) -> None:
        core, now = self._core, self._core.time.now()
        if now is None or not (core.healthy or core.outwaits_quorum):
            return
        self._second += 1
        watched = self._watched(now.low_us)
        self._unsettled_s = {name: its for name, its in self._unsettled_s.items() if its and name in watched}
        self._seen = defaultdict(_Seen, {shard: self._seen[shard] for shard in core.shards.values()})
        for shard, seen in self._seen.items():
            with shard.containing_faults():
                names = _covering(watched, shard)
                if names != seen.asked_s.keys():
                    fresh_s = dict.fromkeys((0, *UNSETTLED_AFTER_S), self._second - 1)
                    seen.asked_s = {name: seen.asked_s.get(name) or fresh_s.copy() for name in names}
                self._listen(shard, seen, now.high_us, peeks=bool(names))
                self._withhold(shard, seen, names)

    def _watched(self, now_us: int) -> dict[str, Container[str]]:
        """The experiments that are watched, each with the clusters that it now has."""
        known, self._blocks = self._blocks, {}
        for name, record in self._core.catalog.records.items():
            block = known.get(name)
            is_current = block and block.record is record and block.from_us <= now_us < block.until_us
            self._blocks[name] = block if block and is_current else _block_at(record, now_us)
        return {name: block.watched for name, block in self._blocks.items() if block.watched}

    def _withhold(self, shard: OwnedShard, seen: _Seen, names: frozenset[str]) -> None:
        withheld = self._withheld(cluster_of(shard.name), seen, names)
        if withheld and withheld != shard.withheld:
            log.warning("withholding treatment on %s: %s", shard.name, withheld.why)
        shard.withhold(withheld)

    def _withheld(self, cluster: str, seen: _Seen, names: frozenset[str]) -> Withheld | None:
        def unasked(age_s: int, for_s: int) -> set[str]:
            return {name for name, asked_s in seen.asked_s.items() if self._second - asked_s[age_s] >= for_s}

        is_unheard = any(each.unheard_s >= BLIND_AFTER_S for each in seen.waiting.values())
        record = self._core.catalog.record_of
        suspended = {
            name
            for name in names.intersection(self._unstored)
            if any(one.covers(cluster) for one in not_in(record(name), self._unstored))
        }
        causes: list[tuple[str, Set[str]]] = [
            (_NOT_ASKED, unasked(0, BLIND_AFTER_S)),
            *((_NOT_SETTLED, unasked(*each)) for each in UNSETTLED_AFTER_S.items()),
            (_NOT_SETTLED, names & {name for name, its in self._unsettled_s.items() if are_too_long(its)}),
            (_NOT_HEARD, names if is_unheard else set()),
            (_NOT_STORED, suspended),
            (_NOT_JUDGED, names & self._failing),
        ]
        why = next((why for why, its in causes if its), None)
        return Withheld(frozenset(name for _, its in causes for name in its), why) if why else None

    def _listen(self, shard: OwnedShard, seen: _Seen, now_us: int, peeks: bool) -> None:
        senders, before, seen.waiting = shard.senders, seen.waiting, {}
        healthy, seen.peeked = self._core.healthy, {}
        for sender in senders.waiting():
            if sender.hello.is_forwarder or not (sender.inbox and _may_hide_harm(shard, sender, healthy)):
                continue
            waiting = before.get(sender)
            if waiting is None or waiting.first is not sender.inbox[0]:
                waiting = _Waiting(sender.inbox[0])
            seen.waiting[sender] = waiting
            waiting.waited_s += 1
            waiting.unheard_s += 1
            if peeks and waiting.waited_s >= _PEEK_AFTER_S and (senders.is_parked(sender) or not healthy):
                _peek(sender, waiting, now_us)
                if shard.give_credit(sender, min(BUDGET_BYTES // len(senders.by_stream), MOST_BYTES)):
                    waiting.unheard_s = 0
            if waiting.peeked:
                seen.peeked[sender] = waiting
        if shard.held:
            seen.streams = len(senders.by_stream) if healthy else seen.streams
            unheard_s = [each.unheard_s for each in seen.waiting.values()]
            all_heard = (
                0 in unheard_s and max(unheard_s) < _PEEK_AFTER_S and len(senders.by_stream) >= seen.streams
            )
            if all_heard and seen.worked_us == shard.state.worked_us:
                seen.frozen_us += SECOND_US
            seen.worked_us = shard.state.worked_us


def _may_hide_harm(shard: OwnedShard, sender: Sender, healthy: bool) -> bool:
    """A node that calls again in an outage has its lease, and can send nothing until that is over."""
    if isinstance(sender.inbox[0], Hello):
        return not healthy and bool(shard.held and shard.state.roster.active(sender.hello.stream))
    return isinstance(sender.inbox[0], Send)


def _covering(watched: Mapping[str, Container[str]], shard: OwnedShard) -> frozenset[str]:
    cluster = cluster_of(shard.name)
    return frozenset([name for name, clusters in watched.items() if cluster in clusters])


def _peek(sender: Sender, waiting: _Waiting, now_us: int) -> None:
    for message in islice(sender.inbox, waiting.peeked, None):
        if isinstance(message, Send):
            with contextlib.suppress(FormatError):  # It is refused when its turn comes.
                batch = decode_batch(message.batch)
                for run in runs_of(batch, unpack_payload(batch), 0, now_us):
                    (fold := Fold([0], None)).add(run)
                    waiting.totals = fold.added_to(waiting.totals, ())
    waiting.peeked = len(sender.inbox)
