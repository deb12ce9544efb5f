"""Shards that have left a home region, and could not yet go on without it.

1. A new owner reads a log's checkpoint and the steps since. So an owner whose log has any of those in another
   home than its cluster's takes a checkpoint in its next step (see `LogWriter.leaves_home`).
2. The assigner gives each such shard an owner, even if it has no node and no experiment.
3. `wait` waits until there is none.
"""

import contextlib
from collections.abc import Mapping

from switchback.clock import SECOND_US
from switchback.errors import FormatError
from switchback.log.chain import Head, read_heads
from switchback.metadata.store import MetaStore
from switchback.server.placement.assignment import Assignment

_LOOK_AGAIN_US = 5 * SECOND_US


def leavers_in(heads: Mapping[str, Head], assignment: Assignment) -> set[str]:
    """Repair spreads the packs of a region that is no home at all."""
    homes = assignment.homes_in_force.keys()
    return {shard for shard, head in heads.items() if (head.homes() & homes) - {assignment.home_of(shard)}}


class Leavers:
    """The assigner's list. It reads the heads only after a change of homes, and until none is left."""

    def __init__(self, meta: MetaStore) -> None:
        self._meta = meta
        self._homes: object = None
        self._shards: set[str] = set()
        self._due_us = 0

    async def find(self, assignment: Assignment, now_us: int) -> set[str]:
        homes = [(region, assignment.homes[region]) for region in assignment.homes_in_force]
        if homes != self._homes or (self._shards and now_us >= self._due_us):
            shards = set[str]()
            with contextlib.suppress(FormatError):  # A damaged head must not stop the heartbeat.
                shards = leavers_in(await read_heads(self._meta) if homes else {}, assignment)
            self._homes, self._shards, self._due_us = homes, shards, now_us + _LOOK_AGAIN_US
        return self._shards
