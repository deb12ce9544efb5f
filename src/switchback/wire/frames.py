"""Messages on a byte stream: a 4-byte big-endian length, then that much MessagePack."""

import struct
from collections.abc import Iterator
from typing import Generic, TypeVar

import msgspec

from switchback.errors import FormatError
from switchback.wire.limits import MAX_FRAME_BYTES
from switchback.wire.messages import Grant, Message, NodeMessage, ServerMessage
from switchback.wire.replacements import encodable

T = TypeVar("T")
_length_at = struct.Struct(">I").unpack_from

FROM_NODE: "msgspec.msgpack.Decoder[NodeMessage]" = msgspec.msgpack.Decoder(NodeMessage)
FROM_SERVER: "msgspec.msgpack.Decoder[ServerMessage]" = msgspec.msgpack.Decoder(ServerMessage)


def decode(decoder: "msgspec.msgpack.Decoder[T]", data: bytes | bytearray | memoryview, what: str) -> T:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, ValueError, OverflowError, RecursionError) as error:
        raise FormatError(f"malformed {what}: {error}") from error


def encode_frame(message: Message) -> bytes:
    return b"".join(frame_parts(message))


def frame_parts(message: Message) -> tuple[bytes, bytes]:
    """For a writer that joins many frames anyway."""
    body = msgspec.msgpack.encode(encodable(message) if type(message) is Grant else message)
    return len(body).to_bytes(4), body


class FrameReader(Generic[T]):
    def __init__(self, decoder: "msgspec.msgpack.Decoder[T]", limit_bytes: int = MAX_FRAME_BYTES) -> None:
        self.limit_bytes = limit_bytes
        self._decoder = decoder
        self._begun = bytearray()
        """A frame that is not whole yet."""
        self._frame_bytes = 0

    @property
    def is_in_frame(self) -> bool:
        return bool(self._begun)

    def feed(self, data: bytes | bytearray) -> Iterator[T]:
        """Yield each message that `data` completes. After a FormatError, end the connection."""
        if self._begun:
            self._begun += data
            if len(self._begun) < self._frame_bytes:
                return
            data, self._begun = self._begun, bytearray()
        view, at, data_bytes = memoryview(data), 0, len(data)
        while at < data_bytes:
            size = _length_at(data, at)[0] if at + 4 <= data_bytes else 0
            if size > self.limit_bytes:
                raise FormatError(f"a frame of {size} bytes is over the limit of {self.limit_bytes}")
            if (end := at + 4 + size) > data_bytes:
                self._begun, self._frame_bytes = bytearray(view[at:]), end - at
                return
            yield decode(self._decoder, view[at + 4 : end], "message")
            at = end
