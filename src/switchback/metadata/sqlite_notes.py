"""Notes, outside the SQLite file, of the last revision that it has made durable.

A note can be too low, but never above what some store has reached. So a file below any note is taken for an
older copy, which has forgotten seals, halts or revocations, and is neither read nor written. One note lies
beside the file. A server keeps another in its bundle, since a copy of the whole folder brings its own note
back. That one counts on across restores, and an empty store that awaits one neither reads nor writes it.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from switchback.errors import InputError
from switchback.metadata.store import Entry

Read = Callable[[str], dict[str, Entry]]


class OutsideNote(NamedTuple):
    path: Path
    revisions_before: Callable[[Read], int | None]
    """Where a store's count begins, by its own entries. None while it holds no install's data."""


class RevisionNotes:
    """Shared by all processes, in their turns at the file."""

    def __init__(self, file: Path, outside: OutsideNote | None = None) -> None:
        self.file, self._outside = file, outside
        self._beside = file.with_name(file.name + "-synced")

    def synced(self) -> int:
        return _read(self._beside)

    def revisions_before(self, read: Read) -> int | None:
        return self._outside.revisions_before(read) if self._outside else None

    def write(self, revision: int, before: int | None) -> None:
        """The one outside is synced, since a power cut is when copies get put back."""
        _write(self._beside, revision, 0)
        if self._outside and before is not None:
            _write(self._outside.path, before + revision, os.O_DSYNC)

    def check_current(self, revision: int, before: int | None) -> None:
        remedy = "Put the latest back, or restore a backup."
        if revision >= self.synced():
            if not self._outside or before is None or before + revision >= _read(self._outside.path):
                return
            remedy += f" To give up a later restore or `init`, and all since, delete {self._outside.path}."
        raise InputError(
            f"{self.file} is an older copy, which would undo seals, halts and revocations. {remedy}"
        )


def _encoded(revision: int) -> bytes:
    number = revision.to_bytes(8)
    return number + crc32(number).to_bytes(4)


def _read(note: Path) -> int:
    """0 if it is absent or damaged. Up to stored format 5, a note had no checksum."""
    with contextlib.suppress(OSError):
        data = note.read_bytes()
        revision = int.from_bytes(data[:8])
        if len(data) == 8 or data == _encoded(revision):
            return revision
    return 0


def _write(note: Path, revision: int, flags: int) -> None:
    """In place, so that a full disk has room for it."""
    with (
        contextlib.suppress(OSError),
        open(os.open(note, os.O_WRONLY | os.O_CREAT | flags, 0o600), "wb") as file,
    ):
        file.write(_encoded(revision))
