"""The hellos that clients leave while no relay answers them, so that the next one knows of them all.

A client locks its hello until it has a file. One that ends before then is named as missing.
"""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from switchback.node.relayed.protocol import SLOTS_AT, Hello

UNREADABLE_S = 10
"""A client writes its hello just after making the file. One that is unreadable for this long is deleted."""


def is_locked(descriptor: int) -> bool:
    try:
        os.lockf(descriptor, os.F_TEST, 0)
    except OSError:
        return True
    return False


def has_children(descriptor: int) -> bool:
    """Whether any that a client forked on treatment still share its `flock` of this file."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return True
    return False


def _open(path: Path) -> BinaryIO:
    return open(path, "rb", opener=lambda name, flags: os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK))


def is_waiting(path: Path) -> bool:
    with contextlib.suppress(OSError), _open(path) as file:
        return is_locked(file.fileno())
    return False


def forget(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()


def hellos_in(folder: Path, known_keys: set[str]) -> Iterator[Hello]:
    for path in folder.glob("*"):
        if path.name not in known_keys and (hello := _read(path)):
            yield hello


def _read(path: Path) -> Hello | None:
    with contextlib.suppress(OSError, ValueError, RecursionError), _open(path) as file:
        if (hello := msgspec.json.decode(file.read(SLOTS_AT) or b"", type=Hello)).key == path.name:
            return hello
    with contextlib.suppress(OSError):
        if time.time() - path.lstat().st_mtime > UNREADABLE_S:
            path.unlink()
    return None
