"""Which process each stored series is of. No I/O, and no clock.

A scraped process is its `up`. A series is of the `up` with its job and instance that shares most of its
labels. What is pushed or recorded has no `up`, and its process is its job and instance.
"""

from collections import defaultdict

from switchback.agent.central.samples import Key, Kind, Timeline
from switchback.agent.central.stored import Address, address_of
from switchback.agent.series.points import UP, Series


def by_target(timelines: dict[Key, Timeline]) -> dict[Series, dict[Key, Timeline]]:
    """A target is an `up`, or else a series with no name."""
    ups, found = defaultdict[Address, list[Series]](list), defaultdict[Series, dict[Key, Timeline]](dict)
    by_address = defaultdict[Address, dict[Key, Timeline]](dict)
    for key, timeline in timelines.items():
        by_address[address := address_of(key.series)][key] = timeline
        if key.kind is Kind.SIGN and key.series.name == UP.name:
            ups[address].append(key.series)
    for address, its in by_address.items():
        job, instance = address
        own = ups.get(address) or [Series("", frozenset({("job", job), ("instance", instance)}))]
        if len(own) == 1:
            found[own[0]] = its
            continue
        own.sort(key=lambda each: sorted(each.labels))
        for key, timeline in its.items():
            labels = key.series.labels
            found[max(own, key=lambda up: (len(up.labels & labels), up.labels <= labels))][key] = timeline
    return found
