"""Faults that have the bytes of a healthy service. A source that says who it is shows them, and any other is
refused. Those that remain are limits, and expected failures. The healthy services with those bytes follow.
"""

import pytest

from switchback.agent.series.duplicate_targets import DuplicateTargets
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.identity import NO_START, RELAYED_DELTAS
from switchback.agent.series.points import Reading
from switchback.agent.series.turnover import Turnover
from tests.agent.series.meters import (
    Bench,
    S,
    attributes,
    counter,
    gauge,
    level,
    rules,
    same_bytes_as,
    us,
)
from tests.agent.series.test_increases import ONE, SEEN, SPLIT, page
from tests.agent.series.test_unknown_increases import asked, relayed


@pytest.mark.parametrize("started_s", [None, -50.5])
def test_a_lone_spike_is_refused_on_an_anonymous_page_and_counted_with_a_start_time(started_s):
    bench, count = Bench(ONE, asks_who=True), 0
    for at_s, more in zip(range(1, 99, 9), [0, *[200] * 4, 5000, *[200] * 5], strict=True):
        bench.scrape(at_s, page({"200": (count := count + more)}), started_s)
    if started_s:
        assert bench.settle().included("one")[0] == count and not bench.named("one")
    else:
        assert bench.is_refused("one", NO_START)


@pytest.mark.parametrize("tells", [True, False])
def test_a_swap_to_a_process_that_is_a_little_ahead_is_no_traffic(tells):
    """Each of the nine intervals has 200 requests."""
    bench = Bench(ONE, asks_who=True)
    for at_s in range(0, 100, 10):
        started_s = (-70.5 if at_s > 40 else -50.5) if tells else None
        bench.scrape(at_s, page({"200": 20 * at_s + 300 * (at_s > 40)}), started_s)
    if tells:
        assert bench.settle().included("one")[0] == 1600 and bench.named("one") == [(40, 50)]
    else:
        assert bench.is_refused("one", NO_START)


@pytest.mark.parametrize(
    "rule", [SEEN, pytest.param(ONE, marks=same_bytes_as("a job's total"))], ids=["observed", "added"]
)
def test_a_small_past_does_not_count(rule):
    bench = Bench(rule)
    for at_s in 20, 30, 40:
        bench.export(counter("asked_total", (10, at_s, 500)))
    assert bench.settle().stored["one"] == 0 and bench.named("one")


def test_deltas_that_a_collector_may_have_dropped_are_refused():
    sent = [
        [[asked(at_s, at_s + 5), *[asked(at_s, at_s + 5, "errors")] * (at_s != 5)]] for at_s in (0, 5, 10)
    ]
    assert relayed(*sent, asks_who=True).is_refused("split", RELAYED_DELTAS)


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


def test_a_page_at_two_addresses_is_one_server_by_its_run_id_or_is_refused():
    assert by_turns("a" * 40).of("b") == {"a"}
    bench = Bench(ONE, asks_who=True)
    for at_s in range(0, 16, 2):
        bench.scrape(at_s, page({"200": 5000 + 10 * at_s}) + '\ncache_instance_info{run_id=""} 1')
    assert bench.is_refused("one", NO_START)


def by_turns(run_id):
    duplicate_targets = DuplicateTargets()
    for port, name in enumerate("ab"):
        duplicate_targets.add(name, [("127.0.0.1", port, "/metrics", "")])
    for at, name in enumerate("ab" * 8):
        text = page({"200": 5000 + 10 * at}) + f'\ncache_instance_info{{run_id="{run_id}"}} 1'
        duplicate_targets.see(
            name, Reading(parse_exposition(text.encode(), rules(ONE)), at, at, (0, 0), True)
        )
    return duplicate_targets


@pytest.mark.parametrize("replaced_s", [59, pytest.param(120, marks=same_bytes_as("scaling in and out"))])
def test_a_target_that_crashes_and_is_replaced_has_died(replaced_s):
    assert is_paired_after(replaced_s)


def is_paired_after(time_s):
    turnover = Turnover()
    turnover.pair(us(0), [0], arrives=False)
    return bool(turnover.pair(us(time_s), [0], arrives=True))


def test_a_busy_interval_is_counted():
    bench = Bench(ONE, asks_who=True)
    for at_s in range(0, 100, 10):
        bench.scrape(at_s, page({"200": 20 * at_s + 300 * (at_s > 40)}), -50.5)
    assert bench.settle().included("one")[0] == 2100 and not bench.named("one")


def test_an_interval_with_no_errors_is_not_named_if_its_sdk_sends_it():
    bench = Bench(SPLIT, asks_who=True)
    for at_s in 0, 5, 10:
        bench.export(asked(at_s, at_s + 5, "asked"), *[asked(at_s, at_s + 5, "errors")] * (at_s != 5))
    assert bench.settle().included("error") == (21, 14) and not bench.named("error")


def test_two_servers_behind_a_round_robin_are_two():
    assert not by_turns("").of("b")


def test_scaling_in_and_later_out_is_no_death():
    assert not is_paired_after(120)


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


@pytest.mark.parametrize(("replaced_s", "has_died"), [(104, True), (115, False)])
def test_across_a_flip_a_replacement_must_come_within_a_tenth_of_a_block(replaced_s, has_died):
    turnover = Turnover()
    turnover.pair(us(98), [0], arrives=False, since=(us(95), [0]), block_us=100 * S)
    assert turnover.awaited_from_us(us(replaced_s), [1]) == [us(95)] * has_died
    assert turnover.pair(us(replaced_s), [1], arrives=True) == (us(95) if has_died else None)
