"""Starts the longest cases of a phase first, so that it does not end on a few of them."""

import itertools
from collections.abc import Sequence
from typing import TypeVar

import pytest

LONGEST = (
    # On the CPU. A search for a planted bug is long whenever a change has moved the seeds that show it.
    "tests/simulation/test_long_storms.py::test_the_simulation_finds",
    "tests/simulation/test_planted_bugs.py::test_the_checker_finds[promise 2",
    "tests/simulation/test_rebuilds.py::test_the_checker_finds",
    "tests/simulation/test_seeds.py::test_a_seed_is_one_history",
    "tests/simulation/test_crowd.py::test_it_finds_the_storm",
    "tests/calibration/test_targets.py::test_a_case_meets_its_targets[power/",
    "tests/calibration/test_targets.py::test_carry_over_in_the_fleets",
    "tests/calibration/test_targets.py::test_a_small_gain",
    "tests/analysis/test_power.py::test_a_plan_has_at_most",
    "tests/halting/test_slow_harm.py::test_harm_that_heals_slowly_is_halted_among",
    "tests/halting/test_culprit.py::test_only_the_culprit",
    "tests/halting/test_near_a_limit.py::test_errors_that_hover",
    "tests/simulation/test_long_storms.py",
    "tests/simulation/test_pauses.py::test_the_checker_finds",
    "tests/simulation/test_races.py::test_the_checker_finds",
    "tests/simulation/test_planted_bugs.py::test_the_checker_finds[",
    # On the wall clock.
    "tests/agent/kubernetes/test_example.py",
    "tests/scenarios/test_promise_check.py",
    "tests/agent/series/test_central_example.py",
    "tests/backup/test_s3.py::test_a_backup_needs_nothing",
    "tests/backup/test_s3.py::test_a_restore_s_retention",
    "tests/deploy/test_changes.py::test_two_dead_servers",
    "tests/deploy/test_changes.py::test_running_servers_with_every_copy",
    "tests/reports/test_expired.py::test_raw_measurements_expire",
    "tests/contracts/targets/test_targets.py::test_a_healthy_fleet",
    "tests/contracts/targets/test_manual.py",
    "tests/agent/test_example.py",
    "tests/scenarios/test_scenarios.py",
    "tests/halting/test_a_hundred_experiments.py",
    "tests/relay/test_example.py",
    "tests/reports/test_full_disk.py::test_a_first_retention",
    "tests/agent/test_crashes.py::test_the_manual_s_first_recipe",
    "tests/agent/series/test_second_names.py",
    "tests/fleet/test_demo.py",
    "tests/server/test_split_live.py::test_every_command",
)
"""Those that take about a minute or more, in the order of their start. `make pytest` prints the slowest."""

T = TypeVar("T")


def dealt(longest: Sequence[T], others: Sequence[T], workers: int) -> list[T]:
    """Each worker begins with one slice of the result, and others steal only from the end of it."""
    ordered: list[T] = []
    rest, count = iter(others), len(longest) + len(others)
    for worker in range(workers):
        size, first = (count - len(ordered)) // (workers - worker), longest[worker::workers]
        ordered += [*first, *itertools.islice(rest, max(0, size - len(first)))]
    return [*ordered, *rest]


def _place(item: pytest.Item) -> int:
    return next(place for place, name in enumerate(LONGEST) if item.nodeid.startswith(name))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    longest = sorted((item for item in items if item.nodeid.startswith(LONGEST)), key=_place)
    others = [item for item in items if not item.nodeid.startswith(LONGEST)]
    items[:] = dealt(longest, others, getattr(config, "workerinput", {}).get("workercount", 1))
