"""From seals and a history: which blocks count, and as which look."""

import random
from collections.abc import Iterable
from itertools import chain, groupby

import msgspec
import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import PartBuilder
from switchback.analysis.report import Results
from switchback.analysis.results import pilot, results
from switchback.errors import InputError
from switchback.ledger.seal import Missing, Seal
from switchback.schedule.changes import halt
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import HOUR_US, experiment, seals

pytestmark = pytest.mark.filterwarnings("error")
PLAN = experiment(metrics={"latency_ms": Metric("lower", (0.5, 0.99))})
SEALS = seals(PLAN)
BEGUN = ExperimentRecord.begin(PLAN)


def panel_of(sealed: Iterable[Seal]) -> Panel:
    return Panel.of(sealed)


def answer(sealed: Iterable[Seal], record: ExperimentRecord = BEGUN) -> Results:
    found = results(panel_of(sealed), record)
    assert msgspec.json.decode(msgspec.json.encode(found), type=Results) == found
    return found


def edited(
    at_block: int, new: Experiment, first: Experiment = PLAN, factor: float = 0.8
) -> tuple[list[Seal], ExperimentRecord]:
    record = replace(ExperimentRecord.begin(first), horizon=at_block).extended(
        new, first.start_of(at_block - 1)
    )
    return seals(first, range(at_block)) + seals(new, range(at_block, new.blocks), factor), record


@pytest.mark.parametrize(("lost_blocks", "early"), [(3, "undecided"), (60, "withheld")])
def test_a_start_with_no_confirmed_arm_withholds_a_run_only_while_that_goes_on(
    lost_blocks: int, early: str
) -> None:
    plan = experiment(1, 30)
    sealed = [
        replace(seal, excluded={"expired": seal.confirmed}, confirmed=(0,) * len(seal.confirmed), metrics={})
        if seal.plan.block < lost_blocks
        else seal
        for seal in seals(plan)
    ]
    first, last = (answer(each, ExperimentRecord.begin(plan)) for each in (sealed[:12], sealed))
    assert first.verdict == early and "may have run the wrong arm" in first.headline
    assert last.verdict == ("better" if early == "undecided" else "withheld")


def test_means_and_quantiles_find_the_truth() -> None:
    found = answer(SEALS)
    assert (found.verdict, found.look, found.pairs) == ("better", "final", 20)
    controls = {"mean": 10 * np.exp(0.125), "p50": 10, "p99": 10 * np.exp(0.5 * 2.3263)}
    assert [row.statistic for row in found.metrics] == list(controls)
    for row in found.metrics:
        assert row.low < -0.2 * controls[row.statistic] < row.high < 0
        assert row.relative.low < -0.2 < row.relative.high


def test_order_and_the_division_into_parts_change_nothing() -> None:
    pairs = [list(pair) for _, pair in groupby(sorted(SEALS, key=pair_of), pair_of)]
    random.Random(0).shuffle(pairs)
    panel = Panel()
    for at in range(0, len(pairs), 7):
        builder = PartBuilder()
        for seal in chain(*pairs[at : at + 7]):
            builder.add(seal, seal.digest())
        panel.merge(part := builder.build())
        results(panel, BEGUN)
        panel.remove(part)
        panel.merge(part)
    assert msgspec.json.encode(results(panel, BEGUN)) == msgspec.json.encode(results(Panel.of(SEALS), BEGUN))


def pair_of(seal: Seal) -> tuple[str, int]:
    return seal.cluster, seal.plan.block // 2


def test_only_the_unbroken_run_counts_and_its_seals_are_named() -> None:
    found = answer(seal for seal in SEALS if (seal.cluster, seal.plan.block) != ("cache-02", 17))
    used = sorted((seal for seal in SEALS if seal.plan.block < 16), key=lambda seal: seal.cluster)
    digest = blake3(b"".join(bytes.fromhex(seal.digest()) for seal in used)).hexdigest()
    assert msgspec.structs.astuple(found.seals) == (0, 15, 64, digest)
    assert found == answer(used) and found.look == "interim"


def test_a_cluster_that_has_sealed_nothing_holds_up_every_number() -> None:
    found = answer(seal for seal in SEALS if seal.cluster != "cache-03")
    assert (found.pairs, found.effect, found.seals, found.verdict) == (0, None, None, "undecided")


def test_a_halt_keeps_the_pairs_that_ended_before_it_as_an_interim_look() -> None:
    found = answer(SEALS, replace(BEGUN, horizon=40, halted_us=PLAN.start_of(26) - 1))
    assert (found.pairs, found.look) == (12, "interim") and "halted" in found.notes[0]
    assert found.low == answer(SEALS[: 24 * 4]).low


def test_a_halt_before_the_start_has_no_results() -> None:
    assert answer([], replace(BEGUN, halted_us=-5 * HOUR_US)).pairs == 0


@pytest.mark.parametrize("blocks", [32, 60])
def test_moving_the_end_after_a_look_buys_no_final_interval(blocks: int) -> None:
    sealed, record = edited(30, replace(PLAN, blocks=blocks))
    found = answer(sealed, record)
    assert (found.pairs, found.look) == (blocks // 2, "interim") and "duration" in found.notes[0]


def test_the_first_end_of_an_extended_experiment_is_still_its_final_look() -> None:
    sealed, record = edited(30, replace(PLAN, blocks=60))
    assert answer(sealed[: 40 * 4], record).look == "final"


def test_moving_the_end_before_any_numbers_is_free() -> None:
    assert answer(*edited(10, replace(PLAN, blocks=60))).look == "final"


@pytest.mark.parametrize("changes", [{"treatment": {"policy": "sieve"}}, {"washout_us": HOUR_US // 4}])
def test_a_new_question_starts_the_run_again(changes: dict[str, object]) -> None:
    found = answer(*edited(20, replace(PLAN, **changes), factor=1.25))
    assert (found.seals.first_block, found.pairs, found.look, found.verdict) == (20, 10, "final", "worse")


def test_clusters_may_join_and_leave() -> None:
    weights = {"cache-00": 1.0, "cache-01": 0.5, "cache-03": 0.2, "a-new": 0.7, "z-new": 0.1}
    found = answer(*edited(20, replace(PLAN, weights=weights)))
    assert (found.pairs, found.seals.count, found.verdict) == (20, 20 * 4 + 20 * 5, "better")
    assert [each.share for each in found.metrics[0].clusters] == pytest.approx(
        np.array([2, 2, 2, 1, 2, 2]) / 11
    )


def test_a_metric_that_is_added_late_uses_the_blocks_that_have_it() -> None:
    found = answer(*edited(26, replace(PLAN, metrics=PLAN.metrics | {"cpu": Metric("lower")})))
    assert (found.pairs, found.metrics[-1].metric, found.metrics[-1].verdict) == (20, "cpu", "better")


def test_an_experiment_with_no_nodes_passes_no_check() -> None:
    found = answer(
        replace(seal, roster=(), confirmed=(0,) * len(seal.confirmed), metrics={}) for seal in SEALS
    )
    statuses = {check.name: check.status for check in found.metrics[0].checks}
    assert (
        found.verdict == "undecided" and statuses["loss"] == "untested" and "passed" not in statuses.values()
    )


def test_a_metric_that_nobody_records_is_named() -> None:
    found = answer(replace(seal, metrics={}) for seal in SEALS)
    assert found.verdict == "undecided" and "value of latency_ms" in found.reasons[0]
    (step,) = found.next_steps
    assert "record a number named exactly latency_ms" in step


def test_nobody_is_told_to_record_a_metric_that_agents_make_from_series() -> None:
    record = ExperimentRecord.begin(
        experiment(metrics={"latency_ms": Metric("lower", series="latency_seconds")})
    )
    (step,) = answer((replace(seal, metrics={}) for seal in SEALS), record).next_steps
    assert "create --check" in step and "record a number" not in step


@pytest.mark.parametrize("count", [None, 100])
def test_missing_spans_in_one_arm_withhold_every_statistic(count: int | None) -> None:
    def silenced(seal: Seal) -> Seal:
        span = Missing("a" * 32, "app-1", seal.plan.start_us, seal.plan.end_us, "silent", count)
        return replace(seal, missing=(span,)) if seal.plan.arm else seal

    assert [row.verdict for row in answer(map(silenced, SEALS)).metrics] == ["withheld"] * 3


def test_what_goes_wrong_inside_the_washout_does_not_count() -> None:
    def troubled(seal: Seal) -> Seal:
        span = Missing("a" * 32, "app-1", seal.plan.start_us, seal.plan.start_us + 1000, "dropped", 9)
        return (
            replace(seal, missing=(span,), excluded={"applying": (500,) + (0,) * 12})
            if seal.plan.arm
            else seal
        )

    assert answer(map(troubled, SEALS)).metrics == answer(SEALS).metrics


def test_a_node_stuck_on_treatment_contaminates_control() -> None:
    found = answer(
        seal if seal.plan.arm else replace(seal, excluded={"apply_failed": (3,) * 13}) for seal in SEALS
    )
    assert any("contamination" in reason for reason in found.reasons)


def test_quantiles_follow_the_mean_to_the_long_holds() -> None:
    plan = experiment(16, 84, metrics=PLAN.metrics, coin="mixed", settles_within_us=None)
    quick, slow = seals(plan, factor=0.8, requests=10), seals(plan, factor=1.25, requests=10)
    arms = [seal.plan.arm for seal in quick]
    settled = [index >= 48 and all(arms[index - 48 : index : 16]) for index in range(len(quick))]
    found = answer(
        (b if late else a for a, b, late in zip(quick, slow, settled, strict=True)),
        ExperimentRecord.begin(plan),
    )
    assert [(row.basis, row.verdict) for row in found.metrics[:2]] == [
        ("long_holds", "worse"),
        ("long_holds", "harmful"),
    ]
    assert found.metrics[1].effect == pytest.approx(2.5, rel=0.15)


def test_an_edit_that_moves_the_holds_loses_only_the_one_in_progress() -> None:
    first = experiment(16, 64, coin="mixed", settles_within_us=12 * HOUR_US)
    found = answer(*edited(44, replace(first, blocks=200), first))
    assert (found.design, found.verdict) == ("paired_with_holds", "better")
    assert found.metrics[0].long_holds.low < found.effect < found.metrics[0].long_holds.high


def test_a_pilot_is_history_without_the_effect() -> None:
    found = pilot(panel_of(SEALS), BEGUN)
    assert (found.block_us, np.shape(found.counts)) == (HOUR_US, (4, 40))
    assert np.std(np.divide(found.sums, found.counts)) < 0.4
    with pytest.raises(InputError, match="needs 6"):
        pilot(Panel(), BEGUN)


def test_a_halt_that_waited_for_a_quorum_ends_the_run_where_treatment_ended() -> None:
    record = halt(replace(BEGUN, horizon=40), PLAN.start_of(30), "ann", asked_us=PLAN.start_of(20) + 1)
    assert (record.halted_us, answer(SEALS, record).pairs) == (PLAN.start_of(30), 10)


def test_a_finished_run_can_be_told_how_soon_the_change_settles() -> None:
    record = ExperimentRecord.begin(replace(PLAN, settles_within_us=None))
    sealed = Panel.of(seals(record.experiment))
    assert results(sealed, record).verdict == "undecided"
    found = results(sealed, record, settles_within_us=0)
    assert found.verdict == "better" and "after the numbers could be seen" in found.notes[0]
