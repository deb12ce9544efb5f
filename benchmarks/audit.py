"""`audit` and `export` on a real server: python -m benchmarks.audit [--seconds 300] [--export]

It writes the log of 40 uneven clusters and 3,000 streams, at 2 million measurements a second, straight into
a stopped one-server install. It then starts the server, and times the commands while a node probes how long
ingest takes to acknowledge.
"""

import argparse
import asyncio
import itertools
import json
import subprocess
import sys
import tempfile
import time
from array import array
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np
import psutil

import switchback
from switchback.deploy.install import Install
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Open, Record, Sealed, Step, Upgrade
from switchback.ledger.seal import LATEST_FORMAT, Report
from switchback.log.chain import LogWriter
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.server.catalog.catalog import EXPERIMENTS
from switchback.server.catalog.restore_state import CATALOG
from switchback.wire.batch import Batch, Rows, decode_batch, encode_batch
from switchback.wire.stamp import Stamp, Status

S = 1_000_000
BLOCK_S = 30
PER_BATCH = 667
STREAMS = {"cache-01": 750} | {f"cache-{i:02}": 58 for i in range(2, 41)}


def sample_batch(rng: np.random.Generator) -> Batch:
    times_us = np.sort(rng.integers(0, S, PER_BATCH)).tolist()
    columns: dict[str, Any] = {
        "latency_ms": array("f", rng.lognormal(2.5, 0.8, PER_BATCH)),
        "hit": array("B", (rng.random(PER_BATCH) < 0.8).tolist()),
        "error": array("B", (rng.random(PER_BATCH) < 0.01).tolist()),
    }
    return decode_batch(encode_batch("", 0, None, [Rows((), times_us, columns)]))


async def write_log(
    meta: SqliteMeta, store: DiskSegments, schedule: Schedule, cluster: str, samples: Iterator[Batch]
) -> None:
    experiment, replace = schedule.record.experiment, msgspec.structs.replace
    log, ledger = await LogWriter.claim(meta, cluster, "benchmark"), Ledger.empty(cluster)
    streams = [f"{cluster}{i}".encode().hex().zfill(32) for i in range(STREAMS[cluster])]
    for tick in range(4 * (experiment.blocks * BLOCK_S + 5)):
        at_us, second = experiment.start_us + tick * S // 4, tick // 4 - 1
        records: list[Record] = [Upgrade(LATEST_FORMAT)] if ledger.upgrade_due() else []
        records += [
            Open(plan) for plan in schedule.plans(cluster, ledger.state.opened.get("e", -1) + 1, at_us) or ()
        ]
        if tick == 0:
            records += [Join(stream, f"app-{i}", "app", at_us) for i, stream in enumerate(streams)]
        if 0 <= second < experiment.blocks * BLOCK_S:
            from_us = experiment.start_us + second * S
            (plan,) = schedule.plans(cluster, second // BLOCK_S, from_us) or []
            stamps = (Stamp("e", 1, plan.block, plan.arm, Status.CONFIRMED),)
            for stream, batch in zip(streams[tick % 4 :: 4], samples, strict=False):
                (group,) = batch.groups
                group = replace(
                    group, stamps=stamps, first_us=from_us + group.first_us, last_us=from_us + group.last_us
                )
                batch = replace(batch, stream=stream, seq=second, watermark_us=from_us + S, groups=(group,))
                records.append(Deliver(msgspec.msgpack.encode(batch), 0, False))
        state_before = ledger.checkpoint() if log.wants_checkpoint else None
        step = Step(at_us, tick * S // 4, records)
        ledger.replay(step)
        seals = [ledger.seal("e", plan.block) for plan in ledger.due()]
        records += [Sealed("e", seal.plan.block, seal.digest()) for seal in seals]
        draft = log.draft(step, list[Report](seals), state_before)
        kept = await store.put("kept", draft.kept) if seals else []
        log.committed(log.next_head(draft, await store.put("raw", draft.raw), kept), 0, at_us)
    await meta.transact(put={log.key: msgspec.msgpack.encode(log.head)})


async def fill(folder: Path, seconds: int, clusters: list[str]) -> None:
    experiment = Experiment(
        name="e",
        weights={cluster: float(STREAMS[cluster]) for cluster in clusters},
        start_us=(int(time.time()) - seconds - 60) * S,
        block_us=BLOCK_S * S,
        washout_us=5 * S,
        blocks=seconds // BLOCK_S // 2 * 2,
        seed=1,
        primary="latency_ms",
        metrics={"latency_ms": Metric("lower"), "hit": Metric("higher"), "error": Metric("lower")},
    )
    record = msgspec.structs.replace(ExperimentRecord.begin(experiment), horizon=experiment.blocks)
    meta = SqliteMeta(folder / "metadata.sqlite")
    store = DiskSegments("s1", FolderDisk(folder / "segments"), list, 1, transport=cast(Any, None))
    await meta.transact(put={EXPERIMENTS + "e": record.encode(), CATALOG: b"1"})
    rng = np.random.default_rng(1)
    samples = itertools.cycle([sample_batch(rng) for _ in range(3001)])
    await asyncio.gather(
        *(write_log(meta, store, Schedule(record), cluster, samples) for cluster in clusters)
    )
    await store.close()
    await meta.close()


def timed(install: Install, node: switchback.Node, what: str, *command: str | Path) -> None:
    server = next(
        p for p in map(psutil.Process, install.servers()[0].pids) if "switchback.server" in p.cmdline()
    )

    def cpu_s() -> np.ndarray:
        while True:
            own = server.cpu_times()
            with suppress(psutil.NoSuchProcess):  # That child's time is now in the server's.
                children_s = sum(sum(child.cpu_times()[:4]) for child in server.children(recursive=True))
                return np.array([sum(own[:2]), sum(own[2:4]) + children_s])

    began, cpu, waits_s = time.monotonic(), cpu_s(), []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        while process.poll() is None:
            sent = time.monotonic()
            node.begin().record(x=1)
            node.flush(60)
            waits_s.append(time.monotonic() - sent)
        answer = json.loads(process.communicate()[0] or "{}")
    assert process.returncode == 0, (what, answer)
    own_s, children_s = cpu_s() - cpu
    print(
        f"{what}: {time.monotonic() - began:.1f} s, {answer.get('measurements', 0):,} measurements, "
        f"exit {process.returncode}, CPU-s {own_s:.1f} in the server and {children_s:.1f} in its children, "
        f"acknowledged in {np.median(waits_s):.2f} s (median), {max(waits_s):.2f} s (most)"
    )


def main(options: argparse.Namespace, folder: Path) -> None:
    install = Install(folder / "install")
    try:
        install.up(1)
        install.down()
        asyncio.run(
            fill(
                next(install.data("s1").rglob("metadata.sqlite")).parent,
                options.seconds,
                [*STREAMS][-options.clusters :],
            )
        )
        install.up()
        command: list[str | Path] = [
            Path(sys.executable).with_name("switchback"),
            "--config",
            install.config_path,
        ]
        with switchback.connect("probe", config=install.config, spool_dir=folder / "spool") as node:
            node.wait_ready(60)
            timed(install, node, "idle", "sleep", str(options.seconds / 30))
            timed(install, node, "audit", *command, "audit", "e", "--json")
            if options.export:
                timed(install, node, "export", *command, "export", "e", folder / "out", "--json")
                print(f"{sum(file.stat().st_size for file in folder.glob('out/*/*')):,} bytes of Parquet")
    finally:
        install.down()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=300, help="of load; at least 60")
    parser.add_argument("--clusters", type=int, default=len(STREAMS), help="fewer leave out the busiest")
    parser.add_argument("--export", action="store_true")
    with tempfile.TemporaryDirectory() as scratch:
        main(parser.parse_args(), Path(scratch))
