"""What `increases` remembers of one cumulative series."""

import msgspec

from switchback.agent.series.intervals import LATE
from switchback.agent.series.points import MEMORY, Point, Series


class Track(msgspec.Struct, gc=False):
    series: Series
    last: Point
    from_us: int
    """Whatever is settled next happened after this."""
    base: Point | None = None
    """Its value then. None if that is unknown, and `why` says why."""
    why: str = LATE
    grown: Point | None = None
    """From `base` to `last`."""
    is_first: bool = False
    """`base` is the 0 at which it began."""
    is_undated: bool = False
    low_us: int = 0
    high_us: int = 0
    end_us: int = 0
    latest_end_us: int = 0
    heard_us: int = 0
    """When it last had a new sample."""
    gap_us: int = 0
    moved: bool = False
    """Between its last two readings."""
    was_growing: bool = False
    """It had an increase at its last reading, other than a first value."""
    moved_in: int = -MEMORY
    most: float = 0.0
    """Its largest increase so far."""
    seen: int = 0
    absent: bool = False
    newest_start_ns: int = 0
    falls: int = 0
    fell: int = 0
    fell_between: tuple[float, float] = (0.0, 0.0)
    came_back: bool = False
    """After a fall, it leapt to where it had been."""

    def count_from_zero(self, point: Point, from_us: int, is_undated: bool = False) -> None:
        self.base, self.grown, self.last = Point(0.0, None if point.buckets is None else {}), point, point
        self.from_us, self.is_first, self.is_undated = from_us, bool(point), is_undated
