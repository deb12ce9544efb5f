"""Harm that shows only as less traffic, harm that is slow to heal, and harm inside a washout."""

import numpy as np
import pytest

from switchback.schedule.experiment import Metric
from switchback.server.watch.deltas import Differences, ShardTotals
from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.signals import signals_of
from switchback.server.watch.rules.suspending import Suspender
from tests.halting.test_suspending import LIMITED, PLAIN, from_second, live
from tests.schedule.world import T0, S, experiment


def steady(*_):
    return 20


@pytest.mark.parametrize("every_s", [5, 10, 30])
@pytest.mark.parametrize("onset_s", [600, 685])
def test_a_hang_of_half_the_traffic_is_back_on_control_within_two_minutes(every_s, onset_s):
    run = live(PLAIN, steady, 3600, from_second(onset_s, 100, 50), every_s=every_s)
    assert onset_s < run.spans_s[0][0] <= onset_s + 120 + 30 * (every_s == 30)
    assert run.trip.rule == "traffic_vanished"


@pytest.mark.parametrize("every_s", [10, 30])
@pytest.mark.parametrize(
    "requests",
    [
        lambda second, *_: 300 if 3600 <= second < 4800 else 100,
        lambda second, *_: 100 * 0.6 ** (second / 3600),
        lambda second, *_: 80 if second >= 600 else 100,
        lambda second, *_: 100 * (second >= 300),
        lambda *_: 0.5,
    ],
    ids=["a-spike-ends", "evening", "a-fifth-less", "nodes-start-late", "quiet"],
)
def test_traffic_that_is_never_suspended(requests, every_s):
    assert not live(PLAIN, steady, 6000, requests, every_s=every_s).spans_s


@pytest.mark.parametrize("every_s", [10, 30])
def test_traffic_that_halves_for_good_is_suspended_only_once(every_s):
    run = live(PLAIN, steady, 6000, lambda second, *_: 55 if second >= 600 else 100, every_s=every_s)
    ((began_s, ended_s),) = run.spans_s
    assert ended_s - began_s == 3600 and run.record.suspicion() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Hangs that heal slowly look the same.")
@pytest.mark.parametrize("every_s", [10, 30])
def test_traffic_that_halves_for_good_is_suspended_for_under_twenty_minutes(every_s):
    run = live(PLAIN, steady, 6000, lambda second, *_: 55 if second >= 600 else 100, every_s=every_s)
    assert run.spans_s[0][1] < 1800


def cut_off(second, *_):
    """For ten minutes. Then all of that time arrives in one report."""
    return None if 600 <= second < 1200 else 12_100 if second == 1200 else 100


def test_a_healthy_cluster_that_was_cut_off_is_soon_cleared():
    run = live(PLAIN, steady, 3000, cut_off)
    ((_, ended_s),) = run.spans_s
    assert ended_s <= 1320 and not run.trip and run.record.suspicion() is None


def test_a_healthy_cluster_that_was_cut_off_is_cleared_by_its_backlog():
    assert all(ended_s <= 1210 for _, ended_s in live(PLAIN, steady, 1500, cut_off).spans_s)


def test_hung_requests_that_all_end_once_treatment_is_withdrawn_are_no_backlog():
    hung = []

    def requests(second, age_s, _):
        hung.append(100)
        return 0 if second >= 600 and age_s is not None else sum(hung.pop() for _ in range(len(hung)))

    assert live(PLAIN, steady, 3600, requests).trip


def test_a_treatment_that_stops_every_report_is_halted():
    assert live(PLAIN, steady, 3600, from_second(600, 100, None)).trip


def test_a_backlog_does_not_clear_an_earlier_hang():
    def requests(second, *_):
        return 0 if 1800 <= second < 1850 else cut_off(second - 1800)

    run = live(PLAIN, steady, 3300, requests)
    assert len(run.spans_s) == 2 and run.record.suspicion() == run.record.suspensions[0]


@pytest.mark.parametrize(("rate", "why"), [(None, "outage of the metrics store"), (0, "vanished")])
def test_reports_that_stop_are_not_said_to_be_requests_that_vanished(rate, why):
    (one,) = live(PLAIN, steady, 900, lambda at, *_: 100 if at < 600 else rate, every_s=30).record.suspensions
    assert why in one.why and why in str(one)


@pytest.mark.parametrize("from_s", [100, 0])
def test_treatment_is_suspended_while_the_store_of_metrics_is_down(from_s):
    scraped = Metric("lower", series="took_seconds")
    run = live(scraped, steady, from_s + 300, lambda at_s, *_: None if at_s >= from_s else 100)
    assert run.spans_s[0][0] <= from_s + 60


def test_outages_of_the_store_that_lose_their_samples_halt_nothing():
    starts_s = np.cumsum(np.random.default_rng(3).uniform(400, 900, 20))
    run = live(PLAIN, steady, 9000, lambda at, *_: None if any(abs(starts_s - at) < 45) else 100)
    assert len(run.spans_s) > 5 and not run.trip


def test_apps_and_sources_stall_apart_and_only_if_they_do_in_every_shard():
    def stalled(*watermarks_us):
        shards = zip(("a", "a/80"), watermarks_us, strict=True)
        answers = [ShardTotals(name, 1, 0, {}, watermarks_us=its) for name, its in shards]
        return [each.stalled for each in differences.take(answers).values()]

    differences = Differences()
    assert stalled((1, 1), (1, 0)) == []
    assert stalled((2, 1), (1, 0)) == [(False, True)]
    assert stalled((2, 2), (1, 0)) == [(True, False)]
    assert stalled((0, 0), (0, 0)) == [(False, False)], "all have closed, so the traffic is gone"


def test_the_time_of_a_shard_that_is_behind_counts_less():
    differences = Differences()
    differences.take([ShardTotals("a", 1, 0, {})])
    assert differences.take([ShardTotals("a", 1, 6 * S, {}, is_behind=True)])["a"].seconds == 2


def test_a_slowdown_gets_only_one_washout():
    def latency(second, age_s, _):
        return 30 if age_s is not None and second >= 300 else 10

    run = live(PLAIN, latency, 7200, washout_us=1800 * S)
    assert run.spans_s[0][0] == 1800 and run.trip and 5 * len(run.treated_s) <= 2100


def test_harm_that_is_slow_to_heal_and_keeps_no_time_is_halted_after_a_few_episodes():
    random, failed_s = np.random.default_rng(0), []
    state = {"due_s": 900, "until_s": 0}

    def errors(second, age_s, _):
        if age_s == 0:
            state["due_s"] = random.uniform(400, 1500)
        if age_s is not None and age_s >= state["due_s"]:
            state["until_s"] = second + random.uniform(200, 500)
        failed_s.extend([second] * (second < state["until_s"]))
        return 0.5 if second < state["until_s"] else 0.01

    run = live(PLAIN, errors, 80_000)
    assert run.trip and 5 * len(failed_s) < 3600


def test_what_came_before_the_start_is_usual_unless_the_cluster_had_fallen_silent():
    signals = signals_of(experiment(metrics={"x": PLAIN}, primary="x"))
    before = Before(2, signals, 6030 * S, 6032 * S)
    for minute in range(80, 101):
        for _shard in range(2):
            count = 150 if minute == 100 else 300
            before.add(0, minute, {"x": (count, 20 * count)})
        before.add(1, minute - 5, {"x": (600, 600)})
    total, divisor, _ = before.typical()
    assert (total[0, :2] / divisor[0, :2]).tolist() == [20, 10] and not divisor[1].any()
    assert np.nanmin(before.bins()[0]) == np.nanmax(before.bins()[0]) == 10
    assert np.isnan(before.bins()[1]).all()


def test_harm_from_every_flip_that_is_slow_to_heal_is_halted_within_an_hour_of_it():
    failed_s, state = [], {"until_s": 0}

    def errors(second, age_s, row):
        if row == 0 and age_s is not None:
            state["until_s"] = second + 300
        failed_s.extend([second] * (row == 0 and second < state["until_s"]))
        return 0.5 if row == 0 and second < state["until_s"] else 0.01

    run = live(PLAIN, errors, 9000, clusters=2, washout_us=1800 * S)
    assert run.trip and 5 * len(failed_s) < 2400


def test_half_a_hang_from_the_first_moment_is_known_by_what_came_before():
    """The first look hears nothing, so the hang seems to get better."""
    record = live(PLAIN, steady, 0, washout_us=1800 * S).record
    suspender = Suspender(record.versions[0], T0)
    before = Before(1, suspender.signals, T0, T0)
    before.add(0, T0 // (60 * S) - 1, {"x": (6000, 120_000)})
    suspender.monitor.recall_before(before)
    for second in range(5, 125, 5):
        count = 250.0 * (second > 5)
        reading = np.array([[each.read({"x": (count, 20 * count)}, 5) for each in suspender.signals]])
        suspensions, _ = suspender.look(record, reading.transpose(2, 0, 1), T0 + second * S)
    assert [one.trip.rule for one in suspensions] == ["traffic_vanished"]


def test_callers_that_wait_for_a_cold_cache_are_no_hang():
    def latency(second, *_):
        return 30 if 600 <= second < 1200 else 10

    assert not live(PLAIN, latency, 1500, lambda *at: 1000 / latency(*at), washout_us=1800 * S).spans_s


@pytest.mark.parametrize(
    ("missed", "from_the_start"), [((3000, 1500), True), ((3000, 300), False), ((0, 0), False)]
)
def test_a_late_watch_dates_harm_from_the_start_only_if_what_it_missed_was_as_bad(missed, from_the_start):
    def reading(count, total):
        parts = [[each.read({"x": (count, total)}, 5) for each in suspender.signals]]
        return np.array(parts, float).transpose(2, 0, 1)

    record = live(LIMITED, steady, 0).record
    suspender = Suspender(record.versions[0], T0 + 30 * S)
    suspender.first_moment.missed = reading(*missed)
    for second in range(35, 65, 5):
        suspensions, _ = suspender.look(record, reading(500, 250), T0 + second * S)
    assert (suspensions[0].harmed_us == T0) == from_the_start


def test_half_a_hang_in_a_washout_is_suspended_though_it_began_with_silence():
    def requests(second, age_s, _):
        return 100 if age_s is None or second < 600 else 50 * (second >= 620)

    assert live(PLAIN, steady, 900, requests, every_s=5, washout_us=1800 * S).spans_s[0][0] < 720


@pytest.mark.parametrize(
    ("worst", "within_s"), [(lambda second: second < 650, 480), (lambda second: second % 400 < 240, 210)]
)
def test_grave_harm_in_a_washout_is_suspended_once_it_has_stopped_falling(worst, within_s):
    """It began with a spike, or another experiment's flips move it."""

    def latency(second, age_s, _):
        return 10 if age_s is None or second < 600 else 200 if worst(second) else 150

    assert live(PLAIN, latency, 600 + within_s, washout_us=1800 * S).spans_s


def test_a_watch_that_takes_over_harm_suspends_at_its_second_report():
    record = live(PLAIN, steady, 0).record
    suspender = Suspender(record.versions[0], T0 + 600 * S)

    def reading(count, mean):
        parts = [[each.read({"x": (count, count * mean)}, 10) for each in suspender.signals]]
        return np.array(parts, float).transpose(2, 0, 1)

    suspender.monitor.recall(reading(1000, 20))
    for second in 610, 620:
        suspensions, _ = suspender.look(record, reading(1000, 80), T0 + second * S)
    assert suspensions


@pytest.mark.parametrize("every_s", [10, 30])
@pytest.mark.parametrize(
    ("slower", "left", "suspended"), [(1.9, 0.25, True), (1.9, 0.5, False), (3, 0.35, False)]
)
def test_a_slowdown_in_a_washout_excuses_only_the_traffic_that_it_explains(slower, left, suspended, every_s):
    latency, requests = from_second(600, 10, 10 * slower), from_second(600, 100, 100 * left)
    run = live(PLAIN, latency, 750, requests, every_s=every_s, washout_us=1800 * S)
    assert bool(run.spans_s) == suspended


@pytest.mark.parametrize(
    "times",
    [lambda s: 60 if s < 40 else 1 + 39 / (1 + s / 300), lambda s: 30 if s < 40 else max(20 - s / 63, 1)],
)
def test_a_cache_that_warms_up_slowly_in_a_long_washout_is_not_suspended(times):
    def latency(second, *_):
        return 10.5 if second < 300 else 10.5 * times(second - 300)

    assert not live(PLAIN, latency, 1500, washout_us=1800 * S).spans_s
