"""Writing to a feed in bulk. A write costs as much as dozens of the messages in it."""

import asyncio
from collections.abc import Callable

from switchback.wire.frames import encode_frame
from switchback.wire.messages import Message

GATHER_S = 0.1
"""The longest that a message waits for others, if nobody is waiting for its answer."""


class FeedWriter:
    def __init__(self, write: Callable[[bytes], object]) -> None:
        self._write = write
        self._loop = asyncio.get_running_loop()
        self._frames: list[bytes] = []
        self._soon: asyncio.Handle | None = None
        self._later: asyncio.Handle | None = None

    def say(self, message: Message, *, can_wait: bool = False) -> None:
        """It goes at the end of this turn of the loop, unless it can wait. Order is kept either way."""
        self._frames.append(encode_frame(message))
        if not can_wait:
            self._soon = self._soon or self._loop.call_soon(self._flush)
        elif not (self._soon or self._later):
            self._later = self._loop.call_later(GATHER_S, self._flush)

    def discard(self) -> None:
        for handle in self._soon, self._later:
            if handle:
                handle.cancel()
        self._frames, self._soon, self._later = [], None, None

    def _flush(self) -> None:
        data = b"".join(self._frames)
        self.discard()
        self._write(data)
