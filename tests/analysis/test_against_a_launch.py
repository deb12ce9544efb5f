"""The verdict, judged against a launch by brute force. Each world is tried with its trigger and without."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.candidates.readings import Readings
from switchback.analysis.candidates.rule import next_step
from switchback.analysis.checks.blind_spots import uncounted_hangs
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.table import Begun
from switchback.analysis.report import Interval, MetricResult
from switchback.analysis.verdicts.amounts import most_harm
from switchback.schedule.assignment import arms
from switchback.schedule.candidates import opened
from switchback.schedule.experiment import Metric
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord, SetAside
from tests.analysis.worlds import World as SmoothWorld
from tests.analysis.worlds import experiment, keeping
from verification.calibration.oracle import HOUR_US, Run, World

pytestmark = pytest.mark.filterwarnings("error")
MS = {"ms": Metric("lower")}


both_ways = pytest.mark.parametrize("trigger", [False, True], ids=["without", "with"])


class WrongAnswerError(Exception):
    """Only this is expected of an open bug, so that a world which has lost its point fails."""


def expect(is_right, found):
    if not is_right:
        raise WrongAnswerError(getattr(found, "headline", found))


def open_bug(reason):
    failing = pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=WrongAnswerError, reason=reason))
    return pytest.mark.parametrize("trigger", [False, failing], ids=["without", "with"])


def record_of(metrics=MS, clusters="a", pairs=50, **changes):
    """Hourly blocks, half of them washout. Unless told otherwise, the change settles at once."""
    fields = {"primary": next(iter(metrics)), "metrics": metrics, "coin": "staged"}
    plan = experiment(pairs=pairs, **fields | {"weights": dict.fromkeys(clusters, 1.0)} | changes)
    return replace(ExperimentRecord.begin(opened(plan.newly_laid_out())), horizon=plan.blocks)


def steady(serve, rate=1200):
    return World(lambda cluster, hours: rate, serve)


def faster(requests):
    return requests.around(20 * 0.85**requests.treated)


def ships(found):
    return found.headline.startswith("Ship it")


def rises(run, *statistic, **arm):
    """By what share a launch would raise it."""
    control, launched = run.truth(*statistic, **arm)
    return launched / control - 1


def test_the_truth_is_of_every_request_and_the_seals_of_those_that_were_served():
    def serve(requests):
        settled = requests.treated * (requests.stay_hours > 3)
        return {"ms": np.where(requests.minutes < 15, 10.0, 20.0) * (1 + settled)}

    run = Run(
        World(lambda cluster, hours: np.where(hours % 1 < 0.25, 9000, 1000), serve), record_of(pairs=10)
    )
    assert run.truth("ms") == pytest.approx((12.5, 25), rel=0.01) and run.truth("ms", 0.9) == (20, 40)
    seals = [seal.metrics["ms"] for seal in run.seals()]
    assert {each.sum / each.count for each in seals} == {20} and len(seals) == 20
    assert sum(sum(each.slice_counts) for each in seals) == pytest.approx(20 * 3000, rel=0.02)


# An hourly job or a burst reverses the answer.


@both_ways
def test_a_job_in_the_washout_does_not_reverse_a_ratio(trigger):
    def serve(requests):
        in_job = requests.minutes // 3 == 2 if trigger else requests.random.random(len(requests.hours)) < 0.05
        items = np.where(in_job, 100.0, 1)
        return {
            "items": items,
            "ms": requests.around(np.where(in_job, 2, 10) * items * 1.05**requests.treated),
        }

    run = Run(steady(serve, 20_000), record_of({"ms_per_item": Metric("lower", ratio=("ms", "items"))}))
    assert rises(run, "ms_per_item") == pytest.approx(0.05)
    found = run.judged()
    expect(not ships(found) and found.metrics[0].launch.high > 0, found)


@both_ways
def test_a_p99_that_is_harmed_in_the_washout_is_not_cleared(trigger):
    def serve(requests):
        share = 0.125 * (requests.minutes < 12) if trigger else 0.025
        is_slow = requests.treated & (requests.random.random(len(requests.hours)) < share)
        return {"ms": np.where(is_slow, 60, faster(requests))}

    run = Run(steady(serve), record_of({"ms": Metric("lower", (0.99,), margin_percent=5)}))
    assert rises(run, "ms", 0.99) > 1
    expect(not ships(found := run.judged()), found)


@both_ways
def test_harm_in_bursts_counts_for_its_requests(trigger):
    def in_burst(hours):
        return (hours.astype(int) % 7 == 3) if trigger else (hours * 60 % 7 < 1)

    def serve(requests):
        return {"ms": requests.around(20 + requests.treated * np.where(in_burst(requests.hours), 3, -4))}

    run = Run(World(lambda cluster, hours: 200 + 2200 * in_burst(hours), serve), record_of(pairs=168))
    assert rises(run, "ms") > 0.02
    expect(not ships(found := run.judged()), found)


@pytest.mark.parametrize("factor", [1.05, 0.95])
def test_a_burst_of_the_denominator_in_the_washout_does_not_reverse_a_cost(factor):
    """Replicas are paid for by the minute, and most requests come in a burst."""

    def serve(requests):
        served = np.where(requests.minutes // 5 == 1, 40.0, 1.0)
        return {"paid": requests.around(10 * factor**requests.treated), "served": served}

    run = Run(steady(serve), record_of({"cost": Metric("lower", ratio=("paid", "served"))}))
    control, launched = run.truth("cost")
    row = (found := run.judged()).metrics[0]
    assert row.control == pytest.approx(control, rel=0.05) and row.low < launched - control < row.high
    assert found.verdict != ("better" if factor > 1 else "worse")


def test_a_gain_in_the_washouts_mean_does_not_move_a_median():
    def serve(requests):
        is_slow = (requests.minutes < 30) & (requests.random.random(len(requests.hours)) < 0.1)
        return {"ms": requests.around(20 * 1.04**requests.treated) + 200 * is_slow * (not requests.treated)}

    run = Run(steady(serve), record_of({"ms": Metric("lower", (0.5,))}, primary="ms.p50"))
    assert rises(run, "ms", 0.5) > 0.03
    found = run.judged()
    assert not ships(found) and found.effect == pytest.approx(0.8, abs=0.1)


def test_a_job_in_the_washout_holds_up_no_quantile_that_gains_alike():
    def serve(requests):
        return {"ms": faster(requests) * (1 + 4 * (requests.minutes < 5))}

    run = Run(steady(serve), record_of({"ms": Metric("lower", (0.99,), margin_percent=5)}))
    p99 = (found := run.judged()).metrics[1]
    assert ships(found) and p99.low < np.diff(run.truth("ms", 0.99))[0] < p99.high


def test_harm_in_the_middle_of_the_kept_window_predicts_no_noise():
    def serve(requests):
        wander = np.sin(requests.hours * 1.7) + np.sin(requests.hours * 2.9)
        return {"ms": requests.around(20 + wander + requests.treated * (requests.minutes // 10 == 4), 0.01)}

    run = Run(steady(serve), record_of(pairs=168))
    found = run.judged()
    assert not ships(found) and found.low < np.diff(run.truth("ms"))[0] < found.high


def test_a_quantile_counts_a_burst_for_its_requests():
    def serve(requests):
        in_burst = requests.hours.astype(int) % 7 == 3
        return {"ms": requests.around(20 + requests.treated * np.where(in_burst, 3, -4))}

    world = World(lambda cluster, hours: 200 + 3000 * (hours.astype(int) % 7 == 3), serve)
    run = Run(world, record_of({"ms": Metric("lower", (0.5,))}, pairs=168, primary="ms.p50"))
    assert rises(run, "ms", 0.5) > 0.05
    assert not ships(run.judged())


# The weights are not the fleet's.


@pytest.mark.parametrize(("primary", "joins"), [("ms", 130), ("ms", 200), ("ms.p90", 80)])
def test_a_cluster_that_joins_amid_the_holds_ships_no_loss(primary, joins):
    record = record_of({"ms": Metric("lower", (0.9,))}, "ab", 168, primary=primary, settles_within_us=None)
    first = replace(ExperimentRecord.begin(replace(record.experiment, weights={"a": 1.0})), horizon=joins)
    effects = {"a": -3, "b": 4}
    world = steady(lambda each: {"ms": each.around(20 + effects[each.cluster] * each.treated)}, 300)
    run = Run(world, replace(first.extended(record.experiment, 0), horizon=record.blocks))
    assert rises(run, "ms") > 0.02
    assert not ships(run.judged())


@both_ways
def test_a_cluster_that_an_edit_adds_counts_for_its_traffic(trigger):
    record = record_of(clusters="ab")
    if trigger:
        record = replace(record_of(), horizon=80).extended(record.experiment, 79 * HOUR_US)
    effects = {"a": -3, "b": 7}
    world = steady(
        lambda requests: {"ms": requests.around(20 + effects[requests.cluster] * requests.treated)}
    )
    run = Run(world, replace(record, horizon=record.blocks))
    assert rises(run, "ms") > 0.09
    expect(not ships(found := run.judged()), found)


@both_ways
def test_control_has_the_level_of_all_hours(trigger):
    def serve(requests):
        return {"ms": faster(requests) * (1 + 0.4 * trigger * np.sin(2 * np.pi * requests.hours / 24))}

    run = Run(steady(serve, 600), record_of(pairs=168, settles_within_us=None))
    found = run.judged()
    expect(found.metrics[0].control == pytest.approx(run.truth("ms")[0], rel=0.02), found)


# A guardrail is cleared wrongly.


@both_ways
def test_a_few_large_jobs_with_no_failure_clear_no_small_margin(trigger):
    """One job in twenty fails whole on treatment, and none of the twelve that this run has."""

    def serve(requests):
        rows = np.where(np.arange(len(requests.hours)) == len(requests.hours) - 5, 1000.0**trigger, np.nan)
        fails = requests.treated and requests.is_truth and int(requests.hours[0]) % 20 == 0
        return {"ms": faster(requests), "rows": rows, "lost": rows * fails}

    run = Run(
        steady(serve),
        record_of(MS | {"loss": Metric("lower", margin=0.01, ratio=("lost", "rows"))}, pairs=12),
    )
    assert run.truth("loss")[1] > 0.04
    expect(not ships(found := run.judged()), found)


@both_ways
def test_setting_aside_a_guardrails_worst_hours_ships_nothing(trigger):
    record = record_of(MS | {"cpu": Metric("lower", margin=2)}, pairs=30)
    order = arms(record.experiment.design, "a", 0, record.blocks)
    on_treatment, on_control = (
        [2 * pair + (order[2 * pair] != arm) for pair in pairs]
        for arm, pairs in ((1, (13, 19, 25)), (0, (10, 16, 22, 28)))
    )

    def serve(requests):
        incident = np.isin(requests.hours.astype(int), on_treatment + on_control)
        ms = requests.around(20 - requests.treated * np.where(requests.hours < 16, 3.3, 3))
        return {"ms": ms, "cpu": requests.around(100 + 2.4 * requests.treated + 20 * incident, 0.01)}

    aside = (
        SetAside(
            from_us=at * HOUR_US, to_us=(at + 1) * HOUR_US, reason="", created_us=record.end_us, author=""
        )
        for at in (on_treatment if trigger else (22, 34, 46))
    )
    run = Run(steady(serve), replace(record, set_asides=tuple(aside)))
    assert np.diff(run.truth("cpu"))[0] > 2.3
    expect(not ships(found := run.judged()), found)


def test_looks_at_every_pair_seldom_clear_a_margin_that_harm_just_passes():
    metrics = MS | {"cpu": Metric("lower", margin=1)}

    def serve(requests):
        return {"ms": faster(requests), "cpu": requests.around(100, 0.1) + 1.05 * requests.treated}

    runs = (Run(steady(serve, 300), record_of(metrics, pairs=40, seed=seed), seed) for seed in range(30))
    assert sum(any(map(ships, run.looks(range(12, 80, 6)))) for run in runs) <= 1


def test_the_bound_on_hangs_covers_those_that_come_late_in_holds():
    table = SmoothWorld(effect=-3).table(record_of(pairs=168, settles_within_us=None).experiment)
    hung = 0.2 * (stays(table.schedule.arms) > 12)
    table = replace_fields(keeping(table, 1 - hung), begun=Begun(0 * hung, 0 * hung, 1 + 0 * hung))
    assert uncounted_hangs(Measure(table, "ms")) > 0.9 * hung.sum() / table.schedule.arms.sum()


def test_a_worst_case_in_percent_is_no_milder_than_its_own_end():
    row = MetricResult(metric="hit", statistic="mean", better="higher", control=0.54, low=-0.0946, high=0.3)
    assert most_harm(replace(row, relative=Interval(0.2, -0.13, 1.17))) == "17.5%"


@open_bug("Seals have no histograms of washouts.")
def test_a_p99_that_is_harmed_in_the_washout_at_the_same_mean_is_not_cleared(trigger):
    def serve(requests):
        is_spread = requests.treated & ((requests.minutes < 30) | (not trigger))
        is_slow = requests.random.random(len(requests.hours)) < 0.05
        return {"ms": faster(requests) + is_spread * 40 * (is_slow - 0.05)}

    run = Run(steady(serve), record_of({"ms": Metric("lower", (0.99,), margin_percent=5)}))
    assert rises(run, "ms", 0.99) > 1
    expect(not ships(found := run.judged()), found)


@both_ways
def test_the_gain_of_a_cluster_that_has_left_ships_no_loss(trigger):
    record = record_of()
    if trigger:
        record = replace(record_of(clusters="ab"), horizon=60).extended(record.experiment, 59 * HOUR_US)
    effects = {"a": 1, "b": -7}
    world = steady(lambda each: {"ms": each.around(20 + effects[each.cluster] * each.treated)})
    run = Run(world, replace(record, horizon=record.blocks))
    assert rises(run, "ms") > 0.04
    expect(not ships(found := run.judged()), found)


# A harmless change is convicted.


@both_ways
def test_a_loss_of_half_a_percent_in_a_level_near_one_is_no_harm(trigger):
    def serve(requests):
        doubles = (25 if trigger else 50) - 5 * requests.treated
        return {
            "ms": faster(requests),
            "items": 1.0 + (np.arange(len(requests.hours)) * doubles % 1000 < doubles),
        }

    run = Run(steady(serve, 6000), record_of(MS | {"items": Metric("higher")}, pairs=25))
    assert -0.01 < rises(run, "items") < 0
    expect((found := run.judged()).verdict != "harmful", found)


@both_ways
def test_a_loss_that_fades_after_each_flip_convicts_no_gain(trigger):
    def serve(requests):
        fading = 0.8 * requests.treated * np.exp(-requests.stay_hours / (1.5 if trigger else 0.05))
        return {"ms": faster(requests) * (1 + fading)}

    run = Run(steady(serve), record_of(pairs=168, settles_within_us=None))
    assert rises(run, "ms") == pytest.approx(-0.15)
    for end_block in 12, 14, 16, 24, run.record.blocks:
        expect((found := run.judged(end_block=end_block)).verdict not in ("worse", "harmful"), found)


def test_a_neighbours_tail_convicts_no_change_that_does_nothing():
    """This seed puts the neighbour's holds on treatment with ours."""
    fields = {"pairs": 168, "seed": 9, "settles_within_us": 12 * HOUR_US}
    ours, other = (
        record_of({"ms": Metric("lower", (0.99,))}, name=each, **fields) for each in ("x", "other")
    )
    its_stay = stays(np.array([*arms(other.experiment.design, "a", 0, other.blocks)]))

    def serve(requests):
        is_slow = (its_stay[requests.hours.astype(int)] > 4) & (
            requests.random.random(len(requests.hours)) < 0.03
        )
        return {"ms": requests.around(20, 0.1) * (1 + 2 * is_slow)}

    assert Run(steady(serve, 1000), ours).judged(other).verdict in ("undecided", "withheld")


def test_a_steady_loss_is_convicted_in_the_first_short_pairs():
    world = steady(lambda requests: {"ms": requests.around(20 * 1.5**requests.treated)})
    assert Run(world, record_of(pairs=168, settles_within_us=None)).judged(end_block=16).verdict == "worse"


@pytest.mark.parametrize(
    "cost", [lambda hours: np.exp(-hours / 1.5), lambda hours: hours < 2.5], ids=["slowly", "at once"]
)
def test_a_gain_behind_a_loss_that_fades_ships_after_its_holds(cost):
    def serve(requests):
        return {"ms": faster(requests) * (1 + 0.8 * requests.treated * cost(requests.stay_hours))}

    assert ships(Run(steady(serve), record_of(pairs=168, settles_within_us=None)).judged())


# A screen drops the best candidate, and misses harmed guardrails.


def first_dropped(run):
    """By the screen's first step."""
    plan = run.record.experiment
    readings = Readings(plan, list(plan.weights))
    for seal in run.seals():
        readings.add(run.record, seal, {name: (its.count, its.sum) for name, its in seal.metrics.items()}, {})
    return next_step(plan.screen, readings, plan.blocks).dropped


@both_ways
def test_a_screen_keeps_the_candidate_that_is_best_for_the_fleet(trigger):
    def serve(requests):
        is_niche = requests.cluster == "b" if trigger else requests.random.random(len(requests.hours)) < 0.05
        factors = {"control": (1, 1), "good": (1, 0.9), "niche": (0.6, 1.04)}[requests.arm]
        return {"ms": requests.around(20 * np.where(is_niche, *factors))}

    candidates, weights = {"good": {"p": 1}, "niche": {"p": 2}}, {"a": 95.0, "b": 5.0}
    record = record_of(candidates=candidates, weights=weights)
    run = Run(World(lambda cluster, hours: 20 * weights[cluster], serve), record)
    assert rises(run, "ms", arm="good") < 0 < rises(run, "ms", arm="niche")
    expect("good" not in (dropped := first_dropped(run)), dropped)


@both_ways
def test_a_screen_drops_a_candidate_that_harms_a_rate_of_successes(trigger):
    def serve(requests):
        ms, failures = {"control": (20, 10), "sound": (18, 10), "risky": (16, 17)}[requests.arm]
        failed = 1.0 * (np.arange(len(requests.hours)) * failures % 1000 < failures)
        return {"ms": requests.around(ms), "guard": 1 - failed if trigger else failed}

    metrics = MS | {"guard": Metric("higher" if trigger else "lower")}
    run = Run(steady(serve, 4000), record_of(metrics, candidates={"risky": {"p": 1}, "sound": {"p": 2}}))
    assert abs(np.diff(run.truth("guard", arm="risky"))[0]) > 0.006
    expect((dropped := first_dropped(run)).keys() == {"risky"}, dropped)


@pytest.mark.parametrize("weights", [(95, 5), (85, 5, 5, 5), (40, 30, 20, 10)])
def test_a_screen_ranks_a_quantile_over_the_fleets_requests(weights):
    """The last cluster's tail is far out, and too small to reach the fleet's p90."""
    weights = dict(zip("abcd", map(float, weights), strict=False))

    def serve(requests):
        in_tail = (requests.cluster == list(weights)[-1]) & (
            requests.random.random(len(requests.hours)) < 0.2
        )
        usual, tail = {"control": (20, 900), "good": (17, 900), "niche": (20, 100)}[requests.arm]
        return {"ms": requests.around(np.where(in_tail, tail, usual))}

    metrics, candidates = {"ms": Metric("lower", (0.9,))}, {"good": {"p": 1}, "niche": {"p": 2}}
    record = record_of(metrics, candidates=candidates, weights=weights, primary="ms.p90")
    run = Run(World(lambda cluster, hours: 60 * weights[cluster], serve), record)
    assert first_dropped(run).keys() == {"niche"}


def test_a_screen_guards_the_mean_of_a_primary_quantile():
    def serve(requests):
        ms, tail = {"control": (20, 0), "sound": (18, 0), "risky": (16, 120)}[requests.arm]
        return {"ms": requests.around(ms) + tail * (requests.random.random(len(requests.hours)) < 0.1)}

    candidates = {"risky": {"p": 1}, "sound": {"p": 2}}
    record = record_of({"ms": Metric("lower", (0.5,))}, candidates=candidates, primary="ms.p50")
    assert first_dropped(Run(steady(serve, 20_000), record)) == {"risky": "guardrail"}


# A warning stands in for a fix.


@both_ways
def test_a_short_run_does_not_ship_before_a_rare_stall_could_come(trigger):
    """Treatment stalls for one hour in sixty."""

    def serve(requests):
        return {
            "ms": faster(requests) * (1 + 30 * requests.treated * (requests.hours.astype(int) % 60 == 59))
        }

    whole = Run(steady(serve), record_of(pairs=168, settles_within_us=None))
    assert rises(whole, "ms") > 0.1
    run = Run(whole.world, record_of(pairs=36, settles_within_us=None)) if trigger else whole
    expect(not ships(found := run.judged()), found)


@both_ways
def test_a_loss_through_something_shared_does_not_ship(trigger):
    """A backend slows every request as the fleet's share on treatment grows."""
    record = record_of(
        clusters="abcd", pairs=168, settles_within_us=None, coin="matched" if trigger else "staged"
    )
    shares = np.mean(
        [list(arms(record.experiment.design, each, 0, record.blocks)) for each in "abcd"], axis=0
    )

    def serve(requests):
        return {
            "ms": faster(requests)
            + 5 * (requests.treated if requests.is_truth else shares[requests.hours.astype(int)])
        }

    run = Run(steady(serve, 300), record)
    assert rises(run, "ms") > 0.09
    expect(not ships(found := run.judged()), found)


@both_ways
def test_a_pause_that_swallows_the_longest_hold_ships_no_leak(trigger):
    record = record_of(pairs=168, settles_within_us=None)
    longest = max(record.experiment.design.rounds(), key=lambda each: each.hold)
    pause = Pause(
        id="p", from_us=(longest.start + 20) * HOUR_US, until_us=(longest.start + longest.hold) * HOUR_US
    )

    def serve(requests):
        return {"ms": faster(requests) * (1 + 0.5 * requests.treated * (requests.stay_hours > 48))}

    run = Run(steady(serve), replace(record, pauses=(pause,) * trigger))
    assert rises(run, "ms") > 0.2
    expect(not ships(found := run.judged()), found)


# Sound runs never ship.


@open_bug("Numbers need six short pairs, and those cover few hours of the day.")
def test_a_guardrail_that_is_recorded_only_at_night_holds_up_no_gain(trigger):
    def serve(requests):
        in_job = (
            (requests.hours - 13) % 24 < 2 if trigger else requests.random.random(len(requests.hours)) < 0.1
        )
        return {"ms": faster(requests), "job": np.where(in_job, requests.around(100), np.nan)}

    metrics = MS | {"job": Metric("lower", margin_percent=10)}
    expect(
        ships(found := Run(steady(serve), record_of(metrics, pairs=168, settles_within_us=None)).judged()),
        found,
    )


@both_ways
def test_a_ratio_of_successes_with_no_failure_holds_up_no_gain(trigger):
    def serve(requests):
        items = 1.0 * requests.random.integers(1, 21, len(requests.hours))
        return {"ms": faster(requests), "items": items, "part": items * trigger}

    guard = Metric("higher" if trigger else "lower", ratio=("part", "items"))
    run = Run(steady(serve), record_of(MS | {"guard": guard}))
    assert run.truth("guard") == (trigger, trigger)
    expect(ships(found := run.judged()), found)


@both_ways
def test_an_hourly_job_withholds_no_plain_gain(trigger):
    def serve(requests):
        return {"ms": faster(requests) * (1 + 0.3 * (requests.minutes // 10 == 3 * trigger))}

    run = Run(steady(serve, 3000), record_of(pairs=168))
    assert rises(run, "ms") == pytest.approx(-0.15)
    expect(ships(found := run.judged()), found)


@both_ways
def test_harm_that_is_well_within_its_margin_withholds_nothing(trigger):
    def serve(requests):
        share = 0.01 * (requests.treated + (not trigger))
        return {"ms": faster(requests), "error": 1.0 * (requests.random.random(len(requests.hours)) < share)}

    run = Run(steady(serve, 6000), record_of(MS | {"error": Metric("lower", margin=0.05)}, pairs=12))
    assert np.diff(run.truth("error"))[0] < 0.02
    expect(ships(found := run.judged()), found)
