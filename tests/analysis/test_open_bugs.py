"""Wrong answers that have no fix yet. Each test says what should hold."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.signal import lfilter

from switchback.analysis import planning
from switchback.analysis.decision import analyze
from switchback.analysis.panel import Panel
from switchback.analysis.results import results
from switchback.analysis.shapes import stays
from switchback.analysis.table import Schedule, Series, Table
from switchback.ledger.seal import Member
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import History
from tests.analysis.test_launch import adding, plan
from tests.analysis.test_rule import hours_on
from tests.analysis.worlds import HOUR_US, World, experiment, recorded

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)
TWO_WEEKS = experiment(1, pairs=168, seed=2, coin="staged", settles_within_us=None)


def test_a_leak_does_not_ship_when_rosters_show_that_a_restart_split_the_longest_hold():
    stay = stays(Schedule.of(TWO_WEEKS.design).arms[0])
    restart = stay.argmax() - stay.max() // 2

    def draw(random, seal):
        hours = min(stay[seal.plan.block], (seal.plan.block - restart) % len(stay))
        return {"latency_ms": random.normal(20 - seal.plan.arm + 3 * (hours > 45), 2, (13, 50))}

    sealed = [
        replace(seal, roster=(Member(("b" if seal.plan.block >= restart else "a") * 32, "app", "app"),))
        for seal in recorded(TWO_WEEKS, draw)
    ]
    assert results(Panel.of(sealed), History.begin(TWO_WEEKS)).verdict != "better"


def test_a_wrong_settles_within_ships_no_loss():
    table = World().table(plan(4, days=2, settles_within_us=0))
    assert analyze(adding(table, lambda arms, share: 3 * (hours_on(arms, 36) > 2))).verdict != "better"


def power(history_days, wander, idle):
    """Of two weeks, for the gain that a plan says they find in four runs of five."""

    def fleet(seed, days):
        random = np.random.default_rng(seed)
        counts = 1e4 * (random.random((4, 24 * days)) >= idle).repeat(2, axis=1)
        slow = lfilter([0.2], [1, -0.98], random.normal(size=counts.shape[1]))
        return counts, counts * (20 + wander * slow + random.normal(0, 0.1, counts.shape))

    question = planning.Question(HOUR_US, HOUR_US // 2, duration_us=14 * 24 * HOUR_US)
    gain = planning.plan(*fleet(0, history_days), HOUR_US // 2, question).detectable

    def ships(seed):
        ours = experiment(4, 168, seed, coin="staged", settles_within_us=None)
        schedule, (counts, sums) = Schedule.of(ours.design), (a.reshape(4, -1, 2) for a in fleet(seed, 14))
        series = {"m": Series(counts, sums - gain * counts * schedule.arms[..., None], Metric("lower"))}
        return (
            analyze(Table(tuple(ours.weights), schedule, 1, "m", series, block_us=HOUR_US)).verdict
            == "better"
        )

    return np.mean([ships(seed) for seed in range(1, 31)])


def test_a_plan_from_one_day_of_history_has_about_the_power_that_it_says():
    assert power(history_days=1, wander=0.4, idle=0) > 0.6


def test_a_plan_allows_for_the_checks_that_gaps_like_its_historys_will_fail():
    assert power(history_days=14, wander=0, idle=0.1) > 0.6
