"""Whether an owner has long had more to take than it could. The assigner then gives its server less."""

from switchback.clock import SECOND_US

LAGS_AFTER_US = 10 * SECOND_US
"""Of being behind, less the time of keeping up."""
SLOW_CYCLE_US = 2 * SECOND_US
"""A cycle that works for longer is behind too, however little it takes on."""
_LONGEST_CYCLE_US = 4 * SECOND_US
"""None counts for more, since a longer one waited for a store."""


class Lag:
    def __init__(self) -> None:
        self._behind_us = 0

    @property
    def has_lasted(self) -> bool:
        return self._behind_us >= LAGS_AFTER_US

    def note_cycle(self, took_us: int, *, was_behind: bool) -> None:
        """From its beginning to that of the next."""
        change_us = min(took_us, _LONGEST_CYCLE_US) if was_behind else -took_us
        self._behind_us = max(0, min(self._behind_us + change_us, LAGS_AFTER_US + _LONGEST_CYCLE_US))
