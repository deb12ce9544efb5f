"""Faults that have the bytes of a healthy service. Each test demands the truth, or a named doubt.

So each fault is an expected failure, beside its remedy. The healthy services with those bytes follow.
"""

import pytest

from switchback.agent.preview import previews
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.points import Reading
from switchback.agent.series.turnover import Turnover
from switchback.agent.series.twins import Twins
from tests.agent.series.meters import (
    Bench,
    S,
    T,
    attributes,
    counter,
    exports,
    gauge,
    level,
    request,
    rules,
    same_bytes_as,
    us,
)
from tests.agent.series.test_increases import ONE, SEEN, SPLIT, page
from tests.agent.series.test_unknown_increases import asked, relayed


@pytest.mark.parametrize("started_s", [None, -50.5])
def test_a_lone_spike_is_named_on_an_anonymous_page_and_counted_with_a_start_time(started_s):
    bench, count = Bench(ONE), 0
    for at_s, more in zip(range(1, 99, 9), [0, *[200] * 4, 5000, *[200] * 5], strict=True):
        bench.scrape(at_s, page({"200": (count := count + more)}), started_s)
    assert bench.settle().stored["one"] == (count if started_s else count - 5000)
    assert bench.named("one") == ([] if started_s else [(37, 46)])


@pytest.mark.parametrize("tells", [True, pytest.param(False, marks=same_bytes_as("a busy interval"))])
def test_a_swap_to_a_process_that_is_a_little_ahead_is_no_traffic(tells):
    """Each of the nine intervals has 200 requests."""
    bench = Bench(ONE)
    for at_s in range(0, 100, 10):
        started_s = (-70.5 if at_s > 40 else -50.5) if tells else None
        bench.scrape(at_s, page({"200": 20 * at_s + 300 * (at_s > 40)}), started_s)
    assert bench.settle().stored["one"] == 1600 and bench.named("one") == [(40, 50)]


@pytest.mark.parametrize(
    "rule", [SEEN, pytest.param(ONE, marks=same_bytes_as("a job's total"))], ids=["observed", "added"]
)
def test_a_small_past_does_not_count(rule):
    bench = Bench(rule)
    for at_s in 20, 30, 40:
        bench.export(counter("asked_total", (10, at_s, 500)))
    assert bench.settle().stored["one"] == 0 and bench.named("one")


@same_bytes_as("an interval with no errors")
def test_a_delta_that_a_collector_drops_is_counted_or_named():
    sent = [
        [[asked(at_s, at_s + 5), *[asked(at_s, at_s + 5, "errors")] * (at_s != 5)]] for at_s in (0, 5, 10)
    ]
    assert (bench := relayed(*sent)).included("split") == (21, 21) or bench.named("split")


def test_a_cumulative_point_that_a_collector_drops_is_made_up():
    bench = Bench(SPLIT)
    for turn, at_s in enumerate((5, 10, 15), 1):
        bench.export(*(counter(name, (0, at_s, 7 * turn)) for name in ("asked", "errors")[: 1 + (turn != 2)]))
    assert bench.settle().included("error") == (21, 21)


@pytest.mark.parametrize("connected_us", [3 * S, pytest.param(None, marks=same_bytes_as("a shutdown"))])
def test_a_crash_after_a_first_flush_is_named(connected_us):
    bench = Bench(ONE)
    for at_s in *range(10, 170, 10), 163:
        bench.export(counter("asked_total", (0, at_s, at_s)))
    assert bench.cadence.ending(connected_us) == "uncertain"


@pytest.mark.parametrize("run_id", ["a" * 40, pytest.param("", marks=same_bytes_as("a round robin"))])
def test_a_page_at_two_addresses_is_one_server(run_id):
    assert by_turns(run_id).of("b") == {"a"}


def by_turns(run_id):
    twins = Twins()
    for port, name in enumerate("ab"):
        twins.add(name, [("127.0.0.1", port, "/metrics", "")])
    for at, name in enumerate("ab" * 8):
        text = page({"200": 5000 + 10 * at}) + f'\ncache_instance_info{{run_id="{run_id}"}} 1'
        twins.see(name, Reading(parse_exposition(text.encode(), rules(ONE)), at, at, (0, 0), True))
    return twins


@pytest.mark.parametrize("replaced_s", [59, pytest.param(120, marks=same_bytes_as("scaling in and out"))])
def test_a_target_that_crashes_and_is_replaced_has_died(replaced_s):
    assert is_paired_after(replaced_s)


def is_paired_after(time_s):
    turnover = Turnover()
    turnover.pair(us(0), [0], arrives=False)
    return bool(turnover.pair(us(time_s), [0], arrives=True))


def test_a_busy_interval_is_counted():
    bench = Bench(ONE)
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, page({"200": 20 * at_s + 300 * (at_s > 40)}))
    assert bench.settle().stored["one"] == 2100 and not bench.named("one")


def test_an_interval_with_no_errors_is_not_named_behind_a_collector():
    sent = [
        [[asked(at_s, at_s + 5), *[asked(at_s, at_s + 5, "errors")] * (at_s != 5)]] for at_s in (0, 5, 10)
    ]
    assert (bench := relayed(*sent)).included("split") == (21, 14) and not bench.named("split")


def test_two_servers_behind_a_round_robin_are_two():
    assert not by_turns("").of("b")


def test_scaling_in_and_later_out_is_no_death():
    assert not is_paired_after(120)


def test_check_warns_of_sources_that_do_not_identify_themselves():
    def warning(page):
        (found,) = previews([ONE], [(page, rules(ONE))], [], 0)
        return found.warning

    def pushed(**resource):
        return exports(request(counter("asked", (0, 9, 5)), **resource), rules(ONE))[0].page

    bare, started = b"asked_total 5\n", f"process_start_time_seconds {T}\n".encode()
    assert "process_start_time_seconds" in warning(parse_exposition(bare, rules(ONE)))
    assert "service.instance.id" in warning(pushed())
    assert not warning(parse_exposition(bare + started, rules(ONE)))
    assert not warning(pushed(**{"service.instance.id": "a"}))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A gauge that is not set again looks the same.")
def test_a_series_that_has_left_an_observable_gauge_is_not_named_for_ever():
    bench = Bench(gauge("depth", "depth"))
    for at_s in range(0, 1000, 10):
        depth = level("depth", at_s, 3)
        (point,) = points = depth["gauge"]["dataPoints"]
        points += [point | {"attributes": attributes(queue="deleted")}] * (at_s < 50)
        bench.export(depth)
    assert all(to_s < 900 for _, to_s in bench.settle().named("depth"))


@pytest.mark.parametrize("stalls_s", [{10: (3, 0)}, {10: (0, 5), 13: (0, 3)}], ids=["answer", "two pauses"])
def test_steady_traffic_is_no_leap_after_a_stall(stalls_s):
    """A slow answer has the count of when it was asked for."""
    bench, at_s = Bench(ONE), 1
    for reading in range(60):
        takes_s, pause_s = stalls_s.get(reading, (0, 0))
        bench.scrape(at_s, f'asked_total{{code="200"}} {(count := int(at_s * 1000))}\n', takes_s=takes_s)
        at_s += takes_s + pause_s + 1 / 8
    assert bench.settle().included("one")[0] == count - 1000
