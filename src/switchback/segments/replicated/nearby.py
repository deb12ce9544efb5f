"""For a process beside the server: segments that the kernel has in memory are read without a call."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from switchback.errors import FormatError
from switchback.segments import pack as packs
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind, SegmentStore

_NO_WAIT: int | None = getattr(os, "RWF_NOWAIT", None)


class NearbyFirst:
    """All else goes to `store`, which passes over a slow disk and has a bad copy mended."""

    def __init__(self, folder: Path, store: SegmentStore) -> None:
        self._folder = folder
        self._store = store

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._store.put(kind, segments, group)

    async def get(self, ref: Ref) -> bytes:
        return self._cached(ref) or await self._store.get(ref)

    def _cached(self, ref: Ref) -> bytes | None:
        if _NO_WAIT is None:
            return None
        with contextlib.suppress(OSError, FormatError):
            packs.check_place(ref.pack, ref.offset, ref.size)
            with open(self._folder / ref.pack, "rb", buffering=0) as file:
                os.preadv(file.fileno(), [data := bytearray(ref.size)], ref.offset, _NO_WAIT)
            if packs.matches(ref, segment := bytes(data)):
                return segment
        return None
