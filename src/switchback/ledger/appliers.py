"""Who applies an experiment's settings, by what the streams of a block have said of themselves.

An agent's target, and a cache that asks for the arm, serve their whole cluster. An app that asks speaks only
for itself: where other streams record the same metric and have never asked, their rows are `unasked`. If no
stream that records a metric has asked, one process applies the arm and the others measure it.
"""

from collections.abc import Iterable

from switchback.ledger.roster import RosterEntry
from switchback.ledger.state import State
from switchback.ledger.tally import Tally


def applied(state: State, tally: Tally) -> tuple[str, ...] | None:
    """The settings that agents drive. None if some node was handed the arm, and so may have applied any.

    Whether an agent's target really was on them is for `targets` to say.
    """
    plan, settings = tally.plan, set[str]()
    if tally.unlisted:
        return None
    for stream in state.roster.streams.values():
        if not stream.lived_in(plan):
            continue
        if stream.has_asked(plan.experiment):
            return None
        settings.update(stream.report.drives if stream.report else ())
    return tuple(sorted(settings))


def note(tally: Tally, streams: Iterable[RosterEntry]) -> None:
    """Call it for each stream: when the block closes, or when the roster has no more room for it."""
    for stream in streams:
        if stream.role == "agent" and stream.lived_in(tally.plan):
            tally.add_driven(stream.report.drives if stream.report else None)
        elif stream.role == "cache" and stream.lived_in(tally.plan):
            tally.has_asking_cache |= stream.has_asked(tally.plan.experiment)
