"""The parts between a source's bytes and its rows, with no network."""

import math
from collections import Counter

import numpy as np
import pytest

from switchback.agent.series.discovery import Discovery
from switchback.agent.series.duplicate_targets import DuplicateTargets
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.points import Point, Reading, Series
from switchback.agent.series.rows import Columns, to_rows
from switchback.agent.series.rules import rules_of
from switchback.api.blocks import Gap
from switchback.errors import InputError
from switchback.schedule.files import parse_experiment
from switchback.schedule.selectors import parse_matchers
from switchback.wire.labels import labels_in
from switchback.wire.series import SeriesRule
from switchback.wire.source_names import name_of
from tests.agent.series.meters import exports, request, us

S = 1_000_000
RULES = rules_of(
    frozenset(
        [
            SeriesRule("ms", "took", "", 1000.0, ("low", "high")),
            SeriesRule("error", 'asked_total{code=~"5.."}', "asked_total", 1.0, None),
        ]
    )
)
ASKED = Series("asked_total", frozenset())


def test_every_spelling_of_a_line_reads_alike_the_first_time_and_the_next():
    lines = [
        'asked_total{path="a b\\"} 7",code="200",} {}',
        '  asked_total{code="200", path="a b\\"} 7"}\t{} ',
        'asked_total{code="200",path="a b\\"} 7",empty=""} {} 1395066363000',
        'asked_total{code="200",path="a b\\"} 7"} {}\r',
        'asked_total{code="200",path="a b\\"} 7"}\t{} 17',
        'asked_total{code="200",path="a b\\"} 7"} {}\t17',
        'asked_total{code="200",path="a b\\"} 7"}  {}  17',
    ]
    series = Series("asked_total", frozenset({("code", "200"), ("path", 'a b"} 7')}))
    for line in lines:
        for value in "3", "4.5e1":
            body = f"# HELP asked_total x\nother 1\nasked_total_more 2\n{line.replace('{}', value)}".encode()
            ((found, point),) = parse_exposition(body, RULES).points
            time_ms = int(last) if (last := line.split()[-1]).isdigit() else 0
            assert (found, point) == (series, Point(float(value), end_us=1000 * time_ms))


def test_openmetrics_has_exemplars_and_times_in_seconds():
    body = b'asked_total{job="run # {id}"} 5 7.5 # {trace_id="a"} 1.0\nasked_created{job="run # {id}"} 2.0\n'
    series = Series("asked_total", frozenset({("job", "run # {id}")}))
    for _ in range(2):
        assert parse_exposition(body, RULES, True).points == [(series, Point(5.0, None, 2 * S, 7_500_000))]


def test_buckets_that_stand_alone_are_read():
    body = (
        b'took_bucket{vmrange="1e-1...2e-1"} 3\ntook_bucket{vmrange="4e0...+Inf"} 1\ntook_sum 9\ntook_count 4'
    )
    assert parse_exposition(body, RULES).points[0][1] == Point(9, {(0.1, 0.2): 3, (4, math.inf): 1})


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("asked_total NaN", "no counter can have"),
        ("asked_total -1", "no counter can have"),
        ('asked_total{code="2', "not in Prometheus's text format"),
        ("asked_total", "not in Prometheus's text format"),
        ("asked_total 1 inf", "not in Prometheus's text format"),
        ("took_bucket 3", "not in Prometheus's text format"),
        ('took_bucket{le="1"} 3\ntook_bucket{le="+Inf"} 2', "not cumulative"),
        ('took_bucket{le="NaN"} 3', "not cumulative"),
    ],
)
def test_a_bad_series_is_refused_with_its_cause(text, cause):
    page = parse_exposition(text.encode(), RULES)
    assert not page.points and page.refused and all(cause in why for why in page.refused.values())


def json_page(kind, data, **point):
    point = {"startTimeUnixNano": str(us(0) * 1000), "timeUnixNano": us(1) * 1000, "unknown": 1, **point}
    metric = {"name": "took", kind: {"aggregationTemporality": 2, **data, "dataPoints": [point]}}
    (export,) = exports(request({"name": "x"}, metric), RULES)
    return export.page


def json_points(kind, data, **point):
    return [point for _, point in json_page(kind, data, **point).points]


def test_an_exponential_histogram_can_change_its_scale():
    fine = {
        "scale": 1,
        "count": "4",
        "sum": 9,
        "zeroCount": 1,
        "positive": {"offset": 1, "bucketCounts": [1, 2]},
    }
    coarse = {"count": "7", "sum": 16, "zeroCount": 1, "positive": {"bucketCounts": [2, 3]}}
    exemplar = {"traceId": "5B8EFFF798038103D269B633813FC60C", "spanId": "EEE19B7EC3C1B174", "asDouble": 1}
    (old,) = json_points("exponentialHistogram", {}, **fine, exemplars=[exemplar])
    (new,) = json_points("exponentialHistogram", {}, **coarse, negative={"bucketCounts": [1]})
    assert new.minus(old) == Point(7, {(1, 2): 1, (2, 4): 1, (-2, -1): 1})


@pytest.mark.parametrize(
    ("kind", "data", "point", "cause"),
    [
        ("sum", {"isMonotonic": True}, {"asDouble": "NaN"}, "no counter can have"),
        ("histogram", {"aggregationTemporality": 0}, {}, "cumulative or a delta"),
        ("histogram", {}, {"timeUnixNano": 0}, "has no time"),
        ("histogram", {}, {"count": 2, "bucketCounts": [1]}, "do not add up"),
        ("histogram", {}, {"bucketCounts": [1, 1]}, "one more bucket"),
        ("histogram", {}, {"bucketCounts": [1, 1, 1], "explicitBounds": [2, 1]}, "do not increase"),
        ("exponentialHistogram", {}, {"scale": -2000}, "scale"),
    ],
)
def test_a_bad_point_is_refused_with_its_cause(kind, data, point, cause):
    page = json_page(kind, data, **point)
    assert not page.points and [cause in why for why in page.refused.values()] == [True]


def test_what_is_no_export_is_refused_whole():
    with pytest.raises(InputError, match="not an OTLP export"):
        json_page("histogram", {}, count="many")


@pytest.mark.parametrize("seed", range(30))
def test_rows_have_the_sum_and_the_buckets_of_their_histogram(seed):
    chance = np.random.default_rng(seed)
    values = chance.lognormal(chance.uniform(-6, 2), chance.uniform(0.01, 2), chance.integers(1, 300))
    bounds = [-math.inf, 0.005, 0.05, 0.1, 1.0, math.inf]
    buckets = Counter((bounds[at - 1], bounds[at]) for at in np.searchsorted(bounds, values))
    increase = Series("took", frozenset()), Point(float(values.sum()), dict(buckets))
    (rows,) = to_rows(Columns().take([increase], RULES), (), 5)
    made, low, high = (np.array(rows.columns[name], float) for name in ("ms", "low", "high"))
    assert math.fsum(made) == pytest.approx(1000 * values.sum(), rel=1e-12)
    for each in made, 1000 * np.sort(values):
        assert (low <= each * (1 + 1e-12)).all() and (each * (1 - 1e-12) <= high).all()


def test_an_error_that_is_counted_before_its_request_waits_for_it():
    errors, asked = (SeriesRule("error", "errors_total", "asked_total", 1.0, None),), ASKED
    columns, rules = Columns(), rules_of(frozenset(errors))
    assert columns.take([(Series("errors_total", frozenset()), Point(2))], rules) == {}
    (rows,) = to_rows(columns.take([(asked, Point(5))], rules), (), 5)
    assert list(rows.columns["error"]) == [1, 1, 0, 0, 0]


@pytest.mark.parametrize(
    ("errors_labels", "expected"),
    [
        ({"route": "a"}, {"a": (20, 4), "b": (20, 0), None: (20, 0)}),
        ({}, {None: (60, 4)}),
        ({"route": "c"}, {"a": (10, 0), "b": (10, 0), None: (40, 4)}),
    ],
)
def test_a_ratio_keeps_its_totals_whatever_labels_its_sides_share(errors_labels, expected):
    rule = SeriesRule("error", "errors_total", "asked_total", 1.0, None, (("route", ("a", "b", "c")),))
    increases = [(Series("asked_total", frozenset({("route", route)})), Point(10)) for route in "abz"]
    increases.append((Series("errors_total", frozenset(errors_labels.items())), Point(2)))
    columns, found = Columns(), {}
    for _ in range(2):
        for rows in to_rows(columns.take(increases, rules_of(frozenset([rule]))), (), 5):
            route = labels_in(rows.columns).get("route")
            count, errors = found.get(route, (0, 0))
            found[route] = count + len(rows.times_us), errors + sum(rows.columns["error"])
    assert found == expected


def test_discovery_reads_files_as_prometheus_does(tmp_path):
    (tmp_path / "a.json").write_bytes(
        b'\xef\xbb\xbf[{"targets": ["A:1", "[::1]:2"], "labels": {"job": "x"}}]\r\n'
    )
    (tmp_path / "b.yml").write_text(
        "- targets: [a:1]\n  labels: {job: x}\n- targets: [c:9]\n"
        "- targets: [b]\n  labels: {job: x, __scheme__: https, __metrics_path__: /m, __param_n: 5}\n"
    )
    assert Discovery(f"{tmp_path}/*", parse_matchers('job="x"')).from_files().keys() == {
        "http://a:1/metrics",
        "http://[::1]:2/metrics",
        "https://b:443/m?n=5",
    }


def test_discovery_reads_labels_as_they_are_written(tmp_path):
    (tmp_path / "a.yml").write_text(
        "- targets: [a:1]\n  labels: {version: 1.10, country: no, since: 2026-01-31, rack: , code: 007,\n"
        "    __scrape_interval__: 1m30s, __scrape_timeout__: 500ms}\n"
    )
    (target,) = Discovery(f"{tmp_path}/a.yml", ()).from_files().values()
    labels = {"version": "1.10", "country": "no", "since": "2026-01-31", "code": "007", "instance": "a:1"}
    assert target == ({frozenset(labels.items())}, 90, 0.5)


def test_a_bad_file_or_target_costs_no_other(tmp_path):
    files = {
        "a.json": '[{"targets": ["a:1", "http://b:2/m?token=x", ""]}]',
        "b.json": '[{"targets": ["b:1"]}]',
    }
    for name, text in (files | {"c.json": "null", "d.yml": "# none yet\n", "e.yml": ""}).items():
        (tmp_path / name).write_text(text)
    discovery, both = Discovery(f"{tmp_path}/*", ()), {"http://a:1/metrics", "http://b:1/metrics"}
    assert (
        discovery.from_files().keys() == both and not discovery.failure and "HOST:PORT" in discovery.skipped
    )
    for half_written in "", '[{"targets": ["b':
        (tmp_path / "b.json").write_text(half_written)
        assert discovery.from_files().keys() == both and "b.json is not a list" in discovery.failure
    (tmp_path / "b.json").unlink()
    assert discovery.from_files().keys() == {"http://a:1/metrics"} and not discovery.failure
    (tmp_path / "b.json").touch()
    Discovery(f"{tmp_path}/b.json", ()).check()


def test_no_secret_reaches_a_name():
    url = "http://user:hunter2@a:1/probe?target=db%3A5432&token=hunter{}&hunter4&target=redis%3A%2F%2Fu%3Ahunter5"
    names = {name_of(url.format(each)) for each in "23"}
    assert len(names) == 2 and all("hunter" not in name and "target=db%3A5432&" in name for name in names)
    assert name_of("http://a:1/metrics") == "http://a:1/metrics"
    for name in names:
        assert Gap("", name, 0, 1, "unread", None).node == name
    assert Gap("", "http://a:1/m?token=hunter2", 0, 1, "unread", None).node == "http://a:1/m?token=*"


@pytest.mark.parametrize(("offset", "others"), [(0, {"a"}), (1000, set()), (-1000, set())])
def test_two_names_for_one_address_are_one_source_unless_their_counts_differ(offset, others):
    duplicate_targets = DuplicateTargets()
    for name, port in ("a", 1), ("b", 1), ("c", 2):
        duplicate_targets.add(name, [("127.0.0.1", port, "/metrics", "")])
    for at, name in enumerate("ab" * 8):
        count = 5000 + 10 * at + offset * (name == "b")
        page = b'asked_total %d\nasked_total{bad="yes"} %d' % (count, at * 7 % 5)
        duplicate_targets.see(name, Reading(parse_exposition(page, RULES), at, at, (0, 0), True))
    assert duplicate_targets.of("b") == others and not duplicate_targets.of("c")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--scrape", "ftp://127.0.0.1"], "--scrape: a target must be"),
        (["--scrape", "127.0.0.1:99999"], "--scrape: a target must be"),
        (["--scrape", "127.0.0.1:1", "--scrape-every", "1ms"], "--scrape-every must be"),
        (["--scrape", "127.0.0.1:1", "--match", 'a="b"'], "needs --discover"),
        (["--discover", "absent.json"], "No such file"),
        (["--discover", __file__], "not a list of targets"),
        (["--discover", "*.none", "--match", "a=b"], "--match: 'a=b' cannot be read"),
        (["--otlp", "0.0.0.0:4318"], "SWITCHBACK_AGENT_TOKEN"),
    ],
)
def test_bad_options_are_refused_with_their_cause(cli, options, cause):
    assert cause in cli("agent", "--cluster", "a", *options, check=False).stderr


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ('series = "rate(x[5m])"', "only \\+ is read"),
        ('series = "x_bucket"', "whole histogram"),
        ('series = "x_total"', "what it is divided by"),
        ("series = 'x{a=~\"(\"}'", "value of a"),
        ('series = "x", per = "y +"', "not a selector"),
        ('series = "x", per = "y", quantiles = [0.5]', "only a histogram"),
        ('series = "x", scale = 0', "from 1e-12"),
        ('per = "y"', "apply to a series"),
        ('counter = "added"', "apply to a series"),
        ('series = "x", per = "y", counter = "sum"', "not a choice"),
        ('series = "x", gauge = "sum", counter = "added"', "no counter"),
        ('gauge = "sum"', "apply to a series"),
        ('series = "x", gauge = "max"', "not a choice"),
        ('series = "x", per = "y", gauge = "mean"', "of the whole cluster"),
        ('series = "x", gauge = "sum", halt_above = 9', "too late for a limit"),
        ("series = '{__name__=~\"x.*\"}'", "one metric exactly"),
    ],
)
def test_a_bad_mapping_is_refused_with_its_cause(fields, cause):
    text = (
        'name = "e"\nclusters = ["a"]\nstart = 2030-01-01T00:00:00Z\nduration = "14d"\nseed = 1\n'
        f'primary = "m"\n[metrics]\nm = {{ better = "lower", {fields} }}'
    )
    with pytest.raises(InputError, match=cause):
        parse_experiment(text.encode(), "e.toml")
