"""A member's note, in its bundle, of an entry that it knows to be committed.

A disk that was rolled back looks sound, and only a fresher log shows it up. If every disk is rolled back,
there is none. The note lies apart from the disk, so it still tells. It may lag, but is never ahead of what a
majority has logged. Earlier releases overwrite it with a path, so none outlasts a time that it did not see.
"""

import struct
from contextlib import suppress
from pathlib import Path
from zlib import crc32

import msgspec

from switchback.durable import write_secret

_FIELDS = struct.Struct("!QQQ")


class CommitNote(msgspec.Struct, frozen=True):
    etcd_cluster_id: int = msgspec.field(name="history")
    position: tuple[int, int]
    """A term and an index."""
    recovery: int | None = None
    """The date of the last `recover` before it, or 0. An earlier release does not say."""


def read_note(file: Path) -> CommitNote | None:
    """None if it is absent or damaged."""
    with suppress(OSError, struct.error):
        etcd_cluster_id, term, index = _FIELDS.unpack_from(data := file.read_bytes())
        for recovery in int.from_bytes(data[_FIELDS.size + 4 :][:8]), None:
            if data.startswith(_encoded(note := CommitNote(etcd_cluster_id, (term, index), recovery))):
                return note
    return None


def write_note(file: Path, note: CommitNote) -> None:
    """Only the first is synced. The rest go in place, so that a full disk has room for them."""
    with suppress(OSError):
        if read_note(file) is None:
            return write_secret(file, _encoded(note))
        with file.open("r+b") as stream:
            stream.write(_encoded(note))


def _encoded(note: CommitNote) -> bytes:
    """An earlier release reads and rewrites only the first part, so the second's checksum covers both."""
    fields = _FIELDS.pack(note.etcd_cluster_id, *note.position)
    if note.recovery is None:
        return fields + crc32(fields).to_bytes(4)
    recovery = note.recovery.to_bytes(8)
    return fields + crc32(fields).to_bytes(4) + recovery + crc32(fields + recovery).to_bytes(4)
