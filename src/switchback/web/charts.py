"""The geometry of the charts. Positions are percentages, so a chart stretches and its text does not."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from switchback.analysis.report import ClusterResult, Interval, MetricResult, PastLook, SliceResult
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT
from switchback.wording import format as words

Estimated = Interval | MetricResult | SliceResult | ClusterResult

_TICKS = 4
_WIDEST = 3
"""The first intervals can be a hundred times the last. They are cut at this many times the median one."""


class Scale(NamedTuple):
    low: float
    high: float

    @classmethod
    def around(cls, values: Iterable[float | None]) -> "Scale":
        """It has zero, and a little room at both ends."""
        known = [0.0, *(value for value in values if value is not None)]
        room = (max(known) - min(known)) * 0.08 or 1
        return cls(min(known) - room, max(known) + room)

    def at(self, value: float) -> float:
        return round(100 * (value - self.low) / (self.high - self.low), 2)

    def ticks(self) -> list[float]:
        rough = (self.high - self.low) / (_TICKS + 1)
        power = 10.0 ** math.floor(math.log10(rough))
        step = next(factor * power for factor in (1, 2, 5, 10) if factor * power >= rough)
        return [i * step for i in range(math.ceil(self.low / step), math.floor(self.high / step) + 1)]


class Point(NamedTuple):
    x: float
    y: float
    ends: tuple[float, float] | None
    title: str


class Chart(NamedTuple):
    points: list[Point]
    x_ticks: list[tuple[float, str]]
    y_ticks: list[tuple[float, str]]
    zero: float
    washout: float = 0
    """How much of the width it covers."""


def bar_scale(rows: Iterable[Estimated]) -> Scale:
    """With zero in the middle, so that bars in one column line up even on scales of their own."""
    reach = 1.1 * max((abs(end or 0) for row in rows for end in (row.effect, row.low, row.high)), default=0)
    return Scale(-reach or -1, reach or 1)


def over_time(looks: Sequence[PastLook], experiment: Experiment) -> Chart | None:
    if not looks:
        return None
    pair_us = 2 * experiment.block_us
    first, last = looks[0].pairs, looks[-1].pairs
    room = (last - first) * 0.03 or 1
    across = Scale(first - room, last + room)
    rows = [(across.at(k.pairs), k.interval, f"After {words.span(k.pairs * pair_us)}") for k in looks]
    marks = sorted({round(first + (last - first) * i / 3) for i in range(4)})
    return _chart(rows, [(across.at(pairs), words.span(pairs * pair_us)) for pairs in marks])


def settling(metric: MetricResult, experiment: Experiment) -> Chart | None:
    edges_us, across = experiment.edges_us, Scale(0, experiment.block_us)
    rows = []
    for each in metric.slices:
        from_us, to_us = edges_us[each.slice : each.slice + 2]
        if each.effect is not None:
            title = f"{words.span(from_us)} to {words.span(to_us)} into the block"
            rows.append((across.at((from_us + to_us) / 2), each, title))
    if not rows:
        return None
    marks_us = [experiment.block_us * quarter // 4 for quarter in range(5)]
    chart = _chart(rows, [(across.at(at_us), words.span(at_us) if at_us else "0") for at_us in marks_us])
    return chart._replace(washout=across.at(edges_us[KEPT.start]))


def _chart(rows: Sequence[tuple[float, Estimated, str]], x_ticks: list[tuple[float, str]]) -> Chart:
    known = [(x, row.effect, row, title) for x, row, title in rows if row.effect is not None]
    halves = [0 if row.high is None else row.high - effect for _, effect, row, _ in known]
    widest = _WIDEST * sorted(halves)[len(halves) // 2] or max(halves)
    up = Scale.around(
        effect + side * min(half, widest)
        for (_, effect, _, _), half in zip(known, halves, strict=True)
        for side in (-1, 1)
    )

    def y(value: float) -> float:
        return round(100 - up.at(value), 2)

    points = []
    for x, effect, row, title in known:
        ends, title = None, f"{title}: {words.signed(effect)}"
        if row.low is not None and row.high is not None:
            ends = y(row.low), y(row.high)
            title += f", from {words.signed(row.low)} to {words.signed(row.high)}"
        points.append(Point(x, y(effect), ends, title))
    return Chart(points, x_ticks, [(y(tick), words.signed(tick)) for tick in up.ticks()], y(0))
