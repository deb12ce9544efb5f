"""When regular commits begin. It is the same instant of fleet time on every server.

So a door wakes once to feed all owners, and once for all their answers, and etcd syncs commits together.
"""

from switchback.clock import Interval
from switchback.timing import COMMIT_TICK_US, SLOT_US

MANY_STREAMS = 100
"""A door or an owner with fewer serves each as it speaks. With more, that would be most of its cost."""
LARGE_DOOR = 1000
"""A door with so many connections gathers even what cannot wait, briefly. In a recovery, nothing can."""
_PHASE_US = SLOT_US // 4
"""Just after a time at which nodes speak."""
_TIMER_ERROR_US = 10_000


def until_tick_us(now: Interval | None, every_us: int = COMMIT_TICK_US, lead_us: int = 0) -> int:
    """Until `lead_us` before the next, if they came so often. One that is all but due counts as past."""
    if now is None:
        return every_us
    return (_PHASE_US - lead_us - now.middle_us - _TIMER_ERROR_US) % every_us + _TIMER_ERROR_US
