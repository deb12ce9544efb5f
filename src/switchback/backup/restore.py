"""Filling an empty install from a backup, as the start of a new epoch.

1. Every segment of the backup is checked, before the install is touched.
2. The install is closed (see `install_epoch`). If the backup is ahead of fleet time, that resumes where the
   backup left off.
3. The packs go in. Each shard's log gets a checkpoint without its open blocks, which thus never seal.
   A bucket that may not sync is given time, and is read back.
4. The metadata goes in, with every unfinished experiment paused. The last transaction opens the install.
"""

import asyncio
import contextlib
import functools
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from operator import itemgetter

import msgspec

from switchback.backup.by_pack import ByPack
from switchback.backup.epoch import Ended, new_epoch
from switchback.backup.folder import Backup, BackupFolder, describe_loss, frame_of
from switchback.backup.open_install import NEVER, begin, check_releases, finish, keep_removed
from switchback.backup.segments import LOGS_AT_ONCE, RECENT_PACKS, FolderSegments, each
from switchback.backup.snapshots import under
from switchback.backup.target import Target
from switchback.deploy.copies import Progress
from switchback.deploy.initializing import UNINITIALIZED
from switchback.deploy.install import Install
from switchback.deploy.remote import require_ready
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.schedule.durations import format_instant
from switchback.segments import pack as packs
from switchback.segments.bucket import Bucket
from switchback.segments.store import Ref
from switchback.server.catalog.catalog import EXPERIMENTS
from switchback.server.catalog.new_history import Evidence
from switchback.server.catalog.restore_state import restoration_in
from switchback.server.settings import AWAIT_RESTORE
from switchback.spans import Spans, union


class Restored(msgspec.Struct, frozen=True):
    backup: str
    backup_us: int
    restored_us: int
    experiments: int
    ended: list[Ended]


class _Checked(FolderSegments):
    """It reads each pack through, and then looks up what the logs name."""

    def __init__(self, folder: BackupFolder, backup: Backup) -> None:
        super().__init__(folder, lost=backup.lost)
        self.good = good = ByPack[Spans]()
        self._good_in = functools.lru_cache(RECENT_PACKS)(lambda pack: good.get(pack, ()))
        self._backup = backup

    async def check(self) -> None:
        await each(self._read_through, self._backup.packs, LOGS_AT_ONCE)
        await self.complete(self._backup.snapshot, {})

    async def get(self, ref: Ref) -> bytes:
        segment = await super().get(ref)
        await self.fill([ref])
        return segment

    async def fill(self, refs: Sequence[Ref]) -> None:
        for ref in refs:
            (start, end), good = frame_of(ref), self._good_in(ref.pack)
            after = bisect_right(good, start, key=itemgetter(0))
            header = self._folder.read(ref.pack, start, packs.HEADER.size)
            if not (
                after and end <= good[after - 1][1] and packs.read_header(ref.pack, start, header) == ref
            ):
                await self._bring([ref])

    async def _read_through(self, pack: str) -> None:
        async def read(offset: int, size: int) -> bytes:
            return await asyncio.to_thread(self._folder.read, pack, offset, size)

        async for window in packs.walk(pack, (0, self._backup.packs[pack]), read):
            self.good[pack] = union(self.good.get(pack, ()), window.good)


def check(folder: BackupFolder) -> Backup:
    """Read all of it. The caller holds its lock."""
    return _checked(folder)[0]


def _checked(folder: BackupFolder) -> tuple[Backup, Mapping[str, Spans]]:
    """With the good frames of each pack."""
    if (backup := folder.load()) is None:
        raise InputError(f"{folder.path} holds no finished backup. Name a folder that `backup` has filled.")
    store = _Checked(folder, backup)
    try:
        asyncio.run(store.check())
    except FormatError as error:
        raise FormatError(
            f"The backup in {folder.path} is damaged: {error}. Nothing was changed. Use another copy, or "
            "mend it with `switchback backup --verify` if its install still runs."
        ) from error
    return backup, store.good


def restore(
    folder: BackupFolder,
    install: Install,
    servers: int | None,
    s3: Bucket | None,
    by: str,
    progress: Progress,
) -> Restored:
    with folder.locked(write=False):
        progress("Checking the backup.")
        backup, needed = _checked(folder)
        if loss := describe_loss(backup):
            progress(loss)
        _start(install, servers, s3)
        with install.locked():
            manifest = install.manifest()
            require_ready(install.bundle(manifest.servers[0].name).tls(), manifest.servers)
            (install.folder / UNINITIALIZED).unlink(missing_ok=True)
            restored = asyncio.run(_restore(folder, backup, needed, install, by, progress))
            for server in manifest.servers:
                (install.data(server.name) / AWAIT_RESTORE).unlink(missing_ok=True)
        return restored


def _start(install: Install, servers: int | None, s3: Bucket | None) -> None:
    """Start a local install, closed to nodes, if it is new, emptied, or was left half restored."""
    exists = install.manifest_file.exists()
    if not exists or install.manifest().local:
        folders = [path for path in install.folder.glob("data/*") if any(path.iterdir())]
        if all((path / AWAIT_RESTORE).exists() for path in folders):
            return install.up(servers, s3=s3, await_restore=True)
        if not any(server.pids for server in install.servers()):
            raise InputError(f"{folders[0]} holds data. {NEVER}")
    if servers not in (None, len(install.manifest().servers)) or s3:
        raise InputError(f"{install.folder} is an install already. Leave out --servers and --s3.")


async def _restore(
    folder: BackupFolder,
    backup: Backup,
    needed: Mapping[str, Spans],
    install: Install,
    by: str,
    progress: Progress,
) -> Restored:
    async with contextlib.AsyncExitStack() as cleanup:
        target = Target(install, cleanup)
        await check_releases(target, install)
        evidence = Evidence(backup.snapshot.at_us, highest_rank=backup.snapshot.revision)
        begun = await begin(target, backup.id, evidence)
        now_us, store = restoration_in(begun).at_us, FolderSegments(folder, lost=backup.lost)
        try:
            if await target.now_us() < backup.snapshot.at_us:
                progress(
                    "The backup is ahead of the servers' clocks, so fleet time resumes at "
                    f"{format_instant(backup.snapshot.at_us)}. Afterwards, check them with "
                    "`switchback clock`."
                )
                await target.await_time(now_us)
            await keep_removed(target, install)
            progress(f"Copying {backup.size_bytes / 1e6:,.0f} MB.")
            await target.take_packs(folder, backup.packs, needed)
            snapshot, ended = await new_epoch(target, store, backup.snapshot, now_us)
            await target.await_written_out(progress, folder, backup.packs, needed)
            await finish(target, begun, snapshot, by, f"from the backup of {format_instant(snapshot.at_us)}")
        except (UnavailableError, FormatError) as error:
            raise UnavailableError(
                f"The restore did not finish: {error}\nThe install stays closed. Run this again to carry on."
            ) from error
    return Restored(backup.id, snapshot.at_us, now_us, len(under(snapshot, EXPERIMENTS)), ended)
