"""What the token of a person who has signed in may do. tests/web/test_acting.py signs in for real."""

import time

import pytest
from aiohttp.test_utils import TestClient, TestServer
from msgspec import to_builtins

from switchback.api.credentials import token_hash
from switchback.server.catalog.people import LASTS_S, People
from tests.schedule.served import SERVER_TOKEN, TOKENS, application
from tests.schedule.world import experiment

pytestmark = pytest.mark.wall_clock

GROUPS = {
    "staff": ("reader", []),
    "sre": ("halt", ["eu-*"]),
    "us": ("admin", ["us-*"]),
    "root": ("admin", []),
}


@pytest.fixture
async def rig(world, tmp_path):
    async with TestClient(TestServer(application(world, tmp_path))) as client:

        async def ask(path, body=None, token=TOKENS["admin"]):
            headers = {"Authorization": f"Bearer {token}"}
            answer = await client.request("GET" if body is None else "POST", path, json=body, headers=headers)
            return answer.status, await answer.json()

        for name in "eu", "us":
            planned = experiment(name=name, weights={f"{name}-1": 1.0})
            assert (await ask("/v1/experiments", {"experiment": to_builtins(planned)}))[0] == 200
        for group, (role, clusters) in GROUPS.items():
            issued = {"sha256": token_hash(group), "role": role, "clusters": clusters, "group": group}
            assert (await ask("/v1/credentials", issued))[0] == 200
        await (catalog := world.server()).read()

        def token(*groups, age_s=0, server_token=SERVER_TOKEN):
            return People(catalog.access, server_token).token_for("ada@x", set(groups), time.time() - age_s)

        yield ask, token


@pytest.mark.parametrize(
    ("groups", "path", "body", "status"),
    [
        (["sre"], "/v1/experiments/eu", None, 200),
        (["sre"], "/v1/experiments/us", None, 404),
        (["staff"], "/v1/experiments/eu/halt", {}, 403),
        (["staff", "sre"], "/v1/experiments/us", None, 200),
        (["staff", "sre"], "/v1/experiments/us/halt", {}, 404),
        (["staff", "sre"], "/v1/experiments/eu/halt", {}, 200),
        (["sre", "us"], "/v1/experiments/us/pause", {}, 200),
        (["sre", "us"], "/v1/experiments/us/resume", {}, 200),
        (["sre", "us"], "/v1/experiments/eu/resume", {}, 404),
        (["sre"], "/v1/experiments/eu/resume", {}, 403),
        (["root"], "/v1/credentials", None, 403),
        (["root"], "/v1/credentials", {"sha256": token_hash("more"), "role": "admin"}, 403),
    ],
)
async def test_each_role_keeps_to_its_own_clusters(rig, groups, path, body, status):
    ask, token = rig
    assert (await ask(path, body, token(*groups)))[0] == status


async def test_a_person_pauses_with_no_quorum_under_their_own_name(rig, world):
    ask, token = rig
    _, paused = await ask("/v1/pause", {"reason": "paged"}, token("sre"))
    assert [(each["name"], each["paused"][0]["by"]) for each in paused["experiments"]] == [
        ("eu", "ada@x (signed in)")
    ]
    world.store.down = True
    status, partial = await ask("/v1/pause", {}, token("root"))
    assert (status, partial["experiments"]) == (503, ["eu", "us"])


async def test_only_a_fresh_signed_token_of_a_standing_group_works(rig):
    ask, token = rig
    assert token("strangers") is None
    forged = token("root").rpartition(".")[0] + "." + token("staff").rpartition(".")[2]
    for each in (
        forged,
        token("root", age_s=LASTS_S),
        token("root", server_token="other"),
        "root",
        "sws_.",
        "sws_é.é",
    ):
        assert (await ask("/v1/experiments", None, each))[0] == 401
    both = token("staff", "sre")
    await ask(f"/v1/credentials/{token_hash('sre')[:12]}/revoke", {})
    assert (await ask("/v1/experiments/eu/halt", {}, both))[0] == 403
    await ask(f"/v1/credentials/{token_hash('staff')[:12]}/revoke", {})
    assert await ask("/v1/experiments", None, both) == (
        401,
        {"error": "Your sign-in has ended. Sign in again."},
    )


async def test_a_group_is_no_last_admin_and_never_gets_a_token(rig):
    ask, _ = rig
    assert (
        "last admin"
        in (await ask(f"/v1/credentials/{token_hash(TOKENS['admin'])[:12]}/revoke", {}))[1]["error"]
    )
    rotated = await ask(f"/v1/credentials/{token_hash('root')[:12]}/rotate", {"sha256": token_hash("new")})
    assert "has no token" in rotated[1]["error"]
