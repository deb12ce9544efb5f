"""Writing to a feed in bulk. A write costs as much as dozens of the messages in it."""

import asyncio
from collections.abc import Callable
from math import inf

from switchback.wire.frames import frame_parts
from switchback.wire.messages import Message

GATHER_S = 0.1
"""How long a message waits for others if nobody is waiting for its answer, unless `gather_for` says more."""
LEAST_GAP_S = 0.04
"""Between two writes, whatever waits. An owner commits five times a second at most."""
BEAT_S = 0.2
"""About the same, for a process that has something for every feed all the time."""
_LARGE_BYTES = 256 << 10
"""This much is worth a write of its own."""


class FeedWriter:
    def __init__(self, write: Callable[[bytes], object]) -> None:
        self.keeps_beat = False
        """Then it writes when the process's other feeds do. Packets that leave together cost far less."""
        self._write = write
        self._loop = asyncio.get_running_loop()
        self._frames: list[bytes] = []
        self._size_bytes = 0
        self._written_s = self._loop.time() - 2 * BEAT_S
        self._timer: asyncio.TimerHandle | None = None
        self._due_s = inf
        self._unwanted_until_s = -inf

    def gather_for(self, wait_s: float) -> None:
        """The other end has no use before then for the next message that can wait."""
        self._unwanted_until_s = self._loop.time() + wait_s

    def say(self, message: Message, *, can_wait: bool = False) -> None:
        """It never goes before the end of this turn of the loop. Order is kept."""
        length, body = frame_parts(message)
        self._frames += length, body
        self._size_bytes += len(body)
        if self._size_bytes >= _LARGE_BYTES:
            self._write_by(0)
        elif not can_wait and self.keeps_beat:
            self._write_by((round(self._written_s / BEAT_S) + 1) * BEAT_S)
        elif not can_wait:
            self._write_by(self._written_s + LEAST_GAP_S)
        elif self._timer is None:
            self._write_by(max(self._loop.time() + GATHER_S, self._unwanted_until_s))

    def write_if_due(self, within_s: float) -> None:
        """For a process that is awake anyway."""
        if self._frames and self._unwanted_until_s <= self._loop.time() + within_s:
            self._flush()

    def discard(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._frames, self._size_bytes, self._timer, self._due_s = [], 0, None, inf

    def _write_by(self, due_s: float) -> None:
        if due_s < self._due_s:
            if self._timer:
                self._timer.cancel()
            self._due_s, self._timer = due_s, self._loop.call_at(max(due_s, self._loop.time()), self._flush)

    def _flush(self) -> None:
        data, self._written_s = b"".join(self._frames), self._loop.time()
        self.discard()
        self._write(data)
