"""Counting the requests that have begun and not ended, so that those which are never recorded show in seals.

`begin` adds one to a word that belongs to its stamps, and `record` and `discard` take one off. Only the
changes are reported, so a request may begin in one process or stream and end in another.

A node that has recorded nothing may only be handing out arms. Or it may have hung at its first request, and
then it still holds that. So it counts only the requests that it holds, once one has lasted a whole turn.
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
    """Of the open requests, those that the app no longer holds."""


class _Count(NamedTuple):
    blocks: tuple[tuple[str, int], ...]
    word: "array[int]"
    freed: "array[int]"
    handle: "weakref.ref[memoryview]"
    """Once this is dead, no request can change the word."""


class OpenRequests:
    """For any thread."""

    def __init__(self) -> None:
        self.is_measuring = False
        """Until the node has recorded something, it may be there only to hand out arms or tokens."""
        self.has_held = False
        """It has held some request from one call of `look_for_held` to the next."""
        self._open_before: dict[int, int] = {}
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
        with _lock:
            counts = self._counts.copy()
        before, self._open_before = self._open_before, {key: each.word[0] for key, each in counts.items()}
        self.has_held |= any(
            each.freed[0] < min(before.get(key, 0), self._open_before[key]) for key, each in counts.items()
        )

    def take(self) -> tuple[Unrecorded, ...]:
        """The changes since the last call."""
        changes = Counter[tuple[str, int]]()
        for blocks, word, freed, _ in self._sweep():
            let_go = take_word(freed)
            if change := take_word(word) - (0 if self.is_measuring else let_go):
                changes.update(dict.fromkeys(blocks, change))
        return tuple(Unrecorded(*block, change) for block, change in changes.items() if change)

    def _add(self, blocks: tuple[tuple[str, int], ...], change: int) -> Words:
        if not (self.is_measuring or self.has_held):  # Nobody takes these, so they would pile up.
            self._sweep()
        handle = memoryview(word := array("q", [change]))
        freed = array("q", [0])
        with _lock:
            self._counts[next(self._numbers)] = _Count(blocks, word, freed, weakref.ref(handle))
        return Words(handle, memoryview(freed))

    def _sweep(self) -> Iterable[_Count]:
        """Returns them all, and forgets those that can no longer change."""
        with _lock:
            counts = self._counts.copy()
            for number, each in counts.items():
                if each.handle() is None:
                    self._counts.pop(number, None)
        return counts.values()
