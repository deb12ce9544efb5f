"""The order in which a server's packs changed, so that it can list those after a cursor."""

import itertools
from array import array
from bisect import bisect_right
from collections.abc import Collection

from switchback.segments.replicated.turns import in_turns

RECENT_PACKS = 1000
"""These are listed once however often they change. An older one takes 16 bytes, and may be listed again."""


class ChangeOrder:
    def __init__(self) -> None:
        self.latest = 0
        self._recent: dict[str, int] = {}
        self._older: list[str] = []
        self._numbers = array("Q")

    def note(self, pack: str) -> None:
        self.latest += 1
        self._recent.pop(pack, None)
        self._recent[pack] = self.latest
        if len(self._recent) > RECENT_PACKS:
            self._older.append(oldest := next(iter(self._recent)))
            self._numbers.append(self._recent.pop(oldest))

    def after(self, cursor: int, most: int) -> tuple[list[str], int]:
        """With the cursor for the next call, which is `latest` if there are no more."""
        first = bisect_right(self._numbers, cursor)
        some = slice(first, first + most)
        recent = list(itertools.takewhile(lambda each: each[1] > cursor, reversed(self._recent.items())))
        page = [*zip(self._older[some], self._numbers[some], strict=True), *reversed(recent)][:most]
        return [pack for pack, _ in page], page[-1][1] if page else self.latest

    async def keep_only(self, packs: Collection[str]) -> None:
        before, older, numbers, done = (self._older, self._numbers), list[str](), array("Q"), 0
        async for pack in in_turns(before[0]):
            if pack in packs:
                older.append(pack)
                numbers.append(before[1][done])
            done += 1
        if self._older is before[0]:
            self._older, self._numbers = older + self._older[done:], numbers + self._numbers[done:]
