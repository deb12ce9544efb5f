import msgspec
import pytest

from switchback.api.credentials import token_hash
from switchback.errors import InputError
from switchback.metadata.transaction import MAX_TRANSACTION_BYTES
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.credentials import Credential
from switchback.server.catalog.scope import WHOLE, Scope
from switchback.server.placement.assignment import MAX_SHARDS, Assignment
from switchback.server.placement.heartbeat import Member, ShardLoad
from switchback.server.placement.shares import (
    COMMON_SHARDS,
    TEAM_SHARDS,
    check_share,
    has_share_left,
    share_for,
)
from switchback.server.results.limits import of_limits
from tests.schedule.world import T0, World, experiment

A, B = Scope(("a-*",)), Scope(("b-*",))


def shards(count, team="b"):
    return [f"{team}-{number}" for number in range(count)]


def test_servers_that_open_shards_at_once_stay_within_the_share():
    member = Member(name="s", api_url="", ingest_address="", pid=1, data_dir="")
    servers = {name: msgspec.structs.replace(member, name=name) for name in "stuv"}
    owners = dict.fromkeys(shards(1000) + shards(COMMON_SHARDS, "c"), "s/1")
    assignment, opened = Assignment(members=servers, owners=owners), []
    while has_share_left(B, assignment, opened):
        opened.append(f"b-new-{len(opened)}")
    assert 1000 + len(servers) * len(opened) == TEAM_SHARDS
    assert has_share_left(A, assignment, opened) and has_share_left(WHOLE, assignment, opened)


def test_a_team_may_go_past_its_share_until_only_what_is_kept_for_others_is_left():
    assignment = Assignment(owners=dict.fromkeys(shards(COMMON_SHARDS - 1), "s/1"))
    assert has_share_left(B, assignment, []) and not has_share_left(B, assignment, ["b-last"])
    assert has_share_left(A, assignment, ["b-last"])


def test_a_token_for_every_cluster_leaves_a_team_its_share_and_has_one_of_its_own():
    def has_room(cluster, scope, flooded):
        assignment = Assignment(owners=dict.fromkeys(shards(COMMON_SHARDS, flooded), "s/1"))
        return has_share_left(share_for(cluster, scope, [WHOLE, A, B]), assignment, [])

    assert has_room("a-new", A, flooded="c") and not has_room("c-new", WHOLE, flooded="c")
    assert has_room("c-new", WHOLE, flooded="b") and not has_room("b-new", WHOLE, flooded="b")
    assert share_for("c-new", WHOLE, [WHOLE]) == WHOLE


def test_one_heartbeat_holds_every_shard():
    load = ShardLoad(1 << 20, 10**6, 4096, process="switchback-server-eu-west-1a-10/12")
    loads = {name.ljust(128, "x"): load for name in shards(MAX_SHARDS)}
    assert len(msgspec.msgpack.encode(loads)) < 0.95 * MAX_TRANSACTION_BYTES


def test_a_teams_experiments_stay_within_its_share():
    first = ExperimentRecord.begin(experiment(weights=dict.fromkeys(shards(TEAM_SHARDS), 1.0)))
    more = experiment(name="more", weights={"b-more": 1.0})
    with pytest.raises(InputError, match="1,025 clusters, and its share is 1,024"):
        check_share(B, {"eviction": first}, more, T0)
    check_share(WHOLE, {"eviction": first}, more, T0)
    check_share(B, {"eviction": first}, more, first.end_us)


async def test_status_shows_a_share_before_it_is_used_up_but_not_to_other_teams():
    catalog = World().server()
    team = Credential(sha256=token_hash("b"), role="node", clusters=B.patterns)
    await catalog.change_credentials(lambda _: [team])
    assert not list(of_limits(catalog, shards(800), WHOLE))
    for scope in WHOLE, B:
        (near,) = of_limits(catalog, shards(900), scope)
        assert (
            near.text.startswith("The clusters b-* have 900 shards, and their share is 1,024")
            and not near.urgent
        )
    assert not list(of_limits(catalog, shards(900), A))
    (full,) = of_limits(catalog, shards(5120, "c"), A)
    assert "5,120 of at most 5,120" in full.text and full.urgent
    assert not any(each.urgent for each in of_limits(catalog, shards(5119, "c"), A))
