"""Which shards step before the tick, and when. All times here are virtual."""

import asyncio
from types import SimpleNamespace

import pytest

from switchback.clock import SECOND_US
from switchback.server.ingest.pace import EARLY_GAP_US, STEP_GAP_US, Pace
from switchback.server.ticks import MANY_STREAMS
from verification.simulation.loop import simulated


def after_a_tick(streams):
    loop = asyncio.get_running_loop()
    began_s = loop.time()
    clock = SimpleNamespace(monotonic_us=lambda: SECOND_US + round((loop.time() - began_s) * SECOND_US))
    pace = Pace(clock)
    pace.streams = streams
    pace.begin(is_tick=True)
    pace.begin_by(2 * SECOND_US)
    return pace, lambda: clock.monotonic_us() - SECOND_US


@pytest.mark.parametrize(
    ("streams", "shards", "gap_us"),
    [
        (MANY_STREAMS - 1, 600, EARLY_GAP_US),
        (5000, 1, EARLY_GAP_US),
        (1000, 20, 20 * 1000 * STEP_GAP_US),
        (5000, 30, SECOND_US),
    ],
)
@simulated
async def test_the_more_shards_ask_the_longer_they_wait_up_to_the_tick(streams, shards, gap_us):
    pace, since_us = after_a_tick(streams)
    pace.ask(0)
    waiting = asyncio.create_task(pace.wait())
    await asyncio.sleep(0.1)
    for shard in range(shards):
        pace.ask(shard)
    await waiting
    assert since_us() == pytest.approx(gap_us, abs=10)
    assert pace.begin(is_tick=gap_us == SECOND_US) == set(range(shards))


@simulated
async def test_a_shard_with_work_left_over_neither_hurries_the_others_nor_holds_them_up():
    pace, since_us = after_a_tick(MANY_STREAMS)
    pace.ask("live")
    steps = []
    while since_us() < EARLY_GAP_US + 30_000:
        pace.ask("behind", at_once=True)
        await pace.wait()
        steps.append(pace.begin(is_tick=False))
        await asyncio.sleep(0.03)
    assert steps == [{"behind"}] * 7 + [{"behind", "live"}]
