"""Larger fleets keep every promise through long outages, and nothing in a shard outgrows a segment."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.server.ingest import limits
from tests.simulation.seeds import likely_first
from verification.simulation import scenario
from verification.simulation.clocks import true_us
from verification.simulation.long_storm import SMALL_LIMITS, _cut_often
from verification.simulation.nodes import EXPERIMENTS
from verification.simulation.scenario import run_seed

CLUSTER = "cache-01"


class BoundPassedError(AssertionError):
    """Something outgrew a segment, which ends the run before its promises are checked."""


@pytest.mark.parametrize("seed", range(1, 13))
def test_every_promise_and_bound_holds(seed):
    result = run_seed(seed, long=True)
    assert result.failures == {}
    assert result.counts["seals"] >= 20


async def create(world, names, **fields):
    await world.started()
    for name in names:
        await world.users.write("create", world.experiment(name, [CLUSTER], **fields))
    await asyncio.sleep(5)


@pytest.mark.xfail(
    strict=True, raises=BoundPassedError, reason="Batches with no watermark fill every open block at once."
)
def test_nodes_that_start_while_they_are_cut_off_keep_checkpoints_small(monkeypatch):
    async def start_in_a_cut(world):
        last_to_report = world.node(CLUSTER, rate=1)
        await create(world, EXPERIMENTS, block_us=2 * SECOND_US, blocks=90, missing_after_us=300 * SECOND_US)
        heal = world.network.cut((CLUSTER,), ("s",))
        for _ in range(12):
            world.node(CLUSTER, rate=1)
        await asyncio.sleep(160)
        last_to_report.process.pause()
        heal()
        await asyncio.sleep(15)
        last_to_report.process.resume()

    monkeypatch.setattr(scenario, "long_storm", start_in_a_cut)
    failures = run_seed(1, long=True).failures
    if failures.keys() == {"bounds"}:
        raise BoundPassedError(failures)
    assert failures == {}


def lift(monkeypatch, *names):
    kept = [limit for limit in SMALL_LIMITS if limit[1] not in names]
    monkeypatch.setattr(scenario, "SMALL_LIMITS", [*kept, *((limits, name, 1 << 40) for name in names)])


def test_the_simulation_finds_it_if_every_due_block_seals_in_one_step(monkeypatch):
    lift(monkeypatch, "STEP_SEALS", "STEP_SEAL_BYTES")
    seeds = likely_first(range(1, 30), [5, 8, 13])
    assert any("bounds" in run_seed(seed, long=True).failures for seed in seeds)


def test_the_simulation_finds_it_if_late_answers_stay_in_the_checkpoint(monkeypatch):
    """Only one random storm in dozens has enough of them."""

    async def come_late(world):
        for _ in range(30):
            world.node(CLUSTER, rate=3)
        await create(world, EXPERIMENTS, block_us=10 * SECOND_US, blocks=12, missing_after_us=5 * SECOND_US)
        heal = world.network.cut((CLUSTER,), ("s",))
        await _cut_often(world, true_us() + 120 * SECOND_US)
        heal()
        await asyncio.sleep(40)

    monkeypatch.setattr(scenario, "long_storm", come_late)
    assert run_seed(1, long=True).failures == {}
    lift(monkeypatch, "ARCHIVE_ANSWERS_BYTES", "MOST_ANSWERS_BYTES", "ARCHIVE_MARKS")
    assert "bounds" in run_seed(1, long=True).failures
