"""Setting aside an incident's hours: both answers, and what it may not do to a verdict."""

import msgspec
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.errors import InputError
from switchback.schedule import changes
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, SetAside, Trip, decode_record
from tests.analysis.fleets import scaled
from tests.analysis.worlds import HOUR_US, experiment, seals

pytestmark = pytest.mark.filterwarnings("error")
PLAN = experiment(pairs=40, seed=2, metrics={"latency_ms": Metric("lower", (0.99,))})


def aside(*stretches, plan=PLAN, created_us=10**15):
    record = ExperimentRecord.begin(plan)
    for first, end in stretches:
        times = {"from_us": 2 * first * HOUR_US, "to_us": 2 * end * HOUR_US, "created_us": created_us}
        record, _ = changes.set_aside(record, SetAside(**times, reason="INC-1", author="me"))
    return record


def times(sealed, factors, arm=None):
    """`factors` are by pair."""

    def changed(seal):
        factor = factors.get(seal.plan.block // 2, 1) if arm in (None, seal.plan.arm) else 1
        metrics = {
            name: replace(each, slice_sums=tuple(factor * total for total in each.slice_sums))
            for name, each in seal.metrics.items()
        }
        return replace(seal, metrics=metrics)

    return list(map(changed, sealed))


def test_an_incident_is_left_out_and_both_answers_are_given():
    panel = Panel.of(times(seals(PLAN), {7: 30}, arm=1))
    whole, found = results(panel, aside()), results(panel, aside((7, 8)))
    assert (whole.verdict, whole.set_aside, found.verdict) == ("undecided", None, "better")
    both = found.set_aside
    assert (both.pairs, both.with_all.effect, both.without.effect) == ((7,), whole.effect, found.effect)
    assert "harm in the hours that were set aside, with which the verdict is undecided" in found.headline
    assert "blocks 14 to 15" in found.notes[-1]
    assert "INC-1" in found.notes[-1]
    assert found.seals == whole.seals
    assert results(panel, aside()) == whole


def test_a_verdict_that_rests_on_a_set_aside_says_whose_word_it_takes():
    found = results(Panel.of(times(seals(PLAN), {7: 30}, arm=1)), aside((7, 8)))
    assert found.verdict == "better" and "the word of whoever set hours aside" in found.reasons[-1]
    assert "INC-1" in found.notes[-1]


def test_nothing_in_the_pairs_reaches_the_answer_without_them():
    metrics = {**PLAN.metrics, "cost": Metric("lower")}
    recorded = replace(PLAN, metrics=metrics)
    plan = replace(PLAN, metrics={**metrics, "each": Metric("lower", ratio=("cost", "latency_ms"))})
    sound = seals(recorded)
    wild = [
        replace(scaled(seal, 0.1), excluded={"expired": (900,) * 13}) if seal.plan.block == 15 else seal
        for seal in times(sound, {7: 3}, arm=0)
    ]
    first, second = (results(Panel.of(each), aside((7, 8), plan=plan)) for each in (sound, wild))
    assert first.metrics == second.metrics
    assert all(check.status != "failed" for check in first.metrics[0].checks)


def test_it_never_clears_worse_or_a_trip():
    plan = experiment(pairs=200)
    panel = Panel.of(times(seals(plan, factor=0.99), dict.fromkeys(range(20, 40), 2), arm=1))
    found = results(panel, aside((20, 40), plan=plan))
    assert found.set_aside.without.verdict == "better"
    assert (found.verdict, found.effect) == ("worse", found.set_aside.with_all.effect)
    tripped = replace(aside((7, 8)), trip=Trip(metric="latency_ms", rule="twice_as_bad"))
    assert results(Panel.of(seals(PLAN)), tripped).verdict == "harmful"


def test_a_later_one_cannot_clear_what_an_earlier_one_uncovered():
    plan = experiment(pairs=200)
    sealed = times(seals(plan, factor=1), dict.fromkeys(range(20, 38), 2), arm=1)
    panel = Panel.of(times(sealed, {100: 30}, arm=0))
    assert results(panel, aside(plan=plan)).verdict == "undecided"
    assert results(panel, aside((100, 101), (20, 38), plan=plan)).verdict == "worse"


def test_hours_chosen_afterwards_must_not_carry_the_verdict():
    plan = experiment(pairs=200)
    sealed = times(seals(plan, factor=1), dict.fromkeys(range(20, 40), 1.3), arm=1)
    panel = Panel.of(times(sealed, dict.fromkeys(range(100, 120), 0.7), arm=1))
    fished = results(panel, aside((20, 40), plan=plan))
    assert (fished.set_aside.without.verdict, fished.verdict) == ("better", "undecided")
    assert "which hours were set aside" in fished.headline
    assert results(panel, aside((20, 40), plan=plan, created_us=0)).verdict == "better"


def test_the_rest_of_a_hold_still_counts():
    plan = experiment(pairs=168, coin="mixed", settles_within_us=None)
    held = plan.design.round_starts[1] // 2 + 3
    sound = seals(plan, requests=20)
    found = results(Panel.of(times(sound, {held: 30, held + 1: 20})), aside((held, held + 2), plan=plan))
    assert found.verdict == "better"
    settled, expected = (
        each.metrics[0].long_holds for each in (found, results(Panel.of(sound), aside(plan=plan)))
    )
    assert settled.effect == pytest.approx(expected.effect, rel=0.02)


def test_whole_pairs_limits_and_retries():
    new = SetAside(from_us=3 * HOUR_US + 1, to_us=4 * HOUR_US + 1, reason="x", created_us=0, author="")
    record, change = changes.set_aside(aside(), new)
    assert msgspec.structs.astuple(change) == (2, 5, 2 * HOUR_US, 6 * HOUR_US)
    assert changes.set_aside(record, new)[0] is record
    assert decode_record(record.encode()) == record
    assert changes.end_by_restore(record, {}, 10**15).set_asides == (new,)
    for stretches, words in (
        ([(0, 3), (9, 11)], "The limit is 4"),
        ([(0, 1), (2, 3), (4, 5), (6, 7)], "already has 3"),
        ([(40, 41)], "no block in that time"),
        ([(3, 2)], "must end after"),
    ):
        with pytest.raises(InputError, match=words):
            aside(*stretches)
    with pytest.raises(InputError, match="say what happened"):
        changes.set_aside(record, replace(new, reason=" "))


def test_edits_of_the_duration_do_not_get_round_the_limit():
    def edit(record, pairs, at_block):
        plan = replace(PLAN, blocks=2 * pairs)
        return changes.edit({PLAN.name: record}, plan, PLAN.start_of(at_block), "me", "")[0]

    eight = SetAside(from_us=0, to_us=16 * HOUR_US, reason="INC-1", created_us=20 * HOUR_US, author="me")
    with pytest.raises(InputError, match="The limit is 4"):
        changes.set_aside(edit(ExperimentRecord.begin(PLAN), 400, at_block=18), eight)
    planned_long, _ = changes.set_aside(edit(ExperimentRecord.begin(PLAN), 400, at_block=2), eight)
    with pytest.raises(InputError, match="8 pairs of blocks are set aside"):
        edit(planned_long, 40, at_block=20)
    assert edit(planned_long, 80, at_block=20).experiment.blocks == 160
