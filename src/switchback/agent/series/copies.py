"""Points that come twice under different resources, as through two Collectors. No I/O, and no clock.

Collectors may cut an export at different places, so it is compared point by point. Two resources whose values
have ever differed are no copies. Until then, an equal count may be a copy, but proves nothing: a Collector
may make several resources of one export, and two providers in Node.js often share a millisecond. Equal gauges
are too common to raise a doubt by themselves.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from switchback.agent.series.otlp import Export, Identity, Resource
from switchback.agent.series.points import (
    MAX_SERIES,
    Page,
    Point,
    Series,
    identity_of,
    is_coarse,
    language_of,
)

COPIED = (
    "came twice with equal times and values, under different resources, so it may be a copy. Send it through "
    "one Collector, and give each provider its own service.instance.id"
)
_KEPT, _NAMES_KEPT = 2 * MAX_SERIES, 4
_NEAR_US = [ms * 1000 for ms in range(-20, 21) if ms]


@dataclass
class Likeness:
    """Of one resource in one request, to those of other names."""

    apart: set[str] = field(default_factory=set)
    """They may not be of its process."""
    repeated: dict[str, set[int]] = field(default_factory=lambda: defaultdict(set))
    """By name, the keys of its points that may be copies."""
    has_points: bool = False
    """That any rule reads."""


class Copies:
    def __init__(self) -> None:
        self._seen: OrderedDict[int, tuple[tuple[str, int], ...]] = OrderedDict()
        """By key, the first few names that had the point, each with a hash of its value."""
        self._alike: OrderedDict[frozenset[str], bool] = OrderedDict()
        """By pair of names: True once a count was equal, and False for good once a value differed."""

    def compare(
        self, resources: dict[str, Resource], exports: dict[str, list[Export]]
    ) -> dict[str, Likeness]:
        found = {name: self._compare(name, each.identity, exports[name]) for name, each in resources.items()}
        for name, likeness in found.items():
            likeness.repeated = {
                other: keys
                for other, keys in likeness.repeated.items()
                if self._alike.get(frozenset((name, other)))
            }
        for kept in self._seen, self._alike:
            while len(kept) > _KEPT:
                kept.popitem(last=False)
        return found

    def _compare(self, name: str, identity: Identity, exports: list[Export]) -> Likeness:
        likeness, has_id = Likeness(), bool(identity[-1])
        for page in (each.page for each in exports):
            for series, point, is_counter in _points(page):
                likeness.has_points = True
                if (language := language_of(series.shared)) is None or not (has_id or language):
                    continue
                key = _key(identity, series, point)
                equal, unequal = self._note(name, key, hash((point.count, repr(point.total))))
                likeness.apart |= unequal
                for other in equal if point or not is_counter else ():
                    likeness.repeated[other].add(key)
                    if is_counter:
                        self._alike.setdefault(frozenset((name, other)), True)
            if has_id and page.points and is_coarse(page.points[0][1].end_us):
                likeness.apart |= self._a_moment_apart(name, identity, *page.points[0])
        return likeness

    def _note(self, name: str, key: int, value: int) -> tuple[set[str], set[str]]:
        """Return the other names that have had this point with this value, and those with another."""
        earlier = self._seen.get(key, ())
        if len(earlier) < _NAMES_KEPT and (name, value) not in earlier:
            self._seen[key] = (*earlier, (name, value))
        equal = {other for other, its in earlier if other != name and its == value}
        # One name may have several such points, if a Collector has dropped the attribute that parted them.
        names = {other for other, _ in earlier}
        unequal = names - equal if name not in names else set()
        self._alike.update((frozenset((name, other)), False) for other in unequal)
        return equal, unequal

    def _a_moment_apart(self, name: str, identity: Identity, series: Series, point: Point) -> set[str]:
        """Those that have had its series at nearly its time, and so by a timer of their own."""

        def names(later_us: int) -> set[str]:
            key = _key(identity, series, Point(end_us=point.end_us + later_us))
            return {each for each, _ in self._seen.get(key, ())}

        self._note(name, _key(identity, series, Point(end_us=point.end_us)), 0)
        near = (each for later_us in _NEAR_US if name not in (its := names(later_us)) for each in its)
        return set(near) - names(0)


def refuse_copies(page: Page, identity: Identity, keys: set[int]) -> None:
    copies = {series for series, point, _ in _points(page) if _key(identity, series, point) in keys}
    page.refused |= dict.fromkeys(copies, COPIED)
    page.points = [each for each in page.points if each[0] not in copies]
    page.levels = [each for each in page.levels if each[0] not in copies]
    page.has_copies = bool(copies)


def _points(page: Page) -> Iterator[tuple[Series, Point, bool]]:
    """Each with whether it is a counter's."""
    yield from ((series, point, True) for series, point in page.points)
    yield from ((series, point, False) for series, point in page.levels)


def _key(identity: Identity, series: Series, point: Point) -> int:
    return hash((identity, identity_of(series), point.start_us, point.end_us))
