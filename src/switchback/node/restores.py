"""How the nodes of a cluster on one machine learn that one of them is putting control back by itself.

A node that closes, or whose lease ends, calls its `on_flip` with control. If that drives something that other
nodes share, their treatment is gone too, and no node can know whether it does. So the node first changes a
mark in a file that they all have mapped, and waits until none can still be confirming under the old mark. It
holds a lock on the file until its callback returns. The others then apply their treatment again.
"""

import asyncio
import contextlib
import fcntl
import logging
import mmap
import os
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from switchback.clock import SECOND_US

NOTICE_US = 100_000
"""A node that confirms an applied treatment looks at the mark at least this often."""
LOCK_RETRY_US = 10_000
MARK_BYTES = 8

_log = logging.getLogger("switchback")


class RestoreNotices:
    def __init__(self, spools: Path) -> None:
        self._path = spools.parent / f".restores-{spools.name}"
        self._mapped: mmap.mmap | bytes = b""
        self._inode: int | None = None

    @property
    def mark(self) -> bytes:
        """For any thread. It reads memory only."""
        return self._mapped[:]

    @contextlib.contextmanager
    def _locked(self, how: int) -> Iterator[int]:
        descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        try:
            fcntl.flock(descriptor, how | fcntl.LOCK_NB)
            try:
                yield descriptor
            finally:
                fcntl.flock(descriptor, fcntl.LOCK_UN)  # The map, or a forked child, shares the descriptor.
        finally:
            os.close(descriptor)

    def quiet_mark(self) -> bytes | None:
        """The mark under which a treatment can be applied now. None while some node is restoring control."""
        try:
            with self._locked(fcntl.LOCK_EX) as descriptor:
                found = os.fstat(descriptor)
                if found.st_size < MARK_BYTES:
                    os.pwrite(descriptor, os.urandom(MARK_BYTES), 0)
                os.utime(descriptor)  # Cleaners of /var/tmp go by age.
                if found.st_ino != self._inode:
                    self._mapped = mmap.mmap(descriptor, MARK_BYTES, access=mmap.ACCESS_READ)
                    self._inode = found.st_ino
                return self.mark
        except BlockingIOError:
            return None
        except OSError as error:
            _log.warning("Cannot learn when another node's on_flip restores control: %s", error)
            return self.mark

    @contextlib.asynccontextmanager
    async def announce(self) -> AsyncIterator[None]:
        """Restore control within this. It goes ahead even if the others cannot be told."""
        with contextlib.ExitStack() as held:
            for _ in range(NOTICE_US // LOCK_RETRY_US):
                try:
                    os.pwrite(held.enter_context(self._locked(fcntl.LOCK_SH)), os.urandom(MARK_BYTES), 0)
                except OSError as error:
                    failure = error
                    await asyncio.sleep(LOCK_RETRY_US / SECOND_US)
                else:
                    await asyncio.sleep(NOTICE_US / SECOND_US)
                    break
            else:
                _log.warning("Cannot tell other nodes that on_flip is restoring control: %s", failure)
            yield
