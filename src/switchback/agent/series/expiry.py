"""Counters that leave a page and come back, with no start of their own. No I/O, and no clock.

Nothing says whether such a series has begun again from 0, so its value on return is only a baseline. But one
that expires while it is idle, as a rare error's does, has all its events in that value.

1. One return of a series that had stopped growing is an accident, and is only named.
2. A second shows that the name's events go uncounted as a rule. A ratio would read them as 0, so it is
   refused from that source, unless a series of its denominator came back with them.
3. That is known only of the rule that read it. A restart may have mended it, so the refusal then waits for
   one more return.
"""

from collections import Counter

from switchback.agent.series.points import Series
from switchback.agent.series.rules import Rules
from switchback.wire.series import SeriesRule

EXPIRES = (
    "{} has series that expire and come back, and does not say from what count, so their events would read "
    "as 0. Export its _created times, or keep its series"
)


class Expiry:
    def __init__(self) -> None:
        self.refused: dict[str, str] = {}
        """As in `Page.unidentified`."""
        self._doubted = Counter[tuple[SeriesRule, str]]()
        """By rule and name, in how many readings."""
        self._returned: list[Series] = []

    def note_return(self, series: Series) -> None:
        self._returned.append(series)

    def note_restart(self) -> None:
        self._doubted = Counter(self._doubted.keys())

    def settle(self, rules: Rules) -> None:
        if not (self._returned or self._doubted):
            return
        uses = [(series, use) for series in self._returned for use in rules.uses(series) if use.rule.per]
        pers = {(use.rule, series.labels): (series.name, use.suffix) for series, use in uses if use.is_per}
        alone = set[tuple[SeriesRule, str]]()
        for series, use in uses:
            if not use.is_per and pers.get((use.rule, series.labels)) in (None, (series.name, use.suffix)):
                alone.add((use.rule, series.name))
        self._doubted.update(alone)
        self._returned = []
        self.refused = {
            rule.metric: EXPIRES.format(name)
            for (rule, name), readings in self._doubted.items()
            if readings > 1 and rule in rules.rules
        }
