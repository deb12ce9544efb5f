"""Runs a module in user, network, mount and process namespaces of its own.

So it needs no root, can touch nothing of the machine's, and leaves no process behind however it ends.
"""

import ctypes
import os
import shutil
import struct
import subprocess
import sys
from pathlib import Path

from switchback.errors import InputError
from verification.harness import network

_UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
_TOOLS = ("unshare", "nsenter", "mount", "ip", "ss", "cc")


def run(module: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    """Its standard output is captured. It must call `set_up` first."""
    path = os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"])
    if absent := [tool for tool in _TOOLS if not shutil.which(tool, path=path)]:
        raise InputError(
            f"Faults need Linux, with util-linux, iproute2 and a C compiler. Not found: {', '.join(absent)}."
        )
    if (trial := subprocess.run([*_UNSHARE, "true"], capture_output=True, text=True)).returncode:
        raise InputError(
            f"This user may not make namespaces ({trial.stderr.strip()}). Allow user namespaces, or use root."
        )
    return subprocess.run(
        [*_UNSHARE, sys.executable, "-m", module, *map(str, arguments)],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PATH": path, "OPENBLAS_NUM_THREADS": "1"},
        stdout=subprocess.PIPE,
        text=True,
    )


def set_up() -> None:
    if os.getpid() != 1:
        sys.exit("This changes mounts and routes, so it needs a sandbox. Run its package instead.")
    network.build()


def forbid_copying_descriptors() -> None:
    """As a container's seccomp profile may: `pidfd_getfd` fails here, and in all that is started later."""
    load_number, jump_if_equal, answer, refused, allowed = 0x20, 0x15, 0x06, 0x50001, 0x7FFF0000
    steps = (
        (load_number, 0, 0, 0),
        (jump_if_equal, 0, 1, 438),
        (answer, 0, 0, refused),
        (answer, 0, 0, allowed),
    )
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_seccomp, as_filter, program = 22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))
    if ctypes.CDLL(None, use_errno=True).prctl(set_seccomp, as_filter, program):
        raise OSError(ctypes.get_errno(), "cannot set a seccomp filter")
