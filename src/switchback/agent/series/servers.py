"""What a source's `up` gauges say of the servers that its series are read from. No I/O.

An exporter gives `NAME_up` for the server of its series `NAME_...`, with labels that tell them apart if it
has several. A Collector, or a federating Prometheus, gives `up` for series of any name. Each is 0 while its
server is down.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

from switchback.agent.series.points import MAX_SERIES, UP, Labels, Reading, Series

UP_NAME = re.compile(r"(?:[A-Za-z0-9]++_)?up")


class Down:
    """Some servers that cannot be reached. It contains their series."""

    def __init__(self, ups: Iterable[Series] = ()) -> None:
        """Each is given by its `up`, with only the labels that its series have too."""
        self._ups = set(ups)
        self._labels: dict[str, set[frozenset[str]]] = defaultdict(set)
        for up in self._ups:
            self._labels[up.name].add(frozenset(label for label, _ in up.labels))

    def __bool__(self) -> bool:
        return bool(self._ups)

    def __contains__(self, series: Series) -> bool:
        return bool(self._ups) and not self._ups.isdisjoint(self._ups_of(series))

    def without_servers_of(self, moving: Iterable[Series]) -> "Down":
        return Down(self._ups.difference(*map(self._ups_of, moving))) if self else self

    def _ups_of(self, series: Series) -> Iterator[Series]:
        for name in {UP.name, f"{series.name.partition('_')[0]}_{UP.name}"} - {series.name}:
            for labels in self._labels.get(name, ()):
                yield Series(name, frozenset(pair for pair in series.labels if pair[0] in labels))


class Servers:
    def __init__(self) -> None:
        self._ups: dict[str, dict[Labels, bool]] = {}
        self._reached: set[tuple[str, str]] = set()
        """The labels of those that have been up. One of several that never was has not died."""

    def see(self, reading: Reading) -> Down:
        ups: dict[str, dict[Labels, bool]] = defaultdict(dict)
        for series, is_up in reading.page.ups.items():
            ups[series.name][series.labels] = is_up
            if is_up and len(self._reached) < MAX_SERIES:
                self._reached |= series.labels
        # The rest of an export may come in another request.
        self._ups = ups if reading.whole or len(self._ups) > MAX_SERIES else self._ups | ups
        return Down(Series(name, own) for name, its in self._ups.items() for own in self._down_among(its))

    def _down_among(self, ups: dict[Labels, bool]) -> list[Labels]:
        if not any(ups.values()):
            return [frozenset()]
        common = frozenset.intersection(*ups)
        return [each - common for each, is_up in ups.items() if not is_up and each <= self._reached]
