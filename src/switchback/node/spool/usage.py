"""How much disk all the spools of one user and install take, kept in a file that their processes share.

Each process adds what it writes and subtracts what it deletes. Nobody waits for the file's lock, since its
holder may be stopped: a change that finds it taken is carried over to the next one. A kill can lose a change,
so one process recounts from time to time.
"""

import contextlib
import fcntl
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path

BLOCK_BYTES = 4096
RECOUNT_INTERVAL_S = 60
_RECORD = struct.Struct("<qd")
"""The bytes in use, and the wall-clock time at which the last recount began."""


def disk_bytes(size_bytes: int) -> int:
    return -(-size_bytes // BLOCK_BYTES) * BLOCK_BYTES


class Usage:
    def __init__(self, root: Path) -> None:
        self._path = root / ".usage"
        self._carried_bytes = 0

    def read_bytes(self) -> int:
        with contextlib.suppress(OSError):
            return _unpack(self._path.read_bytes())[0] + self._carried_bytes
        return self._carried_bytes

    def add(self, size_bytes: int) -> None:
        self._carried_bytes += size_bytes
        if self._carried_bytes:
            with contextlib.suppress(OSError), self._locked() as (descriptor, used_bytes, counted_s):
                os.pwrite(descriptor, _RECORD.pack(max(0, used_bytes + self._carried_bytes), counted_s), 0)
                self._carried_bytes = 0

    def begin_recount(self) -> bool:
        """True for one caller in each interval."""
        with contextlib.suppress(OSError), self._locked() as (descriptor, used_bytes, counted_s):
            if abs(time.time() - counted_s) >= RECOUNT_INTERVAL_S:
                os.pwrite(descriptor, _RECORD.pack(used_bytes, time.time()), 0)
                return True
        return False

    @contextlib.contextmanager
    def _locked(self) -> Iterator[tuple[int, int, float]]:
        descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield descriptor, *_unpack(os.pread(descriptor, _RECORD.size, 0))
        finally:
            fcntl.flock(descriptor, fcntl.LOCK_UN)  # A child that was forked meanwhile shares the lock.
            os.close(descriptor)


def _unpack(data: bytes) -> tuple[int, float]:
    return _RECORD.unpack(data) if len(data) == _RECORD.size else (0, 0.0)
