"""Does a higher CPU target save money without hurting p99? An HPA, on Kubernetes' real controllers.

Three namespaces have the same service and the same requests. An agent flips the first one's target, and reads
what an ingress and kube-state-metrics would export. The others never flip, and their difference is the truth.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np
import prometheus_client as prometheus
import psutil

from examples.kubernetes.control_plane import BIN, ControlPlane
from examples.kubernetes.manifests import autoscaler, workload
from examples.kubernetes.stand_ins import Kubelet, serve_metrics

CONTROL, TREATMENT = 40, 70
REQUESTS_PER_S, POOL = 30, 48
"""One process sends and times them all. At a much higher rate, a busy machine makes its own lag the p99."""
SUPPLIER_S = 1.5
"""The pods have no CPU of their own, so a search must be long beside a busy machine's stalls."""
BUCKETS_S = [round(0.5 * 1.01**step, 5) for step in range(360)]
"""p99's interval can reach several buckets past its effect, so a bucket must be small beside the margin."""
WARM_UP_S = 15

EXPERIMENT = """
name = "cpu-target"
clusters = ["shop-01"]
start = "now"
block = "{block_s}s"
washout = "{washout_s}s"
duration = "{duration_s}s"
seed = {seed}
primary = "cost"
settles_within = "{washout_s}s"

[arms]
control = {{ cpu = {control} }}
treatment = {{ cpu = {treatment} }}

[metrics.cost]
better = "lower"
unit = "replica-seconds per 1,000"
series = 'kube_deployment_status_replicas{{deployment="fares"}}'
gauge = "sum"
per = "http_request_duration_seconds_count"
scale = 1000

[metrics.latency_ms]
better = "lower"
unit = "ms"
series = "http_request_duration_seconds"
scale = 1000
quantiles = [0.99]
margin = "20%"
"""


class Size(NamedTuple):
    block_s: int
    washout_s: int
    blocks: int


FULL, SHORT = Size(block_s=24, washout_s=14, blocks=24), Size(block_s=11, washout_s=5, blocks=14)
"""A stall moves requests into or out of a block's kept part, so that part must be long beside a stall."""


def switchback(*arguments: object) -> str:
    return subprocess.check_output([BIN / "switchback", *map(str, arguments)], text=True)


def kill_with_its_watchdog(agent: psutil.Process) -> None:
    """That would otherwise go on trying to restore control in a Kubernetes that is gone."""
    with suppress(psutil.NoSuchProcess):
        for process in agent, *agent.children():
            process.kill()


class Shop:
    """One namespace, with its ingress."""

    def __init__(self, plane: ControlPlane, kubelet: Kubelet, namespace: str, cpu_percent: int) -> None:
        self._plane, self._kubelet, self._namespace = plane, kubelet, namespace
        self._deployments = f"apis/apps/v1/namespaces/{namespace}/deployments"
        plane.call("api/v1/namespaces", {"metadata": {"name": namespace}})
        plane.call(self._deployments, workload(pool=POOL, supplier_s=SUPPLIER_S))
        plane.call(
            f"apis/autoscaling/v2/namespaces/{namespace}/horizontalpodautoscalers", autoscaler(cpu_percent)
        )
        self.registry = own = prometheus.CollectorRegistry()
        prometheus.ProcessCollector(registry=own)
        self._histogram = prometheus.Histogram(
            "http_request_duration_seconds", "", registry=own, buckets=BUCKETS_S
        )
        self._gauge = prometheus.Gauge("kube_deployment_status_replicas", "", ["deployment"], registry=own)
        self.forget()

    def forget(self) -> None:
        self._latencies_s, self._replicas, self._since_s = [], [], time.monotonic()

    async def search(self, session: aiohttp.ClientSession, number: int) -> None:
        """If its pod has just stopped, it tries another, and the time of both counts."""
        began_s = time.monotonic()
        for turn in range(number, number + 3):
            pods = self._kubelet.ready(self._namespace)
            with suppress(aiohttp.ClientConnectionError):
                async with session.get(f"http://127.0.0.1:{pods[turn % len(pods)].port}"):
                    self._latencies_s.append(latency_s := time.monotonic() - began_s)
                    return self._histogram.observe(latency_s)
        raise RuntimeError(f"No pod of {self._namespace} answers.")

    async def count_replicas(self) -> None:
        while True:
            found = await asyncio.to_thread(self._plane.call, f"{self._deployments}/fares")
            self._replicas.append(replicas := found["status"].get("replicas", 0))
            self._gauge.labels("fares").set(replicas)
            await asyncio.sleep(0.25)

    def summary(self) -> dict[str, float]:
        replica_s = float(np.mean(self._replicas)) * (time.monotonic() - self._since_s)
        cost = 1000 * replica_s / len(self._latencies_s)
        return {"cost": cost, "latency_ms.p99": 1000 * float(np.quantile(self._latencies_s, 0.99))}


async def send_traffic(shops: list[Shop], lags_s: list[float]) -> None:
    """At a fixed rate, whatever the answers do. It notes how late it sends each, which shows a stall."""
    began_s = time.monotonic()
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), raise_for_status=True)
    async with session, asyncio.TaskGroup() as tasks:
        for shop in shops:
            tasks.create_task(shop.count_replicas())
        for number in count():
            due_s = began_s + number / REQUESTS_PER_S
            await asyncio.sleep(due_s - time.monotonic())
            lags_s.append(time.monotonic() - due_s)
            for shop in shops:
                tasks.create_task(shop.search(session, number))


async def experiment(plane: ControlPlane, kubelet: Kubelet, size: Size, seed: int) -> tuple[dict, float]:
    """Return what the namespaces that never flip saw, and the longest stall."""
    targets = {"shop": CONTROL, "control": CONTROL, "treatment": TREATMENT}
    shops = {name: Shop(plane, kubelet, name, target) for name, target in targets.items()}
    async with asyncio.timeout(120):
        while not all(map(kubelet.ready, shops)):
            await asyncio.sleep(0.1)
    exporter, _ = prometheus.start_http_server(0, "127.0.0.1", shops["shop"].registry)
    agent = plane.start(
        *(BIN / "switchback", "agent", "--cluster", "shop-01", "--kubeconfig", plane.kubeconfig()),
        *("--kubernetes", "hpa/fares", "--namespace", "shop", "--setting", "cpu=target.cpu"),
        *("--converges-within", "3s", "--poll", "250ms"),
        *("--scrape", f"127.0.0.1:{exporter.server_port}", "--scrape-every", "250ms"),
    )
    plane.callback(kill_with_its_watchdog, psutil.Process(agent.pid))

    lags_s: list[float] = []
    async with asyncio.TaskGroup() as tasks:
        traffic = tasks.create_task(send_traffic(list(shops.values()), lags_s))
        await asyncio.sleep(WARM_UP_S)
        duration_s, file = size.blocks * size.block_s, plane.folder / "cpu-target.toml"
        arms = {"control": CONTROL, "treatment": TREATMENT}
        file.write_text(EXPERIMENT.format(duration_s=duration_s, seed=seed, **arms, **size._asdict()))
        for command in ("create", "--check"), ("create",):
            print(await asyncio.to_thread(switchback, *command, file), file=sys.stderr)
        schedule = json.loads(await asyncio.to_thread(switchback, "schedule", "cpu-target", "--json"))
        await asyncio.sleep(schedule["start_us"] / 1e6 - time.time())
        for shop in shops.values():
            shop.forget()
        lags_s.clear()
        await asyncio.sleep(duration_s + 1)
        traffic.cancel()
    return {name: shops[name].summary() for name in arms}, max(lags_s)


def run(folder: Path, size: Size, seed: int) -> tuple[dict, str]:
    os.environ.update(SWITCHBACK_CONFIG=str(folder / "install/client.toml"), SWITCHBACK_SPOOL=str(folder))
    with ControlPlane(folder) as plane, Kubelet(plane) as kubelet:
        plane.callback(switchback, "down", folder / "install")
        switchback("up", folder / "install")
        serve_metrics(plane, kubelet)
        plane.start_controller_manager()
        always, longest_stall_s = asyncio.run(experiment(plane, kubelet, size, seed))
        deadline_s = time.monotonic() + 120
        while len(json.loads(switchback("blocks", "cpu-target", "--json"))) < size.blocks:
            if time.monotonic() > deadline_s:
                sys.exit((folder / "switchback.log").read_text() + switchback("blocks", "cpu-target"))
            time.sleep(1)
        results = json.loads(switchback("results", "cpu-target", "--json"))
        rows = {row["metric"] + ".p99" * (row["statistic"] == "p99"): row for row in results["metrics"]}
        estimates = {
            name: {key: rows[name][key] for key in ("effect", "low", "high")}
            | {"truth": always["treatment"][name] - level}
            for name, level in always["control"].items()
        }
        report = {
            "always": always,
            "longest_stall_s": longest_stall_s,
            "estimates": estimates,
            "verdict": results["verdict"],
            "reasons": results["reasons"],
            "audit_ok": json.loads(switchback("audit", "cpu-target", "--json"))["ok"],
        }
        return report, switchback("results", "cpu-target")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--short", action="store_true", help="3 minutes and not 10, which may leave p99 unproven"
    )
    parser.add_argument("--seed", type=int, default=8271)
    parser.add_argument("--json", action="store_true", help="print only JSON")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="kubernetes-") as folder:
        report, results = run(Path(folder), SHORT if options.short else FULL, options.seed)
    if options.json:
        return print(json.dumps(report, indent=2))
    print(results)
    for name, estimate in report["estimates"].items():
        control, treatment = (report["always"][arm][name] for arm in ("control", "treatment"))
        truth, effect, low, high = (estimate[key] or 0 for key in ("truth", "effect", "low", "high"))
        print(f"{name}: always {CONTROL}% gave {control:.1f}, and always {TREATMENT}% gave {treatment:.1f}.")
        print(f"    That is {truth:+.1f}. Switchback found {effect:+.1f}, from {low:+.1f} to {high:+.1f}.")
    print(f"This machine's longest stall was {report['longest_stall_s']:.1f} s. Over 1 s can move p99.")
    print(f"The right verdict is better. This one is {report['verdict']}.")
    sys.exit(0 if report["verdict"] == "better" else 1)


if __name__ == "__main__":
    main()
