"""What etcd's settings cost: CPU idle and in use, the stall when its leader dies, and needless elections.

    python -m benchmarks.etcd_timing [--kills 10] [--starve 0] [--env GOMAXPROCS=2] [ETCD_FLAG ...]

Three members run on loopback with the launcher's settings, then any flags given. "In use" is what three
busy servers ask of it: 36 transactions a second. `--starve N` makes them share two cores with N loops.
`--fiftyfold S` adds S seconds of what ten servers ask at that load, and gives the largest member's memory.
"""

import argparse
import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import psutil

from switchback.deploy.install import Install
from switchback.errors import UnavailableError
from switchback.metadata.etcd import EtcdMeta
from verification.harness.etcd import BareEtcd, call, encoded, write

NAMES = ("s1", "s2", "s3")


def cpu_share(bare: BareEtcd, work: Callable[[], object]) -> float:
    def used_s() -> float:
        return sum(sum(psutil.Process(p.pid).cpu_times()[:2]) for p in bare.processes.values())

    before_s, began_s = used_s(), time.monotonic()
    work()
    return (used_s() - before_s) / (time.monotonic() - began_s)


def use(install: Install, seconds: int) -> None:
    async def server(name: str) -> None:
        meta = EtcdMeta([install.manifest().server(name).etcd_url], install.bundle(name).tls())
        heads = {f"shards/{name}-{number}": os.urandom(150) for number in range(13)}
        requests: list[dict[str, Any]] = [
            {"put": heads},
            {"put": {f"servers/{name}": bytes(500)}, "read": ["servers/"]},
            {"read": ["x"]},
        ]
        for _ in range(seconds * 4):
            pause = asyncio.create_task(asyncio.sleep(0.25))
            for request in requests:
                with suppress(UnavailableError):
                    await meta.transact(**request)
            await pause
        await meta.close()

    async def servers() -> None:
        await asyncio.gather(*map(server, NAMES))

    asyncio.run(servers())


def use_as_fiftyfold(install: Install, seconds: int) -> None:
    """Twenty owners each move 23 heads, three times a second, which takes in their servers' heartbeats."""

    async def owner(number: int) -> None:
        name = NAMES[number % len(NAMES)]
        meta = EtcdMeta([install.manifest().server(name).etcd_url], install.bundle(name).tls())
        await asyncio.sleep(number / 60)
        for _ in range(seconds * 3):
            pause = asyncio.create_task(asyncio.sleep(1 / 3))
            heads = {f"shards/{number}-{shard}": os.urandom(150) for shard in range(23)}
            with suppress(UnavailableError):
                await meta.transact(put=heads)
            await pause
        await meta.close()

    async def owners() -> None:
        await asyncio.gather(*map(owner, range(20)))

    asyncio.run(owners())


def stall_s(install: Install, bare: BareEtcd) -> float:
    statuses = {name: call(install, name, "maintenance/status") for name in NAMES}
    leader = next(name for name, s in statuses.items() if s["leader"] == s["header"]["member_id"])
    survivor = next(name for name in NAMES if name != leader)
    began_s = time.monotonic()
    bare.kill(leader)
    while True:
        with suppress(UnavailableError):
            call(install, survivor, "kv/put", timeout_s=0.05, key=encoded("probe"))
            break
    took_s = time.monotonic() - began_s
    bare.start(leader)
    write(install, leader, ["back"])
    time.sleep(0.5)
    return took_s


def elections(install: Install, bare: BareEtcd, loops: int, seconds: int) -> int:
    cores = sorted(os.sched_getaffinity(0))[-2:]
    busy = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(loops)]
    try:
        for process in [*busy, *bare.processes.values()]:
            for thread in psutil.Process(process.pid).threads():
                os.sched_setaffinity(thread.id, cores)
        before = int(call(install, "s1", "maintenance/status", timeout_s=30)["raftTerm"])
        use(install, 2 * seconds)
        return int(call(install, "s1", "maintenance/status", timeout_s=30)["raftTerm"]) - before
    finally:
        for process in busy:
            process.kill()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kills", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--starve", type=int, default=0)
    parser.add_argument("--fiftyfold", type=int, default=0)
    parser.add_argument("--env", action="append", default=[])
    options, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        install = Install(folder)
        bare = BareEtcd(install, *flags, env=dict(pair.split("=") for pair in options.env))
        bare.start(*NAMES, new=True)
        try:
            for name in NAMES:
                write(install, name, ["ready"])
            print(f"idle: {cpu_share(bare, lambda: time.sleep(options.seconds)):.1%} of a core")
            print(f"in use: {cpu_share(bare, lambda: use(install, options.seconds)):.1%} of a core")
            if options.fiftyfold:
                share = cpu_share(bare, lambda: use_as_fiftyfold(install, options.fiftyfold))
                most = max(psutil.Process(p.pid).memory_info().rss for p in bare.processes.values())
                print(f"at fiftyfold: {share:.1%} of a core, {most // 10**6} MB")
            if stalls := sorted(stall_s(install, bare) for _ in range(options.kills)):
                print(f"dead leader: {statistics.median(stalls):.2f} s ({stalls[0]:.2f} to {stalls[-1]:.2f})")
            if options.starve:
                count = elections(install, bare, options.starve, options.seconds)
                print(f"starved for {2 * options.seconds} s: {count} elections")
        finally:
            bare.kill(*bare.processes)


if __name__ == "__main__":
    main()
