"""Cases that are still counted wrongly, or left out. The README lists each."""

import pytest

from tests.agent.series.meters import Bench, counter
from tests.agent.series.test_increases import ONE, page
from tests.agent.series.test_unknown_increases import asked, relayed


def same_bytes_as(what):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"It has the same bytes as {what}.")


@same_bytes_as("a swap to an older process")
def test_a_lone_spike_of_over_ten_times_the_pace_is_counted():
    bench, count = Bench(ONE), 0
    for at_s, more in zip(range(1, 99, 9), [0, *[200] * 4, 5000, *[200] * 5], strict=True):
        bench.scrape(at_s, page({"200": (count := count + more)}))
    assert bench.settle().stored["one"] == count


@same_bytes_as("traffic")
def test_a_swap_to_a_process_that_is_a_little_ahead_invents_nothing():
    bench = Bench(ONE)
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, page({"200": 20 * at_s + 300 * (at_s > 40)}))
    assert bench.settle().stored["one"] <= 1800


@same_bytes_as("a new process's first traffic")
def test_a_small_past_of_an_observed_counter_is_not_counted():
    bench = Bench(ONE)
    for at_s in 20, 30, 40:
        bench.export(counter("asked_total", (10, at_s, 500)))
    assert not bench.settle().stored


@same_bytes_as("idle time")
def test_a_delta_that_a_collector_drops_from_an_export_is_named():
    exports = [
        [[asked(at_s, at_s + 5), *[asked(at_s, at_s + 5, "errors")] * (at_s == 0)]] for at_s in (0, 5, 10)
    ]
    assert relayed(*exports).named("split")


@same_bytes_as("a shutdown")
def test_a_crash_just_after_a_first_flush_is_named():
    bench = Bench(ONE)
    for at_s in *range(10, 170, 10), 163:
        bench.export(counter("asked_total", (0, at_s, at_s)))
    assert bench.cadence.ending() != "complete"
