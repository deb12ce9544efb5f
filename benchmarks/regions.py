"""Three regions on one machine: the bytes that cross them, and what a lost zone or a cut costs.

    python -m benchmarks.regions [--rate 3e6] [--seconds 60]
    python -m benchmarks.regions --homes eu,us,ap [--destroy 40] [--cut-off 20]

Each zone is a network namespace, in three regions that are 70 to 140 ms apart. Each cluster's nodes are in
one region. It counts whole IP packets between any two regions, so etcd, heartbeats, seals and the harm watch
are included. It takes the options of `benchmarks.scale`.
"""

import argparse
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from typing import Any

from benchmarks import bulk, bulk_totals, machines_report, scale
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from verification.harness import distance, network, sandbox

ZONE_HOSTS = (*network.SERVERS, *network.MORE_SERVERS)
CUT_S = 60


def destroy_zone(install: Install, at_s: float, until_s: float, regions: list[list[str]]) -> None:
    """The first, which is in the busiest cluster's region. No connection is seen to close."""
    names = [server.name for server in install.manifest().servers if server.zone == distance.ZONES[0]]
    time.sleep(at_s - time.time())
    with network.dropping(network.between(ZONE_HOSTS[:1], list(set().union(*regions) - {ZONE_HOSTS[0]}))):
        install.kill(*names)
        for name in names:
            shutil.rmtree(install.data(name))
        time.sleep(max(0, until_s - time.time()))


def cut_off_region(at_s: float, regions: list[list[str]]) -> None:
    time.sleep(at_s - time.time())
    with network.dropping(network.between(regions[0], regions[1] + regions[2])):
        time.sleep(CUT_S)


def measure(options: argparse.Namespace, install: Install, regions: list[list[str]]) -> dict[str, Any]:
    load, begun_s = scale.create(options, install)

    def send_from(region: int) -> bulk.Sent:
        network.enter(network.RACKS[region])
        return bulk.send(install.config, load, options.processes, region, 3)

    with ThreadPoolExecutor(5 + len(load.halts)) as pool:
        sending = [pool.submit(send_from, region) for region in range(3)]
        events: list[Any] = [pool.submit(scale.halt, load, number) for number in range(len(load.halts))]
        if options.destroy:
            events.append(pool.submit(destroy_zone, install, load.start + options.destroy, load.end, regions))
        if options.cut_off:
            events.append(pool.submit(cut_off_region, load.start + options.cut_off, regions))
        time.sleep(max(0, load.start - time.time()))
        before_bytes = distance.bytes_between()
        sent = bulk.merge(parts := [each.result() for each in sending])
        for event in events:
            event.result()
    crossed_bytes, took_s = distance.bytes_between() - before_bytes, time.time() - load.start
    holdings = bulk_totals.collect(install, load, begun_s, sent.ended_s)
    return {
        "problems": (sent.problems(load) + bulk_totals.differences(sent, holdings))[:10],
        "measurements": (measurements := sent.record.total("acknowledged")),
        "bytes_between_regions_per_s": crossed_bytes / took_s,
        "bytes_per_measurement": crossed_bytes / max(1, measurements),
        "wait_s": sent.record.lengths_s("answer"),
        "joining_s": sent.record.lengths_s("joining"),
        "sender_stall_s": sent.stall_s,
        "load_average": os.getloadavg()[0],
        **{
            f"{region}: {name}": value
            for region, part in zip(distance.REGIONS, parts, strict=True)
            for name, value in machines_report.of_region(part, load).items()
        },
    }


def main() -> None:
    parser = scale.parser(__doc__)
    parser.add_argument("--destroy", type=int, help="a zone, this many seconds into the load")
    parser.add_argument("--cut-off", type=int, help="a region for a minute, this many seconds into the load")
    if not parser.parse_args().row:
        parser.set_defaults(servers=9, clusters=12, nodes=300, rate=3e6, busiest=0, block=20, processes=1)
    parser.set_defaults(regions=3)
    options = parser.parse_args()
    if options.servers < 3:
        parser.error("it needs at least 3 servers")
    if os.getpid() != 1:
        result = sandbox.run("benchmarks.regions", *sys.argv[1:])
        print(result.stdout, end="")
        sys.exit(result.returncode)
    sandbox.set_up()
    hosts = dict(zip((f"s{n + 1}" for n in range(options.servers)), cycle(ZONE_HOSTS)))
    with tempfile.TemporaryDirectory() as folder:
        install = Install(options.keep or folder, {name: network.prefix(on) for name, on in hosts.items()})
        cores = str(options.server_processes or 2)
        os.environ |= {CONFIG_VARIABLE: str(install.config_path), "SWITCHBACK_PROCESSES": cores}
        regions = distance.in_three_regions(ZONE_HOSTS[: options.servers])
        try:
            addresses = [network.address(host) for host in hosts.values()]
            install.up(options.servers, hosts=addresses, zones=distance.zones_of(options.servers))
            figures = measure(options, install, list(regions.values()))
        finally:
            install.down()
    scale.show(figures, options.json)
    if figures["problems"]:
        sys.exit("The run failed.")


if __name__ == "__main__":
    main()
