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
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks import bulk, bulk_totals, machines_meter, machines_report, recovery_table, scale, time_table
from benchmarks.machines_run import SETTLE_S, Answered, Conducted, Halt, Run, Sealed
from benchmarks.main_job import Reader
from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.bundle import Bundle
from switchback.deploy.install import Install
from switchback.errors import NotFoundError, UnavailableError

STATUS_EVERY_S = 10


def meter(options: argparse.Namespace) -> None:
    """Each second, a line with what one server has used in it."""
    for sample in machines_meter.samples(Bundle(options.bundle.resolve())):
        print(msgspec.json.encode(sample).decode(), flush=True)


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
    """Create the experiments, halt those that are to be halted, and read seals and results as a user can."""
    install = Install(options.install)
    os.environ[CONFIG_VARIABLE] = str(install.config_path)
    load, begun_s = scale.create(options, install)
    print(int(load.start), flush=True)
    seen = Conducted(load, begun_s)
    reader = Reader(Client(), begun_s, load.block, load.clusters)
    reader.until_s = load.end - load.block
    threads = [threading.Thread(target=_halt, args=(seen, number)) for number in range(len(load.stops))]
    threads.append(threading.Thread(target=_ask_for_results, args=(seen, reader)))
    for thread in reader, *threads:
        thread.start()
    while time.time() < load.end or (reader.is_alive() and time.time() < load.end + load.drain):
        with contextlib.suppress(UnavailableError):
            servers = Client(patience_s=0).get("/v1/status")["servers"]
            seen.owners[int(time.time())] = {
                shard: each["name"] for each in servers for shard in each["shards"]
            }
        time.sleep(min(STATUS_EVERY_S, load.seconds / 2))
    for thread in threads:
        thread.join()
    blocks = [block for block in list(reader.blocks.values()) if block["end_us"] / 1e6 > load.start]
    seen.seals = [Sealed(each["cluster"], each["end_us"] / 1e6, each["delay_s"]) for each in blocks]
    (options.results / "conducted").write_bytes(msgspec.json.encode(seen))


def _ask_for_results(seen: Conducted, reader: Reader) -> None:
    """Of every experiment, once the load's last block is sealed everywhere."""
    load = seen.load
    end_s = max(range(seen.begun_s, int(load.end), load.block))
    reader.join(load.end + load.drain - time.time())

    def ask(name: str) -> None:
        asked_s = time.time()
        verdict = Client(patience_s=load.drain).get(f"/v1/experiments/{name}/results")["verdict"]
        seen.results.append(Answered(name, time.time() - end_s, time.time() - asked_s, verdict))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(ask, load.experiment_names if end_s > load.start and not reader.is_alive() else ()))


def _halt(seen: Conducted, number: int) -> None:
    asked_s = scale.halt(seen.load, number)
    seen.halts.append(Halt(int(asked_s), time.time() - asked_s))


def collect(options: argparse.Namespace) -> None:
    """Copy the senders' files here first, since a node that joins late may record after the load."""
    seen = msgspec.json.decode((options.results / "conducted").read_bytes(), type=Conducted)
    parts = (
        msgspec.json.decode(file.read_bytes(), type=bulk.Sent) for file in options.results.glob("*.sent")
    )
    ended_s = max([seen.load.end + seen.load.closing + 1, *(part.ended_s for part in parts)])
    holdings = bulk_totals.collect(Install(options.install), seen.load, seen.begun_s, ended_s)
    (options.results / "held").write_bytes(msgspec.json.encode(holdings))


def report(options: argparse.Namespace) -> None:
    """The figures, and then where the time went."""
    run = Run.read(options.results, options.fault_at, options.settle)
    figures = machines_report.figures(run, options.cut_off)
    scale.show(figures, options.json)
    if not options.json:
        print("\n" + time_table.markdown(run) + "\n\n" + recovery_table.markdown(run))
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
            each.add_argument("--fault-at", type=int, nargs="+", default=[], help="seconds into the load")
            each.add_argument("--settle", type=int, default=SETTLE_S, help="seconds, for the cold start")
            each.add_argument("--cut-off", nargs="+", default=[], help="the servers that were")
            each.add_argument("--json", action="store_true")
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
