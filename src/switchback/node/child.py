"""A node in a forked child, for as long as it runs under its parent's stream. parent.py has the other side.

It needs no thread, file or connection, and only leaves the roster at exit. A child that turns out to be
busy or long-lived starts a stream of its own, and stays here until that has a grant.
"""

import asyncio
from collections import deque
from collections.abc import Callable

from switchback.clock import SECOND_US, Clock
from switchback.node import unpatched
from switchback.node.parent import Board
from switchback.node.request import RequestSource, StampSet
from switchback.node.spool.page import Note, Shape, Writer, definition, note_entry
from switchback.node.spool.recorder import RowSink
from switchback.node.spool.slots import ROOM_BYTES, Slots, new_owner
from switchback.node.stamper import GrantState, decide

REREAD_US = 100_000
LONG_LIFE_US = 10 * SECOND_US
MANY_ROWS = 1000
MAX_ROWS_A_CUT = 4 * MANY_ROWS
"""One child must not take all the slots."""
ANSWER_POLL_S = 0.01


class Child:
    def __init__(
        self,
        slots: Slots,
        board: Board,
        source: RequestSource,
        clock: Clock,
        own_recorder: Callable[[], RowSink],
    ) -> None:
        """`own_recorder` starts the child's own stream if it has none."""
        self.slots, self.board = slots, board
        self.non_numbers: set[str] = set()
        self.recorded = 0
        self.left = False
        """Once true, requests and rows go to the child's own stream."""
        self._clock = clock
        self._own_recorder = own_recorder
        self._open_requests = source.open_requests
        self._pin = StampSet((), {}, self, source._clock, source, on_count=self._note_requests)
        self._seat: int | None = None
        self._seat_before_exec: int | None = None
        self._has_own_stream = False
        self._notes = 0
        self._first_use_us: int | None = None
        self._lock = unpatched.RLock()
        self._writing = False
        self._owner = new_owner()
        self._start: int | None = None
        self._length_bytes = 0
        self._tags: dict[Shape, bytes] = {}
        self._answered = self._late = self._dropped = 0
        self._unanswered: deque[list[int]] = deque()
        """The earliest and the latest cut that can hold some rows, and how many they are."""

    def disown(self, new_sink: Callable[[], RowSink]) -> None:
        """In this child's own child: send the rows of inherited requests to `new_sink`."""
        self._seat = None
        self._lock, self.left, self._own_recorder = unpatched.RLock(), True, new_sink

    @property
    def is_used(self) -> bool:
        return bool(self.recorded) or self._seat is not None

    @property
    def is_orphan(self) -> bool:
        """Its parent has closed, died or stalled."""
        return self._clock.monotonic_us() >= self.board.trusted_until_us

    def note_own_stream(self) -> None:
        """From now on, whoever finds that one's spool tells of this process's death."""
        with self._lock:
            self.leave_roster()
            self._has_own_stream = True

    def leave_roster(self) -> None:
        """Until its next use of the node."""
        with self._lock:
            if self._seat is not None:
                self.board.roster.leave(self._seat)
            self._seat = None

    def note_exec(self, *, is_due: bool) -> None:
        """Running another program is no death. If that fails, it takes its seat back."""
        with self._lock:
            seat, self._seat_before_exec = self._seat_before_exec, self._seat if is_due else None
            if is_due:
                self.leave_roster()
            elif seat is not None and self._seat is None and not self._has_own_stream:
                self._seat = seat if self.board.roster.retake(seat) else None

    def _note_alive(self, now_us: int) -> bool:
        """False if nobody would see it die."""
        with self._lock:
            if self._seat is None and not self._has_own_stream:
                self._seat = self.board.roster.join()
            if self._seat is not None:
                self.board.roster.note_alive(self._seat, now_us)
            return self._seat is not None or self._has_own_stream

    def _note_requests(self) -> None:
        """It has no thread to do this later, and the next request may hang."""
        with self._lock:
            if self.left or self._writing:
                return
            self._note_alive(now_us := self._clock.monotonic_us())
            self._open_requests.is_measuring |= bool(self.board.is_measuring)
            if not (self._open_requests.is_measuring and (changes := self._open_requests.take())):
                return
            try:
                self._writing, self._notes = True, self._notes + 1
                self.left = self._notes > 2 * MAX_ROWS_A_CUT or not self._write(
                    note_entry(Note(now_us, changes))
                )
            finally:
                self._writing = False
            if self.left:
                self._open_requests.put_back(changes)
        if self.left or self._notes == 2 * MANY_ROWS:
            self._own_recorder()

    def repin(self) -> tuple[int, StampSet] | None:
        """None once the parent has closed, died or stalled."""
        now_us = self._clock.monotonic_us()
        self._first_use_us = self._first_use_us or now_us
        trusted_until_us = self.board.trusted_until_us
        self.left = self.left or now_us >= trusted_until_us or not self._note_alive(now_us)
        if self.left:
            return None
        if now_us - self._first_use_us > LONG_LIFE_US:
            self._own_recorder()
        self.board.child_began_us = now_us
        grant_state = self.board.read() or self.board.read()
        decisions, until_us = decide(grant_state or GrantState(), now_us)
        pin = self._pin = self._pin.under(decisions)
        return min(until_us, trusted_until_us, now_us + REREAD_US if grant_state else now_us) * 1000, pin

    def append(self, shape: Shape, row: bytes) -> Writer | None:
        with self._lock:
            stored = False
            if not (self.left or self._writing):  # A signal's handler may record in the middle of a write.
                try:
                    self._writing = True
                    stored = self._store(shape, row)
                finally:
                    self._writing = False
            self.left |= not stored
        if not stored:
            return self._own_recorder().append(shape, row)
        self._note_requests()
        if self.recorded == MANY_ROWS:
            self._own_recorder()
        return None

    def _store(self, shape: Shape, row: bytes) -> bool:
        board, unanswered = self.board, self._unanswered
        if self._open_requests.has_uncounted:
            board.has_uncounted = 1
        earliest, board.is_measuring = board.next_cut - 1, 1
        greedy = unanswered and unanswered[-1][0] == earliest and unanswered[-1][2] >= MAX_ROWS_A_CUT
        if greedy or self.is_orphan:
            return False
        if not self._write(row, shape):
            return False
        self.recorded += 1
        if not unanswered or unanswered[-1][0] != earliest:
            self.counts()
            unanswered.append([earliest, 0, 0])
        unanswered[-1][1:] = board.next_cut, unanswered[-1][2] + 1
        return True

    def _write(self, data: bytes, shape: Shape | None = None) -> bool:
        """A row of that shape, or else a whole entry. It leaves a full or sealed slot for another."""
        for attempt in range(3):
            if attempt:
                self._start, self._length_bytes, self._tags = self.slots.claim(self._owner), 0, {}
            if self._start is not None and self._write_to(self._start, data, shape):
                return True
        return False

    def _write_to(self, start: int, data: bytes, shape: Shape | None) -> bool:
        entry = tag = b""
        if shape:
            known = self._tags.get(shape)
            entry, tag = (b"", known) if known else definition(len(self._tags) + 1, shape)
        data = entry + tag + data
        fits = self._length_bytes + len(data) <= ROOM_BYTES
        if not (fits and self.slots.write(start, self._owner, self._length_bytes, data)):
            return False
        self._length_bytes += len(data)
        if shape:
            self._tags[shape] = tag
        return True

    def counts(self) -> tuple[int, int, int, int]:
        """Its rows in the parent's stream: all, the acknowledged, the late and the dropped."""
        with self._lock:
            answered_cut = self.board.answered_cut
            if (losses := self.board.losses_of(self._owner)) is not None:
                self._late, self._dropped = losses
                while self._unanswered and self._unanswered[0][1] <= answered_cut:
                    self._answered += self._unanswered.popleft()[2]
            acknowledged = max(0, self._answered - self._late - self._dropped)
            return self.recorded, acknowledged, self._late, self._dropped

    def _awaits(self, cut: int) -> bool:
        with self._lock:
            self.counts()
            return self.board.answered_cut < cut or bool(self._unanswered and self._unanswered[0][1] <= cut)

    async def flush(self, timeout_s: float | None) -> bool:
        """True once the parent has had an answer to the rows so far."""
        with self._lock:
            cut = self._unanswered[-1][1] if self._unanswered else 0
        try:
            async with asyncio.timeout(timeout_s):
                while self._awaits(cut):
                    self.board.awaited_cut = max(self.board.awaited_cut, cut)
                    await asyncio.sleep(ANSWER_POLL_S)
        except TimeoutError:
            return False
        return True
