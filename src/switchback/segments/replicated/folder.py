"""The seam between the segment store and a disk, and the real disk: one folder of files."""

import asyncio
import contextlib
import errno
import fcntl
import mmap
import os
import shutil
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

from switchback.durable import make_folder, sync

T = TypeVar("T")

THREADS = 4
"""For reads, and as many for writes, so that slow syncs hold up no read."""
MAX_WAITING_BYTES = 256 << 20
CALL_BYTES = 32 << 10
"""What each call counts for besides its data, which bounds their number too."""
DIRECT_FROM_BYTES = 128 << 10
"""The whole pages of a larger write skip the page cache, which would zero, fill and free each of them. So
does a larger read that must come from the disk."""
_DIRECT_CHUNK_BYTES = 2 << 20
_LOCKS = 64
_NAMES_REMEMBERED = 10_000


class Space(NamedTuple):
    total_bytes: int
    free_bytes: int


class Disk(Protocol):
    """Files by name. Nothing here can shorten one. Every method may raise OSError."""

    async def write(self, name: str, offset: int, data: bytes) -> int:
        """Create the file if need be, write, and sync both. Return the size that it had before."""
        ...

    async def read(self, name: str, offset: int, size: int, *, cached: bool = True) -> bytes:
        """Return less at the end of the file, and nothing if there is no file."""
        ...

    async def delete(self, name: str) -> None:
        """Do nothing if there is no file. Power loss may bring it back."""
        ...

    async def sizes(self) -> dict[str, int]: ...

    async def space(self) -> Space: ...


class _Aligned(threading.local):
    def __init__(self) -> None:
        self.buffer = memoryview(mmap.mmap(-1, _DIRECT_CHUNK_BYTES, mmap.MAP_PRIVATE))


class FolderDisk:
    """A file is opened for each call, so nothing is ever acknowledged into a file that was deleted."""

    def __init__(self, folder: str | Path) -> None:
        self._folder = Path(folder)
        self._readers = ThreadPoolExecutor(THREADS, "disk-read")
        self._writers = ThreadPoolExecutor(THREADS, "disk-write")
        self._waiting_bytes = 0
        self._made = False
        self._naming = threading.Lock()
        self._named: set[str] = set()
        """Files whose entry in the folder this process has synced. One that died may not have."""
        self._filling = [threading.Lock() for _ in range(_LOCKS)]
        """By a hash of the name. Linux can fail a direct write that races a cached one in the same file."""
        self._aligned = _Aligned()

    async def write(self, name: str, offset: int, data: bytes) -> int:
        return await self._run(self._writers, len(data), lambda: self._write(name, offset, data))

    async def read(self, name: str, offset: int, size: int, *, cached: bool = True) -> bytes:
        return await self._run(self._readers, 0, lambda: self._read(name, offset, size, cached))

    def read_from_memory(self, name: str, offset: int, size: int) -> bytes:
        """As much as the kernel has cached, which needs no thread."""
        if hasattr(os, "RWF_NOWAIT"):  # A Python that was built for an old glibc lacks it, also on Linux.
            with contextlib.suppress(OSError), open(self._folder / name, "rb", buffering=0) as file:
                found = os.preadv(file.fileno(), [data := bytearray(size)], offset, os.RWF_NOWAIT)
                return bytes(memoryview(data)[:found])
        return b""

    async def delete(self, name: str) -> None:
        await self._run(self._writers, 0, lambda: (self._folder / name).unlink(missing_ok=True))
        self._named.discard(name)

    async def sizes(self) -> dict[str, int]:
        return await self._run(self._readers, 0, self._sizes)

    async def space(self) -> Space:
        return await self._run(self._readers, 0, self._space)

    async def _run(self, threads: ThreadPoolExecutor, size: int, work: Callable[[], T]) -> T:
        """The work counts until a thread has done it, even if the caller gives up: a disk can hang."""
        if self._waiting_bytes > MAX_WAITING_BYTES:
            raise OSError(errno.EBUSY, "too much is waiting for the disk")

        def finished(future: "asyncio.Future[T]") -> None:
            self._waiting_bytes -= size + CALL_BYTES
            future.exception()

        self._waiting_bytes += size + CALL_BYTES
        future = asyncio.wrap_future(threads.submit(work))
        future.add_done_callback(finished)
        await asyncio.wait([future])
        return future.result()

    def _make_folder(self) -> None:
        """If the folder around it has gone, it may have been moved, and a write here would be lost."""
        if self._made:
            self._folder.parent.stat()
        make_folder(self._folder)
        self._made = True

    def _open_to_write(self, name: str) -> int:
        with contextlib.suppress(FileNotFoundError):
            return os.open(f"{self._folder}/{name}", os.O_WRONLY)
        self._make_folder()
        return os.open(self._folder / name, os.O_WRONLY | os.O_CREAT, 0o600)

    def _write(self, name: str, offset: int, data: bytes) -> int:
        with self._naming:
            file = self._open_to_write(name)
            try:
                before = os.fstat(file).st_size
                if before == 0 or name not in self._named:
                    self._named.discard(name)
                    sync(self._folder)
                    if len(self._named) >= _NAMES_REMEMBERED:
                        self._named.clear()
                    self._named.add(name)
            except OSError:
                os.close(file)
                raise
        try:
            with self._filling[hash(name) % _LOCKS]:
                self._fill(file, offset, memoryview(data))
            _sync_data(file)
        finally:
            os.close(file)
        return before

    def _fill(self, file: int, offset: int, data: memoryview) -> None:
        done = 0
        if sys.platform == "linux" and len(data) >= DIRECT_FROM_BYTES:
            done = -offset % mmap.PAGESIZE
            _write_all(file, offset, data[:done])
            pages = data[done : len(data) - (offset + len(data)) % mmap.PAGESIZE]
            try:
                fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
                for at in range(0, len(pages), _DIRECT_CHUNK_BYTES):
                    chunk = pages[at : at + _DIRECT_CHUNK_BYTES]
                    if not isinstance(data.obj, mmap.mmap):  # A `WriteBuffer` is aligned already.
                        self._aligned.buffer[: len(chunk)] = chunk
                        chunk = self._aligned.buffer[: len(chunk)]
                    _write_all(file, offset + done, chunk)
                    done += len(chunk)
            except OSError as error:
                if error.errno != errno.EINVAL:  # which is how a file system says that it cannot
                    raise
            fcntl.fcntl(file, fcntl.F_SETFL, 0)
        _write_all(file, offset + done, data[done:])

    def _read(self, name: str, offset: int, size: int, cached: bool) -> bytes:
        try:
            file = os.open(self._folder / name, os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            if not cached:
                uncache(file, offset, size)
                if (data := self._read_direct(file, offset, size)) is not None:
                    return data
            return os.pread(file, size, offset)
        finally:
            os.close(file)

    def _read_direct(self, file: int, offset: int, size: int) -> bytes | None:
        """None if that is not worth it, or fails. The ordinary read then says what is wrong."""
        if sys.platform != "linux" or size < DIRECT_FROM_BYTES:
            return None
        pieces, end, buffer = [], offset + size, self._aligned.buffer
        try:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
            for at in range(offset - offset % mmap.PAGESIZE, end, len(buffer)):
                pages = buffer[: end + -end % mmap.PAGESIZE - at]
                found = os.preadv(file, [pages], at)
                pieces.append(bytes(pages[max(0, offset - at) : min(found, end - at)]))
                if found < len(pages):
                    break
        except OSError:
            fcntl.fcntl(file, fcntl.F_SETFL, 0)
            return None
        return b"".join(pieces)

    def _sizes(self) -> dict[str, int]:
        with self._naming:
            self._make_folder()
        sizes = {}
        with os.scandir(self._folder) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):  # It has just expired.
                    sizes[sys.intern(entry.name)] = entry.stat().st_size
        return sizes

    def _space(self) -> Space:
        existing = next(folder for folder in (self._folder, *self._folder.parents) if folder.exists())
        usage = shutil.disk_usage(existing)
        return Space(usage.total, usage.free)


def _write_all(file: int, offset: int, data: memoryview) -> None:
    written = 0
    while written < len(data):
        written += os.pwrite(file, data[written:], offset + written)


def uncache(file: int, offset: int, size: int) -> None:
    if sys.platform == "linux":
        os.posix_fadvise(file, offset, size, os.POSIX_FADV_DONTNEED)


def _sync_data(file: int) -> None:
    if sys.platform == "darwin":
        fcntl.fcntl(file, fcntl.F_FULLFSYNC)
    else:
        os.fdatasync(file)
