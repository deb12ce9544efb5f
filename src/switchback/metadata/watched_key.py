"""For a loop that needs a key every few seconds, though it seldom changes."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from switchback.errors import UnavailableError
from switchback.metadata.store import WatchedStore

READ_LASTS_S = 60
"""A watch can miss a write."""
_WATCH_AGAIN_S = 1


class WatchedKey:
    """Unless `run` is running, a read is always due."""

    def __init__(self, key: str) -> None:
        self._key = key
        self._is_watched = False
        self._news = 0
        self._read = -1, -math.inf
        """The news that the last read had, and when it ended."""

    @property
    def is_due(self) -> bool:
        news, read_s = self._read
        is_old = asyncio.get_running_loop().time() - read_s >= READ_LASTS_S
        return is_old or news != self._news or not self._is_watched

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        news = self._news
        yield
        self._read = news, asyncio.get_running_loop().time()

    async def run(self, meta: WatchedStore) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                async for _ in meta.watch(self._key):
                    self._is_watched, self._news = True, self._news + 1
            self._is_watched = False
            await asyncio.sleep(_WATCH_AGAIN_S)
