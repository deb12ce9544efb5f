"""A second member's word for a commit, with no further call. See `second_member` for why one is needed.

A commit that reads nothing also writes a random token to a key that this process watches on other members.
A member sends the token only if its own compares held, and says at which revision. So an echo from any
member but the one that answered shows all that a read there would. It leaves that member as the commit
is applied there, so it comes about when the answer does.

An echo that is late, or has another revision, proves nothing, and a second member is asked as usual.
"""

import asyncio
import contextlib
import secrets
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from typing import NamedTuple

from switchback.errors import UnavailableError
from switchback.metadata.store import Entry

ECHOES = "echoes/"
"""Comes before the prefix of values, as that of checksums does."""
PATIENCE_S = 0.3
"""A leader that is alone in its region hears from another a round trip after its own answer."""
REST_S = 2
"""After an echo did not come. Or each commit would wait for one, and then open new connections."""
TRIAL_COMMITS = 16
"""For so many, all other members are watched. From then on, only the one that was first most often."""
_KEYS = 1024
"""Processes come and go, and leave their keys. Two that share one only hear more."""

Watch = Callable[[str, str], AsyncIterator[Sequence[Entry]]]
"""Given a member's URL and a key. It yields once the watch has begun, and then what is written."""


class Echo(NamedTuple):
    key: str
    token: bytes


class Echoes:
    def __init__(self, urls: Sequence[str], prefix: str, watch: Watch) -> None:
        self._urls, self._watch = urls, watch
        self._key = f"{ECHOES}{prefix}{secrets.randbelow(_KEYS)}"
        self._watching: dict[str, asyncio.Task[None]] = {}
        self._begun: set[str] = set()
        self._awaited: dict[bytes, asyncio.Future[tuple[str, int]]] = {}
        self._wins = Counter[str]()
        self._route = "", 0
        self._rests_until_s = 0.0

    @contextlib.contextmanager
    def awaiting(self, giver: str, term: int) -> Iterator[Echo | None]:
        """Around a commit that will go to that member. None if nobody would echo it yet."""
        loop = asyncio.get_running_loop()
        if (giver, term) != self._route:  # Another member may be first now.
            self._route = giver, term
            self.close()
        if not self._watching and loop.time() >= self._rests_until_s:
            others = (url for url in self._urls if url != giver)
            self._watching = {url: asyncio.create_task(self._listen(url)) for url in others}
        if not self._begun:
            if self._watching and all(task.done() for task in self._watching.values()):
                self._rest()
            yield None
            return
        echo = Echo(self._key, secrets.token_bytes(12))
        self._awaited[echo.token] = loop.create_future()
        try:
            yield echo
        finally:
            del self._awaited[echo.token]

    async def confirms(self, echo: Echo, giver: str, revision: int) -> bool:
        """Whether another member than `giver` has made the commit, and at the same revision."""
        if not (heard := self._awaited[echo.token]).done():
            await asyncio.wait([heard], timeout=PATIENCE_S)
        if not heard.done():
            self._rest()
            return False
        url, its_revision = heard.result()
        if url == giver or its_revision != revision:
            self._rest()
            return False
        self._wins[url] += 1
        if self._wins.total() == TRIAL_COMMITS:
            self._stop(self._watching.keys() - {self._wins.most_common(1)[0][0]})
        return True

    def close(self) -> None:
        self._stop(set(self._watching))
        self._wins.clear()

    def _rest(self) -> None:
        self._rests_until_s = asyncio.get_running_loop().time() + REST_S
        self.close()

    def _stop(self, urls: set[str]) -> None:
        self._begun -= urls
        for url in urls:
            self._watching.pop(url).cancel()

    async def _listen(self, url: str) -> None:
        with contextlib.suppress(UnavailableError):
            async for entries in self._watch(url, self._key):
                self._begun.add(url)
                for token, revision in entries:
                    if (heard := self._awaited.get(token)) and not heard.done():
                        heard.set_result((url, revision))
        self._begun.discard(url)
