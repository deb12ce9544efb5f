"""Where rows wait for the next cut: one page, and a bounded spill in memory should that fill first.

A request that has a writer for its shape never comes here. The rest take a lock that is held only to swap
a pointer or to append, never over I/O.
"""

import contextlib
from collections.abc import Callable
from typing import Protocol

from switchback.node import unpatched
from switchback.node.descriptors import was_forked_by_c
from switchback.node.exits import wait_for_the_end
from switchback.node.spool.page import Note, Page, Shape, Table, Writer, anonymous_memory

SPILL_BYTES = 64 << 20
"""Address space only, until it is written."""
BURST_BYTES = 128 << 10
"""A page is replaced while it still has this much room, or a quarter of its size if that is more."""
CUT_BYTES = 1 << 20
"""So many rows make a batch worth sending at once, and a longer cut would hold up flips."""
MOST_CUT_BYTES = 2 * CUT_BYTES
"""For a batch that waits for other nodes' turns."""


class RowSink(Protocol):
    """A recorder, or in a forked child the way to its parent's stream."""

    non_numbers: set[str]

    def append(self, shape: Shape, row: bytes) -> Writer | None: ...


class OwnSink(RowSink, Protocol):
    """A `Recorder`, or what a relay's client has in its place."""

    new_sink: Callable[[], RowSink] | None
    successor: Callable[[], RowSink] | None


class Recorder:
    def __init__(self, page: Page, on_full: Callable[[], object]) -> None:
        """`on_full` is called on a request's thread, to ask for an early cut or a warning."""
        self.page = page
        self.new_sink: Callable[[], RowSink] | None = None
        """Set in a forked child, where this recorder's page is the parent's."""
        self.successor: Callable[[], RowSink] | None = None
        """Set if the process's exit closes the stream, since the process may yet live on."""
        self.non_numbers: set[str] = set()
        """Metrics that were given a value such as text."""
        self.overflowed = self.used_after_close = False
        self._on_full = on_full
        self._spill: Page | None = None
        self._closed = False
        self._taken = self._dropped = self._dropped_taken = 0
        self._writing = unpatched.RLock()
        self._reading = unpatched.Lock()
        self._set_alarm()

    def append(self, shape: Shape, row: bytes) -> Writer | None:
        """Store one row, or count it as dropped. Returns a writer for more rows of that shape."""
        if self.new_sink:
            return self.new_sink().append(shape, row)
        with self._writing:
            while not self._closed:
                try:
                    writer = appender, tag = (self._spill or self.page).writer(shape)
                    appender.write(tag + row)
                except ValueError:
                    if self.page.clear_alarm():
                        self._on_full()
                    elif not self._start_spill():
                        break
                else:
                    return writer
            closed, successor = self._closed, self.successor
            self._dropped += not (closed and successor)
        if not closed:
            self.overflowed = True
            return None
        wait_for_the_end()
        if successor:
            return successor().append(shape, row)
        if not self.used_after_close:
            self.used_after_close = True
            self._on_full()
        return None

    def note_alive(self, now_us: int) -> None:
        """Call it as an arm takes effect, so that a crash which comes before any row is put down to that."""
        with contextlib.suppress(ValueError):  # A page that is full has rows that are about as new.
            self.page.write_note(Note(now_us))

    def _start_spill(self) -> bool:
        if self.page.spilled:
            return False
        self.page.mark_spilled()
        with contextlib.suppress(OSError):
            self._spill = Page(anonymous_memory(SPILL_BYTES))
        self._on_full()
        return self._spill is not None

    def has_room(self, size_bytes: int) -> bool:
        """Whether the page can take that much more, and still has its reserve."""
        return (
            not (self.page.spilled or self.page.is_damaged)
            and self.page.written_bytes + size_bytes <= self._usable_bytes
        )

    @property
    def _usable_bytes(self) -> int:
        size_bytes = len(self.page.memory)
        return size_bytes - max(size_bytes // 4, min(size_bytes // 2, BURST_BYTES))

    def _set_alarm(self) -> None:
        """The request whose row makes the batch large, or reaches the page's reserve, asks for the cut."""
        with self._writing:
            self.page.set_alarm(min(self.page.read_bytes + CUT_BYTES, self._usable_bytes))

    def let_batch_grow(self) -> bool:
        """To `MOST_CUT_BYTES`. False if the cut was asked for because of anything but `CUT_BYTES`."""
        with self._writing:
            if CUT_BYTES <= self.page.unread_bytes < MOST_CUT_BYTES and self.has_room(1):
                self.page.set_alarm(min(self.page.read_bytes + MOST_CUT_BYTES, self._usable_bytes))
                return True
        return False

    @property
    def unread_bytes(self) -> int:
        return self.page.unread_bytes + (self._spill.unread_bytes if self._spill else 0)

    def take(self, next_page: Page | None = None, *, last: bool = False) -> tuple[Table, int]:
        """The rows since the last call, and how many were dropped. The caller disposes of a replaced page."""
        table = Table()
        with self._reading:
            with self._writing:
                pages = self._pages()
                if next_page or last:
                    for page in pages:
                        page.seal()
                    self.page, self._spill, self._closed = next_page or self.page, None, last
            for page in pages:
                page.read_into(table)
            with self._writing:
                self._dropped, table.damaged_rows = self._dropped + table.damaged_rows, 0
                dropped, self._dropped_taken = self._dropped - self._dropped_taken, self._dropped
            if self.page.is_damaged and not last:
                self._on_full()
            if not last:
                self._set_alarm()
            if next_page or last:
                for spill in pages[1:]:
                    spill.memory.close()
            self._taken += table.rows
        return table, dropped

    def counts(self) -> tuple[int, int, int]:
        """How many measurements were recorded, were dropped here, and await a cut. For any thread."""
        with self._reading:
            uncut = 0 if self._closed else sum(page.count_unread() for page in self._pages())
            dropped = self._dropped
            return self._taken + uncut + dropped, dropped, uncut

    def disown(self, new_sink: Callable[[], RowSink]) -> None:
        """In a forked child: make every inherited writer fail, and send its rows to `new_sink` instead."""
        self.new_sink = new_sink
        for page in self._pages():
            page.seal()
            if not was_forked_by_c():
                page.memory.close()

    def _pages(self) -> list[Page]:
        return [self.page, self._spill] if self._spill else [self.page]
