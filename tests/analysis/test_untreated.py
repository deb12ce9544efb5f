"""Requests that treatment did not serve are no evidence for it, and those that it did serve are not lost."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.ledger.seal import ExcludedSummary, Outlasting, OutlastingSummary, without_later_fields
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Arm
from tests.analysis.test_results import answer
from tests.analysis.worlds import HOUR_US, experiment, recorded, seals, summary

pytestmark = pytest.mark.filterwarnings("error")
SHAPE = SLICES, 200
METRICS = {
    "latency_ms": Metric("lower", (0.99,), margin_percent=5),
    "cpu_ms": Metric("lower", margin_percent=5),
}


def suspended(seal):
    return replace(
        seal,
        confirmed=(0,) * SLICES,
        excluded={"suspended": seal.confirmed},
        metrics=dict.fromkeys(seal.metrics, summary(np.zeros((SLICES, 0)))),
        excluded_metrics={k: ExcludedSummary(m.slice_counts, m.slice_sums) for k, m in seal.metrics.items()},
    )


def with_suspensions(pairs, gain=3.0, cost=0.0, incidents=(), seed=1, edit=None, strained=METRICS, **fields):
    """Treatment's blocks in these pairs run control. Both metrics are three times as high in `incidents`."""
    plan = experiment(1, 60, seed, **{"metrics": METRICS} | fields)

    def is_suspended(seal):
        return seal.plan.arm and seal.plan.block // 2 in pairs

    def draw(random, seal):
        treated, strain = seal.plan.arm * (not is_suspended(seal)), 3 if seal.plan.block in incidents else 1
        return {
            "latency_ms": (strain if "latency_ms" in strained else 1)
            * random.normal(19 - gain * treated, 2, SHAPE),
            "cpu_ms": strain * random.normal(10 + cost * treated, 1, SHAPE),
        }

    sealed = [suspended(seal) if is_suspended(seal) else seal for seal in recorded(plan, draw)]
    record = ExperimentRecord.begin(plan)
    if edit:
        record = replace(record, horizon=14).extended(replace(plan, **edit), plan.start_of(13))
    return answer(sealed, record)


def test_a_long_suspension_does_not_dilute_harm():
    found = with_suspensions(range(8, 56), cost=1)
    assert found.verdict == "harmful" and "suspended in 48 of 60 pairs" in found.notes[0]
    for row, truth in zip(found.metrics, (-3, -3, 1), strict=True):
        assert row.low < truth < row.high


def test_a_sound_change_ships_after_a_suspension_with_its_whole_effect():
    found = with_suspensions(range(8, 28))
    assert found.verdict == "better" and found.low < -3 < found.high


def test_a_run_that_was_nearly_all_suspended_has_no_numbers():
    found = with_suspensions(range(4, 60))
    assert (found.verdict, found.effect) == ("undecided", None)


@pytest.mark.parametrize("primary", ["latency_ms", "latency_ms.p99"])
def test_incidents_that_suspend_treatment_and_stay_in_control_fake_no_gain(primary):
    incidents = range(4, 120, 4)
    for seed in range(3):
        arms = [seal.plan.arm for seal in recorded(experiment(1, 60, seed), lambda *_: {"x": np.ones(SHAPE)})]
        pairs = [block // 2 for block in incidents if arms[block]]
        metrics = {"latency_ms": Metric("lower", (0.99,)), "cpu_ms": Metric("lower", margin=50)}
        found = with_suspensions(pairs, 0, 0, incidents, seed, primary=primary, metrics=metrics)
        assert found.verdict == "undecided"


@pytest.mark.parametrize(("tail", "ships"), [(1.0, True), (1.5, False)])
def test_incidents_that_suspend_treatment_and_stay_in_control_hide_no_harm_to_a_tail(tail, ships):
    """Treatment multiplies the slowest fiftieth of a guardrail. An incident slows a tenth fourfold."""
    metrics = {"latency_ms": Metric("lower"), "cpu_ms": Metric("lower", (0.99,), margin_percent=20)}
    plan, ranks = experiment(1, 200, metrics=metrics), np.arange(SHAPE[1]) / SHAPE[1]

    def is_suspended(seal):
        return seal.plan.arm and seal.plan.block % 6 == 0

    def draw(random, seal):
        cpu_ms = random.normal(10, 0.2, SHAPE) * np.where(ranks < 0.02, 2 * tail**seal.plan.arm, 1)
        cpu_ms[:, ranks >= 0.9] *= 4 if seal.plan.block % 6 == 0 else 1
        return {"latency_ms": random.normal(19 - 3 * seal.plan.arm, 2, SHAPE), "cpu_ms": cpu_ms}

    sealed = [suspended(seal) if is_suspended(seal) else seal for seal in recorded(plan, draw)]
    assert (answer(sealed, ExperimentRecord.begin(plan)).verdict == "better") == ships


def with_stragglers(latency_ms, error, metrics, requests=2000, arm=1):
    """Treatment is 3 ms faster. Two requests a slice from each of an arm's blocks end in the next block."""
    plan = experiment(1, 20, metrics={"latency_ms": Metric("lower")} | metrics)

    def draw(random, seal):
        shape = SLICES, requests
        return {"latency_ms": random.normal(19 - 3 * seal.plan.arm, 2, shape), "error": np.zeros(shape)}

    sealed, counts = recorded(plan, draw), (2,) * SLICES
    values = {"latency_ms": latency_ms, "error": error}
    totals = {name: ExcludedSummary(counts, (2.0 * value,) * SLICES) for name, value in values.items()}
    for block in range(1, plan.blocks):
        if sealed[block - 1].plan.arm == arm:
            sealed[block] = replace(sealed[block], excluded={"mixed": counts}, excluded_metrics=totals)
    return answer(sealed, ExperimentRecord.begin(plan))


@pytest.mark.parametrize(
    ("latency_ms", "error", "metrics"),
    [
        (5000, 0, {}),
        (19, 1, {"error": Metric("lower", margin=0.0005)}),
        (500, 0, {"latency_ms": Metric("lower", (0.999,))}),
    ],
    ids=["primary", "guardrail", "quantile"],
)
def test_harm_in_requests_that_end_in_a_later_block_withholds_the_verdict(latency_ms, error, metrics):
    found = with_stragglers(latency_ms, error, metrics)
    assert found.verdict == "withheld" and "requests that outlast their block" in found.headline


def test_treatment_is_not_worse_for_want_of_controls_slowest_requests():
    assert with_stragglers(-5000, 0, {"latency_ms": Metric("higher")}, arm=0).verdict == "withheld"


def test_stragglers_that_could_not_change_the_answer_are_borne():
    metrics = {"latency_ms": Metric("lower", (0.9,)), "error": Metric("lower", margin=0.01)}
    assert with_stragglers(500, 1, metrics).verdict == "better"


any_format = pytest.mark.parametrize("told", [True, False], ids=["format-5", "format-4"])
"""In format 4, what hangs until control's end has the totals of treatment's own cold start."""


@any_format
@pytest.mark.parametrize(("arms", "verdict"), [((1,), "withheld"), ((0, 1), "better")])
@pytest.mark.parametrize("ratio", [None, ("error", "one")])
def test_requests_that_hang_until_a_flip_are_charged_to_the_arm_that_held_them(arms, verdict, ratio, told):
    name = "rate" if ratio else "error"
    plan = experiment(
        1, 12, metrics={"latency_ms": Metric("lower"), name: Metric("lower", margin=0.001, ratio=ratio)}
    )

    def draw(random, seal):
        latency_ms = random.normal(19 - 3 * seal.plan.arm, 2, (SLICES, 1000))
        return {"latency_ms": latency_ms, "error": 0 * latency_ms, "one": np.ones_like(latency_ms)}

    sealed, stuck, rest = recorded(plan, draw), 0, (0,) * (SLICES - 1)
    for block in range(1, plan.blocks):
        stuck += 60 * (sealed[block - 1].plan.arm in arms)
        if sealed[block].plan.arm != sealed[block - 1].plan.arm:
            counts = (stuck + 300, *rest)
            totals = {
                "error": ExcludedSummary(counts, (stuck, *rest)),
                "one": ExcludedSummary(counts, counts),
            }
            began = outlasting(sealed[block - 1].plan.arm, stuck, dict.fromkeys(totals, stuck))
            excluded, stuck = {"mixed": (stuck, *rest), "applying": (300, *rest)}, 0
            sealed[block] = replace(
                sealed[block], excluded=excluded, excluded_metrics=totals, outlasting=began if told else None
            )
    assert answer(sealed, ExperimentRecord.begin(plan)).verdict == (verdict if told else "withheld")


def hanging(plan, arms, ends_in=0, ms=None, every=1, told=False):
    """Treatment is faster. In `arms`, one request in 200 hangs until the flip, and ends in this slice."""

    def draw(random, seal):
        latency_ms = random.normal(19 - 3 * seal.plan.arm, 2, (SLICES, 1000))
        return {"latency_ms": latency_ms, "error": 0 * latency_ms + (np.arange(1000) < 2)}

    sealed, stay = recorded(plan, draw), 0
    for block in range(1, plan.blocks):
        stay += 1
        if (arm := sealed[block - 1].plan.arm) != sealed[block].plan.arm:
            counts = tuple(60 * stay * (arm in arms and stay >= every) * (np.arange(SLICES) == ends_in))
            totals = {"latency_ms": (ms or 200 * stay) * np.array(counts), "error": counts}
            totals = {name: ExcludedSummary(ints(counts), ints(sums)) for name, sums in totals.items()}
            at, stay = block - (ends_in > 0), 0
            sealed[at] = replace(sealed[at], excluded={"mixed": ints(counts)}, excluded_metrics=totals)
            if told:
                sums = {name: each.slice_sums[0] for name, each in totals.items()}
                began = outlasting(arm, int(counts[0]), sums)
                sealed[at] = replace(sealed[at], outlasting=began)
    found = answer(sealed, ExperimentRecord.begin(plan))
    return found.verdict, {c.name for row in found.metrics for c in row.checks if c.status == "failed"}


def ints(values):
    return tuple(map(int, values))


WITHHELD, SHIPPED = ("withheld", {"outlasting"}), ("better", set())


@pytest.mark.parametrize("every", [1, 3])
def test_a_holds_hung_requests_are_not_their_own_error(every):
    """With `every` at 3, only holds have any."""
    plan = experiment(1, 96, coin="staged", hold_us=24 * HOUR_US, settles_within_us=12 * HOUR_US)
    assert (hanging(plan, (), every=every), hanging(plan, (1,), every=every)) == (SHIPPED, WITHHELD)


@pytest.mark.parametrize(("arms", "outcome"), [((1,), WITHHELD), ((0, 1), SHIPPED)])
def test_hung_requests_that_end_in_their_own_guard_window_count_against_their_arm(arms, outcome):
    plan = experiment(1, 12, metrics={"latency_ms": Metric("lower"), "error": Metric("lower", margin=0.001)})
    assert hanging(plan, arms, ends_in=SLICES - 1, ms=30) == outcome


@any_format
@pytest.mark.parametrize("ends_in", [0, SLICES - 1])
@pytest.mark.parametrize(("arms", "outcome"), [((1,), WITHHELD), ((0, 1), SHIPPED), ((), SHIPPED)])
def test_hung_requests_that_leave_the_mean_a_gain_count_against_a_quantile(arms, outcome, ends_in, told):
    plan = experiment(1, 24, metrics={"latency_ms": Metric("lower", (0.999,))})
    cannot_tell = arms and not (told or ends_in)
    assert hanging(plan, arms, ends_in, ms=200, told=told) == (WITHHELD if cannot_tell else outcome)


@pytest.mark.parametrize(("slow", "verdict"), [(10, "withheld"), (0, "better")])
def test_other_exclusions_do_not_hide_slow_stragglers_from_a_quantile(slow, verdict):
    plan = experiment(1, 24, metrics={"latency_ms": Metric("lower", (0.999,))})
    sealed = recorded(
        plan, lambda random, seal: {"latency_ms": random.normal(100 - 40 * seal.plan.arm, 10, (SLICES, 2000))}
    )
    for at, seal in enumerate(sealed):
        inside, own = 1 * (np.arange(SLICES) == 8), 0 if seal.plan.arm else slow
        totals = ExcludedSummary(
            ints(100 * inside), ints((100 * (100 - 40 * seal.plan.arm) + 250 * own) * inside)
        )
        excluded = {"mixed": ints(own * inside), "expired": ints((100 - own) * inside)}
        sealed[at] = replace(seal, excluded=excluded, excluded_metrics={"latency_ms": totals})
    assert answer(sealed, ExperimentRecord.begin(plan)).verdict == verdict


def test_harm_that_shows_only_with_suspended_requests_is_not_cleared_by_a_wider_margin():
    pairs, wider = range(20, 60), METRICS | {"cpu_ms": Metric("lower", margin_percent=500)}
    arms = np.array([seal.plan.arm for seal in seals(experiment(1, 60, 1), requests=1)])
    incidents = {block for block in np.flatnonzero(arms) if block // 2 in pairs}
    assert with_suspensions(pairs, incidents=incidents, strained=("cpu_ms",)).verdict == "harmful"
    found = with_suspensions(pairs, incidents=incidents, strained=("cpu_ms",), edit={"metrics": wider})
    assert found.verdict == "withheld"


@pytest.mark.parametrize(("arms", "outcome"), [((1,), WITHHELD), ((0, 1), SHIPPED)])
@any_format
def test_requests_that_hang_only_in_holds_count_against_a_quantile(arms, outcome, told):
    fields = {"coin": "staged", "hold_us": 24 * HOUR_US, "settles_within_us": 12 * HOUR_US}
    plan = experiment(1, 96, metrics={"latency_ms": Metric("lower", (0.999,))}, **fields)
    assert hanging(plan, arms, ms=200, every=3, told=told) == (outcome if told else WITHHELD)


def outlasting(arm, count, sums):
    """As seals say it from format 5 on."""
    metrics = {name: OutlastingSummary(count, total, (), ()) for name, total in sums.items()}
    return (Outlasting(Arm(arm), count, metrics),)


def after_cold_starts(metrics, ms, hung, cold, cold_is_mixed=False, under_way=(5, 5), told=False, old=0):
    """`hung` requests a block wait for treatment's end. `cold` takes an arm, and gives those of its start.

    The first `old` blocks are as 0.5.0 sealed them.
    """
    plan = experiment(1, 24, metrics={"latency_ms": Metric("lower")} | metrics)

    def draw(random, seal):
        latency_ms = random.normal(19 - 3 * seal.plan.arm, 2, (SLICES, 1000))
        return {"latency_ms": latency_ms, "error": 0 * latency_ms + (np.arange(1000) < 2)}

    sealed, stay, first = recorded(plan, draw), 0, np.arange(SLICES) == 0
    for block in range(1, plan.blocks):
        arm, stay, stuck, slow, usual = sealed[block].plan.arm, stay + 1, 0, 0, block % 3
        usual += under_way[sealed[block - 1].plan.arm]
        if arm != sealed[block - 1].plan.arm:
            stuck, slow, stay = hung * stay * (not arm), cold(arm, block), 0
        sums = {"latency_ms": ms * (stuck + slow) + 19 * usual, "error": stuck + slow}
        counts = ints((stuck + slow + usual) * first)
        if told:
            own = {"latency_ms": ms * stuck + 19 * usual, "error": stuck}
            sealed[block] = replace(
                sealed[block], outlasting=outlasting(sealed[block - 1].plan.arm, stuck + usual, own)
            )
        stuck, slow = (stuck + slow, 0) if cold_is_mixed else (stuck, slow)
        sealed[block] = replace(
            sealed[block],
            excluded={"mixed": ints((stuck + usual) * first), "applying": ints(slow * first)},
            excluded_metrics={
                name: ExcludedSummary(counts, ints(each * first)) for name, each in sums.items()
            },
        )
    sealed[:old] = map(without_later_fields, sealed[:old])
    return answer(sealed, ExperimentRecord.begin(plan))


@pytest.mark.parametrize(
    ("metrics", "ms"),
    [
        ({}, 3000),
        ({"error": Metric("lower", margin=0.001)}, 19),
        ({"latency_ms": Metric("lower", (0.999,))}, 100),
    ],
    ids=["primary", "guardrail", "quantile"],
)
@pytest.mark.parametrize(
    "cold",
    [
        lambda arm, block: 600,
        lambda arm, block: 200 + 40 * (block // 4 % 6) ** 2,
        lambda arm, block: 100 * arm,
    ],
    ids=["equal", "erratic", "treatments"],
)
@pytest.mark.parametrize("told", [False, True], ids=["format-4", "mixed-itself"])
def test_a_cold_start_hides_no_hung_requests(metrics, ms, cold, told):
    assert after_cold_starts(metrics, ms, 0, cold, cold_is_mixed=told, told=told).verdict == "better"
    found = after_cold_starts(metrics, ms, 30, cold, cold_is_mixed=told, told=told)
    assert found.verdict == "withheld" and "requests that outlast their block" in found.headline


def test_an_arm_with_somewhat_more_requests_under_way_is_not_charged_a_cold_start():
    metrics = {"error": Metric("lower", margin=0.001)}
    assert after_cold_starts(metrics, 19, 0, lambda *_: 600, under_way=(400, 500)).verdict == "better"


@pytest.mark.parametrize("old", range(0, 49, 4))
def test_a_cold_start_that_is_mixed_itself_hides_no_hung_requests(old):
    found = after_cold_starts({}, 3000, 30, lambda arm, block: 100 * arm, True, told=True, old=old)
    assert found.verdict == "withheld"


@any_format
def test_a_cold_start_that_is_mixed_itself_hides_no_hung_requests_in_any_format(told):
    assert after_cold_starts({}, 3000, 30, lambda arm, block: 100 * arm, True, told=told).verdict != "better"


@pytest.mark.parametrize("later", [1, 2, 3])
@pytest.mark.parametrize(("arms", "charged"), [((1,), True), ((0,), False), ((0, 1), False)])
@pytest.mark.parametrize("ratio", [None, ("error", "one")])
def test_requests_that_end_blocks_later_are_charged_to_the_arm_that_began_them(ratio, arms, charged, later):
    guardrail = {"rate" if ratio else "error": Metric("lower", margin=0.001, ratio=ratio)}
    plan = experiment(1, 20, metrics={"latency_ms": Metric("lower")} | guardrail)

    def draw(random, seal):
        latency_ms = random.normal(19 - 3 * seal.plan.arm, 2, (SLICES, 1000))
        return {"latency_ms": latency_ms, "error": 0 * latency_ms, "one": np.ones_like(latency_ms)}

    sealed, counts = recorded(plan, draw), ints(40 * (np.arange(SLICES) == 8))
    for block in range(later, plan.blocks):
        if (arm := sealed[block - later].plan.arm) in arms:
            sealed[block] = replace(
                sealed[block],
                excluded={"mixed": counts},
                excluded_metrics=dict.fromkeys(("error", "one"), ExcludedSummary(counts, counts)),
                outlasting=outlasting(arm, 40, {"error": 40, "one": 40}),
            )
    checks = answer(sealed, ExperimentRecord.begin(plan)).metrics[1].checks
    assert any((check.name, check.status) == ("outlasting", "failed") for check in checks) == charged


def test_a_run_that_was_suspended_throughout_does_not_blame_the_recording():
    found = with_suspensions(range(60))
    assert found.verdict == "undecided" and "Every sealed pair was suspended or set aside." in found.reasons
    assert "record" not in " ".join((found.headline, *found.reasons, *found.next_steps))
