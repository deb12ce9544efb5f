"""Requests that come late, twice or at a limit harm no other."""

import contextlib

import pytest

from switchback.errors import InputError
from switchback.server.core import admissions_of
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.wire.limits import MAX_EXPERIMENTS
from tests.schedule.world import T0, S, World, experiment

HERS, HIS = "https://example.com/alice", "https://example.com/bob"


@pytest.fixture
async def catalog():
    await (catalog := World().server()).create(experiment())
    return catalog


async def test_a_retry_does_not_undo_a_later_webhook(catalog):
    await catalog.edit(experiment(seed=2), request="r", webhook=HERS)
    await catalog.edit(experiment(seed=2), request="s", webhook=HIS)
    await catalog.edit(experiment(seed=2), request="r", webhook=HERS)
    assert catalog.records["eviction"].webhook == HIS


async def test_a_retry_that_is_given_a_later_coin_is_still_a_retry(catalog):
    first = await catalog.edit(experiment(seed=2), request="r")
    await catalog.edit(experiment(seed=3, coin="independent"), request="s")
    assert await catalog.edit(experiment(seed=2, coin="independent"), request="r") == first
    assert catalog.records["eviction"].experiment.seed == 3


async def test_a_retried_edit_of_only_the_webhook_undoes_no_later_edit(catalog):
    await catalog.edit(experiment(), request="r", webhook=HERS)
    await catalog.edit(experiment(seed=3), request="s")
    await catalog.edit(experiment(), request="r", webhook=HERS)
    assert catalog.records["eviction"].experiment.seed == 3


async def test_at_the_limit_a_halted_experiment_gives_way_to_one_that_runs():
    catalog = (world := World()).server()
    await catalog.create(experiment())
    await catalog.create(experiment(name="old", control={}, treatment={}, block_us=1200 * S, lease_us=5 * S))
    world.now_us = T0 + S
    await catalog.refresh()
    await catalog.halt("old")
    world.now_us = T0 + 9 * S
    for each in range(MAX_EXPERIMENTS - 1):
        await catalog.create(experiment(name=f"e{each}", control={}, treatment={}, start_us=T0 + 86_400 * S))
    await catalog.refresh()
    assert {grant.name for grant in catalog.grants("a")} == catalog.records.keys() - {"old"}


async def test_a_halt_that_waited_on_a_cut_off_server_ends_no_experiment_that_was_made_since():
    halts = Halts((world := World()).server())
    halts.ask("eviction", AskedHalt(world.now_us - 600 * S, "someone"))
    await world.server().create(experiment())
    with pytest.raises(InputError):
        await halts.commit("eviction")


@pytest.mark.parametrize(("waits_s", "is_meant"), [([600], False), ([0], True), ([600, 0], True)])
async def test_nodes_are_told_of_such_a_halt_only_if_its_experiment_existed(waits_s, is_meant):
    halts = Halts(catalog := (world := World()).server())
    await world.server().create(experiment())
    for wait_s in waits_s:
        halts.ask("eviction", AskedHalt(world.now_us - wait_s * S, "someone"))
    world.now_us = T0 + S
    await catalog.refresh()
    assert bool(admissions_of(catalog, halts).halted_in("a")) == catalog.grants("a")[0].halted == is_meant
    with contextlib.suppress(InputError):
        await halts.commit("eviction")
    assert (catalog.record_of("eviction").halted_us is not None) == catalog.grants("a")[0].halted == is_meant
    halts.ask("eviction", halts.asked_now("someone"))
    assert catalog.grants("a")[0].halted and (await halts.commit("eviction")).halted_us
