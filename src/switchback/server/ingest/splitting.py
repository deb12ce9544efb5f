"""When a shard has outgrown a core, and where its range is halved. Shards are never joined again."""

from collections import Counter
from collections.abc import Mapping

from switchback.clock import SECOND_US
from switchback.ledger.shards import middle_of, place_of
from switchback.ledger.state import State
from switchback.server.ingest import limits

TRAFFIC_SPAN_US = 10 * SECOND_US
_MOST_SPANS = 1024


class Splitting:
    """Traffic counts when it was measured, and not when it arrives.

    So a backlog is no reason to split, and a shard that has fallen behind still shows its whole load.
    """

    def __init__(self) -> None:
        self._values: Counter[int] = Counter()
        """By span of time."""
        self._too_busy = False

    def note(self, values: Mapping[int, int]) -> None:
        if len(self._values) > _MOST_SPANS:
            self._values.clear()
        self._values.update(values)
        most = limits.SPLIT_VALUES_PER_S * TRAFFIC_SPAN_US // SECOND_US
        self._too_busy |= any(self._values[span] > most for span in values)

    def where(self, state: State) -> str | None:
        """The start of the range that a new shard should take. None if none should, or it would not help."""
        roster, too_busy, self._too_busy = state.roster, self._too_busy, False
        if not (too_busy or len(roster.streams) > limits.SPLIT_STREAMS):
            return None
        closed = set(roster.closed_in_order())
        places = [place_of(key, entry.role) for key, entry in roster.streams.items() if key not in closed]
        if not (too_busy or len(places) > limits.SPLIT_STREAMS) or any(t.format == 1 for t in state.tallies):
            return None
        # One half may be empty, so long as further halving would part them.
        can_part = len({place[:2] or "00" for place in places}) > 1
        return middle_of(state.start, state.end) if can_part else None
