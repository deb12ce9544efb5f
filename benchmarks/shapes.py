"""Two shapes of the three-region run that fit one machine, with every total checked and the time accounted.

    python -m benchmarks.shapes slice [--kill 30]
    python -m benchmarks.shapes regions [--destroy 45] [--cut-off 20]

`slice` is three servers at the true load on each, with 100 experiments and a halt. Their etcd members are
140 ms apart, so that a commit takes as long as in the farthest region. It needs 14 cores, and writes 13 GB.
`regions` is nine servers in three home regions, with the true number of shards and experiments on each, at a
low rate. Both understate the cost on separate machines. They run the steps of `benchmarks.machines`, and take
the load options of `benchmarks.scale`. `--out` keeps the records and logs, for `machines report`.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks import regions, scale
from switchback.deploy.install import Install
from verification.harness import distance, network, sandbox

_BOTH = "--experiments 100 --clients 8 --precision 0.1% --block 1200 --boundary 400 --reuse 50 --redeploy 0"
SHAPES = {
    "slice": f"{_BOTH} --clusters 66 --nodes 3300 --rate 44e6 --busiest 0 --processes 10 --ramp 14 --lead 15 "
    "--seconds 45 --halts 32 --drain 60 --stall 30",
    "regions": f"{_BOTH} --clusters 200 --nodes 900 --rate 2e6 --regions 3 --homes eu,us,ap --processes 1 "
    "--ramp 10 --lead 20 --seconds 75 --halts 25 --drain 60 --stall 30",
}
ETCD_APART_MS = 140


def step(name: str, *words: object) -> list[str]:
    return [sys.executable, "-m", "benchmarks.machines", name, *map(str, words)]


def run(options: argparse.Namespace, load: list[str], install: Install, out: Path) -> None:
    hosts = regions.ZONE_HOSTS[: options.servers]
    is_slice, racks = options.shape == "slice", network.RACKS[: 1 if options.shape == "slice" else 3]
    addresses = [network.address(host) for host in hosts]
    install.up(options.servers, hosts=addresses, zones=() if is_slice else distance.zones_of(options.servers))
    servers, places = install.manifest().servers, (install.folder, out)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        for server in servers:
            samples = stack.enter_context((out / f"{server.name}.meter").open("w"))
            stack.callback(
                subprocess.Popen(step("meter", install.bundle(server.name).folder), stdout=samples).kill
            )
        conductor = subprocess.Popen(step("conduct", *places, *load), stdout=subprocess.PIPE)
        assert conductor.stdout
        start_s = int(conductor.stdout.readline())  # Only now, since 100 creations between regions are slow.
        by_region: list[list[str]] = []
        if is_slice:
            ports = [
                urlsplit(url).port or 0 for each in servers for url in (each.etcd_url, each.etcd_peer_url)
            ]
            distance.set_apart([[host] for host in hosts], [ETCD_APART_MS] * 3, ports)
        else:
            by_region = list(distance.in_three_regions(hosts).values())
        senders = [
            subprocess.Popen(
                [
                    *network.prefix(rack),
                    *step("send", *places, *load, "--index", index, "--count", len(racks)),
                ]
            )
            for index, rack in enumerate(racks)
        ]
        faults = []
        if options.destroy:
            span_s = start_s + options.destroy, start_s + options.seconds
            faults.append(pool.submit(regions.destroy_zone, install, *span_s, by_region))
        if options.cut_off:
            faults.append(pool.submit(regions.cut_off_region, start_s + options.cut_off, by_region))
        if options.kill:
            time.sleep(max(0, start_s + options.kill - time.time()))
            install.kill(servers[-1].name)
        if any(each.wait() for each in (*senders, conductor)):
            sys.exit("A sender or the conductor failed.")
        for fault in faults:
            fault.result()
    subprocess.run(step("collect", *places), check=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--servers", type=int, help="of `regions`: 9, or 3 with --homes ''")
    parser.add_argument("--server-processes", type=int, default=4)
    parser.add_argument("--kill", type=int, help="the last server, this many seconds into the load")
    parser.add_argument("--destroy", type=int, help="a zone of `regions`, likewise")
    parser.add_argument("--cut-off", type=int, help="the first region for a minute, likewise")
    parser.add_argument("--out", type=Path, help="a new folder")
    parser.add_argument("--json", action="store_true")
    options, more = parser.parse_known_args()
    if options.shape == "slice" and (options.servers or options.destroy or options.cut_off):
        parser.error("`slice` has three servers, and no zones or regions")
    options.servers = options.servers or (3 if options.shape == "slice" else 9)
    load = [*SHAPES[options.shape].split(), *more]
    scale.add_load_options(checker := argparse.ArgumentParser())
    options.seconds = checker.parse_args(load).seconds
    with tempfile.TemporaryDirectory() as folder:
        out = (options.out or Path(folder, "out")).resolve()
        if os.getpid() != 1:
            out.mkdir(parents=True)
            os.environ["TMPDIR"] = folder
            code = sandbox.run("benchmarks.shapes", *sys.argv[1:], "--out", out).returncode
            faults = [each for each in (options.kill, options.destroy, options.cut_off) if each]
            words = ["--fault-at", *sorted(faults)] * bool(faults) + ["--json"] * options.json
            words += ["--cut-off", *regions.ZONE_HOSTS[: options.servers : 3]] * bool(options.cut_off)
            sys.exit(code or subprocess.run(step("report", out, *words)).returncode)
        sandbox.set_up()
        names = [f"s{number + 1}" for number in range(options.servers)]
        install = Install(
            folder, dict(zip(names, map(network.prefix, cycle(regions.ZONE_HOSTS)), strict=False))
        )
        os.environ["SWITCHBACK_PROCESSES"] = str(options.server_processes)
        try:
            run(options, load, install, out)
        finally:
            for name in names:
                shutil.copy(install.bundle(name).log_file, out / f"{name}.log")
            install.kill(*names)


if __name__ == "__main__":
    main()
