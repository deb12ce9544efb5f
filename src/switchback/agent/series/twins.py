"""Targets that are one process under several names. No I/O.

Names that resolve to one address, with the same port, path and parameters, are taken for one process until
their pages show otherwise, as those of virtual hosts do. Only the first in order is counted.
"""

from collections.abc import Iterable

from switchback.agent.series.points import Reading, Series

Place = tuple[str, int, str, str]
"""An IP address, a port, a path and a query."""


class Twins:
    def __init__(self) -> None:
        self._urls: dict[Place, set[str]] = {}
        self._places: dict[str, set[Place]] = {}
        self._last: dict[str, Reading] = {}
        self._fallen: dict[str, set[Series]] = {}
        """These are no evidence."""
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
        self._fallen.pop(url, None)
        self._apart = {pair for pair in self._apart if url not in pair}

    def of(self, url: str) -> set[str]:
        """Its other names."""
        others = {each for place in self._places.get(url, ()) for each in self._urls[place]} - {url}
        return {each for each in others if frozenset((url, each)) not in self._apart}

    def see(self, url: str, reading: Reading) -> None:
        if not (others := self.of(url)):
            return
        own, self._last[url] = self._last.get(url), reading
        if not own or own.page.started_us != reading.page.started_us:
            return
        before, now, fallen = _counts(own), _counts(reading), self._fallen.setdefault(url, set())
        fallen |= {series for series, count in before.items() if now.get(series, 0) < count}
        for other in others:
            if (its := self._last.get(other)) and own.high_us <= its.low_us and its.high_us <= reading.low_us:
                # One process's counts would lie between those that it gave before and after.
                between = _counts(its)
                fit = [
                    before.get(series, 0) <= between.get(series, 0) <= now.get(series, 0)
                    for series in (now.keys() | between.keys()) - fallen
                ]
                if its.page.started_us != own.page.started_us or fit.count(False) > fit.count(True):
                    self._apart.add(frozenset((url, other)))


def _counts(reading: Reading) -> dict[Series, float]:
    return {series: point.count for series, point in reading.page.points if point}
