"""A cluster that has left a home goes on without that region."""

import asyncio

import msgspec
import pytest

from switchback.clock import SECOND_US
from switchback.log.chain import HEADS, decode_head
from switchback.segments.layout import region_of
from switchback.server.placement import load
from switchback.server.placement.homes import HOMES
from verification.harness.distance import ZONES
from verification.simulation.loop import simulated
from verification.simulation.world import World


async def set_homes(world, homes):
    server = world.install.machines["s1"].server
    await server.process.spawn(server.meta.transact(put={HOMES: msgspec.msgpack.encode(homes)}))


def tail_of(world, cluster):
    return decode_head(world.install.metadata.entries[HEADS + cluster].value).tail


@pytest.mark.parametrize("new_home", [{}, {"us": ["busy", "idle", "unowned"]}], ids=["to none", "to another"])
@simulated
async def test_whether_it_is_busy_or_idle_or_has_no_owner(new_home, monkeypatch):
    monkeypatch.setattr(load, "UNUSED_AFTER_US", 10 * SECOND_US)
    world, clusters = World(1, len(ZONES), ZONES), ["busy", "idle", "unowned"]
    await world.started()
    await set_homes(world, {"eu": ["*"]})
    await asyncio.sleep(3)
    await world.users.write("create", world.experiment("alpha", clusters[:2], block_us=600 * SECOND_US))
    _, *leaving = (world.node(cluster) for cluster in clusters)
    await asyncio.sleep(5)
    for node in leaving:
        node.close(None)
    await world.until("it loses its owner", lambda: not world.install.owner("unowned"), 60)
    assert all(tail_of(world, cluster).pack.endswith("@eu") for cluster in clusters)

    await set_homes(world, {"eu": ["stays"]} | new_home)
    await asyncio.sleep(10)
    for machine in world.install.machines.values():
        if region_of(machine.zone) == "eu":
            machine.server.process.kill()
    for machine in world.install.machines.values():  # So every log is read again.
        if region_of(machine.zone) != "eu":
            machine.server.process.kill()
            machine.start()
    links = [world.node(cluster).stream.link for cluster in clusters]
    await world.until("each cluster takes a new node", lambda: all(link.grant for link in links), 40)
