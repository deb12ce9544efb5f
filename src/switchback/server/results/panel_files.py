"""Panels on disk, so that a restart need not read every seal again.

A file is only a cache. It starts with a digest of the rest, of the experiment's name and of the formats, so
one that is damaged, renamed or from another release is ignored. Then come arrays in numpy's own format, the
first of which is a MessagePack header. Its marks let the reader check the file against the live chains.

Nothing here is synced, and all of it blocks.
"""

import contextlib
import itertools
import logging
import shutil
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from switchback.analysis import panel as panels
from switchback.analysis.panel import Layout, Panel
from switchback.segments.replicated.local import MAX_RESERVE_BYTES
from switchback.segments.store import Ref

log = logging.getLogger(__name__)

FORMAT = 1
_DIGEST_BYTES = 32
_CHUNK_BYTES = 4 << 20


class Mark(NamedTuple):
    """The last seal of one cluster that a panel has."""

    block: int
    source: Ref
    """Each link of a chain holds the digest of the one before, so this vouches for every earlier seal too."""


_headers = msgspec.msgpack.Decoder(tuple[Layout, dict[str, Mark]])


class PanelFiles:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def load(self, name: str) -> tuple[Panel, dict[str, Mark]] | None:
        try:
            with self._path(name).open("rb") as file:
                if file.read(_DIGEST_BYTES) != _digest(name, file):
                    log.warning("Ignoring the saved panel of %s: it is damaged, or another release's", name)
                    return None
                file.seek(_DIGEST_BYTES)
                arrays = map(np.load, itertools.repeat(file))
                layout, marks = _headers.decode(next(arrays).tobytes())
                return Panel.restore(layout, arrays), marks
        except FileNotFoundError:
            return None
        except OSError as error:
            log.warning("Cannot read the saved panel of %s: %s", name, error)
            return None

    def save(self, name: str, panel: Panel, marks: dict[str, Mark]) -> bool:
        """False if the disk did not take it, or needs its room for measurements."""
        draft = self._folder / "draft"
        header = np.frombuffer(msgspec.msgpack.encode((panel.layout(), marks)), np.uint8)
        try:
            self._folder.mkdir(exist_ok=True)
            if shutil.disk_usage(self._folder).free < panel.size_bytes + 2 * MAX_RESERVE_BYTES:
                return False
            with draft.open("w+b") as file:
                file.seek(_DIGEST_BYTES)
                for array in itertools.chain([header], panel.dump()):
                    np.save(file, array)
                digest = _digest(name, file)
                file.seek(0)
                file.write(digest)
            draft.replace(self._path(name))
        except OSError as error:
            log.warning("Cannot save the panel of %s: %s", name, error)
            with contextlib.suppress(OSError):
                draft.unlink()
            return False
        return True

    def _path(self, name: str) -> Path:
        return self._folder / f"{name}.panel"


def _digest(name: str, file: BinaryIO) -> bytes:
    digest = blake3(f"{FORMAT}/{panels.FORMAT}/{name}/".encode())
    file.seek(_DIGEST_BYTES)
    while chunk := file.read(_CHUNK_BYTES):
        digest.update(chunk)
    return digest.digest()
