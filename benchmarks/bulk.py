"""The bulk sender: many distinct nodes, each with its own connection and stream, at little cost.

`scale.py` runs it on one machine, and `machines.py` on several. Sizes are for all machines together. The
first cluster has a quarter of the nodes and of the load, and one node in 500 sends 30 times what its
neighbours do. A run in which a sender stalls for a second has measured the sender, and fails.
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
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import msgspec

from benchmarks.bulk_node import Node, Record, Shared, Surge
from benchmarks.bulk_rows import Source
from benchmarks.main_job import EXPERIMENT
from switchback.cli.client import Client
from switchback.clock import SECOND_US
from switchback.config import ClientConfig
from switchback.schedule.files import parse_experiment
from switchback.wire.stamp import Status

HOT_EVERY, HOT_TIMES = 500, 30
PAUSE_S = 30
STALL_PROBE_S = 0.05
PASSING_PATIENCE_S = 10.0
"""A passing stream that no server has heard of by then gives up."""


class Load(msgspec.Struct, frozen=True, kw_only=True):
    clusters: int = 40
    experiments: int = 1
    one_in: int = 1
    """Each experiment covers one cluster in so many. The first covers all, as do those that are halted."""
    block: int = 10
    """Seconds, as are all times here."""
    precision: str = ""
    """Of the latency, as in an experiment file. Rows are drawn already rounded, so that sums stay exact."""
    nodes: int = 3000
    clients: int = 0
    """Each node stands for a relay with this many processes."""
    rate: float = 2e6
    seconds: float = 60.0
    ramp: float = 10.0
    """The nodes connect over this time before the load."""
    start: float = 0.0
    """Unix time at which the load starts. By default, after the ramp."""
    redeploy: float = 600.0
    """A deploy replaces each node once in this time, with one deploy after another. With 0, there is none."""
    busiest: float = 0.25
    """The first cluster's share. With 0, all clusters are alike."""
    regions: int = 1
    """Each cluster's nodes are in one. The senders' machines are dealt to them in turn."""
    halts: tuple[int, ...] = ()
    """When, in the load, experiments are halted. Each halt adds an experiment of its own."""
    pause_at: int = 0
    """When, in the load, all experiments are paused for `PAUSE_S`. It is timed as a halt is."""
    surge_at: float = 0.0
    surge_for: float = 0.0
    surge_times: float = 1.0
    """In a surge, the rate of rows is multiplied by this."""
    surge_rise: float = 0.0
    """It takes so long to get there."""
    surge_streams: float = 0.0
    """In a surge, so many passing streams a second each connect, send one batch and close."""
    backlog: float = 0.0
    """`cut` clusters are cut off for `outage` seconds, and record this many seconds' worth meanwhile."""
    cut: int = 1
    outage: float = 30.0
    reuse: int = 1
    """How often each random row is sent, by different nodes. A large batch is packed only once."""
    drain: float = 120.0
    """How long to wait for the last answers. A block that ends within half of this is awaited too."""
    stall: float = 1.0
    """A sender that stalls for this long fails the run. Raise it only if no timing will be used."""

    @property
    def end(self) -> float:
        return self.start + self.seconds

    @property
    def closing(self) -> float:
        """The nodes close over this time after the load."""
        return min(self.ramp / 2, 15)

    @property
    def halted_names(self) -> list[str]:
        return [f"halted-{number}" for number in range(len(self.halts))]

    @property
    def stops(self) -> list[tuple[int, str]]:
        """When each halt or pause is due, and an experiment that shows it."""
        pauses = [(self.pause_at, "eviction")] if self.pause_at else []
        return sorted([*zip(self.halts, self.halted_names, strict=True), *pauses])

    @property
    def experiment_names(self) -> list[str]:
        return ["eviction", *(f"other-{number}" for number in range(1, self.experiments)), *self.halted_names]

    def clusters_of(self, experiment: str) -> list[str]:
        one_in = self.one_in if experiment.startswith("other-") else 1
        return cluster_names(self.clusters)[self.experiment_names.index(experiment) % one_in :: one_in]


Totals = dict[str, dict[str, list[int]]]
"""By experiment, then cluster: all measurements, the confirmed ones, and each metric's sum over those."""


class Sent(msgspec.Struct):
    record: Record
    totals: Totals
    unfinished: int
    caught_up_s: float
    """From the end of the outage until the last of its batches was answered."""
    ended_s: float
    cpu_s: float

    @property
    def stall_s(self) -> float:
        """The most that a sender's own timer was late, from the start of the load."""
        return self.record.lengths_s("own_timer")["worst"]

    def problems(self, load: Load) -> list[str]:
        recorded, acknowledged = self.record.total("recorded"), self.record.total("acknowledged")
        problems = [f"{self.unfinished} streams did not finish"] if self.unfinished else []
        if not 0 < acknowledged == recorded:
            problems.append(f"{acknowledged:,} measurements were acknowledged, of {recorded:,}")
        if self.stall_s >= load.stall:
            problems.append(f"a sender stalled for {self.stall_s:.1f} s, so give the senders more cores")
        return problems


def cluster_names(count: int) -> list[str]:
    return [f"cache-{number:02}" for number in range(1, count + 1)]


def layout(load: Load) -> list[tuple[str, float]]:
    """Each node's cluster and rate."""
    first, *others = names = cluster_names(load.clusters)
    big = int(load.nodes * load.busiest) if others else 0
    rest = others if big else names
    clusters = [first] * big + [rest[n % len(rest)] for n in range(load.nodes - big)]
    weights = [HOT_TIMES if n % HOT_EVERY == n // HOT_EVERY % HOT_EVERY else 1.0 for n in range(load.nodes)]
    for part in (slice(big), slice(big, None)):
        scale = load.rate / load.nodes * len(weights[part]) / max(1, sum(weights[part]))
        weights[part] = [weight * scale for weight in weights[part]]
    return list(zip(clusters, weights, strict=True))


def by_region(load: Load) -> list[list[str]]:
    """Each region's clusters. The regions have about as many nodes each."""
    sizes = Counter(cluster for cluster, _ in layout(load))
    regions: list[list[str]] = [[] for _ in range(load.regions)]
    for cluster in cluster_names(load.clusters):
        min(regions, key=lambda clusters: sum(sizes[each] for each in clusters)).append(cluster)
    return regions


def experiment_files(load: Load, start_s: int) -> list[str]:
    files = []
    for name in load.experiment_names:
        text = EXPERIMENT.format(
            clusters=json.dumps(load.clusters_of(name)),
            start=datetime.datetime.fromtimestamp(start_s, datetime.UTC).isoformat(),
            block_s=load.block,
            washout_ms=load.block * 250,
            seed=int.from_bytes(os.urandom(4)),
        )
        text = text.replace('name = "eviction"', f'name = "{name}"').replace("policy =", f"{name}-policy =")
        files.append(
            text.replace("0.99]", f'0.99], precision = "{load.precision}"') if load.precision else text
        )
    return files


def create(load: Load, start_s: int) -> None:
    """Without the command, whose own start could use up the time until theirs."""
    for text in experiment_files(load, start_s):
        Client().post(
            "/v1/experiments", {"experiment": parse_experiment(text.encode(), "the load").experiment}
        )


async def _sleep_until(unix_s: float) -> None:
    await asyncio.sleep(unix_s - time.time())


class Process:
    """Runs its share of one region's nodes."""

    def __init__(self, config: ClientConfig, load: Load) -> None:
        self._load = load
        from_us = int((load.start + load.surge_at) * SECOND_US)
        to_us, rise_us = from_us + int(load.surge_for * SECOND_US), int(load.surge_rise * SECOND_US)
        surge = Surge(from_us, to_us, load.surge_times, rise_us)
        self._shared = Shared(config, Source(load.precision, load.reuse), surge, load.clients)
        self._caught_up_s = self._last_cut_s = 0.0
        self._recording: set[Node] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        """Those that have not yet ended well."""

    async def run(self, index: int, count: int) -> Sent:
        load = self._load
        watching = [asyncio.create_task(each) for each in (self._watch_for_stalls(), self._await_halts())]
        clusters = set(by_region(load)[index % load.regions])
        nodes = [(number, node) for number, node in enumerate(layout(load)) if node[0] in clusters]
        for number, node in nodes[index // load.regions :: count // load.regions]:
            self._keep(asyncio.create_task(self._slot(f"bulk-{number}", *node)))
        self._keep(asyncio.create_task(self._pass_streams(load.surge_streams / count)))
        while self._tasks and time.time() < load.end + load.drain:
            await asyncio.sleep(0.5)
            for task in [*watching, *self._tasks]:
                if task.done() and not task.cancelled():
                    task.result()
        totals: Totals = defaultdict(dict)
        for (cluster, stamps), sums in self._shared.source.totals.items():
            for stamp in stamps:
                confirmed = sums if stamp.status is Status.CONFIRMED else [0] * len(sums)
                add(totals[stamp.experiment], cluster, [sums[0], *confirmed])
        figures = len(self._tasks), self._caught_up_s, self._last_cut_s + 0.1
        return Sent(self._shared.record, totals, *figures, time.process_time())

    def _keep(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._forget_unless_failed)

    def _forget_unless_failed(self, task: asyncio.Task[None]) -> None:
        if task.cancelled() or not task.exception():
            self._tasks.remove(task)

    async def _watch_for_stalls(self) -> None:
        await _sleep_until(self._load.start - 1)
        gc.freeze()
        while True:
            due_s = time.time() + STALL_PROBE_S
            await asyncio.sleep(STALL_PROBE_S)
            self._shared.record.waited("own_timer", due_s)

    async def _await_halts(self) -> None:
        for after_s, name in self._load.stops:
            await _sleep_until(self._load.start + after_s - 0.2)
            for node in self._recording:
                node.await_halt(name, self._load.start + after_s)

    async def _slot(self, name: str, cluster: str, rate: float) -> None:
        """One node after another."""
        load, random = self._load, self._shared.random
        await _sleep_until(load.start - load.ramp * random.uniform(0.2, 1))
        end_s = load.end + random.uniform(0, load.closing)
        replaced_s = load.start + random.uniform(0, load.redeploy) if load.redeploy else math.inf
        while True:
            node = Node(cluster, name, rate, self._shared)
            await node.informed.wait()
            await _sleep_until(load.start)
            node.begin()
            self._recording.add(node)
            if load.backlog and cluster in cluster_names(load.cut) and time.time() < load.start + load.outage:
                await self._sit_out(node)
            await _sleep_until(min(end_s, replaced_s))
            self._recording.remove(node)
            self._close(node)
            if time.time() >= load.end:
                return
            replaced_s += load.redeploy

    def _close(self, node: Node) -> None:
        node.close()
        self._last_cut_s = time.time()
        self._keep(node.sending)

    async def _pass_streams(self, rate: float) -> None:
        load, random = self._load, self._shared.random
        due_s, clusters = load.start + load.surge_at, cluster_names(load.clusters)
        while (
            rate and (due_s := due_s + random.expovariate(rate)) < load.start + load.surge_at + load.surge_for
        ):
            if due_s > time.time():
                await _sleep_until(due_s)
            cluster = clusters[0] if random.random() < load.busiest else random.choice(clusters)
            self._keep(asyncio.create_task(self._pass(cluster)))

    async def _pass(self, cluster: str) -> None:
        node = Node(cluster, f"passing-{self._shared.random.getrandbits(40)}", 100, self._shared)
        try:
            await asyncio.wait_for(node.informed.wait(), PASSING_PATIENCE_S)
        except TimeoutError:
            if not node.link.introduced:
                self._shared.record.count("gave_up")
                node.sending.cancel()
        else:
            node.begin()
            await asyncio.sleep(0.1)
        self._close(node)

    async def _sit_out(self, node: Node) -> None:
        """With an outage shorter than the backlog, time is squeezed, but batches and rows are as many."""
        load = self._load
        node.sending.cancel()
        node.speed = load.backlog / load.outage
        node.cut()
        await _sleep_until(load.start + load.outage + self._shared.random.uniform(0, 0.8))
        node.cut()
        node.speed = 1
        node.sending = asyncio.create_task(node.link.run())
        last_seq = node.batches.progress.next_seq
        while node.batches.unanswered_seq < last_seq:
            await asyncio.sleep(0.25)
        self._caught_up_s = time.time() - load.start - load.outage


def add(totals: dict[str, list[Any]], key: str, amounts: list[Any]) -> None:
    totals[key] = [a + b for a, b in zip(totals.get(key, [0] * len(amounts)), amounts, strict=True)]


def _run_process(config: ClientConfig, load: Load, index: int, count: int) -> Sent:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    gc.set_threshold(5000, 5, 5)  # Failed calls leave cycles. Collected rarely, they take seconds.
    return asyncio.run(Process(config, load).run(index, count))


def merge(parts: Iterable[Sent]) -> Sent:
    whole = Sent(Record(), {}, 0, 0, 0, 0)
    for part in parts:
        whole.record.absorb(part.record)
        for experiment, clusters in part.totals.items():
            for cluster, amounts in clusters.items():
                add(whole.totals.setdefault(experiment, {}), cluster, amounts)
        whole.caught_up_s = max(whole.caught_up_s, part.caught_up_s)
        whole.ended_s = max(whole.ended_s, part.ended_s)
        whole.unfinished += part.unfinished
        whole.cpu_s += part.cpu_s
    return whole


def send(config: ClientConfig, load: Load, processes: int, index: int = 0, count: int = 1) -> Sent:
    """Be machine `index` of `count`."""
    assert count % load.regions == 0, "each region needs as many machines"
    load = msgspec.structs.replace(load, start=load.start or time.time() + load.ramp + 2)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        shares = [(index + number * count, processes * count) for number in range(processes)]
        runs = [pool.submit(_run_process, config, load, *share) for share in shares]
        return merge(run.result() for run in runs)


def whole_numbers(text: str) -> tuple[int, ...]:
    return tuple(int(each) for each in text.split(",") if each)


def add_load_options(parser: argparse.ArgumentParser) -> None:
    for field in msgspec.structs.fields(Load):
        kind = whole_numbers if field.name == "halts" else field.type
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=kind, default=field.default)


def load_of(options: argparse.Namespace) -> Load:
    return Load(**{name: getattr(options, name) for name in Load.__struct_fields__})
