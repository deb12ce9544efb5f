"""Lines of JSON on a Unix socket that never blocks."""

import _socket
import asyncio
import os
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

import msgspec

from switchback.errors import FormatError
from switchback.node.descriptors import close_own_socket
from switchback.node.relayed.protocol import Line

T = TypeVar("T")


class Lines(Generic[T]):
    def __init__(self, socket: _socket.socket, decoder: "msgspec.json.Decoder[T]", limit_bytes: int) -> None:
        socket.setblocking(False)
        self.socket = socket
        self._opened = os.fstat(socket.fileno())
        self.unsent = b""
        self._decoder = decoder
        self._limit_bytes = limit_bytes
        self._begun = b""
        self._loop: asyncio.AbstractEventLoop | None = None

    def watch(self, on_readable: Callable[[], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self.socket.fileno(), on_readable)
        if self.unsent:
            self._write()

    def read(self) -> Iterator[T]:
        """What has arrived. Raises OSError once the other end has hung up, or FormatError."""
        try:
            data = self.socket.recv(1 << 16)
        except BlockingIOError:
            return
        if not data:
            raise ConnectionError("the other end hung up")
        *lines, self._begun = (self._begun + data).split(b"\n")
        if max(len(self._begun), len(self.unsent)) > self._limit_bytes:
            raise FormatError(f"a line, or what is left unread, is over {self._limit_bytes} bytes")
        for line in lines:
            try:
                yield self._decoder.decode(line)
            except (ValueError, RecursionError) as error:
                raise FormatError(f"malformed line: {error}") from error

    def send(self, message: Line) -> None:
        is_idle = not self.unsent
        self.unsent += msgspec.json.encode(message) + b"\n"
        if is_idle:
            self._write()

    def _write(self) -> None:
        try:
            self.unsent = self.unsent[self.socket.send(self.unsent, _socket.MSG_NOSIGNAL) :]
        except BlockingIOError:
            pass
        except OSError:  # `read` will say so.
            self.unsent = b""
        if self.unsent and self._loop:
            self._loop.add_writer(self.socket.fileno(), self._write_more, self._loop)

    def _write_more(self, loop: asyncio.AbstractEventLoop) -> None:
        loop.remove_writer(self.socket.fileno())
        self._write()

    def close(self) -> None:
        if self._loop:
            self._loop.remove_reader(self.socket.fileno())
            if self.unsent:
                self._loop.remove_writer(self.socket.fileno())
        self._loop = None
        self.socket.close()

    def disown(self) -> None:
        """In a forked child, which must not touch its parent's loop."""
        close_own_socket(self.socket, self._opened)
