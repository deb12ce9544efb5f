"""Switchback's cost beside the ClickHouse engine's, on the same measurements in the same run.

    pip install ".[bench]" && python -m benchmarks.clickhouse [the options of scale.py]

First `scale.py` runs. Its batches are then read back from the log, in the order in which they arrived, and
inserted into ClickHouse. ClickHouse's figure covers the inserts, its summary view and its merges. It keeps
one synced copy, and pays nothing for the network, for decoding batches or for dropping duplicates.
"""

import asyncio
import json
import math
import tempfile
import time
from pathlib import Path

import numpy as np
from chdb.session import Session

from benchmarks import behind_the_api, scale
from switchback.deploy.install import Install
from switchback.ledger.columns import runs_of, times_of, values_of
from switchback.ledger.payload import unpack_payload
from switchback.ledger.records import Deliver
from switchback.ledger.shards import cluster_of
from switchback.log.chain import read_heads, read_since
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.wire.batch import decode_batch

BATCHES_AN_INSERT = 450
BEST_CASE_ROWS = 10_000_000
COLUMNS = {
    "cluster": ("UInt16", "<u2", "ZSTD(1)"),
    "node": ("UInt32", "<u4", "ZSTD(1)"),
    "time": ("DateTime64(6)", "<i8", "Delta, ZSTD(1)"),
    "block": ("UInt32", "<u4", "ZSTD(1)"),
    "stamp": ("UInt8", "u1", "ZSTD(1)"),
    "latency_ms": ("Float32", "<f4", "ZSTD(1)"),
    "hit": ("UInt8", "u1", "T64, ZSTD(1)"),
    "error": ("UInt8", "u1", "T64, ZSTD(1)"),
}
ROW = np.dtype([(name, dtype) for name, (_, dtype, _) in COLUMNS.items()])
SYNCED = "SETTINGS fsync_after_insert = 1, fsync_part_directory = 1"
SCHEMA = [
    "CREATE TABLE raw ("
    + ", ".join(f"{name} {kind} CODEC({codec})" for name, (kind, _, codec) in COLUMNS.items())
    + f") ENGINE = MergeTree PARTITION BY block ORDER BY (cluster, node, time) {SYNCED}",
    "CREATE MATERIALIZED VIEW summary ENGINE = AggregatingMergeTree ORDER BY (cluster, block, stamp) AS"
    " SELECT cluster, block, stamp, countState() AS n, sumState(latency_ms) AS latency, sumState(hit) AS h,"
    " sumState(error) AS errors, quantilesDDState(0.01, 0.5, 0.99)(latency_ms) AS quantiles"
    " FROM raw GROUP BY cluster, block, stamp",
]


async def logged_batches(install: Install) -> list[np.ndarray]:
    async with behind_the_api.stores(install) as stores:
        return await _logged_batches(*stores)


async def _logged_batches(meta: MetaStore, store: SegmentStore) -> list[np.ndarray]:
    nodes: dict[str, int] = {}
    arrivals = []
    clusters: dict[str, int] = {}
    for name, head in (await read_heads(meta)).items():
        cluster = clusters.setdefault(cluster_of(name), len(clusters))
        async for step in (await read_since(store, head, 0))[1]:
            for record in step.records:
                if isinstance(record, Deliver) and (batch := decode_batch(record.batch)).groups:
                    runs = runs_of(batch, unpack_payload(batch), 0, step.at_us)
                    counts, stamps = [run.group.count for run in runs], [run.group.stamps[0] for run in runs]
                    rows = np.empty(batch.count, ROW)
                    rows["cluster"], rows["node"] = cluster, nodes.setdefault(batch.stream, len(nodes))
                    rows["time"] = times_of(runs)
                    rows["block"] = np.repeat([stamp.block for stamp in stamps], counts)
                    rows["stamp"] = np.repeat([stamp.status * 2 + stamp.arm for stamp in stamps], counts)
                    for metric in runs[0].group.metrics:
                        rows[metric] = values_of(runs, metric)
                    arrivals.append((runs[-1].last_us, rows))
    return [rows for _, rows in sorted(arrivals, key=lambda arrival: arrival[0])]


def native(rows: np.ndarray) -> bytes:
    """ClickHouse's Native format, the cheapest for it to read."""

    def number(value: int) -> bytes:
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)

    parts = [number(len(COLUMNS)), number(len(rows))]
    for name, (kind, _, _) in COLUMNS.items():
        parts += number(len(name)), name.encode(), number(len(kind)), kind.encode(), rows[name].tobytes()
    return b"".join(parts)


def cost(inserts: list[np.ndarray]) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as files:
        for number, rows in enumerate(inserts):
            Path(files, str(number)).write_bytes(native(rows))
        session = Session(folder)

        def ask(query: str) -> float:
            return float(str(session.query(query, "CSV")))

        for statement in ["CREATE DATABASE bench", "USE bench", *SCHEMA]:
            session.query(statement)
        began_s = time.process_time()
        for number in range(len(inserts)):
            session.query(f"INSERT INTO raw SELECT * FROM file('{files}/{number}', Native)")
        while ask("SELECT count() FROM system.merges"):
            time.sleep(0.2)
        cpu_s = time.process_time() - began_s
        count = sum(map(len, inserts))
        assert ask("SELECT count() FROM raw") == ask("SELECT countMerge(n) FROM summary") == count
        latency = sum(rows["latency_ms"].sum(dtype=float) for rows in inserts)
        assert math.isclose(ask("SELECT sumMerge(latency) FROM summary"), latency)
        size = ask("SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'raw'")
        session.close()
    return {"cpu_s_per_million": cpu_s / count * 1e6, "bytes_per_measurement": size / count}


def main() -> None:
    options = scale.parser(__doc__).parse_args()
    with scale.installed(options) as install:
        ours = scale.run(options, install)
        batches = asyncio.run(logged_batches(install))
    assert not ours["problems"] and sum(map(len, batches)) == ours["recorded"]
    inserts = [
        np.concatenate(batches[n : n + BATCHES_AN_INSERT]) for n in range(0, len(batches), BATCHES_AN_INSERT)
    ]
    usual = cost(inserts)
    large = np.array_split(np.concatenate(inserts), max(1, ours["recorded"] // BEST_CASE_ROWS))
    best = cost([rows[np.lexsort((rows["time"], rows["node"], rows["cluster"]))] for rows in large])
    steady = ours[f"steady on {options.servers}"]
    print(json.dumps({"switchback": steady, "in_all": ours["in_all_cpu_s_per_million"]}))
    print(json.dumps({"clickhouse_450_batches": usual, "clickhouse_presorted": best}))
    print(
        f"Switchback's cost over ClickHouse's: {steady['cpu_s_per_million'] / usual['cpu_s_per_million']:.3f}"
    )


if __name__ == "__main__":
    main()
