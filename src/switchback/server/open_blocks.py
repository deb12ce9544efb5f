"""Whether any block still waits for its seal, by what the shards' owners say in their servers' heartbeats."""

from collections.abc import Iterable

from switchback.metadata.store import MetaStore
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat


async def all_sealed(meta: MetaStore, assignment: Assignment, clusters: Iterable[str]) -> bool:
    """False also if some shard has no owner to say."""
    keys = [SERVERS + name for name, server in assignment.servers.items() if server.live]
    heartbeats = [decode_heartbeat(each.value) for each in (await meta.transact(read=keys)).entries.values()]
    sealed = {(shard, load.process) for one in heartbeats for shard, load in one.loads.items() if load.sealed}
    return all(
        owner is not None and (shard, owner.name) in sealed
        for cluster in clusters
        for shard, owner in assignment.owners_of(cluster).items()
    )
