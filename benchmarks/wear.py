"""What two weeks leave behind: python -m benchmarks.wear [--days 1 14] [--clusters 4] [--life-blocks 1]

For each age, a fresh install of three real servers gets that many days of 20-minute blocks. The logs are
built directly, by the production ledger and log writer, and stored through the servers and etcd. Each
cluster has 75 nodes, which are all replaced every `--life-blocks`. A node sends one small batch a block, so
the raw volume is far below real traffic. The servers are then restarted, own the shards, and are measured.
"""

import argparse
import asyncio
import itertools
import os
import subprocess
import sys
import tempfile
import time
from array import array
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil

from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.bundle import read_toml
from switchback.deploy.install import Install
from switchback.errors import UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Leave, Open, Record, Sealed, Step
from switchback.log.chain import LogWriter, read_heads
from switchback.metadata.etcd import EtcdMeta
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.store import Peer, SegmentStore
from switchback.server.settings import ServerSettings
from switchback.wire.batch import Rows, encode_batch
from switchback.wire.stamp import Stamp, Status

BLOCK_US = 20 * 60_000_000
NODES = 75


def steps(ledger: Ledger, record: ExperimentRecord, blocks: int, life_blocks: int) -> Iterator[Step]:
    """One step a block."""
    plans = Schedule(record).plans(ledger.state.cluster, 0, record.experiment.start_of(blocks))
    assert plans
    yield Step(plans[0].start_us, 0, [Open(plans[0])])
    for plan, following in itertools.pairwise(plans):
        records, age = list[Record]([Open(following)]), plan.block % life_blocks
        if age == 0:
            streams = [os.urandom(16).hex() for _ in range(NODES)]
            records += [Join(stream, f"app-{stream[:8]}", "app", plan.start_us) for stream in streams]
        stamp = Stamp(plan.experiment, plan.version, plan.block, plan.arm, Status.CONFIRMED)
        rows = [Rows((stamp,), [plan.end_us - BLOCK_US // 4], {"x": array("d", [plan.block % 7])})]
        records += [Deliver(encode_batch(stream, age, plan.end_us, rows), 0, False) for stream in streams]
        if age == life_blocks - 1 or following is plans[-1]:
            records += [Leave(stream, None) for stream in streams]
        yield Step(plan.end_us + 5_000_000, plan.end_us - plans[0].start_us, records)


async def build_log(
    meta: EtcdMeta, store: SegmentStore, cluster: str, record: ExperimentRecord, blocks: int, life_blocks: int
) -> None:
    log, ledger = await LogWriter.claim(meta, cluster, "benchmark"), Ledger.empty(cluster)
    for number, step in enumerate(steps(ledger, record, blocks, life_blocks)):
        state_before = None
        if number % 12 == 11:
            state_before = ledger.checkpoint()
        reports = ledger.replay(step)
        for tally in ledger.state.tallies[:-1]:
            reports.append(seal := ledger.seal(record.name, tally.plan.block))
            step.records.append(Sealed(record.name, tally.plan.block, seal.digest()))
        draft = log.draft(step, reports, state_before)
        head = log.next_head(
            draft, *await asyncio.gather(store.put("raw", draft.raw), store.put("kept", draft.kept))
        )
        log.committed(head, 0, step.at_us)
    await meta.transact(put={log.key: msgspec.msgpack.encode(log.head)})


async def build(install: Install, record: ExperimentRecord, blocks: int, life_blocks: int) -> tuple[int, int]:
    """Return the bytes of the metadata's values, and of the largest checkpoint."""
    settings = read_toml(install.bundle("s1").settings_file, ServerSettings)
    meta = EtcdMeta(settings.etcd, settings.calling_tls())
    transport = HttpsTransport(settings.calling_tls(), settings.server_token)
    peers = [Peer(s["name"], s["api"], True) for s in Client().get("/v1/status")["servers"]]
    store = RemoteSegments("s1", lambda: peers, 2, transport)
    await asyncio.gather(*(build_log(meta, store, c, record, blocks, life_blocks) for c in record.clusters()))
    await meta.transact(put={f"experiments/{record.name}": record.encode(), "catalog": b""})
    entries = (await meta.transact(read=["experiments/", "shards/", "servers/", "credentials/"])).entries
    heads = await read_heads(meta)
    for each in (store, transport, meta):
        await each.close()
    return sum(len(e.value) for e in entries.values()), max(
        h.checkpoint.state.size for h in heads.values() if h.checkpoint
    )


def timed(*arguments: str) -> float:
    began = time.monotonic()
    subprocess.run([sys.executable, "-m", "switchback", *arguments], check=True, capture_output=True)
    return time.monotonic() - began


def all_owned(client: Client, clusters: list[str]) -> float:
    """Seconds until every shard's owner has replayed it."""
    began = time.monotonic()
    for cluster in clusters:
        while True:
            try:
                client.get(f"/v1/clusters/{cluster}/nodes")
                break
            except UnavailableError:
                time.sleep(0.02)
    return time.monotonic() - began


def measure(install: Install, days: int, clusters: list[str], life_blocks: int) -> dict[str, float]:
    blocks = days * 72
    experiment = Experiment(
        name="wear",
        weights=dict.fromkeys(clusters, 1.0),
        start_us=time.time_ns() // 1000 - blocks * BLOCK_US - 10_000_000,
        block_us=BLOCK_US,
        washout_us=BLOCK_US // 4,
        blocks=blocks + 72,
        seed=1,
        primary="x",
        metrics={"x": Metric("lower")},
    )
    record = msgspec.structs.replace(ExperimentRecord.begin(experiment), horizon=blocks + 2)
    install.up(3)
    metadata_bytes, checkpoint_bytes = asyncio.run(build(install, record, blocks, life_blocks))
    install.down()
    install.up()
    all_owned(Client(patience_s=0), clusters)
    timed("results", "wear")
    servers = Client().get("/v1/status")["servers"]
    processes = [psutil.Process(pid) for server in servers for pid in server["pids"]]
    figures = {
        "streams a cluster": NODES * -(-blocks // life_blocks),
        "server memory, MB": max(p.memory_info().rss for p in processes if "switchback.server" in p.cmdline())
        / 1e6,
        "metadata values, kB": metadata_bytes / 1e3,
        "etcd file, MB": max(path.stat().st_size for path in install.folder.rglob("snap/db")) / 1e6,
        "files a server": sum(path.is_file() for path in install.data("s1").rglob("*")),
        "checkpoint, kB": checkpoint_bytes / 1e3,
        "status, s": min(timed("status") for _ in range(3)),
    }
    install.kill(max(servers, key=lambda server: len(server["shards"]))["name"])
    figures["takeover, s"] = all_owned(Client(patience_s=0), clusters)
    timed("audit", "wear", "--block", str(blocks - 1))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, nargs="+", default=[1, 14])
    parser.add_argument("--clusters", type=int, default=4)
    parser.add_argument("--life-blocks", type=int, default=1)
    options = parser.parse_args()
    for days in options.days:
        with tempfile.TemporaryDirectory() as folder:
            install = Install(Path(folder) / "install")
            os.environ[CONFIG_VARIABLE] = str(install.config_path)
            try:
                figures = measure(
                    install, days, [f"c{n}" for n in range(options.clusters)], options.life_blocks
                )
            finally:
                install.down()
        print(
            f"{days} days: " + "; ".join(f"{name} {value:,.2f}" for name, value in figures.items()),
            flush=True,
        )


if __name__ == "__main__":
    main()
