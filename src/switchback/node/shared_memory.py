"""How a parent or a relay posts something to processes that read it at any time, with no lock."""

import mmap
import struct
from typing import Protocol
from zlib import crc32

_FRAME = struct.Struct("<II")


class _HasWords(Protocol):
    words: memoryview


class Word:
    """One aligned word of shared memory, which is read and written whole."""

    def __init__(self, index: int) -> None:
        self._index = index

    def __get__(self, holder: _HasWords, _: object) -> int:
        return holder.words[self._index]

    def __set__(self, holder: _HasWords, value: int) -> None:
        holder.words[self._index] = value


def framed(body: bytes) -> bytes:
    return _FRAME.pack(len(body), crc32(body)) + body


def unframed(memory: mmap.mmap, at: int, limit_bytes: int) -> bytes | None:
    """None if it is empty, damaged or being overwritten."""
    size_bytes, checksum = _FRAME.unpack_from(memory, at)
    body = memory[at + _FRAME.size : at + min(_FRAME.size + size_bytes, limit_bytes)]
    return body if body and crc32(body) == checksum else None
