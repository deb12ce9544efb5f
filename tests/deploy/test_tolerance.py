"""What `status` and `wait` say of the loss that an install can bear."""

import pytest

from switchback.api.status import ServerStatus, Storage
from switchback.deploy.install import Install
from switchback.wording.concerns import of_servers
from switchback.wording.tolerance import tolerance_now


def servers_in(zones, down=(), **storage):
    fields = {"short_packs": 0, "lost_bytes": 0, "full": False, "failure": "", "logs_checked": True} | storage
    return [
        ServerStatus(
            name=f"s{n}",
            up=n not in down,
            dir="",
            pids=[],
            zone=zone.strip("-"),
            storage=None if n in down else Storage(0, 0, 0, **fields),
        )
        for n, zone in enumerate(zones)
    ]


def said(zones, etcd_members, down=(), **storage):
    return tolerance_now(
        servers_in(zones, down, **storage), {f"s{n}": "no answer" * (n in down) for n in etcd_members}
    )


@pytest.mark.parametrize(
    ("zones", "etcd_members", "down", "loss", "words"),
    [
        ("-", (), (), "nothing", "one server"),
        ("---", range(3), (), "server", "no zones"),
        ("---", range(3), (0,), "nothing", "stop at the loss of any server"),
        ("aaa", range(3), (), "server", "All of them are in the zone a"),
        ("ab-", range(3), (), "server", "none for s2"),
        ("abc", range(3), (), "zone", "any one zone"),
        ("aaaabc", (0, 4, 5), (), "zone", "any one zone"),
        ("abcabcabc", range(5), (), "zone", "any one zone"),
        ("abcabcabc", range(5), (8,), "zone", "any one zone"),
        ("abcabcabc", range(5), (2,), "server", "zone a or b, it loses nothing, but stops until etcd"),
        ("abcabcabc", range(5), (0, 3, 6), "nothing", "any one of s1, s2, s4."),
        ("aaabbbccc", range(5), (), "server", "zone a, it stops, and may need a restore"),
        (
            "ababab",
            range(5),
            (),
            "server",
            "zone b, it loses nothing, but stops until it can sync in 2 zones",
        ),
        ("aab", range(3), (), "nothing", "any one of s2."),
        ("abc", range(3), (0, 1), "nothing", "Too few"),
    ],
)
def test_by_servers_and_etcd_members(zones, etcd_members, down, loss, words):
    found = said(zones, etcd_members, down)
    assert found.loss == loss and words in found.text


@pytest.mark.parametrize(
    ("storage", "loss", "words"),
    [
        ({"logs_checked": False}, None, "being checked"),
        ({"short_packs": None}, None, "being checked"),
        ({"short_packs": 2, "exposed_packs": 1}, "nothing", "until repair has copied 1 pack"),
        ({"short_packs": 2}, "zone", "any one zone"),
        ({"lost_bytes": 5}, "nothing", "no copy"),
        ({"full": True}, "nothing", "Too few"),
        ({"logs_checked": False, "bucket": "https://s3"}, "zone", "any one zone"),
    ],
)
def test_by_copies(storage, loss, words):
    found = said("abc", range(3), **storage)
    assert found.loss == loss and words in found.text


def test_one_zone_of_two_is_not_said_to_carry_on():
    assert "Too few" in said("aaabb", range(5), (3, 4), exposed_packs=1).text
    assert "Too few are left" in next(of_servers(servers_in("aaabb", (3, 4)))).text
    assert "carry on" in next(of_servers(servers_in("aacbb", (3, 4)))).text


def test_over_three_pods_must_be_given_their_zones_and_can_then_lose_any_one_of_three(tmp_path, cli):
    def make(folder, *options):
        return cli("kubernetes", tmp_path / folder, "--namespace=lab", "--servers=5", *options, check=False)

    assert "--no-zones" in make("a").stderr and not (tmp_path / "a").exists()
    assert [make(*each).returncode for each in (("a", "--zones=a,a,a,b,c"), ("a",), ("b", "--no-zones"))] == [
        0
    ] * 3
    pods = Install(tmp_path / "a").manifest().servers
    assert said("aaabc", [number for number, pod in enumerate(pods) if pod.etcd]).loss == "zone"


REGIONS = [f"{region}/{zone}" for zone in "abc" for region in ("ap", "eu", "us")]


@pytest.mark.parametrize(
    ("zones", "etcd_members", "down", "homes", "loss", "words"),
    [
        (REGIONS, range(5), (), (), "region", "any one region."),
        (REGIONS, range(5), (8,), (), "region", "any one region."),
        (REGIONS, range(5), (2,), (), "zone", "region ap or eu, it loses nothing, but stops until etcd"),
        (REGIONS, (0, 3, 6, 1, 2), (), (), "zone", "region ap, it stops, and may need a restore"),
        (REGIONS[::3], range(3), (), (), "zone", "any one zone."),
        (
            REGIONS[::3] + REGIONS[1::3],
            range(5),
            (),
            (),
            "zone",
            "eu, it loses nothing, but stops until it can sync in 2 regions",
        ),
        (
            REGIONS,
            range(5),
            (),
            ("eu", "us"),
            "zone",
            "region eu or us, the clusters at home there lose their raw",
        ),
        (
            REGIONS,
            range(5),
            (8,),
            ("us",),
            "nothing",
            "us/a or us/b, it loses nothing, but the clusters at home",
        ),
    ],
)
def test_by_regions(zones, etcd_members, down, homes, loss, words):
    found = tolerance_now(
        servers_in(zones, down), {f"s{n}": "no answer" * (n in down) for n in etcd_members}, homes
    )
    assert found.loss == loss and words in found.text
