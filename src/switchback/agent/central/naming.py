"""What a seal is told of the series that vanished, and of what went uncounted. No I/O."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

import msgspec

from switchback.agent.central.stored import Process, process_of
from switchback.agent.central.tracks import Loss
from switchback.agent.series.points import Series
from switchback.agent.series.rules import Rules
from switchback.agent.series.stamps import Stamps
from switchback.spans import Span
from switchback.wire.series import MAX_SELECTOR_CHARACTERS, MAX_UNCERTAIN, Uncertain, Vanishing, merged
from switchback.wire.source_names import without_secrets


def vanishings(ended: Iterable[tuple[Series, int]], by: str) -> list[Vanishing]:
    """The series that one process lost at once are one event, however many they are."""
    events = defaultdict[tuple[int, Process], set[Series]](set)
    for series, last_us in ended:
        events[last_us, process_of(series)].add(series)
    return sorted(Vanishing(last_us, _selector(its, by), len(its)) for (last_us, _), its in events.items())


def _selector(series: set[Series], by: str) -> str:
    names, shared = {each.name for each in series}, frozenset.intersection(*(each.labels for each in series))
    labels = ",".join(
        f"{label}={msgspec.json.encode(without_secrets(value)).decode()}"
        for label, value in sorted(shared, key=lambda pair: (pair[0] not in ("instance", "job", "pod"), pair))
        if label != by
    )
    return f"{names.pop() if len(names) == 1 else ''}{{{labels}}}"[:MAX_SELECTOR_CHARACTERS]


def uncertain(losses: Iterable[Loss], rules: Rules, stamps: Stamps, earliest_us: int) -> Iterator[Uncertain]:
    """Each span has a count, since a stream is a whole cluster, and a pod is only a part of that.

    The ledger joins spans that touch, and gives every block of the result its whole count. Under steady churn
    they would all touch, so each is cut just before the edges of blocks and of kept windows.
    """
    by_span = defaultdict[Span, Counter[str]](Counter)
    for series, from_us, to_us, amount in losses:
        for rule, is_per in {use[:2] for use in rules.uses(series) if amount}:
            makes_rows = (is_per or not rule.per) and not rule.spread_us
            by_span[from_us, to_us][rule.metric] += math.ceil(amount) * makes_rows
    by_metrics = defaultdict[frozenset[str], list[Uncertain]](list)
    for (from_us, to_us), counts in by_span.items():
        span = max(from_us, earliest_us), to_us
        edges_us = set(stamps.edges_in((span[0], to_us + 1)))
        count = min(max(*counts.values(), 1), MAX_UNCERTAIN)
        for start_us, end_us in pairwise(sorted({*span, *edges_us}) if span[0] < to_us else ()):
            before, after = (count * (at_us - from_us) // (to_us - from_us) for at_us in (start_us, end_us))
            if before < after:
                piece = Uncertain("", start_us, end_us - (end_us in edges_us), after - before)
                by_metrics[frozenset(counts)].append(piece)
    for metrics, pieces in by_metrics.items():
        for piece in merged(pieces):
            yield from (msgspec.structs.replace(piece, metric=metric) for metric in sorted(metrics))
