"""Which boot of which machine this is. A spool's pages and monotonic times are good only within one.

The kernel has an id for that, but a sandbox may hide it, as systemd's `ProcSubset=pid` does. The boot's date
then serves: the wall clock less the boot clock stays the same until the wall clock is stepped. A step passes
for a reboot, which is the safe side.
"""

import logging
import socket
import time
from functools import cache

from switchback.clock import MONOTONIC_CLOCK_ID, boot_id
from switchback.node.relayed.protocol import own_timens_offsets, timens_offset_ns
from switchback.node.spool.hardware import place

_STEP_NS = 10_000_000
_SET_CLOCK_NS = 1_600_000_000 * 10**9
"""A machine that shows an earlier date has no battery for its clock, and would show the same at each boot."""

_log = logging.getLogger("switchback")


@cache
def this_boot() -> str:
    """Empty if it cannot be told."""
    if not (name := boot_id() or dated_boot()):
        _log.warning("The boot's id is hidden and the clock is not set, so a crash will lose its last rows.")
    return name


def dated_boot() -> str:
    """What a process that cannot see the id calls this boot."""
    booted_ns = _booted_ns()
    return f"{place() or socket.gethostname()} {booted_ns // _STEP_NS}" if booted_ns >= _SET_CLOCK_NS else ""


def _booted_ns() -> int:
    """Each reading is too low by the time between its two calls."""
    booted_ns = max(time.time_ns() - time.clock_gettime_ns(MONOTONIC_CLOCK_ID) for _ in range(9))
    return booted_ns + timens_offset_ns(own_timens_offsets(), "boottime")
