"""Cases that are still counted wrongly, or left out. The README lists each."""

import pytest

from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.points import Reading
from switchback.agent.series.turnover import Turnover
from switchback.agent.series.twins import Twins
from tests.agent.series.meters import Bench, attributes, counter, gauge, level, rules, us
from tests.agent.series.test_first_values import observed
from tests.agent.series.test_increases import ONE, page
from tests.agent.series.test_unknown_increases import asked, relayed

PYTHON = {"telemetry.sdk.language": "python"}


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


@same_bytes_as("two servers under even load")
def test_a_bare_page_at_two_addresses_is_one_server():
    twins = Twins()
    for port, name in enumerate("ab"):
        twins.add(name, [("127.0.0.1", port, "/metrics", "")])
    for at, name in enumerate("ab" * 8):
        found = parse_exposition(page({"200": 5000 + 10 * at}).encode(), rules(ONE))
        twins.see(name, Reading(found, at, at, (0, 0), True))
    assert twins.of("b") == {"a"}


@same_bytes_as("scaling in, and later out")
def test_a_target_that_crashes_and_is_replaced_after_two_minutes_has_died():
    turnover = Turnover()
    turnover.pair(us(0), [0], arrives=False)
    assert turnover.pair(us(120), [0], arrives=True)


@same_bytes_as("the past of an observed counter")
@pytest.mark.parametrize("delta", [False, True])
def test_what_a_job_first_adds_just_before_its_export_is_counted(delta):
    assert observed(19.999, [200], delta, **PYTHON).included("one")[0] == 200


@same_bytes_as("a gauge that is exported only when it is set")
def test_a_series_that_has_left_an_observable_gauge_is_not_named_for_ever():
    bench = Bench(gauge("depth", "depth"))
    for at_s in range(0, 1000, 10):
        depth = level("depth", at_s, 3)
        (point,) = points = depth["gauge"]["dataPoints"]
        points += [point | {"attributes": attributes(queue="deleted")}] * (at_s < 50)
        bench.export(depth)
    assert all(to_s < 900 for _, to_s in bench.settle().named("depth"))
