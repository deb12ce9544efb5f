"""A source has one writer. A second is named, and what a fork inherits is never counted again."""

import pytest

from switchback.agent.series.peers import Peers
from tests.agent.series.meters import NODE, PYTHON, Bench, Line, counter, gauge, level, same_bytes_as, us
from tests.agent.series.test_gauges import MEMORY
from tests.agent.series.test_increases import ONE, page
from tests.agent.series.test_unknown_increases import is_named

ID = {"service.instance.id": "a"}
both = pytest.mark.parametrize("delta", [False, True])


def benches(count):
    return [Bench(ONE, peers=peers) for peers in [Peers()] * count]


def family(past, delta, *, order=(0, 1, 2), sdk=PYTHON, start_s=5.000123):
    """Process 0 counts `past`, and forks two workers, which count 50 in each interval."""
    processes = benches(3)
    for turn, at_s in enumerate((10, 20, 30, 40)):
        for index in order:
            own, end_s = 50 * bool(index), at_s + index / 100
            point = (end_s - 10, end_s, own) if delta and turn else (start_s, end_s, past + own * (turn + 1))
            resource = sdk | {"service.instance.id": str(index)}
            processes[index].export(counter("asked_total", point, delta=delta), **resource)
    return [each.settle() for each in processes]


def stored(processes):
    return sum(each.stored["one"] for each in processes)


@both
@pytest.mark.parametrize("sdk", [PYTHON, {}], ids=["python", "unnamed"])
@pytest.mark.parametrize("past", [0, 40])
def test_a_second_source_with_a_series_and_its_start_gives_only_a_baseline(past, sdk, delta):
    parent, *workers = processes = family(past, delta, sdk=sdk)
    assert stored(processes) == past + 2 * 150 and not parent.named("one")
    assert all(is_named(each, "one", 7) and not is_named(each, "one", 15) for each in workers)
    assert "after the fork" in workers[0].said("one")


@both
def test_a_parent_s_count_is_counted_once_though_a_child_is_heard_first(delta):
    assert stored(family(40, delta, order=(1, 0, 2))) == 40 + 200 + 150


def test_the_first_deltas_of_an_idle_parent_s_workers_are_named_but_for_one_s():
    _, first, second = processes = family(0, delta=True, order=(1, 2))
    assert stored(processes) == 200 + 150 and not first.named("one") and second.named("one") == [(5, 10.02)]


def test_the_totals_of_jobs_that_are_forked_with_their_parent_s_series_are_named():
    parent, *jobs = benches(3)
    for at_s, job in zip((10, 20), jobs, strict=True):
        parent.export(counter("asked_total", (1.000123, at_s, 0)), **PYTHON)
        job.export(counter("asked_total", (1.000123, at_s + 5, 100)), **PYTHON)
    assert not stored(each.settle() for each in jobs)
    assert [each.named("one") for each in jobs] == [[(1, 15)], [(1, 25)]]


@both
def test_workers_that_begin_their_own_series_are_counted_exactly(delta):
    workers = benches(3)
    for index, worker in enumerate(workers):
        worker.export(counter("asked_total", (5.000123 + index / 1e5, 10, 50), delta=delta), **PYTHON)
    assert stored(each.settle() for each in workers) == 150 and not any(each.named("one") for each in workers)


@both
@pytest.mark.parametrize("sdk", [NODE, {}], ids=["nodejs", "unnamed"])
def test_a_start_in_the_same_millisecond_proves_no_fork(delta, sdk):
    processes = family(40, delta, sdk=sdk, start_s=5)
    assert stored(processes) == 3 * 40 + 400 and not any(each.named("one") for each in processes)


@pytest.mark.parametrize("later_s", [5, 1])
def test_a_worker_s_count_is_not_counted_again_in_its_own_child(later_s):
    master, worker, helper = benches(3)
    for at_s in 10, 20, 30, 40:
        master.export(counter("asked_total", (1.000123, at_s, 0)), **PYTHON)
        worker.export(counter("asked_total", (1.000123, at_s + 1, 10 * at_s)), **PYTHON)
        helper.export(counter("asked_total", (1.000123, at_s + 1 + later_s, 10 * later_s)), **PYTHON)
    assert worker.settle().stored["one"] == 300 and not helper.settle().stored


@pytest.mark.parametrize(("started_s", "counted"), [(4.5, 0), (4.75, 50)])
def test_a_scraped_series_that_moves_to_another_address_with_its_process_brings_no_past(started_s, counted):
    old, new = benches(2)
    old.scrape(10, page({"200": 50}, {"200": 5}), started_s=4.5)
    new.scrape(20, page({"200": 50}, {"200": 5}), started_s=started_s)
    assert (old.stored["one"], new.stored["one"]) == (50, counted)


def three_writers(metrics_of, *, resource=ID, is_direct=False, rules=(ONE, MEMORY), lost=None):
    """Each exports every 10 s, a moment after the other."""
    bench = Bench(*rules, uncounted_from_s=0)
    lines = [Line(stays_open=True) if is_direct else None for _ in range(3)]
    for at_s in range(10, 100, 10):
        for index, bench.line in enumerate(lines):
            own = {key: value.format(index) for key, value in resource.items()}
            if (at_s, index) != lost:
                bench.export(*metrics_of(index, at_s + index / 100), **own)
    return bench.settle()


def assert_named(bench, metric):
    assert all(is_named(bench, metric, at_s) for at_s in range(11, 90))
    assert not any(at_s > 10 for at_s in bench.ticks_s[metric])
    assert "its own service.instance.id" in bench.said(metric)


any_resource = pytest.mark.parametrize(
    "resource", [ID, {}, ID | {"process.pid": "{}"}], ids=["one id", "no id", "own pids"]
)


@any_resource
@pytest.mark.parametrize("name", ["asked_total", "unwanted"])
def test_writers_whose_deltas_overlap_are_named_and_not_counted(name, resource):
    def metrics_of(_, at_s):
        return [level("memory.bytes", at_s, 5), counter(name, (at_s - 10, at_s, 10), delta=True)]

    bench = three_writers(metrics_of, resource=resource)
    assert_named(bench, "memory")
    assert_named(bench, "one")
    assert bench.stored["one"] <= 10 and not bench.unread


@any_resource
@pytest.mark.parametrize("is_direct", [False, True])
@pytest.mark.parametrize("name", ["asked_total", "unwanted"])
def test_writers_with_starts_of_their_own_have_exact_counters_and_named_gauges(name, is_direct, resource):
    def metrics_of(index, at_s):
        return [level("memory.bytes", at_s, 5), counter(name, (1 + index, at_s, round(at_s)))]

    bench = three_writers(metrics_of, resource=resource, is_direct=is_direct)
    assert_named(bench, "memory")
    assert bench.included("one")[0] == 270 * (name == "asked_total") and not bench.named("one")
    assert not bench.unread


@pytest.mark.parametrize("own", ["asked_total", "unwanted"])
def test_a_shared_start_is_named_though_its_writers_have_other_starts_of_their_own(own):
    def metrics_of(index, at_s):
        shared = counter("asked_total", (0.5, at_s, round(at_s), {"code": "500"}))
        return [shared, counter(own, (1 + index, at_s, round(at_s)))]

    bench = three_writers(metrics_of)
    assert all(is_named(bench, "one", at_s) for at_s in range(11, 90))
    assert max(bench.ticks_s["one"]) < 11, "nothing counts once a second export has shown it"


def test_a_series_that_only_the_other_writers_lacked_brings_no_past():
    def metrics_of(index, at_s):
        rare = [(-8000, at_s, 5000, {"code": "500"})] * (index == 2)
        return [counter("asked_total", (index - 9000, at_s, round(at_s)), *rare)]

    assert three_writers(metrics_of).stored["one"] == 240


def test_a_writer_that_is_replaced_among_others_has_died():
    def metrics_of(index, at_s):
        start_s = 45 if index == 1 and at_s > 45 else 1 + index
        return [counter("asked_total", (start_s, at_s, round(at_s - start_s)))]

    ((from_us, _),) = three_writers(metrics_of).unread
    assert from_us == us(40.01)


any_sign = pytest.mark.parametrize(
    "shown_by",
    [
        {"is_direct": True},
        {"resource": ID | {"process.pid": "{}"}},
        pytest.param({}, marks=same_bytes_as("one process that flushes")),
    ],
    ids=["connections", "attributes", "behind a Collector"],
)


@any_sign
def test_writers_that_share_a_series_and_its_start_and_count_in_step_are_named(shown_by):
    in_step = three_writers(lambda _, at_s: [counter("asked_total", (5, at_s, round(at_s)))], **shown_by)
    assert_named(in_step, "one")


@any_sign
def test_writers_that_have_only_a_gauge_are_named(shown_by):
    assert_named(three_writers(lambda _, at_s: [level("memory.bytes", at_s, 5)], **shown_by), "memory")


@pytest.mark.parametrize("is_direct", [False, True])
def test_writers_whose_shared_counter_falls_are_named(is_direct):
    def metrics_of(index, at_s):
        return [counter("asked_total", (-9000, at_s, 70_000 - 20_000 * index + round(at_s)))]

    assert_named(bench := three_writers(metrics_of, is_direct=is_direct), "one")
    assert not bench.stored


def test_a_lost_delta_of_a_worker_that_shares_its_resource_is_named():
    bench = three_writers(
        lambda _, at_s: [counter("asked_total", (at_s - 10, at_s, 7), delta=True)], lost=(20, 1)
    )
    assert is_named(bench, "one", 15)


def test_a_source_is_counted_again_once_it_has_one_writer():
    bench = Bench(ONE, uncounted_from_s=0)
    for at_s in range(10, 100, 10):
        for late_s in (0.1, 0.2) if at_s < 30 else (0.2,):
            point = at_s - 10 + late_s, at_s + late_s, 10
            bench.export(counter("asked_total", point, delta=True), **ID)
    ((from_s, to_s),) = bench.settle().named("one")
    assert from_s < 10 and to_s < 90 and bench.stored["one"] >= 90.2 - to_s - 1e-6 > 0


def test_a_cumulative_source_s_gauge_is_counted_again_once_it_has_one_writer():
    bench = Bench(ONE, MEMORY, uncounted_from_s=0)
    for at_s in range(10, 100, 10):
        for start_s in (1, 2) if at_s < 30 else (2,):
            end_s = at_s + start_s / 10
            bench.export(
                level("memory.bytes", end_s, 5), counter("asked_total", (start_s, end_s, at_s)), **ID
            )
    assert bench.settle().stored["one"] == 20 + 90
    assert is_named(bench, "memory", 15) and not is_named(bench, "memory", 85)
    assert max(bench.ticks_s["memory"]) > 85


def test_a_process_whose_proxy_says_so_and_uses_its_connections_by_turns_is_counted():
    bench = Bench(ONE, MEMORY, uncounted_from_s=0)
    bench.line = None
    for at_s in range(10, 70, 10):
        bench.export(level("memory.bytes", at_s, 5), counter("asked_total", (5, at_s, at_s)))
    assert bench.settle().stored == {"one": 60, "memory": 50} and not bench.named("one")


def test_two_providers_of_one_process_with_series_of_their_own_are_both_counted():
    bench = Bench(MEMORY, gauge("up", "up"), uncounted_from_s=0)
    lines = [Line(stays_open=True), Line(stays_open=True)]
    for at_s in range(10, 70, 10):
        for index, bench.line in enumerate(lines):
            own = [level("memory.bytes", at_s, 5)] * (index == 0)
            bench.export(*own, counter("other", (index, at_s + index, 1)), scope={"name": str(index)})
    assert bench.settle().included("memory") == (50, 250) and not is_named(bench, "up", 35)


def test_one_process_that_reconnects_flushes_and_has_a_series_twice_is_not_taken_for_several():
    bench = Bench(ONE, MEMORY, uncounted_from_s=0)
    for at_s in 10, 10.01, 20, 30, 30.5, 40, 50:
        bench.line = Line()
        twice = (counter("asked_total", (1 + each, at_s + each / 1e4, int(at_s))) for each in range(2))
        bench.export(level("memory.bytes", at_s, 5), *twice)
    assert bench.settle().included("memory") == (40, 200) and bench.stored["one"] == 100
    assert not bench.named("one") and not is_named(bench, "memory", 11)


@both
def test_a_resource_s_other_attributes_are_only_labels(delta):
    bench = Bench(ONE, MEMORY, uncounted_from_s=0)
    for at_s in range(10, 100, 10):
        asked = counter("asked_total", (at_s - 10, at_s, 10) if delta else (0, at_s, at_s), delta=delta)
        bench.export(asked, level("memory.bytes", at_s, 5), **ID | ({"pod": "p"} if at_s > 40 else {}))
    assert bench.settle().included("one")[0] == 90 and bench.included("memory") == (80, 400)
    assert not bench.named("one") and bench.named("memory") == [(0, 10)]


def later_by_ns(metric, later_ns):
    for point in metric["sum"]["dataPoints"]:
        point["startTimeUnixNano"] += later_ns
    return metric


@any_resource
@pytest.mark.parametrize("is_direct", [False, True])
def test_writers_whose_starts_are_in_one_microsecond_are_counted_exactly(resource, is_direct):
    def metrics_of(index, at_s):
        return [later_by_ns(counter("asked_total", (1.000123, at_s, round(at_s))), 17 * index)]

    bench = three_writers(metrics_of, resource=resource, is_direct=is_direct, rules=[ONE])
    assert bench.included("one")[0] == 270 and not bench.named("one")


@both
@pytest.mark.parametrize("resource", [ID, {}], ids=["own ids", "no ids"])
def test_a_start_in_the_same_microsecond_proves_no_fork_and_no_copy(delta, resource):
    workers = benches(2)
    for at_s in 10, 20, 30:
        for index, worker in enumerate(workers):
            point = (at_s - 10, at_s, 50) if delta and at_s > 10 else (5.000123, at_s, 5 * at_s)
            worker.line, own = None, dict.fromkeys(["process.pid", *resource], str(index))
            asked = counter("asked_total", (point[0], at_s + index / 1e4, point[2]), delta=delta)
            worker.export(later_by_ns(asked, 17 * index), **PYTHON, **own)
    assert stored(each.settle() for each in workers) == 300 and not any(each.named("one") for each in workers)


@both
def test_points_in_one_request_whose_starts_are_in_one_microsecond_both_count(delta):
    bench = Bench(ONE, uncounted_from_s=0)
    asked = counter("asked_total", *[(5.000123, 10, 50)] * 2, delta=delta)
    asked["sum"]["dataPoints"][1]["startTimeUnixNano"] += 17
    bench.export(asked, **ID)
    assert bench.settle().stored["one"] == 100 and not bench.named("one")
