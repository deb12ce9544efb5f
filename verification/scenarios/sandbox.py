"""Runs a scenario in user, network, mount and process namespaces of its own.

So it needs no root, can touch nothing of the machine's, and leaves no process behind however it ends.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec

from switchback.errors import InputError, SwitchbackError
from verification.scenarios.findings import Outcome

_UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
_TOOLS = ("unshare", "nsenter", "mount", "ip", "ss")


def run(name: str, size: str, folder: Path) -> Outcome:
    path = os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"])
    if absent := [tool for tool in _TOOLS if not shutil.which(tool, path=path)]:
        raise InputError(
            f"Scenarios need Linux, with util-linux and iproute2. Not found: {', '.join(absent)}."
        )
    if (trial := subprocess.run([*_UNSHARE, "true"], capture_output=True, text=True)).returncode:
        raise InputError(
            f"This user may not make namespaces ({trial.stderr.strip()}). Allow user namespaces, or use root."
        )
    result = subprocess.run(
        [*_UNSHARE, sys.executable, "-m", "verification.scenarios.play", name, size, folder.resolve()],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PATH": path, "OPENBLAS_NUM_THREADS": "1"},
        stdout=subprocess.PIPE,
    )
    if result.returncode:
        raise SwitchbackError(f"The scenario {name} ended with status {result.returncode}.")
    return msgspec.json.decode(result.stdout, type=Outcome)
