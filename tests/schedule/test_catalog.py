"""Grants, plans, edits and halts, as one server or several see them."""

import asyncio
import contextlib
import random

import msgspec
import pytest

from switchback.errors import FormatError, InputError, NotFoundError, UnavailableError
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.assignment import arms
from switchback.schedule.changes import MAX_VERSIONS
from switchback.schedule.experiment import Metric
from switchback.schedule.grants import MAX_GRANT_BLOCKS
from switchback.schedule.versions import ExperimentRecord, decode_record
from switchback.server.catalog.catalog import Catalog
from switchback.wire.limits import MAX_EXPERIMENTS
from tests.schedule.world import T0, S, World, experiment


@pytest.fixture
async def catalog(world):
    catalog = world.server()
    await catalog.create(experiment(), "ann")
    return catalog


async def move(world, catalog, to_us):
    world.now_us = to_us
    await catalog.refresh()


def granted(grant):
    return {
        block: (run.version, arm) for run in grant.runs for block, arm in enumerate(run.arms, run.first_block)
    }


async def test_nothing_is_served_before_a_read_with_fleet_time(world, catalog):
    fresh = world.server()
    assert fresh.grants("a") is None and fresh.plans("a", {}, T0) is None
    world.knows_time = False
    await fresh.refresh()
    assert fresh.grants("a") is None
    with pytest.raises(UnavailableError, match="fleet time"):
        await fresh.halt("eviction")
    world.knows_time = True
    await fresh.refresh()
    assert fresh.grants("a") == catalog.grants("a") and fresh.grants("elsewhere") == ()


async def test_a_grant_covers_a_lease_of_frozen_blocks(world, catalog):
    await move(world, catalog, T0 + 105 * S)
    (grant,) = catalog.grants("a")
    assert grant.expires_us == T0 + 135 * S - 1000
    assert max(granted(grant)) == catalog.records["eviction"].horizon - 1 == 13
    seeded = arms(experiment().design, "a", 0, 100)
    assert {10, 11, 12, 13} <= granted(grant).keys()
    assert all(held == (1, seeded[block]) for block, held in granted(grant).items())


async def test_a_lease_runs_from_before_the_read(world, catalog):
    world.store.hold_answers.append(answer := asyncio.Event())
    reading, asked_us = asyncio.create_task(catalog.read()), world.now_us
    await asyncio.sleep(0)
    world.now_us += 4 * S
    answer.set()
    await reading
    assert catalog.grants("a")[0].expires_us == asked_us - 1000 + 30 * S


async def test_a_cut_off_server_extends_no_lease(world, catalog):
    before, world.store.down = catalog.grants("a"), True
    with pytest.raises(UnavailableError):
        await move(world, catalog, T0 + 500 * S)
    assert catalog.grants("a") == before


async def test_a_grant_expires_where_the_frozen_blocks_end(world, catalog):
    world.now_us = T0 + 25 * S
    await catalog.read()
    assert catalog.grants("a")[0].expires_us == T0 + 10 * S * catalog.records["eviction"].horizon


async def test_a_waiting_experiment_is_granted_in_time(world):
    catalog = world.server()
    await catalog.create(experiment(start_us=T0 + 3600 * S))
    (grant,) = catalog.grants("a")
    assert grant.runs == () and grant.expires_us < grant.start_us
    await move(world, catalog, T0 + 3571 * S)
    assert 0 in granted(catalog.grants("a")[0])


async def test_the_last_grant_outlasts_the_experiment_and_then_there_is_none(world, catalog):
    await move(world, catalog, T0 + 995 * S)
    (grant,) = catalog.grants("a")
    assert max(granted(grant)) == 99 and grant.expires_us > T0 + 1000 * S
    await move(world, catalog, T0 + 1011 * S)
    assert catalog.grants("a") == ()


async def test_short_blocks_under_a_long_lease_make_a_bounded_grant(world):
    catalog = world.server()
    await catalog.create(experiment(block_us=S // 2, washout_us=0, blocks=500_000, lease_us=86_400 * S))
    for now_s in (0, 100, 200, 5000, 100_000):
        await move(world, catalog, T0 + now_s * S)
        (grant,) = catalog.grants("a")
        blocks = granted(grant)
        assert len(blocks) <= MAX_GRANT_BLOCKS and 2 * now_s in blocks
        assert world.now_us + 1000 * S < grant.expires_us == T0 + (max(blocks) + 1) * S // 2


@pytest.mark.parametrize(("block_s", "most"), [(1200, 2), (1, 33)])
async def test_the_horizon_moves_seldom_and_is_no_reason_to_push_grants(world, block_s, most):
    catalog = world.server()
    await catalog.create(experiment(block_us=block_s * S, washout_us=0, blocks=10_000, lease_us=900 * S))
    revision, edition = world.store.revision, catalog.edition("a")
    for second in range(3600):
        await move(world, catalog, T0 + second * S)
        assert catalog.grants("a")[0].expires_us == world.now_us - 1000 + 900 * S
    assert world.store.revision - revision <= most and catalog.edition("a") == edition


async def test_plans_follow_on_from_what_is_open(world, catalog):
    await catalog.create(experiment(name="pool", block_us=4 * S, control={}, treatment={}))
    assert catalog.plans("a", {}, T0 - 1) == []
    plans = catalog.plans("a", {"pool": 0}, T0 + 12 * S)
    order = [("eviction", 0), ("pool", 1), ("pool", 2), ("eviction", 1), ("pool", 3)]
    assert [(plan.experiment, plan.block) for plan in plans] == order
    assert (plans[1].start_us, plans[1].end_us, plans[1].guard_us) == (T0 + 4 * S, T0 + 8 * S, S // 5)
    assert catalog.plans("a", {}, T0 + 500 * S) is None
    await move(world, catalog, T0 + 5000 * S)
    assert len(catalog.plans("a", {}, world.now_us)) == 200
    assert catalog.plans("a", {"eviction": 99, "pool": 99}, world.now_us) == []


async def test_an_edit_begins_at_the_horizon_even_after_an_outage(world, catalog):
    world.now_us, edition = T0 + 305 * S, catalog.edition("a")
    change = await catalog.edit(experiment(seed=2, weights={"a": 1.0, "c": 1.0}), "bob")
    assert (change.version, change.first_block, change.effective_us) == (2, 34, T0 + 340 * S)
    assert catalog.edition("a") != edition and catalog.clusters() == {"a", "b", "c"}
    await move(world, catalog, T0 + 365 * S)

    def planned(cluster):
        return [(plan.block, plan.version) for plan in catalog.plans(cluster, {"eviction": 31}, world.now_us)]

    assert planned("b") == [(32, 1), (33, 1)] and planned("c") == [(34, 2), (35, 2), (36, 2)]
    assert planned("a") == planned("b") + planned("c")
    assert catalog.grants("b") == ()
    first, second = catalog.records["eviction"].versions
    assert (first.author, second.author, second.previous) == ("ann", "bob", first.digest)


@pytest.mark.parametrize(
    ("at_s", "changes", "says"),
    [
        (0, {"start_us": T0 + 100 * S}, "`start`: it can no longer change"),
        (0, {"block_us": 20 * S}, "`block`: it can no longer change"),
        (100, {"blocks": 12}, "Use at least 2m20s"),
        (975, {"blocks": 200}, "no future block"),
        (1001, {"blocks": 200}, "finished at"),
        (0, {"blocks": 99}, "pairs"),
    ],
)
async def test_refused_edits(world, catalog, at_s, changes, says):
    world.now_us = T0 + at_s * S
    with pytest.raises(InputError, match=says):
        await catalog.edit(experiment(**changes))
    assert len(catalog.records["eviction"].versions) == 1


async def test_anything_may_change_while_nothing_is_frozen(world):
    catalog = world.server()
    await catalog.create(experiment(start_us=T0 + 3600 * S))
    with pytest.raises(InputError, match="in the past"):
        await catalog.edit(experiment(start_us=T0 - 60 * S))
    await catalog.edit(experiment(block_us=5 * S, weights={"z": 1.0}))
    assert catalog.clusters() == {"z"}
    assert [(plan.version, plan.end_us) for plan in catalog.plans("z", {}, T0)] == [(2, T0 + 5 * S)]


async def test_an_edit_can_end_the_experiment_at_the_horizon(world, catalog):
    await catalog.edit(experiment(blocks=4))
    await move(world, catalog, T0 + 99 * S)
    assert [plan.version for plan in catalog.plans("a", {}, world.now_us)] == [1] * 4


async def test_the_start_must_be_in_the_future(world):
    with pytest.raises(InputError, match="Choose a later start"):
        await world.server().create(experiment(start_us=world.now_us + S // 4))


async def test_repeats_change_nothing_and_names_are_never_reused(world, catalog):
    world.now_us = T0 + 50 * S
    assert not (await catalog.create(experiment())).changed
    assert not (await catalog.edit(experiment())).changed
    assert (await catalog.edit(experiment(control={"policy": 1}, treatment={"policy": 1}))).changed
    assert (await catalog.edit(experiment(control={"policy": True}, treatment={"policy": True}))).changed
    await catalog.halt("eviction")
    world.now_us = T0 + 5000 * S
    with pytest.raises(InputError, match="never reused"):
        await catalog.create(experiment(start_us=T0 + 6000 * S))
    with pytest.raises(NotFoundError, match="Did you mean `eviction`"):
        await catalog.edit(experiment(name="evcition"))


async def test_a_retry_gets_its_first_answer_and_undoes_no_later_edit(catalog):
    first = await catalog.edit(experiment(seed=2), request="r")
    await catalog.edit(experiment(seed=3), request="s")
    assert await catalog.edit(experiment(seed=2), request="r") == first
    assert catalog.records["eviction"].experiment.seed == 3


@pytest.mark.parametrize("fault", ["lost", "landed", "delayed"])
async def test_a_write_that_timed_out_is_made_once_and_reported(world, fault):
    catalog, world.store.write_faults = world.server(), [fault]
    assert (await catalog.create(experiment(), request="r")).changed
    assert not any(write().succeeded for write in world.store.delayed)
    assert len(catalog.records["eviction"].versions) == 1


async def test_a_refused_retry_fences_off_the_first_try(world):
    world.store.write_faults = ["delayed", "delayed"]
    with pytest.raises(UnavailableError):
        await world.server().create(experiment(), request="r")
    world.now_us = T0 + S
    with pytest.raises(InputError, match="in the past"):
        await world.server().create(experiment(), request="r")
    assert [write().succeeded for write in world.store.delayed] == [False, False]


async def test_a_halt_stops_the_horizon_and_plans_only_what_a_lease_could_reach(world, catalog):
    await move(world, catalog, T0 + 115 * S)
    (before,), edition = catalog.grants("a"), catalog.edition("a")
    halted = await catalog.halt("eviction", "bob")
    assert catalog.grants("a")[0].halted and catalog.edition("a") != edition
    await move(world, catalog, T0 + 500 * S)
    assert await catalog.halt("eviction", "cy") == halted and halted.horizon == 16
    last = catalog.plans("a", {}, world.now_us)[-1]
    assert last.block == 14 and last.start_us < before.expires_us <= last.end_us
    assert catalog.grants("a") == ()
    with pytest.raises(InputError, match="final"):
        await catalog.edit(experiment(seed=2))


async def test_a_halt_long_before_the_start_leaves_no_block(world):
    catalog = world.server()
    await catalog.create(experiment(start_us=T0 + 3600 * S))
    await catalog.halt("eviction")
    await move(world, catalog, T0 + 3700 * S)
    assert catalog.grants("a") == () and catalog.plans("a", {}, world.now_us) == []


async def test_one_setting_has_one_driver_at_a_time(world, catalog):
    with pytest.raises(InputError, match="eviction drives the setting 'policy' on b"):
        await catalog.create(experiment(name="rival", weights={"b": 1.0, "c": 1.0}))
    await catalog.create(experiment(name="elsewhere", weights={"c": 1.0}))
    await catalog.create(experiment(name="afterwards", start_us=T0 + 1000 * S))
    await catalog.create(experiment(name="another", control={"size": 1}, treatment={"size": 2}))
    with pytest.raises(InputError, match="afterwards drives"):
        await catalog.edit(experiment(blocks=102))
    await catalog.edit(experiment(weights={"a": 1.0}))
    with pytest.raises(InputError, match="until 2027-02-01T00:00:40Z"):
        await catalog.create(experiment(name="heir", weights={"b": 1.0}, blocks=10, start_us=T0 + 39 * S))
    await catalog.create(experiment(name="heir", weights={"b": 1.0}, blocks=10, start_us=T0 + 40 * S))


async def test_a_halted_experiment_keeps_its_setting_until_its_leases_end(world, catalog):
    await move(world, catalog, T0 + 100 * S)
    await catalog.halt("eviction")
    with pytest.raises(InputError, match="last lease"):
        await catalog.create(experiment(name="next", start_us=T0 + 129 * S))
    await catalog.create(experiment(name="next", start_us=T0 + 132 * S))


async def test_of_rivals_created_at_once_one_wins(world):
    world.store.jitter = random.Random(1)
    tries = [world.server().create(experiment(name=f"e{i}")) for i in range(8)]
    answers = await asyncio.gather(*tries, return_exceptions=True)
    assert sum(isinstance(answer, InputError) for answer in answers) == 7
    assert sum(key.startswith("experiments/") for key in world.store.entries) == 1


async def test_a_cluster_takes_only_so_many_experiments(world):
    catalog = world.server()
    for i in range(MAX_EXPERIMENTS):
        await catalog.create(experiment(name=f"e{i}", control={}, treatment={}))
    with pytest.raises(InputError, match="128 experiments"):
        await catalog.create(experiment())
    await move(world, catalog, T0 + 500 * S)
    assert len(catalog.plans("a", {}, world.now_us)) == 51 * MAX_EXPERIMENTS
    world.now_us = T0 + 1001 * S
    await catalog.create(experiment(start_us=T0 + 2000 * S))


@pytest.mark.parametrize("clusters", [2, 2000])
async def test_a_full_history_refuses_edits_but_runs_and_halts(world, clusters):
    catalog, weights = world.server(), {f"{i:0128}": 1.0 for i in range(clusters)}
    await catalog.create(experiment(weights=weights))
    with pytest.raises(InputError, match="is full"):
        for seed in range(2, MAX_VERSIONS + 2):
            await catalog.edit(experiment(weights=weights, seed=seed))
    await move(world, catalog, T0 + 500 * S)
    assert (await catalog.halt("eviction")).horizon == 54


@pytest.mark.parametrize(
    "spoil",
    [
        lambda data: data[:-9],
        lambda data: b"\xff" + data,
        lambda data: data.replace(b'"seed":1', b'"seed":2'),
        lambda data: data.replace(b'"format":1', b'"format":3'),
        lambda data: data.replace(b'"horizon":4', b'"horizon":5'),
    ],
)
async def test_a_corrupt_experiment_stops_no_other(world, catalog, spoil):
    await catalog.create(experiment(name="sound", control={}, treatment={}))
    spoiled = spoil(world.store.entries["experiments/eviction"].value)
    with pytest.raises(FormatError):
        decode_record(spoiled)
    world.store.apply(None, {"experiments/eviction": spoiled, "catalog": b"1"})
    await move(world, catalog, T0 + 100 * S)
    assert [grant.name for grant in catalog.grants("a")] == ["sound"]
    assert len(catalog.plans("a", {}, world.now_us)) == 11
    with pytest.raises(InputError, match="cannot be used"):
        await catalog.create(experiment(start_us=T0 + 200 * S))
    assert world.store.entries["experiments/eviction"].value == spoiled


async def test_a_slow_read_cannot_bring_back_an_older_view(world, catalog):
    other, answer = world.server(), asyncio.Event()
    world.store.hold_answers = [passing := asyncio.Event(), answer]
    passing.set()
    slow = asyncio.create_task(other.refresh())
    await asyncio.sleep(0)
    await catalog.halt("eviction")
    await other.refresh()
    newest = other.revision, other.guard, other.grants("a")
    assert not slow.done()
    answer.set()
    await slow
    assert (other.revision, other.guard, other.grants("a")) == newest and newest[2][0].halted


@pytest.mark.parametrize("missed", [1, 16, 17, 40])
async def test_a_server_catches_up_however_many_writes_it_missed(world, catalog, missed):
    behind = world.server()
    await behind.refresh()
    for i in range(missed):
        await catalog.create(experiment(name=f"e{i}", weights={f"c{i}": 1.0}))
    await behind.refresh()
    assert behind.records == catalog.records and behind.clusters() == catalog.clusters()


async def test_a_halt_is_read_without_the_other_experiments(world, catalog):
    await catalog.create(experiment(name="other", weights={"c": 1.0}))
    behind = world.server()
    await behind.refresh()
    world.store.keys_read.clear()
    await catalog.halt("eviction")
    await behind.refresh()
    assert behind.grants("a")[0].halted and world.store.keys_read == {"catalog", "experiments/eviction"}


@pytest.mark.parametrize("seed", range(10))
async def test_overlapping_reads_and_writes_leave_every_copy_whole(world, seed):
    world.store.jitter, servers = random.Random(seed), [world.server(), world.server()]

    async def write(catalog, prefix):
        for i in range(12):
            await catalog.create(experiment(name=f"{prefix}{i}", weights={f"{prefix}{i}": 1.0}))

    async def read(catalog):
        for _ in range(40):
            stored = {key.split("/")[1] for key in world.store.entries if "/" in key}
            await catalog.read()
            assert stored <= catalog.records.keys() == catalog.clusters()

    await asyncio.gather(*map(write, servers * 2, "wxyz"), *map(read, servers * 2))


@pytest.mark.parametrize("seed", range(30))
async def test_racing_edits_never_change_a_granted_block(seed):
    """Three servers whose clocks disagree by blocks, on a store that loses, delays and hides writes."""
    world, rng = World(), random.Random(seed)
    await world.server().create(experiment())
    world.store.jitter = rng
    seen = {}

    async def serve(skew_us):
        catalog = Catalog(world.store, lambda: type(world.now())(*(at + skew_us for at in world.now())))
        while world.now_us < T0 + 1100 * S:
            world.now_us += rng.randrange(4 * S)
            world.store.write_faults = [rng.choice(["lost", "landed", "delayed"])] * (rng.random() < 0.2)
            if world.store.delayed and rng.random() < 0.3:
                world.store.delayed.pop()()
            with contextlib.suppress(UnavailableError, InputError):
                editing = rng.random() < 0.1
                await (catalog.edit(experiment(seed=rng.randrange(99))) if editing else catalog.refresh())
            for grant in catalog.grants("a") or ():
                for block, held in granted(grant).items():
                    assert seen.setdefault(block, held) == held

    await asyncio.gather(*(serve(skew_s * S) for skew_s in (-25, 0, 25)))
    world.store.write_faults, last = [], world.server()
    await last.refresh()
    assert {plan.block: (plan.version, plan.arm) for plan in last.plans("a", {}, world.now_us)} == seen
    assert len({version for version, _ in seen.values()}) > 5


async def test_a_history_survives_a_restart_on_sqlite(world, tmp_path):
    wanted = experiment(control={"é": []}, treatment={"é": [1, 1.0, True, {"deep": -(2**63)}]})
    meta = SqliteMeta(tmp_path / "meta.db")
    await Catalog(meta, world.now).create(wanted)
    await meta.close()
    catalog = Catalog(meta := SqliteMeta(tmp_path / "meta.db"), world.now)
    await catalog.refresh()
    await meta.close()
    settings = catalog.grants("a")[0].runs[0].settings[1]
    assert msgspec.msgpack.encode(settings) == msgspec.msgpack.encode(wanted.treatment)


@pytest.mark.parametrize(
    ("control", "treatment", "says"),
    [
        ({}, {"size": 2}, "`arms.control`: only treatment names the setting 'size'"),
        ({"size": 1, "ttl": 5}, {"size": 2}, "`arms.treatment`: only control names the setting 'ttl'"),
        ({"size": 0}, {"size": "2mb"}, "`arms.treatment.size`: its type differs"),
        ({"size": 1}, {"size": True}, "`arms.treatment.size`: its type differs"),
    ],
)
async def test_arms_that_a_flag_could_not_read_alike_are_refused(world, control, treatment, says):
    catalog = world.server()
    with pytest.raises(InputError, match=says):
        await catalog.create(experiment(control=control, treatment=treatment))
    await catalog.create(experiment())
    with pytest.raises(InputError, match=says):
        await catalog.edit(experiment(control=control, treatment=treatment))


async def test_a_whole_number_beside_a_fraction_is_stored_as_a_decimal(world):
    catalog, wanted = world.server(), experiment(control={"share": 1}, treatment={"share": 0.5})
    await catalog.create(wanted)
    assert type(catalog.record_of("eviction").experiment.control["share"]) is float
    assert not (await catalog.create(wanted)).changed and not (await catalog.edit(wanted)).changed


async def test_stored_arms_that_would_now_be_refused_still_open_and_can_be_edited(world):
    world.store.apply({}, {"experiments/eviction": ExperimentRecord.begin(experiment(control={})).encode()})
    catalog = world.server()
    assert not (await catalog.create(experiment(control={}))).changed
    assert (await catalog.edit(experiment(control={}, blocks=200))).changed


async def test_an_experiment_that_would_seal_too_much_each_second_is_refused(world):
    def wide(metrics, **changes):
        names = dict.fromkeys(["ms", *(f"m{i}" for i in range(metrics - 1))], Metric("lower"))
        weights = {f"c{i}": 1.0 for i in range(100)}
        return experiment(weights=weights, metrics=names, block_us=S, washout_us=0, **changes)

    catalog = world.server()
    with pytest.raises(InputError, match="Use blocks of at least 10s"):
        await catalog.create(wide(200))
    await catalog.create(wide(20))
    with pytest.raises(InputError, match="slow every other experiment"):
        await catalog.edit(wide(21))
    stored = wide(200, name="old", control={}, treatment={})
    world.store.apply({}, {"experiments/old": ExperimentRecord.begin(stored).encode()})
    assert (await world.server().edit(wide(200, name="old", control={}, treatment={}, seed=2))).changed


async def test_a_new_treatment_ramps_up_again_and_other_edits_leave_the_ramp_alone(world, catalog):
    def ramp_block():
        return catalog.records["eviction"].experiment.ramp_block

    await move(world, catalog, T0 + 105 * S)
    sieve = experiment(treatment={"policy": "sieve"})
    change = await catalog.edit(sieve)
    assert ramp_block() == change.first_block > 0 and not (await catalog.edit(sieve)).changed
    await move(world, catalog, T0 + 305 * S)
    await catalog.edit(msgspec.structs.replace(sieve, blocks=120))
    assert ramp_block() == change.first_block
