"""Times the agent's interfaces on small and large inputs. Needs a running install.

switchback up /tmp/bench && SWITCHBACK_CONFIG=/tmp/bench/client.toml python -m benchmarks.agent
"""

import argparse
import http.client
import json
import re
import subprocess
import sys
import tempfile
import threading
import time
from array import array
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from statistics import median
from typing import Any

import psutil
from openfeature import api

import switchback
from switchback.agent.openfeature import SwitchbackProvider
from switchback.ledger.records import Deliver
from switchback.ledger.refold import Refold
from switchback.ledger.seal import UnconfirmedSpan
from switchback.schedule.plan import BlockPlan
from switchback.wire.batch import Rows, encode_batch
from switchback.wire.stamp import Arm, Stamp, Status
from verification.harness.creating import create_file_soon

BIN = Path(sys.executable).parent


def cpu_us(work: Callable[[], object], repeats: int) -> float:
    began = time.thread_time()
    for _ in range(repeats):
        work()
    return (time.thread_time() - began) / repeats * 1e6


def create(cluster: str, count: int) -> None:
    def experiment(number: int, start: str) -> str:
        return (
            f'name = "{cluster}-{number}"\nclusters = ["{cluster}"]\nstart = {start}\nduration = "2h"\n'
            f'seed = 1\nprimary = "x"\nmetrics.x.better = "lower"\n'
            f"arms.control.s{number} = 1\narms.treatment.s{number} = 2"
        )

    start_s = max(create_file_soon(partial(experiment, number), 3) for number in range(count))
    time.sleep(max(0, start_s + 0.5 - time.time()))


def flags_during(beside: http.client.HTTPConnection, path: str, work: Callable[[], object]) -> None:
    connection, waits = http.client.HTTPConnection(beside.host, beside.port), []
    (thread := threading.Thread(target=work)).start()
    while thread.is_alive():
        began = time.perf_counter()
        connection.request("POST", path, b"{}")
        connection.getresponse().read()
        waits.append(time.perf_counter() - began)
        time.sleep(0.001)
    worst_ms = median(sorted(waits)[-20:]) * 1e3
    print(f"  {'one flag, beside record calls of 10,000':<42}{worst_ms:9.2f} ms, the median of the 20 worst")


def over_http(folder: Path, cluster: str, share: float) -> None:
    command: list[str | Path] = [
        BIN / "switchback",
        "agent",
        "--cluster",
        cluster,
        "--listen",
        "0",
        "--state-dir",
        folder,
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as agent:
        assert agent.stderr
        connection = http.client.HTTPConnection(re.findall(r"//(\S+)", agent.stderr.readline())[0])
        time.sleep(2)

        def some(count: int) -> int:
            return max(1, int(count * share))

        def post(path: str, body: str) -> bytes:
            connection.request("POST", path, body)
            response = connection.getresponse()
            assert response.status < 300, response.read()
            return response.read()

        def measure(label: str, path: str, bodies: list[str]) -> None:
            before, waits = sum(psutil.Process(agent.pid).cpu_times()[:2]), []
            for body in bodies:
                began = time.perf_counter()
                post(path, body)
                waits.append(time.perf_counter() - began)
            cpu = (sum(psutil.Process(agent.pid).cpu_times()[:2]) - before) / len(bodies)
            print(f"  {label:<42}{median(waits) * 1e3:9.2f} ms a call{cpu * 1e3:9.2f} ms of the agent's CPU")

        try:
            flags = "/ofrep/v1/evaluate/flags"
            measure("one flag", f"{flags}/{cluster}-0", ["{}"] * some(3000))
            measure("all flags", flags, ["{}"] * some(3000))
            stamps = [json.loads(post(flags, "{}"))["metadata"]["stamp"] for _ in range(some(10_000))]
            for rows, shapes, calls in (1, 1, 40), (100, 1, 40), (5000, 1, 10), (5000, 5000, 5):
                measurements = [
                    {
                        "stamp": stamp,
                        "time_ms": time.time() * 1e3,
                        "metrics": {f"x{i % shapes}": i / 7, "hit": 1},
                    }
                    for i, stamp in enumerate(stamps[:rows])
                ]
                bodies = [
                    json.dumps({"id": f"{rows}/{shapes}/{i}", "measurements": measurements})
                    for i in range(some(calls))
                ]
                measure(f"record {rows:,} in {shapes:,} shapes, {len(bodies[0]):,} B", "/v1/record", bodies)
            measurements = [m | {"metrics": {"x": 1.5}} for m in measurements] * 2
            bodies = [json.dumps({"id": f"busy/{i}", "measurements": measurements}) for i in range(some(20))]
            flags_during(connection, f"{flags}/{cluster}-0", lambda: [post("/v1/record", b) for b in bodies])
        finally:
            agent.terminate()


def in_python(folder: Path, cluster: str) -> None:
    with switchback.connect(cluster, spool_dir=folder) as node:
        node.wait_ready()
        api.set_provider_and_wait(SwitchbackProvider(node))
        client = api.get_client()
        cost_us = cpu_us(lambda: client.get_string_value(f"{cluster}-0", ""), 5000)
    print(f"  {'a flag through OpenFeature':<42}{cost_us:9.1f} us")


def refold() -> None:
    plan = BlockPlan("e", 0, 1, Arm.CONTROL, 0, 1200 * 10**6, 300 * 10**6, 10**6, 1, ("x", "hit"))
    stamps, random = (Stamp("e", 1, 0, Arm.CONTROL, Status.CONFIRMED),), Random(1)
    columns: dict[str, Any] = {
        "x": array("f", [random.random() for _ in range(667)]),
        "hit": array("B", [1] * 667),
    }
    rows = Rows(stamps, range(10**6, 10**6 + 667 * 1499, 1499), columns)
    record = Deliver(encode_batch("0" * 32, 0, 0, [rows]), 0, False)
    for label, to_us in ("passed over", 1000), ("withdrawn", 40 * 10**6):
        each = Refold(plan, (UnconfirmedSpan("c", 0, to_us),))
        cost_us = cpu_us(partial(each.add, record, plan.end_us), 20_000)
        print(f"Refolding, for a million measurements {label}: {cost_us / 667:.4f} CPU-s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--experiments", type=int, nargs="+", default=[1, 10])
    parser.add_argument("--share", type=float, default=1, help="of the usual numbers of calls and rows")
    options = parser.parse_args()
    refold()
    with tempfile.TemporaryDirectory() as name:
        for experiments in options.experiments:
            cluster = f"bench{int(time.time())}"
            create(cluster, experiments)
            print(f"With {experiments} experiments")
            over_http(Path(name), cluster, options.share)
            in_python(Path(name), cluster)
