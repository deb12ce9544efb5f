"""Servers' zones, and which servers get etcd's seats. No I/O."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from itertools import cycle, product

from msgspec.structs import replace

from switchback.deploy.bundle import Server
from switchback.errors import InputError
from switchback.segments.layout import region_of
from switchback.wording.format import listed

ZONE_VARIABLE = "SWITCHBACK_ZONE"
_LABEL = r"[A-Za-z0-9](?:[A-Za-z0-9._-]{0,61}[A-Za-z0-9])?"
"""As the value of a Kubernetes label."""


def checked_zone(text: str) -> str:
    if not re.fullmatch(f"(?:{_LABEL}/)?{_LABEL}", text):
        raise InputError(
            f"{text!r} is not ZONE or REGION/ZONE, such as eu/a. Each has up to 63 letters, digits, dots, "
            "hyphens and underscores, and begins and ends with a letter or a digit."
        )
    return text


def check_zones(servers: Sequence[Server]) -> None:
    """A server that names less than the others could be in any of their zones or regions."""
    zones = {server.name: server.zone or "" for server in servers}
    if any(zones.values()) and (lacking := [name for name, zone in zones.items() if not zone]):
        raise InputError(f"Give every server a zone, or none. There is none for {listed(lacking)}.")
    if any(map(region_of, zones.values())) and (lacking := [n for n in zones if not region_of(zones[n])]):
        raise InputError(f"Give every zone a region, or none. There is none for {listed(lacking)}.")


def dealt(servers: Sequence[Server], zones: Sequence[str]) -> list[Server]:
    """In turn to `zones`, or else to those that there are. A server that has a zone has had its turn."""
    had = Counter(server.zone for server in servers if server.zone)
    turns, found = cycle(zones or list(had)), []
    for server in servers:
        while not server.zone and (zone := next(turns, "")):
            had[zone] -= 1
            if had[zone] < 0:
                server = replace(server, zone=zone)
        found.append(server)
    if empty := [zone for zone in dict.fromkeys(zones) if all(server.zone != zone for server in found)]:
        raise InputError(
            f"No server would be in the zone {listed(empty)}. Give a larger --servers. "
            "One that has a zone keeps it."
        )
    return found


def seated(servers: Sequence[Server], down: Collection[str] = ()) -> list[Server]:
    """Those that are to run etcd: three, or five from five servers. None that is `down` gets a new seat.

    Each region must leave a majority behind, or failing that each zone, so three seats are chosen where only
    they can. Seats move only for that, and as few as will do.
    """
    wanted = 5 if len(servers) >= 5 else 3 if len(servers) >= 3 else 0
    held = [server for server in servers if server.etcd]
    free = [server for server in servers if not server.etcd and server.name not in down]
    for place_of, count in product((_region, _zone), (5, 3)):
        etcd_members = _filled([], held + free, count, place_of, count // 2, held)
        if len(etcd_members) == count <= wanted:
            return etcd_members
    return _filled(held, free, wanted, _zone, wanted)


def _zone(server: Server) -> str:
    return server.zone or ""


def _region(server: Server) -> str:
    return region_of(_zone(server))


def _filled(
    etcd_members: Sequence[Server],
    others: Sequence[Server],
    count: int,
    place_of: Callable[[Server], str],
    most: int,
    first: Collection[Server] = (),
) -> list[Server]:
    """Up to `count` seats, with at most `most` in a place. Each goes where there are the fewest so far."""
    etcd_members, others = list(etcd_members), list(others)

    def beside(server: Server, place: Callable[[Server], str] = place_of) -> int:
        return sum(place(etcd_member) == place(server) for etcd_member in etcd_members)

    while len(etcd_members) < count and (
        others := [s for s in others if s not in etcd_members and beside(s) < most]
    ):
        etcd_members.append(min(others, key=lambda s: (s not in first, beside(s, _region), beside(s, _zone))))
    return etcd_members
