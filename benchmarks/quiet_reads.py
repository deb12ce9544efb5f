"""How long `results` takes for quiet experiments, beside busy ones, on three real servers.

The busy ones are one of 120 clusters with blocks of 0.5 s, and three of 87 metrics that seal as fast as
`create` allows. Each is asked for its results every second, on the first server. One quiet experiment has
clusters of its own, and the other shares all the busy clusters. They are read on each server in turn.
"""

import argparse
import contextlib
import logging
import multiprocessing
import random
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator
from itertools import cycle
from multiprocessing.synchronize import Event
from pathlib import Path

from msgspec.structs import replace

import switchback
from switchback.cli.client import Client
from switchback.clock import SECOND_US
from switchback.config import ClientConfig
from switchback.deploy.install import Install
from switchback.errors import UnavailableError
from switchback.schedule.experiment import Experiment, Metric

WIDE_METRICS, WIDE_CLUSTERS = 87, 22
QUIET = "apart", "shared"


def record(config: Path, clusters: list[str], wide: list[str], spool: Path, stop: Event) -> None:
    logging.disable()
    nodes = {name: switchback.connect(name, config=config, spool_dir=spool / name) for name in clusters}
    while not stop.wait(0.05):
        for name, node in nodes.items():
            count = WIDE_METRICS if name in wide else 1
            node.begin().record(**{f"m{number}": random.lognormvariate(2, 1) for number in range(count)})


def experiments(busy: list[str], own: list[str]) -> Iterator[Experiment]:
    def experiment(name: str, clusters: list[str], block_s: float, metrics: int) -> Experiment:
        return Experiment(
            name=name,
            weights=dict.fromkeys(clusters, 1.0),
            start_us=time.time_ns() // 1000 + 5 * SECOND_US,
            block_us=int(block_s * SECOND_US),
            washout_us=int(block_s * SECOND_US / 4),
            blocks=int(3600 / block_s),
            seed=1,
            primary="m0",
            metrics={f"m{number}": Metric("lower") for number in range(metrics)},
            control={name: 0},
            treatment={name: 1},
        )

    yield experiment("apart", own, 4, 1)
    yield experiment("shared", busy, 10, 1)
    yield experiment("fast", busy, 0.5, 1)
    for number in range(3):
        yield experiment(f"wide-{number}", busy[:WIDE_CLUSTERS], 1, WIDE_METRICS)


def read_s(config: ClientConfig, server: str, name: str, pairs: dict[str, int]) -> float | None:
    """None if the server gave no answer. `pairs` shows that sealing kept up."""
    client, began_s = Client(replace(config, api=(server,)), patience_s=0), time.monotonic()
    with contextlib.suppress(UnavailableError):
        pairs[name] = client.get(f"/v1/experiments/{name}/results")["pairs"]
        return time.monotonic() - began_s
    return None


def run(folder: Path, install: Install, clusters: int, duration_s: float) -> None:
    busy, own = [f"busy-{n:03}" for n in range(clusters)], [f"own-{n}" for n in range(4)]
    context, config = multiprocessing.get_context("spawn"), install.config
    stop = context.Event()
    arguments = install.config_path, busy + own, busy[:WIDE_CLUSTERS], folder / "spool", stop
    (nodes := context.Process(target=record, args=arguments)).start()
    taken_s: dict[str, list[float | None]] = {}
    pairs: dict[str, int] = {}

    def keep_reading(name: str) -> None:
        servers = cycle(config.api if name in QUIET else config.api[:1])
        while not stop.wait(1):
            taken_s[name].append(read_s(config, next(servers), name, pairs))

    try:
        for experiment in experiments(busy, own):
            Client(config).post("/v1/experiments", {"experiment": experiment})
            taken_s[experiment.name] = []
        readers = [threading.Thread(target=keep_reading, args=[name]) for name in taken_s]
        for reader in readers:
            reader.start()
        time.sleep(duration_s)
    finally:
        stop.set()
        nodes.join()
    for reader, (name, times_s) in zip(readers, taken_s.items(), strict=True):
        reader.join()
        done_s = sorted(each for each in times_s if each is not None) or [float("nan")]
        median_s, p90_s = statistics.median(done_s), done_s[len(done_s) * 9 // 10]
        print(
            f"{name:7} {pairs.get(name, 0):4} pairs, {len(times_s):4} reads, {times_s.count(None):3} failed, "
            f"median {median_s:.2f} s, p90 {p90_s:.2f} s, worst {done_s[-1]:.2f} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clusters", type=int, default=120)
    parser.add_argument("--seconds", type=float, default=180)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        install = Install(Path(name) / "install")
        try:
            install.up(3)
            run(Path(name), install, options.clusters, options.seconds)
        finally:
            install.down()


if __name__ == "__main__":
    main()
