"""When a shard may be moved for balance.

After a move the nodes reconnect, and then sealing waits for newcomers: four or five seconds in all. In the
middle of a block nobody notices. So a shard stays from shortly before a block's end until the seal.
"""

from collections.abc import Mapping

from switchback.clock import SECOND_US
from switchback.server.ingest.owned_shard import OwnedShard

LEAD_US = 5 * SECOND_US
PATIENCE_US = 15 * SECOND_US
"""Blocks may be too short to leave a gap, and a seal may be late because the owner has too much to do."""


class MoveTiming:
    def __init__(self) -> None:
        self._sealing_since_us: dict[str, int] = {}

    def pinned(self, shards: Mapping[str, OwnedShard], now_us: int) -> set[str]:
        """The clusters that should not move now. Ask at every beat, so that no gap goes unseen."""
        self._sealing_since_us = {
            cluster: self._sealing_since_us.get(cluster, now_us)
            for cluster, shard in shards.items()
            if _seals_soon(shard)
        }
        return {cluster for cluster, us in self._sealing_since_us.items() if now_us - us < PATIENCE_US}


def _seals_soon(shard: OwnedShard) -> bool:
    if shard.held is None:
        return False
    state = shard.held.ledger.state
    return any(tally.plan.end_us - state.at_us < LEAD_US for tally in state.tallies)
