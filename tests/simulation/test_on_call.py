"""Stops through the real routes, with teams, and with requests that come again."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.suspensions import Suspension, Trip
from switchback.segments.layout import region_of
from switchback.wire.stamp import Status
from tests.simulation.test_leaving_a_home import set_homes
from verification.harness.distance import ZONES
from verification.simulation.api import Api, Call
from verification.simulation.loop import simulated
from verification.simulation.on_call import issue_tokens, run_seed
from verification.simulation.world import World

TRIP = Trip(metric="value", rule="twice_as_bad")


@pytest.mark.parametrize("seed", range(1, 9))
def test_after_a_stop_exits_with_0_nothing_runs_treatment_until_a_later_resume(seed):
    failures, counts = run_seed(seed)
    assert failures == []
    assert counts.total() > 5


async def stuck_on_blue(blocks):
    """An experiment of both teams, and a cache of blue's that cannot leave treatment."""
    world = World(1)
    world.node("red-1", cache=True)
    cache = world.node("blue-1", cache=True)
    await world.started()
    await issue_tokens(world)
    planned = world.experiment(
        "shared", ["red-1", "blue-1"], blocks=blocks, lease_us=3 * SECOND_US, hold_us=0
    )
    assert await world.users.write("create", planned)
    await world.until("treatment", lambda: cache.in_force.get("shared") == "new", 20, 0.05)
    cache.is_stuck = True
    return Api(world.install), cache


@pytest.mark.parametrize("token", ["admin", "red", "blue"])
@simulated
async def test_a_halt_is_unconfirmed_for_every_team_until_all_is_on_control(token):
    api, cache = await stuck_on_blue(blocks=100)
    assert (await api.ask(Call(token, "/v1/experiments/shared/halt", {})))[0] == 200
    await asyncio.sleep(20)
    _, left = await api.ask(Call(token, "/v1/experiments/shared/exposure"))
    assert len(left) == 1 and ("blue" in str(left)) == (token != "red")
    cache.is_stuck = False
    await asyncio.sleep(60)
    assert await api.ask(Call(token, "/v1/experiments/shared/exposure")) == (200, [])


@pytest.mark.parametrize("is_halted", [True, False])
@simulated
async def test_a_pause_of_everything_names_what_an_ended_experiment_has_left(is_halted):
    async def named(token, more=""):
        _, answer = await api.ask(Call(token, f"/v1/receipts?ended=1{more}"))
        return [each["cluster"] for its in answer["exposures"].values() for each in its]

    api, cache = await stuck_on_blue(blocks=100 if is_halted else 4)
    if is_halted:
        await api.ask(Call("admin", "/v1/experiments/shared/halt", {}))
    await asyncio.sleep(30)
    assert [await named(token) for token in ("admin", "blue", "red")] == [["blue-1"], ["blue-1"], [""]]
    assert [await named("admin", f"&cluster={each}-*") for each in ("blue", "red")] == [["blue-1"], []]
    cache.is_stuck = False
    await asyncio.sleep(60)
    assert await named("admin") == []


@simulated
async def test_a_suspension_reaches_a_cluster_whose_home_is_down_and_ends_there_too():
    async def suspend(read, new):
        await far.process.spawn(far.core.catalog.suspend("alpha", read, new))

    async def counts_within(wait_s):
        await asyncio.sleep(wait_s)
        seen = len(world.evidence.requests)
        await asyncio.sleep(2)
        stamps = [each for served in world.evidence.requests[seen:] for each in served.first_stamps]
        assert stamps
        return any(each.status is Status.CONFIRMED for each in stamps)

    world = World(1, len(ZONES), ZONES)
    await world.started()
    await set_homes(world, {"eu": ["*"]})
    await asyncio.sleep(3)
    await world.users.write("create", world.experiment("alpha", ["c"], block_us=600 * SECOND_US))
    world.node("c")
    assert await counts_within(5)
    home = [each for each in world.install.machines.values() if region_of(each.zone) == "eu"]
    far = next(each.server for each in world.install.machines.values() if each not in home)
    for machine in home:
        machine.server.process.kill()
    assert await counts_within(15)
    now_us = far.core.catalog.known_now().middle_us
    harm = Suspension(trip=TRIP, from_us=now_us, worst_cluster="", treated_us=now_us, harmed_us=now_us)
    await suspend([], [harm])
    assert not await counts_within(5)
    await suspend([harm], [replace(harm, until_us=now_us + SECOND_US)])
    for machine in home:
        machine.start()
    assert await counts_within(25)


@simulated
async def test_a_cluster_whose_only_node_is_silent_is_not_said_to_lack_its_metric():
    world = World(1)
    node = world.node("c")
    await world.started()
    await world.users.write(
        "create", world.experiment("alpha", ["c"], blocks=100, missing_after_us=SECOND_US)
    )
    await asyncio.sleep(15)
    node.process.pause()
    for _ in range(15):
        await asyncio.sleep(1)
        healths = [each for report in await Api(world.install).reports() for each in report.watch_healths]
        assert not any(each.due and "value" in each.unread for each in healths)
