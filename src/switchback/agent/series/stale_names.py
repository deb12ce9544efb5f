"""Which names a source has stopped showing, as after a deploy that renames one. No I/O, and no clock.

A page has every name. An export may be one of several, so a name lapses there only if its process may have
begun again since, or if it is cumulative and overdue. An idle counter has no deltas, and is never overdue.
"""

from switchback.agent.series.points import Reading
from switchback.agent.series.rules import Term


class StaleNames:
    def __init__(self) -> None:
        self._latest_us: dict[str, int] = {}
        """When each name was last shown."""
        self._of_deltas: set[str] = set()
        self._starts_us: list[int] = []
        """The earliest in each unsettled export. 0 for one that does not date its process."""
        self._from_us = self._due_us = 0
        """A name lapses if it was last shown before the first, or is cumulative and before the second."""

    def see(self, reading: Reading, longest_us: int) -> None:
        page = reading.page
        are_deltas = {series.name: point.delta for series, point in page.points}
        gauges = {series.name for series, _ in page.levels}
        self._latest_us |= dict.fromkeys((*are_deltas, *gauges, *page.is_gauge), reading.high_us)
        self._of_deltas -= are_deltas.keys()
        self._of_deltas.update(name for name, is_delta in are_deltas.items() if is_delta)
        self._due_us = reading.high_us - (0 if reading.whole else longest_us)
        if page.points and not reading.whole:
            start_us = 0 if any(are_deltas.values()) else min(point.start_us for _, point in page.points)
            self._starts_us.append(start_us and start_us + reading.shifts_us[1])

    def has(self, term: Term) -> bool:
        return any(map(term.reads, self._latest_us))

    def note_gap(self, to_us: int) -> None:
        """Its deltas have one, in which its process may have begun again."""
        self._from_us = to_us

    def settle(self) -> set[str]:
        """Return the names that have lapsed since the last call."""
        from_us = max(self._from_us, min(self._starts_us, default=0))
        lapsed = {
            name
            for name, at_us in self._latest_us.items()
            if at_us < from_us or (at_us < self._due_us and name not in self._of_deltas)
        }
        self._latest_us = {name: at_us for name, at_us in self._latest_us.items() if name not in lapsed}
        self._from_us, self._starts_us = 0, []
        return lapsed
