"""Targets that are one server under several names, of which one counts. No I/O.

There are three kinds of evidence. Names that resolve to one address, with the same port, path and parameters,
are taken for one process until their pages show otherwise, as those of virtual hosts do. Exporters may give
their server's run id. And targets that look alike are compared in a probe.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field

from switchback.agent.series.duplicate_probe import Likeness
from switchback.agent.series.points import Reading, Series

Place = tuple[str, int, str, str]
"""An IP address, a port, a path and a query."""
_RECOUNTED_EVERY = 16
"""Readings, for those that a probe took for duplicates."""


@dataclass
class _Name:
    places: set[Place]
    last: Reading | None = None
    fallen: set[Series] = field(default_factory=set)
    """These are no evidence."""
    apart: set[str] = field(default_factory=set)
    """Virtual hosts at its places."""
    server: str = ""
    said_server: str = ""
    """The first is presumed from a duplicate's page, until it has been read again."""
    likeness: Likeness | None = None
    matches: dict[str, bool] = field(default_factory=dict)
    """Its duplicates by probe, each with whether that is sure."""
    duplicate_probe_in: float = 0
    """So many readings from now, it needs one."""
    counts: bool = False
    is_anothers: bool = False
    """Another agent owns it."""
    covered_us: int = 0
    """Until when another name has counted for it."""


class DuplicateTargets:
    def __init__(self) -> None:
        self._names: dict[str, _Name] = {}
        self._urls: dict[Hashable, set[str]] = defaultdict(set)
        """By place, by run id and by likeness."""

    def add(self, url: str, places: Iterable[Place]) -> None:
        self._names[url] = _Name(set(places))
        for place in self._names[url].places:
            self._move(url, None, place)

    def remove(self, url: str) -> None:
        self.retire(url)
        name = self._names.pop(url)
        for key in *name.places, name.server, name.likeness:
            self._move(url, key, None)
        for other in name.apart | name.matches.keys():
            self._names[other].apart.discard(url)
            self._names[other].matches.pop(url, None)

    def retire(self, url: str) -> None:
        """It has stopped counting, so another name may begin."""
        if (name := self._names[url]).counts and name.last:
            for other in self.of(url):
                self._names[other].covered_us = name.last.low_us
        name.counts, name.is_anothers, name.duplicate_probe_in = False, False, 0

    def of(self, url: str) -> set[str]:
        """Its other names."""
        name = self._names[url]
        return (self._at_its_places(url) | self._urls.get(name.server, set()) | name.matches.keys()) - {url}

    def note_anothers(self, url: str) -> None:
        self._names[url].counts, self._names[url].is_anothers = False, True

    def leader_of(self, url: str) -> str:
        """The name that counts for it. That is itself, from now on, unless another already does.

        Between agents that each own some of the names, the first in order counts.
        """
        name, others = self._names[url], ((each, self._names[each]) for each in self.of(url))
        leader = min(
            (each for each, its in others if its.counts or (its.is_anothers and each < url)), default=url
        )
        name.is_anothers = False
        name.counts, name.covered_us = leader == url, name.covered_us * (leader == url)
        return leader

    def covered_us(self, url: str) -> int:
        """Until when a name that has stopped counted for this one. 0 if none did."""
        return self._names[url].covered_us

    def shared(self, url: str, other: str) -> set[str]:
        """The names of the series that both have from one server."""
        name, page = self._names[url], last.page if (last := self._names[other].last) else None
        prefix = name.likeness.prefix if name.likeness and other not in self._at_its_places(url) else ""
        its = [*(series for series, _ in page.points + page.levels), *page.refused] if page else []
        return {series.name for series in its if series.name.startswith(prefix)}

    def is_sure(self, url: str, other: str) -> bool:
        return self._names[url].matches.get(other, True) or other in self._at_its_places(url)

    def see(self, url: str, reading: Reading, likeness: Likeness | None = None) -> None:
        name, server = self._names[url], reading.page.server
        if likeness and likeness != name.likeness:
            self._move(url, name.likeness, likeness)
            name.likeness, name.duplicate_probe_in = likeness, 0
        if server:
            is_new = server != name.said_server
            for each in {url, *(self._urls.get(name.server, ()) if is_new else ())}:
                self._move(each, self._names[each].server, server)
                self._names[each].server = server
            name.said_server = server
        own, name.last, name.duplicate_probe_in = name.last, reading, name.duplicate_probe_in - 1
        if own and own.page.started_us != reading.page.started_us:
            name.duplicate_probe_in = 0
        elif own and (others := self._at_its_places(url) - {url}):
            self._compare(url, own, reading, others)

    def duplicate_probe_for(self, url: str) -> tuple[Likeness, set[str]] | None:
        """The targets to compare, if this one has counted something and may be another name for one."""
        name = self._names[url]
        if name.duplicate_probe_in > 0 or name.server or not (name.likeness and _has_counted(name)):
            return None
        if len(urls := self._urls[name.likeness]) > 1:
            return name.likeness, set(urls)
        name.duplicate_probe_in = float("inf")
        return None

    def awaits_duplicate_probe(self, url: str) -> bool:
        return (
            url in self._names and self._names[url].duplicate_probe_in <= 0 and _has_counted(self._names[url])
        )

    def note_duplicate_probe(self, url: str, answered: set[str], matches: dict[str, bool]) -> None:
        name = self._names[url]
        for other in answered & self._names.keys() - {url}:
            for one, its in (name, other), (self._names[other], url):
                one.matches.pop(its, None)
                one.matches |= {its: matches[other]} if other in matches else {}
        name.duplicate_probe_in = _RECOUNTED_EVERY if name.matches or url not in answered else float("inf")
        if name.likeness and not name.likeness.prefix:  # Workers that were forked together soon differ.
            for each in (other for other, is_sure in name.matches.items() if not is_sure):
                name.duplicate_probe_in, self._names[each].duplicate_probe_in = (
                    1,
                    min(self._names[each].duplicate_probe_in, 1),
                )

    def _at_its_places(self, url: str) -> set[str]:
        name = self._names[url]
        return {each for place in name.places for each in self._urls[place]} - name.apart

    def _move(self, url: str, old: Hashable, new: Hashable) -> None:
        if old:
            self._urls[old].remove(url)
            if not self._urls[old]:
                del self._urls[old]
        if new:
            self._urls[new].add(url)

    def _compare(self, url: str, own: Reading, reading: Reading, others: set[str]) -> None:
        before, now, name = _counts(own), _counts(reading), self._names[url]
        name.fallen |= {series for series, count in before.items() if now.get(series, 0) < count}
        for other in others:
            its = self._names[other].last
            if its and own.high_us <= its.low_us and its.high_us <= reading.low_us:
                # One process's counts would lie between those that it gave before and after.
                between = _counts(its)
                fit = [
                    before.get(series, 0) <= between.get(series, 0) <= now.get(series, 0)
                    for series in (now.keys() | between.keys()) - name.fallen
                ]
                if its.page.started_us != own.page.started_us or fit.count(False) > fit.count(True):
                    name.apart.add(other)
                    self._names[other].apart.add(url)


def _counts(reading: Reading) -> dict[Series, float]:
    return {series: point.count for series, point in reading.page.points if point}


def _has_counted(name: _Name) -> bool:
    """Processes that were born together and have served nothing are too alike. Exporters' servers are not."""
    if name.likeness and name.likeness.prefix and name.last and name.last.page.levels:
        return True
    return bool(name.last and any(point for _, point in name.last.page.points))
