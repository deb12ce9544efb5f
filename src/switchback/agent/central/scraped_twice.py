"""The series that may be copies, under a label that was not said to be a replica's. No I/O, and no clock.

Each scraper of a process stores one `up` for it. So if a process has two at a time, its series that differ
only as those do are either copies, or of two targets under one name. Nothing says which, so neither counts.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from operator import itemgetter

from switchback.agent.central.stored import Process, Stored, process_of
from switchback.agent.series.points import UP, Labels, Series

TARGETS = UP.name, "target_info"
"""One of these comes with each process that is scraped, or that pushes by OTLP."""
NO_TARGETS = (
    "Prometheus has no `up` for this cluster, so its replicas' copies cannot be found, and nothing is "
    "counted. Keep `up`, or give --replica-label (any unused name, if there are no replicas)"
)


def scraped_twice(found: Sequence[tuple[Series, Stored]]) -> dict[Series, str]:
    """Each with what to do about it."""
    ups = [each for each in found if each[0].name == UP.name]
    by_process = _labels_between_scrapers(ups)
    if not (suspects := set[str]().union(*by_process.values())):
        return {}
    # What a rule records, or a gateway passes on, has no `up`. It has the scraper's own labels, as all do.
    external = suspects.intersection(*(dict(series.labels) for series, _ in ups))
    alike = defaultdict[tuple[str, Labels], set[Series]](set)
    for series in {series for series, _ in found}:
        if labels := by_process.get(process_of(series), external):
            alike[series.name, frozenset(each for each in series.labels if each[0] not in labels)].add(series)
    refused = dict[Series, str]()
    for first, *others in alike.values():
        if others:
            label = min(first.labels ^ others[0].labels)[0]
            why = (
                f"One job and instance is scraped twice, under the label {label}, so it is not counted. Give "
                f"--replica-label {label} if those are copies, or else give each target its own instance"
            )
            refused |= dict.fromkeys((first, *others), why)
    return refused


def _labels_between_scrapers(ups: list[tuple[Series, Stored]]) -> dict[Process, set[str]]:
    """A target whose labels change has one `up` after the other. Two pods are never one process."""
    lives = defaultdict[tuple[Process, str, str], list[tuple[float, float, Labels]]](list)
    for series, stored in ups:
        if times_s := [each.time_s for each in stored.values if each.value != "NaN"]:
            labels = dict(series.labels)
            pod = process_of(series), labels.get("namespace", ""), labels.get("pod", "")
            lives[pod].append((times_s[0], times_s[-1], series.labels))
    by_process = {process: set[str]() for process, _, _ in lives}
    for (process, _, _), its in lives.items():
        for (_, to_s, one), (from_s, _, other) in pairwise(sorted(its, key=itemgetter(0, 1))):
            if from_s <= to_s:
                by_process[process].update(label for label, _ in one ^ other)
    return by_process
