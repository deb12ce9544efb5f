"""A source's death is named `unread` from whatever its bytes say, and nothing else is."""

from collections import deque
from unittest.mock import Mock

import prometheus_client
import pytest
from prometheus_client.multiprocess import MultiProcessCollector
from prometheus_client.values import MultiProcessValue

from switchback.agent.series.cadence import Cadence
from switchback.agent.series.exposition import START
from switchback.agent.series.identity import NO_START, NOT_FEDERATED, UNDATED
from switchback.agent.series.receiver import _Line
from switchback.spans import union
from tests.agent.series.meters import Bench, S, T, counter, gauge, level, ratio, request, same_bytes_as, us
from tests.agent.series.test_copies import ID, line, port  # noqa: F401
from tests.agent.series.test_increases import ONE
from tests.agent.series.test_outages import experiment

MEMORY = gauge("memory", "memory")


def unread(spans):
    return [tuple(round(at_us / S - T) for at_us in span) for span in union(spans)]


def reading(kind, selector):
    return gauge("m", selector) if kind == "gauge" else ratio("m", selector, selector)


@pytest.mark.parametrize("kind", ["gauge", "counter"])
@pytest.mark.parametrize("is_stale", [False, True])
@pytest.mark.parametrize("down", ['{env="prod"} 0', '{env="a} b"} 0.0', " 0e0", '{env=""}\t0 1800000000000'])
def test_an_exporter_s_up_is_heeded_whatever_its_labels(down, is_stale, kind):
    bench = Bench(reading(kind, "web_used"))
    for at_s in range(0, 100, 10):
        if 10 < at_s < 50:
            bench.scrape(at_s, f"web_up{down}\n" + 'web_used{env="prod"} 15' * is_stale, -50.5)
        else:
            bench.scrape(at_s, f'web_up{{env="prod"}} 1\nweb_used{{env="prod"}} {at_s + 5}', -50.5)
    ((from_s, to_s),) = unread(bench.unread)
    assert from_s == 10 and to_s >= 40


def pools(rule, is_b_up):
    bench = Bench(rule, uncounted_from_s=0)
    for at_s in range(0, 100, 10):
        lines = (
            f'fpm_up{{env="x",pool="{pool}"}} {is_up:d}\n'
            f'fpm_used{{pool="{pool}"}} {at_s if is_up else 10 * is_b_up(0)}\n'
            for pool, is_up in (("a", True), ("b", is_b_up(at_s)))
        )
        bench.scrape(at_s, "".join(lines), -50.5)
    return bench


@pytest.mark.parametrize("kind", ["gauge", "counter"])
def test_one_of_an_exporter_s_servers_dies_only_for_the_metrics_that_read_it(kind):
    assert unread(pools(reading(kind, "fpm_used"), lambda at_s: at_s <= 10).unread) == [(10, 90)]
    other = pools(reading(kind, 'fpm_used{pool="a"}'), lambda at_s: at_s <= 10)
    assert other.included("m")[0] == 90 and not other.named("m")


@pytest.mark.parametrize("kind", ["gauge", "counter"])
def test_a_spare_server_that_was_never_up_has_not_died(kind):
    bench = pools(reading(kind, "fpm_used"), lambda _: False)
    assert bench.included("m")[0] == 90 and not bench.named("m")


@pytest.mark.parametrize("up", ["up", "web_up"])
@pytest.mark.parametrize("kind", ["gauge", "counter"])
@pytest.mark.parametrize("in_parts", [False, True])
@pytest.mark.parametrize("down_s", [(), (30,), range(30, 100)])
def test_a_target_that_a_collector_cannot_reach_has_died(down_s, in_parts, kind, up):
    bench = Bench(reading(kind, "web_used"), uncounted_from_s=0)
    bench.line = None
    for at_s in range(0, 100, 10):
        point = {"timeUnixNano": us(at_s) * 1000} | ({"flags": 1} if at_s in down_s else {"asDouble": at_s})
        fields = {"isMonotonic": kind == "counter", "aggregationTemporality": 2, "dataPoints": [point]}
        metrics = level(up, at_s, 1.0 * (at_s not in down_s)), {"name": "web_used", "sum": fields}
        for sent in zip(metrics) if in_parts else [metrics]:
            bench.export(*sent, **ID)
    assert [from_s for from_s, _ in unread(bench.settle().unread)] == [20] * bool(down_s)
    assert down_s or (bench.included("m")[0] == 90 and not bench.named("m"))


def with_a_counter(start_of):
    bench = Bench(MEMORY, uncounted_from_s=0)
    for at_s in range(0, 100, 10):
        other = counter("other", (start_s := start_of(at_s), at_s, 1, {"route": str(start_s)}))
        bench.export(level("memory", at_s, 5), other, **ID)
    return bench.settle()


def test_a_restart_under_one_id_shows_in_the_starts_of_series_that_no_metric_reads():
    bench = with_a_counter(lambda at_s: max(each for each in (-900, 33, 45, 72) if each < at_s))
    assert unread(bench.unread) == [(30, 50), (70, 80)]


@pytest.mark.parametrize("start_of", [lambda _: -900, lambda at_s: at_s - 3], ids=["kept", "always new"])
def test_a_start_that_is_kept_or_is_never_kept_is_no_restart(start_of):
    bench = with_a_counter(start_of)
    assert bench.included("memory") == (90, 450) and not bench.named("memory")


def test_gauges_alone_are_refused_behind_a_collector_since_a_restart_under_one_id_would_not_show():
    bench = Bench(MEMORY, uncounted_from_s=0, asks_who=True)
    bench.line = None
    for at_s in 0, 10, 20, 30, 47, 57:
        bench.export(level("memory", at_s, 5), **ID)
    assert bench.is_refused("memory", UNDATED)


@pytest.mark.parametrize(
    ("gap_s", "connection", "has_died"),
    [
        (2, "broken", True),
        (0, "broken", False),
        (2, "kept", False),
        (2, None, False),
    ],
)
def test_a_gap_in_deltas_is_a_death_if_the_connection_broke(port, line, gap_s, connection, has_died):  # noqa: F811
    first = connection and _Line(Mock(is_closing=lambda: connection == "broken" and line.now_s > 31))
    second = _Line(Mock(is_closing=lambda: False)) if connection == "broken" else first
    requests = []
    for at_s, its in ((at_s + gap_s, second) if at_s > 30 else (at_s, first) for at_s in range(3, 42, 3)):
        requests.append(
            (at_s + 0.1, request(counter("asked_total", (at_s - 3, at_s, 1), delta=True), **ID), its)
        )
    assert port(requests)[0] == (13 if connection else 0), "A Collector's deltas are refused."
    spans = [span for _, report in line.sent if report for span in report.unread if span[0] < us(35)]
    assert unread(spans) == [(30, 32)] * has_died


@pytest.mark.parametrize(
    ("connected_s", "peers_every_s", "ending"),
    [
        (0, None, "exited"),
        (0, 15, "exited"),
        (9, None, "unread"),
        (0, 1, "unread"),
        pytest.param(None, None, "exited", marks=same_bytes_as("a crash behind that Collector")),
    ],
)
def test_a_job_that_shuts_down_before_its_first_interval_has_not_died(connected_s, peers_every_s, ending):
    bench = Bench(ratio("m", "asked", "asked"))
    bench.cadence = Cadence(deque([peers_every_s * S] * 9 if peers_every_s else []))
    bench.export(counter("asked", (10, 11, 100)), **ID)
    assert bench.cadence.ending(connected_s and connected_s * S) == ending


@pytest.mark.parametrize(
    ("late_s", "connection", "has_died"),
    [(2, "broken", True), (0, "broken", False), (2, "kept", False), (2, "never kept", False)],
)
def test_late_gauges_on_a_new_connection_are_a_death(port, line, late_s, connection, has_died):  # noqa: F811
    first = _Line(Mock(is_closing=lambda: connection == "broken" and line.now_s > 31))
    second = _Line(Mock(is_closing=lambda: False)) if connection == "broken" else first
    requests = [
        (
            at_s + 0.1,
            request(level("memory", at_s, 5), **ID),
            _Line(Mock()) if connection == "never kept" else its,
        )
        for at_s, its in ((at_s + late_s, second) if at_s > 30 else (at_s, first) for at_s in range(3, 42, 3))
    ]
    port(requests, MEMORY)
    spans = [span for _, report in line.sent if report for span in report.unread if span[0] < us(35)]
    assert unread(spans) == [(30, 35)] * has_died


def test_a_target_that_is_down_on_a_federated_page_has_died():
    bench = Bench(MEMORY)
    for at_s in 0, 10, 20:
        bench.scrape(
            at_s, 'up{instance="a"} 0' if at_s == 20 else 'up{instance="a"} 1\nmemory{instance="a"} 5'
        )
    assert bench.unread


def test_an_app_s_own_bare_up_does_not_make_its_page_an_exporter_s():
    bench = Bench(ratio("m", "asked", "asked"))
    for at_s, text in (10, "up 1"), (20, "up 1\nasked 7"):
        bench.scrape(at_s, text, -50.5)
    assert bench.included("m") == (7, 7) and not bench.named("m")


def federated(starts_at):
    """Prometheus scrapes every 15 s, and each process serves a request a second."""
    bench = Bench(ratio("m", "asked", "asked"))
    for at_s in range(0, 90, 2):
        sampled_s = at_s - at_s % 15
        lines = (
            f'{name}{{instance="{each}"}} {value} {us(sampled_s) // 1000}\n'
            for each, start_s in starts_at(sampled_s).items()
            for name, value in (("asked", sampled_s - start_s), ("process_start_time_seconds", T + start_s))
        )
        bench.scrape(at_s, "".join(lines))
    return bench.settle()


def test_a_restart_between_two_scrapes_of_a_federating_prometheus_is_a_death():
    bench = federated(lambda at_s: {"a": 31 if at_s > 30 else -50, "b": -9})
    assert unread(bench.unread) == [(30, 46)] and bench.stored["m"] == 60 + 75


@pytest.mark.parametrize("others", [{}, {"b": -9}], ids=["alone", "beside another"])
def test_a_restart_that_misses_a_scrape_of_a_federating_prometheus_is_a_death(others):
    bench = federated(lambda at_s: others | ({} if at_s == 45 else {"a": 46 if at_s > 45 else -50}))
    assert unread(bench.unread) == [(30, 60)]


def test_a_process_that_only_misses_a_scrape_of_a_federating_prometheus_has_not_died():
    assert not federated(lambda at_s: {"b": -9} | ({} if at_s == 45 else {"a": -50})).unread


def returns_to_a_federated_page(away_s, up_meanwhile, has_up=True):
    """Replica a is away from 10 s on, and a new process then has its name, all in one block."""
    bench = Bench(ratio("m", "asked", "asked"), asks_who=True)
    for at_s in range(0, 100, 5):
        samples = []
        for each, start_s in ("b", -9), ("a", -50 if at_s < 10 else 5 + away_s):
            if start_s < at_s:
                samples += [
                    ("asked", each, at_s - start_s),
                    ("process_start_time_seconds", each, T + start_s),
                ]
            if has_up and (up := 1 if start_s < at_s else up_meanwhile) is not None:
                samples.append(("up", each, up))
        lines = (
            f'{name}{{instance="{each}",job="app"}} {n} {us(at_s) // 1000}\n' for name, each, n in samples
        )
        bench.scrape(at_s, "".join(lines))
    return bench.settle()


@pytest.mark.parametrize("has_up", [True, False])
def test_a_federated_replica_that_is_scaled_in_and_later_out_under_its_name_has_not_died(has_up):
    bench = returns_to_a_federated_page(80, None, has_up)
    assert not bench.unread and bench.is_refused("m", NOT_FEDERATED) != has_up


@pytest.mark.parametrize(
    ("away_s", "up_meanwhile"), [(45, None), (80, 0)], ids=["replaced within a minute", "listed and down"]
)
def test_a_federated_replica_that_is_not_shown_to_be_scaled_in_has_died(away_s, up_meanwhile):
    assert returns_to_a_federated_page(away_s, up_meanwhile).unread


def away_from_a_federated_page(rule, from_s, to_s, **settings):
    """Returns the bench, and its watermark before each page. Blocks last 100 s."""
    bench, watermarks_s = Bench(rule, **settings), {}
    for at_s in range(0, 300, 5):
        starts_s = {"b": -9} | ({} if from_s <= at_s < to_s else {"a": -50 if at_s < from_s else to_s - 1})
        lines = (
            f'{name}{{instance="{each}"}} {value} {us(at_s) // 1000}\n'
            for each, start_s in starts_s.items()
            for name, value in (("asked", at_s - start_s), ("memory", 5), (START, T + start_s))
        )
        watermarks_s[at_s] = bench.watermark_us / S - T
        bench.scrape(at_s, "".join(lines))
    return bench, watermarks_s


any_kind = pytest.mark.parametrize("rule", [ratio("m", "asked", "asked"), MEMORY], ids=["counter", "gauge"])


@any_kind
def test_a_block_waits_for_a_federated_process_that_crashes_just_before_its_end(rule):
    bench, watermarks_s = away_from_a_federated_page(rule, 95, 140)
    assert unread(bench.unread) == [(90, 140)] and watermarks_s[140] <= 90 and watermarks_s[150] >= 140


@any_kind
def test_a_federated_process_that_returns_once_its_block_has_gone_is_no_death_in_another(rule):
    bench, watermarks_s = away_from_a_federated_page(rule, 95, 180)
    assert not bench.unread and watermarks_s[175] >= 160


def test_a_federated_page_with_no_up_is_refused_since_a_long_crash_would_pass_for_scaling_in():
    bench, _ = away_from_a_federated_page(ratio("m", "asked", "asked"), 20, 130, asks_who=True)
    assert bench.is_refused("m", NOT_FEDERATED)


@pytest.mark.parametrize(("own", "has_died"), [("app", False), ("", True)], ids=["its own", "none"])
def test_a_restart_of_another_job_on_its_instance_is_a_death_only_for_a_series_with_no_job(own, has_died):
    bench = Bench(ratio("m", "asked", "asked"))
    for at_s in 0, 10:
        samples = ("asked", own, at_s), (START, "app", T - 900), (START, "node", T + at_s - 5)
        bench.scrape(
            at_s,
            "".join(f'{n}{{instance="host",job="{job}"}} {v} {us(at_s) // 1000}\n' for n, job, v in samples),
        )
    assert (bool(bench.unread), bench.stored["m"]) == (has_died, 10 * (not has_died))


def test_another_job_on_its_instance_does_not_hide_a_restart():
    bench = Bench(ratio("m", "asked", "asked"))
    for at_s in 0, 10:
        lines = (
            f'{name}{{instance="host",job="{job}"}} {value} {us(at_s) // 1000}\n'
            for job, start_s in (("app", at_s - 5), ("node", -900))
            for name, value in (("asked", at_s), ("process_start_time_seconds", T + start_s))
        )
        bench.scrape(at_s, "".join(lines))
    assert unread(bench.unread) == [(0, 10)]


def test_a_process_that_joins_a_federated_page_or_leaves_it_has_not_died():
    bench = federated(lambda at_s: {"a": -50} | ({"b": 29} if 30 <= at_s <= 45 else {}))
    assert not bench.unread and bench.stored["m"] == 75 + 15


def test_each_process_on_a_federated_page_has_its_own_value_of_a_gauge():
    bench = Bench(MEMORY, uncounted_from_s=0)
    for at_s in 0, 10:
        series = (f'memory{{instance="{each}",kind="{kind}"}}' for each in "abc" for kind in "xy")
        bench.scrape(at_s, "".join(f"{each} 25 {us(at_s) // 1000}\n" for each in series))
    assert bench.values["memory"][0] == [50] * 30


def test_a_process_that_is_killed_just_after_its_third_export_has_died():
    bench = Bench(ratio("m", "asked", "asked"))
    for at_s in 5, 10, 15:
        bench.export(counter("asked", (0, at_s, at_s)), **ID)
    assert bench.cadence.ending(0) == "unread"


@pytest.mark.parametrize(
    "first_used_s", [0, 1.5, pytest.param(9, marks=same_bytes_as("a job that shuts down after 6 s"))]
)
def test_a_process_that_is_killed_just_after_its_first_export_has_died(first_used_s):
    bench = Bench(ratio("m", "asked", "asked"))
    bench.cadence = Cadence(deque([15 * S] * 9))
    bench.export(counter("asked", (first_used_s, 15, 100)), **ID)
    assert bench.cadence.ending(0) == "unread"


@pytest.mark.parametrize(("lasted_s", "peers_every_s"), [(60, None), (250, None), (40, 15)])
def test_a_job_that_outlasts_the_usual_interval_before_its_only_export_has_not_died(lasted_s, peers_every_s):
    bench = Bench(ratio("m", "asked", "asked"))
    bench.cadence = Cadence(deque([peers_every_s * S] * 9 if peers_every_s else []))
    bench.export(counter("asked", (0, lasted_s, 100)), **ID)
    assert bench.cadence.ending(0) == "exited"


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(
    ("second_s", "connected_s", "is_a_job"), [(14, 0, True), (20, 0, False), (19, 0, False), (14, 9, False)]
)
def test_a_job_whose_second_export_comes_early_has_not_died(second_s, connected_s, is_a_job, delta):
    bench = Bench(ratio("m", "asked", "asked"))
    for from_s, at_s in (0, 10), (10 * delta, second_s):
        bench.export(counter("asked", (from_s, at_s, at_s), delta=delta), level("memory", at_s, 5), **ID)
    assert bench.cadence.ending(connected_s * S) == ("exited" if is_a_job else "unread")


def test_a_process_that_exits_just_after_its_only_export_is_named_until_then(line):  # noqa: F811
    line.grant(source := line.source(), experiment("e", ONE, 0, 90))
    source.meter.complete_us = source.meter.increases.read_us = us(10)
    line.now_s = 30
    source.end("exited")
    assert line.named("one")[-1][1] == 12 and not any(report.unread for _, report in line.sent if report)


@same_bytes_as("a shutdown, since the SDK shuts down at any exit")
def test_a_python_app_that_dies_of_an_uncaught_exception_has_died():
    bench = Bench(ONE)
    for at_s in *range(10, 90, 10), 83:
        bench.export(counter("asked_total", (0, at_s, at_s)), **ID)
    assert bench.cadence.ending(0) == "unread"


def test_a_multiprocess_page_that_would_hide_a_worker_s_crash_is_refused(monkeypatch, tmp_path):
    monkeypatch.setenv("PROMETHEUS_MULTIPROC_DIR", str(tmp_path))
    MultiProcessCollector(registry := prometheus_client.CollectorRegistry())
    bench, at_s = Bench(ONE, asks_who=True), 0
    value_of = MultiProcessValue(lambda: "first" if at_s < 50 else "replacement")
    asked = value_of("counter", "asked", "asked_total", (), (), "")
    for at_s in range(0, 100, 10):
        asked.inc(10)
        bench.scrape(at_s, prometheus_client.generate_latest(registry).decode())
    assert bench.is_refused("one", NO_START)
