"""A seeded truth goes through the real clients. Each block's figures are right, or their doubt is named."""

import random
import sys
from collections import Counter
from types import SimpleNamespace

import prometheus_client
import pytest
from google.protobuf.json_format import MessageToDict
from opentelemetry.exporter.otlp.proto.common.metrics_encoder import encode_metrics
from opentelemetry.sdk import metrics
from opentelemetry.sdk.metrics.export import AggregationTemporality, InMemoryMetricReader

from tests.agent.series.meters import ERROR, MS, PYTHON, Bench, Line, T, attributes, level, us

BLOCKS = 12
(FAILED,) = attributes(code="500")


@pytest.fixture
def clock(monkeypatch):
    """That of both clients."""
    clock = SimpleNamespace(now_s=0)
    monkeypatch.setattr(prometheus_client.metrics, "time", SimpleNamespace(time=lambda: T + clock.now_s))
    for name, module in list(sys.modules.items()):
        if name.startswith("opentelemetry.sdk.metrics") and hasattr(module, "time_ns"):
            monkeypatch.setattr(module, "time_ns", lambda: us(clock.now_s) * 1000)
    return clock


class Scraped:
    def __init__(self, bench, started_s, how):
        self._bench, self._started_s, self._is_dated = bench, started_s, how == "dated"
        self._registry = prometheus_client.CollectorRegistry()
        self._asked = prometheus_client.Counter("asked", "", ["code", "tenant"], registry=self._registry)
        self._took = prometheus_client.Histogram("took", "", ["code"], registry=self._registry)

    def add(self, count, **labels):
        self._asked.labels(**labels).inc(count)
        self._took.labels(labels["code"])
        if count:
            self._took.labels(labels["code"]).observe(count)

    def read(self, at_s, fault):
        lines = prometheus_client.generate_latest(self._registry).decode().splitlines()
        lines = [line for line in lines if not (fault == "absent" and 'code="500"' in line)]
        if fault != "lost":
            text = "\n".join(line for line in lines if self._is_dated or "_created" not in line)
            self._bench.scrape(at_s, text, self._started_s)


class Exported:
    def __init__(self, bench, started_s, how):
        self._bench, bench.line = bench, Line()
        kinds = metrics.Counter, metrics.Histogram
        self._reader = InMemoryMetricReader(dict.fromkeys(kinds, AggregationTemporality[how.upper()]))
        provider = metrics.MeterProvider([self._reader], shutdown_on_exit=False)
        self._asked = provider.get_meter("shop").create_counter("asked")
        self._took = provider.get_meter("shop").create_histogram("took")

    def add(self, count, **labels):
        self._asked.add(count, labels)
        if count:
            self._took.record(count, {"code": labels["code"]})

    def read(self, at_s, fault):
        (resource,) = encode_metrics(self._reader.get_metrics_data()).resource_metrics
        sent = [
            MessageToDict(each, use_integers_for_enums=True) for each in resource.scope_metrics[0].metrics
        ]
        for data in (each.get("sum") or each["histogram"] for each in sent if fault == "absent"):
            data["dataPoints"] = [each for each in data["dataPoints"] if FAILED not in each["attributes"]]
        if fault != "lost":
            self._bench.export(*sent, level("cpu", at_s, 1), **PYTHON, **{"service.instance.id": "a"})


def run(clock, how, seed, faults):
    """Return the bench, and each metric's true count and sum by block. Nothing is served across an edge.

    Requests come in batches, and the histogram has each batch, at a second for each request.
    """
    chance, bench = random.Random(seed), Bench(ERROR, MS, uncounted_from_s=-10)
    client = Scraped if how in ("dated", "undated") else Exported
    process, asked, failed, batches = client(bench, 0.5, how), Counter(), Counter(), Counter()
    fault_at = dict(zip(chance.sample(range(115, 100 * BLOCKS - 20, 10), len(faults)), faults, strict=True))
    for at_s in range(5, 100 * BLOCKS, 10):
        block, fault = at_s // 100, fault_at.get(at_s)
        for clock.now_s in at_s - 4, at_s - 2:
            if fault == "restart" and clock.now_s == at_s - 2:
                process = client(bench, at_s - 2.5, how)
            process.add(0, code="200", tenant="0")
            tenants = range(2100) if fault == "overflow" else chance.sample(range(8), 3)
            for tenant in tenants if at_s % 100 > 5 else ():
                count, has_failed = chance.randrange(1, 30), chance.random() < 0.1
                process.add(count, code="500" if has_failed else "200", tenant=str(tenant))
                asked[block] += count
                batches[block] += 1
                failed[block] += count * has_failed
        clock.now_s = at_s
        process.read(at_s, fault)
        if fault == "overflow":  # Its series are slow to read, so the process does not keep them for long.
            fault_at[at_s + 20] = "restart"
    for clock.now_s in range(100 * BLOCKS + 5, 100 * BLOCKS + 50, 10):  # Until the last block can be sealed.
        process.add(0, code="200", tenant="0")
        process.read(clock.now_s, None)
    assert bench.settle().watermark_us >= us(100 * BLOCKS)
    return bench, {
        "error": [(asked[block], failed[block]) for block in range(BLOCKS)],
        "ms": [(batches[block], 1000 * asked[block]) for block in range(BLOCKS)],
    }


any_client = pytest.mark.parametrize("how", ["dated", "undated", "cumulative", "delta"])


@any_client
@pytest.mark.parametrize("seed", range(3))
def test_a_healthy_process_is_counted_exactly_and_has_nothing_named(clock, seed, how):
    bench, truth = run(clock, how, seed, [])
    for metric, blocks in truth.items():
        assert figures(bench, metric) == blocks and not bench.named(metric)


def figures(bench, metric):
    counted = (bench.included(metric, block) for block in range(BLOCKS))
    return [(count, round(total, 3)) for count, total in counted]


def check_right_or_named(bench, truth, may_exclude=False):
    """Return the blocks in which any metric is named. A seal counts what it excludes, with its values."""
    all_named = set()
    for metric, blocks in truth.items():
        named = {
            block
            for block in range(BLOCKS)
            for from_s, to_s in bench.named(metric)
            if from_s < 100 * (block + 1) and to_s > 100 * block
        }
        for block, (found, true) in enumerate(zip(figures(bench, metric), blocks, strict=True)):
            assert found[0] <= true[0] and found[1] <= true[1]
            excluded = bench.excluded[metric][block] * may_exclude
            stored = found[0] + len(excluded), round(found[1] + sum(excluded), 3)
            assert true in (found, stored) or block in named
        all_named |= named
    return all_named


@any_client
@pytest.mark.parametrize("seed", range(8))
def test_each_block_is_right_or_named(clock, seed, how):
    bench, truth = run(clock, how, seed, ["restart", "restart", "lost", "lost", "overflow"])
    assert 0 < len(check_right_or_named(bench, truth)) < 9


@pytest.mark.parametrize("how", ["dated", "undated", "cumulative"])
@pytest.mark.parametrize("seed", range(8))
def test_each_block_is_right_or_named_though_series_are_absent_from_some_readings(clock, seed, how):
    """One that misses a block's first reading is excluded as `mixed`. Deltas are in `test_contract.py`."""
    bench, truth = run(clock, how, seed, ["restart", "lost", *["absent"] * 4])
    assert 0 < len(check_right_or_named(bench, truth, may_exclude=True)) < 9
