"""No page or export within the limits holds up the agent's other work."""

import asyncio
import threading
import time

import pytest

from switchback.agent.series import exposition
from switchback.agent.series.duplicate_probe import Likeness, counts_of
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.otlp import by_source, parse_export
from switchback.agent.series.points import TOO_MANY
from switchback.agent.series.sources import Sources
from tests.agent.rig import Agent
from tests.agent.series.meters import MS, rules
from tests.agent.series.targets import text
from tests.agent.series.test_increases import ONE
from tests.waiting import until
from verification.harness.margins import Limit


def histograms(count):
    edges = [*range(1, 15), "+Inf"]
    return "".join(
        "".join(f'took_bucket{{le="{edge}",user="{user}"}} 1\n' for edge in edges)
        + f'took_count{{user="{user}"}} 1\ntook_sum{{user="{user}"}} 0.5\n'
        for user in range(count)
    )


@pytest.mark.parametrize("work", [Sources.parsed, Sources.metered])
def test_a_small_source_is_served_while_a_large_one_still_is(work):
    async def parse_both():
        sources, small_done = Sources(None, None, "p"), threading.Event()
        large = asyncio.create_task(work(sources, 64 << 20, lambda: small_done.wait(60)))
        await asyncio.sleep(0)
        await work(sources, 100, small_done.set)
        return await large

    assert asyncio.run(parse_both())


def test_the_labels_of_a_histogram_are_parsed_once(monkeypatch):
    parse, calls = exposition.text_string_to_metric_families, []
    monkeypatch.setattr(
        exposition, "text_string_to_metric_families", lambda it: calls.append(it) or parse(it)
    )
    page = parse_exposition(histograms(50).replace("user", "visitor").encode(), rules(MS))
    assert len(page.points) == len(calls) == 50


def test_a_label_that_looks_like_an_edge_is_kept():
    body = (
        b'took_bucket{a="x,le=",le="1",b="{le=\\"2\\""} 3\ntook_bucket{b="{le=\\"2\\"",a="x,le=",le="+Inf"} 4'
    )
    ((series, point),) = parse_exposition(body, rules(MS)).points
    assert dict(series.labels) == {"a": "x,le=", "b": '{le="2"'} and list(point.buckets.values()) == [3, 1]


def test_a_name_with_too_many_series_is_read_no_further_and_costs_no_other(monkeypatch):
    monkeypatch.setattr(exposition, "MAX_SERIES", 100)
    monkeypatch.setattr(exposition, "_SLICE_BYTES", 1000)
    body = "".join(f'asked_total{{user="{user}"}} 1\n' for user in range(5000)) + histograms(1)
    page = parse_exposition(body.encode(), rules(MS, ONE))
    assert [series.name for series, _ in page.points] == ["took"]
    assert set(page.refused.values()) == {TOO_MANY} and len(page.refused) < 200


@pytest.mark.parametrize(
    "odd",
    [b"# UNIT took " + b"{" * 10**6, b"a_total " + b"1" * 10**6 + b"x", b"a b" + b"_up 0 " * 3 * 10**6],
    ids=["a unit", "a number", "many ups"],
)
def test_one_long_line_takes_no_quadratic_time(odd):
    body, began_s = odd + b"\n" + histograms(1).encode(), time.thread_time()
    assert len(parse_exposition(body, rules(MS)).points) == 1 and len(counts_of(body, Likeness(""))) == 2
    assert time.thread_time() - began_s < Limit(20)


def test_a_resource_with_no_metrics_is_no_source():
    assert not by_source(parse_export(b"\x0a\x00" * 1000, False, frozenset()))


def test_a_large_page_is_parsed_beside_the_agents_loop(rig, serve):
    """While it is parsed, the small target is scraped again and again."""
    body = histograms(20_000)
    large, small = serve(text(lambda: body)), serve(text(lambda: histograms(1)))
    targets = "--scrape", large.address, "--scrape", small.address
    Agent(rig, "--cluster", "a", "--scrape-every", "100ms", *targets)
    table = '[metrics]\nms = { better = "lower", series = "took" }\n'
    rig.create(arms="", metrics=(), clusters=("a",), table=table)
    until(lambda: len(large.reads["agent"]) > 1)
    first_s, second_s = large.reads["agent"][:2]
    assert sum(first_s < at_s < second_s for at_s in small.reads["agent"]) > 3
