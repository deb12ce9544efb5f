"""A backup's folder: `backup.json`, and under `packs/` the frames that its heads reach, in their places.

A frame is the only one that was ever at its place, so adding frames cannot harm the backup that is there.
`backup.json` is replaced last, in one step, and packs are deleted only after that. An interrupted run thus
leaves the backup before it whole.
"""

import contextlib
import fcntl
import os
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from switchback.api.backup import Snapshot
from switchback.durable import make_folder, sync, write_secret
from switchback.errors import FormatError, InputError
from switchback.segments import pack as packs
from switchback.segments.replicated.transport import PackName
from switchback.segments.store import Ref

FORMAT = 1
MANIFEST = "backup.json"
_OURS = {MANIFEST, MANIFEST + ".new", "packs", "lost+found"}
_SYNCS_AT_ONCE = 16


class Contents(msgspec.Struct, frozen=True):
    snapshot: Snapshot
    packs: dict[PackName, int]
    """Each with its least size."""


class _Manifest(msgspec.Struct, frozen=True):
    format: int
    digest: str = ""
    contents: msgspec.Raw = msgspec.Raw()


class Backup(NamedTuple):
    id: str
    snapshot: Snapshot
    packs: dict[str, int]


class BackupFolder:
    """All of it blocks."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._packs = path / "packs"

    @contextlib.contextmanager
    def locked(self, *, write: bool) -> Iterator[None]:
        try:
            if write:
                make_folder(self.path)
            held = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
            try:
                fcntl.flock(held, (fcntl.LOCK_EX if write else fcntl.LOCK_SH) | fcntl.LOCK_NB)
                if write:
                    self._prepare()
                yield
            finally:
                os.close(held)
        except BlockingIOError:
            raise InputError(f"Another backup or restore is using {self.path}. Let it finish.") from None
        except OSError as error:
            if isinstance(error, FileNotFoundError) and not write and not self.path.exists():
                raise InputError(
                    f"There is no {self.path}. Name a folder that `backup` has filled."
                ) from None
            raise InputError(f"Cannot use {self.path} for a backup: {error}") from error

    def _prepare(self) -> None:
        if strangers := sorted(set(os.listdir(self.path)) - _OURS):
            raise InputError(f"{self.path} holds {strangers[0]!r}, so it is no backup. Name a new folder.")
        make_folder(self._packs)

    def load(self) -> Backup | None:
        """None if no backup here has ever finished."""
        file = self.path / MANIFEST
        if not file.exists():
            return None
        try:
            manifest = msgspec.json.decode(file.read_bytes(), type=_Manifest)
            if manifest.format > FORMAT:
                raise InputError(f"{file} has format {manifest.format}, which needs a newer release.")
            if manifest.format != FORMAT or blake3(bytes(manifest.contents)).hexdigest() != manifest.digest:
                raise ValueError("its digest is wrong")
            contents = msgspec.json.decode(manifest.contents, type=Contents)
        except (msgspec.DecodeError, ValueError) as error:
            raise FormatError(f"{file} is damaged ({error}). Use another folder.") from error
        return Backup(manifest.digest[:16], contents.snapshot, contents.packs)

    def publish(self, contents: Contents, unsynced: Iterable[str]) -> Backup:
        with ThreadPoolExecutor(_SYNCS_AT_ONCE) as threads:
            list(threads.map(sync, (self._packs / pack for pack in unsynced)))
        sync(self._packs)
        raw = msgspec.json.encode(contents)
        manifest = _Manifest(FORMAT, blake3(raw).hexdigest(), msgspec.Raw(raw))
        write_secret(self.path / MANIFEST, msgspec.json.encode(manifest))
        for name in self.sizes().keys() - contents.packs.keys():
            (self._packs / name).unlink()
        return Backup(manifest.digest[:16], contents.snapshot, contents.packs)

    def sizes(self) -> dict[str, int]:
        with os.scandir(self._packs) as entries:
            return {entry.name: entry.stat().st_size for entry in entries if packs.is_name(entry.name)}

    def read(self, pack: str, offset: int, size: int) -> bytes:
        """Less at the end of the file, and nothing if there is none."""
        try:
            file = os.open(self._packs / pack, os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(file, size, offset)
        finally:
            os.close(file)

    def find(self, ref: Ref) -> bytes | None:
        """The segment, if its whole frame is here and good."""
        packs.check_place(ref.pack, offset := ref.offset - packs.HEADER.size, ref.size)
        frame = self.read(ref.pack, offset, packs.HEADER.size + ref.size)
        segment = frame[packs.HEADER.size :]
        good = packs.read_header(ref.pack, offset, frame) == ref and packs.matches(ref, segment)
        return segment if good else None

    def lacking(self, refs: Sequence[Ref]) -> list[Ref]:
        return [ref for ref in refs if self.find(ref) is None]

    def add(self, refs: Sequence[Ref], segments: bytes) -> None:
        """`segments` are those of `refs`, end to end. Raises FormatError at one that fails its digest."""
        at = 0
        for pack, some in groupby(refs, key=lambda ref: ref.pack):
            descriptor = os.open(self._packs / pack, os.O_WRONLY | os.O_CREAT, 0o600)
            with open(descriptor, "wb") as file:
                for ref in some:
                    offset = ref.offset - packs.HEADER.size
                    frame, made = packs.encode(pack, offset, [segments[at : at + ref.size]])
                    if made != [ref]:
                        raise FormatError(f"a segment of {pack} was damaged on its way")
                    file.seek(offset)
                    file.write(frame)
                    at += ref.size
