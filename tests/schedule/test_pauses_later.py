"""What a pause does after an edit or an upgrade."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest
from blake3 import blake3
from msgspec.structs import replace

from switchback.analysis.results import results
from switchback.api.credentials import token_hash
from switchback.schedule import changes
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.server.core import ReaderCore
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.server.http import pauses
from tests.analysis import worlds
from tests.schedule import test_stops
from tests.schedule.test_pause_api import notification, where
from tests.schedule.test_stops import EARLIER, LATER, submission
from tests.schedule.world import T0, S, experiment
from verification.calibration.estimator import panel_of

ask = test_stops.ask


@pytest.mark.parametrize(
    ("token", "resumed", "is_paused"),
    [("team", "", False), ("", "shared", True), ("", "shared eu", False)],
)
async def test_a_pause_that_stops_nothing_any_more_strikes_no_cluster_that_joins(
    ask, token, resumed, is_paused
):
    team = {"sha256": token_hash("team"), "role": "admin", "clusters": ["ap-*", "in-*"]}
    await ask("/v1/credentials", team)
    await ask("/v1/experiments", submission("eu", "eu-2", "ap-1") if resumed else submission("ap", "ap-1"))
    if token:
        await ask("/v1/pause", {}, token)
        await ask("/v1/resume", {}, token)
    else:
        await ask("/v1/pause", {"clusters": ["eu-*", "in-*"]})
    for name in resumed.split():
        await ask(f"/v1/experiments/{name}/resume", {})
    await ask("/v1/experiments/us/edit", submission("us", "us-1", "in-1"))
    assert bool((await where(ask))["us"]) == is_paused


def test_a_pause_that_an_edit_wakes_counts_from_that_edit():
    plan = replace(worlds.experiment(4, 100, hold_us=0), settles_within_us=0)
    *first, last = sorted(plan.weights)
    record = ExperimentRecord.begin(replace(plan, weights={each: plan.weights[each] for each in first}))
    record = changes.pause(record, Pause(id="p", from_us=plan.start_us, clusters=(last,)), plan.start_us)
    edited_us = plan.start_of(plan.blocks * 6 // 10)
    record, _ = changes.edit({plan.name: record}, plan, edited_us, "ann", "adds")
    again, change = changes.edit(
        {plan.name: record}, replace(plan, blocks=900), edited_us + S, "ann", "longer"
    )
    assert [each.from_us for each in again.pauses] == [edited_us] and not change.paused

    record = changes.resume({}, record, plan.start_of(record.horizon + 4), "ann")
    joined_us = plan.start_of(record.versions[-1].first_block)
    sealed = [each for each in worlds.seals(plan) if each.cluster != last or each.plan.start_us >= joined_us]
    assert "most of the run" not in results(panel_of(sealed), replace(record, horizon=plan.blocks)).headline


@pytest.fixture
def passed_on(monkeypatch):
    told, routes = [], pauses.routes

    def pass_on(_, halt):
        told.append(halt.pause[0])
        return asyncio.sleep(0)

    monkeypatch.setattr(pauses, "routes", lambda *parts: routes(*parts, pass_on))
    return told


async def test_peers_hear_of_a_pause_only_for_the_experiments_that_it_stops(passed_on, ask):
    await ask("/v1/pause", {}, "eu")
    assert passed_on == ["shared"]


async def test_a_reader_passes_on_no_pause_that_stops_nothing(world):
    halts, told = Halts(catalog := world.server()), asyncio.Queue()
    await catalog.create(experiment(weights={"a": 1.0}))
    for cluster in "ba":
        halts.ask_pause(
            AskedHalt(T0, "me", pause=("eviction", Pause(id=cluster, from_us=T0, clusters=(cluster,))))
        )
    reader = Mock(halts=halts, _halts_due=asyncio.Event(), _pass_on_halt=lambda name, _: told.put(name))
    reader._halts_due.set()
    task = asyncio.create_task(ReaderCore._pass_on_halts(reader))
    first = await told.get()
    task.cancel()
    assert first == "eviction/a"


@pytest.mark.parametrize(
    ("newest", "firing", "pauses_again"),
    [(LATER, [LATER], False), (LATER, [EARLIER, LATER], False), (EARLIER, [EARLIER, LATER], True)],
)
async def test_an_alert_that_paused_under_0_8_does_not_pause_again(ask, newest, firing, pauses_again):
    """The request and the reason are those that 0.8.0 made."""
    query = {"cluster": [], "duration": "", "experiment": ""}
    occasion = msgspec.json.encode((newest["labels"], newest["startsAt"], query), order="sorted")
    await ask("/v1/pause", {"request": blake3(occasion).hexdigest(), "reason": "Alertmanager: Errors"})
    await ask("/v1/resume", {})
    await ask("/v1/alertmanager", notification(*firing))
    assert [bool(each) for each in (await where(ask)).values()] == [pauses_again] * 2
