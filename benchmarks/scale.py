"""The bulk sender against a local install: cost, memory and seal delay, with the sealed totals checked.

    python -m benchmarks.scale --row farepath|workers|tenfold|fiftyfold|fiftyfold-kill|split|catch-up
    python -m benchmarks.scale [--servers 3] [--cores 2] [--down] [--grow 6,12] [--experiments 10] [--json]

A row is a set of defaults, which other options override. Each field of `bulk.Load` is an option too.
The steady window leaves out the first `--settle` seconds. With blocks of over a minute, the experiments
began in the past, so that a block ends `--boundary` seconds into the load. The install is under TMPDIR.
"""

import argparse
import asyncio
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from benchmarks import behind_the_api, bulk, bulk_totals
from benchmarks.main_job import COMMAND, Meter, Reader, folder_bytes, spread
from switchback.api.pauses import PauseRequest
from switchback.cli.client import Client
from switchback.clock import SECOND_US
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.deploy.manifest import MAX_SERVERS
from switchback.ledger.shards import cluster_of

BUSIEST = bulk.cluster_names(1)[0]
_REAL = {"block": 1200, "precision": "0.1%", "seconds": 72, "settle": 12, "boundary": 30}
_LARGE = {**_REAL, "clusters": 400, "experiments": 10}
_TENFOLD = {**_LARGE, "nodes": 30_000, "rate": 20e6, "ramp": 30, "servers": 5, "cores": 4}
_FIFTYFOLD = {**_LARGE, "nodes": 100_000, "rate": 100e6, "ramp": 45, "servers": 8, "server_processes": 4}
_FIFTYFOLD |= {"processes": 12, "reuse": 50, "seconds": 52, "boundary": 20}
_SPLIT = {"clusters": 4, "busiest": 0.8, "rate": 20e6, "precision": "0.1%", "processes": 6, "reuse": 50}
_REGIONS = {**_REAL, "clusters": 600, "experiments": 100, "nodes": 30_000, "clients": 8, "rate": 8e6}
_REGIONS |= {"regions": 3, "homes": "eu,us,ap", "block": 160, "boundary": 150, "ramp": 30, "reuse": 50}
_REGIONS |= {
    "surge_at": 200,
    "surge_rise": 70,
    "surge_for": 300,
    "surge_times": 50,
    "seconds": 450,
    "drain": 200,
}
"""A fiftieth of the load at first, until the harm watch has learned what is usual for every experiment."""
ROWS: dict[str, dict[str, Any]] = {
    "farepath": {**_REAL, "cores": 2},
    "workers": {**_REAL, "cores": 2, "nodes": 24_000, "ramp": 30, "processes": 4},
    "tenfold": {**_TENFOLD, "processes": 12, "reuse": 10, "settle": 40, "boundary": 60, "seconds": 100},
    "fiftyfold": _FIFTYFOLD,
    "fiftyfold-kill": {**_FIFTYFOLD, "kill": 14, "boundary": 35, "seconds": 62},
    "regions": {**_REGIONS, "servers": 27},
    "split": {**_SPLIT, "seconds": 60, "kill": 30, "audit": True},
    "catch-up": {**_REAL, "cores": 2, "backlog": 600, "processes": 4, "boundary": 15, "seconds": 60},
}


def pinned(cores: int, together: bool = False) -> dict[str, list[str]]:
    """Give each server its own cores, from the last down, or all of them the same ones."""
    free = sorted(os.sched_getaffinity(0), reverse=True)
    shares = [free[0 if together else n * cores :][:cores] for n in range(MAX_SERVERS)]
    return {f"s{n + 1}": ["taskset", "-c", ",".join(map(str, s))] for n, s in enumerate(shares) if s}


def keep_off_servers(options: argparse.Namespace) -> None:
    """The senders get the cores that no server is pinned to, if there are any."""
    taken = options.cores * (1 if options.together else max([options.servers, *options.grow]))
    if others := sorted(os.sched_getaffinity(0), reverse=True)[taken:]:
        os.sched_setaffinity(0, others)


def window(sent: bulk.Sent, marks: dict[int, Counter[str]], from_s: int, to_s: int) -> dict[str, Any]:
    """From the nearest samples. Those are never the same one, though a stall may have left few."""
    from_s = min(sorted(marks)[:-1], key=lambda second: abs(second - from_s))
    to_s = min((second for second in marks if second > from_s), key=lambda second: abs(second - to_s))
    used = marks[to_s] - marks[from_s]
    etcd_s, servers_s = used.pop("etcd", 0), used.pop("server", 0)
    millions = sent.record.total("acknowledged", from_s, to_s) / 1e6
    return {
        "million_per_s": millions / (to_s - from_s),
        "cpu_s_per_million": (etcd_s + servers_s) / millions if millions else None,
        "etcd_cpu_s_per_million": etcd_s / millions if millions else None,
        "reconnections": sent.record.total("reconnections", from_s, to_s),
        "cores": (etcd_s + servers_s) / (to_s - from_s),
        "cores_by_server": {name: cpu_s / (to_s - from_s) for name, cpu_s in sorted(used.items())},
    }


def head_start_s(options: argparse.Namespace) -> int:
    """How long before the load the experiments begin."""
    is_long = options.block > max(60, options.boundary)
    return int(options.age * options.block + (options.block - options.boundary if is_long else 1))


def create(options: argparse.Namespace, install: Install) -> tuple[bulk.Load, int]:
    """Return the load, with its start, and the Unix second at which its experiments begin."""
    load = bulk.load_of(options)
    if options.homes:
        regions = zip(options.homes.split(","), bulk.by_region(load), strict=True)
        Client(install.config).post("/v1/homes", {"homes": dict(regions)})
    start_s = int(load.start or time.time() + load.ramp + (options.lead or 6 + len(load.experiment_names)))
    if (begun_s := start_s - head_start_s(options)) < start_s - 1:
        asyncio.run(behind_the_api.create_in_the_past(install, bulk.experiment_files(load, begun_s)))
    else:
        bulk.create(load, begun_s)
    return msgspec.structs.replace(load, start=start_s), begun_s


def halt(load: bulk.Load, number: int) -> float:
    """Make one of the load's stops when that is due. Return that time."""
    after_s, name = load.stops[number]
    client, due_s = Client(patience_s=load.drain), load.start + after_s
    time.sleep(due_s - time.time())
    if name in load.halted_names:
        client.call("POST", f"/v1/experiments/{name}/halt", urgent=True)
    else:
        client.call("POST", "/v1/pause", PauseRequest(for_us=bulk.PAUSE_S * SECOND_US), urgent=True)
    return due_s


def kill(options: argparse.Namespace, install: Install) -> None:
    if not options.all_down:
        return install.kill(f"s{options.servers}")
    back_s = time.time() + options.all_down
    install.kill(*(server.name for server in install.manifest().servers))
    time.sleep(max(0, back_s - time.time()))
    install.up()


def run(options: argparse.Namespace, install: Install) -> dict[str, Any]:
    client = Client(install.config)
    if options.down:
        install.kill(f"s{options.servers}")
        time.sleep(3)
    load, begun_s = create(options, install)
    start_s = int(load.start)
    end_s = int(start_s + load.seconds)
    sizes = [options.servers, *options.grow]
    stages_s = [start_s + int(load.seconds * n / len(sizes)) for n in range(len(sizes) + 1)]
    others = bulk.cluster_names(options.clusters)[load.cut :] if load.backlog else []
    reader = Reader(client, begun_s, options.block, len(others) or options.clusters, others)
    reader.start()
    meter = Meter(install)
    marks: dict[int, Counter[str]] = {}
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(bulk.send, install.config, load, options.processes)
        halting = [pool.submit(halt, load, number) for number in range(len(load.stops))]
        killed = None
        growing, later = [], list(zip(stages_s[1:], options.grow, strict=False))
        while not sending.done():
            time.sleep(1 - time.time() % 1)
            second = int(time.time())
            meter.sample()
            names = ["etcd", "server", *(server.name for server in install.manifest().servers)]
            marks[second] = Counter({name: meter.cpu_s(name) for name in names})
            if options.kill and second >= start_s + options.kill and not killed:
                killed = pool.submit(kill, options, install)
            if later and second >= later[0][0]:
                growing.append(pool.submit(install.up, later.pop(0)[1]))
        for grown in growing:
            grown.result()
        for halted in halting:
            halted.result()
        if killed:
            killed.result()
    sent = sending.result()
    reader.until_s = end_s
    record = sent.record
    holdings = bulk_totals.collect(install, load, begun_s, sent.ended_s)
    reader.join(1)
    problems = sent.problems(load) + bulk_totals.differences(sent, holdings)
    copies = [folder_bytes(install.data(server.name) / "server" / "segments") for server in install.servers()]
    audit_began_s = time.time()
    if options.audit and subprocess.run([*COMMAND, "audit", "eviction", "--cluster", BUSIEST]).returncode:
        problems.append("the audit failed")
    audit_s = time.time() - audit_began_s if options.audit else None
    shards = [shard for server in client.get("/v1/status")["servers"] for shard in server["shards"]]
    timed_from_s = start_s + (load.outage if load.backlog else options.settle)
    blocks = reader.blocks.values()
    delays_s = [block["delay_s"] for block in blocks if timed_from_s <= block["end_us"] / 1e6 <= end_s]
    millions, steps_s = record.total("recorded") / 1e6, range(start_s, end_s, 5)
    return {
        "problems": problems[:10],
        "start_s": start_s,
        **{kind: record.total(kind) for kind in record.counts},
        "excluded_as_clock": sum(held.doubted for held in holdings["eviction"].values()),
        **{
            f"steady on {size}": window(sent, marks, from_s + options.settle, to_s)
            for size, from_s, to_s in zip(sizes, stages_s, stages_s[1:], strict=False)
        },
        "in_all_cpu_s_per_million": (meter.cpu_s("etcd") + meter.cpu_s("server")) / millions,
        "seal_delay_s": spread(delays_s) if len(delays_s) > 1 else None,
        "busiest_shards": sum(cluster_of(shard) == BUSIEST for shard in shards),
        "busiest_seal_delays_s": [block["delay_s"] for block in blocks if block["cluster"] == BUSIEST],
        "audit_s": audit_s,
        "wait_s": record.lengths_s("answer", start_s),
        "joining_s": record.lengths_s("joining", start_s),
        "halt_s": record.lengths_s("halt"),
        "halt_after_connecting_s": record.lengths_s("halt_after_connecting"),
        "bytes_per_measurement_per_copy": sum(copies) / min(3, len(copies) - options.down) / millions / 1e6,
        "peak_server_mb": meter.peak_bytes / 1e6,
        "processes": {server.name: len(server.pids) for server in install.servers()},
        "caught_up_s": sent.caught_up_s,
        "million_each_s": [record.total("acknowledged", s, s + 1) / 1e6 for s in range(start_s, end_s)],
        "reconnections_each_5_s": [record.total("reconnections", s, s + 5) for s in steps_s],
        "sender_stall_s": sent.stall_s,
        "sender_cpu_s_per_million": sent.cpu_s / millions,
        "load_average": os.getloadavg()[0],
        "worst_wait_each_5_s": [record.lengths_s("answer", s, s + 5).get("worst") for s in steps_s],
        "worst_wait_s": record.lengths_s("answer", start_s).get("worst"),
    }


def add_load_options(parser: argparse.ArgumentParser) -> None:
    """Call this last, since a row sets the defaults of other options."""
    bulk.add_load_options(parser)
    parser.add_argument("--processes", type=int, default=2, help="of the sender")
    parser.add_argument("--boundary", type=int, default=30, help="seconds")
    parser.add_argument("--age", type=int, default=0, help="blocks that have ended before the load's first")
    parser.add_argument("--lead", type=int, help="seconds for creating the experiments, before the ramp")
    parser.add_argument("--homes", help="the regions' names, as in eu,us,ap, to keep each cluster in its own")
    parser.add_argument("--row", choices=ROWS)
    chooser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    chooser.add_argument("--row")
    parser.set_defaults(**ROWS.get(chooser.parse_known_args()[0].row, {}))


def parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--cores", type=int, default=0, help="pin each server to this many")
    parser.add_argument("--server-processes", type=int, help="for each server")
    parser.add_argument("--together", action="store_true", help="pin all servers to the same cores")
    parser.add_argument(
        "--kill", type=int, default=0, help="the last server, this many seconds into the load"
    )
    parser.add_argument("--all-down", type=int, default=0, help="--kill takes all, for so many seconds")
    parser.add_argument("--down", action="store_true", help="kill the last server before the load")
    parser.add_argument("--grow", type=bulk.whole_numbers, default=())
    parser.add_argument("--settle", type=int, default=10, help="seconds")
    parser.add_argument("--keep", type=Path, help="use this folder for the install, and leave it afterwards")
    parser.add_argument("--audit", action="store_true", help="the busiest cluster, afterwards")
    parser.add_argument("--json", action="store_true")
    add_load_options(parser)
    return parser


@contextlib.contextmanager
def installed(options: argparse.Namespace) -> Iterator[Install]:
    with tempfile.TemporaryDirectory() as folder:
        install = Install(options.keep or folder, pinned(options.cores, options.together))
        os.environ[CONFIG_VARIABLE] = str(install.config_path)
        if options.server_processes:
            os.environ["SWITCHBACK_PROCESSES"] = str(options.server_processes)
        install.up(options.servers)
        try:
            yield install
        finally:
            install.down()


def show(figures: dict[str, Any], as_json: bool) -> None:
    if as_json:
        print(json.dumps(figures))
    else:
        for name, value in json.loads(json.dumps(figures), parse_float=lambda x: round(float(x), 3)).items():
            print(f"{name:32}{value}")


def main() -> None:
    options = parser(__doc__).parse_args()
    with installed(options) as install:
        keep_off_servers(options)
        figures = run(options, install)
    show(figures, options.json)
    if figures["problems"]:
        sys.exit("The run failed.")


if __name__ == "__main__":
    main()
