"""What a restore keeps while it checks a backup."""

import tracemalloc

from switchback.api.backup import Snapshot
from switchback.backup.folder import Backup, BackupFolder
from switchback.backup.restore import _Checked
from switchback.segments import pack as packs

NO_LOGS = Snapshot(install="", restored_us=0, revision=1, at_us=0, entries={})


async def test_it_does_not_grow_with_the_segments_of_logs_that_share_a_pack(tmp_path):
    folder, pack = BackupFolder(tmp_path), "raw-" + 32 * "0"
    frames, refs = packs.encode(pack, 0, [b"step"] * 9000)
    with folder.locked(write=True):
        folder.write(pack, [(0, frames)])
    segments = _Checked(folder, Backup("", NO_LOGS, {pack: len(frames)}, [], False))
    await segments.check()
    for log in range(3):
        await segments.fill(refs[log::3])
        assert segments.good[pack] == ((0, len(frames)),)


async def test_it_does_not_grow_with_the_packs_of_a_bucket(tmp_path):
    async def kept_bytes(count):
        folder, sizes = BackupFolder(tmp_path / str(count)), {}
        with folder.locked(write=True):
            for pack in (f"raw-{number:032x}" for number in range(count)):
                folder.write(pack, [(0, frames := packs.encode(pack, 0, [b"step"])[0])])
                sizes[pack] = len(frames)
        segments = _Checked(folder, Backup("", NO_LOGS, sizes, [], False))
        tracemalloc.start()
        try:
            await segments.check()
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    assert await kept_bytes(3000) < await kept_bytes(300) + 50_000
