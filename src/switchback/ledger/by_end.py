"""A ledger's open blocks in the order of their ends.

After an outage a shard may have thousands open. Each batch and each step asks which of them end in some span
of time, and must not pay for the rest.
"""

from bisect import bisect_right
from operator import attrgetter

from switchback.ledger.tally import Tally

_END_US = attrgetter("plan.end_us")


class ByEnd:
    def __init__(self, tallies: list[Tally]) -> None:
        self.tallies = sorted(tallies, key=_END_US)
        self.ends_us = list(map(_END_US, self.tallies))
        self._newest = tallies[-1] if tallies else None

    def is_of(self, tallies: list[Tally]) -> bool:
        """A ledger adds only new tallies, at the end. So with the same last one, it can only have fewer."""
        return len(tallies) == len(self.tallies) and (not tallies or tallies[-1] is self._newest)

    def has_ended(self, at_us: int) -> bool:
        """Whether any has. For most steps of a healthy shard, none has."""
        return bool(self.ends_us) and self.ends_us[0] <= at_us

    def ending(self, after_us: float, until_us: float) -> list[Tally]:
        """In (after_us, until_us]."""
        return self.tallies[bisect_right(self.ends_us, after_us) : bisect_right(self.ends_us, until_us)]
