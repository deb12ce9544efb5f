"""Taking turns on a socket that `on_flip` uses, which a fork may have shared with other processes.

They all call `on_flip` at the same flip, and would read each other's replies. A POSIX lock belongs to a
process, so one on the socket itself keeps them apart, and never waits on a socket that is not shared.
Logs and datagrams get no reply, and a wait within logging's lock would hold up every request that logs.
"""

import contextlib
import fcntl
import os
import socket
import time
import traceback
from types import FrameType
from typing import Any

LONGEST_WAIT_S = 3.0
"""The holder may be stuck, and control must still be restored before an exit's time is up."""
POLL_S = 0.002


class Turns:
    def __init__(self) -> None:
        self._held: set[tuple[int, int]] = set()
        """Descriptors, with their inodes."""

    def before(self, function: object, caller: FrameType) -> None:
        """For each function in C that the callback is about to call."""
        owner: Any = getattr(function, "__self__", None)
        is_socket = issubclass(type(owner), socket.SocketType)
        if not (is_socket and getattr(function, "__name__", "").startswith("send")):
            return
        is_log = any(each.f_globals.get("__name__") == "logging" for each, _ in traceback.walk_stack(caller))
        if owner.type == socket.SOCK_STREAM and not is_log:
            with contextlib.suppress(OSError):
                self._take(socket.SocketType.fileno(owner))

    def _take(self, descriptor: int) -> None:
        if (held := (descriptor, os.fstat(descriptor).st_ino)) in self._held:
            return
        self._held.add(held)
        end_s = time.monotonic() + LONGEST_WAIT_S
        while time.monotonic() < end_s:
            try:
                fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return
            except BlockingIOError:
                time.sleep(POLL_S)

    def end(self) -> None:
        """A descriptor may have been closed since, and be another file's by now."""
        while self._held:
            descriptor, inode = self._held.pop()
            with contextlib.suppress(OSError):
                if os.fstat(descriptor).st_ino == inode:
                    fcntl.lockf(descriptor, fcntl.LOCK_UN)
