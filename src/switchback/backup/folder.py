"""A backup's folder: `backup.json`, and under `packs/` the frames that its heads reach, in their places.

A frame is the only one that was ever at its place, so adding frames cannot harm the backup that is there.
`backup.json` is replaced last, in one step, and packs are deleted only after that. An interrupted run thus
leaves the backup before it whole. Between runs, `backup.json.new` only holds room for the next, since on a
full disk nothing could otherwise be deleted.

To read a frame does not show that it is stored: Linux keeps serving pages whose sync failed, and reports the
failure once. So each write is first listed in `unsynced`, until a run finishes. The next run writes whatever
is listed again. The list is never synced, since after a power cut every read is from the disk.
"""

import contextlib
import errno
import fcntl
import os
import re
import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple

from switchback.api.backup import Snapshot
from switchback.backup import manifest
from switchback.backup.by_pack import ByPack
from switchback.backup.manifest import Contents
from switchback.backup.snapshots import damaged_experiments
from switchback.durable import make_folder, replacing, sync
from switchback.errors import FormatError, InputError
from switchback.segments import pack as packs
from switchback.segments.replicated.folder import uncache
from switchback.segments.store import Ref
from switchback.spans import Span, Spans, union
from switchback.wording.format import listed

MANIFEST = "backup.json"
_UNSYNCED = "unsynced"
_MENDING = "mending"
_LISTED = re.compile(r"^(\S+) ([0-9]+) ([0-9]+)$", re.MULTILINE)
_DRAFT = MANIFEST + ".new"
_SPARE_BYTES = 32 << 10
_OURS = {MANIFEST, _DRAFT, _UNSYNCED, _MENDING, "packs", "lost+found"}
_SYNCS_AT_ONCE = 16


class Backup(NamedTuple):
    id: str
    snapshot: Snapshot
    packs: Mapping[str, int]
    lost: list[Ref]
    is_cut_short: bool

    @property
    def size_bytes(self) -> int:
        return sum(size for _, size in self.packs.items())

    @classmethod
    def of(cls, digest: str, contents: Contents) -> "Backup":
        return cls(digest[:16], contents.snapshot, contents.packs, contents.lost, contents.is_cut_short)


def frame_of(ref: Ref) -> Span:
    return ref.offset - packs.HEADER.size, ref.offset + ref.size


def describe_loss(backup: Backup) -> str:
    """Empty if the backup is whole."""
    losses = [_describe_lost_segments(backup)] if backup.lost else []
    if names := damaged_experiments(backup.snapshot):
        losses.append(
            f"The backup has no readable record of {listed(names)}, so a restore cannot give its results. "
            "Keep any earlier backup."
        )
    return " ".join(losses)


def _describe_lost_segments(backup: Backup) -> str:
    if kept := [ref for ref in backup.lost if packs.kind_of(ref.pack) == "kept"]:
        return (
            f"The backup lacks {len(backup.lost):,} of the segments, which the install could not read, and "
            f"those that they lead to. One is in {kept[0].pack}, which holds seals. Its cluster's results "
            "cannot be read without it, in the install or after a restore."
        )
    return (
        f"The backup has every seal, but lacks {len(backup.lost):,} of the segments of raw measurements, "
        f"which the install could not read{', and those that they lead to' * backup.is_cut_short}. "
        f"The first is in {backup.lost[0].pack}. `switchback audit` names their blocks."
    )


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
        except sqlite3.OperationalError as error:
            raise InputError(f"Cannot list the packs in a temporary file: {error}. Set TMPDIR.") from error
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
        return Backup.of(*manifest.read(file)) if file.exists() else None

    def publish(self, contents: Contents, unsynced: Iterable[str], finishes: bool = True) -> Backup:
        """Unless it `finishes` a run, what is listed as unsynced stays so."""
        left = iter(unsynced)
        with ThreadPoolExecutor(_SYNCS_AT_ONCE) as threads:
            while some := [self._packs / pack for pack in islice(left, 16 * _SYNCS_AT_ONCE)]:
                list(threads.map(sync, some))
        sync(self._packs)
        digest = manifest.digest_of(contents)
        self._replace_manifest(manifest.encoded(contents, digest))
        for name in (each.name for each in self._files() if each.name not in contents.packs):
            (self._packs / name).unlink()
        if finishes:
            (self.path / _UNSYNCED).unlink(missing_ok=True)
            (self.path / _MENDING).unlink(missing_ok=True)
        with contextlib.suppress(OSError), open(self.path / _DRAFT, "wb", opener=_private) as room:
            for _ in range(2 + (self.path / MANIFEST).stat().st_size // _SPARE_BYTES):
                room.write(os.urandom(_SPARE_BYTES))  # Zeros might be compressed away.
        return Backup.of(digest, contents)

    def _replace_manifest(self, pieces: Iterable[bytes]) -> None:
        with replacing(self.path / MANIFEST, self.path / _DRAFT, 0o600) as file:
            file.writelines(pieces)

    def needs_mending(self, ends: Mapping[str, int]) -> bool:
        """Whether a pack has lost its end. A note says so until a run finishes, as mending leaves holes."""
        note = self.path / _MENDING
        if any(self.size_of(pack) < end for pack, end in ends.items()):
            note.touch(0o600)
            sync(self.path)
        return note.exists()

    def cut_back_to(self, ends: Mapping[str, int]) -> None:
        """Delete what unfinished runs have added, since the one that ended its packs there."""
        (self.path / _DRAFT).unlink(missing_ok=True)
        for pack, size in self.sizes().items():
            if pack not in ends:
                (self._packs / pack).unlink()
            elif size > ends[pack]:
                os.truncate(self._packs / pack, ends[pack])

    def thin(self, pack: str, kept: Spans) -> None:
        """Leave holes in place of all else. That takes room for a copy of what is kept."""
        path = self._packs / pack
        with open(path, "rb") as old, replacing(path, self._packs / "thinned", 0o600) as new:
            new.truncate(path.stat().st_size)
            for start, end in kept:
                new.seek(start)
                new.write(os.pread(old.fileno(), end - start, start))

    def unproven(self, ends: Mapping[str, int]) -> Mapping[str, Spans]:
        """What a run may have written since the one that ended its packs there. 0.4.0 kept no list."""
        found = ByPack[Spans]()
        for file in self._files():
            end, size = ends.get(file.name), file.stat().st_size
            if size > (end or 0):
                found[file.name] = ((end or 0, size),)
        with contextlib.suppress(FileNotFoundError), open(self.path / _UNSYNCED, encoding="latin-1") as lines:
            for pack, first, last in chain.from_iterable(map(_LISTED.findall, lines)):
                if int(first) < ends.get(pack, 0) and (self._packs / pack).exists():
                    found[pack] = union(found.get(pack, ()), [(int(first), int(last))])
        return found

    def uncache(self) -> None:
        """So that the next reads are from the disk."""
        for entry in self._files():
            with open(entry, "rb") as file:
                uncache(file.fileno(), 0, 0)

    def sizes(self) -> Mapping[str, int]:
        return ByPack((file.name, file.stat().st_size) for file in self._files())

    def size_of(self, pack: str) -> int:
        with contextlib.suppress(FileNotFoundError):
            return os.stat(f"{self._packs}/{pack}").st_size
        return 0

    def _files(self) -> Iterator[os.DirEntry[str]]:
        with os.scandir(self._packs) as entries:
            yield from (entry for entry in entries if packs.is_name(entry.name))

    def read(self, pack: str, offset: int, size: int) -> bytes:
        """Less at the end of the file, and nothing if there is none or a sector is bad."""
        try:
            file = os.open(f"{self._packs}/{pack}", os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(file, size, offset)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return b""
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

    def add(self, refs: Sequence[Ref], segments: bytes) -> list[Ref]:
        """`segments` are those of `refs`, end to end. Raises FormatError at one that fails its digest.

        Returns those for which a server sent zeros, as it does for a segment that it cannot read.
        """
        at, lost, frames = 0, [], defaultdict(list)
        for ref in refs:
            offset, segment = ref.offset - packs.HEADER.size, segments[at : at + ref.size]
            frame, made = packs.encode(ref.pack, offset, [segment])
            if made == [ref]:
                frames[ref.pack].append((offset, frame))
            elif segment == bytes(ref.size):
                lost.append(ref)
            else:
                raise FormatError(f"a segment of {ref.pack} was damaged on its way")
            at += ref.size
        for pack, some in frames.items():
            self.write(pack, some)
        return lost

    def write(self, pack: str, frames: Sequence[tuple[int, bytes]]) -> None:
        """Each goes at its offset."""
        with open(self.path / _UNSYNCED, "a", opener=_private) as listed:
            spans = union((offset, offset + len(frame)) for offset, frame in frames)
            listed.write("".join(f"\n{pack} {start} {end}\n" for start, end in spans))
        with open(_private(f"{self._packs}/{pack}", os.O_WRONLY | os.O_CREAT), "wb") as file:
            for offset, frame in frames:
                file.seek(offset)
                file.write(frame)


def _private(path: str | Path, flags: int) -> int:
    return os.open(path, flags, 0o600)
