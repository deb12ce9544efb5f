"""Which servers are near a node. It is told their regions, and measures how far each is. No I/O.

A region's distance is the quickest round trip that any of its servers has given, since a busy one only adds
to that. With one region, or none, every server is near.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, zip_longest

NEAR_US = 20_000
"""A node whose round trips are this quick looks no further. Zones of one region are nearer."""


class Nearness:
    def __init__(self, regions: Mapping[str, str]) -> None:
        self.regions = dict(regions)
        """By address."""
        self._trips_us: dict[str, int] = {}

    def region_of(self, address: str) -> str:
        return self.regions.get(address, "")

    def measured(self, address: str, trip_us: int) -> None:
        if region := self.region_of(address):
            self._trips_us[region] = min(trip_us, self._trips_us.get(region, trip_us))

    def trip_us(self, address: str) -> int | None:
        return self._trips_us.get(self.region_of(address))

    @property
    def nearest(self) -> str | None:
        """Of the regions that have been measured."""
        return min(self._trips_us, key=self._trips_us.__getitem__, default=None)

    def elsewhere(self, address: str, among: Iterable[str]) -> list[str]:
        """One server of each other region. There are none for an address that has no region."""
        firsts = {"": "", (here := self.region_of(address)): ""}
        for other in among if here else ():
            firsts.setdefault(self.region_of(other), other)
        return list(filter(None, firsts.values()))

    def in_turn(self, addresses: Sequence[str]) -> list[str]:
        """Two of the nearest region, then one of another, and so on, since a whole region can fall silent."""
        near = [address for address in addresses if self.region_of(address) == self.nearest]
        far = [address for address in addresses if address not in near]
        return list(filter(None, chain(*zip_longest(near[::2], near[1::2], far))))
