"""The second member's word, on a simulated clock."""

import asyncio

import pytest

from switchback.errors import UnavailableError
from switchback.metadata.etcd_witness import Witnesses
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
    await Witnesses(list(applied), read, None).check("giver", ["time"], {"time": Entry(b"", 7)}, 7, 0.55)
