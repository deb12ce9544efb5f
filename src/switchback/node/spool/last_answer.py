"""What the servers last acknowledged to a stream that has closed, and so has left no spool.

Apps that stop in order would otherwise take with them the only proof that the servers have since come back
from older disks (see `server.ingest.rollback`). So each cluster keeps one note beside its spools. The next
process takes it, and says it to the servers as a forwarder with no batches.

1. Whatever starts a stream in a folder tells its note: a node, an agent or a relay.
2. The note is first moved aside, so that the stream's own cannot replace it before a server has heard it.
3. It is deleted only by a process that has such a stream, which is the witness from then on.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from switchback.clock import TimeBounds
from switchback.node.link.config import LinkConfig
from switchback.node.link.link import Link
from switchback.node.link.state import Sender
from switchback.node.spool.folder import UNLIMITED_BYTES, DiskFolder, MemoryFolder
from switchback.node.spool.records import Origin, Progress
from switchback.node.spool.spool import Spool
from switchback.wire.messages import Answered, Grant

TOLD_WITHIN_S = 7 * 24 * 3600
_PREFIX, _UNTOLD = ".answered-", "+untold"


class _Note(msgspec.Struct, frozen=True):
    origin: Origin
    answered: Answered


class _Deaf:
    def on_grant(self, grant: Grant) -> None: ...

    def on_time_bounds(self, time_bounds: TimeBounds) -> None: ...

    def on_ack(self, next_seq: int) -> None: ...


def leave(spool: Spool) -> None:
    """Just before its folder is destroyed. Nothing is synced, since a lost note costs only that proof."""
    folder, progress = spool.folder, spool.progress
    if isinstance(folder, DiskFolder) and progress.granted and progress.answered_seq:
        note = _Note(spool.origin, Answered(progress.answered_seq, *progress.granted, progress.ack_signature))
        with contextlib.suppress(OSError):
            (draft := folder.path / "answered").write_bytes(msgspec.msgpack.encode(note))
            draft.replace(_paths_for(folder.path.parent)[0])


async def tell(spools: Path, link_config: LinkConfig) -> None:
    """For a process that is starting a stream there. A note stays until a server has heard it."""
    latest, untold = _paths_for(spools)
    with contextlib.suppress(OSError):
        if not untold.exists():
            latest.rename(untold)
    for path in [
        each for each in (untold, latest) if os.path.exists(each)
    ]:  # Not one that its own stream leaves.
        told = await _tell(path, link_config)
        with contextlib.suppress(OSError):
            if path.read_bytes() == told:
                path.unlink()


async def repeat(spools: Path, link_config: LinkConfig) -> None:
    """For a process that has no stream there, and so leaves the notes."""
    for path in _paths_for(spools):
        await _tell(path, link_config)


async def stand_witness(root: Path, link_config_of: Callable[[str], LinkConfig]) -> None:
    """For a process with no stream at all. It keeps the latest note before the servers until that expires."""
    with contextlib.suppress(OSError):
        if path := max(root.glob(f"{_PREFIX}*"), key=lambda each: each.lstat().st_mtime, default=None):
            async with asyncio.timeout(path.lstat().st_mtime + TOLD_WITHIN_S - time.time()):
                await _tell(path, link_config_of(_cluster_of(path)), stays=True)


def clusters_in(root: Path) -> set[str]:
    """Those that have a note, given the folder that holds every cluster's spools."""
    return set(map(_cluster_of, root.glob(f"{_PREFIX}*")))


def _cluster_of(path: Path) -> str:
    return path.name.removeprefix(_PREFIX).removesuffix(_UNTOLD)


async def _tell(path: Path, link_config: LinkConfig, *, stays: bool = False) -> bytes | None:
    """Return the note, once a server has heard it."""
    try:
        found, stored = path.lstat(), path.read_bytes()
        note = msgspec.msgpack.decode(stored, type=_Note)
    except (OSError, ValueError):
        return None
    if found.st_uid == os.geteuid() and time.time() - found.st_mtime < TOLD_WITHIN_S:
        spool, answered = Spool(MemoryFolder(), note.origin, UNLIMITED_BYTES), note.answered
        spool.progress = Progress(
            next_seq=answered.next_seq,
            answered_seq=answered.next_seq,
            granted=(answered.install_epoch, answered.revision),
            ack_signature=answered.signature,
        )
        link = Link(link_config, spool, _Deaf(), link_config.clock.monotonic_us(), Sender.FORWARDER)
        link.same_clock, link.stays = False, stays
        await link.run()
    return stored


def _paths_for(spools: Path) -> tuple[Path, Path]:
    """No cluster's name begins with a dot, or has a plus sign."""
    return spools.with_name(_PREFIX + spools.name), spools.with_name(_PREFIX + spools.name + _UNTOLD)
