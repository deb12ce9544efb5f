"""The fastest candidate is fast because its slow requests crash or hang."""

import numpy as np
import pytest

from switchback.server.results.screens import audited
from switchback.wire.batch import Death, Unrecorded
from tests.analysis.candidates.screens import Screened

FAILURES = {
    "crashes": lambda block, at_us, fails: {"deaths": (Death("worker", at_us, at_us + 1),) * fails},
    "hangs": lambda block, at_us, fails: {"unrecorded": (Unrecorded("eviction", block, 2 * fails),)},
}
GAINS = {"control": 0, "arc": 0.05, "lfu": 0.2, "random": -0.05}


async def screened(failure, fails, clusters="abcd", blocks=90):
    screen = Screened(
        lambda name, _: {"ms": 10 * (1 - GAINS[name])},
        lambda name, block, at_us: FAILURES[failure](block, at_us, int(fails(name))),
    )
    await screen.start(blocks=blocks, weights=dict.fromkeys(clusters, 1.0))
    found = await screen.run(blocks)
    assert not (await audited(screen.reader, screen.record)).problems
    return found


@pytest.mark.parametrize("failure", FAILURES)
@pytest.mark.parametrize("clusters", ["a", "abcd"])
async def test_it_is_dropped_and_the_best_sound_one_ships(failure, clusters):
    found = await screened(failure, lambda name: name == "lfu", clusters)
    statuses = {row.name: row.status for row in found.ranking.candidates}
    assert (statuses, found.verdict) == ({"arc": "winner", "lfu": "failing", "random": "trailed"}, "better")


@pytest.mark.parametrize("failure", FAILURES)
@pytest.mark.parametrize("chance", [0, 0.3, 1])
async def test_failures_that_come_under_every_arm_put_nobody_out(failure, chance):
    random = np.random.default_rng(0)
    assert (await screened(failure, lambda _: random.random() < chance, blocks=40)).winner == "lfu"


@pytest.mark.parametrize("failure", FAILURES)
async def test_if_every_candidate_fails_the_winner_s_verdict_is_withheld(failure):
    assert (await screened(failure, lambda name: name != "control")).verdict == "withheld"
