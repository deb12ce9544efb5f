"""Take a dead member's vote away, so that the rest can restart without it.

While a dead member has a vote, no survivor can rule out that it came back and committed with the others. So
a running quorum removes it, and adds a vacant seat: a voter in which nobody runs. The size of a majority
stays as it was, but every commit now needs the survivors, which is what `turn` rests on.

That is fatal if the fault is a survivor's own, so a member is dead only if a majority hears nothing from it.

The dead member returns as an emptied one does, by way of a learner. Only `recover` lets it take the vacant
seat itself, which is how it can still make up a majority when a survivor is lost for good.
"""

import asyncio
import logging
import secrets
from collections.abc import Collection, Sequence
from contextlib import suppress

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.lookout import LOOK_EVERY_S, Lookout, View
from switchback.errors import UnavailableError
from switchback.periods import next_period

DEAD_AFTER_S = 10.0
"""Longer than a restart takes, since a member that has lost its seat must fetch all of etcd's data again."""
CONFIRMED_AFTER_S = DEAD_AFTER_S / 2
"""For the other launchers, which look at moments of their own. A live member calls more often than this."""
STOPPING_S = 5.0
log = logging.getLogger(__name__)


class PlaceholderMembers:
    def __init__(self, admin: EtcdAdmin, lookout: Lookout, me: Server, members: Sequence[Server]) -> None:
        self._admin, self._lookout = admin, lookout
        self._me, self._members = me, members

    async def run(self) -> None:
        """Only the leader's launcher acts. etcd is asked last, since it costs the most."""
        while True:
            await next_period(LOOK_EVERY_S)
            dead = self._silent_in(await self._lookout.look(), DEAD_AFTER_S)
            if dead and await self._admin.leads(self._me):
                with suppress(UnavailableError):
                    await self._hang_up_on(dead := await self._found_dead(dead))
                    still = self._silent_in(await self._lookout.look(), DEAD_AFTER_S)
                    await self._vacate(await self._found_dead([each for each in dead if each in still]))

    async def before_stopping(self) -> None:
        """If this member's stop will end the quorum, there is no time to wait and see."""
        with suppress(TimeoutError):
            async with asyncio.timeout(STOPPING_S):
                if len(silent := self._silent_in(await self._lookout.look(), 0)) == len(self._members) // 2:
                    views = await self._lookout.views_of(self._besides(silent))
                    await self._vacate(self._confirmed(silent, views.values(), 0))

    async def _found_dead(self, silent: Sequence[Server]) -> list[Server]:
        views = await self._lookout.views_of(self._besides(silent) if silent else ())
        return self._confirmed(silent, views.values(), CONFIRMED_AFTER_S)

    async def _hang_up_on(self, dead: Sequence[Server]) -> None:
        """A member that removes another sends nothing until its last write to that one has ended.

        If the packets vanish, that can take 10 s. Here it takes as long, but holds nothing up.
        """
        urls = {member.etcd_peer_url for member in dead}
        etcd_members = [
            etcd_member
            for etcd_member in await self._admin.etcd_members(self._me)
            if etcd_member.peer_url in urls and not etcd_member.vacant
        ]
        living = self._me, *self._besides(dead)
        ends = (self._admin.hang_up(member, etcd_member) for member in living for etcd_member in etcd_members)
        for error in filter(None, await asyncio.gather(*ends, return_exceptions=True)):
            log.debug("vacating a seat may pause etcd: %s", error)

    def _silent_in(self, view: View, for_s: float) -> list[Server]:
        return [member for member in self._members if view.silent_s.get(member.name, -1) >= for_s]

    def _besides(self, silent: Sequence[Server]) -> list[Server]:
        return [member for member in self._members if member != self._me and member not in silent]

    def _confirmed(self, silent: Sequence[Server], views: Collection[View], for_s: float) -> list[Server]:
        """Those that a majority finds silent, this launcher included, and that none of those asked hears."""
        if 1 + len(views) <= len(self._members) // 2:
            return []
        return [each for each in silent if all(each in self._silent_in(view, for_s) for view in views)]

    async def _vacate(self, dead: Sequence[Server]) -> None:
        for member in dead:
            try:
                await self._make_placeholder(member, [other for other in self._members if other not in dead])
            except UnavailableError as error:
                log.debug("cannot vacate the seat of %s now: %s", member.name, error)
            except (LookupError, TypeError, ValueError):
                log.exception("an answer from etcd was not as expected")

    async def _make_placeholder(self, member: Server, others: Sequence[Server]) -> None:
        """Each step can be taken again, by any launcher."""
        admin, me = self._admin, self._me
        etcd_members = await admin.etcd_members(me)
        etcd_member = next(
            (etcd_member for etcd_member in etcd_members if etcd_member.peer_url == member.etcd_peer_url),
            None,
        )
        if await admin.is_removed(me, member.name):
            if etcd_member and etcd_member.vacant:  # `remove` raced with the steps below.
                await admin.call(me, "cluster/member/remove", ID=etcd_member.id)
            return
        if etcd_member and etcd_member.vacant:
            return
        voters = 1 + sum(not other.learner for other in etcd_members if other != etcd_member)
        if await self._committing(others) <= voters // 2:
            return
        if etcd_member:
            await admin.call(me, "cluster/member/remove", ID=etcd_member.id)
        marker = f"unix://vacant-{secrets.token_hex(8)}:0"  # No such socket exists.
        await admin.call(me, "cluster/member/add", peerURLs=[member.etcd_peer_url, marker])
        await self._committing(others)  # so that each knows that the change is committed
        log.warning("%s does not answer, so its etcd seat is vacant until it returns", member.name)

    async def _committing(self, members: Sequence[Server]) -> int:
        """How many of them vote and are up to date. A learner refuses the barrier."""
        outcomes = await asyncio.gather(*map(self._admin.barrier, members), return_exceptions=True)
        return sum(isinstance(outcome, int) for outcome in outcomes)
