"""What a roster says of who should be reporting, so that the watch need not guess from a silence. No I/O.

1. A source says how far apart its readings may be. Silence begins only when the next is due.
2. Where no source is being read, treatment that existing metrics measure runs unwatched, even if no usual
   traffic is known that could be missed. But a cluster that has only an empty list has nothing to read.
3. Where every stream has ended in order, nothing runs treatment, so no traffic has vanished under it. An
   agent that stays may be keeping apps from starting, so then it has.
"""

import msgspec

from switchback.clock import SECOND_US
from switchback.ledger.roster import Roster, RosterEntry
from switchback.ledger.state import State
from switchback.timing import BATCH_INTERVAL_US

_HEARD_WITHIN_US = 3 * BATCH_INTERVAL_US
_FIRST_DUE_US = 60 * SECOND_US
"""Until a source has come. An OpenTelemetry SDK first exports after a minute."""
_FAULT_LASTS_US = 300 * SECOND_US
"""A cluster that is empty so soon after a death or a loss has not ended in order."""


class Reporters(msgspec.Struct, frozen=True, array_like=True):
    """Of a shard, or of a cluster. An owner of 0.8.0 says nothing, which gives these defaults."""

    due_us: int = 0
    has_sources: bool = True
    is_read: bool = True
    has_left: bool = False

    @property
    def due_s(self) -> float:
        return (self.due_us if self.has_sources else _FIRST_DUE_US) / SECOND_US

    def beside(self, other: "Reporters") -> "Reporters":
        both = self, other
        return Reporters(
            max(self.due_us, other.due_us),
            self.has_sources or other.has_sources,
            any(each.is_read for each in [each for each in both if each.has_sources] or both),
            self.has_left and other.has_left,
        )


def reporters_of(state: State) -> Reporters:
    streams = state.roster.streams
    owners = (streams.get(each.stream) for each in state.roster.owners.values())
    sources = [each for each in owners if each and each.role == "source" and each.ended_us is None]
    measuring = [each for each in sources if each.latest_us] or sources
    empty = (each for each in streams.values() if each.source and each.source.is_empty_list)
    to_read = sources or [each for each in empty if each.ended_us is None]
    return Reporters(
        max((each.source.due_us for each in measuring if each.source), default=0),
        bool(sources),
        any(_is_heard(state, each) and not _is_unread(each) for each in to_read),
        _has_left(state),
    )


def _is_heard(state: State, stream: RosterEntry) -> bool:
    return state.worked_us - stream.heard_worked_us <= _HEARD_WITHIN_US


def _is_unread(stream: RosterEntry) -> bool:
    return any(each.kind == "unread" for each in (stream.source.problems if stream.source else ()))


def _has_left(state: State) -> bool:
    streams, since_us = state.roster.streams.values(), state.at_us - _FAULT_LASTS_US
    if any(each.ended_us is None for each in streams):
        return False
    return not (
        any(gap.to_us > since_us for each in streams for gap in each.gaps)
        or any(each.death_count > len(each.deaths) for each in state.tallies)
        or any(death.dead_us > since_us for each in state.tallies for death in each.deaths)
    )


def watermarks_us(roster: Roster) -> tuple[int, int]:
    """As in `ShardTotals`."""
    latest_us = [0, 0]
    for each in roster.streams.values():
        if each.watermark_us > latest_us[each.role == "source"] and each.latest_us and each.ended_us is None:
            latest_us[each.role == "source"] = each.watermark_us
    return latest_us[0], latest_us[1]
