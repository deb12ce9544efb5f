"""Tell apart the histories of one install. One begins whenever etcd is founded, as for a restore.

Terms and indices compare only within a history. Each founding has its own token, so etcd's cluster id names
the history. Only an operator knows which is wanted. So a data folder takes no part in another history than
its own: its member does not start, and its server is held, since that would delete packs that no log names.
"""

import asyncio
import base64
from contextlib import suppress
from pathlib import Path

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.epoch_markers import install_epoch_of, read_epoch_markers
from switchback.deploy.etcd.wal import Disk, read_disk
from switchback.metadata.etcd import PREFIX
from switchback.server.catalog.restore_state import RESTORE

_NOTE = "history-"
"""Begins the name of an empty file in the data folder, which may have no etcd log to tell by."""


def etcd_cluster_id_of(data: Path, disk: Disk | None) -> int:
    """0 if it has none. `disk` is its member's log, which holds nothing until an election."""
    if disk and disk.etcd_cluster_id:
        return disk.etcd_cluster_id
    for note in data.glob(_NOTE + "[0-9a-f]" * 16):
        return int(note.name.removeprefix(_NOTE), 16)
    return aside.etcd_cluster_id if (aside := read_disk(data / "etcd.old")) else 0


def note_etcd_cluster_id(data: Path, etcd_cluster_id: int) -> None:
    with suppress(OSError):
        (data / f"{_NOTE}{etcd_cluster_id:016x}").touch(0o600)


async def why_foreign(admin: EtcdAdmin, via: Server, data: Path) -> str | None:
    """Why that folder must stay out of the quorum that `via` is in, or None if it may join.

    Up to 0.6.0, all foundings shared an id, and `recover` keeps it. But a history has one opening, and no log
    of it is ahead of what it commits later.
    """
    disk = await asyncio.to_thread(read_disk, data / "etcd")
    mine = await asyncio.to_thread(etcd_cluster_id_of, data, disk)
    applied = await asyncio.to_thread(read_epoch_markers, data / "etcd")
    await admin.barrier(via)
    status = await admin.call(via, "maintenance/status")
    is_ahead = disk and disk.position > (int(status["raftTerm"]), int(status["raftIndex"]))
    theirs = await _install_epoch_at(admin, via)
    opened_apart = (
        disk and applied and applied.install_epoch not in (None, theirs) and theirs not in disk.epoch_markers
    )
    if mine in (0, int(status["header"]["cluster_id"])) and not (is_ahead or opened_apart):
        return None
    return (
        f"{data} holds another history than the running servers, as after a restore or a start without "
        "disks, and is left untouched. To keep theirs, stop this server, move that folder's contents away "
        "and start it. To keep this one, stop every server, and start each on its disk of this history"
    )


async def _install_epoch_at(admin: EtcdAdmin, via: Server) -> int | None:
    found = (await admin.call(via, "kv/range", key=(PREFIX + RESTORE).encode())).get("kvs")
    return install_epoch_of(base64.b64decode(found[0]["value"])) if found else 0
