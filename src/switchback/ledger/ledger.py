"""One shard's ledger: records in, reports out.

The rules:

1. A stream's batches are taken in order, once. Its dedupe mark and its late answers are kept for ever,
   here or in the archive.
2. A measurement is counted, for each experiment, in the open block in which it finished. If that block is
   sealed, the measurement is late, and changes nothing.
3. `sealing` says when a block may seal.

`due` only proposes a seal. It happens when its record is applied, so a replay never decides anew. For the
same reason, a log keeps the rules of an older format until its `Upgrade` record: see `ledger.migration`.
"""

from collections.abc import Container, Iterable, Iterator
from copy import copy
from math import inf
from typing import Literal

import msgspec

from switchback.errors import FormatError
from switchback.ledger import appliers, calls, deaths, gaps, late_answers, packed_tallies, sealing, sources
from switchback.ledger.columns import Run, runs_of, shift_of
from switchback.ledger.dedupe import ArchivedAnswers, DedupeMark, answer_bytes
from switchback.ledger.fold import Kinds, RunningTotals
from switchback.ledger.merge import SealPart, merge
from switchback.ledger.old_batches import as_read_in
from switchback.ledger.payload import read_batch, unpack_payload
from switchback.ledger.records import (
    RESTORE,
    AnswersArchived,
    CloneCutOff,
    CloneHeard,
    Deliver,
    Dropped,
    Join,
    Leave,
    Lost,
    Mark,
    MarksArchived,
    Open,
    PartClosed,
    PartMerged,
    Record,
    Resume,
    Rewind,
    Sealed,
    Split,
    Step,
    TallyArchived,
    TallyPacked,
    TallyRecalled,
    Totalled,
    TotalsReported,
    Unlist,
    Upgrade,
    Withdraw,
)
from switchback.ledger.refold import withdraw
from switchback.ledger.rewind import rewind
from switchback.ledger.roster import RosterEntry
from switchback.ledger.seal import (
    LATEST_FORMAT,
    Format,
    Missing,
    MissingReason,
    Report,
    Seal,
    UnconfirmedSpan,
)
from switchback.ledger.state import State
from switchback.ledger.tally import Tally
from switchback.ledger.totals import add_minutes
from switchback.ledger.untallied import Untallied
from switchback.schedule.plan import BlockPlan
from switchback.spans import union
from switchback.wire.batch import Batch, OwnSuspension, checksum_of
from switchback.wire.frames import decode
from switchback.wire.vouch import Vouch

_TALLY_BYTES = 16
_state_decoder = msgspec.msgpack.Decoder(State)


class Ledger:
    def __init__(self, state: State, *, is_unlogged: bool = False) -> None:
        self.state = state
        self.late_bytes = sum(answer_bytes(answer) for answers in state.late.values() for answer in answers)
        self.last_read: dict[str, set[str]] = {}
        """For `status`: by experiment, the metrics that had a value in the last block that it closed.
        Those of the blocks that it has packed since are added."""
        self._visits_bytes = 0
        self.greeted: dict[str, int] = {}
        """How often each stream has registered since its last batch, or since the shard last resumed."""
        self.is_too_old: dict[str, bool] = {}
        """By stream that reads series, once it has sent a batch. For grants, and in no checkpoint."""
        self._is_unlogged = is_unlogged
        """Its log is empty or of the old rules, so nothing there says which format it has."""
        self._untallied = Untallied()
        self.own_suspensions: dict[str, OwnSuspension] = {}
        """By experiment, the latest that a stream has told of. For the harm watch, and in no checkpoint."""

    @classmethod
    def empty(cls, cluster: str) -> "Ledger":
        return cls(State(LATEST_FORMAT, cluster), is_unlogged=True)

    @classmethod
    def restore(cls, checkpoint: bytes) -> "Ledger":
        return cls(decode(_state_decoder, checkpoint, "checkpoint"))

    def upgrade_due(self, format: Format = LATEST_FORMAT) -> Upgrade | None:
        """What its next step must begin with, if its owner writes that format."""
        is_due = self._is_unlogged or self.state.format < format
        return Upgrade(max(format, self.state.format)) if is_due else None

    @property
    def work_bytes(self) -> int:
        """What its open blocks have cost it, in the bytes of batches that take as long. It only grows."""
        return self._visits_bytes + self._untallied.work_bytes

    def checkpoint(self) -> bytes:
        self.tallies()
        return msgspec.msgpack.encode(self.state)

    def replay(self, step: Step) -> list[Report]:
        self.advance(step.at_us, step.worked_us)
        return [report for record in step.records for report in self.apply(record)]

    def advance(self, at_us: int, worked_us: int) -> None:
        """Set the time of the records that follow. It has no other effect, so an idle step needs no log."""
        self.state.at_us = at_us
        self.state.worked_us = worked_us

    def apply(self, record: Record) -> list[Report]:
        match record:
            case Deliver():
                batch = read_batch(record.batch)
                return self.deliver(record, batch, unpack_payload(batch))
            case Sealed() | PartMerged() if self.state.is_split:
                self.state.parts.remove(self.part(record.experiment, record.block))
            case Sealed():
                return [self.seal(record.experiment, record.block)]
            case PartClosed():
                self.state.parts.append(self.close(record.experiment, record.block))
            case Dropped():
                self._drop(record)
            case Lost():
                for dropped in gaps.note_gap(self.state, record):
                    self._drop(dropped)
            case Split():
                self._narrow(record)
            case Open():
                self._open(record.plan)
            case Resume():
                sealing.note_resumed(self.state)
                self.greeted.clear()  # It was the outage that ended those tries.
            case Join():
                self._join(record)
            case Leave():
                self._leave(record)
            case Mark():
                self._mark(record)
            case CloneCutOff():
                self.state.roster.name_clone(record.stream, record.place, record.from_us, record.until_us)
            case CloneHeard():
                self.state.roster.hear_clone(record.stream, record.place, self.state.at_us)
            case Withdraw():
                withdraw(self.tally(record.experiment, record.block), record)
            case TallyPacked():
                self._pack(self.tally(record.experiment, record.block))
            case TallyArchived():
                packed_tallies.note_archived(self._open_tally(record.experiment, record.block), record)
            case TallyRecalled():
                packed_tallies.recall(self._open_tally(record.experiment, record.block), record)
            case Upgrade():
                self._upgrade(record)
            case Unlist():
                self._unlist()
            case Rewind():
                self._rewind()
            case MarksArchived():
                self._drop_marks(record)
            case AnswersArchived():
                self._drop_answers(record)
            case Totalled():
                add_minutes(self.state.totals, record.minutes)
                self.state.latest_us = max(self.state.latest_us, record.latest_us)
            case TotalsReported():
                self.state.totals = {}
        return []

    def deliver(self, record: Deliver, batch: Batch, planes: bytes) -> list[Report]:
        """`apply`, for a caller that has decoded the batch. It must be new, and its stream on the roster."""
        state = self.state
        if state.format < LATEST_FORMAT:
            batch = as_read_in(state.format, batch)
        stream = state.roster.streams[batch.stream]
        progress = state.progress[batch.stream]
        shift_us = shift_of(batch, record.shift_us)
        runs = runs_of(batch, planes, shift_us, state.at_us, record, stream.watermark_us)
        if batch.cache or batch.deaths or batch.suspensions:  # Those are held against every open block.
            self._visits_bytes += len(state.tallies) * _TALLY_BYTES
        if not record.is_forwarder:
            self._hear(stream)
            self.greeted.pop(batch.stream, None)
        if record.place:
            stream.place = record.place
        if batch.seq > progress.next_seq:
            progress.unbroken_from = batch.seq
            until_us = min(max([batch.watermark_us or state.at_us, *(r.last_us for r in runs)]), state.at_us)
            state.roster.add_gap(batch.stream, stream.watermark_us, until_us, "lost")
        for span in batch.dropped:
            from_us, to_us = (
                min(span.from_us + shift_us, state.at_us),
                min(span.to_us + shift_us, state.at_us),
            )
            count = (span.count or None) if span.node else span.count
            reason: MissingReason = "lost" if count is None else "dropped"
            state.roster.add_gap(batch.stream, from_us, max(to_us, from_us + 1), reason, count, span.node)
        deaths.take(state, batch, shift_us)
        for own in batch.suspensions:
            for tally in state.tallies:
                if tally.plan.experiment == own.experiment:
                    self.own_suspensions[own.experiment] = own
                    tally.own_suspensions += tally.plan.start_us <= own.from_us < tally.plan.end_us
        progress.next_seq, progress.checksum = batch.seq + 1, checksum_of(batch, record.batch)
        if (watermark_us := batch.watermark_us) is not None:
            if record.watermark_at_most_us is not None:
                watermark_us = record.watermark_at_most_us
            if watermark_us > state.at_us:
                watermark_us = state.at_us
            if watermark_us > stream.watermark_us:
                sealing.note_report(state, stream, watermark_us, record.held_back_us)
                stream.watermark_us = watermark_us
                if stream.role == "cache" and not (batch.cache and batch.cache.driver):
                    state.callbacks.stop_expecting(batch.stream)
        self._take_source_or_target(record, batch)
        self._untallied.add(runs, batch, state.tallies)
        late = state.restored_us is not None
        for run in runs:
            first_us = run.first_us
            late |= first_us < state.sealed.until_us
            if first_us < stream.born_us:
                stream.born_us = first_us
            if run.last_us > stream.latest_us:
                stream.latest_us = run.last_us
        stream.report = batch.cache.node if batch.cache else None
        self._take_node_report(record, batch, runs, shift_us)
        if stream.latest_us > state.latest_us:
            state.latest_us = stream.latest_us
        if stream.ended_us is not None and stream.ended_us < stream.latest_us:
            stream.ended_us = stream.latest_us
        return self._answer_late(batch, runs, shift_us) if late else []

    def due(self, queued: Container[str] = ()) -> Iterator[BlockPlan]:
        """The blocks that may seal now, in order. `queued` are streams with batches not yet applied."""
        return sealing.due(self.state, queued)

    def doubts(self, plan: BlockPlan) -> tuple[UnconfirmedSpan, ...]:
        """The spans of an open block in which a target or a callback was not confirmed on its arm."""
        state = self.state
        of_apps = state.measured_apps.unconfirmed(plan, state.roster.streams, is_split=state.is_split)
        spans = state.callbacks.unconfirmed(plan)
        return state.targets.doubts(plan, union(spans, of_apps), before_format_7=state.format < 7)

    def is_open(self, plan: BlockPlan) -> bool:
        return any(tally.plan == plan for tally in self.state.tallies)

    def tallies(self) -> list[Tally]:
        """Every open block's, with every measurement so far."""
        self._untallied.give_to_all(self.state.tallies)
        return self.state.tallies

    def tally(self, experiment: str, block: int) -> Tally:
        """An open block's, with every measurement so far that is not packed."""
        return self.updated(self._open_tally(experiment, block))

    def updated(self, tally: Tally) -> Tally:
        """The same, for a caller that has found it among the state's."""
        self._untallied.give_to(tally)
        return tally

    def update(self, tallies: Iterable[Tally]) -> None:
        """The same for many, of which few have new rows."""
        earliest_us = self._untallied.earliest_us()
        for tally in tallies:
            if tally.plan.end_us > earliest_us:
                self._untallied.give_to(tally)

    def _open_tally(self, experiment: str, block: int) -> Tally:
        for tally in self.state.tallies:
            if tally.plan.block == block and tally.plan.experiment == experiment:
                return tally
        raise KeyError(f"block {block} of {experiment} is not open")

    def _pack(self, tally: Tally) -> None:
        self.last_read.setdefault(tally.plan.experiment, set()).update(tally.read_metrics())
        packed_tallies.pack(tally)

    def running_totals(self) -> RunningTotals:
        """Of what this object has taken for open blocks, whatever the stamp. No checkpoint holds them."""
        return self._untallied.running_totals()

    def kinds(self) -> Kinds:
        return self._untallied.kinds()

    def openings(self) -> dict[int, RunningTotals]:
        """By start, the totals of the first moment of each experiment that has only just begun."""
        return self._untallied.openings(self.state.at_us)

    def seal(self, experiment: str, block: int) -> Seal:
        """`apply`, for a cluster's only shard, whose owner needs the seal in order to write its record."""
        return merge(self.state.cluster, self.state.at_us, [self.close(experiment, block)])

    def part(self, experiment: str, block: int) -> SealPart:
        for part in self.state.parts:
            if (part.plan.experiment, part.plan.block) == (experiment, block):
                return part
        raise KeyError(f"block {block} of {experiment} has no part here")

    def close(self, experiment: str, block: int) -> SealPart:
        """Whatever comes for the block after this is late."""
        state = self.state
        tally = self.tally(experiment, block)
        assert not (tally.packed or tally.archived), "a block is recalled before it closes"
        state.tallies.remove(tally)
        plan = tally.plan
        members, missing = state.roster.roll_call(plan)
        missing += self._uncertain_sources(plan)
        (gone, unlisted_gone), doubts = state.roster.gone_before(plan), self.doubts(plan)
        applied, self.last_read[experiment] = self._applied(tally), tally.read_metrics()
        causes, units = state.targets.causes_in(plan), sources.units_in(state, plan)
        names = sources.names_in(state, plan)
        appliers.note(tally, state.roster.streams.values())
        deaths.note_coverage(tally, state.roster.streams)
        self._forget_block(plan)
        state.sealed.add(experiment, block, plan.end_us - plan.start_us, plan.start_us, plan.end_us)
        self._forget()
        return SealPart(
            state.end, tally, members, missing, gone, doubts, {}, unlisted_gone, applied, causes, units, names
        ).abridged()

    def _drop(self, dropped: Dropped) -> None:
        state, name = self.state, (dropped.experiment, dropped.block)
        if any((part.plan.experiment, part.plan.block) == name for part in state.parts):
            return state.parts.remove(self.part(*name))
        tally = self.tally(*name)
        state.tallies.remove(tally)
        self._forget_block(tally.plan)
        self._forget()

    def _narrow(self, split: Split) -> None:
        """A stream that is off the roster may be an agent's, so the first shard keeps its mark too."""
        state, roster = self.state, self.state.roster
        state.start, state.end = split.start, split.end
        for key in list(state.progress):
            entry = roster.streams.get(key)
            roles = [entry.role] if entry else ["app", "agent"]
            if not any(state.holds(key, role) for role in roles):
                del state.progress[key]
                roster.streams.pop(key, None)
                self.late_bytes -= sum(map(answer_bytes, state.late.pop(key, ())))
        roster.gone = {key: gone for key, gone in roster.gone.items() if state.holds(key, gone.role)}
        state.callbacks.narrow(lambda key: state.holds(key, "app"))

    def _forget(self) -> None:
        state = self.state
        state.roster.forget_before(open_from_us := state.open_from_us)
        state.ports.forget_before(open_from_us)
        self.greeted = {key: times for key, times in self.greeted.items() if key in state.roster.streams}
        self.is_too_old = {key: is_so for key, is_so in self.is_too_old.items() if state.roster.active(key)}
        calls.forget_old(state)

    def _forget_block(self, plan: BlockPlan) -> None:
        self.state.forget_block(plan)

    def _upgrade(self, upgrade: Upgrade) -> None:
        if upgrade.format < self.state.format:
            raise FormatError(f"a log of format {self.state.format} cannot go back to {upgrade.format}")
        self.state.format, self._is_unlogged = upgrade.format, False

    def _rewind(self) -> None:
        rewind(self.state)

    def _uncertain_sources(self, plan: BlockPlan) -> list[Missing]:
        return sources.uncertain_in(self.state, plan)

    def _applied(self, tally: Tally) -> tuple[str, ...] | None:
        return appliers.applied(self.state, tally)

    def _take_source_or_target(self, record: Deliver, batch: Batch) -> None:
        state, stream = self.state, self.state.roster.streams[batch.stream]
        if stream.role == "source" and stream.ended_us is None:
            sources.claim(state, batch.stream)
        if (report := batch.cache) is not None and report.source:
            sources.take(state, batch.stream, report.source)
        elif report is not None:
            if record.clock_in_doubt:
                report = msgspec.structs.replace(report, vouches=_trusted(report.vouches, record), idle=())
            state.targets.take(stream.node, report, (tally.plan for tally in state.tallies), state.at_us)

    def _take_node_report(self, record: Deliver, batch: Batch, runs: list[Run], shift_us: int) -> None:
        state, stream = self.state, self.state.roster.streams[batch.stream]
        if (report := batch.cache) is None:
            return
        calls.name_if_forgotten(state, batch, runs, shift_us)
        calls.note(state, report, batch.stream, is_excluded=record.may_repeat)
        if serving := report.serving:
            serving = msgspec.structs.replace(serving, vouches=_trusted(serving.vouches, record))
            state.measured_apps.take(batch.stream, stream, serving, state.open_plans(), state.format)
        if own := report.driver:
            if shift_us and state.format > 5:
                own = msgspec.structs.replace(own, from_us=own.from_us + shift_us, to_us=own.to_us + shift_us)
            to_us = min(own.to_us, state.at_us, record.watermark_at_most_us or state.at_us)
            own = msgspec.structs.replace(own, to_us=to_us, vouches=_trusted(own.vouches, record))
            state.callbacks.take(batch.stream, stream.node, own, plans := state.open_plans())
            if own.finished or stream.ended_us is not None:  # From a copy of a spool, no Close follows.
                state.callbacks.end(batch.stream, plans, state.at_us, in_order=own.finished)

    def _open(self, plan: BlockPlan) -> None:
        state = self.state
        self._untallied.open(plan, state.at_us)
        tally = Tally(plan, state.held_until_worked_us, format=state.format)
        if plan.start_us <= state.latest_us:
            # Only a `create` that stalled past its own start gets here. The seal says what it could not see.
            tally.unscheduled = Missing(
                "", "", plan.start_us, min(state.latest_us + 1, plan.end_us), "unscheduled"
            )
        state.tallies.append(tally)
        state.opened[plan.experiment] = plan.block

    def _hear(self, stream: RosterEntry) -> None:
        state = self.state
        state.heard_us = state.at_us
        stream.heard_us, stream.heard_worked_us, stream.marked = state.at_us, state.worked_us, False

    def _join(self, join: Join) -> None:
        state = self.state
        mark = state.progress.setdefault(join.stream, copy(join.recalled) or DedupeMark())
        stream = state.roster.streams.setdefault(
            join.stream,
            RosterEntry(join.node, join.role, join.born_us, join.born_us, join.born_us, state.worked_us),
        )
        if join.is_forwarder:
            stream.ended_us = stream.born_us
            return
        mark.closed, stream.ended_us = False, None
        self._welcome(join)
        if join.stream in state.measured_apps.silent:
            state.measured_apps.retire(join.stream, state.open_plans(), state.at_us)
        if join.must_vouch:
            state.callbacks.expect(join.stream, join.node, join.born_us)
        self.greeted[join.stream] = self.greeted.get(join.stream, 0) + 1
        if not join.again:
            self._hear(stream)

    def _welcome(self, join: Join) -> None:
        state, mark = self.state, self.state.progress[join.stream]
        state.roster.welcome_back(join.stream, mark.gone_us)
        mark.gone_us = None
        if join.role == "agent":
            state.targets.enrol(join.node, state.roster.streams[join.stream].born_us)
        if join.role == "source":
            sources.claim(state, join.stream)
        else:
            sources.take_back(state, join.stream)

    def _release(self, stream_id: str) -> None:
        """The stream has ended."""
        sources.release(self.state, stream_id)
        self.state.callbacks.end(stream_id, self.state.open_plans(), self.state.at_us)

    def _leave(self, leave: Leave) -> None:
        state = self.state
        stream = state.roster.streams[leave.stream]
        sealing.note_report(state, stream, inf)
        lost_until_us = min(leave.lost_until_us or 0, state.at_us)
        state.roster.add_gap(leave.stream, stream.watermark_us, lost_until_us, "lost")
        stream.ended_us = max(stream.watermark_us, stream.latest_us, lost_until_us)
        self._release(leave.stream)
        state.callbacks.note_ended(leave.stream, state.open_plans(), state.at_us)
        state.progress[leave.stream].closed = True
        if not state.tallies:
            self._forget()

    def _mark(self, mark: Mark) -> None:
        state = self.state
        if (stream := state.roster.streams.get(mark.stream)) is None:
            state.measured_apps.retire(mark.stream, state.open_plans(), state.at_us)
            return state.callbacks.retire(mark.stream, state.open_plans(), state.at_us)
        stream.marked = True
        if mark.gone:
            if mark.holds:
                sealing.note_report(state, stream, inf)
            reason: Literal["operator", "silent"] = "silent" if mark.by is None else "operator"
            state.roster.add_gap(mark.stream, stream.watermark_us, state.at_us, reason)
            stream.ended_us = state.at_us
            if mark.by in (None, RESTORE):
                state.callbacks.note_silent(mark.stream, may_serve=mark.by is None and state.format > 5)
            if mark.by is None:
                apps = state.measured_apps
                apps.note_silent(mark.stream, state.roster.streams, state.open_plans(), state.at_us)
            self._release(mark.stream)
            if mark.by not in (None, RESTORE):
                state.callbacks.retire(stream.node, state.open_plans(), state.at_us)
            state.roster.list_as_gone(mark.stream, state.at_us)
            state.progress[mark.stream].gone_us = state.at_us
            if not state.tallies:
                self._forget()

    def _unlist(self) -> None:
        state = self.state
        for key in state.roster.closed_in_order():
            stream = state.roster.streams.pop(key)
            state.measured_apps.unlist(key, stream, state.open_plans())
            for tally in state.tallies:
                tally.unlisted += stream.lived_in(tally.plan)
                deaths.note_coverage(tally, {key: stream})
                appliers.note(tally, [stream])

    def _drop_marks(self, archived: MarksArchived) -> None:
        state = self.state
        state.archived_marks = archived.root
        for stream in archived.streams:
            del state.progress[stream]

    def _drop_answers(self, archived: AnswersArchived) -> None:
        state = self.state
        state.archived_answers = archived.page
        for stream, count in archived.counts.items():
            answers = state.late[stream]
            state.progress[stream].archived_answers = ArchivedAnswers(archived.page, answers[count - 1].seq)
            self.late_bytes -= sum(map(answer_bytes, answers[:count]))
            del answers[:count]
            if not answers:
                del state.late[stream]

    def _answer_late(self, batch: Batch, runs: list[Run], shift_us: int) -> list[Report]:
        if (found := late_answers.answer_to(self.state, batch, runs, shift_us)) is None:
            return []
        answer, notes = found
        self.state.late.setdefault(batch.stream, []).append(answer)
        self.late_bytes += answer_bytes(answer)
        return notes


def _trusted(vouches: tuple[Vouch, ...], record: Deliver) -> tuple[Vouch, ...]:
    return tuple(vouch for vouch in vouches if record.trusts_clock(vouch.experiment))
