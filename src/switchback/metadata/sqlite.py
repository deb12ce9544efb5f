"""Metadata in one SQLite file, for the embedded server. It numbers revisions as etcd does.

A commit can be read before it is durable: its last sync may fail, or its process may die before that sync.
A power cut would then undo it. So whoever commits notes the revision afterwards (see `sqlite_notes`), and no
process answers from a revision that is not noted until a commit of its own has succeeded.

SQLite's own lock has no queue, so on a slow disk one process could keep the others out for good. They take
turns at a lock of the kernel's instead.
"""

import asyncio
import contextlib
import fcntl
import os
import sqlite3
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from switchback import formats
from switchback.durable import make_folder
from switchback.errors import InputError, UnavailableError
from switchback.metadata import sqlite_checksums
from switchback.metadata.sqlite_notes import OutsideNote, RevisionNotes
from switchback.metadata.store import Entry, Expected, Outcome
from switchback.metadata.transaction import Transaction, checked, covers, end_of, is_as_expected
from switchback.slowness import LONGEST_S

SCHEMA_VERSION = formats.SQLITE_SCHEMA
SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE store (revision INTEGER NOT NULL);
INSERT INTO store VALUES ({{revision}});
{sqlite_checksums.TABLE};
INSERT INTO checksums VALUES ('', 0, {{revision}});
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""
TIMEOUT_S = 2.0
"""For a lock that some other program holds."""
MAX_WAITING = 1024
_MADE_WITHIN_S = 30


class SqliteMeta:
    """One thread runs the transactions, in the order of the calls."""

    def __init__(
        self, path: str | Path, may_create: bool = True, outside_note: OutsideNote | None = None
    ) -> None:
        self._path = Path(path)
        self._notes = RevisionNotes(self._path, outside_note)
        try:
            if may_create:
                make_folder(self._path.parent)
            with _turn(self._path):
                self._database = _open(self._path, self._notes, may_create)
        except (OSError, sqlite3.Error) as error:
            raise InputError(f"Cannot use {path} for metadata: {error}") from error
        self._thread = ThreadPoolExecutor(1, "sqlite")
        self._room = asyncio.Semaphore(MAX_WAITING)
        self._watches: dict[asyncio.Event, str] = {}

    async def transact(
        self,
        *,
        expect: Expected | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        transaction = checked(expect, put, delete, read)
        try:
            async with asyncio.timeout(LONGEST_S):  # There is no other member to turn to.
                outcome = await self._submit(transaction)
        except TimeoutError as error:
            raise UnavailableError(f"{self._path} did not answer within {LONGEST_S:.0f} s") from error
        except (OSError, sqlite3.Error) as error:
            raise UnavailableError(f"{self._path}: {error}") from error
        except InputError as error:  # The file's fault, and not the caller's.
            raise UnavailableError(str(error)) from error
        for written, key in self._watches.items():
            if outcome.succeeded and any(covers(key, each) for each in transaction.put):
                written.set()
        return outcome

    async def watch(self, key: str) -> AsyncIterator[None]:
        """It sees only this process's writes."""
        self._watches[written := asyncio.Event()] = key
        try:
            while True:
                yield
                await written.wait()
                written.clear()
        finally:
            del self._watches[written]

    async def close(self) -> None:
        await asyncio.to_thread(self._thread.shutdown)
        await asyncio.to_thread(self._database.close)

    async def _submit(self, transaction: Transaction) -> Outcome:
        async with self._room:
            return await asyncio.wrap_future(self._thread.submit(self._run_in_turn, transaction))

    def _run_in_turn(self, transaction: Transaction) -> Outcome:
        with _turn(self._path):
            return self._run(transaction)

    def _run(self, transaction: Transaction) -> Outcome:
        with self._database as database:
            database.execute("BEGIN IMMEDIATE" if transaction.writes else "BEGIN")
            (revision,) = database.execute("SELECT revision FROM store").fetchone()
            before = _check_current(database, self._notes, revision)
            succeeded = all(
                is_as_expected(_read(self._path, database, revision, key).get(key), wanted)
                for key, wanted in transaction.expect.items()
            )
            if wrote := succeeded and self._write(transaction, revision + 1):
                revision += 1
                database.execute("UPDATE store SET revision = ?", (revision,))
                sqlite_checksums.keep(database, transaction.put, transaction.delete, revision)
                before = self._notes.revisions_before(partial(_read, self._path, database, revision))
            entries: dict[str, Entry] = {}
            for key in transaction.read:
                entries |= _read(self._path, database, revision, key)
        if wrote:
            self._notes.write(revision, before)
        elif self._notes.synced() < revision:
            self._make_durable(revision, before)
        return Outcome(succeeded, revision, entries)

    def _make_durable(self, revision: int, before: int | None) -> None:
        """Any commit that succeeds replaces the journal that could undo the one before."""
        with self._database as database:
            database.execute("BEGIN IMMEDIATE")
            if self._notes.synced() >= revision:
                return
            database.execute(f"PRAGMA user_version = {SCHEMA_VERSION}")
        self._notes.write(revision, before)

    def _write(self, transaction: Transaction, revision: int) -> bool:
        """Return whether any key changed."""
        before = self._database.total_changes
        rows = [(key, value, revision) for key, value in transaction.put.items()]
        self._database.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", rows)
        self._database.executemany("DELETE FROM entries WHERE key = ?", zip(transaction.delete))
        return self._database.total_changes > before


def _read(path: Path, database: sqlite3.Connection, revision: int, key: str) -> dict[str, Entry]:
    end = end_of(key) if key.endswith("/") else key + "\0"
    return sqlite_checksums.read(database, key, end, revision, str(path))


def _check_current(database: sqlite3.Connection, notes: RevisionNotes, revision: int) -> int | None:
    """Returns where its count begins."""
    notes.check_current(
        revision, before := notes.revisions_before(partial(_read, notes.file, database, revision))
    )
    return before


async def until_made(path: Path) -> None:
    """For a worker, which may start before its server has made the file. It gives up in silence."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_MADE_WITHIN_S):
            while not (path.exists() and path.stat().st_size):
                await asyncio.sleep(0.02)


def check_usable(path: Path, outside_note: OutsideNote) -> None:
    """For the launcher, before a server starts. A disk's fault is left for the server to report."""
    if problem := sqlite_checksums.damage(path):
        raise InputError(f"{problem}. Restore a backup, or run `switchback rebuild`.")
    with contextlib.suppress(sqlite3.Error), contextlib.closing(sqlite3.connect(path)) as database:
        _check_current(database, RevisionNotes(path, outside_note), sqlite_checksums.revision_of(database))


@contextlib.contextmanager
def _turn(path: Path) -> Iterator[None]:
    with open(os.open(f"{path}-turn", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def _open(path: Path, notes: RevisionNotes, may_create: bool) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=TIMEOUT_S, isolation_level=None, check_same_thread=False)
    try:
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version > SCHEMA_VERSION:
            raise InputError(f"{path} has format {version}, which needs a newer release of Switchback.")
        if version == 0 and (not may_create or notes.synced() > 1):
            raise InputError(f"{path} has held metadata, and now has none. Put it back, or restore a backup.")
        # Not WAL: up to SQLite 3.51.2 that can lose commits when several processes write, as workers do.
        database.execute("PRAGMA journal_mode = PERSIST")
        database.execute("PRAGMA synchronous = FULL")
        database.execute("PRAGMA fullfsync = ON")
        if version == 0:
            database.executescript(SCHEMA.format(revision=1))
        notes.check_current(revision := sqlite_checksums.revision_of(database), None)
        sqlite_checksums.add_missing(database)
        _check_current(database, notes, revision)
    except BaseException:
        database.close()
        raise
    return database
