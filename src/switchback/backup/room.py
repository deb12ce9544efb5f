"""Making room on a backup's full disk, by letting go of what the install's retention has deleted.

A run usually deletes that last, which it would never reach. The backup that is there stays whole meanwhile:
it takes on the later retention, and keeps the frames that a restore replays, expired or not.
"""

import contextlib
from collections import defaultdict

from msgspec.structs import replace

from switchback import spans
from switchback.api.backup import Snapshot
from switchback.backup.by_pack import ByPack
from switchback.backup.folder import Backup, BackupFolder, frame_of
from switchback.backup.manifest import Contents
from switchback.backup.segments import Fetch, FolderSegments
from switchback.backup.snapshots import expiry_of, heads_of
from switchback.errors import UnavailableError
from switchback.log.retention import RETENTION
from switchback.segments import pack as packs
from switchback.segments.store import Ref


class Unsaved(FolderSegments):
    """It reads from the install what the folder lacks, and writes nothing."""

    def __init__(self, folder: BackupFolder, fetch: Fetch) -> None:
        super().__init__(folder)
        self._from_install = fetch

    async def get(self, ref: Ref) -> bytes:
        segment = self._folder.find(ref) or await self._from_install([ref])
        if not packs.matches(ref, segment):
            raise UnavailableError(f"no server can read {ref.pack} at offset {ref.offset:,}")
        return segment


class _Noted(FolderSegments):
    def __init__(self, folder: BackupFolder, lost: list[Ref]) -> None:
        super().__init__(folder, lost=lost)
        self.frames: defaultdict[str, list[spans.Span]] = defaultdict(list)
        """By pack, of the segments that were read."""

    async def get(self, ref: Ref) -> bytes:
        segment = await super().get(ref)
        self.frames[ref.pack].append(frame_of(ref))
        return segment


async def without_expired(folder: BackupFolder, earlier: Backup, later: Snapshot) -> Backup:
    """`later` must follow it."""
    entries = earlier.snapshot.entries | {
        key: value for key, value in later.entries.items() if key == RETENTION
    }
    snapshot, covers = replace(earlier.snapshot, entries=entries), expiry_of(later).covers
    replayed = _Noted(folder, earlier.lost)
    await replayed.complete(snapshot, heads_of(snapshot))
    kept = ByPack(each for each in earlier.packs.items() if not covers(each[0]) or each[0] in replayed.ends())
    lost = [ref for ref in earlier.lost if ref in replayed.lost_links or not covers(ref.pack)]
    folder.cut_back_to(earlier.packs)  # So that there is room for the new manifest.
    backup = folder.publish(Contents(snapshot, kept, lost, earlier.is_cut_short), (), finishes=False)
    needed = {pack: spans.union(replayed.frames[pack]) for pack in filter(covers, kept)}
    for pack in sorted(needed, key=lambda pack: spans.length(needed[pack])):
        with contextlib.suppress(OSError):  # It then stays as it is.
            folder.thin(pack, needed[pack])
    return backup
