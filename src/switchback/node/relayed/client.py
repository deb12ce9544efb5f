"""What a node has in place of a stream of its own, when `SWITCHBACK_RELAY` is set.

Requests may begin and be recorded on any thread, and `stats` and `now` read from any. The rest belongs to the
process's background loop, which sleeps unless the relay speaks, is away, or has a callback to look after.
"""

import asyncio
import contextlib
import logging
import os
from collections import deque
from collections.abc import Callable, Mapping

import msgspec

from switchback.clock import Interval
from switchback.node.child import REREAD_US
from switchback.node.closing import goodbye_s, is_held_open, once_ended
from switchback.node.parent_watch import ParentWatch
from switchback.node.pending_children import PendingChildren, Tie, untie
from switchback.node.relayed import protocol
from switchback.node.relayed.connection import Connection
from switchback.node.relayed.rows import SlotRecorder
from switchback.node.request import RequestSource, StampSet
from switchback.node.running import NodeOptions, Running
from switchback.node.runtime import Runtime
from switchback.node.spool.page import Note
from switchback.node.spool.recorder import RowSink
from switchback.node.stamper import Choice
from switchback.node.stream import Stats
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wire.stamp import Arm, Stamp, Status

RETRY_S = 0.1
BUSY_POLL_S = 0.005
STALL_POLL_S = 0.5

_NO_TABLE = protocol.PostedTable()
_table_decoder = msgspec.json.Decoder(protocol.PostedTable)
_log = logging.getLogger("switchback")


class RelayClient(Running):
    def __init__(self, options: NodeOptions, source: RequestSource) -> None:
        super().__init__(options)
        assert options.relay
        self.recorder = self._recorder = SlotRecorder(lambda: self._call_soon(self._woken.set))
        hello = protocol.Hello(
            protocol.PROTOCOL,
            options.cluster,
            options.node_name(),
            options.clock.monotonic_us() * 1000,
            clock="boottime",
            timens_offsets=protocol.own_timens_offsets(),
            applies=bool(options.on_flip),
            float32=options.float32,
            key=os.urandom(16).hex(),
        )
        self.connection = Connection(options.relay, hello, self._recorder, options.clock, self._on_news)
        self.is_unused = self.has_begun = False
        self.parent_watch: ParentWatch | None = None
        """It has none, so a child that is born on treatment becomes a client at once."""
        self.pending_children = PendingChildren(self._post_state)
        self.ties: list[Tie] = []
        self._source = source
        self._clock = options.clock
        self._pin = StampSet((), {}, self._recorder, source._clock, source)
        self._table: tuple[object, protocol.PostedTable] = None, _NO_TABLE
        """With the file and the number under which it was read."""
        self._asked: set[str] = set()
        self._told: set[str] = set()
        self._calls: deque[protocol.Apply] = deque()
        self._pending_controls: dict[str, Choice] = {}
        self._applying: asyncio.Task[None] | None = None
        self._called: protocol.Apply | None = None
        self._wanted_flush = self._sent_flush = self._flushed = 0
        self._has_crashed = self._is_started = self._is_exiting = self._ties_next_child = False
        self._woken = asyncio.Event()
        self._closing: asyncio.Task[bool] | None = None

    @property
    def reporter(self) -> "RelayClient":
        return self

    def start(self) -> None:
        self._is_started = True
        self._post_state()
        self.connection.leave_hello()
        super().start()

    def _start_on_loop(self, runtime: Runtime) -> None:
        self.runtime = runtime
        self.connection.watch()
        self._task = asyncio.create_task(self._run())

    def _mark(self, state: int) -> None:
        if file := self._recorder.file:
            file.state = protocol.IDLE if self.is_unused else state

    def _post_state(self) -> None:
        """All that the file says of this process, since it may be a new one."""
        if (file := self._recorder.file) and not (self._closing and self._closing.done()):
            for name in list(self._asked):
                file.note_asked(name)
            self._note_idle()
            file.has_treated_children = bool(self.pending_children.controls())
            self._mark(protocol.OPEN if self._is_started else protocol.IDLE)

    def note_asked(self, experiment: str) -> None:
        self._asked.add(experiment)
        if file := self._recorder.file:
            file.note_asked(experiment)

    def _note_idle(self) -> None:
        if file := self._recorder.file:
            file.is_idle = not (self.has_begun or self._callbacks) and self._source.is_known_idle()

    def note_unused(self) -> None:
        self.is_unused = True
        self._mark(protocol.IDLE)

    def _note_use(self) -> None:
        if self.is_unused and self.open:
            self.is_unused = False
            self._mark(protocol.OPEN)

    def expect_children(self, *, in_callback: bool = False) -> None:
        """Before a fork, while the loop stands still. A child of the callback has that call's settings."""
        self.has_begun = False
        self._source._follow(self.repin)  # So that the next request shows itself.
        pending, call = dict(self._pending_controls), self._called
        if in_callback and call and _is_control(call):
            pending.pop(call.experiment, None)
        self._ties_next_child = bool(pending and not self._closing)
        if self._ties_next_child:
            with contextlib.suppress(OSError):
                self.pending_children.expect(pending)
                if file := self._recorder.file:
                    file.expect_children()
            self._post_state()
            self._call_soon(self.pending_children.await_all)

    def _posted(self) -> tuple[protocol.PostedTable, protocol.PostedSpan | None, int]:
        """The table, its span for now if it is trusted, and until when on this clock that answer holds."""
        file, own_ns = self._recorder.file, self._clock.monotonic_us() * 1000
        reread_ns = own_ns + REREAD_US * 1000
        if not (file and self.open) or (self._callbacks and not self.connection.is_welcome):
            return _NO_TABLE, None, reread_ns
        lead_ns, trusted_until_ns, (key, table) = file.lead_ns, file.trusted_until_ns, self._table
        while key != (file, number := file.table_number):
            body = number and file.unframed(protocol.table_at(number))  # On a full tmpfs, a hole is SIGBUS.
            key, table = self._table = (file, number), _table_decoder.decode(body) if body else _NO_TABLE
            if table.signing_keys or table.caller_keys:
                self._source.signing_keys, self._source.caller_keys = table.signing_keys, table.caller_keys
        for span in table.spans:
            if (until_ns := min(span.until_ns, trusted_until_ns) - lead_ns) > own_ns:
                return table, span, min(until_ns, reread_ns)
        return table, None, own_ns + round(BUSY_POLL_S * 1e9)

    @property
    def informed(self) -> bool:
        return self._posted()[1] is not None

    def repin(self) -> tuple[int, StampSet]:
        table, span, until_ns = self._posted()
        self._note_use()
        if not self.has_begun:
            self.has_begun = True
            self._note_idle()
        stamps = msgspec.convert(span.stamps, tuple[Stamp, ...]) if span else ()
        choices = [table.choices[index] for index in span.choices] if span else []
        settings = {each.experiment: each.settings for each in choices}
        pin = self._pin = self._pin.stamped(stamps, settings, {one.experiment: one.name for one in choices})
        return until_ns, pin

    def _on_news(self, message: protocol.FromRelay | None) -> None:
        match message:
            case protocol.Poll():
                self._note_idle()
                self._recorder.counts()  # So that it remembers them.
                if not self._source.open_requests.is_measuring:
                    self._source.open_requests.look_for_held()
                return self._report()
            case protocol.Flushed():
                self._flushed = message.id
                return
            case protocol.Welcome():
                self._told, self._sent_flush = set(), self._flushed
                self._post_state()
            case protocol.Apply():
                self._calls.append(message)
            case None:
                self._calls.clear()
        if self.runtime:
            self._source._follow(self.repin)
            self._woken.set()

    def _report(self) -> None:
        self._write_open_requests()
        if untold := set(filter(_can_name_an_experiment, self._pin.asked.copy())) - self._told:
            self._told |= untold
            self.connection.send(protocol.Asked(tuple(map(str, untold))[:1024]))

    def _write_open_requests(self) -> None:
        requests, file = self._source.open_requests, self._recorder.file
        if file and requests.has_uncounted:
            file.has_uncounted = 1
        if file and (changes := requests.take() if requests.is_measuring else requests.take_held()):
            note = Note(self._clock.monotonic_us() + file.lead_ns // 1000, changes)
            if not self._recorder.write_note(note):
                requests.put_back(changes)

    async def _run(self) -> None:
        connection = self.connection
        while True:
            self._woken.clear()
            wait_s = None
            if self._callbacks:
                self._look_after_callback()
                wait_s = STALL_POLL_S
            if not connection.is_welcome:
                wait_s = RETRY_S
                if not (self._pending_controls or self._applying):
                    connection.dial()
            if not self._recorder.drain():
                if connection.is_welcome and self._is_trusted():
                    connection.send(protocol.Full())
                wait_s = RETRY_S / 5
            elif connection.is_welcome and self._sent_flush < self._wanted_flush:
                self._sent_flush = self._wanted_flush
                connection.send(protocol.Flush(self._sent_flush))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._woken.wait()

    def _is_trusted(self) -> bool:
        file = self._recorder.file
        return bool(file and self._clock.monotonic_us() * 1000 + file.lead_ns < file.trusted_until_ns)

    def _look_after_callback(self) -> None:
        table, span, _ = self._posted()
        if span:
            self._source.family.has_series = table.has_series
        if self.connection.is_welcome and self._pending_controls and not self._is_trusted():
            self.connection.fail("it has stalled")
        if not self._applying and (call := self._next_call()):
            self._applying = asyncio.create_task(self._apply(call))

    def _next_call(self) -> protocol.Apply | None:
        """The relay's, or with no relay to follow, one that restores control."""
        if self.open and self.connection.is_welcome:
            return self._calls[0] if self._calls else None
        for name, control in self._pending_controls.items():
            return protocol.Apply(name, control.name, control.settings, control.settings)
        return None

    async def _apply(self, call: protocol.Apply) -> None:
        assert self._callbacks
        self._pending_controls.pop(call.experiment, None)  # One that keeps failing goes last.
        self._pending_controls[call.experiment], failure = Choice(Arm.CONTROL, call.control), ""
        self._called = call
        try:
            await self._callbacks.apply(call.experiment, call.arm, call.settings)
        except Exception as error:
            _log.warning(
                "on_flip failed for %s (%s), and will be retried: %s", call.experiment, call.arm, error
            )
            failure = str(error).encode(errors="replace").decode()[:1000]
        if not failure and _is_control(call):
            del self._pending_controls[call.experiment]
        if not self._pending_controls:
            untie(self.ties)
        if self._calls and self._calls[0] is call:
            self._calls.popleft()
            self.connection.send(protocol.Applied(failure))
        elif failure:
            await asyncio.sleep(STALL_POLL_S)
        self._applying = None
        self._woken.set()

    def pending_controls(self) -> Mapping[str, Choice]:
        return dict(self._pending_controls)

    def inherit(self, pending_controls: Mapping[str, Choice]) -> None:
        self._pending_controls |= pending_controls

    def disown(self, new_sink: Callable[[], RowSink]) -> None:
        if (file := self._recorder.file) and self._ties_next_child:
            self.pending_children.add_ties(file.tie)
        self._recorder.disown(new_sink)
        self.connection.disown()

    def note_exec(self, *, is_due: bool) -> None:
        if is_due:
            self._write_open_requests()
        self._mark(protocol.CLOSED if is_due else protocol.OPEN)

    def note_crash(self) -> None:
        self._has_crashed |= not (self._closing or self.is_unused)

    def now(self) -> Interval | None:
        time_bounds, file = self._posted()[0].time_bounds or self._table[1].time_bounds, self._recorder.file
        return (
            time_bounds.at(self._clock.monotonic_us() + file.lead_ns // 1000)
            if time_bounds and file
            else None
        )

    def stats(self) -> Stats:
        connection = self.connection
        counts, held = self._recorder.counts(), len(self._recorder.held)
        return Stats("", connection.is_welcome, *counts, connection.problem, held)

    @property
    def has_sent_all(self) -> bool:
        recorded, *answered = self._recorder.counts()
        return recorded <= sum(answered)

    async def _until(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition() and not (self._closing and self._closing.done()):
                    await asyncio.sleep(BUSY_POLL_S)
        return condition()

    async def wait_ready(self, timeout_s: float | None) -> bool:
        def is_ready() -> bool:
            span, unready = self._posted()[1], (Status.APPLYING, Status.APPLY_FAILED, Status.EXPIRED)
            return span is not None and not any(stamp[-1] in unready for stamp in span.stamps)

        self._note_use()
        if ready := await self._until(is_ready, timeout_s):
            self._source._follow(self.repin)
        return ready

    async def _wait_for_answers(self, timeout_s: float | None) -> bool:
        self._wanted_flush = wanted = self._wanted_flush + 1
        self._woken.set()
        return await self._until(lambda: self._flushed >= wanted, timeout_s)

    async def flush(self, timeout_s: float | None) -> bool:
        is_answered = self.has_sent_all or await self._wait_for_answers(timeout_s)
        return is_answered and not any(self._recorder.counts()[2:])

    async def close(self, timeout_s: float | None, *, at_exit: bool) -> bool:
        """A process that is ending has no settings to put back, and need not wait for the relay to send.

        Any other stays a client until its callback has put them back, even after this has returned.
        """
        self.open = False
        self._is_exiting |= at_exit
        self._closing = self._closing or asyncio.create_task(self._close(timeout_s))
        if await is_held_open(self._closing, self._owes_control, timeout_s):
            self._write_open_requests()  # The process may well end now.
            _log.warning("The node stays open until on_flip has restored control.")
            return False
        return await asyncio.shield(self._closing)

    def once_closed(self, work: Callable[[], object]) -> None:
        once_ended(self._closing, work)

    def _owes_control(self) -> bool:
        return not self._is_exiting and bool(self._pending_controls or self.pending_children.controls())

    async def _close(self, timeout_s: float | None) -> bool:
        self._source._follow(self.repin)
        self._woken.set()
        began_us = self._clock.monotonic_us()
        await self._until(lambda: not self._owes_control(), None)
        self.pending_children.forget()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(goodbye_s(timeout_s, self._clock.monotonic_us() - began_us)):
                self._report()
                self._recorder.close()
                await self._until(lambda: not self._recorder.held, None)
                if not (self._is_exiting or self.has_sent_all):
                    await self._wait_for_answers(None)
        self._mark(protocol.OPEN if self._has_crashed else protocol.CLOSED)
        if held := len(self._recorder.held):
            _log.warning(
                "The node has closed with %d measurements unsent (%s).", held, self.connection.problem
            )
        await self.vanish()
        return self.has_sent_all

    async def vanish(self) -> bool:
        self.open = False
        self._task.cancel()
        self._recorder.close()
        if self._recorder.file:
            self._recorder.file.release()
        self.connection.stop_waiting(keep_hello=self._has_crashed or not self.has_sent_all)
        self.connection.hang_up()
        if self._callbacks:
            self._callbacks.stop()
        return True


def _is_control(call: protocol.Apply) -> bool:
    return (call.arm, call.settings) == (Arm.CONTROL.label, call.control)


def _can_name_an_experiment(name: str) -> bool:
    return 0 < len(name) <= MAX_LABEL_CHARACTERS and name.isprintable()
