"""What the forks of one node tell each other, since a series does not say which process served a request."""

import mmap
import os

from switchback.node.child_roster import has_ended
from switchback.node.shared_memory import Word
from switchback.node.spool.page import WORD_BYTES


class Family:
    """Made before any fork."""

    has_series = Word(0)
    """Series measure some experiment, so every fork of a process with a callback must follow."""
    has_serving_child = Word(1)
    """Some fork has used the node, and so answers for itself."""
    unheard_us = Word(2)
    """When a fork that follows was last seen with no grant, past its start. It runs control, and no server
    may know of it, so nobody vouches meanwhile."""

    def __init__(self) -> None:
        self.words = memoryview(mmap.mmap(-1, 3 * WORD_BYTES)).cast("q")
        self._first_pid = os.getpid()

    @property
    def is_fork(self) -> bool:
        return os.getpid() != self._first_pid

    @property
    def needs_followers(self) -> bool:
        """Once the first process has ended, as a daemon's does, nobody would tell of new series."""
        return bool(self.has_series) or has_ended(self._first_pid)
