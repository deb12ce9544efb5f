"""How soon ten late minutes of Farepath's busiest cluster are sealed, and who is busy meanwhile.

    python -m benchmarks.catch_up [--kill 3] [--batches 60] [--processes 12] [--nodes 950] [--hot 3]

Real SDK nodes are cut off in a network namespace, and record ten minutes' worth in 75 s. So blocks last 3 s,
and the rig asks for each cut: 60 of them, as a node that cannot send makes, or 600 to see the cost of small
batches. A hot node has 30 times the rows, and a process of its own. `--kill` kills the shard's server that
many seconds after the heal. It fails unless the seals hold every measurement.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier
from typing import NamedTuple

import psutil

import switchback
from benchmarks import bulk
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from verification.harness import network, sandbox

BLOCK_S, PATIENCE_S, POLL_S = 3, 200, 0.2


class Part(NamedTuple):
    """Of one process of nodes."""

    recorded: int
    done_s: list[float]
    """When each node had every answer, in Unix time."""
    cpu_s: float


def work(options: argparse.Namespace, names: list[str], rows: int, turn: Barrier, out: "Queue[Part]") -> None:
    logging.disable(logging.WARNING)
    network.enter(network.NODES)
    spool = tempfile.mkdtemp()
    nodes = [
        switchback.connect("cache-01", name=name, spool_dir=spool, spool_bytes=2 << 30) for name in names
    ]
    values = [(random.lognormvariate(0.7, 0.6), int(random.random() < 0.55)) for _ in range(rows + 50_000)]
    assert all(node.wait_ready(PATIENCE_S) for node in nodes)
    turn.wait()
    turn.wait()  # The cut has begun.

    async def record() -> None:
        began_s = time.time()
        for batch in range(options.batches):
            for node in nodes:
                at, begin = random.randrange(len(values) - rows), node.begin
                for latency, hit in values[at : at + rows]:
                    begin().record(latency_ms=latency, hit=hit, error=0)
            await asyncio.gather(*(node.flush_async(0) for node in nodes))
            await asyncio.sleep(began_s + (batch + 1) * options.cut_s / options.batches - time.time())

    asyncio.run(record())
    turn.wait()
    cpu_s, done_s, left = time.process_time(), list[float](), nodes
    while left:
        time.sleep(POLL_S)
        left = [
            node for node in left if (of := node.stats()).acknowledged + of.late + of.dropped < of.recorded
        ]
        done_s += [time.time()] * (len(nodes) - len(left) - len(done_s))
    out.put(Part(rows * options.batches * len(nodes), done_s, time.process_time() - cpu_s))
    turn.wait()


def cpu_by_process() -> dict[tuple[str, int], float]:
    """Of the servers' processes, by role and id."""
    used = {}
    for process in psutil.process_iter(["cmdline", "cpu_times"]):
        if "switchback.server" in (words := process.info["cmdline"] or []) and process.info["cpu_times"]:
            role = [*words[words.index("switchback.server") + 2 :], "main"][0]
            used[role, process.pid] = sum(process.info["cpu_times"][:2])
    return used


def measure(options: argparse.Namespace, install: Install) -> None:
    context, plain = multiprocessing.get_context("spawn"), range(options.nodes - options.hot)
    rows = options.rows // options.batches
    shares = [([f"app-{n}" for n in plain[at :: options.processes]], rows) for at in range(options.processes)]
    shares += [([f"hot-{number}"], rows * bulk.HOT_TIMES) for number in range(options.hot)]
    turn, queues = context.Barrier(len(shares) + 1), [context.Queue() for _ in shares]
    begun_s, client = int(time.time()) + 5, Client(install.config)
    bulk.create(bulk.Load(clusters=1, block=BLOCK_S, precision="0.1%"), begun_s)
    for share, queue in zip(shares, queues, strict=True):
        context.Process(target=work, args=(options, *share, turn, queue), daemon=True).start()
    turn.wait()
    time.sleep(max(2, begun_s + 2 - time.time()))
    owner = next(each["name"] for each in client.get("/v1/status")["servers"] if each["shards"])
    with network.dropping(network.between([network.NODES], network.SERVERS)):
        turn.wait()
        turn.wait()
        before = cpu_by_process()
    healed_s, used = time.time(), dict(before)
    last_block, kill_s = int((healed_s - begun_s) // BLOCK_S), options.kill or PATIENCE_S
    while not client.get("/v1/experiments/eviction/blocks", first_block=last_block)["blocks"]:
        assert time.time() < healed_s + PATIENCE_S, "the late blocks were not sealed"
        time.sleep(POLL_S)
        if time.time() > healed_s + kill_s:
            used, kill_s = used | cpu_by_process(), PATIENCE_S
            install.kill(owner)
    sealed_s, by_role = time.time() - healed_s, defaultdict[str, float](float)
    for key, cpu_s in (used | cpu_by_process()).items():
        by_role[key[0]] += cpu_s - before.get(key, 0)
    parts: list[Part] = [queue.get() for queue in queues]
    plain_s = [done_s - healed_s for part in parts[: options.processes] for done_s in part.done_s]
    print(
        f"Sealed {sealed_s:.1f} s after the heal.",
        f"Plain nodes were done after {statistics.median(plain_s):.1f} s",
        f"(median) and {max(plain_s):.1f} s (last), and hot ones after",
        [round(part.done_s[0] - healed_s, 1) for part in parts[options.processes :]],
        f"\nCPU seconds: nodes {sum(part.cpu_s for part in parts):.1f},",
        ", ".join(f"{role} {cpu_s:.1f}" for role, cpu_s in sorted(by_role.items())),
        f"\nThe load average was {os.getloadavg()[0]:.0f}.",
        flush=True,
    )
    counts = [block.counts for block in sealed_blocks(client, "eviction")]
    held = sum(each.included + each.washout + each.excluded for each in counts)
    assert held == (recorded := sum(part.recorded for part in parts)), f"{held} sealed, of {recorded}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, value in {"processes": 12, "nodes": 950, "hot": 3, "batches": 60, "kill": 0.0}.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    parser.add_argument(
        "--rows", type=int, default=290_000, help="of a plain node, so 500,000 a second in all"
    )
    parser.add_argument("--cut-s", type=float, default=75, help="if it is much shorter, the shard splits")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if os.getpid() != 1:
            os.environ["TMPDIR"] = folder
            done = sandbox.run("benchmarks.catch_up", *sys.argv[1:])
            print(done.stdout, end="")
            sys.exit(done.returncode)
        sandbox.set_up()
        names = [f"s{number + 1}" for number in range(3)]
        install = Install(folder, dict(zip(names, map(network.prefix, network.SERVERS), strict=False)))
        os.environ |= {CONFIG_VARIABLE: str(install.config_path), "SWITCHBACK_PROCESSES": "2"}
        install.up(3, hosts=[network.address(host) for host in network.SERVERS[:3]])
        try:
            measure(options, install)
        finally:
            install.kill(*names)


if __name__ == "__main__":
    main()
