"""What the sources of one agent show about each other. No I/O, and no clock."""

from collections import OrderedDict, defaultdict
from functools import lru_cache

from switchback.agent.series.points import MAX_SERIES, Labels, Point, Reading, Series, identity_of
from switchback.agent.series.rules import Term
from switchback.wire.series import SeriesRule

INHERITED = (
    "began in another process, as before a fork, so its first value is not counted. Set up its metrics in "
    "each worker, after the fork"
)


class Peers:
    def __init__(self) -> None:
        self.possible: dict[Term, set[object]] = defaultdict(set)
        """The sources that have shown that each could match. See `Matching.forget`."""
        self.meanings: dict[tuple[SeriesRule, str], set[str]] = defaultdict(set)
        """The kinds and units that each of a rule's names has stood for."""
        self._starts: OrderedDict[int, object] = OrderedDict()
        self._points: OrderedDict[int, object] = OrderedDict()
        """Each with the first source to have had it."""
        self._latest: OrderedDict[int, object] = OrderedDict()
        """The last source to have had each series with its start."""

    def keep_only(self, rules: frozenset[SeriesRule]) -> None:
        """A later experiment with the same rule must not go by what an earlier one met."""
        for term in list(self.possible):
            if term.rule not in rules:
                del self.possible[term]
        for key in list(self.meanings):
            if key[0] not in rules:
                del self.meanings[key]

    def is_inherited(self, source: object, series: Series, point: Point, reading: Reading) -> bool:
        """Another source has had this series with this start, as a parent has before its children."""
        if _sdk_of(series.shared) is None or (_is_coarse(point) and not reading.whole) or not point.start_us:
            return False
        process_us = reading.page.started_us if _is_coarse(point) else 0
        return _first(self._starts, (identity_of(series), point.start_ns, process_us), source) is not source

    def is_copy(self, source: object, series: Series, point: Point) -> bool:
        """Another source has had this very point from an SDK, as when two Collectors pass it on."""
        if not _sdk_of(series.shared) or (_is_coarse(point) and not (point.start_us and point)):
            return False
        key = identity_of(series), point.start_ns, point.end_us, point.count
        return _first(self._points, key, source) is not source

    def takes_over(self, source: object, series: Series, point: Point) -> bool:
        """Another source was the last to have this series with this start, as behind a load balancer."""
        if not _sdk_of(series.shared) or point.delta or point.start_us % 1000 == 0:
            return False
        key = identity_of(series), point.start_ns
        last, self._latest[hash(key)] = _first(self._latest, key, source), source
        return last is not source


def _first(kept: OrderedDict[int, object], key: tuple[object, ...], source: object) -> object:
    if len(kept) > 2 * MAX_SERIES:
        kept.popitem(last=False)
    return kept.setdefault(hash(key), source)


def _is_coarse(point: Point) -> bool:
    """Its times are in whole milliseconds, as in Node.js, so processes share one by chance."""
    return point.start_us % 1000 == point.end_us % 1000 == 0


@lru_cache(4096)
def _sdk_of(shared: Labels) -> str | None:
    """Its language, if it says. None if a Collector made it of spans, giving many resources one time."""
    labels = dict(shared)
    if labels.get("otel_scope_name", "").endswith("connector"):
        return None
    return labels.get("telemetry_sdk_language", "")
