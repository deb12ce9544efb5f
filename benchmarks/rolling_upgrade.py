"""A rolling upgrade under load, from another release to this one, with every total checked.

    python -m benchmarks.rolling_upgrade --old OLD_CHECKOUT/.venv/bin/switchback

The old release makes the bundles and the experiment, and its nodes send throughout. Three servers on loopback
are restarted on this release one at a time, as docs/deployment.md says. `--back` then returns them likewise.
With `--clusters 1 --nodes 4200`, the cluster splits under the old nodes once the last old server has gone.
"""

import argparse
import datetime
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from switchback.deploy.ports import free_ports

NEW = str(Path(sys.executable).with_name("switchback"))
EXPERIMENT = """
name = "eviction"
clusters = {clusters}
start = {start}
block = "4s"
washout = "1s"
duration = "1h"
seed = 8271
primary = "hit"
arms = {{ control = {{ policy = "lru" }}, treatment = {{ policy = "lfu" }} }}
metrics = {{ hit = {{ better = "higher" }}, latency_ms = {{ better = "lower" }} }}
"""


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def seals(release: str) -> dict[tuple[str, int], Any]:
    return {(s["cluster"], s["block"]): s for s in json.loads(run(release, "blocks", "eviction", "--json"))}


def await_seals(release: str, clusters: int) -> dict[tuple[str, int], Any]:
    """Until every cluster has sealed past the present."""
    now_us, deadline_s = time.time_ns() // 1000, time.monotonic() + 120
    while time.monotonic() < deadline_s:
        found = seals(release)
        if len({cluster for (cluster, _), seal in found.items() if seal["end_us"] > now_us}) == clusters:
            return found
        time.sleep(2)
    sys.exit("Blocks no longer seal.")


def upgrade(folder: Path, options: argparse.Namespace, running: dict[str, subprocess.Popen[bytes]]) -> None:
    def start(release: str, name: str) -> None:
        with (folder / f"{name}.log").open("ab") as log:
            command = [release, "server", f"{folder}/prod/servers/{name}", "--data", f"{folder}/{name}"]
            running[name] = subprocess.Popen(command, stdout=log, stderr=log)

    old, ports = options.old, list[int]()
    for _ in "abc":
        ports.append(free_ports(ports))
    run(
        old,
        "bundle",
        folder / "prod",
        *(f"{n}=127.0.0.1:{port}" for n, port in zip("abc", ports, strict=True)),
    )
    os.environ["SWITCHBACK_CONFIG"] = str(folder / "prod" / "client.toml")
    for name in "abc":
        start(old, name)
    run(NEW, "wait", folder / "prod")
    begins = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=6)
    clusters = json.dumps([f"cache-{number + 1:02}" for number in range(options.clusters)])
    (folder / "eviction.toml").write_text(EXPERIMENT.format(clusters=clusters, start=f"{begins:%FT%TZ}"))
    run(old, "create", folder / "eviction.toml")
    time.sleep(6)
    load = [
        "--clusters",
        options.clusters,
        "--nodes",
        options.nodes,
        "--rate",
        options.rate,
        "--duration",
        "1h",
    ]
    command = [old, "fleet", *map(str, load), "--spool-dir", f"{folder}/spool", "--json"]
    fleet = running["fleet"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    time.sleep(options.before)
    seen = await_seals(old, options.clusters)
    for release in (NEW, old) if options.back else (NEW,):
        for name in "abc":
            began_s = time.monotonic()
            running[name].terminate()
            running[name].wait()
            start(release, name)
            run(NEW, "wait", folder / "prod")
            print(f"{name} runs {release}, and all was whole after {time.monotonic() - began_s:.1f} s")
            now = await_seals(old, options.clusters)
            assert all(now[place]["digest"] == seal["digest"] for place, seal in seen.items()), (
                "a seal changed"
            )
            seen = now
            servers = json.loads(run(NEW, "status", "--json"))["servers"]
            print("Shards:", *sorted(shard for server in servers for shard in server["shards"]))
    fleet.terminate()
    report = json.loads(fleet.communicate()[0])
    final = await_seals(NEW, options.clusters).values()
    totals = {name: report[name] for name in ("recorded", "acknowledged", "late", "dropped")}
    totals["sealed"] = sum(sum(seal["counts"].values()) for seal in final)
    totals["excluded"] = sum(seal["counts"]["excluded"] for seal in final)
    totals["missing_spans"] = sum(len(seal["missing"]) for seal in final)
    totals["longest_seal_delay_s"] = max(seal["sealed_us"] - seal["end_us"] for seal in final) / 1e6
    print(json.dumps(totals))
    assert totals["recorded"] == totals["acknowledged"] == totals["sealed"] > 0
    print(run(NEW, "audit", "eviction").strip())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--old", required=True, help="the old release's `switchback` command")
    parser.add_argument("--clusters", type=int, default=6)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--before", type=float, default=45, help="seconds of load first, for a checkpoint")
    parser.add_argument("--back", action="store_true")
    options, running = parser.parse_args(), dict[str, subprocess.Popen[bytes]]()
    with tempfile.TemporaryDirectory() as folder:
        try:
            upgrade(Path(folder), options, running)
        finally:
            for process in reversed(running.values()):
                process.terminate()
                process.wait()
            for log in sorted(Path(folder).glob("*.log")):
                for traceback in log.read_text().split("Traceback")[1:]:
                    print(f"{log.name} has a traceback{traceback[:1500]}")


if __name__ == "__main__":
    main()
