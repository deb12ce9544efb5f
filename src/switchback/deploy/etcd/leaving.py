"""Give up a seat that this server's bundle no longer has, as when seats move to another zone.

The member votes on until all that the bundle names do, so servers may get their new bundles in any order.
"""

import asyncio
import itertools
import logging
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from switchback.deploy.bundle import Server
from switchback.deploy.children import first
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.errors import UnavailableError

_LOOK_EVERY_S = 1.0
_LOOK_FOR_MEMBER_EVERY_S = 5.0
log = logging.getLogger(__name__)


async def await_successors(admin: EtcdAdmin, members: Sequence[Server]) -> None:
    """A learner refuses the barrier, and nobody answers for a vacant seat."""
    while True:
        outcomes = await asyncio.gather(*map(admin.barrier, members), return_exceptions=True)
        if all(isinstance(outcome, int) for outcome in outcomes):
            return
        await asyncio.sleep(_LOOK_EVERY_S)


async def give_up_membership(admin: EtcdAdmin, me: Server, members: Sequence[Server], data: Path) -> None:
    """Once its own member has stopped. Return when etcd has no seat for it, and its data is deleted."""

    async def through(via: Server) -> None:
        while True:
            with suppress(UnavailableError):
                await admin.barrier(via)
                if not (mine := [s for s in await admin.etcd_members(via) if s.peer_url == me.etcd_peer_url]):
                    return
                await admin.call(via, "cluster/member/remove", ID=mine[0].id)
                log.info("%s has given up its etcd seat", me.name)
            await asyncio.sleep(_LOOK_EVERY_S)

    await first(*map(through, members))
    for folder in data / "etcd", data / "etcd.old":
        shutil.rmtree(folder, ignore_errors=True)


async def until_member(admin: EtcdAdmin, me: Server, members: Sequence[Server]) -> None:
    """A launcher whose old bundle names this server keeps a vacant seat for it whenever it falls silent."""
    for via in itertools.cycle(members):
        await asyncio.sleep(_LOOK_FOR_MEMBER_EVERY_S)
        with suppress(UnavailableError):
            if any(etcd_member.peer_url == me.etcd_peer_url for etcd_member in await admin.etcd_members(via)):
                return
