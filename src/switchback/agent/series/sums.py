"""Whether a histogram's buckets rule out its sum. No I/O.

The two are not read at one instant, so the sum of a few values may be of others than the buckets have. The
next reading makes up for that. So a few are judged only if all that the source has of that name is off.
Until it is, a series' sum may also run a few values ahead of its buckets, however many a reading has. Only
such a lead excuses a sum that then falls short, so one that freezes is not believed even once.
"""

from collections import defaultdict
from dataclasses import dataclass

from switchback.agent.series.points import Point, Series

IMPOSSIBLE_SUM = (
    "has a sum that its own buckets rule out, so its values are invalid. Its exporter may have no sum, or "
    "one huge value may have frozen it until the process restarts"
)
_FEW = 10
_SLACK = 0.1
"""The share of a source's sum by which its series may contradict their buckets."""
_EARLY_SLACK = 0.5
"""Among its first few values, one whose sum is late is a large share."""


@dataclass
class _Counted:
    count: float = 0.0
    """Of the values that came a few at a time."""
    size: float = 0.0
    excess: float = 0.0
    """Of the sums over their buckets, less what others fell short."""


class Sums:
    def __init__(self) -> None:
        self._counted: dict[tuple[str, str], _Counted] = defaultdict(_Counted)
        self._leads: dict[tuple[str, Series], float] = {}
        """How far a sum has run ahead, since it last agreed with its buckets."""

    def error(self, metric: str, series: Series, increase: Point) -> float:
        """Beyond its slack, so that it is negative for one that can make up for another series'."""
        (least, most), total, count = increase.sum_bounds, increase.total, increase.count
        excess, counted = total - min(max(total, least), most), self._counted[metric, series.name]
        counted.count += count * (count < _FEW)
        counted.size += abs(total)
        counted.excess += excess
        is_off = abs(counted.excess) > (_SLACK if counted.count >= _FEW else _EARLY_SLACK) * counted.size
        unexplained = self._beyond_lead((metric, series), excess, _FEW * abs(total - excess) / count)
        return (abs(excess) if is_off else unexplained * (count >= _FEW or not total)) - _SLACK * abs(total)

    def _beyond_lead(self, key: tuple[str, Series], excess: float, longest_lead: float) -> float:
        """How much of the excess is not that of values which reached the sum a reading before the buckets."""
        lead = self._leads.pop(key, 0.0)
        if excess and lead + excess > 0:
            self._leads[key] = lead + excess
        if excess > 0:
            return excess * (lead + excess > longest_lead)
        return max(-excess - min(lead, longest_lead), 0.0)
