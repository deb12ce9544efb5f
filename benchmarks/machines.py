"""The bulk sender against servers on machines of their own, for faults that only separate machines have.

    switchback bundle DIR a=ADDRESS b=ADDRESS c=ADDRESS                          # then copy DIR to each
    switchback server DIR/servers/a --data DATA 2>> RESULTS/a.log                # on each server
    python -m benchmarks.machines meter DIR/servers/a >> RESULTS/a.meter         # beside it
    switchback wait DIR && switchback --config DIR/client.toml init              # on one machine
    python -m benchmarks.machines send DIR RESULTS --index 0 --count 4 --row ROW # on each sender
    python -m benchmarks.machines conduct DIR RESULTS --row ROW                  # on one machine
    python -m benchmarks.machines collect DIR RESULTS                            # there, after the senders
    python -m benchmarks.machines report RESULTS --fault-at 30                   # with all results gathered

`send` and `conduct` take the same options, which are the load options of `scale.py`. `conduct` prints the
Unix time at which the load starts. Cause the faults by your own means. The machines' clocks must agree.
"""

import argparse
import contextlib
import json
import os
import sys
import threading
import time
from pathlib import Path

import msgspec
import psutil

from benchmarks import bulk, bulk_totals, machines_report, scale
from benchmarks.machines_report import Conducted, Halt, Sample
from benchmarks.main_job import Reader
from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy import processes
from switchback.deploy.bundle import Bundle
from switchback.deploy.install import Install
from switchback.errors import NotFoundError, UnavailableError

STATUS_EVERY_S = 5


def meter(options: argparse.Namespace) -> None:
    """Each second, a line with what one server has used in it."""
    bundle = Bundle(options.bundle.resolve())
    used_s: dict[psutil.Process, float] = {}
    packets = _packets()
    while True:
        time.sleep(1 - time.time() % 1)
        cores: dict[str, float] = {}
        memory_bytes = 0
        for process, role in processes.find([bundle])[bundle].items():
            with contextlib.suppress(psutil.Error):
                before_s, used_s[process] = used_s.get(process, 0), sum(process.cpu_times()[:2])
                name = " ".join(process.cmdline()[4:]) if role == "worker" else role
                cores[f"{name} {process.pid}"] = round(used_s[process] - before_s, 2)
                memory_bytes += process.memory_info().rss
        machine, packets_before, packets = psutil.cpu_times_percent(), packets, _packets()
        shares = round(1 - (machine.idle + machine.iowait) / 100, 2), round(machine.steal / 100, 2)
        sample = Sample(int(time.time()), cores, memory_bytes, *shares, packets - packets_before)
        print(msgspec.json.encode(sample).decode(), flush=True)


def _packets() -> int:
    """In and out, on the network interface that has carried most, other than loopback."""
    interfaces = psutil.net_io_counters(pernic=True)
    return max((n.packets_sent + n.packets_recv for name, n in interfaces.items() if name != "lo"), default=0)


def send(options: argparse.Namespace) -> None:
    """It learns the start of the load from that of the experiments."""
    config, load = Install(options.install).config, bulk.load_of(options)
    while True:
        with contextlib.suppress(NotFoundError, UnavailableError):
            listed = Client(config).get("/v1/experiments")["experiments"]
            if len(listed) == len(load.experiment_names):
                break
        time.sleep(1)
    start_s = listed[0]["start_us"] / 1e6 + scale.head_start_s(options)
    load = msgspec.structs.replace(load, start=start_s)
    sent = bulk.send(config, load, options.processes, options.index, options.count)
    (options.results / f"{options.index}.sent").write_bytes(msgspec.json.encode(sent))


def conduct(options: argparse.Namespace) -> None:
    """Create the experiments, halt those that are to be halted, and note seals and owners as a user can."""
    install = Install(options.install)
    os.environ[CONFIG_VARIABLE] = str(install.config_path)
    load, begun_s = scale.create(options, install)
    print(int(load.start), flush=True)
    seen = Conducted(load, begun_s)
    reader = Reader(Client(), begun_s, load.block, load.clusters)
    reader.until_s = load.end - load.block
    halting = [threading.Thread(target=_halt, args=(seen, number)) for number in range(len(load.halts))]
    for thread in reader, *halting:
        thread.start()
    while time.time() < load.end or (reader.is_alive() and time.time() < load.end + load.drain):
        time.sleep(STATUS_EVERY_S - (time.time() - load.start) % STATUS_EVERY_S)
        with contextlib.suppress(UnavailableError):
            servers = Client(patience_s=0).get("/v1/status")["servers"]
            seen.owners[int(time.time())] = {
                shard: each["name"] for each in servers for shard in each["shards"]
            }
            loads = {each["name"]: [each["streams"], each["load_bytes_per_s"]] for each in servers}
            print(int(time.time() - load.start), json.dumps(loads), flush=True)
    for thread in halting:
        thread.join()
    seen.seal_delays_s = [block["delay_s"] for block in list(reader.blocks.values())]
    (options.results / "conducted").write_bytes(msgspec.json.encode(seen))


def _halt(seen: Conducted, number: int) -> None:
    asked_s = scale.halt(seen.load, number)
    seen.halts.append(Halt(int(asked_s), time.time() - asked_s))


def collect(options: argparse.Namespace) -> None:
    seen = msgspec.json.decode((options.results / "conducted").read_bytes(), type=Conducted)
    ended_s = seen.load.end + seen.load.closing + 1
    holdings = bulk_totals.collect(Install(options.install), seen.load, seen.begun_s, ended_s)
    (options.results / "held").write_bytes(msgspec.json.encode(holdings))


def report(options: argparse.Namespace) -> None:
    figures = machines_report.figures(options.results, options.fault_at, options.cut_off)
    scale.show(figures, options.json)
    if figures["problems"]:
        sys.exit("The run failed.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    for command in meter, send, conduct, collect, report:
        each = commands.add_parser(command.__name__, help=command.__doc__)
        each.set_defaults(command=command)
        if command is not report:
            each.add_argument("bundle" if command is meter else "install", type=Path)
        if command is not meter:
            each.add_argument("results", type=Path)
        if command in (send, conduct):
            scale.add_load_options(each)
        if command is send:
            each.add_argument("--index", type=int, default=0)
            each.add_argument("--count", type=int, default=1)
        if command is report:
            each.add_argument("--fault-at", type=int, help="seconds into the load")
            each.add_argument("--cut-off", nargs="+", default=[], help="the servers that were")
            each.add_argument("--json", action="store_true")
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
