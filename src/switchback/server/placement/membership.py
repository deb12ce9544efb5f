"""Who this process is, and the latest assignment that it has heard of."""

import logging
from collections.abc import Sequence
from zlib import crc32

from switchback.clock import Interval
from switchback.segments.store import Peer
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Member

log = logging.getLogger(__name__)


class Membership:
    def __init__(self, identity: Member, etcd_members: Sequence[Peer] = ()) -> None:
        """`etcd_members` are the servers that run etcd, as this one was told at its start."""
        self._etcd_members = etcd_members
        self.identity = identity
        self.name = identity.name
        self.assignment = Assignment()
        self.phase_s = crc32(identity.server.encode()) % 1000 / 1000
        """When in each second its server makes its heartbeat and its calls."""
        self.certificate_ends_us: int | None = None

    def has_expired(self, now: Interval | None) -> bool:
        """Whether its certificate has."""
        return bool(now and self.certificate_ends_us and self.certificate_ends_us <= now.high_us)

    @property
    def members(self) -> dict[str, Member]:
        return self.assignment.members

    @property
    def servers(self) -> dict[str, Member]:
        return self.assignment.servers

    def live(self) -> list[Member]:
        return [member for member in self.members.values() if member.live]

    def peers(self) -> list[Peer]:
        return list(self.assignment.peers.values())

    def peer(self, name: str) -> Peer | None:
        return self.assignment.peers.get(name)

    def storing_peers(self) -> list[Peer]:
        """A new install has zones before it has heard from their servers. The seats stand in for those."""
        peers = self.peers()
        if len({peer.zone for peer in peers}) > 1:
            self._etcd_members = ()  # For good: a zone that is missing later has been removed.
        known = {*self.servers, *self.assignment.removed}
        return peers + [
            etcd_member
            for etcd_member in self._etcd_members
            if etcd_member.zone and etcd_member.name not in known
        ]

    def follow(self, assignment: Assignment) -> None:
        if not self.identity.worker_of:
            for name, server in assignment.servers.items():
                if self.servers.get(name, server).live != server.live:
                    log.warning("server %s is %s", name, "back" if server.live else "down")
            if assignment.assigner != self.assignment.assigner:
                log.info("server %s is the assigner", assignment.assigner)
        self.assignment = assignment
