"""A shard that this server owns: its ledger, its end of the log, and its nodes' connections."""

import asyncio
from collections.abc import Mapping
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

import msgspec

from switchback.clock import SECOND_US
from switchback.errors import NotFoundError, UnavailableError
from switchback.ledger.caches import CacheTrouble
from switchback.ledger.ledger import SETTLE_US, Ledger
from switchback.ledger.records import Mark, Open, Resume, Rewind, Step, Unlist, Upgrade
from switchback.ledger.roster import AWAY_US
from switchback.log.chain import Draft, LogWriter
from switchback.metadata.audit_trail import Act, marking
from switchback.metadata.store import MetaStore
from switchback.schedule.experiment import DEFAULT_MISSING_AFTER_US
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import SegmentKind, SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.ingest import limits
from switchback.server.ingest.archiver import Archiver
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.flow_control import Credit
from switchback.server.ingest.refolder import Refolder
from switchback.server.ingest.step import Intake
from switchback.server.placement.demand import Demand
from switchback.wire.limits import MAX_STREAMS
from switchback.wire.messages import Grant, Redirect, Refuse, Send, Welcome

TURN_BYTES = 96 << 10
"""Of work. Batches taken together share one answer, so an owner that falls behind gets cheaper to run."""
ROUND_STEPS = 10
"""Turns shrink so that every sender has one within this many steps. Left longer, it would call again."""
_UPKEEP_EVERY_US = 10 * SECOND_US
_LOAD_MEMORY_US = 10 * SECOND_US
_STOPPED = Refuse("unavailable", "the cluster's shard has a fault, which `switchback status` shows")


class StreamView(msgspec.Struct, frozen=True):
    stream: str
    node: str
    role: str
    connected: bool
    watermark_us: int
    silent_us: int
    marked: bool


class WaitingView(msgspec.Struct, frozen=True):
    experiment: str
    block: int
    end_us: int
    streams: list[str]
    """Whom it waits for. If nobody, it waits for new nodes to register, or for the block before it."""


class ShardView(msgspec.Struct, frozen=True):
    """The owner's present state. It has no metrics, and may run one commit ahead of the log."""

    cluster: str
    epoch: int
    streams: list[StreamView]
    waiting: list[WaitingView]


class Fault(NamedTuple):
    error: str
    at_us: int
    """On the monotonic clock."""


@dataclass(eq=False)
class Proposal:
    """A step that the ledger has taken and the log has not. Its nodes are answered only through `accept`."""

    shard: "Shard"
    log: LogWriter
    at_us: int
    draft: Draft | None
    """None if there was nothing to log, only duplicates to answer."""
    intake: Intake
    marks: int
    """How many of the shard's waiting marks it took."""
    cost_bytes: int
    acts: list[Act]
    """Who made its marks. They are recorded in the transaction that moves the head."""
    unfinished: bool
    """More blocks wait to be opened or sealed."""
    shelf: SegmentKind = "raw"
    """For the step and its checkpoint."""


class Shard:
    def __init__(self, cluster: str, catalog: Catalog, meta: MetaStore, segments: SegmentStore) -> None:
        self.cluster = cluster
        self.held: tuple[LogWriter, Ledger] | None = None
        """None while the shard is being claimed and replayed, and once it is given up."""
        self.epoch = 0
        self.fault: Fault | None = None
        """The latest."""
        self.stopped = False
        """It has not been replayed since that fault."""
        self.load_bytes_per_s = 0.0
        self.demand = Demand()
        self._catalog = catalog
        self._refolder = Refolder(cluster, meta, segments)
        self._archiver = Archiver(cluster, segments)
        self._connections: dict[str, Connection] = {}
        self._couriers: dict[Connection, None] = {}
        self._left_us: dict[str, int] = {}
        """When each stream's last connection ended, in worked time. Its grant is no later."""
        self._mail: dict[Connection, None] = {}
        self._parked: dict[Connection, None] = {}
        """Their next messages wait for the archive, or for older blocks to seal."""
        self._marks: list[tuple[Mark, asyncio.Future[None]]] = []
        self._resumed = True
        self._upkeep_worked_us = 0

    @property
    def senders_waiting(self) -> int:
        return len(self._mail)

    @property
    def connections(self) -> Mapping[str, Connection]:
        return self._connections

    def attach(self, connection: Connection) -> None:
        hello = connection.hello
        if self.stopped:
            return connection.finish(_STOPPED)
        if hello.courier:
            self._couriers[connection] = None
        else:
            if earlier := self._connections.get(hello.stream):
                earlier.refuse("unavailable", "the stream has connected again")
            self._connections[hello.stream] = connection
        connection.host = self
        self.has_mail(connection)
        if self.held:
            self._archiver.want_mark(self.held[1], hello.stream)

    def detach(self, connection: Connection) -> None:
        stream = connection.hello.stream
        if connection.hello.courier:
            del self._couriers[connection]
        else:
            del self._connections[stream]
            if self.held and self.held[1].state.roster.active(stream):
                self._left_us[stream] = self.held[1].state.worked_us
        self._mail.pop(connection, None)
        self._parked.pop(connection, None)
        self._archiver.forget(stream, connection)

    def has_mail(self, connection: Connection) -> None:
        self._mail[connection] = None

    def send_grant(self, connection: Connection) -> None:
        hello, grants = connection.hello, self._catalog.grants(self.cluster)
        if connection.welcomed and not hello.courier and grants is not None and self.held:
            state = self.held[1].state
            if state.roster.active(hello.stream):
                cache = state.caches.state_of(hello.node)
                connection.send(Grant(hello.stream, self._catalog.revision, grants, cache))

    def send_grants(self) -> None:
        for connection in list(self._connections.values()):
            self.send_grant(connection)

    def dismiss(self, why: Redirect | Refuse) -> None:
        for connection in [*self._connections.values(), *self._couriers]:
            connection.finish(why)

    def hold(self, log: LogWriter, ledger: Ledger) -> None:
        self.held, self.stopped = (log, ledger), False

    def fail(self, error: str, now_us: int) -> None:
        """The ledger may be half changed, so it is thrown away. The log has all that was answered."""
        self.fault, self.stopped = Fault(error, now_us), True
        self.give_up(_STOPPED)
        self._marks, self._resumed, self._upkeep_worked_us = [], True, 0

    def give_up(self, why: Redirect | Refuse) -> None:
        self.held = None
        self._refolder.stop()
        self._archiver.stop()
        self.dismiss(why)
        for _, done in self._marks:
            if not done.done():
                done.set_exception(
                    UnavailableError("The shard changed owners before the mark was confirmed.")
                )

    def resume(self) -> None:
        self._resumed = True

    async def mark(self, stream: str, gone: bool, by: str) -> None:
        """Return once the mark is committed."""
        if not self._ledger().state.roster.active(stream):
            raise NotFoundError(f"Stream {stream} is not on the roster of {self.cluster}.")
        done = asyncio.get_running_loop().create_future()
        self._marks.append((Mark(stream, gone, by), done))
        await done

    def view(self) -> ShardView:
        ledger = self._ledger()
        streams = [
            StreamView(
                stream=stream_id,
                node=stream.node,
                role=stream.role,
                connected=stream_id in self._connections,
                watermark_us=stream.watermark_us,
                silent_us=ledger.state.worked_us - stream.heard_worked_us,
                marked=stream.marked,
            )
            for stream_id, stream in ledger.state.roster.streams.items()
            if stream.ended_us is None
        ]
        waiting = [
            WaitingView(plan.experiment, plan.block, plan.end_us, who) for plan, who in ledger.waiting()
        ]
        return ShardView(self.cluster, self.epoch, streams, waiting)

    def cache_troubles(self) -> list[CacheTrouble]:
        state = self._ledger().state
        agents = {each.hello.node for each in self._connections.values() if each.hello.role == "agent"}
        return state.caches.troubles(self.cluster, agents, [t.plan for t in state.tallies], state.at_us)

    def plans_due(self, at_us: int) -> list[BlockPlan] | None:
        return self._catalog.plans(self.cluster, self._ledger().state.opened, at_us, limits.STEP_OPENS)

    def propose(self, at_us: int, worked_us: int, budget_bytes: int) -> Proposal | None:
        """Take one step, of about `budget_bytes` of work. `worked_us` is the time since the last call."""
        if self.held is None or (plans := self.plans_due(at_us)) is None:
            return None
        log, ledger = self.held
        state = ledger.state
        state_before = ledger.checkpoint() if log.wants_checkpoint else None
        # The time before a new owner's first step was not its own, and the old owner may have counted it.
        ledger.advance(at_us, state.worked_us + (0 if self._resumed else worked_us))
        intake = Intake(ledger, self._archiver)
        if state.format == 1:
            intake.apply(Upgrade())
        if state.heard_us > at_us + SETTLE_US:
            intake.apply(Rewind())
        for plan in plans:
            intake.apply(Open(plan))
        cost_bytes, marks, acts, must_log = 0, 0, list[Act](), state_before is not None
        # Nothing else may happen while a block that has begun is not open.
        if not (unfinished := len(plans) == limits.STEP_OPENS):
            if self._resumed:
                self._resumed = False
                intake.apply(Resume())
            if archived := self._archiver.stored(ledger):
                intake.apply(archived)
            cost_bytes = self._take_mail(intake, ledger, budget_bytes)
            marks, acts = len(self._marks), self._take_marks(intake, ledger)
            if state.worked_us - self._upkeep_worked_us >= _UPKEEP_EVERY_US:
                self._upkeep_worked_us = state.worked_us
                self._mark_gone(intake, ledger)
                must_log |= len(state.roster.silent_since(state.worked_us - _UPKEEP_EVERY_US)) > 0
            unfinished = self._seal(intake, ledger, log)
        self._note_load(ledger, cost_bytes, worked_us)
        draft = None
        if intake.records or must_log:
            step = Step(at_us, state.worked_us, intake.records)
            draft = log.draft(step, intake.merged_reports(), state_before)
        return (
            Proposal(self, log, at_us, draft, intake, marks, cost_bytes, acts, unfinished)
            if draft or cost_bytes or marks
            else None
        )

    def propose_frozen(self, may_log: bool) -> Proposal | None:
        """A step for full disks, in which the ledger's time stands still and no batch is taken.

        So nobody falls silent, and a block seals only if it was due already, or is marked. The first such
        step has a checkpoint, after which no raw pack is needed. Nodes on the roster still get their grants.
        """
        if self.held is None:
            return None
        log, ledger = self.held
        state, self._resumed = ledger.state, True
        needs_raw = log.head.tail is not None and not log.head.frozen
        state_before = ledger.checkpoint() if may_log and (needs_raw or log.wants_checkpoint) else None
        intake = Intake(ledger, self._archiver)
        self._mail, self._parked = {}, self._parked | self._mail
        for connection in list(self._parked):
            intake.greet_again(connection)
            if not connection.inbox:
                del self._parked[connection]
        marks, acts, unfinished = 0, list[Act](), False
        if may_log and log.head.tail and self.plans_due(state.at_us) == []:
            if state.format == 1:
                intake.apply(Upgrade())
            marks, acts = len(self._marks), self._take_marks(intake, ledger)
            unfinished = self._seal(intake, ledger, log)
        draft = None
        if intake.records or state_before:
            step = Step(state.at_us, state.worked_us, intake.records)
            draft = log.draft(step, intake.merged_reports(), state_before)
        return Proposal(self, log, state.at_us, draft, intake, marks, 0, acts, unfinished, "kept")

    def accept(self, proposal: Proposal, credit: Credit, welcome: Welcome) -> None:
        proposal.intake.answer(credit, welcome, self.send_grant)
        for _, done in self._marks[: proposal.marks]:
            if not done.done():
                done.set_result(None)
        del self._marks[: proposal.marks]

    def _ledger(self) -> Ledger:
        if self.held is None:
            raise UnavailableError(f"The shard of {self.cluster} is changing owners.")
        return self.held[1]

    def _note_load(self, ledger: Ledger, cost_bytes: int, worked_us: int) -> None:
        weight = min(1.0, worked_us / _LOAD_MEMORY_US)
        self.load_bytes_per_s += cost_bytes * SECOND_US / _LOAD_MEMORY_US - weight * self.load_bytes_per_s
        if self.demand.add(cost_bytes, worked_us):
            streams = ledger.state.roster.streams.items()
            self.demand.sample(
                {key: stream.watermark_us for key, stream in streams if stream.ended_us is None}
            )

    def _take_mail(self, intake: Intake, ledger: Ledger, budget_bytes: int) -> int:
        """A little from each sender in turn, so that one node's backlog cannot hold up its neighbours."""
        self._mail, self._parked = self._parked | self._mail, {}
        streams = ledger.state.roster.streams
        if len(streams) + len(self._mail) > MAX_STREAMS and ledger.state.roster.closed_in_order():
            intake.apply(Unlist())
        until_us = ledger.open_until_us(limits.OPEN_SUMMARIES)

        def take(connection: Connection) -> int | None:
            if isinstance(connection.inbox[0], Send):
                stream = streams.get(connection.hello.stream) if until_us else None
                too_far_ahead = until_us and stream and stream.watermark_us >= until_us
                if too_far_ahead or ledger.late_bytes >= limits.MOST_ANSWERS_BYTES:
                    return None
            return intake.take(connection)

        cost_bytes = 0
        turn_bytes = min(TURN_BYTES, 1 + ROUND_STEPS * budget_bytes // max(1, len(self._mail)))
        while self._mail and cost_bytes < budget_bytes:
            turn, self._mail = self._mail, {}
            later: dict[Connection, None] = {}
            for connection in turn:
                if cost_bytes >= budget_bytes:
                    self._mail[connection] = None
                    continue
                until_bytes = min(cost_bytes + turn_bytes, budget_bytes)
                while connection.inbox and cost_bytes < until_bytes and (work_bytes := take(connection)):
                    cost_bytes += work_bytes
                if connection.inbox:
                    (self._parked if cost_bytes < until_bytes else later)[connection] = None
            self._mail |= later
        return cost_bytes

    def _mark_gone(self, intake: Intake, ledger: Ledger) -> None:
        """A stream is gone once its last grant has run out, and no experiment would still wait for it."""
        state = ledger.state
        experiments = [
            version.experiment
            for history in self._catalog.histories.values()
            if history.end_us > state.at_us
            for version in history.versions
            if self.cluster in version.experiment.weights
        ]
        waits_us = [each.missing_after_us for each in experiments]
        waits_us += [tally.plan.missing_after_us for tally in state.tallies]
        lease_us = max((experiment.lease_us for experiment in experiments), default=0)
        self._left_us = {key: us for key, us in self._left_us.items() if state.roster.active(key)}
        silence_us = max(AWAY_US, lease_us, max(waits_us, default=DEFAULT_MISSING_AFTER_US))
        couriered = {connection.hello.stream for connection in self._couriers}
        for stream in state.roster.silent_since(state.worked_us - silence_us):
            granted = state.worked_us - self._left_us.get(stream, -lease_us) < lease_us
            if not (granted or stream in self._connections or stream in couriered):
                intake.apply(Mark(stream, gone=True, by=None))

    def _seal(self, intake: Intake, ledger: Ledger, log: LogWriter) -> bool:
        """Return whether the step had no room for more."""
        waiting = [*self._mail, *self._parked]
        roster = ledger.state.roster
        born_us = min(
            (c.born_us for c in waiting if not (c.welcomed or roster.active(c.hello.stream))), default=inf
        )
        due = (plan for plan in ledger.due({c.hello.stream for c in waiting}) if plan.end_us <= born_us)
        room_bytes, made = limits.STEP_SEAL_BYTES, 0
        for plan, withdrawal in self._refolder.ready(ledger, log.head, due):
            if withdrawal:
                intake.apply(withdrawal)
            room_bytes -= len(msgspec.msgpack.encode((withdrawal, intake.seal(plan))))
            if (made := made + 1) == limits.STEP_SEALS or room_bytes <= 0:
                return True
        return False

    def _take_marks(self, intake: Intake, ledger: Ledger) -> list[Act]:
        nodes: dict[tuple[str, bool], list[str]] = {}
        for mark, _ in self._marks:
            if ledger.state.roster.active(mark.stream):
                node = ledger.state.roster.streams[mark.stream].node
                nodes.setdefault((mark.by or "", mark.gone), []).append(node)
                intake.apply(mark)
                if mark.gone and (connection := self._connections.get(mark.stream)):
                    connection.refuse("unavailable", "the stream was marked gone, and must register again")
        return [
            marking(ledger.state.at_us, by, self.cluster, names, gone) for (by, gone), names in nodes.items()
        ]
