"""What an owner shows the harm watch, and what it does when the watch cannot see.

The watch sees the batches that a shard has taken, and those that it holds back for want of room or of a
quorum. If it cannot see a shard for long, or cannot store a suspension, the shard's nodes get expired grants,
so they run control until it can. Time in which this server is cut off, and has no nodes, does not count.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import islice

from switchback.analysis.halting.signals import signals_of
from switchback.clock import SECOND_US
from switchback.errors import FormatError
from switchback.ledger.columns import runs_of
from switchback.ledger.fold import Fold, RunningTotals, add_total
from switchback.ledger.payload import unpack_payload
from switchback.ledger.shards import cluster_of
from switchback.schedule.versions import History, Suspension
from switchback.server.core import OwnerCore
from switchback.server.flow_control import MOST_BYTES
from switchback.server.halting.growth import ShardTotals, Watching, not_in
from switchback.server.halting.restarts import UNSETTLED_AFTER_S, are_too_long, read_unsettled_s
from switchback.server.ingest.limits import BUDGET_BYTES
from switchback.server.ingest.owned_shard import OwnedShard, Withheld
from switchback.server.ingest.senders import Sender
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
    unasked_s: int = 0
    unsettled_s: dict[int, int] = field(default_factory=dict)
    """By a watch's age: since one so old last asked."""
    streams: int = 0
    """How many were connected when there was last a quorum."""
    waiting: dict[Sender, _Waiting] = field(default_factory=dict)
    worked_us: int = 0
    frozen_us: int = 0
    """In which the ledger's time stood still, though all its nodes were heard."""


class Sight:
    def __init__(self, core: OwnerCore) -> None:
        self._core = core
        self._seen: defaultdict[OwnedShard, _Seen] = defaultdict(_Seen)
        self._failing: frozenset[str] = frozenset()
        self._unsettled_s: dict[int, int] | None = None
        """As the watch last told it, or else as it was stored when the first shard came here."""
        self._unstored: dict[str, tuple[Suspension, ...]] = {}
        core.owned.before_claim.append(self._prepare)

    async def _prepare(self, shard: OwnedShard) -> None:
        """What its last owner withheld must not come back in this one's first grants."""
        core = self._core
        if self._unsettled_s is None:
            now = core.time.now()
            self._unsettled_s = await read_unsettled_s(core.owned.meta, now.low_us if now else None)
        while are_too_long(self._unsettled_s) and not core.healthy:  # It lacks the catalog, or the time.
            await asyncio.sleep(_STARTING_S)
        if now := core.time.now():
            self._withhold(shard, self._seen[shard], _covering(self._watched(now.low_us), shard, now.low_us))

    async def run(self) -> None:
        while True:
            await asyncio.sleep(1)
            self.pass_second()

    def totals(self, watching: Watching) -> list[ShardTotals]:
        self._failing, found = watching.failing, []
        if watching.unsettled_s or watching.age_s >= BLIND_AFTER_S:  # Or it has yet to read the count.
            self._unsettled_s = watching.unsettled_s
        # A new watch does not know of those that the last has yet to hand over.
        self._unstored = (self._unstored if watching.age_s < BLIND_AFTER_S else {}) | watching.unstored
        for name, shard in self._core.shards.items():
            seen = self._seen[shard]
            if name not in watching.unseen:
                seen.unasked_s = 0
                seen.unsettled_s = {
                    age_s: s for age_s, s in seen.unsettled_s.items() if age_s > watching.age_s
                }
            if held := shard.held:
                totals, heard = dict(held.ledger.running_totals()), 0
                for sender, waiting in seen.waiting.items():
                    heard += bool(waiting.peeked and not waiting.unheard_s)
                    if sender.inbox and sender.inbox[0] is waiting.first:
                        for metric, total in waiting.totals.items():
                            add_total(totals, metric, *total)
                is_behind = len(shard.senders.waiting()) - heard > len(shard.senders.by_stream) / 2
                is_behind |= any(each.peeked and each.unheard_s for each in seen.waiting.values())
                worked_us, openings = held.ledger.state.worked_us + seen.frozen_us, held.ledger.openings()
                found.append(
                    ShardTotals(
                        name, shard.epoch, worked_us, totals, is_behind, openings, held.ledger.kinds()
                    )
                )
        return found

    def pass_second(self) -> None:
        core, now = self._core, self._core.time.now()
        if now is None or not (core.healthy or core.outwaits_quorum):
            return
        watched = self._watched(now.low_us)
        self._seen = defaultdict(_Seen, {shard: self._seen[shard] for shard in core.shards.values()})
        for shard, seen in self._seen.items():
            with shard.containing_faults():
                names = _covering(watched, shard, now.low_us)
                seen.unasked_s = seen.unasked_s + 1 if names else 0
                seen.unsettled_s = {
                    age_s: seen.unsettled_s.get(age_s, 0) + 1 for age_s in UNSETTLED_AFTER_S if names
                }
                self._listen(shard, seen, now.high_us, peeks=bool(names))
                self._withhold(shard, seen, names)

    def _watched(self, now_us: int) -> list[History]:
        running = (one for one in self._core.catalog.histories.values() if one.state(now_us) == "running")
        return [one for one in running if signals_of(one.experiment)]

    def _withhold(self, shard: OwnedShard, seen: _Seen, names: frozenset[str]) -> None:
        withheld = self._withheld(cluster_of(shard.name), seen, names)
        if withheld and withheld != shard.withheld:
            log.warning("withholding treatment on %s: %s", shard.name, withheld.why)
        shard.withhold(withheld)

    def _withheld(self, cluster: str, seen: _Seen, names: frozenset[str]) -> Withheld | None:
        if seen.unasked_s >= BLIND_AFTER_S:
            return Withheld(names, _NOT_ASKED)
        if names and (are_too_long(seen.unsettled_s) or are_too_long(self._unsettled_s or {})):
            return Withheld(names, _NOT_SETTLED)
        if names and any(each.unheard_s >= BLIND_AFTER_S for each in seen.waiting.values()):
            return Withheld(names, _NOT_HEARD)
        failing, history = names & self._failing, self._core.catalog.history
        suspended = {
            name
            for name in names
            if any(one.covers(cluster) for one in not_in(history(name), self._unstored))
        }
        if failing or suspended:
            return Withheld(failing | suspended, _NOT_STORED if suspended else _NOT_JUDGED)
        return None

    def _listen(self, shard: OwnedShard, seen: _Seen, now_us: int, peeks: bool) -> None:
        senders, before, seen.waiting = shard.senders, seen.waiting, {}
        for sender in senders.waiting():
            if sender.hello.courier or not (sender.inbox and self._may_hide_harm(shard, sender)):
                continue
            waiting = before.get(sender)
            if waiting is None or waiting.first is not sender.inbox[0]:
                waiting = _Waiting(sender.inbox[0])
            seen.waiting[sender] = waiting
            waiting.waited_s += 1
            waiting.unheard_s += 1
            is_held = senders.is_parked(sender) or not self._core.healthy
            if peeks and waiting.waited_s >= _PEEK_AFTER_S and is_held:
                _peek(sender, waiting, now_us)
                if shard.give_credit(sender, min(BUDGET_BYTES // len(senders.by_stream), MOST_BYTES)):
                    waiting.unheard_s = 0
        if shard.held:
            seen.streams = len(senders.by_stream) if self._core.healthy else seen.streams
            unheard_s = [each.unheard_s for each in seen.waiting.values()]
            all_heard = (
                0 in unheard_s and max(unheard_s) < _PEEK_AFTER_S and len(senders.by_stream) >= seen.streams
            )
            if all_heard and seen.worked_us == shard.state.worked_us:
                seen.frozen_us += SECOND_US
            seen.worked_us = shard.state.worked_us

    def _may_hide_harm(self, shard: OwnedShard, sender: Sender) -> bool:
        """A node that calls again in an outage has its lease, and can send nothing until that is over."""
        if isinstance(sender.inbox[0], Hello):
            return not self._core.healthy and bool(
                shard.held and shard.state.roster.active(sender.hello.stream)
            )
        return isinstance(sender.inbox[0], Send)


def _covering(histories: list[History], shard: OwnedShard, now_us: int) -> frozenset[str]:
    versions = (one.version_at(one.experiment.block_at(now_us)).experiment for one in histories)
    return frozenset(one.name for one in versions if cluster_of(shard.name) in one.weights)


def _peek(sender: Sender, waiting: _Waiting, now_us: int) -> None:
    for message in islice(sender.inbox, waiting.peeked, None):
        if isinstance(message, Send):
            with contextlib.suppress(FormatError):  # It is refused when its turn comes.
                batch = decode_batch(message.batch)
                for run in runs_of(batch, unpack_payload(batch), 0, now_us):
                    (fold := Fold([0], None)).add(run)
                    waiting.totals = fold.added_to(waiting.totals, ())
    waiting.peeked = len(sender.inbox)
