"""What one launcher sees of the other members and of its own disk.

A launcher that hears nothing from a member cannot tell whose fault that is. So none acts on its own view
alone: it asks the others for theirs.
"""

import asyncio
import os
import time
from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.periods import until_next_s
from switchback.segments.replicated.standing_calls import StandingCalls

LOOK_EVERY_S = 2.0
ANSWER_S = 1.0
SYNC_PROBE = "sync-probe"
"""A file in the data folder."""
_SYNCS_KEPT = 3


class View(msgspec.Struct, frozen=True):
    silent_s: dict[str, float] = {}
    """Of each member that does not answer: for how long it has not called either."""
    syncs_s: tuple[float, ...] = ()
    """How long the latest syncs of this machine's disk took, oldest first."""


class Lookout:
    def __init__(self, http: HttpClient, me: Server, members: Sequence[Server], data: Path) -> None:
        self._http, self._admin = http, EtcdAdmin(http)
        self._me, self._others = me, [member for member in members if member != me]
        self._calls = StandingCalls(http)
        self._probe_file = data / SYNC_PROBE
        self._silent_since_s: dict[str, float] = {}
        self._called_s: dict[str, float] = {}
        self._syncs_s = deque[float](maxlen=_SYNCS_KEPT)

    def view(self) -> View:
        now_s = time.monotonic()
        silent_s = {
            name: now_s - max(since_s, self._called_s.get(name, since_s))
            for name, since_s in self._silent_since_s.items()
        }
        return View(silent_s, tuple(self._syncs_s))

    def called_by(self, name: str) -> None:
        """A member that takes no calls still votes, over the connections that it opens."""
        self._called_s[name] = time.monotonic()

    async def look(self) -> View:
        answers = await asyncio.gather(*map(self._answers, self._others))
        now_s = time.monotonic()
        self._silent_since_s = {
            member.name: self._silent_since_s.get(member.name, now_s)
            for member, answered in zip(self._others, answers, strict=True)
            if not answered
        }
        return self.view()

    async def views_of(self, members: Iterable[Server]) -> dict[Server, View]:
        """Fresh ones, of those that answer."""
        views: dict[Server, View] = {}

        async def ask(member: Server) -> None:
            with suppress(UnavailableError):
                url = f"{member.launcher_url}/view"
                answer = await self._http.call(member.name, url, timeout_s=3 * ANSWER_S)
                views[member] = msgspec.json.decode(answer, type=View)

        await asyncio.gather(*map(ask, members))
        return views

    async def time_syncs(self) -> None:
        """Until cancelled."""
        while True:
            began_s = time.monotonic()
            with suppress(OSError):
                await asyncio.to_thread(self._sync)
                self._syncs_s.append(time.monotonic() - began_s)
            await asyncio.sleep(
                0 if time.monotonic() > began_s + LOOK_EVERY_S else until_next_s(LOOK_EVERY_S)
            )

    def close(self) -> None:
        self._calls.close()

    def _sync(self) -> None:
        file = os.open(self._probe_file, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(file, b"\n")
            os.fsync(file)
        finally:
            os.close(file)

    async def _answers(self, member: Server) -> bool:
        """A launcher that answers can report its disk, and an etcd that answers can vote."""
        with suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                return bool(
                    await self._calls.get(member.name, f"{member.launcher_url}/state?from={self._me.name}")
                )
        with suppress(UnavailableError):
            return bool(await self._admin.status(member))
        return False
