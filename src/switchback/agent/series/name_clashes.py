"""Two OTLP metrics that answer to one name, as `errors` and `errors_total` do. No I/O, and no clock.

The one that is spelt more like the name counts. But an export of deltas leaves that out while it is idle, and
then looks like one from after a rename. A process cannot be deployed and keep its connection, so there the
other is left out. On a new connection it counts, and is in doubt once the source has shown that it has both.
"""

from dataclasses import dataclass

from switchback.agent.series.intervals import UncertainSpan
from switchback.agent.series.points import Line, Reading

NAME_CLASH = (
    "stands for two of a source's metrics, and one may have been counted for the other. Rename one. If one "
    "has gone for good, start the agent again"
)


@dataclass
class _Nearest:
    distance: int
    line: Line | None
    """On which it last came."""
    from_us: int
    has_name_clash: bool = False
    was_replaced: bool = False
    """A farther spelling has come without it."""


class NameClashes:
    def __init__(self) -> None:
        self._nearest: dict[str, _Nearest] = {}

    def sift(self, reading: Reading) -> tuple[Reading, list[UncertainSpan]]:
        page, line, left_out, doubts = reading.page, reading.line, set[str](), list[UncertainSpan]()
        for name, distances in page.distances.items():
            distance, known = min(distances), self._nearest.get(name)
            if known and distances == {known.distance}:
                known.line, known.has_name_clash = line, known.has_name_clash or known.was_replaced
                continue
            points = [each for each in page.points if each[0].name == name]
            starts_us = (point.start_us + reading.shifts_us[0] for _, point in points if point.start_us)
            new = _Nearest(distance, line, from_us := min(starts_us, default=reading.low_us))
            known = self._nearest.setdefault(name, new)
            is_same_life = line is not None and line is known.line
            known.has_name_clash |= len(distances) > 1 or (is_same_life and distance != known.distance)
            known.was_replaced |= distance > known.distance
            if distance == known.distance:
                known.line = line
                continue
            if distance < known.distance:
                self._nearest[name], new.has_name_clash, from_us = new, known.has_name_clash, known.from_us
            elif is_same_life:
                left_out.add(name)
                continue
            if known.has_name_clash:
                doubts += (
                    UncertainSpan(series, from_us, reading.high_us, NAME_CLASH, 0) for series, _ in points
                )
        return reading._replace(page=page.without(left_out)) if left_out else reading, doubts
