"""What a process's `on_flip` was last called with, in memory that its forked children share.

A child has its own copy of the process's settings, and its parent reaches every other setting that it does.
While the two have had the same calls, that copy is right, and the parent answers for the rest. So a child
that never uses its node need not begin to drive, nor restore control as it ends.
"""

import hashlib
import mmap
from collections.abc import Mapping

import msgspec

from switchback.clock import SECOND_US, Clock
from switchback.node.stamper import Choice

TRUSTED_US = 2 * SECOND_US
"""After the parent's last post. It posts at least every second, unless it is stuck or dead."""


def digest(calls: Mapping[str, Choice]) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(sorted(calls.items()))).digest()[:7])


class ParentCalls:
    def __init__(self, clock: Clock) -> None:
        self._words = memoryview(mmap.mmap(-1, 16)).cast("q")
        self._clock = clock

    def post(self, calls: int) -> None:
        """Before each call begins."""
        self._words[0], self._words[1] = calls, self._clock.monotonic_us() + TRUSTED_US

    def withdraw(self) -> None:
        self._words[1] = 0

    @property
    def is_driving(self) -> bool:
        return self._clock.monotonic_us() < self._words[1]

    def agrees_with(self, calls: int | None) -> bool:
        return self._words[0] == calls and self.is_driving
