"""What treatment silenced clears no guardrail, and shows nothing about a long stay on treatment."""

# ruff: noqa: F811

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from switchback.analysis.checks.stays import stays
from switchback.analysis.inputs.table import Series
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord, SetAside
from tests.analysis import test_results
from tests.analysis.fleets import scaled
from tests.analysis.test_file_lengths import UNDECLARED
from tests.analysis.test_files import answer, as_csv, run  # noqa: F401
from tests.analysis.test_guardrails import guarded, left_out
from tests.analysis.test_loss_under_load import ARMS, CALM, PEAK, WAVE, block, world
from tests.analysis.worlds import HOUR_US, World, experiment, keeping, recorded, seals

pytestmark = pytest.mark.filterwarnings("error")


def doubts(found):
    return {c.name for row in found.metrics for c in row.checks if c.status in ("failed", "suspect")}


def beside(table, values, metric, shown=1.0):
    """With a guardrail that has these values, by cluster and block, on the same requests."""
    counts = table.series[table.primary].counts
    confirmed, counts = counts[..., 6:].sum(axis=2), counts * np.asarray(shown)[..., None]
    sums = counts * np.random.default_rng(0).normal(1, 0.001, counts.shape) * np.asarray(values)[..., None]
    return replace(
        table, confirmed=confirmed, series=table.series | {"guard": Series(counts, sums.round(), metric)}
    )


@pytest.mark.parametrize(
    ("values", "metric"),
    [
        (5.0, Metric("lower", margin_percent=5)),
        (0.001, Metric("lower", margin=0.002)),
        (0.0, Metric("lower", margin=0.002)),
        (0.999, Metric("higher", margin=0.002)),
    ],
)
def test_a_gain_that_no_disaster_could_undo_clears_no_guardrail(values, metric):
    def found(lost, **changes):
        return analyze(replace(beside(keeping(world(-10), 1 - lost), values, metric), **changes))

    assert {found(lost).verdict for lost in (0 * ARMS, block(CALM, 1), block(PEAK, 0))} == {"better"}
    silenced = found(block(PEAK, 1))
    assert (silenced.verdict, doubts(silenced)) == ("withheld", {"silenced"})
    assert found(block(PEAK, 1), stage="running").verdict == "undecided"


def test_a_guardrail_with_room_for_a_disaster_ships_and_its_bound_holds_it():
    found = analyze(beside(keeping(world(-10), 1 - block(PEAK, 1)), 5.0, Metric("lower", margin_percent=50)))
    assert found.verdict == "better" and found.metrics[1].launch.high > 5 * 9 / 100


def test_harm_that_was_seen_stands_beside_a_silenced_block():
    table = beside(keeping(world(-10), 1 - block(PEAK, 1)), 5.0 + ARMS, Metric("lower", margin_percent=5))
    assert analyze(table).verdict == "harmful"


def test_a_guardrail_shows_strain_of_its_own():
    memory = 50 + 5 * np.roll(WAVE, CALM - PEAK)
    table = beside(keeping(world(-10), 1 - block(CALM, 1)), memory, Metric("lower", margin_percent=5))
    assert doubts(analyze(table)) == {"silenced"}


def test_outages_that_begin_under_treatment_at_calm_times_clear_no_guardrail():
    lost = sum(block(first, 1) for first in (110, 130, 150, 170))
    table = keeping(world(-10), 1 - lost)
    assert analyze(table).verdict == "better"
    assert analyze(beside(table, 5.0, Metric("lower", margin_percent=2))).verdict == "withheld"


@pytest.mark.parametrize("primary", ["latency_ms", "latency_ms.p99"])
def test_a_silenced_block_could_put_a_tail_quantile_anywhere(primary):
    plan = experiment(1, 100, primary=primary, metrics={"latency_ms": Metric("lower", (0.99,))})

    def draw(random, seal):
        return {
            "latency_ms": random.normal(
                20 + 2 * WAVE[0, seal.plan.block] - 12 * seal.plan.arm, 1, (SLICES, 50)
            )
        }

    sealed = recorded(plan, draw)
    assert test_results.answer(sealed, ExperimentRecord.begin(plan)).verdict == "better"
    at = PEAK + (not sealed[PEAK].plan.arm)
    sealed[at] = scaled(sealed[at], 0)
    assert "beyond latency_ms.p99" in " ".join(
        test_results.answer(sealed, ExperimentRecord.begin(plan)).reasons
    )


def test_harm_among_the_excluded_adds_to_a_guardrails_counted_harm():
    def verdict(counted):
        more = {"excluded": left_out(0.002, 1, 21), "washout": left_out(1, 1, 1)}
        return guarded(1, counted, Metric("lower", margin_percent=5), **more).verdict

    assert (verdict(1), verdict(1.04)) == ("better", "withheld")


PLAN = experiment(4, 168, 3, coin="staged", settles_within_us=None)
HELD = World(effect=-3).table(PLAN)
HOURS = np.arange(336)
FIRST = np.arange(4)[:, None] == 0


def stay(arm):
    return HOURS - np.maximum.accumulate(np.where(HELD.schedule.arms == arm, -1, HOURS), axis=1)


def silent(blocks, named=False, left=0.0):
    table = keeping(HELD, np.where(blocks, left, 1.0))
    confirmed = table.series[table.primary].counts[..., 6:].sum(axis=2)
    return replace(table, confirmed=confirmed, missing=(1 - left) * blocks * named)


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("left", [0, 0.1])
@pytest.mark.parametrize(
    "blocks",
    [
        stay(1) > 30,
        FIRST & (stay(1) > 14),
        FIRST & (stay(1) > 75),
        (stay(1) > 30) | (stay(0) > 30),
        (stay(1) > 30) & (stay(1) < 40),
        (stay(1) > 30) & (HOURS % 4 > 0),
    ],
    ids=["fleet", "every-hold", "last-hours", "gap-under-control", "restarted", "flapping"],
)
def test_a_cluster_that_falls_silent_late_in_a_hold_is_not_shipped(blocks, named, left):
    found = analyze(silent(blocks, named, left))
    assert found.verdict == "withheld" and "silent_holds" in doubts(found)


@pytest.mark.parametrize(
    "blocks",
    [
        FIRST & (stay(0) > 30),
        FIRST & (stay(1) > 40) & (stay(1) < 44),
        FIRST & (stay(1) > 4) & (stay(1) < 16) & (HOURS < 66),
        FIRST & (HOURS % 24 < 10),
        FIRST & (HOURS // 24 % 7 == 2),
        FIRST & (HOURS // 24 % 7 == 5),
    ],
    ids=["control", "brief", "one-hold-of-four", "nights", "wednesdays", "saturdays"],
)
def test_other_silences_leave_a_gain_standing(blocks):
    assert analyze(silent(blocks)).verdict == "better"


def test_a_gauge_that_alone_falls_silent_late_in_a_hold_is_not_cleared():
    gauge = Metric("lower", margin_percent=5, gauge="mean")
    assert analyze(beside(HELD, 5.0, gauge)).verdict == "better"
    found = analyze(beside(HELD, 5.0, gauge, shown=stay(1) <= 30))
    assert found.verdict == "withheld" and "measurements fell away in a long hold" in found.headline


@pytest.mark.parametrize("for_good", [False, True])
def test_a_file_has_no_rows_for_a_cluster_that_fell_silent(answer, for_good):
    blocks = FIRST & (stay(1) > 30)
    blocks = np.maximum.accumulate(blocks, axis=1) if for_good else blocks
    found = answer(as_csv(silent(blocks)), *UNDECLARED, "--block", "1h")
    assert found["verdict"] == "withheld" and "after 1d6h on treatment" in " ".join(found["reasons"])


def test_an_outage_that_is_set_aside_is_no_silence():
    plan = structs.replace(PLAN, weights={"cache-00": 1.0})
    sealed = seals(plan, factor=0.7)
    arms = np.array([seal.plan.arm for seal in sealed])
    first = int(np.argmax(HOURS - np.maximum.accumulate(np.where(arms, -1, HOURS)) > 40)) // 2 * 2
    sealed[first : first + 10] = [scaled(seal, 0) for seal in sealed[first : first + 10]]
    record = structs.replace(ExperimentRecord.begin(plan), horizon=plan.blocks)
    assert test_results.answer(sealed, record).verdict == "withheld"
    span = {"from_us": first * HOUR_US, "to_us": (first + 10) * HOUR_US, "created_us": plan.end_us}
    record = structs.replace(record, set_asides=(SetAside(**span, reason="", author=""),))
    assert test_results.answer(sealed, record).verdict == "better"


def with_daily_load(seed, left):
    """Only `left` of the requests are recorded after 40 hours on treatment. Weekends are quieter."""
    table = World(effect=-3).table(structs.replace(PLAN, seed=seed))
    hours = HOURS - np.maximum.accumulate(np.where(table.schedule.arms == 1, -1, HOURS), axis=1)
    load = (1 + 0.3 * np.sin(HOURS * 2 * np.pi / 24)) * np.where((HOURS + 5) // 24 % 7 > 4, 0.6, 1)
    return keeping(table, load * np.where(hours > 40, left, 1))


@pytest.mark.parametrize(("seed", "left", "ends_held"), [(3, 0.9, False), (0, 0.7, True)])
def test_requests_that_go_unrecorded_late_in_a_hold_are_missed(seed, left, ends_held):
    sound = with_daily_load(seed, 1)
    assert analyze(sound).verdict == "better" and sound.schedule.arms[0, -1] == ends_held
    found = analyze(with_daily_load(seed, left))
    assert (found.verdict, doubts(found)) == ("withheld", {"silent_holds"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like the traffic's own swing.")
def test_an_uncounted_tenth_that_goes_unrecorded_in_the_hold_that_ends_the_run_does_not_ship():
    assert analyze(with_daily_load(0, 0.9)).verdict != "better"


@pytest.mark.parametrize("usual", [0, 0.05])
def test_nodes_that_keep_dying_late_in_a_hold_withhold_the_verdict(usual):
    deaths = np.random.default_rng(0).poisson(usual, HELD.schedule.arms.shape) * 1.0
    assert analyze(replace(HELD, deaths=(deaths,) * 3)).verdict == "better"
    found = analyze(replace(HELD, deaths=(deaths + 2 * (stay(1) > 45),) * 3))
    assert (found.verdict, doubts(found)) == ("withheld", {"deaths"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One weekend looks like a silence.")
def test_a_guardrail_that_is_recorded_on_weekdays_withholds_no_run_of_one_week():
    table = World(effect=-3).table(experiment(4, 84, 1, coin="staged", settles_within_us=None))
    weekdays = (np.arange(168) + 13) // 24 < 5
    assert analyze(beside(table, 5.0, Metric("lower", margin_percent=5), weekdays[None])).verdict == "better"


@pytest.mark.parametrize("until", [280, 336])
def test_a_cluster_that_dies_in_its_first_hold_and_stays_dead_is_not_usually_idle(until):
    blocks = np.maximum.accumulate(FIRST & (stay(1) > 10), axis=1) & (until > HOURS)
    table = silent(blocks)
    assert "silent_holds" in doubts(analyze(table)) & doubts(analyze(table.first(60)))


def test_one_cluster_s_lost_block_at_the_end_of_the_longest_hold_hides_no_leap_of_the_others():
    table = with_daily_load(3, 0.7)
    lost = (np.arange(4)[:, None] == 3) & (stay(1).argmax(axis=1)[:, None] == HOURS)
    assert doubts(analyze(keeping(table, 1.0 - lost))) >= {"silent_holds"}


def test_a_suspension_that_brings_no_cluster_back_excuses_no_silence():
    table = replace(silent(FIRST & (stay(1) > 30)), suspended=stay(1) == 32)
    assert doubts(analyze(table)) == {"silent_holds"}


def test_a_guardrail_that_is_removed_in_a_hold_did_not_fall_silent():
    metrics = {"latency_ms": Metric("lower"), "cpu_ms": Metric("lower", margin_percent=20)}
    plan = structs.replace(PLAN, weights={"cache-00": 1.0}, metrics=metrics)
    arms = np.array([seal.plan.arm for seal in seals(plan, requests=1)])
    at = int(np.argmax(HOURS - np.maximum.accumulate(np.where(arms, -1, HOURS)) > 40)) // 2 * 2
    without = structs.replace(plan, metrics={"latency_ms": Metric("lower")})
    assert test_results.answer(*test_results.edited(at, without, plan)).verdict == "better"


def test_an_outage_from_control_on_leaves_its_cluster_with_no_hold_on_treatment():
    plan = structs.replace(PLAN, blocks=72, settles_within_us=12 * PLAN.block_us)
    table = World(effect=-3).table(plan)
    arms, hours = table.schedule.arms, HOURS[:72]
    stays = hours - np.maximum.accumulate(np.where(arms == 1, -1, hours), axis=1)
    end, length = int(stays[0].argmax()), int(stays.max())
    assert analyze(table).verdict == "better"
    table = keeping(table, 1.0 - (FIRST & (hours > end - length - 3) & (hours <= end)))
    found = analyze(replace(table, missing=np.zeros(arms.shape)))
    assert (found.verdict, found.covers_us) == ("undecided", None)


@pytest.mark.parametrize("days", [2, 7])
def test_a_daily_cycle_is_no_leap_though_holds_always_end_at_one_hour(days):
    fields = {"block_us": HOUR_US // 3, "washout_us": HOUR_US // 12, "hold_us": 6 * HOUR_US}
    table = World(effect=-3).table(experiment(16, 36 * days, **fields))
    load = 1 + 0.3 * np.sin(np.arange(72 * days) * 2 * np.pi / 72)
    assert table.schedule.rounds and "silent_holds" not in doubts(analyze(keeping(table, load[None])))


@pytest.mark.parametrize("seed", range(4))
def test_quiet_nights_are_no_silence_in_a_run_of_two_days(seed):
    table = World(effect=-3).table(structs.replace(PLAN, blocks=48, seed=seed))
    load = np.where((HOURS[:48] + 6 * seed) % 24 < 8, 0.15, 1)
    assert "silent_holds" not in doubts(analyze(keeping(table, load[None])))


def test_traffic_that_moved_away_days_ago_is_no_decline():
    table = World(effect=-3).table(structs.replace(PLAN, seed=0))
    assert analyze(keeping(table, np.where(HOURS > 170, 0.7, 1)[None])).verdict == "better"


def test_a_collapse_that_lasts_does_not_become_the_usual_traffic():
    blocks = np.maximum.accumulate(FIRST & (stay(1) > 14), axis=1)
    assert "silent_holds" in doubts(analyze(silent(blocks, left=0.05)))


def test_a_short_silence_that_comes_in_every_hold_is_no_accident():
    assert "silent_holds" in doubts(analyze(silent((stay(1) > 14) & (stay(1) < 18), left=0.1)))


@pytest.mark.parametrize("first", [0, 4])
def test_one_burst_is_not_the_usual_traffic_of_its_hours(first):
    table = World(effect=-3).table(structs.replace(PLAN, blocks=48, seed=0))
    load = np.where((HOURS[:48] >= first) & (HOURS[:48] < first + 5), 6, 1)
    assert "silent_holds" not in doubts(analyze(keeping(table, load[None])))


@pytest.mark.parametrize("left", [0, 0.05])
def test_a_cluster_that_often_idles_may_do_so_in_a_hold_but_not_for_days(left):
    idle = FIRST & (np.random.default_rng(1).random(84) < 0.4).repeat(4)
    assert "silent_holds" not in doubts(analyze(silent(idle, left=left)))
    assert "silent_holds" in doubts(analyze(silent(idle | FIRST & (stay(1) > 30), left=left)))


def test_nights_that_sometimes_run_late_excuse_no_silent_day():
    nights = FIRST & (10 + (HOURS // 24 % 4 == 0) + (HOURS // 24 % 5 == 1) > HOURS % 24)
    assert "silent_holds" not in doubts(analyze(silent(nights)))
    assert "silent_holds" in doubts(analyze(silent(nights | FIRST & (stay(1) > 58))))
    assert "silent_holds" in doubts(analyze(silent(nights | FIRST & (stay(1) > 40) & (stay(1) < 60))))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="With no counts, it looks like unrecorded requests."
)
def test_uncounted_traffic_that_steps_from_day_to_day_withholds_nothing():
    table = World(effect=-3).table(structs.replace(PLAN, seed=0))
    for seed in range(10):
        load = np.random.default_rng(seed).lognormal(0, 0.15, 14).repeat(24)
        assert "silent_holds" not in doubts(analyze(keeping(table, load[None])))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Its longest lull may fall late in a hold on treatment."
)
def test_an_uncounted_cluster_that_idles_at_random_withholds_nothing():
    for seed in range(10):
        idle = FIRST & (np.random.default_rng(seed).random(84) < 0.2).repeat(4)
        assert "silent_holds" not in doubts(analyze(silent(idle)))


@pytest.mark.parametrize("hours_to_recover", [0, 3, 8, 20])
def test_one_clusters_crash_is_no_accident_if_it_comes_back_only_under_control(hours_to_recover):
    table = World(effect=-3).table(structs.replace(PLAN, layout=2))
    flip = stays(table)[0].argmax() + 1
    down = FIRST & (flip - 10 <= HOURS) & (flip + hours_to_recover > HOURS)
    assert "silent_holds" in doubts(analyze(keeping(table, 1.0 - down)))


def test_one_clusters_outage_is_no_accident_if_it_takes_most_of_the_longest_hold():
    assert "silent_holds" in doubts(analyze(silent(FIRST & (stay(1) > 25) & (stay(1) <= 70))))


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("cluster", [0, 3])
def test_one_clusters_crash_that_heals_within_the_longest_hold_withholds_the_verdict(cluster, named):
    found = analyze(silent(np.roll(FIRST, cluster) & (stay(1) > 40) & (stay(1) < 60), named))
    assert found.verdict == "withheld" and "silent_holds" in doubts(found)
    assert "set it aside" in " ".join(found.next_steps)


def test_one_death_at_each_flip_is_seen_beside_one_an_hour():
    def verdict(seed, each_flip):
        table = World(effect=-3).table(structs.replace(PLAN, seed=seed))
        flips = np.diff(table.schedule.arms, prepend=0) > 0
        deaths = np.random.default_rng(seed).poisson(1.0, flips.shape) + each_flip * flips
        return analyze(replace(table, deaths=(deaths,) * 3)).verdict

    assert {verdict(seed, 1.0) for seed in range(10)} == {"withheld"}
    assert sum(verdict(seed, 0.0) == "better" for seed in range(10)) >= 9


def test_counts_of_deaths_come_with_an_uneven_share_of_the_time():
    def finding(table):
        checks = analyze(replace(table, deaths=(np.ones(table.schedule.arms.shape),) * 3)).metrics[0].checks
        return next(check.finding for check in checks if check.name == "deaths")

    in_a_hold = HELD.first(int(stay(1)[0].argmax()) // 2)
    assert finding(in_a_hold).endswith(f"Treatment had {in_a_hold.schedule.arms.mean():.0%} of the time.")
    assert finding(World().table(experiment())).endswith("80 under treatment, 80 under control.")
