"""Telling which measurements came too late to count: their blocks are sealed, or a restore lost them."""

from collections import Counter
from collections.abc import Collection, Iterator

import msgspec
import numpy as np

from switchback.ledger.columns import Run, times_of
from switchback.wire.stamp import Stamp


class _Span(msgspec.Struct, array_like=True):
    """Consecutive sealed blocks. There are several only if an edit left the cluster out for a time."""

    first_block: int
    block_us: int
    start_us: int
    end_us: int

    def block_at(self, time_us: int) -> int:
        return self.first_block + (time_us - self.start_us) // self.block_us


class SealedTime(msgspec.Struct, array_like=True):
    spans: dict[str, list[_Span]] = {}
    until_us: int = 0
    """Nothing from this time on is sealed in any experiment."""

    def add(self, experiment: str, first_block: int, block_us: int, start_us: int, end_us: int) -> None:
        spans = self.spans.setdefault(experiment, [])
        if spans and spans[-1].end_us == start_us:
            spans[-1].end_us = end_us
        else:
            spans.append(_Span(first_block, block_us, start_us, end_us))
        self.until_us = max(self.until_us, end_us)

    def forget_after(self, time_us: int) -> None:
        """Every block that ends later."""
        for spans in self.spans.values():
            spans[:] = [span for span in spans if span.start_us + span.block_us <= time_us]
            for span in spans:
                span.end_us = min(span.end_us, time_us - (time_us - span.start_us) % span.block_us)
        self.until_us = max((span.end_us for spans in self.spans.values() for span in spans), default=0)

    def late_in(self, run: Run, lost: Collection[Stamp] = ()) -> tuple[int, Counter[tuple[str, int]]]:
        """How many measurements are late for any experiment, and how many for each experiment and block.

        `lost` are those of the run's stamps that name a block which will never be opened.
        """
        first_us, last_us, count = run.first_us, run.last_us, run.group.count
        by_block = Counter({(stamp.experiment, stamp.block): count for stamp in lost})
        straddled = []
        for experiment, span in self._touched(first_us, last_us):
            if lost and any(stamp.experiment == experiment for stamp in lost):
                continue
            if (block := span.block_at(first_us)) == span.block_at(last_us) and last_us < span.end_us:
                by_block[experiment, block] += count
            else:
                straddled.append((experiment, span))
        if not straddled:
            return count if by_block else 0, by_block
        times_us = times_of([run])
        late = np.full(count, bool(by_block))
        for experiment, span in straddled:
            inside = (span.start_us <= times_us) & (times_us < span.end_us)
            late |= inside
            blocks = span.first_block + (times_us[inside] - span.start_us) // span.block_us
            for number, rows in zip(*np.unique(blocks, return_counts=True), strict=True):
                by_block[experiment, int(number)] += int(rows)
        return int(late.sum()), by_block

    def spans_in(self, run: Run) -> list[tuple[int, int]]:
        """The sealed times that it reaches into."""
        return [(span.start_us, span.end_us) for _, span in self._touched(run.first_us, run.last_us)]

    def _touched(self, first_us: int, last_us: int) -> Iterator[tuple[str, _Span]]:
        for experiment, spans in self.spans.items():
            for span in spans:
                if first_us < span.end_us and span.start_us <= last_us:
                    yield experiment, span
