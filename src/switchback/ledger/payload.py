"""Opening a batch that came from a node, whose payload may be anything."""

import threading

import zstandard

from switchback.errors import FormatError
from switchback.wire.batch import Batch, payload_bytes


class _Reused(threading.local):
    """The standard library's decompressor serves one frame, and making it costs 10 µs a batch."""

    def __init__(self) -> None:
        self.decompressor = zstandard.ZstdDecompressor()


_reused = _Reused()


def unpack_payload(batch: Batch) -> bytes:
    """Check the batch against its payload, and return the planes. What passes can always be tallied."""
    if not (size_bytes := payload_bytes(batch)):
        return b""
    try:
        if zstandard.frame_content_size(batch.payload) != size_bytes:
            raise FormatError(f"the payload is not the {size_bytes} bytes that its groups describe")
        return _reused.decompressor.decompress(batch.payload, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise FormatError(f"the payload does not decompress: {error}") from error
