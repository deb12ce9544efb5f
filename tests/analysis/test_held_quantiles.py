"""In holds, as in short blocks, a quantile is that of the requests and not the mean of the blocks' own."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Schedule
from switchback.analysis.results import results
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, SetAside
from tests.analysis.test_long_run_effect import plan
from tests.analysis.worlds import HOUR_US, recorded

pytestmark = pytest.mark.filterwarnings("error")


def judged(primary, level, spread=lambda stay: 2, aside=(), **lengths):
    """`level` takes a block and its stay on treatment. Gives the verdict, and the row of the p99."""
    experiment = plan(1, primary=primary, metrics={"latency_ms": Metric("lower", (0.99,))}, **lengths)
    stay = stays(Schedule.of(experiment.design).arms[0])

    def draw(random, seal):
        block = seal.plan.block
        return {"latency_ms": random.normal(level(block, stay[block]), spread(stay[block]), (13, 100))}

    at, told = experiment.start_of, {"reason": "", "created_us": experiment.end_us, "author": ""}
    set_asides = tuple(SetAside(from_us=at(block), to_us=at(block + 1), **told) for block in aside)
    record = replace(ExperimentRecord.begin(experiment), set_asides=set_asides)
    found = results(Panel.of(recorded(experiment, draw)), record)
    return found.verdict, next(row for row in found.metrics if row.statistic == "p99")


@pytest.mark.parametrize("primary", ["latency_ms.p99", "latency_ms"])
def test_stalls_that_only_holds_reach_do_not_ship_a_worse_p99(primary):
    verdict, p99 = judged(primary, lambda _, stay: 20 if not stay else 32 if stay % 30 > 27 else 15)
    assert verdict not in ("better", "no_difference") and p99.low < 9.3 < p99.high


@pytest.mark.parametrize("primary", ["latency_ms.p99", "latency_ms"])
def test_the_same_gain_ships_without_stalls(primary):
    verdict, p99 = judged(primary, lambda _, stay: 15 if stay else 20)
    assert verdict == "better" and -5.5 < p99.low < -5 < p99.high < -4.5


@pytest.mark.parametrize("start", range(75, 1000, 100))
def test_one_incident_that_decides_an_arms_p99_gives_no_verdict(start):
    verdict, _ = judged("latency_ms.p99", lambda block, _: 60 if start <= block < start + 9 else 20)
    assert verdict in ("undecided", "withheld")


def with_an_incident(arm, number=0, widening=0, is_set_aside=False):
    """A gain of 2, and one block at twice the latency, late in one round's hold on this arm."""
    lengths = {"days": 3.25, "settles_within_us": 4 * HOUR_US}
    schedule = Schedule.of(plan(1, **lengths).design)
    held = schedule.rounds[number]
    slow = held.start + held.hold * (1 if schedule.arms[0, held.start] == arm else 2) - 4
    return judged(
        "latency_ms",
        lambda block, stay: (18 if stay else 20) * (2 if block == slow else 1),
        lambda stay: 2 + bool(stay) * widening * (1 - np.exp(-(stay - 0.4) / 3)) ** 2,
        [slow] * is_set_aside,
        **lengths,
    )


@pytest.mark.parametrize("number", range(4))
def test_an_incident_under_control_hides_neither_a_gain_nor_a_harmed_p99(number):
    verdict, p99 = with_an_incident(0, number)
    assert (verdict, p99.guard) == ("better", "safe")
    verdict, p99 = with_an_incident(0, number, widening=3)
    assert verdict != "better" and p99.effect == pytest.approx(5, abs=1)


def test_one_episode_that_decides_treatments_p99_is_named_and_can_be_set_aside():
    verdict, p99 = with_an_incident(1)
    assert verdict == "undecided" and "set it aside" in p99.next_steps[0]
    assert with_an_incident(1, is_set_aside=True)[0] == "better"
