"""Quiet times: the hours that a file keeps on control, from its words to whole pairs of blocks.

1. A date is a whole day, and a range of days includes its last. Dates are in UTC unless they name a zone.
   A time of day must name one.
2. Where daylight saving repeats or skips a time, the quiet time is the longer of the two readings.
3. A flip may take a washout to have its effect. So a pair is quiet if it touches a quiet time, or the washout
   before one.
4. The words become blocks once, when they are stored. No later zone database changes those.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from functools import cache, partial
from zoneinfo import ZoneInfo, available_timezones

from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule.assignment import Design
from switchback.schedule.durations import EPOCH, format_duration, instant_us
from switchback.schedule.experiment import MIN_PAIRS, Experiment
from switchback.schedule.rules import refuse, suggestion
from switchback.spans import Span, Spans, common, length, minus, union

EXAMPLE = 'quiet = ["Fri 16:00-Mon 08:00 Europe/London", "22:00-06:00 UTC", "2027-11-26/2027-11-30"]'
MAX_TIMES, MAX_CHARACTERS, MAX_SPANS = 64, 128, 1500

_DAYS = "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"
_DAY = rf"\b(?:{'|'.join(f'{each}|{each[:3]}' for each in _DAYS)})\b"
_CLOCK = r"[0-9]{1,2}:[0-9]{2}(?::[0-9]{2})?"
_DATE = rf"[0-9]{{4}}-[0-9]{{2}}-[0-9]{{2}}(?:[T ]{_CLOCK}(?:Z|[+-][0-9]{{2}}:[0-9]{{2}})?)?"
_TO, _ZONE = " ?[-\N{EN DASH}] ?", r"(?: (?P<zone>[A-Za-z][\w/+-]*))?"
_FORMS = [
    re.compile(form + _ZONE, re.IGNORECASE)
    for form in (
        rf"(?P<first_date>{_DATE})(?: ?/ ?(?P<last_date>{_DATE}))?",
        rf"(?P<day>{_DAY}) (?P<begins>{_CLOCK}){_TO}(?P<end_day>{_DAY}) (?P<ends>{_CLOCK})",
        rf"(?:(?P<day>{_DAY})(?:{_TO}(?P<last_day>{_DAY}))? )?(?P<begins>{_CLOCK}){_TO}(?P<ends>{_CLOCK})",
        rf"(?P<day>{_DAY})(?:{_TO}(?P<last_day>{_DAY}))?",
    )
]
_ONE_DAY, _WEEK = timedelta(days=1), timedelta(days=7)

_Times = Callable[[date, date], Iterator[Span]]
"""Gives at least those that touch these days."""


def resolved(experiment: Experiment, stored: Experiment | None = None) -> Experiment:
    """With its quiet blocks. They are the `stored` ones if they would come from the same words and blocks."""

    def source(of: Experiment) -> tuple[object, ...]:
        return of.quiet, of.start_us, of.block_us, of.washout_us, of.blocks

    if stored and source(stored) == source(experiment):
        return replace(experiment, quiet_blocks=stored.quiet_blocks)
    grid = experiment.start_us, experiment.block_us, experiment.washout_us
    return replace(experiment, quiet_blocks=blocks_of(experiment.quiet, *grid, experiment.blocks))


def from_horizon(edited: Experiment, stored: Experiment, horizon: int) -> Experiment:
    """An edit leaves the frozen blocks as quiet as they were, so the latest version tells of every block."""
    frozen = union([(0, horizon)])
    spans = union(common(stored.quiet_blocks, frozen), minus(edited.quiet_blocks, frozen))
    return replace(edited, quiet_blocks=spans)


def carried_on(experiment: Experiment, first_block: int, for_us: int) -> Spans:
    """Its own before this even block, and from there those that its words give, past its end too."""
    block_us, washout_us = experiment.block_us, experiment.washout_us
    blocks = 2 * -(-for_us // (2 * block_us))
    later = blocks_of(experiment.quiet, experiment.start_of(first_block), block_us, washout_us, blocks)
    own = common(experiment.quiet_blocks, ((0, first_block),))
    return union(own, ((first_block + first, first_block + end) for first, end in later))


def blocks_of(texts: Sequence[str], start_us: int, block_us: int, washout_us: int, blocks: int) -> Spans:
    if len(texts) > MAX_TIMES:
        raise refuse("quiet", f"there are {len(texts):,}. List up to {MAX_TIMES}.")
    pair_us, end_us = 2 * block_us, start_us + blocks * block_us + washout_us
    days = [(EPOCH + timedelta(microseconds=each)).date() for each in (start_us, end_us)]
    spans = union(
        (2 * ((from_us - washout_us - start_us) // pair_us), -2 * ((start_us - to_us) // pair_us))
        for text in texts
        for from_us, to_us in _parsed(text)(*days)
    )
    if len(spans := common(spans, ((0, blocks),))) > MAX_SPANS:
        raise refuse("quiet", f"the run would stop {len(spans):,} times, and the limit is {MAX_SPANS:,}.")
    return spans


def check_room(design: Design) -> None:
    """Refuse quiet times that take away a verdict which the run could have had without them."""
    if not design.quiet:
        return
    free = minus(((0, design.blocks),), design.quiet)
    if length(free) < min(2 * MIN_PAIRS, design.blocks):
        raise refuse(
            "quiet",
            f"it leaves {length(free) // 2} of {design.blocks // 2:,} pairs of blocks, and results need "
            f"{MIN_PAIRS}. Shorten the quiet times or `block`, or change `start` or `duration`.",
        )
    if design.lost_its_holds and not design.settles_in_washout:
        counts = design.shortest_hold_blocks, length(free), max(end - first for first, end in free)
        hold, whole, longest = (format_duration(each * design.block_us) for each in counts)
        raise refuse(
            "quiet",
            f"it leaves {whole} in whole pairs of blocks, and at most {longest} at a stretch. After its "
            f"first short pairs, a verdict needs two unbroken holds of {hold}. Shorten the quiet times, "
            "lengthen `duration`, or give `settles_within` if you know that the change settles sooner.",
        )


def notes(experiment: Experiment) -> list[str]:
    grid = experiment.start_us, experiment.block_us, experiment.washout_us, experiment.blocks
    return [
        f"The quiet time {text!r} does not come while the experiment runs."
        for text in experiment.quiet
        if not blocks_of([text], *grid)
    ]


def _parsed(text: str) -> _Times:
    match = len(text) <= MAX_CHARACTERS and next(
        filter(None, (each.fullmatch(text) for each in _FORMS)), None
    )
    try:
        if not match:
            raise InputError(f"it is not a quiet time. Write: {EXAMPLE}")
        parts = match.groupdict()
        if "first_date" in parts:
            span = _dated(parts["first_date"], parts["last_date"], parts["zone"])
            return lambda *_: iter([span])
        return _repeating(parts)
    except (ValueError, OverflowError) as error:
        raise refuse(
            "quiet", f"{text[:MAX_CHARACTERS]!r}: there is no such date or time: {error}."
        ) from error
    except InputError as error:
        raise refuse("quiet", f"{text[:MAX_CHARACTERS]!r}: {error}") from error


def _dated(first: str, last: str | None, zone: str | None) -> Span:
    def moment(text: str) -> datetime:
        found = datetime.fromisoformat(text.upper())
        if found.tzinfo and zone:
            raise InputError("it has both an offset and a zone. Give one of them.")
        return (
            found if found.tzinfo else found.replace(tzinfo=_zone(zone or (None if ":" in text else "UTC")))
        )

    last = last or first
    span = _widest(moment(first), moment(last) + _ONE_DAY * (":" not in last))
    if span[0] >= span[1]:
        raise InputError("it must end after it begins, as in 2027-11-26T16:00/2027-11-30T08:00 UTC.")
    return span


def _repeating(parts: dict[str, str | None]) -> _Times:
    day, last_day, end_day = (_weekday(parts.get(each)) for each in ("day", "last_day", "end_day"))
    begins, ends = (
        _since_midnight(parts.get("begins") or "0:00"),
        _since_midnight(parts.get("ends") or "24:00"),
    )
    zone = _zone(parts["zone"])
    if day is None:
        day, last_day = 0, 6
    if end_day is None:
        lasts = ends - begins + _ONE_DAY * (ends < begins)
    else:
        lasts = (ends - begins + (end_day - day) * _ONE_DAY) % _WEEK
    if not lasts:
        raise InputError("it ends when it begins. For a whole day, write 00:00-24:00.")
    weekdays = {(day + later) % 7 for later in range(1 if last_day is None else (last_day - day) % 7 + 1)}
    return partial(_on_weekdays, weekdays, begins, lasts, zone)


def _on_weekdays(
    weekdays: set[int], begins: timedelta, lasts: timedelta, zone: tzinfo, first: date, last: date
) -> Iterator[Span]:
    """Sums of a local time and a length go by the clock on the wall, as the words do."""
    for day in map(date.fromordinal, range(first.toordinal() - 9, last.toordinal() + 2)):
        if day.weekday() in weekdays:
            start = datetime.combine(day, time(), zone) + begins
            yield _widest(start, start + lasts)


def _widest(start: datetime, end: datetime) -> Span:
    starts_us, ends_us = ([instant_us(each.replace(fold=fold)) for fold in (0, 1)] for each in (start, end))
    return min(starts_us), max(ends_us)


def _weekday(name: str | None) -> int | None:
    return None if name is None else [each[:3] for each in _DAYS].index(name[:3].casefold())


def _since_midnight(clock: str) -> timedelta:
    if clock in ("24:00", "24:00:00"):
        return _ONE_DAY
    hours, minutes, seconds = map(int, [*clock.split(":"), "0"][:3])
    return datetime.combine(EPOCH, time(hours, minutes, seconds), UTC) - EPOCH


def _zone(name: str | None) -> tzinfo:
    if name is None:
        raise InputError("it could be in any time zone. Add one, such as UTC or Europe/London.")
    if name.upper() in ("UTC", "Z"):
        return UTC
    if name.lower() not in (places := _places()):
        hint = suggestion(name, places.values()) if places else " This machine needs the package tzdata."
        raise InputError(f"{name!r} is not a time zone. Write UTC, or a place such as Europe/London.{hint}")
    return ZoneInfo(places[name.lower()])


@cache
def _places() -> dict[str, str]:
    """Other zones, such as EST and localtime, keep one offset all year or differ from machine to machine."""
    return {each.lower(): each for each in available_timezones() if "/" in each}
