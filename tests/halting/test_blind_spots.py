"""A limit means its number, and no limit, stray value or restart hides harm from the watch."""

import itertools
import math

import msgspec
import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from switchback.ledger.fold import infinities_of, presence_of, squares_of
from switchback.ledger.totals import Minute, Total
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.signals import REQUESTS
from switchback.server.watch.rules.suspending import Suspender
from switchback.server.watch.usual_levels import StoredLevels
from switchback.server.watch.watched import totals_of
from tests.halting.test_rules import watch
from tests.halting.watch_rig import plan
from tests.schedule.world import T0, S

BLOCK_S = 120


def look(suspender, record, totals, second, passed_s):
    reading = np.array([[each.read(totals, passed_s) for each in suspender.signals]], float).transpose(
        2, 0, 1
    )
    squares = np.array([[each.squares(totals) for each in suspender.signals]], float)
    return suspender.look(record, reading, T0 + second * S, squares=squares)


def suspension(metric, draw, outlier=None, restart_s=None, seed=0, before=None, **changes):
    """A block on control and then two on treatment, with a report of 1,000 requests every ten seconds.

    `draw` takes a generator and the arm, and gives the values of x, or of several names. `outlier` is a
    second and a value. With `before`, which has stored minutes, it begins on treatment. Returns the seconds
    on treatment and the trip, or None.
    """
    first, flip_s = ("CTT", BLOCK_S) if before is None else ("T", 0)
    record = ExperimentRecord.begin(plan("e", 0, {"x": metric}, first=first, block_us=BLOCK_S * S, **changes))
    suspender, random = Suspender(record.versions[0], T0), np.random.default_rng(seed)
    earlier = Before(1, suspender.signals, T0, T0)
    for age, minute in enumerate(before or (), 1):
        earlier.add(0, T0 // (60 * S) - age, totals_of(minute))
    suspender.monitor.recall_before(earlier)
    for second in range(5, len(first) * BLOCK_S, 5):
        totals, now_us = {}, T0 + second * S
        if second % 10 == 0:
            drawn = draw(random, second > flip_s)
            for name, values in (drawn if isinstance(drawn, dict) else {"x": 1.0 * drawn}).items():
                if outlier and outlier[0] == second:
                    values[0] = outlier[1]
                valid, infinite = values[np.isfinite(values)], np.isinf(values).sum()
                totals[name] = len(valid), valid.sum()
                totals[infinities_of(name)] = len(valid) + infinite, infinite
                totals[presence_of(name)] = len(values), len(valid) + infinite
                totals[squares_of(name)] = len(valid), valid @ valid
            totals[REQUESTS] = 1000, 0
        if second == restart_s:
            stored, suspender = StoredLevels.of(suspender, now_us), Suspender(record.versions[0], now_us)
            stored.give_to(suspender, record)
        if found := look(suspender, record, totals, second, 5).suspensions:
            return second - flip_s, found[0].trip
    return None


def share(control, treatment):
    return lambda random, treated: random.random(1000) < (treatment if treated else control)


def level(control, treatment):
    return lambda random, treated: random.normal(1, 0.1, 1000) * (treatment if treated else control)


@pytest.mark.parametrize(
    ("metric", "draw"),
    [
        (Metric("higher", halt_below=0.999), share(1, 0.92)),
        (Metric("higher", halt_below=0.999), share(1, 0.99)),
        (Metric("higher", halt_below=0.99), share(0.999, 0.975)),
        (Metric("higher", halt_below=99), level(100, 97)),
        (Metric("lower", halt_above=20.5), level(20, 21)),
    ],
)
def test_a_limit_near_the_usual_level_means_its_number(metric, draw):
    after_s, trip = suspension(metric, draw, auto_halt=False)
    assert 0 < after_s <= 30 and trip.rule.startswith("halt_")
    assert not suspension(metric, lambda random, _: draw(random, False))


HARMS = [
    (Metric("lower"), level(20, 1000), (21, 50, 5000)),
    (Metric("lower"), level(20, 60), (21, 50, 5000)),
    (Metric("higher"), level(100, 5), (99, 50, 1)),
    (Metric("higher"), level(100, -5), (99, 50, -50)),
    (Metric("lower"), share(0.001, 0.08), (0.002, 0.05, 0.5)),
    (Metric("higher"), share(0.999, 0.92), (0.998, 0.95, 0.5)),
]


@pytest.mark.parametrize("seed", [*range(300), 5001139, 5001277, 5001740, 5002979])
def test_no_limit_outlier_value_or_restart_turns_a_suspension_into_none(seed):
    random = np.random.default_rng(seed)
    metric, draw, limits = HARMS[seed % len(HARMS)]
    plain_s, _ = suspension(metric, draw, seed=seed)
    if random.random() < 0.7:
        side = "halt_above" if metric.better == "lower" else "halt_below"
        metric = replace(metric, **{side: float(random.choice(limits))})
    value = random.choice([-1, 1]) * random.choice([0.5, 3e4, 6e4, 1e8, 1e99, math.inf])
    outlier = 10 * random.integers(1, 16), value
    restart_s = 10 * random.integers(4, 16) + 5 if random.random() < 0.5 else None
    found = suspension(metric, draw, outlier, restart_s, seed)
    assert found and 0 < found[0] <= plain_s + 60, (metric, outlier, restart_s)


@pytest.mark.parametrize("value", [3e4, 1e8])
@pytest.mark.parametrize(("metric", "draw"), [harm[:2] for harm in HARMS])
def test_an_outlier_value_in_the_first_look_at_control_does_not_become_usual(metric, draw, value):
    assert suspension(metric, draw, (10, value))[0] == suspension(metric, draw)[0]


@pytest.mark.parametrize("value", [6e4, 1e8])
def test_an_outlier_value_just_after_a_restart_does_not_make_a_metric_pass_for_bursts(value):
    assert suspension(Metric("higher"), level(100, 5), (150, value), restart_s=145)[0] <= 70


@pytest.mark.parametrize("second", [10, 60, 130])
@pytest.mark.parametrize(
    ("metric", "draw", "value"),
    [
        (Metric("higher", halt_below=50), level(100, 5), 1e8),
        (Metric("lower", halt_above=50), level(20, 200), -3.6e9),
    ],
)
def test_one_value_on_the_good_side_does_not_disable_a_limit(metric, draw, value, second):
    assert 0 < suspension(metric, draw, (second, value), auto_halt=False)[0] <= 60


def test_one_value_on_the_good_side_does_not_disable_a_limit_after_a_dip():
    on_control = iter([100, *[80] * 4, *[100] * 7])

    def draw(random, treated):
        return random.normal(55 if treated else next(on_control), 3, 1000)

    assert 0 < suspension(Metric("higher", halt_below=70), draw, (110, 1e8))[0] <= 60


@pytest.mark.parametrize("better", ["lower", "higher"])
def test_a_metric_that_is_often_negative_is_still_left_to_its_limits(better):
    for seed in range(20):
        assert not suspension(Metric(better), lambda random, _: random.normal(0, 5, 1000), seed=seed)


def timeouts(control, treatment):
    return lambda random, treated: np.where(share(control, treatment)(random, treated), math.inf, 10.5)


@pytest.mark.parametrize("infinite", [0.1, 0.6, 1])
@pytest.mark.parametrize(("limit", "auto_halt"), [(50, False), (None, True)])
def test_values_that_turn_infinite_suspend(infinite, limit, auto_halt):
    after_s, trip = suspension(Metric("lower", halt_above=limit), timeouts(0, infinite), auto_halt=auto_halt)
    assert 0 < after_s <= 40 and str(trip) == "many values of x were infinite under treatment"


@pytest.mark.parametrize("rows", [6000, 9000], ids=["on-every-row", "on-some"])
def test_values_that_are_infinite_from_the_first_moment_suspend(rows):
    before = [Minute(rows, {"x": Total(6000, [63_000.0])})]
    assert suspension(Metric("lower", halt_above=50), timeouts(0, 0.6), before=before)[1].infinite


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the watch waits for control's own block")
def test_harm_in_a_first_block_of_two_minutes_is_suspended_though_nothing_usual_is_known():
    assert suspension(Metric("lower"), level(20, 1000), before=[])


def absent(control, treatment):
    return lambda random, treated: np.where(share(control, treatment)(random, treated), math.nan, 10.5)


def test_more_values_of_none_suspend_nothing():
    assert not suspension(Metric("lower", halt_above=50), absent(0.1, 0.5))


def test_a_metric_whose_values_all_turn_to_none_suspends():
    assert suspension(Metric("lower", halt_above=50), absent(0, 1))


@pytest.mark.parametrize("limit", [None, 6000])
def test_a_ratio_whose_denominator_is_rare_suspends_nothing(limit):
    def draw(random, _):
        return {"cost": random.normal(1, 0.1, 1000), "bookings": np.ones(random.poisson(0.7))}

    metric = Metric("lower", ratio=("cost", "bookings"), halt_above=limit)
    assert not any(suspension(metric, draw, seed=seed) for seed in range(30))


def test_a_mean_that_is_nearly_always_zero_suspends_nothing():
    def revenue(random, _):
        return random.normal(500, 50, 1000) * (random.random(1000) < 1 / 1500)

    assert not any(suspension(Metric("higher"), revenue, seed=seed) for seed in range(30))


@pytest.mark.parametrize("limit", [None, 0.99])
@pytest.mark.parametrize("failing", [[2], [5, 6], [10]])
def test_an_outage_on_control_does_not_make_a_success_rate_pass_for_bursts(limit, failing):
    reports, metric, draw = itertools.count(), Metric("higher", halt_below=limit), share(0.999, 0.95)
    found = suspension(metric, lambda *arguments: draw(*arguments) * (next(reports) not in failing))
    assert found and found[0] <= suspension(metric, draw)[0]


def bursts(random, _):
    return random.normal(1500, 150, 1000) * (random.random(1000) < 1 / 1500)


def test_a_cost_that_is_nearly_always_zero_suspends_nothing():
    assert not any(suspension(Metric("lower"), bursts, seed=seed) for seed in range(30))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its first empty looks are those of real harm")
def test_bursts_break_no_limit_in_a_run_that_begins_on_treatment():
    metric = Metric("higher", halt_below=0.5)
    assert not any(suspension(metric, bursts, seed=seed, before=()) for seed in range(30))


def test_as_many_infinite_values_as_usual_suspend_nothing():
    assert not suspension(Metric("lower", halt_above=50), timeouts(0.3, 0.3))


def test_a_ratio_that_loses_its_whole_denominator_breaks_its_limit():
    def draw(_, treated):
        return {"failed": np.ones(1000)} if treated else {"failed": np.ones(5), "served": np.ones(995)}

    after_s, trip = suspension(Metric("lower", ratio=("failed", "served"), halt_above=0.05), draw)
    assert 0 < after_s <= 30 and trip.rule == "halt_above"


@pytest.mark.parametrize("margin", [{"margin": 50}, {"margin_percent": 250}])
def test_a_cost_within_its_margin_is_not_suspended(margin):
    metric = Metric("lower", **margin)
    assert not suspension(metric, level(20, 60)) and suspension(metric, level(20, 80))


@pytest.mark.parametrize(("margin", "suspends"), [(0.2, False), (0.5, True), (1, True), (5, True)])
def test_a_margin_that_was_meant_as_a_percentage_does_not_blind_the_watch(margin, suspends):
    metric = Metric("lower", margin=margin)
    trip, _ = watch(metric, lambda arm, *_: 0.1 if arm else 0.01, requests=lambda _: 20_000)
    assert bool(suspension(metric, share(0.01, 0.1))) == bool(trip) == suspends


@pytest.mark.parametrize(
    ("margin", "treatment", "halts"), [(None, 0.005, False), (0.05, 0.04, False), (0.02, 0.04, True)]
)
def test_sealed_blocks_halt_only_past_a_point_and_the_margin(margin, treatment, halts):
    metric = Metric("lower", margin=margin)
    trip, _ = watch(metric, lambda arm, *_: treatment if arm else 0.001, requests=lambda _: 20_000)
    assert bool(trip) == halts


def test_one_negative_block_does_not_blind_the_rule_on_sealed_blocks():
    def rate(arm, block, _):
        return -100 if block == 1 else 60.5 if arm else 20.5

    assert watch(Metric("lower"), rate, clusters=1, blocks=18)[0]


def test_levels_that_the_last_release_stored_serve_the_default_rule_beside_a_limit():
    record = ExperimentRecord.begin(plan("e", 0, {"x": Metric("lower", halt_above=500)}))
    levels = np.zeros((18, 1, 2))  # Of the limit, and of traffic.
    levels[:5], levels[5:8, 0, 0] = np.nan, (20_500, 1000, 1000)
    stored = StoredLevels(format=1, version=1, at_us=T0, levels=zstandard.compress(levels.tobytes()))
    stored.give_to(suspender := Suspender(record.versions[0], T0), record)
    suspender.look(record, np.zeros((3, 1, len(suspender.signals))), T0 + S)
    assert suspender.monitor.thresholds.threshold[0, :2].tolist() == [500, 41]


def test_levels_and_scores_that_0_7_0_stored_are_carried_on():
    record = ExperimentRecord.begin(plan("e", 0, {"x": Metric("lower")}))
    levels = np.zeros((20, 1, 4))  # Of the default rule, traffic, infinite values and missing ones.
    levels[:5], levels[5:8, 0, 0], levels[0, 0, 1], levels[19] = np.nan, (20_500, 1000, 1000), 100, -np.inf
    scores = np.zeros((4, 1, 4))
    scores[:2, 0, 0] = 1, 17
    packed = {"levels": zstandard.compress(levels.tobytes()), "scores": zstandard.compress(scores.tobytes())}
    stored = msgspec.convert({"format": 3, "version": 1, "at_us": T0, **packed}, StoredLevels)
    stored.give_to(suspender := Suspender(record.versions[0], T0), record)
    stored.give_scores_to(suspender, record, T0)
    suspender.look(record, np.zeros((3, 1, 4)), T0 + S)
    monitor = suspender.monitor
    assert (monitor.thresholds.threshold[0, 0], monitor.traffic.usual[0], monitor.bad[0, 0]) == (
        41,
        100,
        True,
    )
    assert StoredLevels.of(suspender, T0).format == 4


def test_infinite_values_that_both_arms_have_do_not_suspend_a_run_that_begins_on_treatment():
    assert not suspension(Metric("lower"), timeouts(0.05, 0.05), before=())


def test_a_good_thing_that_treatment_takes_to_zero_does_not_pass_for_bursts_by_leaping_back():
    record = ExperimentRecord.begin(plan("e", 0, {"x": Metric("higher")}, first="CT", block_us=7200 * S))
    suspender, was_treated = Suspender(record.versions[0], T0), False
    for second in range(7000, 9000, 10):
        treated = second >= 7200 and not record.suspended(T0 + second * S)
        count, was_treated = 1000 - 500 * (treated + was_treated), treated
        totals = {"x": (1000, 100.5 * count), squares_of("x"): (1000, 100.5**2 * count)}
        suspensions, trip = look(suspender, record, totals, second + 10, 10)
        record = replace(record, suspensions=suspensions)
        assert not suspender.monitor.thresholds.burst.any()
        if trip:
            break
    assert trip


def test_a_mean_that_comes_in_batches_breaks_no_limit_that_it_keeps():
    reports = itertools.count()

    def rows(*_):
        return 3000 * (np.arange(1000) == 0) * (next(reports) % 3 == 0)

    assert not suspension(Metric("higher", halt_below=0.7), rows, auto_halt=False)


def test_the_wait_for_a_first_batch_halts_nothing():
    """One request in 4,000 has all of it, and the first comes just after treatment is withdrawn."""
    record = ExperimentRecord.begin(plan("e", 0, {"x": Metric("higher", halt_below=0.2)}))
    suspender = Suspender(record.versions[0], T0)
    for second in range(10, 900, 10):
        total = 4000.5 * (second % 40 == 30)
        totals = {"x": (1000, total), squares_of("x"): (1000, total**2)}
        suspensions, trip = look(suspender, record, totals, second, 10)
        record = replace(record, suspensions=suspensions)
        assert not trip
    assert [bool(one.until_us) for one in suspensions] == [True]


@pytest.mark.parametrize(("metric", "times"), [(Metric("lower"), 10), (Metric("lower", halt_above=2), 8)])
def test_many_more_bursts_of_a_cost_suspend(metric, times):
    def draw(random, treated):
        return sum(bursts(random, treated) for _ in range(times if treated else 1))

    assert all(suspension(metric, draw, seed=seed) for seed in range(10))


@pytest.mark.parametrize("on_control", [0, 0.0001])
@pytest.mark.parametrize(("timed_out", "within_s"), [(0.005, 60), (0.1, 40)])
def test_a_few_requests_that_time_out_are_harm_and_no_bursts(on_control, timed_out, within_s):
    def draw(random, treated):
        return np.where(share(on_control, timed_out)(random, treated), 30_000, random.exponential(20, 1000))

    assert all(suspension(Metric("lower"), draw, seed=seed)[0] <= within_s for seed in range(5))


@pytest.mark.parametrize("harmed", [0, 5])
@pytest.mark.parametrize("outliers_at", [(9, 10, 11), (0, 5, 11), range(0, 12, 3)], ids=str)
def test_a_few_values_on_the_good_side_do_not_make_a_metric_pass_for_bursts(harmed, outliers_at):
    reports = itertools.count()

    def draw(random, treated):
        return level(100, harmed)(random, treated) + 1e8 * (np.arange(1000) == 0) * (
            next(reports) in outliers_at
        )

    assert 0 < suspension(Metric("higher", halt_below=50), draw)[0] <= 90


def spikes(control, treatment):
    return lambda random, on: np.where(share(control, treatment)(random, on), 1e5, random.normal(20, 2, 1000))


def test_rare_timeouts_suspend_unless_control_has_them_too(monkeypatch):
    monkeypatch.setattr(f"{__name__}.BLOCK_S", 400)
    assert all(suspension(Metric("lower"), spikes(0, 0.0007), seed=seed) for seed in range(10))
    assert not any(suspension(Metric("lower"), spikes(0.001, 0.001), seed=seed) for seed in range(10))


@pytest.mark.parametrize("busiest", [7, 200])
@pytest.mark.parametrize(
    ("limit", "well", "harmed"), [(None, 0.95, 0.7), (0.9, 0.95, 0.85), (0.99, 0.999, 0.95)]
)
def test_rows_of_unequal_size_hide_no_harm_to_their_ratio(busiest, limit, well, harmed):
    def after_s(loads):
        def draw(random, treated):
            lookups = (5000 * np.array(loads) * random.uniform(0.97, 1.03, len(loads))).round()
            return {"hits": (lookups * (harmed if treated else well)).round(), "lookups": lookups}

        return suspension(Metric("higher", ratio=("hits", "lookups"), halt_below=limit), draw)[0]

    assert after_s([busiest, *[1] * 19]) == after_s([1] * 20)


def test_a_few_sources_of_unequal_size_are_no_bursts():
    def found(sizes):
        return suspension(
            Metric("higher", halt_below=2250), lambda _, on: np.tile(sizes, 2) * (0.8101 if on else 1.0101)
        )

    assert found([7000, 1000, 1000, 1000])[0] == found([2500] * 4)[0]


@pytest.mark.parametrize(("limit", "within_s"), [(None, 35), (50, 20)])
def test_a_few_timeouts_from_the_first_moment_are_no_bursts(limit, within_s):
    def draw(random, _):
        return np.where(np.arange(1000) % 500, random.normal(20, 2, 1000), 30_000)

    before = [Minute(6000, {"x": Total(6000, [120_000.5])})]
    assert suspension(Metric("lower", halt_above=limit), draw, before=before)[0] <= within_s


@pytest.mark.parametrize("better", ["higher", "lower"])
def test_bursts_that_an_agent_spreads_over_all_rows_seldom_suspend_and_hide_no_harm(better):
    metric, worse = Metric(better, series="revenue", per="requests"), 0.1 if better == "higher" else 10

    def spread(random, _):
        return np.full(1000, bursts(random, _).mean())

    def after_an_outage(random, treated):
        return level(20, 20 * worse)(random, treated) * (next(reports) not in (5, 10))

    reports = itertools.count()
    assert sum(bool(suspension(metric, spread, seed=seed)) for seed in range(30)) <= 1
    assert suspension(metric, after_an_outage)[0] <= 40
