"""Another experiment on the same clusters makes no verdict, and hides none that it cannot explain."""

import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.neighbours import neighbours_in, overlapping
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Neighbour, Schedule, Series
from switchback.analysis.results import results
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.candidates import opened
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip
from tests.analysis.test_long_run_effect import adding, lagged, plan
from tests.analysis.test_rule import hours_on
from tests.analysis.worlds import HOUR_US, World, experiment, recorded, seals

pytestmark = pytest.mark.filterwarnings("error")

OURS = plan(4, seed=2)


def held_first(of):
    schedule = Schedule.of(of.design)
    return schedule.arms[0, [each.start for each in schedule.rounds]]


def named(alike, ours=OURS):
    """One that begins with ours, and tosses so many of its four rounds as ours does."""
    others = (replace(ours, name=f"other-{n}") for n in range(999))
    return next(other for other in others if (held_first(other) == held_first(ours)).sum() == alike)


def beside(table, *others, ours=OURS):
    found = neighbours_in(ours, range(ours.blocks), ours.weights, map(ExperimentRecord.begin, others))
    return dataclasses.replace(table, neighbours=tuple(found))


def moved_by(table, other, effect):
    theirs = 1.0 * Schedule.of(other.design).arms.repeat(12, axis=1)
    lead = 12 * -other.start_us // other.block_us
    return adding(table, lambda arms, share: effect(theirs)[:, lead : lead + arms.shape[1]])


def warming(size):
    return lambda arms: size * lagged(arms, 3)


@pytest.mark.parametrize("hours_earlier", [0, 1])
@pytest.mark.parametrize(("alike", "mistaken"), [(4, "better"), (0, "worse")])
def test_a_verdict_that_a_neighbours_holds_explain_is_withheld_with_its_name(alike, mistaken, hours_earlier):
    other = replace(named(alike), start_us=-hours_earlier * HOUR_US, blocks=OURS.blocks + 4)
    table = moved_by(World(effect=0).table(OURS), other, warming(-2))
    assert analyze(table).verdict == mistaken
    found = analyze(beside(table, other))
    assert found.verdict == "withheld" and f"the experiment {other.name}," in found.headline
    assert found.low < 0 < found.high
    early = analyze(beside(table, other).first(300))
    assert early.verdict == "undecided" and other.name in " ".join(early.reasons)


def test_several_neighbours_cannot_make_a_verdict_together():
    others = [replace(OURS, name=f"n{n}") for n in range(40)]
    others = [other for other in others if (held_first(other) == held_first(OURS)).sum() == 3][:6]
    table = World(effect=0).table(OURS)
    for other in others:
        table = moved_by(table, other, warming(-0.5))
    assert analyze(table).verdict == "better"
    assert analyze(beside(table, *others)).verdict == "withheld"


def test_a_neighbours_gain_does_not_ship_a_gain_that_a_launch_turns_into_a_loss():
    table = adding(World().table(OURS), lambda arms, share: 2 * lagged(arms, 3))
    table = moved_by(table, named(4), lambda arms: -0.3 * arms - 2 * lagged(arms, 3))
    assert analyze(table).verdict == "better"
    assert analyze(beside(table, named(4))).verdict == "withheld"


def test_a_neighbours_harm_in_the_washouts_is_not_ours():
    in_washout = np.arange(12 * OURS.blocks) % 12 < 2
    table = moved_by(World(effect=0).table(OURS), named(4), lambda arms: 9 * arms * in_washout)
    assert analyze(table).verdict == "worse"
    found = analyze(beside(table, named(4)))
    assert found.verdict == "undecided" and found.low < 0 < found.high


def test_neighbours_that_happen_to_fit_an_incident_in_the_washouts_convict_nobody():
    """It lasts for five blocks. Among fifty neighbours, one or two often fit the two washouts at its ends."""
    short = experiment(1, 14, coin="fleet", settles_within_us=None, block_us=4 * 10**6, washout_us=10**6)
    table, slices = World(effect=0).table(short), np.arange(12 * short.blocks).reshape(1, -1, 12)
    arms = np.array([[each == "T" for each in "CTTCCTTCCTTCTCTCTCCTCTCTTCTC"]], np.int8)
    counts = np.full(slices.shape, 16.0)
    latency = Series(counts, counts * np.random.default_rng(0).normal(20, 1, slices.shape), Metric("lower"))
    errors = Series(counts, counts * ((slices >= 23) & (slices < 77)), Metric("lower"))
    schedule = dataclasses.replace(table.schedule, arms=arms)
    table = dataclasses.replace(table, schedule=schedule, series={"latency_ms": latency, "error": errors})
    for seed in range(10):
        tosses = np.random.default_rng(seed).integers(2, size=(50, 14))
        others = (Neighbour(f"n{n}", np.c_[each, 1 - each].ravel() * 1.0) for n, each in enumerate(tosses))
        assert analyze(dataclasses.replace(table, neighbours=tuple(others))).verdict != "harmful"


def test_our_own_harm_in_the_washouts_convicts_beside_a_neighbours():
    in_washout, other = np.arange(12 * OURS.blocks) % 12 < 2, named(2)
    table = adding(World(effect=0).table(OURS), lambda arms, share: 18 * arms * in_washout)
    table = moved_by(table, other, lambda arms: 9 * arms * in_washout)
    assert analyze(beside(table, other)).verdict == "worse"


def test_a_neighbours_harm_to_a_guardrail_is_not_ours():
    table = World().table(OURS)
    harmed = moved_by(World(effect=0).table(OURS), named(4), warming(3))
    table = dataclasses.replace(table, series=table.series | {"cpu": harmed.series["latency_ms"]})
    assert analyze(table).verdict == "harmful"
    found = analyze(beside(table, named(4)))
    assert found.verdict == "withheld" and named(4).name in found.headline


def test_a_neighbour_that_does_nothing_does_not_take_the_blame_for_a_leak():
    table = adding(World().table(OURS), lambda arms, share: 3 * (hours_on(arms, 36) > 40))
    assert analyze(table).verdict == "worse"
    found = analyze(beside(table, named(4)))
    assert found.verdict != "better" and found.high > 1


def test_a_gain_is_found_beside_ten_that_do_nothing_even_if_one_holds_when_it_does():
    others = [named(4), *(replace(OURS, name=f"n{n}") for n in range(9))]
    assert analyze(beside(World().table(OURS), *others)).verdict == "better"


@pytest.mark.parametrize("alike", [1, 2, 3])
def test_a_gain_is_measured_beside_a_larger_one(alike):
    table = moved_by(World().table(OURS), named(alike), warming(-3))
    found = analyze(beside(table, named(alike)))
    assert found.verdict == "better" and -1.6 < found.low < -1 < found.high < -0.4
    assert f"allows for the experiment {named(alike).name}" in " ".join(found.reasons)


def test_a_few_pairs_that_all_fell_with_a_neighbours_prove_nothing():
    ours = experiment(1, pairs=40)
    others = (replace(ours, name=f"other-{n}") for n in range(999))
    first = Schedule.of(ours.design).arms[0, :12]
    other = next(each for each in others if (Schedule.of(each.design).arms[0, :12] == first).all())
    table = moved_by(World(effect=0, noise=0.01).table(ours), other, lambda arms: 9 * arms)
    assert analyze(table.first(6)).verdict == "worse"
    early = analyze(beside(table, other, ours=ours).first(6))
    assert early.verdict == "undecided" and "another experiment's" in early.reasons[0]


def test_results_from_seals_allow_for_the_other_experiments():
    ours = experiment(1, pairs=168, coin="staged", settles_within_us=None)
    other = named(4, ours)
    warm = lagged(1.0 * Schedule.of(other.design).arms.repeat(36, axis=1), 3)[0, 27::36]

    def draw(random, seal):
        return {"latency_ms": random.normal(20 - 2 * warm[seal.plan.block], 2, (13, 50))}

    panel, record = Panel.of(recorded(ours, draw)), ExperimentRecord.begin(ours)
    assert results(panel, record).verdict == "better"
    found = results(panel, record, [ExperimentRecord.begin(other)])
    assert found.verdict == "withheld" and other.name in found.headline


SHORT = experiment(2, pairs=6, coin="fleet")


def treated_under(record):
    return [*neighbours_in(SHORT, range(12), {"cache-00": 3, "cache-01": 1}, [record])]


def test_a_neighbour_runs_control_while_suspended_and_once_halted():
    other = replace(SHORT, name="other")
    suspension = Suspension(
        trip=Trip(metric="latency_ms", rule="twice_as_bad"),
        from_us=2 * HOUR_US,
        until_us=4 * HOUR_US,
        clusters=("cache-00",),
        worst_cluster="cache-00",
        treated_us=0,
        harmed_us=0,
    )
    record = replace(
        ExperimentRecord.begin(other), horizon=12, halted_us=8 * HOUR_US, suspensions=(suspension,)
    )
    (found,) = treated_under(record)
    left = [1, 1, 0.25, 0.25, 1, 1, 1, 1, 0, 0, 0, 0]
    assert found.treated.tolist() == (Schedule.of(other.design).arms[0] * left).tolist()


def test_a_neighbour_with_other_blocks_counts_by_its_time_in_our_kept_windows():
    other = replace(SHORT, name="other", start_us=-2 * HOUR_US, block_us=HOUR_US // 4, blocks=40)
    (found,) = treated_under(ExperimentRecord.begin(other))
    kept = Schedule.of(other.design).arms[0].reshape(-1, 4)[:, 2:].mean(axis=1)
    assert found.lead == 2 and found.treated == pytest.approx([*kept, 0, 0, 0, 0], abs=0.01)


def test_each_of_a_neighbours_treatments_has_its_own_effect():
    other = replace(SHORT, name="other")
    edited = replace(ExperimentRecord.begin(other), horizon=4).extended(
        replace(other, treatment={"pool": 9}), 0
    )
    before, after = treated_under(edited)
    assert before.treated[:4].sum() == before.treated.sum() == 2 and after.treated[4:].sum() == 4


def test_neighbours_share_a_cluster_and_some_time():
    ours, near = (
        ExperimentRecord.begin(SHORT),
        ExperimentRecord.begin(replace(SHORT, name="near", weights={"cache-01": 1})),
    )
    elsewhere = ExperimentRecord.begin(replace(SHORT, name="elsewhere", weights={"db": 1}))
    later = ExperimentRecord.begin(replace(SHORT, name="later", start_us=SHORT.end_us))
    found = overlapping(ours, [later, ours, near, elsewhere])
    assert [each.name for each in found] == ["near"]
    assert found == overlapping(ours, [replace(near, horizon=4)])


TWO_WEEKS = experiment(1, pairs=168, seed=2, coin="staged", settles_within_us=None)


def test_an_experiment_on_other_clusters_makes_no_verdict_through_a_shared_backend():
    other = replace(named(4, TWO_WEEKS), weights={"database": 1})
    warm = lagged(1.0 * Schedule.of(other.design).arms.repeat(36, axis=1), 3)[0, 27::36]

    def draw(random, seal):
        return {"latency_ms": random.normal(20 - 2 * warm[seal.plan.block], 2, (13, 50))}

    record = ExperimentRecord.begin(TWO_WEEKS)
    others = overlapping(record, [ExperimentRecord.begin(other)])
    panel = Panel.of(recorded(TWO_WEEKS, draw))
    found = results(panel, record, others)
    assert results(panel, record).verdict == "better"
    assert found.verdict == "withheld" and f"{other.name}, through something" in found.headline


def test_of_many_experiments_on_other_clusters_those_that_began_nearest_count():
    others = [replace(TWO_WEEKS, name=f"e{n}", weights={"db": 1}, start_us=n * HOUR_US) for n in range(30)]
    found = overlapping(ExperimentRecord.begin(TWO_WEEKS), map(ExperimentRecord.begin, others))
    assert [each.experiment for each in found] == others[:16]


def test_each_candidate_of_a_screen_is_a_neighbour_on_the_arms_that_it_ran():
    candidates = {"a": {"pool": 1}, "b": {"pool": 2}, "c": {"pool": 3}}
    screen = opened(experiment(2, pairs=60, name="screen", candidates=candidates))
    withdrawn = Suspension(
        trip=Trip(metric="latency_ms", rule="twice_as_bad"),
        from_us=4 * HOUR_US,
        candidate="b",
        worst_cluster="cache-00",
        treated_us=0,
        harmed_us=0,
    )
    found = treated_under(replace(ExperimentRecord.begin(screen), suspensions=(withdrawn,)))
    arms = np.array([list(screen.assignment()(cluster, 0, 12)) for cluster in screen.weights])
    ran = [[0.75, 0.25] @ (arms == arm) for arm in (1, 2, 3)]
    ran[1][4:] = 0
    assert [each.treated.tolist() for each in found] == [each.tolist() for each in ran]


@pytest.mark.parametrize("hidden", [["other"], ["idle", "other"]])
def test_another_teams_experiment_is_allowed_for_and_never_named(hidden):
    other, idle = named(4, TWO_WEEKS), replace(TWO_WEEKS, name="idle-secret")
    warm = lagged(1.0 * Schedule.of(other.design).arms.repeat(36, axis=1), 3)[0, 27::36]

    def draw(random, seal):
        return {"latency_ms": random.normal(20 - 2 * warm[seal.plan.block], 2, (13, 50))}

    names = [{"other": other.name, "idle": idle.name}[each] for each in hidden]
    others = [ExperimentRecord.begin(other), ExperimentRecord.begin(idle)]
    found = results(Panel.of(recorded(TWO_WEEKS, draw)), ExperimentRecord.begin(TWO_WEEKS), others, names)
    text = msgspec.json.encode(found).decode()
    assert found.verdict == "withheld" and "cannot be told from that of" in found.headline
    assert (other.name in text, idle.name in text) == (False, "idle" not in hidden)


def test_in_a_fleet_that_runs_as_halves_a_neighbour_has_terms_for_each_half():
    ours = plan(4, seed=2, coin="matched", layout=2)
    half = {name: weight for name, weight in ours.weights.items() if name in ours.design.second_half}
    whole = ExperimentRecord.begin(replace(ours, name="other"))
    first, second = neighbours_in(ours, range(ours.blocks), ours.weights, [whole])
    theirs = dict(zip(ours.weights, Schedule.of(whole.experiment.design).arms, strict=True))
    assert second.treated == pytest.approx(
        np.average([*map(theirs.get, half)], 0, [*half.values()]), abs=1e-6
    )
    assert not np.allclose(first.treated, second.treated)


@pytest.mark.parametrize("coin", ["staged", "matched", "mixed", "fleet", "independent"])
@pytest.mark.parametrize("later_hours", [-3, 0, 5, 400])
def test_a_run_of_any_age_has_results_beside_others(coin, later_hours):
    ours = experiment(2, pairs=168, coin=coin, settles_within_us=None, layout=2)
    near = replace(ours, name="near", start_us=later_hours * HOUR_US)
    screen = opened(replace(near, name="screen", coin="staged", candidates={"a": {}, "b": {"pool": 2}}))
    others = [*map(ExperimentRecord.begin, (near, screen, replace(near, name="far", weights={"db": 1})))]
    others.append(replace(others[0], halted_us=near.start_us))
    sealed = seals(ours)
    for blocks in (0, 1, 2, 4, 10, 12, 14, 36, 40):
        panel = Panel.of(seal for seal in sealed if seal.plan.block < blocks)
        found = results(panel, ExperimentRecord.begin(ours), others)
        assert found.verdict == "undecided" and found.pairs == blocks // 2
