"""The series that may be copies, under a label that was not said to be a replica's. No I/O, and no clock.

Each scraper of a process stores one `up` for it. So if an instance has two at a time, its series that differ
only as those do are either copies, or of two targets under one name. Nothing says which, so neither counts.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations
from typing import NamedTuple

from switchback.agent.central.stored import Stored, address_of
from switchback.agent.series.points import UP, Labels, Series

TARGETS = UP.name, "target_info"
"""One of these comes with each process that is scraped, or that pushes by OTLP."""
NO_TARGETS = (
    "Prometheus has no `up` for this cluster, so its replicas' copies cannot be found, and nothing is "
    "counted. Keep `up`, or give --replica-label (any unused name, if there are no replicas)"
)
_TWO_JOBS = "One instance is scraped by two jobs, so it is not counted. Choose one in the selector, with job="
_TWO_SCRAPERS = (
    "One job and instance is scraped twice, under the label {0}, so it is not counted. Give "
    "--replica-label {0} if those are copies, or else give each target its own instance"
)


class Alike(NamedTuple):
    series: list[Series]
    what_to_do: str


class _Life(NamedTuple):
    from_s: float
    to_s: float
    labels: Labels


def scraped_twice(found: Sequence[tuple[Series, Stored]]) -> Iterator[Alike]:
    ups = [each for each in found if each[0].name == UP.name]
    by_instance = _labels_between_scrapers(ups)
    if not (suspects := set[str]().union(*by_instance.values())):
        return
    # What a rule records, or a gateway passes on, has no `up`. It has the scraper's own labels, as all do.
    external = suspects.intersection(*(dict(series.labels) for series, _ in ups)) - {"job"}
    alike = defaultdict[tuple[str, Labels], set[Series]](set)
    for series in {series for series, _ in found}:
        if labels := by_instance.get(address_of(series)[1], external):
            alike[series.name, frozenset(each for each in series.labels if each[0] not in labels)].add(series)
    for first, *others in alike.values():
        if others:
            labels = {label for label, _ in first.labels ^ others[0].labels}
            yield Alike([first, *others], _TWO_JOBS if "job" in labels else _TWO_SCRAPERS.format(min(labels)))


def _labels_between_scrapers(ups: list[tuple[Series, Stored]]) -> dict[str, set[str]]:
    """By instance. A target whose labels change has one `up` after the other. Two pods are two processes."""
    lives = defaultdict[str, dict[tuple[str, str] | None, list[_Life]]](lambda: defaultdict(list))
    for series, stored in ups:
        if times_s := [each.time_s for each in stored.values if each.value != "NaN"]:
            labels = dict(series.labels)
            pod = (labels.get("namespace", ""), labels["pod"]) if "pod" in labels else None
            lives[address_of(series)[1]][pod].append(_Life(times_s[0], times_s[-1], series.labels))
    by_instance = {instance: set[str]() for instance in lives}
    for instance, by_pod in lives.items():
        for pod, its in by_pod.items():
            for one, other in combinations(its + (by_pod.get(None, []) if pod else []), 2):
                if one.from_s <= other.to_s and other.from_s <= one.to_s:
                    by_instance[instance].update(label for label, _ in one.labels ^ other.labels)
    return by_instance
