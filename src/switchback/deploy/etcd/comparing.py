"""Find out whether a member's keys are damaged, and it should be replaced.

etcd checks its log, but not its database, so damage there is served as if it were data. A new member is
filled from the leader's, damage and all. So checksums outrank numbers, and a sound member leads first.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from blake3 import blake3

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EVERY_KEY, EtcdAdmin
from switchback.deploy.etcd.keys import BARRIER
from switchback.errors import UnavailableError
from switchback.metadata.etcd import PREFIX
from switchback.metadata.etcd_copies import Copy
from switchback.metadata.etcd_layout import CHECKSUMS
from switchback.metadata.store import Entry

BUSY_KEY = f"{PREFIX}time".encode()
"""Every heartbeat writes it."""


class Contents(NamedTuple):
    digest: bytes
    unsound: frozenset[str]
    """Keys that match no checksum. Those that an earlier release left so are the same on every member."""


async def differs(admin: EtcdAdmin, me: Server, others: Sequence[Server]) -> bool:
    """Whether another member has sounder keys at one revision, or two that are as sound agree on others."""
    mine = await contents(admin, me, revision := await admin.barrier(me))
    theirs = await _unsound_keys(admin, others, revision) if mine.unsound else {}
    sounder = [member for member, unsound in theirs.items() if unsound < mine.unsound]
    if sounder and len(theirs) > (1 + len(others)) // 2:  # Only a quorum of others could replace it.
        best = min(sounder, key=lambda member: (len(theirs[member]), member.name))
        await _make_leader(admin, best, [me, *others])
        # Two that left together could end the quorum, so they go in the order of their names.
        return all(me.name < member.name for member, unsound in theirs.items() if theirs[best] < unsound)
    return await _is_outvoted(admin, mine, others, revision, EVERY_KEY)


async def is_out_of_step(admin: EtcdAdmin, me: Server, others: Sequence[Server]) -> bool:
    """Whether two others agree on one key and `me` does not, at the cost of three small reads.

    A member that compares a damaged key applies that commit differently, and numbers all later ones wrongly.
    """
    revision = int((await admin.call(me, "kv/range", key=BARRIER["key"]))["header"]["revision"])
    for keys in (BUSY_KEY, BUSY_KEY + b"\0"), EVERY_KEY:  # The two may share their damage.
        if not await _is_outvoted(admin, await contents(admin, me, revision, keys), others, revision, keys):
            return False
    return True


async def contents(
    admin: EtcdAdmin, member: Server, revision: int, keys: tuple[bytes, bytes] = EVERY_KEY
) -> Contents:
    """Of that range of keys, as it was at `revision`. Checksums come before values."""
    hasher, sums, unsound = blake3(), dict[str, Entry](), set[str]()
    async for pair in admin.pairs(member, revision, keys):
        hasher.update(msgspec.msgpack.encode(pair))
        before, _, key = pair.key.decode(errors="replace").partition(PREFIX)
        entry = Entry(pair.value, pair.mod_revision)
        if before == CHECKSUMS:
            sums[key] = entry
        elif not before and not Copy(entry, sums.pop(key, None)).is_sound(key):
            unsound.add(key)
    return Contents(hasher.digest(), frozenset(unsound.union(sums)))


async def _unsound_keys(
    admin: EtcdAdmin, others: Sequence[Server], revision: int
) -> dict[Server, frozenset[str]]:
    answers = {}
    for member in others:
        with suppress(UnavailableError):
            await admin.status(member)  # It gives up sooner on one that is silent.
            answers[member] = (await contents(admin, member, revision)).unsound
    return answers


async def _make_leader(admin: EtcdAdmin, successor: Server, members: Sequence[Server]) -> None:
    for member, leads in zip(members, await asyncio.gather(*map(admin.leads, members)), strict=True):
        if leads and member != successor:
            await admin.hand_lead(member, successor)


async def _is_outvoted(
    admin: EtcdAdmin, mine: Contents, others: Sequence[Server], revision: int, keys: tuple[bytes, bytes]
) -> bool:
    unlike = []
    for member in others:
        with suppress(UnavailableError):
            if (theirs := await contents(admin, member, revision, keys)) == mine:
                return False
            if theirs in unlike and theirs.unsound <= mine.unsound:
                return True
            unlike.append(theirs)
    return False
