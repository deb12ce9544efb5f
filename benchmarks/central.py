"""What one agent costs to follow a real Prometheus. Every block's counts and sums are checked.

python -m benchmarks.central [--shape histograms] [--clusters 40] [--series 100000] [--seconds 120]
"""

import argparse
import asyncio
import json
import math
import os
import random
import subprocess
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime
from itertools import accumulate
from pathlib import Path

import numpy as np
import psutil
from aiohttp import web

from benchmarks.series import BOUNDS, LINES, METRICS, SWITCHBACK, cpu_s, switchback
from switchback.deploy.ports import free_ports

POD_SERIES = 100
COUNTERS = """
[metrics]
error = { better = "lower", series = 'asked_total{code=~"5.."}', per = "asked_total", counter = "added" }
"""
Truth = Counter[tuple[str, int, str]]
"""By cluster, block and what is counted."""


class Pod:
    """Its pages have their own times, so it knows which block each increase belongs to."""

    def __init__(self, cluster: str, options: argparse.Namespace, truth: Truth) -> None:
        self.cluster, self.start_ms, self.read_ms = cluster, 0, 0
        self._options, self._truth, self._random = options, truth, np.random.default_rng()
        shape = (POD_SERIES // LINES, len(BOUNDS) + 1) if options.shape == "histograms" else (POD_SERIES, 1)
        self._rates = self._random.lognormal(0, 1.5, shape)
        self._rates *= options.rate * options.scrape * POD_SERIES / options.series / self._rates.sum()
        self._counts = np.zeros(shape, int)

    def page(self) -> str:
        now_ms, block_ms = time.time_ns() // 1_000_000, 1000 * self._options.seconds // 2
        first, last = ((at_ms - self.start_ms) // block_ms for at_ms in (self.read_ms, now_ms))
        grown, self.read_ms = self._random.poisson(self._rates), now_ms
        seconds = np.array([*BOUNDS, 1.0])[: grown.shape[1]]
        self._counts += grown
        if first == last:
            totals = {"count": grown.sum(), "error": grown[::9].sum(), "ms": 1000 * (grown @ seconds).sum()}
            self._truth.update({(self.cluster, last, name): round(each) for name, each in totals.items()})
        lines = []
        for index, counts in enumerate(self._counts.tolist()):
            labels = f'route="/api/v1/route/{index}",method="GET",code="{200 if index % 9 else 503}"'
            if len(counts) == 1:
                lines.append(f"asked_total{{{labels}}} {counts[0]}")
                continue
            for bound, count in zip([*BOUNDS, "+Inf"], accumulate(counts), strict=True):
                lines.append(f'took_bucket{{{labels},le="{bound}"}} {count}')
            lines += f"took_sum{{{labels}}} {seconds @ counts}", f"took_count{{{labels}}} {sum(counts)}"
        return "".join(f"{line} {now_ms}\n" for line in lines)


async def serve(pods: list[Pod], folder: Path, scrape_s: int) -> None:
    async def metrics(request: web.Request) -> web.Response:
        return web.Response(text=pods[int(request.match_info["pod"])].page())

    port, app = free_ports(()), web.Application()
    app.router.add_get("/{pod}", metrics)
    await (runner := web.AppRunner(app, access_log=None)).setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    targets = [
        {
            "targets": [f"127.0.0.1:{port}"],
            "labels": {"cluster": pod.cluster, "instance": f"pod-{index}", "__metrics_path__": f"/{index}"},
        }
        for index, pod in enumerate(pods)
    ]
    job = {"job_name": "app", "scrape_interval": f"{scrape_s}s", "static_configs": targets}
    (folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))


async def create(clusters: list[str], folder: Path, options: argparse.Namespace) -> int:
    start_s = int(time.time() + 8 + options.within)
    (file := folder / "e.toml").write_text(
        f'name = "e"\nclusters = {json.dumps(clusters)}\nblock = "{options.seconds // 2}s"\nwashout = "0"\n'
        f'start = {datetime.fromtimestamp(start_s, UTC).isoformat()}\nduration = "1h"\nseed = 1\n'
        f'primary = "error"\nhold = "none"{METRICS if options.shape == "histograms" else COUNTERS}'
    )
    await switchback("create", file)
    return start_s


async def check(truth: Truth, clusters: int) -> int:
    """Return how many requests the first two blocks hold."""
    async with asyncio.timeout(600):
        while True:
            blocks = [
                each for each in json.loads(await switchback("blocks", "e", "--json")) if each["block"] < 2
            ]
            if len(blocks) == 2 * clusters:
                break
            await asyncio.sleep(3)
    for block in blocks:
        place = block["cluster"], block["block"]
        assert not block["missing"], block
        for name in block["metrics"].keys() & {"ms", "error"}:
            sealed = block["metrics"][name]
            assert sealed["confirmed_count"] == truth[*place, "count"] > 0, (block, truth[*place, "count"])
            assert math.isclose(sealed["confirmed_sum"], truth[*place, name]), (block, truth[*place, name])
    return sum(block["metrics"]["error"]["confirmed_count"] for block in blocks)


async def measure(folder: Path, options: argparse.Namespace) -> str:
    clusters, truth = [f"c{number}" for number in range(options.clusters)], Truth()
    sizes = [1 / (rank + 1) for rank in range(len(clusters))]
    homes = clusters + random.choices(clusters, sizes, k=options.series // POD_SERIES - len(clusters))
    await serve(pods := [Pod(cluster, options, truth) for cluster in homes], folder, options.scrape)
    address = f"127.0.0.1:{free_ports(())}"
    storing = [options.prometheus, "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    store = psutil.Popen([*storing, f"--web.listen-address={address}"], cwd=folder, stderr=subprocess.DEVNULL)
    reading = f"--prometheus=http://{address}", f"--samples-within={options.within}s"
    agent = psutil.Popen([SWITCHBACK, "agent", *reading])
    try:
        while not all(pod.read_ms for pod in pods):
            assert store.poll() is None, "Prometheus has stopped"
            await asyncio.sleep(1)
        start_s = await create(clusters, folder, options)
        for pod in pods:
            pod.start_ms = 1000 * start_s
        await asyncio.sleep(start_s - time.time())
        before_s = cpu_s(agent), cpu_s(store)
        await asyncio.sleep(options.seconds)
        agent_s, store_s = cpu_s(agent) - before_s[0], cpu_s(store) - before_s[1]
        memory_mb, requests = agent.memory_info().rss / 1e6, await check(truth, len(clusters))
    finally:
        for each in agent, store:
            each.terminate()
            await asyncio.to_thread(each.wait)
    return (
        f"{options.series:,} series of {options.shape} in {len(clusters)} clusters: agent "
        f"{agent_s / options.seconds:.1%} of a core and {memory_mb:.0f} MB, Prometheus "
        f"{store_s / options.seconds:.1%} with its scraping. Every total of {requests:,} requests is right."
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=("histograms", "counters"), default="histograms")
    parser.add_argument("--clusters", type=int, default=40)
    parser.add_argument("--series", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=200_000, help="requests a second, in all")
    parser.add_argument("--scrape", type=int, default=15, help="seconds between scrapes")
    parser.add_argument("--within", type=int, default=120, help="the agent's --samples-within, in seconds")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--prometheus", default=SWITCHBACK.with_name("prometheus"), help="the program")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="central-") as name:
        folder = Path(name)
        os.environ.update(SWITCHBACK_CONFIG=str(folder / "install/client.toml"), SWITCHBACK_SPOOL=name)
        await switchback("up", folder / "install")
        try:
            print(await measure(folder, options))
        finally:
            await switchback("down", folder / "install")


if __name__ == "__main__":
    asyncio.run(main())
