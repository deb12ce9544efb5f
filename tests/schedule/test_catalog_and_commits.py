"""Which writes of the catalog fail a commit that is under way, and how often a stop writes."""

import asyncio
import copy
import json
import random

import pytest

from switchback.schedule.pauses import Pause
from switchback.schedule.versions import Suspension, Trip
from switchback.server.catalog.catalog import MAX_MOVES, Catalog, restoration_puts
from switchback.server.catalog.restore_state import Restoration
from tests.schedule.world import T0, S, experiment

PAUSE = Pause(id="p", from_us=T0 + 5 * S, by="ann")


@pytest.fixture
async def catalog(world):
    catalog = world.server()
    await catalog.create(experiment(), "ann")
    world.now_us = T0 + 5 * S
    return catalog


async def move_horizon(world, catalog):
    world.now_us += 100 * S
    await catalog.refresh()


async def as_an_earlier_release(world, _):
    """It reads the fields that it knows, and writes those."""
    value = json.loads(world.store.entries["catalog"].value)
    world.store.apply(None, {"catalog": json.dumps({"format": 1, "writes": value["writes"]}).encode()})


async def restore(world, _):
    world.store.apply(None, restoration_puts(Restoration(done=True)))


UNRELATED = {
    "halt": lambda _, catalog: catalog.halt("eviction"),
    "pause": lambda _, catalog: catalog.pause("eviction", PAUSE),
    "set aside": lambda _, catalog: catalog.set_aside("eviction", T0, T0 + S, "an outage"),
    "credentials": lambda _, catalog: catalog.change_credentials(lambda _: []),
    "horizon": move_horizon,
}
RELATED = {
    "create": lambda _, catalog: catalog.create(
        experiment(name="b", weights={"c": 1.0}, start_us=T0 + 9 * S)
    ),
    "edit": lambda _, catalog: catalog.edit(experiment(weights={"a": 1.0, "b": 1.0, "c": 1.0})),
    "rollback": lambda _, catalog: catalog.note_rollback(catalog.rollback, "a node", 0),
    "restore": restore,
    "earlier release": as_an_earlier_release,
}


def commits(world, guard):
    return world.store.apply(guard, None).succeeded


@pytest.mark.parametrize("write", UNRELATED)
async def test_a_write_that_opens_no_block_fails_no_commit(world, catalog, write):
    guard, whole = catalog.plans_guard, catalog.guard
    await UNRELATED[write](world, catalog)
    assert commits(world, guard) and not commits(world, whole)


@pytest.mark.parametrize("write", RELATED)
async def test_any_other_fails_it_whatever_is_written_next(world, catalog, write):
    guards = [catalog.plans_guard]
    for _ in range(2):
        await RELATED[write if len(guards) == 1 else "earlier release"](world, catalog)
        assert not any(commits(world, guard) for guard in guards)
        await catalog.read()
        assert commits(world, catalog.plans_guard)
        await UNRELATED["credentials"](world, catalog)
        assert not any(commits(world, guard) for guard in guards)
        guards.append(catalog.plans_guard)


@pytest.mark.parametrize("stop", ["halt", "pause"])
async def test_a_stop_that_every_server_commits_is_written_once(world, catalog, stop):
    world.store.jitter, before = random.Random(1), world.store.revision
    records = await asyncio.gather(*(UNRELATED[stop](world, world.server()) for _ in range(27)))
    assert world.store.revision == before + 1
    assert all(each == records[0] and (each.halted_us or each.pauses) for each in records)


@pytest.mark.parametrize("stop", ["halt", "pause"])
async def test_a_stop_lands_though_it_loses_every_race_and_all_servers_hear_of_it(world, catalog, stop):
    await catalog.create(experiment(name="busy", weights={"c": 1.0}, start_us=T0 + 9 * S))
    await (onlooker := world.server()).read()
    far, guard, tries = Catalog(slow := copy.copy(world.store), world.now), catalog.plans_guard, []

    async def overtaken(**transaction):
        if transaction.get("put"):
            tries.append(name := "eviction" if len(tries) == 2 else "busy")
            await catalog.pause(name, Pause(id=f"other {len(tries)}", from_us=world.now_us, by="bob"))
        return await world.store.transact(**transaction)

    slow.transact = overtaken
    record = await UNRELATED[stop](world, far)
    assert len(tries) == 4 and record.has_pause("other 3") and (record.halted_us or record.has_pause("p"))
    await onlooker.read()
    assert onlooker.records == far.records and onlooker.records["eviction"] == record
    assert len(onlooker.records["busy"].pauses) == 3 and commits(world, guard)


async def test_a_suspension_that_another_watch_has_overtaken_writes_nothing(world, catalog):
    await catalog.halt("eviction")
    before = world.store.revision
    await catalog.suspend("eviction", (), ())
    assert world.store.revision == before


@pytest.mark.parametrize(("count", "writes"), [(30, 1), (MAX_MOVES + 2, 2)])
async def test_suspensions_share_their_writes_and_leave_out_what_has_changed(world, catalog, count, writes):
    harm, names = (
        Suspension(
            from_us=world.now_us,
            clusters=(),
            worst_cluster="a",
            treated_us=0,
            harmed_us=0,
            trip=Trip(metric="ms", rule="twice_as_bad"),
        ),
        [f"e{n}" for n in range(count)],
    )
    for name in names:
        await catalog.create(experiment(name=name, weights={name: 1.0}, start_us=T0 + 9 * S))
    await world.server().halt("e3")
    before = world.store.revision
    await catalog.suspend_all(dict.fromkeys(names, ((), (harm,))))
    assert world.store.revision == before + writes
    assert {name for name in names if catalog.records[name].suspensions != (harm,)} == {"e3"}
