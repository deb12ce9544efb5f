"""Backing up a live install: one read of the metadata, then the segments that its heads reach.

Segments never change, so the install need not stand still. Only retention can take one away meanwhile. The
run then starts over from a later snapshot, and keeps what it has.
"""

import asyncio
import errno
import itertools
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from operator import attrgetter
from typing import NamedTuple

from switchback.api.backup import Snapshot
from switchback.backup.by_pack import ByPack
from switchback.backup.folder import Backup, BackupFolder
from switchback.backup.manifest import Contents
from switchback.backup.room import Unsaved, without_expired
from switchback.backup.segments import LOGS_AT_ONCE, FolderSegments, Source, each
from switchback.backup.snapshots import damaged_experiments, expiry_of, heads_of, histories_of
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.log.chain import Head
from switchback.log.reach import LostLinkError
from switchback.log.reports import link_before
from switchback.server.catalog.catalog import EXPERIMENTS
from switchback.wording.format import listed

MAX_STARTS = 20


class Saved(NamedTuple):
    backup: Backup
    fetched_bytes: int


def save(
    folder: BackupFolder,
    source: AbstractAsyncContextManager[Source],
    ask: Callable[[], Snapshot],
    *,
    verify: bool,
) -> Saved:
    """With `verify`, read all that earlier runs stored too, and fetch again whatever is damaged."""
    snapshot = ask()
    with folder.locked(write=True):
        if earlier := folder.load():
            _check_follows(folder, snapshot, earlier.snapshot)
        if verify:
            folder.uncache()
        return asyncio.run(_save_or_make_room(folder, source, ask, snapshot, earlier, verify))


async def _save_or_make_room(
    folder: BackupFolder,
    source: AbstractAsyncContextManager[Source],
    ask: Callable[[], Snapshot],
    snapshot: Snapshot,
    earlier: Backup | None,
    verify: bool,
) -> Saved:
    async with source as servers:
        try:
            return await _save(folder, servers, ask, snapshot, earlier, verify)
        except OSError as error:
            covers = expiry_of(snapshot).covers
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not any(map(covers, folder.sizes())):
                raise
        if earlier := folder.load():
            await _check_has_seals(folder, Unsaved(folder, servers.fetch), snapshot, earlier.snapshot)
            earlier = await without_expired(folder, earlier, snapshot)
        else:
            folder.cut_back_to({})
        return await _save(folder, servers, ask, snapshot, earlier, verify)


async def _save(
    folder: BackupFolder,
    servers: Source,
    ask: Callable[[], Snapshot],
    snapshot: Snapshot,
    earlier: Backup | None,
    verify: bool,
) -> Saved:
    trusted = earlier
    if earlier and (folder.needs_mending(earlier.packs) or verify or earlier.is_cut_short):
        trusted = None
    store = FolderSegments(folder, servers.fetch)
    unproven = folder.unproven(earlier.packs if earlier else {})
    for pack, where in unproven.items():
        await store.write_again(pack, where)
    for start in itertools.count(1):
        try:
            await _fill_chains(
                store, servers, heads_of(snapshot), heads_of(earlier.snapshot) if earlier else {}
            )
            if earlier:
                await _check_has_seals(folder, store, snapshot, earlier.snapshot)
            await store.complete(snapshot, heads_of(trusted.snapshot) if trusted else {})
            is_gone = expiry_of(snapshot).is_gone
            await store.fill([ref for ref in trusted.lost if not is_gone(ref)] if trusted else [])
            store.lost = {ref for ref in store.lost if not is_gone(ref)}
            if store.lost and expiry_of(ask()).covers_any(store.lost):
                raise UnavailableError("raw measurements expired meanwhile")
            break
        except UnavailableError as error:
            before, snapshot = snapshot, ask()
            _check_follows(folder, snapshot, before)
            if expiry_of(snapshot) == expiry_of(before) or start == MAX_STARTS:
                raise UnavailableError(
                    f"The backup did not finish: {error}\nAny earlier one in {folder.path} is whole. "
                    "Run this again to carry on."
                ) from error
    cuts = store.lost_links & store.lost
    if earlier and (new_cuts := cuts - set(earlier.lost)):
        raise _would_cut_off(folder, f"no server can read part of {new_cuts.pop().pack}")
    covers = expiry_of(snapshot).covers
    kept = ByPack(each for each in (trusted.packs.items() if trusted else ()) if not covers(each[0]))
    for pack, end in store.ends().items():
        if not covers(pack) and (size := folder.size_of(pack)):
            kept[pack] = min(max(end, kept.get(pack, 0)), size)  # An abandoned start may have asked for more.
    written = (pack for pack in itertools.chain(store.ends(), unproven) if pack in kept)
    contents = Contents(snapshot, kept, sorted(store.lost, key=attrgetter("pack", "offset")), bool(cuts))
    return Saved(folder.publish(contents, written), store.fetched_bytes)


async def _fill_chains(
    store: FolderSegments, servers: Source, heads: dict[str, Head], known: dict[str, Head]
) -> None:
    async def fill(shard: str) -> None:
        await store.fill_chain(servers, heads[shard].reports, known.get(shard, Head()).reports)

    await each(fill, heads, LOGS_AT_ONCE)


async def _check_has_seals(folder: BackupFolder, store: FolderSegments, new: Snapshot, old: Snapshot) -> None:
    """A server that came back from an older copy of its disk catches up in revisions, and seals afresh."""
    new_heads, old_heads = heads_of(new), heads_of(old)

    async def follow(shard: str) -> None:
        ref = new_heads[shard].reports
        while ref != old_heads[shard].reports:
            if ref is None:
                raise _left_alone(folder)
            try:
                ref = await link_before(store, ref)
            except LostLinkError as error:
                raise _would_cut_off(folder, str(error)) from error

    await each(follow, old_heads, LOGS_AT_ONCE)


def _check_follows(folder: BackupFolder, new: Snapshot, old: Snapshot) -> None:
    """After a disaster, a scheduled backup of the emptied install must not replace the one that is needed."""

    def decisions(snapshot: Snapshot) -> set[object]:
        found = set[object]()
        for record in histories_of(snapshot):
            found |= {version.digest for version in record.versions}
            found |= {(record.name, "set aside", one.created_us) for one in record.set_asides}
            found |= {(record.name, "halted")} if record.halted_us is not None else set()
        return found

    damaged = damaged_experiments(new) - damaged_experiments(old)
    if new.install == old.install and (names := [n for n in damaged if EXPERIMENTS + n in old.entries]):
        raise _would_cut_off(folder, f"it cannot read the record of {listed(names)}")
    if not (
        (new.install, new.restored_us) == (old.install, old.restored_us)
        and new.revision >= old.revision
        and heads_of(new).keys() >= heads_of(old).keys()
        and decisions(new) >= decisions(old)
    ):
        raise _left_alone(folder)


def _would_cut_off(folder: BackupFolder, problem: str) -> FormatError:
    return FormatError(
        f"The install is damaged: {problem}, which leads to earlier data that {folder.path} may hold. So it "
        "was left alone. If that lasts, keep it, and back up into a new folder."
    )


def _left_alone(folder: BackupFolder) -> InputError:
    return InputError(
        f"{folder.path} holds a backup of another install, or of this one before it was emptied or "
        "restored, or rolled back. It was left alone. Name a new folder."
    )
