"""The bulk sender: many distinct nodes, each with its own connection and stream, at little cost.

    export SWITCHBACK_CONFIG=client.toml
    python benchmarks/bulk.py create --clusters 400 --experiments 10
    python benchmarks/bulk.py send --clusters 400 --nodes 30000 --rate 20e6 --seconds 120 \\
        --processes 8 --index 0 --count 4 --out sent-0.json
    python benchmarks/bulk.py check sent-*.json

Sizes are for all machines together. The first cluster has a quarter of the nodes and of the load, and one
node in 500 sends 30 times what its neighbours do. `check` needs experiments that nobody else has sent to.
"""

import argparse
import asyncio
import datetime
import gc
import json
import math
import multiprocessing
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from fractions import Fraction
from pathlib import Path
from random import Random

import msgspec
import uvloop
from behind_the_api import OpenBlock
from bulk_node import LATENCY_UNIT, METRICS, Counts, Node, Shared, Source
from main_job import COMMAND, EXPERIMENT

from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.config import ClientConfig, load_config
from switchback.node.link.tls import TlsConnection, open_tls
from switchback.wire.stamp import Status

HOT_EVERY, HOT_TIMES = 500, 30


class Load(msgspec.Struct, frozen=True, kw_only=True):
    clusters: int = 40
    nodes: int = 3000
    rate: float = 2e6
    seconds: float = 60.0
    ramp: float = 10.0
    """Seconds over which the nodes connect, before the load starts."""
    start: float = 0.0
    """Unix time at which the load starts. By default, after the ramp."""
    lifetime: float = 0.0
    """Churn: a node closes after about this many seconds, and a new one takes its place."""
    busiest: float = 0.25
    """The first cluster's share. With 0, all clusters are alike."""
    backlog: float = 0.0
    """`cut` clusters are cut off for `outage` seconds, and record this many seconds' worth meanwhile."""
    cut: int = 1
    outage: float = 30.0
    precision: str = ""
    """Of the latency, as in an experiment file. Rows are drawn already rounded, so that sums stay exact."""
    reuse: int = 1
    """How often each random row is sent, by different nodes. More leaves more CPU to the servers."""
    drain: float = 120.0
    """How long to wait for the last answers."""


class Sent(msgspec.Struct):
    """What some senders recorded. `totals` is by experiment, then cluster."""

    counts: dict[str, int]
    totals: dict[str, dict[str, list[int]]]
    """All measurements, the confirmed ones, and the sum of each metric over those."""
    acknowledged_by_s: dict[int, int]
    connections_by_s: dict[int, int]
    """By Unix second."""
    longest_wait_s: float
    """From a batch's cut to its answer."""
    stall_s: float
    """The most that a sender's own timer was late under load. Over a second, it was the bottleneck."""
    unfinished: int
    caught_up_s: float
    """From the end of the outage until the last of its batches was answered."""
    ended_s: float
    cpu_s: float


def cluster_names(count: int) -> list[str]:
    return [f"cache-{number:02}" for number in range(1, count + 1)]


def experiment_names(count: int) -> list[str]:
    return ["eviction", *(f"other-{number}" for number in range(1, count))]


def layout(load: Load) -> list[tuple[str, float]]:
    """Each node's cluster and rate."""
    first, *others = names = cluster_names(load.clusters)
    big = int(load.nodes * load.busiest) if others else 0
    rest = others if big else names
    clusters = [first] * big + [rest[n % len(rest)] for n in range(load.nodes - big)]
    weights = [HOT_TIMES if n % HOT_EVERY == n // HOT_EVERY % HOT_EVERY else 1 for n in range(load.nodes)]
    for part in (slice(big), slice(big, None)):
        scale = load.rate / load.nodes * len(weights[part]) / max(1, sum(weights[part]))
        weights[part] = [weight * scale for weight in weights[part]]
    return list(zip(clusters, weights, strict=True))


def experiment_files(
    clusters: int, experiments: int, block_s: int, start_s: int, precision: str
) -> list[str]:
    files = []
    for name in experiment_names(experiments):
        text = EXPERIMENT.format(
            clusters=json.dumps(cluster_names(clusters)),
            start=datetime.datetime.fromtimestamp(start_s, datetime.UTC).isoformat(),
            block_s=block_s,
            washout_ms=block_s * 250,
            seed=int.from_bytes(os.urandom(4)),
        )
        text = text.replace('name = "eviction"', f'name = "{name}"').replace("policy =", f"{name}-policy =")
        files.append(text.replace("0.99]", f'0.99], precision = "{precision}"') if precision else text)
    return files


def create(clusters: int, experiments: int, block_s: int, precision: str = "") -> int:
    """Return the experiments' start, in Unix seconds, once it has passed."""
    start_s = int(time.time() + 3 + experiments * 1.5)
    for text in experiment_files(clusters, experiments, block_s, start_s, precision):
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            print(text, file=file, flush=True)
            subprocess.run([*COMMAND, "create", file.name], check=True, stdout=subprocess.DEVNULL)
    time.sleep(max(0, start_s + 0.5 - time.time()))
    return start_s


class Process:
    """Runs every `count`th node."""

    def __init__(self, config: ClientConfig, load: Load) -> None:
        self._load, self._tls = load, config.tls()
        self._shared = Shared(
            config.node_token, config.ingest, Source(load.precision, load.reuse), Counts(), Random()
        )
        self._end_s = load.start + load.seconds
        self._caught_up_s = self._last_cut_s = self._stall_s = 0.0
        self._acknowledged_by_s: dict[int, int] = {}
        self._connections_by_s: Counter[int] = Counter()
        self._closing: set[asyncio.Task[None]] = set()

    async def run(self, index: int, count: int) -> Sent:
        mine = list(enumerate(layout(self._load)))[index::count]
        watching = asyncio.create_task(self._watch())
        slots = [asyncio.create_task(self._slot(f"bulk-{number}", *node)) for number, node in mine]
        deadline_s = self._end_s + self._load.drain
        done, stuck = await asyncio.wait(slots, timeout=deadline_s - time.time())
        if self._closing:
            done |= (await asyncio.wait(self._closing, timeout=deadline_s - time.time()))[0]
        for task in done:
            task.result()
        watching.cancel()
        totals: dict[str, dict[str, list[int]]] = defaultdict(dict)
        for (cluster, stamps), sums in self._shared.source.totals.items():
            for stamp in stamps:
                confirmed = sums if stamp.status is Status.CONFIRMED else [0] * len(sums)
                _add(totals[stamp.experiment], cluster, [sums[0], *confirmed])
        return Sent(
            msgspec.structs.asdict(self._shared.counts),
            totals,
            self._acknowledged_by_s,
            dict(self._connections_by_s),
            self._shared.counts.longest_wait_us / 1e6,
            self._stall_s,
            len(stuck) + len(self._closing),
            self._caught_up_s,
            self._last_cut_s + 0.1,
            time.process_time(),
        )

    async def _watch(self) -> None:
        before = 0
        while True:
            second = int(time.time())
            await asyncio.sleep(second + 1.001 - time.time())
            if self._load.start <= second < self._end_s - 1:
                self._stall_s = max(self._stall_s, time.time() - second - 1)
            self._acknowledged_by_s[second] = self._shared.counts.acknowledged - before
            before = self._shared.counts.acknowledged

    async def _open(self, address: str) -> TlsConnection:
        connection = await open_tls(self._tls, address)
        self._shared.counts.connections += 1
        self._connections_by_s[int(time.time())] += 1
        return connection

    async def _slot(self, name: str, cluster: str, rate: float) -> None:
        """One node after another."""
        load, random = self._load, self._shared.random
        await asyncio.sleep(random.uniform(0, load.ramp * 0.8))
        while time.time() < self._end_s:
            node = Node(cluster, name, rate, self._open, self._shared)
            await node.ready.wait()
            await node.run_until(load.start)
            node.begin()
            if load.backlog and cluster in cluster_names(load.cut):
                await self._sit_out(node)
            life_s = load.lifetime * random.uniform(0.5, 1.5) if load.lifetime else math.inf
            await node.run_until(min(self._end_s, time.time() + life_s))
            node.close()
            self._last_cut_s = time.time()
            self._closing.add(node.sending)
            node.sending.add_done_callback(self._closing.discard)

    async def _sit_out(self, node: Node) -> None:
        """With an outage shorter than the backlog, time is squeezed, but batches and rows are as many."""
        load = self._load
        node.sending.cancel()
        node.speed = load.backlog / load.outage
        await node.run_until(load.start + load.outage)
        node.cut()
        node.speed = 1
        await asyncio.sleep(self._shared.random.uniform(0, 0.8))
        node.sending = asyncio.create_task(node.link.run())
        spool = node.link.spool
        last_seq = spool.progress.next_seq
        while spool.unanswered_seq < last_seq:
            await node.run_until(time.time() + 0.25)
        self._caught_up_s = time.time() - load.start - load.outage


def _add(totals: dict[str, list[int]], key: str, amounts: list[int]) -> None:
    totals[key] = [a + b for a, b in zip(totals.get(key, [0] * len(amounts)), amounts, strict=True)]


def _run_process(config: ClientConfig, load: Load, index: int, count: int) -> Sent:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    gc.set_threshold(50_000, 20, 100)
    return uvloop.run(Process(config, load).run(index, count))


def merge(parts: list[Sent]) -> Sent:
    totals: dict[str, dict[str, list[int]]] = defaultdict(dict)
    counts: Counter[str] = Counter()
    by_s: Counter[int] = Counter()
    for part in parts:
        counts.update(part.counts)
        by_s.update(part.acknowledged_by_s)
        for experiment, clusters in part.totals.items():
            for cluster, amounts in clusters.items():
                _add(totals[experiment], cluster, amounts)
    return Sent(
        {name: count for name, count in counts.items() if name != "longest_wait_us"},
        dict(totals),
        dict(sorted(by_s.items())),
        dict(sum((Counter(part.connections_by_s) for part in parts), Counter())),
        max(part.longest_wait_s for part in parts),
        max(part.stall_s for part in parts),
        sum(part.unfinished for part in parts),
        max(part.caught_up_s for part in parts),
        max(part.ended_s for part in parts),
        sum(part.cpu_s for part in parts),
    )


def send(config: ClientConfig, load: Load, processes: int, index: int = 0, count: int = 1) -> Sent:
    """Be machine `index` of `count`."""
    load = msgspec.structs.replace(load, start=load.start or time.time() + load.ramp + 1)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        shares = [(index + number * count, processes * count) for number in range(processes)]
        runs = [pool.submit(_run_process, config, load, *share) for share in shares]
        return merge([run.result() for run in runs])


def check(
    client: Client, sent: Sent, patience_s: float = 120, unsealed: Sequence[OpenBlock] = ()
) -> list[str]:
    """Wait for the last blocks to seal, and return every difference from the seals.

    `unsealed` stand in for the seals of blocks that end too far ahead to wait for.

    A seal's sum is a float64. One that is too large to hold every `LATENCY_UNIT` may be off by its last bit.
    """
    problems = [f"{sent.unfinished} streams did not finish"] if sent.unfinished else []
    if not 0 < sent.counts["acknowledged"] == sent.counts["recorded"]:
        problems.append(f"not everything was acknowledged: {sent.counts}")
    deadline_s = time.time() + patience_s
    for experiment, clusters in sent.totals.items():
        while True:
            sealed: dict[str, list] = {}
            rounding: Counter[str] = Counter()
            until_us = dict.fromkeys(clusters, 0)
            for block in sealed_blocks(client, experiment):
                counts = block.counts
                confirmed = counts.included + counts.washout
                sums = [Fraction(block.metrics[metric].confirmed_sum) for metric in METRICS]
                sums[0] /= Fraction(LATENCY_UNIT)
                rounding[block.cluster] += math.ulp(sums[0]) / 2 if sums[0] > 2**53 else 0
                _add(sealed, block.cluster, [confirmed + counts.excluded, confirmed, *sums])
                until_us[block.cluster] = block.end_us
            for each in unsealed:
                if each.experiment == experiment:
                    sums = [each.sums[metric] for metric in METRICS]
                    sums[0] /= Fraction(LATENCY_UNIT)
                    _add(sealed, each.cluster, [each.count, each.confirmed, *sums])
                    if until_us.get(each.cluster) == each.start_us:
                        until_us[each.cluster] = each.end_us
            if min(until_us.values()) >= sent.ended_s * 1e6 or time.time() > deadline_s:
                break
            time.sleep(1)
        for cluster, amounts in clusters.items():
            if cluster in sealed and abs(sealed[cluster][2] - amounts[2]) <= rounding[cluster]:
                sealed[cluster][2] = amounts[2]
            if sealed.get(cluster) != amounts:
                found = [int(amount) for amount in sealed.get(cluster, ())]
                problems.append(f"{experiment} {cluster}: sent {amounts}, sealed {found}")
    return problems


def add_load_options(parser: argparse.ArgumentParser) -> None:
    for field in msgspec.structs.fields(Load):
        parser.add_argument(f"--{field.name}", type=field.type, default=field.default)
    parser.add_argument("--processes", type=int, default=2)


def load_of(options: argparse.Namespace) -> Load:
    return Load(**{name: getattr(options, name) for name in Load.__struct_fields__})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    creating, sending, checking = map(commands.add_parser, ("create", "send", "check"))
    creating.add_argument("--clusters", type=int, default=40)
    creating.add_argument("--experiments", type=int, default=1)
    creating.add_argument("--block", type=int, default=10, help="seconds")
    add_load_options(sending)
    sending.add_argument("--index", type=int, default=0)
    sending.add_argument("--count", type=int, default=1)
    sending.add_argument("--out", type=Path, required=True)
    checking.add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "create":
        print(create(options.clusters, options.experiments, options.block))
    elif options.command == "send":
        sent = send(load_config(), load_of(options), options.processes, options.index, options.count)
        options.out.write_bytes(msgspec.json.encode(sent))
        print(json.dumps({**sent.counts, "unfinished": sent.unfinished, "cpu_s": round(sent.cpu_s, 1)}))
    else:
        sent = merge([msgspec.json.decode(file.read_bytes(), type=Sent) for file in options.files])
        if problems := check(Client(), sent):
            sys.exit("\n".join([*problems[:20], f"{len(problems)} differences"]))
        print(
            f"{sent.counts['recorded']:,} measurements: counts and sums equal the seals in each experiment."
        )


if __name__ == "__main__":
    main()
