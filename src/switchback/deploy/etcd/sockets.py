"""Make etcd give up a peer's connection whose packets vanish.

It would go on writing to that for a quarter of an hour, though another way to the peer works. A blocked
write also holds up a change of members. etcd has no flag for this, so the launcher sets it on the sockets.
"""

import ctypes
import errno
import os
import socket
from contextlib import suppress
from pathlib import Path

UNACKNOWLEDGED_MS = 5000
"""By then the peer has given the connection up, if it runs."""
_PIDFD_GETFD = 438


def limit_silence(pid: int, port: int) -> None:
    """On the listener at that port, which passes it on, and on the connections that it has taken already.

    It raises OSError where Linux does not let a process copy its child's descriptors, as in most containers.
    """
    process = os.pidfd_open(pid)
    try:
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if os.readlink(link).startswith("socket:"):
                    _limit(process, int(link.name), port)
    finally:
        os.close(process)


def _limit(process: int, theirs: int, port: int) -> None:
    if (copy := ctypes.CDLL(None, use_errno=True).syscall(_PIDFD_GETFD, process, theirs, 0)) < 0:
        if (number := ctypes.get_errno()) == errno.EBADF:  # It has just been closed.
            return
        raise OSError(number, os.strerror(number))
    try:
        with suppress(OSError), socket.fromfd(copy, socket.AF_INET6, socket.SOCK_STREAM) as ours:
            if ours.getsockname()[1:2] == (port,):
                ours.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
    finally:
        os.close(copy)
