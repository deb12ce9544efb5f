"""Nobody wins by pausing treatment's bad hours."""

import pytest
from msgspec.structs import replace

from switchback.analysis.results import results
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import experiment, seals
from verification.calibration import estimator
from verification.calibration.suites.pauses import CASES

PLAN = replace(experiment(1, 100, hold_us=0), settles_within_us=0)


def judged(arm, count, blocks):
    """Each pause begins in the middle of a block of that arm."""
    sealed = list(seals(PLAN))
    plans = [seal.plan for seal in sealed if seal.plan.arm == arm][: count * 10 : 10]
    spans = ((each.start_us + PLAN.block_us // 2, each.end_us + blocks * PLAN.block_us) for each in plans)
    pauses = tuple(Pause(id=str(a), from_us=a, until_us=b, by="ann", reason="paged") for a, b in spans)
    return results(
        estimator.panel_of(sealed), replace(ExperimentRecord.begin(PLAN), horizon=PLAN.blocks, pauses=pauses)
    )


@pytest.mark.parametrize(
    ("arm", "count", "blocks", "verdict"),
    [
        (1, 0, 1, "better"),
        (1, 3, 9, "better"),
        (1, 4, 0, "undecided"),
        (0, 4, 2, "better"),
        (0, 4, 9, "undecided"),
    ],
)
def test_a_few_pauses_are_named_and_more_hold_the_verdict_up(arm, count, blocks, verdict):
    found = judged(arm, count, blocks)
    assert found.verdict == verdict
    assert (
        ("paused" in found.headline) == ('by ann, with the reason "paged"' in str(found.notes)) == bool(count)
    )


@pytest.mark.parametrize("kind", ["fishing-3", "fishing-34", "daily-harm"])
def test_pausing_the_worst_hours_ships_nothing(kind):
    (case,) = (each for each in CASES if each.name == f"pauses/{kind}/14d-settles")
    assert case.figures(range(10))[0].outcome == "pass"


@pytest.mark.parametrize(("share", "verdict"), [(0.2, "better"), (0.6, "undecided"), (1, "undecided")])
def test_nothing_ships_if_one_cluster_was_paused_for_most_of_the_run(share, verdict):
    plan = replace(experiment(4, 100, hold_us=0), settles_within_us=0)
    cluster, until_us = max(plan.weights), plan.start_of(round(share * plan.blocks))
    pause = Pause(id="a", from_us=plan.start_us, until_us=until_us, clusters=(cluster,))
    record = replace(ExperimentRecord.begin(plan), horizon=plan.blocks, pauses=(pause,))
    found = results(estimator.panel_of(list(seals(plan))), record)
    assert found.verdict == verdict and (cluster in found.headline) == (verdict != "better")
