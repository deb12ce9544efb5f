"""How far past a doubt the requests reach that were under way in it.

A measurement is timed at its request's end, but the request may have used a cache at any moment since it
began. So a doubt lasts until every request that had begun by its end has finished too. All that finish
meanwhile are excluded, since to leave out only the slow ones would bias the rest.

A request that records none of an experiment's metrics can bias none, and lengthens none of its doubts.

Doubts are known only when the block closes. Until then its tally keeps a bound for each of a few equal parts
of the block, on the confirmed requests that ended there. Each shard lengthens the doubts for its own rows.
"""

from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import attrgetter

from switchback.ledger.columns import Run
from switchback.ledger.seal import Doubt
from switchback.ledger.tally import Reach, Tally, exclusion
from switchback.spans import union
from switchback.wire.stamp import Stamp, stamp_for

_PARTS = 32


def note(tallies: Sequence[Tally], runs: Iterable[Run], shift_us: int) -> None:
    by_stamps: dict[tuple[Stamp, ...], list[Run]] = {}
    for run in runs:
        if run.group.long_requests:
            by_stamps.setdefault(run.stamps, []).append(run)
    for stamps, alike in by_stamps.items():
        blocks = {stamp.block for stamp in stamps}
        for tally in tallies:
            plan = tally.plan
            if plan.block in blocks and not exclusion(stamp_for(plan.experiment, stamps), plan):
                _add(
                    tally,
                    (run for run in alike if not {*plan.metrics}.isdisjoint(run.group.metrics)),
                    shift_us,
                )


def lengthened(doubts: tuple[Doubt, ...], tally: Tally) -> tuple[Doubt, ...]:
    """Like `doubts`, they are by cache, and then in order of time."""
    if not tally.long_requests:
        return doubts

    def end_of(to_us: int) -> int:
        begun = (each for each in tally.long_requests.values() if each.began_us < to_us)
        ends_us = (min(each.ended_us + 1, to_us + each.longest_us, tally.plan.end_us) for each in begun)
        return max([to_us, *ends_us])

    return tuple(
        Doubt(cache, *span)
        for cache, own in groupby(doubts, attrgetter("cache"))
        for span in union((each.from_us, end_of(each.to_us)) for each in own)
    )


def _add(tally: Tally, runs: Iterable[Run], shift_us: int) -> None:
    start_us, end_us = tally.plan.start_us, tally.plan.end_us
    for run in runs:
        if (long := run.group.long_requests) and run.first_us < end_us and start_us <= run.last_us:
            part = min(_PARTS, (run.last_us - start_us) * _PARTS // (end_us - start_us))
            began_us = long.began_us + shift_us
            known = tally.long_requests.get(part) or Reach(began_us, 0, 0)
            tally.long_requests[part] = Reach(
                min(known.began_us, began_us),
                max(known.longest_us, long.longest_us),
                max(known.ended_us, run.last_us),
            )
