"""A stream's service to its process's forked children, which run under its grant and write to its slots.

A child that lives for one job would be gone before a stream of its own had a grant. So the parent posts what
it knows in shared memory, and cuts the children's rows with its own. Its watermark then covers them: a row
that was committed before a cut began is in that cut.
"""

import asyncio
import contextlib
import mmap
import struct
from collections import deque
from collections.abc import Callable
from zlib import crc32

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock, Fix
from switchback.node.child_roster import ROSTER_BYTES, ROSTER_NAME, ChildRoster
from switchback.node.spool.backlog import Entry
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.page import Table
from switchback.node.spool.slots import MAX_SLOTS, SLOT_BYTES, SLOTS_NAME, Slots, is_alive
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US, GrantState
from switchback.wire.batch import Death, Dropped
from switchback.wire.messages import ExperimentGrant

BEAT_US = 200_000
TRUSTED_US = 750_000
"""After the parent's last beat. So within a second a child has heard of a halt, or stopped confirming."""
BOARD_BYTES = 4 << 20
"""Address space only, until it is written."""

_HEAD = struct.Struct("II")
_HEAD_AT = 64
_decoder = msgspec.msgpack.Decoder(tuple[tuple[ExperimentGrant, ...], int, Fix | None, None, int])
_LOSSES_AT = 3 << 20
_ASKED_AT = BOARD_BYTES - (256 << 10)
"""A byte for each name that a child has asked for, placed by its checksum."""
_losses_decoder = msgspec.msgpack.Decoder(dict[int, tuple[int, int]])


class _Word:
    """One aligned word of a board, which is read and written whole."""

    def __init__(self, index: int) -> None:
        self._index = index

    def __get__(self, board: "Board", _: object) -> int:
        return board.words[self._index]

    def __set__(self, board: "Board", value: int) -> None:
        board.words[self._index] = value


class Board:
    """Memory that a parent shares with its children. It is in no file, so no disk confirms an arm."""

    trusted_until_us = _Word(0)
    next_cut = _Word(1)
    """A row that is committed when this is read is in that cut or an earlier one."""
    answered_cut = _Word(2)
    awaited_cut = _Word(3)
    """Set by a child that is flushing."""
    is_measuring = _Word(4)
    """Set once the parent or a child has recorded something. Children then count their requests."""
    has_uncounted = _Word(5)
    """Set by a child that has recorded a request which it did not count."""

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
        data = _HEAD.pack(len(body), crc32(body, 1)) + body
        if at + len(data) > end:
            data = bytes(_HEAD.size)
        self._memory[at : at + len(data)] = data

    def _read(self, at: int) -> bytes | None:
        size_bytes, checksum = _HEAD.unpack_from(self._memory, at)
        body = self._memory[at + _HEAD.size : at + _HEAD.size + size_bytes]
        return body if crc32(body, 1) == checksum else None


def _asked_at(experiment: str) -> int:
    return _ASKED_AT + crc32(experiment.encode()) % (BOARD_BYTES - _ASKED_AT)


class Children:
    def __init__(self, spool: Spool, clock: Clock, cut: Callable[[bool], None]) -> None:
        """`cut` is told whether a child is waiting for the answer.

        Raises OSError if an adopter could not even be told that children had rows.
        """
        self.slots = Slots(_map_slots(spool))
        self.slots.mark_ends()
        self.board = Board(ChildRoster(_map_roster(spool)))
        self.board.trusted_until_us = clock.monotonic_us() + TRUSTED_US
        self._spool = spool
        self._clock = clock
        self._cut = cut
        self._timer: asyncio.TimerHandle | None = None
        self._stopped = False
        self._losses = 0
        self._taken_rows = 0
        self._looked_us = clock.monotonic_us()
        self._unanswered: deque[tuple[int, Entry | None]] = deque()
        """For each cut that had children's rows: its number, and its last batch."""

    def beat(self) -> None:
        if self._stopped:
            return
        self._timer = asyncio.get_running_loop().call_later(BEAT_US / SECOND_US, self.beat)
        self.board.trusted_until_us = self._clock.monotonic_us() + TRUSTED_US
        if (awaited := self.board.awaited_cut >= self.board.next_cut) or self.slots.crowded:
            self._cut(awaited)

    def stop(self) -> None:
        self._stopped, self.board.trusted_until_us = True, 0
        if self._timer:
            self._timer.cancel()

    def take(self, table: Table, *, last: bool) -> None:
        """Add the children's rows, notes and deaths. Call `logged` once the cut is in the spool."""
        progress = self._spool.progress
        self._note_deaths()
        self.board.next_cut += 1
        self._taken_rows, whole = self.slots.take(table, progress.child_cuts, last=last)
        for child, rows in self.slots.taken.items():
            self._spool.shares.add(child, self._spool.columns_of(rows))
        progress.child_cuts += bool(self._taken_rows)
        progress.lost |= not whole
        if table.damaged_rows:
            now_us = self._clock.monotonic_us()
            self._spool.declare(Dropped(self._spool.origin.born_us, now_us + 1, table.damaged_rows))
        if last:
            self.stop()

    def _note_deaths(self) -> None:
        """One that had joined by the last look was alive then."""
        parent, now_us = self._spool.origin.node[:100], self._clock.monotonic_us()
        for pid, alive_us in self.board.roster.take_dead():
            self._spool.note_deaths(Death(f"{parent}/{pid}", max(alive_us, self._looked_us), now_us))
        self._looked_us = now_us

    def logged(self) -> None:
        self.slots.note_logged(self._spool.progress.child_cuts)
        self.slots.free()
        if self._taken_rows:
            last = next(reversed(self._spool.backlog.entries.values()), None)
            self._unanswered.append((self.board.next_cut - 1, last))
        self.post_answers()

    def post_answers(self) -> None:
        """Losses come first, so that a child never takes a lost row for an acknowledged one."""
        spool, board, unanswered, shares = self._spool, self.board, self._unanswered, self._spool.shares
        if self._losses != (losses := shares.late + shares.dropped):
            self._losses, late, dropped = losses, shares.late_of, shares.dropped_of
            for child in [child for child in {*late, *dropped} if not is_alive(child)]:
                del late[child], dropped[child]
            board.post_losses({child: (late[child], dropped[child]) for child in {*late, *dropped}})
        while unanswered and not ((last := unanswered[0][1]) and spool.backlog.entries.get(last.seq) is last):
            unanswered.popleft()
        if unanswered:
            board.answered_cut = unanswered[0][0] - 1
        else:
            board.answered_cut = FOREVER_US if spool.progress.ended else board.next_cut - 1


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
