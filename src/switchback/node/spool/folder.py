"""The files of one stream's spool, on disk or in memory.

On disk, a stream's process holds a flock on the folder, which the kernel frees when the process dies.
"""

import contextlib
import errno
import fcntl
import mmap
import os
import shutil
from pathlib import Path
from typing import ClassVar, Protocol

from switchback.node import unpatched
from switchback.node._process import copies_on_write
from switchback.node.descriptors import close_own
from switchback.node.guarded_map import GuardedMap
from switchback.node.spool.page import anonymous_memory
from switchback.node.spool.usage import BLOCK_BYTES, Usage, disk_bytes

UNLIMITED_BYTES = 1 << 50
EXEC_NAME = "exec"
"""An empty file, which says that the process ran another program or never used its node, so did not die."""
_MADV_POPULATE_WRITE = 23
_MAX_POPULATED_BYTES = 1 << 20
"""A quiet node's page faults are rare, and so dear: take them all at once. The call holds the GIL."""
_ZEROS = memoryview(bytes(256 << 10))


class Folder(Protocol):
    """Any method but the last two may raise OSError."""

    limit_bytes: int
    """It refuses to grow once it and the machine's other spools take this much."""

    def room_bytes(self) -> int: ...

    def names(self) -> list[str]: ...

    def read(self, name: str, offset_bytes: int = 0, size_bytes: int = -1) -> bytes: ...

    def append(self, name: str, data: bytes) -> None: ...

    def map(self, name: str, size_bytes: int) -> mmap.mmap:
        """A new file of zeros, with its space reserved."""

    def map_existing(self, name: str) -> mmap.mmap:
        """Raises ValueError if the file is empty."""

    def remove(self, name: str) -> None: ...

    def release(self) -> None:
        """Leave the files for another process to adopt."""

    def destroy(self) -> None: ...


class MemoryFolder:
    """For a node with nowhere to write, and for simulations, where it can outlive its node."""

    def __init__(self) -> None:
        self.files: dict[str, bytearray | mmap.mmap] = {}
        self.limit_bytes = UNLIMITED_BYTES

    def room_bytes(self) -> int:
        return UNLIMITED_BYTES

    def names(self) -> list[str]:
        return list(self.files)

    def read(self, name: str, offset_bytes: int = 0, size_bytes: int = -1) -> bytes:
        if name not in self.files:
            raise FileNotFoundError(name)
        return bytes(self.files[name][offset_bytes : None if size_bytes < 0 else offset_bytes + size_bytes])

    def append(self, name: str, data: bytes) -> None:
        file = self.files.setdefault(name, bytearray())
        file[len(file) :] = data

    def map(self, name: str, size_bytes: int) -> mmap.mmap:
        memory = self.files[name] = anonymous_memory(size_bytes)
        return memory

    def map_existing(self, name: str) -> mmap.mmap:
        memory = anonymous_memory(len(data := self.read(name)))
        memory.write(data)
        return memory

    def remove(self, name: str) -> None:
        self.files.pop(name, None)

    def release(self) -> None:
        pass

    def destroy(self) -> None:
        self.files.clear()


class BorrowedFolder(MemoryFolder):
    """Reads a folder whose process may be alive. Nothing that is done to this changes that."""

    def __init__(self, folder: Folder) -> None:
        super().__init__()
        self._folder = folder

    def names(self) -> list[str]:
        return self._folder.names()

    def read(self, name: str, offset_bytes: int = 0, size_bytes: int = -1) -> bytes:
        return self._folder.read(name, offset_bytes, size_bytes)


class DiskFolder:
    held: ClassVar[set["DiskFolder"]] = set()
    """A forked child releases its copies of these, or else their locks would outlive the parent."""

    def __init__(self, path: Path) -> None:
        """Take the lock. Raises BlockingIOError if a live process has it."""
        self.path = path
        self.usage = Usage(path.parent.parent)
        self.limit_bytes = UNLIMITED_BYTES
        self._appending: tuple[str, int, os.stat_result] | None = None
        """The file that was last appended to, which is kept open."""
        with _not_forking:
            self.descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            self._opened = os.fstat(self.descriptor)
            self.held.add(self)
        try:
            fcntl.flock(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            self.release()
            raise

    def stat(self) -> os.stat_result:
        return os.fstat(self.descriptor)

    def changed_s(self) -> float:
        """When anything in it was last written, on the wall clock."""
        return max(os.stat(name, dir_fd=self.descriptor).st_mtime for name in self.names() or ["."])

    def room_bytes(self) -> int:
        return self.limit_bytes - self.usage.read_bytes()

    def _reserve(self, size_bytes: int) -> None:
        if size_bytes and size_bytes > self.room_bytes():
            raise OSError(errno.EDQUOT, f"this machine's spools have reached spool_bytes, {self.limit_bytes}")
        self.usage.add(size_bytes)

    def open(self, name: str, flags: int) -> int:
        return os.open(name, flags | os.O_NOFOLLOW, 0o600, dir_fd=self.descriptor)

    def names(self) -> list[str]:
        return os.listdir(self.descriptor)

    def read(self, name: str, offset_bytes: int = 0, size_bytes: int = -1) -> bytes:
        with open(name, "rb", opener=self.open) as file:
            file.seek(offset_bytes)
            return file.read(size_bytes)

    def append(self, name: str, data: bytes) -> None:
        if self._appending and self._appending[0] != name:
            self._stop_appending()
        size_bytes = os.fstat(self._appending[1]).st_size if self._appending else 0
        self._reserve(disk_bytes(size_bytes + len(data)) - disk_bytes(size_bytes))
        if not self._appending:
            descriptor = self.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
            self._appending = name, descriptor, os.fstat(descriptor)
        while data:
            data = data[os.write(self._appending[1], data) :]

    def mark_exec(self, *, is_due: bool) -> None:
        """For any thread."""
        with contextlib.suppress(OSError):
            if is_due:
                os.close(self.open(EXEC_NAME, os.O_WRONLY | os.O_CREAT))
            else:
                os.unlink(EXEC_NAME, dir_fd=self.descriptor)

    def _stop_appending(self) -> None:
        appending, self._appending = self._appending, None
        if appending:
            close_own(*appending[1:])

    def map(self, name: str, size_bytes: int) -> mmap.mmap:
        if copies_on_write(self.descriptor):  # It reserves nothing, so a full disk would lose the rows.
            raise OSError(errno.ENOTSUP, "a file on a copy-on-write file system is not safe to map")
        self._reserve(size_bytes)
        descriptor = self.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL)
        try:
            # Writing to a hole in a mapped file on a full disk would lose the file's rows. Real zeros
            # reserve the space as fallocate would, and also spare requests most of their page faults.
            left_bytes = size_bytes
            while left_bytes:
                whole, rest_bytes = divmod(left_bytes, len(_ZEROS))
                left_bytes -= os.writev(descriptor, [_ZEROS] * whole + [_ZEROS[:rest_bytes]])
            memory = GuardedMap(descriptor, size_bytes, self.path / name)
            if size_bytes <= _MAX_POPULATED_BYTES:
                with contextlib.suppress(OSError):  # Only advice, which Linux has taken since 5.14.
                    memory.madvise(_MADV_POPULATE_WRITE)
            return memory
        except OSError:
            self.usage.add(-size_bytes)
            os.unlink(name, dir_fd=self.descriptor)
            raise
        finally:
            os.close(descriptor)

    def map_existing(self, name: str) -> mmap.mmap:
        with open(name, "r+b", opener=self.open) as file:
            return GuardedMap(file.fileno(), 0)

    def remove(self, name: str) -> None:
        if self._appending and self._appending[0] == name:
            self._stop_appending()
        size_bytes = os.stat(name, dir_fd=self.descriptor).st_size
        os.unlink(name, dir_fd=self.descriptor)
        self.usage.add(-disk_bytes(size_bytes))

    def release(self) -> None:
        self._stop_appending()
        with _not_forking:
            descriptor, self.descriptor = self.descriptor, -1
            if descriptor >= 0:
                self.held.discard(self)
                close_own(descriptor, self._opened)

    def destroy(self) -> None:
        """The marker goes last, so that what a kill leaves behind is still known for what it is."""
        with contextlib.suppress(OSError):
            self.usage.add(-bytes_under(self.path))
            for name in sorted(self.names(), key=lambda name: (not name.startswith("page"), name)):
                os.unlink(name, dir_fd=self.descriptor)
        shutil.rmtree(self.path, ignore_errors=True)
        self.release()


def bytes_under(path: Path) -> int:
    with os.scandir(path) as entries:
        return BLOCK_BYTES + sum(disk_bytes(entry.stat().st_size) for entry in entries)


def end_fork() -> None:
    """For the thread that is forking. A signal's handler may need this before the fork's own hook runs."""
    with contextlib.suppress(RuntimeError):
        _not_forking.release()


def _release_in_child() -> None:
    _not_forking._at_fork_reinit()  # type: ignore[attr-defined]
    for folder in DiskFolder.held.copy():
        folder.release()


_not_forking = unpatched.RLock()
"""A child that was forked between a folder's opening and its entry in `held` would keep its lock for life."""
os.register_at_fork(before=_not_forking.acquire, after_in_parent=end_fork, after_in_child=_release_in_child)
