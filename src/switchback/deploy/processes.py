"""Find and stop a server's processes.

There are no pid files to go stale. Each process has its bundle's path in its command line, so the
process table is the record, even of children that outlived their launcher.
"""

import signal
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal

import psutil

from switchback.deploy.bundle import Bundle

Role = Literal["launcher", "etcd", "server", "worker"]
STOP_GRACE_S = 10.0


def launcher_command(bundle: Bundle, data: Path, bind: str) -> list[str]:
    return [sys.executable, "-m", "switchback.deploy", str(bundle.folder), str(data), bind]


def server_command(bundle: Bundle) -> list[str]:
    return [sys.executable, "-m", "switchback.server", str(bundle.settings_file)]


def etcd_mark(bundle: Bundle) -> str:
    """The first argument of the bundle's etcd."""
    return f"--trusted-ca-file={bundle.authority_file}"


def find(bundles: Iterable[Bundle]) -> dict[Bundle, dict[psutil.Process, Role]]:
    """Each bundle's live processes. The launcher comes first, so killing in order restarts nothing."""
    table = list(_table())
    found: dict[Bundle, dict[psutil.Process, Role]] = {}
    for bundle in bundles:
        marks: dict[Role, list[str]] = {
            "launcher": ["-m", "switchback.deploy", str(bundle.folder)],
            "etcd": [etcd_mark(bundle)],
            "server": server_command(bundle)[1:],
        }
        roles = found[bundle] = {
            process: role
            for role, mark in marks.items()
            for process, command, _ in table
            if command and command[1 : 1 + len(mark)] == mark
        }
        for process, command, _ in table:  # A worker has its server's command, and then its slot.
            if roles.get(process) == "server" and command[1:] != marks["server"]:
                roles[process] = "worker"
        servers = {process.pid for process, role in roles.items() if role == "server"}
        roles.update(
            {process: "worker" for process, command, parent in table if command and parent in servers}
        )
    return found


def _table() -> Iterator[tuple[psutil.Process, list[str], int | None]]:
    """Each with its command and its parent. `psutil.process_iter` skips or raises where an id is reused."""
    for pid in psutil.pids():
        with suppress(psutil.NoSuchProcess, FileNotFoundError):
            info = (process := psutil.Process(pid)).as_dict(["cmdline", "ppid"])
            yield process, info["cmdline"] or [], info["ppid"]


def send(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def stop(processes: Sequence[psutil.Process], grace_s: float = STOP_GRACE_S) -> None:
    """Ask them to end, paused or not, and kill those that have not after `grace_s`."""
    if grace_s:
        send(processes, signal.SIGTERM)
        send(processes, signal.SIGCONT)
        _wait(processes, grace_s)
    send(processes, signal.SIGKILL)
    _wait(processes, STOP_GRACE_S)


def orphans(bundle: Bundle) -> list[psutil.Process]:
    """For the holder of the bundle's lock: what an earlier launcher left running."""
    found = find([bundle])[bundle]
    return [process for process, role in found.items() if role != "launcher"]


def kill_workers(bundle: Bundle) -> None:
    """Of a server that has ended. One that hangs does not notice, and would keep its port."""
    stop([process for process, role in find([bundle])[bundle].items() if role == "worker"], grace_s=0)


def _wait(processes: Sequence[psutil.Process], timeout_s: float) -> None:
    deadline_s = time.monotonic() + timeout_s
    while any(map(_alive, processes)) and time.monotonic() < deadline_s:
        time.sleep(0.02)


def _alive(process: psutil.Process) -> bool:
    """A zombie is dead once its last thread has let go of its files and ports."""
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    return False
