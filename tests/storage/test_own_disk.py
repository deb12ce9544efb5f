"""A worker reads its server's disk, and asks the servers only for what is missing or damaged there."""

import pytest

from switchback.errors import UnavailableError
from switchback.segments import pack
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.remote import RemoteSegments

PACK = "raw-" + "0" * 32


@pytest.mark.parametrize("cached", [True, False])
async def test_only_a_good_copy_is_taken(tmp_path, monkeypatch, cached):
    disk, (frame, (ref,)) = FolderDisk(tmp_path), pack.encode(PACK, 0, [b"segment"])
    if not cached:
        monkeypatch.setattr(disk, "read_from_memory", lambda *_: b"")
    store = RemoteSegments("s1", list, 1, None, disk=disk)
    with pytest.raises(UnavailableError):
        await store.get(ref)
    await disk.write(PACK, 0, frame)
    assert await store.get(ref) == b"segment"
    await disk.write(PACK, ref.offset, b"S")
    with pytest.raises(UnavailableError):
        await store.get(ref)
