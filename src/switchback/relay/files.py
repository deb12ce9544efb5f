"""A client's file, as the relay sees it. The client can write anything there, so all that is read is checked.

A file outlives the relay that made it. So the relay keeps its own accounts there too, and changes them in
two steps, around the spool's record of a cut. The next relay learns from that record which step came last.
"""

import contextlib
import os
import struct
from pathlib import Path
from typing import NamedTuple

import msgspec

from switchback.errors import FormatError
from switchback.node._request import compare_and_swap, slot_checksum
from switchback.node.relayed import protocol
from switchback.node.relayed.protocol import (
    END_MARK_AT,
    FILE_BYTES,
    MAX_SLOTS,
    SLOT_BYTES,
    SLOTS_AT,
    Header,
    Hello,
)
from switchback.node.shared_memory import Word, framed
from switchback.node.spool.page import WORD_BYTES, Shape, Table, read_entries
from switchback.node.spool.slots import SlotStates
from switchback.relay.waiting import has_children, is_locked
from switchback.wire._columns import sort_rows
from switchback.wire.labels import MARK, MAX_LABELS
from switchback.wire.limits import MAX_LABEL_CHARACTERS

CLIENTS_NAME = "clients"
ORPHAN_SUFFIX = ".orphan"
MAX_CHANGES = 1 << 28
"""In a client's count of open requests, in one cut."""
_RECORD_AT = 384
_COUNTS = range(1 << 53)
_TIME = struct.Struct("<q")


class Record(msgspec.Struct, frozen=True):
    hello: Hello
    boot: str
    spool: str
    """The name of the folder whose log has the cuts of this file."""


class Orphan(NamedTuple):
    """An ended client's file, which children that may have treatment still hold. It outlasts the relay."""

    path: Path
    descriptor: int

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            self.path.unlink()
        os.close(self.descriptor)


class _ClientSlots(SlotStates):
    freed = Word(23)

    def __init__(self, file: Header, count: int) -> None:
        super().__init__(file.slot_memory(count), SLOT_BYTES)
        self.words = file.words

    @property
    def found(self) -> int:
        """After `seal`: at least how many slots the client had claimed before it."""
        return self.freed + len(self._sealed)

    def free(self) -> None:
        self.freed = self.found % _COUNTS.stop
        super().free()

    def is_owner_alive(self, state: int) -> bool:
        """A dead client's whole file goes."""
        return True


class ServedFile(Header):
    cut = Word(16)
    """The spool's `child_cuts`, once it has logged what the next three say."""
    taking = Word(17)
    declaring = Word(18)
    is_retiring = Word(19)
    taken = Word(20)
    """Rows that are in the spool's log."""
    declared = Word(21)
    """How much of `unkept` is."""
    slept_ns = Word(22)

    def __init__(self, path: Path, descriptor: int) -> None:
        super().__init__(descriptor)
        self.path = path
        self._descriptor = descriptor
        self._tables = self.table_number % _COUNTS.stop
        self._slot_count = min(max(self.slots, 1), MAX_SLOTS)
        self.reader = _ClientSlots(self, self._slot_count)

    @classmethod
    def create(cls, folder: Path, record: Record) -> "ServedFile":
        """Only a process that is told its name can open it."""
        path = folder / f"{record.hello.cluster}.{os.urandom(16).hex()}"
        slots = 2 * record.hello.writers + 6
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            os.fchmod(descriptor, 0o666)
            os.ftruncate(descriptor, FILE_BYTES)
            os.pwrite(descriptor, protocol.MAGIC, END_MARK_AT)
            os.posix_fallocate(descriptor, 0, SLOTS_AT + slots * SLOT_BYTES)
            head = protocol.MAGIC + struct.pack("<24xq", slots)
            os.write(descriptor, head.ljust(_RECORD_AT, b"\0") + _encoded(record))
            file = cls(path, descriptor)
            file.reader.unused_from = 0  # Looking at a slot costs a page of memory.
            return file
        except (OSError, ValueError):
            os.close(descriptor)
            path.unlink()
            raise

    @classmethod
    def open(cls, path: Path) -> tuple["ServedFile", Record]:
        """Raises OSError, ValueError or FormatError."""
        descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW)
        try:
            file = cls(path, descriptor)
            file.check()
            return file, msgspec.json.decode(file.unframed(_RECORD_AT) or b"", type=Record)
        except (OSError, ValueError, FormatError):
            os.close(descriptor)
            raise

    def write_record(self, record: Record) -> None:
        os.pwrite(self._descriptor, _encoded(record), _RECORD_AT)

    def check(self) -> None:
        if os.pread(self._descriptor, 2 * WORD_BYTES, END_MARK_AT) != protocol.MAGIC:
            raise FormatError("its size has changed")
        counts = *self.words[5:8], self.unkept, *self.words[16:22]
        if self.memory[: len(protocol.MAGIC)] != protocol.MAGIC or any(n not in _COUNTS for n in counts):
            raise FormatError("its header is damaged")

    def is_locked(self) -> bool:
        return is_locked(self._descriptor)

    def has_children(self) -> bool:
        return has_children(self._descriptor)

    def duplicate(self) -> int:
        """A descriptor that outlasts `remove`."""
        return os.dup(self._descriptor)

    def keep_for_children(self) -> "Orphan":
        """Before `remove`."""
        path = self.path.with_name(self.path.name + ORPHAN_SUFFIX)
        with contextlib.suppress(OSError):
            self.path.rename(path)
        return Orphan(path, self.duplicate())

    def post(self, table: bytes) -> bool:
        """False if the disk has no room for it."""
        with contextlib.suppress(OSError):
            if os.pwrite(self._descriptor, table, protocol.table_at(self._tables + 1)) == len(table):
                self._tables += 1
                return compare_and_swap(self.memory, 3 * WORD_BYTES, self.table_number, self._tables)
        return False

    def grow(self) -> None:
        """Double the slots, if the disk has room. Writing to a hole on a full disk would kill the client."""
        slots = min(2 * self._slot_count, MAX_SLOTS)
        with contextlib.suppress(OSError):
            if slots > self._slot_count:
                os.posix_fallocate(self._descriptor, SLOTS_AT, slots * SLOT_BYTES)
                self.slots = self._slot_count = slots
                old, self.reader = self.reader, _ClientSlots(self, slots)
                self.reader.unused_from = old.unused_from

    def take(self, cuts: int) -> Table:
        """As `Slots.take`, with each shape's rows in order. Raises FormatError."""
        claimed = self.claimed
        slots = self.reader.seal(cuts, last=False)
        data = b"".join([entries for _, entries in slots])
        self.check()
        if claimed > self.reader.found:
            raise FormatError("some of its slots have been erased")
        if any(state >> 32 != slot_checksum(entries) for state, entries in slots):
            raise FormatError("its rows have changed since they were recorded")
        table = read_entries(data)
        for shape, rows in table.items():
            _check_shape(shape)
            sort_rows(rows, shape.words)
        if sum(abs(each.change) for note in table.notes for each in note.unrecorded) > MAX_CHANGES:
            raise FormatError("its count of open requests is impossible")
        return table

    def begin_cut(self, cut: int, rows: int, unkept: int, *, is_retiring: bool) -> None:
        self.cut = cut
        self.taking, self.declaring = self.taken % _COUNTS.stop + rows, unkept
        self.is_retiring = is_retiring

    def end_cut(self) -> None:
        self.taken, self.declared = self.taking, self.declaring

    def add_answers(self, acknowledged: int, late: int, dropped: int) -> None:
        """Losses come first, so that the client never takes a lost row for an acknowledged one."""
        self.dropped = self.dropped % _COUNTS.stop + dropped
        self.late = self.late % _COUNTS.stop + late
        self.acknowledged = self.acknowledged % _COUNTS.stop + acknowledged

    @property
    def unanswered(self) -> int:
        return max(0, self.taken - self.acknowledged - self.late - self.dropped)

    def remove(self) -> None:
        self.trusted_until_ns = 0
        with contextlib.suppress(OSError):
            self.path.unlink()
        os.close(self._descriptor)


def _encoded(record: Record) -> bytes:
    if len(data := framed(msgspec.json.encode(record))) > protocol.ASKED_AT - _RECORD_AT - 100:
        raise ValueError("its hello is too long")
    return data


def _check_shape(shape: Shape) -> None:
    """A server would refuse the whole batch, with other clients' rows."""
    if len({stamp.experiment for stamp in shape.stamps}) < len(shape.stamps):
        raise FormatError("a shape has two stamps for one experiment")
    if len(shape.labels) > MAX_LABELS + 1 or not all(
        name.startswith(MARK) and len(name) <= MAX_LABEL_CHARACTERS for name in shape.labels
    ):
        raise FormatError("a shape's labels are malformed")


def span_us(table: Table) -> tuple[int, int] | None:
    """The times of the first row and the last, in a table whose shapes' rows are in order."""
    ends_ns = [
        _TIME.unpack_from(rows, at - WORD_BYTES)[0]
        for shape, rows in table.items()
        for at in (shape.words * WORD_BYTES, len(rows))
    ]
    return (min(ends_ns) // 1000, max(ends_ns) // 1000) if ends_ns else None
