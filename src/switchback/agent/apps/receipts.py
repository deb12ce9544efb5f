"""Remembering which record calls were taken, so that a retry is counted once, also after a restart.

A receipt and its batch are in two files, so a crash can fall between them. The receipt is synced first,
marked as unsure, with the number that its batch is about to get. The mark is cleared, and the call answered,
once that is synced too. A new agent that finds the mark looks in the dead one's spool: if the batch is not
there, the receipt is void. Should a power cut have taken a batch that was sent, the servers know the retry.

A full disk may refuse the batch, and then the removal of its receipts too. Later batches get its number, so
the spool no longer tells. An empty file, which needs no room, then says from which number the marks are void.
"""

import contextlib
import sqlite3
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from switchback import formats
from switchback.errors import InputError
from switchback.node.spool.records import read_cuts
from switchback.timing import CALLS_KEPT_US

_FORMAT = formats.RECORD_CALL_RECEIPTS
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE IF NOT EXISTS receipts (id TEXT PRIMARY KEY, digest BLOB, at_us INTEGER) WITHOUT ROWID;
    ALTER TABLE receipts ADD COLUMN unstamped INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE receipts ADD COLUMN stale INTEGER NOT NULL DEFAULT 0;
    CREATE INDEX IF NOT EXISTS by_age ON receipts (at_us);
    CREATE TABLE IF NOT EXISTS unsure (id TEXT, spool TEXT, seq INTEGER, boot TEXT);
    PRAGMA user_version = {_FORMAT};
    COMMIT;
"""
"""For an empty file, or one of format 1."""
_FIND = "SELECT digest, unstamped, stale FROM receipts WHERE id = ?"


class Call(NamedTuple):
    id: str
    digest: bytes
    """Of its body."""
    unstamped: int = 0
    stale: int = 0


class Receipt(NamedTuple):
    """A duplicate has the counts of the try that was taken, since those rest on the agent's clock and key."""

    outcome: Literal["new", "duplicate", "conflict"]
    unstamped: int
    stale: int


class Receipts:
    """For one caller at a time, on any thread."""

    def __init__(self, path: Path, boot: str) -> None:
        """Open before any old spool is adopted."""
        self._boot, self._path = boot, path
        self._void_seq: int | None = None
        """The receipts that are marked with this number, or a later one, have no batch."""
        try:
            self._db = db = sqlite3.connect(path, check_same_thread=False)
            if (stored_format := db.execute("PRAGMA user_version").fetchone()[0]) > _FORMAT:
                raise sqlite3.DatabaseError("a later release wrote it")
            db.execute("PRAGMA journal_mode = WAL")
            if stored_format < _FORMAT:
                db.executescript(_SCHEMA)
            with db:
                for note in self._void_notes():
                    self._remove_from(int(note.suffix[1:]))
                unsure = db.execute("SELECT DISTINCT spool, seq, boot FROM unsure").fetchall()
                if any(_is_absent(Path(spool), seq, then != boot) for spool, seq, then in unsure):
                    db.execute("DELETE FROM receipts WHERE id IN (SELECT id FROM unsure)")
                db.execute("DELETE FROM unsure")
            self._end_void()
        except (sqlite3.Error, OSError) as error:
            raise InputError(
                f"{path} cannot be used ({error}). Delete it, if no client is retrying a record call."
            ) from error

    def claim(self, calls: Sequence[Call], spool: Path, seq: int, now_us: int) -> list[Receipt]:
        """One for each call, or none if the disk refuses.

        Cut the new ones as batch `seq` and call `settle`, or else call `void`.
        """
        try:
            receipts = self._claim(calls, spool, seq, now_us)
            if self._void_seq is not None:
                self._end_void()
        except (sqlite3.Error, OSError):
            self.void(seq)  # A commit that has failed may still be on the disk.
            return []
        return receipts

    def settle(self) -> None:
        """If the disk refuses, the next claim clears the marks, and till then the spool bears them out."""
        with contextlib.suppress(sqlite3.Error):
            self._db.execute("PRAGMA synchronous = NORMAL")
            with self._db as db:
                db.execute("DELETE FROM unsure")

    def void(self, seq: int) -> None:
        """Take back the last claim. The next claim, or the next agent, removes its receipts."""
        if self._void_seq is None:
            self._void_seq = seq
        with contextlib.suppress(OSError):
            Path(f"{self._path}-void.{self._void_seq}").touch()

    def close(self) -> None:
        self._db.close()

    def _claim(self, calls: Sequence[Call], spool: Path, seq: int, now_us: int) -> list[Receipt]:
        receipts: list[Receipt] = []
        self._db.execute("PRAGMA synchronous = FULL")
        with self._db as db:
            if self._void_seq is not None:
                self._remove_from(self._void_seq)
            db.execute("DELETE FROM unsure")
            db.execute("DELETE FROM receipts WHERE at_us < ?", (now_us - CALLS_KEPT_US,))
            for call, digest, *counts in calls:
                if found := db.execute(_FIND, (call,)).fetchone():
                    receipts.append(Receipt("duplicate" if found[0] == digest else "conflict", *found[1:]))
                else:
                    db.execute("INSERT INTO receipts VALUES (?, ?, ?, ?, ?)", (call, digest, now_us, *counts))
                    db.execute("INSERT INTO unsure VALUES (?, ?, ?, ?)", (call, str(spool), seq, self._boot))
                    receipts.append(Receipt("new", *counts))
        return receipts

    def _remove_from(self, seq: int) -> None:
        self._db.execute("DELETE FROM receipts WHERE id IN (SELECT id FROM unsure WHERE seq >= ?)", (seq,))

    def _void_notes(self) -> list[Path]:
        return list(self._path.parent.glob(f"{self._path.name}-void.*"))

    def _end_void(self) -> None:
        for note in self._void_notes():
            note.unlink()
        self._void_seq = None


def _is_absent(spool: Path, seq: int, has_rebooted: bool) -> bool:
    """Within one boot, a spool that is gone has been delivered."""
    cuts = (cut for file in spool.glob("cuts-*") for _, cut in read_cuts(file.read_bytes()))
    return (has_rebooted or spool.exists()) and all(cut.progress.next_seq <= seq for cut in cuts)
