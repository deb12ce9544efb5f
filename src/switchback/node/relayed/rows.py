"""A client's rows on their way to its file's slots. While it has no free slot, they wait in memory."""

import fcntl
import os
import struct
from collections import deque
from collections.abc import Callable
from itertools import count
from pathlib import Path

from switchback.node import unpatched
from switchback.node._request import Appender
from switchback.node.descriptors import close_own
from switchback.node.exits import wait_for_the_end
from switchback.node.pending_children import Tie, untie
from switchback.node.relayed.protocol import SLOT_BYTES, Header
from switchback.node.spool.page import Note, Shape, Writer, definition, note_entry
from switchback.node.spool.recorder import SPILL_BYTES, RowSink
from switchback.node.spool.slots import OWNER_SHIFT, SlotStates

_HELD_ROW_BYTES = 250
"""What Python needs for a row, beyond its bytes."""
_MAX_NUMBERED_SHAPES = 4096
_TIME = struct.Struct("<q")


class ClientFile(Header):
    """The relay takes its lock as a sign of life."""

    def __init__(self, folder: Path, name: str) -> None:
        self.name, self._path = name, folder / name
        self.tie: list[Tie] = []
        """A second lock, which children that are forked on treatment hold after this process has ended."""
        self._descriptor = os.open(folder / name, os.O_RDWR)
        self._opened = os.fstat(self._descriptor)
        try:
            super().__init__(self._descriptor)
            fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (OSError, ValueError):
            self.release()
            raise

    def expect_children(self) -> None:
        """Raises OSError. It stays open, since to close any descriptor of the file would end both locks."""
        if not self.tie:
            descriptor = os.open(self._path, os.O_RDONLY)
            self.tie.append(Tie(descriptor, os.fstat(descriptor)))
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)

    def release(self) -> None:
        """The memory stays mapped for as long as a request may use it."""
        untie(self.tie)
        descriptor, self._descriptor = self._descriptor, -1
        close_own(descriptor, self._opened)


class SlotRecorder:
    """For any thread. Like a `Recorder`, it is asked only for the first row of each shape in a slot."""

    def __init__(self, on_held: Callable[[], None]) -> None:
        """`on_held` is called on a request's thread, when rows begin to wait in memory."""
        self.file: ClientFile | None = None
        self.new_sink: Callable[[], RowSink] | None = None
        self.successor: Callable[[], RowSink] | None = None
        self.non_numbers: set[str] = set()
        self.held: deque[tuple[Shape, bytes]] = deque()
        self._on_held = on_held
        self._lock = unpatched.RLock()
        self._slot: tuple[Appender, dict[Shape, bytes]] | None = None
        self._numbers: dict[Shape, int] = {}
        self._next_number = count(1)
        self._closed = False
        self._held_bytes = self._unkept = 0
        self._written = 0
        """Rows in this file, less the entries of the current slot."""
        self._earlier = 0, 0, 0
        """Rows of earlier files that were acknowledged, late and dropped."""
        self._seen = 0, 0, 0
        """The same with this file's, as they were last read. A truncation erases them there."""

    def use(self, file: ClientFile) -> None:
        """What has no answer in the last file is declared in this one."""
        with self._lock:
            self._leave_slot()
            if old := self.file:
                self._unkept += max(0, self._written + sum(self._earlier) - sum(self._answered()))
                self._earlier = self._seen
                old.release()
            self.file, self._written = file, 0
            self._post_held()

    def append(self, shape: Shape, row: bytes) -> Writer | None:
        if self.new_sink:
            return self.new_sink().append(shape, row)
        with self._lock:
            if not self._closed:
                if self.file and (writer := self._store(self.file, shape, row)):
                    return None if self.file.lead_ns else writer  # A writer cannot shift a row's time.
                self._hold(shape, row)
                return None
            self._unkept += not self.successor
        wait_for_the_end()
        return self.successor().append(shape, row) if self.successor else None

    def _hold(self, shape: Shape, row: bytes) -> None:
        if self._held_bytes >= SPILL_BYTES:
            self._unkept += 1
        else:
            self.held.append((shape, row))
            self._held_bytes += len(row) + _HELD_ROW_BYTES
        self._post_held()
        if len(self.held) == 1:
            self._on_held()

    def _post_held(self) -> None:
        if file := self.file:
            file.held_since_ns = _time_ns(self.held[0][1]) + file.lead_ns if self.held else 0
            file.unkept = self._unkept

    def drain(self) -> bool:
        """Move the rows that wait in memory. True if none is left."""
        while True:
            with self._lock:
                if not (self.held and self.file and self._store(self.file, *self.held[0])):
                    self._post_held()
                    return not self.held
                self._held_bytes -= len(self.held.popleft()[1]) + _HELD_ROW_BYTES

    def write_note(self, note: Note) -> bool:
        with self._lock:
            is_written = bool(self.file and not self._closed and self._write(self.file, note_entry(note)))
            self._written -= is_written
            return is_written

    def _store(self, file: ClientFile, shape: Shape, row: bytes) -> Writer | None:
        if file.lead_ns:
            row = row[: -_TIME.size] + _TIME.pack(_time_ns(row) + file.lead_ns)
        return self._write(file, row, shape)

    def _write(self, file: ClientFile, data: bytes, shape: Shape | None = None) -> Writer | None:
        """A row of that shape, or else a whole entry. It leaves a full or sealed slot for another."""
        for _ in range(3):
            if not (slot := self._slot or self._claim(file)):
                break
            appender, tags = slot
            entry = tag = b""
            if shape:
                entry, tag = (b"", tags[shape]) if shape in tags else definition(self._number(shape), shape)
            try:
                appender.write(entry + tag + data)
            except ValueError:
                self._leave_slot()
                continue
            if shape:
                tags[shape] = tag
            return appender, tag
        return None

    def _number(self, shape: Shape) -> int:
        if len(self._numbers) >= _MAX_NUMBERED_SHAPES:
            self._numbers.clear()
        return self._numbers.get(shape) or self._numbers.setdefault(shape, next(self._next_number))

    def _claim(self, file: ClientFile) -> tuple[Appender, dict[Shape, bytes]] | None:
        memory, owner = file.slot_memory(file.slots), 1 << OWNER_SHIFT
        if (start := SlotStates(memory, SLOT_BYTES).claim(owner)) is not None:
            file.claimed += 1
            self._slot = Appender(memory[start : start + SLOT_BYTES], owner), {}
        return self._slot

    def _leave_slot(self) -> None:
        slot, self._slot = self._slot, None
        if slot:
            slot[0].seal()
            self._written += slot[0].writes

    def _answered(self) -> tuple[int, int, int]:
        (acknowledged, late, dropped), file = self._earlier, self.file
        if file:
            read = acknowledged + file.acknowledged, late + file.late, dropped + file.dropped
            self._seen = max(self._seen, read)
        return self._seen

    def counts(self) -> tuple[int, int, int, int]:
        """All its rows, the acknowledged, the late and the dropped."""
        with self._lock:
            acknowledged, late, dropped = self._answered()
            written = self._written + (self._slot[0].writes if self._slot else 0)
            recorded = sum(self._earlier) + written + len(self.held) + self._unkept
            return recorded, acknowledged, late, dropped + self._unkept

    def close(self) -> None:
        with self._lock:
            self._closed = True
            self._leave_slot()

    def disown(self, new_sink: Callable[[], RowSink]) -> None:
        """In a forked child: make every inherited writer fail, and send its rows to `new_sink` instead."""
        self.new_sink = new_sink
        self._leave_slot()
        if self.file:
            self.file.release()


def _time_ns(row: bytes) -> int:
    return int(_TIME.unpack(row[-_TIME.size :])[0])
