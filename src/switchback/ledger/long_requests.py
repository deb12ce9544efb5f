"""How far past a doubt the requests reach that were under way in it.

A measurement is timed at its request's end, but the request may have used a cache at any moment since it
began. So a doubt lasts until every request that had begun by its end has finished too. All that finish
meanwhile are excluded, since to leave out only the slow ones would bias the rest.

A request that records none of an experiment's metrics can bias none, and lengthens none of its doubts.

Doubts are known only when the block closes. Until then its tally keeps a bound for each of a few equal parts
of the block, on the confirmed requests that ended there. Each shard lengthens the doubts for its own rows.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from itertools import groupby
from operator import attrgetter

from msgspec.structs import astuple

from switchback.ledger.seal import UnconfirmedSpan
from switchback.ledger.tally import Reach, Tally
from switchback.spans import union

_PARTS = 32


class LongRuns:
    """Runs that have long requests, and the same stamps. None may be added once a tally has had them."""

    def __init__(self) -> None:
        self._runs: list[tuple[int, int, int, int]] = []

    def add(self, first_us: int, last_us: int, began_us: int, longest_us: int) -> None:
        self._runs.append((last_us, first_us, began_us, longest_us))

    @cached_property
    def _whole(self) -> tuple[int, int, int, int] | None:
        """The soonest end of any, and then the fields of one `Reach` for them all."""
        if not self._runs:
            return None
        lasts_us, _, starts_us, lengths_us = zip(*self._runs, strict=True)
        return min(lasts_us), min(starts_us), max(lengths_us), max(lasts_us)

    @cached_property
    def _columns(self) -> list[tuple[int, ...]]:
        return list(zip(*sorted(self._runs), strict=True))

    @staticmethod
    def give(some: Iterable["LongRuns"], tally: Tally) -> None:
        """A run counts in the part where it ends. Those that end after the block are a part of their own."""
        start_us, end_us = tally.plan.start_us, tally.plan.end_us
        by_part: defaultdict[int, list[tuple[int, ...]]] = defaultdict(list)
        for each in some:
            if whole := each._whole:
                part = (whole[0] - start_us) * _PARTS // (end_us - start_us)
                if 0 <= part < _PARTS and part == (whole[3] - start_us) * _PARTS // (end_us - start_us):
                    by_part[part].append(whole[1:])
                else:
                    each._divide(start_us, end_us, by_part)
        for part, reaches in by_part.items():
            if known := tally.long_requests.get(part):
                reaches.append(astuple(known))
            starts_us, lengths_us, lasts_us = zip(*reaches, strict=True)
            tally.long_requests[part] = Reach(min(starts_us), max(lengths_us), max(lasts_us))

    def _divide(self, start_us: int, end_us: int, by_part: defaultdict[int, list[tuple[int, ...]]]) -> None:
        lasts_us, _, starts_us, lengths_us = self._columns
        first, ended = bisect_left(lasts_us, start_us), bisect_left(lasts_us, end_us)
        while first < ended:
            part = (lasts_us[first] - start_us) * _PARTS // (end_us - start_us)
            end = bisect_left(lasts_us, start_us - (start_us - end_us) * (part + 1) // _PARTS)
            by_part[part].append((min(starts_us[first:end]), max(lengths_us[first:end]), lasts_us[end - 1]))
            first = end
        for last_us, first_us, began_us, longest_us in self._runs if ended < len(lasts_us) else ():
            if first_us < end_us <= last_us:
                by_part[_PARTS].append((began_us, longest_us, last_us))


def lengthened(doubts: tuple[UnconfirmedSpan, ...], tally: Tally) -> tuple[UnconfirmedSpan, ...]:
    """Like `doubts`, they are by cache, and then in order of time."""
    if not tally.long_requests:
        return doubts

    def end_of(to_us: int) -> int:
        begun = (each for each in tally.long_requests.values() if each.began_us < to_us)
        ends_us = (min(each.ended_us + 1, to_us + each.longest_us, tally.plan.end_us) for each in begun)
        return max([to_us, *ends_us])

    return tuple(
        UnconfirmedSpan(cache, *span)
        for cache, own in groupby(doubts, attrgetter("cache"))
        for span in union((each.from_us, end_of(each.to_us)) for each in own)
    )
