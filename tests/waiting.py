"""Wait for a state, never for a time. `tests.storage.waiting` does so on an event loop."""

import os
import subprocess

from verification.harness.waiting import until as until


def strike(child: subprocess.Popen[bytes], signal_number: int) -> None:
    """Stop or kill it, and wait for that. Its other threads run on until one has taken the signal."""
    child.send_signal(signal_number)
    os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
