"""A stream's service to other processes, which run under its grant and write to its slots.

A child that lives for one job would be gone before a stream of its own had a grant. So the parent posts what
it knows in shared memory, and cuts the children's rows with its own. Its watermark then covers them: a row
that was committed before a cut began is in that cut. A relay does the same for its clients.
"""

import asyncio
import contextlib
import mmap
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from zlib import crc32

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock, TimeBounds
from switchback.node.child_roster import ROSTER_BYTES, ROSTER_NAME, ChildRoster
from switchback.node.shared_memory import Word, framed, unframed
from switchback.node.spool.backlog import Entry
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.page import Table
from switchback.node.spool.slots import MAX_SLOTS, SLOT_BYTES, SLOTS_NAME, Slots, is_alive
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US, GrantState
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.batch import Death, Dropped
from switchback.wire.messages import ExperimentGrant
from switchback.wire.node_report import Names

BEAT_US = 200_000
TRUSTED_US = 750_000
"""After the parent's last beat. So within a second a child has heard of a halt, or stopped confirming."""
BOARD_BYTES = 4 << 20
"""Address space only, until it is written."""

_HEAD_AT = 64
_decoder = msgspec.msgpack.Decoder(tuple[tuple[ExperimentGrant, ...], int, TimeBounds | None, None, int])
_LOSSES_AT = 3 << 20
_ASKED_AT = BOARD_BYTES - (256 << 10)
"""A byte for each name that a child has asked for, placed by its checksum."""
_losses_decoder = msgspec.msgpack.Decoder(dict[int, tuple[int, int]])


class Board:
    """Memory that a parent shares with its children. It is in no file, so no disk confirms an arm."""

    trusted_until_us = Word(0)
    next_cut = Word(1)
    """A row that is committed when this is read is in that cut or an earlier one."""
    answered_cut = Word(2)
    awaited_cut = Word(3)
    """Set by a child that is flushing."""
    is_measuring = Word(4)
    """Set once the parent or a child has recorded something. Children then count their requests."""
    has_uncounted = Word(5)
    """Set by a child that has recorded a request which it did not count."""
    child_began_us = Word(6)
    """About when a child last began a request."""

    def __init__(self, roster: ChildRoster) -> None:
        self._memory = mmap.mmap(-1, BOARD_BYTES)
        self.words = memoryview(self._memory)[:_HEAD_AT].cast("q")
        self.roster = roster
        self.next_cut = 1
        self.post_losses({})

    def post(self, grant_state: GrantState) -> None:
        """Without the rules for series, which only an agent reads, and for which there may be no room."""
        experiments = tuple(
            replace(grant, runs=tuple(replace(run, rules=()) for run in grant.runs))
            for grant in grant_state.experiments
        )
        posted = grant_state._replace(experiments=experiments, applied=None)
        self._write(_HEAD_AT, _LOSSES_AT, msgspec.msgpack.encode(posted))

    def read(self) -> GrantState | None:
        """None while the parent is in the middle of posting."""
        return GrantState(*_decoder.decode(body)) if (body := self._read(_HEAD_AT)) else None

    def post_losses(self, losses: dict[int, tuple[int, int]]) -> None:
        """By child, how many of its rows were late, and how many were dropped."""
        self._write(_LOSSES_AT, _ASKED_AT, msgspec.msgpack.encode(losses))

    def losses_of(self, child: int) -> tuple[int, int] | None:
        """None while the parent is in the middle of posting."""
        return _losses_decoder.decode(body).get(child, (0, 0)) if (body := self._read(_LOSSES_AT)) else None

    def note_asked(self, experiment: str) -> None:
        self._memory[_asked_at(experiment)] = 1

    def was_asked(self, experiment: str) -> bool:
        return bool(self._memory[_asked_at(experiment)])

    def _write(self, at: int, end: int, body: bytes) -> None:
        if at + len(data := framed(body)) > end:
            data = framed(b"")
        self._memory[at : at + len(data)] = data

    def _read(self, at: int) -> bytes | None:
        return unframed(self._memory, at, BOARD_BYTES)


def _asked_at(experiment: str) -> int:
    return _ASKED_AT + crc32(experiment.encode()) % (BOARD_BYTES - _ASKED_AT)


class SlotWriters(ABC):
    """The processes whose rows a stream cuts from slots. They trust what it posts only while it beats."""

    def __init__(self, spool: Spool, clock: Clock, cut: Callable[[bool], None]) -> None:
        """`cut` is told whether a process is waiting for the answer."""
        self.is_stopped = False
        self.complete_until_us = FOREVER_US
        """After `take`: how far the watermark may move, on the monotonic clock. 0 if not at all."""
        self.is_measuring = self.has_uncounted = False
        """After `take`, as on a `Board`."""
        self.has_unwatched = False
        """After the last `take`: some live on, and nobody would tell of their deaths."""
        self.stamped: set[str] = set()
        """After `take`: its rows' experiments. A relay's may be from an earlier relay's grant."""
        self._spool = spool
        self._clock = clock
        self._cut = cut
        self._timer: asyncio.TimerHandle | None = None
        self._next_cut = 1
        self._has_taken = False
        self._apart: dict[Names, Table] = {}
        self._unanswered: deque[tuple[int, Entry | None]] = deque()
        """For each cut that took something: its number, and its last batch."""

    def beat(self) -> None:
        if not self.is_stopped:
            self._timer = asyncio.get_running_loop().call_later(BEAT_US / SECOND_US, self.beat)
            self._look()

    def stop(self) -> None:
        self.is_stopped = True
        if self._timer:
            self._timer.cancel()

    def take(self, table: Table, *, last: bool) -> dict[Names, Table]:
        """Add their rows, notes and deaths. Call `logged` once the cut is in the spool.

        Returns the rows that need batches of their own, as `Spool.cut` takes them.
        """
        self._next_cut += 1
        self.stamped = set()
        self._has_taken = self._take(table, last=last)
        self._spool.progress.child_cuts += self._has_taken
        if last:
            self.stop()
        apart, self._apart = self._apart, {}
        return apart

    def _merge(self, writer: int, rows: Table, table: Table, only_asked: Names | None = None) -> None:
        self.stamped.update(stamp.experiment for shape in rows for stamp in shape.stamps)
        self._spool.shares.add(writer, self._spool.columns_of(rows), only_asked)
        if only_asked is not None:
            table.notes, rows.notes = table.notes + rows.notes, ()
            table = self._apart.setdefault(only_asked, Table())
        table.absorb(rows)

    def logged(self) -> None:
        self._free()
        if self._has_taken:
            last = next(reversed(self._spool.backlog.entries.values()), None)
            self._unanswered.append((self._next_cut - 1, last))
        self.post_answers()

    def post_answers(self) -> None:
        spool, unanswered = self._spool, self._unanswered
        while unanswered and not ((last := unanswered[0][1]) and spool.backlog.entries.get(last.seq) is last):
            unanswered.popleft()
        if unanswered:
            self._answer(unanswered[0][0] - 1)
        else:
            self._answer(FOREVER_US if spool.progress.ended else self._next_cut - 1)

    @abstractmethod
    def post(self, grant_state: GrantState) -> None: ...

    @abstractmethod
    def was_asked(self, experiment: str) -> bool:
        """Whether any of them has asked for its arm or settings."""

    @abstractmethod
    def _look(self) -> None:
        """Renew their trust, and cut if they need that."""

    @abstractmethod
    def _take(self, table: Table, *, last: bool) -> bool:
        """True if it has added a row or a note."""

    @abstractmethod
    def _free(self) -> None: ...

    @abstractmethod
    def _answer(self, answered_cut: int) -> None:
        """Losses come first, so that nobody takes a lost row for an acknowledged one."""


class Children(SlotWriters):
    def __init__(self, spool: Spool, clock: Clock, cut: Callable[[bool], None]) -> None:
        """Raises OSError if an adopter could not even be told that children had rows."""
        super().__init__(spool, clock, cut)
        self.slots = Slots(_map_slots(spool))
        self.slots.mark_ends()
        self.board = Board(ChildRoster(_map_roster(spool)))
        self.board.trusted_until_us = clock.monotonic_us() + TRUSTED_US
        self._losses = 0
        self._has_lost = False
        self._looked_us = clock.monotonic_us()

    def post(self, grant_state: GrantState) -> None:
        self.board.post(grant_state)

    def was_asked(self, experiment: str) -> bool:
        return self.board.was_asked(experiment)

    @property
    def are_serving(self) -> bool:
        """Under this stream. One that lives long gets its own."""
        began_us = self.board.child_began_us
        return bool(began_us) and self._clock.monotonic_us() - began_us <= BATCH_INTERVAL_US

    def _look(self) -> None:
        self.board.trusted_until_us = self._clock.monotonic_us() + TRUSTED_US
        if (awaited := self.board.awaited_cut >= self.board.next_cut) or self.slots.crowded or self._is_lost:
            self._cut(awaited)

    @property
    def _is_lost(self) -> bool:
        return self.slots.is_lost or self.board.roster.is_lost

    def stop(self) -> None:
        super().stop()
        self.board.trusted_until_us = 0

    def _take(self, table: Table, *, last: bool) -> bool:
        progress, board = self._spool.progress, self.board
        self._note_deaths()
        board.next_cut = self._next_cut
        taken, whole = self.slots.take_by_owner(progress.child_cuts, last=last)
        for child, rows in taken.items():
            self._merge(child, rows, table)
        progress.lost |= not whole
        self.has_unwatched = last and not board.roster.is_empty
        if self._is_lost and not self._has_lost:  # Each child now starts a stream of its own.
            self._has_lost = True
            self.stop()
            origin = self._spool.origin
            progress.clients_dropped += (Dropped(origin.born_us, self._clock.monotonic_us(), 0, origin.node),)
        if table.damaged_rows:
            now_us = self._clock.monotonic_us()
            self._spool.declare(Dropped(self._spool.origin.born_us, now_us + 1, table.damaged_rows))
        self.is_measuring, self.has_uncounted = bool(board.is_measuring), bool(board.has_uncounted)
        return any(rows or rows.notes for rows in taken.values())

    def _note_deaths(self) -> None:
        """One that had joined by the last look was alive then."""
        parent, now_us = self._spool.origin.node[:100], self._clock.monotonic_us()
        for pid, alive_us in self.board.roster.take_dead():
            self._spool.note_deaths(Death(f"{parent}/{pid}", max(alive_us, self._looked_us), now_us))
        self._looked_us = now_us

    def _free(self) -> None:
        self.slots.note_logged(self._spool.progress.child_cuts)
        self.slots.free()

    def _answer(self, answered_cut: int) -> None:
        shares = self._spool.shares
        shares.acknowledged_of.clear()
        if self._losses != (losses := shares.late + shares.dropped):
            self._losses, late, dropped = losses, shares.late_of, shares.dropped_of
            for child in [child for child in {*late, *dropped} if not is_alive(child)]:
                del late[child], dropped[child]
            self.board.post_losses({child: (late[child], dropped[child]) for child in {*late, *dropped}})
        if not self._has_lost:
            self.board.answered_cut = answered_cut


def _map_slots(spool: Spool) -> mmap.mmap:
    size_bytes = min(MAX_SLOTS, spool.folder.limit_bytes // 16 // SLOT_BYTES) * SLOT_BYTES
    if isinstance(spool.folder, DiskFolder):
        try:
            return spool.folder.map(SLOTS_NAME, size_bytes)
        except OSError:
            spool.folder.append(SLOTS_NAME, b"")  # An adopter will find it empty, and declare the loss.
    return mmap.mmap(-1, size_bytes)


def _map_roster(spool: Spool) -> mmap.mmap:
    if isinstance(spool.folder, DiskFolder) and spool.folder.limit_bytes >= 64 * ROSTER_BYTES:
        with contextlib.suppress(OSError):
            return spool.folder.map(ROSTER_NAME, ROSTER_BYTES)
    return mmap.mmap(-1, ROSTER_BYTES)
