"""A suspension that a person makes and lifts.

Pauses are stored apart from the harm watch's suspensions, so neither can end the other's. Each one stands by
itself: a cluster is paused while any that covers it is in force. Only a write ends one, even when its time
is up, so a pause outlasts any outage of the servers.
"""

from collections.abc import Collection
from fnmatch import fnmatchcase
from typing import ClassVar

import msgspec

from switchback.schedule.durations import format_second
from switchback.wire.stops import RESTORED

MAX_IN_FORCE = 100
"""For one experiment."""


class Alerts(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a notification of Alertmanager had that was new, as hashes. See `server.halting.alerts`."""

    group: str
    named: tuple[str, ...] = ()
    unnamed: int = 0
    """How many it left out."""


class Pause(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    id: str
    """The same on every server that was asked, and on every try."""
    from_us: int
    """When it was asked for."""
    clusters: tuple[str, ...] = ()
    """Patterns, in which `*` stands for any text. Empty for all."""
    by: str = ""
    by_name: str = ""
    """A credential's id, and how `history` shows it."""
    reason: str = ""
    ends_us: int | None = None
    """Set if it is to end by itself."""
    stored_us: int | None = None
    """None while it waits for a quorum. Until then, a server that has not heard of it may extend leases."""
    until_us: int | None = None
    """None while it is in force."""
    lifted_by: str = ""
    """A credential's id. Empty if it ended by itself."""
    lifted_in: str = ""
    """The request that lifted it, so that a retry of that lifts no later pause."""
    alerts: Alerts | None = None

    candidate: ClassVar[str] = ""
    """As for a `Suspension`: it withdraws every arm."""

    def covers(self, cluster: str) -> bool:
        return not self.clusters or any(fnmatchcase(cluster, each) for each in self.clusters)

    def matching(self, clusters: Collection[str]) -> "Pause | None":
        """With only the patterns that match one of these. None if it covers none of them."""
        if not self.clusters:
            return self
        kept = tuple(each for each in self.clusters if any(fnmatchcase(one, each) for one in clusters))
        return msgspec.structs.replace(self, clusters=kept) if kept else None

    @property
    def is_restore(self) -> bool:
        return self.id.startswith(RESTORED)

    @property
    def where(self) -> str:
        if len(self.clusters) > 3:
            return f"{', '.join(self.clusters[:3])} and {len(self.clusters) - 3:,} more"
        return ", ".join(self.clusters) or "every cluster"

    @property
    def until(self) -> str:
        end_us = self.until_us or self.ends_us
        return f"until {format_second(end_us)}" if end_us else "until it is resumed"

    @property
    def who_and_why(self) -> str:
        return f"by {self.by_name or self.by}" + f', with the reason "{self.reason}"' * bool(self.reason)

    def dated(self, from_us: int) -> "Pause":
        """For one that was asked for by another clock."""
        ends_us = self.ends_us and self.ends_us - self.from_us + from_us
        return msgspec.structs.replace(self, from_us=from_us, ends_us=ends_us)
