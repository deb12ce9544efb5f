"""Counting the requests that have begun and not ended, so that those which are never recorded show in seals.

`begin` adds one to a word that belongs to its stamps, and `record` and `discard` take one off. Only the
changes are reported, so a request may begin in one process or stream and end in another.

A node that has recorded nothing may only be handing out arms. Or it may have hung at its first request, and
then it still holds that. So it counts once it has held a request for a whole turn, unless it has ever let go
of one that had not ended. If it does that later, it takes its counts back.
"""

import sys
import weakref
from array import array
from collections import Counter
from collections.abc import Iterable
from contextlib import AbstractContextManager, nullcontext
from itertools import count
from typing import NamedTuple

from switchback.node import unpatched
from switchback.node._request import take_word
from switchback.wire.batch import Unrecorded
from switchback.wire.stamp import Stamp

_lock: AbstractContextManager[object]


def renew_lock() -> None:
    """Call it in a forked child.

    With no GIL a dictionary has a lock of its own. If threads queue for that, a fork can leave it with one
    that the child does not have. So they queue for this one instead, which the child can replace.
    """
    global _lock
    _lock = unpatched.RLock() if "t" in sys.abiflags else nullcontext()


renew_lock()


class Words(NamedTuple):
    open: memoryview
    freed: memoryview
    """The node's requests that the app let go of before they had ended."""


class _Count(NamedTuple):
    blocks: tuple[tuple[str, int], ...]
    word: "array[int]"
    handle: "weakref.ref[memoryview]"
    """Once this is dead, no request can change the word."""


class OpenRequests:
    """For any thread."""

    def __init__(self) -> None:
        self.is_measuring = False
        """Until the node has recorded something, it may be there only to hand out arms or tokens."""
        self._freed = array("q", [0])
        self._held: list[Unrecorded] | None = None
        """What it has reported since it seemed to hang, with nothing recorded."""
        self._had_open = False
        self.has_uncounted = False
        """It has recorded a request that it did not count, so its counts would pass for complete."""
        self._counts: dict[int, _Count] = {}
        self._numbers = count()

    def new_words(self, stamps: Iterable[Stamp]) -> Words:
        return self._add(tuple((stamp.experiment, stamp.block) for stamp in stamps), 0)

    def put_back(self, changes: Iterable[Unrecorded]) -> None:
        for each in changes:
            self._add(((each.experiment, each.block),), each.change)

    def look_for_held(self) -> None:
        """Call it once a turn."""
        with _lock:
            counts = self._counts.copy()
        had_open, self._had_open = self._had_open, any(each.word[0] > 0 for each in counts.values())
        if had_open and self._had_open and not self._freed[0]:
            self._held = self._held or []

    def take_held(self) -> tuple[Unrecorded, ...] | None:
        """`take`, for a node that has recorded nothing. None if it does not count."""
        if (held := self._held) is None:
            return None
        if self._freed[0]:
            self._held = None
            self.put_back(held)
            return tuple(Unrecorded(each.experiment, each.block, -each.change) for each in held)
        changes = self.take()
        self._held = [*held, *changes]
        return changes

    def take(self) -> tuple[Unrecorded, ...]:
        """The changes since the last call."""
        changes = Counter[tuple[str, int]]()
        self._held = None
        for blocks, word, _ in self._sweep():
            if change := take_word(word):
                changes.update(dict.fromkeys(blocks, change))
        return tuple(Unrecorded(*block, change) for block, change in changes.items() if change)

    def _add(self, blocks: tuple[tuple[str, int], ...], change: int) -> Words:
        if not self.is_measuring and self._held is None:  # Nobody takes these, so they would pile up.
            self._sweep()
        handle = memoryview(word := array("q", [change]))
        with _lock:
            self._counts[next(self._numbers)] = _Count(blocks, word, weakref.ref(handle))
        return Words(handle, memoryview(self._freed))

    def _sweep(self) -> Iterable[_Count]:
        """Returns them all, and forgets those that can no longer change."""
        with _lock:
            counts = self._counts.copy()
            for number, each in counts.items():
                if each.handle() is None:
                    self._counts.pop(number, None)
        return counts.values()
