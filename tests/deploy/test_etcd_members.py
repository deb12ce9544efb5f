"""Declaring zones, and dealing etcd's seats by them."""

from collections import Counter
from itertools import product

import pytest
from msgspec.structs import replace

from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.machines import make_bundles, parse_server
from switchback.deploy.zones import dealt, seated
from switchback.errors import InputError


def servers(zones, etcd_members=()):
    return [
        Server(
            name=f"s{n}", host="h", port=n, etcd=n in etcd_members, **({"zone": zone} if zone != "-" else {})
        )
        for n, zone in enumerate(zones)
    ]


def numbers(etcd_members):
    return sorted(server.port for server in etcd_members)


@pytest.mark.parametrize("count", range(3, 8))
def test_of_three_zones_or_more_each_leaves_a_majority_of_the_etcd_members(count):
    for zones in filter(lambda zones: len(set(zones)) > 2, product("abcd", repeat=count)):
        for held in (), range(5 if count >= 5 else 3):
            etcd_members = seated(servers(zones, held))
            assert len(etcd_members) in (3, 5) and 2 * max(
                Counter(s.zone for s in etcd_members).values()
            ) < len(etcd_members)
            assert not held or set(held) & set(numbers(etcd_members))
            assert numbers(seated(servers(zones, numbers(etcd_members)))) == numbers(etcd_members)


@pytest.mark.parametrize(
    ("zones", "held", "etcd_members"),
    [
        ("-", (), []),
        ("----", (), [0, 1, 2]),
        ("----", (0, 1, 2, 3), [0, 1, 2, 3]),
        ("-------", (1, 5, 6), [0, 1, 2, 5, 6]),
        ("aaabbbccc", (), [0, 1, 3, 4, 6]),
        ("aaabbbccc", range(5), [0, 1, 3, 4, 6]),
        ("aaabbbccc", (1, 3, 4, 8), [0, 1, 3, 4, 8]),
        ("aaaabc", range(5), [0, 4, 5]),
        ("aaabbb", (), [0, 1, 2, 3, 4]),
    ],
)
def test_etcd_members_move_no_more_than_they_must(zones, held, etcd_members):
    assert numbers(seated(servers(zones, held))) == etcd_members


def test_a_dead_server_gets_no_etcd_member():
    assert numbers(seated(servers("aabbbccc", (0, 2, 3, 5)), down=["s0", "s1"])) == [0, 2, 3, 5, 6]


def test_etcd_members_are_spread_over_regions():
    zones = [f"{region}/{zone}" for region in ("eu", "us", "ap") for zone in "abc"]
    assert max(Counter(etcd_member.zone[:2] for etcd_member in seated(servers(zones))).values()) == 2


@pytest.mark.parametrize("count", range(3, 8))
def test_of_three_regions_each_leaves_a_majority_of_the_etcd_members(count):
    for regions in filter(lambda regions: len(set(regions)) > 2, product("xyz", repeat=count)):
        zones = [f"{region}/{n}" for n, region in enumerate(regions)]
        for held in (), range(5 if count >= 5 else 3):
            etcd_members = seated(servers(zones, held))
            assert 2 * max(Counter(etcd_member.zone[0] for etcd_member in etcd_members).values()) < len(
                etcd_members
            )
            assert numbers(seated(servers(zones, numbers(etcd_members)))) == numbers(etcd_members)


def test_servers_are_dealt_to_zones_in_turn():
    assert [s.zone for s in dealt(servers("-----"), "abc")] == list("abcab")
    assert [s.zone for s in dealt(servers("abcab--"), ())] == list("abcabca")
    assert [s.zone for s in dealt(servers("------"), "aabc")] == list("aabcaa")
    assert dealt(servers("---"), ()) == servers("---")


@pytest.mark.parametrize("had", ["-", "--", "aba"])
def test_a_zone_that_would_get_no_server_is_refused(had):
    with pytest.raises(InputError, match=r"in the zone (b, )?c\."):
        dealt(servers(had), "abc")


@pytest.mark.parametrize("text", ["a=h@", "a=h@eu/", "a=h@eu/a/1", "a=h@e u", "a=h@a@b", "a=h@" + "z" * 64])
def test_a_bad_zone_is_refused(text):
    with pytest.raises(InputError, match="ZONE"):
        parse_server(text)


def test_bundles_gain_zones_only_all_together(tmp_path):
    install = Install(tmp_path / "prod")

    def bundle(*texts):
        return make_bundles(install, list(map(parse_server, texts)))

    plain = bundle("a=10.0.0.1", "b=10.0.0.2:7500", "c=[fd00::3]")
    assert "zone" not in install.bundle("a").machine_file.read_text()  # An earlier release can run it.
    with pytest.raises(InputError, match="none for b, c"):
        bundle("a=10.0.0.1@eu/a")
    with pytest.raises(InputError, match="region"):
        bundle("a=10.0.0.1@eu/a", "b=10.0.0.2:7500@b", "c=[fd00::3]@eu/c")
    zoned = bundle("a=10.0.0.1@eu/a", "b=10.0.0.2:7500@eu/b", "c=[fd00::3]@eu/c")
    assert zoned.servers == tuple(replace(s, zone=f"eu/{s.name}") for s in plain.servers)
    with pytest.raises(InputError, match="none for d"):
        bundle("d=10.0.0.4")
    assert bundle("a=10.0.0.1", "d=10.0.0.4@eu/a").server("a").zone == "eu/a"
    assert install.bundle("d").settings(tmp_path, "::").zone == "eu/a"
