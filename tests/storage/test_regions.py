"""Copies and acknowledgements by region, with and without homes, on simulated disks."""

import asyncio
import random
from types import SimpleNamespace

import msgspec
import pytest

from switchback.errors import UnavailableError
from switchback.ledger.records import Step
from switchback.log.chain import Head, Segment
from switchback.log.totals import totals_in_reach
from switchback.segments import pack as packs
from switchback.segments.layout import Layout, possible_homes, region_of
from switchback.segments.replicated import inventory
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.store import Lane, PackGroup, Peer
from tests.storage.simulated import Install
from verification.simulation.loop import simulated

NINE, ZONES = "abcdefghi", [f"{region}/{zone}" for region in ("eu-1", "us", "ap") for zone in "xyz"]
AT_HOME = PackGroup(home="eu-1")


def regions_of(install, ref):
    return {region_of(install.zones[name]) for name in install.holders(ref)}


def with_a_home():
    install = Install(NINE, zones=ZONES)
    install.homes = {AT_HOME.home}
    return install


@simulated
async def test_two_quick_syncs_in_one_region_are_no_acknowledgement():
    install = Install(NINE[:6], zones=ZONES[:6])
    for name in "def":
        install.disks[name].sync_s = 1
    for ref in await install.put("a"):
        assert regions_of(install, ref) == {"eu-1", "us"}
    install.not_live |= set("def")
    with pytest.raises(UnavailableError, match="in 2 regions"):
        await install.put("a")


@pytest.mark.parametrize("group", [AT_HOME, PackGroup(7, Lane(60, False), "a-1.b"), PackGroup(3, home="9")])
def test_a_packs_name_has_its_home(group):
    name = packs.new_name("raw", random.Random(1), group)
    assert packs.is_name(name) and (packs.period_of(name), packs.lane_of(name), packs.home_of(name)) == group


def test_a_home_has_three_zones_and_another_region_beside_it():
    assert possible_homes(ZONES[:5]) == ["eu-1"]
    assert possible_homes(ZONES[:3]) == possible_homes([*ZONES, ""]) == []


def test_readers_ask_at_a_packs_home_first_and_then_everywhere():
    order = list(Layout(dict(zip(NINE, ZONES, strict=True)), homes=["us"]).order("raw-0@us", NINE))
    assert set(order[:3]) == set("def") and sorted(order) == list(NINE)


@simulated
async def test_raw_copies_stay_at_home_even_while_a_zone_is_down_and_seals_do_not():
    install = with_a_home()
    install.kill("c"), install.not_live.add("c")
    (raw,) = await install["a"].put("raw", [b"rows"], AT_HOME)
    (kept,) = await install["a"].put("kept", [b"seal"])
    assert len(regions_of(install, kept)) > 1
    await asyncio.sleep(inventory.ABSENCE_S + 30)
    assert set(install.holders(raw)) == set("ab") and not install["a"].health().exposed_packs
    install.not_live.add("b")
    with pytest.raises(UnavailableError, match="in 2 zones"):
        await install["a"].put("raw", [b"rows"], AT_HOME)


@simulated
async def test_repair_spreads_the_packs_of_a_region_that_is_no_longer_a_home():
    install = with_a_home()
    (raw,) = await install["a"].put("raw", [b"rows"], AT_HOME)
    await asyncio.sleep(30)
    assert set(install.holders(raw)) == set("abc") and install.reports_whole()
    install.homes.clear()
    await asyncio.sleep(30)
    assert len(regions_of(install, raw)) == 3 and install.reports_whole()


@simulated
async def test_the_harm_watch_reads_the_totals_of_others_while_a_home_is_out():
    install, heads = with_a_home(), {}
    for shard, group in ("at-home", AT_HOME), ("other", PackGroup()):
        segment = msgspec.msgpack.encode(Segment(2, shard, 1, None, Step(0, 0, [])))
        heads[shard] = Head(tail=(await install["a"].put("raw", [segment], group))[0])
    for name in "abc":
        install.isolate(name)
    assert [shard async for shard, _ in totals_in_reach(install["d"], heads, 0)] == ["other"]
    install.isolate(
        reader := next(name for name in "def" if name not in install.holders(heads["other"].tail))
    )
    with pytest.raises(UnavailableError):
        await anext(totals_in_reach(install[reader], heads, 0))


@simulated
async def test_a_server_reads_from_its_own_region():
    install = Install(NINE, zones=ZONES)
    refs = [(await install.put(name))[0] for name in NINE]
    await asyncio.sleep(30)
    install.calls.clear()
    for ref in refs:
        await install["e"].get(ref)
    assert {name for method, name in install.calls if method == "read"} == set("df")


@pytest.mark.parametrize("seed", range(6))
@simulated
async def test_a_worker_reads_from_its_own_region(seed):
    _, (ref,) = packs.encode(packs.new_name("raw", random.Random(seed)), 0, [b"rows"])
    peers, asked = [Peer(name, name, True, zone) for name, zone in zip(NINE, ZONES, strict=True)], set()

    def to(peer):
        async def read(*_):
            asked.add(peer.name)
            return b"rows" * (peer.name in "afh")

        return SimpleNamespace(read=read)

    assert await RemoteSegments("e", lambda: peers, 2, SimpleNamespace(to=to)).get(ref) == b"rows"
    assert asked <= set("def")
