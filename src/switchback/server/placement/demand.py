"""How much work a shard's nodes make, for deciding where it should live.

What a shard's owner gets through is a poor guide. An overloaded owner does less than is asked, a backlog
makes it do far more for a moment, and a shard that has just moved has no connections yet. So demand is
taken per second of the streams' own time, as their watermarks tell it, and multiplied by the roster.
"""

from collections.abc import Mapping

from switchback.clock import SECOND_US

SAMPLE_EVERY_US = 2 * SECOND_US
SHARD_WORK_US = 300
STREAM_WORK_US = 100
BYTES_PER_WORK_US = 250
"""Rough costs on one core, each second. Only their proportions matter much."""
_NEW_WEIGHT = 0.3
_CATCHING_UP_PACE = 2


class Demand:
    def __init__(self) -> None:
        self.streams = 0
        self.catching_up = False
        self._stream_work_us: float | None = None
        self._watermarks_us: Mapping[str, int] = {}
        self._bytes = 0
        self._worked_us = 0

    @property
    def work_us(self) -> int:
        """Each second."""
        return SHARD_WORK_US + int(self.streams * (self._stream_work_us or STREAM_WORK_US))

    def inherit(self, work_us: int, streams: int) -> None:
        self.streams = streams
        self._stream_work_us = (work_us - SHARD_WORK_US) / streams if streams else None

    def add(self, cost_bytes: int, worked_us: int) -> bool:
        """Return whether a sample is due."""
        self._bytes += cost_bytes
        self._worked_us += worked_us
        return self._worked_us >= SAMPLE_EVERY_US

    def sample(self, watermarks_us: Mapping[str, int]) -> None:
        """Given every stream on the roster. A new one counts as having kept pace."""
        before, worked_us = self._watermarks_us, self._worked_us
        covered_us = sum(us - before.get(stream, us - worked_us) for stream, us in watermarks_us.items())
        self.streams = len(watermarks_us)
        self.catching_up = covered_us > _CATCHING_UP_PACE * worked_us * self.streams
        if before and covered_us >= SECOND_US:
            work_us = STREAM_WORK_US + self._bytes / BYTES_PER_WORK_US * SECOND_US / covered_us
            old_us = self._stream_work_us or work_us
            self._stream_work_us = old_us + _NEW_WEIGHT * (work_us - old_us)
        self._watermarks_us, self._bytes, self._worked_us = watermarks_us, 0, 0
