"""One function decides a verdict, by one table."""

import dataclasses
import re
from itertools import combinations
from pathlib import Path
from typing import get_args

import pytest
from msgspec.structs import replace

from switchback import analysis
from switchback.analysis.report import SHIPPABLE, Verdict
from switchback.analysis.verdicts.checklist import (
    EFFECTS,
    OF_THE_METRIC,
    OF_THE_RUN,
    PASSED,
    Case,
    Finding,
    could_not_see,
    decide,
    ruled,
)
from switchback.analysis.verdicts.decision import case_of
from tests.analysis.worlds import World, experiment

GAIN = case_of(World(effect=-5).table(experiment(1, 30)))
ALL_PASSED = dict.fromkeys(OF_THE_RUN, PASSED)


def decided(earned="better", **findings):
    return decide(Case(GAIN.numbers, replace(GAIN.earned, verdict=earned), ALL_PASSED | findings))


def objecting(objection):
    return Finding(objection=objection, cause=f"it {objection}", reasons=(f"It {objection}.",))


def test_a_gain_that_passes_every_check_ships():
    assert decided().headline.startswith("Ship it.") and not decided().unseen


@pytest.mark.parametrize("name", OF_THE_RUN)
def test_nothing_ships_if_a_check_of_the_run_was_skipped(name):
    found = decide(dataclasses.replace(GAIN, findings={k: v for k, v in ALL_PASSED.items() if k != name}))
    assert found.verdict == "withheld" and found.headline.endswith(f"did not run: {name}.")


@pytest.mark.parametrize("name", OF_THE_METRIC)
def test_nothing_ships_if_a_check_of_the_primary_metric_was_skipped(name):
    (row,) = GAIN.numbers.metrics
    row = replace(row, checks=tuple(check for check in row.checks if check.name != name))
    found = decide(dataclasses.replace(GAIN, findings=ALL_PASSED).with_numbers(metrics=(row,)))
    assert found.verdict == "withheld" and found.headline.endswith(f"did not run: {name}.")


def test_a_check_that_is_not_listed_is_not_dropped_in_silence():
    with pytest.raises(AssertionError):
        GAIN.checked(unlisted=objecting("bars"))


@pytest.mark.parametrize("name", OF_THE_RUN)
@pytest.mark.parametrize("earned", SHIPPABLE)
def test_what_any_check_could_not_see_is_in_the_first_line_and_withholds_nothing(name, earned):
    found = decided(earned, **{name: could_not_see("ghosts")})
    assert (found.verdict, found.unseen) == (earned, ("ghosts",))
    assert found.headline.endswith("This run cannot rule out ghosts.")


@pytest.mark.parametrize("earned", get_args(Verdict))
def test_no_objection_helps_treatment_and_their_order_changes_no_verdict(earned):
    for one, other in combinations(EFFECTS, 2):
        first = decided(earned, units=objecting(one), edits=objecting(other))
        second = decided(earned, units=objecting(other), edits=objecting(one))
        assert first.verdict == second.verdict not in SHIPPABLE
        assert {f"It {one}.", f"It {other}."} <= set(first.reasons)


@pytest.mark.parametrize("objection", sorted(EFFECTS.keys() - {"withheld", "worse", "harmful"}))
def test_no_doubt_clears_harm(objection):
    assert ruled("harmful", [objection]) == "harmful"


def test_only_the_checklist_gives_results_a_first_line():
    files = Path(analysis.__file__).parent.rglob("*.py")
    writers = {path.name for path in files if re.search(r"replace\([^)]*\bheadline=", path.read_text())}
    assert writers == {"checklist.py"}
