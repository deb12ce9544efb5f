"""How long batches wait when the worst server is lost under load: it leads etcd, and is the assigner.

    python -m benchmarks.failover --row farepath|tenfold [--at 40] [--follower] [--vanish [--apart 140]]

It takes the options of `benchmarks.scale`. Times are seconds from the loss. The server's processes are
killed, so its machine tells every caller. With `--vanish` its packets are dropped first, as in a power cut,
which needs network namespaces. `--apart` then deals the servers to three regions, with the nodes near all of
them.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec

from benchmarks import bulk, bulk_totals, scale
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.metadata.etcd import EtcdMeta
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.server.placement.heartbeat_loop import ASSIGNED
from verification.harness import distance, etcd, network, sandbox
from verification.harness.servers import Servers

STEPS = {"found_dead": "is down", "replayed": "owning the shard"}
"""What the survivors log at each."""


async def choose_victim(install: Install, leads: bool) -> str:
    """Of those that run etcd, the one with the most shards."""
    names = [member.name for member in install.manifest().members]
    meta = EtcdMeta([install.manifest().server(names[0]).etcd_url], install.bundle(names[0]).tls())
    try:
        last = (await meta.transact(read=[ASSIGNMENT])).entries[ASSIGNMENT]
        assignment = decode_assignment(last.value)
        victim = max(names, key=[owner.partition("/")[0] for owner in assignment.owners.values()].count)
        leader = victim if leads else next(name for name in names if name != victim)
        new = msgspec.msgpack.encode(msgspec.structs.replace(assignment, assigner=leader))
        put = {ASSIGNMENT: new, ASSIGNED: b""}
        if not (await meta.transact(expect={ASSIGNMENT: last.revision}, put=put)).succeeded:
            return await choose_victim(install, leads)
    finally:
        await meta.close()
    states = {name: etcd.call(install, name, "maintenance/status") for name in names}
    for name, state in states.items():
        if name != leader and state["leader"] == state["header"]["member_id"]:
            etcd.call(
                install,
                name,
                "maintenance/transfer-leadership",
                targetID=states[leader]["header"]["member_id"],
            )
    return victim


def steps_s(install: Install, lost_s: float) -> dict[str, list[float]]:
    """When the first and the last survivor took each."""
    found: dict[str, list[float]] = {}
    for server in install.manifest().servers:
        for line in install.bundle(server.name).log_file.read_text().splitlines():
            for step in (step for step, words in STEPS.items() if words in line):
                if 0 < (after_s := datetime.fromisoformat(json.loads(line)["ts"]).timestamp() - lost_s) < 15:
                    found.setdefault(f"{step}_s", []).append(after_s)
    return {step: [min(times_s), max(times_s)] for step, times_s in found.items()}


def strike(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def on_hosts(options: argparse.Namespace) -> Iterator[Install]:
    sandbox.set_up()
    with tempfile.TemporaryDirectory() as folder:
        servers = Servers(options.keep or Path(folder), options.servers)
        os.environ[CONFIG_VARIABLE] = str(servers.config_path)
        os.environ["SWITCHBACK_PROCESSES"] = str(options.server_processes or options.cores or 2)
        if options.apart:
            distance.set_apart([servers.names[first::3] for first in range(3)], [options.apart] * 3)
            servers.boot(["a/1", "b/1", "c/1"])
        else:
            servers.boot()
        try:
            yield servers
        finally:
            servers.down()


def main() -> None:
    parser = scale.parser(__doc__)
    parser.add_argument("--at", type=int, default=40, help="seconds into the load")
    parser.add_argument("--after", type=int, default=16, help="seconds of load after the loss")
    parser.add_argument("--vanish", action="store_true")
    parser.add_argument("--apart", type=float, default=0, help="the round trip in milliseconds")
    parser.add_argument("--follower", action="store_true", help="another server leads and assigns")
    options = parser.parse_args()
    options.seconds = options.at + options.after
    if options.vanish and os.getpid() != 1:
        result = sandbox.run("benchmarks.failover", *sys.argv[1:])
        print(result.stdout, end="")
        sys.exit(result.returncode)
    with (on_hosts if options.vanish else scale.installed)(options) as install, ThreadPoolExecutor() as pool:
        load, begun_s = scale.create(options, install)
        sending = pool.submit(bulk.send, install.config, load, options.processes)
        time.sleep(max(0, load.start + options.at - 4 - time.time()))
        victim = asyncio.run(choose_victim(install, not options.follower))
        pids = next(list(server.pids) for server in install.servers() if server.name == victim)
        time.sleep(4)
        lost_s = time.time()
        if options.vanish:
            network.run(*network.prefix(victim), "ip", "route", "replace", "blackhole", "default")
            network.run(*network.prefix(victim), "ip", "route", "add", "blackhole", network.gateway(victim))
        strike(pids, signal.SIGSTOP)  # So that none sees another end.
        strike(pids, signal.SIGKILL)
        sent = sending.result()
        holdings = bulk_totals.collect(install, load, begun_s, sent.ended_s)
        waits_s, second = sent.record.lengths_s, int(lost_s)
        figures: dict[str, Any] = {
            "problems": (sent.problems(load) + bulk_totals.differences(sent, holdings))[:10],
            "excluded_as_clock": sum(held.doubted for held in holdings["eviction"].values()),
            **steps_s(install, lost_s),
            "worst_wait_each_s": [
                waits_s("answer", s, s + 1).get("worst") for s in range(second - 2, second + 10)
            ],
            "reconnections_each_s": [
                sent.record.total("reconnections", s, s + 1) for s in range(second, second + 12)
            ],
            "sender_stall_s": sent.stall_s,
            "load_average": os.getloadavg()[0],
            "wait_before_s": waits_s("answer", second - 15, second - 5),
            "wait_s": waits_s("answer", second - 2),
        }
    scale.show(figures, options.json)
    if figures["problems"]:
        sys.exit("The run failed.")


if __name__ == "__main__":
    main()
