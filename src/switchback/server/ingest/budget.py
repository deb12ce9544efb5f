"""How much work a cycle takes on. Its segments must be stored in a few seconds, or every answer waits.

Over slow links between the servers, the time grows with the size, so smaller cycles answer sooner. On slow
disks even the smallest takes long, and a smaller budget would only get less done. So what counts is the time
beyond that of a small commit.
"""

from collections import deque

from switchback.clock import SECOND_US
from switchback.server.ingest import limits

STORED_WITHIN_US = 4 * SECOND_US
LEAST_BYTES = 1 << 20
_GROWTH = 4


class Budget:
    def __init__(self) -> None:
        self._bytes = _GROWTH * LEAST_BYTES
        self._small_us = deque[int](maxlen=3)

    @property
    def bytes(self) -> int:
        return min(self._bytes, limits.BUDGET_BYTES)

    def note_stored(self, cost_bytes: int, took_us: int) -> None:
        if cost_bytes <= LEAST_BYTES or self._bytes == LEAST_BYTES:
            self._small_us.append(took_us)
        extra_us = took_us - min(self._small_us, default=0)
        fitting_bytes = cost_bytes * STORED_WITHIN_US // max(extra_us, STORED_WITHIN_US // _GROWTH)
        if extra_us > STORED_WITHIN_US:
            self._bytes = max(LEAST_BYTES, min(self.bytes, fitting_bytes))
        else:
            self._bytes = max(self._bytes, fitting_bytes)
