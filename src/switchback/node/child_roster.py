"""The forked children that are using their parent's stream, in memory that they all share.

A child enters its pid at its first request, and takes it out as it ends in order, or starts its own stream.
So a pid that is still there when its process has gone is a death. The roster is in the spool if it fits,
so that an adopter tells of those that a dead parent did not.
"""

import mmap
import os
from collections.abc import Iterator
from pathlib import Path

from switchback.node import _process
from switchback.node._request import compare_and_swap
from switchback.node.guarded_map import is_lost
from switchback.node.spool.page import WORD_BYTES

SEATS = 4096
"""Each is a pid, its last sign of life on the monotonic clock, and when the kernel says that it started."""
_SEAT_WORDS = 3
_PID_BITS = 22
ROSTER_NAME = "page-roster"
ROSTER_BYTES = _SEAT_WORDS * SEATS * WORD_BYTES


class ChildRoster:
    def __init__(self, memory: mmap.mmap) -> None:
        self._memory = memory
        self._words = memoryview(self._memory).cast("q")

    @property
    def is_lost(self) -> bool:
        return is_lost(self._memory)

    @property
    def is_empty(self) -> bool:
        return not any(self._words[::_SEAT_WORDS])

    def join(self) -> int | None:
        """This process's seat. None if there is no room."""
        pid = os.getpid()
        for seat in (number % SEATS for number in range(pid, pid + SEATS)):
            if self._swap(seat, 0, pid):
                self._words[_SEAT_WORDS * seat + 2] = _start_of(pid) << _PID_BITS | pid
                if not self.is_lost and _process.clear_at_end(self._words[_SEAT_WORDS * seat :]):
                    return seat
                self.leave(seat)
                break
        return None

    def note_alive(self, seat: int, now_us: int) -> None:
        self._words[_SEAT_WORDS * seat + 1] = now_us

    def leave(self, seat: int) -> None:
        self._swap(seat, os.getpid(), 0)

    def retake(self, seat: int) -> bool:
        """One that this process has left. False if another has it now."""
        return self._swap(seat, 0, os.getpid())

    def take_dead(self) -> Iterator[tuple[int, int]]:
        """The pid of each child that has died, and its last sign of life."""
        for seat, pid in enumerate(self._words[::_SEAT_WORDS].tolist()):
            if 0 < pid < 1 << _PID_BITS and (
                has_ended(pid) or _is_another(pid, self._words[_SEAT_WORDS * seat + 2])
            ):
                alive_us = self._words[_SEAT_WORDS * seat + 1]
                if self._swap(seat, pid, 0):
                    yield pid, alive_us

    def _swap(self, seat: int, expected: int, new: int) -> bool:
        return compare_and_swap(self._memory, _SEAT_WORDS * seat * WORD_BYTES, expected, new)


def has_ended(pid: int) -> bool:
    """Also if nobody has waited for it yet."""
    try:
        os.kill(pid, 0)
        return _stat_of(pid)[0] == b"Z"
    except OSError as error:
        return isinstance(error, ProcessLookupError)


def _is_another(pid: int, start: int) -> bool:
    """A new container uses the same pids. A start that lacks this pid is that of the seat's last child."""
    started, its_pid = divmod(start, 1 << _PID_BITS)
    return its_pid == pid and started != 0 and _start_of(pid) not in (0, started)


def _start_of(pid: int) -> int:
    """0 if it is not known."""
    try:
        return int(_stat_of(pid)[19])
    except (OSError, IndexError):
        return 0


def _stat_of(pid: int) -> list[bytes]:
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
