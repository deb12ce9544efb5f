"""Backing up a live install: one read of the metadata, then the segments that its heads reach.

Segments never change, so the install need not stand still. Only retention can take one away meanwhile. The
run then starts over from a later snapshot, and keeps what it has.
"""

import asyncio
import itertools
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from switchback.api.backup import Snapshot
from switchback.backup.folder import Backup, BackupFolder, Contents
from switchback.backup.segments import Fetch, FolderSegments
from switchback.backup.snapshots import expiry_of, heads_of, under
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.schedule.versions import decode_history
from switchback.server.catalog.catalog import EXPERIMENTS

MAX_STARTS = 20


class Saved(NamedTuple):
    backup: Backup
    fetched_bytes: int


def save(
    folder: BackupFolder,
    source: AbstractAsyncContextManager[Fetch],
    ask: Callable[[], Snapshot],
    *,
    verify: bool,
) -> Saved:
    """With `verify`, read all that earlier runs stored too, and fetch again whatever is damaged."""
    snapshot = ask()
    with folder.locked(write=True):
        earlier = folder.load()
        if earlier:
            _check_follows(folder, snapshot, earlier.snapshot)
            sizes = folder.sizes()
            if verify or any(sizes.get(pack, 0) < size for pack, size in earlier.packs.items()):
                earlier = None
        return asyncio.run(_save(folder, source, ask, snapshot, earlier))


async def _save(
    folder: BackupFolder,
    source: AbstractAsyncContextManager[Fetch],
    ask: Callable[[], Snapshot],
    snapshot: Snapshot,
    trusted: Backup | None,
) -> Saved:
    async with source as fetch:
        store = FolderSegments(folder, fetch)
        for start in itertools.count(1):
            try:
                await store.complete(snapshot, heads_of(trusted.snapshot) if trusted else {})
                break
            except UnavailableError as error:
                before, snapshot = snapshot, ask()
                _check_follows(folder, snapshot, before)
                if expiry_of(snapshot) == expiry_of(before) or start == MAX_STARTS:
                    raise UnavailableError(
                        f"The backup did not finish: {error}\nAny earlier one in {folder.path} is whole. "
                        "Run this again to carry on."
                    ) from error
    expiry, sizes = expiry_of(snapshot), folder.sizes()
    ends = dict(trusted.packs) if trusted else {}
    # An abandoned start may have asked for more than it got.
    ends |= {
        pack: min(max(end, ends.get(pack, 0)), sizes[pack])
        for pack, end in store.ends.items()
        if pack in sizes
    }
    kept = {pack: end for pack, end in sorted(ends.items()) if not expiry.covers(pack)}
    return Saved(
        folder.publish(Contents(snapshot, kept), kept.keys() & store.ends.keys()), store.fetched_bytes
    )


def _check_follows(folder: BackupFolder, new: Snapshot, old: Snapshot) -> None:
    """After a disaster, a scheduled backup of the emptied install must not replace the one that is needed."""

    def versions(snapshot: Snapshot) -> set[str]:
        found = set()
        for value in under(snapshot, EXPERIMENTS).values():
            try:
                found |= {version.digest for version in decode_history(value).versions}
            except FormatError:
                continue  # `switchback list` reports it, and it is copied as it is.
        return found

    if not (
        (new.install, new.restored_us) == (old.install, old.restored_us)
        and new.revision >= old.revision
        and heads_of(new).keys() >= heads_of(old).keys()
        and versions(new) >= versions(old)
    ):
        raise InputError(
            f"{folder.path} holds a backup of another install, or of this one before it was emptied or "
            "restored. It was left alone. Name a new folder."
        )
