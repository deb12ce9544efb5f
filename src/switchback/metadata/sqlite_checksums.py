"""SQLite does not notice a bad bit. One in a key would start a shard afresh, and seal its blocks again.

So each commit keeps a checksum of every key and value beside them, and the launcher checks those before the
server starts. Earlier releases keep none, so the row with no key says up to which revision they hold.
"""

import contextlib
import sqlite3
from collections.abc import Iterable
from pathlib import Path
from zlib import crc32

_TABLE = "CREATE TABLE IF NOT EXISTS checksums (key TEXT PRIMARY KEY, of_key, of_value) WITHOUT ROWID"
_PUT = "INSERT OR REPLACE INTO checksums VALUES (?, ?, ?)"
_ENTRIES = "SELECT CAST(key AS BLOB), CAST(value AS BLOB), revision FROM entries"
_SUMS = "SELECT CAST(key AS BLOB), of_key, of_value FROM checksums"


def keep(database: sqlite3.Connection, changed: Iterable[str], revision: int) -> None:
    """Within the commit that makes that revision."""
    database.execute(_TABLE)
    if database.execute("SELECT of_value FROM checksums WHERE key = ''").fetchone() != (revision - 1,):
        database.execute("DELETE FROM checksums")
        changed = [key for (key,) in database.execute("SELECT key FROM entries")]
    for key in changed:
        if row := database.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchone():
            database.execute(_PUT, (key, crc32(key.encode()), crc32(row[0])))
        else:
            database.execute("DELETE FROM checksums WHERE key = ?", (key,))
    database.execute(_PUT, ("", 0, revision))


def damage(path: Path, unchecked: str) -> str | None:
    """Values whose keys begin with `unchecked` are left to their readers. A disk's fault is no damage."""
    try:
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            database.execute("BEGIN")
            (verdict,) = database.execute("PRAGMA integrity_check(1)").fetchone()
            return _mismatch(database, unchecked.encode()) if verdict == "ok" else " ".join(verdict.split())
    except sqlite3.Error as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        return str(error) if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB) else None


def _mismatch(database: sqlite3.Connection, unchecked: bytes) -> str | None:
    if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'checksums'").fetchone():
        return None
    sums = {key: (of_key, of_value) for key, of_key, of_value in database.execute(_SUMS)}
    entries, (_, summed_at) = database.execute(_ENTRIES).fetchall(), sums.pop(b"", (0, 0))
    (revision,) = database.execute("SELECT revision FROM store").fetchone()
    if revision > summed_at and any(written_at > summed_at for _, _, written_at in entries):
        return None
    if revision != summed_at:
        return "its revision is wrong"
    for key, value, _ in entries:
        of_key, of_value = sums.pop(key, (None, None))
        if of_key != crc32(key) or (of_value != crc32(value) and not key.startswith(unchecked)):
            return f"the entry {key!r} fails its checksum"
    return f"the entry {min(sums)!r} is gone" if sums else None
