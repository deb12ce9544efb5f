"""The batches that await an answer, and the log files that hold them.

A short backlog is also kept in memory, so a healthy node never reads its disk. If the disk refuses a
record, its batches stay in memory and are sent from there.
"""

import contextlib
import logging
import re
from collections import Counter, OrderedDict
from dataclasses import dataclass
from zlib import crc32

from switchback.node.dating import Dating
from switchback.node.spool.folder import Folder
from switchback.node.spool.records import Cut, encode_cut, read_cuts

MAX_FILE_BYTES = 256 << 10
CACHED_BYTES = 256 << 10
NAMING_BYTES = 48
"""A batch starts with its stream and its number, which is enough to find it in a record."""

_IN_MEMORY = -1
"""In place of a file's number."""
_log = logging.getLogger("switchback")


@dataclass(slots=True)
class Entry:
    seq: int
    count: int
    own_time: bool
    size_bytes: int
    checksum: int
    file: int
    offset_bytes: int
    data: bytes | None
    follows: int | None
    floor_us: int
    dating: Dating | None


class Backlog:
    def __init__(self, folder: Folder, limit_bytes: int) -> None:
        self.entries: OrderedDict[int, Entry] = OrderedDict()
        self.answered: list[Entry] = []
        """Those that had their answer before the log was loaded. They are kept until the first Ack."""
        self._folder = folder
        self._limit_bytes = limit_bytes
        self._file_limit_bytes = min(MAX_FILE_BYTES, limit_bytes // 8)
        self._file = 0
        self._newest_record_file = 0
        self._file_bytes: Counter[int] = Counter()
        self._file_entries: Counter[int] = Counter()
        self._waiting_bytes = self._unwritten_bytes = 0
        self._failing = False

    @property
    def room_bytes(self) -> int:
        """A short backlog can wait in memory, so other streams that fill the disk do not starve this one."""
        room_bytes = self._limit_bytes - self._unwritten_bytes - sum(self._file_bytes.values())
        return (
            room_bytes if self._waiting_bytes < CACHED_BYTES else min(room_bytes, self._folder.room_bytes())
        )

    @property
    def newest_file(self) -> str:
        return _name(self._newest_record_file or 0)

    def load(self) -> Cut | None:
        """Take over a dead process's log, and return its last intact record."""
        last = None
        matches = (re.fullmatch(r"cuts-([0-9]{10})", name) for name in self._folder.names())
        for file in sorted(int(match[1]) for match in matches if match):
            data = self._folder.read(_name(file))
            self._file_bytes[file] = len(data)
            for offset_bytes, cut in read_cuts(data):
                if last and last.origin.stream != cut.origin.stream:  # It went on under a new id.
                    self.entries.clear()
                self._index(cut, file, offset_bytes, data, 0, keep=False)
                last, self._newest_record_file = cut, file
            self._file = file + 1
        return last

    def set_aside(self, answered_seq: int) -> None:
        """The batches before that one await nothing, and no Ack will repeat their answers."""
        self.answered = [self.entries.pop(seq) for seq in list(self.entries) if seq < answered_seq]

    def settle_answered(self, stored_seq: int) -> None:
        """Servers that were rolled back lack those from that one on, which then await an answer again."""
        while self.answered:
            entry = self.answered.pop()
            self.entries[entry.seq] = entry
            self.entries.move_to_end(entry.seq, last=False)
            if entry.seq < stored_seq:
                self.remove(entry)

    def add(self, cut: Cut) -> bool:
        """False if the disk did not take it."""
        # A full log still takes records without batches. Each gets a file, which the next one replaces.
        is_full = sum(self._file_bytes.values()) >= self._limit_bytes
        if is_full or self._file_bytes[self._file] >= self._file_limit_bytes:
            self._file += 1
        record = encode_cut(cut)
        try:
            self._folder.append(_name(self._file), record)
        except OSError as error:
            if not self._failing:
                _log.warning("Cannot write the spool, so batches wait in memory only: %s", error)
            self._failing = True
            self._index(cut, _IN_MEMORY, 0, record, 0, keep=True)
            self._unwritten_bytes += sum(len(batch.data) for batch in cut.batches)
            if not self._file_bytes[self._file]:
                with contextlib.suppress(OSError):
                    self._folder.remove(_name(self._file))
            self._file += 1  # That one may end in half a record.
            return False
        self._failing, self._newest_record_file = False, self._file
        keep = self._waiting_bytes + len(record) <= CACHED_BYTES
        self._index(cut, self._file, 0, record, self._file_bytes[self._file], keep=keep)
        self._file_bytes[self._file] += len(record)
        if len(self._file_bytes) > 1:
            self._prune()
        return True

    def _index(self, cut: Cut, file: int, at: int, data: bytes, base_bytes: int, *, keep: bool) -> None:
        """`cut` is encoded at `at` in `data`, which lies at `base_bytes` in `file`."""
        for batch in cut.batches:
            at = data.index(batch.data[:NAMING_BYTES], at)
            size_bytes = len(batch.data)
            self.entries[batch.seq] = Entry(
                batch.seq,
                batch.count,
                batch.own_time,
                size_bytes,
                crc32(batch.data),
                file,
                base_bytes + at,
                batch.data if keep else None,
                batch.follows,
                batch.floor_us,
                batch.dating,
            )
            at += size_bytes
            self._file_entries[file] += 1
            self._waiting_bytes += size_bytes

    def first(self) -> Entry | None:
        return next(iter(self.entries.values()), None)

    def read(self, entry: Entry) -> bytes | None:
        """None if the disk no longer has these bytes."""
        if entry.data is not None:
            return entry.data
        try:
            data = self._folder.read(_name(entry.file), entry.offset_bytes, entry.size_bytes)
        except FileNotFoundError:
            return None
        return data if crc32(data) == entry.checksum else None

    def remove(self, entry: Entry) -> None:
        del self.entries[entry.seq]
        self._waiting_bytes -= entry.size_bytes
        self._file_entries[entry.file] -= 1
        if entry.file == _IN_MEMORY:
            self._unwritten_bytes -= entry.size_bytes
        else:
            self._prune(entry.file)

    def _prune(self, *files: int) -> None:
        for file in files or list(self._file_bytes):
            if not self._file_entries[file] and file not in (self._file, self._newest_record_file):
                del self._file_bytes[file], self._file_entries[file]
                with contextlib.suppress(OSError):
                    self._folder.remove(_name(file))


def _name(file: int) -> str:
    return f"cuts-{file:010}"
