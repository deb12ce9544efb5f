"""Whether every key of an etcd member's database can be read, so that a key which is not found is absent.

The file is bbolt's: a tree of pages, whose root is named by the later of the first two. The leaves of that
tree name buckets, which are trees too. etcd keeps each revision of each key in the bucket `key`.
"""

import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

VARINT = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
AFTER_KEY = rb"\x10%b\x18%b\x20%b" % ((VARINT,) * 3)
"""Its two revisions and its version."""
_RECORD = re.compile(rb"\n[^\0]+?" + AFTER_KEY + rb"(?:[\x2a\x30]|\Z)")
"""A value or a lease may follow."""
_META = struct.Struct("=24xI4xQ24xQ")
"""The size of a page, the root, and the transaction."""
_HEADER = struct.Struct("=QHHI")
"""A page's number, its kind, its count of elements, and how many more pages it fills."""
_CHILD, _PAIR, _BUCKET = struct.Struct("=8xQ"), struct.Struct("=4xIII"), struct.Struct("=Q8x")
_BRANCH, _LEAF = 1, 2
_DELETION_BYTES = 18
"""The revision at which a key was deleted has one more byte than others."""


def is_legible_with(file: Path, key: str) -> bool:
    """The key's bytes can be in the file before it is in the tree, if the member was killed as it wrote."""
    wanted, is_found = re.compile(rb"\n." + re.escape(key.encode()) + AFTER_KEY, re.DOTALL), False
    with file.open("rb") as stream:
        try:
            for revision, record in _Tree(stream, file.stat().st_size).bucket(b"key"):
                if len(revision) != _DELETION_BYTES and not _RECORD.match(record):
                    return False
                is_found |= bool(wanted.match(record))
        except (LookupError, struct.error):
            return False
    return is_found


class _Tree:
    def __init__(self, stream: BinaryIO, file_bytes: int) -> None:
        self._stream, self._file_bytes, self._seen = stream, file_bytes, set[int]()
        first = _META.unpack(self._read(0, _META.size))
        second = _META.unpack(self._read(first[0], _META.size))
        self._page_bytes, self._root, _ = max(first, second, key=lambda meta: meta[2])

    def bucket(self, name: bytes) -> Iterator[tuple[bytes, bytes]]:
        """A small one has no root, and holds its only page itself."""
        value = dict(self._pairs(self._page(self._root)))[name]
        (root,) = _BUCKET.unpack_from(value)
        return self._pairs(self._page(root) if root else value[_BUCKET.size :])

    def _pairs(self, page: bytes) -> Iterator[tuple[bytes, bytes]]:
        _, kind, count, _ = _HEADER.unpack_from(page)
        if kind not in (_BRANCH, _LEAF):
            raise LookupError("the page is not of a tree")
        for at in range(_HEADER.size, _HEADER.size + count * _PAIR.size, _PAIR.size):
            if kind == _BRANCH:
                yield from self._pairs(self._page(*_CHILD.unpack_from(page, at)))
            else:
                offset, key_bytes, value_bytes = _PAIR.unpack_from(page, at)
                value_at = at + offset + key_bytes
                yield page[at + offset : value_at], page[value_at : value_at + value_bytes]

    def _page(self, number: int) -> bytes:
        found, _, _, more = _HEADER.unpack(self._read(number * self._page_bytes, _HEADER.size))
        if found != number or number in self._seen:
            raise LookupError("the page is out of place")
        self._seen.add(number)
        return self._read(number * self._page_bytes, (1 + more) * self._page_bytes)

    def _read(self, at: int, length: int) -> bytes:
        if at + length > self._file_bytes:
            raise LookupError("the page is past the end")
        self._stream.seek(at)
        return self._stream.read(length)
