"""What the calls between the servers of a large install tell them."""

import asyncio
from collections import Counter

import pytest

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.segments.replicated.local import LocalPacks
from switchback.server.fleet_time.calls import TimeCalls
from switchback.server.fleet_time.keeper import FleetTime
from switchback.server.ingest.owned_shards import OwnedShards
from tests.server.clients import started
from tests.server.test_fleet_time import errors_us
from verification.simulation.loop import simulated

SERVERS = 9


def counted(monkeypatch, kind, method):
    counts, real = Counter(), getattr(kind, method)

    def counting(self, *arguments):
        counts[self] += 1
        return real(self, *arguments)

    monkeypatch.setattr(kind, method, counting)
    return counts


async def settled():
    """Returns too the machines that neither keep time nor assign."""
    world = await started(SERVERS)
    await asyncio.sleep(15)
    assignment = world.install.machines["s1"].server.core.membership.assignment
    busy = assignment.time_keeper, assignment.assigner
    return world, [machine for name, machine in world.install.machines.items() if name not in busy]


@simulated
async def test_idle_servers_call_each_other_once_a_second_and_ask_for_no_inventory(monkeypatch):
    _, plain = await settled()
    readings = counted(monkeypatch, TimeCalls, "_call")
    inventories = counted(monkeypatch, LocalPacks, "inventory")
    await asyncio.sleep(10)
    assert all(72 <= readings[machine.server.core.time.calls] <= 88 for machine in plain)
    assert set(inventories.values()) == {5}  # Each looks at its own.


@simulated
async def test_a_change_to_one_disk_reaches_every_holder_of_the_pack_and_no_other():
    world, (writer, *_) = await settled()
    (ref,) = await writer.server.process.spawn(writer.server.store.put("raw", [b"new"]))
    await asyncio.sleep(6)
    for machine in world.install.machines.values():
        assert len(machine.server.store.survey.copies(ref.pack)) == 3 * machine.disk.holds(ref)


@simulated
async def test_every_server_knows_what_most_wall_clocks_say():
    world, plain = await settled()
    for machine in plain[:3]:
        machine.clock.wall_error_us += 30 * SECOND_US
    await asyncio.sleep(5)
    for machine in world.install.machines.values():
        assert abs(machine.server.core.time.wanted_jump().by_us) < 50_000


@pytest.mark.parametrize("step_us", [-400_000, 400_000])
@simulated
async def test_neighbours_with_a_wrong_time_drag_nobody_along(step_us):
    world, plain = await settled()
    wrong = plain[-4:]
    for machine in wrong:
        machine.clock.booted_us += step_us
    for _ in range(60):
        await asyncio.sleep(0.1)
        errors = dict(zip(world.install.machines.values(), errors_us(world), strict=True))
        assert all(abs(error_us) < 50_000 for machine, error_us in errors.items() if machine not in wrong)
    assert max(map(abs, errors.values())) < 50_000


@simulated
async def test_most_servers_find_out_that_one_takes_no_calls(monkeypatch):
    _, (deaf, other, *_) = await settled()
    real = FleetTime.reading

    def reading(time):
        if time is deaf.server.core.time:
            raise UnavailableError("refused")
        return real(time)

    monkeypatch.setattr(FleetTime, "reading", reading)
    await asyncio.sleep(8)
    member = other.server.core.membership.servers[deaf.name]
    assert member.live and not member.able


@simulated
async def test_a_spare_owner_is_seldom_woken_and_takes_over_at_once(monkeypatch):
    world = await started(1)
    world.install.owners = 2
    world.install.machines["s1"].server.process.kill()
    world.install.machines["s1"].start()
    world.node("cache-01")
    await asyncio.sleep(5)
    server = world.install.machines["s1"].server
    (first, busy), (_, spare) = sorted(server.owners.items())
    briefings = counted(monkeypatch, OwnedShards, "obey")
    await asyncio.sleep(25)
    assert briefings[spare.owned] <= 3 and briefings[busy.owned] >= 24
    server.workers[first].process.kill()
    await asyncio.sleep(0.4)
    assert spare.shards["cache-01"].held
