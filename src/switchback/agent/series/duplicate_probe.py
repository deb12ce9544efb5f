"""Which of some look-alike targets show one server's counters. No I/O.

All are read at once, and then all again. One server's counts, under any name, lie between its counts of the
two rounds. Two servers, read that close together, differ in some counter of their pages.
"""

import re
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from switchback.agent.series.points import Page

Counts = dict[bytes, float]
"""By the text before a line's value."""

_SURE = 4
"""So many different counts do not agree by chance."""
_CPU, _OWN_CPU_S = b"process_cpu_seconds_total", 1.0
"""Forked workers begin with the same counts, and no CPU time. So much of it has set them apart."""
_DECLARED = re.compile(rb"^# TYPE (\S+) counter", re.MULTILINE)
_SAMPLE = re.compile(rb"^(([\w:]+)(?:\{.*?\})?) (\d++\.?\d*+(?:[eE][+-]?\d+)?)(?=\s|\Z)", re.MULTILINE)
_COUNTING = b"_total", b"_count", b"_sum", b"_created"
_EXPORTERS_OWN = re.compile(rb"exporter|scrape")


class Likeness(NamedTuple):
    """What two names for one server have in common, and other targets may have too."""

    prefix: str
    """Of the names of an exporter's series that are its server's. Empty if the page is a process's own."""
    started_us: int = 0


def likeness_of(page: Page) -> Likeness | None:
    """An exporter has the gauge `NAME_up`."""
    for stem in {series.name.partition("_")[0] for series, _ in page.points + page.levels}:
        if f"{stem}_" in page.exported:
            return Likeness(f"{stem}_")
    started_us = page.started_us or min((point.start_us for _, point in page.points), default=0)
    return Likeness("", started_us) if started_us or page.uptime_s is not None else None


def counts_of(body: bytes, likeness: Likeness) -> Counts:
    declared, prefix = set(_DECLARED.findall(body)), likeness.prefix.encode()
    return {
        head: float(value)
        for head, name, value in _SAMPLE.findall(body)
        if (name.endswith(_COUNTING) or name in declared)
        and (not prefix or (name.startswith(prefix) and not _EXPORTERS_OWN.search(name)))
    }


def duplicate_targets_among(
    first: Mapping[str, Counts], second: Mapping[str, Counts], url: str, likeness: Likeness
) -> Iterator[tuple[str, bool]]:
    """The other names of one target, each with whether the evidence is beyond chance."""
    for other in first.keys() & second.keys() - {url}:
        pages, values = (first[url], second[other], first[other], second[url]), set()
        for head in pages[0]:
            if all(head in each for each in pages):
                own, its_later, its, own_later = (each[head] for each in pages)
                if own <= own_later and its <= its_later and (own > its_later or its > own_later):
                    break
                values.add(own)
        else:
            if count := len(values - {0}):
                yield (
                    other,
                    count >= _SURE and (bool(likeness.prefix) or first[url].get(_CPU, 0) >= _OWN_CPU_S),
                )
