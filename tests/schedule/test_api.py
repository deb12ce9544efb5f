import asyncio
import functools
import random

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from switchback.api.credentials import token_hash
from switchback.server.http import base
from tests.schedule.served import FIRST_TOKENS, SERVER_TOKEN, TOKENS, application
from tests.schedule.world import S, experiment

ADMIN, NODE = FIRST_TOKENS["admin"][:12], FIRST_TOKENS["node"][:12]


async def fine(request):
    return base.json_response("fine")


@base.works_offline
async def status(request):
    return base.json_response("fine")


async def bug(request):
    raise KeyError("a secret")


@pytest.fixture
async def servers(world, tmp_path):
    """Two functions, each of which asks one server and gives the status and the JSON."""
    more = [
        web.get("/health", base.public(functools.partial(fine))),
        web.get("/peer/x", fine),
        web.get("/v1/status", status),
        web.get("/v1/bug", bug),
    ]

    def asker(client):
        async def ask(path, body=None, token=TOKENS["admin"]):
            data = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            answer = await client.request("GET" if body is None else "POST", path, data=data, headers=headers)
            return answer.status, await answer.json()

        return ask

    async with (
        TestClient(TestServer(application(world, tmp_path / "one", *more))) as one,
        TestClient(TestServer(application(world, tmp_path / "two", *more))) as two,
    ):
        yield asker(one), asker(two)


@pytest.fixture
def ask(servers):
    return servers[0]


@pytest.mark.parametrize(
    ("token", "statuses"),
    [
        ("", [200, 401, 401, 401, 401]),
        ("guess", [200, 401, 401, 401, 401]),
        (FIRST_TOKENS["admin"], [200, 401, 401, 401, 401]),
        (TOKENS["node"], [200, 403, 403, 403, 401]),
        (TOKENS["reader"], [200, 200, 403, 403, 401]),
        (TOKENS["admin"], [200, 200, 200, 200, 401]),
        (SERVER_TOKEN, [200, 401, 401, 401, 200]),
    ],
)
async def test_each_token_opens_only_its_doors(ask, token, statuses):
    calls = [
        ("/health", None),
        ("/v1/experiments", None),
        ("/v1/experiments", {"experiment": experiment()}),
        ("/v1/credentials", None),
        ("/peer/x", None),
    ]
    assert [(await ask(path, body, token))[0] for path, body in calls] == statuses


async def test_any_server_answers_with_the_latest_write(servers):
    one, two = servers
    await two("/v1/experiments")
    await one("/v1/experiments", {"experiment": experiment()})
    assert (await two("/v1/experiments/eviction"))[1]["state"] == "waiting"
    await one("/v1/experiments/eviction/halt", {})
    (record,) = (await two("/v1/histories"))[1]
    assert record["halted_by"] == record["versions"][0]["author"] == ADMIN


@pytest.mark.parametrize(
    ("path", "body", "code", "says"),
    [
        ("/v1/nothing", None, 404, "Not Found"),
        ("/v1/histories", {}, 405, "Not Allowed"),
        ("/v1/experiments/none", None, 404, "no experiment named 'none'"),
        ("/v1/experiments/none/schedule?blocks=-1", None, 400, "`blocks` must be"),
        ("/v1/experiments", b"{", 400, "not valid"),
        ("/v1/experiments", b'{"request": "\xff"}', 400, "not valid"),
        ("/v1/experiments", b'{"experiment": {"control": {"a": ' + b"[" * 500_000, 400, "not valid"),
        ("/v1/experiments", b" " * (base.MAX_BODY_BYTES + 1), 413, "over the limit"),
        ("/v1/experiments", {"experiment": experiment(block_us=0)}, 400, "`block`"),
        ("/v1/experiments", {"experiment": experiment(blocks=-2)}, 400, "`duration`"),
        ("/v1/experiments", {"experiment": experiment(hold_us=-40 * S)}, 400, "`hold`"),
        ("/v1/experiments", {"experiment": experiment(name="a/b")}, 400, "`name`"),
        ("/v1/experiments", {"experiment": experiment(control={"a": None})}, 400, "`arms.control.a`"),
        ("/v1/experiments/other/edit", {"experiment": experiment()}, 400, "cannot change"),
        ("/v1/credentials", {"role": "node", "sha256": "0" * 64}, 400, "Name them"),
        ("/v1/credentials", {"role": "node", "sha256": "0" * 64, "clusters": ["a,b"]}, 400, "one at a time"),
        ("/v1/credentials", {"role": "reader", "sha256": "0" * 64, "clusters": ["a b"]}, 400, "no valid"),
        ("/v1/credentials", {"role": "admin", "sha256": FIRST_TOKENS["node"]}, 400, "already belongs"),
        ("/v1/credentials/none/revoke", {}, 404, "No credential"),
        (f"/v1/credentials/{ADMIN}/rotate", {"sha256": FIRST_TOKENS["admin"]}, 400, "already belongs"),
        (f"/v1/credentials/{ADMIN}/rotate", {"sha256": "0" * 64, "grace_us": 10**18}, 400, "at most 90d"),
        ("/v1/bug", None, 500, "Its log has the cause"),
    ],
    ids=lambda value: str(value)[:30],
)
async def test_errors_are_json(ask, path, body, code, says):
    status, answer = await ask(path, body)
    assert status == code and says in answer["error"]


async def test_without_the_store_only_marked_routes_answer(world, ask):
    await ask("/v1/experiments")
    world.store.down = True
    assert (await ask("/v1/experiments"))[0] == 503
    assert (await ask("/v1/status"))[0] == 200
    assert (await ask("/v1/status", token="guess"))[0] == 503
    assert (await ask("/peer/x", token=SERVER_TOKEN))[0] == 200


async def test_waiting_requests_share_one_read(world, ask):
    await ask("/v1/experiments")
    world.store.calls, world.store.hold_answers = 0, [answer := asyncio.Event()]
    asking = asyncio.gather(*(ask("/v1/experiments", token="guess") for _ in range(40)))
    while not world.store.calls:
        await asyncio.sleep(0.01)
    await ask("/health")
    assert world.store.calls == 1
    answer.set()
    assert {code for code, _ in await asking} == {401}


async def test_a_node_credential_works_only_for_its_clusters(world, ask):
    body = {"role": "node", "sha256": token_hash("t"), "clusters": ["eu-*", "us-1"]}
    assert await ask("/v1/credentials", body) == await ask("/v1/credentials", body)
    catalog = world.server()
    await catalog.refresh()
    clusters = ("eu-7", "us-1", "us-10", "EU-7", "x-eu-7")
    assert [cluster for cluster in clusters if catalog.access.admit("t", cluster)] == ["eu-7", "us-1"]
    assert [role for role, token in TOKENS.items() if catalog.access.admit(token, "any")] == ["node"]


async def test_a_rotated_token_works_until_its_grace_ends(world, ask):
    body = {"sha256": token_hash("new"), "grace_us": 60 * S}
    first = await ask(f"/v1/credentials/{NODE}/rotate", body)
    world.now_us += 30 * S
    assert await ask(f"/v1/credentials/{NODE}/rotate", body) == first
    catalog = world.server()
    await catalog.refresh()
    assert catalog.access.admit(TOKENS["node"], "a") and catalog.access.admit("new", "a")
    world.now_us += 30 * S
    assert not catalog.access.admit(TOKENS["node"], "a") and catalog.access.admit("new", "a")


async def test_a_revoked_token_ends_everywhere_and_for_good(world, servers):
    one, two = servers
    assert (await two("/v1/experiments", token=TOKENS["reader"]))[0] == 200
    await one(f"/v1/credentials/{FIRST_TOKENS['reader'][:12]}/revoke", {})
    assert (await two("/v1/experiments", token=TOKENS["reader"]))[0] == 401
    assert (await one("/v1/credentials", {"role": "reader", "sha256": FIRST_TOKENS["reader"]}))[0] == 400
    restarted = world.server(FIRST_TOKENS | {"admin": token_hash("usurper")})
    await restarted.refresh()
    assert not restarted.access.identify(TOKENS["reader"]) and not restarted.access.identify("usurper")


async def test_a_teams_admin_does_not_count_as_another_and_keeps_its_clusters_when_rotated(world, ask):
    team = {"role": "admin", "sha256": token_hash("team"), "clusters": ["a-*"]}
    await ask("/v1/credentials", team)
    code, answer = await ask(f"/v1/credentials/{ADMIN}/revoke", {})
    assert code == 400 and "last admin" in answer["error"]
    await ask(f"/v1/credentials/{team['sha256'][:12]}/rotate", {"sha256": token_hash("new")})
    assert (await ask("/v1/credentials", token="new"))[0] == 403
    stored = msgspec.json.decode(world.store.entries[f"credentials/{token_hash('new')[:12]}"].value)
    assert stored["format"] != 1, "0.5.0 would take it, and ignore its clusters"


async def test_without_a_quorum_a_team_halts_only_what_touches_its_clusters(world, ask):
    await ask("/v1/experiments", {"experiment": experiment()})
    for token in "a", "c":
        await ask("/v1/credentials", {"role": "halt", "sha256": token_hash(token), "clusters": [token]})
    world.store.down = True
    for token, name, holds in ("c", "eviction", None), ("a", "unheard-of", None), ("a", "eviction", True):
        code, answer = await ask(f"/v1/experiments/{name}/halt", {}, token=token)
        assert (code, answer.get("partial")) == (503, holds)


async def test_an_expiring_admin_does_not_count_as_another(ask):
    await ask(f"/v1/credentials/{ADMIN}/rotate", {"sha256": token_hash("new")})
    code, answer = await ask(f"/v1/credentials/{token_hash('new')[:12]}/revoke", {})
    assert code == 400 and "last admin" in answer["error"]


@pytest.mark.parametrize("seed", range(5))
async def test_two_admins_cannot_revoke_each_other_at_once(world, ask, seed):
    await ask("/v1/credentials", {"role": "admin", "sha256": token_hash("second")})
    world.store.jitter = random.Random(seed)

    async def revoke(credential_id):
        catalog = world.server()
        await catalog.change_credentials(lambda _: catalog.access.revoke(credential_id))

    answers = await asyncio.gather(revoke(ADMIN), revoke(token_hash("second")[:12]), return_exceptions=True)
    assert answers.count(None) == 1 and any("last admin" in str(answer) for answer in answers)


async def test_a_halt_credential_halts_and_lists_and_changes_nothing_else(ask):
    assert (await ask("/v1/credentials", {"sha256": token_hash("pager"), "role": "halt"}))[0] == 200
    await ask("/v1/experiments", {"experiment": experiment()})
    for path, body in (
        ("/v1/histories", None),
        ("/v1/credentials", None),
        ("/v1/experiments/eviction/edit", {"experiment": experiment(seed=2)}),
        ("/v1/experiments/eviction/resume", {}),
        ("/v1/resume", {}),
    ):
        assert (await ask(path, body, "pager"))[0] == 403
    assert (await ask("/v1/experiments", None, "pager"))[0] == 200
    status, summary = await ask("/v1/experiments/eviction/halt", {}, "pager")
    assert (status, summary["state"]) == (200, "halted")
