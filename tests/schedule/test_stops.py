"""Pauses and halts. Each case that was or is a bug stands beside one that was right."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import StreamReader
from aiohttp.test_utils import make_mocked_request
from msgspec import to_builtins
from msgspec.structs import replace

from switchback.analysis.results import results
from switchback.api.credentials import token_hash
from switchback.api.status import ServerStatus
from switchback.errors import InputError
from switchback.node import halt_file
from switchback.schedule import changes
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.scope import Scope
from switchback.server.halting.halt_status import HaltStatus, UnconfirmedTarget
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.http import status
from switchback.server.results.briefs import Basis
from switchback.server.results.halted import left_behind
from switchback.server.results.owners import SelfReport
from switchback.server.results.team_view import for_its_readers
from tests.analysis import worlds
from tests.schedule.served import TOKENS, application
from tests.schedule.test_pause_api import ALERT, notification, where
from tests.schedule.world import S, experiment
from verification.calibration.estimator import panel_of

EARLIER, LATER = ALERT, ALERT | {"labels": {"alertname": "Errors"}, "startsAt": "2027-01-15T09:00:00Z"}


class OpenBugError(Exception):
    """Only a test's last check raises it, so a broken set-up is no expected failure."""


def expect(is_right, found):
    if not is_right:
        raise OpenBugError(found)


def submission(name, *clusters, **more):
    planned = experiment(name=name, weights=dict.fromkeys(clusters, 1.0), control={}, treatment={}, **more)
    return {"experiment": to_builtins(planned)}


@pytest.fixture
async def ask(world, tmp_path, monkeypatch):
    """The real routes, with no socket and no disk."""

    async def saved(_):
        return True

    monkeypatch.setattr(HaltDisk, "save", saved)
    app = application(world, tmp_path)
    app.freeze()

    async def ask(path, body=None, token=TOKENS["admin"]):
        sent = b"" if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        headers["Content-Length"] = str(len(sent))
        payload = StreamReader(Mock(), 2**16, loop=asyncio.get_running_loop())
        payload.feed_data(sent)
        payload.feed_eof()
        request = make_mocked_request("POST" if sent else "GET", path, headers, app=app, payload=payload)
        answer = await app._handle(request)
        assert answer.status == 200, answer.body
        return answer.status, json.loads(answer.body)

    await ask("/v1/experiments", submission("shared", "eu-1", "us-1"))
    await ask("/v1/experiments", submission("us", "us-1", "us-2"))
    await ask("/v1/credentials", {"sha256": token_hash("eu"), "role": "halt", "clusters": ["eu-*"]})
    return ask


@pytest.mark.parametrize("pattern", ["*", "eu-*"])
async def test_a_halt_is_not_confirmed_while_any_cache_is_on_treatment(world, monkeypatch, pattern):
    catalog = world.server()
    await catalog.create(experiment(weights={"eu-1": 1.0, "us-1": 1.0}), "ann", "made")
    world.now_us += 20 * S
    await catalog.halt("eviction")
    world.now_us += 200 * S  # Every lease has ended.
    cache = UnconfirmedTarget("valkey", ["policy"], has_agent=False, failure="")
    report = SelfReport(
        ServerStatus(name="one", up=True, dir="", pids=[], shards=["eu-1", "us-1"]),
        halt_statuses=[HaltStatus("eu-1", [], [], 0, []), HaltStatus("us-1", [cache], [], 0, [])],
    )
    monkeypatch.setattr(status, "get", lambda path, handler: (path, handler))
    monkeypatch.setattr(status, "caller", lambda _: Mock(scope=Scope((pattern,))))
    routes = status.routes(Mock(catalog=catalog), Mock(reports=AsyncMock(return_value=[report])), None)
    exposure = dict(each for each in routes if type(each) is tuple)["/v1/experiments/{name}/exposure"]
    expect(await exposure(Mock(match_info={"name": "eviction"})), "Nothing is said to be on treatment.")


@pytest.mark.parametrize("folder", ["tmp", "relay"])
def test_the_manuals_halt_file_is_seen_from_any_folder(tmp_path, monkeypatch, folder):
    """A relay makes its `HaltFile` with its own folder. Here `tmp` stands for /var/tmp."""
    monkeypatch.setattr(halt_file, "spool_root", lambda given: given or tmp_path / "tmp")
    monkeypatch.setattr(halt_file, "MACHINE_PATH", tmp_path / "absent")
    (tmp_path / "tmp").mkdir()
    (tmp_path / "tmp" / "switchback-halt").touch()
    expect(halt_file.HaltFile(tmp_path / folder).present(), "It sees no halt file.")


@pytest.mark.parametrize("name", ["shared", "us"])
async def test_a_cluster_that_an_edit_adds_stays_paused(ask, name):
    await ask("/v1/pause", {"clusters": ["eu-*"]})
    clusters = ("eu-1", "us-1") if name == "shared" else ("us-1", "us-2")
    await ask(f"/v1/experiments/{name}/edit", submission(name, *clusters, "eu-2"))
    paused = await where(ask)
    expect(paused[name] == [["eu-*"]], paused)


@pytest.mark.parametrize("first", [3.0, 1.0])
async def test_a_repeated_apply_undoes_no_later_edit(ask, first):
    def weighing(weight, request):
        body = submission("us", "us-1", "us-2") | {"request": request}
        body["experiment"]["weights"]["us-2"] = weight
        return body

    await ask("/v1/experiments/us/apply", weighing(first, "once"))
    await ask("/v1/experiments/us/apply", weighing(2.0, "later"))
    _, before = await ask("/v1/experiments/us")
    await ask("/v1/experiments/us/apply", weighing(first, "once"))
    _, after = await ask("/v1/experiments/us")
    expect(after["version"] == before["version"], (before["version"], after["version"]))


@pytest.mark.parametrize("new", [LATER, EARLIER])
async def test_a_new_alert_pauses(ask, new):
    await ask("/v1/alertmanager", notification(EARLIER if new is LATER else LATER))
    await ask("/v1/resume", {})
    await ask("/v1/alertmanager", notification(EARLIER, LATER))
    paused = await where(ask)
    expect(all(paused.values()), paused)


@pytest.mark.parametrize("left", [LATER, EARLIER])
async def test_an_alert_that_ends_does_not_undo_a_resume(ask, left):
    await ask("/v1/alertmanager", notification(EARLIER, LATER))
    await ask("/v1/resume", {})
    await ask("/v1/alertmanager", notification(left))
    paused = await where(ask)
    expect(not any(paused.values()), paused)


@pytest.mark.parametrize("has_long", [False, True])
def test_nothing_ships_after_eight_pauses_under_treatment(has_long):
    plan = replace(worlds.experiment(4, 100, hold_us=0), settles_within_us=0)
    sealed, (first, *_, last) = list(worlds.seals(plan)), sorted(plan.weights)
    starts = sorted(one.plan.start_us for one in sealed if one.plan.arm == 1 and one.cluster == first)
    pauses = [Pause(id=str(us), from_us=us + 1, until_us=us + plan.block_us // 2) for us in starts[:8]]
    if has_long:
        pauses.append(Pause(id="long", from_us=plan.start_us, until_us=plan.start_of(45), clusters=(last,)))
    record = replace(ExperimentRecord.begin(plan), horizon=plan.blocks, pauses=tuple(pauses))
    found = results(panel_of(sealed), record)
    expect(found.verdict == "undecided", found.headline)


@pytest.mark.parametrize("block", [1, 160])
def test_a_short_pause_that_no_seal_shows_does_not_hold_the_verdict_up(block):
    """The only server that has heard of the pause stores it in that block."""
    plan = replace(worlds.experiment(1, 100, hold_us=0), settles_within_us=0)
    pause, back_us = Pause(id="a", from_us=plan.start_us, ends_us=plan.start_us + 5 * S), plan.start_of(block)
    record = replace(ExperimentRecord.begin(plan), horizon=block + 1)
    record = changes.without_spent_pauses(changes.pause(record, pause, back_us), back_us)
    found = results(panel_of(list(worlds.seals(plan))), replace(record, horizon=plan.blocks))
    expect(found.verdict == "better", found.headline)


@pytest.mark.parametrize("name", ["us", "shared"])
async def test_a_teams_pause_shows_nothing_of_another_teams(ask, name):
    await ask(f"/v1/experiments/{name}/pause", {"clusters": ["us-1"], "reason": "a private matter"})
    _, answer = await ask("/v1/pause", {}, "eu")
    expect("a private matter" not in str(answer), answer)


@pytest.mark.parametrize("pattern", ["*-1", "eu-*"])
async def test_a_team_sees_the_experiment_that_runs_on_its_cluster(ask, pattern):
    await ask("/v1/credentials", {"sha256": token_hash("team"), "role": "reader", "clusters": [pattern]})
    _, answer = await ask("/v1/experiments", token="team")
    expect("shared" in str(answer), answer)


async def test_a_resume_lifts_a_pause_that_no_cluster_has_woken(ask):
    await ask("/v1/pause", {"clusters": ["eu-*"]})
    await ask("/v1/resume", {})
    _, change = await ask("/v1/experiments/us/edit", submission("us", "us-1", "eu-2"))
    assert change["paused"] == [] and await where(ask) == {"shared": [], "us": []}


async def test_a_teams_pause_holds_for_a_cluster_that_joins_after_its_experiment_has_gone(ask):
    await ask("/v1/pause", {}, "eu")
    await ask("/v1/experiments/shared/halt", {})
    _, change = await ask("/v1/experiments/us/edit", submission("us", "us-1", "eu-2"))
    assert [each["clusters"] for each in change["paused"]] == [["eu-*"]]


async def test_a_history_has_only_the_patterns_of_its_own_clusters(ask):
    await ask("/v1/pause", {"clusters": ["eu-*", "us-2"]})
    assert await where(ask) == {"shared": [["eu-*"]], "us": [["us-2"]]}
    assert "eu-" not in str((await ask("/v1/histories"))[1][1])
    await ask("/v1/experiments/us/edit", submission("us", "us-2", "eu-2"))
    assert (await where(ask))["us"] == [["eu-*", "us-2"]]


async def test_a_repeated_apply_puts_back_no_webhook(ask, world):
    first = submission("us", "us-1", "us-2") | {"request": "once", "webhook": ""}
    await ask("/v1/experiments/us/apply", first)
    await ask("/v1/experiments/us/apply", first | {"request": "later", "webhook": "https://chat.example/a"})
    await ask("/v1/experiments/us/apply", first)
    await (catalog := world.server()).read()
    assert catalog.records["us"].webhook == "https://chat.example/a"


async def test_an_edit_that_was_held_up_undoes_no_later_one(world):
    await (catalog := world.server()).create(planned := experiment(), "ann", "made")
    began_us = world.now_us
    world.now_us += 2 * S
    await catalog.edit(replace(planned, blocks=80), "bob", "later")
    seen = await catalog.edit_seen(planned.name, "ann", "held", began_us)
    with pytest.raises(InputError, match="was changed after this request was first sent"):
        await catalog.edit(replace(planned, blocks=90), "ann", "held", seen=seen)


@pytest.mark.parametrize(
    ("hosts", "left_out", "pauses"),
    [("ab", 2, False), ("bc", 1, False), ("d", 0, False), ("ab", 3, True), ("cde", 0, True)],
)
async def test_alerts_that_a_notification_leaves_out_pause_once(ask, hosts, left_out, pauses):
    def of(hosts, left_out):
        alerts = (ALERT | {"labels": {"host": host}} for host in hosts)
        return notification(*alerts) | {"truncatedAlerts": left_out}

    await ask("/v1/alertmanager", of("ab", 2))
    await ask("/v1/resume", {})
    await ask("/v1/alertmanager", of(hosts, left_out))
    assert [bool(each) for each in (await where(ask)).values()] == [pauses] * 2


async def test_a_pause_of_many_experiments_takes_few_writes(ask, world):
    for number in range(100):
        await world.server().create(experiment(name=f"e{number}", control={}, treatment={}))
    calls = world.store.calls
    _, answer = await ask("/v1/pause", {})
    assert [bool(each["paused"]) for each in answer["experiments"]] == [True] * 102
    assert world.store.calls - calls < 15


def test_a_new_team_has_the_stored_headline_worked_out_again():
    def key(*patterns):
        credentials = {each: Mock(role="reader", revoked=False, scope=Scope((each,))) for each in patterns}
        catalog = Mock(access=Mock(credentials=credentials))
        return for_its_readers(Basis("seals", True, True), ExperimentRecord.begin(planned), catalog).key

    planned = experiment(weights={"eu-1": 1.0})
    assert key("*") == key("*", "us-*") != key("*", "eu-*")


@pytest.mark.xfail(
    strict=True, raises=OpenBugError, reason="Patterns are set apart only as a pause is stored."
)
def test_a_pause_of_the_last_release_shows_no_pattern_of_another_teams():
    pauses = (Pause(id="a", from_us=1, clusters=("a", "secret-*")),)
    shown = replace(ExperimentRecord.begin(experiment()), pauses=pauses).public()
    expect("secret" not in str(shown), shown.pauses)


def test_pauses_of_one_cluster_after_another_are_not_hidden_by_a_long_one():
    plan = replace(worlds.experiment(10, 100, hold_us=0), settles_within_us=0)
    sealed, (*others, last) = list(worlds.seals(plan)), sorted(plan.weights)
    treated = {(one.cluster, one.plan.block // 4): one.plan.start_us for one in sealed if one.plan.arm == 1}
    pauses = [Pause(id="long", from_us=plan.start_us, until_us=plan.start_of(45), clusters=(last,))]
    for at, cluster in enumerate(others):
        from_us = treated[cluster, at] + 1
        pauses.append(Pause(id=cluster, from_us=from_us, until_us=from_us + S, clusters=(cluster,)))
    record = replace(ExperimentRecord.begin(plan), horizon=plan.blocks, pauses=tuple(pauses))
    assert "paused so often" in results(panel_of(sealed), record).headline


def test_alerts_during_a_pause_of_everything_are_one_episode():
    plan = replace(worlds.experiment(4, 100, hold_us=0), settles_within_us=0)
    whole = Pause(id="long", from_us=plan.start_us, until_us=plan.start_of(20))
    alerts = [
        Pause(id=str(at), from_us=plan.start_of(at), until_us=plan.start_of(at) + S) for at in range(1, 20)
    ]
    record = replace(ExperimentRecord.begin(plan), horizon=plan.blocks, pauses=(whole, *alerts))
    assert results(panel_of(list(worlds.seals(plan))), record).verdict == "better"


@pytest.mark.parametrize(
    ("setting", "after_s", "named"),
    [("policy", 20, []), ("policy", 2000, ["eviction"]), ("other", 20, ["an earlier experiment"])],
)
async def test_a_target_that_is_left_on_treatment_is_named_once(world, setting, after_s, named):
    """That of a running experiment is among its own receipts."""
    await (catalog := world.server()).create(experiment(weights={"a": 1.0}))
    world.now_us += after_s * S
    report = SelfReport(
        ServerStatus(name="one", up=True, dir="", pids=[], shards=["a"]),
        caches=[Mock(cluster="a", cache="valkey", trouble="left_on_treatment")],
        halt_statuses=[HaltStatus("a", [UnconfirmedTarget("valkey", [setting], False, "")], [], 0, [])],
    )
    assert list(left_behind(catalog, [report])) == named


async def test_a_server_does_other_work_between_the_costs_of_a_pause_of_all(ask, monkeypatch):
    done = []

    def cost_of(*_):
        done.append("cost")
        asyncio.get_running_loop().call_soon(done.append, "other work")
        return ""

    monkeypatch.setattr("switchback.server.http.pauses.cost_of", cost_of)
    await ask("/v1/pause", {})
    assert done == ["cost", "other work"] * 2


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="It is stored as the names that both cover.")
async def test_a_teams_pause_by_a_crossing_pattern_covers_a_cluster_that_joins(ask):
    await ask("/v1/pause", {"clusters": ["*-1"]}, "eu")
    _, change = await ask("/v1/experiments/us/edit", submission("us", "us-1", "eu-west-1"))
    expect(change["paused"], change)
