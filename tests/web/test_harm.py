"""Harm that a suspension keeps out of the numbers is still the first thing that anyone sees."""

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from switchback.analysis.report import MetricResult
from switchback.analysis.verdicts.amounts import from_to
from switchback.ledger.seal import Missing
from switchback.schedule.changes import halt
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip
from switchback.schedule.views import Summary
from switchback.web import render
from switchback.web.overview import Cell
from switchback.wire.stamp import Arm
from switchback.wording import concerns, verdicts
from switchback.wording.states import tell
from tests.analysis.worlds import experiment, seals, summary
from tests.halting.test_verdicts import suspended
from tests.web.test_report import story_of
from tests.web.worlds import HISTORY, LAPTOP, PHONE, PLAN, SEALS, opened, view_of

FIRST, NOW = 6, 9
SUSPENSION = Suspension(
    trip=Trip(metric="error", rule="twice_as_bad"),
    from_us=PLAN.start_of(FIRST),
    worst_cluster=min(PLAN.weights),
    treated_us=PLAN.start_of(FIRST) - 1,
    harmed_us=PLAN.start_of(FIRST) - 1,
    suspect=False,
)
SUSPENDED = replace(HISTORY, horizon=PLAN.blocks, suspensions=(SUSPENSION,))
HALTED = halt(SUSPENDED, PLAN.start_of(NOW) + 1, "admin")
SEALED = [suspended(seal) if seal.plan.block >= FIRST else seal for seal in SEALS if seal.plan.block < NOW]


def cells_in(view, cell):
    letters = (
        (row, block, ord(each)) for row, its in enumerate(view.grid.rows) for block, each in enumerate(its)
    )
    return {
        (view.grid.clusters[row], block) for row, block, code in letters if (code - ord("a")) // 2 == cell
    }


@pytest.mark.parametrize(("record", "block"), [(SUSPENDED, NOW), (HALTED, NOW), (HALTED, PLAN.blocks)])
def test_the_grid_marks_each_block_whose_treatment_was_suspended(record, block):
    treated = (seal for seal in SEALS if seal.plan.arm == Arm.TREATMENT and FIRST <= seal.plan.block <= NOW)
    marked = cells_in(view_of(SEALED, record, block), Cell.SUSPENDED)
    assert marked == {(seal.cluster, seal.plan.block) for seal in treated}


def test_a_missing_node_hides_no_suspension():
    sealed = [
        replace(seal, missing=(Missing("a" * 32, "app-1", seal.plan.start_us, seal.plan.end_us, "silent"),))
        for seal in SEALED
    ]
    marked, otherwise = (cells_in(view_of(each, SUSPENDED, NOW), Cell.SUSPENDED) for each in (sealed, SEALED))
    assert marked == otherwise
    assert {tell(story_of(s)).label for s in sealed if (s.cluster, s.plan.block) in marked} == {"Suspended"}


def test_a_suspended_block_s_story_agrees_with_its_cell():
    labels = {(seal.plan.arm, tell(story_of(seal)).label) for seal in SEALED if seal.plan.block >= FIRST}
    assert labels == {(Arm.CONTROL, "Sealed"), (Arm.TREATMENT, "Suspended")}


def test_the_block_of_a_halt_has_one_label():
    cluster, block = max(cells_in(view_of(SEALED, HALTED), Cell.SUSPENDED), key=lambda cell: cell[1])
    (seal,) = (each for each in SEALS if (each.cluster, each.plan.block) == (cluster, block))
    assert tell(replace(story_of(suspended(seal)), after_halt=block == NOW)).label == "Suspended"


@pytest.mark.parametrize("size", [LAPTOP, PHONE], ids=["laptop", "phone"])
def test_after_a_halt_in_a_suspension_the_first_screen_shows_the_harm(page, tmp_path, size):
    opened(page, view := view_of(SEALED, HALTED), tmp_path, size)
    expect(page.locator("#verdict strong")).to_have_text("Do not ship.")
    expect(page.locator("#verdict strong")).to_have_css("color", "rgb(192, 42, 42)")
    expect(page.locator("#verdict")).to_contain_text("error was at least twice as bad under treatment")
    expect(page.locator("#verdict")).to_be_in_viewport(ratio=1)
    expect(page.locator(".legend")).to_contain_text("suspended or paused (8)")
    assert not any(step.startswith(("Run", "If the estimate")) for step in view.results.next_steps)


def test_suspended_pairs_are_not_counted_as_evidence():
    results = view_of(SEALED, HALTED).results
    assert verdicts.evidence(results).startswith("From 3 pairs of blocks. It did not stop at its planned end")
    assert verdicts.omissions(results) == "This leaves out 1 pair in which treatment was suspended or paused."


def test_the_page_and_status_both_say_to_halt_a_suspended_run_that_is_worse():
    record = replace(SUSPENDED, suspensions=(replace(SUSPENSION, from_us=PLAN.start_of(30)),))
    view = view_of(seals(PLAN, range(30), 1.7), record, 30)
    results, summary = view.results, Summary.of(record, PLAN.start_of(30))
    concern = concerns.of_verdict(summary, view.standing.phase, results.verdict, results.headline)
    assert (view.standing.phase, concern.command) == ("suspended", "switchback halt eviction")
    assert results.headline in concern.text and concern.command in render.report(view)


def test_a_harmed_error_rate_reads_as_two_percentages():
    plan = experiment(metrics={"latency_ms": Metric("lower"), "error": Metric("lower")})
    random = np.random.default_rng(1)

    def with_errors(seal):
        errors = random.random((SLICES, 50)) < (0.4 if seal.plan.arm else 0.01)
        return replace(seal, metrics=seal.metrics | {"error": summary(errors.astype(float))})

    results = view_of([with_errors(seal) for seal in seals(plan)], ExperimentRecord.begin(plan)).results
    assert results.verdict == "harmful" and "(from 0.98% to 39%)" in results.headline
    assert [row.is_share for row in results.metrics] == [False, True]


@pytest.mark.parametrize(
    ("fields", "text"),
    [
        ({"control": 0.008, "effect": 0.384, "is_share": True}, "from 0.8% to 39%"),
        ({"control": -1e-9, "effect": 1, "is_share": True}, "from 0% to 100%"),
        ({"control": 0.99951, "effect": 0.00002, "is_share": True}, "from 99.951% to 99.953%"),
        ({"control": 4.4, "effect": 85.6, "unit": "ms"}, "from 4.4 ms to 90 ms"),
        ({"control": 0, "effect": 0}, "from 0 to 0"),
    ],
)
def test_a_change_with_no_percent_gives_both_values(fields, text):
    assert from_to(MetricResult(metric="m", statistic="mean", better="lower", **fields)) == text
