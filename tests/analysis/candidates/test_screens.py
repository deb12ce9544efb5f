"""From seals to steps, a winner and its verdict."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.results import results
from switchback.errors import InputError
from switchback.schedule import changes
from switchback.schedule.experiment import Metric
from switchback.schedule.screen import Step
from switchback.schedule.suspensions import Suspension, Trip
from switchback.server.results.fleet import exclusions
from switchback.server.results.screens import audited
from switchback.server.scans.export_seals import sealed_table
from tests.analysis.candidates.screens import GAINS, Screened, plan
from verification.calibration.suites.candidates import CASES


def statuses(found):
    return {row.name: row.status for row in found.ranking.candidates}


async def test_the_best_wins_and_only_fresh_blocks_give_its_verdict():
    screen = await Screened().start()
    found = await screen.run(6)
    assert (found.winner, found.verdict, found.effect) == (None, "undecided", None)
    assert found.headline == "Keep it running. The screen has 3 of 3 candidates left."
    screen.replace_server()
    found = await screen.run(54)
    assert (found.winner, found.verdict) == ("lfu", "better")
    assert found.headline.startswith("Ship it") and "lfu" in found.headline
    assert list(statuses(found).items()) == [("lfu", "winner"), ("arc", "trailed"), ("random", "trailed")]
    for row in found.ranking.candidates:
        assert row.low < row.effect < row.high and row.relative.effect == pytest.approx(
            -GAINS[row.name], abs=0.02
        )
    last = screen.record.versions[-1]
    assert found.seals.first_block == last.first_block > found.ranking.blocks
    assert last.experiment.start_of(last.first_block) > last.created_us
    audit = await audited(screen.reader, screen.record)
    assert (audit.steps, audit.problems) == (last.number - 1, ())
    exported = sealed_table(screen.owners["a"].seals, {}, (), screen.record)["arm"].to_pylist()
    assert (set(exported[:4]), set(exported[last.first_block :])) == (set(GAINS), {"control", "lfu"})


async def test_a_late_cluster_delays_a_step_and_does_not_change_it():
    prompt, late = await Screened().start(), await Screened().start()
    await prompt.run(14)
    found = await late.run(13, stalled="d")
    assert (found.ranking.blocks, len(late.record.versions)) == (0, 1)
    await late.run(1)
    ours, theirs = (each.record.experiment.screen.steps[1] for each in (late, prompt))
    assert ours.first_block > theirs.first_block and replace(ours, first_block=theirs.first_block) == theirs


async def test_an_audit_finds_a_step_that_the_rule_did_not_give():
    screen = await Screened().start()
    await screen.run(8)
    first = replace(screen.record, versions=screen.record.versions[:1])
    step = Step(running=("arc",), judged_blocks=8, dropped={"lfu": "trailed", "random": "trailed"})
    for forged in step, replace(step, judged_blocks=0, dropped=dict.fromkeys(step.dropped, "harmful")):
        ((_, problem),) = (
            await audited(screen.reader, changes.take_step(first, 1, forged, screen.world.now_us))
        ).problems
        assert "version 2 goes on with arc, where the rule gives" in problem


async def test_a_candidate_that_gains_by_harming_a_guardrail_does_not_win():
    screen = Screened(lambda name, _: {"ms": 10 * (1 - GAINS[name]), "cost": 1 + 0.3 * (name == "lfu")})
    await screen.start(metrics={"ms": Metric("lower"), "cost": Metric("lower")})
    assert statuses(await screen.run(16)) == {"arc": "winner", "random": "trailed", "lfu": "guardrail"}


async def test_a_candidate_that_cannot_be_applied_does_not_win():
    screen = await Screened(lambda name, _: None if name == "lfu" else {"ms": 10 * (1 - GAINS[name])}).start()
    assert statuses(await screen.run(20)) == {"arc": "winner", "random": "trailed", "lfu": "unmeasured"}
    (concern,) = exclusions([screen.owners["a"].seals[:4]], [screen.record])
    assert concern.text.startswith("a lost lfu block")


async def test_an_outage_does_not_use_up_the_screens_time():
    screen = Screened(lambda *_: None if 2 < screen.block <= 18 else {"ms": 10})
    await screen.start(weights={"a": 1.0, "b": 1.0})
    assert (await screen.run(28)).winner is None
    assert (await screen.run(16)).winner
    assert not (await audited(screen.reader, screen.record)).problems


async def test_one_lost_block_does_not_cost_the_leader_its_win():
    def serve(name, _):
        return None if name == "lfu" and 16 < screen.block <= 20 else {"ms": 10 * (1 - GAINS[name])}

    screen = await Screened(serve).start(weights={"a": 1.0}, keep=("arc", "random"))
    assert (await screen.run(24)).winner == "lfu"


async def test_with_no_measurements_nobody_wins():
    found = await (await Screened(lambda *_: None).start(blocks=24)).run(24)
    assert (found.winner, found.verdict) == (None, "undecided") and found.headline.startswith("Do not ship")


@pytest.mark.parametrize(("keep", "winner"), [((), "lfu"), (("arc",), "arc"), (("random",), "lfu")])
async def test_a_kept_candidate_is_judged_once_it_is_warm(keep, winner):
    screen = Screened(lambda name, stay: {"ms": 10 * (1 - GAINS[name] - 0.3 * (name == "arc" and stay > 2))})
    await screen.start(keep=keep, blocks=80, settles_within_us=4 * plan().block_us)
    found = await screen.run(40)
    assert found.winner == winner
    assert found.ranking.candidates[0].basis == ("long_stays" if keep else "short_blocks")
    assert not (await audited(screen.reader, screen.record)).problems


@pytest.mark.parametrize(
    "changes",
    [
        {"weights": {"a": 1.0}},
        {"primary": "ms.p90", "metrics": {"ms": Metric("lower", (0.9,))}},
        {"primary": "speed", "metrics": {"speed": Metric("higher", ratio=("bytes", "ms"))}},
    ],
)
async def test_one_cluster_a_quantile_and_a_ratio_can_be_screened(changes):
    screen = await Screened(lambda name, _: {"ms": 10 * (1 - GAINS[name]), "bytes": 7}).start(**changes)
    assert (await screen.run(20)).winner == "lfu"


async def test_a_harmful_candidate_is_withdrawn_and_dropped_and_the_winner_still_ships():
    screen = await Screened().start()
    await screen.run(2)
    times = dict.fromkeys(("from_us", "treated_us", "harmed_us"), screen.world.now_us)
    trip = Trip(metric="ms", rule="twice_as_bad")
    proven = Suspension(trip=trip, worst_cluster="a", candidate="lfu", stage="proven", **times)
    edition = screen.catalog.edition("a")
    await screen.catalog.suspend("eviction", (), [proven])
    (grant,) = screen.catalog.grants("a")
    assert screen.catalog.edition("a") != edition and not grant.suspended
    assert [grant.runs[0].names[arm] for arm in grant.runs[0].withdrawn] == ["lfu"]
    found = await screen.run(58)
    assert statuses(found) == {"arc": "winner", "random": "trailed", "lfu": "harmful"}
    assert found.headline.startswith("Ship it")
    assert not (await audited(screen.reader, screen.record)).problems


async def test_an_edit_keeps_the_screen_and_cannot_change_its_rule():
    screen = await Screened().start()
    await screen.run(2)
    for change in (
        {"seed": 2},
        {"keep": ("arc",)},
        {"washout_us": 0},
        {"candidates": {"arc": {"policy": "arc"}}},
    ):
        with pytest.raises(InputError, match="was fixed at `create`"):
            await screen.catalog.edit(plan(**change))
    await screen.catalog.edit(plan(blocks=400))
    assert screen.record.experiment.screen == screen.record.versions[0].experiment.screen
    assert (await screen.run(12)).winner == "lfu"
    assert not (await screen.catalog.edit(plan(blocks=400))).changed
    assert not (await screen.catalog.create(plan(blocks=400))).changed
    before = screen.record.experiment
    await screen.catalog.edit(plan(blocks=200))
    assert screen.record.experiment == replace(before, blocks=200)
    assert not (await audited(screen.reader, screen.record)).problems


async def test_a_screen_that_a_restore_stopped_is_not_given_up():
    screen = await Screened().start()
    await screen.run(4)
    stopped = changes.end_by_restore(screen.record, dict.fromkeys("abcd", 4), screen.world.now_us)
    found = await screen.reader.analyze(stopped, results)
    assert found.next_steps == ("Run `switchback resume eviction`.",)
    assert found.headline.startswith("Do not ship") and not found.running


@pytest.mark.parametrize("name", ["/half-a-point", "/spoiler"])
def test_the_best_of_eight_is_chosen_on_a_noisy_fleet(name):
    (case,) = (each for each in CASES if each.name.endswith(name))
    assert case.figures(range(20))[0].outcome == "pass"


def test_a_plan_leaves_room_for_the_screen(cli, tmp_path):
    sums = np.random.default_rng(1).normal(1000, 20, (4, 200))
    rows = (f"c{row},{block},100,{total}" for (row, block), total in np.ndenumerate(sums))
    (tmp_path / "past.csv").write_text("\n".join(["cluster,block,count,sum", *rows]))

    def planned(*more):
        words = "plan", tmp_path / "past.csv", "--history-block", "30m", "--settles-within", "1m", "--json"
        return json.loads(cli(*words, *more).stdout)

    alone, several = planned("--effect", "1%"), planned("--effect", "1%", "--candidates", "8")
    assert several["screen_us"] == several["duration_us"] - alone["duration_us"] >= 18 * several["block_us"]
    given = planned("--duration", "15d", "--candidates", "8")
    assert given["duration_us"] == 3 * given["screen_us"] == 15 * 86_400_000_000
