"""An agent leaves its named clients to the next, since one may have died with it, or a moment before.

A killed agent has no last word. So each client has a file for as long as it is watched, which is dated by its
last sign of life before that is answered.
"""

import contextlib
import os
from functools import partial
from pathlib import Path

from blake3 import blake3

from switchback.agent.apps.clients import MAX_CLIENTS, Clients
from switchback.clock import Clock


def keep_clients(state_dir: Path, clients: Clients, clock: Clock) -> None:
    """Take over those of the last agent, and leave all for the next."""
    folder, now_us, wall_us, left = state_dir / "clients", clock.monotonic_us(), clock.wall_us(), []
    for path in list(folder.glob("*")):
        with contextlib.suppress(OSError):
            name = path.read_bytes().decode(errors="replace")
            silent_us = wall_us - path.stat().st_mtime_ns // 1000
            if path == _file_of(folder, name) and silent_us >= 0:
                left.append((now_us - silent_us, name))  # Negative, if it was before a reboot.
            else:
                path.unlink()
    for alive_us, name in sorted(left)[-MAX_CLIENTS:]:
        clients.inherit(name, alive_us, now_us)
    clients.on_news = partial(_note, folder, clock)


def _note(folder: Path, clock: Clock, name: str, is_watched: bool) -> None:
    """What the disk refuses is tried again at the client's next call."""
    path, now_ns = _file_of(folder, name), 1000 * clock.wall_us()
    with contextlib.suppress(OSError):
        if not is_watched:
            path.unlink()
            return
        if not (path.exists() and path.stat().st_size):
            folder.mkdir(exist_ok=True)
            path.write_bytes(name.encode())
        os.utime(path, ns=(now_ns, now_ns))


def _file_of(folder: Path, name: str) -> Path:
    return folder / blake3(name.encode()).hexdigest(16)
