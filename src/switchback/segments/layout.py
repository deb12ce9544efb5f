"""Where a pack's copies go, and when they are enough. Writes, reads, repair and restore all ask here. No I/O.

Servers are ranked for each pack. The first gets a copy. Each further copy goes to the best of those whose
region has the fewest so far, and among them whose zone has. With no zones, that is just the ranking.

Zones count once every server has declared one. Until then, any of the others may be in any zone.

A pack whose name has a home is placed and judged among that region's servers alone, for as long as the
region is a home. After that it is like any other, so repair spreads it.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import islice

from blake3 import blake3

from switchback.segments.pack import home_of
from switchback.segments.store import Peer

COPIES = 3


def affinity(pack: str, server: str) -> bytes:
    """Rendezvous hashing: all servers agree on an order for each pack, and a change moves few packs."""
    return blake3(f"{pack}/{server}".encode()).digest(8)


def region_of(zone: str) -> str:
    """Of REGION/ZONE. Zones that name no region share one."""
    return zone.rpartition("/")[0]


def possible_homes(zones: Iterable[str]) -> list[str]:
    """The regions that have a zone for each copy, so that they can lose one and carry on."""
    counts = Counter(map(region_of, set(zones)))
    is_spread = len(counts) > 1 and "" not in counts
    return sorted(region for region, count in counts.items() if is_spread and count >= COPIES)


class Layout:
    """Given the zone of every server that has not been removed, whether or not it lives."""

    def __init__(self, zones: Mapping[str, str], copies_needed: int = 2, homes: Collection[str] = ()) -> None:
        self.zones = dict(zones) if all(zones.values()) and len(set(zones.values())) > 1 else {}
        """By server. Empty unless zones count, and there are several."""
        self._copies_needed = copies_needed
        self._copies = max(copies_needed, min(COPIES, len(zones)))
        self.homes: dict[str, Layout] = {
            home: _Home({n: zone for n, zone in zones.items() if region_of(zone) == home}, copies_needed)
            for home in possible_homes(zones.values())
            if home in homes
        }
        self._widest = self._spread(self.holders("", self.zones))

    @classmethod
    def of(cls, peers: Collection[Peer], copies_needed: int = 2) -> "Layout":
        homes = {region_of(peer.zone) for peer in peers if peer.in_home}
        return cls({peer.name: peer.zone for peer in peers}, copies_needed, homes)

    def at_home(self, region: str) -> "Layout":
        return self.homes.get(region, self)

    def for_pack(self, pack: str) -> "Layout":
        """The one that places and judges that pack."""
        return self.at_home(home_of(pack))

    @property
    def spans_regions(self) -> bool:
        return self._widest[0] > 1

    @property
    def needs(self) -> str:
        """What `is_safe` asks for, in words."""
        if self.spans_regions:
            return "in 2 regions"
        return "in 2 zones" if self.zones else f"on {self._copies_needed} server(s)"

    def order(
        self, pack: str, among: Iterable[str], rank: Callable[[str], int] = lambda _: 0
    ) -> Iterator[str]:
        """A low `rank` goes before the pack's own ranking, but never before the spread over zones."""
        if home := self.homes.get(home_of(pack)):
            among = list(among)
            yield from home.order(pack, among, rank)
            among = [name for name in among if name not in home.zones]
        left = sorted(among, key=lambda name: (rank(name), affinity(pack, name)))
        regions, zones = Counter[str](), Counter[str]()

        def crowding(name: str) -> tuple[int, int]:
            zone = self.zones.get(name, "")
            return regions[region_of(zone)], zones[zone]

        while self.zones and left:
            left.remove(name := min(left, key=crowding))
            zones[zone := self.zones.get(name, "")] += 1
            regions[region_of(zone)] += 1
            yield name
        yield from left

    def holders(self, pack: str, among: Iterable[str], rank: Callable[[str], int] = lambda _: 0) -> list[str]:
        return list(islice(self.for_pack(pack).order(pack, among, rank), COPIES))

    def is_safe(self, holders: Collection[str]) -> bool:
        """Whether copies on these outlast any one server, zone or region. An acknowledgement needs that."""
        regions, zones = self._spread(holders)
        is_spread = not self.zones or (regions if self.spans_regions else zones) > 1
        return len(holders) >= self._copies_needed and is_spread

    def is_whole(self, holders: Collection[str]) -> bool:
        """Whether repair has nothing to add."""
        (regions, zones), (most_regions, most_zones) = self._spread(holders), self._widest
        return len(holders) >= self._copies and regions >= most_regions and zones >= most_zones

    def _spread(self, names: Iterable[str]) -> tuple[int, int]:
        """Over how many regions, and how many zones."""
        zones = {self.zones[name] for name in names if name in self.zones}
        return len(set(map(region_of, zones))), len(zones)


class _Home(Layout):
    """Of one region's servers. It gives no copy to any other."""

    def order(
        self, pack: str, among: Iterable[str], rank: Callable[[str], int] = lambda _: 0
    ) -> Iterator[str]:
        return super().order(pack, filter(self.zones.__contains__, among), rank)


def layout_follower(peers: Callable[[], Collection[Peer]], copies_needed: int) -> Callable[[], Layout]:
    """Gives the same object for as long as the servers, their zones and the homes are the same."""
    known: dict[str, tuple[str, bool]] = {}
    layout = Layout({}, copies_needed)

    def current() -> Layout:
        nonlocal known, layout
        present = peers()
        if (places := {peer.name: (peer.zone, peer.in_home) for peer in present}) != known:
            known, layout = places, Layout.of(present, copies_needed)
        return layout

    return current
