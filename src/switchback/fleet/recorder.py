"""Watches a process's nodes through the public SDK: their stamps, their cuts and their answers.

Times are by `FleetSpec.true_us`, which no node sees if its own clock is skewed. A thread looks every few
milliseconds, so each event comes as two instants that hold it between them, however late the thread ran.
"""

import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec

import switchback
from switchback.clock import SECOND_US, SystemClock
from switchback.wire.stamp import Stamp, Status

COUNT_EVERY_US = 500_000
OVERDUE_COUNT_EVERY_US = 50_000
"""Counting costs more than looking, so it is frequent only while an answer is overdue."""
OVERDUE_US = 2 * SECOND_US
_READING_US = 200

wall_us = SystemClock().wall_us


class Change(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stamps: tuple[Stamp, ...]
    after_us: int
    """The stamps before these were still given at this instant or later."""
    by_us: int
    lag_us: int | None
    """How far the node's lower bound on fleet time was behind the true clock. It flips that late."""


class Counts(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of a node's measurements. Dropped ones count as cut and answered."""

    after_us: int
    """The counts before these still held at this instant or later, but for `recorded`."""
    by_us: int
    recorded: int
    cut: int
    answered: int

    @property
    def state(self) -> tuple[bool, int, int]:
        return self.recorded > self.cut, self.cut, self.answered


class Diary(msgspec.Struct):
    cluster: str
    node: str
    role: str
    opened_us: int
    changes: list[Change] = []
    """The last one has no stamps, and is the end of the watch."""
    counts: list[Counts] = []
    """One for each change of `Counts.state`, and one for the end of the watch."""

    def with_status(self, status: Status) -> Iterator[Change]:
        return (change for change in self.changes if any(stamp.status is status for stamp in change.stamps))


@dataclass
class _Watch:
    diary: Diary
    looked_us: int
    stamps: tuple[Stamp, ...] = ()
    counted_us: int = 0
    waiting_since_us: int = 0
    """When it was last found to have an answer for every batch."""
    settled_us: int = 0
    """All that it recorded before this has been answered."""
    marker: tuple[int, int] = (0, 0)
    """An instant, and how many it had recorded by then."""


class Recorder:
    def __init__(self, true_us: Callable[[], int], look_s: float) -> None:
        self._true_us, self._look_s = true_us, look_s
        self.diaries: list[Diary] = []
        self._watches: dict[switchback.Node, _Watch] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self._run, name="witness", daemon=True).start()

    def watch(self, node: switchback.Node, diary: Diary) -> None:
        since_us = diary.opened_us
        self.diaries.append(diary)
        self._watches[node] = _Watch(
            diary, since_us, counted_us=since_us, waiting_since_us=since_us, settled_us=since_us
        )

    def forget(self, node: switchback.Node) -> None:
        with self._lock:
            if watch := self._watches.pop(node, None):
                watch.diary.changes.append(Change((), watch.looked_us, self._true_us(), None))
                self._count(node, watch, last=True)

    def settled_us(self) -> int:
        """All that the nodes recorded before this instant has been answered."""
        return min((watch.settled_us for watch in list(self._watches.values())), default=self._true_us())

    def _run(self) -> None:
        while True:
            time.sleep(self._look_s)
            with self._lock:
                now_us = self._true_us()
                watches = list(self._watches.items())
                for node, watch in watches:
                    if (stamps := node.peek().stamps) is not watch.stamps:
                        if stamps != watch.stamps:
                            change = Change(stamps, watch.looked_us, self._true_us(), self._lag_us(node))
                            watch.diary.changes.append(change)
                        watch.stamps = stamps
                    watch.looked_us = now_us
                for node, watch in watches:
                    overdue = now_us - watch.waiting_since_us > OVERDUE_US
                    if now_us - watch.counted_us >= (OVERDUE_COUNT_EVERY_US if overdue else COUNT_EVERY_US):
                        self._count(node, watch)

    def _lag_us(self, node: switchback.Node) -> int | None:
        while True:
            before_us, now = self._true_us(), node.now()
            if self._true_us() - before_us < _READING_US:
                return before_us - now.low_us if now else None

    def _count(self, node: switchback.Node, watch: _Watch, last: bool = False) -> None:
        before_us, stats = self._true_us(), node.stats()
        answered, noted = stats.acknowledged + stats.late + stats.dropped, watch.diary.counts
        cut = stats.recorded - stats.uncut
        counts = Counts(watch.counted_us, self._true_us(), stats.recorded, cut, answered)
        if last or not noted or noted[-1].state != counts.state:
            noted.append(counts)
        if answered >= cut:
            watch.waiting_since_us = before_us
        if answered >= watch.marker[1]:
            watch.settled_us = max(watch.settled_us, watch.marker[0])
            watch.marker = before_us, stats.recorded
        watch.counted_us = before_us
