"""The rule that halts on sealed blocks."""

from itertools import product

import numpy as np
import pytest

from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, Trip
from switchback.server.watch.rules.comparisons import KeptWindows, follows_the_coin
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.wire.stamp import Arm
from tests.schedule.world import S, experiment

PLAIN, LIMITED = Metric("lower"), Metric("lower", halt_above=0.05)


def watch(metric, rate, clusters=2, blocks=16, requests=lambda arm: 500, **changes):
    """`rate` gives the mean from the arm, the block and the cluster. Returns the trip and its block."""
    weights = {f"c{number:02}": 1.0 for number in range(clusters)}
    plan = experiment(
        weights=weights, block_us=600 * S, metrics={"x": metric}, primary="x", **{"coin": "matched"} | changes
    )
    recent = RecentBlocks(ExperimentRecord.begin(plan).versions[0])
    for block in range(blocks):
        for number, cluster in enumerate(weights):
            arm = Arm(arms(plan.design, cluster, block, 1)[0])
            count = requests(arm)
            kept = {
                name: (count, round(count * (2 if name == "per" else rate(arm, block, number))))
                for name in plan.recorded_metrics
            }
            recent.add(cluster, block, arm, kept)
        if trip := recent.trip(plan.start_of(block + 1)):
            return trip, block + 1
    return None, None


@pytest.mark.parametrize(("clusters", "blocks"), [(1, 16), (2, 16), (12, 16)])
@pytest.mark.parametrize(("metric", "rule"), [(PLAIN, "twice_as_bad"), (LIMITED, "halt_above")])
def test_harm_needs_repeats_in_time(clusters, blocks, metric, rule):
    found = watch(metric, lambda arm, *_: 0.72 if arm else 0.01, clusters)
    assert found == (Trip(metric="x", rule=rule), blocks)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="By seals alone, a final halt needs 16 blocks.")
@pytest.mark.parametrize(("clusters", "blocks"), [(1, 8), (2, 4), (12, 4)])
@pytest.mark.parametrize(("metric", "rule"), [(PLAIN, "twice_as_bad"), (LIMITED, "halt_above")])
def test_plain_harm_in_seals_halts_within_eight_blocks(clusters, blocks, metric, rule):
    found = watch(metric, lambda arm, *_: 0.72 if arm else 0.01, clusters)
    assert found == (Trip(metric="x", rule=rule), blocks)


def test_a_lower_limit_and_a_limit_on_a_ratio():
    floor = Metric("higher", halt_below=0.8)
    assert watch(floor, lambda arm, *_: 0.7 if arm else 0.9)[0].rule == "halt_below"
    ratio = Metric("lower", ratio=("cost", "per"), halt_above=3)
    assert watch(ratio, lambda arm, *_: 7 if arm else 4)[0].rule == "halt_above"
    assert watch(ratio, lambda arm, *_: 5 if arm else 1, auto_halt=False)[0] is None
    assert watch(ratio, lambda arm, *_: 5 if arm else 1)[0].rule == "twice_as_bad"


def test_half_is_twice_as_bad_where_higher_is_better():
    assert watch(Metric("higher"), lambda arm, *_: 0.3 if arm else 0.9)[0]
    assert not watch(Metric("higher"), lambda arm, *_: 0.9 if arm else 0.3)[0]


def test_traffic_that_vanishes_in_every_treated_block_is_harm():
    assert watch(PLAIN, lambda *_: 1, requests=lambda arm: 0 if arm else 500)[0].rule == "traffic_vanished"
    assert watch(PLAIN, lambda *_: 1, requests=lambda arm: 200 if arm else 500)[0] is None


@pytest.mark.parametrize(
    ("metric", "rate", "changes"),
    [
        (PLAIN, lambda arm, *_: 0.72 if arm else 0.01, {"auto_halt": False}),
        (
            Metric("lower", margin=0.8, halt_above=0.9, unit="failures"),
            lambda arm, *_: 0.72 if arm else 0.01,
            {},
        ),
        (PLAIN, lambda arm, *_: 18 if arm else 10, {}),
        (PLAIN, lambda arm, *_: 5 if arm else -5, {}),
        (PLAIN, lambda _, block, cluster: 1 if cluster and block < 5 else 0.01, {}),
        (PLAIN, lambda arm, *_: 0.002 * arm, {"clusters": 1}),
        (LIMITED, lambda arm, *_: 0.3 if arm else 0.1, {"auto_halt": False}),
        (LIMITED, lambda arm, _, cluster: 0.06 if arm and cluster < 2 else 0.01, {"clusters": 8}),
    ],
    ids=["off", "accepted", "not-twice", "negative", "incident", "rare", "control-too", "few-clusters"],
)
def test_what_the_rule_leaves_alone(metric, rate, changes):
    assert watch(metric, rate, **changes)[0] is None


def test_a_limit_holds_with_the_default_rule_off():
    assert watch(LIMITED, lambda arm, *_: 0.3 if arm else 0.01, auto_halt=False)[0]


def test_a_limit_on_the_good_side_leaves_the_default_rule_on():
    stored = Metric("lower", halt_below=0.001)
    assert watch(stored, lambda arm, *_: 0.72 if arm else 0.01)[0].rule == "twice_as_bad"


def test_a_metric_that_often_differs_by_chance_needs_a_longer_run():
    def after(earlier):
        sums = np.array([[*earlier, *[1.5, 9.5] * 10]])
        by_turns = np.arange(sums.size, dtype=np.int8)[None] % 2
        return follows_the_coin(KeptWindows(200, by_turns, sums, np.ones_like(sums)), 1, 2)

    assert after([1.5, 1.5] * 40) and not after([1.5, 9.5, 9.5, 1.5] * 20)


@pytest.mark.parametrize("coin", ["fleet", "matched", "staged"])
@pytest.mark.parametrize("clusters", [1, 2])
@pytest.mark.parametrize(
    "busy",
    [
        lambda block, row: block % 2,
        lambda block, row: (block + row) % 2,
        lambda block, row: (block + 1) // 2 % 2,
        lambda block, row: block >= 24 and block % 2,
    ],
    ids=["every-other-block", "staggered", "across-pairs", "begins-later"],
)
def test_a_periodic_job_halts_hardly_any_harmless_experiment(coin, clusters, busy):
    def rate(_, block, row):
        return 50.5 if busy(block, row) else 20.5

    runs = [watch(PLAIN, rate, clusters, 40, coin=coin, seed=seed) for seed in range(100)]
    assert sum(trip is not None for trip, _ in runs) <= 2  # One in a hundred, and its sampling error.


def test_fewer_values_of_the_primary_are_not_fewer_requests():
    def trip(requests):
        plan = experiment(coin="matched", metrics={"x": PLAIN}, primary="x")
        recent = RecentBlocks(ExperimentRecord.begin(plan).versions[0])
        for block, cluster in product(range(16), plan.weights):
            arm = Arm(arms(plan.design, cluster, block, 1)[0])
            misses = 50 if arm else 400
            recent.add(cluster, block, arm, {"x": (misses, 99.5 * misses)}, requests(misses))
        return recent.trip(plan.start_of(16))

    assert trip(lambda _: 1000) is None and trip(lambda misses: 2 * misses).rule == "traffic_vanished"


@pytest.mark.parametrize(("clusters", "blocks"), [(1, 8), (2, 4)])
def test_a_halt_within_eight_blocks_would_end_too_many_harmless_experiments(clusters, blocks):
    """A job in every other block gives the seals of plain harm for as long as it falls on treatment."""
    weights = {f"c{number:02}": 1.0 for number in range(clusters)}
    jobs = [bytes((block + row) % 2 for block in range(blocks)) for row in range(clusters)]
    designs = (experiment(weights=weights, coin="matched", seed=seed).design for seed in range(1000))
    assert sum([arms(design, name, 0, blocks) for name in weights] == jobs for design in designs) > 40
