"""A page: mapped memory to which requests append rows. README.md, beside this, has the layout.

An `Appender` copies and advances in one step under the GIL, so writers need no lock. A page describes
itself: the first row of each shape follows that shape's definition. It is written once and never reused,
so a writer that was preempted for any length of time either lands in it or gets an error and tries the next.
"""

import mmap
import struct
from collections.abc import Iterator
from itertools import count
from typing import Annotated

import msgspec

from switchback.errors import FormatError
from switchback.node._request import Appender, extend_check
from switchback.wire._columns import gather
from switchback.wire.batch import Unrecorded
from switchback.wire.frames import decode
from switchback.wire.limits import MAX_EXPERIMENTS, Count
from switchback.wire.stamp import Stamp

MAGIC = b"SWPAGE\x01"
HEADER_BYTES = 8
"""The magic, then one byte that is set once rows have gone to memory for want of room."""
WORD_BYTES = 8
_TAG = struct.Struct("<q")
_DEFINITION = struct.Struct("<qII")

Writer = tuple[Appender, bytes]
"""Where the rows of one shape go, and the tag that starts each."""


class Shape(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stamps: Annotated[tuple[Stamp, ...], msgspec.Meta(max_length=MAX_EXPERIMENTS)]
    metrics: tuple[str, ...]
    labels: tuple[str, ...] = ()
    """The names of the columns that stand for them in a batch. They take no room in a row."""
    has_durations: bool = False
    """The last digits of a row's time say how long its request took. Those of 0.4.0 mean nothing."""

    @property
    def words(self) -> int:
        return len(self.metrics) + 2


class Note(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a process says beside its rows, in case it is killed before any cut."""

    alive_us: Count
    """On the monotonic clock."""
    unrecorded: tuple[Unrecorded, ...] = ()


_NOTE_NUMBER = 0
_shape_decoder = msgspec.msgpack.Decoder(Shape)
_note_decoder = msgspec.msgpack.Decoder(Note)


class Table(dict[Shape, bytearray]):
    """Whole rows, by shape."""

    notes: tuple[Note, ...] = ()
    """Those that `recover_page` has found."""
    damaged_rows = 0
    """Left out for failing their checksum, as far as they could be counted."""

    def add(self, shape: Shape, rows: bytearray) -> None:
        if (held := self.setdefault(shape, rows)) is not rows:
            held += rows

    def absorb(self, other: "Table") -> None:
        """Its rows may change along with these from now on."""
        self.notes += other.notes
        self.damaged_rows += other.damaged_rows
        for shape, rows in other.items():
            self.add(shape, rows)

    @property
    def rows(self) -> int:
        return sum(len(rows) // (shape.words * WORD_BYTES) for shape, rows in self.items())


def anonymous_memory(size_bytes: int) -> mmap.mmap:
    return mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)


def definition(number: int, shape: Shape) -> tuple[bytes, bytes]:
    """The entry that defines a shape, and the tag that starts each of its rows."""
    return _entry(number, shape), _TAG.pack(number << 32 | shape.words)


def note_entry(note: Note) -> bytes:
    return _entry(_NOTE_NUMBER, note)


def _entry(number: int, content: Shape | Note) -> bytes:
    body = msgspec.msgpack.encode(content)
    padded = body + bytes(-len(body) % WORD_BYTES)
    return _DEFINITION.pack(2 + len(padded) // WORD_BYTES, number, len(body)) + padded


CHECK_WORDS = struct.Struct("<QQ")
CHECK_HEAD = _DEFINITION.pack(5, _NOTE_NUMBER, 2) + msgspec.msgpack.encode([0]).ljust(WORD_BYTES, b"\0")
"""With the two words, it is the first entry. To an earlier release that is a note which says nothing."""
CHECK_BYTES = len(CHECK_HEAD) + CHECK_WORDS.size
NO_CHECK = b"\xff" * WORD_BYTES
_CHECK_WORD = struct.Struct("Q")
_FIRST_ENTRY = HEADER_BYTES + CHECK_BYTES
_END_NOTE = note_entry(Note(0))
"""Rows that have turned to zeros are damage if anything follows them."""


class Page:
    def __init__(self, memory: mmap.mmap) -> None:
        self.memory = memory
        self._appender = Appender(memory)
        self._appender.write(MAGIC + b"\0" + CHECK_HEAD + NO_CHECK)
        self._appender.begin_check()
        self.read_bytes = self._counted_bytes = _FIRST_ENTRY
        self._counted_rows = 0
        self._read_check = 0
        """What the check word was at `read_bytes`."""
        self.is_damaged = False
        """Then no later row of it is believed either, since a definition may be lost."""
        self._shapes: dict[int, Shape] = {}
        self._writers: dict[Shape, Writer] = {}
        self._numbers = count(1)
        self._has_alarm = False

    def writer(self, shape: Shape) -> Writer:
        """This or the writer raises ValueError once the page is full or sealed."""
        if shape not in self._writers:
            self._writers[shape] = self._define(shape)
        return self._writers[shape]

    def _define(self, shape: Shape) -> Writer:
        entry, tag = definition(next(self._numbers), shape)
        self._appender.write(entry)
        return self._appender, tag

    def write_note(self, note: Note) -> None:
        """Raises ValueError once the page is full or sealed."""
        self._appender.write(note_entry(note))

    def set_alarm(self, at_bytes: int) -> None:
        """The page acts as if it were full from there on, until the alarm is cleared."""
        self._appender.stop_at(at_bytes)
        self._has_alarm = True

    def clear_alarm(self) -> bool:
        """False if there was none."""
        had_alarm, self._has_alarm = self._has_alarm, False
        if had_alarm:
            self._appender.stop_at(len(self.memory))
        return had_alarm

    @property
    def written_bytes(self) -> int:
        return self._appender.written_bytes

    @property
    def unread_bytes(self) -> int:
        return self._appender.written_bytes - self.read_bytes

    @property
    def spilled(self) -> bool:
        return bool(self.memory[len(MAGIC)])

    def mark_spilled(self) -> None:
        self.memory[len(MAGIC)] = 1

    def seal(self) -> None:
        """Refuse further rows, and let the memory be closed."""
        self._appender.seal()

    def read_into(self, table: Table, *, consume: bool = True) -> None:
        """Requests may be writing, so the check word says where to stop."""
        least = self.written_bytes
        (check,) = _CHECK_WORD.unpack_from(self.memory, _FIRST_ENTRY - WORD_BYTES)
        data = self.memory[self.read_bytes : (end := _FIRST_ENTRY + (check >> 32))]
        is_sound = least <= end <= self.written_bytes and not end % WORD_BYTES
        self.is_damaged |= not (is_sound and extend_check(self._read_check, data) == check)
        if self.is_damaged:
            table.damaged_rows += self._most_rows(self.read_bytes, end := self.written_bytes)
        elif data:
            for shape, rows in _parse(data, self._shapes, []):
                table.add(shape, rows)
        if consume:
            self.read_bytes = self._counted_bytes = end
            self._counted_rows, self._read_check = 0, check

    def count_unread(self) -> int:
        """It looks only at the rows since it was last asked."""
        end = self.written_bytes
        self._counted_rows += self._most_rows(self._counted_bytes, end)
        self._counted_bytes = end
        return self._counted_rows

    def _most_rows(self, start: int, end: int) -> int:
        """Exact, unless damage hides where they begin."""
        try:
            found = _parse(self.memory[start:end] + _END_NOTE, self._shapes, [])
            return sum(len(rows) // (shape.words * WORD_BYTES) for shape, rows in found)
        except FormatError:
            return (end - start) // WORD_BYTES // min((each.words for each in list(self._writers)), default=2)


def recover_page(data: bytes, read_bytes: int, table: Table) -> bool:
    """Add a dead process's rows after `read_bytes`. False if it had rows that are not among them."""
    before, end = table.rows, _intact_bytes(data)
    whole = _read_page(data[:end], read_bytes, table)
    if data.count(0, end) == len(data) - end:
        return whole
    _read_page(data, read_bytes, unchecked := Table())
    table.damaged_rows += unchecked.rows - (table.rows - before)
    return False


def _intact_bytes(data: bytes) -> int:
    """No page of an earlier release has the second or the third word of `CHECK_HEAD`."""
    start = HEADER_BYTES + CHECK_BYTES
    if not any(data.startswith(CHECK_HEAD[at : at + WORD_BYTES], HEADER_BYTES + at) for at in (8, 16)):
        return len(data)
    if len(data) < start or not data.startswith(CHECK_HEAD, HEADER_BYTES):
        return 0
    checks = CHECK_WORDS.unpack_from(data, start - CHECK_WORDS.size)
    ends = {check: start + (check >> 32) for check in checks}
    return max((end for check, end in ends.items() if extend_check(0, data[start:end]) == check), default=0)


def _read_page(data: bytes, read_bytes: int, table: Table) -> bool:
    if not data.startswith(MAGIC) or not HEADER_BYTES <= read_bytes <= len(data):
        return False
    shapes: dict[int, Shape] = {}
    notes: list[Note] = []
    try:
        for _ in _parse(data[HEADER_BYTES:read_bytes], shapes, []):
            pass
        for shape, rows in _parse(data[read_bytes:], shapes, notes):
            table.add(shape, rows)
    except FormatError:
        return False
    finally:
        table.notes += tuple(note for note in notes if note != Note(0))
    return not data[len(MAGIC)]


def read_entries(data: bytes) -> Table:
    """Of entries among which no number stands for two shapes. Raises FormatError."""
    table, notes = Table(), list[Note]()
    for shape, rows in _parse(data, {}, notes):
        table.add(shape, rows)
    table.notes = tuple(notes)
    return table


def _parse(data: bytes, shapes: dict[int, Shape], notes: list[Note]) -> Iterator[tuple[Shape, bytearray]]:
    """Yield rows by shape, and add to the other two. On damage, yield the rows before it and then raise."""
    if len(data) % WORD_BYTES:
        raise FormatError("a page ends inside a word")
    found: dict[int, bytearray] = {}
    at, end, numbers = 0, len(data) // WORD_BYTES, set()
    while (at := gather(data, at, found)) < end:
        (tag,) = _TAG.unpack_from(data, at * WORD_BYTES)
        if tag in shapes and tag not in found:
            found[tag] = bytearray()
        elif 2 <= tag <= end - at:  # A definition or a note, whose tag is only its length.
            _, number, size = _DEFINITION.unpack_from(data, at * WORD_BYTES)
            start = at * WORD_BYTES + _DEFINITION.size
            try:
                if number == _NOTE_NUMBER:
                    notes.append(decode(_note_decoder, data[start : start + size], "note"))
                elif number not in numbers:  # Each slot of a relay's client defines its shapes again.
                    numbers.add(number)
                    shape = decode(_shape_decoder, data[start : start + size], "shape")
                    shapes[number << 32 | shape.words] = shape
            except FormatError:
                break
            at += tag
        else:
            break
    yield from ((shapes[tag], rows) for tag, rows in found.items() if rows)
    if data.count(0, at * WORD_BYTES) != (end - at) * WORD_BYTES:
        raise FormatError(f"a page is damaged at word {at}")
