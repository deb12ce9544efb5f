"""Memory of a server's whole main process, in an install with millions of packs.

python -m benchmarks.many_packs_server --packs 9000000 --servers 27 --nodes 112

This process becomes a real server, with its workers, repair and checks of the logs. It uses SQLite. Its
store has the stand-ins of `many_packs` for its peers, and for the old packs' files. Real nodes follow an
experiment meanwhile.
"""

import argparse
import asyncio
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import asynccontextmanager, nullcontext
from pathlib import Path
from unittest.mock import patch

import msgspec

from benchmarks.many_packs import ZONES, IndexOnly, Other, Others, write_index
from switchback.deploy.install import Install
from switchback.deploy.machines import make_bundles, parse_server
from switchback.deploy.ports import free_ports
from switchback.segments.replicated import inventory
from switchback.segments.replicated.census import Census
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.store import Peer
from switchback.server import __main__ as server
from switchback.server import app
from switchback.server.placement.workers import StartWorker
from switchback.server.settings import ServerSettings

EXPERIMENT = """
name = "e"
clusters = ["cache-01", "cache-02", "cache-03", "cache-04"]
block = "30s"
washout = "5s"
duration = "2h"
seed = 1
primary = "latency_ms"
arms = {control = {x = "a"}, treatment = {x = "b"}}
metrics = {latency_ms = {better = "lower"}}
"""


class TakingWrites(Others):
    """Whatever is written to any of them goes to the real server's disk."""

    store: DiskSegments
    censuses = 0

    def to(self, peer: Peer) -> Other:
        other, local = super().to(peer), self.store.local
        vars(other).update(write=local.write, probe=local.probe, read=local.read)
        return other


class NeverScrubbed(IndexOnly):
    async def read(self, name: str, offset: int, size: int, *, cached: bool = True) -> bytes:
        if name.startswith("raw-") and not cached:
            await asyncio.Event().wait()  # The scrub would find that an old pack has no file.
        return await super().read(name, offset, size, cached=cached)


async def measure(store: DiskSegments, others: TakingWrites, install: Install, nodes: int) -> None:
    async def until(what: str, holds: Callable[[], object]) -> None:
        while not holds():
            await asyncio.sleep(0.2)
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6
        print(f"{what}: at {time.monotonic() - began_s:.0f} s, peak {peak_mb:.0f} MB", flush=True)

    began_s, own = time.monotonic(), others.held[0]
    await until("open", lambda: len(store.local.copies) >= own)
    async with load(install, nodes) if nodes else nullcontext():
        await until("compare with the others", lambda: store.survey.rounds and not store.survey.is_behind)
        await until("list all packs, to check the logs", lambda: others.censuses)
        await store.put("kept", [b"a change to the index"])
        await store.local.relist()
        await store.local.save()
        await until("list the folder, and save the index", lambda: len(store.local.copies) >= own)


@asynccontextmanager
async def load(install: Install, nodes: int) -> AsyncIterator[None]:
    async def run(*words: str) -> bytes:
        return await asyncio.to_thread(subprocess.check_output, [program, *words])

    program = str(Path(sys.executable).with_name("switchback"))
    os.environ["SWITCHBACK_CONFIG"] = str(install.folder / "client.toml")
    start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 40))
    (file := install.folder / "e.toml").write_text(f"start = {start}{EXPERIMENT}")
    await run("init")
    await run("create", str(file))
    words = f"fleet --nodes {nodes} --rate 5000 --duration 2h --steady --autoscale 0 --flush 5s".split()
    with subprocess.Popen([program, *words], stdout=sys.stderr) as fleet:
        try:
            yield
            print(f"{len(msgspec.json.decode(await run('blocks', 'e', '--json')))} blocks sealed meanwhile")
        finally:
            fleet.terminate()
            await asyncio.to_thread(fleet.wait)


def main() -> None:
    class AmongStandIns(DiskSegments):
        def __init__(self, *_: object) -> None:
            super().__init__("0", NeverScrubbed(packs, others), others.peers, 2, others)  # type: ignore[arg-type]
            others.store = self
            stores.put_nowait(self)

        async def census(self) -> Census:
            while others.dead and len(self.survey.short) < others.held[0]:  # The worst moment is after this.
                await asyncio.sleep(0.2)
            found = await super().census()
            others.censuses += 1
            return found

    async def serve_and_measure(settings: ServerSettings, start_worker: StartWorker) -> None:
        async with asyncio.TaskGroup() as tasks:
            serving = tasks.create_task(serve(settings, start_worker))
            await measure(await stores.get(), others, install, options.nodes)
            serving.cancel()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--packs", type=int, default=9_000_000)
    parser.add_argument("--servers", type=int, default=27, help="a multiple of 3")
    parser.add_argument("--nodes", type=int, default=112)
    parser.add_argument("--zone-lost", action="store_true", help="so that every pack is offered")
    options = parser.parse_args()
    others = TakingWrites(options.packs, options.servers)
    if options.zone_lost:
        others.dead, inventory.ABSENCE_S = set(range(1, others.servers, ZONES)), 1e-9
    serve, stores = app.serve, asyncio.Queue[DiskSegments]()
    with tempfile.TemporaryDirectory() as folder:
        make_bundles(
            install := Install(Path(folder, "prod")), [parse_server(f"0=127.0.0.1:{free_ports([])}")]
        )
        bundle = install.bundle("0")
        settings = bundle.settings(Path(folder, "data"), "127.0.0.1")
        bundle.settings_file.write_bytes(msgspec.toml.encode(settings))
        with ProcessPoolExecutor(1) as apart:  # Or it would count towards the peak.
            apart.submit(write_index, others, packs := str(settings.segments_dir)).result()
        sys.argv[1:] = [str(bundle.settings_file)]
        with patch.multiple(app, DiskSegments=AmongStandIns, serve=serve_and_measure):
            server.main()


if __name__ == "__main__":
    main()
