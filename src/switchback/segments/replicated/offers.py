"""The packs of this server that others should take, though they have never heard of them."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

from switchback.segments.store import SegmentKind

OFFERS_PER_ANSWER = 500
"""It bounds what a server remembers of packs that it does not have yet."""


class Urgency(NamedTuple):
    """The least goes first."""

    is_stopgap: bool
    copies: int
    kind: SegmentKind


class Offers:
    def __init__(self) -> None:
        self.changed = 0
        self._queues = defaultdict[tuple[str, Urgency], dict[str, None]](dict)

    def add(self, pack: str, server: str, urgency: Urgency) -> None:
        self._queues[server, urgency][pack] = None
        self.changed += 1

    def withdraw(self, pack: str) -> None:
        for key in [key for key, queue in self._queues.items() if pack in queue]:
            del self._queues[key][pack]
            self.changed += 1
            if not self._queues[key]:
                del self._queues[key]

    def first_for(self, server: str) -> Iterator[tuple[str, Urgency]]:
        its = sorted(urgency for name, urgency in self._queues if name == server)
        offers = ((pack, urgency) for urgency in its for pack in self._queues[server, urgency])
        return islice(offers, OFFERS_PER_ANSWER)
