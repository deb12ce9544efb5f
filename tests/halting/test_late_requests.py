"""The routes of `pause` and `resume` go by what they saw, whatever changes while they work."""

from contextlib import asynccontextmanager

import pytest
from aiohttp.test_utils import TestClient, TestServer

from switchback.server.catalog import resumes
from switchback.server.catalog.catalog import Catalog
from tests.schedule.served import TOKENS, application
from tests.schedule.world import T0, S, World, experiment
from tests.server.clients import started
from verification.simulation.loop import simulated

NAMES = "first", "second"


@asynccontextmanager
async def served(folder):
    """The world, and a call of its API. `first` ends long before `second`, whose horizon need not move."""

    async def call(path, **body):
        answer = await client.post(f"/v1/{path}", json=body, headers=token)
        assert answer.status == 200, await answer.text()
        return await answer.json()

    world, token = World(), {"Authorization": f"Bearer {TOKENS['admin']}"}
    async with TestClient(TestServer(application(world, folder))) as client:
        for name, block_us in zip(NAMES, (10 * S, 3600 * S), strict=True):
            await world.server().create(
                experiment(name=name, block_us=block_us, control={name: 0}, treatment={name: 1})
            )
        world.now_us = T0 + S
        yield world, call


async def paused(world):
    await (catalog := world.server()).read()
    return {name for name, record in catalog.records.items() if record.open_pauses}


@pytest.mark.wall_clock
@pytest.mark.parametrize("path", ["pause", "experiments/first/pause"])
async def test_a_pause_is_answered_after_an_experiment_s_planned_end(path, tmp_path):
    async with served(tmp_path) as (world, call):
        await call("pause", clusters=["elsewhere"])  # The server's last read has both.
        world.now_us = T0 + 2000 * S
        assert (await call(path))["beyond_token"] == []
        assert await paused(world) == ({"second"} if path == "pause" else set())


@pytest.mark.wall_clock
@pytest.mark.parametrize("before", [(), ("first",), NAMES])
@pytest.mark.parametrize("path", ["resume", "experiments/second/resume"])
async def test_a_repeat_of_a_resume_lifts_no_later_pause(path, before, tmp_path):
    async with served(tmp_path) as (world, call):
        for name in before:
            await call(f"experiments/{name}/pause")
        first = await call(path, request="one")
        await call("pause")
        again = await call(path, request="one")
        assert await paused(world) == set(NAMES)
        assert [each["name"] for each in again["experiments"]] == [e["name"] for e in first["experiments"]]
        await call("resume", request="another")
        assert await paused(world) == set()


@pytest.mark.wall_clock
async def test_a_resume_that_is_still_at_work_lifts_no_later_pause(tmp_path, monkeypatch):
    async def slowly(self, name, *more):
        if name == "second":
            await call("experiments/second/pause", reason="later")
        return await resume(self, name, *more)

    resume = Catalog.resume
    monkeypatch.setattr(Catalog, "resume", slowly)
    async with served(tmp_path) as (world, call):
        await call("pause", reason="earlier")
        await call("resume")
        await (catalog := world.server()).read()
        assert [one.reason for each in catalog.records.values() for one in each.open_pauses] == ["later"]


@simulated
async def test_only_the_latest_resumes_are_remembered(monkeypatch):
    async def seen(request, pause):
        return await server.process.spawn(resumes.first_seen(server.meta, (request,), [pause]))

    monkeypatch.setattr(resumes, "KEPT_REQUESTS", 3)
    world = await started(1, 1)
    server = world.install.machines["s1"].server
    for request in "abcde":
        await seen(request, "earlier")
    assert len(world.install.metadata.read(resumes.RESUMES)) == 3
    assert [await seen(request, "later") for request in "cde"] == [{"earlier"}] * 3
