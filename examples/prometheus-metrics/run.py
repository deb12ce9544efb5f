"""An experiment that is measured only from a central Prometheus, while pods are replaced.

Two clusters flip a batch window between 30 ms and 10 ms, so the truth is -20 ms. Each has an agent that
changes the setting and reads it back. One more agent reads both from Prometheus.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from switchback.deploy.ports import free_ports

BIN = Path(sys.executable).parent
CLUSTERS, PODS, REQUESTS_PER_S = ("east", "west"), 3, 60
BLOCK_S, BLOCKS, TRUTH_MS = 6, 20, -20
WARM_UP_S = 4
POD_READY_S, REPLACED_S = 10, 4
"""A pod is replaced this far into each block. At random times, one arm would now and then lose more."""
SAMPLES_WITHIN = {"prometheus": "5s", "victoria-metrics": "20s"}
"""VictoriaMetrics may take over ten seconds to show a new series."""

EXPERIMENT = """
name = "batching"
clusters = ["east", "west"]
start = "now"
block = "6s"
washout = "3s"
duration = "120s"
seed = 8271
primary = "latency_ms"
hold = "none"
settles_within = "3s"

[arms]
control = { batch_window_ms = 30 }
treatment = { batch_window_ms = 10 }

[metrics.latency_ms]
better = "lower"
series = "http_request_duration_seconds"
scale = 1000
"""


def switchback(*arguments: object) -> str:
    return subprocess.check_output([BIN / "switchback", *map(str, arguments)], text=True)


def has_node(cluster: str) -> bool:
    """The command fails until a node has named the cluster."""
    done = subprocess.run([BIN / "switchback", "nodes", cluster, "--json"], capture_output=True)
    return done.returncode == 0 and bool(json.loads(done.stdout))


def create(file: Path) -> float:
    """Return the start that the server chose."""
    file.write_text(EXPERIMENT)
    print(switchback("create", file), end="", file=sys.stderr)
    return json.loads(switchback("schedule", "batching", "--json"))["start_us"] / 1e6


class Fleet(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self.replaced, self.end_s = folder, 0, math.inf
        self.listed: dict[int, tuple[str, subprocess.Popen]] = {}
        self.serving: dict[str, list[int]] = {cluster: [] for cluster in CLUSTERS}

    def start(self, *command: object) -> subprocess.Popen:
        """Linux may share the CPU by session, so each has its own."""
        with (self.folder / "log").open("a") as log:
            options = {"cwd": self.folder, "stdout": log, "stderr": log, "start_new_session": True}
            process = subprocess.Popen(list(map(str, command)), **options)
        self.callback(process.wait)
        self.callback(process.terminate)
        return process

    def start_store(self, store: str) -> str:
        job = {"job_name": "fares", "scrape_interval": "300ms", "file_sd_configs": [{"files": ["pods.json"]}]}
        (self.folder / "scrape.yml").write_text(json.dumps({"scrape_configs": [job]}))
        self._list_pods()
        address = f"127.0.0.1:{free_ports(())}"
        if store == "prometheus":
            scraping = "--config.file=scrape.yml", "--storage.tsdb.path=data"
            self.start(BIN / store, *scraping, f"--web.listen-address={address}")
        else:
            scraping = "-promscrape.config=scrape.yml", "-promscrape.fileSDCheckInterval=2s"
            self.start(BIN / store, *scraping, "-storageDataPath=data", f"-httpListenAddr={address}")
        return f"http://{address}"

    def drive(self, cluster: str) -> None:
        (self.folder / f"{cluster}.json").write_text('{"batch_window_ms": 30}')
        self.start(
            *(BIN / "switchback", "agent", "--cluster", cluster, "--setting", "batch_window_ms"),
            *("--apply", f"sh -c 'cat > {cluster}.new && mv {cluster}.new {cluster}.json'"),
            *("--read", f"cat {cluster}.json", "--poll", "200ms"),
        )

    async def start_pod(self, session: aiohttp.ClientSession, cluster: str) -> int:
        """Return its port, once it is ready."""
        port, script = free_ports(()), Path(__file__).with_name("pod.py")
        self.listed[port] = cluster, self.start(sys.executable, script, port, f"{cluster}.json")
        self._list_pods()
        async with asyncio.timeout(90):
            while True:
                await asyncio.sleep(0.2)
                with contextlib.suppress(aiohttp.ClientConnectionError):
                    async with session.get(f"http://127.0.0.1:{port}/ready"):
                        return port

    async def add_pod(self, session: aiohttp.ClientSession, cluster: str) -> None:
        self.serving[cluster].append(await self.start_pod(session, cluster))

    async def replace_pod(self, session: aiohttp.ClientSession, cluster: str, at_s: float) -> None:
        await asyncio.sleep(at_s - POD_READY_S - time.time())
        new = await self.start_pod(session, cluster)
        await asyncio.sleep(at_s - time.time())
        oldest, *self.serving[cluster] = *self.serving[cluster], new
        await asyncio.sleep(0.1)
        self.listed.pop(oldest)[1].terminate()
        self._list_pods()
        self.replaced += 1

    async def send_traffic(self, session: aiohttp.ClientSession) -> None:
        """At a fixed rate, whatever the answers do."""

        async def search(port: int) -> None:
            with contextlib.suppress(aiohttp.ClientConnectionError):
                await session.get(f"http://127.0.0.1:{port}/search")

        async with asyncio.TaskGroup() as tasks:
            due_s, turns = time.time(), itertools.cycle(range(PODS))
            while (due_s := due_s + 1 / REQUESTS_PER_S) < self.end_s:
                await asyncio.sleep(due_s - time.time())
                turn = next(turns)
                for ports in self.serving.values():
                    tasks.create_task(search(ports[turn]))

    def _list_pods(self) -> None:
        groups = [
            {"targets": [f"127.0.0.1:{port}"], "labels": {"cluster": cluster}}
            for port, (cluster, _) in self.listed.items()
        ]
        (new := self.folder / "pods.new").write_text(json.dumps(groups))
        new.rename(self.folder / "pods.json")


async def experiment(fleet: Fleet, store: str) -> None:
    reading = "--prometheus", fleet.start_store(store), "--by", "cluster"
    fleet.start(BIN / "switchback", "agent", *reading, "--samples-within", SAMPLES_WITHIN[store])
    for cluster in CLUSTERS:
        fleet.drive(cluster)
    async with aiohttp.ClientSession() as session:
        await asyncio.gather(*(fleet.add_pod(session, cluster) for cluster in CLUSTERS * PODS))
        async with asyncio.timeout(90):
            while not all(map(has_node, CLUSTERS)):
                await asyncio.sleep(0.2)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fleet.send_traffic(session))
            await asyncio.sleep(WARM_UP_S)
            start_s = await asyncio.to_thread(create, fleet.folder / "batching.toml")
            fleet.end_s = start_s + BLOCKS * BLOCK_S
            for block in range(BLOCKS):
                cluster = CLUSTERS[block // 2 % len(CLUSTERS)]
                tasks.create_task(fleet.replace_pod(session, cluster, start_s + block * BLOCK_S + REPLACED_S))


def run(folder: Path, store: str) -> tuple[dict, str]:
    os.environ.update(SWITCHBACK_CONFIG=str(folder / "install/client.toml"), SWITCHBACK_SPOOL=str(folder))
    with Fleet(folder) as fleet:
        fleet.callback(switchback, "down", folder / "install")
        switchback("up", folder / "install")
        asyncio.run(experiment(fleet, store))
        deadline_s = time.monotonic() + 120
        while len(blocks := json.loads(switchback("blocks", "batching", "--json"))) < BLOCKS * len(CLUSTERS):
            if time.monotonic() > deadline_s:
                sys.exit((folder / "log").read_text() + switchback("status"))
            time.sleep(2)
        results = json.loads(switchback("results", "batching", "--json"))
        checks = results["metrics"][0]["checks"]
        report = {key: results[key] for key in ("verdict", "effect", "low", "high", "reasons", "notes")} | {
            "failed": [each["name"] for each in checks if each["status"] == "failed"],
            "included": {
                arm: [block["counts"].get("included", 0) for block in blocks if block["arm"] == arm]
                for arm in ("control", "treatment")
            },
            "truth": TRUTH_MS,
            "replaced": fleet.replaced,
            "vanished": sum(block.get("vanished", 0) for block in blocks),
            "audit_ok": json.loads(switchback("audit", "batching", "--json"))["ok"],
        }
        return report, switchback("results", "batching")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=SAMPLES_WITHIN, default="prometheus")
    parser.add_argument("--json", action="store_true", help="print only JSON")
    options = parser.parse_args()
    if not (BIN / options.store).exists():
        sys.exit(f"This needs {options.store}. `make {options.store}` gets it.")
    with tempfile.TemporaryDirectory(prefix="prometheus-") as folder:
        report, results = run(Path(folder), options.store)
    if options.json:
        return print(json.dumps(report, indent=2))
    print(results)
    print(f"{report['replaced']} pods were replaced. The seals name {report['vanished']} that vanished.")
    print(f"The truth is {TRUTH_MS} ms, and the verdict is {report['verdict']}.")
    sys.exit(report["verdict"] != "better")


if __name__ == "__main__":
    main()
