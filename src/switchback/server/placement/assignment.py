"""Which processes there are, and which owns each shard. The assigner writes it, and every process obeys it.

It may be wrong, and nothing but speed depends on it: a shard's log is guarded by its head. A shard that it
does not name goes to its default owner, which lets the nodes wait and asks for the shard in its heartbeat.
It must fit in one transaction, so of very many clusters it leaves some to their default owners for good.
"""

from collections.abc import Iterable
from functools import cached_property, lru_cache

import msgspec
from blake3 import blake3

from switchback import formats
from switchback.ledger.shards import cluster_of, shard_for
from switchback.segments.layout import Layout, possible_homes, region_of
from switchback.segments.store import Peer
from switchback.server.catalog.scope import Scope
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.homes import Homes
from switchback.wire.frames import decode
from switchback.wire.messages import Hello

ASSIGNMENT = "assignment"
MAX_SHARDS = 5120
"""An assignment or a heartbeat names no more. Past this, no shard is opened for a cluster that only a node
has named."""


class Assignment(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    format: formats.Assignment = 1
    assigner: str = ""
    time_keeper: str = ""
    members: dict[str, Member] = {}
    owners: dict[str, str] = {}
    redial_us: int = 0
    """Nodes that no server takes call this far apart. So they call about as fast as the doors can shake
    hands."""
    overflows: bool = False
    """Some clusters of experiments are not named, and belong to their default owners."""
    kept_out: tuple[int, ...] | None = ()
    """The tags of the clusters that have nodes which a fault of the servers keeps out. None for all."""
    door_lag_s: int = 0
    """For how long some door has hung. Nobody knows whose nodes are calling it."""
    removed: tuple[str, ...] = ()
    """The servers that were removed from the install. An old bundle may still name them."""
    readers: tuple[str, ...] = ()
    """The servers to whose readers experiments are dealt. An assigner of an earlier release names none."""
    homes: Homes = {}
    behind: bool = False
    """Some owner lags, or has lately. Work that can wait then goes slowly."""
    most_format: formats.Ledger | None = None
    """Never stored. A server sets it in its own copy while its ledgers must not move on; see `FormatGate`."""

    @cached_property
    def servers(self) -> dict[str, Member]:
        return {name: member for name, member in self.members.items() if not member.worker_of}

    @cached_property
    def peers(self) -> dict[str, Peer]:
        return {
            name: Peer(name, each.api_url, each.live, each.zone, region_of(each.zone) in self.homes)
            for name, each in self.servers.items()
        }

    @cached_property
    def possible_homes(self) -> list[str]:
        return possible_homes(server.zone for server in self.servers.values())

    @cached_property
    def homes_in_force(self) -> dict[str, Scope]:
        """A region is no home while too many of its servers have been removed."""
        return {home: Scope(its) for home, its in self.homes.items() if home in self.possible_homes}

    def home_of(self, shard: str) -> str:
        """Empty if its cluster has none."""
        return next((home for home, its in self.homes_in_force.items() if its.covers(cluster_of(shard))), "")

    def region_of(self, member: Member) -> str:
        return region_of(self.members.get(member.server, member).zone)

    def may_own(self, member: Member, shard: str) -> bool:
        return not (home := self.home_of(shard)) or home == self.region_of(member)

    @property
    def clusters(self) -> Iterable[str]:
        return self._by_cluster.keys()

    def shards_of(self, cluster: str) -> list[str]:
        return self._by_cluster.get(cluster) or [cluster]

    def shard_of(self, hello: Hello) -> str:
        return shard_for(hello.cluster, self.shards_of(hello.cluster), hello.stream, hello.role)

    def owners_of(self, cluster: str) -> dict[str, Member | None]:
        """By shard."""
        return {shard: self.owner(shard) for shard in self.shards_of(cluster)}

    def has_working_owner(self, cluster: str) -> bool:
        """For each of its shards. One at home can claim nothing until servers work in two zones there."""
        if (home := self.home_of(cluster)) and home in self._unsafe_homes:
            return False
        return all(each and each.live for each in map(self.assigned_owner, self.shards_of(cluster)))

    @cached_property
    def _unsafe_homes(self) -> set[str]:
        live = [name for name, each in self.servers.items() if each.live]
        return {name for name, home in Layout.of(self.peers.values()).homes.items() if not home.is_safe(live)}

    def assigned_owner(self, shard: str) -> Member | None:
        if self.overflows and shard not in self.owners:
            return self.default_owner(shard)
        member = self.members.get(self.owners.get(shard, ""))
        return member if member and member.worker_of else None

    def owner(self, shard: str) -> Member | None:
        """None while no process is able to own it."""
        return self.assigned_owner(shard) or self.default_owner(shard)

    def default_owner(self, shard: str) -> Member | None:
        """The first owner of the server that the shard's name picks, among those that may and can own it."""
        able = self._first_able.get(self.home_of(shard))
        return able[_highest(shard, tuple(able))] if able else None

    def has_able(self, region: str) -> bool:
        return region in self._first_able

    def reader_of(self, experiment: str) -> Member | None:
        """The server that keeps the experiment's panel. With None, each server analyzes for itself."""
        return self.servers.get(_highest(experiment, self.readers)) if self.readers else None

    @cached_property
    def _first_able(self) -> dict[str, dict[str, Member]]:
        """By region, with all of them under "", and then by server."""
        first: dict[str, dict[str, Member]] = {}
        for member in self.members.values():
            if member.worker_of and member.able:
                for region in "", self.region_of(member):
                    first.setdefault(region, {}).setdefault(member.worker_of, member)
        return first

    @cached_property
    def _by_cluster(self) -> dict[str, list[str]]:
        found: dict[str, list[str]] = {}
        for shard in sorted(self.owners):
            found.setdefault(cluster_of(shard), []).append(shard)
        return found


@lru_cache(maxsize=4 * MAX_SHARDS)
def _highest(shard: str, names: Iterable[str]) -> str:
    """Rendezvous hashing: a change of names moves only the shards of those that came or went."""
    return max(names, key=lambda name: blake3(f"{name}/{shard}".encode()).digest())


_decoder = msgspec.msgpack.Decoder(Assignment)


def decode_assignment(data: bytes) -> Assignment:
    return decode(_decoder, data, "assignment")
