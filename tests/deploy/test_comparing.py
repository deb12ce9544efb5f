"""Which members are replaced, once damage has been copied from one to another."""

import pytest

from switchback.deploy.etcd.comparing import differs, is_out_of_step
from switchback.errors import UnavailableError
from switchback.metadata.etcd import PREFIX
from switchback.metadata.etcd_copies import stored_checksum
from switchback.metadata.etcd_layout import CHECKSUMS
from switchback.metadata.etcd_pages import Pair

SUM = Pair(f"{CHECKSUMS}{PREFIX}time".encode(), 5, stored_checksum("time", b"noon"))
SOUND = [SUM, Pair(f"{PREFIX}time".encode(), 5, b"noon")]
BAD_VALUE = [SUM, Pair(f"{PREFIX}time".encode(), 5, b"moon")]
BAD_KEY = [SUM, Pair(f"{PREFIX}tame".encode(), 5, b"noon")]
BY_AN_EARLIER_RELEASE = [SUM, Pair(f"{PREFIX}time".encode(), 6, b"dusk")]


class Member(str):
    name = property(str)


class Members:
    def __init__(self, **keys):
        self.keys, self.leader = {Member(name): each for name, each in keys.items()}, "a"

    async def pairs(self, member, revision, keys):
        await self.status(member)
        for pair in self.keys[member]:
            if keys[0] in (b"\0", pair.key):
                yield pair

    async def status(self, member):
        if self.keys[member] is None:
            raise UnavailableError("down")

    async def barrier(self, member):
        return 9

    async def call(self, member, path, key):
        return {"header": {"revision": 9}}

    async def leads(self, member):
        return member == self.leader

    async def hand_lead(self, leader, successor):
        self.leader = successor

    async def replaced(self, is_unlike=differs):
        return [me for me in self.keys if await is_unlike(self, me, [m for m in self.keys if m != me])]


@pytest.mark.parametrize("damaged", [BAD_VALUE, BAD_KEY])
async def test_two_that_share_their_damage_are_refilled_from_the_sound_one(damaged):
    members = Members(a=damaged, b=damaged, c=SOUND)
    assert await members.replaced(is_out_of_step) == []
    assert (await members.replaced(), members.leader) == (["a"], "c")
    members.keys["a"] = SOUND
    assert await members.replaced() == ["b"]


async def test_a_damaged_member_that_the_quorum_needs_stays():
    assert not await differs(Members(a=BAD_VALUE, b=None, c=SOUND), "a", "bc")


async def test_a_value_with_an_older_checksum_is_no_damage():
    members = Members(**dict.fromkeys("abc", BY_AN_EARLIER_RELEASE))
    assert (await members.replaced(), members.leader) == ([], "a")
