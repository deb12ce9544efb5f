"""What cannot be known to have happened is named, and not counted: changes of worker, deaths, deltas."""

import random
from collections import Counter

import pytest

from switchback.agent.series.duplicate_probe import Likeness, counts_of, duplicate_targets_among
from switchback.agent.series.identity import NO_ID, NO_START
from tests.agent.series.meters import ERROR, Bench, Line, T, counter, gauge, level, ratio, us
from tests.agent.series.test_increases import ONE, page

HIT = ratio("hit", "cache_hits_total", "cache_hits_total")


def is_named(bench, metric, at_s):
    return any(start <= at_s < end for start, end in bench.named(metric))


def own_start(worker):
    return f"\nprocess_start_time_seconds {T - 50 - worker / 10}"


@pytest.mark.parametrize("tells", [False, True])
@pytest.mark.parametrize("stays", [0, 0.8, 0.97, 0.995])
@pytest.mark.parametrize("seed", range(15))
def test_workers_that_seldom_change_over_invent_nothing(seed, stays, tells):
    chance, bench, served, worker = random.Random(seed), Bench(ONE, asks_who=True), 0, 0
    counts = [chance.randrange(100_000) for _ in range(4)]

    def answer():
        nonlocal worker
        worker = worker if chance.random() < stays else chance.randrange(4)
        return page({"200": counts[worker]}) + own_start(worker) * tells

    for at_s in range(10, 1500, 10):
        counts, served = [count + 25 for count in counts], served + 100
        bench.scrape(at_s, answer(), probes=answer)
        assert bench.included("one")[0] <= served - 100
    assert tells or bench.is_refused("one", NO_START)


@pytest.mark.parametrize("tells", [False, True])
@pytest.mark.parametrize("stint", [1, 2, 5, 12])
def test_workers_that_take_turns_by_the_clock_invent_nothing(stint, tells):
    """In rising order, so that the first fall comes only after three steps up."""
    bench, counts = Bench(ONE, asks_who=True), [200, 500, 800, 1100]
    for step in range(200):
        counts = [count + 5 for count in counts]
        worker = step // max(stint, 2) % 4 if step > 3 else 0
        text = page({"200": counts[worker]}) + own_start(worker) * tells
        bench.scrape(1 + step / 4, text, probes=lambda text=text: text)
        assert bench.included("one")[0] <= 20 * step
    assert ("own" if tells else NO_START) in bench.said("one")
    assert all(is_named(bench, "one", at_s) for at_s in range(30, 50))


@pytest.mark.parametrize("started_s", [None, -50])
def test_workers_that_begin_level_are_found_out_though_no_count_falls_between_scrapes(started_s):
    bench, counts, turn = Bench(ONE), [0] * 4, 0

    def answer():
        nonlocal turn
        turn += 1
        return page({"200": counts[turn % 4]})

    for at_s in range(10, 100, 10):
        bench.scrape(at_s, answer(), started_s, probes=answer)
        counts = [count + 25 + (index == at_s // 10 % 4) for index, count in enumerate(counts)]
    assert all(is_named(bench, "one", at_s) for at_s in range(15, 90, 10))


@pytest.mark.parametrize("tells", [False, True])
def test_a_swap_to_a_process_with_a_longer_past_is_not_counted(tells):
    bench = Bench(ONE, asks_who=True)
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, page({"200": 5 * at_s + 50_000 * (at_s > 30)}) + own_start(at_s > 30) * tells)
    if tells:
        assert bench.included("one")[0] == 400 and bench.named("one") == [(30, 40)]
        assert "another process" in bench.said("one") and bench.watermark_us == us(90)
    else:
        assert bench.is_refused("one", NO_START)


@pytest.mark.parametrize(
    "increases",
    [[50] * 5 + [5000] * 5, [0, 700, 0, 0, 900, 0, 0, 0, 0, 0], [200] * 4 + [1500] + [200] * 5, [9000] * 10],
    ids=["surge", "bursts", "spike", "busy"],
)
def test_real_traffic_is_all_counted_in_its_own_block(increases):
    bench, count = Bench(ONE), 0
    for at_s, more in zip(range(1, 200, 9), [0, *increases, *[0] * 8], strict=False):
        bench.scrape(at_s, page({"200": (count := count + more)}))
    assert bench.included("one", 0)[0] == bench.stored["one"] == count and not bench.named("one")


@pytest.mark.parametrize("is_direct", [False, True])
@pytest.mark.parametrize("start_s", [-86_400, -T])
@pytest.mark.parametrize("apart_s", [0.001, 2.5])
def test_exporting_workers_that_share_a_series_and_its_start_invent_nothing(start_s, apart_s, is_direct):
    bench, lines = Bench(ONE, asks_who=True), [Line(stays_open=True) if is_direct else None for _ in range(4)]
    for at_s in range(10, 100, 10):
        for index, past in enumerate([10_000, 30_000, 50_000, 70_000]):
            bench.line = lines[index]
            bench.export(counter("asked_total", (start_s, at_s + index * apart_s, past + at_s)))
    assert not bench.settle().stored if is_direct else bench.is_refused("one", NO_ID)
    assert all(is_named(bench, "one", at_s) for at_s in range(11, 90))


def test_an_old_exporter_that_keeps_its_pace_does_not_wait():
    bench = Bench(ONE)
    for at_s in 10, 20, 30:
        bench.export(counter("asked_total", (-1000, at_s, 500 * (1000 + at_s))))
    assert bench.stored["one"] == 5000


def test_a_storm_of_errors_does_not_wait():
    bench = Bench(ERROR)
    for at_s in range(0, 60, 10):
        bench.scrape(at_s, page({"200": 1000 * min(at_s, 40), "500": 10_000 * (at_s > 40)}))
    assert bench.included("error") == (50_000, 10_000)


def test_a_gauge_of_workers_that_answer_by_turns_is_not_taken_for_their_sum():
    bench = Bench(gauge("memory", "memory"))
    for at_s in range(0, 60, 10):
        starts = iter([-50.03, -50.07] * 5)

        def answer(starts=starts):
            return f"memory 100\nprocess_start_time_seconds {T + next(starts)}"

        bench.scrape(at_s, answer(), probes=answer)
    assert not bench.stored and is_named(bench, "memory", 45) and "by turns" in bench.said("memory")


def cache(count, run="a"):
    return f'cache_up 1\ncache_instance_info{{role="master",run_id="{run * 40}"}} 1\ncache_hits_total {count}'


def test_a_new_server_behind_an_old_exporter_is_a_death_and_brings_no_past():
    bench = Bench(HIT)
    for at_s, count, run in (10, 0, "a"), (20, 10, "a"), (30, 90, "b"), (40, 100, "b"):
        bench.scrape(at_s, cache(count, run), started_s=-50.5)
    assert bench.stored["hit"] == 20 and bench.named("hit") == [(20, 30)] and bench.unread


@pytest.mark.parametrize("shown", ["", "cache_hits_total 10"], ids=["hidden", "stale"])
def test_a_dead_server_behind_a_live_exporter_is_a_death_for_as_long_as_it_lasts(shown):
    bench = Bench(HIT)
    for at_s in range(100):
        down = f"cache_up 0\n{shown}"
        bench.scrape(at_s, cache(10 * at_s) if at_s < 2 or at_s > 97 else down, started_s=-50.5)
    assert bench.stored["hit"] == 20 and bench.named("hit") == [(1, 98)]
    assert any(start < us(90) <= end for start, end in bench.unread)


def test_an_app_that_counts_the_errors_of_a_dead_server_is_still_read():
    bench = Bench(ratio("error", "cache_errors_total", "cache_errors_total + cache_hits_total"))
    for at_s in range(0, 50, 10):
        bench.scrape(at_s, f"cache_up 0\ncache_hits_total 7\ncache_errors_total {at_s}", started_s=-50.5)
    assert bench.included("error") == (40, 40) and not bench.unread


@pytest.mark.parametrize(("after", "refused"), [(3, False), (70, True)])
def test_a_process_with_no_start_time_is_seen_to_die(after, refused):
    bench = Bench(ONE)
    for at_s, count in (10, 0), (20, 50), (40, after), (50, after + 30):
        if refused and at_s == 40:
            bench.meter.increases.lives.was_refused = True
        bench.scrape(at_s, page({"200": count}))
    assert bench.stored["one"] == 80 and bench.named("one") == [(20, 40)] and bench.unread


@pytest.mark.parametrize("tells", ["nothing", "start", "created"])
@pytest.mark.parametrize("seed", range(30))
def test_scrapes_count_exactly_and_name_only_restarts(seed, tells):
    chance, bench, counts, created, started_s = random.Random(seed), Bench(ONE), Counter(), {}, 95
    for at_s in range(100, 1000, 10):
        restarts, fails, lost = at_s > 100 and chance.random() < 0.1, chance.random() > 0.8, 0
        if restarts := restarts and at_s - started_s > 100:
            counts, created, started_s = Counter(), {}, at_s - 5
        for code in (codes := ["200"] * (1 if restarts else 30) + ["500"] * fails):
            lost += restarts and code not in counts and tells != "created"
            created.setdefault(code, at_s - 1)
            counts[code] += 1
        before, text = bench.stored["one"], page(counts, created if tells == "created" else None)
        bench.scrape(at_s, text, None if tells == "nothing" else started_s)
        if at_s > 100:
            assert bench.stored["one"] - before == len(codes) - lost
            assert is_named(bench, "one", at_s - 5) == bool(restarts or lost)
            assert any(end == us(at_s) + 1 for _, end in bench.unread) == restarts


def relayed(*exports, **settings):
    """Each is a list of requests, each of which is a list of metrics."""
    bench = Bench(ONE, ratio("split", "errors", "asked_total"), **settings)
    bench.line = None
    for metrics in (each for requests in exports for each in requests):
        bench.export(*metrics, **{"service.instance.id": "a"})
    return bench.settle()


def asked(from_s, to_s, name="asked_total"):
    return counter(name, (from_s, to_s, 7), delta=True)


def test_a_gap_in_deltas_is_named_unless_it_is_known_to_be_idle():
    assert relayed([[asked(10, 20)]], [[asked(30, 40)]]).named("one") == [(20, 30)]
    assert not relayed([[asked(10, 20)]], [[level("alive", 30, 1)]], [[asked(30, 40)]]).named("one")
    bench = Bench(ONE)
    for from_s in 10, 30, 50:
        bench.line = Line() if from_s == 50 else bench.line
        bench.export(asked(from_s, from_s + 10))
    assert bench.settle().named("one") == [(40, 50)], "only where the connection was broken"


def test_a_lost_flush_is_named_however_short():
    spans = (10, 20), (20, 30), (31, 40)
    assert relayed(*([[asked(*span)]] for span in spans)).named("one") == [(30, 31)]


def test_a_lost_request_of_a_split_export_is_named():
    exports = [[[asked(at_s, at_s + 5)], [asked(at_s, at_s + 5, "errors")]] for at_s in range(0, 90, 5)]
    assert not relayed(*exports).named("split")
    del exports[12][1]
    assert relayed(*exports).named("split") == [(60, 65)]


def test_an_early_export_is_no_goodbye_if_the_process_flushes_or_lives_on():
    def ending(times_s, outlived=False):
        bench = Bench(ONE)
        for at_s in times_s:
            bench.export(counter("asked_total", (0, at_s, at_s)))
        return bench.cadence.ending(3_000_000 if outlived else None)

    steady = list(range(10, 170, 10))
    assert ending([*steady, 163]) == "complete"
    assert ending([*steady, 163], outlived=True) == ending(sorted([*steady, 143, 163])) == "uncertain"


@pytest.mark.parametrize(("failed_s", "back_s", "named"), [(20, 40, [(10, 40)]), (12, 14, [])])
def test_a_hang_is_named_when_the_same_process_answers_again(failed_s, back_s, named):
    bench = Bench(ONE)
    bench.scrape(10, page({"200": 0}), started_s=-50.5)
    bench.meter.note_silence(us(failed_s), 15_000_000)
    bench.scrape(back_s, page({"200": 5}), started_s=-50.5)
    assert bench.stored["one"] == 5 and bench.named("one") == named and len(bench.unread) == len(named)


def test_a_target_that_is_listed_before_it_listens_has_not_died():
    bench = Bench(ONE)
    bench.meter.note_refusal(us(10))
    bench.scrape(60, page({"200": 0}), started_s=8.5)
    assert not bench.unread


@pytest.mark.parametrize(("next_s", "named"), [(105, []), (350, [(95, 350)])])
def test_blocks_that_a_missed_reading_passes_over_are_named(next_s, named):
    bench = Bench(ONE)
    for at_s, count in (95, 0), (next_s, 30):
        bench.scrape(at_s, page({"200": count}))
    assert bench.stored["one"] == 30 and not bench.included("one")[0] and bench.named("one") == named


@pytest.mark.parametrize(("cpu_s", "is_sure"), [(0.02, False), (37.21, True)])
def test_workers_that_were_forked_together_are_not_surely_one_process(cpu_s, is_sure):
    body = "".join(f"c{each}_total {each}\n" for each in range(9)) + f"process_cpu_seconds_total {cpu_s}\n"
    pages = dict.fromkeys("ab", counts_of(body.encode(), Likeness("", 1)))
    assert list(duplicate_targets_among(pages, pages, "a", Likeness(""))) == [("b", is_sure)]
