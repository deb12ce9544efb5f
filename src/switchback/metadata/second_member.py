"""A second member's word for each answer.

Every member applies a commit's compares to its own copy of the keys. So one with a damaged key can skip a
commit that the others made, or make one that they refused. Its entries are then wrong, with good checksums.

After each answer, another member therefore reads the same keys' checksums and their revisions. If those are
not as answered, somebody may have written since. The first member must then have the same at that revision.
That revision must be no older than the answer's, or else only the first member has made the commit.

If nothing is written, the second member is asked at the same time as the first. Both reads are linearizable,
so where they agree it does not matter which came first. Where they do not, it is asked again as above.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from switchback.errors import UnavailableError
from switchback.hedge import first_answer
from switchback.metadata.store import Entry

PATIENCE_S = 0.1
"""After this, the next member is asked too."""

Checksums = dict[str, Entry]
Read = Callable[[str, Sequence[str], int], Awaitable[tuple[int, Checksums]]]
"""From a member's URL, at a revision or else the latest. It returns that member's latest revision too.

Only a read of the latest asks the leader. A read at a revision fails unless the member has applied that.
"""

log = logging.getLogger(__name__)


class OutvotedError(UnavailableError):
    def __init__(self, giver: str, by: str) -> None:
        super().__init__(f"etcd at {giver} has other entries than etcd at {by}")
        self.by = by


class EarlyRead(NamedTuple):
    url: str
    call: asyncio.Future[tuple[int, Checksums]]


class SecondMembers:
    def __init__(
        self, urls: Sequence[str], read: Read, list_voters: Callable[[], Awaitable[dict[str, str]]]
    ) -> None:
        self._urls, self._read, self._list_voters = list(urls), read, list_voters
        self._calls: set[asyncio.Future[tuple[int, Checksums]]] = set()
        self._listing: asyncio.Task[None] | None = None

    def read_early(self, giver: str, keys: Sequence[str]) -> EarlyRead | None:
        """As the same keys are about to be read from `giver`."""
        url = next((url for url in self._urls if url != giver), None)
        return EarlyRead(url, self._begin(url, keys, 0)) if url else None

    async def check(
        self,
        giver: str,
        keys: Sequence[str],
        given: Checksums | None,
        given_at: int,
        timeout_s: float,
        early: EarlyRead | None = None,
    ) -> None:
        """Raise UnavailableError unless another member agrees. `given` is None if the answer did not say."""
        unlike = []

        async def ask(url: str) -> None:
            if early and early.url == url:
                await asyncio.wait([early.call])
                if not early.call.exception() and early.call.result()[1] == given:
                    return
            revision, theirs = await self._read_to_the_end(url, keys, 0)
            if theirs != given and (
                revision < given_at or theirs != await self._as_of(giver, keys, revision)
            ):
                unlike.append(url)
                raise OutvotedError(giver, url)

        if not (others := [url for url in self._urls if url != giver]):
            return
        asks, now_s = [functools.partial(ask, url) for url in others], asyncio.get_running_loop().time
        deadline_s = now_s() + timeout_s
        while True:  # A change of leader fails the reads that are under way.
            try:
                winner, _ = await first_answer(asks, PATIENCE_S, deadline_s - now_s())
                break
            except UnavailableError as error:
                if unlike:
                    log.error("etcd at %s has a damaged copy, or etcd at %s has", giver, " and ".join(unlike))
                    raise OutvotedError(giver, unlike[0]) from error
                if now_s() + 2 * PATIENCE_S >= deadline_s:
                    if self._listing is None or self._listing.done():
                        self._listing = asyncio.create_task(self._meet_new_voters())
                    raise UnavailableError(f"no second etcd member confirms the answer: {error}") from error
            await asyncio.sleep(PATIENCE_S)
        self._urls.sort(key=lambda url: url != others[winner])

    def close(self) -> None:
        for task in filter(None, (self._listing, *self._calls)):
            task.cancel()

    async def _as_of(self, url: str, keys: Sequence[str], revision: int) -> Checksums | None:
        """None if it has skipped a commit, and so has not reached that revision.

        It has mostly applied that by now. Between regions, asking the leader first would take too long.
        """
        with contextlib.suppress(UnavailableError):
            return (await self._read_to_the_end(url, keys, revision))[1]
        latest, checksums = await self._read_to_the_end(url, keys, 0)
        if latest > revision:
            _, checksums = await self._read_to_the_end(url, keys, revision)
        return checksums if latest >= revision else None

    async def _read_to_the_end(self, url: str, keys: Sequence[str], revision: int) -> tuple[int, Checksums]:
        """To cancel a call would close its connection."""
        await asyncio.wait([call := self._begin(url, keys, revision)])
        return call.result()

    def _begin(self, url: str, keys: Sequence[str], revision: int) -> asyncio.Future[tuple[int, Checksums]]:
        self._calls.add(call := asyncio.ensure_future(self._read(url, keys, revision)))
        call.add_done_callback(self._forget)
        return call

    def _forget(self, call: asyncio.Future[tuple[int, Checksums]]) -> None:
        self._calls.remove(call)
        if not call.cancelled():
            call.exception()  # A loser's failure would be logged if unread.

    async def _meet_new_voters(self) -> None:
        """While seats move, the quorum may rest on a member that this server's bundle does not name."""
        voters = await self._list_voters()
        self._urls += [url for url in voters.values() if url not in self._urls]
