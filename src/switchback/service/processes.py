"""How many processes are worth starting, and how to end one."""

import asyncio
import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path


def usable_cores(root: Path = Path("/")) -> int:
    """Those that this process may run on, or fewer if a control group's quota allows less."""
    allowed = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min([allowed, *map(math.ceil, _quotas(root))])


def free_memory_bytes(root: Path = Path("/")) -> float:
    """What this process could still take, within any control group's limit. Infinite if nothing says."""
    free = [1024 * _numbers(root / "proc/meminfo").get("MemAvailable:", math.inf)]
    for folder, unified in _groups(root, "memory"):
        files = ("max", "current") if unified else ("limit_in_bytes", "usage_in_bytes")
        with contextlib.suppress(OSError, ValueError):  # No limit is written as "max".
            limit, used = (int((folder / f"memory.{file}").read_text()) for file in files)
            stats, prefix = _numbers(folder / "memory.stat"), "" if unified else "total_"
            free.append(limit - used + sum(stats.get(f"{prefix}{x}_file", 0) for x in ("active", "inactive")))
    return min(free)


def _numbers(path: Path) -> dict[str, float]:
    lines = path.read_text().splitlines() if path.exists() else ()
    return {name: float(number) for name, number, *_ in map(str.split, lines)}


def _quotas(root: Path) -> Iterator[float]:
    """In cores."""
    for folder, unified in _groups(root, "cpu"):
        files = ["cpu.max"] if unified else ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
        with contextlib.suppress(OSError):
            quota, period = " ".join((folder / file).read_text() for file in files).split()
            if quota not in ("max", "-1"):
                yield int(quota) / int(period)


def _groups(root: Path, controller: str) -> Iterator[tuple[Path, bool]]:
    """This process's and those above, and whether each is version 2. A container's own is its top."""
    memberships = root / "proc/self/cgroup"
    for line in memberships.read_text().splitlines() if memberships.exists() else ():
        _, controllers, group = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            top, path = root / "sys/fs/cgroup" / (controllers and controller), Path(group.lstrip("/"))
            yield from ((top / folder, not controllers) for folder in (path, *path.parents))


async def end(child: asyncio.subprocess.Process, grace_s: float) -> None:
    """Ask it to end, kill it if it has not after `grace_s`, and return once it is gone."""
    with contextlib.suppress(ProcessLookupError, TimeoutError):
        child.terminate()
        await asyncio.wait_for(child.wait(), grace_s)
    with contextlib.suppress(ProcessLookupError):
        child.kill()
    await child.wait()
