"""The reads and writes that a shard wants done beside its steps, which never wait for any.

A shard only lists an errand, and finds the result in a later step. `run` does the work, for its owner.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore

T = TypeVar("T")
RETRY_S = 1.0

log = logging.getLogger(__name__)


class Stores(NamedTuple):
    meta: MetaStore
    segments: SegmentStore


@dataclass(eq=False)
class Errand(Generic[T]):
    waits_for: str
    """For the log, as in "its archive"."""
    work: Callable[[Stores], Awaitable[T | None]]
    """It is called again for as long as it returns None or raises UnavailableError."""
    urgent: bool = False
    """A seal waits for it, so the next step should follow at once."""
    wanted: bool = True
    result: T | None = None


class ErrandList:
    """Those that the shard has listed, and its owner has not begun."""

    def __init__(self) -> None:
        self._new: list[Errand[Any]] = []

    def add(self, errand: Errand[T]) -> Errand[T]:
        self._new.append(errand)
        return errand

    def take(self) -> list[Errand[Any]]:
        new, self._new = self._new, []
        return new


def drop(*errands: Errand[Any] | None) -> None:
    for errand in filter(None, errands):
        errand.wanted = False


async def run(errand: Errand[Any], stores: Stores, shard: str) -> None:
    """Until it has a result, or is not wanted any more."""
    while errand.wanted and errand.result is None:
        try:
            errand.result = await errand.work(stores)
        except UnavailableError as error:
            about = {"cluster": shard}
            log.warning("the shard of %s waits for %s: %s", shard, errand.waits_for, error, extra=about)
            await asyncio.sleep(RETRY_S)
