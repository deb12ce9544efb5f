"""Taking over the files of an earlier relay's clients, which have gone on writing to them.

The earlier stream's log says which of their rows it has. Those go out in its batches, as they were cut. All
the others become the new stream's. Each step can be repeated, so this relay may be killed at any point too.
"""

import contextlib
import logging
import os
import re
from collections import defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

from switchback.errors import FormatError, InputError
from switchback.node.relayed import protocol
from switchback.node.spool.backlog import Backlog
from switchback.node.spool.boot import this_boot
from switchback.node.spool.folder import UNLIMITED_BYTES, DiskFolder
from switchback.node.spool.records import Cut, NewerFormatError
from switchback.relay.clock import LEAST_SLEEP_NS
from switchback.relay.files import ORPHAN_SUFFIX, Orphan, Record, ServedFile
from switchback.relay.stream import RelayStream
from switchback.relay.tables import TRUSTED_US
from switchback.wire.batch import Dropped
from switchback.wire.limits import NAME_PATTERN

_log = logging.getLogger("switchback")


class _Left(NamedTuple):
    file: ServedFile
    record: Record
    cut: Cut | None
    """The last that its spool logged."""


def files_by_cluster(folder: Path) -> dict[str, list[Path]]:
    found = defaultdict(list)
    for path in folder.iterdir():
        name = Path(path.name.removesuffix(ORPHAN_SUFFIX))
        if re.match(NAME_PATTERN, name.stem) and re.fullmatch(r"\.[0-9a-f]{32}", name.suffix):
            found[name.stem].append(path)
        else:
            _log.warning("The file %s is no client's, and is left alone.", path)
    return found


class Inheritance:
    """Of one cluster."""

    def __init__(self, paths: list[Path], spools: Path) -> None:
        self._left: list[_Left] = []
        self._refused: list[Path] = []
        self._orphans: list[Orphan] = []
        last_cut = cache(lambda name: _last_cut(spools / Path(name).name))
        for path in paths:
            try:
                if path.suffix == ORPHAN_SUFFIX:
                    self._orphans.append(Orphan(path, os.open(path, os.O_RDWR | os.O_NOFOLLOW)))
                    continue
                file, record = ServedFile.open(path)
            except (OSError, ValueError, FormatError) as error:
                _log.warning("The file %s is refused: %s", path, error)
                self._refused.append(path)
                continue
            cut = last_cut(record.spool)
            is_logged = cut is not None and file.cut <= cut.progress.child_cuts
            if record.boot not in ("", this_boot()) or (is_logged and file.is_retiring):
                if file.has_treated_children and file.has_children():
                    self._orphans.append(file.keep_for_children())
                file.remove()  # After a reboot, the spool's adopter declares the loss.
                continue
            if is_logged:
                file.end_cut()
            file.reader.reopen(cut.progress.child_cuts if cut and is_logged else None)
            file.begin_cut(file.cut, 0, file.declared, is_retiring=False)
            self._left.append(_Left(file, record, cut))

    @property
    def reported_us(self) -> int | None:
        """The new stream answers for the time from which the earlier ones do not."""
        return min((_reported_us(left.cut) for left in self._left if left.cut), default=None)

    def give_to(self, stream: RelayStream, spool_name: str, slept_ns: int) -> None:
        spool = stream.spool
        stream.clients.orphans += self._orphans
        for file, record, cut in self._left:
            file.write_record(Record(record.hello, record.boot, spool_name))
            if abs(file.slept_ns - slept_ns) > LEAST_SLEEP_NS:
                spool.distrust_clock()
            client = stream.clients.add(record.hello, file)
            client.inherited_rows, client.joined_us = file.unanswered, spool.origin.born_us
            if file.state != protocol.NEW and client.has_gone():
                client.gone_us = client.ended_us = client.joined_us
            if cut:
                spool.inherit_clock(cut.progress)
        now_us = stream.clock.monotonic_us()
        if self._left or self._refused:
            stream.old_tables_end_us = now_us + TRUSTED_US
        for path in self._refused:
            spool.progress.clients_dropped += (Dropped(spool.origin.born_us, now_us, 0, path.name[-128:]),)
        spool.log([])
        for path in self._refused:
            with contextlib.suppress(OSError):
                path.unlink()

    @property
    def is_whole(self) -> bool:
        """False if rows await an answer from a spool that is gone."""
        return all(left.cut or not left.file.unanswered for left in self._left)


def _last_cut(path: Path) -> Cut | None:
    try:
        folder = DiskFolder(path)
    except OSError:
        return None
    try:
        return Backlog(folder, UNLIMITED_BYTES).load()
    except NewerFormatError as error:
        raise InputError(f"A later release has used {path}: {error}. Run that one here.") from None
    finally:
        folder.release()


def _reported_us(cut: Cut) -> int:
    watermark_us, offset_us = cut.progress.watermark_us, cut.progress.offset_us
    return max(cut.origin.born_us, watermark_us - offset_us if watermark_us and offset_us else 0)
