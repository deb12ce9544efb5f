"""What a benchmark needs from the folder of an install of three or more servers, and no command offers.

Real blocks last 20 minutes, and a disk holds only a minute or two of the large loads. So the experiment is
created as if 20 minutes ago, and the block that is still open at the end is checked in its shards' logs.
"""

import asyncio
import contextlib
import tempfile
from collections.abc import AsyncIterator, Iterable
from fractions import Fraction
from functools import partial
from typing import NamedTuple

import msgspec

from switchback.cli.client import Client
from switchback.clock import SECOND_US, Interval
from switchback.deploy.install import Install
from switchback.errors import UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.ledger.tally import Tally
from switchback.log.chain import Head, read_heads, read_ledger, read_tail
from switchback.metadata.etcd import EtcdMeta
from switchback.schedule import changes
from switchback.schedule.files import parse_experiment
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog

_AT_ONCE = 51


class Stores(NamedTuple):
    meta: EtcdMeta
    segments: DiskSegments


class OpenBlock(msgspec.Struct, frozen=True):
    """One shard's tally of it."""

    experiment: str
    cluster: str
    start_us: int
    end_us: int
    count: int
    confirmed: int
    doubted: int
    sums: dict[str, Fraction]


@contextlib.asynccontextmanager
async def stores(install: Install) -> AsyncIterator[Stores]:
    manifest = install.manifest()
    up = {server["name"] for server in Client(install.config).get("/v1/status")["servers"] if server["up"]}
    bundle = install.bundle(manifest.servers[0].name)
    meta = EtcdMeta([member.etcd_url for member in manifest.members], bundle.tls())
    transport = HttpsTransport(bundle.tls(), bundle.machine().server_token)
    peers = [Peer(server.name, server.api_url, server.name in up) for server in manifest.servers]
    with tempfile.TemporaryDirectory() as scratch:
        try:
            yield Stores(meta, DiskSegments("reader", FolderDisk(scratch), lambda: peers, 2, transport))
        finally:
            await meta.close()
            await transport.close()


async def create_in_the_past(install: Install, files: Iterable[str]) -> None:
    """Many in each write, since every owner replays its shards after each."""
    async with stores(install) as (meta, _segments):
        experiments = [parse_experiment(text.encode(), "benchmark").experiment for text in files]
        then_us = min(each.start_us for each in experiments) - 10 * SECOND_US
        catalog = Catalog(meta, partial(Interval, then_us, then_us))
        await catalog.refresh()
        puts: list[tuple[str, bytes]] = []
        for experiment in experiments:
            record, _ = changes.create({}, await catalog._completed(experiment), then_us, "", "")
            puts += catalog._record_put(record).items()
        while puts:
            with contextlib.suppress(UnavailableError):
                await catalog._write(lambda _: (dict(puts[:_AT_ONCE]), None))
                del puts[:_AT_ONCE]


async def open_blocks(install: Install) -> list[OpenBlock]:
    """As a new owner would find them: from each shard's checkpoint, and the segments after it."""
    async with stores(install) as (meta, segments):
        turns = asyncio.Semaphore(4)

        async def replay(name: str, head: Head) -> list[OpenBlock]:
            async with turns:
                ledger = await read_ledger(segments, cluster_of(name), head.checkpoint)
                for _, step in await read_tail(segments, head):
                    ledger.replay(step)
                plans = [tally.plan for tally in ledger.state.tallies]
                return [_totals(cluster_of(name), ledger.tally(p.experiment, p.block)) for p in plans]

        shards = await asyncio.gather(*(replay(*shard) for shard in (await read_heads(meta)).items()))
        return [block for blocks in shards for block in blocks]


def _totals(cluster: str, tally: Tally) -> OpenBlock:
    plan, confirmed = tally.plan, sum(tally.confirmed)
    sums = {
        name: sum((Fraction(part) for parts in tally.metric(name).parts for part in parts), Fraction())
        for name in plan.metrics
    }
    count = confirmed + sum(map(sum, tally.excluded.values()))
    doubted = sum(tally.excluded.get("clock", ()))
    return OpenBlock(plan.experiment, cluster, plan.start_us, plan.end_us, count, confirmed, doubted, sums)
