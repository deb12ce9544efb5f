"""Empty, rolled-back, corrupt and full disks, and the sequence in which bare etcd loses writes."""

import contextlib
import errno
import os
import random
import shutil
from pathlib import Path

from switchback.clock import SECOND_US
from switchback.fleet.witness import wall_us
from verification.scenarios import network
from verification.scenarios.findings import Finding, none_of, seconds
from verification.scenarios.network import SERVERS
from verification.scenarios.server_faults import RESUME_S, endure, recover, start, victim
from verification.scenarios.servers import others
from verification.scenarios.stage import Stage

ROOM_FOR_ETCD_BYTES = 30 << 20
"""Under the servers' reserve. With etcd alive, only the need for two copies stops the answers."""
SCARS = 3
SCAR_BYTES = 64


def disks(stage: Stage) -> None:
    """A corrupt disk, a rolled-back one, then each of the three emptied after the repair of the last."""
    start(stage)
    servers = stage.servers

    name = victim(stage)
    stage.phase("a server stops, and its disk is corrupted", limit_s=RESUME_S)
    servers.kill(name)
    backup = _back_up(stage, name)
    scars = _corrupt(servers.data(name))
    endure(stage)
    servers.start(name)
    started_us = wall_us()
    recover(stage, "the corruption")
    stage.wait(
        "the damaged bytes are restored", lambda: all(_read(*at) == good for at, good in scars.items())
    )
    stage.findings += [
        Finding("damaged places in packs, all restored", len(scars), at_least=1),
        seconds("after the corruption: every byte restored", (wall_us() - started_us) / SECOND_US),
    ]

    stage.phase("a server stops, and its disk is rolled back", limit_s=RESUME_S)
    servers.kill(name)
    _replace_disk(stage, name, backup)
    endure(stage)
    servers.start(name)
    recover(stage, "the rollback")

    first = victim(stage)
    for ordinal, name in zip(("first", "second"), (first, others(first)[0]), strict=True):
        stage.phase(f"a {ordinal} server stops, and its disk is emptied", limit_s=RESUME_S)
        servers.kill(name)
        _replace_disk(stage, name, None)
        endure(stage)
        servers.start(name)
        recover(stage, f"the {ordinal} empty disk")

    emptied_us = stage.phase("the third disk is emptied under its running server", limit_s=RESUME_S)
    _replace_disk(stage, others(first)[1], None)
    endure(stage)
    packs = servers.data(others(first)[1]) / "server" / "segments"
    stage.wait("the launcher makes the folder again", packs.is_dir)
    recover(stage, "the third empty disk", since_us=emptied_us)
    stage.finish()


def stale_etcd(stage: Stage) -> None:
    """C is down; A and B take writes and stop; B's disk is emptied or rolled back; B and C start first."""
    start(stage)
    servers, served = stage.servers, []
    for fate, (a, b, c) in ("rolled back", SERVERS), ("emptied", SERVERS[::-1]):
        stage.phase("C stops", measure=False)
        backup = None
        if fate == "rolled back":
            servers.kill(b)
            backup = _back_up(stage, b)
            servers.start(b)
            stage.wait("B is back", servers.redundant, 0.5)
        servers.kill(c)
        endure(stage)
        stage.phase(f"A and B stop, B's disk is {fate}, and B and C start", measure=False)
        servers.kill(a, b)
        _replace_disk(stage, b, backup)
        servers.start(b, c)
        until_us = wall_us() + stage.size.pick(ci=8, full=15) * SECOND_US
        while wall_us() < until_us:
            served += [f"{name}, after B was {fate}" for name in (b, c) if servers.ready(name)]
            stage.sleep(0.5)
        servers.start(a)
        recover(stage, f"A starts, with B {fate}", limit_s=None)
    stage.findings.append(none_of("servers that served before A was back", served))
    stage.finish()


def full_disk(stage: Stage) -> None:
    """One disk fills to its last byte, etcd's included, and then a second. The disks are in memory."""
    servers = stage.servers
    volumes = {name: stage.folder / f"volume-{name}" for name in SERVERS}
    for volume in volumes.values():
        volume.mkdir()
        network.run(
            "mount", "-t", "tmpfs", "-o", f"size={stage.size.pick(ci=512, full=4096)}m", "tmpfs", volume
        )
    servers.volumes = volumes
    start(stage)

    first = victim(stage)
    stage.phase("one disk is full", limit_s=RESUME_S)
    fillers = [_fill(volumes[first])]
    endure(stage)
    sizes = {
        pack: pack.stat().st_size for v in volumes.values() for pack in v.glob("*/server/segments/raw-*")
    }

    second = volumes[others(first)[0]]
    stage.phase("a second disk has room only for etcd", measure=False)
    with (second / "filler").open("wb") as file:
        filled_bytes = 0  # In steps, since the server writes meanwhile.
        while (step_bytes := min(shutil.disk_usage(second).free - ROOM_FOR_ETCD_BYTES, 16 << 20)) > 0:
            os.posix_fallocate(file.fileno(), filled_bytes, step_bytes)
            filled_bytes += step_bytes
    full_us = wall_us()
    _keep_full(stage, fillers)
    stage.wait("etcd still has a quorum", servers.etcd_answers)
    stage.phase("two disks are full", measure=False)
    fillers.append(_fill(second))
    _keep_full(stage, fillers)
    answered_us = stage.loads[0].fleet.settled_us
    shrunk = [str(pack) for pack, size in sizes.items() if not pack.exists() or pack.stat().st_size < size]
    for filler in fillers:
        filler.unlink()
    recover(stage, "room is made", limit_s=None)
    stage.findings += [
        Finding("answers went on with two full disks for", max(0, answered_us - full_us) / 1e6, "s", None, 5),
        none_of("packs that were deleted or shortened", shrunk),
    ]
    stage.finish()


def _keep_full(stage: Stage, fillers: list[Path]) -> None:
    """A failing etcd may free its preallocated log, which is room enough."""
    until_us = wall_us() + stage.size.pick(ci=8, full=20) * SECOND_US
    while wall_us() < until_us:
        stage.sleep(0.05)
        for filler in fillers:
            _fill(filler.parent)


def _back_up(stage: Stage, name: str) -> Path:
    return shutil.copytree(stage.servers.data(name), stage.folder / "backup")


def _replace_disk(stage: Stage, name: str, backup: Path | None) -> None:
    data = stage.servers.data(name)
    old = data.rename(stage.folder / "old-disk")
    if backup:
        backup.rename(data)
    shutil.rmtree(old)


def _read(file: Path, offset: int) -> bytes:
    with file.open("rb") as opened:
        return os.pread(opened.fileno(), SCAR_BYTES, offset)


def _corrupt(data: Path) -> dict[tuple[Path, int], bytes]:
    """Damage every file, etcd's too. Returns what was in the packs. Their ends may be torn anyway."""
    draw, scars = random.Random(0), {}
    for file in sorted(path for path in data.rglob("*") if path.is_file()):
        content = file.read_bytes().rstrip(b"\0")
        if len(content) < 2 * SCARS * SCAR_BYTES:
            continue
        with file.open("r+b") as opened:
            for offset in 0, *draw.sample(range(len(content) // 2), SCARS - 1):
                os.pwrite(opened.fileno(), draw.randbytes(SCAR_BYTES), offset)
                if file.name.startswith(("raw-", "kept-")):
                    scars[file, offset] = content[offset : offset + SCAR_BYTES]
    return scars


def _fill(volume: Path) -> Path:
    with (volume / "filler").open("ab", buffering=0) as filler:
        with contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), filler.tell(), shutil.disk_usage(volume).free * 9 // 10)
        try:
            while True:
                filler.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    return volume / "filler"
