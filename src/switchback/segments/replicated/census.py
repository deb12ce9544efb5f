"""All that the servers hold, for as long as one check of the logs takes. A pack takes 10 bytes here."""

import asyncio
import struct
from collections import defaultdict
from collections.abc import Mapping

from switchback import spans
from switchback.errors import UnavailableError
from switchback.segments.replicated.heap import release_freed_pages
from switchback.segments.replicated.transport import Replica
from switchback.segments.replicated.views import INVENTORY_TIMEOUT_S, LISTINGS_AT_ONCE, View
from switchback.spans import Spans

_FIRST_SPAN, _LATER_SPAN = struct.Struct("=6sI"), struct.Struct("=6sII")
"""What its bucket does not say of the hash of a pack's name, and the ends of a good span, but for a 0."""
_BUCKETS = 1 << 18
"""A bucket of over 512 bytes moves to malloc's heap, which cannot use the room that it leaves."""
_PAGES_PER_RELEASE = 100
"""Of one server's list, so a small install never has its buffers faulted in again."""


class Census:
    def __init__(self, all_answer: bool) -> None:
        self.all_answer = all_answer
        self._first_spans: dict[int, bytes] = {}
        self._later_spans = defaultdict[int, bytearray](bytearray)

    @classmethod
    async def of(cls, live: Mapping[str, Replica], views: Mapping[str, View]) -> "Census":
        """Raises UnavailableError unless all of `live` answer."""
        census = cls(views.keys() <= live.keys())
        left = iter(live.items())

        async def work() -> None:
            for name, replica in left:
                try:
                    await census._add(replica, views[name].run if name in views else "")
                except TimeoutError:
                    raise UnavailableError(f"{name} did not list its packs in time") from None

        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(LISTINGS_AT_ONCE):
                    tasks.create_task(work())
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
        return census

    def held(self, pack: str) -> Spans:
        bucket, tag = _place_of(pack)
        first = _FIRST_SPAN.iter_unpack(self._first_spans.get(bucket, b""))
        later = _LATER_SPAN.iter_unpack(self._later_spans.get(bucket, b""))
        return spans.union(
            [(0, end) for its, end in first if its == tag],
            [(start, end) for its, start, end in later if its == tag],
        )

    async def _add(self, replica: Replica, run: str) -> None:
        cursor, more, pages = 0, True, 0
        while more:
            async with asyncio.timeout(INVENTORY_TIMEOUT_S):
                page = await replica.inventory(run, cursor)
            run, cursor, more = page.run, page.cursor, page.more
            for pack, copy in page.copies.items():
                bucket, tag = _place_of(pack)
                for start, end in copy.good:
                    if start == 0:
                        known = self._first_spans.get(bucket, b"")
                        if (span := _FIRST_SPAN.pack(tag, end)) not in known:
                            self._first_spans[bucket] = known + span
                    elif (span := _LATER_SPAN.pack(tag, start, end)) not in self._later_spans[bucket]:
                        self._later_spans[bucket] += span
            if (pages := pages + 1) % _PAGES_PER_RELEASE == 0:
                release_freed_pages()
            await asyncio.sleep(0)  # Its own disk answers without a wait.


def _place_of(pack: str) -> tuple[int, bytes]:
    rest, bucket = divmod(hash(pack), _BUCKETS)
    return bucket, rest.to_bytes(6, "little", signed=True)
