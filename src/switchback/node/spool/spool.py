"""One stream's numbered batches, from the cut to the answer.

Three rules make a measurement count once whoever sends it. A batch is logged, together with how far the
pages have been read, before it is sent. A page is removed only after its rows are logged. And a watermark
moves only in a batch that declares every drop before it.

A process can be cloned with its memory, and its stream with it. Each batch names the checksum of the one
before, so the server's last batch shows whose stream it has. The clone that finds another's starts again.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from zlib import crc32

import msgspec

from switchback.clock import TimeBounds
from switchback.node.dating import EVERY_EXPERIMENT, dating_of, is_set_back, vague_spans_us
from switchback.node.spool.backlog import Backlog, Entry
from switchback.node.spool.batching import keep_between, part_by_name, split, to_columns
from switchback.node.spool.folder import Folder
from switchback.node.spool.page import Page, Table, anonymous_memory
from switchback.node.spool.records import Cut, Origin, Progress, SpooledBatch
from switchback.node.spool.shares import Shares
from switchback.node.stamper import FOREVER_US
from switchback.spans import Spans
from switchback.wire.batch import ClientChange, Death, Dropped, Rows, Unrecorded, decode_batch, encode_batch
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.messages import Ack, ExperimentGrant
from switchback.wire.node_report import Names
from switchback.wire.rounding import Use
from switchback.wire.vouch import CacheReport

DEFAULT_SPOOL_BYTES = 512 << 20
MIN_SPOOL_BYTES = 64 << 10
MIN_PAGE_BYTES = 256 << 10
MAX_PAGE_BYTES = 64 << 20
BATCH_BYTES = 512 << 10
_MAX_CLIENTS_DROPPED = MAX_GROUPS - 1


def page_name(number: int) -> str:
    return f"page-{number:010}"


def _shifted(death: Death, offset_us: int) -> Death:
    dead_us = death.dead_us and max(0, death.dead_us + offset_us)
    return Death(death.node, max(0, death.alive_us + offset_us), dead_us, death.is_inherited)


class Spool:
    """Of `limit_bytes`, a sixteenth is for each of two pages, and the rest for the log.

    It also limits the disk that this and the machine's other spools take together.
    """

    def __init__(self, folder: Folder, origin: Origin, limit_bytes: int = DEFAULT_SPOOL_BYTES) -> None:
        self.folder = folder
        self.origin = origin
        self.progress = Progress()
        self.backlog = Backlog(folder, limit_bytes * 13 // 16)
        self.acknowledged = self.late = self.dropped = 0
        self.shares = Shares()
        self.grants: tuple[ExperimentGrant, ...] = ()
        self.uses: tuple[Use, ...] | None = None
        """The last grant's, which say where the kept windows are."""
        self.on_rows: Callable[[list[Rows]], None] | None = None
        """Sees each cut's rows before they are in batches."""
        self._unproven = 0
        """Acknowledged in answers that were cut short, which have no checksum, since the last whole one."""
        self._time_bounds: TimeBounds | None = None
        self._was_set_back = False
        """Since the last cut. Its rows then rest on two fixes, of which one is wrong."""
        self._share_bytes = limit_bytes // 16
        folder.limit_bytes = limit_bytes

    def see_time_bounds(self, time_bounds: TimeBounds) -> None:
        progress = self.progress
        self._was_set_back |= self._time_bounds is not None and is_set_back(self._time_bounds, time_bounds)
        self._time_bounds, progress.time_bounds = time_bounds, progress.time_bounds or time_bounds
        if (
            progress.watermark_us or 0
        ) > time_bounds.then.high_us:  # A clock was ahead. Rows must not be too.
            progress.watermark_us = low_us = time_bounds.then.low_us
            earlier_us = self.watermark_at_most_us(self.unanswered_seq)
            progress.taken_back = progress.next_seq, min(low_us, earlier_us or low_us)

    def distrust_clock(self) -> None:
        """For the rows of the next cut."""
        self._was_set_back = True

    def inherit_clock(self, earlier: Progress) -> None:
        """Some rows that it will cut were stamped under an earlier stream, in this boot."""
        self.progress.offset_us, self.progress.time_bounds = earlier.offset_us, earlier.time_bounds
        self.grants = tuple(ExperimentGrant(*blocks, 0, 0, False, ()) for blocks in earlier.blocks)

    def watermark_at_most_us(self, seq: int) -> int | None:
        """None unless that batch's may have been taken back. Its bytes cannot change."""
        taken_back = self.progress.taken_back
        return taken_back[1] if taken_back and seq < taken_back[0] else None

    def see_grants(self, grants: tuple[ExperimentGrant, ...]) -> None:
        self.grants, blocks = grants, tuple((each.name, each.start_us, each.block_us) for each in grants)
        if not (self.progress.ended or set(blocks) <= set(self.progress.blocks)):
            self.progress.blocks = blocks
            self.log([])

    def new_page(self, number: int, wanted_bytes: int = 0) -> Page:
        size_bytes = min(max(wanted_bytes, MIN_PAGE_BYTES), MAX_PAGE_BYTES, self._share_bytes) // 4096 * 4096
        try:
            return Page(self.folder.map(page_name(number), size_bytes))
        except OSError:  # An adopter will find this page missing, and declare the loss.
            return Page(anonymous_memory(size_bytes))

    def remove_page(self, number: int) -> None:
        with contextlib.suppress(OSError):
            self.folder.remove(page_name(number))

    def declare(self, dropped: Dropped) -> None:
        """Note a drop, timed on the monotonic clock, for the next batch that there is room for."""
        if earlier := self.progress.dropped:
            dropped = Dropped(
                min(earlier.from_us, dropped.from_us),
                max(earlier.to_us, dropped.to_us),
                earlier.count + dropped.count,
            )
        self.progress.dropped = dropped

    def note_deaths(self, *deaths: Death) -> None:
        """For the next batch, on the monotonic clock. From the first call on, the stream reports deaths."""
        self.progress.deaths = *(self.progress.deaths or ()), *deaths

    def note_unrecorded(self, changes: Iterable[Unrecorded]) -> None:
        """For the next batch. From the first call on, the stream counts its requests."""
        totals = Counter[tuple[str, int]]()
        for each in *(self.progress.unrecorded or ()), *changes:
            totals[each.experiment, each.block] += each.change
        self.progress.unrecorded = tuple(Unrecorded(*key, change) for key, change in totals.items() if change)

    def cut(
        self,
        table: Table,
        low_us: int | None,
        *,
        even_if_empty: bool,
        report: CacheReport | None = None,
        apart: Mapping[Names, Table] = {},
    ) -> None:
        """Make batches of `table` and log them with `progress`, which the caller has brought up to date.

        `low_us` is a lower bound of fleet time, taken before the rows were. The rows in `apart` are of
        clients that have asked only for those experiments, so they get batches that say so.
        """
        batches: list[SpooledBatch] = []
        for asked, rows in apart.items():
            its_report = msgspec.structs.replace(report or CacheReport(), rows_asked=asked)
            batches += self.batches_of(self._own_columns(rows), None, False, cache=its_report)
        groups = self._own_columns(table)
        self.log(batches + self.batches_of(groups, low_us, even_if_empty or bool(apart), cache=report))
        self.shares.end_cut()

    def _own_columns(self, table: Table) -> list[Rows]:
        """Without the rows that a clone may have too."""
        progress = self.progress
        if progress.shared_until_us and (shared := keep_between(table, progress.shared_until_us, FOREVER_US)):
            self.dropped += shared
            self.declare(Dropped(self.origin.born_us, progress.shared_until_us, shared))
        return self.columns_of(table)

    def columns_of(self, table: Table) -> list[Rows]:
        """With the times that the next cut gives them."""
        return to_columns(table, self._offset_us, self.progress.watermark_us or 0, self.origin.float32)

    def batches_of(
        self,
        groups: list[Rows],
        low_us: int | None,
        even_if_empty: bool,
        lost: Sequence[Dropped] = (),
        cache: CacheReport | None = None,
    ) -> list[SpooledBatch]:
        """They must be logged. The last moves the watermark, and has `lost` and all of `cache`."""
        progress, offset_us = self.progress, self._offset_us
        in_each = cache and CacheReport(
            node=cache.node,
            call=cache.call,
            driver=cache.driver,
            call_id=cache.call_id,
            rows_asked=cache.rows_asked,
        )
        if self.on_rows and groups:
            self.on_rows(groups)
        parts, held_us, final_us = self._parts(groups), None, None
        if progress.offset_us is not None:
            held_us = progress.watermark_us or 0
            final_us = max(held_us, low_us or 0)
        batches: list[SpooledBatch] = []
        while (
            max(map(len, (progress.clients, progress.clients_dropped, progress.deaths or ()))) >= MAX_GROUPS
        ):
            batches.append(self._append(self._encode([], held_us, (), in_each), held_us))
        room_bytes = self.backlog.room_bytes
        for index, (part, vague_for) in enumerate(parts):
            last = index == len(parts) - 1
            batch = (
                self._encode(part, final_us, lost, cache)
                if last
                else self._encode(part, held_us, (), in_each, vague_for)
            )
            room_bytes -= len(batch.data)
            if room_bytes < 0 and part:
                self._drop([rows for rest, _ in parts[index:] for rows in rest], offset_us)
                break
            self.shares.place(batch.seq, part, cache.rows_asked if cache else None)
            batches.append(self._append(batch, final_us if last else held_us))
        while (even_if_empty and not batches) or (progress.ended and self._has_more_to_tell):
            batches.append(self._append(self._encode([], final_us, lost, cache), final_us))
            lost = ()
        return batches

    def log(self, batches: list[SpooledBatch]) -> bool:
        """Write them as one record, with `progress` as it now stands. False if they are only in memory."""
        if batches:
            self.progress.time_bounds, self._was_set_back = self._time_bounds, False
        if not (written := self.backlog.add(Cut(self.origin, self.progress, batches))):
            self.remove_page(self.progress.page)  # Or else an adopter would cut its rows again.
        return written

    def _parts(self, groups: list[Rows]) -> list[tuple[list[Rows], tuple[str, ...]]]:
        """Each batch's rows, and the experiments for which their times are too vague. The last has none."""
        vague = part_by_name(groups, self._vague_spans_us(groups))
        sure = list(split(vague.pop(()), self._batch_bytes))
        parts = [(part, names) for names, rows in vague.items() for part in split(rows, self._batch_bytes)]
        return parts + [(part, ()) for part in sure or [[]] * bool(parts)]

    def _vague_spans_us(self, groups: list[Rows]) -> dict[str, Spans]:
        """A source's rows stand for spans of time, and it dates them itself."""
        if (
            time_bounds := self._time_bounds or self.progress.time_bounds
        ) is None or self.origin.role == "source":
            return {}
        ends_us = [rows.times_us[end] for rows in groups if len(rows.times_us) for end in (0, -1)]
        return vague_spans_us(time_bounds, self.uses, min(ends_us), max(ends_us)) if ends_us else {}

    @property
    def _has_more_to_tell(self) -> bool:
        progress = self.progress
        of_clients = progress.clients or progress.clients_dropped
        return bool(progress.dropped or progress.deaths or progress.unrecorded or of_clients)

    @property
    def _offset_us(self) -> int:
        offset_us = self.progress.offset_us
        return self.origin.own_offset_us if offset_us is None else offset_us

    @property
    def _batch_bytes(self) -> int:
        return min(BATCH_BYTES, self._share_bytes)

    def _encode(
        self,
        part: list[Rows],
        watermark_us: int | None,
        lost: Sequence[Dropped] = (),
        cache: CacheReport | None = None,
        vague_for: tuple[str, ...] = (),
    ) -> SpooledBatch:
        progress, offset_us = self.progress, self._offset_us
        seq, follows, floor_us = progress.next_seq, progress.checksum, progress.watermark_us or 0
        for dropped in filter(None, (progress.dropped, *progress.clients_dropped[:_MAX_CLIENTS_DROPPED])):
            from_us = max(dropped.from_us + offset_us, floor_us)
            to_us = max(dropped.to_us + offset_us, from_us + 1)
            lost = *lost, Dropped(from_us, to_us, dropped.count, dropped.node)
        batch = decode_batch(encode_batch(self.origin.stream, seq, watermark_us, part, lost))
        deaths = progress.deaths and tuple(_shifted(each, offset_us) for each in progress.deaths[:MAX_GROUPS])
        unrecorded = progress.unrecorded and progress.unrecorded[:MAX_GROUPS]
        batch = msgspec.structs.replace(
            batch,
            follows=follows,
            cache=cache,
            deaths=deaths,
            unrecorded=unrecorded,
            suspensions=progress.suspensions,
        )
        if changes := progress.clients[:MAX_GROUPS]:
            clients = (ClientChange(c.node, max(0, c.at_us + offset_us), c.has_left) for c in changes)
            batch = msgspec.structs.replace(batch, clients=tuple(clients))
        data = msgspec.msgpack.encode(batch)
        vague_for = (EVERY_EXPERIMENT,) if self._was_set_back else vague_for
        dating = progress.time_bounds and dating_of(
            batch, progress.time_bounds, self.grants, self.uses or (), vague_for
        )
        return SpooledBatch(seq, batch.count, watermark_us is None, data, follows, floor_us, dating)

    def _append(self, batch: SpooledBatch, watermark_us: int | None) -> SpooledBatch:
        """Make it the stream's next batch."""
        progress = self.progress
        progress.next_seq += 1
        progress.watermark_us, progress.dropped, progress.checksum = watermark_us, None, crc32(batch.data)
        progress.deaths = progress.deaths and progress.deaths[MAX_GROUPS:]
        progress.unrecorded = progress.unrecorded and progress.unrecorded[MAX_GROUPS:]
        progress.suspensions = ()
        progress.clients = progress.clients[MAX_GROUPS:]
        progress.clients_dropped = progress.clients_dropped[_MAX_CLIENTS_DROPPED:]
        return batch

    def _drop(self, groups: list[Rows], offset_us: int) -> None:
        from_us = max(0, min(rows.times_us[0] for rows in groups) - offset_us)
        to_us = max(rows.times_us[-1] for rows in groups) - offset_us + 1
        count = sum(len(rows.times_us) for rows in groups)
        self.dropped += count
        self.declare(Dropped(from_us, to_us, count))

    @property
    def shift_us(self) -> int:
        """Fleet time minus the node's own timeline."""
        return self._offset_us - self.origin.own_offset_us

    @property
    def unanswered_seq(self) -> int:
        first = self.backlog.first()
        return first.seq if first else self.progress.next_seq

    def contradicts(self, ack: Ack) -> bool:
        """Whether the server's last batch is not the one that was cut here under that number."""
        progress = self.progress
        if progress.ended and not progress.lost and ack.next_seq > progress.next_seq:
            return True  # Its Close will claim that nothing is lost, so no batch may be given up in silence.
        ours = self._checksum_before(ack.next_seq)
        return None not in (ours, ack.checksum) and ours != ack.checksum

    def _checksum_before(self, seq: int) -> int | None:
        entries = self.backlog.entries
        if seq - 1 in entries:
            return entries[seq - 1].checksum
        if seq in entries:
            return entries[seq].follows
        return self.progress.checksum if seq == self.progress.next_seq else None

    def answer(self, ack: Ack) -> None:
        """Only batches that the chain of checksums leads back to are known to be stored."""
        late = {answer.seq: answer for answer in ack.late}
        acknowledged_before = self.acknowledged
        unchecked = self._checksum_before(ack.next_seq) is None
        while (entry := self.backlog.first()) and entry.seq < ack.next_seq:
            if unchecked or entry.seq < ack.unbroken_from:
                self.discard(entry)
                continue
            late_count = late[entry.seq].count if entry.seq in late else 0
            self.shares.answer(entry.seq, entry.count, late.get(entry.seq))
            self.late += late_count
            self.acknowledged += entry.count - late_count
            self.backlog.remove(entry)
        self.progress.answered_seq = min(ack.next_seq, self.unanswered_seq)
        self.progress.ack_signature = ack.signature
        if ack.checksum is not None:
            self._unproven = 0
        elif late:
            self._unproven += self.acknowledged - acknowledged_before
        if not self.backlog.entries and self.backlog.room_bytes < 8 * self._share_bytes:
            self.log([])  # The newest record is always kept, so make it a small one.

    def restart(self, stream: str, now_us: int) -> None:
        """Go on as `stream`, since a clone of this process has the old one.

        The clone may deliver any row that has no answer here, so all of those are given up, and declared.
        """
        self.backlog.settle_answered(self.progress.answered_seq)
        old, first = self.progress, self.backlog.first()
        floor_us = first.floor_us if first else old.watermark_us or 0
        from_us = min(max(floor_us - self._offset_us, self.origin.born_us), now_us)
        dropped_before = self.dropped
        self.acknowledged -= self._unproven
        self.dropped, self._unproven = self.dropped + self._unproven, 0
        while entry := self.backlog.first():
            self.discard(entry)
        self.origin = msgspec.structs.replace(self.origin, stream=stream, born_us=from_us)
        old.next_seq, old.watermark_us, old.checksum, old.shared_until_us = 0, None, None, now_us + 1
        old.taken_back, old.answered_seq = None, 0
        if self.dropped > dropped_before:
            self.declare(Dropped(from_us, now_us + 1, self.dropped - dropped_before))
        self.cut(Table(), None, even_if_empty=True)

    def discard(self, entry: Entry) -> None:
        """Give up a batch. The server is told of the gap, and shows its span as missing."""
        self.dropped += entry.count
        self.shares.discard(entry.seq)
        self.backlog.remove(entry)
