"""Copies and acknowledgements by zone: the rule alone, and the production store on simulated disks."""

import asyncio
from functools import partial
from itertools import combinations
from random import Random

import pytest

from switchback.errors import UnavailableError
from switchback.segments.layout import Layout, affinity
from switchback.segments.replicated import inventory, repair, writer
from switchback.segments.store import Peer
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from tests.storage.simulated import Install
from verification.simulation.loop import simulated

NINE, ZONES = "abcdefghi", "xxxyyyzzz"
PACKS = [f"raw-{number:032x}" for number in range(200)]


@pytest.fixture(autouse=True)
def small_packs(monkeypatch):
    monkeypatch.setattr(writer, "PACK_BYTES", 1)


def zones_of(install, ref):
    return {install.zones[name] for name in install.holders(ref)}


@pytest.mark.parametrize("zones", [[""] * 9, ["x"] * 9, [*"xxxyyyzz", ""]], ids=["none", "one", "not all"])
def test_until_zones_count_copies_go_where_they_always_went(zones):
    layout = Layout(dict(zip(NINE, zones, strict=True)))
    for pack in PACKS:
        before = sorted(NINE, key=lambda name: (name != "a", affinity(pack, name)))[:3]
        assert layout.holders(pack, NINE, lambda name: name != "a") == before
    assert layout.is_safe("ab") and not layout.is_safe("a") and layout.is_whole("abc")


def test_copies_go_to_each_region_before_a_second_zone_of_one():
    zones = dict(zip(NINE, ["eu/a"] * 3 + ["eu/b"] * 3 + ["eu/c", "eu/c", "us/a"], strict=True))
    layout = Layout(zones)
    for pack in PACKS:
        holders = layout.holders(pack, NINE)
        assert "i" in holders and len({zones[name] for name in holders}) == 3 and layout.is_whole(holders)
    assert not layout.is_whole("adg")


def test_the_servers_of_a_zone_share_its_copies():
    layout = Layout(dict(zip(NINE, ZONES, strict=True)))
    held = [name for pack in PACKS for name in layout.holders(pack, NINE)]
    assert min(map(held.count, NINE)) > len(PACKS) / 5


def test_a_new_install_has_zones_before_it_has_heard_from_them():
    def member(name):
        return Member(name=name, api_url="", ingest_address="", pid=0, data_dir="", zone="x")

    membership = Membership(member("a"), [Peer("a", "", False, "x"), Peer("d", "", False, "y")])
    membership.follow(Assignment(members={name: member(name) for name in "abc"}))
    assert not Layout.of(membership.storing_peers()).is_safe("abc")


@simulated
async def test_each_zone_gets_a_copy():
    install = Install(NINE, zones=ZONES)
    for name in NINE * 10:
        await install.put(name)
    await asyncio.sleep(10)
    for ref, _ in install.acknowledged:
        assert zones_of(install, ref) == set(ZONES) and len(install.holders(ref)) == 3
    assert install.reports_whole()


@simulated
async def test_two_quick_syncs_in_one_zone_are_no_acknowledgement():
    install = Install("abcd", zones="xxyy")
    install.disks["c"].sync_s = install.disks["d"].sync_s = 1
    for _ in range(20):
        for ref in await install.put("a"):
            assert zones_of(install, ref) == {"x", "y"}


@simulated
async def test_one_zone_alone_acknowledges_nothing():
    install = Install(NINE, zones=ZONES)
    install.not_live |= set("defghi")
    with pytest.raises(UnavailableError, match="in 2 zones"):
        await install.put("a")


@simulated
async def test_with_a_zone_silent_the_others_carry_on_at_once_and_it_is_filled_when_it_returns():
    install, now_s = Install(NINE, zones=ZONES), asyncio.get_running_loop().time
    for name in "ghi":
        install.isolate(name)
    for name in "abcdef" * 20:
        began_s = now_s()
        for ref in await install.put(name):
            assert zones_of(install, ref) == {"x", "y"} and now_s() - began_s < 0.1
        await asyncio.sleep(0.2)
    await asyncio.sleep(inventory.ABSENCE_S + 30)
    assert install.fewest_copies() == 3 and not install.reports_whole()
    install.cut.clear()
    await asyncio.sleep(30)
    assert all(zones_of(install, ref) == set(ZONES) for ref, _ in install.acknowledged)
    assert install.reports_whole()


@simulated
async def test_with_a_zone_down_no_write_waits_for_one_slow_server():
    install, now_s = Install(NINE, zones=ZONES), asyncio.get_running_loop().time
    install.not_live |= set("ghi")
    install.disks["d"].sync_s = 1
    for name in "abc" * 20:
        began_s = now_s()
        await install.put(name)
        assert now_s() - began_s < 0.1


@simulated
async def test_an_install_gains_zones_while_it_runs():
    install = Install(NINE)
    for name in NINE * 10:
        await install.put(name)
    await asyncio.sleep(10)
    before = [install.holders(ref) for ref, _ in install.acknowledged]
    assert any(set(holders) in ({*"abc"}, {*"def"}, {*"ghi"}) for holders in before)
    install.zones = dict(zip(NINE[:-1], ZONES, strict=False))
    await asyncio.sleep(10)
    assert [install.holders(ref) for ref, _ in install.acknowledged] == before
    install.zones["i"] = "z"
    await asyncio.sleep(30)
    assert install.reports_whole()
    for (ref, _), old in zip(install.acknowledged, before, strict=True):
        assert zones_of(install, ref) == set(ZONES)
        assert len(install.holders(ref)) == 6 - len({install.zones[name] for name in old})


def test_any_two_zones_are_safe_and_only_all_three_are_whole():
    layout = Layout(zones := dict(zip(NINE, ZONES, strict=True)))
    for holders in combinations(NINE, 3):
        spread = len({zones[name] for name in holders})
        assert (layout.is_safe(holders), layout.is_whole(holders)) == (spread > 1, spread == 3)


@simulated
async def test_copies_for_a_zone_that_is_down_leave_room_for_new_writes():
    install = Install("abcdef", zones="xxyyzz")
    for _ in range(100):
        await install.put("a", size=100_000)
    await asyncio.sleep(5)
    for name in "abcd":
        disk = install.disks[name]
        disk.total_bytes = 40 << 20
        disk.others_bytes = (await disk.space()).free_bytes - (11 << 20)
    for name in "ef":
        install.kill(name), install.not_live.add(name)
    await asyncio.sleep(inventory.ABSENCE_S + 60)
    copies = {len(install.holders(ref)) for ref, _ in install.acknowledged}
    assert copies == {3, 4} and min([(await install.disks[n].space()).free_bytes for n in "abcd"]) > 9 << 20


async def seconds_to_copy(lost, copies, is_behind):
    """From when those servers have been away for long, until every pack has so many copies on the others."""
    install, now_s = Install(NINE, zones=ZONES), asyncio.get_running_loop().time
    for name in NINE:
        install[name].repair.is_ingest_behind = lambda: is_behind
    for name in "abc" * 10:
        await install.put(name)
    await asyncio.sleep(10)
    for name in lost:
        install.isolate(name)
    await asyncio.sleep(inventory.ABSENCE_S)
    began_s = now_s()
    while min(len(set(install.holders(ref)) - set(lost)) for ref, _ in install.acknowledged) < copies:
        assert now_s() - began_s < 3000
        await asyncio.sleep(1)
    return now_s() - began_s


@simulated
async def test_third_copies_for_a_lost_zone_yield_to_ingest_and_are_still_made(monkeypatch):
    monkeypatch.setattr(repair, "REFILL_BYTES_PER_S", 2000)
    assert await seconds_to_copy("ghi", 3, is_behind=True) > 4 * await seconds_to_copy(
        "ghi", 3, is_behind=False
    )


@simulated
async def test_a_pack_with_one_copy_left_does_not_yield(monkeypatch):
    monkeypatch.setattr(repair, "REFILL_BYTES_PER_S", 2000)
    assert await seconds_to_copy("dghi", 2, is_behind=True) < 2 * await seconds_to_copy(
        "dghi", 2, is_behind=False
    )


def test_with_a_zone_down_the_six_that_are_left_share_the_copies():
    layout, left = Layout(dict(zip(NINE, ZONES, strict=True))), "abcdef"
    held = []
    for name, pack in zip(left * 30, PACKS, strict=False):
        rank = partial(writer.Writer(name, dict, lambda: layout, Random(0))._rank, layout)
        held += layout.holders(pack, left, rank)
    assert max(map(held.count, left)) < 1.2 * len(held) / len(left)
