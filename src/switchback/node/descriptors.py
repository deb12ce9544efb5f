"""Whose a descriptor is, in a forked child.

A daemon closes all that it has inherited, and its own files and sockets then get those numbers. So:

1. A child opens nothing before its first use of a node, unless it has a callback's treatment to leave.
2. What it has inherited is closed only if that is still the same file. A child that C code has forked gets
   to this at its first use, which may be long after.
"""

import _socket
import contextlib
import os

_hooked_pid = os.getpid()


def _note_fork() -> None:
    global _hooked_pid
    _hooked_pid = os.getpid()


os.register_at_fork(after_in_child=_note_fork)


def was_forked_by_c() -> bool:
    """If so, it must keep an inherited `mmap`, whose descriptor Python hides and would close."""
    return os.getpid() != _hooked_pid


def is_same(descriptor: int, opened: os.stat_result) -> bool:
    with contextlib.suppress(OSError):
        return os.path.samestat(os.fstat(descriptor), opened)
    return False


def close_own(descriptor: int, opened: os.stat_result) -> None:
    if is_same(descriptor, opened):
        with contextlib.suppress(OSError):
            os.close(descriptor)


def close_own_socket(socket: _socket.socket, opened: os.stat_result) -> None:
    close_own(socket.detach(), opened)
