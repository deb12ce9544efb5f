"""The read model at scale: python benchmarks/reports.py [--clusters 400] [--blocks 1008] [--experiments 1]

Reports are made up as they are fetched, since the real chains would take 7 kB a seal. The time spent making
them is left out. Meanwhile 1,500 sockets each bring the same event loop one message a second, as nodes
would, and "delay" is how long those wait.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import resource
import socket
import struct
import tempfile
import time
from pathlib import Path
from typing import ClassVar

import msgspec
import numpy as np
import psutil
import uvloop

from switchback.analysis.results import results
from switchback.ledger.columns import Run
from switchback.ledger.fold import Fold
from switchback.ledger.seal import Member, Seal
from switchback.ledger.tally import MetricTally
from switchback.log.chain import HEADS, Head, Reports
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import History
from switchback.segments.store import Ref
from switchback.server.results.blocks import block_page, sealed_story
from switchback.server.results.model import ReadModel
from switchback.server.results.panels import Panels
from switchback.wire.batch import TIME_BYTES, Group

MINUTE_US = 60_000_000
STREAMS = 75
VARIANTS = 61
SOCKETS = 1500


def summaries(rng):
    columns = {
        "latency_ms": rng.lognormal(2.5, 0.8, (SLICES, 50_000)).astype(np.float32),
        "hit": (rng.random((SLICES, 50_000)) < 0.8).astype(np.uint8),
        "error": (rng.random((SLICES, 50_000)) < 0.01).astype(np.uint8),
    }
    tallies = {name: MetricTally() for name in columns}
    for name, slices in columns.items():
        for index, column in enumerate(slices):
            rows = len(column)
            group = Group((), (name,), (column.dtype.char,), rows, 0, 0)
            data = bytes(TIME_BYTES * rows) + column.view(np.uint8).reshape(rows, -1).T.tobytes()
            fold = Fold([0], [name])
            fold.add(Run(group, data, 0, 0, 0))
            (piece,) = fold.drain()
            tallies[name].add(index, piece.summary(name))
    return {name: tally.finish() for name, tally in tallies.items()}


class MadeUpReports:
    """One link for each cluster and block, with a seal for each experiment."""

    def __init__(self, histories):
        rng = np.random.default_rng(1)
        self.schedules = [Schedule(history) for history in histories]
        self.metrics = [summaries(rng) for _ in range(VARIANTS)]
        self.roster = tuple(Member(rng.bytes(16).hex(), f"app-{i:05}", "app") for i in range(STREAMS))
        self.spent_s = 0.0

    def ref(self, cluster, block):
        return Ref(cluster.ljust(37), block, 0, bytes(32)) if block >= 0 else None

    async def get(self, ref):
        began = time.thread_time()
        cluster, block, seals = ref.pack.strip(), ref.offset, []
        for schedule in self.schedules:
            (plan,) = schedule.plans(cluster, block, block * 20 * MINUTE_US)
            metrics = self.metrics[hash((cluster, block)) % VARIANTS]
            seals.append(
                Seal(cluster, plan, plan.end_us, (1,), self.roster, (), (50_000,) * SLICES, {}, metrics)
            )
        data = msgspec.msgpack.encode(Reports(1, self.ref(cluster, block - 1), seals))
        self.spent_s += time.thread_time() - began
        return data


def send_for_ever(sockets):
    for sender in itertools.cycle(sockets):
        sender.send(struct.pack("d", time.monotonic()))
        time.sleep(1 / len(sockets))


class Ingest(asyncio.Protocol):
    delays_s: ClassVar[list[float]] = []

    def data_received(self, data):
        self.delays_s.extend(time.monotonic() - sent for (sent,) in struct.iter_unpack("d", data))


@contextlib.asynccontextmanager
async def timed(what, store):
    Ingest.delays_s.clear()
    wall, cpu, spent = time.perf_counter(), time.process_time(), store.spent_s
    yield
    spent = store.spent_s - spent
    wall, cpu = time.perf_counter() - wall - spent, time.process_time() - cpu - spent
    await asyncio.sleep(0.05)
    memory_mb = psutil.Process().memory_info().rss / 1e6
    p99, worst = np.quantile(Ingest.delays_s, [0.99, 1]) * 1000
    print(
        f"{what:24}{wall:9.3f} s{cpu:9.2f} CPU-s{memory_mb:6.0f} MB   delay p99{p99:6.0f}, max{worst:6.0f} ms"
    )


async def main(options, folder, sockets):
    clusters = [f"cache-{i:03}" for i in range(options.clusters)]
    metrics = {"latency_ms": Metric("lower", (0.5, 0.99)), "hit": Metric("higher"), "error": Metric("lower")}
    experiments = [
        Experiment(
            name=f"e{number}",
            weights=dict.fromkeys(clusters, 1.0),
            start_us=0,
            block_us=20 * MINUTE_US,
            washout_us=5 * MINUTE_US,
            blocks=options.blocks,
            seed=number,
            primary="latency_ms",
            metrics=metrics,
        )
        for number in range(options.experiments)
    ]
    histories = [msgspec.structs.replace(History.begin(e), horizon=options.blocks) for e in experiments]
    store, meta = MadeUpReports(histories), SqliteMeta(folder / "meta")

    async def seal_up_to(block):
        for cluster in clusters:
            head = Head(reports=store.ref(cluster, block))
            await meta.transact(put={HEADS + cluster: msgspec.msgpack.encode(head)})

    async def page(first_block):
        return await block_page(model, "e0", clusters, range(first_block, options.blocks), None)

    await seal_up_to(options.blocks - 2)
    for receiver in sockets:
        await asyncio.get_running_loop().create_connection(Ingest, sock=receiver)
    await asyncio.sleep(0.5)
    print(f"{len(clusters) * options.blocks * len(histories):,} seals")
    for start in ("rebuild the index", "restart"):
        model = ReadModel(meta, store, folder / "index")
        async with timed(start, store):
            following = asyncio.create_task(model.run())
            await page(options.blocks)
        if start != "restart":
            following.cancel()
            await asyncio.wait([following])
    print(f"index: {(folder / 'index').stat().st_size / 1e6:,.0f} MB")
    for what in ("results on an empty disk", "results after a restart"):
        panels = Panels(model, folder / "panels")
        for history in histories:
            async with timed(what, store):
                await panels.analyze(history, results)
    print(f"panels: {sum(file.stat().st_size for file in folder.glob('panels/*')) / 1e6:,.0f} MB")
    await seal_up_to(options.blocks - 1)
    for what, work in [
        ("follow one more block", lambda: page(options.blocks)),
        ("a poll with nothing new", lambda: page(options.blocks)),
        ("a page of 1,000 blocks", lambda: page(0)),
        ("one block's story", lambda: sealed_story(model, "e0", clusters[0], 1)),
        ("results with new seals", lambda: panels.analyze(histories[0], results)),
        ("results with none", lambda: panels.analyze(histories[0], results)),
    ]:
        async with timed(what, store):
            await work()
    following.cancel()
    await asyncio.wait([following])
    await meta.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clusters", type=int, default=400)
    parser.add_argument("--blocks", type=int, default=1008)
    parser.add_argument("--experiments", type=int, default=1)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3 * SOCKETS, 3 * SOCKETS))
    senders, receivers = zip(*(socket.socketpair() for _ in range(SOCKETS)), strict=True)
    multiprocessing.Process(target=send_for_ever, args=[senders], daemon=True).start()
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(parser.parse_args(), Path(scratch), receivers))
