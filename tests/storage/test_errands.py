import asyncio

import pytest

from switchback.errors import UnavailableError
from switchback.segments.replicated.detached_calls import LINGER_S, Errands
from verification.simulation.loop import simulated


class Calls:
    def __init__(self, takes_s):
        self.takes_s, self.begun, self.finished = takes_s, 0, 0

    async def __call__(self):
        self.begun += 1
        await asyncio.sleep(self.takes_s)
        self.finished += 1
        return b"answer"


async def give_up_on(errands, call, count):
    callers = [asyncio.wait_for(errands.run(call), 0.1) for _ in range(count)]
    return await asyncio.gather(*callers, return_exceptions=True)


@simulated
async def test_abandoned_calls_finish_and_those_still_queued_are_never_made():
    errands, calls = Errands(3), Calls(1)
    assert all(isinstance(outcome, TimeoutError) for outcome in await give_up_on(errands, calls, 50))
    await asyncio.sleep(1)
    assert (calls.begun, calls.finished) == (3, 3)


@simulated
async def test_calls_that_hang_give_their_turns_back():
    errands, hung = Errands(3), Calls(1000)
    await give_up_on(errands, hung, 3)
    assert await asyncio.wait_for(errands.run(Calls(0)), LINGER_S + 0.1) == b"answer"
    assert (hung.begun, hung.finished) == (3, 0)


@simulated
async def test_a_failure_reaches_the_caller_and_frees_the_turn():
    async def fail():
        raise UnavailableError("no")

    errands = Errands(1)
    for _ in range(2):
        with pytest.raises(UnavailableError):
            await errands.run(fail)
