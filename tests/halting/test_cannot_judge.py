"""Where the watch lacks values, or what is usual, it says so and withdraws treatment."""

import pytest
from msgspec.structs import replace

from switchback.schedule.implied import with_implied
from switchback.server.watch.rules.before import Before
from switchback.server.watch.watched import Watched
from tests.halting.test_after_incidents import suspensions
from tests.halting.test_suspending import LIMITED, PLAIN
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import T0, S


def spans_s(rig):
    return [
        (one.trip.lacks, (one.from_us - T0) / S, one.until_us and (one.until_us - T0) / S)
        for one in suspensions(rig)
    ]


async def new_nodes(serve, clusters="a", **changes):
    """They begin with the experiment. `serve` takes the second and whether treatment runs."""
    rig = Rig(lambda at, _, treated: serve(at, bool(treated)), clusters)
    await rig.catalog.create(plan("x", 0, dict.fromkeys(serve(9999, False), PLAIN), clusters, **changes))
    return rig


@pytest.mark.parametrize("times", [3, 50])
@pytest.mark.parametrize("requests", [1, 2, 100])
@pytest.mark.parametrize("moves_at_s", [None, 60, 120])
async def test_harm_in_the_first_block_is_suspended_though_nothing_usual_is_known(
    times, requests, moves_at_s
):
    rig = await new_nodes(lambda _, treated: {"m": (requests, 20.55 * (times if treated else 1))})
    if moves_at_s:
        await rig.run_until(moves_at_s)
        rig.move_watch()
    await rig.run_until(270)
    learning, harm = spans_s(rig)
    assert learning == ("usual", 75, 195) and harm[0] == ""


@pytest.mark.parametrize("times", [0.2, 1, 1.8])
async def test_a_harmless_treatment_gives_control_two_minutes_once_for_all_its_metrics(times):
    rig = await new_nodes(lambda _, on: {"m": (100, 20.55 * (times if on else 1)), "e": (100, 0.01)}, "ab")
    await rig.run_until(900)
    assert spans_s(rig) == [("usual", 75, 195)] and not rig.catalog.record_of("x").suspicion()


@pytest.mark.parametrize(
    "changes",
    [{"first": "CT", "block_us": 300 * S}, {"first": "TC", "block_us": 180 * S}],
    ids=["at-once", "soon"],
)
async def test_control_is_not_run_early_if_the_schedule_brings_it(changes):
    rig = await new_nodes(lambda *_: {"m": (100, 20.5)}, **changes)
    await rig.run_until(600)
    assert not suspensions(rig)


async def test_nodes_that_start_in_a_later_block_on_treatment_are_not_taken_at_their_word():
    def serve(second, treated):
        return {"m": (100, 200.5 if treated else 20.5)} if second > 700 else {}

    rig = await new_nodes(serve, first="CT", block_us=600 * S)
    await rig.run_until(900)
    assert [one.trip.lacks for one in suspensions(rig)] == ["usual", ""]


async def test_reports_from_just_before_the_start_spare_a_run_its_two_minutes(monkeypatch):
    async def read_before(watched, _reader, _owners, now_us):
        before = Before(1, watched.suspender.signals, T0, now_us)
        if now_us >= T0 + 10 * S:
            before.add(0, T0 // (60 * S) - 1, {"m": (500, 10_250.5)})
            before.add(0, T0 // (60 * S) - 2, {"m": (100, 2_050.5)})
        return before

    monkeypatch.setattr(Watched, "_read_before", read_before)
    rig = await new_nodes(lambda *_: {"m": (100, 20.5)})
    await rig.run_until(300)
    assert not suspensions(rig)


async def after_minutes(monkeypatch, totals, times, moves_at_s=None, arrive_at_s=-60):
    """`totals` are of 6,000 requests each, the latest first. Control's mean is 20.55."""

    async def read_before(watched, _reader, _owners, now_us):
        before = Before(1, watched.suspender.signals, T0, now_us)
        for age, total in enumerate(totals if now_us >= T0 + arrive_at_s * S else (), 1):
            before.add(0, T0 // (60 * S) - age, {"m": (6000, total)})
        return before

    monkeypatch.setattr(Watched, "_read_before", read_before)
    rig = await new_nodes(lambda _, treated: {"m": (100, 20.55 * (times if treated else 1))})
    if moves_at_s:
        await rig.run_until(moves_at_s)
        rig.move_watch()
    await rig.run_until(270)
    return rig


MINUTE = 123_300.5


@pytest.mark.parametrize("times", [3, 50])
@pytest.mark.parametrize("outlier", [2e7, 1e99])
@pytest.mark.parametrize(
    "changes", [{}, {"moves_at_s": 60}, {"moves_at_s": 120}, {"arrive_at_s": 10}], ids=str
)
async def test_harm_in_the_first_block_is_suspended_though_the_only_minute_before_has_an_outlier(
    monkeypatch, times, outlier, changes
):
    rig = await after_minutes(monkeypatch, [MINUTE + outlier], times, **changes)
    assert [one.trip.lacks for one in suspensions(rig)] == ["usual", ""]


async def test_harm_in_the_first_block_is_suspended_though_an_outlier_made_the_minute_before_as_bad(
    monkeypatch,
):
    rig = await after_minutes(monkeypatch, [50 * MINUTE], 50)
    assert [one.trip.lacks for one in suspensions(rig)] == ["usual", ""]


@pytest.mark.parametrize(
    ("total", "times"),
    [(MINUTE + 1e8, 1), (MINUTE, 0.2), (MINUTE, 0.6), (MINUTE, 1.8)],
    ids=["stray", "gain", "better", "worse"],
)
async def test_a_harmless_treatment_with_only_one_minute_before_it_gives_control_two_minutes(
    monkeypatch, total, times
):
    rig = await after_minutes(monkeypatch, [total], times)
    await rig.run_until(900)
    assert spans_s(rig) == [("usual", 75, 195)] and not rig.catalog.record_of("x").suspicion()


@pytest.mark.parametrize(
    ("totals", "times"),
    [
        ([MINUTE, MINUTE + 9], 0.6),
        ([MINUTE, MINUTE + 9], 1.8),
        ([MINUTE] * 3, 0.2),
        ([1e8, *[MINUTE] * 3], 0.2),
        ([MINUTE] * 17, 0.2),
    ],
    ids=["better", "worse", "three-minutes", "three-and-a-stray", "many-minutes"],
)
async def test_control_is_not_run_early_where_the_time_before_is_borne_out(monkeypatch, totals, times):
    assert not suspensions(await after_minutes(monkeypatch, totals, times))


async def with_a_guardrail(has_values, metric=PLAIN, **changes):
    def serve(second, _, treated):
        return {"m": (100, 20.5), "guard": (100, 0.01 if has_values(second, "x" in treated) else None)}

    rig = Rig(serve)
    await rig.catalog.create(plan("other", 0, {"m": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(plan("x", 120, {"m": PLAIN, "guard": metric}, **changes))
    return rig


@pytest.mark.parametrize("changes", [{}, {"metric": LIMITED, "auto_halt": False}, {"washout_us": 1800 * S}])
@pytest.mark.parametrize("onset_s", [120, 600])
async def test_a_treatment_that_takes_a_metrics_values_away_stays_suspended_and_is_not_halted(
    changes, onset_s
):
    rig = await with_a_guardrail(lambda at, treated: at < onset_s or not treated, **changes)
    await rig.run_until(3600)
    first, *_, last = suspensions(rig)
    assert first.from_us <= T0 + (onset_s + 90) * S and "guard had only `None`" in str(first.trip)
    assert last.until_us is None and last.from_us < T0 + 2400 * S and last.suspect and not rig.trips


async def test_removing_a_metric_that_has_no_values_lifts_its_suspension_and_the_suspicion():
    rig = await with_a_guardrail(lambda _, treated: not treated, block_us=300 * S)
    await rig.run_until(700)
    await rig.catalog.edit(replace(rig.catalog.record_of("x").experiment, metrics={"m": PLAIN}))
    await rig.run_until(1400)
    assert suspensions(rig) and all(one.until_us and not one.suspect for one in suspensions(rig))


@pytest.mark.parametrize("first", ["T", "CT"])
async def test_a_metric_that_has_values_only_now_and_then_costs_at_most_one_suspension(first):
    rig = await with_a_guardrail(lambda at, _: at % 1500 < 300, first=first, block_us=1500 * S)
    await rig.run_until(6000)
    assert len(suspensions(rig)) == (first == "T") and not rig.catalog.record_of("x").suspicion()
    assert all(until_s - from_s < 1800 for _, from_s, until_s in spans_s(rig))


async def test_a_treatment_whose_values_have_been_mended_is_tried_again(monkeypatch):
    monkeypatch.setattr("switchback.server.watch.rules.suspending.LONGEST_WAIT_US", 1200 * S)
    rig = await with_a_guardrail(lambda at, treated: at > 1000 or not treated)
    await rig.run_until(1000)
    assert suspensions(rig)[-1].until_us is None
    await rig.run_until(2200)
    assert all(one.until_us for one in suspensions(rig))


async def test_the_next_watch_knows_that_a_metric_has_had_no_values_on_control():
    rig = await with_a_guardrail(lambda at, _: at < 150, first="CTT", block_us=120 * S)
    await rig.run_until(255)
    rig.move_watch()
    await rig.run_until(400)
    assert not suspensions(rig)


async def test_a_cluster_that_never_has_a_value_is_not_judged_by_those_that_do():
    rig = Rig(lambda _, cluster, __: {"m": (100, 20.5), "disk": (100, 5.5 if cluster == "b" else None)}, "ab")
    await rig.catalog.create(
        plan("x", 0, {"m": PLAIN, "disk": PLAIN}, "ab", coin="matched", block_us=120 * S)
    )
    await rig.run_until(240)
    assert not suspensions(rig)


async def test_a_quick_minute_on_control_does_not_make_a_slight_cost_twice_as_bad():
    def serve(second, _):
        return {"m": (100, 20.55 * (0.55 if 115 < second < 175 else 1.25 if second >= 185 else 1))}

    rig = await new_nodes(serve, first="TCTC", block_us=90 * S)
    await rig.run_until(300)
    assert not suspensions(rig)


async def with_implied_errors(errors):
    """`errors` takes the second and whether treatment runs, and gives a count and a mean, or nothing."""

    def serve(second, _, treated):
        recorded = errors(second, "x" in treated)
        return {"m": (100, 20.5)} | ({"error": recorded} if recorded else {})

    rig = Rig(serve)
    await rig.catalog.create(plan("other", 0, {"m": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(with_implied(plan("x", 120, {"m": PLAIN}), None))
    return rig


@pytest.mark.parametrize(
    "errors",
    [
        lambda *_: None,
        lambda at, _: at >= 400 and (100, 0),
        lambda at, _: at >= 400 and (100, 0.002),
        lambda at, _: at < 400 and (100, 0),
        lambda at, _: (100, 0 if at < 400 else None),
    ],
    ids=["never", "from-a-deploy", "a-few-from-a-deploy", "until-a-deploy", "none-from-a-deploy"],
)
async def test_an_implied_metric_that_comes_or_goes_suspends_nothing(errors):
    rig = await with_implied_errors(errors)
    await rig.run_until(900)
    assert not suspensions(rig)


@pytest.mark.parametrize(("recorded_s", "onset_s"), [(0, 120), (0, 600), (400, 600), (400, 400)])
async def test_harm_in_an_implied_metric_is_halted(recorded_s, onset_s):
    rig = await with_implied_errors(lambda at, on: at >= recorded_s and (100, 0.3 * (on and at >= onset_s)))
    await rig.run_until(2400)
    assert rig.suspended_s("x")[0] <= onset_s + 45 and rig.trips["x"].metric == "error"


@pytest.mark.parametrize(("failing", "lacks"), [(0, []), (0.002, []), (0.05, ["usual"])])
async def test_control_is_run_early_only_for_a_share_that_could_be_harm(failing, lacks):
    rig = await new_nodes(lambda *_: {"error": (100, failing)})
    await rig.run_until(600)
    assert [one.trip.lacks for one in suspensions(rig)] == lacks
