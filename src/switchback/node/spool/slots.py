"""Memory to which forked children, or a relay's client, write. README.md, beside this, has the layout.

It is a row of slots, each a small page behind one word of state. Every change to that word is a
compare-and-swap, so no process ever waits for another, and any of them may be killed or paused at any
instant.

A child claims a free slot. For each row it marks the slot busy, copies, and then commits the new length. The
reader seals every claimed slot, takes the committed rows, logs them, and frees the slot. A row whose commit
came after the seal fails, and its child writes it elsewhere. So each row is taken exactly once.

A child's slot ends in a word that is never 0, and the first slot's counts the cuts that have been logged. So
an adopter can tell if a slot, or the end of the log, has been wiped.
"""

import mmap
import os
import struct

from switchback.node._request import compare_and_swap, extend_check
from switchback.node.guarded_map import is_lost
from switchback.node.spool.page import (
    CHECK_BYTES,
    CHECK_HEAD,
    CHECK_WORDS,
    HEADER_BYTES,
    MAGIC,
    NO_CHECK,
    WORD_BYTES,
    Table,
    recover_page,
)

SLOTS_NAME = "page-children"
SLOT_BYTES = 4096
MAX_SLOTS = 256

_STATE = struct.Struct("q")
_END, _END_MAGIC = struct.Struct("<4sI"), b"SLOT"
ROOM_BYTES = SLOT_BYTES - _STATE.size - CHECK_BYTES - _END.size
_LENGTH = 0xFFF
_BUSY, _SEALED, _ODD_CUT = 1 << 12, 1 << 13, 1 << 14
OWNER_SHIFT, _PID_BITS = 16, 22


def new_owner() -> int:
    """The state of an empty slot of this process. Pids can repeat, so it is partly random."""
    return (int.from_bytes(os.urandom(3)) << _PID_BITS | os.getpid()) << OWNER_SHIFT


class SlotStates:
    """Who has each slot, and how much of it is committed. What it holds is up to a subclass."""

    def __init__(self, memory: mmap.mmap | memoryview, slot_bytes: int) -> None:
        self.unused_from = len(memory)
        """Slots are claimed in order. So from here on, none after a free one has ever been used."""
        self._memory = memory
        self._starts = range(0, len(memory) - slot_bytes + 1, slot_bytes)
        self._unit_bytes = slot_bytes // (_LENGTH + 1)
        """Of the length in a state."""
        self._sealed: list[int] = []

    def _state(self, start: int) -> int:
        return int(_STATE.unpack_from(self._memory, start)[0])

    def claim(self, owner: int) -> int | None:
        """Where the slot starts. None if all are taken, or the stream has ended."""
        return next(
            (start for start in self._starts if compare_and_swap(self._memory, start, 0, owner)), None
        )

    @property
    def crowded(self) -> bool:
        """Slots are claimed in order, so this looks at the middle one, of `MAX_SLOTS` at most."""
        middle = self._starts[min(len(self._starts), MAX_SLOTS) // 2]
        return bool(self._state(min(middle, self.unused_from)) and self._state(middle))

    def seal(self, cuts: int, *, last: bool) -> list[tuple[int, bytes | memoryview]]:
        """Each owner's entries from after `cuts` earlier calls which found some. Log them, and then `free`.

        After the last call no slot can be claimed.
        """
        mark, found, self._sealed = _mark(cuts), list[tuple[int, bytes | memoryview]](), []
        for start in self._starts:
            state = self._state(start)
            if start >= self.unused_from:
                if not (state or last):
                    break
                self.unused_from = start + self._starts.step
            while (state or last) and not state & _SEALED:
                swapped = compare_and_swap(self._memory, start, state, state | mark)
                state = state | mark if swapped else self._state(start)
            if state and not last:
                self._sealed.append(start)
            # A slot with the other mark was logged by a reader that died before it could free it.
            if state & (_SEALED | _ODD_CUT) == mark and (length := state & _LENGTH):
                at, owner = start + _STATE.size, state >> OWNER_SHIFT << OWNER_SHIFT
                found.append((owner, self._memory[at : at + length * self._unit_bytes]))
        return found

    def free(self) -> None:
        """A slot whose owner is still copying into it is only emptied, and freed another time."""
        for start in self._sealed:
            while True:
                state = self._state(start)
                copying = state & _BUSY and self.is_owner_alive(state)
                if compare_and_swap(self._memory, start, state, state & ~_LENGTH if copying else 0):
                    break
        self._sealed = []

    def reopen(self, cuts: int | None) -> None:
        """Follow a reader that died with `cuts` in its log, or with no log. It had sent nothing sealed."""
        for start in self._starts:
            while (state := self._state(start)) & _SEALED:
                is_logged = cuts is not None and state & (_SEALED | _ODD_CUT) != _mark(cuts)
                if is_logged or not state & _LENGTH:
                    self._sealed.append(start)
                    break
                compare_and_swap(self._memory, start, state, state & ~(_SEALED | _ODD_CUT))
        self.free()

    def is_owner_alive(self, state: int) -> bool:
        return is_alive(state)


class Slots(SlotStates):
    """Of forked children. A relay's clients have neither the check words nor the marks at the ends."""

    def __init__(self, memory: mmap.mmap | memoryview) -> None:
        super().__init__(memory, SLOT_BYTES)

    @property
    def is_lost(self) -> bool:
        """Their file has failed this process, which no longer shares them with any other."""
        return is_lost(self._memory)

    def mark_ends(self) -> None:
        """For the parent, before any fork."""
        for start in self._starts:
            _END.pack_into(self._memory, start + SLOT_BYTES - _END.size, _END_MAGIC, 0)

    def note_logged(self, cuts: int) -> None:
        self._memory[SLOT_BYTES - _END.size : SLOT_BYTES] = _END.pack(_END_MAGIC, cuts % (1 << 32))

    def fit(self, cuts: int) -> bool:
        """Whether they are all there, and a log with so many cuts has every row that has left them."""
        ends = [_END.unpack_from(self._memory, start + SLOT_BYTES - _END.size) for start in self._starts]
        marked = [logged for magic, logged in ends if magic == _END_MAGIC]
        return not marked or (len(marked) == len(ends) and marked[0] <= cuts)  # 0.6.0 marked none.

    def write(self, start: int, owner: int, length_bytes: int, data: bytes) -> bool:
        """Add `data` after the `length_bytes` that `owner` has written. False if it has lost the slot."""
        memory, state = self._memory, owner | (length_bytes and CHECK_BYTES + length_bytes)
        if not compare_and_swap(memory, start, state, state | _BUSY):
            return False
        committed = False
        try:
            self._copy(start + _STATE.size + CHECK_BYTES, length_bytes, data)
            longer = owner | CHECK_BYTES + length_bytes + len(data)
            committed = compare_and_swap(memory, start, state | _BUSY, longer)
        finally:
            while not committed and not compare_and_swap(
                memory, start, (now := self._state(start)), now & ~_BUSY
            ):
                pass
        return committed and not self.is_lost

    def _copy(self, first: int, length_bytes: int, data: bytes) -> None:
        """The check word of the committed entries stays, since the slot may be sealed at any instant."""
        memory, words_at = self._memory, first - CHECK_WORDS.size
        if not length_bytes:
            memory[first - CHECK_BYTES : first] = CHECK_HEAD + NO_CHECK + bytes(WORD_BYTES)
        memory[first + length_bytes : first + length_bytes + len(data)] = data
        checks = CHECK_WORDS.unpack_from(memory, words_at)
        spare = int(checks[0] >> 32 == length_bytes)
        at, check = words_at + spare * WORD_BYTES, extend_check(checks[1 - spare], data)
        memory[at : at + WORD_BYTES] = check.to_bytes(WORD_BYTES, "little")

    def take_by_owner(self, cuts: int, *, last: bool) -> tuple[dict[int, Table], bool]:
        """As `seal`, for slots that each number their own shapes. False if some rows were damaged."""
        taken, whole = dict[int, Table](), True
        for owner, entries in self.seal(cuts, last=last):
            whole &= recover_page(MAGIC + b"\0" + entries, HEADER_BYTES, taken.setdefault(owner, Table()))
        return taken, whole

    def take(self, table: Table, cuts: int, *, last: bool) -> tuple[int, bool]:
        """The same, into one table. Returns the number of rows and notes."""
        taken, whole = self.take_by_owner(cuts, last=last)
        entries = sum(found.rows + len(found.notes) for found in taken.values())
        for found in taken.values():
            table.absorb(found)
        return entries, whole


def _mark(cuts: int) -> int:
    return _SEALED | (0 if cuts % 2 else _ODD_CUT)


def is_alive(owner: int) -> bool:
    try:
        os.kill(owner >> OWNER_SHIFT & (1 << _PID_BITS) - 1, 0)
    except OSError as error:
        return not isinstance(error, ProcessLookupError)
    return True
