"""A connection between two servers that has been taken over from HTTP, to carry writes.

aiohttp copies a body twice on its way in, and spends a millisecond on a call. Here a message is its 4-byte
length and its bytes, which TLS decrypts straight into their final buffer. A write is two messages, a `Place`
and the frames, unless those are in a shared buffer. Its answer is one: empty once they are synced, or else
why not.
"""

import asyncio
from collections import deque
from collections.abc import Callable

import msgspec

from switchback.errors import UnavailableError
from switchback.segments.pack import MAX_FRAME_BYTES

UPGRADE = {"Connection": "Upgrade", "Upgrade": "tcp"}
SHARES_BUFFER = "Switchback-Shares-Buffer"
"""The header by which a server takes up the offer of one."""
_LENGTH_BYTES = 4
_MOST_UNREAD = 2
_FIRST_BYTES = 32 << 10
"""So much goes with the lengths, so that a small write wakes its server once."""
_PIECE_BYTES = 256 << 10
"""TLS copies all that it is given twice, and keeps one of those buffers for as long as the connection."""


class Place(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    pack: str
    offset: int
    shared_bytes: int = 0
    """The size of the frames, if they are in the shared buffer."""


class Channel(asyncio.BufferedProtocol):
    _empty: memoryview
    """The part of a length or a message that has yet to come."""
    _filling: memoryview

    def __init__(self, transport: asyncio.Transport) -> None:
        self.open = True
        self.room_for: Callable[[memoryview, int], memoryview | None] | None = None
        """Where to put the message after the next, given the next and the size. It is asked only once."""
        self._last: memoryview | None = None
        self._transport = transport
        self._former = transport.get_protocol()
        self._unread: deque[memoryview] = deque()
        self._unsent: deque[memoryview] = deque()
        self._paused = False
        self._news = asyncio.Event()
        self._expect(None)
        transport.set_protocol(self)

    def send(self, *messages: bytes) -> None:
        """Only the last may be large: the others are copied."""
        *small, last = messages
        lead = [len(message).to_bytes(_LENGTH_BYTES) + message for message in small]
        first, rest = last[:_FIRST_BYTES], memoryview(last)[_FIRST_BYTES:]
        self._unsent.append(memoryview(b"".join([*lead, len(last).to_bytes(_LENGTH_BYTES), first])))
        self._unsent += (rest[at : at + _PIECE_BYTES] for at in range(0, len(rest), _PIECE_BYTES))
        self._send_more()

    async def receive(self) -> memoryview:
        while not self._unread:
            if not self.open:
                raise UnavailableError("the connection was lost")
            self._news.clear()
            await self._news.wait()
        return self._unread.popleft()

    def abort(self) -> None:
        if self.open:
            self.open = False
            self._news.set()
            self._transport.abort()

    def pause_writing(self) -> None:
        self._paused = True

    def resume_writing(self) -> None:
        self._paused = False
        asyncio.get_running_loop().call_soon(self._send_more)  # The transport may be in the midst of a write.

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._empty

    def buffer_updated(self, nbytes: int) -> None:
        self._empty = self._empty[nbytes:]
        while not self._empty:
            if self._in_message:
                self._unread.append(self._filling)
                self._last = self._filling if self.room_for else None
                self._news.set()
                self._expect(None)
            elif (size := int.from_bytes(self._filling)) <= MAX_FRAME_BYTES and len(
                self._unread
            ) < _MOST_UNREAD:
                self._expect(size)
            else:
                self._expect(None)
                self._unread.clear()
                self.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.open = False
        self._news.set()
        self._unsent.clear()
        self._former.connection_lost(exc)
        # TLS keeps our methods. The cycle would hold megabytes of its buffers until a full collection.
        del self._transport, self._former

    def _send_more(self) -> None:
        while self._unsent and self.open and not (self._paused or self._transport.is_closing()):
            self._transport.write(self._unsent.popleft())

    def _expect(self, message_bytes: int | None) -> None:
        """With None, a length."""
        self._in_message = message_bytes is not None
        size, room = _LENGTH_BYTES if message_bytes is None else message_bytes, None
        if self._in_message and self.room_for and self._last is not None:
            room, self.room_for = self.room_for(self._last, size), None
        self._filling = self._empty = room or memoryview(bytearray(size))
