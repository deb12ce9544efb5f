"""A jump of fleet time ends no lease of a node that is cut off, whose clock did not jump."""

import asyncio

import pytest

from switchback.server.halting.halt_status import halt_status_of, is_leased
from switchback.server.halting.unconfirmed import exposures
from tests.schedule.world import S
from tests.server.clients import CLUSTER
from tests.server.test_half_failed import serving
from tests.server.test_set_back import accept
from verification.simulation.loop import simulated

LEASE_S = 300
DAY_S = 86_400


def named(world):
    """What `halt` would say now."""
    (core,) = (each for each in world.install.owner(CLUSTER).server.owners.values() if each.shards)
    record, now_us = core.catalog.record_of("alpha"), core.time.now().middle_us
    reach = halt_status_of(core.shards[CLUSTER], [record] * is_leased(record, now_us))
    return [each.name for each in exposures(record, [], [reach], [], now_us)]


def is_confirmed(node):
    request = node._source.begin()
    request.discard()
    return any(stamp.status.name == "CONFIRMED" for stamp in request.stamps)


async def cut_off_in_a_run(**fields):
    world = await serving(1, nodes=2, block_us=60 * S, lease_us=LEASE_S * S, **fields)
    far = world.nodes[0]
    return world, far, world.network.cut(far.place, "")


@pytest.mark.parametrize(
    ("halt", "jumps_s"),
    [
        ("before", [1200]),
        ("before", [DAY_S, DAY_S]),
        ("after", [3550]),
        ("never", [3550]),
        ("never", [DAY_S]),
        ("never", [DAY_S, DAY_S]),
    ],
)
@pytest.mark.parametrize("heals", [False, True])
@simulated
async def test_a_cut_off_node_is_named_after_a_jump_past_the_planned_end(halt, jumps_s, heals, monkeypatch):
    world, far, heal = await cut_off_in_a_run()
    if halt == "before":
        await world.users.halt("alpha")
    for by_s in jumps_s:
        await accept(world, by_s * S, monkeypatch)
        await asyncio.sleep(15)
    if halt == "after":
        await world.users.halt("alpha")
    await asyncio.sleep(150)
    assert is_confirmed(far) and named(world) == [far.spool.origin.node]
    if heals:
        heal()
    await asyncio.sleep(30 if heals else LEASE_S)
    assert not is_confirmed(far) and named(world) == []


@simulated
async def test_a_jump_names_nobody_for_an_experiment_that_was_over(monkeypatch):
    world, far, _ = await cut_off_in_a_run(blocks=2)
    await asyncio.sleep(125)
    await accept(world, DAY_S * S, monkeypatch)
    for _ in range(20):
        assert not is_confirmed(far) and named(world) == []
        await asyncio.sleep(1)
