"""What a relay and its clients cost, against a real server. At the end, the seals must hold every request.

    python -m benchmarks.relay [--seconds 20] [--peer /usr/share/gocode] [CASE ...]

`hot` serves in bursts, and `middleware` the same through `net/http`'s handlers, with no socket.
`relay` has eight processes, of which each serves half as much as the one before.
`connect` starts processes one at a time, and `starts` as fast as a deploy might. Those are in Go.
`java` serves in bursts, on platform threads and on virtual ones.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.short_lived import ask, run
from verification.harness.creating import create_now
from verification.harness.go import ROOT, build_go, go_program
from verification.harness.java import build_java, java_command
from verification.harness.waiting import until

EXPERIMENT = """
name = "load"
clusters = ["web-01"]
start = "now"
block = "{block_s}s"
washout = "0s"
duration = "24h"
seed = 1
primary = "latency_ms"
hold = "none"
arms = {{ control = {{ pool = 2 }}, treatment = {{ pool = 8 }} }}
metrics = {{ latency_ms = {{ better = "lower", precision = "0.1%" }}, hit = {{ better = "higher" }} }}
"""
CASES = "hot", "relay", "connect", "starts", "java", "middleware"
WARM_HEAP = "-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch"
"""As in a service that has run for a while."""


class Bench:
    def __init__(self, load: Path, relay_pid: int, seconds: float, peer: Path | None) -> None:
        self.acknowledged = 0
        self._load = load
        self._relay_pid = relay_pid
        self._seconds = seconds
        self._peer = peer

    def _relay_ns(self) -> int:
        return int(Path(f"/proc/{self._relay_pid}/schedstat").read_text().split()[0])

    def start(self, **options: object) -> "subprocess.Popen[bytes]":
        words = [f"-{name}={value}" for name, value in options.items()]
        return subprocess.Popen([self._load, *words], stdout=subprocess.PIPE)

    def result(self, process: "subprocess.Popen[bytes]") -> Any:
        result = json.loads(process.communicate()[0])
        assert result["recorded"] == result["acknowledged"] > 0, result
        self.acknowledged += result["acknowledged"]
        return result

    def hot(self) -> None:
        for goroutines, routes in (1, 0), (32, 0), (1, 50), (32, 50):
            size = {"rate": 100_000 * min(self._seconds, 10), "seconds": 2, "burst": int(500 * self._seconds)}
            found = self.result(self.start(goroutines=goroutines, routes=routes, warm=True, **size))
            line = _cost(found)
            if self._peer and not routes:
                line += f"; the peer {int(subprocess.check_output([self._peer, f'-{goroutines=}']))} ns"
            print(f"{goroutines} goroutines, {routes} routes: {line}")

    def middleware(self) -> None:
        for heap in 64, 0:
            size = {"rate": 50_000 * min(self._seconds, 10), "seconds": 2, "burst": int(500 * self._seconds)}
            found = self.result(self.start(middleware=True, heap=heap, warm=True, **size))
            print(f"The middleware, with {heap} MiB in use: {_cost(found)}")

    def java(self) -> None:
        classes = build_java("benchmarks/java_load", self._load.parent)
        for threads, routes, virtual in (1, 0, False), (64, 0, False), (64, 0, True), (64, 50, False):
            requests = int(12_800 * min(self._seconds, 15) ** 2)
            command = java_command(
                classes,
                *WARM_HEAP,
                f"-D{requests=}",
                f"-D{threads=}",
                f"-D{routes=}",
                "Load",
                virtual=virtual,
            )
            found = self.result(subprocess.Popen(command, stdout=subprocess.PIPE))
            kind = "virtual" if virtual else "platform"
            cost = f"{found['cpu_ns']:.0f} ns" + ("" if virtual else f" and {found['bytes']} bytes")
            print(f"Java, {threads} {kind} threads, {routes} routes: {cost} a request")

    def relay(self) -> None:
        for rate, routes in (13_333, 0), (13_333, 50), (200_000, 0):
            before_ns, before = self._relay_ns(), self.acknowledged
            rates = [rate * 2**number / 255 for number in range(8)]
            for process in [
                self.start(rate=each, burst=1 + int(each / 1000), routes=routes, seconds=self._seconds)
                for each in rates
            ]:
                self.result(process)
            cost_us = (self._relay_ns() - before_ns) / (self.acknowledged - before) / 1000
            print(f"{rate} requests a second, {routes} routes: the relay takes {cost_us:.3f} µs a request")

    def connect(self) -> None:
        results = []
        for _ in range(int(5 * self._seconds)):
            results.append(self.result(self.start()))
        print(f"One start at a time: {_waits(results)}")

    def starts(self) -> None:
        before_ns, began_s, processes = self._relay_ns(), time.monotonic(), []
        for number in range(count := int(45 * min(self._seconds, 20))):
            time.sleep(max(0, began_s + number / 1000 - time.monotonic()))
            processes.append(self.start())
        rate, waits = count / (time.monotonic() - began_s), _waits(list(map(self.result, processes)))
        cost_us = (self._relay_ns() - before_ns) / count / 1000
        print(f"{rate:.0f} starts a second: {waits}; the relay takes {cost_us:.0f} µs for each")


def _cost(found: Any) -> str:
    return "{cpu_ns:.0f} ns (floor {floor_ns:.0f}) and {allocations:.4f} allocations a request".format(
        **found
    )


def _waits(results: list[Any]) -> str:
    median, p90, worst = np.percentile([each["connect_us"] for each in results], [50, 90, 100])
    confirmed = sum(each["confirmed"] for each in results)
    return (
        f"{confirmed} of {len(results)} confirmed, after {median:.0f} µs (p90 {p90:.0f}, worst {worst:.0f})"
    )


def _build_peer(gopath: str, folder: Path) -> Path:
    environment = os.environ | {"GO111MODULE": "off", "GOPATH": gopath}
    command = [go_program(), "build", "-o", str(folder / "peer"), "main.go"]
    subprocess.run(command, cwd=ROOT / "benchmarks/go_peer", env=environment, check=True)
    return folder / "peer"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=CASES)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--block", type=int, default=300, help="seconds; a shorter one makes more batches")
    parser.add_argument("--peer", metavar="GOPATH", help="where Debian's Go libraries are")
    parser.add_argument("--unsealed", action="store_true", help="trust the commits, and wait for no seal")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        folder = Path(name)
        os.environ.update(SWITCHBACK_CONFIG=f"{folder}/sb/client.toml", SWITCHBACK_RELAY=f"{folder}/relay")
        load = build_go("clients/go/internal/load", folder)
        peer = options.peer and _build_peer(options.peer, folder)
        stack.callback(run, "down", f"{folder}/sb")
        run("up", f"{folder}/sb")
        start_s = create_now(EXPERIMENT.format(block_s=options.block))
        command = [sys.executable, "-m", "switchback", "relay", f"{folder}/relay", "--cluster=web-01"]
        relay = stack.enter_context(subprocess.Popen(command))
        stack.callback(relay.terminate)
        bench = Bench(load, relay.pid, options.seconds, peer)
        time.sleep(max(0, start_s + 1 - time.time()))
        until(lambda: bench.result(bench.start())["confirmed"])
        for case in options.cases:
            getattr(bench, case)()
        if not options.unsealed:
            ended_us = time.time() * 1e6
            time.sleep((start_s - time.time()) % options.block)
            until(lambda: any(block["end_us"] > ended_us for block in ask("blocks", "load")))
            counts = sum((Counter(block["counts"]) for block in ask("blocks", "load")), Counter())
            assert counts.total() == bench.acknowledged, (counts, bench.acknowledged)
            print(f"The seals hold all {counts.total()} requests, and exclude {counts['excluded']}.")


if __name__ == "__main__":
    main()
