"""A server's local copy of what the shards have published, without the rosters.

The file is only a cache, and is trusted no further than it can be checked. SQLite notices neither a flipped
bit in a value nor a row that has vanished. So every value carries a checksum that covers its key, and each
cluster has one `Cursor` that says exactly which rows must exist. A row that the cursor does not list is
never read, and one that it lists must be there. A rolled-back file is just an older cursor.

On a full disk, new entries wait in memory and reads go on.

Nothing here is synced, and all of it blocks: call it from one thread.
"""

import sqlite3
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from switchback.ledger.seal import LateNote, MetricSummary, Seal
from switchback.segments.store import Ref

T = TypeVar("T")

FORMAT = 1
MAX_UNSAVED_BYTES = 256 << 20
_CHECKSUM_BYTES = 8
_KEYS_AT_ONCE = 500
_NO_ROOM = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE, sqlite3.SQLITE_IOERR_WRITE)
_SCHEMA = f"""
    PRAGMA page_size = 32768;
    PRAGMA synchronous = OFF;
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB);
    PRAGMA user_version = {FORMAT};
"""


class DamagedIndexError(Exception):
    """The index must be cleared and filled again."""


class Row(msgspec.Struct, frozen=True, array_like=True):
    seal: Seal
    """With an empty roster."""
    digest: str
    roster_size: int
    source: Ref
    """The reports that hold the whole seal."""

    @classmethod
    def of(cls, seal: Seal, source: Ref) -> "Row":
        return cls(msgspec.structs.replace(seal, roster=()), seal.digest(), len(seal.roster), source)


class _BriefSummary(MetricSummary, frozen=True):
    buckets: msgspec.Raw  # type: ignore[assignment]
    bucket_counts: msgspec.Raw  # type: ignore[assignment]


class _BriefSeal(Seal, frozen=True):
    metrics: dict[str, _BriefSummary]  # type: ignore[assignment]


class _BriefRow(Row, frozen=True):
    """Its histograms, which are most of it, are left undecoded."""

    seal: _BriefSeal


class Sealing(msgspec.Struct, frozen=True, array_like=True):
    """How far one cluster has come in one experiment."""

    spans: list[tuple[int, int]] = []
    """Half-open runs of sealed blocks. There are several only if an edit left the cluster out for a time."""
    late: dict[int, int] = {}
    """Late measurements by block."""

    def blocks(self, first_block: int = 0, end_block: int = sys.maxsize) -> list[int]:
        return [b for first, end in self.spans for b in range(max(first, first_block), min(end, end_block))]

    def count(self) -> int:
        return sum(end - first for first, end in self.spans)


class Cursor(msgspec.Struct, frozen=True, array_like=True):
    reports: Ref | None = None
    """The index has these reports of the cluster, and all before them."""
    experiments: dict[str, Sealing] = {}


Place = tuple[str, int]
"""An experiment and a block."""


class Index:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._unsaved: dict[str, bytes] = {}
        self._unsaved_bytes = 0
        self._without_file = False
        """There was no room to open it. It stays shut, as its cursors are not those that are in use."""

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def clear(self) -> None:
        self.close()
        self._unsaved, self._unsaved_bytes, self._without_file = {}, 0, False
        for suffix in ("-wal", "-shm", ""):
            Path(f"{self._path}{suffix}").unlink(missing_ok=True)

    def cursor(self, cluster: str) -> Cursor:
        return self._get(f"cursor/{cluster}", _cursors) or Cursor()

    def rows(self, experiment: str, blocks: Iterable[tuple[str, int]], histograms: bool) -> list[Row]:
        """The seals of these clusters and blocks, all of which a cursor must list."""
        keys = [f"seal/{experiment}/{cluster}/{block}" for cluster, block in blocks]
        found, decode = self._contents(keys), (_rows if histograms else _brief_rows).decode
        if lost := [key for key in keys if key not in found]:
            raise DamagedIndexError(f"it has lost {lost[0]}")
        return [decode(found[key]) for key in keys]

    def late(self, cluster: str, place: Place, at_least: int = 0) -> list[LateNote]:
        """One note for each stream that was late. `at_least` is their total at an earlier cursor."""
        experiment, block = place
        expected = max(
            at_least, self.cursor(cluster).experiments.get(experiment, Sealing()).late.get(block, 0)
        )
        if not expected:
            return []
        notes = self._get(f"late/{experiment}/{cluster}/{block}", _notes) or []
        if sum(note.count for note in notes) != expected:
            raise DamagedIndexError(f"it has lost late notes of block {block} of {cluster} in {experiment}")
        return notes

    def stage(self, rows: Sequence[Row]) -> None:
        """Store rows, in any order and any number of times. They count once `advance` names them."""
        self._put({f"seal/{r.seal.plan.experiment}/{r.seal.cluster}/{r.seal.plan.block}": r for r in rows})

    def advance(
        self, cluster: str, reports: Ref, sealed: Iterable[Place], late: dict[Place, dict[str, LateNote]]
    ) -> Cursor:
        """Move a cursor, given the staged seals and the late notes, by stream, that it passes."""
        experiments = self.cursor(cluster).experiments
        for experiment, block in sorted(sealed):
            spans = experiments.setdefault(experiment, Sealing()).spans
            first = spans.pop()[0] if spans and spans[-1][1] == block else block
            spans.append((first, block + 1))
        for place, by_stream in late.items():
            for note in self.late(cluster, place):
                add_note(by_stream, note)
        entries: dict[str, object] = {}
        for (experiment, block), by_stream in late.items():
            notes = [note for _, note in sorted(by_stream.items())]
            experiments.setdefault(experiment, Sealing()).late[block] = sum(note.count for note in notes)
            entries[f"late/{experiment}/{cluster}/{block}"] = notes
        cursor = Cursor(reports, experiments)
        self._put(entries | {f"cursor/{cluster}": cursor})
        return cursor

    def _get(self, key: str, decoder: "msgspec.msgpack.Decoder[T]") -> T | None:
        content = self._contents([key]).get(key)
        return None if content is None else decoder.decode(content)

    def _contents(self, keys: Sequence[str]) -> dict[str, bytes]:
        """Checked, for those of the keys that exist."""
        found: dict[object, object] = {}
        with _noticing_damage():
            for at in range(0, len(keys), _KEYS_AT_ONCE):
                some = [key for key in keys[at : at + _KEYS_AT_ONCE] if key not in self._unsaved]
                if some and (database := self._open()):
                    query = f"SELECT key, value FROM entries WHERE key IN ({','.join('?' * len(some))})"
                    found.update(database.execute(query, some))
        contents = {}
        for key in keys:
            if key in self._unsaved or key in found:
                stored = self._unsaved.get(key) or found[key]
                content = stored[_CHECKSUM_BYTES:] if isinstance(stored, bytes) else b""
                if stored != _checksum(key, content) + content:
                    raise DamagedIndexError(f"the checksum of {key} is wrong")
                contents[key] = content
        return contents

    def _put(self, entries: Mapping[str, object]) -> None:
        """All or none. They go to the file in one transaction, with any that are still waiting."""
        if self._unsaved_bytes > MAX_UNSAVED_BYTES and not self._save():
            if self._without_file:
                raise DamagedIndexError("its file could not be opened for lack of room")
            raise OSError(f"the disk is full, and has no room for {self._path}")
        for key, value in entries.items():
            content = msgspec.msgpack.encode(value)
            stored = _checksum(key, content) + content
            self._unsaved_bytes += len(stored) - len(self._unsaved.get(key, b""))
            self._unsaved[key] = stored
        self._save()

    def _save(self) -> bool:
        with _noticing_damage(), _unless_full():
            if database := self._open():
                with database:
                    database.executemany(
                        "INSERT OR REPLACE INTO entries VALUES (?, ?)", self._unsaved.items()
                    )
                self._unsaved, self._unsaved_bytes = {}, 0
        return not self._unsaved

    def _open(self) -> sqlite3.Connection | None:
        if self._connection is None and not self._without_file:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._connection = sqlite3.connect(self._path)
            with _unless_full():
                version = self._connection.execute("PRAGMA user_version").fetchone()[0]
                if version not in (0, FORMAT):
                    raise DamagedIndexError("it has another release's format")
                self._connection.executescript(_SCHEMA if version == 0 else "PRAGMA synchronous = OFF")
                return self._connection
            self.close()
            self._without_file = True
        return self._connection


@contextmanager
def _noticing_damage() -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, UnicodeDecodeError, MemoryError) as error:  # Damage can raise any of them.
        raise DamagedIndexError(str(error)) from error


@contextmanager
def _unless_full() -> Iterator[None]:
    try:
        yield
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode not in _NO_ROOM:
            raise


def add_note(by_stream: dict[str, LateNote], note: LateNote) -> None:
    if earlier := by_stream.get(note.stream):
        note = msgspec.structs.replace(note, count=earlier.count + note.count)
    by_stream[note.stream] = note


_cursors = msgspec.msgpack.Decoder(Cursor)
_rows = msgspec.msgpack.Decoder(Row)
_brief_rows = msgspec.msgpack.Decoder(_BriefRow)
_notes = msgspec.msgpack.Decoder(list[LateNote])


def _checksum(key: str, content: bytes) -> bytes:
    return blake3(f"{FORMAT}/{key}/".encode() + content).digest(_CHECKSUM_BYTES)
