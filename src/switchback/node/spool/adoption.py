"""Delivering a spool that no process here holds.

Logged batches go out as they are, and the server drops those that it has. That is safe whoever sends them.
All else needs proof that the stream's process is dead: without it, the spool is only read, and not closed.

Rows that are still in the pages have no number yet. They get one only if it is certain that they never had
another: the machine has not rebooted (pages are not synced), and the server has no batch that the log
lacks. Otherwise they are given up, and Close says so.

A stream that had not ended is a death, whether or not any row was lost, unless its process called `exec`. A
last batch tells of that if it can have a number, and otherwise Close does.
"""

import contextlib

from switchback.clock import SECOND_US, TimeBounds
from switchback.node.child_roster import ROSTER_BYTES, ROSTER_NAME, ChildRoster
from switchback.node.dating import VAGUE_US
from switchback.node.link.config import LinkConfig
from switchback.node.link.link import Link
from switchback.node.link.state import Sender
from switchback.node.spool.backlog import Backlog
from switchback.node.spool.batching import keep_between, latest_us
from switchback.node.spool.folder import EXEC_NAME, UNLIMITED_BYTES, BorrowedFolder, Folder
from switchback.node.spool.page import HEADER_BYTES, Table, anonymous_memory, recover_page
from switchback.node.spool.proof import Proof
from switchback.node.spool.records import Origin
from switchback.node.spool.slots import SLOTS_NAME, Slots
from switchback.node.spool.spool import Spool, page_name
from switchback.node.spool.treated_children import left_on_treatment
from switchback.wire.batch import Death
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.messages import ExperimentGrant, Grant
from switchback.wire.vouch import CacheReport, DriverReport, Duty

FIRST_ROW_US = SECOND_US
"""A forked child's first row is timed before its stream begins."""


class Orphan:
    def __init__(self, link_config: LinkConfig, folder: Folder, stream: str, boot: str, proof: Proof) -> None:
        """Read the log. Raises OSError, or FormatError if it is not for this release to send."""
        self._clock = clock = link_config.clock
        now_us = clock.monotonic_us()
        own_offset_us = clock.wall_us() - now_us
        unknown = Origin(stream, "unknown", "app", "", now_us, own_offset_us)
        if proof is Proof.DIED_IF_SAME_BOOT:
            last = Backlog(folder, UNLIMITED_BYTES).load()
            proof = Proof.DIED if boot and last and last.origin.boot == boot else Proof.NONE
        self.known_dead = proof is not Proof.NONE
        # Cutting a page makes it smaller, so an adopter need not know the spool's limit.
        self.spool = spool = Spool(
            folder if self.known_dead else BorrowedFolder(folder), unknown, UNLIMITED_BYTES
        )
        if last := spool.backlog.load():
            spool.origin, spool.progress = last.origin, last.progress
            spool.backlog.set_aside(spool.progress.answered_seq)
            spool.grants = tuple(ExperimentGrant(*blocks, 0, 0, False, ()) for blocks in last.progress.blocks)
        self._same_boot = bool(boot) and spool.origin.boot == boot
        born_us = spool.origin.born_us
        if not self._same_boot:
            born_us += spool.origin.own_offset_us - own_offset_us
        self._ran_another_program = EXEC_NAME in folder.names()
        self._server_seq: int | None = None
        self._treated: list[str] = []
        self._is_forwarder = not (self.known_dead or spool.progress.ended)
        self._link = Link(
            link_config, spool, self, born_us, Sender.FORWARDER if self._is_forwarder else Sender.ADOPTER
        )
        self._link.same_clock = self._same_boot

    async def finish(self) -> bool:
        """Send all that may be sent. True if the spool has no batch left that the servers could use."""
        if not self.spool.progress.ended:
            self._treated = await left_on_treatment(self.spool.folder)
        backlog, progress = self.spool.backlog, self.spool.progress
        may_show_rollback = progress.granted and progress.answered_seq
        if backlog.entries or backlog.answered or may_show_rollback or not self._is_forwarder:
            await self._link.run()
        return not (self._is_forwarder and self.spool.backlog.entries)

    def on_grant(self, grant: Grant) -> None:
        """With the kept windows, a vague time puts only their ends in doubt, as for a node that lives."""
        if grant.rounding and grant.rounding.since_us <= (self.spool.progress.watermark_us or 0):
            self.spool.uses = grant.rounding.uses

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        progress, origin = self.spool.progress, self.spool.origin
        if progress.offset_us is None:
            if self._same_boot:
                progress.offset_us = time_bounds.offset_us
            else:  # The best guess is that the wall clock was as wrong then as it is now.
                progress.offset_us = origin.own_offset_us + time_bounds.then.middle_us - self._clock.wall_us()
        self._end()

    def on_ack(self, next_seq: int) -> None:
        """With a vague time every row would be in doubt, so those wait for the next Pong."""
        self._server_seq = next_seq
        if (
            time_bounds := self._link.time_bounds
        ) and time_bounds.then.high_us - time_bounds.then.low_us <= 2 * VAGUE_US:
            self._end()

    def _end(self) -> None:
        progress = self.spool.progress
        if progress.ended or self._is_forwarder or self._server_seq is None or self._link.time_bounds is None:
            return
        table = Table()
        if self._server_seq > progress.next_seq:
            progress.next_seq, progress.checksum = self._server_seq, None
            progress.dropped, progress.lost = None, True
        elif self._same_boot:
            progress.lost = not self._read_pages(table)
        else:
            progress.dropped, progress.lost = None, True
        progress.ended = True
        if table or not progress.lost:
            self._note_death(table)
        else:
            progress.deaths = progress.unrecorded = None
        report = self._children_s_duties(self._link.time_bounds) if self._treated else None
        self.spool.cut(table, None, even_if_empty=bool(report), report=report)

    def _children_s_duties(self, time_bounds: TimeBounds) -> CacheReport:
        """As the process would have said at its exit. It vouches for nothing since its own last report."""
        origin = self.spool.origin
        from_us, to_us = (
            time_bounds.at(each).low_us for each in (origin.born_us, self._clock.monotonic_us())
        )
        duties = tuple(Duty(name, (), True) for name in self._treated[:MAX_GROUPS])
        is_cache = origin.role == "cache"
        return CacheReport(driver=DriverReport(0, False, is_cache, from_us, to_us, (), duties, finished=True))

    def _note_death(self, table: Table) -> None:
        spool, origin = self.spool, self.spool.origin
        if origin.role in ("app", "cache") and not self._ran_another_program:
            spool.note_deaths(Death(origin.node, max(origin.born_us, latest_us(table))))
        self._note_children_s_deaths()
        if spool.progress.unrecorded is not None:
            spool.note_unrecorded(each for note in table.notes for each in note.unrecorded)

    def _note_children_s_deaths(self) -> None:
        """From a copy, so that the next adopter finds them too if this one logs no batch."""
        origin, now_us = self.spool.origin, self._clock.monotonic_us()
        with contextlib.suppress(OSError):
            (copy := anonymous_memory(ROSTER_BYTES)).write(
                self.spool.folder.read(ROSTER_NAME, 0, ROSTER_BYTES)
            )
            for pid, alive_us in ChildRoster(copy).take_dead():
                alive_us = min(max(origin.born_us, alive_us), now_us)
                self.spool.note_deaths(Death(f"{origin.node[:100]}/{pid}", alive_us))

    def _read_pages(self, table: Table) -> bool:
        """Add the rows that were never cut. False if there were more."""
        folder, progress = self.spool.folder, self.spool.progress
        try:
            whole = recover_page(folder.read(page_name(progress.page)), progress.read_bytes, table)
            if page_name(progress.page + 1) in folder.names():  # It died while it changed pages.
                data = folder.read(page_name(progress.page + 1))
                if data.strip(b"\0"):
                    whole &= recover_page(data, HEADER_BYTES, table)
        except OSError:
            whole = False
        try:
            if (progress.child_cuts and not self.spool.origin.is_relay) or SLOTS_NAME in folder.names():
                # Children may be alive, so their slots are sealed and not just read.
                with folder.map_existing(SLOTS_NAME) as memory:
                    whole &= (slots := Slots(memory)).fit(progress.child_cuts)
                    whole &= slots.take(table, progress.child_cuts, last=True)[1] and not slots.is_lost
        except (OSError, ValueError):
            whole = False
        # A row's time is its last word, so one that the kill cut short has none.
        earliest_us = max(1, self.spool.origin.born_us - FIRST_ROW_US)
        return not keep_between(table, earliest_us, self._clock.monotonic_us() + 1) and whole
