"""One process that the relay serves. It is on record for as long as it locks its file, connected or not."""

import asyncio
import logging
from array import array
from collections.abc import Callable
from pathlib import Path

from switchback.clock import SECOND_US, Clock
from switchback.errors import FormatError
from switchback.node.flipper import Flipper
from switchback.node.parent import BEAT_US
from switchback.node.relayed import protocol
from switchback.node.relayed.lines import Lines
from switchback.node.spool.batching import keep_between
from switchback.node.spool.page import Table
from switchback.node.stamper import GrantState, Settings
from switchback.relay import waiting
from switchback.relay.exit_status import ExitStatus
from switchback.relay.files import ServedFile, span_us
from switchback.relay.tables import EMPTY, TRUSTED_US, Posting
from switchback.wire.batch import Dropped
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.node_report import Names

HELD_BEATS = 10 * SECOND_US // BEAT_US
"""The watermark waits this long for rows that do not move from a client's memory."""
STATUS_BEATS = 3 * SECOND_US // BEAT_US
"""And this long for the parent of a client that has ended to reap it."""
FUTURE_US = 1000

_log = logging.getLogger("switchback")


class Client:
    def __init__(self, number: int, hello: protocol.Hello, file: ServedFile, now_us: int) -> None:
        self.number = number
        self.hello = hello
        self.file = file
        self.lines: Lines[protocol.FromClient] | None = None
        self.flipper: Flipper | None = None
        self.unapplied: set[str] = set()
        """The experiments whose treatment has always failed in its callback."""
        self.posting: Posting | None = None
        self.joined_us = now_us
        self._has_left = False
        self.exit_status = ExitStatus()
        self.gone_us: int | None = None
        """When it was last known to be alive, once it has let go of its file."""
        self.ended_us: int | None = None
        """The same, once it is known how it ended. The next cut is then its last."""
        self.is_listed = False
        """Whether the servers have been told of it."""
        self.is_refused = False
        self.is_passed = False
        """The last cut's watermark did not wait for the rows in its memory."""
        self.flushes: dict[int, int] = {}
        """By the cut that it waits for, the id of a flush."""
        self.inherited_rows = 0
        """Those that an earlier relay's spool has yet to deliver."""
        self.earliest_us = 1
        """Rows from before this come too late to be dated truly, so they are dropped."""
        self._held_since_us = self._held_beats = self._gone_beats = 0
        self._flipping: asyncio.Task[None] | None = None
        self._applied: asyncio.Future[str] | None = None

    def post(self, posting: Posting, now_us: int) -> None:
        if (self.posting and self.posting.data == posting.data) or self.file.post(posting.data):
            self.posting = posting
            self.file.trusted_until_ns = (now_us + TRUSTED_US) * 1000
        else:
            self.posting, self.file.trusted_until_ns = None, 0

    def is_untrusted(self, now_us: int) -> bool:
        return self.file.trusted_until_ns <= now_us * 1000

    def has_asked(self, experiment: str) -> bool:
        """Or its callback applies it. Ask after `take`, since a client says so before it writes the row."""
        return self.file.was_asked(experiment) or (self.hello.applies and experiment not in self.unapplied)

    def only_asked(self, rows: Table) -> Names | None:
        """Those of the rows' experiments that it has asked for. None if that is all of them."""
        stamped = {stamp.experiment for shape in rows for stamp in shape.stamps}
        asked = sorted(filter(self.has_asked, stamped))
        return tuple(asked[:MAX_GROUPS]) if len(asked) < len(stamped) else None

    def send(self, message: protocol.FromRelay) -> None:
        if self.lines:
            self.lines.send(message)

    def hang_up(self) -> None:
        """A client with a callback now restores control by itself."""
        if self.lines:
            self.lines.close()
        if self._flipping:
            self._flipping.cancel()
        if self.hello.applies:
            self.post(EMPTY, 0)
        self.lines = self.flipper = self._flipping = None
        self.flushes = {}

    def refuse(self, reason: object, now_us: int) -> None:
        message = f"The file {self.file.path} of client {self.hello.name!r} is refused: {reason}"
        _log.warning("%s", message)
        self.send(protocol.Refused(message))
        self.hang_up()
        self.file.trusted_until_ns = 0
        self.is_refused, self.ended_us = True, self.ended_us or now_us

    @property
    def _hello_path(self) -> Path:
        return self.file.path.parent.with_name(protocol.WAITING_NAME) / self.hello.key

    def has_gone(self) -> bool:
        """Until it takes its file, its signs of life are its connection and the hello that it has left."""
        if self.file.state == protocol.NEW and (self.lines or waiting.is_waiting(self._hello_path)):
            return False
        return not self.file.is_locked()

    @property
    def has_left(self) -> bool:
        """It is remembered, since damage to the file then costs nothing more."""
        self._has_left |= self.file.has_left == 1
        return self._has_left

    @property
    def is_serving(self) -> bool:
        return not (self.gone_us or self.ended_us or self.has_left)

    @property
    def has_treated_children(self) -> bool:
        return bool(self.file.has_treated_children) and (self.is_serving or self.file.has_children())

    def awaits_status(self) -> bool:
        has_closed = self.file.state in (protocol.LEAVING, protocol.STOPPING)
        return has_closed and self.exit_status.is_coming() and self._gone_beats < STATUS_BEATS

    @property
    def has_died(self) -> bool:
        """The one rule for every client of a relay. Ask once it has ended."""
        state, has_failed = self.file.state, self.exit_status.has_failed
        if state in (protocol.LEAVING, protocol.STOPPING) and self.gone_us:
            return state == protocol.LEAVING if has_failed is None else has_failed
        return state == protocol.OPEN and not self.is_refused

    def remove(self) -> None:
        self.exit_status.close()
        if self.file.state == protocol.NEW:
            waiting.forget(self._hello_path)
        self.file.remove()

    def start_flipping(
        self, grant_state: Callable[[], GrantState], on_change: Callable[[], None], clock: Clock
    ) -> None:
        self.flipper = Flipper(self._apply, grant_state, on_change, clock)
        self._flipping = asyncio.create_task(self.flipper.run())

    async def _apply(self, experiment: str, arm: str, settings: Settings) -> None:
        assert self.flipper
        self._applied = asyncio.Future()
        control = self.flipper.pending_controls()[experiment].settings
        self.send(protocol.Apply(experiment, arm, settings, control))
        if error := await self._applied:
            raise RuntimeError(f"{self.hello.name}: {error[:1000]}")

    def note_applied(self, error: str) -> None:
        if self._applied and not self._applied.done():
            self._applied.set_result(error)

    def _unseen_since_us(self) -> int:
        """From when it may have rows that are not in its file, or 0."""
        if self.file.state == protocol.NEW:
            return max(1, (self.hello.born_ns + self.file.lead_ns) // 1000)
        return self.file.held_since_ns // 1000

    def note_beat(self) -> None:
        """Patience is counted in beats, so that the relay's own stall uses none of it."""
        self._gone_beats += bool(self.gone_us)
        held_since_us = self._unseen_since_us()
        self._held_beats = self._held_beats + 1 if 0 < held_since_us <= self._held_since_us else 0
        self._held_since_us = max(held_since_us, self._held_since_us) if held_since_us > 0 else 0

    def complete_until_us(self, wanted_us: int) -> int:
        """How far the watermark may move. Ask before `take`."""
        held_since_us = self._unseen_since_us()
        is_awaited = held_since_us > 0 and self._held_beats < HELD_BEATS and self.is_serving
        if self.gone_us and not self.ended_us:  # No death is dated behind the watermark.
            wanted_us = min(wanted_us, self.gone_us)
        return min(held_since_us, wanted_us) if is_awaited else wanted_us

    def take(self, cuts: int, floor_us: int, clock: Clock) -> tuple[Table, list[Dropped]]:
        """Its rows and notes, and what it has lost since the watermark, which is at `floor_us`."""
        file, name = self.file, self.hello.name
        has_held, unkept, declared = bool(self._unseen_since_us()), file.unkept, file.declared
        try:
            table = file.take(cuts)
            if (span := span_us(table)) and not 0 < span[0] <= span[1] <= clock.monotonic_us() + FUTURE_US:
                raise FormatError("a row's time is impossible")
        except FormatError as error:
            file.reader.seal(cuts, last=True)
            self.refuse(error, clock.monotonic_us())
            table, span, unkept, declared = Table(), None, 0, 0
        now_us, lost = clock.monotonic_us(), []
        if span and self.ended_us:
            self.ended_us = max(self.ended_us, span[1])
        too_late = (
            keep_between(table, self.earliest_us, 1 << 53) if span and span[0] < self.earliest_us else 0
        )
        if too_late:
            file.add_answers(0, 0, too_late)
        if count := too_late + min(max(0, unkept - declared), 1 << 50):
            lost.append(Dropped(floor_us, now_us, count, name))
        is_passed = has_held and (self._held_beats >= HELD_BEATS or not self.is_serving)
        if is_passed or self.is_refused:
            lost.append(Dropped(floor_us, now_us, 0, name))
        self.is_passed = is_passed
        _round(table, self.hello.float32)
        file.begin_cut(cuts + 1, table.rows + too_late, unkept, is_retiring=bool(self.ended_us))
        return table, lost


def _round(table: Table, float32: tuple[str, ...]) -> None:
    """Here, since other clients' values in the same column stay exact."""
    for shape, rows in table.items() if float32 else ():
        with memoryview(rows).cast("d") as words:
            for index, metric in enumerate(shape.metrics, 1):
                if metric in float32:
                    column = slice(index, None, shape.words)
                    words[column] = array("d", array("f", words[column].tolist()).tolist())
