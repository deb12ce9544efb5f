"""The routes that pause and resume, and Alertmanager's."""

import pytest
from aiohttp.test_utils import TestClient, TestServer
from msgspec import to_builtins

from switchback.api.credentials import token_hash
from switchback.schedule.pauses import MAX_IN_FORCE
from tests.schedule.served import TOKENS, application
from tests.schedule.world import S, experiment

pytestmark = pytest.mark.wall_clock

ALERT = {
    "status": "firing",
    "labels": {"alertname": "HighLatency", "severity": "page"},
    "annotations": {"summary": "p99 is over 2 s"},
    "startsAt": "2027-01-15T08:00:00.123Z",
    "endsAt": "0001-01-01T00:00:00Z",
    "generatorURL": "http://prometheus.example/graph",
    "fingerprint": "0123456789abcdef",
}


def notification(*alerts):
    group = {"groupKey": "{}:{}", "groupLabels": {}, "commonLabels": {}, "commonAnnotations": {}}
    return {
        "version": "4",
        "status": "firing",
        "receiver": "r",
        "truncatedAlerts": 0,
        "alerts": alerts,
    } | group


@pytest.fixture
async def ask(world, tmp_path):
    async with TestClient(TestServer(application(world, tmp_path))) as client:

        async def ask(path, body=None, token=TOKENS["admin"]):
            headers = {"Authorization": f"Bearer {token}"}
            answer = await client.request("GET" if body is None else "POST", path, json=body, headers=headers)
            return answer.status, await answer.json()

        for name, clusters in ("shared", ("eu-1", "us-1")), ("us", ("us-1", "us-2")):
            planned = experiment(name=name, weights=dict.fromkeys(clusters, 1.0), control={}, treatment={})
            assert (await ask("/v1/experiments", {"experiment": to_builtins(planned)}))[0] == 200
        await ask("/v1/credentials", {"sha256": token_hash("eu"), "role": "halt", "clusters": ["eu-*"]})
        yield ask


async def where(ask):
    listed = (await ask("/v1/experiments"))[1]["experiments"]
    return {each["name"]: [one.get("clusters", "all") for one in each["paused"]] for each in listed}


@pytest.mark.parametrize(
    ("path", "body", "token", "status", "shared", "us"),
    [
        ("/v1/pause", {}, TOKENS["admin"], 200, ["all"], ["all"]),
        ("/v1/pause", {"clusters": ["*-2"]}, TOKENS["admin"], 200, [], [["*-2"]]),
        ("/v1/experiments/us/pause", {}, TOKENS["admin"], 200, [], ["all"]),
        ("/v1/experiments/us/pause", {"clusters": ["eu-*"]}, TOKENS["admin"], 400, [], []),
        ("/v1/experiments/typo/pause", {}, TOKENS["admin"], 404, [], []),
        ("/v1/pause", {"clusters": ["[a"]}, TOKENS["admin"], 400, [], []),
        ("/v1/pause", {"for_us": 0}, TOKENS["admin"], 400, [], []),
        ("/v1/pause", {}, TOKENS["reader"], 403, [], []),
        ("/v1/pause", {}, "eu", 200, [["eu-*"]], []),
        ("/v1/pause", {"clusters": ["*-1"]}, "eu", 200, [["eu-1"]], []),
        ("/v1/pause", {"clusters": ["us-*"]}, "eu", 200, [], []),
        ("/v1/experiments/shared/pause", {}, "eu", 200, [["eu-*"]], []),
        ("/v1/experiments/us/pause", {}, "eu", 404, [], []),
    ],
)
async def test_it_pauses_what_was_asked_for_as_far_as_the_token_reaches(
    ask, path, body, token, status, shared, us
):
    assert (await ask(path, body, token))[0] == status
    assert await where(ask) == {"shared": shared, "us": us}
    assert len((await ask("/v1/resume", {}))[1]["experiments"]) == len(shared + us)
    assert await where(ask) == {"shared": [], "us": []}


async def test_with_no_quorum_it_holds_and_a_resume_afterwards_lifts_it(ask, world):
    world.store.down = True
    status, answer = await ask("/v1/pause", {}, "eu")
    assert (status, answer["experiments"], answer["synced"]) == (503, ["shared"], True)
    world.store.down = False
    assert [each["name"] for each in (await ask("/v1/resume", {}))[1]["experiments"]] == ["shared"]


async def test_one_pause_too_many_is_refused(ask):
    statuses = [(await ask("/v1/experiments/us/pause", {}))[0] for _ in range(MAX_IN_FORCE + 1)]
    assert statuses == [200] * MAX_IN_FORCE + [400]


async def test_an_alert_pauses_once_and_its_end_resumes_nothing(ask):
    path = "/v1/alertmanager?cluster=us-2&duration=2h"
    assert (await ask(path, notification(ALERT | {"status": "resolved"})))[0] == 200
    assert await where(ask) == {"shared": [], "us": []}
    for alert in ALERT, ALERT, ALERT | {"status": "resolved"}:
        assert (await ask(path, notification(alert)))[0] == 200
    (pause,) = (await ask("/v1/experiments/us"))[1]["paused"]
    assert pause["reason"] == "Alertmanager: HighLatency. p99 is over 2 s"
    assert (pause["clusters"], pause["ends_us"] - pause["from_us"]) == (["us-2"], 7200 * S)

    await ask("/v1/experiments/us/resume", {})
    await ask(path, notification(ALERT))  # Alertmanager repeats it while it fires.
    assert await where(ask) == {"shared": [], "us": []}
    await ask(path, notification(ALERT, ALERT | {"startsAt": "2027-01-15T09:00:00Z"}))
    assert await where(ask) == {"shared": [], "us": [["us-2"]]}


@pytest.mark.parametrize(("query", "body"), [("", {}), ("?duration=soon", notification(ALERT))])
async def test_a_bad_webhook_is_refused(ask, query, body):
    assert (await ask(f"/v1/alertmanager{query}", body))[0] == 400
