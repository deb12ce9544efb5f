"""What a restore keeps while it checks a backup."""

import tracemalloc

import pytest

from switchback.backup.folder import BackupFolder
from switchback.backup.segments import FolderSegments
from switchback.segments import pack as packs


async def test_it_does_not_grow_with_the_segments_of_logs_that_share_a_pack(tmp_path):
    folder, pack = BackupFolder(tmp_path), "raw-" + 32 * "0"
    frames, refs = packs.encode(pack, 0, [b"step"] * 9000)
    with folder.locked(write=True):
        folder.write(pack, [(0, frames)])
    segments = FolderSegments(folder)
    await segments.note_good_frames({pack: len(frames)})
    for log in range(3):
        await segments.fill(refs[log::3])
        assert len(segments.frames[pack]) <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It keeps a list of spans for every pack.")
async def test_it_does_not_grow_with_the_packs_of_a_bucket(tmp_path):
    async def kept_bytes(count):
        folder, sizes = BackupFolder(tmp_path / str(count)), {}
        with folder.locked(write=True):
            for pack in (f"raw-{number:032x}" for number in range(count)):
                folder.write(pack, [(0, frames := packs.encode(pack, 0, [b"step"])[0])])
                sizes[pack] = len(frames)
        segments = FolderSegments(folder)
        tracemalloc.start()
        try:
            await segments.note_good_frames(sizes)
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    assert await kept_bytes(3000) < await kept_bytes(300) + 50_000
