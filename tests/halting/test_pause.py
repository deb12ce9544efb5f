"""A pause holds without a quorum, is confirmed by receipts, and ends only when it is lifted."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.errors import InputError, UnavailableError
from switchback.schedule import changes
from switchback.schedule.grants import Schedule
from switchback.schedule.pause_costs import cost_of
from switchback.schedule.pauses import Pause
from switchback.schedule.suspensions import Suspension, Trip
from switchback.schedule.versions import ExperimentRecord, decode_record
from switchback.server.core import admissions_of
from switchback.server.halting.halt_status import halt_status_of
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.server.watch.rules.on_treatment import OnTreatment
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wire.messages import Halted, Refuse
from switchback.wire.stamp import Status
from switchback.wire.stops import is_stop_of, pause_name
from tests.node.world import World as NodeWorld
from tests.schedule.world import T0, S, World, experiment
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation.loop import simulated
from verification.simulation.meta import PLACE
from verification.simulation.pausing import unconfirmed

HOUR = 3600 * S
PAUSE = Pause(id="p", from_us=T0 + HOUR, by="me", reason="paged")
HARM = Suspension(
    trip=Trip(metric="ms", rule="twice_as_bad"),
    from_us=T0 + S,
    worst_cluster="a",
    treated_us=T0,
    harmed_us=T0,
)


def running(**fields):
    planned = experiment(**{"start_us": T0, "block_us": HOUR, "blocks": 400} | fields)
    return replace(ExperimentRecord.begin(planned), horizon=planned.blocks)


def paused(record=None, **fields):
    return changes.pause(record or running(), replace(PAUSE, **fields), PAUSE.from_us)


def resumed(record, request=""):
    return changes.resume({}, record, T0 + 2 * HOUR, "you", request)


def grant(record, cluster="a"):
    return Schedule(record).grant(cluster, T0 + 3 * HOUR)


def test_only_the_clusters_that_match_are_paused():
    record = paused(clusters=("a*",))
    assert decode_record(record.stored()) == record
    assert (grant(record).expires_us, grant(record).pauses) == (0, ("eviction/p",))
    assert grant(record, "b") == grant(running(), "b")
    assert grant(resumed(record)) == replace(grant(running()), lifted=("eviction/p",))


def test_the_watch_and_a_person_cannot_lift_each_other_s_stop():
    both = changes.suspend(paused(), (), [HARM])
    assert grant(resumed(both)).suspended and not grant(resumed(both)).pauses
    cleared = changes.suspend(both, [HARM], [replace(HARM, until_us=T0 + 2 * HOUR)])
    assert grant(cleared).pauses and not grant(resumed(cleared)).suspended


def test_a_resume_lifts_no_halt():
    with pytest.raises(InputError, match="which is final"):
        resumed(changes.halt(paused(), T0 + HOUR, "me"))


def test_late_retries_neither_bring_a_pause_back_nor_lift_a_later_one():
    lifted = resumed(paused(), "first")
    assert paused(lifted) is lifted
    again = paused(lifted, id="q")
    assert resumed(again, "first") is again and not resumed(again, "second").open_pauses


def test_a_short_pause_does_not_end_a_longer_one():
    both = paused(paused(), id="q", ends_us=T0 + 2 * HOUR)
    assert changes.without_spent_pauses(both, T0 + 2 * HOUR - 1) is both
    assert grant(changes.without_spent_pauses(both, T0 + 2 * HOUR)).pauses == ("eviction/p",)


def test_any_number_of_pauses_leaves_the_history_and_the_grant_small():
    record = running()
    for number in range(600):
        record = resumed(paused(record, id=f"p{number}", reason="x" * 300))
    assert len(record.stored()) < 200_000 and len(grant(record).lifted) == 8


def test_the_longest_names_still_differ_and_fit_a_receipt():
    one, other = "x" * 127 + "a", "x" * 127 + "b"
    name = pause_name(one, "restored-1800000000000000")
    assert len(name) <= MAX_LABEL_CHARACTERS and is_stop_of(one, name) and not is_stop_of(other, name)
    assert not is_stop_of("e", pause_name("ee", "p"))


def test_the_watch_takes_no_paused_time_for_time_on_treatment():
    record = paused(from_us=T0)
    on_treatment = OnTreatment(record.versions[0])
    on_treatment.advance(record, T0 + HOUR)
    assert not on_treatment.treated.any() and on_treatment.stays_us(0, T0, T0 + 2 * HOUR) == []
    on_treatment.advance(resumed(record), T0 + 4 * HOUR - 1)
    assert on_treatment.stays_us(0, T0, T0 + 4 * HOUR)[0][0] >= T0 + 2 * HOUR


def test_it_says_what_a_broken_hold_costs():
    planned = running(coin="mixed", block_us=HOUR // 3, blocks=1008, hold_us=4 * HOUR).experiment
    record = replace(ExperimentRecord.begin(planned), horizon=1008)
    (run,), grid = Schedule(record).runs("a", 0, 1008), record.experiment
    first = next(first for first, length in run.holds if length > 1 and run.arms[first])
    at_us = grid.start_of(first + 1)
    text = cost_of(record, replace(PAUSE, from_us=at_us, clusters=("a",)), at_us + 1)
    assert "at least 1 pair of blocks (40m)" in text and "breaks 1 long hold on treatment" in text
    assert "hold" not in cost_of(running(hold_us=0), PAUSE, PAUSE.from_us + 1)


async def test_a_pause_that_waits_for_a_quorum_survives_a_restart(tmp_path):
    world = World()
    disk = HaltDisk(halts := Halts(catalog := world.server()), tmp_path)
    await catalog.create(experiment())
    world.store.down = True
    name = halts.ask_pause(AskedHalt(T0, "me", pause=("eviction", replace(PAUSE, clusters=("a",)))))
    with pytest.raises(UnavailableError):
        await halts.commit(name)
    assert catalog.grants("a")[0].pauses == (name,) and await disk.save()

    HaltDisk(halts := Halts(catalog := world.server()), tmp_path)
    assert [admissions_of(catalog, halts).halted_in(each) for each in "ab"] == [(name,), ()]
    world.store.down = False
    (stored,) = (await halts.commit(name)).pauses
    assert (stored.from_us, stored.reason) == (T0, "paged") and not halts.uncommitted
    await catalog.resume("eviction")
    assert not catalog.grants("a")[0].suspended and not admissions_of(catalog, halts).halted


def status(node):
    return next(stamp.status for stamp in node.begin().stamps)


@pytest.mark.parametrize("news", [Halted(("eviction/p",)), Refuse("unavailable", "", halted=("eviction/p",))])
@pytest.mark.parametrize("is_lifted", [False, True])
@simulated
async def test_a_node_keeps_a_pause_that_its_owner_lacks_until_it_is_lifted_or_for_a_lease(news, is_lifted):
    with NodeWorld() as world:
        world.long_blocks()
        node = await world.ready_node()
        world.platform.sessions[-1].send(news)
        world.platform.revision += 1
        granted = world.platform.grant(node.id)
        lease_s = granted.experiments[0].lease_us / S
        await asyncio.sleep(0.9 * lease_s)
        assert node.stream.link.grant.revision == granted.revision and status(node) is Status.SUSPENDED
        if is_lifted:
            granted = world.platform.grant(node.id)
            lifted = replace(granted.experiments[0], lifted=("eviction/p",))
            world.platform.sessions[-1].send(replace(granted, experiments=(lifted,)))
            world.platform.sessions[-1].send(Halted(("eviction/p",)))  # From a door that lags.
        await asyncio.sleep(0.1 if is_lifted else 0.6 * lease_s)
        assert status(node) is Status.CONFIRMED and node.stream.halts() == ()


async def serving(servers):
    world = await started(servers)
    app, cache = world.node(CLUSTER), world.node(CLUSTER, cache=True)
    planned = world.experiment("alpha", [CLUSTER], blocks=60, block_us=HOUR, lease_us=120 * S)
    seeded = (replace(planned, seed=seed) for seed in range(99))
    treated = next(each for each in seeded if each.assignment()(CLUSTER, 0, 1) == b"\1")
    assert await world.users.write("create", treated)
    await asyncio.sleep(15)
    assert cache.in_force == {"alpha": "new"}
    return world, app, cache


@simulated
async def test_each_pause_needs_receipts_of_its_own():
    world, app, cache = await serving(1)
    first = await world.users.pause("alpha")
    await asyncio.sleep(5)
    assert await unconfirmed(world, "alpha", first) == [] and cache.in_force == {"alpha": "old"}
    await world.users.resume("alpha")
    await asyncio.sleep(0.1)
    assert cache.in_force == {"alpha": "new"}
    app.process.pause()
    cache.flips_fail = True
    second = await world.users.pause("alpha")
    await asyncio.sleep(20)
    assert sorted(await unconfirmed(world, "alpha", second)) == [app.client.name, cache.client.name]
    await asyncio.sleep(110)  # A lease clears only a node that hands out arms.
    assert await unconfirmed(world, "alpha", second) == [cache.client.name]
    app.process.resume()


@pytest.mark.parametrize("is_deaf", [False, True])
@simulated
async def test_receipts_need_no_quorum(is_deaf):
    world, _, cache = await serving(3)
    deaf = [await RawClient.join(world)] if is_deaf else []
    world.network.cut(tuple(world.install.machines), (PLACE,))
    await asyncio.sleep(10)
    pause = replace(PAUSE, from_us=0)
    for machine in world.install.machines.values():
        halts = machine.server.core.halts
        halts.ask_pause(replace(halts.asked_now("me"), pause=("alpha", pause)))
    await asyncio.sleep(1)
    assert cache.in_force == {"alpha": "old"}
    await asyncio.sleep(6)
    assert not any(each.server.core.healthy for each in world.install.machines.values())
    assert await unconfirmed(world, "alpha", pause) == ["raw"] * len(deaf)


@simulated
async def test_a_pause_for_a_time_ends_by_itself():
    world, app, cache = await serving(1)
    await world.users.pause("alpha", for_us=30 * S)
    await asyncio.sleep(29)
    assert cache.in_force == {"alpha": "old"}
    await asyncio.sleep(4)
    assert cache.in_force == {"alpha": "new"} and app.stream.halts() == ()


@simulated
async def test_a_halt_says_why_it_passed_over_each_node():
    world, app, cache = await serving(1)
    await RawClient.join(world, role="reader")
    await world.users.halt("alpha")
    await asyncio.sleep(5)
    late = world.node(CLUSTER)
    await asyncio.sleep(3)
    server = world.install.owner(CLUSTER).server
    reach = halt_status_of(
        server.shards[CLUSTER], [server.core.catalog.record_of("alpha")], explained="alpha"
    )
    assert {each.node: each.why for each in reach.passed_over} == {
        app.client.name: "receipt",
        cache.client.name: "receipt",
        late.client.name: "born_later",
        "raw": "hands_out_no_arm",
    }
