"""What the times of a source's exports say. No I/O, and no clock.

OTLP has no goodbye, and no numbering. But an SDK exports by a timer, and once more when it is shut down. So a
last export that comes early is a goodbye. A process that has only deltas exports nothing while it is idle.
"""

import statistics
from collections import deque

from switchback.agent.series.otlp import Export
from switchback.agent.series.source import Ending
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


class Cadence:
    def __init__(self, peers_us: deque[int]) -> None:
        """`peers_us` are the gaps between exports in all of a service's processes."""
        self.end_us = 0
        """Of the latest export, by the source's clock."""
        self._peers_us = peers_us
        self._gaps_us: deque[int] = deque(maxlen=REMEMBERED)
        self._names: set[str] = set()
        self._has_deltas = self._is_steady = self._has_idled = False
        self._in_a_row = 0

    @property
    def every_us(self) -> int:
        return statistics.median_high(self._gaps_us) if self._gaps_us else USUAL_EVERY_US

    @property
    def patience_us(self) -> int:
        return MISSED_EXPORTS * self.every_us + EXPORT_TIMEOUT_US

    def is_next(self, export: Export) -> bool:
        """Or else it is a part of the latest, whose metrics may be timed a moment apart, or is older."""
        later_us = export.end_us - self.end_us
        follows = export.start_us >= self.end_us - 1000 or bool(export.names & self._names)
        return later_us > SECOND_US or (later_us > 0 and follows)

    def take(self, export: Export) -> Span | None:
        """Return the span, by the source's clock, of any deltas that were lost before this export."""
        is_next, last_us, lost = self.is_next(export), self.end_us, None
        self._is_steady |= export.is_steady
        if is_next and last_us:
            from_us = export.start_us or export.end_us - self.every_us
            every_us = max(export.end_us - from_us, self.every_us if self._gaps_us else 1)
            if from_us - last_us > every_us // 2:
                if self._was_idle(from_us - last_us, every_us):
                    self._has_idled = True
                elif self._has_deltas:
                    lost = last_us, from_us
                self._in_a_row = 0
            self._peers_us.extend(list(self._gaps_us)[-1:])
            self._gaps_us.append(export.end_us - (export.start_us or last_us))
        if is_next:
            self.end_us, self._names, self._in_a_row = export.end_us, set(), self._in_a_row + 1
        self._names |= export.names
        self._has_deltas |= any(point.delta for _, point in export.page.points)
        return lost

    def ending(self) -> Ending:
        """Of a source that has stopped exporting."""
        if self.said_goodbye():
            return "complete"
        if self._is_steady or self._in_a_row >= BUSY:
            return "unread"
        return "complete" if self._has_idled else "uncertain"

    def _was_idle(self, gap_us: int, every_us: int) -> bool:
        """A process that has restarted is out of step with its old timer."""
        turns = round(gap_us / every_us)
        in_step = abs(gap_us - turns * every_us) <= (turns + 1) * _DRIFT_US
        return in_step and not self._is_steady and self._in_a_row < BUSY

    def said_goodbye(self) -> bool:
        earlier_us = list(self._gaps_us)[:-1]
        usual_us = sorted(earlier_us if len(earlier_us) > 3 else self._peers_us)
        if not self._gaps_us or len(usual_us) < 2:
            return False
        short_us, middle_us = usual_us[len(usual_us) // 10], usual_us[len(usual_us) // 2]
        made_up_us = max(earlier_us[-1] - middle_us, 0) if earlier_us else 0  # After one that was late.
        return self._gaps_us[-1] + made_up_us < 2 * short_us - middle_us - middle_us // 500
