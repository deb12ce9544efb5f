"""An increase counts only if it is known to lie between two times, in one source, under one stamp."""

import random
from collections import Counter

import pytest

from tests.agent.series.meters import ERROR, MS, Bench, S, T, counter, level, ratio, us

ONE = ratio("one", "asked_total", "asked_total")
SEEN = ratio("one", "asked_total", "asked_total", "observed")
HIT = ratio("hit", "hits_total", "hits_total + misses_total")
SPLIT = ratio("error", "errors", "asked")


def page(counts, created=None):
    lines = [f'asked_total{{code="{code}"}} {count}' for code, count in counts.items()]
    return "\n".join(
        lines + [f'asked_created{{code="{code}"}} {T + at}' for code, at in (created or {}).items()]
    )


def test_a_new_exporter_does_not_count_the_past_of_the_server_behind_it():
    bench = Bench(HIT)
    bench.scrape(20, "hits_total 10\nmisses_total 50000", started_s=19)
    bench.scrape(30, "hits_total 100\nmisses_total 50010", started_s=19)
    assert bench.included("hit") == (100, 90) and bench.stored["hit"] == 100
    assert bench.named("hit") == [(17, 20)] and "unknown age" in bench.said("hit") and not bench.unread


@pytest.mark.parametrize("created", [None, {"500": -86_400}, {"500": -300}])
@pytest.mark.parametrize(("declared", "started_s"), [("added", None), ("added", -900.5), ("observed", None)])
def test_a_late_series_does_not_count_its_past(declared, started_s, created):
    bench = Bench(ratio("error", ERROR.series, ERROR.per, declared))
    bench.scrape(-10, page({"200": 0}), started_s)
    bench.scrape(10, page({"200": 0}), started_s)
    bench.scrape(20, page({"200": 100, "500": 70_000}, created), started_s)
    bench.scrape(30, page({"200": 190, "500": 70_010}, created), started_s)
    assert bench.included("error") == (100, 10), "the interval that lacks its errors has no valid rate"
    assert bench.stored["error"] == 200 and bench.named("error") == [(10, 20)]


def test_a_series_that_says_when_it_began_counts_from_zero_and_only_once():
    bench = Bench(ERROR)
    bench.scrape(10, page({"200": 50}, {"200": 5}))
    bench.scrape(20, page({"200": 95, "500": 5}, {"200": 5, "500": 12}))
    assert bench.included("error") == (100, 5) and not bench.named("error")
    heir = Bench(ERROR, uncounted_from_s=11)
    heir.scrape(20, page({"200": 95}, {"200": 5}))
    assert not heir.stored and heir.named("error") == [(11, 20)]


def test_a_relabelled_target_does_not_bring_its_past_to_its_new_labels():
    bench = Bench(ratio("shop", *['asked_total{job="shop"}'] * 2))
    for at_s, job, count in (10, "cart", 50), (20, "shop", 50), (30, "shop", 57):
        bench.listings = frozenset([frozenset([("job", job)])])
        bench.scrape(at_s, page({"200": count}, {"200": 5}))
    assert bench.stored == {"shop": 7}


@pytest.mark.parametrize(("declared", "head"), [("added", "asked_up 1"), ("observed", ""), ("added", "")])
def test_a_slight_doubt_does_not_cost_the_rest_of_its_interval(declared, head):
    bench = Bench(ratio("error", ERROR.series, ERROR.per, declared))
    for at_s in range(10, 100, 10):
        counts = {"200": 100 * at_s} | {str(300 + each): 1 for each in range(at_s // 10)}
        bench.scrape(at_s, f"{head}\n{page(counts)}")
    count, named_until_s = (8000, 90) if head or declared == "observed" else (8008, 10)
    assert bench.included("error") == (count, 0) and bench.named("error")[-1][1] == named_until_s


@pytest.mark.parametrize("start_s", [-86_400, None])
@pytest.mark.parametrize("rule", [ONE, SEEN], ids=["added", "observed"])
def test_a_late_series_over_otlp_does_not_count_its_past(rule, start_s):
    bench = Bench(rule)
    for at_s in range(10, 60, 10):
        late = [(-T if start_s is None else start_s, at_s, 70_000 + at_s, {"queue": "mail"})] * (at_s > 20)
        bench.export(counter("asked_total", (-86_400, at_s, 0), *late))
    assert bench.settle().stored["one"] == 20 and bench.named("one") == [(20, 30)]


def test_a_counter_that_falls_but_not_to_zero_counts_on_from_there():
    bench = Bench(ONE)
    for at_s, count in (-5, 400_000), (10, 400_000), (20, 400_100), (30, 305_400), (40, 305_500):
        bench.scrape(at_s, page({"200": count}))
    assert bench.stored["one"] == 200 and bench.named("one") == [(20, 30)] and "fell" in bench.said("one")


def test_a_restart_that_overtakes_the_old_count_is_seen_by_its_start():
    bench = Bench(ONE)
    for at_s, count, started_s in (-5, 5, -90), (10, 5, -90), (20, 8, 15), (30, 10, 16), (40, 11, 15):
        bench.scrape(at_s, page({"200": count}), started_s)
    assert bench.stored["one"] == 3, "a start that moves by a whole second is the same start"
    assert bench.named("one") == [(10, 20)] and bench.unread


@pytest.mark.parametrize("starts", [None, (-50, -50.03, -50.07, -50.1), (-50, -500, -5000, -50_000)])
@pytest.mark.parametrize("seed", range(20))
def test_workers_that_answer_by_turns_are_never_counted_as_one(seed, starts):
    chance, bench, served = random.Random(seed), Bench(ONE), 0
    counts = [chance.randrange(100_000) for _ in range(4)]

    def answer():
        worker = chance.randrange(4)
        start = f"\nprocess_start_time_seconds {T + starts[worker]}" if starts else ""
        return page({"200": counts[worker]}) + start

    for at_s in range(10, 2000, 10):
        counts, served = [count + 25 for count in counts], served + 100
        bench.scrape(at_s, answer(), probes=answer)
        assert bench.stored["one"] <= served - 100
    assert bench.named("one")[-1][0] < 50 and "several processes" in bench.said("one")


def test_a_series_that_keeps_falling_costs_no_other_metric():
    bench = Bench(ONE, ratio("queue", "depth", "asked_total"))
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, f"asked_total {10 * at_s}\ndepth {at_s * 7 % 30}")
    assert bench.included("one") == (900, 900) and not bench.named("one")
    assert bench.named("queue")[-1][1] == 90 and "keeps falling" in bench.said("queue")


def test_an_exporter_that_hides_its_counters_is_named_for_as_long():
    bench = Bench(HIT)
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, "" if 20 < at_s < 70 else f"hits_total {at_s * (at_s > 20)}\nmisses_total 0")
    assert bench.included("hit") == (20, 20) and bench.named("hit") == [(20, 70)]


@pytest.mark.parametrize("tells", ["nothing", "start", "created"])
@pytest.mark.parametrize("rule", [ONE, SEEN], ids=["added", "observed"])
@pytest.mark.parametrize("seed", range(30))
def test_every_block_has_all_that_was_served_outside_its_named_spans_and_no_more(seed, rule, tells):
    """Through restarts, exporters with a past, late and hidden series, and falls."""
    chance, bench, served, stored = random.Random(seed), Bench(rule), {}, {}
    counts, created, started_s, hidden, last_shown = Counter(), {}, -500, set(), None
    for at_s in range(5, 3000, 10):
        event, served[at_s] = chance.random(), 0
        if event < 0.02:
            served[at_s], counts, created, started_s = chance.randrange(5), Counter(), {}, at_s - 5
        elif event < 0.04 and tells != "nothing":
            started_s = at_s - 5
        elif event < 0.06:
            counts[code := f"4{at_s}"], created[code] = 50_000, -9999
        elif event < 0.08 and counts["200"] > 200:
            counts["200"] -= 100
        hidden = {"200"} if 0.08 < event < 0.1 else set()
        for code in ["200"] * (1 if event < 0.02 else 30) + [f"5{at_s % 70}"] * (event > 0.8):
            created.setdefault(code, at_s - 1)
            counts[code] += 1
            served[at_s] += 1
        shown = {code: count for code, count in counts.items() if code not in hidden}
        if tells == "nothing" and event < 0.02 and shown == last_shown:
            served[at_s] = 0  # It restarted, and its page is byte for byte that of an idle process.
        before, last_shown = bench.stored["one"], shown
        bench.scrape(
            at_s,
            page(shown, {code: created[code] for code in shown} if tells == "created" else None),
            None if tells == "nothing" else started_s,
        )
        stored[at_s] = bench.stored["one"] - before
        assert bench.stored["one"] <= sum(served.values())
    named = bench.settle().named("one")
    for at_s, count in served.items():
        is_baseline = at_s == 5 and tells == "created" and rule is SEEN
        served_s = 4 if is_baseline else at_s - 5  # Not before its series began.
        assert stored[at_s] >= count or any(start <= served_s < end for start, end in named)
    for block in range(30):
        assert bench.included("one", block)[0] <= sum(served[100 * block + at] for at in range(5, 100, 10))
    assert bench.stored["one"] > sum(served.values()) / (2 if tells != "nothing" else 10)


@pytest.mark.parametrize("tells", [False, True])
def test_a_restart_that_reaches_the_very_same_count_is_counted_or_named(tells):
    """The one case that the test above excuses. The second page is a new process's."""
    bench = Bench(ONE, asks_who=True)
    for at_s in 5, 15:
        bench.scrape(at_s, page({"200": 1}), at_s - 4.5 if tells else None)
    assert bench.settle().named("one")[-1][1] == 15 and bool(bench.unread) == tells


@pytest.mark.parametrize("others", [0, 10])
def test_a_page_whose_sum_is_a_request_ahead_of_its_count_loses_nothing(others):
    """Python's client gives one now and then. Requests take 1 s, and one ends amid the page at 30 s."""
    bench = Bench(MS, asks_who=True)
    for step in range(9):
        count = 5 + others * step
        text = f"took_count {count + (step > 3)}\ntook_sum {count + (step >= 3)}"
        bench.scrape(10 * step, text, -50.5)
    count, total = bench.settle().included("ms")
    assert count == 8 * others + 1 and total == pytest.approx(1000 * count)
    assert all(to_s <= 0 for _, to_s in bench.named("ms"))


@pytest.mark.parametrize("lag_s", [3, 45, 400])
def test_a_scraped_sample_counts_at_its_own_time(lag_s):
    """Errors happen only in odd blocks. The two counters are refreshed at different moments."""
    bench = Bench(ratio("error", "errors_total", "asked_total"))
    for at_s in range(0, 900 + lag_s, 10):
        first, second = at_s - lag_s, at_s - lag_s - 4
        asked, errors = max((first + 50) // 100, 0) * 100, max((second + 50) // 200, 0) * 50
        bench.scrape(
            at_s, f"asked_total {asked} {us(first) // 1000}\nerrors_total {errors} {us(second) // 1000}"
        )
    assert [bench.included("error", block) for block in range(8)] == [(100, 0), (100, 50)] * 4


def test_a_sample_with_a_wrong_time_holds_up_no_block_and_counts_nothing_twice():
    bench = Bench(ONE, ratio("old", "old", "old"))
    for at_s, its_s in (10, 10), (20, 20), (30, 10), (40, 20), (50, 50):
        bench.scrape(at_s, f"asked_total {its_s} {us(its_s) // 1000}\nold {at_s} {T + at_s}")
    assert bench.stored == {"one": 40} and bench.watermark_us == us(50) and "an hour old" in bench.said("old")


def test_an_export_in_several_requests_is_one_reading():
    bench = Bench(SPLIT, ratio("slow", "slow", "asked"))
    for at_s in range(5, 400, 10):
        failed = sum(5 * (each // 100 % 2) for each in range(5, at_s + 1, 10))
        for index, (name, value) in enumerate([("asked", at_s), ("errors", failed), ("slow", 0)]):
            bench.export(counter(name, (-900, at_s + index / 1e4, value)))
    assert [bench.settle().included("error", block) for block in range(4)] == [(90, 0), (90, 45)] * 2


def test_an_error_whose_request_never_comes_does_not_enter_another_block():
    bench = Bench(SPLIT)
    for at_s, asked, errors in (80, 0, 0), (90, 0, 7), (105, 0, 7), (115, 10, 7):
        bench.scrape(at_s, f"asked {asked}\nerrors {errors}")
    assert bench.included("error", 1) == (10, 0) and bench.named("error")


def test_a_sum_that_grows_before_its_buckets_waits_for_them():
    bench = Bench(MS)
    for at_s, count, total in (10, 0, 0), (20, 0, 0.5), (30, 1, 0.5), (40, 2, 0.5), (50, 2, 0.75), (60, 3, 1):
        bench.scrape(at_s, f'took_bucket{{le="1"}} {count}\ntook_count {count}\ntook_sum {total}')
    assert bench.included("ms") == (3, 1000)


@pytest.mark.parametrize("in_one_request", [True, False])
def test_cumulative_points_with_one_identity_give_no_wrong_rate(in_one_request):
    bench = Bench(ERROR, ratio("other", "other", "other"))
    for at_s in range(10, 100, 10):
        points = [
            (-900, at_s, each * at_s, {"code": code}) for code, each in [("200", 1), ("200", 8), ("500", 1)]
        ]
        for some in [points] if in_one_request else [[each] for each in points]:
            bench.export(counter("asked_total", *some))
        bench.export(counter("other", (-900, at_s, at_s)))
    assert bench.settle().included("error")[0] == 0 and "same labels" in bench.said("error")
    assert bench.named("error")[-1][1] == 90 and bench.included("other") == (80, 80)


def test_deltas_with_one_identity_add_up():
    bench = Bench(ONE)
    for _retry in range(2):
        bench.export(counter("asked_total", (10, 20, 3), (10, 20, 3), (10, 20, 4), delta=True))
        bench.export(counter("asked_total", (10, 20, 5), delta=True))
    assert bench.settle().stored["one"] == 15


def test_scopes_are_different_series():
    bench = Bench(ONE)
    for at_s in 10, 20:
        for version, each in ("1", 1), ("2", 3):
            bench.export(
                counter("asked_total", (5, at_s, each * at_s)), scope={"name": "s", "version": version}
            )
    assert bench.settle().included("one")[0] == 80


def test_one_request_may_hold_several_exports():
    bench = Bench(ONE)
    bench.export(counter("asked_total", *[(5, at_s, at_s) for at_s in (50, 10, 30, 20, 40)]))
    assert bench.settle().included("one")[0] == 50 and not bench.named("one")


@pytest.mark.parametrize("delta", [True, False])
def test_exports_count_once_however_they_are_repeated_or_reordered(delta):
    sent = [(at_s - 10, at_s, 7) if delta else (0, at_s, 7 * at_s // 10) for at_s in range(10, 110, 10)]
    for seed in range(30):
        bench = Bench(ONE)
        bench.settle()
        for point in random.Random(seed).sample(sent * 3, 30):
            bench.export(counter("asked_total", point, delta=delta))
        assert bench.settle().stored["one"] == 70


@pytest.mark.parametrize("delta", [True, False])
def test_a_retry_to_the_next_owner_is_not_counted_again(delta):
    bench = Bench(ONE, uncounted_from_s=21)
    bench.export(counter("asked_total", (10, 20, 7), delta=delta))
    assert not bench.settle().stored
    bench.export(counter("asked_total", (20, 30, 7) if delta else (10, 30, 14), delta=delta))
    assert bench.settle().stored["one"] == 7 or bench.named("one")[-1][1] == 30


def test_a_process_that_is_replaced_under_one_resource_is_named_as_dead():
    bench = Bench(ONE)
    for at_s in range(10, 100, 10):
        bench.export(counter("asked_total", (5, at_s, at_s) if at_s < 40 else (38, at_s, at_s - 38)))
    assert bench.settle().stored["one"] == 30 + 52 and bench.named("one") == [(30, 40)] and bench.unread


def deltas(ends_s, steady_at_s=()):
    bench = Bench(ONE)
    for at_s in sorted({*ends_s, *steady_at_s}):
        busy = [counter("asked_total", (at_s - 10, at_s, 7), delta=True)] * (at_s in ends_s)
        bench.export(*busy, *[level("alive", at_s, 1)] * (at_s in steady_at_s))
    return bench.settle()


def test_idle_deltas_are_not_missing():
    assert not deltas([10, 50, 60, 130], steady_at_s=range(10, 200, 10)).named("one")
    assert not deltas([10, 50, 60, 130]).named("one")
    assert deltas([10, 50, 60, 130]).cadence.may_idle, "so it is not ended while it stays connected"


def test_a_lost_delta_is_named():
    assert deltas([10, 30], steady_at_s=[10, 30]).named("one") == [(10, 20)], "it would have exported"
    assert deltas([10, 20, 50], steady_at_s=[10, 20, 40, 50]).named("one") == [(20, 30)]
    assert deltas([*range(10, 90, 10), 100]).named("one") == [(80, 90)], "it is never idle"
    assert deltas([10, 36]).named("one") == [(10, 26)], "its timer has begun again"


@pytest.mark.parametrize("delta", [True, False])
def test_a_last_export_that_comes_early_is_a_goodbye(delta):
    endings = Counter()
    for seed in range(200):
        chance, bench, at_s, crashes = random.Random(seed), Bench(ONE), 0, seed % 2
        for turn in range(12):
            gap_s = chance.uniform(0, 59.5) if turn == 11 and not crashes else 60 + chance.expovariate(30)
            before_s, at_s = at_s, at_s + gap_s
            bench.export(counter("asked_total", (before_s if delta else 0, at_s, turn + 1), delta=delta))
        endings[crashes, bench.cadence.ending()] += 1
    assert endings == {(0, "complete"): 100, (1, "unread"): 100}


def test_too_many_measurements_cost_only_their_own_metric():
    bench = Bench(ONE, ratio("per_byte", "asked_total", "bytes_total"))
    for at_s in 10, 20:
        bench.scrape(at_s, f"asked_total {at_s - 10}\nbytes_total {(at_s - 10) * S * S}")
    assert bench.stored == {"one": 10} and bench.named("per_byte") == [(10, 20)] and not bench.named("one")
