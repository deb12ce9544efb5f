"""Reading a range of etcd's keys in pages, all at one revision.

The JSON gateway builds a whole answer before it sends any, and takes about a second for 40 MB. A range that
has grown past its caller's timeout would never be read again. etcd limits a page only by count, so each
page's count follows from the sizes in the one before.
"""

from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec

from switchback.errors import UnavailableError

FIRST_PAGE_KEYS = 48
PAGE_BYTES = 2 << 20


class Pair(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class Page(msgspec.Struct):
    kvs: tuple[Pair, ...] = ()
    more: bool = False


_PAGE = msgspec.json.Decoder(Page, strict=False)


async def pairs(
    ask: Callable[[bytes], Awaitable[bytes]], key: bytes, range_end: bytes, revision: int
) -> AsyncIterator[Pair]:
    """`ask` posts to /v3/kv/range. A revision can be read for a minute, and is then compacted."""
    limit = FIRST_PAGE_KEYS
    while True:
        request = {"key": key, "range_end": range_end, "revision": revision, "limit": limit}
        try:
            page = _PAGE.decode(await ask(msgspec.json.encode(request)))
        except msgspec.DecodeError as error:
            raise UnavailableError(f"etcd's answer is malformed: {error}") from error
        for pair in page.kvs:
            yield pair
        if not page.more:
            return
        key = page.kvs[-1].key + b"\0"
        page_bytes = sum(len(pair.key) + len(pair.value) for pair in page.kvs)
        limit = max(1, min(2 * limit, limit * PAGE_BYTES // page_bytes))
