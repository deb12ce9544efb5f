"""What a restore keeps while it checks a backup."""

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
