"""Wait for a state, never for a time. `tests.storage.waiting` does so on an event loop."""

import os
import subprocess

import psutil

from verification.harness.waiting import until as until


def strike(child: subprocess.Popen[bytes], signal_number: int) -> None:
    """Stop or kill it, and wait for that. Its other threads run on until one has taken the signal."""
    child.send_signal(signal_number)
    os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def alive(process: psutil.Process) -> bool:
    """It may be reaped at any moment."""
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
