"""What a verdict, a screen, the harm watch and a plan make of quiet times."""

import dataclasses
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.candidates.readings import Readings
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.plans.planning import Question, plan
from switchback.analysis.results import results
from switchback.errors import InputError
from switchback.schedule import candidates
from switchback.schedule.durations import format_duration
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.wording import verdicts
from tests.analysis import worlds
from tests.analysis.worlds import HOUR_US
from verification.calibration import changes, latency, layout, seals
from verification.calibration.suites.launch import Setting

WEEKENDS = ((0, 20), (122, 188), (290, 336))


def sealed(change, seed=0):
    """A fortnight that begins and ends in a quiet weekend."""
    random = np.random.default_rng(seed)
    experiment = replace(layout.experiment(4, (60, 30), 14, seed, ("latency_ms",)), quiet_blocks=WEEKENDS)
    run = Setting(change, 4, (60, 30), noise="usual").draw(random, experiment)
    histograms = np.zeros((*run.arms.shape, len(latency.KEYS)), np.int64)
    return dataclasses.replace(run, histograms=histograms)


def judged(run, blocks=336):
    panel = Panel.of(each for each in seals.seals(run) if each.plan.block < blocks)
    return results(panel, replace(ExperimentRecord.begin(run.experiment), horizon=336))


def test_a_gain_ships_whatever_happens_in_quiet_times_and_says_what_it_did_not_see():
    run = sealed(partial(changes.plain, -0.1))
    is_quiet = np.array([run.experiment.is_quiet(block) for block in range(336)])
    sums = {"latency_ms": run.sums["latency_ms"] * (1 + 30 * is_quiet[:, None])}
    sale = dataclasses.replace(run, sums=sums, missing=np.maximum(run.missing, 0.5 * is_quiet))
    calm, found = judged(run), judged(sale)
    assert found.verdict == "better" and found.metrics == calm.metrics
    stay = format_duration(HOUR_US * max(map(len, run.arms[0].tobytes().split(b"\0"))))
    assert (
        f"quiet times, when treatment never ran; or harm, such as a leak, that takes over {stay} "
        in found.headline
    )
    assert (
        verdicts.evidence(found)
        == "From 102 of 168 pairs of blocks (66 more were quiet), at the planned end."
    )
    assert [each[:2] for each in verdicts.left_out(found)] == list(WEEKENDS)


@pytest.mark.parametrize("leak", [changes.sudden_leak, changes.steady_leak])
def test_a_leak_that_each_weekend_resets_does_not_ship(leak):
    assert judged(sealed(leak)).verdict in ("undecided", "worse")


@pytest.mark.parametrize("blocks", [8, 24, 150, 192])
def test_no_early_look_takes_a_quiet_time_for_a_fault(blocks):
    found = judged(sealed(partial(changes.plain, -0.1)), blocks)
    assert found.verdict == "undecided" and found.headline.startswith("Keep it running.")
    assert not [check for check in found.metrics[0].checks if check.status == "failed"]


def screening():
    arms = {"x": {"policy": "x"}, "y": {"policy": "y"}}
    return candidates.opened(worlds.experiment(pairs=100, candidates=arms, quiet_blocks=((0, 64),)))


def test_a_quiet_block_is_no_sample_of_control_in_a_screen():
    experiment = screening()
    readings = Readings(experiment, sorted(experiment.weights))
    for seal in worlds.seals(experiment, range(66)):
        readings.add(ExperimentRecord.begin(experiment), seal, {"latency_ms": (10, 200.0)}, {})
    assert np.flatnonzero(readings.cells["latency_ms"][1].any(axis=0)).tolist() == [64, 65]


def test_the_harm_watch_does_not_blame_a_candidate_for_mondays():
    experiment = screening()
    recent = RecentBlocks(ExperimentRecord.begin(experiment).versions[0])
    for cluster in experiment.weights:
        for block, arm in enumerate(experiment.assignment()(cluster, 0, 100)):
            recent.add(cluster, block, arm, {"latency_ms": (1000, 1000 * (5 if block < 64 else 15))}, 1000)
    assert recent.harmful_candidates(100 * HOUR_US) == []


def test_a_plan_allows_for_them():
    counts = np.full((4, 14 * 48), 1000.0)
    sums = counts * np.random.default_rng(0).normal(20, 1, counts.shape)

    def planned(*quiet):
        question = Question(HOUR_US, HOUR_US // 2, duration_us=336 * HOUR_US, quiet=quiet)
        return plan(counts, sums, HOUR_US // 2, question)

    usual, weekends = planned(), planned("Sat-Sun UTC")
    assert weekends.quiet_us == 100 * HOUR_US and 1.1 < weekends.detectable / usual.detectable < 2
    with pytest.raises(InputError, match="two unbroken holds"):
        planned("17:00-09:00 UTC")
