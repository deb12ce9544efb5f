"""How much work a shard is, in microseconds of one core each second.

The costs are rough, and include what a shard costs to take over, since that must fit in a failover too. Real
CPU time would be a worse guide: a backlog or a replay looks like load, and a move makes both.
"""

from collections import deque
from collections.abc import Iterable

from switchback.clock import SECOND_US
from switchback.server.placement.heartbeat import ShardLoad
from switchback.timing import BATCH_INTERVAL_US, GATHER_US

FULL_US = 500_000
"""What a process should carry at most. The rest of its core is for backlogs and a dead server's shards."""
PACKED_US = FULL_US // 3
"""An owner's share is never less. Each owner with any shard pays for a commit a second, so few should."""
SHARD_US = FULL_US // 400
STREAM_US = FULL_US // 12_500
EXPERIMENT_US = FULL_US // 4000
"""For each one on a shard's cluster. The assigner adds it, so it counts before any measurement has come."""
HANDSHAKE_US = 700
"""A server can take a new connection this often."""
_MEASUREMENTS_PER_US = 30
_WINDOW_US = 3 * BATCH_INTERVAL_US
UNUSED_AFTER_US = 600 * SECOND_US
_GATHERED_US = FULL_US // 3
"""Two seconds' worth of this is still stored and answered before any node calls its answer overdue."""


def gather_us_for(loads: Iterable[ShardLoad]) -> int:
    """For the grants of an owner with those shards."""
    return GATHER_US if sum(each.work_us for each in loads) <= _GATHERED_US else 0


class LoadMeter:
    def __init__(self, now_us: int) -> None:
        self._counts = deque([(now_us, 0)])
        self._used_us = now_us

    def load(self, now_us: int, process: str, epoch: int, streams: int, measurements: int) -> ShardLoad:
        """`measurements` counts all that it has taken since this meter was made."""
        counts = self._counts
        counts.append((now_us, measurements))
        while now_us - counts[1][0] >= _WINDOW_US:
            counts.popleft()
        span_us, taken = now_us - counts[0][0], measurements - counts[0][1]
        per_s = taken * SECOND_US // max(span_us, BATCH_INTERVAL_US)
        if streams or measurements > counts[-2][1]:
            self._used_us = now_us
        return ShardLoad(
            epoch,
            min(FULL_US, SHARD_US + streams * STREAM_US + per_s // _MEASUREMENTS_PER_US),
            streams,
            unsettled=span_us < _WINDOW_US,
            process=process,
            unused=now_us - self._used_us >= UNUSED_AFTER_US,
        )
