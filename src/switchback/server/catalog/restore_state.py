"""The key `restore`: an install that is empty, is taking a backup, or has been initialized or restored.

It is part of the catalog, so every write of it also writes `catalog`. Until it says `done`, servers admit no
node, run no experiment and take no change. So nobody can build on half of a backup, or on a server that only
lacks its disk.

The key `rollback` is part of the catalog in the same way. `server.ingest.rollback` has its rules.
"""

import msgspec

from switchback import formats
from switchback.api.status import EMPTY
from switchback.metadata.sqlite_notes import Read
from switchback.metadata.store import Outcome
from switchback.wire.frames import decode

CATALOG = "catalog"
RESTORE = "restore"
ROLLBACK = "rollback"
RESTORED_FOLDER = "restored-"
REBUILD = "its own packs"
"""In place of a backup's id."""
UNFINISHED = "This install is waiting for `switchback restore` or `switchback rebuild` to finish."


class Restoration(msgspec.Struct, frozen=True, kw_only=True):
    """It must encode to under 128 bytes, or `deploy.etcd.epoch_markers` cannot find it on a disk."""

    format: formats.Restoration = 1
    done: bool = False
    backup: str = ""
    """Its id. Empty until a restore has begun."""
    at_us: int = 0
    """Fleet time when that began. The lost history ended no later."""
    revisions_before: int = 0
    """Added to the store's revision in grants, so that they outrank every grant of the lost history."""
    apart: bool = False
    """It has its own folder in a bucket, so its retention deletes nothing of the history before it."""
    folder_us: int = 0
    """A rebuild goes on in the folder of the restore of that time."""
    opened: int | None = None
    """A rebuild that lost nothing keeps the opening, so nodes keep their halts, and can show a rollback."""

    @property
    def bucket_folder(self) -> str:
        return folder_of(self.at_us if self.apart else self.folder_us)

    @property
    def install_epoch(self) -> int:
        """For grants. An experiment that began before it came from a backup, so that of `init` is no date."""
        if self.opened is not None:
            return self.opened
        return self.at_us if self.backup else -self.revisions_before

    @property
    def is_restored(self) -> bool:
        return self.done and bool(self.backup)

    @property
    def why_closed(self) -> str:
        return "" if self.done else UNFINISHED if self.backup else EMPTY


class Rollback(msgspec.Struct, frozen=True, kw_only=True):
    """The latest time that a node showed all servers to have come back from older disks."""

    format: formats.Rollback = 1
    at_us: int = 0
    """When that was noted, or 0 if it never was. Fleet time may have been behind the lost history."""
    experiments: frozenset[str] = frozenset()
    """All that there were then."""
    revisions_before: int = 0
    """Takes the place of the restoration's. A node with an earlier grant shows only what is known already."""
    answered_us: int = 0
    """When the lost history last answered the witness. 0 once `ingest.sealed_again` has done its work."""
    rebuilt_before: int = 0
    """As `revisions_before`, for a rebuild that found that ahead of the time. It excuses no witness."""
    reached_us: int = 0
    """The latest time that any clock or the witness showed then."""
    ranks_before: int = 0
    """Past every rank in the lost history's packs. 0.8.0 took `at_us` for that."""

    @property
    def end_us(self) -> int:
        """Of the lost history, at the latest."""
        return max(self.at_us, self.reached_us)

    @property
    def ranks_from(self) -> int:
        return max(self.at_us, self.ranks_before)


_rollbacks = msgspec.msgpack.Decoder(Rollback)
_NEVER_RESTORED = Restoration(done=True)
_restorations = msgspec.msgpack.Decoder(Restoration)


def restoration_in(outcome: Outcome) -> Restoration:
    entry = outcome.entries.get(RESTORE)
    return decode(_restorations, entry.value, "state of the restore") if entry else _NEVER_RESTORED


def rollback_in(outcome: Outcome) -> Rollback:
    entry = outcome.entries.get(ROLLBACK)
    return decode(_rollbacks, entry.value, "note of a rollback") if entry else Rollback()


def ranked(store_revision: int, restoration: Restoration, rollback: Rollback) -> int:
    """As grants give it."""
    return store_revision + max(
        restoration.revisions_before, rollback.revisions_before, rollback.rebuilt_before
    )


def history_begins(restoration: Restoration, rollback: Rollback) -> int:
    """Added to the store's revisions in packs. What a rollback lost stays in a bucket, and ranks lower."""
    return max(restoration.revisions_before, rollback.ranks_from)


def folder_of(restored_us: int) -> str:
    return f"{RESTORED_FOLDER}{restored_us}" if restored_us else ""


def revisions_before(read: Read) -> int | None:
    """None unless the install is open. Each opening counts on from its time, so a later one is ahead."""
    entries = read(RESTORE) or read(CATALOG)
    restoration = restoration_in(Outcome(True, 0, entries))
    return restoration.revisions_before if entries and restoration.done else None
