"""A name stands for one thing in one unit, however it is spelt, and only a whole page is believed."""

import asyncio

import prometheus_client
import pytest
from msgspec.structs import replace
from prometheus_client import openmetrics

from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.fetch import Answer, fetch, new_session
from switchback.agent.series.peers import Peers
from switchback.agent.series.scraper import _page
from switchback.agent.series.units import spellings
from switchback.errors import InputError
from switchback.wire.series import SeriesRule
from tests.agent.series.meters import (
    ERROR,
    Bench,
    Line,
    counter,
    gauge,
    level,
    ratio,
    rules,
    us,
)
from tests.agent.series.test_matching import twice

TOOK = SeriesRule("took", "took", "", 1.0, ("low", "high"))


def histogram(name, at_s, count, value, unit=""):
    """Every observation has this value, in a bucket that reaches from half of it to twice it."""
    point = {"startTimeUnixNano": us(5) * 1000, "timeUnixNano": us(at_s) * 1000, "count": count}
    point |= {"sum": count * value, "explicitBounds": [value / 2, value * 2], "bucketCounts": [0, count, 0]}
    return {"name": name, "unit": unit, "histogram": {"aggregationTemporality": 2, "dataPoints": [point]}}


def in_units(rule, *values):
    """One source for each value and its unit."""
    benches = [Bench(rule, peers=peers) for peers in [Peers()] * len(values)]
    for at_s in 10, 20, 30:
        for index, (bench, (value, unit)) in enumerate(zip(benches, values, strict=True)):
            sent = level("took", at_s, value) if rule.tick_us else histogram("took", at_s, at_s, value)
            bench.export(sent | {"unit": unit}, **{"service.instance.id": str(index)})
    return [each.settle() for each in benches]


@pytest.mark.parametrize("scale", [1.0, 1000.0])
@pytest.mark.parametrize(
    ("value", "unit"),
    [(20, "ms"), (0.02, "s"), (0.02, "seconds"), (20_000, "us"), (2e7, "ns"), (20, "ms{cpu}")],
)
def test_a_histogram_and_its_buckets_are_converted_to_the_metric_s_unit(value, unit, scale):
    for bench in in_units(replace(TOOK, unit="ms", scale=scale), (20, "milliseconds"), (value, unit)):
        found = [bench.included(name) for name in ("took", "low", "high")]
        assert found == [(30, pytest.approx(30 * each)) for each in (20, 10, 40)]
        assert not bench.said("took") and not bench.meter.units


def test_a_gauge_is_converted_too():
    for bench in in_units(replace(gauge("took", "took"), unit="MiB"), (2 << 20, "By"), (2048, "KiBy")):
        assert bench.included("took") == (20, 40)


@pytest.mark.parametrize(
    "rule",
    [
        TOOK,
        replace(TOOK, unit="MB"),
        replace(TOOK, unit="ms", scale=7.0),
        ratio("took", "took", "took"),
        gauge("took", "took"),
    ],
    ids=["no unit", "another dimension", "another scale", "a ratio", "a gauge"],
)
@pytest.mark.parametrize("other", ["s", ""])
def test_units_that_cannot_be_converted_are_never_added_up(rule, other):
    _, second = benches = in_units(rule, (20, "ms"), (0.03, other))
    assert second.stored["took"] and all(each.included("took")[0] == 0 for each in benches)
    assert all(
        "stands for both" in each.said("took") and "milliseconds" in each.said("took") for each in benches
    )


@pytest.mark.parametrize("units", [("ms", "milliseconds"), ("", "1"), ("{request}", "{call}")], ids=str)
def test_one_unit_needs_no_declaration_however_it_is_spelt(units):
    for bench in in_units(TOOK, *((20, unit) for unit in units)):
        assert bench.included("took") == (30, 600)
        assert bench.meter.units == (("took", "milliseconds"),) * (units[0] == "ms")


def test_a_name_with_a_unit_reads_only_that_unit_and_a_count_reads_any():
    sent = (20, "ms"), (0.03, "s")
    seconds = in_units(replace(TOOK, series="took_seconds", scale=1000.0), *sent)
    assert [each.included("took") for each in seconds] == [(0, 0), (30, pytest.approx(900))]
    assert [each.included("n") for each in in_units(ratio("n", "took_count", "took"), *sent)] == [
        (30, 30)
    ] * 2


@pytest.mark.parametrize("scale", [1.0, 1000.0])
def test_a_unit_at_the_end_of_a_name_is_converted(scale):
    scraped = Bench(rule := replace(TOOK, series="took_seconds", unit="ms", scale=scale))
    for at_s in 0, 15, 30:
        scraped.scrape(at_s, f"took_seconds_count {at_s}\ntook_seconds_sum {at_s * 0.02}")
    for bench in scraped, *in_units(rule, (0.02, "s")):
        assert bench.included("took") == (30, pytest.approx(600))


def test_a_page_s_unit_line_is_converted():
    bench = Bench(replace(TOOK, unit="ms"))
    for at_s, count in (10, 0), (20, 10):
        bench.scrape(at_s, f"# TYPE took summary\n# UNIT took seconds\ntook_count {count}\ntook_sum {count}")
    assert bench.included("took") == (10, 10_000)


@pytest.mark.parametrize(
    ("name", "unit", "translated"),
    [
        ("job.age", "min", "job_age_minutes"),
        ("heap.size", "MiBy", "heap_size_mebibytes"),
        ("net.io", "By/s", "net_io_bytes_per_second"),
        ("net.dropped", "{packet}/s", "net_dropped_per_second"),
        ("net.dropped", "packets", "net_dropped_packets_total"),
        ("bytes.sent", "By", "bytes_sent_total"),
        ("total.asked", "{request}", "asked_total"),
        ("cpu..used", "1", "cpu_used_ratio"),
        ("cpu.time.total", "s", "cpu_time_seconds_total"),
        ("room", "Cel", "room_celsius"),
    ],
)
def test_an_otlp_metric_answers_to_the_name_that_prometheus_gives_it(name, unit, translated):
    assert translated in spellings(name, unit)


@pytest.mark.parametrize("in_one_source", [True, False])
def test_a_histogram_s_count_is_not_added_to_a_counter_of_that_name(in_one_source):
    rule, plain = ratio("n", "x_count", "x_count"), ratio("plain", "x_count_total", "x_count_total")
    first, second = (Bench(rule, plain, peers=peers) for peers in [Peers()] * 2)
    second = first if in_one_source else second
    for at_s in 10, 20:
        first.export(histogram("x", at_s, at_s, 1))
        second.export(counter("x.count", (5, at_s, 3 * at_s)))
    assert first.settle().included("n") == second.settle().included("n") == (0, 0)
    assert "x_count stands for both a counter and a histogram" in first.said("n")
    assert second.included("plain") == (60, 60)


@pytest.mark.parametrize("escaping", ["allow-utf-8", "underscores"])
@pytest.mark.parametrize("client", [prometheus_client, openmetrics.exposition], ids=["text", "openmetrics"])
@pytest.mark.parametrize(
    "selector", ['{"http.took_count", "http.route"!="/up"}', 'http_took_count{http_route!="/up"}']
)
def test_names_that_the_stock_client_quotes_are_the_same_names(selector, client, escaping):
    registry = prometheus_client.CollectorRegistry()
    took = prometheus_client.Histogram("http.took", "", ["http.route"], registry=registry)
    prometheus_client.Gauge("pool.size", "", registry=registry).set(3)
    for route in "/up", "/up", "/search":
        took.labels(route).observe(0.5)
    wanted = rules(ratio("n", selector, selector), gauge("size", "pool.size"))
    page = parse_exposition(client.generate_latest(registry, escaping), wanted)
    assert [point.count for series, point in page.points if wanted.uses(series)] == [1]
    assert [point.total for _, point in page.levels] == [3] and page.is_gauge["http_took"] is False


@pytest.mark.parametrize(
    "head", ['{"a.b"}', '{ "a.b" , c="d"}', '{c="d","a.b"}', '{"c.d"="\\"x\\",","a.b",e="f"}', '{"a\\"b",}']
)
def test_a_quoted_name_may_stand_anywhere_among_its_labels(head):
    assert twice(Bench(ratio("n", "a.b", "a.b")), f"{head} N").included("n") == (10, 10)


@pytest.mark.parametrize("client", [prometheus_client, openmetrics.exposition], ids=["text", "openmetrics"])
def test_a_page_that_stops_within_a_line_is_refused_and_so_is_openmetrics_with_no_end(client):
    registry = prometheus_client.CollectorRegistry()
    prometheus_client.Summary("took", "", registry=registry).observe(1234.5)
    body, is_open = client.generate_latest(registry), client is not prometheus_client
    for size in range(1, len(body) + 1):
        answer = Answer(body[:size], "application/openmetrics-text" if is_open else "text/plain", None)
        if size >= len(body) - 1 if is_open else body[:size].endswith(b"\n"):
            _page(answer, rules(TOOK))
        else:
            with pytest.raises(InputError, match="cut short"):
                _page(answer, rules(TOOK))


def test_the_empty_page_of_node_s_opentelemetry_exporter_is_whole():
    body = b'# TYPE target_info gauge\ntarget_info{service_name="a"} 1\n# no registered metrics'
    assert not _page(Answer(body, "text/plain", None), rules(TOOK)).points


@pytest.mark.parametrize("cut_s", [{0}, {10}, {10, 20}, {20, 30}], ids=str)
def test_a_text_page_with_no_length_that_is_cut_after_a_line_leaves_no_gauge_out_unnamed(cut_s):
    bench, lines = Bench(gauge("depth", "depth")), ['depth{queue="a"} 1\n', 'depth{queue="b"} 1\n']
    for at_s in 0, 10, 20, 30:
        bench.scrape(at_s, "".join(lines[: 1 if at_s in cut_s else 2]), has_length=False)
    assert bench.settle().named("depth") == [(max(min(cut_s) - 10, 0), min(max(cut_s) + 10, 30))]
    assert "Content-Length" in bench.said("depth")


@pytest.mark.parametrize(("has_length", "last_s", "total"), [(False, 30, 60), (True, 10, 50)])
def test_a_whole_page_counts_in_full_and_one_with_a_length_may_lose_a_series(has_length, last_s, total):
    bench = Bench(gauge("depth", "depth"))
    for at_s in 0, 10, 20, 30:
        text = 'depth{queue="a"} 1\n' + 'depth{queue="b"} 1\n' * (at_s <= last_s)
        bench.scrape(at_s, text, has_length=has_length)
    assert bench.settle().included("depth") == (30, total) and not bench.named("depth")


@pytest.mark.parametrize(("has_length", "errors"), [(True, 7), (False, 0)])
def test_a_counter_that_a_cut_page_may_have_hidden_brings_no_past(has_length, errors):
    bench = Bench(ERROR)
    for at_s in 0, 10, 20, 30:
        text = f'asked_total{{code="200"}} {100 * at_s}\n' + 'asked_total{code="500"} 7\n' * (at_s > 10)
        bench.scrape(at_s, text, started_s=-900, has_length=has_length)
    assert bench.settle().included("error")[1] == errors and bool(bench.named("error")) != has_length


@pytest.mark.parametrize(
    ("headers", "body", "may_be_cut"),
    [
        ("Content-Type: text/plain", "depth 1\n", True),
        ("Content-Length: 8", "depth 1\n", False),
        ("Transfer-Encoding: chunked", "8\r\ndepth 1\n\r\n0\r\n\r\n", False),
        ("Content-Type: application/openmetrics-text", "depth 1\n# EOF\n", False),
    ],
)
def test_only_a_text_page_that_ends_with_its_connection_may_be_cut(headers, body, may_be_cut):
    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(f"HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}".encode())
        writer.close()

    async def get():
        async with await asyncio.start_server(answer, "127.0.0.1", 0) as server, new_session() as session:
            return await fetch(session, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", {}, 99, 60)

    assert _page(asyncio.run(get()), rules(gauge("depth", "depth"))).may_be_cut == may_be_cut


@pytest.mark.parametrize(
    ("selector", "own", "other", "first_s"),
    [
        ("errors", "errors", "total_errors", 30),
        ("errors", "errors", "errors_total", 10),
        ("errors_total", "errors", "total_errors", 10),
    ],
)
def test_a_name_clash_is_not_counted_in_an_export_that_lacks_the_metric(selector, own, other, first_s):
    bench = Bench(ratio("error", selector, "asked"))
    for at_s in range(10, 60, 10):
        counts = {"asked": 100, other: 20} | ({own: 3} if at_s == first_s else {})
        bench.export(*(counter(name, (at_s - 10, at_s, n), delta=True) for name, n in counts.items()))
    assert bench.settle().included("error") == (500, 3)


@pytest.mark.parametrize(
    ("selector", "other"), [("errors", "errors_total"), ("errors_total", "total_errors")]
)
def test_a_name_clash_is_not_counted_behind_a_collector(selector, other):
    (bench := Bench(ratio("error", selector, "asked"), asks_who=True)).line = None
    for at_s in range(10, 60, 10):
        counts = {"asked": 100, other: 20} | ({"errors": 3} if at_s == 10 else {})
        deltas = (counter(name, (at_s - 10, at_s, n), delta=True) for name, n in counts.items())
        bench.export(*deltas, **{"service.instance.id": "a"})
    assert bench.is_refused("error", "Export cumulative points")


def deployed(names_at, is_direct, deploy_s=30):
    """A deploy breaks the process's connection."""
    bench = Bench(ratio("error", "errors_total", "asked"))
    for at_s in range(10, 60, 10):
        bench.line = (Line() if at_s == deploy_s else bench.line) if is_direct else None
        counts = {"asked": 100} | dict.fromkeys(names_at(at_s), 3)
        bench.export(*(counter(name, (at_s - 10, at_s, n), delta=True) for name, n in counts.items()))
    return bench.settle()


@pytest.mark.parametrize("is_direct", [False, True])
def test_a_counter_that_had_both_spellings_for_one_deploy_still_counts_and_is_named(is_direct):
    bench = deployed(lambda at_s: ["errors", *["errors_total"] * (at_s < 30)], is_direct)
    assert bench.included("error") == (500, 15) and bench.named("error") == [(20, 50)]


@pytest.mark.parametrize("is_direct", [False, True])
@pytest.mark.parametrize("names", [("errors_total", "errors"), ("errors", "errors_total")])
def test_a_counter_that_a_deploy_spells_otherwise_still_counts(names, is_direct):
    bench = deployed(lambda at_s: [names[at_s >= 30]], is_direct)
    assert bench.included("error") == (500, 15) and not bench.named("error")


def test_a_name_clash_that_was_counted_before_the_metric_first_moved_is_named():
    bench = deployed(lambda at_s: ["errors_total" if at_s == 30 else "errors"], True, deploy_s=None)
    assert bench.included("error") == (500, 9) and bench.named("error") == [(0, 30)]


def test_name_clashes_that_come_by_turns_through_a_collector_are_named():
    bench = deployed(lambda at_s: ["errors_total" if at_s in (10, 30) else "errors"], is_direct=False)
    assert bench.named("error") == [(30, 50)]
