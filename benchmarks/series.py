"""What one agent costs to read many sources, with a real server. Every count is checked against the seals.

python -m benchmarks.series [--only TEXT] [--seconds 30]
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import psutil
from aiohttp import web
from google.protobuf import json_format
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceRequest

from switchback.deploy.ports import free_ports
from verification.harness.creating import create_file_soon

SWITCHBACK = Path(sys.executable).with_name("switchback")
BOUNDS = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5]
LINES = len(BOUNDS) + 3
EVERY_S = 10
METRICS = """
[metrics]
ms = { better = "lower", series = "took", scale = 1000, quantiles = [0.99] }
error = { better = "lower", series = 'took_count{code=~"5.."}', per = "took_count" }
"""


class Case(NamedTuple):
    way: str
    sources: int
    series: int
    """Lines of the text format. A histogram has ten."""
    wanted: int
    requests: int
    """For each source and reading, spread over the wanted histograms."""

    @property
    def each(self) -> int:
        """A reading adds this many to each bucket."""
        return max(self.requests * LINES // self.wanted // (len(BOUNDS) + 1), 1)


CASES = [
    Case("scrape", 1, 50, 50, 1000),
    Case("scrape", 100, 5000, 100, 8000),
    Case("scrape", 100, 5000, 5000, 8000),
    Case("timestamps", 100, 5000, 5000, 8000),
    Case("protobuf", 1, 50, 50, 1000),
    Case("protobuf", 100, 5000, 5000, 8000),
    Case("json", 100, 5000, 100, 8000),
    Case("json", 100, 5000, 5000, 8000),
]


def histograms(case: Case) -> Iterator[tuple[str, dict[str, str]]]:
    for index in range(case.series // LINES):
        name = "took" if index < case.wanted // LINES else f"other_{index % 40}"
        yield (
            name,
            {"route": f"/api/v1/route/{index}", "method": "GET", "code": "200" if index % 9 else "503"},
        )


@lru_cache(4)
def exposition(case: Case, step: int) -> bytes:
    count, lines = step * case.each, list[str]()
    end = f" {int(time.time() * 1000)}" if case.way == "timestamps" else ""
    for name, labels in histograms(case):
        text = ",".join(f'{key}="{value}"' for key, value in labels.items())
        for index, bound in enumerate([*BOUNDS, "+Inf"], 1):
            lines.append(f'{name}_bucket{{{text},le="{bound}"}} {index * count}{end}')
        lines += f"{name}_sum{{{text}}} {count * 1.5}{end}", f"{name}_count{{{text}}} {count * 8}{end}"
    return "\n".join([*lines, ""]).encode()


def export(case: Case, step: int, started_s: float) -> bytes:
    request, count, by_name = ExportMetricsServiceRequest(), step * case.each, {}
    resource = request.resource_metrics.add()
    resource.resource.attributes.add(key="service.instance.id").value.string_value = "@@@@"
    scope, now_ns = resource.scope_metrics.add(), time.time_ns()
    for name, labels in histograms(case):
        if name not in by_name:
            by_name[name] = scope.metrics.add(name=name, histogram={"aggregation_temporality": 2})
        point = by_name[name].histogram.data_points.add(
            start_time_unix_nano=int(started_s * 1e9), time_unix_nano=now_ns, count=8 * count, sum=1.5 * count
        )
        point.bucket_counts[:], point.explicit_bounds[:] = [count] * 8, BOUNDS
        for key, value in labels.items():
            point.attributes.add(key=key).value.string_value = value
    if case.way == "json":
        return json_format.MessageToJson(request, indent=None, use_integers_for_enums=True).encode()
    return request.SerializeToString()


def from_source(case: Case, body: bytes, source: int, started_s: float) -> bytes:
    """With its own id and start. Sources that share a start pass for forks, and give only a baseline."""
    shared, own = (
        b"%d" % start_ns if case.way == "json" else start_ns.to_bytes(8, "little")
        for start_ns in (int(started_s * 1e9), int(started_s * 1e9) + 1000 * source)
    )
    return body.replace(b"@@@@", b"%04d" % source).replace(shared, own)


async def switchback(*arguments: object) -> bytes:
    return await asyncio.to_thread(subprocess.check_output, [str(SWITCHBACK), *map(str, arguments)])


def cpu_s(*processes: psutil.Process) -> float:
    return sum(sum(each.cpu_times()[:2]) for each in processes)


async def measure(case: Case, name: str, folder: Path, seconds: int) -> str:
    port, steps, step = free_ports(()), seconds // EVERY_S + 1, 0
    scraped = case.way in ("scrape", "timestamps")

    read = set[str]()

    async def metrics(request: web.Request) -> web.Response:
        read.add(request.path)
        # Pages with one start and the same values pass for one process under many names.
        start = f"process_start_time_seconds {started_s - int(request.match_info['source'])}\n"
        return web.Response(body=start.encode() + exposition(case, step), content_type="text/plain")

    async def push(session: aiohttp.ClientSession, body: bytes, source: int) -> None:
        await asyncio.sleep(source * (EVERY_S - 1) / case.sources)
        headers = {"Content-Type": "application/json" if case.way == "json" else "application/x-protobuf"}
        data = from_source(case, body, source, started_s)
        async with session.post(f"http://127.0.0.1:{port}/v1/metrics", data=data, headers=headers):
            pass

    def experiment(start: str) -> str:
        return (
            f'name = "{name}"\nclusters = ["{name}"]\nstart = {start}\nblock = "{EVERY_S}s"\n'
            f'washout = "0"\nduration = "1h"\nseed = 1\nprimary = "ms"\nhold = "none"{METRICS}'
        )

    start_s = create_file_soon(experiment, 3)
    app, started_s = web.Application(), time.time()
    app.router.add_get("/{source}", metrics)
    await (runner := web.AppRunner(app, access_log=None)).setup()
    if scraped:
        await web.TCPSite(runner, "127.0.0.1", port).start()
    options = [f"--scrape=http://127.0.0.1:{port}/{n}" for n in range(case.sources)]
    command = [str(SWITCHBACK), "agent", "--cluster", name, *(options if scraped else [f"--otlp={port}"])]
    agent = psutil.Popen(command, stderr=subprocess.DEVNULL)
    servers = [
        psutil.Process(pid) for pid in json.loads(await switchback("status", "--json"))["servers"][0]["pids"]
    ]
    try:
        await asyncio.sleep(start_s + 2 - time.time())
        while scraped and len(read) < case.sources:  # These pages count only from their first reading.
            await asyncio.sleep(1)
        await asyncio.sleep(EVERY_S * scraped)
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            for step in range(1, steps + 1):
                if step == 2:
                    before = time.time(), cpu_s(agent), cpu_s(*servers)
                body = b"" if scraped else export(case, step, started_s)
                pushes = [push(session, body, source) for source in range(0 if scraped else case.sources)]
                await asyncio.gather(asyncio.sleep(EVERY_S), *pushes)
        took_s, agent_s, server_s = (
            now - then for now, then in zip((time.time(), cpu_s(agent), cpu_s(*servers)), before, strict=True)
        )
        memory_mb = agent.memory_info().rss / 1e6
    finally:
        agent.terminate()
        await asyncio.to_thread(agent.wait)
        await runner.cleanup()
    ended_us, blocks = time.time() * 1e6, list[dict[str, Any]]()
    while not (blocks and blocks[-1]["end_us"] > ended_us):
        await asyncio.sleep(1)
        blocks = json.loads(await switchback("blocks", name, "--json"))
    await switchback("halt", name)
    counted = sum(sum(block["counts"].values()) for block in blocks)
    served = case.sources * steps * case.each * 8 * case.wanted // LINES
    readings = case.sources * (steps - 1)
    return (
        f"{case.way:<11}{case.sources:>4} x {case.series:<5} {case.wanted:>5} wanted: "
        f"agent {agent_s / took_s:6.1%} of a core, {1000 * agent_s / readings:6.1f} ms a reading, "
        f"{memory_mb:4.0f} MB; server {server_s / took_s:5.1%}; counted {counted:,} of {served:,}"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--only", default="", help="the cases that have this text, such as 'json' or 'scrape 1 x'"
    )
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="series-") as name:
        folder = Path(name)
        os.environ.update(SWITCHBACK_CONFIG=str(folder / "install/client.toml"), SWITCHBACK_SPOOL=name)
        await switchback("up", folder / "install")
        try:
            for number, case in enumerate(CASES):
                if options.only in f"{case.way} {case.sources} x":
                    print(await measure(case, f"case-{number}", folder, options.seconds), flush=True)
        finally:
            await switchback("down", folder / "install")


if __name__ == "__main__":
    asyncio.run(main())
