"""Guardrails decide too, and the first line says what to do."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from switchback.analysis.inputs.table import Series, Totals
from switchback.analysis.verdicts.decision import analyze
from switchback.analysis.verdicts.guardrails import conclude
from switchback.ledger.seal import ExcludedSummary, UnconfirmedSpan
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord, Trip
from tests.analysis.test_results import BEGUN, PLAN, SEALS, answer
from tests.analysis.worlds import World, experiment, recorded, seals, summary

pytestmark = pytest.mark.filterwarnings("error")
TABLE = World().table(experiment(8, 40, hold_us=0, metrics={"latency_ms": Metric("lower", unit="ms")}))
TABLE = replace(TABLE, settles_within_us=0)
COUNTS = TABLE.series["latency_ms"].counts
TREATED = (TABLE.schedule.arms == 1)[..., None]
LOWER = Metric("lower")


def guarded(control, treatment, metric=LOWER, counts=COUNTS, table=TABLE, **more):
    noise = np.random.default_rng(0).normal(1, 0.01, counts.shape)
    error = Series(counts, counts * np.where(TREATED, treatment, control) * noise, metric, **more)
    return analyze(
        replace(table, confirmed=COUNTS[..., 6:].sum(axis=2), series=table.series | {"error": error})
    )


def test_a_gain_with_an_unharmed_guardrail_ships():
    found = guarded(0.01, 0.01)
    assert found.verdict == "better"
    assert found.headline.startswith("Ship it. Treatment is better: it lowers latency_ms by 4.")
    assert " ms, from 2" in found.headline and found.headline.endswith(
        "is within its margin. This run cannot rule out harm through anything that the clusters share, "
        "since they ran opposite arms."
    )


def test_a_gain_with_ninefold_errors_is_harmful():
    found = guarded(0.01, 0.09)
    assert (found.verdict, [row.verdict for row in found.metrics]) == ("harmful", ["better", "harmful"])
    assert found.headline.startswith("Do not ship. Treatment is harmful: it raises error by 800%")


@pytest.mark.parametrize(
    ("treatment", "metric", "verdict"),
    [
        (1.005, LOWER, "better"),
        (1.015, LOWER, "harmful"),
        (0.985, Metric("higher"), "harmful"),
        (1.04, Metric("lower", margin_percent=5), "better"),
        (1.06, Metric("lower", margin_percent=5), "harmful"),
        (1.06, Metric("lower", margin=0.1), "better"),
    ],
)
def test_harm_is_past_the_margin_or_one_percent(treatment, metric, verdict):
    assert guarded(1, treatment, metric).verdict == verdict


def test_a_guardrail_that_is_a_little_worse_is_in_the_first_line():
    assert guarded(1, 1.005).headline.startswith("Ship it if you accept that it raises error by 0.")


def test_no_early_look_says_to_ship_while_a_guardrails_harm_is_still_coming_into_view():
    noise = np.random.default_rng(0).normal(1, 0.2, (*COUNTS.shape[:2], 1))
    error = Series(COUNTS, COUNTS * np.where(TREATED, 1.3, 1) * noise, LOWER)
    table = replace(TABLE, series=TABLE.series | {"error": error})
    looks = [analyze(table.first(pairs)) for pairs in range(6, 41)]
    assert {look.verdict for look in looks} == {"undecided", "harmful"}
    assert any("the guardrail error may be harmed" in look.headline for look in looks)


def test_errors_where_control_has_none_are_harmful():
    assert guarded(0, 0.001).verdict == "harmful" and guarded(0, 0).verdict == "better"


def test_requests_that_fail_fast_are_harmful_though_they_move_the_traffic():
    more = np.where(TREATED, 3, 1)
    latency = TABLE.series["latency_ms"]
    table = replace(TABLE, series={"latency_ms": replace(latency, counts=COUNTS * more)})
    error = Series(COUNTS * more, COUNTS * more * 0.72 * TREATED, LOWER)
    assert analyze(replace(table, series=table.series | {"error": error})).verdict == "harmful"


def test_nothing_is_better_while_a_guardrail_has_no_data():
    found = guarded(0, 0, counts=0 * COUNTS)
    assert found.verdict == "withheld" and "the guardrail error has no valid data" in found.headline
    assert "named exactly error" in found.next_steps[0]


def test_nothing_is_better_while_a_guardrail_is_withheld():
    found = guarded(
        0.01, 0.01, invalid=0.3 * (COUNTS * TREATED)[..., 6:].sum(axis=2), counts=COUNTS * (1 - 0.3 * TREATED)
    )
    assert (found.verdict, found.metrics[1].verdict) == ("withheld", "withheld")
    assert "the guardrail error cannot be trusted: one arm records more invalid values" in found.headline


def test_a_guardrail_that_was_just_added_delays_the_verdict():
    found = guarded(
        1, 1, counts=COUNTS * (np.arange(80) >= 76)[:, None], table=replace(TABLE, stage="running")
    )
    assert found.verdict == "undecided" and found.headline.startswith("Keep it running.")


def test_a_worse_metric_is_not_also_harmful_through_its_own_quantiles():
    assert answer(seals(PLAN, factor=1.25)).verdict == "worse"


@pytest.mark.parametrize("pairs", [0, 2, 20])
def test_an_automatic_halt_is_harmful_however_early(pairs):
    trip = Trip(metric="latency_ms", rule="halt_above")
    record = structs.replace(BEGUN, horizon=40, halted_us=PLAN.start_of(2 * pairs) + 1, trip=trip)
    found = answer(SEALS, record)
    assert (found.verdict, found.effect is None) == ("harmful", pairs < 6)
    assert found.headline.startswith(f"Do not ship. Treatment is harmful: {trip}")


def crashed(block_slice, errors, arm=1):
    """Control has no errors. One block has some in one slice, all while its cache was unconfirmed."""
    plan = experiment(metrics={"latency_ms": LOWER, "error": LOWER}, settles_within_us=0)
    sealed = [
        structs.replace(s, metrics=s.metrics | {"error": summary(np.zeros((SLICES, 50)))})
        for s in seals(plan)
    ]
    at = next(at for at, seal in enumerate(sealed) if at > 60 and seal.plan.arm == arm)
    counts = tuple(errors * (index == block_slice) for index in range(SLICES))
    sealed[at] = structs.replace(
        sealed[at],
        excluded={"cache_unconfirmed": counts},
        excluded_metrics={"error": ExcludedSummary(counts, counts)},
        doubts=(UnconfirmedSpan("valkey-7", 0, 1),),
        format=2,
    )
    return answer(sealed, ExperimentRecord.begin(plan)), sealed[at]


@pytest.mark.parametrize("block_slice", [0, KEPT.start, SLICES - 1])
def test_errors_that_a_crash_excluded_block_better_and_the_crash_is_named(block_slice):
    found, seal = crashed(block_slice, 78)
    assert (found.verdict, found.metrics[1].effect) == ("withheld", 0)
    assert f"block {seal.plan.block} of {seal.cluster}, where valkey-7 was down" in found.reasons[0]


@pytest.mark.parametrize(("errors", "arm"), [(2, 1), (78, 0)])
def test_a_stray_error_or_a_crash_under_control_blocks_nothing(errors, arm):
    assert crashed(KEPT.start, errors, arm)[0].verdict == "better"


def left_out(share, control, treatment):
    counts = share * COUNTS[..., 6:].sum(axis=2)
    noise = np.random.default_rng(1).normal(1, 0.1, counts.shape)
    return Totals(counts, counts * np.where(TREATED[..., 0], treatment, control) * noise)


def test_slight_harm_among_the_excluded_blocks_better_if_it_repeats():
    washout = left_out(1, 0.01, 0.01)
    assert guarded(0.01, 0.01, excluded=left_out(0.002, 0.01, 0.5), washout=washout).verdict == "withheld"
    assert guarded(0.01, 0.01, excluded=left_out(0.002, 0.5, 0.5), washout=washout).verdict == "better"


def test_a_cold_cache_in_the_washout_is_borne_and_a_flood_of_errors_is_not():
    none = left_out(0, 0, 0)
    assert guarded(0.01, 0.01, excluded=none, washout=left_out(1, 0.01, 0.04)).verdict == "better"
    assert guarded(0.01, 0.01, excluded=none, washout=left_out(1, 0.01, 0.3)).verdict == "withheld"


@pytest.mark.parametrize("effect", np.linspace(-0.12, 0.12, 25))
def test_the_relative_interval_of_a_small_effect_is_the_absolute_one_and_ends_on_its_side_of_zero(effect):
    row = analyze(World(effect).table(experiment(2, 8))).metrics[0]
    ends = row.relative.low, row.relative.high
    assert ends == pytest.approx((row.low / row.control, row.high / row.control), rel=0.03)
    assert np.sign(ends).tolist() == np.sign((row.low, row.high)).tolist()


def with_a_tail(slow_ms, requests_in):
    """The primary metric is the median, which treatment lowers by 15%. One request in fifty is slow."""
    metrics = {"latency_ms": Metric("lower", (0.5, 0.99), margin_percent=5)}
    plan = experiment(1, 10, primary="latency_ms.p50", metrics=metrics)

    def draw(random, seal):
        usual, slow = (17, slow_ms) if seal.plan.arm else (20, 100)
        requests = requests_in(seal)
        means = np.where(np.arange(requests) % 50, usual, slow)
        return {"latency_ms": means * random.normal(1, 0.05, (SLICES, requests))}

    return answer(recorded(plan, draw), ExperimentRecord.begin(plan))


@pytest.mark.parametrize(("slow_ms", "verdict"), [(203, "harmful"), (100, "better")])
def test_a_quantile_of_the_primary_metric_is_a_guardrail_after_a_restart_too(slow_ms, verdict):
    first = seals(experiment(1, 10))
    lost = next((b, b + 1) for b in range(7, 19, 2) if first[b].plan.arm != first[b + 1].plan.arm)
    assert with_a_tail(slow_ms, lambda seal: 500 * (seal.plan.block not in lost)).verdict == verdict


@pytest.mark.parametrize(
    ("guard", "verdict", "expected"),
    [("blind", "withheld", "withheld"), ("blind", "undecided", "undecided"), ("safe", "undecided", "better")],
)
def test_no_standing_but_safe_or_bounded_lets_a_change_ship(guard, verdict, expected):
    primary, tail, _ = answer(SEALS).metrics
    assert conclude(primary, [structs.replace(tail, guard=guard, verdict=verdict)], False).verdict == expected


def test_a_guardrails_suspect_check_leaves_the_verdict_undecided():
    broken = np.random.default_rng(0).uniform(0, 0.24, 40).repeat(2)[:, None] * TREATED
    invalid, counts = (COUNTS * broken)[..., 6:].sum(axis=2), COUNTS * (1 - broken)
    error = Series(counts, counts * 0.5, Metric("lower", margin=0.04), invalid=invalid)
    table = replace(TABLE, confirmed=COUNTS[..., 6:].sum(axis=2), series=TABLE.series | {"error": error})
    looks = [analyze(table.first(pairs)) for pairs in range(6, 40)]
    doubted = [
        look
        for look in looks
        if look.metrics[0].verdict == "better" and any(c.status == "suspect" for c in look.metrics[1].checks)
    ]
    assert doubted and {look.verdict for look in doubted} == {"undecided"}
    assert "the guardrail error is in doubt: one arm records more invalid values" in doubted[0].headline
