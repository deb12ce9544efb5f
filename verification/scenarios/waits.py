"""How long batches waited, from their cut to their answer, by the counts in the nodes' diaries.

A node speaks rarely, so a gap between its answers says nothing. Its waits could still look short for two bad
reasons, and each has a finding of its own: no batch met the fault, or nodes put off their cuts.
"""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.fleet.recorder import Diary
from switchback.timing import BATCH_INTERVAL_US
from verification.scenarios.findings import BUSIEST, Finding, seconds

FIRST_CUT_S = 0.5
"""A fault must meet a batch of the busiest cluster this soon, or the servers would get a head start."""
TIMER_SLACK_US = SECOND_US


class Span(NamedTuple):
    from_us: int
    to_us: int

    def overlap_us(self, other: "Span") -> int:
        return min(self.to_us, other.to_us) - max(self.from_us, other.from_us)


def answer_waits(diary: Diary) -> Iterator[Span]:
    """For each cut: from the last look before it, to the first that found all of it answered."""
    waiting: deque[tuple[int, int]] = deque()
    cut = 0
    for counts in diary.counts:
        if counts.cut > cut:
            waiting.append((cut := counts.cut, counts.after_us))
        while waiting and (waiting[0][0] <= counts.answered or counts is diary.counts[-1]):
            yield Span(waiting.popleft()[1], counts.by_us)


def cut_waits(diary: Diary) -> Iterator[Span]:
    """The spans in which the node surely held a measurement, and cut no batch."""
    cut, since_us = 0, None
    for counts in diary.counts:
        if since_us is not None and (counts.cut > cut or counts is diary.counts[-1]):
            yield Span(since_us, counts.after_us)
            since_us = None
        if since_us is None and counts.recorded > counts.cut:
            since_us = counts.by_us
        cut = counts.cut


def longest_s(waits: Iterable[Span], during: Span) -> float:
    return max([0, *map(during.overlap_us, waits)]) / SECOND_US


class Waits:
    def __init__(self, diaries: Sequence[Diary]) -> None:
        self._answers = [wait for diary in diaries for wait in answer_waits(diary)]
        self._cuts = [wait for diary in diaries for wait in cut_waits(diary)]
        self._busiest = [wait for each in diaries if each.cluster == BUSIEST for wait in answer_waits(each)]

    def longest(self, what: str, during: Span, limit_s: float | None = None) -> Finding:
        text = f"{what}: longest wait from a batch's cut to its answer"
        return seconds(text, longest_s(self._answers, during), limit_s)

    def of_a_fault(self, what: str, during: Span, limit_s: float) -> Iterator[Finding]:
        yield self.longest(what, during, limit_s)
        met_us = [wait.from_us for wait in self._busiest if wait.to_us > during.from_us]
        first_s = max(0, min([during.to_us, *met_us]) - during.from_us) / SECOND_US
        yield seconds("  until the first batch met it", first_s, FIRST_CUT_S)
        held_us = [wait.to_us - wait.from_us for wait in self._cuts if during.overlap_us(wait) > 0]
        most_us = BATCH_INTERVAL_US + TIMER_SLACK_US
        yield seconds("  longest wait for a cut", max([0, *held_us]) / SECOND_US, most_us / SECOND_US)
