"""What the segment store costs: three server processes on loopback, with TLS and real syncs.

    python -m benchmarks.segments [--megabytes-per-s 11] [--seconds 20] [--folder DIR]

Each server puts four times a second. Then one reads back segments that it holds, and another has its
folder emptied and is timed while it refills.
"""

import argparse
import asyncio
import multiprocessing
import os
import shutil
import socket
import statistics
import tempfile
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

import uvloop
from aiohttp import web

from switchback.deploy.certificates import issue, new_authority
from switchback.metadata.sqlite import SqliteMeta
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.heap import keep_freed_buffers
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog
from switchback.server.http import base, peer
from switchback.server.settings import ServerSettings

PUTS_PER_S = 4
SEGMENTS_PER_PUT = 13


async def serve(
    options: argparse.Namespace,
    folder: Path,
    me: str,
    listener: socket.socket,
    peers: list[Peer],
    barrier: Barrier,
    results: "multiprocessing.Queue[dict[str, Any]]",
) -> None:
    files: dict[str, Any] = {f"{it}_file": str(folder / it) for it in ("authority", "certificate", "key")}
    settings = ServerSettings(name=me, data_dir="", ingest_port=0, api_port=0, server_token="token", **files)
    transport = HttpsTransport(settings.calling_tls(), "token")
    store = DiskSegments(me, FolderDisk(folder / me), lambda: peers, 2, transport)
    application = base.application(
        Catalog(SqliteMeta(folder / f"{me}.sqlite"), lambda: None), "token", peer.routes(store.local)
    )
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    await web.SockSite(runner, listener, ssl_context=settings.serving_tls()).start()
    await asyncio.to_thread(barrier.wait)
    repair = asyncio.create_task(store.run())

    size = int(options.megabytes_per_s * 1e6 / len(peers) / PUTS_PER_S / SEGMENTS_PER_PUT)
    segments = [os.urandom(size) for _ in range(SEGMENTS_PER_PUT)]
    refs, put_s = [], []
    began_s, cpu_s = time.monotonic(), time.process_time()
    for turn in range(1, options.seconds * PUTS_PER_S + 1):
        sent_s = time.monotonic()
        refs += await store.put("raw", segments)
        put_s.append(time.monotonic() - sent_s)
        await asyncio.sleep(max(0, began_s + turn / PUTS_PER_S - time.monotonic()))
    await asyncio.to_thread(barrier.wait)
    result: dict[str, Any] = {"cpu_s": time.process_time() - cpu_s, "bytes": size * len(refs), "put_s": put_s}

    if me == "a":
        began_s = time.monotonic()
        for ref in refs:
            await store.get(ref)
        result["get_s"] = (time.monotonic() - began_s) / len(refs)
    await asyncio.to_thread(barrier.wait)
    if me == "c":
        await asyncio.sleep(1)
        stored_bytes = store.health().stored_bytes
        shutil.rmtree(folder / me)
        began_s = time.monotonic()
        while store.health().stored_bytes >= stored_bytes:
            await asyncio.sleep(0.01)
        while store.health().stored_bytes < stored_bytes:
            await asyncio.sleep(0.05)
        result["refill"] = (stored_bytes, time.monotonic() - began_s)
    await asyncio.to_thread(barrier.wait)
    results.put(result)
    repair.cancel()
    await transport.close()
    await runner.cleanup()


def run_server(*arguments: Any) -> None:
    keep_freed_buffers()
    uvloop.run(serve(*arguments))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes-per-s", type=float, default=11)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--folder", help="on the disk to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as temporary:
        folder, authority = Path(temporary), new_authority()
        identity = issue(authority, "127.0.0.1")
        pems = {"authority": authority.certificate, "certificate": identity.certificate, "key": identity.key}
        for name, pem in pems.items():
            (folder / name).write_text(pem)
        listeners = {name: socket.create_server(("127.0.0.1", 0)) for name in "abc"}
        peers = [
            Peer(name, f"https://127.0.0.1:{it.getsockname()[1]}", True) for name, it in listeners.items()
        ]
        barrier = multiprocessing.Barrier(len(peers))
        queue: multiprocessing.Queue[dict[str, Any]] = multiprocessing.Queue()
        for name, listener in listeners.items():
            arguments = (options, folder, name, listener, peers, barrier, queue)
            multiprocessing.Process(target=run_server, args=arguments, daemon=True).start()
        results = [queue.get(timeout=options.seconds + 300) for _ in peers]

    cpu_s, gigabytes = sum(it["cpu_s"] for it in results), sum(it["bytes"] for it in results) / 1e9
    put_ms = statistics.quantiles([1000 * took for it in results for took in it["put_s"]], n=100)
    merged = {key: value for it in results for key, value in it.items()}
    print(f"put: {cpu_s / gigabytes:.2f} CPU-s per GB, p50 {put_ms[49]:.1f} ms, p99 {put_ms[98]:.1f} ms")
    print(f"get: {1000 * merged['get_s']:.2f} ms a segment, from the local disk")
    print(f"refill: {merged['refill'][0] / 1e6:.0f} MB in {merged['refill'][1]:.1f} s")


if __name__ == "__main__":
    main()
