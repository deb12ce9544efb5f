"""Home regions: who may own a shard, what can be set, and what `status` says. On made-up heartbeats."""

from random import Random

import pytest

from switchback.api.status import ServerStatus
from switchback.cli.homes import parse_homes
from switchback.errors import InputError
from switchback.server.http.homes import check_homes, view_of
from switchback.server.placement.assignment import Assignment
from switchback.server.results.survey import of_homes
from tests.server.test_assigner import Servers

EU = {"s1", "s2", "s3"}


@pytest.fixture
def servers():
    """The clusters of eu are far more work than its servers' share."""
    streams = {f"eu-{n}": 3000 for n in range(20)} | {"eu-0/80": 3000} | {f"other-{n}": 5 for n in range(20)}
    servers = Servers(9, 2, streams)
    zones = (f"{region}/{zone}" for region in ("eu", "us", "ap") for zone in "abc")
    servers.zones = dict(zip(servers.names, zones, strict=True))
    servers.run()
    servers.homes = {"eu": ("eu-*",)}
    return servers


def owning(servers, prefix):
    return {owner.partition("/")[0] for s, owner in servers.assignment.owners.items() if s.startswith(prefix)}


def test_shards_go_home_at_once_and_neither_load_nor_a_death_takes_them_out(servers):
    assert owning(servers, "eu") > EU
    servers.run(1)
    assert owning(servers, "eu") == EU and servers.assignment.owner("eu-new").server in EU
    assert not any(servers.run(120)[60:]) and owning(servers, "eu") == EU
    servers.down = {"s2"}
    servers.run(60)
    assert owning(servers, "eu") == {"s1", "s3"}


def test_shards_wait_for_their_home_while_all_others_move(servers):
    servers.run()
    servers.down = set(EU)
    servers.run()
    assert servers.assignment.owners_of("eu-0") == {"eu-0": None, "eu-0/80": None}
    assert servers.assignment.owner("eu-new") is None and not owning(servers, "other") & EU
    seen = [ServerStatus(name=name, up=name not in EU, dir="", pids=[]) for name in servers.names]
    assert "at home in eu acknowledge and seal nothing" in of_homes(servers.assignment, seen)[0].text
    servers.down = set()
    servers.run(1)
    assert all(servers.assignment.owner(shard).server in EU for shard in servers.streams if "eu" in shard)


@pytest.mark.parametrize("back", [EU, {"s1", "s2"}], ids=["all", "not all"])
def test_the_first_server_of_a_home_to_come_back_is_not_given_all_its_shards(servers, back):
    servers.run()
    for name in sorted(EU):
        servers.down.add(name)
        servers.run(1)
    for name in sorted(back, reverse=True):
        assert not any(servers.assignment.owner(shard) for shard in servers.streams if "eu" in shard)
        servers.down.remove(name)
        servers.run(1)
    servers.run(3)
    assert owning(servers, "eu") == back


def test_noise_moves_nothing_in_a_home_that_has_far_more_work_than_the_rest(servers):
    servers.streams = {f"eu-{n}": 500 for n in range(120)}
    servers.assignment, rng = Assignment(), Random(1)
    servers.run(60)
    assert not any(servers.run(60, lambda: rng.uniform(0.8, 1.2)))


def test_a_region_whose_servers_are_removed_is_no_home(servers):
    servers.run()
    servers.names.remove("s3")
    servers.run(120)
    assert owning(servers, "eu") - EU
    view = view_of(servers.homes, servers.assignment)
    assert not view.homes[0].in_force and "eu-0" in view.other_clusters


def test_the_first_region_that_covers_a_cluster_is_its_home(servers):
    view = view_of(parse_homes(["us=eu-1, other-1*", "eu=*"]), servers.assignment)
    assert [len(home.clusters) for home in view.homes] == [12, 28] and not view.other_clusters
    assert parse_homes(["off"]) == {}


@pytest.mark.parametrize(
    ("words", "why"),
    [
        (["mars=a"], "These can: ap, eu"),
        (["eu"], "REGION=CLUSTERS"),
        (["eu=a", "off"], "goes alone"),
        (["eu=a b"], "no valid cluster name"),
        (["eu=a,"], "no valid cluster name"),
        (["eu=a"] * 1001, "up to 1,000"),
    ],
)
def test_bad_homes_are_refused(servers, words, why):
    with pytest.raises(InputError, match=why):
        check_homes(parse_homes(words), servers.assignment)
