"""Drawn fleets, with the harm watch on. An observation covers the span since its source's last.

1. However seldom a healthy source is read, nothing is suspended or urgent, and every whole interval counts.
2. A hang, or a fleet that is never read, is suspended within two intervals and a minute.
3. A delay changes a seal only by naming something.
4. A death may lie anywhere up to the next reading.
"""

import asyncio
import math
from dataclasses import replace
from random import Random

import pytest

from switchback.analysis.inputs.absences import Absences, absences_of
from tests.contracts.sources.drivers import DRIVERS
from tests.contracts.sources.ledgers import ARMS, METRICS, TREATED, history_of
from tests.contracts.sources.story import BLOCK_S, Process, Story
from tests.contracts.sources.watched import Watched
from verification.simulation.loop import simulate

INTERVALS_S = 60, 50, 15, 30, 5, 1
BLOCKS = TREATED[1] + 1
TREATED_S = TREATED[0] * BLOCK_S
ONLY_ERRORS = METRICS[: METRICS.index("queue")]


@pytest.fixture
def watch(kind, monkeypatch, tmp_path):
    def run(story):
        async def main():
            servers = Watched(story, patches, tmp_path, history_of(ONLY_ERRORS))
            await asyncio.gather(DRIVERS[kind].read(story, servers, patches), servers.watch())
            return servers

        with monkeypatch.context() as patches:
            return simulate(main())

    return run


def drawn(seed, blocks=BLOCKS):
    """One or two processes of very different sizes, which may be in step. A store has its default wait."""
    chance, every_s = Random(seed), INTERVALS_S[seed % len(INTERVALS_S)]
    processes = []
    for number in range(1 + seed % 2 * (every_s > 1)):
        its_every_s = chance.choice([every_s, chance.randint(5, every_s)]) if number else every_s
        route_s = chance.uniform(0, blocks * BLOCK_S)
        processes.append(
            Process(
                f"p{chance.randrange(100)}-{number}",
                from_s=-1000 - round(chance.uniform(0, every_s), 2),
                pace=20 / 10**number,
                arms=ARMS,
                every_s=its_every_s,
                has_route=((chance.choice([-900, route_s - 100]), route_s),),
            )
        )
    return Story(tuple(processes), blocks, wait_s=120)


def counted(seal):
    return seal.counts["included"]


@pytest.mark.parametrize("seed", range(len(INTERVALS_S)))
def test_a_healthy_fleet_is_never_suspended_however_seldom_it_is_read(watch, seed):
    found = watch(story := drawn(seed))
    assert not found.suspensions, found.suspended_s
    assert not found.concerns
    edges = sum(each.pace * each.every_s for each in story.processes)
    for seal in found.seals[1 : story.blocks]:
        assert abs(counted(seal) - story.requests(seal.plan.block)) <= 2 * edges + 2
        assert not seal.missing and not (seal.deaths and seal.deaths.count)


@pytest.mark.parametrize("seed", [0, 2])
def test_a_hang_is_suspended_once_its_readings_are_due(watch, seed):
    story, at_s = drawn(seed), TREATED[1] * BLOCK_S + 20
    hanging = (replace(each, idle=((at_s, math.inf),), has_route=()) for each in story.processes)
    first_s, *_ = watch(replace(story, processes=tuple(hanging))).suspended_s
    assert at_s < first_s < at_s + 2 * story.processes[0].every_s + 75


@pytest.mark.parametrize("fault", ["its processes", "its agent"])
def test_treatment_that_is_never_read_is_suspended_until_it_is(watch, kind, fault):
    back_s = TREATED_S + 400
    story = Story((Process("p", arms=ARMS, outages=((-2000, back_s),) * (fault == "its processes")),), BLOCKS)
    found = watch(replace(story, agent_away=((-100, back_s),) * (fault == "its agent")))
    (one,), (at_s,) = found.suspensions, found.suspended_s
    assert at_s < TREATED_S + 100 and one.unreported and one.stage == "dismissed"


@pytest.mark.parametrize("fault", ["", "its agent"])
@pytest.mark.parametrize("kind", ["scraped"])
def test_a_standby_cluster_is_not_suspended_while_its_empty_list_is_read(watch, fault):
    story = Story((Process("p", arms=ARMS, from_s=TREATED_S + 400),), BLOCKS)
    found = watch(replace(story, agent_away=((-100, TREATED_S + 400),) * bool(fault)))
    assert len(found.suspensions) == bool(fault)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("kind", ["central"])
def test_a_late_store_gives_the_same_seals(watch, seed):
    """A process starts while remote write is cut."""
    chance, every_s = Random(seed), Random(seed).choice([5, 10, 15])
    cut_s = chance.uniform(BLOCK_S - 100, BLOCK_S + 100)
    cut = cut_s, cut_s + chance.choice([20, 35, 70, 200, 400])
    old = Process("old", arms=ARMS, every_s=every_s)
    new = Process("new", round(cut_s + chance.uniform(0, 30), 2), arms=ARMS, every_s=every_s)
    story = Story((old, new), 3, new_series_s=15)
    late = replace(story, processes=tuple(replace(each, late=(cut,)) for each in story.processes))
    for timely, seal in zip(watch(story).seals[:3], watch(late).seals[:3], strict=True):
        assert counted(seal) == counted(timely) and len(seal.missing) <= len(timely.missing)


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_a_crash_just_after_a_flip_may_be_the_new_blocks(watch, seed):
    steady = drawn(seed).processes[0]
    at_s = 2 * BLOCK_S + 0.5
    crashing = replace(steady, address="q", to_s=at_s, ends="crash")
    story = Story((steady, crashing, replace(steady, address="q", from_s=at_s + 0.25)), 3, wait_s=120)
    before, after = (Absences(*absences_of(seal, counted(seal))) for seal in watch(story).seals[1:3])
    assert before.fell_silent_near_end + after.fell_silent == 1
