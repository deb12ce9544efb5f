"""A live stream: the whole node, less its threads, sockets and files, which are passed in.

Requests may begin and be recorded on any thread, and `stats` and `now` read from any. The rest belongs to
one event loop.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Container, Mapping
from functools import partial

import msgspec

from switchback.clock import SECOND_US, TimeBounds
from switchback.node.asks import Asks
from switchback.node.child import REREAD_US
from switchback.node.closing import goodbye_s, is_held_open, once_ended
from switchback.node.flip_reports import FlipReports
from switchback.node.flipper import Apply, Flipper
from switchback.node.grant_holder import GrantHolder
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import FIRST_BACKOFF_S
from switchback.node.pacer import Pacer
from switchback.node.parent import Children, SlotWriters
from switchback.node.parent_watch import ParentWatch
from switchback.node.pending_children import CHILDREN_WAIT_S, PendingChildren, Tie, untie
from switchback.node.request import RequestSource, StampSet
from switchback.node.serving import START_US, ServingReports, measured_in
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.page import Note, Table
from switchback.node.spool.recorder import CUT_BYTES, MOST_CUT_BYTES, Recorder
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US, GrantState, decide
from switchback.node.warnings import Warnings
from switchback.spans import Spans
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.batch import Death, Dropped
from switchback.wire.messages import Grant
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Status
from switchback.wire.vouch import CacheReport

PAGE_LASTS_US = 8 * SECOND_US
PAGE_CUTS = 3.5
NEXT_PAGE_BYTES = 512 << 10
"""A full page's successor lasts for that time and that many cuts, and is at least this large."""
SHORTEST_SAMPLE_US = 50_000
CUT_OFF_BATCHES = 10

_log = logging.getLogger("switchback")


class Stats(msgspec.Struct, frozen=True):
    """Each recorded measurement ends as exactly one of acknowledged, late and dropped."""

    stream: str
    connected: bool
    recorded: int
    acknowledged: int
    late: int
    dropped: int
    problem: str = ""
    """Why the node is not connected."""
    uncut: int = 0
    """Recorded, and in no batch yet."""


class Stream(GrantHolder):
    def __init__(
        self,
        link_config: LinkConfig,
        spool: Spool,
        source: RequestSource,
        call_soon: Callable[[Callable[[], None]], object],
        apply: Apply | None = None,
    ) -> None:
        """Requests can begin at `source` from now on. `call_soon` reaches the loop from their threads."""
        clock = link_config.clock
        super().__init__(link_config, spool)
        self.protect_itself()
        self.recorder = Recorder(spool.new_page(0), lambda: call_soon(self._cut_when_full))
        self.children: SlotWriters | None = None
        self.parent_watch: ParentWatch | None = None
        self.pending_children = PendingChildren(self._on_children_gone)
        self.ties: list[Tie] = []
        """In a forked child, until it is on control or the servers know what it owes."""
        self._source = source
        self._call_soon = call_soon
        self._pin = StampSet((), {}, self.recorder, source._clock, source)
        self._asks = Asks()
        self._serving = ServingReports(spool.origin.born_us)
        self.has_begun = False
        self._pacer = Pacer(self.link, clock, self._tick)
        self.is_unused = False
        """It began only to flip a child that was born on treatment. Its death would follow the schedule."""
        self._owes_heartbeat = False
        self._reported_seq: int | None = None
        """The first batch that has its callback's duties."""
        self._warnings = Warnings(self.link, clock.monotonic_us())
        self.flipper = apply and Flipper(apply, lambda: self.grant_state, self._on_applied, clock)
        self._flip_reports = (
            FlipReports(self.flipper, spool.origin, self.pending_children.controls, source.sends_tokens)
            if apply or self._must_vouch
            else None
        )
        self._changed = asyncio.Event()
        self._tasks: list[asyncio.Task[None]] = []
        self._closing: asyncio.Task[bool] | None = None
        self._cut_us = clock.monotonic_us()
        self._learn(GrantState(applied={} if apply else None))
        spool.note_deaths()
        spool.progress.read_bytes = self.recorder.page.read_bytes
        spool.cut(Table(), None, even_if_empty=False)

    def start(self) -> None:
        self._tasks.append(asyncio.create_task(self.link.run()))
        if self.flipper:
            self._tasks.append(asyncio.create_task(self.flipper.run()))
        self._pacer.start()
        if self._must_vouch:  # Whoever adopts its spool must find that there.
            self.cut(heartbeat=True)

    @property
    def _must_vouch(self) -> bool:
        return self.spool.origin.role == "cache"

    def expect_children(self, *, in_callback: bool = False) -> None:
        """Call this before a fork, while the loop stands still. What `on_flip` applied holds for no child."""
        if self._serving.is_needed:
            self._review_serving()
        self.has_begun = False
        self._source._follow(self.repin)  # So that the next request shows itself.
        if self.flipper and not self._closing:
            with contextlib.suppress(OSError):
                if not self.parent_watch:
                    self.parent_watch = ParentWatch()
                    self._call_soon(self.parent_watch.beat)
                self.pending_children.expect(
                    self.flipper.pending_once_called() if in_callback else self.flipper.pending_controls()
                )
        if self.flipper or self.children or self._closing:
            return
        with contextlib.suppress(OSError):  # Then each child starts a stream of its own.
            children = Children(self.spool, self._clock, lambda hurry: self.cut(hurry=hurry))
            children.post(self.grant_state)
            self.children = children
            self._serving.vouching.lag_us = REREAD_US
            if self._flip_reports:
                self._flip_reports.vouching.lag_us = REREAD_US
            self._call_soon(children.beat)

    def stop(self) -> None:
        """Stop at once, as a crash would."""
        if self.children:
            self.children.stop()
        self._pacer.stop()
        for task in self._tasks:
            task.cancel()

    async def vanish(self) -> None:
        """Stop, and let go of the spool as a dead process does. Later requests get control."""
        if not self._closing:
            self._closing = asyncio.create_task(self._vanish())
        await self._closing

    async def _vanish(self) -> bool:
        self.stop()
        self._learn(self.grant_state._replace(experiments=()))
        self.spool.progress.ended = True
        self.recorder.take(last=True)
        self.recorder.page.memory.close()
        await asyncio.wait(self._tasks)
        self.spool.folder.release()
        return False

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        super().on_time_bounds(time_bounds)
        self._pacer.review()

    def on_grant(self, grant: Grant) -> None:
        if grant.signing_key and grant.signing_key not in self._source.signing_keys[:1]:
            self._source.signing_keys = grant.signing_key, *self._source.signing_keys[:1]
        self._source.caller_keys = grant.caller_keys
        super().on_grant(grant)

    def _learn_grant(self) -> None:
        if not self._closing:
            if self._flip_reports and self.link.grant:
                self._flip_reports.on_grant(self.link.grant)
            super()._learn_grant()
            self._pacer.review()

    def on_ack(self, next_seq: int) -> None:
        super().on_ack(next_seq)
        if self.children:
            self.children.post_answers()
        if self.ties and self._reported_seq is not None and next_seq > self._reported_seq:
            untie(self.ties)
        if self._owes_heartbeat and self.link.caught_up:
            self._tick()
        self._changed.set()

    def _on_applied(self) -> None:
        assert self.flipper
        self._tell_children()
        if not self.flipper.pending_controls():
            untie(self.ties)
        self.recorder.note_alive(self._clock.monotonic_us())
        self._learn(self.grant_state._replace(applied=self.flipper.applied))

    def _tell_children(self) -> None:
        if self.parent_watch:
            self.parent_watch.note_change()
            self.pending_children.await_all()

    def _learn(self, grant_state: GrantState) -> None:
        super()._learn(grant_state)
        if self._flip_reports:  # A vouch must end before any request gets another arm.
            self._flip_reports.review(grant_state, self._clock.monotonic_us())
        self._review_serving()
        self.repin = partial(self._repin, grant_state)
        self._source._follow(self.repin)
        if self.children and not self._closing:  # They must leave, and not run control under its stream.
            self.children.post(grant_state)
        self._changed.set()
        if self.flipper:
            self.flipper.poke()
        if self._flip_reports and grant_state.time_bounds and self._flip_reports.has_news:
            self._call_soon(self._report_flips)

    def _review_serving(self) -> None:
        start_us = 0 if self.flipper and self.flipper.failure else self.spool.origin.born_us + START_US
        now_us = self._clock.monotonic_us()
        if self._source.family.unheard_us > self._serving.reviewed_us > 0:
            self._serving.note_unsure()
        if self._serving.is_needed and self._is_idle():
            self._serving.excuse_until(now_us)
        self._serving.review(self.grant_state, now_us, FOREVER_US if self._closing else start_us)
        if self.ready and not self._closing:
            self._source.family.has_series = bool(measured_in(self.grant_state))

    def _is_idle(self) -> bool:
        has_workers = isinstance(self.children, Children) and self.children.are_serving
        may_serve = self.has_begun or self.flipper or self._must_vouch or has_workers
        return not may_serve and self._source.is_known_idle()

    def _applied_here(self) -> Container[str] | None:
        """None if a callback applies every experiment."""
        return None if self.flipper else self._asks.names

    def _unasked(self) -> Mapping[str, Spans]:
        """By experiment, when it served a process that has not asked for the arm, though others have."""
        return {}

    def _on_children_gone(self) -> None:
        self._changed.set()
        self._report_flips()

    def _report_flips(self) -> None:
        if self._flip_reports and self._flip_reports.has_news:
            self.cut(heartbeat=True, hurry=True)

    def _repin(self, grant_state: GrantState) -> tuple[int, StampSet]:
        decisions, until_us = decide(grant_state, now_us := self._clock.monotonic_us())
        self.note_use()
        self._note_asked()
        self.has_begun = True
        if (pin := self._pin.under(decisions)) is not self._pin:
            self._pin = pin
            self.recorder.note_alive(now_us)
        return until_us * 1000, pin

    def _note_asked(self) -> None:
        if not self.flipper:  # With one, only what that applies counts.
            self._asks.names.update(self._pin.asked.copy().keys() & self._pin.settings.keys())

    def _asked(self, now_us: int) -> tuple[str, ...] | None:
        self._note_asked()
        granted = [grant.name for grant in self.link.grant.experiments] if self.link.grant else []
        if self.flipper:
            self._asks.names.difference_update(granted)
            self._asks.names.update(self.flipper.applies(granted))
        if self.children:
            granted += self.children.stamped
            self._asks.names.update(filter(self.children.was_asked, granted))
        return self._asks.so_far(granted, now_us)

    def _stops(self) -> tuple[str, ...]:
        """The halts and pauses that it has heard of, and its children too."""
        return self.halts(REREAD_US if self.children else 0)

    def _receipts(self) -> CacheReport | None:
        stops = self._flip_reports.receipts(self._stops()) if self._flip_reports else self._stops()
        return CacheReport(node=NodeReport(halts=stops)) if stops else None

    def _report(self, now_us: int, last: bool) -> CacheReport | None:
        own = NodeReport(self._asked(now_us), halts=self._stops())
        report = CacheReport(node=own) if own.halts or own.asked is not None else None
        if self._flip_reports:
            report = self._flip_reports.report(self.grant_state, now_us, own, last=last)
        if self.children and self.children.has_unwatched and (time_bounds := self.grant_state.time_bounds):
            low_us = time_bounds.at(now_us).low_us
            report = msgspec.structs.replace(report or CacheReport(), unwatched_us=(low_us, low_us + 1))
        if self._serving.is_needed:
            self._review_serving()
            serving = self._serving.report(self._applied_here(), self._unasked(), last=last)
            report = msgspec.structs.replace(report or CacheReport(), serving=serving)
        return report

    def _tick(self) -> None:
        """While it cannot send, an idle node piles up no empty batches. It makes one when it can."""
        if self._flip_reports:  # Or else one review would have all of a long outage to go through.
            self._flip_reports.review(self.grant_state, self._clock.monotonic_us())
        # A cache that hangs holds up requests which other nodes count.
        if self.spool.origin.role != "cache" and not self._source.open_requests.is_measuring:
            self._source.open_requests.look_for_held()
        caught_up, watermark_us = self.link.caught_up, self.spool.progress.watermark_us
        if not self._skips_turn:
            self.cut(heartbeat=caught_up)
        self._owes_heartbeat = not caught_up and self.spool.progress.watermark_us == watermark_us

    @property
    def _skips_turn(self) -> bool:
        """Short blocks need frequent batches only while those can be sent. In a backlog each costs the owner
        as much as thousands of rows, so a node that is cut off cuts as rarely as long blocks allow."""
        is_cut_off = not self.link.connected and len(self.spool.backlog.entries) >= CUT_OFF_BATCHES
        next_turn_us = self._clock.monotonic_us() + self.link.interval_us
        return is_cut_off and next_turn_us - self._cut_us <= BATCH_INTERVAL_US

    def _cut_when_full(self) -> None:
        """A busy node that went its own way would cost its owner the commits that all others save."""
        if self._pacer.gather_us and self.recorder.let_batch_grow():
            self._pacer.come_early()
        else:
            self.cut()

    def _bytes_per(self, span_us: int) -> int:
        """At the rate since the last cut."""
        elapsed_us = max(self._clock.monotonic_us() - self._cut_us, SHORTEST_SAMPLE_US)
        return self.recorder.unread_bytes * span_us // elapsed_us

    def cut(self, *, heartbeat: bool = False, hurry: bool = False, last: bool = False) -> None:
        """Turn the rows so far into batches. A heartbeat is a batch even if there are none."""
        spool, recorder, progress = self.spool, self.recorder, self.spool.progress
        if progress.ended:
            self._warnings.review_losses(recorder)
            return
        now_us = self._clock.monotonic_us()
        time_bounds = self.grant_state.time_bounds
        old_page, old_number, next_page = recorder.page, progress.page, None
        most_bytes = MOST_CUT_BYTES if self._pacer.gather_us else CUT_BYTES
        cut_bytes = min(self._bytes_per(self.link.interval_us), most_bytes)
        if not (last or recorder.has_room(cut_bytes * 5 // 4)):
            wanted_bytes = max(self._bytes_per(PAGE_LASTS_US), int(PAGE_CUTS * cut_bytes), NEXT_PAGE_BYTES)
            next_page = spool.new_page(old_number + 1, wanted_bytes)
            progress.page += 1
        table, dropped = recorder.take(next_page, last=last)
        apart = self.children.take(table, last=last) if self.children else {}
        self._count_requests(table)
        if dropped:
            spool.declare(Dropped(self._cut_us, self._clock.monotonic_us() + 1, dropped))
        self._cut_us = now_us
        progress.read_bytes, progress.ended = recorder.page.read_bytes, last
        if table or apart or table.notes or dropped or next_page or heartbeat or last:
            until_us = min(now_us, self.children.complete_until_us) if self.children else now_us
            low_us = time_bounds.at(until_us).low_us if time_bounds and until_us else None
            seq = progress.next_seq
            report = self._report(now_us, last) if table or apart or heartbeat or last else None
            spool.cut(table, low_us, even_if_empty=heartbeat, report=report, apart=apart)
            if self._flip_reports and report and report.driver and progress.next_seq > seq:
                self._flip_reports.on_cut(report.driver, now_us, in_fleet_time=time_bounds is not None)
                self._reported_seq = seq if self._reported_seq is None else self._reported_seq
        if self.children:
            self.children.logged()
        if next_page or last:
            old_page.memory.close()
            spool.remove_page(old_number)
        self.link.receipts = self._receipts()
        self.link.poke(hurry=hurry)
        self._warnings.review(self._pin.asked.copy(), now_us)
        self._warnings.review_losses(recorder)
        self._changed.set()

    def _count_requests(self, table: Table) -> None:
        requests, children = self._source.open_requests, self.children
        if requests.is_measuring or (children and children.is_measuring):
            requests.is_measuring = True
            noted = [each for note in table.notes for each in note.unrecorded]
            self.spool.note_unrecorded([*requests.take(), *noted])
        elif (held := requests.take_held()) is not None:
            self.spool.note_unrecorded(held)
        if requests.has_uncounted or (children and children.has_uncounted):
            self.spool.progress.unrecorded = None

    def spool_open_requests(self) -> None:
        """Before `exec`, on any thread. No cut will follow, and no death will show that they are lacking."""
        requests = self._source.open_requests
        if requests.is_measuring and (changes := requests.take()):
            try:
                self.recorder.page.write_note(Note(self._clock.monotonic_us(), changes))
            except ValueError:
                requests.put_back(changes)

    def note_unused(self) -> None:
        self.is_unused = True
        self.excuse_from_death(True)

    def note_use(self) -> None:
        """On the app's thread, since its first request may crash it before the loop has had a turn."""
        if self.is_unused:
            self.is_unused = False
            self.excuse_from_death(False)

    def excuse_from_death(self, is_excused: bool) -> None:
        """For whoever adopts its spool."""
        if isinstance(folder := self.spool.folder, DiskFolder):
            folder.mark_exec(is_due=is_excused or self.is_unused)

    def note_crash(self) -> None:
        """Its process is dying, though its stream closes in order."""
        if not (self._closing or self.is_unused):
            now_us = self._clock.monotonic_us()
            self.spool.note_deaths(Death(self.spool.origin.node, now_us, now_us))

    def stats(self) -> Stats:
        spool, link = self.spool, self.link
        acknowledged = max(0, spool.acknowledged - spool.shares.acknowledged)
        late, dropped = max(0, spool.late - spool.shares.late), spool.dropped - spool.shares.dropped
        recorded, unstored, uncut = self.recorder.counts()
        problem = "" if link.connected else link.dialer.problem
        dropped += unstored
        return Stats(
            spool.origin.stream, link.connected, recorded, acknowledged, late, dropped, problem, uncut
        )

    async def _until(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition() and not (self._closing and self._closing.done()):
                    self._changed.clear()
                    await self._changed.wait()
        return condition()

    async def wait_ready(self, timeout_s: float | None) -> bool:
        self.note_use()
        return await self._until(self._applied, timeout_s)

    async def wait_first_answer(self, timeout_s: float) -> bool:
        """Until there is a grant, or a call to a server has failed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not (self.informed or self.link.dialer.problem):
                    await self._until(lambda: self.informed, FIRST_BACKOFF_S)
        return self.informed

    @property
    def informed(self) -> bool:
        """Whether it knows what to give a request. For any thread."""
        return bool(self._closing or (self.grant_state.granted_us and self.grant_state.time_bounds))

    def _applied(self) -> bool:
        if self._closing or not self.ready:
            return False
        decisions, _ = decide(self.grant_state, self._clock.monotonic_us())
        unready = (Status.APPLYING, Status.APPLY_FAILED, Status.EXPIRED)
        return not any(stamp and stamp.status in unready for stamp, _, _ in decisions.values())

    async def flush(self, timeout_s: float | None) -> bool:
        link, entries = self.link, self.spool.backlog.entries
        # A batch that has gone already may be waiting for the commit tick. An empty one asks for the commit.
        unhurried = any(entry.count and entry.seq >= link.hurried_seq for entry in entries.values())
        self.cut(heartbeat=unhurried and link.caught_up, hurry=True)
        last = next((entry for entry in reversed(entries.values()) if entry.count), None)
        if last and not await self._until(lambda: entries.get(last.seq) is not last, timeout_s):
            return False
        stats = self.stats()
        return not (stats.late or stats.dropped)

    async def close(self, timeout_s: float | None, *, at_exit: bool = False) -> bool:
        """True if nothing is left in the spool. A process that is ending has no settings to put back.

        Any other stays on the roster until its callback has put them back, even after this has returned.
        """
        if at_exit and self._flip_reports:
            self._flip_reports.note_exit(self.grant_state, self._clock.monotonic_us())
            if self.flipper:
                self._tasks[1].cancel()
            self._changed.set()
        if not self._closing:
            self._closing = asyncio.create_task(self._close(timeout_s))
            self._closing.add_done_callback(lambda _: self._changed.set())
        if await is_held_open(self._closing, self._owes_control, timeout_s) and self.flipper:
            _log.warning("The node stays open until on_flip has restored control. %s", self.flipper.failure)
            return False
        return await asyncio.shield(self._closing)

    def once_closed(self, work: Callable[[], object]) -> None:
        once_ended(self._closing, work)

    def _owes_control(self) -> bool:
        flipper, reports = self.flipper, self._flip_reports
        if not (flipper and reports) or reports.exit_us:
            return False
        return bool(flipper.pending_controls() or self.pending_children.controls())

    async def _restore_control(self, timeout_s: float | None) -> float | None:
        """Returns what is left of the time."""
        if not self.flipper:
            return timeout_s
        began_us = self._clock.monotonic_us()
        await self._until(lambda: not self._owes_control(), None)
        self._tasks[1].cancel()
        await self._until(lambda: not self.pending_children.controls(), CHILDREN_WAIT_S)
        return goodbye_s(timeout_s, self._clock.monotonic_us() - began_us)

    @property
    def _keeps_its_arms(self) -> bool:
        """An exiting cache serves on for a moment after it has left the roster, when nobody doubts it."""
        reports = self._flip_reports
        return bool(reports and reports.exit_us and reports.serves_others and not self.flipper)

    async def _close(self, timeout_s: float | None) -> bool:
        self._tell_children()
        if self.parent_watch:
            self.parent_watch.close()
        self._warnings.review(self._pin.asked.copy(), self._clock.monotonic_us())
        if not self._keeps_its_arms:
            self._learn(self.grant_state._replace(experiments=()))
        timeout_s = await self._restore_control(timeout_s)
        self.cut(heartbeat=self.grant_state.time_bounds is not None or self._must_vouch, last=True)
        self.pending_children.forget()
        self._pacer.stop()
        finished = await self._deliver(self._tasks, timeout_s)
        self._warnings.review_losses(self.recorder)
        if not finished:
            _log.warning(
                "Stream %s is left in its spool, for the next node here to deliver (%s).",
                self.spool.origin.stream,
                self.link.dialer.problem or "no server answered in time",
            )
        return finished
