"""What the sources of one agent show about each other. No I/O, and no clock."""

from collections import OrderedDict, defaultdict
from collections.abc import Hashable
from functools import lru_cache
from typing import NamedTuple

from switchback.agent.series.kin import Kin, Pairing
from switchback.agent.series.points import MAX_SERIES, Labels, Point, Reading, Series, identity_of
from switchback.agent.series.rules import Term
from switchback.wire.series import SeriesRule

INHERITED = (
    "began in another process, as before a fork, so its first value is not counted. Set up its metrics in "
    "each worker, after the fork"
)
_OF_A_PROCESS = "process_pid", "container_id", "k8s_pod_name", "k8s_pod_uid"
"""No Collector gives one process two values of these."""


class _Holder(NamedTuple):
    source: object
    resource: Labels

    def may_repeat(self, other: "_Holder", point: Point) -> bool:
        """Both have this point's times. Processes that say they are two share a millisecond by chance."""
        if other.source is self.source:
            return False
        own, its = dict(self.resource), dict(other.resource)
        are_two = any(own[key] != its[key] for key in _OF_A_PROCESS if key in own and key in its)
        return not (are_two and (point.start_us or point.end_us) % 1000 == 0)


class Peers:
    def __init__(self) -> None:
        self.possible: dict[Term, set[object]] = defaultdict(set)
        """The sources that have shown that each could match. See `Matching.forget`."""
        self.meanings: dict[tuple[SeriesRule, str], set[str]] = defaultdict(set)
        """The kinds and units that each of a rule's names has stood for."""
        self.kins: dict[tuple[Pairing, Hashable], Kin] = {}
        self.taken_up_us: dict[str, int] = {}
        """When a page last gained each gauge that it had lacked, unless it has lost it again."""
        self._starts: OrderedDict[int, _Holder] = OrderedDict()
        """Each with the first source to have had it."""

    def keep_only(self, rules: frozenset[SeriesRule]) -> None:
        """A later experiment with the same rule must not go by what an earlier one met."""
        for term in list(self.possible):
            if term.rule not in rules:
                del self.possible[term]
        for key in list(self.meanings):
            if key[0] not in rules:
                del self.meanings[key]
        for pairing, kind in list(self.kins):
            if pairing.side.rule not in rules:
                del self.kins[pairing, kind]

    def is_inherited(self, source: object, series: Series, point: Point, reading: Reading) -> bool:
        """Another source has had this series with this start, as a parent has before its children."""
        is_known_apart = not reading.whole and bool(reading.line or not reading.page.is_anonymous)
        if _sdk_of(series.shared) is None or (_is_coarse(point) and is_known_apart) or not point.start_us:
            return False
        process_us = reading.page.started_us if _is_coarse(point) else 0
        own = _Holder(source, series.shared)
        return own.may_repeat(
            _first(self._starts, (identity_of(series), point.start_ns, process_us), own), point
        )


def _first(kept: OrderedDict[int, _Holder], key: tuple[object, ...], own: _Holder) -> _Holder:
    if len(kept) > 2 * MAX_SERIES:
        kept.popitem(last=False)
    return kept.setdefault(hash(key), own)


def is_rounded(series: Series, point: Point) -> bool:
    """An SDK timed it in whole milliseconds."""
    return _is_coarse(point) and bool(_sdk_of(series.shared))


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
