"""A server's part in `switchback rebuild`: starting with its packs and no metadata."""

import time
from pathlib import Path

from switchback.durable import make_folder, sync, write_secret
from switchback.segments import pack as packs
from switchback.server.settings import AWAIT_RESTORE

AWAIT_REBUILD = "await-rebuild"
"""An operator puts it in a server's data folder. The next start spends it."""
_KEPT_PACKS = b"This server kept its packs.\n"


def set_metadata_aside(data: Path) -> None:
    """If the operator has asked. Repair will refill an empty disk, so it notes whether this is one."""
    if not (data / AWAIT_REBUILD).exists():
        return
    aside = data / f"before-rebuild-{time.time_ns()}"
    for path in (*data.glob("etcd*"), *data.glob("history-*"), *data.glob("server/metadata.sqlite*")):
        make_folder(aside)
        path.rename(aside / path.name)
        sync(path.parent)
    has_packs = any(packs.is_name(path.name) for path in data.glob("server/segments/*"))
    kept = has_packs and kept_packs(data) is not False
    write_secret(data / AWAIT_RESTORE, _KEPT_PACKS if kept else b"This server had no packs.\n")
    (data / AWAIT_REBUILD).unlink()
    sync(data)


def kept_packs(data: Path) -> bool | None:
    """None unless it waits for a rebuild."""
    note = data / AWAIT_RESTORE
    return text == _KEPT_PACKS if note.exists() and (text := note.read_bytes()) else None
