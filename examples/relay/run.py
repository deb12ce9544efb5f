"""A larger pool in a real Go or Java service, of which four processes share one relay.

The relay is killed and started again midway, and then each process is replaced. The truth is the time
that each answer states, by the service's own stopwatch. A caller's would add its waits for a busy machine.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path
from random import Random
from statistics import fmean

BIN = Path(sys.executable).parent
ROOT = Path(__file__).resolve().parents[2]
BLOCK_S, BLOCKS, PROCESSES = 2, 32, 4
WARM_UP_S = 12
"""Searches are drawn from this long before the start. Those that are already past are left out."""
SEARCHES_PER_S = 8
"""On each process, at random times, whatever its answers take. They are the same times in every run."""

EXPERIMENT = f"""
name = "pool"
clusters = ["web-01"]
start = "now"
block = "{BLOCK_S}s"
washout = "500ms"
duration = "{BLOCKS * BLOCK_S}s"
seed = 8271
primary = "latency_ms"
hold = "none"
settles_within = "500ms"

[arms]
control = {{ pool_size = 2 }}
treatment = {{ pool_size = 8 }}

[metrics.latency_ms]
better = "lower"
"""


def switchback(*arguments: object) -> str:
    return subprocess.check_output([BIN / "switchback", *map(str, arguments)], text=True)


def build_go(folder: Path) -> list[str]:
    """Returns the command that runs the service."""
    subprocess.run(
        ["go", "build", "-buildvcs=false", "-o", folder / "fares"], cwd=ROOT / "examples/go", check=True
    )
    return [f"{folder}/fares"]


def build_java(folder: Path) -> list[str]:
    sources = *ROOT.glob("clients/java/src/main/java/switchback/*.java"), ROOT / "examples/java/Fares.java"
    subprocess.run(["javac", "-d", folder / "classes", *sources], check=True)
    java = Path(shutil.which("javac")).resolve().with_name("java")
    return [str(java), "-Xlog:disable", "-cp", f"{folder}/classes", "Fares"]  # Warnings would go to stdout.


BUILDS = {"go": build_go, "java": build_java}


def start_service(program: list[str], stack: ExitStack) -> tuple[subprocess.Popen, HTTPConnection]:
    """Linux may share the CPU by session, so each has its own, as the relay has."""
    service = subprocess.Popen(program, stdout=subprocess.PIPE, text=True, start_new_session=True)
    stack.enter_context(service)
    stack.callback(service.terminate)
    return service, HTTPConnection(service.stdout.readline().strip())


def has_node(cluster: str) -> bool:
    """The command fails until a node has named the cluster."""
    done = subprocess.run([BIN / "switchback", "nodes", cluster, "--json"], capture_output=True)
    return done.returncode == 0 and bool(json.loads(done.stdout))


def call_service(
    program: list[str], first: tuple[subprocess.Popen, HTTPConnection], start_s: float, number: int
) -> list[tuple[float, float]]:
    """Search on one process, and then on its replacement. Returns each search's end and its milliseconds."""

    def search(connection: HTTPConnection, until_s: float) -> None:
        nonlocal due_s
        while time.time() < until_s:
            connection.request("GET", "/search")
            (answer := connection.getresponse()).read()
            searches.append((time.time(), float(answer.headers["Server-Timing"].partition("dur=")[2])))
            due_s += random.expovariate(SEARCHES_PER_S)
            time.sleep(max(0, due_s - time.time()))

    searches, random, due_s, duration_s = [], Random(number), start_s - WARM_UP_S, BLOCKS * BLOCK_S
    while due_s < time.time():
        due_s += random.expovariate(SEARCHES_PER_S)
    service, connection = first
    search(connection, start_s + (0.6 + number / 20) * duration_s)
    service.terminate()
    service.wait()
    with ExitStack() as stack:
        search(start_service(program, stack)[1], start_s + duration_s + 1)
    return searches


def run(language: str, folder: Path, stack: ExitStack) -> tuple[dict, str]:
    def start_relay() -> subprocess.Popen:
        command = [BIN / "switchback", "relay", folder / "relay"]
        relay = stack.enter_context(subprocess.Popen(command, start_new_session=True))
        stack.callback(relay.terminate)
        return relay

    os.environ["PATH"] = f"{BIN}{os.pathsep}{os.environ['PATH']}"
    os.environ.update(SWITCHBACK_CONFIG=f"{folder}/install/client.toml", SWITCHBACK_RELAY=f"{folder}/relay")
    program = BUILDS[language](folder)
    stack.callback(switchback, "down", folder / "install")
    switchback("up", folder / "install")
    relay, services = start_relay(), [start_service(program, stack) for _ in range(PROCESSES)]
    deadline_s = time.monotonic() + 90
    while not has_node("web-01"):
        if time.monotonic() > deadline_s:
            sys.exit("The relay did not join within 90 s.")
    (file := folder / "pool.toml").write_text(EXPERIMENT)
    print(switchback("create", file), end="", file=sys.stderr)
    start_s, duration_s = (
        json.loads(switchback("schedule", "pool", "--json"))["start_us"] / 1e6,
        BLOCKS * BLOCK_S,
    )
    with ThreadPoolExecutor(PROCESSES) as pool:
        callers = [pool.submit(call_service, program, each, start_s, n) for n, each in enumerate(services)]
        time.sleep(max(0, start_s + 0.3 * duration_s - time.time()))
        print("Killing the relay, and starting another.", file=sys.stderr)
        relay.kill()
        relay.wait()
        start_relay()
        searches = [search for caller in callers for search in caller.result()]
    deadline_s = time.monotonic() + 120
    while len(blocks := json.loads(switchback("blocks", "pool", "--json"))) < BLOCKS:
        if time.monotonic() > deadline_s:
            sys.exit(switchback("blocks", "pool"))
        time.sleep(1)
    # Without a relay, the service runs control in any block.
    relayed = [each for each in blocks if each["excluded"].get("no_stamp", 0) <= each["counts"]["included"]]
    seen, arms = {"control": [], "treatment": []}, {block["block"]: block["arm"] for block in relayed}
    for ended_s, took_ms in searches:
        block, inside_s = divmod(ended_s - start_s, BLOCK_S)
        if block in arms and inside_s > max(0.5, took_ms / 1000):  # It also began in that block.
            seen[arms[block]].append(took_ms)
    results = json.loads(switchback("results", "pool", "--json"))
    report = {
        "truth": fmean(seen["treatment"]) - fmean(seen["control"]),
        "effect": next(row["effect"] for row in results["metrics"] if row["statistic"] == "mean"),
        "verdict": results["verdict"],
        "reasons": results["reasons"],
        "served": sum(start_s <= ended_s < start_s + duration_s for ended_s, _ in searches),
        "counts": {kind: sum(block["counts"][kind] for block in blocks) for kind in blocks[0]["counts"]},
        "unstamped": [block["excluded"].get("no_stamp", 0) for block in blocks],
        "unrelayed": [block["block"] for block in blocks if block not in relayed],
        "missing": [gap for block in blocks for gap in block["missing"]],
        "deaths": sum(block["deaths"]["count"] for block in blocks),
        "audit_ok": json.loads(switchback("audit", "pool", "--json"))["ok"],
    }
    return report, switchback("results", "pool")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("language", choices=BUILDS)
    parser.add_argument("--json", action="store_true", help="print only JSON")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="sb-") as folder, ExitStack() as stack:
        report, results = run(options.language, Path(folder), stack)
    if options.json:
        return print(json.dumps(report, indent=2))
    print(results)
    print(
        f"The callers made {report['served']} searches, and the seals hold {sum(report['counts'].values())}."
    )
    print(f"Answers changed by {report['truth']:+.1f} ms, and Switchback found {report['effect']:+.1f} ms.")
    sys.exit(0 if report["verdict"] == "better" else 1)


if __name__ == "__main__":
    main()
