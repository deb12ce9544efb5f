"""What was changed after numbers could be seen cannot improve the verdict unannounced."""

import pytest
from msgspec.structs import replace

from switchback.analysis.verdicts.edits import could_flatter
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord, SetAside
from tests.analysis.test_results import answer, edited
from tests.analysis.worlds import experiment, recorded, seals

LATENCY = {"latency_ms": Metric("lower")}
PLAN = experiment(metrics=LATENCY | {"hit": Metric("higher")}, settles_within_us=0)
"""Treatment lowers both by a fifth."""


@pytest.mark.parametrize(
    ("hit", "note"),
    [
        ({}, "removed the guardrail hit"),
        ({"hit": Metric("lower")}, "made lower better for hit"),
        ({"hit": Metric("higher", margin_percent=50)}, "changed the margin of hit"),
    ],
)
def test_a_harmed_guardrail_cannot_be_edited_away(hit, note):
    found = answer(*edited(24, replace(PLAN, metrics=LATENCY | hit), PLAN))
    assert found.verdict == "withheld" and "an edit turned it from harmful to better" in found.headline
    assert note in found.notes[0]


def test_reversing_the_primary_metric_does_not_make_it_better():
    first = replace(PLAN, metrics={"latency_ms": Metric("higher")})
    found = answer(*edited(24, replace(PLAN, metrics=LATENCY), first))
    assert found.verdict == "withheld" and "from worse to better" in found.headline


def test_an_edit_before_any_numbers_is_free():
    found = answer(*edited(10, replace(PLAN, metrics=LATENCY), PLAN))
    assert (found.verdict, found.notes) == ("better", ())


def test_a_misspelt_guardrail_may_be_removed():
    sealed, record = edited(24, replace(PLAN, metrics=LATENCY), PLAN)
    found = answer((replace(s, metrics={"latency_ms": s.metrics["latency_ms"]}) for s in sealed), record)
    assert found.verdict == "better" and "removed the guardrail hit" in found.notes[0]


CPU = LATENCY | {"cpu_ms": Metric("lower", margin_percent=4)}


def costly(first, second, at_block, end, cost=2.0, **changes):
    """Treatment is faster everywhere, and before the edit it costs more CPU in the second cluster."""

    def draw(random, seal):
        extra = cost * seal.plan.arm * (seal.cluster == "cache-01" and seal.plan.block < at_block)
        means = {"latency_ms": 19 - 3 * seal.plan.arm, "cpu_ms": 10 + extra}
        return {name: random.normal(means[name], 0.2, (SLICES, 50)) for name in seal.plan.metrics}

    record = replace(ExperimentRecord.begin(first), horizon=at_block).extended(
        second, first.start_of(at_block - 1)
    )
    sealed = recorded(first, draw, range(at_block)) + recorded(second, draw, range(at_block, 150))
    return answer((seal for seal in sealed if seal.plan.block < end), replace(record, **changes))


FIRST = experiment(2, 75, metrics=CPU, coin="staged")
CUTS = {
    "guardrail": ({"metrics": LATENCY}, 24),
    "cluster": ({"weights": {"cache-00": 1}}, 150),
    "more clusters": ({"weights": experiment(9).weights}, 150),
    "source": ({"metrics": CPU | {"cpu_ms": replace(CPU["cpu_ms"], scale=1.0)}}, 150),
    "washout": ({"washout_us": FIRST.washout_us + 1}, 150),
    "coin and guardrail": ({"coin": "fleet", "metrics": LATENCY}, 150),
}


@pytest.mark.parametrize("cut", CUTS)
def test_harm_that_stood_at_an_edit_is_not_cleared_by_cutting_off_its_data(cut):
    changes, end = CUTS[cut]
    assert costly(FIRST, FIRST, 14, 12).verdict == "harmful"
    found = costly(FIRST, replace(FIRST, **changes), 14, end)
    assert found.verdict == "withheld" and "an edit turned it from harmful to better" in found.headline


@pytest.mark.parametrize("cut", CUTS)
def test_the_same_edits_cost_a_harmless_change_nothing(cut):
    changes, end = CUTS[cut]
    assert costly(FIRST, replace(FIRST, **changes), 14, end, cost=0).verdict == "better"


def test_a_set_aside_does_not_clear_the_harm_that_stood_at_an_edit():
    aside = SetAside(from_us=0, to_us=FIRST.start_of(14), reason="", created_us=0, author="")
    assert (
        costly(FIRST, replace(FIRST, **CUTS["cluster"][0]), 14, 150, set_asides=(aside,)).verdict
        == "withheld"
    )


@pytest.mark.parametrize("harm_from", [0, 14])
def test_harm_is_not_cleared_by_widening_its_margin_and_then_cutting_off_its_data(harm_from):
    wider = replace(FIRST, metrics=LATENCY | {"cpu_ms": Metric("lower", margin_percent=50)})
    record = replace(ExperimentRecord.begin(FIRST), horizon=14).extended(wider, FIRST.start_of(13))
    record = replace(record, horizon=60).extended(replace(wider, coin="fleet"), FIRST.start_of(59))

    def draw(random, seal):
        means = {
            "latency_ms": 19 - 3 * seal.plan.arm,
            "cpu_ms": 10 + 2 * seal.plan.arm * (seal.plan.block >= harm_from),
        }
        return {name: random.normal(mean, 0.2, (SLICES, 50)) for name, mean in means.items()}

    sealed = recorded(FIRST, draw, range(60)) + recorded(record.experiment, draw, range(60, 90))
    assert answer(sealed, record).verdict == "withheld"


def test_a_new_treatment_is_judged_afresh():
    assert costly(FIRST, replace(FIRST, treatment={"depth": 2}), 14, 150).verdict == "better"


def test_an_edit_of_the_clusters_is_announced():
    found = costly(FIRST, replace(FIRST, weights={"cache-00": 1, "new": 1}), 14, 40, cost=0)
    assert "removed the cluster cache-01, and added the cluster new" in found.notes[0]


def test_a_cluster_that_edits_took_out_for_a_while_lost_nothing():
    whole = experiment(2, 30, coin="independent")
    alone, record = replace(whole, weights={"cache-00": 1}), ExperimentRecord.begin(whole)
    for block, plan in ((10, alone), (40, whole)):
        record = replace(record, horizon=block).extended(plan, whole.start_of(block - 1))
    found = answer(
        seals(whole, range(10)) + seals(alone, range(10, 40)) + seals(whole, range(40, 60)), record
    )
    checks = {check.name: check.finding for check in found.metrics[0].checks}
    assert found.verdict == "better" and checks["hidden_effect"].startswith("Nothing was lost")


def test_an_extended_run_is_still_running_at_its_first_end():
    first = experiment(pairs=10)
    longer = replace(first, blocks=28)
    record = replace(ExperimentRecord.begin(first), horizon=16).extended(longer, first.start_of(15))
    found = answer(seals(longer, range(20), factor=1.3), record)
    assert (found.look, found.running) == ("final", True) and found.headline.startswith("Halt it")


def after_two_edits(second, third, first=None, made=(21, 21)):
    """Both take effect at block 24, so the first of them never does. `made` are blocks."""
    first = first or replace(PLAN, metrics=LATENCY)
    record = replace(ExperimentRecord.begin(first), horizon=24)
    for plan, block in zip((second, third), made, strict=True):
        record = record.extended(plan, first.start_of(block))
    assert [version.first_block for version in record.versions] == [0, 24, 24]
    return answer(seals(first), record)


@pytest.mark.parametrize(
    "mistake",
    [
        {"metrics": {"latency_ms": Metric("higher")}},
        {"metrics": {"typo": Metric("lower")}, "primary": "typo"},
    ],
)
def test_an_edit_that_is_undone_before_it_takes_effect_changes_nothing(mistake):
    found = after_two_edits(replace(PLAN, **mistake), replace(PLAN, metrics=LATENCY))
    assert (found.verdict, found.notes) == ("better", ())


def test_a_blind_edit_that_never_takes_effect_does_not_excuse_the_one_that_replaces_it():
    found = after_two_edits(replace(PLAN, auto_halt=False), replace(PLAN, metrics=LATENCY), PLAN, (5, 21))
    assert found.verdict == "withheld" and "from harmful to better" in found.headline


def with_wider_margin(cpu_ms, before, after):
    """The edit comes at pair 16 of 40. `cpu_ms` takes a generator and a plan of a block."""
    first = experiment(1, 40, metrics=LATENCY | {"cpu_ms": before})
    second = replace(first, metrics=LATENCY | {"cpu_ms": after})
    record = replace(ExperimentRecord.begin(first), horizon=32).extended(second, first.start_of(31))

    def draw(random, seal):
        latency_ms = random.normal(19 - 3 * seal.plan.arm, 2, (SLICES, 200))
        return {"latency_ms": latency_ms, "cpu_ms": cpu_ms(random, seal.plan)}

    return answer(recorded(first, draw), record)


@pytest.mark.parametrize(("harm", "verdict"), [(12, "withheld"), (0, "better")])
def test_harm_that_stood_at_a_wider_margin_is_not_cleared_by_fading(harm, verdict):
    def cpu_ms(random, plan):
        return random.normal(100 + harm * plan.arm * (plan.block < 32), 3, (SLICES, 200))

    margins = (Metric("lower", margin_percent=each) for each in (5, 30))
    assert with_wider_margin(cpu_ms, *margins).verdict == verdict


@pytest.mark.parametrize(("level", "unit"), [(0.97, "share"), (97, "")])
@pytest.mark.parametrize(("loss", "verdict"), [(0.006, "withheld"), (0, "better")])
def test_harm_to_a_rate_of_successes_is_not_cleared_by_another_unit(level, unit, loss, verdict):
    def rate(random, plan):
        return level * random.normal(1 - loss * plan.arm, 0.002, (SLICES, 200))

    found = with_wider_margin(rate, Metric("higher", unit="" if unit else "%"), Metric("higher", unit=unit))
    assert found.verdict == verdict and "changed the unit of cpu_ms" in found.notes[0]


def test_reading_a_counter_another_way_could_flatter():
    added = Metric("lower", series="errors", per="requests", counter="added")
    plans = (
        replace(PLAN, metrics=LATENCY | {"error": each})
        for each in (added, replace(added, counter="observed"))
    )
    assert could_flatter(*plans)


def test_a_unit_that_is_only_shown_may_be_edited():
    first = replace(PLAN, metrics=LATENCY)
    found = answer(*edited(24, replace(PLAN, metrics={"latency_ms": Metric("lower", unit="ms")}), first))
    assert (found.verdict, found.notes) == ("better", ())


def test_harm_to_a_quantile_is_not_cleared_by_a_coarser_precision():
    def cpu_ms(random, plan):
        return random.normal(100, 3 + 4 * plan.arm, (SLICES, 200))

    before = Metric("lower", (0.9,), margin_percent=2)
    found = with_wider_margin(cpu_ms, before, replace(before, margin_percent=30, precision_percent=10))
    assert found.verdict == "withheld" and "lowered the precision of cpu_ms" in found.notes[0]


@pytest.mark.parametrize(("margin", "verdict"), [(4.9, "better"), (5.1, "withheld")])
def test_only_a_wider_margin_brings_back_the_verdict_that_stood(margin, verdict):
    def cpu_ms(random, plan):
        return random.normal(100 + (8 if plan.block < 32 else -8) * plan.arm, 3, (SLICES, 200))

    margins = (Metric("lower", margin_percent=each) for each in (5, margin))
    assert with_wider_margin(cpu_ms, *margins).verdict == verdict
