import math

import numpy as np
from msgspec.structs import replace

from switchback.clock import Interval
from switchback.fleet.report import accounts, rows
from switchback.fleet.tally import Tally
from switchback.schedule.candidates import opened
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Arm, Stamp, Status

HISTORY = ExperimentRecord.begin(
    Experiment(
        name="e",
        weights={"a": 1},
        start_us=10_000_000,
        block_us=1_000_000,
        washout_us=300_000,
        blocks=2,
        seed=1,
        primary="hit",
        metrics={"hit": Metric("higher")},
    )
)
FIRST = (Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED),)


def add(tally, low_us, high_us=None, stamps=((),), latency_ms=None, cluster="a"):
    ones = np.ones(len(stamps), np.uint8)
    latency_ms = ones.astype(np.float32) if latency_ms is None else latency_ms
    tally.add(cluster, stamps, Interval(low_us, high_us or low_us), latency_ms, ones, 1 - ones)


def test_boundaries_are_half_open_to_the_microsecond():
    tally = Tally()
    tally.learn([HISTORY])
    for edge_us in (10_000_000, 10_300_000, 10_950_000, 12_000_000):
        assert tally.next_edge_us("a", edge_us - 1) == edge_us
        add(tally, edge_us - 1)
        add(tally, edge_us)
    assert tally.next_edge_us("a", 12_000_000) is tally.next_edge_us("b", 0) is None
    add(tally, 10_500_000, cluster="b")
    tally.turn(0)
    (account,) = accounts(tally, [HISTORY])
    assert (account.before, account.inside, account.after, account.unsure) == (1, 6, 1, 0)
    found = [(row.block, row.kept, row.count) for row in rows(tally)]
    assert found == [(-1, False, 1), (0, False, 3), (0, True, 2), (1, False, 1), (2, False, 1)]


def test_what_was_recorded_across_a_boundary_is_never_guessed():
    tally = Tally()
    tally.learn([HISTORY])
    for edge_us in (10_000_000, 11_000_000, 12_000_000):
        add(tally, edge_us - 1, edge_us)
    tally.turn(0)
    (account,) = accounts(tally, [HISTORY])
    assert (account.before, account.inside, account.after, account.unsure) == (0, 1, 0, 2)
    assert [(row.block, row.unsure_until_block) for row in rows(tally)] == [(-1, 0), (0, 1), (1, 2)]


def test_a_request_that_outlives_its_block_keeps_its_stamp():
    tally = Tally()
    tally.learn([HISTORY])
    add(tally, 10_500_000, stamps=[(), FIRST])
    add(tally, 11_000_001, stamps=[FIRST])
    tally.turn(0)
    assert {(row.block, row.stamp_block, row.arm, row.count) for row in rows(tally)} == {
        (0, 0, "treatment", 1),
        (0, None, None, 1),
        (1, 0, "treatment", 1),
    }


def test_a_candidate_is_recorded_by_its_name():
    record = ExperimentRecord.begin(
        opened(replace(HISTORY.experiment, candidates={"arc": {}, "lfu": {}}, blocks=18))
    )
    tally = Tally()
    tally.learn([record])
    add(tally, 10_500_000, stamps=[(Stamp("e", 1, 0, Arm(arm), Status.CONFIRMED),) for arm in range(3)])
    tally.turn(0)
    assert {row.arm for row in rows(tally, [record])} == {"control", "arc", "lfu"}


def test_sums_are_exact_across_processes():
    values = np.exp(np.random.default_rng(0).uniform(-2.7, 7.6, 300_000)).astype(np.float32)
    total = Tally()
    for part in np.split(values, 3):
        tally = Tally()
        tally.learn([HISTORY])
        add(tally, 10_500_000, stamps=[()] * len(part), latency_ms=part)
        tally.turn(0)
        total.merge(tally)
    (row,) = rows(total)
    assert row.sums == {"latency_ms": math.fsum(values.tolist()), "hit": 300_000, "error": 0}


def test_news_of_an_experiment_may_be_a_little_late_and_no_more():
    for turns, inside, exact in ((2, 1, True), (5, 0, False)):
        tally = Tally()
        add(tally, 10_500_000)
        for _ in range(turns):
            tally.turn()
        tally.learn([HISTORY])
        tally.turn(0)
        (account,) = accounts(tally, [HISTORY])
        assert (account.inside, account.known_in_time) == (inside, exact)
