"""Wait for a state, never for a time. `tests.storage.waiting` does so on an event loop."""

import os
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

import psutil

from switchback.deploy import processes
from switchback.node.sdk import Node
from switchback.wire.stamp import Status
from verification.harness.waiting import until as until


def until_stamped(nodes: Sequence[Node], status: Status = Status.CONFIRMED, experiments: int = 1) -> None:
    """Every node has that many stamps, all of that status. One whose clock is before the start has none."""

    def statuses() -> list[list[Status]]:
        return [[stamp.status for stamp in node.peek().stamps] for node in nodes]

    assert nodes
    until(lambda: statuses() == [[status] * experiments] * len(nodes))


def strike(child: subprocess.Popen[bytes], signal_number: int) -> None:
    """Stop or kill it, and wait for that. Its other threads run on until one has taken the signal."""
    child.send_signal(signal_number)
    os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def processes_with(is_wanted: Callable[[list[str]], bool]) -> list[psutil.Process]:
    """By their commands. `psutil.process_iter` would give what an id stood for at its last call."""
    return [process for process, command, _ in processes._table() if command and is_wanted(command)]


def etcd_processes(folder: Path) -> list[psutil.Process]:
    return processes_with(lambda words: Path(words[0]).name == "etcd" and str(folder) in str(words))


def alive(process: psutil.Process) -> bool:
    """It may be reaped at any moment."""
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
