"""How a forked child knows that its parent still answers for the settings that it was born with.

Such a child may serve without ever using its node. So it starts a stream of its own once the parent moves on.
Until then it costs the servers nothing, and one that soon exits or runs another program is never seen.

A parent that runs another program keeps its pid, so it also holds a pipe, which the kernel then closes.
"""

import mmap
import os

from switchback.node.child_roster import has_ended
from switchback.node.pending_children import Tie, untie
from switchback.node.spool.page import WORD_BYTES

LOOK_S = 0.1
"""A child answers from its last look, so this costs it measurements and never mislabels one."""


class ParentWatch:
    """The parent makes it before a fork."""

    def __init__(self) -> None:
        self._shared = memoryview(mmap.mmap(-1, WORD_BYTES)).cast("q")
        self._pid, self._changes = os.getpid(), 0
        reading, writing = (Tie(end, os.fstat(end)) for end in os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC))
        self._reading, self._writing = [reading], [writing]

    def disown(self) -> None:
        """In a new child."""
        untie(self._writing)

    def close(self) -> None:
        untie(self._writing)
        untie(self._reading)

    def note_change(self) -> None:
        """For the parent, before it touches the settings or stops vouching for them."""
        self._shared[0] = self._changes = self._changes + 1

    def is_unchanged(self) -> bool:
        """For a child, whose own count has stood still since the fork."""
        return self._shared[0] == self._changes and self._is_held() and not has_ended(self._pid)

    def _is_held(self) -> bool:
        """A child that has closed its descriptors cannot tell."""
        try:
            for descriptor, pipe in self._reading:
                if os.path.samestat(os.fstat(descriptor), pipe):
                    os.readv(descriptor, [bytearray(1)])  # Under eventlet, `os.read` would wait.
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False
