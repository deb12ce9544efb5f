"""A server tracks only the packs that it holds, and all servers share the repair."""

import asyncio
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.segments.replicated import change_order, index, inventory, local, offers, writer
from switchback.segments.replicated.transport import Copy
from tests.storage.simulated import Install
from verification.simulation.disk import SimulatedDisk
from verification.simulation.loop import simulated

NINE = "abcdefghi"


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    monkeypatch.setattr(writer, "PACK_BYTES", 1)
    monkeypatch.setattr(local, "INVENTORY_PAGE", 7)
    monkeypatch.setattr(index, "PAGE_PACKS", 4)
    monkeypatch.setattr(change_order, "RECENT_PACKS", 5)
    monkeypatch.setattr(offers, "OFFERS_PER_ANSWER", 2)
    monkeypatch.setattr(inventory, "PACKS_PER_ROUND", 40)


async def filled(zones=""):
    install = Install(NINE, zones=zones)
    for name in NINE * 30:
        await install.put(name, 1)
    await asyncio.sleep(20)
    return install


def tracks_just_its_own(store):
    return {pack for view in store.survey.views.values() for pack in view.copies} == store.local.copies.keys()


def copies(install):
    return Counter(name for ref, _ in install.acknowledged for name in install.holders(ref))


@simulated
async def test_no_server_tracks_a_pack_that_it_does_not_hold_and_any_can_read_it():
    install = await filled()
    assert install.reports_whole() and all(tracks_just_its_own(install[name]) for name in NINE)
    census = await install["a"].census()
    for ref, segment in install.acknowledged:
        assert await install["a"].get(ref) == segment
        assert census.held(ref.pack) == ((0, ref.offset + ref.size),)


@pytest.mark.parametrize(("zones", "lost"), [("", "a"), ("xxxyyyzzz", "abc")])
@simulated
async def test_every_server_gives_and_takes_its_share_of_a_repair(zones, lost):
    install = await filled(zones)
    before = copies(install)
    for name in lost:
        install.remove(name)
    await asyncio.sleep(120)
    assert {len(install.holders(ref)) for ref, _ in install.acknowledged} == {3} and install.reports_whole()
    taken = copies(install) - before
    for name in install.servers:
        assert 0 < taken[name] < 2 * taken.total() / len(install.servers)
        assert install.calls["read", name] and tracks_just_its_own(install[name])


@simulated
async def test_damage_to_a_pack_makes_every_server_check_the_logs_again():
    install = await filled()
    before = {name: install[name].changes() for name in NINE}
    ref, _ = install.acknowledged[0]
    install.disks["a"].corrupt(ref.pack, ref.offset)
    await install["a"].get(ref)
    await asyncio.sleep(10)
    assert all(install[name].changes() > before[name] for name in NINE)


@simulated
async def test_a_server_is_refilled_by_those_of_an_earlier_release_which_offer_nothing(monkeypatch):
    async def as_of_old(self, run, cursor, asker=""):
        page = await listing(self, run, cursor)
        return page if self.name == "a" else replace(page, offers=None)

    async def unknown(*_):
        raise UnavailableError("404")

    listing = local.LocalPacks.inventory
    with monkeypatch.context() as patch:
        patch.setattr(local.LocalPacks, "inventory", as_of_old)
        patch.setattr(local.LocalPacks, "look_up", unknown)
        install = await filled("xyyyyzzzz")
        install.kill("a")
        install.disks["a"].restore({})
        install.start("a")
        await asyncio.sleep(60)
        assert install.fewest_copies() == 3 and not tracks_just_its_own(install["b"])
    await asyncio.sleep(40)
    assert install.reports_whole() and all(tracks_just_its_own(install[name]) for name in NINE)


@simulated
async def test_a_cursor_misses_no_change():
    rng, order, changed_at = random.Random(1), change_order.ChangeOrder(), {}
    for number in range(1, 300):
        order.note(pack := str(rng.randrange(40)))
        changed_at[pack] = number
        if number % 50 == 0:
            del changed_at[rng.choice(list(changed_at))]
            await order.keep_only(changed_at)
        since = cursor = rng.randrange(number)
        listed = set()
        while cursor < order.latest:
            page, cursor = order.after(cursor, 3)
            listed.update(page)
        assert listed & changed_at.keys() == {pack for pack, at in changed_at.items() if at > since}


@simulated
async def test_the_older_index_stands_in_for_the_torn_pages_of_the_newer():
    disk, names = SimulatedDisk(random.Random(1)), [f"raw-{number:032x}" for number in range(10)]
    for size in 1, 2:
        saved = index.Index(sequence=size, copies=dict.fromkeys(names, Copy(((0, size),))))
        await index.save(disk, saved)
        assert await index.load(disk, await disk.sizes()) == saved
    disk.corrupt(index.FILES[0], len(disk.durable[index.FILES[0]]) - 1)
    found = await index.load(disk, await disk.sizes())
    assert [found.copies[name].good[0][1] for name in names] == [2] * 8 + [1] * 2
