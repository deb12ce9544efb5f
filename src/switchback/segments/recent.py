"""A synced copy of each object that this server has lately put in a bucket.

S3's protocol has no way to ask for a sync, and SeaweedFS answers without one. So a power cut can take the
objects that a store's kernel has yet to write out. Each copy stays until its object is read back after that.

Any process adds copies, and the server's own settles them. A file's name has its digest, so one that is torn
never replaces an object. All of it blocks.
"""

import os
import shutil
from pathlib import Path

from blake3 import blake3

from switchback.durable import make_folder, sync
from switchback.segments import pack as packs
from switchback.segments.replicated.local import METADATA_SHARE, reserve_bytes
from switchback.segments.store import SegmentKind

WRITTEN_OUT_S = 120.0
"""By default, Linux takes up to 35 s."""


class RecentObjects:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def has_room(self, kind: SegmentKind) -> bool:
        """By the rule for packs, since the metadata is on the same disk."""
        make_folder(self._folder)
        space = shutil.disk_usage(self._folder)
        return space.free >= reserve_bytes(space.total) // (METADATA_SHARE if kind == "kept" else 1)

    def add(self, pack: str, data: bytes) -> None:
        with (self._folder / _name_of(pack, data)).open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        sync(self._folder)

    def names(self) -> list[str]:
        return [path.name for path in self._folder.glob("*.*") if packs.is_name(path.stem)]

    def read(self, name: str) -> tuple[str, bytes] | None:
        """The pack and its bytes, unless the copy is torn or gone."""
        try:
            data = (path := self._folder / name).read_bytes()
        except FileNotFoundError:
            return None
        return (path.stem, data) if name == _name_of(path.stem, data) else None

    def drop(self, name: str) -> None:
        (self._folder / name).unlink(missing_ok=True)


def _name_of(pack: str, data: bytes) -> str:
    return f"{pack}.{blake3(data).hexdigest(16)}"
