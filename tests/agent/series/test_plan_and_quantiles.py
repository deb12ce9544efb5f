"""What the planner and the analysis make of series."""

import json
import math
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pytest

from switchback.agent.series.points import Point, Series
from switchback.agent.series.rows import Columns
from switchback.agent.series.rules import rules_of
from switchback.analysis.estimates.intervals import Look
from switchback.analysis.estimates.quantiles import across_buckets, quantile_effect
from switchback.analysis.inputs.table import Histograms
from switchback.wire.series import SeriesRule

BOUNDS = [-math.inf, 5, 10, 25, 50, 100, 250, 500, math.inf]


class Prometheus(BaseHTTPRequestHandler):
    def do_GET(self):
        url = urlsplit(self.path.removeprefix("/graph") if "/label" in self.path else self.path)
        fields = dict(parse_qsl(url.query))
        if url.path.startswith("/api/v1/label"):
            names = ["took.s_count", "took.s_sum"] if "__name__" in url.path else ["cluster", "url.path"]
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"status": "success", "data": names}).encode())
            return
        self.server.queries.append(fields["query"])
        times = range(int(fields["start"]), int(fields["end"]) + 1, int(fields["step"]))
        noise = np.random.default_rng(times[0])
        level, spread = (3000, 0) if "_count" in fields["query"] else (150, 5)
        result = [
            {
                "metric": {"cluster": name},
                "values": [[at, str(n * noise.normal(level, spread))] for at in times],
            }
            for name, n in (("a", 1), ("b", 3))
            if "took" in fields["query"]
        ]
        answer = {"status": "success", "data": {"resultType": "matrix", "result": result}}
        if 'http_route="/a"' in fields["query"]:
            answer["warnings"] = ["one store was slow"]
        elif "http.route" in fields["query"]:
            answer = {"status": "error", "error": "parse error"}
        if "heavy" in fields["query"]:
            answer = {"status": "error", "error": "too many samples"}
        self.send_response(200 if url.path == "/api/v1/query_range" else 404)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode() if url.path == "/api/v1/query_range" else b"no")

    def log_message(self, *_):
        pass


@pytest.fixture
def queries():
    return []


@pytest.fixture
def url(queries):
    with ThreadingHTTPServer(("127.0.0.1", 0), Prometheus) as server:
        server.queries = queries
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_a_plan_is_made_from_a_range_query(cli, url):
    plan = json.loads(cli("plan", "--prometheus", url, "--series", "took", "--scale", 1000, "--json").stdout)
    assert plan["level"] == pytest.approx(50, rel=0.01) and plan["history_pairs"] == 14 * 12
    assert plan["weights"] == pytest.approx({"a": 0.25, "b": 0.75})


def test_a_plan_takes_a_dotted_label_and_passes_a_warning_on(cli, url):
    done = cli("plan", "--prometheus", url, "--series", 'took{http.route="/a"}', "--scale", 1000, "--json")
    assert json.loads(done.stdout)["level"] == pytest.approx(50, rel=0.01)
    assert done.stderr.count("one store was slow") == 1


@pytest.mark.parametrize("series", ['{"took.s", "url.path"!="/up"}', 'took_s{url_path!="/up"}'])
def test_a_plan_asks_for_names_as_prometheus_has_stored_them(cli, url, queries, series):
    cli("plan", "--prometheus", url, "--series", series, "--scale", 1000, "--json")
    assert set(queries) == {
        f'sum by (cluster) (increase({{"took.s_{part}","url.path"!="/up"}}[300s]))'
        for part in ("count", "sum")
    }


@pytest.mark.parametrize(
    ("path", "options", "cause"),
    [
        ("", ["--series", "absent"], "has no increase of absent"),
        ("", ["--series", "absent"], "A native histogram has those only if"),
        ("", ["--series", "absent_total", "--per", "took"], "no series that match absent_total"),
        ("", ["--series", "took + absent_total", "--per", "took"], "no series that match absent_total"),
        ("", ["--series", "took", "--by", "zone"], "no label 'zone'"),
        ("", ["--series", "heavy"], "too many samples"),
        ("", ["--series", "a_total"], "with --per"),
        ("", [], "go together"),
        ("/graph", ["--series", "took"], "comes before /api/v1"),
    ],
)
def test_a_plan_that_cannot_be_made_says_why(cli, url, path, options, cause):
    assert cause in cli("plan", "--prometheus", url + path, *options, check=False).stderr


def histograms(blocks):
    """Of the rows that an agent makes from each block's buckets: their values, and their edges."""
    rules = rules_of(frozenset([SeriesRule("x", "x", "", 1.0, ("low", "high"))]))
    counts = {name: np.zeros((len(blocks), 2, 1 << 16)) for name in ("x", "low", "high")}
    for pair, arm in np.ndindex(len(blocks), 2):
        values = blocks[pair][arm]
        buckets = Counter((BOUNDS[at - 1], BOUNDS[at]) for at in np.searchsorted(BOUNDS, values))
        increase = Series("x", frozenset()), Point(float(values.sum()), dict(buckets))
        for name, runs in Columns().take([increase], rules)[frozenset()].items():
            for value, count in runs:
                counts[name][pair, arm, np.float64(value).view(np.int64) >> 47] += count
    used = {name: np.flatnonzero(each.any(axis=(0, 1))) for name, each in counts.items()}
    return [Histograms(used[name], each[:, :, used[name]]) for name, each in counts.items()]


@pytest.mark.parametrize(
    ("control", "treatment"), [(105, 240), (245, 255), (240, 105), (30, 300), (600, 900)]
)
def test_a_quantiles_interval_covers_what_the_buckets_hide(control, treatment):
    """Two requests in a hundred wait for a timeout, which is therefore the p99."""
    chance, look = np.random.default_rng(1), Look(final=True)
    blocks = [
        [np.append(chance.lognormal(2, 0.4, 980), [timeout] * 20) for timeout in (control, treatment)]
        for _ in range(20)
    ]
    values, low, high = histograms(blocks)
    found = quantile_effect(values.keys, values.short, 0.99, look, 0.0)
    interval = across_buckets(found, low, high, np.ones(20, bool), 0.99, look).interval
    assert interval.low <= treatment - control <= interval.high
    if treatment == 240:
        assert found.interval.high < treatment - control, "the rows' own values would have missed it"
    if treatment == 300:
        assert interval.low > 0
