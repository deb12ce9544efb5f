"""LRU against LFU on a real Valkey cluster, behind a Node.js service that knows nothing of the experiment.

There are three copies of the service and its cluster, and all get the same requests, the same rolling deploy
and the same crash. An agent flips the first, and scrapes its pods. The others stay on LRU and on LFU, and
their difference is the truth.
"""

import argparse
import asyncio
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np
from deployment import REGIONS, Deployment, Processes, limit_memory, program, until

BIN = Path(sys.executable).parent
ROUTES_A_SEARCH = 40
ZIPF = 0.9

EXPERIMENT = """
name = "eviction"
clusters = ["cache-01"]
start = "now"
block = "{block_s}s"
washout = "{washout_s}s"
duration = "{duration_s}s"
seed = {seed}
primary = "hit"
hold = "none"
settles_within = "{washout_s}s"

[arms]
control = {{ policy = "allkeys-lru" }}
treatment = {{ policy = "allkeys-lfu" }}

[metrics.hit]
better = "higher"
series = "fare_cache_hits_total"
per = "fare_cache_hits_total + fare_cache_misses_total"
counter = "added"

[metrics.latency_ms]
better = "lower"
series = "http_request_duration_seconds"
scale = 1000
"""


class Size(NamedTuple):
    searches_per_s: int
    routes: int
    """In each region."""
    cache_bytes: int
    """Of each server."""
    fare_lasts_s: int
    """No key outlives this. The hit rate still swings after one such time, so the full run waits for two."""
    warm_up_s: int
    block_s: int
    washout_s: int
    blocks: int
    scrape_every: str


FULL = Size(200, 7_000, 1_500_000, 8, warm_up_s=15, block_s=26, washout_s=16, blocks=24, scrape_every="1s")
SHORT = Size(120, 1_500, 500_000, 2, warm_up_s=4, block_s=6, washout_s=4, blocks=20, scrape_every="200ms")
"""Its caches turn over in about 0.35 s, and `create` wants five such times within `settles_within`."""
FAULTS_LATE_S = 2
"""So that in the short run each reaches past its block's washout."""


def switchback(*arguments: object) -> str:
    """In a session of its own, so that it takes no CPU from the traffic."""
    command = [BIN / "switchback", *map(str, arguments)]
    return subprocess.check_output(command, text=True, start_new_session=True)


def await_agent(cluster: str) -> None:
    """Start it under traffic, or the idle time counts in the turnover that `create` holds the washout to."""

    def has_joined() -> bool:
        done = subprocess.run([BIN / "switchback", "nodes", cluster, "--json"], capture_output=True)
        return done.returncode == 0 and any(each["role"] == "agent" for each in json.loads(done.stdout))

    asyncio.run(until(has_joined, f"The agent of {cluster} did not join"))


def create(file: Path) -> float:
    """Return the start that the server chose."""
    print(switchback("create", file), end="", file=sys.stderr)
    return json.loads(switchback("schedule", "eviction", "--json"))["start_us"] / 1e6


async def send_traffic(
    session: aiohttp.ClientSession, copies: list[Deployment], size: Size, seed: int, ended: asyncio.Event
) -> None:
    """At a fixed rate, whatever the answers do."""
    random, due_s = np.random.default_rng(seed), time.time()
    popularity = np.cumsum(np.arange(1, size.routes + 1) ** -ZIPF)
    async with asyncio.TaskGroup() as tasks:
        while not ended.is_set():
            ranks = popularity.searchsorted(random.random(ROUTES_A_SEARCH) * popularity[-1])
            query = {"region": REGIONS[random.integers(3)], "routes": ",".join(map(str, ranks.tolist()))}
            for index in random.permutation(len(copies)):
                tasks.create_task(copies[index].search(session, query))
            due_s += 1 / size.searches_per_s
            await asyncio.sleep(due_s - time.time())


def means(totals: Counter) -> dict[str, float]:
    hits, misses = totals["fare_cache_hits_total"], totals["fare_cache_misses_total"]
    seconds, requests = (totals[f"http_request_duration_seconds_{part}"] for part in ("sum", "count"))
    return {"hit": hits / (hits + misses), "latency_ms": 1000 * seconds / requests}


async def experiment(processes: Processes, size: Size, seed: int) -> dict[str, dict[str, float]]:
    """Return the means of the copies that never flip."""
    policies = {"flipped": "allkeys-lru", "lru": "allkeys-lru", "lfu": "allkeys-lfu"}
    copies = [Deployment(processes, name, policy, size.fare_lasts_s) for name, policy in policies.items()]
    await asyncio.gather(*(copy.start() for copy in copies))
    limit_memory(copies, size.cache_bytes)
    flipped, *fixed = copies
    duration_s, file, ended = size.blocks * size.block_s, processes.folder / "eviction.toml", asyncio.Event()
    file.write_text(EXPERIMENT.format(duration_s=duration_s, seed=seed, **size._asdict()))

    async def at(after_s: float, news: str) -> None:
        await asyncio.sleep(start_s + after_s - time.time())
        print(news, file=sys.stderr)

    async with aiohttp.ClientSession(raise_for_status=True) as session:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(send_traffic(session, copies, size, seed, ended))
            processes.start(
                *(BIN / "switchback", "agent", "--cluster", "cache-01"),
                *("--valkey-cluster", f"valkey://127.0.0.1:{flipped.servers[1].port}"),
                *("--discover", flipped.targets_file, "--scrape-every", size.scrape_every),
                stderr=processes.enter_context((processes.folder / "agent.log").open("w")),
            )
            await asyncio.to_thread(await_agent, "cache-01")
            await asyncio.sleep(size.warm_up_s)
            start_s = await asyncio.to_thread(create, file)
            await at(0, "The experiment has begun.")
            before = [await copy.totals(session) for copy in fixed]
            await at(0.3 * duration_s + FAULTS_LATE_S, "Deploying the service, one pod at a time.")
            await asyncio.gather(*(copy.deploy(session) for copy in copies))
            await at(0.6 * duration_s + FAULTS_LATE_S, "Killing a primary.")
            for copy in copies:
                copy.crash_a_primary()
            await at(duration_s, "The experiment has ended.")
            ended.set()
        after = [await copy.totals(session) for copy in fixed]
    (processes.folder / "answers.json").write_text(json.dumps(flipped.answers))
    await until(lambda: all(copy.has_failed_over() for copy in copies), "A replica did not take over")
    return {name: means(new - old) for name, new, old in zip(("lru", "lfu"), after, before, strict=True)}


def run(folder: Path, size: Size, seed: int, export: Path | None) -> tuple[dict, str]:
    os.environ.update(SWITCHBACK_CONFIG=str(folder / "install/client.toml"), SWITCHBACK_SPOOL=str(folder))
    with Processes(folder) as processes:
        processes.callback(switchback, "down", folder / "install")
        switchback("up", folder / "install")
        always = asyncio.run(experiment(processes, size, seed))
        deadline_s = time.monotonic() + 120
        while len(blocks := json.loads(switchback("blocks", "eviction", "--json"))) < size.blocks:
            if time.monotonic() > deadline_s:
                sys.exit((folder / "agent.log").read_text() + switchback("blocks", "eviction"))
            time.sleep(1)
        results = json.loads(switchback("results", "eviction", "--json"))
        estimates = {
            row["metric"]: {k: row[k] for k in ("effect", "low", "high")}
            | {"truth": always["lfu"][row["metric"]] - always["lru"][row["metric"]]}
            for row in results["metrics"]
            if row["statistic"] == "mean"
        }
        report = {
            "always": always,
            "estimates": estimates,
            "agrees": all(
                each["low"] is not None and each["low"] <= each["truth"] <= each["high"]
                for each in estimates.values()
            ),
            "verdict": results["verdict"],
            "reasons": results["reasons"],
            "counts": {k: sum(block["counts"][k] for block in blocks) for k in blocks[0]["counts"]},
            "cache_unconfirmed": sum(block["excluded"].get("cache_unconfirmed", 0) for block in blocks),
            "missing": [gap for block in blocks for gap in block["missing"]],
            "audit_ok": json.loads(switchback("audit", "eviction", "--json"))["ok"],
        }
        if export:
            switchback("export", "eviction", export)
            shutil.copy(folder / "answers.json", export)
        return report, switchback("results", "eviction")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--short", action="store_true", help="140 seconds with tiny caches, not 11 minutes")
    parser.add_argument("--seed", type=int, default=8271)
    parser.add_argument("--export", type=Path, help="a folder for the rows, and the flipped copy's answers")
    parser.add_argument("--json", action="store_true", help="print only JSON")
    options = parser.parse_args()
    subprocess.run([program("valkey-server", "redis-server"), "--version"], stdout=sys.stderr, check=True)
    with tempfile.TemporaryDirectory(prefix="valkey-") as folder:
        report, results = run(Path(folder), SHORT if options.short else FULL, options.seed, options.export)
    if options.json:
        return print(json.dumps(report, indent=2))
    print(results)
    for metric, scale, unit in ("hit", 100, "points"), ("latency_ms", 1, "ms"):
        lru, lfu = (scale * report["always"][policy][metric] for policy in ("lru", "lfu"))
        effect, low, high = (scale * (report["estimates"][metric][k] or 0) for k in ("effect", "low", "high"))
        print(f"{metric}: always LRU {lru:.2f}, always LFU {lfu:.2f}. The truth is {lfu - lru:+.2f} {unit}.")
        print(f"    Switchback found {effect:+.2f}, from {low:+.2f} to {high:+.2f}.")
    print("They agree." if report["agrees"] else "They do NOT agree.")
    if options.short:
        print("Tiny caches differ from copy to copy by about half a point, which no interval covers.")
    sys.exit(0 if report["agrees"] else 1)


if __name__ == "__main__":
    main()
