"""A shard as a state machine with no sockets, stores or clock: messages and time go in, and a `Ready` comes
out.

A step changes the ledger at once. Its caller must begin the errands, store the draft, move the head, and only
then send the answers. If the commit fails, the shard is thrown away and replayed from its log.
"""

import logging
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from math import inf
from typing import Any

import msgspec

from switchback.clock import SECOND_US
from switchback.ledger import lost, rewind, sealing
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Mark, Open, Resume, Rewind, Split, Step, Unlist
from switchback.ledger.refold import everything
from switchback.ledger.seal import LATEST_FORMAT, Report, Seal
from switchback.ledger.sources import away_from_us, uncounted_from_us
from switchback.ledger.split import upper_half
from switchback.ledger.targets import CacheTrouble
from switchback.ledger.totals import HeldTotals, Minutes, add_minutes
from switchback.log.chain import Draft, LogWriter
from switchback.log.lanes import UNKNOWN_KEEPS_S, LateLanes, chapter_lane, step_lane
from switchback.metadata.audit_trail import Act, marking
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import Lane, SegmentKind
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.restore_state import history_begins
from switchback.server.feed_messages import AttachAgain
from switchback.server.flow_control import fair_share_bytes
from switchback.server.ingest import joint_sealing, limits, old_agents
from switchback.server.ingest.archiver import Archiver
from switchback.server.ingest.clones import Clones
from switchback.server.ingest.errands import Errand, ErrandList
from switchback.server.ingest.refolder import DoubtsOf, Refolder
from switchback.server.ingest.rollback import RollbackCheck
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.siblings import Siblings
from switchback.server.ingest.splitting import Splitting
from switchback.server.ingest.step import Answer, StepBuilder
from switchback.server.ingest.tally_archiver import TallyArchiver, is_far_behind, overdue
from switchback.server.ingest.turns import take_turns
from switchback.spans import union
from switchback.wire.limits import MAX_STREAMS
from switchback.wire.messages import Grant, Refuse, Send
from switchback.wire.vouch import CacheQuestion

_UPKEEP_EVERY_US = 10 * SECOND_US
_TRANSIT_US = 200_000
"""For a report to get here once it is cut."""
_PACK_EVERY_BYTES = 2 << 20
"""Of work, so that one long step cannot fill the memory with tallies."""
_MARKED_GONE = Refuse("unavailable", "the stream was marked gone, and must register again")

log = logging.getLogger(__name__)


@dataclass(eq=False, frozen=True)
class Ready:
    """A step that the ledger has taken and the log has not."""

    at_us: int
    draft: Draft | None
    """None if there is nothing to log, only duplicates to answer."""
    kind: SegmentKind
    """Which packs take the step and its checkpoint: "kept" while the disks are too full for measurements."""
    has_records: bool
    """If not, the ledger is still as the log has it."""
    answers: list[tuple[Sender, Answer]]
    marks: Sequence[bool]
    """For each operator's mark that it took, whether the stream was still on this shard's roster."""
    acts: list[Act]
    """Who made them. They are recorded in the transaction that moves the head."""
    reports: list[Report]
    delivered: int
    late: int
    """Measurements in new batches, and how many of those were late."""
    cost_bytes: int
    unfinished: bool
    """More messages wait to be taken, or more blocks to be opened or sealed."""
    errands: list[Errand[Any]]
    """To begin at once. When one has a result, the shard needs a step."""
    next_step_us: int | None
    """The fleet time at which a seal needs a step, whether or not any message comes."""


class Shard:
    def __init__(
        self,
        log: LogWriter,
        ledger: Ledger,
        senders: Senders,
        catalog: Catalog,
        clones: Clones | None = None,
        server_token: str = "",
    ) -> None:
        self.cluster = ledger.state.cluster
        self.log = log
        self.ledger = ledger
        self.blind_us: float = 0
        """So much of the latest silence may be the servers' fault, and makes no stream missing or gone."""
        self.most_format = LATEST_FORMAT
        self.home = ""
        """The region that is to keep its next step, if its cluster has one."""
        self._senders = senders
        self._catalog = catalog
        self._clones = clones or Clones()
        self._errands = ErrandList()
        self._refolder = Refolder(self._errands)
        self._archiver = Archiver(self._errands)
        self._tally_archiver = TallyArchiver(self._errands)
        self._siblings = Siblings(log, self._errands)
        self._rollback = RollbackCheck(ledger, self.log, catalog, self._errands, server_token)
        self._splitting = Splitting()
        self._ready_blocks: dict[str, int] = {}
        self._left_us = dict.fromkeys(ledger.state.roster.streams, ledger.state.worked_us)
        """When each stream's last connection ended, in worked time. The last owner's ended with it."""
        self._lane = Lane()
        self._late_lanes = LateLanes()
        self._resumed = True
        self._owner_worked_us = 0
        self._upkeep_worked_us = 0
        self._is_behind = False
        self._reported: tuple[int, Minutes] = ledger.state.at_us + 1, {}
        """The last step that passed totals on to the reports, which may not be committed yet, and those."""

    @property
    def _is_migrating(self) -> bool:
        """Its log so far is of an older format, which no later owner should have to replay."""
        head = self.log.head
        return bool(self.ledger.upgrade_due(self.most_format)) and (head.tail or head.checkpoint) is not None

    @property
    def _history_begins(self) -> int:
        return history_begins(self._catalog.restoration, self._catalog.rollback)

    def resume(self) -> None:
        """The time since the last step was an outage."""
        self._resumed = True

    def left(self, sender: Sender) -> None:
        state, stream = self.ledger.state, sender.hello.stream
        if not sender.hello.is_forwarder and state.roster.active(stream):
            self._left_us[stream] = state.worked_us
            sender.unreported_us = state.roster.streams[stream].watermark_us, state.at_us
        self._archiver.forget(stream, sender)

    def grant(self, sender: Sender, question: CacheQuestion | None, redial_us: int) -> Grant | None:
        hello, grants, state = sender.hello, self._catalog.grants(self.cluster), self.ledger.state
        if (
            sender.welcomed
            and not hello.is_forwarder
            and grants is not None
            and state.roster.active(hello.stream)
        ):
            cache, rounding = state.targets.state_of(hello.node), self._catalog.rounding(self.cluster)
            if state.format < 8:
                rounding = msgspec.structs.replace(rounding, reads_unrecorded_each=False)
            if self.ledger.is_too_old.get(hello.stream):
                grants = old_agents.without_series(grants)
            return Grant(
                hello.stream,
                self._catalog.revision,
                grants,
                cache,
                rounding,
                question if question and state.roster.streams[hello.stream].takes_questions else None,
                uncounted_from_us(state, hello.node, hello.stream),
                redial_us=redial_us,
                away_from_us=away_from_us(state, hello.stream),
                install_epoch=self._catalog.restoration.install_epoch,
                caller_keys=self._catalog.access.caller_keys(self.cluster)
                if hello.role in ("app", "cache")
                else (),
            )
        return None

    def advice(self) -> str | None:
        """For `status`."""
        senders, is_too_old = self._senders.by_stream, self.ledger.is_too_old
        names = {senders[key].hello.node for key, is_so in is_too_old.items() if is_so and key in senders}
        return old_agents.advice(self.cluster, names) if names else None

    def cache_troubles(self) -> list[CacheTrouble]:
        state = self.ledger.state
        agents = {each.hello.node for each in self._senders.agents()}
        return state.targets.troubles(self.cluster, agents, state.open_plans(), state.at_us)

    def held_totals(self) -> HeldTotals:
        state, minutes = self.ledger.state, Minutes()
        for some in self._reported[1], state.totals:
            add_minutes(minutes, some)
        running = (
            start_us for start_us, end_us in union(state.blocks_us()) if start_us <= state.at_us < end_us
        )
        return HeldTotals(minutes, self._reported[0], next(running, None))

    def lanes(self, draft: Draft) -> list[Lane]:
        """For each raw segment of the last step."""
        records, lane = self._catalog.records.values(), self._lane
        return [
            chapter_lane(self.cluster, records, lane.apart, self._unknown_keeps_s())
            if draft.in_chapter_lane(index)
            else lane
            for index in range(len(draft.raw))
        ]

    def _unknown_keeps_s(self) -> Iterable[int]:
        return UNKNOWN_KEEPS_S if self._catalog.lacks_experiment else ()

    def _keeps_late_rows(self, from_us: int) -> bool:
        state, records = self.ledger.state, self._catalog.records
        late_for = (
            records[name]
            for name, spans in state.sealed.spans.items()
            if name in records and any(from_us < span.end_us for span in spans)
        )
        return self._late_lanes.admit(self._lane, late_for, from_us, state.worked_us)

    def plans_due(self, at_us: int) -> list[BlockPlan] | None:
        return self._catalog.plans(self.cluster, self.ledger.state.opened, at_us, limits.STEP_OPENS)

    def may_commit(self, ready: Ready) -> bool:
        """Ask again if the catalog has changed since the step was taken."""
        knew_of_rollback = self.log.revisions_before == self._history_begins
        seals = any(isinstance(report, Seal) for report in ready.reports)
        return (knew_of_rollback or not seals) and self.plans_due(ready.at_us) == []

    def awaited_back(self) -> list[str]:
        """Its seals wait until one of these streams has returned."""
        return sorted(set(self._rollback.awaited(self.blind_us)))

    def step(self, at_us: int, worked_us: int, budget_bytes: int, marks: Sequence[Mark]) -> Ready | None:
        """Do about `budget_bytes` of work. `worked_us` is how long this process has worked, in all."""
        if (plans := self.plans_due(at_us)) is None:
            return None
        ledger, state = self.ledger, self.ledger.state
        unsealed = [*state.unsealed(), *plans]
        latest_us = max([at_us, *(plan.start_us for plan in unsealed)])
        rewinds = self.log.is_well_past(latest_us) or rewind.is_due(state, at_us)
        was_behind, self._is_behind = self._is_behind, rewinds and self._waits_for_time(at_us)
        if self._is_behind:
            if not was_behind:
                log.warning(
                    "the shard of %s waits, as this server's time is behind its seals", self.log.shard
                )
            self.resume()
            return None
        also_s = [*self._unknown_keeps_s(), *self._late_lanes.keeps_s(state.worked_us)]
        self._lane = step_lane(unsealed, self._catalog.records, at_us, also_s)
        is_set_back = self.log.set_back(latest_us, state.sealed)
        moves = self.log.leaves_lane(self._lane) or self.log.leaves_home(self.home)
        wants_checkpoint = is_set_back or self._is_migrating or self.log.wants_checkpoint or moves
        state_before = ledger.checkpoint() if wants_checkpoint else None
        # The time before a new owner's first step was not its own, and the old owner may have counted it.
        ledger.advance(at_us, state.worked_us + (0 if self._resumed else worked_us - self._owner_worked_us))
        self._owner_worked_us = worked_us
        step = self._new_step()
        step.keeps_late_rows, step.keeps_every_row = self._keeps_late_rows, self._catalog.lacks_experiment
        if upgrade := ledger.upgrade_due(self.most_format):
            step.apply(upgrade)
        if rewinds:
            step.apply(Rewind())
        for record in lost.records_due(state, self._catalog.with_gaps):
            step.apply(record)
        for plan in plans:
            step.apply(Open(plan))
        if len(plans) == limits.STEP_OPENS:  # Nothing else may happen while a block that has begun is shut.
            return self._ready(step, state_before, unfinished=True)
        if self._resumed:
            self._resumed = False
            step.apply(Resume())
        if archived := self._archiver.stored(ledger):
            step.apply(archived)
        if self._clones.has_news:
            lease_us = max((each.lease_us for each in self._experiments()), default=0)
            for cut_off in self._clones.records(state, lease_us):
                step.apply(cut_off)
        weights = self._senders.weigh()
        waiting = ((each.queued_bytes, each.weight) for each in self._senders.waiting())
        share_bytes = fair_share_bytes(waiting, budget_bytes)
        cost_bytes, has_passed_over = self._take_messages(step, budget_bytes, weights)
        self._hear_parked(step)
        step.add_totals()
        if step.totals:
            self._reported = at_us, step.totals
        self._splitting.note(step.values)
        (marked, acts), must_log = self._take_marks(step, marks), False
        if state.worked_us - self._upkeep_worked_us >= _UPKEEP_EVERY_US:
            self._upkeep_worked_us = state.worked_us
            self._mark_gone(step)
            must_log = len(state.roster.silent_since(state.worked_us - _UPKEEP_EVERY_US)) > 0
        unfinished = self._seal(step) or self._senders.pending > 0 or has_passed_over
        must_log |= self._ready_blocks != self.log.head.ready
        return self._ready(step, state_before, unfinished, marked, acts, cost_bytes, share_bytes, must_log)

    def _new_step(self) -> StepBuilder:
        step = StepBuilder(self.ledger, self._archiver, self._catalog.rounding(self.cluster))
        step.admits, step.sign = self._rollback.admits, self._rollback.sign
        return step

    def _waits_for_time(self, at_us: int) -> bool:
        """Whether a rewind to then would forget seals, though nobody has set time back through them.

        A server's clock has stood still, and rows for those blocks would be neither counted nor late.
        """
        state, records = self.ledger.state, self._catalog.records
        return any(
            (record := records.get(name)) and record.repeated_from_us is None
            for name in rewind.would_forget(state, at_us)
        )

    def split_step(self) -> Ready | None:
        """If the shard has outgrown a core: a step that gives half of its range to a new shard."""
        ledger, state = self.ledger, self.ledger.state
        if self._resumed or (at := self._splitting.where(state)) is None:
            return None
        log.info("splitting the shard of %s at %s", self.log.shard, at, extra={"cluster": self.cluster})
        for each in self._refolder, self._archiver, self._tally_archiver, self._siblings:
            each.stop()  # What they are reading and storing is of the whole range.
        self._splitting = Splitting()
        upper = upper_half(ledger, at)
        step = self._new_step()
        step.apply(Split(state.start, at))
        for sender in [*self._senders.by_stream.values(), *self._senders.forwarders]:
            if not state.holds(sender.hello.stream, sender.hello.role):
                step.send_away(sender, AttachAgain())
        return self._ready(step, None, unfinished=True, upper=upper)

    def frozen_step(self, may_log: bool, marks: Sequence[Mark]) -> Ready:
        """A step for full disks, in which the ledger's time stands still and no batch is taken.

        So nobody falls silent, and a block seals only if it was due already, or is marked. The first such
        step has a checkpoint, after which no raw pack is needed. Nodes on the roster still get their grants.
        """
        writer, ledger, self._resumed = self.log, self.ledger, True
        needs_raw = writer.head.tail is not None and not writer.head.frozen
        state_before = (
            ledger.checkpoint()
            if may_log and (needs_raw or self._is_migrating or writer.wants_checkpoint)
            else None
        )
        step = self._new_step()
        if state_before and (upgrade := ledger.upgrade_due(self.most_format)):
            step.apply(upgrade)
        self._senders.unpark()
        for sender in self._senders.in_turn():
            step.greet_again(sender)
            self._senders.park(sender, ledger.state.worked_us)
        if not (may_log and writer.head.tail and self.plans_due(ledger.state.at_us) == []):
            return self._ready(step, state_before, kind="kept")
        at_once = [msgspec.structs.replace(mark, holds=False) for mark in marks]  # No wait would ever end.
        marked, acts = self._take_marks(step, at_once)
        unfinished, must_log = self._seal(step), self._ready_blocks != writer.head.ready
        return self._ready(step, state_before, unfinished, marked, acts, must_log=must_log, kind="kept")

    def _ready(
        self,
        step: StepBuilder,
        state_before: bytes | None,
        unfinished: bool = False,
        marks: Sequence[bool] = (),
        acts: Sequence[Act] = (),
        cost_bytes: int = 0,
        share_bytes: int = 0,
        must_log: bool = False,
        kind: SegmentKind = "raw",
        upper: Ledger | None = None,
    ) -> Ready:
        state, draft, reports = self.ledger.state, None, step.merged_reports()
        if step.records or state_before or must_log or marks:
            logged = Step(state.at_us, state.worked_us, step.records)
            self.log.revisions_before = self._history_begins
            draft = self.log.draft(
                logged, reports, state_before, self._ready_blocks, state.parts, step.totals, upper
            )
        return Ready(
            at_us=state.at_us,
            draft=draft,
            kind=kind,
            has_records=bool(step.records),
            answers=step.answers(share_bytes),
            marks=marks,
            acts=list(acts),
            reports=reports,
            delivered=step.delivered,
            late=step.late,
            cost_bytes=cost_bytes,
            unfinished=unfinished,
            errands=self._errands.take(),
            next_step_us=sealing.next_step_us(state, _TRANSIT_US) if kind == "raw" else None,
        )

    def _take_messages(self, step: StepBuilder, budget_bytes: int, weights: float) -> tuple[int, bool]:
        """As `take_turns` does. Batches taken together share one answer."""
        ledger, senders = self.ledger, self._senders
        senders.unpark()
        streams = ledger.state.roster.streams
        if len(streams) + senders.pending > MAX_STREAMS and ledger.state.roster.closed_in_order():
            step.apply(Unlist())
        packed_at_bytes = ledger.work_bytes

        def take(sender: Sender) -> int | None:
            nonlocal packed_at_bytes
            if ledger.work_bytes - packed_at_bytes >= _PACK_EVERY_BYTES:
                packed_at_bytes = self._pack_tallies(step)
            waits_for_archive = (
                ledger.late_bytes >= limits.MOST_ANSWERS_BYTES
                or self._tally_archiver.packed_bytes >= limits.MOST_PACKED_BYTES
            )
            return None if waits_for_archive and isinstance(sender.inbox[0], Send) else step.take(sender)

        taken = take_turns(senders, weights, ledger.state, budget_bytes, take)
        if is_far_behind(ledger.state):  # Or else the next checkpoint would fill those blocks all at once.
            ledger.update(overdue(ledger.state))
        self._pack_tallies(step)
        return taken

    def _pack_tallies(self, step: StepBuilder) -> int:
        """Return the ledger's work so far."""
        for record in self._tally_archiver.records_due(self.ledger.state):
            step.apply(record)
        return self.ledger.work_bytes

    def _hear_parked(self, step: StepBuilder) -> None:
        """A stream is not silent while its batches are held back. The log says so, for later owners."""
        state = self.ledger.state
        for hello in (each.hello for each in self._senders.parked if not each.hello.is_forwarder):
            entry = state.roster.streams.get(hello.stream)
            if (
                entry
                and entry.ended_us is None
                and state.worked_us - entry.heard_worked_us >= sealing.AWAY_US
            ):
                step.apply(Join(hello.stream, entry.node, entry.role, entry.born_us))

    def _take_marks(self, step: StepBuilder, marks: Sequence[Mark]) -> tuple[list[bool], list[Act]]:
        state, marked = self.ledger.state, []
        nodes: dict[tuple[str, bool], list[str]] = {}
        for mark in marks:
            entry = state.roster.streams.get(mark.stream)
            marked.append(entry.ended_us is None if entry else mark.gone and state.can_retire(mark.stream))
            if marked[-1]:
                nodes.setdefault((mark.by or "", mark.gone), []).append(entry.node if entry else mark.stream)
                step.apply(mark)
                if mark.gone and (sender := self._senders.by_stream.get(mark.stream)):
                    step.send_away(sender, _MARKED_GONE)
        acts = [marking(state.at_us, by, self.cluster, names, gone) for (by, gone), names in nodes.items()]
        return marked, acts

    def _experiments(self) -> Iterator[Experiment]:
        """Every version that has this cluster, of those that some node may still follow."""
        at_us = self.ledger.state.at_us
        return (
            version.experiment
            for record in self._catalog.records.values()
            if record.end_us > at_us or record.may_lag(at_us)
            for version in record.versions
            if self.cluster in version.experiment.weights
        )

    def _mark_gone(self, step: StepBuilder) -> None:
        state = self.ledger.state
        self._clones.forget_ended(state)
        self._left_us = {key: us for key, us in self._left_us.items() if state.roster.active(key)}
        forwarded = {sender.hello.stream for sender in self._senders.forwarders}
        for stream in sealing.gone(state, self._experiments(), self._left_us, self.blind_us):
            if not (stream in self._senders.by_stream or stream in forwarded):
                step.apply(Mark(stream, gone=True, by=None))

    def _seal(self, step: StepBuilder) -> bool:
        """Seal the blocks that are due. Return whether the step had no room for more."""
        if self._rollback.holds_seals(self.blind_us):
            return False
        state = self.ledger.state
        waiting = self._senders.waiting() if state.by_end.has_ended(state.at_us) else []
        born_us = min(
            (s.born_us for s in waiting if not (s.welcomed or state.roster.active(s.hello.stream))),
            default=inf,
        )
        queued = {sender.hello.stream for sender in waiting}
        if not state.is_split:
            return _fills_step(self._close(step, sealing.due(state, queued, born_us, inf, self.blind_us)))
        for dropped in sealing.unscheduled(state, self._catalog.records):
            step.apply(dropped)
        due, siblings = (
            list(sealing.due(state, queued, born_us, limits.PARTS_AHEAD, self.blind_us)),
            self._siblings,
        )
        siblings.take_news()
        self._ready_blocks = joint_sealing.ready_in(state, due)
        for record in joint_sealing.parts_to_drop(state, siblings):
            step.apply(record)
        unfinished = _fills_step(self._seal_jointly(step, due))
        siblings.follow() if due or state.parts else siblings.stop()
        return unfinished

    def _seal_jointly(self, step: StepBuilder, due: list[BlockPlan]) -> Iterator[object]:
        for seal in joint_sealing.merged_seals(self.ledger.state, self._siblings):
            step.publish(seal)
            yield seal
        doubts = joint_sealing.closable(self.ledger, self._siblings, due)
        yield from self._close(step, doubts, doubts.__getitem__)

    def _close(
        self, step: StepBuilder, plans: Iterable[BlockPlan], doubts_of: DoubtsOf | None = None
    ) -> Iterator[object]:
        ready = self._refolder.ready(self.ledger, self.log.head, plans, doubts_of)
        for plan, doubted, recalled in self._tally_archiver.at_hand(self.ledger.state, ready):
            if recalled:
                step.apply(recalled)
            withdrawal = everything(self.ledger.tally(*plan.place)) if doubted == "everything" else doubted
            if withdrawal:
                step.apply(withdrawal)
            yield recalled, withdrawal, step.close(plan)


def _fills_step(made: Iterator[object]) -> bool:
    """Take seals and parts, which are made as they are asked for, until a step has no room for more."""
    room_bytes = limits.STEP_SEAL_BYTES
    for count, each in enumerate(made, 1):
        room_bytes -= len(msgspec.msgpack.encode(each))
        if count == limits.STEP_SEALS or room_bytes <= 0:
            return True
    return False
