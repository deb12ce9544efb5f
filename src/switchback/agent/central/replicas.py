"""From the copies that replicas of a Prometheus have stored of a series, to one. No I/O, and no clock.

They sample the same counters, so either will do. But of two scrapes at nearly one time, the later may have
the lower count. So a process is read from one replica, until another has scraped it twice since.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from switchback.agent.central.stored import Address, Stored, address_of
from switchback.agent.series.points import Series

Copies = dict[str, Stored]
"""By replica."""
_Group = tuple[Address, frozenset[str]]


class _Turn(NamedTuple):
    replica: str
    from_s: float = 0
    to_s: float = math.inf


class Replicas:
    def __init__(self) -> None:
        self._turns: dict[_Group, list[_Turn]] = {}

    def merged(self, found: dict[Series, Copies]) -> Iterator[Stored]:
        groups = defaultdict[_Group, list[Copies]](list)
        for series, copies in found.items():
            groups[address_of(series), frozenset(copies)].append(copies)
        self._turns = {group: _turns(self._turns.get(group), its) for group, its in groups.items()}
        return (_joined(each, self._turns[group]) for group, its in groups.items() for each in its)


def _turns(turns: list[_Turn] | None, group: list[Copies]) -> list[_Turn]:
    first_s, first = min((each.samples[0].time_s, name) for its in group for name, each in its.items())
    *earlier, last = (each for each in turns or [_Turn(first)] if each.to_s >= first_s)
    newest_s = max(copies[last.replica].samples[-1].time_s for copies in group)
    ahead = [
        ([sample.time_s for sample in each.samples if sample.time_s > newest_s][1], name)
        for copies in group
        for name, each in copies.items()
        if len(each.samples) > 1 and each.samples[-2].time_s > newest_s
    ]
    if not ahead:
        return [*earlier, last]
    from_s, name = min(ahead)
    return [*earlier, last._replace(to_s=newest_s), _Turn(name, from_s)]


def _joined(copies: Copies, turns: list[_Turn]) -> Stored:
    one = Stored(copies[turns[-1].replica].metric)
    for replica, from_s, to_s in turns:
        one.values += (each for each in copies[replica].values if from_s <= each.time_s <= to_s)
        one.histograms += (each for each in copies[replica].histograms if from_s <= each.time_s <= to_s)
    return one
