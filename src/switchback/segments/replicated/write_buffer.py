"""The memory in which a channel's frames wait for the disk, which takes them from there with no copy.

Another server's frames are decrypted into it. A server's own worker shares it with the server, and puts them
there itself. So they pass through no socket, and one process still does all writing to the disk.
"""

import contextlib
import mmap
import os
import re
import secrets
import sys
from collections.abc import Iterator

BUFFER_BYTES = (8 << 20) + mmap.PAGESIZE
"""Only the pages that have been used take up memory."""
_NAME = re.compile(r"([0-9]{1,10})-([0-9]{1,10})-([0-9a-f]{32})")


class WriteBuffer:
    def __init__(self, memory: mmap.mmap | None = None) -> None:
        self._memory = memoryview(memory or mmap.mmap(-1, BUFFER_BYTES, mmap.MAP_PRIVATE))

    def room_for(self, offset: int, size: int) -> memoryview | None:
        """Its pages line up with those of a file, from that offset on. None if so much does not fit."""
        room = self._memory[offset % mmap.PAGESIZE :][:size]
        return room if len(room) == size else None


@contextlib.contextmanager
def offered() -> Iterator[tuple[str, WriteBuffer] | None]:
    """A new buffer, with a name by which another process of this user can open it meanwhile."""
    with contextlib.ExitStack() as cleanup:
        offer = None
        if sys.platform == "linux" and hasattr(os, "memfd_create"):  # Some builds of Python lack it.
            with contextlib.suppress(OSError):
                cleanup.callback(os.close, file := os.memfd_create(label := secrets.token_hex(16)))
                os.ftruncate(file, BUFFER_BYTES)
                offer = f"{os.getpid()}-{file}-{label}", WriteBuffer(mmap.mmap(file, BUFFER_BYTES))
        yield offer


def open_offered(name: str) -> WriteBuffer | None:
    """None unless that names a buffer which is on offer on this machine."""
    if match := _NAME.fullmatch(name):
        path = f"/proc/{match[1]}/fd/{match[2]}"
        with contextlib.suppress(OSError, ValueError):
            if os.readlink(path).startswith(f"/memfd:{match[3]}"):
                with open(path, "rb") as file:
                    return WriteBuffer(mmap.mmap(file.fileno(), BUFFER_BYTES, access=mmap.ACCESS_READ))
    return None
