"""What a seal is told of the processes that vanished, and of what went uncounted. No I/O."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

import msgspec

from switchback.agent.series.points import Series
from switchback.agent.series.stamps import Stamps
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wire.series import MAX_SELECTOR_CHARACTERS, MAX_UNCERTAIN, Uncertain, Vanishing, merged
from switchback.wire.source_names import without_secrets


class Loss(NamedTuple):
    process: str
    metric: str
    from_us: int
    to_us: int
    most: float
    """Infinite if nothing shows the process's pace."""


def name_of(target: Series) -> str:
    labels = dict(target.labels)
    parts = labels.get("job"), labels.get("pod") or labels.get("instance")
    return without_secrets(" ".join(filter(None, parts)) or "(no job or instance)")[:MAX_LABEL_CHARACTERS]


def vanishing(last_us: int, series: set[Series], by: str) -> Vanishing:
    names, shared = {each.name for each in series}, frozenset.intersection(*(each.labels for each in series))
    labels = ",".join(
        f"{label}={msgspec.json.encode(without_secrets(value)).decode()}"
        for label, value in sorted(shared, key=lambda pair: (pair[0] not in ("instance", "job", "pod"), pair))
        if label != by
    )
    selector = f"{names.pop() if len(names) == 1 else ''}{{{labels}}}"
    return Vanishing(last_us, selector[:MAX_SELECTOR_CHARACTERS], len(series))


def uncertain(losses: Iterable[Loss], stamps: Stamps, earliest_us: int) -> Iterator[Uncertain]:
    """The metrics that one process lost together get one span, which the ledger then counts once.

    It joins spans that touch, and gives every block of the result its whole count. Under steady churn they
    would all touch, so each is cut just before the edges of blocks and of kept windows.
    """
    events = defaultdict[tuple[str, int, int], dict[str, float]](dict)
    for process, metric, from_us, to_us, count in losses:
        events[process, from_us, to_us][metric] = count
    by_metrics = defaultdict[frozenset[str], list[Uncertain]](list)
    for (_, from_us, to_us), counts in events.items():
        span = max(from_us, earliest_us), to_us
        edges_us = set(stamps.edges_in((span[0], to_us + 1)))
        known = max((math.ceil(each) for each in counts.values() if each < MAX_UNCERTAIN), default=None)
        for start_us, end_us in pairwise(sorted({*span, *edges_us}) if span[0] < to_us else ()):
            before, after = ((known or 0) * (us - from_us) // (to_us - from_us) for us in (start_us, end_us))
            if before < after or known is None:
                piece = Uncertain("", start_us, end_us - (end_us in edges_us), known and after - before)
                by_metrics[frozenset(counts)].append(piece)
    for metrics, pieces in by_metrics.items():
        for piece in merged(pieces):
            yield from (msgspec.structs.replace(piece, metric=metric) for metric in sorted(metrics))
