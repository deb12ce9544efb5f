"""Suspensions, in a fleet that obeys them. Each node reports every ten seconds, as a real one does."""

import math
from dataclasses import dataclass, field

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.deltas import Deltas, Differences, ShardTotals
from switchback.server.watch.rules.suspending import Suspender
from switchback.server.watch.rules.traffic import Expected
from tests.schedule.world import T0, S, experiment

PLAIN, LIMITED = Metric("lower"), Metric("lower", halt_above=0.05)
DAY_S = 86400


@dataclass
class Run:
    record: ExperimentRecord
    trip: object = None
    ended_s: float = 0
    treated_s: list = field(default_factory=list)
    """Each second at which the first cluster ran treatment."""

    @property
    def spans_s(self):
        return [
            ((one.from_us - T0) / S, one.until_us and (one.until_us - T0) / S)
            for one in self.record.suspensions
        ]


def live(metric, mean, seconds, requests=lambda *_: 100, clusters=1, every_s=10, takeover_s=None, **changes):
    """Day-long blocks, which begin with treatment in even clusters.

    `mean` and `requests` a second take the second, the time on treatment (or None), and the cluster.
    While `requests` gives None, the cluster sends no report at all.
    """
    weights = {f"c{number:02}": 1.0 for number in range(clusters)}
    usual = {
        "block_us": DAY_S * S,
        "washout_us": 0,
        "coin": "matched",
        "metrics": {"x": metric},
        "primary": "x",
    }
    plans = (experiment(weights=weights, seed=seed, **usual | changes) for seed in range(999))
    plan = next(p for p in plans if all(arms(p.design, name, 0, 1)[0] for name in list(weights)[::2]))
    run, random = Run(ExperimentRecord.begin(plan)), np.random.default_rng(1)
    suspender = Suspender(run.record.versions[0], T0)
    ages_s, unsent = [None] * clusters, np.zeros((clusters, 2))
    stalled, unread, never = np.zeros((3, clusters), bool)
    expected = Expected(np.zeros(clusters), unread, never)
    for second in range(0, seconds, 5):
        for row, name in enumerate(weights):
            off = row % 2 or any(one.covers(name) for one in run.record.suspended(T0 + second * S))
            ages_s[row] = None if off else 0 if ages_s[row] is None else ages_s[row] + 5
            rate = requests(second, ages_s[row], row)
            count, level = random.poisson(5 * (rate or 0)), mean(second, ages_s[row], row)
            stalled[row] = rate is None or (second + 5) % every_s
            unread[row] = rate is None and bool(metric.series)
            unsent[row] += count, random.binomial(count, level) if 0 <= level <= 1 else count * level
        run.treated_s += [second] * (ages_s[0] is not None)
        sent = unsent * ((second + 5) % every_s == 0)
        unsent -= sent
        reading = np.array([[each.read({"x": row}, 5) for each in suspender.signals] for row in sent])
        run.ended_s = second + 5
        if second == takeover_s:
            suspender = Suspender(run.record.versions[0], T0 + second * S)
        suspensions, run.trip = suspender.look(
            run.record, reading.transpose(2, 0, 1), T0 + run.ended_s * S, stalled=stalled, expected=expected
        )
        run.record = replace(run.record, suspensions=suspensions)
        if run.trip:
            break
    return run


def melts(after_s, healthy=0.01, harmed=0.5):
    return lambda second, age_s, _: harmed if age_s is not None and age_s >= after_s else healthy


def from_second(onset_s, healthy=0.01, harmed=0.5):
    return lambda second, age_s, _: harmed if age_s is not None and second >= onset_s else healthy


def incident(from_s, to_s, level=0.2):
    return lambda second, *_: level if from_s <= second < to_s else 0.01


@pytest.mark.parametrize(("metric", "rule"), [(PLAIN, "twice_as_bad"), (LIMITED, "halt_above")])
def test_harm_that_follows_treatment_is_suspended_within_a_minute_and_then_halted(metric, rule):
    run = live(metric, from_second(600), 3600)
    assert 600 < run.spans_s[0][0] <= 645 and run.trip.rule == rule
    assert 5 * sum(second >= 600 for second in run.treated_s) <= 150


def test_a_meltdown_that_takes_half_an_hour_halts_after_a_few_returns():
    run = live(PLAIN, melts(1800), 6 * 3600)
    assert run.trip and 3 <= len(run.spans_s) <= 6


@pytest.mark.parametrize("metric", [PLAIN, LIMITED])
def test_an_incident_is_suspended_and_then_resumed(metric):
    run = live(metric, incident(600, 1200), 3000)
    ((began_s, ended_s),) = run.spans_s
    assert run.trip is None and 600 < began_s < 650 and 1200 < ended_s < 1320
    assert run.record.suspicion() is None


def test_a_lasting_change_becomes_usual_and_hides_no_later_harm():
    def latency(second, age_s, _):
        return 10 if second < 600 else 300 if second >= 24_000 and age_s is not None else 30

    run = live(PLAIN, latency, 27_000)
    (began_s, ended_s), (again_s, _) = run.spans_s[:2]
    assert ended_s - began_s == 6 * 3600 and 24_000 < again_s < 24_050 and run.trip


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Harm that heals slowly looks the same.")
def test_a_lasting_change_is_suspended_for_under_a_thousand_seconds():
    run = live(PLAIN, lambda second, *_: 10 if second < 600 else 30, 3000)
    assert (run.spans_s[0][1] or math.inf) < 1600


def test_treatment_does_not_resume_while_no_cluster_reports():
    run = live(PLAIN, lambda *_: 10, 25_000, lambda second, *_: 0 if 600 <= second < 24_000 else 100)
    ((_, ended_s),) = run.spans_s
    assert 24_000 < ended_s < 24_300 and run.record.suspicion() is None


def test_a_cluster_that_is_drained_for_good_does_not_keep_its_suspension():
    run = live(PLAIN, lambda *_: 10, 23_000, lambda at, _, row: 100 * (at < 600 or row > 0), clusters=2)
    ((began_s, ended_s),) = run.spans_s
    assert ended_s - began_s == 6 * 3600 and run.record.suspicion() is None


def test_a_trial_on_a_cluster_that_reports_nothing_clears_no_suspicion():
    run = live(PLAIN, melts(1800), 29_000, lambda at, _, row: 100 * (at < 2400 or row > 0), clusters=2)
    assert run.record.suspicion()


def test_a_cluster_that_falls_silent_in_its_harm_clears_no_suspicion():
    run = live(PLAIN, melts(1800), 29_000, lambda at, _, row: 100 * (at < 1830 or row > 0), clusters=2)
    assert run.record.suspicion().trip.rule == "twice_as_bad" and run.treated_s[-1] == 28_995


def test_a_trial_begins_again_when_its_cluster_reports_again():
    def until(seconds):
        def requests(at, _, row):
            return 100 * (not 2400 <= at < 29_000 or row > 0)

        return live(PLAIN, incident(1800, 1845, 0.5), seconds, requests, clusters=2).record

    assert until(32_000).suspicion() and until(33_500).suspicion() is None


def test_treatment_does_not_resume_into_harm_that_came_back_without_it():
    run = live(PLAIN, lambda second, *_: 30 if 600 <= second < 700 or 740 <= second < 2000 else 10, 3000)
    ((_, ended_s),) = run.spans_s
    assert ended_s > 2000 and not run.trip


def test_harm_that_keeps_returning_beside_an_equal_fault_is_seldom_served():
    starts_s = np.cumsum(np.random.default_rng(3).uniform(400, 900, 20))

    def errors(at, age_s, _):
        return (
            0.2 if any((starts_s <= at) & (at < starts_s + 90)) or (at > 2000 and age_s is not None) else 0.01
        )

    run = live(LIMITED, errors, 9000)
    assert run.trip and 5 * sum(second > 2000 for second in run.treated_s) <= 300


def test_a_fault_that_keeps_coming_is_suspended_each_time_and_halts_nothing():
    starts_s = np.cumsum(np.random.default_rng(3).uniform(400, 900, 20))
    run = live(LIMITED, lambda at, *_: 0.2 if any((starts_s <= at) & (at < starts_s + 90)) else 0.01, 9000)
    assert len(run.spans_s) > 5 and not run.trip


def test_harm_that_hides_behind_an_incident_is_tested_again():
    def errors(second, age_s, _):
        aftershock = 680 <= second < 800
        return 0.5 if aftershock or (second >= 600 and age_s is not None) else 0.01

    run = live(PLAIN, errors, 7200)
    assert run.trip and 5 * sum(second >= 600 for second in run.treated_s) <= 1200


def test_a_grave_meltdown_that_is_slow_to_drain_does_not_get_its_cause_back():
    run = live(PLAIN, incident(600, 4000, 0.5), 4500)
    assert not [second for second in run.treated_s if 650 < second < 4000] and run.spans_s[0][1]


@pytest.mark.parametrize("every_s", [10, 30])
@pytest.mark.parametrize("onset_s", [5, 600])
def test_a_service_that_hangs_is_back_on_control_within_two_minutes(every_s, onset_s):
    run = live(PLAIN, lambda *_: 20, 3600, from_second(onset_s, 100, 0), every_s=every_s)
    assert run.spans_s[0][0] < onset_s + 120 and run.trip.rule == "traffic_vanished"


@pytest.mark.parametrize("metric", [PLAIN, LIMITED])
@pytest.mark.parametrize("drains_s", [10, 45, 120])
def test_a_backlog_of_old_harm_halts_nothing(metric, drains_s):
    """A cluster is cut off for ten minutes, in which most of its requests fail, and then catches up."""

    def requests(second, *_):
        return 0 if 600 <= second < 1200 else 100 + 60_000 / drains_s * (1200 <= second < 1200 + drains_s)

    run = live(metric, incident(1200, 1200 + drains_s, 0.9), 3600, requests)
    assert run.trip is None and run.treated_s[-1] == 3595


def test_an_incident_in_one_cluster_interrupts_no_other():
    run = live(
        PLAIN, lambda second, _, row: 0.3 if row == 2 and 600 <= second < 900 else 0.01, 1200, clusters=6
    )
    assert [one.clusters for one in run.record.suspensions] == [("c02",)] and len(run.treated_s) == 240


def test_harm_from_the_first_moment_is_judged_by_the_other_clusters():
    assert live(PLAIN, melts(0), 1800, clusters=2).trip


def test_a_limit_that_is_broken_from_the_start_halts_within_a_minute():
    assert live(LIMITED, melts(0), 600).ended_s <= 60
    assert live(LIMITED, lambda *_: 0.3, 3600).trip is None


def test_a_server_that_takes_over_a_suspension_carries_on():
    run = live(LIMITED, from_second(600), 3600, takeover_s=630)
    assert run.spans_s[0][0] < 630 < run.spans_s[0][1] and run.trip


@pytest.mark.parametrize("backlog_s", [20, 3600])
def test_a_backlog_after_a_restart_is_not_usual_traffic(backlog_s):
    def requests(second, age_s, _):
        return 0 if second >= 1200 else 100 * (1 + backlog_s / 5 * (second == 305))

    run = live(PLAIN, lambda *_: 20, 1300, requests, every_s=5, takeover_s=305)
    ((began_s, _),) = run.spans_s
    assert 1200 < began_s < 1260


def test_one_recovery_stands_in_the_way_of_shipping_until_treatment_has_outlasted_it():
    once = incident(600, 645, 0.5)
    assert live(PLAIN, once, 1500).record.suspicion()
    assert live(PLAIN, once, 2400).record.suspicion() is None


@pytest.mark.parametrize(("last", "stands"), [(0.2, False), (0.6, True)])
def test_a_harm_like_two_that_were_dismissed_does_not_stand_in_the_way(last, stands):
    def errors(at, *_):
        return last if 9000 <= at < 9045 else 0.2 if 600 <= at < 645 or 3000 <= at < 3045 else 0.01

    record = live(PLAIN, errors, 9300).record
    assert [one.stage for one in record.suspensions] == ["dismissed", "dismissed", "on_trial"]
    assert bool(record.suspicion()) == stands


@pytest.mark.parametrize(
    ("metric", "mean", "changes"),
    [
        (PLAIN, from_second(600), {"auto_halt": False, "metrics": {"x": Metric("lower", halt_above=0.9)}}),
        (Metric("lower", margin=0.8, halt_above=0.9, unit="failures"), from_second(600), {}),
        (LIMITED, incident(600, 610, 1), {}),
        (PLAIN, from_second(600, 10, 18), {}),
        (PLAIN, from_second(600, -5, 5), {}),
        (PLAIN, from_second(600, 0.0001, 0.001), {}),
        (PLAIN, from_second(600, 0.9, 0.3), {}),
        (
            PLAIN,
            lambda _, age_s, __: 10 if age_s is None else 10 + 900 * math.exp(-age_s / 60),
            {"washout_us": 400 * S, "clusters": 2},
        ),
    ],
    ids=["off", "accepted", "one-moment", "not-twice", "negative", "rare", "better", "cold-cache"],
)
def test_what_is_never_suspended(metric, mean, changes):
    assert not live(metric, mean, 1800, **changes).spans_s


def test_a_success_rate_is_judged_by_its_failures():
    assert live(Metric("higher"), from_second(600, 0.999, 0.9), 3600).trip


def test_traffic_that_comes_in_bursts_is_learned():
    run = live(PLAIN, lambda *_: 20, 4 * 3600, lambda second, *_: 100 * (second % 120 < 20))
    assert run.trip is None and all(began_s < 3600 for began_s, _ in run.spans_s)


def test_growth_adds_up_shards_and_skips_one_that_has_moved():
    def totals(shard, epoch, second, count):
        return ShardTotals(shard, epoch, second * S, {"x": (count, [1e99, count / 2])})

    differences = Differences()
    assert differences.take([totals("a", 1, 0, 10), totals("a/80", 1, 0, 10)]) == {}
    assert differences.take([totals("a", 1, 4, 30), totals("a/80", 1, 4, 20)]) == {
        "a": Deltas({"x": (30, 15)}, 4)
    }
    moved = [totals("a", 1, 8, 40), totals("a/80", 2, 8, 900), totals("a/80", 1, 8, 30)]
    assert differences.take(moved) == {"a": Deltas({"x": (10, 5)}, 2)}
    assert differences.take([totals("a", 1, 8, 40)]) == {"a": Deltas({"x": (0, 0)}, 0)}, "its disks are full"


def test_turning_the_rule_off_lifts_its_suspension():
    run = live(PLAIN, from_second(600), 650)
    edited = run.record.extended(replace(run.record.experiment, auto_halt=False), T0)
    (one,), _ = Suspender(edited.versions[1], T0).look(edited, np.zeros((3, 1, 0)), T0 + 700 * S)
    assert one.until_us == T0 + 700 * S


def test_one_healthy_report_does_not_end_a_suspension_that_a_watch_has_taken_over():
    record = live(LIMITED, incident(600, 630, 0.5), 630).record
    suspender = Suspender(record.versions[0], T0 + 635 * S)
    for second in range(635, 800, 5):
        reading = np.array([250.0 * (second > 635), 500, 500])[:, None, None].repeat(
            len(suspender.signals), 2
        )
        record = replace(record, suspensions=suspender.look(record, reading, T0 + second * S).suspensions)
    assert [one.until_us for one in record.suspensions] == [None]


@pytest.mark.parametrize("metric", [PLAIN, LIMITED])
def test_harm_that_outlasts_six_suspended_hours_does_not_get_its_treatment_back(metric):
    run = live(metric, incident(600, DAY_S, 0.5), 7 * 3600)
    assert max(run.treated_s) < 700


def test_after_six_hours_only_the_clusters_that_stay_broken_stay_suspended_until_they_are_mended():
    def errors(second, _, row):
        return 0.01 if not 600 <= second < 22_300 else 0.5 if row == 2 else 0.06

    run = live(PLAIN, errors, 23_000, clusters=4)
    whole, rest = run.record.suspensions
    assert (whole.clusters, rest.clusters, rest.from_us) == ((), ("c02",), whole.until_us)
    assert rest.until_us > T0 + 22_300 * S and not rest.probe.odds and not run.trip


@pytest.mark.parametrize("stage", ["withdrawn", "interrupted"])
def test_a_suspension_lifts_in_time_though_the_watch_keeps_starting_afresh(stage):
    run = live(LIMITED, incident(600, 630, 0.5), 630)
    record = replace(run.record, suspensions=(replace(*run.record.suspensions, stage=stage),))
    calm = np.array([5.0, 500, 500])[:, None, None]
    for second in range(635, 900, 5):
        if second % 10 == 5:
            suspender = Suspender(record.versions[0], T0 + second * S)
        reading = np.repeat(calm, len(suspender.signals), axis=2)
        record = replace(record, suspensions=suspender.look(record, reading, T0 + second * S).suspensions)
    assert record.suspensions[0].until_us
