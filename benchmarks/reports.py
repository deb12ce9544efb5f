"""The read side at scale: python -m benchmarks.reports [--clusters 400] [--blocks 1008] [--experiments 1]

One server follows every block as it is sealed, and publishes summaries. Then a new process, with an empty
disk, reads them from that server over TLS. It meets the longest stretch of seals that no summary has yet.
With --rebuild the first server starts from whole logs and no summaries, as after an upgrade or a restore.

Only the last few blocks' reports are really stored, since all of them would take 7 kB a seal. The rest are
made up as they are fetched, and the time spent making them is left out. "Delay" is the longest that the
event loop kept a timer waiting.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import resource
import socket
import tempfile
import time
import unittest.mock
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np
import uvloop
from aiohttp import web

from switchback.analysis.results import results
from switchback.deploy.certificates import issue, new_authority
from switchback.ledger.columns import Run
from switchback.ledger.fold import Fold
from switchback.ledger.seal import Member, MetricSummary, Report, Seal
from switchback.ledger.tally import MetricTally
from switchback.log.chain import HEADS, Head, Reports
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.store import Peer, Ref, SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.http import base, peer
from switchback.server.results import follower as follower_module
from switchback.server.results.blocks import block_page, sealed_story
from switchback.server.results.fleet import latest_seals
from switchback.server.results.follower import PUBLISH_REPORTS, PUBLISH_REPORTS_PER_SHARD
from switchback.server.results.reader import Reader
from switchback.server.settings import ServerSettings
from switchback.wire.batch import TIME_BYTES, Group

MINUTE_US = 60_000_000
STREAMS = 75
VARIANTS = 61


def summaries(rng: np.random.Generator) -> dict[str, MetricSummary]:
    columns: dict[str, np.ndarray] = {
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


def histories_of(options: argparse.Namespace) -> list[ExperimentRecord]:
    metrics = {"latency_ms": Metric("lower", (0.5, 0.99)), "hit": Metric("higher"), "error": Metric("lower")}
    experiments = [
        Experiment(
            name=f"e{number}",
            weights={f"cache-{i:03}": 1.0 for i in range(options.clusters)},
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
    return [msgspec.structs.replace(ExperimentRecord.begin(e), horizon=options.blocks) for e in experiments]


class Logs:
    """A store with one link for each cluster and block, which has a seal for each experiment."""

    def __init__(self, records: list[ExperimentRecord], disks: DiskSegments, meta: SqliteMeta) -> None:
        rng = np.random.default_rng(1)
        self.schedules = [Schedule(record) for record in records]
        self.metrics = [summaries(rng) for _ in range(VARIANTS)]
        self.roster = tuple(Member(rng.bytes(16).hex(), f"app-{i:05}", "app") for i in range(STREAMS))
        self.disks, self.meta, self.put = disks, meta, disks.put
        self.heads: dict[str, Ref | None] = dict.fromkeys(sorted(records[0].clusters()))
        self.spent_s = 0.0

    def link(self, cluster: str, block: int, previous: Ref | None) -> bytes:
        """No two seals have the same numbers by slice, so that nothing compresses better than it would."""
        seals, rng = list[Report](), np.random.default_rng([int(cluster[6:]), block])
        for schedule in self.schedules:
            (plan,) = schedule.plans(cluster, block, block * 20 * MINUTE_US) or []
            counts = rng.integers(2_000_000, 6_000_000, SLICES)
            confirmed, metrics = tuple(counts.tolist()), {}
            for name, like in self.metrics[rng.integers(VARIANTS)].items():
                drawn = counts * rng.normal(1, 0.01, SLICES) * like.sum / like.count
                sums = tuple((drawn if name == "latency_ms" else drawn.round()).tolist())
                metrics[name] = msgspec.structs.replace(
                    like,
                    count=sum(confirmed[KEPT]),
                    sum=sum(sums[KEPT]),
                    slice_counts=confirmed,
                    slice_sums=sums,
                )
            seals.append(Seal(cluster, plan, plan.end_us, (1,), self.roster, (), confirmed, {}, metrics))
        return msgspec.msgpack.encode(Reports(1, previous, seals))

    async def get(self, ref: Ref) -> bytes:
        if ref.size:
            return await self.disks.get(ref)
        began, cluster, block = time.thread_time(), ref.pack.strip(), ref.offset
        data = self.link(cluster, block, made_up(cluster, block - 1))
        self.spent_s += time.thread_time() - began
        return data

    async def seal(self, block: int, stored: bool) -> None:
        wall = time.perf_counter()
        for cluster, previous in self.heads.items():
            self.heads[cluster] = made_up(cluster, block)
            if stored:
                (self.heads[cluster],) = await self.put("kept", [self.link(cluster, block, previous)])
        heads = [
            (HEADS + name, msgspec.msgpack.encode(Head(reports=ref))) for name, ref in self.heads.items()
        ]
        for at in range(0, len(heads), 100):
            await self.meta.transact(put=dict(heads[at : at + 100]))
        self.spent_s += 0 if stored else time.perf_counter() - wall


def made_up(cluster: str, block: int) -> Ref | None:
    return Ref(cluster.ljust(37), block, 0, bytes(32)) if block >= 0 else None


@contextlib.asynccontextmanager
async def timed(what: str, logs: Logs) -> AsyncIterator[None]:
    delays_s = [0.0]

    async def tick() -> None:
        while True:
            began = time.perf_counter()
            await asyncio.sleep(0.01)
            delays_s[0] = max(delays_s[0], time.perf_counter() - began - 0.01)

    ticking = asyncio.create_task(tick())
    wall, cpu, spent = time.perf_counter(), time.process_time(), logs.spent_s
    yield
    ticking.cancel()
    spent = logs.spent_s - spent
    wall, cpu = time.perf_counter() - wall - spent, time.process_time() - cpu - spent
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3
    print(
        f"{what:34}{wall:9.3f} s{cpu:9.2f} CPU-s, peak{peak_mb:6.0f} MB, delay{delays_s[0] * 1000:5.0f} ms",
        flush=True,
    )


@contextlib.asynccontextmanager
async def server(
    options: argparse.Namespace, folder: Path, name: str, peers: list[Peer]
) -> AsyncIterator[tuple[ServerSettings, Logs]]:
    files: dict[str, Any] = {f"{it}_file": str(folder / it) for it in ("authority", "certificate", "key")}
    settings = ServerSettings(name=name, data_dir="", ingest_port=0, api_port=0, server_token="t", **files)
    transport, meta = HttpsTransport(settings.calling_tls(), "t"), SqliteMeta(folder / "meta")
    disks = DiskSegments(name, FolderDisk(folder / name), lambda: peers, 1, transport)
    yield settings, Logs(histories_of(options), disks, meta)
    await transport.close()
    await meta.close()


async def publish(options: argparse.Namespace, folder: Path, listener: socket.socket) -> None:
    async with server(options, folder, "full", []) as (settings, logs):
        routes = peer.routes(logs.disks.local)
        runner = web.AppRunner(
            base.application(Catalog(logs.meta, lambda: None), "t", routes), access_log=None
        )
        await runner.setup()
        await web.SockSite(runner, listener, ssl_context=settings.serving_tls()).start()

        each_block = options.clusters * options.experiments
        due = max(PUBLISH_REPORTS, PUBLISH_REPORTS_PER_SHARD * options.clusters)
        summarized = max(options.blocks - -(-due // each_block), 1)
        follower = Reader(logs.meta, cast(SegmentStore, logs)).follower
        print(f"{each_block * options.blocks:,} seals")
        async with timed("rebuild" if options.rebuild else "follow and publish every block", logs):
            for block in range(max(summarized - 2, 0) if options.rebuild else 0, summarized - 1):
                await logs.seal(block, stored=False)
                await follower.publish_if_due()
        print(f"summaries: {logs.disks.health().stored_bytes / 1e6:,.0f} MB")
        await logs.seal(summarized - 1, stored=True)
        with unittest.mock.patch.multiple(follower_module, PUBLISH_REPORTS=1, PUBLISH_REPORTS_PER_SHARD=0):
            await follower.publish_if_due()
        for block in range(summarized, options.blocks):
            await logs.seal(block, stored=True)

        peers = [Peer("full", f"https://127.0.0.1:{listener.getsockname()[1]}", True)]
        for everything in (False, False, True):
            arguments = options, folder, peers, everything
            empty = multiprocessing.get_context("spawn").Process(target=run_reader, args=arguments)
            empty.start()
            await asyncio.to_thread(empty.join)
            assert empty.exitcode == 0
        await runner.cleanup()


async def read(options: argparse.Namespace, folder: Path, peers: list[Peer], everything: bool) -> None:
    async with server(options, folder, "empty", peers) as (_, logs):
        reader, records = Reader(logs.meta, cast(SegmentStore, logs)), histories_of(options)
        clusters, blocks = sorted(records[0].clusters()), range(options.blocks)
        async with timed("results on an empty disk", logs):
            found = await reader.analyze(records[0], results)
        assert found.seals and found.seals.count == options.clusters * options.blocks
        works: list[tuple[str, Callable[[], Awaitable[object]]]] = [
            ("results again", lambda: reader.analyze(records[0], results)),
            ("a poll with nothing new", lambda: reader.follower.snapshot("e0", clusters)),
            ("one block's story", lambda: sealed_story(reader, "e0", clusters[0], 1)),
            ("the fleet page's seals", lambda: latest_seals(reader, records[0])),
            ("a first page of 1,000 blocks", lambda: block_page(reader, "e0", clusters, blocks, None)),
            ("a later page", lambda: block_page(reader, "e0", clusters, blocks, (clusters[-2], 0))),
            *((f"results of {h.name}", partial(reader.analyze, h, results)) for h in records[1:]),
        ]
        for what, work in works * everything:
            async with timed(what, logs):
                await work()


def run_reader(*arguments: Any) -> None:
    uvloop.run(read(*arguments))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clusters", type=int, default=400)
    parser.add_argument("--blocks", type=int, default=1008)
    parser.add_argument("--experiments", type=int, default=1)
    parser.add_argument("--rebuild", action="store_true")
    with tempfile.TemporaryDirectory() as scratch:
        authority = new_authority()
        identity = issue(authority, "127.0.0.1")
        pems = {"authority": authority.certificate, "certificate": identity.certificate, "key": identity.key}
        for name, pem in pems.items():
            Path(scratch, name).write_text(pem)
        uvloop.run(publish(parser.parse_args(), Path(scratch), socket.create_server(("127.0.0.1", 0))))
