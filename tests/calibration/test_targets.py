"""The calibration's own cases, on few seeds. A share may miss its target by what so few seeds explain."""

import dataclasses
import math
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from switchback.schedule.assignment import DEFAULT_HOLD_US
from verification.calibration import changes
from verification.calibration.harness import Case, Mapper
from verification.calibration.library import Library
from verification.calibration.suites import (
    caches,
    coverage,
    labels,
    launch,
    looks,
    loss,
    neighbours,
    peak,
    pool,
    power,
    relative,
    statistics,
    unseen,
)

STANDARD_ERRORS = 2.5

QUICK = [
    *((coverage.case("latency_ms", clusters, (20, 5), 2), 200) for clusters in (1, 4)),
    (coverage.case("latency_ms", 40, (20, 5), 1), 60),
    *((coverage.case("hit", clusters, (60, 30), 14), 200) for clusters in (1, 4)),
    (coverage.case("hit", 40, (60, 30), 4), 150),
    (coverage.case("error", 4, (60, 30), 1), 300),
    (coverage.case("latency_ms", 4, (60, 30), 2, sealed=True), 100),
    *((looks.case(("hit",), clusters, (60, 30), 2, declared=True), 100) for clusters in (1, 4, 40)),
    (power.case(4, (60, 30), 0.25, settles_within_us=0, coin="matched"), 15),
    (power.case(4, (60, 30), 1), 12),
    *(
        (launch.misleading(name, clusters=4, days=7), 40)
        for name in ("shared-database", "autoscaler-3%", "costly-flip")
    ),
    (launch.misleading("hourly-job", clusters=4, lengths=(60, 30)), 40),
    (launch.misleading("slight-shared-autoscaler", clusters=4, lengths=(60, 30), days=7), 40),
    (launch.leak("steady", clusters=4), 40),
    *((neighbours.case("nothing", neighbours.Company(n, n, 0)), seeds) for n, seeds in ((1, 40), (10, 20))),
    (peak.case(40), 40),
    *((case, 100) for case in labels.CASES if case.name == "labels/error/1c-60/30-2d"),
    *((statistics.nothing(world, declared=True), 30) for world in ("ratio-with-a-scan", "ratio-of-batches")),
    (statistics.nothing("p90-cluster-removed"), 20),
    (statistics.few_checkouts(500, declared=True), 40),
    *((loss.case(clusters, 0.05, 1.0), 40) for clusters in (1, 4, 40)),
    *((loss.case(clusters, 0.01, 1.0), 100) for clusters in (1, 4)),
    *((relative.case(statistic, 10, 4), 60) for statistic in ("errors", "added-delay", "ratio")),
    *((unseen.case(name, 4), 10) for name in ("one-crash-amid-churn", "wedged-among-dips")),
    *((unseen.case(name, 4), 15) for name in ("deploys-that-kill", "sampling")),
    (pool.case((20, 5), 60, days=4), 40),
]


def assert_on_target(case: Case, seeds: int, mapper: Mapper = map) -> None:
    runs = seeds * (power.RUNS_A_PLAN if case.name.startswith("power/") else 1)

    def slack(bound: float) -> float:
        return STANDARD_ERRORS * math.sqrt(bound * (1 - bound) / runs)

    targets = [figure for figure in case.figures(range(seeds), mapper) if figure.outcome != "info"]
    assert targets
    for figure in targets:
        assert figure.least is None or figure.value >= figure.least - slack(figure.least), figure
        assert figure.most is None or figure.value <= figure.most + slack(figure.most), figure


@pytest.mark.parametrize(("case", "seeds"), QUICK, ids=[case.name for case, _ in QUICK])
def test_a_case_meets_its_targets(case: Case, seeds: int) -> None:
    """One plan takes up to half a minute, so their seeds are shared out."""
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as processes:
        assert_on_target(case, seeds, processes.map if case.name.startswith("power/") else map)


def test_a_small_gain_is_found_as_often_as_the_manual_says() -> None:
    gain = launch.Setting(partial(changes.plain, -0.02))
    assert_on_target(launch.sound("2%-gain", gain, least=0.82, hours=24 * launch.DAYS), 120)


def test_a_short_run_under_settles_within_need_not_allow_for_rare_harm() -> None:
    declared = partial(
        launch.Setting, clusters=4, lengths=(60, 30), days=5, settles_within_us=DEFAULT_HOLD_US
    )
    assert_on_target(launch.sound("5%-gain", declared(partial(changes.plain, -0.05)), 0.76, hours=120), 100)
    assert_on_target(launch.misleading("taken-back-at-the-last", **declared.keywords), 40)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A verdict waits until rare harm could come.")
def test_a_gain_of_three_percent_is_found_by_the_fourth_day() -> None:
    case = launch.soon("3%-gain", launch.Setting(partial(changes.plain, -0.03)), 4, 24)
    assert case.figures(range(8))[0].value <= 4


def test_an_undecided_runs_interval_allows_for_blocks_that_treatment_silenced() -> None:
    figures = {figure.name: figure.value for figure in loss.case(1, 0.05, 1.0).figures(range(40))}
    assert figures["no launch interval, or near the truth"] >= 0.9 - STANDARD_ERRORS * math.sqrt(0.09 / 40)


def test_carry_over_in_the_fleets_own_caches_does_not_mislead(tmp_path: Path) -> None:
    """So small a fleet can show carry-over only when it is quiet."""
    small = Library(("D",), ((20, 5),), clusters=4, days=0.5, parts=1, compiled=False, folder=tmp_path)
    case = caches.case("D", (20, 5), noise=0.25, source=small)
    assert_on_target(dataclasses.replace(case, binding=True), 100)
