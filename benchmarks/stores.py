"""The same load on both segment stores, alternately: the servers' disks, and SeaweedFS on loopback.

    make seaweedfs
    python -m benchmarks.stores [--rounds 3] [the options of scale.py]

It prints a line of JSON for each run. Rates are of the steady window. SeaweedFS keeps one copy.
"""

import http.client
import json
import os
import re
import tempfile
import threading
import time
from argparse import Namespace
from collections import Counter
from pathlib import Path
from typing import Any

import psutil

from benchmarks import scale
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from verification.harness.seaweed import Seaweed, running

DAY_S = 86_400


def used(seaweed: Seaweed) -> Counter[str]:
    """CPU-seconds so far, and requests by method."""
    totals = Counter({"cpu_s": sum(psutil.Process(seaweed.process.pid).cpu_times()[:2])})
    connection = http.client.HTTPConnection("127.0.0.1", seaweed.metrics_port)
    connection.request("GET", "/metrics")
    text = connection.getresponse().read().decode()
    connection.close()
    for method, count in re.findall(r'^SeaweedFS_s3_request_total\{.*type="(\w+)".*\} (\S+)$', text, re.M):
        totals[method] += int(float(count))
    return totals


def measure(options: Namespace, folder: Path, seaweed: Seaweed | None) -> dict[str, Any]:
    install = Install(folder, scale.pinned(options.cores))
    os.environ[CONFIG_VARIABLE] = str(install.config_path)
    marks: dict[float, Counter[str]] = {}
    ended = threading.Event()

    def watch() -> None:
        while seaweed and not ended.wait(options.seconds / 30):
            marks[time.time()] = used(seaweed)

    threading.Thread(target=watch, daemon=True).start()
    install.up(options.servers, s3=seaweed.bucket if seaweed else None)
    try:
        figures = scale.run(options, install)
    finally:
        ended.set()
        install.down()
    steady = figures[f"steady on {options.servers}"]
    result = {
        "store": "s3" if seaweed else "disks",
        **{
            name: figures[name]
            for name in ("problems", "wait_s", "seal_delay_s", "peak_server_mb", "load_average")
        },
        **{name: steady[name] for name in ("million_per_s", "cpu_s_per_million")},
    }
    if seaweed:
        from_s, to_s = figures["start_s"] + options.settle, figures["start_s"] + options.seconds
        first_s, *_, last_s = (at_s for at_s in marks if from_s <= at_s <= to_s)
        rates = {name: n / (last_s - first_s) for name, n in (marks[last_s] - marks[first_s]).items()}
        objects = seaweed.client(install.manifest().id).list().collect()
        sizes = [item["size"] for item in objects if from_s <= item["last_modified"].timestamp() < to_s]
        cores, million_per_s = rates.pop("cpu_s", 0), steady["million_per_s"]
        result |= {
            "store_cpu_s_per_million": cores / million_per_s if million_per_s else None,
            "requests_a_day": {method: round(rate * DAY_S) for method, rate in rates.items()},
            "objects_a_day": round(len(sizes) / (to_s - from_s) * DAY_S),
            "mean_object_bytes": sum(sizes) // len(sizes) if sizes else None,
        }
    return result


def main() -> None:
    parser = scale.parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--s3-only", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, running(Path(folder, "seaweed")) as seaweed:
        for number, store in enumerate(([seaweed] if options.s3_only else [None, seaweed]) * options.rounds):
            result = measure(options, Path(folder, str(number)), store)
            print(json.dumps(result), flush=True)
            if result["problems"]:
                raise SystemExit("The run failed.")


if __name__ == "__main__":
    main()
