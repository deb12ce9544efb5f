"""The second member's word, on a simulated clock."""

import asyncio

import pytest

from switchback.errors import UnavailableError
from switchback.metadata.second_member import SecondMembers
from switchback.metadata.store import Entry
from verification.simulation.loop import simulated


@pytest.mark.parametrize("round_trip_s, giver_has_applied", [(0.14, 8), (0.001, 7)], ids=["far", "behind"])
@simulated
async def test_an_answer_on_a_key_that_was_written_since_is_confirmed(round_trip_s, giver_has_applied):
    """Of the second that it has, three round trips may go to a new connection."""

    async def read(url, _, revision):
        await asyncio.sleep(round_trip_s * (1 if revision else 2))  # Only the latest needs the leader.
        applied[url] = applied[url] if revision else 8
        if revision > applied[url]:
            raise UnavailableError("required revision is a future revision")
        return applied[url], {"time": Entry(b"", revision or 8)}

    applied = {"giver": giver_has_applied, "second": 8}
    await SecondMembers(list(applied), read, None).check("giver", ["time"], {"time": Entry(b"", 7)}, 7, 0.55)


@pytest.mark.parametrize(("written_between", "trips"), [(False, 1), (True, 2)])
@simulated
async def test_a_read_is_confirmed_in_the_same_trip_unless_the_key_is_written_between(written_between, trips):
    async def read(*_):
        answer = revision, {"k": Entry(b"", revision)}
        await asyncio.sleep(1)
        return answer

    revision, members = 7, SecondMembers(["giver", "second"], read, None)
    began_s, early = asyncio.get_running_loop().time(), members.read_early("giver", ["k"])
    await asyncio.sleep(0)
    revision += written_between
    given_at, given = await read()
    await members.check("giver", ["k"], given, given_at, 5, early)
    assert round(asyncio.get_running_loop().time() - began_s) == trips
