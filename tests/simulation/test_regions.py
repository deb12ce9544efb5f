"""A region is evacuated, cut off or destroyed under load. Even seeds have home regions."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.node.link.nearness import Nearness
from switchback.server.ingest.commit_loop import CommitLoop
from switchback.server.ingest.owned_shards import OwnedShards
from tests.server.clients import CLUSTER, started
from verification.simulation import meta
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.scenario import run_seed


@pytest.mark.parametrize("seed", range(1, 7))
def test_every_promise_holds(seed):
    assert run_seed(seed, regional=True).failures == {}


@pytest.mark.parametrize(
    ("bug", "words"),
    [
        ((OwnedShards, "home_of", lambda *_: ""), "left its home"),
        ((Nearness, "elsewhere", lambda *_: []), "connected in its own region"),
    ],
    ids=["raw copies cross regions", "nodes call any server"],
)
def test_the_checker_finds(bug, words, monkeypatch):
    monkeypatch.setattr(*bug)
    assert words in run_seed(2, regional=True).failures["progress"][0]


@simulated
async def test_a_horizons_move_costs_a_commit_no_further_trip_to_a_far_store(monkeypatch):
    """A joiner may wait for a tick and then for such a commit, which must fit in its two seconds."""
    trip_s, trips, move_heads = 0.21, set(), CommitLoop._move_heads

    async def counted(*arguments):
        began_us = true_us()
        await move_heads(*arguments)
        trips.add(round((true_us() - began_us) / SECOND_US / trip_s))

    world = await started(3, 1)
    world.node(CLUSTER)
    experiment = world.experiment("alpha", [CLUSTER], blocks=100, lease_us=60 * SECOND_US)
    assert await world.users.write("create", experiment)
    world.network.apart_s = lambda *places: trip_s / 2 * (meta.PLACE in places)
    await asyncio.sleep(5)
    monkeypatch.setattr(CommitLoop, "_move_heads", counted)
    await asyncio.sleep(30)
    assert trips == {1}
