"""Which layout of holds an experiment gets, and that its arms never change."""

import asyncio
import hashlib

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.plans.apart import kept_apart
from switchback.schedule import changes
from switchback.schedule.assignment import Design, arms
from switchback.schedule.versions import ExperimentRecord
from tests.schedule.world import S, experiment

HELD = experiment(coin="staged", block_us=1200 * S, washout_us=300 * S, blocks=1008, hold_us=None)
NO_SETTINGS = {"control": {}, "treatment": {}}


async def test_a_new_experiment_gets_the_newest_layout_and_its_file_still_says_the_same(world):
    catalog = world.server()
    await catalog.create(HELD)
    record = catalog.records[HELD.name]
    assert record.experiment.layout == 3 and changes.unchanged(record, HELD)
    assert not (await catalog.edit(HELD)).changed


@pytest.mark.parametrize(
    "change",
    [
        {"weights": {"a": 1.0}},
        {"blocks": 500},
        {"block_us": 7200 * S, "blocks": 168},
        {"settles_within_us": 7200 * S},
        {"coin": "matched"},
        {"candidates": {"one": {}, "two": {}}},
    ],
    ids=str,
)
def test_a_run_that_has_no_use_or_time_for_an_opening_gets_none(change):
    assert replace(HELD, **change).newly_laid_out().layout == 2


def held_arms(stored):
    return np.frombuffer(arms(stored.design, next(iter(stored.weights)), 0, stored.blocks), np.uint8)


async def test_experiments_that_start_together_get_holds_that_can_be_told_apart(world):
    servers, files = (
        [world.server(), world.server()],
        [replace(HELD, name=f"e{n}", **NO_SETTINGS) for n in range(4)],
    )
    await asyncio.gather(
        *(servers[n % 2].create(each, kept_apart=kept_apart) for n, each in enumerate(files))
    )
    catalog = world.server()
    await catalog.refresh()
    stored = [catalog.records[each.name].experiment for each in files]
    assert sum(each.variant == 0 for each in stored) == 1
    assert np.abs(np.corrcoef([*map(held_arms, stored)]) - np.eye(4)).max() < 0.35
    assert all(max(held.hold for held in each.design.rounds()) > 3 * 104 for each in stored)
    for file, before in zip(files, stored, strict=True):
        assert not (await catalog.create(file, kept_apart=kept_apart)).changed
        assert not (await catalog.edit(file)).changed
        assert (await catalog.edit(replace(file, blocks=1200))).changed
        assert catalog.records[file.name].experiment.variant == before.variant


async def test_an_experiment_that_has_no_neighbour_with_holds_keeps_the_soonest_verdict(world):
    catalog = world.server()
    await catalog.create(replace(HELD, name="brief", blocks=24, **NO_SETTINGS))
    await catalog.create(replace(HELD, name="later", start_us=HELD.end_us))
    await catalog.create(replace(HELD, variant=9), kept_apart=kept_apart)
    assert catalog.records[HELD.name].experiment.variant == 0


async def test_a_stored_experiment_keeps_its_layout_through_an_edit(world):
    world.store.apply({}, {f"experiments/{HELD.name}": ExperimentRecord.begin(HELD).encode()})
    catalog = world.server()
    await catalog.refresh()
    assert (await catalog.edit(replace(HELD, blocks=1200))).changed
    assert catalog.records[HELD.name].experiment.layout == 1


async def test_during_an_upgrade_it_gets_the_layout_that_every_server_reads(world, monkeypatch):
    async def earlier():
        return ["server-2"]

    catalog = world.server()
    monkeypatch.setattr(catalog, "_of_earlier_releases", earlier)
    await catalog.create(HELD)
    assert b"layout" not in catalog.records[HELD.name].experiment.canonical()


@pytest.mark.parametrize(
    ("coin", "digest"), [("staged", "9e95c0f6382d030c"), ("matched", "ddcd2aa3e5f04638")]
)
def test_the_second_layouts_arms_never_change(coin, digest):
    design = Design("e", 1, {"a": 3, "b": 2, "c": 1}, 1200 * S, 2500, coin, layout=2)
    assert hashlib.sha256(b"".join(arms(design, each, 0, 2500) for each in "abc")).hexdigest()[:16] == digest


def test_the_third_layouts_arms_never_change():
    designs = (
        Design("e", 1, {"a": 3, "b": 2, "c": 1}, 1200 * S, 2500, layout=3, variant=n) for n in range(64)
    )
    every = b"".join(arms(design, each, 0, 2500) for design in designs for each in "abc")
    assert hashlib.sha256(every).hexdigest()[:16] == "f6458eee9f73e5a2"
