"""The windows of time that a query is asked about. No I/O, and no clock.

They follow each other without a gap. None crosses the edge of a slice that wants it, of any experiment's
block, or of a stop. So each has one stamp for each experiment, and falls in one tally of each.
"""

from typing import NamedTuple

from msgspec.structs import replace

from switchback.wire.queries import OpenBlock, OpenBlocks
from switchback.wire.stamp import Arm, Stamp


class Window(NamedTuple):
    from_us: int
    to_us: int
    metrics: tuple[str, ...]
    """With none, there is nothing to ask."""
    stamps: tuple[Stamp, ...]
    missing_after_us: int


def window_from(from_us: int, listed: OpenBlocks) -> Window | None:
    """None until the list reaches far enough to tell."""
    running = [each for each in listed.blocks if each.edges_us[0] <= from_us < each.edges_us[-1]]
    asking = [each for each in running if each.metrics]
    edges_us = [at_us for each in listed.blocks for at_us in each.edges_us]
    edges_us += [at_us for each in running for stop in each.stops for at_us in stop[:2]]
    edges_us += [] if asking else [listed.until_us]
    to_us = min((at_us for at_us in edges_us if at_us > from_us), default=from_us)
    if not from_us < to_us <= listed.until_us:
        return None
    return Window(
        from_us,
        to_us,
        tuple(sorted({metric for each in asking for metric in each.metrics})),
        tuple(sorted((_stamp(each, from_us) for each in running), key=lambda stamp: stamp.experiment)),
        min((each.missing_after_us for each in asking), default=0),
    )


def _stamp(block: OpenBlock, at_us: int) -> Stamp:
    for from_us, to_us, status in block.stops:
        if from_us <= at_us < to_us:
            return replace(block.stamp, arm=Arm.CONTROL, status=status)
    return block.stamp
