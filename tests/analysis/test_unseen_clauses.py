"""The first line of a verdict that ships says what the run could not see."""

import json
import re

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.verdicts.decision import analyze
from switchback.cli.results import show
from switchback.ledger.seal import Deaths
from switchback.schedule.versions import ExperimentRecord
from switchback.server.halting.announcements import Announced
from switchback.server.results.verdicts import judged
from switchback.wording.verdicts import standing
from tests.analysis.test_counts import SHORT, counted, dying
from tests.analysis.test_results import answer
from tests.analysis.test_series_by_cluster import marked_in
from tests.analysis.test_unwatched import with_traffic
from tests.analysis.worlds import World, experiment, seals
from tests.halting.test_suspending import DAY_S, PLAIN, incident, live
from tests.schedule.world import T0

CLAUSE = "This run cannot rule out "


def told(found):
    assert found.verdict == "better" and found.headline.startswith("Ship it.")
    return found.headline.partition(CLAUSE)[2]


def healthy(plan):
    return [*map(counted, seals(plan))]


def test_a_run_with_counted_requests_and_no_deaths_has_no_such_clause():
    found = answer(healthy(SHORT), ExperimentRecord.begin(SHORT))
    assert (told(found), found.unseen) == ("", ())


def test_a_few_hangs_that_nobody_counts_are_within_its_bound():
    sealed, plan = with_traffic(0.02, 0.08, hangs=0.005)
    bound = re.fullmatch(
        r"requests that hung unseen, up to (.+)% of treatment's\.",
        told(answer(sealed, ExperimentRecord.begin(plan))),
    )
    assert 0.5 <= float(bound[1]) < 3


def test_one_more_death_at_the_same_time_as_dozens_of_others_is_within_its_bound():
    plan, random = experiment(1, 30, hold_us=0), np.random.default_rng(0)
    sealed = healthy(plan)
    flips = np.diff([seal.plan.arm for seal in sealed], prepend=0) > 0
    deaths = random.poisson(30, len(sealed)) + flips
    found = answer([*map(dying, sealed, deaths.tolist())], ExperimentRecord.begin(plan))
    most, of = re.fullmatch(
        r"that treatment caused up to (\d+) of the (\d+) deaths under it\.", told(found)
    ).groups()
    assert flips.sum() <= int(most) < 200 and int(of) == deaths @ [seal.plan.arm for seal in sealed]


@pytest.mark.parametrize(("arm", "clause"), [(0, ""), (1, "that treatment caused the one death under it.")])
def test_a_lone_death_is_told_of_under_treatment(arm, clause):
    sealed = healthy(SHORT)
    one = next(seal for seal in sealed[4:] if seal.plan.arm == arm)
    assert (
        told(answer([dying(s) if s is one else s for s in sealed], ExperimentRecord.begin(SHORT))) == clause
    )


def test_a_death_just_before_a_flip_is_counted_as_blocks_has_it_and_told_of():
    sealed = healthy(SHORT)
    at = next(at for at in range(4, 19) if (sealed[at].plan.arm, sealed[at + 1].plan.arm) == (0, 1))
    sealed[at] = dying(sealed[at], 1, sealed[at].plan.end_us - 1000)
    found = answer(sealed, ExperimentRecord.begin(SHORT))
    assert told(found) == "that a flip to treatment caused a death at the very end of a block on control."
    (check,) = (each for each in found.metrics[0].checks if each.name == "deaths")
    assert check.finding.startswith("Nodes that crashed or fell silent: 0 under treatment, 1 under control.")
    assert check.finding.endswith(
        "may have come in the next, which gives 1 under treatment, 0 under control."
    )


@pytest.mark.parametrize("settles_within_us", [0, None])
@pytest.mark.parametrize("coin", ["matched", "staged"])
def test_opposite_arms_hide_harm_through_anything_shared(coin, settles_within_us):
    plan = experiment(4, 168, coin=coin, settles_within_us=settles_within_us).newly_laid_out()
    found = analyze(World(effect=-3).table(plan))
    if coin == "matched" and settles_within_us is None:
        assert found.verdict == "undecided" and "anything shared" in found.headline
    else:
        assert ("clusters share" in told(found)) == (coin == "matched")


def test_blocks_in_which_nobody_watched_for_deaths():
    sealed = [replace(s, deaths=Deaths(0, (), 1)) if s.plan.block < 4 else counted(s) for s in seals(SHORT)]
    assert "some apps would not have reported a death" in told(answer(sealed, ExperimentRecord.begin(SHORT)))


def test_a_file_shows_neither_crashes_nor_hangs():
    assert "crashes or hung requests" in told(
        analyze(World(effect=-10).table(experiment(4, 20)), of_file=True)
    )


@pytest.mark.parametrize(("absent", "inferred"), [(range(1, 59), True), (range(4), False), ((), False)])
def test_a_numerator_that_is_renamed_and_then_renamed_back_is_not_within_its_margin(absent, inferred):
    found = marked_in(absent)
    assert told(found).startswith("crashes that existing metrics do not show")
    assert ("harm to guard, whose series was mostly absent" in told(found)) == inferred
    assert ("within its margin" in found.headline) != inferred
    assert standing(found, found.metrics[1]).label == ("Mostly absent" if inferred else "Within its margin")


@pytest.mark.parametrize(("ends_s", "healed"), [(DAY_S, False), (8000, True)])
def test_lesser_harm_that_outlasts_six_suspended_hours(ends_s, healed):
    plan = experiment(1, 30, hold_us=0, start_us=T0)
    found = live(PLAIN, incident(600, ends_s, 0.05), 22_400).record.suspensions
    assert found and all(one.until_us for one in found)
    record = replace(
        ExperimentRecord.begin(plan), suspensions=tuple(replace(one, suspect=False) for one in found)
    )
    clause = "" if healed else f"lasting damage, since {found[0].why} and that never healed."
    assert told(answer(healthy(plan), record)) == clause


def test_the_command_and_the_webhook_say_it_unasked(capsys):
    found, record = (
        marked_in(range(1, 59)),
        replace(ExperimentRecord.begin(SHORT), webhook="https://example.com"),
    )
    show(found, as_json=False, detail=False)
    assert told(found) in capsys.readouterr().out.splitlines()[0]
    show(found, as_json=True, detail=False)
    assert len(json.loads(capsys.readouterr().out)["unseen"]) == len(found.unseen) > 1
    (event,) = Announced().after_results(record, T0, "", *judged(found)[:2], False).undelivered
    assert event.may_ship and told(found) in event.text
