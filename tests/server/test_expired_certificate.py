"""A node that an expired certificate keeps out is not silent."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from tests.server.clients import CLUSTER, started
from verification.simulation.checkers import broken_promises
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


async def one_node_kept_out(servers, expired):
    """For far longer than its lease and `missing_after`. The other node's connection is still open."""
    world = await started(servers)
    short = {"lease_us": 3 * SECOND_US, "missing_after_us": 4 * SECOND_US}
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=40, **short))
    _, node = world.node(CLUSTER), world.node(CLUSTER)
    await asyncio.sleep(5)
    cores = [machine.server.core for machine in world.install.machines.values()]
    for core in cores[:expired]:
        core.membership.certificate_ends_us = true_us()
    heals = [world.network.cut(node.place, name) for name in world.install.machines]
    await asyncio.sleep(40)
    return world, node, cores, heals


def seals(world):
    return Stored(world.install).logs[CLUSTER].seals


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_no_row_is_late_after_the_renewal(servers):
    world, node, cores, heals = await one_node_kept_out(servers, servers)
    for core, heal in zip(cores, heals, strict=True):
        core.membership.certificate_ends_us = None
        heal()
    await world.settle()
    assert not any(seal.missing or seal.gone for seal in seals(world)) and node.stream.stats().late == 0
    assert broken_promises(world.evidence, Stored(world.install)) == {}


@simulated
async def test_it_says_so_and_still_takes_a_halt():
    world, _, (core,), _ = await one_node_kept_out(1, 1)
    assert core.faults() == ["The certificate of s1 has expired, so no node can call it. Renew it."]
    await world.users.halt("alpha")
    assert world.records()[0].halted_us


@simulated
async def test_a_silent_node_is_missing_while_some_server_would_take_it():
    world, *_ = await one_node_kept_out(3, 2)
    assert any(seal.missing for seal in seals(world))
