"""How a batch becomes a seal: one step of a shard's log, and the answers that are owed once it commits.

A door hands each message of a stream to its shard. `Shard.step` opens the blocks that have begun, and then
gives those messages to a `StepBuilder`, in order:

1. Check. A batch that is malformed, out of line or rounded too much is refused. One that the log has already
   gets only its answer. Nothing after this asks whether a batch is new.
2. Admit. A new batch waits for a later step if this one cannot store or answer it.
3. Fold. It goes into the step as it came, and into the ledger. That moves its stream's watermark, and sums
   its rows for the open blocks (`ledger.fold`, `ledger.untallied`). Rows of a sealed block are late.
4. Seal. Once every stream has a watermark past a block's end, has ended or is missing (`ledger.sealing`), the
   block takes its sums and closes. The step records the seal's digest, and the seal goes into the chain
   of reports.
5. Commit. The step is stored, and the shard's head moves to it (`commit_loop`). Only then is anyone answered.

The ledger is changed before the commit, because the step must hold the seals that its batches complete. If
the commit fails, the ledger is thrown away, and a replay of the log comes to the same seals.
"""

from collections import Counter
from collections.abc import Callable
from functools import cached_property
from itertools import chain
from math import inf
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from switchback.errors import FormatError
from switchback.ledger.calls import is_repeat, may_repeat
from switchback.ledger.columns import runs_of, shift_of
from switchback.ledger.dedupe import DedupeMark, answer_bytes
from switchback.ledger.ledger import Ledger
from switchback.ledger.merge import SealPart
from switchback.ledger.payload import read_batch, unpack_payload
from switchback.ledger.records import (
    CloneHeard,
    Deliver,
    Join,
    Leave,
    PartClosed,
    Record,
    Sealed,
    Totalled,
    TotalsReported,
)
from switchback.ledger.seal import LateNote, Report, Seal
from switchback.ledger.sources import check_owner
from switchback.ledger.totals import Minutes, Outside, are_due
from switchback.schedule.plan import BlockPlan
from switchback.server.feed_messages import AttachAgain
from switchback.server.fleet_time.checks import APART_US, HOLD_US
from switchback.server.flow_control import window_bytes
from switchback.server.ingest import limits, old_agents
from switchback.server.ingest.archiver import NO_ANSWERS, Archiver, OldAnswers
from switchback.server.ingest.senders import Sender
from switchback.server.ingest.splitting import TRAFFIC_SPAN_US
from switchback.wire.batch import Batch, checksum_of
from switchback.wire.limits import MAX_STREAMS
from switchback.wire.messages import Ack, Close, Closed, Hello, LateAnswer, Refuse, Send
from switchback.wire.packing import is_allowed, without_rows
from switchback.wire.rounding import Rounding

_MESSAGE_COST_BYTES = 2048
_COLUMN_COST_BYTES = 4096
"""A batch with many small groups costs far more to fold than its size suggests."""
_FREE_GROUPS = 4
_NOTE_COST_BYTES = 1024
_FIRST_US = attrgetter("first_us")
_TRIES = 3
"""So many Hellos with no batch are signs of life, since a call or an adopter can fail by chance."""


class Answer(msgspec.Struct, frozen=True, gc=False):
    """What a step owes one sender, in the order of sending. A grant follows a welcome's Ack."""

    welcome: bool
    ack: Ack | None
    batches: int
    """How many of the sender's the Ack answers."""
    last: Closed | Refuse | AttachAgain | None


class _New(msgspec.Struct, gc=False):
    batch: Batch
    planes: bytes
    first_us: float


class _PendingAnswer(msgspec.Struct, gc=False):
    from_seq: int | None = None
    """The first batch whose late answer, if it has one, must be sent."""
    old: OldAnswers = NO_ANSWERS
    mark: DedupeMark = msgspec.field(default_factory=DedupeMark)
    answered_bytes: int = 0
    late_bytes: int = 0
    welcome: bool = False
    batches: int = 0
    last: Closed | Refuse | AttachAgain | None = None


class StepBuilder:
    def __init__(self, ledger: Ledger, archiver: Archiver, rounding: Rounding) -> None:
        self.records: list[Record] = []
        self.reports: list[Report] = []
        self.delivered = self.late = 0
        """Measurements in new batches, and how many of those were late."""
        self.values: Counter[int] = Counter()
        """In new batches, by the span of time in which each was cut."""
        self.totals: Minutes = {}
        """For the reports."""
        self.keeps_late_rows: Callable[[int], bool] = lambda from_us: True
        """Whether the step will be kept for as long as late rows from that time on must be."""
        self.keeps_every_row = False
        """Also those that are outside every block that is known."""
        self.admits: Callable[[Hello, int], bool] = lambda hello, next_seq: True
        """Whether to take a Hello now, given the first batch of its stream that the log lacks."""
        self.sign: Callable[[Hello, int], bytes] = lambda hello, next_seq: b""
        """An Ack, so that its node can show a rollback with it."""
        self._outside: Outside | None = None
        self._ledger = ledger
        self._archiver = archiver
        self._rounding = rounding
        self._owed: dict[Sender, _PendingAnswer] = {}

    def apply(self, record: Record) -> None:
        self.records.append(record)
        self.reports += self._ledger.apply(record)

    def publish(self, merged: Seal) -> None:
        self.apply(Sealed(merged.plan.experiment, merged.plan.block, merged.digest()))
        self.reports.append(merged)

    def close(self, plan: BlockPlan) -> Seal | SealPart:
        """A cluster's only shard seals the block. One of several makes its part."""
        if self._ledger.state.is_split:
            self.apply(PartClosed(plan.experiment, plan.block))
            return self._ledger.state.parts[-1]
        seal = self._ledger.seal(plan.experiment, plan.block)
        self.records.append(Sealed(plan.experiment, plan.block, seal.digest()))
        self.reports.append(seal)
        return seal

    def take(self, sender: Sender) -> int | None:
        """Apply the sender's next message, and return the work that it was, in bytes.

        None if the message stays where it is, since it needs the archive or another lane, its Ack is full,
        or it is early.
        """
        owed = self._owed.get(sender) or self._owed.setdefault(sender, _PendingAnswer())
        message, work_bytes, before_bytes = sender.inbox[0], 0, self._ledger.work_bytes
        if owed.late_bytes >= limits.TURN_ANSWERS_BYTES or self._is_early(sender):
            return None
        if not self._ledger.state.holds(sender.hello.stream, sender.hello.role):
            self.send_away(sender, AttachAgain())
        if owed.last is None:
            if (mark := self._archiver.recall_mark(self._ledger, sender.hello.stream)) is None:
                return None
            owed.mark = mark
            if isinstance(message, Send):
                if (delivered_bytes := self._deliver(sender, message, owed)) is None:
                    return None
                work_bytes = delivered_bytes
                owed.batches += owed.last is None
            elif isinstance(message, Close):
                self._close(sender, message, owed)
            elif not self._greet(sender, message, owed):
                return None
        sender.take()
        return _MESSAGE_COST_BYTES + work_bytes + self._ledger.work_bytes - before_bytes

    def _is_early(self, sender: Sender) -> bool:
        """Whether its door had the next batch at a time that this owner has not reached.

        This machine's clock has then stood still, and until that is made up, rows would be dated too soon.
        """
        message, state = sender.inbox[0], self._ledger.state
        came_us = (message.watermark_at_most_us or 0) if isinstance(message, Send) else 0
        return came_us > state.at_us + APART_US and sender.held_back_us(state.worked_us) < HOLD_US

    def greet_again(self, sender: Sender) -> None:
        """Take the next message only if it is a Hello that needs no record: its stream is on the roster."""
        hello, state = sender.inbox[0], self._ledger.state
        if isinstance(hello, Hello) and not hello.is_forwarder and state.roster.active(hello.stream):
            owed = _PendingAnswer(mark=state.progress[hello.stream], welcome=True)
            if self._answer_hello(sender, owed, hello):
                self._owed[sender] = owed
                sender.take()

    def send_away(self, sender: Sender, why: Refuse | AttachAgain) -> None:
        owed = self._owed.setdefault(sender, _PendingAnswer())
        owed.last = owed.last or why

    def merged_reports(self) -> list[Report]:
        """With one late note for each block and stream, however many batches were late."""
        notes: dict[tuple[str, int, str], LateNote] = {}
        reports: list[Report] = []
        for report in self.reports:
            if isinstance(report, LateNote):
                key = report.experiment, report.block, report.stream
                earlier = notes[key].count if key in notes else 0
                notes[key] = msgspec.structs.replace(report, count=earlier + report.count)
            else:
                reports.append(report)
        return [*reports, *notes.values()]

    def answers(self, share_bytes: int) -> list[tuple[Sender, Answer]]:
        answers = []
        for sender, owed in self._owed.items():
            ack = None
            if owed.from_seq is not None:
                credit_bytes = window_bytes(owed.answered_bytes, share_bytes, sender.weight)
                ack = self._ack(sender.hello.stream, owed, owed.from_seq, credit_bytes)
                ack = replace(ack, signature=self.sign(sender.hello, ack.next_seq))
            answers.append((sender, Answer(owed.welcome, ack, owed.batches, owed.last)))
        return answers

    def _ack(self, stream: str, owed: _PendingAnswer, from_seq: int, credit_bytes: int) -> Ack:
        """With too many late answers, it stops short of them, and the sender must call again for the rest."""
        state = self._ledger.state
        mark = state.progress.get(stream, owed.mark)
        if not owed.old.answers and stream not in state.late:
            return Ack(mark.next_seq, credit_bytes, (), mark.checksum, mark.unbroken_from)
        late: list[LateAnswer] = []
        room_bytes, complete = limits.ACK_ANSWERS_BYTES, owed.old.complete
        for answer in chain(owed.old.answers, state.late.get(stream, ()) if complete else ()):
            if answer.seq >= from_seq:
                if room_bytes <= 0:
                    complete = False
                    break
                late.append(answer)
                room_bytes -= answer_bytes(answer)
        if complete:
            return Ack(mark.next_seq, credit_bytes, tuple(late), mark.checksum, mark.unbroken_from)
        owed.last = Refuse("unavailable", "call again for the rest of the late answers")
        return Ack(late[-1].seq + 1, credit_bytes, tuple(late), None, mark.unbroken_from)

    def _owe_answers(self, sender: Sender, owed: _PendingAnswer, from_seq: int) -> bool:
        """False until the archive has given those that it holds."""
        if owed.from_seq is None or from_seq < owed.from_seq:
            old = self._archiver.recall_answers(sender, sender.hello.stream, owed.mark, from_seq)
            if old is None:
                return False
            owed.from_seq, owed.old = from_seq, old
        return True

    def _answer_hello(self, sender: Sender, owed: _PendingAnswer, hello: Hello) -> bool:
        """False if it must wait."""
        may_come = self.admits(hello, owed.mark.next_seq)
        return may_come and self._owe_answers(sender, owed, hello.unanswered_seq)

    def _greet(self, sender: Sender, hello: Hello, owed: _PendingAnswer) -> bool:
        """A closed stream stays off the roster, unless it turns out to have more to say."""
        if not self._answer_hello(sender, owed, hello):
            return False
        entry = self._ledger.state.roster.streams.get(hello.stream)
        if entry and hello.place in entry.cut_off_places:
            self.apply(CloneHeard(hello.stream, hello.place))
        owed.welcome = hello.is_forwarder or owed.mark.closed or self._join(sender, owed)
        if not owed.welcome:
            owed.from_seq = None
        return True

    def _close(self, sender: Sender, close: Close, owed: _PendingAnswer) -> None:
        seq, mark = close.next_seq, owed.mark
        if seq is not None and (seq < mark.next_seq or _follows_another(seq, close.follows, mark)):
            owed.last = Refuse("forked", "another process has continued the stream")
        elif not mark.closed and self._enrol(sender, owed):
            self.apply(Leave(sender.hello.stream, close.lost_until_us))
        owed.last = owed.last or Closed()

    def _enrol(self, sender: Sender, owed: _PendingAnswer) -> bool:
        roster, hello = self._ledger.state.roster, sender.hello
        listed = hello.stream in roster.streams if hello.is_forwarder else roster.active(hello.stream)
        return listed or self._join(sender, owed)

    def _join(self, sender: Sender, owed: _PendingAnswer) -> bool:
        hello, state = sender.hello, self._ledger.state
        if len(state.roster.streams) >= MAX_STREAMS and hello.stream not in state.roster.streams:
            owed.last = Refuse("limit", f"a shard of {hello.cluster} has {MAX_STREAMS} streams, the limit")
            return False
        recalled = None if hello.stream in state.progress or owed.mark == DedupeMark() else owed.mark
        born_us = min(sender.born_us, state.at_us)
        again = self._ledger.greeted.get(hello.stream, 0) >= _TRIES and state.roster.active(hello.stream)
        must_vouch = hello.role == "cache" and not (hello.is_forwarder or owed.mark.next_seq)
        self.apply(
            Join(
                hello.stream, hello.node, hello.role, born_us, hello.is_forwarder, recalled, again, must_vouch
            )
        )
        return True

    def _deliver(self, sender: Sender, send: Send, owed: _PendingAnswer) -> int | None:
        """Return the work that it was, or None if the batch must wait."""
        found = self._check(sender.hello, send, owed.mark)
        if isinstance(found, _New):
            if not self._admit(sender, send, found, owed):
                return None
            notes = self._fold(sender, send, found, owed) if self._enrol(sender, owed) else 0
            return _cost_bytes(send, found.batch) + len(found.planes) + notes * _NOTE_COST_BYTES
        if isinstance(found, Batch):
            return _cost_bytes(send, found) if self._owe_answer(sender, send, found, owed) else None
        owed.last = found
        return len(send.batch)

    def _check(self, hello: Hello, send: Send, mark: DedupeMark) -> _New | Batch | Refuse:
        """A bare batch is one that the log has already. This changes nothing."""
        state, seq = self._ledger.state, mark.next_seq
        try:
            batch = read_batch(send.batch)
            seq = batch.seq
            if batch.stream != hello.stream:
                raise FormatError("the batch is of another stream")
            if seq < mark.next_seq:
                return batch
            if hello.role == "source":
                check_owner(state, hello.node, batch)
            planes = unpack_payload(batch)
        except FormatError as error:
            return Refuse("bad_batch", str(error), seq)
        if refusal := _out_of_line(hello, send, seq, mark):
            return refusal
        if not is_allowed(batch, self._rounding, state.at_us):
            return Refuse("unavailable", f"batch {seq} is rounded more than an experiment now allows")
        return _New(batch, planes, _first_us(batch, send.shift_us))

    def _admit(self, sender: Sender, send: Send, new: _New, owed: _PendingAnswer) -> bool:
        """Whether this step takes a new batch. If so, it owes the answer."""
        if new.first_us < self._ledger.state.sealed.until_us and not self.keeps_late_rows(int(new.first_us)):
            return False
        return self._owe_answer(sender, send, new.batch, owed)

    def _owe_answer(self, sender: Sender, send: Send, batch: Batch, owed: _PendingAnswer) -> bool:
        if not self._owe_answers(sender, owed, batch.seq):
            return False
        owed.answered_bytes += len(send.batch)
        return True

    def _note_old_agent(self, sender: Sender, send: Send, batch: Batch) -> None:
        if old_agents.reads_series(sender.hello, batch) and batch.stream not in self._ledger.is_too_old:
            is_too_old = self._ledger.is_too_old[batch.stream] = old_agents.is_too_old(send.batch)
            sender.wants_grant |= is_too_old

    def _meter(self, sender: Sender, send: Send, batch: Batch) -> None:
        """Call it before the ledger has the batch."""
        state, count, watermark_us = self._ledger.state, batch.count, batch.watermark_us
        span_us = min(watermark_us or 0, state.at_us) - state.roster.streams[batch.stream].watermark_us
        sender.groups = batch.groups
        sender.meter.add(batch, count, len(send.batch), span_us if span_us > 0 else 0)
        self.delivered += count
        if watermark_us is not None:
            for group in batch.groups:
                self.values[watermark_us // TRAFFIC_SPAN_US] += group.count * (1 + len(group.metrics))

    def _fold(self, sender: Sender, send: Send, new: _New, owed: _PendingAnswer) -> int:
        """Give the batch to the ledger and the log. Return for how many blocks it was late."""
        batch, planes, state = new.batch, new.planes, self._ledger.state
        if batch.cache:
            self._note_old_agent(sender, send, batch)
        self._meter(sender, send, batch)
        held_back_us = sender.held_back_us(state.worked_us)
        record = Deliver(
            send.batch,
            send.shift_us,
            send.after_gap,
            sender.hello.is_forwarder,
            send.clock_in_doubt,
            held_back_us,
        )
        if sender.hello.place != state.roster.streams[batch.stream].place:
            record = replace(record, place=sender.hello.place)
        if send.only_for:
            record = replace(record, only_for=send.only_for)
        if (most_us := send.watermark_at_most_us) is not None and most_us < (batch.watermark_us or 0):
            record = replace(record, watermark_at_most_us=most_us)
        if (batch.cache and is_repeat(state, batch)) or (
            new.first_us < self._in_blocks_from_us and self._is_totalled(record, batch, planes, owed.mark)
        ):
            batch, planes = without_rows(batch, checksum_of(batch, send.batch)), b""
            record = replace(record, batch=msgspec.msgpack.encode(batch))
        elif batch.cache and may_repeat(state, batch, shift_of(batch, send.shift_us)):
            record = replace(record, may_repeat=True)
        self.records.append(record)
        if notes := self._ledger.deliver(record, batch, planes):
            self.reports += notes
            answer = state.late[batch.stream][-1]
            self.late += answer.count
            owed.late_bytes += answer_bytes(answer)
        return len(notes)

    def _is_totalled(self, record: Deliver, batch: Batch, planes: bytes, mark: DedupeMark) -> bool:
        """Add up its rows that are outside every block. Return whether the log can do without all of them."""
        state, shift_us = self._ledger.state, shift_of(batch, record.shift_us)
        self._outside = self._outside or Outside(state.blocks_us())
        all_outside = self._outside.add(runs_of(batch, planes, shift_us, state.at_us))
        # Rows also say how far a gap before them reaches, and whether a restore lost their blocks.
        may_be_lost = state.restored_us is not None and any(group.stamps for group in batch.groups)
        return all_outside and batch.seq == mark.next_seq and not (may_be_lost or self.keeps_every_row)

    @cached_property
    def _in_blocks_from_us(self) -> float:
        """No row from this time on is outside every block, which is all that most batches need to know."""
        state = self._ledger.state
        from_us = inf
        for plan in reversed(state.open_plans()):
            if plan.start_us < from_us and min(from_us, state.at_us + 1) <= plan.end_us:
                from_us = plan.start_us
        return from_us if from_us <= state.at_us else inf

    def add_totals(self) -> None:
        """Call it once, after the step's last batch."""
        state = self._ledger.state
        if self._outside and (minutes := self._outside.finish()):
            self.apply(Totalled(minutes, self._outside.latest_us))
        if are_due(state.totals, state.at_us):
            self.totals = state.totals
            self.apply(TotalsReported())


def _first_us(batch: Batch, shift_us: int) -> float:
    """Of its rows, in fleet time."""
    return min(map(_FIRST_US, batch.groups)) + shift_of(batch, shift_us) if batch.groups else inf


def _cost_bytes(send: Send, batch: Batch) -> int:
    if len(batch.groups) <= _FREE_GROUPS:
        return len(send.batch)
    return len(send.batch) + sum(1 + len(g.metrics) for g in batch.groups[_FREE_GROUPS:]) * _COLUMN_COST_BYTES


def _follows_another(seq: int, follows: int | None, mark: DedupeMark) -> bool:
    return seq == mark.next_seq and None not in (follows, mark.checksum) and follows != mark.checksum


def _out_of_line(hello: Hello, send: Send, seq: int, mark: DedupeMark) -> Refuse | None:
    """A forwarder may skip nothing, since the stream's own process may still have what the copy lacks."""
    if seq > mark.next_seq and (hello.is_forwarder or not send.after_gap):
        return Refuse("protocol", f"batch {seq} came before batch {mark.next_seq}")
    if _follows_another(seq, send.follows, mark):
        return Refuse("forked", f"batch {seq} follows another batch than the one that is stored")
    return None
