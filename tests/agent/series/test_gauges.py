"""A gauge is its mean over time in each block."""

import numpy as np
import pytest

from switchback.analysis.inputs.from_series import _over_time
from switchback.analysis.inputs.table import Series, Totals
from switchback.schedule.experiment import Metric
from tests.agent.series.meters import Bench, attributes, counter, gauge, level, ratio, us

MEMORY = gauge("memory", "memory_bytes")


def test_a_gauge_is_weighed_by_time_and_not_by_readings():
    bench = Bench(MEMORY, gauge("replicas", "up"))
    for at_s in [*range(50), *range(50, 120, 10)]:
        bench.scrape(at_s, f'memory_bytes{{pool="a"}} {at_s}\nmemory_bytes{{pool="b"}} -1')
    count, total = bench.included("memory", 0)
    # Each tick has the nearest sample of its own block, and the earlier of two that are as near.
    nearest = [
        min([*range(50), *range(50, 100, 10)], key=lambda at_s: abs(at_s - tick)) for tick in range(100)
    ]
    assert (count, total) == (100, sum(nearest) - 100)
    assert bench.included("replicas", 0) == (100, 100) and not bench.named("memory")


@pytest.mark.parametrize("how", ["scraped", "timed", "otlp"])
def test_a_block_has_only_its_own_samples(how):
    bench = Bench(MEMORY)
    for at_s in range(-3, 460, 23):
        if how == "otlp":
            bench.export(level("memory.bytes", at_s, at_s // 100))
        else:
            bench.scrape(
                at_s + 40 * (how == "timed"),
                f"memory_bytes {at_s // 100} " + f"{us(at_s) // 1000}" * (how == "timed"),
            )
    assert [bench.included("memory", block) for block in range(4)] == [
        (100, 100 * block) for block in range(4)
    ]


def test_a_slow_scrape_that_ends_in_the_next_block_gives_this_one_no_value():
    bench = Bench(MEMORY)
    for at_s, takes_s in (80, 0), (95, 8), (110, 0), (120, 0):
        bench.scrape(at_s, f"memory_bytes {(at_s + takes_s) // 100}", takes_s=takes_s)
    assert bench.included("memory", 0) == (15, 0) and bench.included("memory", 1) == (20, 20)


def test_a_series_that_replaces_another_leaves_no_dip():
    bench = Bench(MEMORY)
    for at_s in range(0, 110, 10):
        bench.scrape(at_s, f'memory_bytes{{pool="a"}} 1\nmemory_bytes{{pool="{at_s // 30}"}} 2')
    assert bench.included("memory") == (100, 300)


def test_a_gauge_is_named_from_when_its_stream_began_until_its_first_reading():
    bench = Bench(MEMORY, uncounted_from_s=17, opened_s=16)
    bench.scrape(21, "memory_bytes 5")
    assert bench.named("memory") == [(17, 21)]


def test_a_gauge_is_not_guessed_while_it_is_absent_or_unread():
    bench = Bench(MEMORY)
    for at_s in 0, 10, 20, 30, 40, 80, 90:
        bench.scrape(at_s, "memory_bytes 5" * (at_s != 20))
    # As in Prometheus, a value stands until the first scrape that lacks it.
    assert bench.ticks_s["memory"] == [*range(20), *range(30, 40), *range(80, 90)]
    assert bench.included("memory") == (40, 200) and bench.named("memory") == [(10, 30), (40, 80)]


@pytest.mark.parametrize(("how", "value"), [("sum", 30), ("mean", 10)])
def test_excluded_ticks_do_not_lower_a_gauge(how, value):
    """Three sources are at 10. A cache's doubts take the start of each block, and two slices of block 1."""
    ticks, counts = np.full((2, 12), 20.0), np.full((1, 2, 12), 60.0)
    counts[0, 0, 0], counts[0, 1, :2], counts[0, 1, 7:9] = 30, [0, 9], [0, 15]
    excluded = Totals(np.array([[0.0, 105.0]]), np.array([[0.0, 1050.0]]))
    found = _over_time(Series(counts, 10 * counts, Metric("lower", gauge=how), excluded=excluded), ticks)
    assert found.sums == pytest.approx(value * found.counts) and found.counts.sum() == 22 * 20


@pytest.mark.parametrize("value", [10, 0])
def test_a_gauge_that_a_live_source_no_longer_exports_is_named_until_it_is_back(value):
    """One that is set on change still has its value, and one that is observed has gone. 0 is 0 either way."""
    bench = Bench(MEMORY, uncounted_from_s=0)
    for at_s in range(0, 400, 5):
        set_now = at_s <= 10 or at_s >= 300
        bench.export(counter("other", (-9, at_s, 1)), *[level("memory.bytes", at_s, value)] * set_now)
    assert bench.settle().named("memory") == [(15, 300)] * bool(value)
    assert ("every export" in bench.said("memory")) == bool(value)


def python(version):
    return {"telemetry.sdk.language": "python", "telemetry.sdk.version": version}


def queues(queues_at, resource, delta=None):
    """Each queue has a depth of 3. Unless `delta` is None, the exports have a counter too."""
    bench = Bench(gauge("depth", "depth"), uncounted_from_s=0)
    for at_s in range(0, 400, 10):
        depth = level("depth", at_s, 3)
        (point,) = depth["gauge"]["dataPoints"]
        depth["gauge"]["dataPoints"] = [point | {"attributes": attributes(queue=q)} for q in queues_at(at_s)]
        other = (
            [counter("other", (at_s - 10 if delta else -9, at_s, 1), delta=delta)]
            if delta is not None
            else []
        )
        bench.export(depth, *other, **resource)
    return bench.settle()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It has the same bytes as one callback of several that fails."
)
@pytest.mark.parametrize("lives_s", [(0, 50), (20, 30)])
@pytest.mark.parametrize(
    ("resource", "delta"), [(python("1.45.0"), None), (python("2.0.0b1"), True), ({}, False)], ids=str
)
def test_a_series_that_has_left_an_observable_gauge_is_not_named(resource, delta, lives_s):
    bench = queues(lambda at_s: "ab" if lives_s[0] <= at_s < lives_s[1] else "a", resource, delta)
    assert bench.included("depth", 0) == (100, 300 + 3 * (lives_s[1] - lives_s[0]))
    assert bench.included("depth", 2) == (100, 300) and not bench.named("depth")


@pytest.mark.parametrize("delta", [None, False, True])
@pytest.mark.parametrize("resource", [python("1.44.0"), python("1.45.0"), {}], ids=str)
def test_a_series_that_may_only_not_have_been_set_is_named_though_others_are_given(resource, delta):
    bench = queues(lambda at_s: "ab" if at_s < 50 or at_s >= 300 else "a", resource, delta)
    assert bench.named("depth") == [(50, 300)]


def test_a_gauge_whose_callback_fails_is_named_while_any_of_its_series_is_absent():
    bench = queues(lambda at_s: "ab" if at_s < 50 else "a" * (at_s >= 200), python("1.45.0"), delta=False)
    assert bench.named("depth") == [(50, 390)]


def test_a_gauge_that_was_only_in_a_first_export_is_named():
    bench = Bench(MEMORY, uncounted_from_s=0)
    for at_s in range(60):
        bench.export(counter("other", (-9, at_s, 1)), *[level("memory.bytes", at_s, 10)] * (at_s % 20 == 0))
    assert bench.settle().named("memory")[:2] == [(0, 20), (20, 40)]


def test_a_point_with_no_value_is_not_zero():
    bench = Bench(MEMORY, ratio("one", "asked", "asked"))
    for at_s in 10, 20, 30:
        asked = counter("asked", (-900, at_s, None if at_s == 20 else at_s))
        bench.export(level("memory.bytes", at_s, None), asked)
    assert bench.settle().stored["memory"] == 20 and bench.included("memory") == (0, 0)
    assert "no counter can have" in bench.said("one") and not bench.stored["one"]


def test_a_gauge_that_is_refused_is_named():
    bench = Bench(MEMORY)
    for at_s in 0, 10, 20, 30:
        bench.scrape(at_s, "memory_bytes 5" if at_s != 20 else "memory_bytes five")
    assert bench.named("memory") == [(10, 30)] and "text format" in bench.said("memory")


@pytest.mark.parametrize("started_s", [-50.5, None])
def test_a_dead_process_is_in_no_gauge_and_its_death_is_named(started_s):
    bench = Bench(gauge("replicas", "up"))
    for at_s in 0, 10:
        bench.scrape(at_s, "", started_s)
    bench.meter.note_refusal(us(12))
    for at_s in 30, 40:
        bench.scrape(at_s, "", started_s and 28.5)
    assert bench.included("replicas") == (22, 22) and bench.unread == [(us(10), us(30) + 1)]


def test_a_restart_between_two_scrapes_is_named_though_only_gauges_are_read():
    bench = Bench(MEMORY)
    for at_s in 0, 10, 20, 30:
        bench.scrape(at_s, "memory_bytes 5", -50.5 if at_s < 20 else 18.5)
    assert bench.included("memory") == (21, 105) and bench.unread == [(us(10), us(20) + 1)]


@pytest.mark.parametrize("shown", ["", "cache_bytes 5"], ids=["hidden", "stale"])
def test_a_dead_server_behind_an_exporter_is_in_no_gauge_and_is_named(shown):
    bench = Bench(gauge("memory", "cache_bytes"))
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, f"cache_up 0\n{shown}" if 10 < at_s < 80 else "cache_up 1\ncache_bytes 5")
    assert bench.included("memory") == (21, 105) and bench.named("memory") == [(10, 80)] and bench.unread


@pytest.mark.parametrize(("uncounted_from_s", "named"), [(-600, [(10, 30)]), (25, [(25, 30)]), (30, [])])
def test_a_new_process_s_gauge_is_named_for_the_interval_before_its_first_export(uncounted_from_s, named):
    bench = Bench(MEMORY, uncounted_from_s=uncounted_from_s, opened_s=30)
    for at_s in 30, 50, 70:
        bench.export(level("memory.bytes", at_s, 5))
    assert bench.settle().named("memory") == named and not bench.unread and not bench.said("memory")
    assert bench.included("memory") == (40, 200)


def test_a_gauge_whose_description_is_reworded_is_the_same_gauge():
    bench = Bench(MEMORY, uncounted_from_s=10)
    for at_s in range(10, 200, 10):
        bench.export(level("memory.bytes", at_s, 5) | {"description": str(at_s > 30)})
    assert bench.settle().stored["memory"] == 180 and not bench.named("memory")


def test_two_gauges_with_one_name_in_one_scope_add_up():
    bench = Bench(MEMORY)
    for at_s in 10, 20:
        bench.export(*(level("memory.bytes", at_s, 5) | {"description": each} for each in "ab"))
    assert bench.settle().included("memory") == (10, 100)


def test_ticks_say_how_far_off_their_samples_were_taken():
    """So that a cache's doubt can take in all the ticks that a sample from inside it fills."""
    bench = Bench(MEMORY)
    for at_s in 77, 87, 97, 107:
        bench.scrape(at_s, "memory_bytes 5")
    assert bench.reaches[0] == (us(77), us(86), 5_000_000)
    assert bench.reaches[-1] == (us(97), us(106), 7_000_001), "a block begins with its own first sample"


@pytest.mark.parametrize(
    ("name", "before", "after", "is_named"),
    [
        ("jobs", ["{} 5"], [], True),
        ("jobs", ["{} 0"], [], False),
        ("jobs", ['{queue="a"} 5', '{queue="b"} 5'], ['{queue="b"} 5'], False),
        ("kube_pod_info", ['{pod="a"} 1'], [], False),
    ],
    ids=["its last series", "at 0", "one of two", "of something else"],
)
def test_a_name_that_leaves_a_live_page_is_named(name, before, after, is_named):
    bench = Bench(gauge("level", name))
    for at_s in range(0, 50, 10):
        bench.scrape(at_s, "".join(f"{name}{each}\n" for each in (before if at_s < 20 else after)), -99)
    assert bench.named("level") == [(10, 40)] * is_named


def test_a_gauge_that_leaves_again_soon_after_it_came_back_is_named_again():
    bench = Bench(MEMORY)
    for at_s in range(0, 90, 10):
        bench.scrape(at_s, "memory_bytes 5" * (at_s in (0, 20, 30)), -99)
    assert bench.named("memory") == [(0, 20), (30, 80)]
