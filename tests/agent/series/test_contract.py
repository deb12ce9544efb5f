"""What the agent does where a fault has the bytes of a healthy service, and what each remedy gains."""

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


@pytest.mark.parametrize("tells", [False, True])
def test_a_swap_to_a_process_that_is_a_little_ahead_is_traffic_unless_the_page_has_a_start_time(tells):
    bench = Bench(ONE)
    for at_s in range(0, 100, 10):
        started_s = (-70.5 if at_s > 40 else -50.5) if tells else None
        bench.scrape(at_s, page({"200": 20 * at_s + 300 * (at_s > 40)}), started_s)
    assert bench.settle().stored["one"] == (1600 if tells else 2100)
    assert bench.named("one") == [(40, 50)] * tells


@pytest.mark.parametrize(("rule", "counted"), [(ONE, 500), (SEEN, 0)], ids=["added", "observed"])
def test_a_small_past_counts_only_if_its_counter_is_declared_added(rule, counted):
    bench = Bench(rule)
    for at_s in 20, 30, 40:
        bench.export(counter("asked_total", (10, at_s, 500)))
    assert bench.settle().stored["one"] == counted and bool(bench.named("one")) != bool(counted)


def test_a_delta_that_a_collector_drops_is_idle_time_and_a_cumulative_point_is_made_up():
    sent = [
        [[asked(at_s, at_s + 5), *[asked(at_s, at_s + 5, "errors")] * (at_s != 5)]] for at_s in (0, 5, 10)
    ]
    assert (bench := relayed(*sent)).included("split") == (21, 14) and not bench.named("split")
    bench = Bench(SPLIT)
    for turn, at_s in enumerate((5, 10, 15), 1):
        bench.export(*(counter(name, (0, at_s, 7 * turn)) for name in ("asked", "errors")[: 1 + (turn != 2)]))
    assert bench.settle().included("error") == (21, 21)


def test_a_crash_just_after_a_first_flush_is_a_shutdown_unless_the_process_stays_connected():
    bench = Bench(ONE)
    for at_s in *range(10, 170, 10), 163:
        bench.export(counter("asked_total", (0, at_s, at_s)))
    assert (bench.cadence.ending(), bench.cadence.ending(3 * S)) == ("complete", "uncertain")


@pytest.mark.parametrize("run_id", ["", "a" * 40])
def test_a_bare_page_at_two_addresses_is_two_servers_unless_it_has_a_run_id(run_id):
    twins = Twins()
    for port, name in enumerate("ab"):
        twins.add(name, [("127.0.0.1", port, "/metrics", "")])
    for at, name in enumerate("ab" * 8):
        text = page({"200": 5000 + 10 * at}) + f'\ncache_instance_info{{run_id="{run_id}"}} 1'
        twins.see(name, Reading(parse_exposition(text.encode(), rules(ONE)), at, at, (0, 0), True))
    assert twins.of("b") == ({"a"} if run_id else set())


@pytest.mark.parametrize(("replaced_s", "has_died"), [(59, True), (120, False)])
def test_a_target_that_leaves_unanswered_has_died_only_if_it_is_replaced_in_a_minute(replaced_s, has_died):
    turnover = Turnover()
    turnover.pair(us(0), [0], arrives=False)
    assert bool(turnover.pair(us(replaced_s), [0], arrives=True)) == has_died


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
