"""Every command and page, on small and large inputs: python -m benchmarks.interfaces [--keep DIR] [WORD ...]

Three real servers hold two experiments that the stand-in fleet has run: 2 clusters by 12 blocks, and 400
clusters by 100 blocks with up to 10 million measurements. Commands that need no seals get 400 clusters by
1,008 blocks. Each line is the median of three runs of the real command or HTTP call, after one to warm up.
Words choose lines by name. With --keep, the install and the files stay in DIR, for the next run.
With --finished, that many short experiments are run to their end first.

It uses only the command and the API, so the same file can time an earlier commit.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from switchback.cli.client import Client
from switchback.config import TLS_NAME, load_config
from switchback.schedule.experiment import Experiment, Metric

RUNS = 3
LONG_S = 15
"""What takes longer is run only once."""
Sizes = dict[str, tuple[int, int]]
SIZES = {"small": (2, 12), "large": (400, 100)}
"""Clusters, and one-second blocks."""
SHAPES = {"small": (4, 48, 4), "large": (400, 1008, 12)}
"""Clusters, blocks and slices of the files, and of experiments that have not started."""
FAR_S = 24 * 3600


def switchback(*arguments: object) -> bytes:
    command = [sys.executable, "-m", "switchback", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True)
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout


def experiment_file(name: str, clusters: int, start_s: float, block_s: int, blocks: int) -> Path:
    file = Path(f"{name}.toml")
    file.write_text(
        f'name = "{name}"\nclusters = {json.dumps([f"cache-{n + 1:02}" for n in range(clusters)])}\n'
        f"start = {datetime.fromtimestamp(int(start_s), UTC).isoformat()}\n"
        f'block = "{block_s}s"\nwashout = "{block_s * 250}ms"\nduration = "{block_s * blocks}s"\n'
        f'seed = 7\nprimary = "latency_ms"\narms.control.{name} = 1\narms.treatment.{name} = 2\n'
        'metrics.latency_ms = { better = "lower", quantiles = [0.5, 0.99] }\n'
        'metrics.hit.better = "higher"\nmetrics.error.better = "lower"\n'
    )
    return file


def write_tables(size: str) -> None:
    rng, shape = np.random.default_rng(), SHAPES[size]
    cluster, block, part = (index.ravel() for index in np.indices(shape))
    treated = rng.integers(2, size=(shape[0], shape[1] // 2))[cluster, block // 2] != block % 2
    count = rng.poisson(rng.lognormal(8, 1, shape[0])[cluster]) + 1
    columns = {
        "cluster": pa.array([f"cache-{n}" for n in range(shape[0])]).take(cluster),
        "block": block,
        "slice": part,
        "arm": pa.array(["control", "treatment"]).take(treated.astype(int)),
        "count": count,
        "sum": count * rng.normal(20 - 0.1 * treated, 1),
    }
    pyarrow.csv.write_csv(pa.table(columns), f"{size}.csv")
    pyarrow.parquet.write_table(pa.table(columns), f"{size}.parquet")


def fill(sizes: Sizes) -> None:
    start_s = time.time() + (lead_s := 20 if "large" in sizes else 8)
    for size, (clusters, blocks) in sizes.items():
        switchback("create", experiment_file(size, clusters, start_s, 1, blocks))
    clusters, blocks = max(sizes.values())
    load = f"--clusters {clusters} --nodes {2 * clusters} --rate 100000 --processes 3"
    switchback("fleet", *load.split(), f"--duration={blocks + lead_s + 2}s", "--autoscale", "0")
    for size in sizes:
        write_tables(size)


def finish(count: int) -> None:
    from verification.harness.creating import create_soon  # 0.5.0 lacks it.

    client, metrics = Client(), {"latency_ms": Metric("lower")}
    for number in range(count):
        experiment = Experiment(
            name=f"finished-{os.getpid()}-{number}",
            weights={f"done-{number % 50}": 1.0},
            start_us=0,
            block_us=1_000_000,
            washout_us=250_000,
            blocks=4,
            seed=number,
            primary="latency_ms",
            metrics=metrics,
        )
        create_soon(client, experiment, lambda: time.time_ns() // 1000 + 4_000_000)
    time.sleep(30)  # For their seals and verdicts.


def get(path: str) -> bytes:
    config = load_config()
    url = urlsplit(config.api[0])
    with contextlib.closing(http.client.HTTPConnection(url.netloc)) as connection:
        connection.connect()
        connection.sock = config.tls().wrap_socket(connection.sock, server_hostname=TLS_NAME)
        connection.request("GET", path, headers={"Authorization": f"Bearer {config.reader_token}"})
        response = connection.getresponse()
        assert response.status == 200, (path, response.status)
        return response.read()


def cases(size: str) -> dict[str, Callable[[], bytes]]:
    """By name, what makes one run."""
    clusters, blocks, slices = SHAPES[size]
    start_s = time.time() + FAR_S
    names = [f"{size}-{os.getpid()}-{run}" for run in range(RUNS + 1)]
    created, edited, halted = (itertools.cycle(names) for _ in range(3))
    washout = f"--washout-slices {slices // 4}"
    history = "--history-block 20m" + " --settles-within 5m" * (size == "small")  # Too short for long holds.

    def command(line: str) -> Callable[[], bytes]:
        return lambda: switchback(*line.split())

    def export() -> bytes:
        shutil.rmtree("exported", ignore_errors=True)
        return switchback("export", size, "exported")

    return {
        "--help": command("--help"),
        "status": command("status"),
        "list": command("list"),
        "change: create": lambda: switchback(
            "create", experiment_file(next(created), clusters, start_s, 1200, blocks)
        ),
        "change: edit": lambda: switchback(
            "edit", experiment_file(next(edited), clusters, start_s, 1200, blocks + 48)
        ),
        "change: schedule": command(f"schedule {names[0]}"),
        "change: schedule --json": command(f"schedule {names[0]} --json"),
        "change: halt": lambda: switchback("halt", next(halted)),
        "blocks": command(f"blocks {size}"),
        "blocks --json": command(f"blocks {size} --json"),
        "blocks, one story": command(f"blocks {size} --cluster cache-01 --block 5"),
        "results": command(f"results {size}"),
        "results --html": command(f"results {size} --html report.html"),
        "audit": command(f"audit {size}"),
        "export": export,
        "analyze CSV": command(f"analyze {size}.csv {washout} --block 20m --better lower"),
        "analyze Parquet": command(f"analyze {size}.parquet {washout} --block 20m --better lower"),
        "plan from a file": command(f"plan {size}.parquet {washout} {history} --effect 1%"),
        "page: experiments": lambda: get("/v1/pages/experiments"),
        "page: experiment": lambda: get(f"/v1/pages/experiments/{size}"),
        "page: block": lambda: get(f"/v1/pages/experiments/{size}/clusters/cache-01/blocks/5"),
        "page: fleet": lambda: get("/v1/pages/fleet"),
    }


def measure(work: Callable[[], bytes], servers: list[psutil.Process]) -> str:
    """The servers' CPU includes what they spend anyway, on 400 idle shards."""

    def clocks() -> np.ndarray:
        mine = resource.getrusage(resource.RUSAGE_CHILDREN)
        theirs = 0.0
        for process in (each for server in servers for each in (server, *server.children())):
            with contextlib.suppress(psutil.NoSuchProcess):
                theirs += sum(process.cpu_times()[:4])
        return np.array([time.perf_counter(), mine.ru_utime + mine.ru_stime, theirs])

    runs = []
    for _ in range(RUNS + 1):
        before, began = clocks(), time.perf_counter()
        size_bytes = len(work())
        runs.append([time.perf_counter() - began, *(clocks() - before)[1:]])
        if runs[0][0] > LONG_S:
            break
    wall_s, command_s, servers_s = map(statistics.median, zip(*runs[-RUNS:], strict=True))
    return (
        f"{wall_s:8.3f} s (first{runs[0][0]:7.2f}), CPU-s: command{command_s:6.2f}, servers{servers_s:6.2f}"
        f"{size_bytes / 1e3:11,.0f} kB out"
    )


def run(words: list[str], sizes: Sizes, finished: int) -> None:
    os.environ["SWITCHBACK_CONFIG"] = str(Path("install/client.toml").absolute())
    switchback("up", "install", "--servers", 3)
    try:
        if not Path(f"{[*sizes][-1]}.parquet").exists():
            fill(sizes)
        if finished:
            finish(finished)
        pids = [
            pid for server in json.loads(switchback("status", "--json"))["servers"] for pid in server["pids"]
        ]
        servers = [each for each in map(psutil.Process, pids) if each.ppid() not in pids]
        by_size = {size: cases(size) for size in sizes}
        for name, size in itertools.product(by_size["small"], sizes):
            if any(word in f"{name}, {size}" for word in words):
                print(f"{name:24}{size:6}{measure(by_size[size][name], servers)}", flush=True)
        print(f"load average {os.getloadavg()[1]:.0f} on {os.cpu_count()} cores")
    finally:
        switchback("down", "install")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keep", type=Path)
    parser.add_argument("--small", action="store_true", help="leave out the large inputs")
    parser.add_argument("--finished", type=int, default=0)
    parser.add_argument("words", nargs="*", default=[""])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(exist_ok=True)
        with contextlib.chdir(folder):
            run(options.words, {"small": SIZES["small"]} if options.small else SIZES, options.finished)


if __name__ == "__main__":
    main()
