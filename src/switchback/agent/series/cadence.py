"""What the times of a source's exports say. No I/O, and no clock.

OTLP has no goodbye, and no numbering. But an SDK exports by a timer, and once more when it is shut down. So a
last export that comes early is a goodbye. A first export cannot show that it came early, so a process that
exits just after it is in doubt.

A process that has only deltas exports nothing while it is idle, which is also how a lost export looks. Only
its connection can tell: a request that fails is refused, or breaks the connection.
"""

import statistics
from collections import deque
from collections.abc import Sequence

from switchback.agent.series.otlp import Export
from switchback.agent.series.points import UP, Point, Series
from switchback.agent.series.source import EXIT_WITHIN_US, Ending
from switchback.clock import SECOND_US
from switchback.spans import Span

USUAL_EVERY_US = 60 * SECOND_US
"""The SDKs' default, until a source has shown its own."""
MISSED_EXPORTS = 3
"""After this many, and no sooner than an exporter's own timeout, a source has gone."""
EXPORT_TIMEOUT_US = 10 * SECOND_US
BUSY = 8
"""A process that had something to export so many times in a row is not taken to be idle at the next."""
REMEMBERED = 16
_DRIFT_US = SECOND_US // 4
"""Of an export timer, in one turn."""
_AT_ONCE_US = SECOND_US // 20
"""Exports so close together are flushes, or of several providers, and not a timer's."""


def _series_of(export: Export) -> set[Series]:
    """Every request is given `up`."""
    return {series for series, _ in export.page.points + export.page.levels if series.name != UP.name}


def _timer_us(paces_us: Sequence[int]) -> int:
    return statistics.median_high(
        [each for each in paces_us if each >= SECOND_US] or paces_us or [USUAL_EVERY_US]
    )


def _patience_us(paces_us: Sequence[int]) -> int:
    return MISSED_EXPORTS * _timer_us(paces_us) + EXPORT_TIMEOUT_US


class Cadence:
    def __init__(self, peers_us: deque[int]) -> None:
        """`peers_us` are the gaps between exports in all of a service's processes."""
        self.end_us = 0
        """Of the latest export, by the source's clock."""
        self._peers_us = peers_us
        self._gaps_us: deque[int] = deque(maxlen=REMEMBERED)
        self._paces_us: deque[int] = deque(maxlen=REMEMBERED)
        """The gaps that may be its timer's."""
        self._names: set[str] = set()
        self._series: set[Series] = set()
        """Of the latest export."""
        self._has_deltas = self._is_steady = self._splits = self._chains = False
        self._in_a_row = self._unbroken_from_us = 0
        self._age_us = 0
        """Of its oldest series, at its first export."""
        self._line: object = None
        self._ends_us: dict[Series, int] = {}
        self._earlier_ends_us: dict[Series, int] = {}
        """Of the deltas in the latest export, and in the one before."""
        self._runs: dict[str, tuple[int, int]] = {}
        """By name, in how many exports in a row it had deltas, and when the last ended."""

    @property
    def every_us(self) -> int:
        return statistics.median_high(self._gaps_us) if self._gaps_us else USUAL_EVERY_US

    @property
    def due_us(self) -> int:
        """From one export to the next."""
        return _timer_us(self._paces_us)

    @property
    def patience_us(self) -> int:
        return _patience_us(self._paces_us)

    @property
    def least_patience_us(self) -> int:
        """By the exports that it has shown, or else those of its service, though its timer may be slower."""
        return _patience_us(self._paces_us or [each for each in self._peers_us if each >= _AT_ONCE_US])

    @property
    def patience_while_connected_us(self) -> int:
        """Exports that have all come quickly may be flushes, in a process whose timer is yet to show."""
        if any(each >= SECOND_US for each in self._paces_us):
            return self.patience_us
        return MISSED_EXPORTS * USUAL_EVERY_US + EXPORT_TIMEOUT_US

    def is_next(self, export: Export) -> bool:
        """Or else it is a part of the latest, whose metrics may be timed a moment apart, or is older."""
        later_us = export.end_us - self.end_us
        if not 0 < later_us <= SECOND_US:
            return later_us > 0
        if export.start_us >= self.end_us - 1000:
            return True
        if (series := _series_of(export)) and self._series:  # A request may end in the middle of a metric.
            return not series.isdisjoint(self._series)
        return later_us >= _AT_ONCE_US and not export.names.isdisjoint(self._names) and not self._splits

    def take(self, export: Export, line: object = None) -> Span | None:
        """Return the span, by the source's clock, of any deltas that may have been lost before this export.

        `line` is the same object for as long as nothing that the process sends can go astray unnoticed.
        """
        is_next, last_us = self.is_next(export), self.end_us
        self._is_steady |= export.is_steady
        if not (self._gaps_us or (is_next and last_us)):
            dated = (point for _, point in export.page.points + export.page.unwanted if point.start_us)
            self._age_us = max([self._age_us, *(each.end_us - each.start_us for each in dated)])
        if line is None or line is not self._line:
            self._line, self._unbroken_from_us = line, export.end_us
        deltas = {series: point for series, point in export.page.points if point.delta}
        gaps, every_us = list[Span](), self.every_us
        if is_next and last_us:
            from_us = export.start_us or export.end_us - every_us
            every_us = max(export.end_us - from_us, every_us if self._gaps_us else 1)
            if from_us - last_us > every_us // 2:
                gaps += [(last_us, from_us)] * (
                    self._has_deltas and not self._was_idle(last_us, from_us, every_us)
                )
                self._in_a_row, self._ends_us = 0, {}
            self._peers_us.extend(list(self._gaps_us)[-1:])
            self._gaps_us.append(gap_us := export.end_us - (export.start_us or last_us))
            self._paces_us.extend([gap_us] * (gap_us >= _AT_ONCE_US))
        if is_next:
            self.end_us, self._names, self._in_a_row = export.end_us, set(), self._in_a_row + 1
            self._earlier_ends_us, self._ends_us, self._series = self._ends_us, {}, set()
        if export.end_us >= self.end_us - SECOND_US:
            self._splits |= not is_next and bool(
                export.names - self._names or deltas.keys() - self._ends_us.keys()
            )
            gaps += self._short_gaps(deltas) + self._lost_parts(deltas, every_us)
        self._names |= export.names
        self._series |= _series_of(export)
        self._has_deltas |= bool(deltas)
        return (min(gaps)[0], max(to_us for _, to_us in gaps)) if gaps else None

    def has_restarted(self, export: Export) -> bool:
        """Its connection has broken. Gauges have no start, but a new timer first runs a whole turn."""
        has_only_gauges = not (export.page.points or export.page.unwanted or self._has_deltas)
        is_late = export.end_us - self.end_us > self.every_us + _DRIFT_US
        return (
            has_only_gauges and is_late and self._unbroken_from_us < self.end_us and not self.said_goodbye()
        )

    def has_missed(self, export: Export) -> bool:
        """Its timer had been steady, and this is later than a slow export would make it."""
        gaps_us, gap_us = list(self._gaps_us)[-MISSED_EXPORTS:], export.end_us - self.end_us
        if not self._is_steady or len(gaps_us) < MISSED_EXPORTS or max(gaps_us) - min(gaps_us) > SECOND_US:
            return False
        return max(gaps_us) + EXPORT_TIMEOUT_US < gap_us < self.patience_us

    def ending(self, connected_us: int | None = None) -> Ending:
        """Of a source that has stopped exporting. Its own connection lasted so much longer, if known."""
        outlived = connected_us is not None and connected_us > EXIT_WITHIN_US
        if self.said_goodbye():
            flushes = any(2 * gap_us <= self.every_us for gap_us in list(self._gaps_us)[1:-1])
            return "uncertain" if outlived or flushes else "complete"
        if connected_us is not None and not outlived and self._may_be_a_job:
            return "exited"
        return "uncertain" if self.may_idle else "unread"

    @property
    def _may_be_a_job(self) -> bool:
        """It has exported once or twice, and nothing shows that its timer was due at the last."""
        if self._gaps_us:  # Its timer ran for at least as long before the first.
            return not self._peers_us and self._gaps_us[0] + EXIT_WITHIN_US < self._age_us
        if not self._peers_us:
            return True
        every_us = statistics.median_high(self._peers_us)
        return every_us > 2 * EXIT_WITHIN_US and abs(self._age_us - every_us) > EXIT_WITHIN_US

    @property
    def may_idle(self) -> bool:
        return not self._is_steady and self._in_a_row < BUSY

    def _was_idle(self, from_us: int, to_us: int, every_us: int) -> bool:
        """A process that has restarted is out of step with its old timer."""
        turns = round((to_us - from_us) / every_us)
        in_step = abs(to_us - from_us - turns * every_us) <= (turns + 1) * _DRIFT_US
        return in_step and self.may_idle and self._unbroken_from_us <= from_us

    def _short_gaps(self, deltas: dict[Series, Point]) -> list[Span]:
        """Where each delta begins exactly as the last one ended, the least gap is a lost export."""
        gaps = []
        for series, point in deltas.items():
            self._ends_us[series] = point.end_us
            if end_us := self._earlier_ends_us.get(series):
                self._chains |= point.start_us == end_us
                if self._chains and point.start_us > end_us + 1000 and self._unbroken_from_us > end_us:
                    gaps.append((end_us, point.start_us))
        return gaps

    def _lost_parts(self, deltas: dict[Series, Point], every_us: int) -> list[Span]:
        """One request of a split export may be lost while the others arrive."""
        gaps = list[Span]()
        for name, point in {series.name: point for series, point in deltas.items()}.items():
            in_a_row, end_us = self._runs.get(name, (0, 0))
            if point.start_us - end_us > every_us // 2:
                is_lost = self._splits and in_a_row >= BUSY and self._unbroken_from_us > end_us
                gaps, in_a_row = gaps + [(end_us, point.start_us)] * is_lost, 0
            self._runs[name] = in_a_row + (point.end_us > end_us), max(end_us, point.end_us)
        return gaps

    def said_goodbye(self) -> bool:
        earlier_us = list(self._gaps_us)[:-1]
        usual_us = sorted(earlier_us if len(earlier_us) > 3 else self._peers_us)
        if not self._gaps_us or len(usual_us) < 2:
            return False
        short_us, middle_us = usual_us[len(usual_us) // 10], usual_us[len(usual_us) // 2]
        made_up_us = max(earlier_us[-1] - middle_us, 0) if earlier_us else 0  # After one that was late.
        return self._gaps_us[-1] + made_up_us < 2 * short_us - middle_us - middle_us // 500
