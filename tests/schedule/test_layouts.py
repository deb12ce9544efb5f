"""Which layout of holds an experiment gets, and that its arms never change."""

import hashlib

import pytest
from msgspec.structs import replace

from switchback.schedule import changes
from switchback.schedule.assignment import Design, arms
from switchback.schedule.versions import ExperimentRecord
from tests.schedule.world import S, experiment

HELD = experiment(coin="staged", block_us=1200 * S, washout_us=300 * S, blocks=1008, hold_us=None)


async def test_a_new_experiment_gets_the_newest_layout_and_its_file_still_says_the_same(world):
    catalog = world.server()
    await catalog.create(HELD)
    record = catalog.records[HELD.name]
    assert record.experiment.layout == 2 and changes.unchanged(record, HELD)
    assert not (await catalog.edit(HELD)).changed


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
