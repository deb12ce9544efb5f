"""LRU against three other policies on real Valkey servers, with a Switchback server killed on the way.

An agent flips each of three caches. For each policy, three more get the same requests and stay on it. Their
mean hit rates are the truth, since one tiny cache differs from the next by about a third of a point.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from statistics import fmean

import numpy as np
import redis
from deployment import Processes, program, until
from run import BIN, ZIPF, await_agent
from run import switchback as command

import switchback
from switchback.deploy.ports import free_ports

POLICIES = {"control": "allkeys-lru", "lfu": "allkeys-lfu", "random": "allkeys-random", "ttl": "volatile-ttl"}
CLUSTERS = ["cache-01", "cache-02", "cache-03"]
COPIES = {name: [f"{name}-{number}" for number in range(3)] for name in POLICIES}
SEARCHES_PER_S, ROUTES_A_SEARCH, ROUTES, CACHE_BYTES = 60, 120, 800, 500_000
WARM_UP_S = 4
# A cache swings for a few of its keys' lifetimes after a flip, so the washout holds almost four.
SEARCH = """
local hits = 0
for _, key in ipairs(KEYS) do
  if redis.call('GET', key) then hits = hits + 1
  else redis.call('SET', key, string.rep('x', 4000), 'PX', math.random(300, 600)) end
end
return hits
"""
EXPERIMENT = """
name = "eviction"
clusters = {clusters}
start = "now"
block = "4s"
washout = "2300ms"  # LRU's clock ticks each second. This compares like parts of it for carry-over.
duration = "{duration}"
seed = {seed}
primary = "hit"
hold = "none"
settles_within = "2s"
metrics.hit.better = "higher"

[arms]
{arms}
"""


def start_cache(processes: Processes, policy: str) -> tuple[str, redis.Redis]:
    port = free_ports(())
    options = "--bind", "127.0.0.1", "--port", port, "--save", "", "--latency-tracking", "no"
    processes.start(program("valkey-server", "redis-server"), *options, "--logfile", f"{port}.log")
    cache = redis.Redis("127.0.0.1", port)
    asyncio.run(until(cache.ping))
    cache.eval(SEARCH, 1, "first")
    cache.config_set("maxmemory-policy", policy, "maxmemory", cache.info()["used_memory"] + CACHE_BYTES)
    return f"valkey://127.0.0.1:{port}", cache


def serve(caches: dict[str, redis.Redis], seed: int, hits: Counter, done: threading.Event) -> None:
    """Each search goes to every cache before any answer is read, so that the rate stays fixed."""
    random, due_s = np.random.default_rng(seed), time.time()
    links = {name: cache.connection_pool.get_connection() for name, cache in caches.items()}
    popularity = np.cumsum(np.arange(1, ROUTES + 1) ** -ZIPF)
    nodes = {cluster: switchback.connect(cluster) for cluster in CLUSTERS}
    while not done.wait(due_s - time.time()):
        keys = popularity.searchsorted(random.random(ROUTES_A_SEARCH) * popularity[-1]).tolist()
        search = links[CLUSTERS[0]].pack_command("EVAL", SEARCH, len(keys), *keys)
        requests = {cluster: node.begin() for cluster, node in nodes.items()}
        for link in links.values():
            link.send_packed_command(search)
        for name, link in links.items():
            hits[name] += (hit := link.read_response() / len(keys))
            if name in requests:
                requests[name].record(hit=hit)
        hits["searches"] += 1
        due_s += 1 / SEARCHES_PER_S
    for node in nodes.values():
        node.close()


def results_once(condition) -> dict:
    deadline_s = time.monotonic() + 600
    while not condition(results := json.loads(command("results", "eviction", "--json"))):
        if time.monotonic() > deadline_s:
            sys.exit(command("results", "eviction"))
        time.sleep(2)
    return results


def run(folder: Path, seed: int, duration: str, html: Path | None) -> dict:
    os.environ.update(SWITCHBACK_CONFIG=str(folder / "install/client.toml"), SWITCHBACK_SPOOL=str(folder))
    with Processes(folder) as processes:
        processes.callback(command, "down", folder / "install")
        command("up", folder / "install", "--servers", 3)
        caches = {
            each: start_cache(processes, POLICIES[name])[1] for name in POLICIES for each in COPIES[name]
        }
        urls = {}
        for cluster in CLUSTERS:
            urls[cluster], caches[cluster] = start_cache(processes, POLICIES["control"])
        hits, done = Counter(), threading.Event()
        (serving := threading.Thread(target=serve, args=(caches, seed, hits, done))).start()
        processes.callback(serving.join)
        processes.callback(done.set)
        log = processes.enter_context((folder / "agents.log").open("w"))
        for cluster, url in urls.items():
            processes.start(BIN / "switchback", "agent", "--cluster", cluster, "--valkey", url, stderr=log)
        for cluster in CLUSTERS:
            await_agent(cluster)
        time.sleep(WARM_UP_S)

        arms = "\n".join(f'{name} = {{ policy = "{policy}" }}' for name, policy in POLICIES.items())
        (file := folder / "eviction.toml").write_text(
            EXPERIMENT.format(clusters=CLUSTERS, seed=seed, duration=duration, arms=arms)
        )
        print(command("create", file), end="", file=sys.stderr)
        results_once(lambda results: results["ranking"]["blocks"] >= 2)
        server = json.loads(command("status", "--json"))["servers"][0]
        print(f"Killing {server['name']} during the screen.", file=sys.stderr)
        for pid in server["pids"]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        results_once(lambda results: results["winner"] or not results["running"])
        print(f"The screen is over. Starting {server['name']} again.", file=sys.stderr)
        command("up", folder / "install")
        results = results_once(lambda results: not results["running"])
        print(command("results", "eviction", *(["--html", html] if html else [])), file=sys.stderr)
        print(command("history", "eviction"), command("audit", "eviction"), sep="\n", file=sys.stderr)
        rates = {name: fmean(hits[each] / hits["searches"] for each in COPIES[name]) for name in POLICIES}
        truth = {name: rate - rates["control"] for name, rate in rates.items()}
        hit = results["metrics"][0]
        return {
            "truth": truth,
            "true_winner": max(truth, key=truth.get),
            "failed": [check["finding"] for check in hit["checks"] if check["status"] == "failed"],
            **{key: hit[key] for key in ("likeliest", "launch")},
            **{key: results[key] for key in ("winner", "verdict", "effect", "low", "high", "ranking")},
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--short", action="store_true", help="run for 2 minutes and not 4")
    parser.add_argument("--seed", type=int, default=8271)
    parser.add_argument("--html", type=Path, help="also write the report to this file")
    parser.add_argument("--json", action="store_true", help="print only JSON")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="valkey-") as folder:
        report = run(Path(folder), options.seed, "2m" if options.short else "4m", options.html)
    if options.json:
        print(json.dumps(report, indent=2))
    else:
        for name, gain in list(report["truth"].items())[1:]:
            print(f"Always {name} has a hit rate {100 * gain:+.2f} points from always LRU's.")
        print(f"The true winner is {report['true_winner']}, and Switchback chose {report['winner']}.")
    sys.exit(report["winner"] != report["true_winner"])


if __name__ == "__main__":
    main()
