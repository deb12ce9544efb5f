"""The senior server's reader watches for harm. If it cannot run, another server becomes senior."""

import asyncio

import pytest

from switchback.server.placement.briefing import Report
from tests.server.test_time_under_faults import doubted, keeper, serving
from verification.simulation.checkers import broken_promises
from verification.simulation.loop import Process, simulated
from verification.simulation.rawlog import Stored
from verification.simulation.workers import SimulatedWorker


def start_readers(server, lives_s):
    """Each lasts for the next of `lives_s`, or the last one left. With 0 it cannot be started."""

    async def work(life_s, briefings, report):
        report(Report())
        asyncio.get_running_loop().call_later(life_s, report, None)
        async for _ in briefings:
            report(Report(ready=True))

    async def start(_):
        if not (life_s := lives_s.pop(0) if len(lives_s) > 1 else lives_s[0]):
            raise OSError("out of memory")
        process = Process(server.process.place, server.process)
        return SimulatedWorker(process, lambda *link: work(life_s, *link))

    server.core.readers._start = start
    server.process.start(server.core.keep_reader_running())


def seniors(world):
    return [name for name, machine in world.install.machines.items() if machine.server.core.is_senior]


@pytest.mark.parametrize("life_s", [0, 3])
@simulated
async def test_another_server_is_senior_until_the_reader_runs_steadily(life_s):
    world = await serving(3, blocks=70)
    first, lives_s = keeper(world), [life_s]
    start_readers(world.install.machines[first].server, lives_s)
    await asyncio.sleep(35)
    (heir,) = seniors(world)
    assert heir != first
    lives_s[0] = 3600
    await asyncio.sleep(20)
    assert seniors(world) == [first]
    await world.settle()
    assert doubted(world) == 0 and broken_promises(world.evidence, Stored(world.install)) == {}


@simulated
async def test_a_reader_that_is_restarted_once_moves_nothing():
    world = await serving(3)
    first = keeper(world)
    start_readers(world.install.machines[first].server, [15, 3600])
    for _ in range(50):
        await asyncio.sleep(1)
        assert seniors(world) == [first]
