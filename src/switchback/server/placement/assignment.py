"""Which processes there are, and which owns each shard. The assigner writes it, and every process obeys it.

It may be wrong, and nothing but speed depends on it: a shard's log is guarded by its head. A shard that it
does not name goes to its default owner, which holds the nodes and asks for the shard in its heartbeat.
"""

from collections.abc import Iterable
from functools import cached_property, lru_cache
from typing import Literal

import msgspec
from blake3 import blake3

from switchback.ledger.shards import cluster_of
from switchback.server.placement.heartbeat import Member
from switchback.wire.frames import decode

ASSIGNMENT = "assignment"
MAX_SHARDS = 4096
"""Past this, no shard is opened or assigned for a cluster that only a node has named."""


class Assignment(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    format: Literal[1] = 1
    assigner: str = ""
    time_keeper: str = ""
    processes: int = 1
    """How many each server should run, if it has the cores."""
    redial_us: int = 0
    members: dict[str, Member] = {}
    owners: dict[str, str] = {}

    @cached_property
    def servers(self) -> dict[str, Member]:
        return {name: member for name, member in self.members.items() if not member.worker_of}

    @cached_property
    def upgrading(self) -> bool:
        """A server of release 0.2 is running. It cannot read a log that a later one has owned."""
        return any(member.live and member.self_assigning for member in self.members.values())

    def shards_of(self, cluster: str) -> list[str]:
        return self._by_cluster.get(cluster) or [cluster]

    def owner(self, shard: str) -> Member | None:
        """None while no process is able to own it."""
        member = self.members.get(self.owners.get(shard, ""))
        return member if member and member.live else self.default_owner(shard)

    def default_owner(self, shard: str) -> Member | None:
        return next((member for member in self.succession(shard) if member.able), None)

    def succession(self, shard: str) -> list[Member]:
        """One process of each server, in the order in which they would inherit the shard."""
        order = _ranked(shard, tuple(self._heirs))
        return [self.members[_ranked(shard, self._heirs[server])[0]] for server in order]

    @cached_property
    def _heirs(self) -> dict[str, tuple[str, ...]]:
        """By server. Release 0.2 ranks its workers as if they were servers, and must reach the same heir."""
        able: dict[str, list[str]] = {name: [] for name in self.servers}
        for name, member in self.members.items():
            if member.able:
                able.setdefault(name if member.self_assigning else member.server, []).append(name)
        return {server: tuple(names or [server]) for server, names in able.items()}

    @cached_property
    def _by_cluster(self) -> dict[str, list[str]]:
        found: dict[str, list[str]] = {}
        for shard in sorted(self.owners):
            found.setdefault(cluster_of(shard), []).append(shard)
        return found


@lru_cache(maxsize=4 * MAX_SHARDS)
def _ranked(shard: str, names: Iterable[str]) -> list[str]:
    """Rendezvous hashing: a change of names moves only the shards of those that came or went."""
    return sorted(names, key=lambda name: blake3(f"{name}/{shard}".encode()).digest(), reverse=True)


_decoder = msgspec.msgpack.Decoder(Assignment)


def decode_assignment(data: bytes) -> Assignment:
    return decode(_decoder, data, "assignment")
