"""Marks, halts and expiry race splits, fleets outgrow every list, and servers reboot with wrong clocks."""

import asyncio
from collections import Counter

import pytest

from switchback.ledger import roster, sealing
from switchback.server.fleet_time import keeper, walls
from switchback.server.ingest.shard import Shard
from switchback.server.scans import scan
from tests.simulation.seeds import likely_first
from verification.simulation import races
from verification.simulation.scenario import run_seed

SEEDS, GROUP = 32, 8


@pytest.mark.parametrize("first", range(1, SEEDS, GROUP))
def test_every_promise_holds(first):
    results = [run_seed(seed, racing=True) for seed in range(first, first + GROUP)]
    assert {result.seed: result.failures for result in results if result.failures} == {}
    counts = sum((result.counts for result in results), Counter())
    assert all(counts[name] for name in ("splits", "mark.done", "blocks.dropped", "audit.expired"))


def a_lone_wall_clock_is_believed_after_a_reboot(patch):
    patch(keeper.FleetTime, "witness", lambda *_: None)
    patch(walls, "FURTHEST_ALONE_US", walls.FURTHEST_US)
    patch(walls, "LONGEST_HOLD_US", 0)


def the_gone_past_the_list_s_end_are_forgotten(patch):
    patch(roster.Roster, "_count_gone", lambda *_: None)


def a_block_that_a_late_halt_took_away_stays_open(patch):
    patch(sealing, "unscheduled", lambda *_: [])


def a_mark_for_a_stream_that_has_moved_counts_as_done(patch):
    take_marks = Shard._take_marks
    patch(
        Shard,
        "_take_marks",
        lambda self, step, marks: ([True] * len(marks), take_marks(self, step, marks)[1]),
    )


def only_the_shards_that_were_known_are_asked(patch):
    patch(races, "ask_every_shard", lambda _, known, ask: asyncio.gather(*map(ask, known)))


def a_shard_is_taken_to_close_its_part_when_the_block_ends(patch):
    async def always(*_):
        return True

    patch(scan, "_have_every_part", always)


BUGS = [
    ("promise 5", a_lone_wall_clock_is_believed_after_a_reboot),
    ("promise 5", the_gone_past_the_list_s_end_are_forgotten),
    ("progress", a_block_that_a_late_halt_took_away_stays_open),
    ("marks", a_mark_for_a_stream_that_has_moved_counts_as_done),
    ("marks", only_the_shards_that_were_known_are_asked),
    ("audit", a_shard_is_taken_to_close_its_part_when_the_block_ends),
]
LIKELY_SEEDS = {a_lone_wall_clock_is_believed_after_a_reboot: [36, 72]}
SEARCHED = {a_lone_wall_clock_is_believed_after_a_reboot: 4 * SEEDS - 1}
"""It shows in about one seed in twenty. Every other bug must show in the seeds of the test above."""


@pytest.mark.parametrize(("checker", "plant"), BUGS, ids=[plant.__name__ for _, plant in BUGS])
def test_the_checker_finds(checker, plant, monkeypatch):
    """The first seed that shows the bug must pass without it."""
    seeds = likely_first(range(1, SEARCHED.get(plant, SEEDS) + 1), LIKELY_SEEDS.get(plant, ()))
    with monkeypatch.context() as patch:
        plant(patch.setattr)
        seed = next((seed for seed in seeds if checker in run_seed(seed, racing=True).failures), None)
    assert seed and not run_seed(seed, racing=True).failures
