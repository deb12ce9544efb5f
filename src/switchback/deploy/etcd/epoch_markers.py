"""Two writes that tell logs apart though they share etcd's ids.

- The opening, by `init` or a restore. Up to 0.6.0, every founding of an install had the same ids.
- A recovery. The disk that `recover` left out may have gone further, and to higher terms, than the others.

Each is known by its date. A member that has applied one knows it to be committed, so every fresher log of the
same history has it too. They are found by their bytes, since etcd answers nobody before it has voted.
"""

import functools
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from switchback.deploy.etcd.admin import RECOVERED
from switchback.deploy.etcd.database import AFTER_KEY, is_legible_with
from switchback.metadata.checksums import checksum
from switchback.metadata.etcd import PREFIX
from switchback.server.catalog.restore_state import CATALOG, RESTORE, Restoration

_STORED = re.compile(f"{PREFIX}({CATALOG}|{RESTORE})".encode() + AFTER_KEY + rb"\x2a(.)", re.DOTALL)
"""In the database: a key, its two revisions, its version, and the length of a short value."""
_RECOVERY = re.compile(RECOVERED.encode() + rb"([0-9a-f]{16})/\1")
_LOGGED_EPOCH = re.compile(rb"revisions_before\xcf(.{8})", re.DOTALL)
_CHUNK_BYTES, _OVERLAP_BYTES = 4 << 20, 512


class EpochMarkers(msgspec.Struct, frozen=True):
    """The latest that a member has applied."""

    install_epoch: int | None = msgspec.field(default=None, name="opening")
    """None while the install is closed. 0 if it was opened before there was `init`."""
    recovery: int = 0


def logged_in(entries: bytes) -> frozenset[int]:
    """The dates of the epoch markers in some entries of a log. The database is written up to a second
    later."""
    return frozenset([*map(int.from_bytes, _LOGGED_EPOCH.findall(entries)), *_recoveries(entries)])


def install_epoch_of(stored: bytes) -> int | None:
    """Of a value of the key `restore`."""
    with suppress(ValueError):
        return msgspec.msgpack.decode(stored, type=Restoration).revisions_before or None
    return None


def read_epoch_markers(data_dir: Path) -> EpochMarkers | None:
    """None if the database is missing, or too young or too damaged to tell."""
    with suppress(OSError):
        status = (file := data_dir / "member" / "snap" / "db").stat()
        return _read(file, (status.st_ino, status.st_size, status.st_ctime_ns))
    return None


@functools.lru_cache(1)
def _read(file: Path, _version: object) -> EpochMarkers | None:
    """Free pages hold earlier values too."""
    values, recovery = {CATALOG: set[bytes](), RESTORE: set[bytes]()}, 0
    for chunk in _chunks(file):
        recovery = max([recovery, *_recoveries(chunk)])
        for match in _STORED.finditer(chunk):
            values[match[1].decode()].add(chunk[match.end() : match.end() + match[2][0]])
    if not values[CATALOG]:
        return None
    if not values[RESTORE]:
        return EpochMarkers(0, recovery) if is_legible_with(file, PREFIX + CATALOG) else None
    of_key = checksum(RESTORE, b"").of_key.to_bytes(4)  # A checksum's key ends with that of its value.
    sums = {int.from_bytes(value[4:8]) for value in values[RESTORE] if value.startswith(of_key)}
    sound = [value for value in values[RESTORE] if not sums or checksum(RESTORE, value).of_value in sums]
    return (
        EpochMarkers(max(filter(None, map(install_epoch_of, sound)), default=None), recovery)
        if sound
        else None
    )


def _recoveries(data: bytes) -> Iterator[int]:
    return (int(date, 16) for date in _RECOVERY.findall(data))


def _chunks(file: Path) -> Iterator[bytes]:
    with file.open("rb") as stream:
        chunk = b""
        while more := stream.read(_CHUNK_BYTES):
            yield (chunk := chunk[-_OVERLAP_BYTES:] + more)
