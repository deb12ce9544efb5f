"""How a forked child knows that its parent still answers for the settings that it was born with.

Such a child may serve without ever using its node. So it starts a stream of its own once the parent moves on.
Until then it costs the servers nothing, and one that soon exits or runs another program is never seen.

A parent that runs another program keeps its pid, so it also holds a pipe, which the kernel then closes.
One that is paused can tell of nothing, so it beats while it runs.
"""

import asyncio
import mmap
import os

from switchback.node.child_roster import has_ended
from switchback.node.pending_children import Tie, untie
from switchback.node.spool.page import WORD_BYTES

LOOK_S = 0.1
"""A child answers from its last look, so this costs it measurements and never mislabels one."""
PAUSED_LOOKS = 30
"""Without a beat. A child counts its own looks, so a machine that stands still is no pause of the parent."""
_BEAT_S = 0.5


class ParentWatch:
    """The parent makes it before a fork."""

    def __init__(self) -> None:
        self._shared = memoryview(mmap.mmap(-1, 2 * WORD_BYTES)).cast("q")
        """The parent's changes, and its beats."""
        self._pid, self._changes = os.getpid(), 0
        self._beats = self._quiet_looks = 0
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

    def beat(self) -> None:
        """On the parent's loop, which repeats it until `close`."""
        if self._writing:
            self._shared[1] += 1
            asyncio.get_running_loop().call_later(_BEAT_S, self.beat)

    def is_unchanged(self) -> bool:
        """A look by a child, whose own count has stood still since the fork."""
        beats, self._beats = self._beats, self._shared[1]
        self._quiet_looks = self._quiet_looks + 1 if beats == self._beats else 0
        runs = self._quiet_looks <= PAUSED_LOOKS and not has_ended(self._pid)
        return self._shared[0] == self._changes and self._is_held() and runs

    def _is_held(self) -> bool:
        """A child that has closed its descriptors cannot tell."""
        try:
            for descriptor, pipe in self._reading:
                if os.path.samestat(os.fstat(descriptor), pipe):
                    os.readv(descriptor, [bytearray(1)])  # Under eventlet, `os.read` would wait.
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False
