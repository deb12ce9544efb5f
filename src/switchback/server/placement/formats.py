"""When an install that is upgraded server by server moves to the latest ledger format. There is no I/O here.

An owner of this release moves each of its shards to that format, which an earlier release cannot read. So an
upgraded server takes no shard while a server of an earlier release can work. It still takes nodes and copies,
but claims no seniority, so the harm watch and retention stay with the release of the owners.
Nor is any experiment dealt to its reader, or stored with anything that the earlier release cannot load.
It never moves on alone, since no other could then take over.
Once one has moved on, all upgraded servers follow, one of them assigns, and no earlier release gets a shard.

A home's shards can have no owner abroad, so an upgraded server in a home does take shards meanwhile. It keeps
their ledgers at the earlier release's format, whose rules it knows, so they can still go to any server.
"""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.ledger.seal import LATEST_FORMAT, Format
from switchback.schedule.experiment import Experiment
from switchback.segments.layout import region_of
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Heartbeat

UNABLE_FOR_US = 15 * SECOND_US
"""Those of an earlier release that live, and cannot work, are waited for this long. They may be starting."""
FORMAT_OF_0_8: Format = 7
"""Servers that read it know of pauses, teams, homes and implied guardrails."""


def have_moved_on(heartbeats: Iterable[Heartbeat]) -> bool:
    return any(heartbeat.writes_format >= LATEST_FORMAT for heartbeat in heartbeats)


def holding_back(heartbeats: Collection[Heartbeat], format: int) -> list[str]:
    """The servers from before `format`, while the shards are still theirs. They must be able to read all."""
    earlier = sorted(each.name for each in heartbeats if each.reads_format < format)
    return [] if have_moved_on(heartbeats) else earlier


def formats_needed(experiment: Experiment) -> dict[str, int]:
    """By field of its file, the first format whose servers can load it. Others would grant nothing."""
    metrics = experiment.metrics.items()
    needed = {f"metrics.{name}.counter": 5 for name, each in metrics if each.counter}
    needed |= {f"metrics.{name}.gauge": 7 for name, each in metrics if each.gauge and each.ratio}
    new = {"arms": experiment.candidates, "may_evict": experiment.may_evict, "metrics": experiment.unguarded}
    return needed | {field: 7 for field, is_used in new.items() if is_used}


def left_behind(heartbeats: Collection[Heartbeat]) -> set[str]:
    """The servers that cannot read what others write."""
    newest = max((heartbeat.writes_format for heartbeat in heartbeats), default=0)
    return {heartbeat.name for heartbeat in heartbeats if heartbeat.reads_format < newest}


class FormatGate:
    def __init__(self, server: str, zone: str = "") -> None:
        self.is_open = False
        """For good: the server's heartbeat says so to its next start."""
        self._server, self._zone = server, zone
        self._needed_us: int | None = None
        """When an earlier release was last seen to be able, or first seen at all."""

    def look(self, heartbeats: Collection[Heartbeat], down: Collection[str], now_us: int) -> None:
        """Given every heartbeat."""
        earlier = [
            heartbeat
            for heartbeat in heartbeats
            if heartbeat.reads_format < LATEST_FORMAT and heartbeat.name not in (self._server, *down)
        ]
        if self._needed_us is None or any(heartbeat.able for heartbeat in earlier):
            self._needed_us = now_us
        others = [heartbeat for heartbeat in heartbeats if heartbeat.name != self._server]
        has_successor = not others or any(heartbeat.reads_format >= LATEST_FORMAT for heartbeat in others)
        is_needed = bool(earlier) and now_us < self._needed_us + UNABLE_FOR_US
        self.is_open |= have_moved_on(heartbeats) or (has_successor and not is_needed)

    def takes_shards(self, assignment: Assignment) -> bool:
        return self.is_open or region_of(self._zone) in assignment.homes

    def to_obey(self, assignment: Assignment) -> Assignment:
        """It may still name the owners that this server had before its upgrade."""
        if self.is_open:
            return assignment
        if self.takes_shards(assignment):
            return replace(assignment, most_format=FORMAT_OF_0_8)
        members = {name: each for name, each in assignment.members.items() if each.worker_of != self._server}
        return assignment if members == assignment.members else replace(assignment, members=members)
