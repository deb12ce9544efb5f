"""Take a dead member's vote away, so that the rest can restart without it.

While a dead member has a vote, no survivor can rule out that it came back and committed with the others. So
a running quorum removes it, and adds a vacant seat: a voter in which nobody runs. The size of a majority
stays as it was, but every commit now needs the survivors, which is what `turn` rests on.

The dead member returns as an emptied one does, by way of a learner. Only `recover` lets it take the vacant
seat itself, which is how it can still make up a majority when a survivor is lost for good.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Sequence
from contextlib import suppress

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient

LOOK_EVERY_S = 2.0
DEAD_AFTER_S = 10.0
"""Longer than a restart takes, since a member that has lost its seat must fetch all of etcd's data again."""
ANSWER_S = 1.0
STOPPING_S = 4.0
log = logging.getLogger(__name__)


class Vacancies:
    def __init__(self, http: HttpClient, me: Server, members: Sequence[Server]) -> None:
        self._http, self._admin = http, EtcdAdmin(http)
        self._me, self._members = me, members

    async def run(self) -> None:
        """Only the leader's launcher acts. etcd is asked last, since it costs the most."""
        since_s: dict[Server, float] = {}
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            silent, now_s = await self._silent(), time.monotonic()
            since_s = {member: since_s.get(member, now_s) for member in silent}
            dead = [member for member in silent if now_s - since_s[member] >= DEAD_AFTER_S]
            if dead and await self._leads():
                await self._vacate(dead)

    async def before_stopping(self) -> None:
        """If this member's stop will end the quorum, there is no time to wait and see."""
        with suppress(TimeoutError):
            async with asyncio.timeout(STOPPING_S):
                if len(silent := await self._silent()) == len(self._members) // 2:
                    await self._vacate(silent)

    async def _leads(self) -> bool:
        with suppress(UnavailableError):
            status = await self._admin.status(self._me)
            return bool(status.get("leader") == status["header"]["member_id"])
        return False

    async def _silent(self) -> list[Server]:
        others = [member for member in self._members if member != self._me]
        answers = await asyncio.gather(*map(self._answers, others))
        return [member for member, answered in zip(others, answers, strict=True) if not answered]

    async def _answers(self, member: Server) -> bool:
        """A launcher that answers can report its disk, and an etcd that answers can vote."""
        with suppress(UnavailableError):
            return bool(
                await self._http.call(member.name, f"{member.launcher_url}/state", timeout_s=ANSWER_S)
            )
        with suppress(UnavailableError):
            return bool(await self._admin.status(member))
        return False

    async def _vacate(self, dead: Sequence[Server]) -> None:
        for member in dead:
            try:
                await self._vacate_seat(member, [other for other in self._members if other not in dead])
            except UnavailableError as error:
                log.debug("cannot vacate the seat of %s now: %s", member.name, error)
            except (LookupError, TypeError, ValueError):
                log.exception("an answer from etcd was not as expected")

    async def _vacate_seat(self, member: Server, others: Sequence[Server]) -> None:
        """Each step can be taken again, by any launcher."""
        admin, me = self._admin, self._me
        seats = await admin.seats(me)
        seat = next((seat for seat in seats if seat.peer_url == member.etcd_peer_url), None)
        if await admin.is_removed(me, member.name):
            if seat and seat.vacant:  # `remove` raced with the steps below.
                await admin.call(me, "cluster/member/remove", ID=seat.id)
            return
        if seat and seat.vacant:
            return
        voters = 1 + sum(not other.learner for other in seats if other != seat)
        if await self._committing(others) <= voters // 2:
            return
        if seat:
            await admin.call(me, "cluster/member/remove", ID=seat.id)
        marker = f"unix://vacant-{secrets.token_hex(8)}:0"  # No such socket exists.
        await admin.call(me, "cluster/member/add", peerURLs=[member.etcd_peer_url, marker])
        await self._committing(others)  # so that each knows that the change is committed
        log.warning("%s does not answer, so its etcd seat is vacant until it returns", member.name)

    async def _committing(self, members: Sequence[Server]) -> int:
        """How many of them vote and are up to date. A learner refuses the barrier."""
        outcomes = await asyncio.gather(*map(self._admin.barrier, members), return_exceptions=True)
        return sum(isinstance(outcome, int) for outcome in outcomes)
