"""Forked processes go on from their parent's counts, and may share its resource."""

import pytest

from switchback.agent.series.forks import Forks
from tests.agent.series.meters import Bench, counter, gauge, level
from tests.agent.series.test_first_values import NODE, PYTHON
from tests.agent.series.test_gauges import MEMORY
from tests.agent.series.test_increases import ONE
from tests.agent.series.test_known_issues import same_bytes_as
from tests.agent.series.test_unknown_increases import is_named


def family(
    past, delta, *, order=(0, 1, 2), has_own_ids=True, sdk=PYTHON, start_s=5.000123, times_s=(10, 20, 30, 40)
):
    """Process 0 counts `past`, and forks two workers, which count 50 in each interval."""
    forks = Forks()
    benches = [Bench(ONE, forks=forks) for _ in range(3)] if has_own_ids else [Bench(ONE)] * 3
    for turn, at_s in enumerate(times_s):
        for index in order:
            own, end_s = 50 * bool(index), at_s + index / 100
            point = start_s, end_s, past + own * (turn + 1)
            if delta and turn:
                point = end_s - 10, end_s, own
            benches[index].export(counter("asked_total", point, delta=delta), **sdk)
    return [each.settle() for each in dict.fromkeys(benches)]


def stored(benches):
    return sum(each.stored["one"] for each in benches)


@pytest.mark.parametrize("sdk", [PYTHON, {}], ids=["python", "unnamed"])
@pytest.mark.parametrize("delta", [False, True])
def test_what_a_parent_counted_before_a_fork_is_counted_once(delta, sdk):
    parent, *workers = benches = family(40, delta, sdk=sdk)
    assert stored(benches) == 40 + 2 * 150 and not parent.named("one")
    assert all(is_named(each, "one", 7) and not is_named(each, "one", 15) for each in workers)
    assert "fork" in workers[0].said("one")


@pytest.mark.parametrize("delta", [False, True])
def test_it_is_counted_once_though_a_child_is_heard_first(delta):
    assert stored(family(40, delta, order=(1, 0, 2))) == 40 + 200 + 150


def test_it_is_counted_once_in_deltas_under_one_resource():
    assert stored(family(40, delta=True, has_own_ids=False)) == 40 + 2 * 150


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0)])
@pytest.mark.parametrize("delta", [False, True])
def test_workers_are_counted_exactly_if_their_parent_only_added_zero(delta, order):
    benches = family(0, delta, order=order)
    assert stored(benches) == 400 and not any(each.named("one") for each in benches)


def test_a_parent_s_zero_from_before_a_fork_proves_nothing():
    parent, child = (Bench(ONE, forks=forks) for forks in [Forks()] * 2)
    parent.export(counter("asked_total", (5, 10, 0)), **PYTHON)
    child.export(counter("asked_total", (5, 15, 41)), **PYTHON)
    child.settle(final=False)
    parent.export(counter("asked_total", (5, 20, 40)), **PYTHON)
    assert parent.settle().stored["one"] == 40 and not child.settle().stored and child.named("one")


@pytest.mark.parametrize("sdk", [NODE, {}], ids=["nodejs", "unnamed"])
@pytest.mark.parametrize("delta", [False, True])
def test_a_start_in_the_same_millisecond_proves_no_fork(delta, sdk):
    benches = family(40, delta, sdk=sdk, start_s=5)
    assert stored(benches) == 3 * 40 + 400 and not any(each.named("one") for each in benches)


@pytest.mark.parametrize("later_s", [5, pytest.param(1, marks=same_bytes_as("a sibling"))])
def test_a_worker_s_count_is_not_counted_again_in_its_own_child(later_s):
    master, worker, helper = (Bench(ONE, forks=forks) for forks in [Forks()] * 3)
    for at_s in 10, 20, 30, 40:
        master.export(counter("asked_total", (1, at_s, 0)), **PYTHON)
        worker.export(counter("asked_total", (1, at_s + 1, 10 * at_s)), **PYTHON)
        helper.export(counter("asked_total", (1, at_s + 1 + later_s, 10 * later_s)), **PYTHON)
    assert worker.settle().stored["one"] <= 400 and not helper.settle().stored


@same_bytes_as("a parent and its child")
def test_the_first_deltas_of_an_idle_parent_s_workers_are_counted():
    assert stored(family(0, delta=True, order=(1, 2))) == 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows which of them is the parent.")
def test_workers_that_flush_before_their_parent_exports_its_zero_are_counted():
    parent, *workers = (Bench(ONE, forks=forks) for forks in [Forks()] * 3)
    for at_s in range(2, 20):
        for index, worker in enumerate(workers):
            worker.export(counter("asked_total", (1, at_s + index / 100, at_s)), **PYTHON)
        if at_s == 11:
            parent.export(counter("asked_total", (1, at_s, 0)), **PYTHON)
    assert stored(each.settle() for each in workers) == 38


@same_bytes_as("a worker's own child")
def test_jobs_that_are_forked_one_after_another_are_counted():
    parent, *jobs = (Bench(ONE, forks=forks) for forks in [Forks()] * 3)
    for at_s, job in zip((10, 20), jobs, strict=True):
        parent.export(counter("asked_total", (1, at_s, 0)), **PYTHON)
        job.export(counter("asked_total", (1, at_s + 5, 100)), **PYTHON)
    parent.export(counter("asked_total", (1, 30, 0)), **PYTHON)
    assert stored(each.settle() for each in jobs) == 200


def one_resource(metrics_of):
    """Three processes export every 10 s, a moment apart."""
    bench = Bench(ONE, MEMORY, uncounted_from_s=0)
    for at_s in range(10, 100, 10):
        for index in range(3):
            bench.export(*metrics_of(index, at_s + index / 100))
    return bench.settle()


@same_bytes_as("one process that flushes")
def test_workers_that_share_a_series_and_count_in_step_are_named():
    bench = one_resource(lambda _, at_s: [counter("asked_total", (5, at_s, round(at_s)))])
    assert all(is_named(bench, "one", at_s) for at_s in range(11, 90))


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(
    "name", ["asked_total", "unwanted", pytest.param(None, marks=same_bytes_as("one process that flushes"))]
)
def test_one_worker_s_gauge_is_not_taken_for_the_sum_of_those_that_share_its_resource(name, delta):
    def metrics_of(index, at_s):
        point = (at_s - 10, at_s, 10) if delta else (1 + index, at_s, round(at_s))
        return [level("memory.bytes", at_s, 5), *([counter(name, point, delta=delta)] if name else [])]

    bench = one_resource(metrics_of)
    assert all(is_named(bench, "memory", at_s) for at_s in range(11, 90))
    assert not any(at_s > 10 for at_s in bench.ticks_s["memory"])
    assert bench.stored["one"] == 270 * (name == "asked_total")


def test_a_process_whose_proxy_uses_its_connections_by_turns_is_counted():
    bench, lines = Bench(ONE, MEMORY, uncounted_from_s=0), [object(), object()]
    for at_s, bench.line in zip(range(10, 70, 10), lines * 3, strict=True):
        bench.export(level("memory.bytes", at_s, 5), counter("asked_total", (5, at_s, at_s)))
    assert bench.settle().stored == {"one": 60, "memory": 50} and not bench.named("one")


def test_two_providers_of_one_process_keep_their_gauges():
    bench, lines = Bench(MEMORY, gauge("up", "up"), uncounted_from_s=0), [object(), object()]
    for at_s in range(10, 70, 10):
        for index, bench.line in enumerate(lines):
            own = [level("memory.bytes", at_s, 5)] * (index == 0)
            bench.export(*own, counter("other", (index, at_s + index, 1)), scope={"name": str(index)})
    assert bench.settle().included("memory") == (50, 250) and not is_named(bench, "up", 35)


def test_one_process_that_reconnects_flushes_and_has_a_series_twice_is_not_taken_for_several():
    bench = Bench(ONE, MEMORY, uncounted_from_s=0)
    for at_s in 10, 10.01, 20, 30, 30.5, 40, 50:
        bench.line = object()
        twice = (counter("asked_total", (1 + each, at_s + each / 1e4, int(at_s))) for each in range(2))
        bench.export(level("memory.bytes", at_s, 5), *twice)
    assert bench.settle().included("memory") == (40, 200) and bench.stored["one"] == 100
    assert not bench.named("one") and not is_named(bench, "memory", 11)


@same_bytes_as("a worker that was idle")
def test_a_lost_delta_of_a_worker_that_shares_its_resource_is_named():
    bench = Bench(ONE)
    bench.line = None
    for at_s in sorted({10, 10.01, 20, 20.01, 30, 30.01, 40, 40.01} - {20.01}):
        bench.export(counter("asked_total", (at_s - 10, at_s, 7), delta=True))
    assert is_named(bench.settle(), "one", 15)
