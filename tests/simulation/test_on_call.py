"""Stops through the real routes, with teams, and with requests that come again."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from verification.simulation.api import Api, Call
from verification.simulation.loop import simulated
from verification.simulation.on_call import issue_tokens, run_seed
from verification.simulation.world import World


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
