"""What a webhook is sent. No event has a number from an unsealed block."""

from typing import Any, Literal

import msgspec

from switchback.analysis.report import Results, Verdict, Worth
from switchback.schedule.versions import Trip
from switchback.wording.verdicts import as_shown, is_withheld

MAX_VALUES = 8

Kind = Literal[
    "started",
    "suspended",
    "paused",
    "resumed",
    "halted",
    "on_control",
    "verdict",
    "finished",
]


class Value(msgspec.Struct, frozen=True, kw_only=True):
    """As in the table of `results`."""

    metric: str
    unit: str
    control: float | None
    effect: float | None
    low: float | None
    high: float | None
    worth: Worth | None = None


class WebhookEvent(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    """The same on every try."""
    event: Kind
    experiment: str
    at: str
    verdict: Verdict
    may_ship: bool = False
    trip: Trip | None
    """Of the harm watch's halt, or of its latest suspension that is in force."""
    by: str = ""
    """As `history` names them."""
    reason: str = ""
    clusters: tuple[str, ...] = ()
    """Names or patterns. Empty for all."""
    arms: dict[str, Any] = {}
    """The settings, in `started`."""
    values: tuple[Value, ...] = ()
    """From the sealed blocks, at the last look."""
    description: str = ""
    owner: str = ""
    link: str = ""
    page: str = ""
    """It is stored as a path, and whoever sends it adds the page's address, here and to the text."""
    text: str
    """For a chat channel, so `&`, `<` and `>` are escaped."""

    @property
    def number(self) -> int:
        return int(self.id.rpartition("/")[2])


def values_of(results: Results) -> tuple[Value, ...]:
    """The primary metric, and then first those that were harmed or have a worth. None that is withheld."""
    rows = (row for row in results.metrics if row.effect is not None and not is_withheld(results, row))
    reported = (row for row in results.reported if row.effect is not None and row.verdict != "withheld")
    ranked = sorted(
        map(as_shown, (*rows, *reported)),
        key=lambda row: (not row.primary, row.verdict not in ("harmful", "worse"), row.worth is None),
    )
    return tuple(
        Value(
            metric=row.name,
            unit=row.unit,
            control=row.control,
            effect=row.effect,
            low=row.low,
            high=row.high,
            worth=row.worth,
        )
        for row in ranked[:MAX_VALUES]
    )
