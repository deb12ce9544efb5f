"""Real services, agents and a server. What is sealed is compared with the services' own diaries."""

import gzip
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pyarrow.parquet
import pytest

from switchback.agent.series.machine import here
from switchback.spans import union
from tests.agent.rig import Agent, Cache, call, free_port
from tests.agent.series.meters import request
from tests.waiting import until

METRICS = """
[metrics]
ms = { better = "lower", series = "request_seconds", scale = 1000, quantiles = [0.9] }
error = { better = "lower", series = 'request_seconds_count{code=~"5.."}', per = "request_seconds_count" }
"""
SLACK_S = 0.25
"""Between a line of a diary and the count that follows it, on a loaded machine."""


class Service:
    def __init__(self, rig, *otlp, tells_created=True, starts=True):
        self._variables = os.environ | {"PROMETHEUS_DISABLE_CREATED_SERIES": str(not tells_created)}
        self._rig, self._otlp, self.port = rig, otlp, free_port()
        self.diary, self.address = rig.folder / f"diary-{self.port}", f"127.0.0.1:{self.port}"
        if starts:
            self.start()

    def start(self):
        script = Path(__file__).with_name("counting_service.py")
        command = sys.executable, script, self.port, self.diary, *self._otlp
        self.process = self._rig.start(*command, env=self._variables)
        self.serve()

    def lines(self):
        text = self.diary.read_text() if self.diary.exists() else ""
        return [tuple(map(float, line.split())) for line in text.split("\n")[:-1]]

    def serve(self, requests=250):
        wanted = len(self.lines()) + requests
        until(lambda: len(self.lines()) >= wanted)

    def restart(self):
        self.process.kill()
        self.process.wait()
        self.start()

    def finish(self):
        self.process.terminate()


def create(rig, arms="", washout="0", labels=""):
    """The services' values are random, so now and then a verdict would halt it."""
    table, more = METRICS + labels, "auto_halt = false"
    rig.create(block="3s", arms=arms, metrics=(), clusters=("a",), washout=washout, table=table, more=more)
    until(lambda: rig.json("blocks", "e"))


def listing(rig, *services):
    (new := rig.folder / "new.json").write_text(json.dumps([{"targets": [s.address for s in services]}]))
    return new.rename(rig.folder / "targets.json")


def scraper(rig, *options):
    return Agent(rig, "--cluster", "a", "--scrape-every", "300ms", *options)


def compare(rig, services):
    """Return the blocks, and how many requests were served, and how many of those were not counted."""
    for service in services:
        service.finish()
    blocks = rig.sealed_past("e", "a", time.time() + 2)
    counted = sum(sum(block["counts"].values()) for block in blocks)
    served = in_doubt = 0
    for service in services:
        gaps = (gap for block in blocks for gap in block["missing"] if str(service.port) in gap["node"])
        spans = union((gap["from_us"] / 1e6 - SLACK_S, gap["to_us"] / 1e6) for gap in gaps)
        served += len(lines := service.lines())
        in_doubt += sum(any(start <= time_s < end for start, end in spans) for time_s, *_ in lines)
    assert served - in_doubt <= counted <= served
    assert rig.json("audit", "e")["ok"]
    return blocks, served, served - counted


def exported(rig):
    rig.cli("export", "e", rig.folder / "export")
    return pyarrow.parquet.read_table(rig.folder / "export/raw/e@a.parquet").flatten().to_pydict()


def test_two_agents_count_each_request_once_with_its_exact_sums(rig):
    agents = [scraper(rig, "--discover", listing(rig), "--name", name) for name in "xy"]
    create(rig, washout="1s", labels="[labels]\ncode = [503]")
    services = []
    for _ in range(2):  # One that had served for long before it was listed would rightly be named.
        services.append(Service(rig))
        listing(rig, *services)
    services[0].serve(1500)
    blocks, _, lost = compare(rig, services)
    assert lost == 0 and not any(block["missing"] for block in blocks)
    assert sum(agent.said().count("Another agent owns it") for agent in agents) == 2
    rows, lines = exported(rig), [line for service in services for line in service.lines()]
    assert sum(rows["metrics.ms"]) == pytest.approx(1000 * sum(line[1] for line in lines), rel=1e-9)
    assert sum(rows["metrics.error"]) == sum(line[2] for line in lines)
    assert [json.loads(each or "{}").get("code") == "503" for each in rows["labels"]] == rows["metrics.error"]
    busy = [block for block in blocks if block["counts"]["included"]]
    assert len(busy) > 1 and all(block["excluded"].keys() <= {"mixed"} for block in blocks)
    assert all(block["excluded"]["mixed"] for block in busy[1:])


@pytest.mark.parametrize("listed_late", [False, True])
def test_scraped_totals_hold_through_kills_and_resets(rig, listed_late):
    """A sealed block cannot name a target that is listed later, so its past needs `_created`."""
    agent = scraper(rig, "--discover", listing(rig))
    create(rig)
    services = one, two = [Service(rig, tells_created=listed_late, starts=listed_late) for _ in range(2)]
    listing(rig, *services)
    for service in () if listed_late else services:
        service.start()
    for fault in (
        one.restart,
        lambda: two.process.send_signal(signal.SIGUSR1),
        lambda: (agent.kill(), agent.start()),
        lambda: (agent.process.terminate(), agent.process.wait(), agent.start()),
        lambda: (two.process.kill(), listing(rig, one)),
    ):
        one.serve(600)
        fault()
    one.serve(600)
    blocks, served, lost = compare(rig, services)
    assert 0 < lost < served * 0.75
    assert {gap["reason"] for block in blocks for gap in block["missing"]} == {"unread", "lost", "uncertain"}
    assert not blocks[-1]["missing"]


def test_a_target_that_stops_answering_is_named_and_then_counted(rig):
    agent = scraper(rig, "--discover", listing(rig), "--monitor", "0")
    create(rig)
    listing(rig, service := Service(rig))
    service.serve()
    service.process.send_signal(signal.SIGSTOP)
    named = rig.sealed_past("e", "a", time.time() + 3)[-1]["missing"]
    assert [(gap["node"], gap["reason"]) for gap in named] == [
        (here(f"http://{service.address}/metrics"), "unread")
    ]
    health = call(re.search(r"Serving (\S+)", agent.said())[1] + "/health")[1]
    assert "did not answer" in health["sources"][named[0]["node"]]
    service.process.send_signal(signal.SIGCONT)
    service.serve()
    assert compare(rig, [service])[2] == 0


def test_otlp_totals_hold_through_kills(rig):
    port = free_port()
    agent, url = Agent(rig, "--cluster", "a", "--otlp", port), f"http://127.0.0.1:{port}/v1/metrics"
    create(rig)
    kinds = [(each, kind) for each in ("CUMULATIVE", "DELTA") for kind in ("Explicit", "Exponential")]
    services = [Service(rig, url, *kind) for kind in kinds]
    for fault in services[0].restart, services[3].restart, lambda: (agent.kill(), agent.start()):
        services[1].serve(600)
        fault()
    services[1].serve(1200)
    _, served, lost = compare(rig, services)
    assert 0 < lost < served * 0.75


def test_an_interval_that_touches_a_caches_doubt_is_excluded(rig):
    cache = Cache(rig)
    scraper(rig, "--discover", listing(rig), "--valkey", cache.url)
    create(rig, arms='control.policy = "allkeys-lru"\ntreatment.policy = "allkeys-lfu"')
    listing(rig, service := Service(rig))
    for _ in range(8):
        service.serve(130)
        cache.client.config_set("hz", 10)
    blocks, _, lost = compare(rig, [service])
    assert lost == 0
    rows = exported(rig)
    ends_us = sorted({int(time.timestamp() * 1e6) for time in rows["time"]})
    before_us = dict(zip(ends_us[1:], ends_us, strict=False))
    included_us = {
        int(time.timestamp() * 1e6)
        for time, tally in zip(rows["time"], rows["tally"], strict=True)
        if tally == "included"
    }
    stories = (rig.json("blocks", "e", "--cluster", "a", "--block", block["block"]) for block in blocks)
    doubts_us = [doubt["from_us"] for story in stories for doubt in story["detail"]["doubts"]]
    assert included_us and len(doubts_us) > 4
    assert not any(before_us.get(end, end) < at < end for end in included_us for at in doubts_us)


def test_the_otlp_port_answers_in_kind_and_counts_a_retry_once(rig):
    port = free_port()
    Agent(rig, "--cluster", "a", "--otlp", port)
    create(rig)
    url, now_ns = f"http://127.0.0.1:{port}/v1/metrics", time.time_ns()

    def send(end_ns=now_ns, **headers):
        point = {
            "startTimeUnixNano": str(now_ns - 10**6),
            "timeUnixNano": str(end_ns),
            "count": "7",
            "sum": 1,
        }
        metric = {
            "name": "request.seconds",
            "histogram": {"aggregationTemporality": 1, "dataPoints": [point]},
        }
        body = json.dumps(request(metric, **{"service.instance.id": "a"})).encode()
        body = gzip.compress(body) if headers else body
        return call(
            url, body, **{"Content-Type": "application/json", "User-Agent": "OTel-OTLP-Exporter"}, **headers
        )

    assert send() == send(**{"Content-Encoding": "gzip"}) == (200, {})
    status, answer = send(now_ns * 2)
    assert status == 400 and "ahead of the agent's clock" in answer["message"]
    for body, status in (b"[", 400), (b" " * (21 << 20), 413):
        headers = {"Content-Type": "application/json", "Content-Encoding": "gzip"}
        assert call(url, gzip.compress(body), **headers)[0] == status
    rig.processes[0].terminate()
    blocks = rig.sealed_past("e", "a", time.time() + 3)
    assert sum(sum(block["counts"].values()) for block in blocks) == 7
    named = sorted((gap["reason"], gap["node"].endswith("OTLP port")) for gap in blocks[-1]["missing"])
    assert named == [("uncertain", False), ("uncertain", True)], "nobody reads it, or takes any other deltas"


def test_a_discovery_that_fails_keeps_its_targets_and_is_named(rig):
    port, _ = free_port(), listing(rig)
    lister = rig.start(
        sys.executable, "-m", "http.server", "-b", "127.0.0.1", port, stderr=subprocess.DEVNULL
    )
    scraper(rig, "--discover", f"http://127.0.0.1:{port}/targets.json")
    create(rig)
    listing(rig, service := Service(rig))
    service.serve(500)
    lister.kill()
    service.serve()
    blocks, _, lost = compare(rig, [service])
    assert lost == 0 and ["targets.json" in gap["node"] for gap in blocks[-1]["missing"]] == [True]


def test_a_standby_takes_over_and_counts_nothing_twice(rig):
    first = scraper(rig, "--discover", listing(rig), "--name", "first")
    create(rig)
    listing(rig, service := Service(rig))
    until(lambda: "source" in {node["role"] for node in rig.json("nodes", "a")})
    second = scraper(rig, "--scrape", service.address, "--name", "second")
    until(lambda: "Another agent owns it" in second.said())
    service.serve()
    first.process.terminate()
    service.serve(1000)
    blocks, served, lost = compare(rig, [service])
    assert lost < served / 2 and not blocks[-1]["missing"]
