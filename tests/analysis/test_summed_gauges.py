"""A summed gauge is 0 while no source has a series, but never where that may be for lack of a reading."""

from operator import add

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.ledger.seal import Missing
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import experiment, seals, summary

PLAN = experiment(2, 30, primary="jobs", metrics={"jobs": Metric("lower", series="queued", gauge="sum")})
EMPTY = KEPT.start + 1, KEPT.start + 3, KEPT.start + 4


def sealed(level_of):
    """`level_of` takes a seal and a slice. One source has the gauge, unless that is 0."""
    random = np.random.default_rng(1)
    for seal in seals(PLAN, requests=1):
        levels = np.array([level_of(seal, at) for at in range(SLICES)]) * random.normal(1, 0.01)
        ticks = np.diff(-(-np.array(seal.plan.edges_us()) // PLAN.tick_us)) * (levels > 0)
        counts, sums = tuple(ticks.tolist()), tuple((ticks * levels).tolist())
        jobs = replace(summary(levels[:, None]), slice_counts=counts, slice_sums=sums)
        yield replace(seal, metrics={"jobs": jobs}, confirmed=counts)


def in_bursts(seal, at):
    """Under control the queue is empty for half of the time, in the washout too."""
    return 20 if seal.plan.arm else 30 * (at % KEPT.start + KEPT.start not in EMPTY)


def answer(found):
    return results(Panel.of(found), ExperimentRecord.begin(PLAN))


def test_a_queue_that_grows_by_a_third_is_worse_though_it_was_often_empty():
    found = answer(sealed(in_bursts))
    assert found.verdict == "worse" and found.effect == pytest.approx(5, abs=0.2)


@pytest.mark.parametrize("reason", ["unread", "uncertain"])
def test_a_time_that_is_named_missing_is_not_taken_for_zero(reason):
    def named(seal):
        source, edges_us = seal.roster[0], seal.plan.edges_us()
        spans = (Missing(source.stream, source.node, *edges_us[at : at + 2], reason) for at in EMPTY)
        return replace(seal, missing=tuple(spans))

    found = answer(map(named, sealed(lambda _, at: 30 * (at not in EMPTY))))
    assert found.metrics[0].control == pytest.approx(30, abs=0.2)


def test_a_target_that_never_answers_does_not_make_a_longer_queue_a_gain():
    def with_a_stale_target(seal):
        source, plan = seal.roster[0], seal.plan
        return replace(
            seal, missing=(Missing(source.stream, source.node, plan.start_us, plan.end_us, "unread"),)
        )

    assert answer(map(with_a_stale_target, sealed(in_bursts))).verdict == "withheld"
    assert (
        answer(map(with_a_stale_target, sealed(lambda seal, _: 30 - 10 * seal.plan.arm))).verdict == "better"
    )


def test_whole_blocks_with_no_series_do_not_make_a_longer_queue_a_gain():
    found = answer(sealed(lambda seal, _: 20 if seal.plan.arm else 30 * (seal.plan.block // 2 % 2)))
    assert found.verdict == "withheld"


@pytest.mark.parametrize("how", ["sum", "mean"])
@pytest.mark.parametrize(
    ("in_washout", "blocks", "verdict"),
    [
        (10, {1}, "better"),
        (30, {1}, "better"),
        (1000, {1}, "withheld"),
        (30, {0, 1}, "harmful"),
        (1000, {0, 1}, "harmful"),
    ],
)
def test_a_gauge_that_is_gravely_worse_in_treatment_s_washout_does_not_ship(in_washout, blocks, verdict, how):
    """A pair's second block always follows a flip. The estimate itself sees washouts that follow none."""
    lag = Metric("lower", series="lag", gauge=how, margin=1.0)
    plan = replace(PLAN, primary="latency_ms", metrics={"latency_ms": Metric("lower"), "jobs": lag})
    gauges = sealed(
        lambda seal, at: in_washout if seal.plan.arm and seal.plan.block % 2 in blocks and at < 4 else 10
    )
    both = (
        replace(
            own, metrics=own.metrics | its.metrics, confirmed=tuple(map(add, own.confirmed, its.confirmed))
        )
        for own, its in zip(seals(plan), gauges, strict=True)
    )
    assert results(Panel.of(both), ExperimentRecord.begin(plan)).verdict == verdict
