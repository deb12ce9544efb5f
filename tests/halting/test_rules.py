"""The rules that halt by themselves, fed as a server feeds them: a look every five seconds."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.halting.recent import BlockTotals, RecentBlocks
from switchback.analysis.halting.twice_as_bad import KeptWindows, twice_as_bad
from switchback.ledger.tally import Tally
from switchback.ledger.values import Summary
from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import History, Trip
from switchback.wire.stamp import Arm
from tests.schedule.world import T0, S, experiment

BLOCK_S, WASHOUT_S, LOOK_S = 600, 300, 5
PLAIN, LIMITED = Metric("lower"), Metric("lower", halt_above=0.05)


def watch(metric, rate, clusters=2, blocks=12, restart_s=None, requests=500, **changes):
    """`rate` gives the mean from the arm, the second and the cluster. Returns the trip and its second."""
    weights = {f"c{number:02}": 1.0 for number in range(clusters)}
    plan = experiment(
        weights=weights,
        block_us=BLOCK_S * S,
        washout_us=WASHOUT_S * S,
        coin="matched",
        **{"metrics": {"x": metric}, "primary": "x", **changes},
    )
    version, totals = History.begin(plan).versions[0], {}
    recent = RecentBlocks(version)
    for second in range(0, blocks * BLOCK_S, LOOK_S):
        block = second // BLOCK_S
        part = np.searchsorted(plan.edges_us, second % BLOCK_S * S, side="right") - 1
        for number, cluster in enumerate(weights):
            arm = Arm(arms(plan.design, cluster, block, 1)[0])
            empty = {name: ([0] * 13, [0.0] * 13) for name in plan.recorded_metrics}
            metrics = totals.setdefault((cluster, block), BlockTotals(cluster, block, arm, empty)).metrics
            for name, (counts, sums) in metrics.items():
                counts[part] += requests
                sums[part] += round(requests * (2 if name == "per" else rate(arm, second, number)))
        news = [one for one in totals.values() if one.block == block]
        if second == restart_s:
            recent, news = RecentBlocks(version), list(totals.values())
        if trip := recent.look(news, T0 + (second + LOOK_S) * S):
            return trip, second + LOOK_S
    return None, None


@pytest.mark.parametrize("onset_s", [0, 100, 420, 590])
def test_a_limit_trips_within_half_a_minute_in_washout_or_not(onset_s):
    trip, second = watch(LIMITED, lambda arm, second, _: 0.3 if arm and second >= onset_s else 0.01)
    assert trip == Trip(metric="x", rule="halt_above") and onset_s < second <= onset_s + 30


def test_a_lower_limit_and_a_limit_on_a_ratio():
    floor = Metric("higher", halt_below=0.8)
    assert watch(floor, lambda arm, *_: 0.7 if arm else 0.9)[0].rule == "halt_below"
    ratio = Metric("lower", ratio=("cost", "per"), halt_above=3)
    assert watch(ratio, lambda arm, *_: 7 if arm else 4)[0].rule == "halt_above"
    assert watch(ratio, lambda arm, *_: 5 if arm else 1)[0] is None


def test_a_limit_that_control_breaks_too_halts_nothing():
    assert watch(LIMITED, lambda _, second, __: 0.3 if 400 < second < 2000 else 0.01)[0] is None


def test_one_bad_moment_breaks_no_limit():
    assert watch(LIMITED, lambda arm, second, _: 1 if arm and 400 <= second < 410 else 0.01)[0] is None


def test_harm_that_comes_and_goes_breaks_a_limit():
    assert watch(LIMITED, lambda arm, second, _: 0.5 if arm and second % 10 else 0)[1] <= 45


def test_one_cluster_is_judged_by_its_last_control_block_even_after_a_takeover():
    design = experiment(weights={"c00": 1.0}, coin="matched").design
    seed = next(seed for seed in range(99) if arms(replace(design, seed=seed), "c00", 0, 2) == b"\0\1")
    alone = {"clusters": 1, "blocks": 2, "seed": seed, "restart_s": BLOCK_S + 10}
    assert watch(LIMITED, lambda *_: 0.3, **alone)[0] is None
    assert watch(LIMITED, lambda arm, *_: 0.3 if arm else 0.01, **alone)[1] <= BLOCK_S + 40


def test_a_backlog_of_old_harm_breaks_no_limit():
    plan = experiment(block_us=3600 * S, washout_us=1800 * S, metrics={"x": LIMITED}, primary="x")
    recent = RecentBlocks(History.begin(plan).versions[0])
    for look in range(1, 10):
        old = {"x": ([1000 * look] + [0] * 12, [900.0 * look] + [0.0] * 12)}
        assert recent.look([BlockTotals("a", 0, Arm.TREATMENT, old)], T0 + (1000 + look * LOOK_S) * S) is None


@pytest.mark.parametrize(("clusters", "blocks"), [(1, 8), (2, 4), (12, 1)])
def test_twice_as_bad_needs_repeats_in_time_or_over_clusters(clusters, blocks):
    trip, second = watch(PLAIN, lambda arm, *_: 0.72 if arm else 0.01, clusters)
    assert trip == Trip(metric="x", rule="twice_as_bad")
    assert (blocks - 1) * BLOCK_S + WASHOUT_S < second < blocks * BLOCK_S


def test_half_is_twice_as_bad_where_higher_is_better():
    assert watch(Metric("higher"), lambda arm, *_: 0.3 if arm else 0.9)[0]
    assert not watch(Metric("higher"), lambda arm, *_: 0.9 if arm else 0.3)[0]


@pytest.mark.parametrize(
    ("metric", "rate", "changes"),
    [
        (PLAIN, lambda arm, *_: 0.72 if arm else 0.01, {"auto_halt": False}),
        (Metric("lower", halt_above=0.9), lambda arm, *_: 0.72 if arm else 0.01, {}),
        (PLAIN, lambda arm, second, _: 900 if arm and second % BLOCK_S < WASHOUT_S else 10, {}),
        (PLAIN, lambda arm, *_: 18 if arm else 10, {}),
        (PLAIN, lambda arm, *_: 5 if arm else -5, {}),
        (PLAIN, lambda _, second, cluster: 1 if cluster and second < 5 * BLOCK_S else 0.01, {}),
        (PLAIN, lambda arm, second, _: 0.002 * (arm and second % BLOCK_S == 320), {"blocks": 8}),
    ],
    ids=["turned-off", "has-a-limit", "cold-cache", "not-twice", "negative", "incident", "rare-errors"],
)
def test_what_the_default_rule_leaves_alone(metric, rate, changes):
    assert watch(metric, rate, **changes)[0] is None


def test_a_limit_holds_with_the_default_rule_off():
    assert watch(LIMITED, lambda arm, *_: 0.3 if arm else 0.01, auto_halt=False)[0]


def test_a_metric_that_often_differs_by_chance_needs_a_longer_run():
    def after(earlier):
        sums = np.array([[*earlier, *[1.5, 9.5] * 4]])
        return twice_as_bad(
            KeptWindows(200, np.arange(sums.size, dtype=np.int8)[None] % 2, sums, np.ones_like(sums)), "lower"
        )

    assert after([1.5, 1.5] * 40) and not after([1.5, 9.5, 9.5, 1.5] * 20)


def test_excluded_requests_count_under_the_scheduled_arm_sealed_or_not():
    plan = BlockPlan("eviction", 0, 1, Arm.TREATMENT, T0, T0 + 10 * S, 2 * S, S // 2, S, ("x",))
    tally = Tally(plan, 0, format=2)
    tally.metric("x").add(7, Summary(10, 0, [1.0], {}))
    tally.excluded_metric("x").add(7, Summary(30, 0, [29.0], {}))
    totals = BlockTotals.of_tally("a", tally)
    assert (totals.arm, [by_slice[7] for by_slice in totals.metrics["x"]]) == (Arm.TREATMENT, [40, 30])
    assert BlockTotals.of_seal(tally.finish("a", T0, [], [], [])) == totals
