"""Targets that are one process under several names. No I/O.

Names that resolve to one address, with the same port, path and parameters, are taken for one process until
their pages show otherwise, as those of virtual hosts do. Only the first in order is counted.
"""

from collections.abc import Iterable

from switchback.agent.series.points import Reading

Place = tuple[str, int, str, str]
"""An IP address, a port, a path and a query."""


class Twins:
    def __init__(self) -> None:
        self._urls: dict[Place, set[str]] = {}
        self._places: dict[str, set[Place]] = {}
        self._last: dict[str, Reading] = {}
        self._apart: set[frozenset[str]] = set()

    def add(self, url: str, places: Iterable[Place]) -> None:
        self._places[url] = set(places)
        for place in self._places[url]:
            self._urls.setdefault(place, set()).add(url)

    def remove(self, url: str) -> None:
        for place in self._places.pop(url, ()):
            self._urls[place].remove(url)
            if not self._urls[place]:
                del self._urls[place]
        self._last.pop(url, None)
        self._apart = {pair for pair in self._apart if url not in pair}

    def of(self, url: str) -> set[str]:
        """Its other names."""
        others = {each for place in self._places.get(url, ()) for each in self._urls[place]} - {url}
        return {each for each in others if frozenset((url, each)) not in self._apart}

    def see(self, url: str, reading: Reading) -> None:
        if not (others := self.of(url)):
            return
        own, self._last[url] = self._last.get(url), reading
        if own and _follows(reading, own):  # Or else it has restarted, and cannot be compared yet.
            earlier = ((each, self._last.get(each)) for each in others)
            self._apart |= {
                frozenset((url, each))
                for each, its in earlier
                if its and own.high_us <= its.low_us and its.high_us <= reading.low_us
                if not (_follows(its, own) and _follows(reading, its))
            }


def _follows(later: Reading, earlier: Reading) -> bool:
    """Whether one process can have given both."""
    now, before = dict(later.page.points), earlier.page.points
    grown = [now[series].count >= point.count for series, point in before if series in now]
    return later.page.started_us == earlier.page.started_us and all(grown) and bool(grown or not before)
