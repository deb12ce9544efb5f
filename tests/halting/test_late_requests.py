"""The routes of `pause` and `resume` go by what they saw, whatever changes while they work."""

import asyncio
from contextlib import asynccontextmanager, contextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp.test_utils import TestClient, TestServer

from switchback.cli.client import Client, NoServerError
from switchback.config import ClientConfig
from switchback.http_client import WAITED
from switchback.schedule.pauses import Pause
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

    async def call(path, headers={}, **body):  # noqa: B006
        answer = await client.post(f"/v1/{path}", json=body, headers=token | headers)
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


@pytest.mark.wall_clock
@pytest.mark.parametrize("path", ["resume", "experiments/second/resume"])
@pytest.mark.parametrize("where", ["here", "on another server"])
async def test_a_resume_that_waited_for_a_quorum_lifts_no_later_pause(path, where, tmp_path):
    async with served(tmp_path) as (world, call):
        await call("experiments/second/pause", reason="earlier")
        world.now_us += S
        if where == "here":
            world.store.hold_answers.append(quorum := asyncio.Event())
            resuming = asyncio.create_task(call(path))
            while world.store.hold_answers:
                await asyncio.sleep(0)
        world.now_us += 2 * S
        await world.server().pause("second", Pause(id="p", from_us=world.now_us, reason="later"))
        world.now_us += 2 * S
        if where == "here":
            quorum.set()
        answer = await (resuming if where == "here" else call(path, {WAITED: "4000"}))
        await (catalog := world.server()).read()
        assert [one.reason for one in catalog.records["second"].open_pauses] == ["later"]
        assert len(answer["refused"]) == 1 and "paused after this was asked for" in answer["refused"][0]


def test_a_command_says_how_long_it_has_waited_when_it_tries_again(monkeypatch):
    @contextmanager
    def request(*_, headers, **__):
        sent.append(headers)
        clock.monotonic = lambda: 5.0
        yield Mock(status=503 if len(sent) == 1 else 200, read=lambda: b"{}")

    sent, clock = [], SimpleNamespace(monotonic=lambda: 2.0)
    monkeypatch.setattr("switchback.cli.client.request", request)
    monkeypatch.setattr("switchback.cli.client.time", clock)
    monkeypatch.setattr(ClientConfig, "tls", lambda _: None)
    config = ClientConfig(ingest=(), api=("https://a:1", "https://b:1"), authority="", admin_token="t")
    Client(config).post("/v1/resume")
    assert sent == [{}, {WAITED: "3000"}]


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


def test_a_server_that_has_no_such_route_does_not_speak_for_one_that_holds_the_stop(monkeypatch):
    @contextmanager
    def request(_, server, *__):
        is_old = "old" in server
        answer = b'{"error": "404: Not Found"}' if is_old else b'{"error": "It holds."}'
        yield Mock(status=404 if is_old else 503, read=lambda: answer, getheader=lambda _: None)

    monkeypatch.setattr(Client, "_request", request)
    monkeypatch.setattr(ClientConfig, "tls", lambda _: None)
    config = ClientConfig(ingest=(), api=("https://old:1", "https://new:1"), authority="", admin_token="t")
    with pytest.raises(NoServerError, match="Finish the upgrade") as raised:
        Client(config, patience_s=0).call("POST", "/v1/pause", token="t", urgent=True)
    assert list(raised.value.answers) == ["https://new:1"]
