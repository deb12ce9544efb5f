import asyncio

import pytest

from verification.simulation.loop import LivelockError, simulate


def test_a_run_in_which_time_stands_still_fails_and_does_not_hang():
    async def spin():
        while True:
            await asyncio.sleep(0)

    with pytest.raises(LivelockError):
        simulate(spin())
