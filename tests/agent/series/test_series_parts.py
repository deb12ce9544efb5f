"""The parts between a source's bytes and its rows, with no network."""

import json
import math
import random
from collections import Counter

import numpy as np
import pytest

from switchback.agent.series.discovery import Discovery
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.increases import Increases
from switchback.agent.series.otlp import by_source, parse_export, points_of
from switchback.agent.series.points import Point, Reading, Series, rules_of
from switchback.agent.series.rows import Columns, to_rows
from switchback.errors import InputError
from switchback.schedule.files import parse_experiment
from switchback.schedule.selectors import parse_matchers
from switchback.wire.labels import labels_in
from switchback.wire.series import SeriesRule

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


def scrape(increases, at_s, text):
    points, started_us = parse_exposition(text.encode(), RULES.names)
    return increases.take(Reading(points, at_s * S, at_s * S + 1, 0, True, started_us), RULES, RULES)


def export(increases, value, start_s, end_s, delta=False):
    points = [(ASKED, Point(value, None, start_s * S, end_s * S, delta))]
    return increases.take(Reading(points, end_s * S, end_s * S + 1, 0, False), RULES, RULES)


def total(interval):
    return sum(point.total for _, point in interval.increases)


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
            assert parse_exposition(body, RULES.names).points == [(series, Point(float(value)))]
    body = b'asked_total 5 # {trace_id="a"} 1.0\nasked_created 2.0\n# EOF\n'
    assert parse_exposition(body, RULES.names, True).points == [(ASKED, Point(5.0, None, 2 * S))]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("# TYPE took gauge\ntook 1", "is a gauge"),
        ("asked_total NaN", "cannot have this value"),
        ("asked_total -1", "cannot have this value"),
        ('asked_total{code="2', "not a line"),
        ("asked_total", "not a line"),
        ("took_bucket 3", "not a line"),
        ('took_bucket{le="1"} 3\ntook_bucket{le="+Inf"} 2', "not cumulative"),
    ],
)
def test_a_bad_exposition_is_refused_with_its_cause(text, cause):
    with pytest.raises(InputError, match=cause):
        parse_exposition(text.encode(), RULES.names)


@pytest.mark.parametrize("tells_its_start", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_scrapes_count_everything_outside_the_spans_that_they_name(seed, tells_its_start):
    chance, increases, counts, started_s = random.Random(seed), Increases(50 * S), Counter(), 95
    for at_s in range(100, 1000, 10):
        served, event = 0, chance.random()
        if event < 0.1:
            served, counts, started_s = chance.randrange(5), Counter(), at_s - 5
        for code in ["200"] * (1 if event < 0.1 else 30) + ["500"] * (event > 0.8):
            counts[code] += 1
            served += 1
        text = "".join(f'asked_total{{code="{code}"}} {count}\n' for code, count in counts.items())
        interval = scrape(increases, at_s, text + f"process_start_time_seconds {started_s}" * tells_its_start)
        assert total(interval) <= served
        if event >= 0.1 and at_s > 100:
            assert total(interval) == served and not interval.unread
        elif tells_its_start and at_s > 100:
            assert total(interval) == 1 and interval.unread == [((at_s - 10) * S, at_s * S + 1)]


def test_a_restart_that_overtakes_the_old_count_is_seen_by_its_start():
    increases = Increases(0)
    assert total(scrape(increases, 100, "asked_total 5\nprocess_start_time_seconds 90")) == 5
    interval = scrape(increases, 110, "asked_total 8\nprocess_start_time_seconds 105")
    assert total(interval) == 8 and interval.unread and interval.partial


def test_a_process_that_an_earlier_owner_may_have_counted_is_not_counted_from_zero():
    increases = Increases(95 * S)
    interval = scrape(increases, 100, "asked_total 500\nprocess_start_time_seconds 90")
    assert total(interval) == 0 and interval.unread == [(95 * S, 100 * S + 1)]
    assert total(scrape(increases, 110, "asked_total 508\nprocess_start_time_seconds 90.4")) == 8


def test_processes_behind_one_address_are_never_counted():
    increases = Increases(95 * S)
    for at_s in range(100, 200, 10):
        count, started_s = (at_s * 9, 10) if at_s % 20 else (at_s, 50)
        interval = scrape(increases, at_s, f"asked_total {count}\nprocess_start_time_seconds {started_s}")
        assert total(interval) == 0 and interval.unread


@pytest.mark.parametrize("delta", [True, False])
def test_exports_count_once_however_they_are_repeated_or_reordered(delta):
    sent = [
        (7, at_s - 10, at_s) if delta else (7 * (at_s - 90) // 10, 90, at_s) for at_s in range(100, 200, 10)
    ]
    for seed in range(30):
        increases, order = Increases(0), random.Random(seed).sample(sent * 3, 30)
        assert sum(total(export(increases, *each, delta)) for each in order) == 70


@pytest.mark.parametrize("delta", [True, False])
def test_a_retry_to_the_next_owner_is_not_counted_again(delta):
    increases = Increases(101 * S)
    assert total(export(increases, 7, 90, 100, delta)) == 0
    after = export(increases, 7 if delta else 14, 100 if delta else 90, 110, delta)
    assert total(after) == 7 or after.unread


def test_processes_that_share_a_resource_are_both_counted():
    for delta, sent in (
        (False, [(5, 10, 20), (50, 12, 22), (6, 10, 30), (60, 12, 32)]),
        (True, [(5, 10, 20), (50, 9, 19), (1, 20, 30), (10, 19, 29)]),
    ):
        increases = Increases(0)
        assert sum(total(export(increases, *each, delta)) for each in sent) == 66


def test_a_lost_delta_is_named():
    increases = Increases(0)
    export(increases, 7, 90, 100, True)
    assert export(increases, 7, 110, 120, True).unread == [(100 * S, 110 * S)]


def json_points(kind, data, **point):
    point = {"startTimeUnixNano": "1000", "timeUnixNano": 2000, "unknown": 1, **point}
    metric = {"name": "took", kind: {"aggregationTemporality": 2, **data, "dataPoints": [point]}}
    body = json.dumps({"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "x"}, metric]}]}]})
    (resources,) = by_source(parse_export(body.encode(), True, RULES.names)).values()
    return [point for _, point in points_of(resources, RULES.names)]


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
        ("gauge", {}, {}, "can fall"),
        ("sum", {}, {"asInt": "1"}, "can fall"),
        ("sum", {"isMonotonic": True}, {"asDouble": "NaN"}, "cannot be nan"),
        ("histogram", {"aggregationTemporality": 0}, {}, "cumulative or a delta"),
        ("histogram", {}, {"timeUnixNano": 0}, "has no time"),
        ("histogram", {}, {"count": 2, "bucketCounts": [1]}, "do not add up"),
        ("histogram", {}, {"bucketCounts": [1, 1]}, "one more bucket"),
        ("histogram", {}, {"bucketCounts": [1, 1, 1], "explicitBounds": [2, 1]}, "must increase"),
        ("histogram", {}, {"count": "many"}, "not an OTLP export"),
        ("exponentialHistogram", {}, {"scale": -2000}, "scale"),
    ],
)
def test_a_bad_export_is_refused_with_its_cause(kind, data, point, cause):
    with pytest.raises(InputError, match=cause):
        json_points(kind, data, **point)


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
    assert Discovery(f"{tmp_path}/*", parse_matchers('job="x"')).from_files() == {
        "http://a:1/metrics",
        "http://[::1]:2/metrics",
        "https://b:443/m?n=5",
    }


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
    ],
)
def test_a_bad_mapping_is_refused_with_its_cause(fields, cause):
    text = (
        'name = "e"\nclusters = ["a"]\nstart = 2030-01-01T00:00:00Z\nduration = "14d"\nseed = 1\n'
        f'primary = "m"\n[metrics]\nm = {{ better = "lower", {fields} }}'
    )
    with pytest.raises(InputError, match=cause):
        parse_experiment(text.encode(), "e.toml")
