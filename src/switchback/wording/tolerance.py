"""Which loss an install can bear now: it would lose nothing that was acknowledged, and carry on."""

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Literal, NamedTuple

from switchback.api.status import ServerStatus, Tolerance
from switchback.segments.layout import Layout, region_of
from switchback.wording.format import count, listed

HOME_LOSS = "the clusters at home there lose their raw measurements and unsealed blocks, but no seal"


class Part(NamedTuple):
    """A server that has not been removed."""

    name: str
    zone: str = ""
    works: bool = True
    has_etcd_member: bool = False
    votes: bool = False
    heard: bool = True
    """If not, it is only a seat in a bundle, and has no copies and no zone."""


class Copies(NamedTuple):
    lost: bool = False
    exposed_packs: int = 0
    """Without the copies that an acknowledgement needs."""
    in_bucket: bool = False
    homes: Collection[str] = ()
    """The regions that keep their own clusters' raw measurements."""


def tolerance_now(
    servers: Sequence[ServerStatus], etcd_problems: Mapping[str, str], homes: Collection[str] = ()
) -> Tolerance:
    """`etcd_problems` has every server with a seat, even one that has never been heard."""
    parts = {name: Part(name, "", False, True, not problem) for name, problem in etcd_problems.items()}
    unheard = parts.keys() - {server.name for server in servers}
    for server in servers:
        stores = server.works and not (server.storage and (server.storage.full or server.storage.failure))
        parts[server.name] = parts.get(server.name, Part(server.name))._replace(
            zone=server.zone, works=stores
        )
    stores_seen = [server.storage for server in servers if server.works and server.storage]
    checked = [
        each for each in stores_seen if each.bucket or (each.logs_checked and each.short_packs is not None)
    ]
    copies = None
    if any(each.lost_bytes for each in stores_seen):
        copies = Copies(lost=True)
    elif not stores_seen:
        copies = Copies()
    elif checked == stores_seen and etcd_problems and not any(server.busy for server in servers):
        copies = Copies(False, max(each.exposed_packs for each in checked), bool(checked[0].bucket), homes)
    return tolerance_of([part._replace(heard=part.name not in unheard) for part in parts.values()], copies)


def tolerance_of(parts: Sequence[Part], copies: Copies | None) -> Tolerance:
    """`copies` is None while they are being checked."""
    if len(parts) == 1:
        return Tolerance("nothing", "The install has one server, and cannot bear its loss.")
    if copies is None:
        return Tolerance(
            None, "Copies are being checked, so it is not known yet which loss the install can bear."
        )
    if copies.lost:
        return Tolerance("nothing", "Some of the install's data has no copy on a server that answers.")
    places = Layout({part.name: part.zone for part in parts if part.heard})
    zones = places.zones
    layout = Layout({} if copies.in_bucket else zones, homes=copies.homes)
    if _harm(parts, layout, ()):
        return Tolerance("nothing", "Too few servers work to acknowledge anything.")
    if copies.exposed_packs:
        packs = count(copies.exposed_packs, "pack")
        return Tolerance("nothing", f"The install cannot bear a loss until repair has copied {packs}.")
    working = [part for part in parts if part.works or part.votes]
    needed = [part.name for part in working if _harm(parts, layout, [part.name])]
    of_zones = _harms(parts, layout, "zone", str) if zones else []
    if needed:
        whom = "any server" if len(needed) == len(working) else f"any one of {listed(needed)}"
        what = "Some or all clusters" if layout.homes else "The install"
        return Tolerance("nothing", " ".join([f"{what} would stop at the loss of {whom}.", *of_zones]))
    if of_zones or not zones:
        return _bearing("server", of_zones or [_no_zones(parts)])
    of_regions = _harms(parts, layout, "region", region_of) if places.spans_regions else []
    return _bearing("zone" if of_regions or not places.spans_regions else "region", of_regions)


def _bearing(loss: Literal["region", "zone", "server"], why_no_more: Sequence[str]) -> Tolerance:
    return Tolerance(loss, " ".join([f"The install can bear the loss of any one {loss}.", *why_no_more]))


def _harms(parts: Sequence[Part], layout: Layout, kind: str, place_of: Callable[[str], str]) -> list[str]:
    """What the loss of each zone would do, or of each region."""
    harms: dict[str, list[str]] = {}
    for place in sorted({place_of(part.zone) for part in parts if part.works or part.votes} - {""}):
        if harm := _harm(parts, layout, [part.name for part in parts if place_of(part.zone) == place]):
            harms.setdefault(harm, []).append(place)
    return [f"Without the {kind} {' or '.join(places)}, {harm}." for harm, places in harms.items()]


def _harm(parts: Sequence[Part], layout: Layout, lost: Collection[str]) -> str:
    """What the loss of those servers would do. Empty if nothing."""
    etcd_members, left = (
        sum(part.has_etcd_member for part in parts),
        [part for part in parts if part.name not in lost],
    )
    if 2 * sum(part.has_etcd_member for part in parts if part.name in lost) > etcd_members:
        return "it stops, and may need a restore or a rebuild, since most of etcd's seats are there"
    takes_a_home = any(home.zones.keys() <= set(lost) for home in layout.homes.values())
    stops = f"{HOME_LOSS}, and it stops" if takes_a_home else "it loses nothing, but stops"
    if 2 * sum(part.votes for part in left) <= etcd_members:
        return f"{stops} until etcd has a quorum"
    storing = {part.name for part in parts if part.works}
    if not layout.is_safe(storing.difference(lost)):
        return f"{stops} until it can sync {layout.needs}"
    if takes_a_home:
        return f"{HOME_LOSS}, and the others carry on"
    if any(home.is_safe(storing) > home.is_safe(storing.difference(lost)) for home in layout.homes.values()):
        return "it loses nothing, but the clusters at home in that region stop"
    return ""


def _no_zones(parts: Sequence[Part]) -> str:
    if not any(part.zone for part in parts):
        return "It has no zones."
    if lacking := [part.name for part in parts if part.heard and not part.zone]:
        return f"Zones count once every server runs with one, and there is none for {listed(lacking)}."
    return f"All of them are in the zone {max(part.zone for part in parts)}."
