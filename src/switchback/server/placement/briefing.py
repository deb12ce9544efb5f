"""What a server and its workers tell each other.

A worker has no heartbeat and polls nothing. Its server briefs it after each heartbeat, and whenever it has
news that cannot wait. The worker answers each briefing with a report.
"""

import msgspec

from switchback.clock import TimeBounds
from switchback.server.catalog.catalog import CatalogRead
from switchback.server.catalog.credentials import Credential, Denial
from switchback.server.halting.halts import AskedHalt
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.health import Contact
from switchback.server.placement.heartbeat import Member, ShardLoad

MOST_WITNESSES = 15


class Admissions(msgspec.Struct, frozen=True):
    """All that a door needs of the catalog."""

    current: bool = False
    """If not, the server has read no catalog since it started, and this is from its disk."""
    restored: bool = True
    credentials: tuple[Credential, ...] = ()
    halted: dict[str, frozenset[str] | None] = {}
    """Each halted experiment's clusters. None if the experiment is newer than the server's last read."""

    def halted_in(self, cluster: str) -> tuple[str, ...]:
        return tuple(sorted(name for name, its in self.halted.items() if its is None or cluster in its))


class Briefing(msgspec.Struct, frozen=True):
    """All of a server's processes read the same monotonic clock."""

    contact: Contact
    time: TimeBounds | None
    catalog: CatalogRead | None
    """None unless this follows a heartbeat that got through."""
    halts: dict[str, AskedHalt]
    """Those that are not committed yet."""
    assignment: Assignment | None
    admissions: Admissions | None
    """Each of these two is None if it has not changed."""
    time_checked_us: int = 0
    """A second server has agreed with `time` since then."""


class Report(msgspec.Struct, frozen=True):
    ready: bool = False
    wants_briefing: bool = False
    member: Member | None = None
    shards: dict[str, ShardLoad] = {}
    """These two are an owner's."""
    connections: int = 0
    refusals: dict[str, int] = {}
    """By code."""
    denials: list[Denial] = []
    witnesses: dict[str, tuple[int, int]] = {}
    """While fleet time is unknown or unchecked, by stream: how far some nodes put it ahead of the monotonic
    clock, and the longest that their word can have been on its way."""
    kept_out: tuple[int, ...] = ()
    cannot_call: tuple[str, ...] = ()
    """As in a heartbeat."""
    wants_time_check: bool = False
    """These seven are a door's."""
