"""Read how far an etcd member's log reaches, without starting it.

etcd answers no client until it has a quorum, and by then it has voted. So this reads its write-ahead log,
whose format is the same from 3.4 to 3.7: frames of a length and a protobuf record, with a running CRC.
A record is counted only if its CRC holds, so a tail torn by a power cut counts as etcd will count it.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
import msgspec
from blake3 import blake3

from switchback.deploy.etcd.epoch_markers import logged_in

_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = 1, 2, 3, 4, 5
_PLAIN_ENTRY = b"\x08\x00", b"\x10"
"""How an entry begins if it does not change the list of members: with the type 0, or from etcd 3.7 on with no
type, and so with its term."""
_MAX_RECORD_BYTES = 64 << 20
_HASHED_BYTES = 256 << 10


class Disk(msgspec.Struct, frozen=True):
    member_id: int
    """0 if the log is too damaged to tell."""
    position: tuple[int, int]
    """The last entry's term and index. Raft prefers the greater."""
    members_changed_by: int = 0
    """No entry after this index changes the list of members."""
    cluster_id: int = 0
    epoch_markers: frozenset[int] = msgspec.field(default=frozenset(), name="landmarks")
    """The dates of those in its last file."""

    @property
    def etcd_cluster_id(self) -> int:
        """See `history`. 0 if the log shows no election: term 1 holds only the founding list of members."""
        return self.cluster_id if self.position[0] > 1 else 0


class _Contents(NamedTuple):
    """Of one file."""

    ids: tuple[int, int] | None
    """The member's and the cluster's."""
    snapshot: tuple[int, int]
    last_entry: tuple[int, int] | None
    members_changed_by: int
    epoch_markers: frozenset[int]


class _Frame(NamedTuple):
    kind: int
    data: bytes
    crc: int
    end: int


_last_read: dict[bytes, _Contents] = {}
"""By the file's digest."""
_reading = threading.Lock()


def read_disk(data_dir: Path) -> Disk | None:
    """None if the member has no log. A folder that cannot be listed raises, which `glob` would not."""
    files = []
    with suppress(FileNotFoundError, NotADirectoryError):
        files = sorted(path for path in (data_dir / "member" / "wal").iterdir() if path.suffix == ".wal")
    member_id, cluster_id, snapshot = 0, 0, (0, 0)
    for contents in map(_contents_of, reversed(files)):
        member_id, cluster_id = contents.ids or (member_id, cluster_id)
        snapshot = max(snapshot, contents.snapshot)
        if contents.last_entry:
            position = max(snapshot, contents.last_entry)
            return Disk(member_id, position, contents.members_changed_by, cluster_id, contents.epoch_markers)
    return Disk(member_id, snapshot, snapshot[1], cluster_id) if files else None


def commit_whole_log(data_dir: Path) -> None:
    """For a stopped member that will go on alone. etcd would drop what it has not yet heard to be committed,
    though the leader may have acknowledged that."""
    disk, file = read_disk(data_dir), max((data_dir / "member" / "wal").glob("*.wal"))
    assert disk is not None
    state, crc, end = dict[int, Any](), 0, 0
    for frame in _frames(file):
        state, crc, end = _fields(frame.data) if frame.kind == _STATE else state, frame.crc, frame.end
    data = _encoded({1: state[1], 2: state.get(2, 0), 3: disk.position[1]})  # Term, vote and commit
    record = _encoded({1: _STATE, 2: google_crc32c.extend(crc, data), 3: data})
    padding = -len(record) % 8
    header = len(record) | ((0x80 | padding) << 56 if padding else 0)
    with file.open("r+b") as stream:
        stream.seek(end)
        stream.write(header.to_bytes(8, "little") + record + bytes(padding))
        stream.flush()
        os.fsync(stream.fileno())


def _contents_of(file: Path) -> _Contents:
    """Each launcher asks several times in one start, and to hash a full file is eight times as quick."""
    with _reading:
        digest = _digest(file)
        if (contents := _last_read.get(digest)) is None:
            contents = _parse(file)
            if _digest(file) == digest:
                _last_read.clear()
                _last_read[digest] = contents
        return contents


def _digest(file: Path) -> bytes:
    hasher = blake3()
    with file.open("rb", buffering=0) as stream:
        while chunk := stream.read(_HASHED_BYTES):
            hasher.update(chunk)
    return hasher.digest()


def _parse(file: Path) -> _Contents:
    ids, entry, snapshot, changed_by, epoch_markers = None, None, (0, 0), 0, frozenset[int]()
    for kind, data in _records(file):
        if kind == _METADATA:
            ids = _fields(data).get(1, 0), _fields(data).get(2, 0)
        elif kind == _ENTRY:
            if not data.startswith(_PLAIN_ENTRY):
                changed_by = _fields(data)[3]
            elif entry is None:
                changed_by = _fields(data)[3] - 1  # Earlier files are not read.
            entry = data  # The last, not the greatest: a later record overwrites earlier ones.
            epoch_markers |= logged_in(data)
        elif kind == _SNAPSHOT:
            fields = _fields(data)
            snapshot = max(snapshot, (fields.get(2, 0), fields.get(1, 0)))
    last_entry = None if entry is None else (_fields(entry)[2], _fields(entry)[3])
    return _Contents(ids, snapshot, last_entry, changed_by, epoch_markers)


def _records(file: Path) -> Iterator[tuple[int, bytes]]:
    return ((frame.kind, frame.data) for frame in _frames(file))


def _frames(file: Path) -> Iterator[_Frame]:
    crc = 0
    with file.open("rb") as stream:
        while header := int.from_bytes(stream.read(8), "little"):
            size = header & ((1 << 56) - 1)
            padding = (header >> 56) & 7
            if size > _MAX_RECORD_BYTES:
                return
            try:
                record = _fields(stream.read(size + padding)[:size])
                kind, data = record[1], record.get(3, b"")
                crc = record[2] if kind == _CRC else google_crc32c.extend(crc, data)
                if crc != record[2]:
                    return
            except (LookupError, TypeError):
                return
            yield _Frame(kind, data, crc, stream.tell())


def _fields(message: bytes) -> dict[int, Any]:
    """A protobuf message of integers and byte strings, by field number."""
    fields: dict[int, Any] = {}
    at = 0
    while at < len(message):
        tag = message[at]
        value, at = _varint(message, at + 1)
        if tag & 7 == 2:
            fields[tag >> 3] = message[at : at + value]
            at += value
        else:
            fields[tag >> 3] = value
    return fields


def _encoded(fields: dict[int, int | bytes]) -> bytes:
    """The reverse of `_fields`."""
    return b"".join(
        bytes([number << 3]) + _as_varint(value)
        if isinstance(value, int)
        else bytes([number << 3 | 2]) + _as_varint(len(value)) + value
        for number, value in fields.items()
    )


def _as_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _as_varint(value >> 7)


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for count in range(10):
        byte = message[at + count]
        value |= (byte & 0x7F) << 7 * count
        if byte < 0x80:
            return value, at + count + 1
    raise IndexError("the integer does not end")
