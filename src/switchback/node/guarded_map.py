"""A mapped file whose failure does not kill the process.

The kernel answers with SIGBUS if a file has been truncated, or if a full disk refuses a page. A disk that
copies on write can do that to space which was reserved, and an overlay hides what kind it is.
"""

import mmap
from pathlib import Path
from typing import Self

from switchback.node import _process


class GuardedMap(mmap.mmap):
    """Once the file fails it, all of this turns into private zeros."""

    _guard: object

    def __new__(cls, descriptor: int, size_bytes: int, path: Path | None = None) -> Self:
        """`path` is then deleted, so that nobody takes what it has for all that was written."""
        self = super().__new__(cls, descriptor, size_bytes)
        self._guard = _process.guard(self, bytes(path.absolute()) if path else b"")
        return self

    def close(self) -> None:
        self._guard = None
        super().close()


def is_lost(memory: object) -> bool:
    return isinstance(memory, GuardedMap) and bool(memory._guard) and _process.has_faulted(memory._guard)
