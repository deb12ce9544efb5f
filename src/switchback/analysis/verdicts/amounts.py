"""Values in a verdict's sentences. `results` imports this, so keep it light."""

import math
from collections.abc import Sequence
from decimal import Decimal

from msgspec.structs import replace

from switchback.analysis.report import Interval, LabelEffect, MetricResult


def amount(value: float, unit: str = "", digits: int = 3) -> str:
    text = f"{value:.{digits}g}"
    if 1e-9 < abs(value) < 1e12:
        rounded = float(text)
        text = f"{rounded:,.0f}" if abs(rounded) >= 1e4 else f"{Decimal(text):f}"
    return f"{text} {unit}".rstrip()


def size_of(row: MetricResult, value: float) -> str:
    """A change of that statistic, such as `0.42 ms`. A rate's is in percentage points."""
    if not row.is_share:
        return amount(value, row.unit)
    return f"{(points := amount(100 * value))} point{'s' * (points != '1')}"


def as_shown(row: MetricResult) -> MetricResult:
    """A guardrail's good end is the one that must prove harm. Its bad end is the bound on a launch."""
    if row.guard in (None, "harmed") or row.low is None or row.launch.low is None:
        return _possible(row)
    worst = {"high": row.launch.high} if row.better == "lower" else {"low": row.launch.low}
    return _possible(row.showing(replace(row.interval, **worst)))


def _possible(row: MetricResult) -> MetricResult:
    """A rate cannot fall below none of the trials, or rise above all of them."""
    if not row.is_share or row.control is None or row.effect is None or row.low is None or row.high is None:
        return row
    low = max(row.low, min(0 - row.control, row.effect))
    high = min(row.high, max(1 - row.control, row.effect))
    return row if (low, high) == (row.low, row.high) else row.showing(Interval(row.effect, low, high))


def most_harm(row: MetricResult) -> str:
    """The bad end of its interval, as its row has it: `9.1%` of control, or else in its own units."""
    side = 1 if row.better == "lower" else -1
    if (share := row.relative.high if side > 0 else row.relative.low) is None:
        return size_of(row, side * ((row.high if side > 0 else row.low) or 0))
    # Control's own error can narrow a share, and the words may not be milder than the end beside them.
    percent = 100 * max(
        side * share, side * ((row.high if side > 0 else row.low) or 0) / abs(row.control or math.inf)
    )
    return f"{percent:,.0f}%" if percent >= 100 else f"{amount(percent, digits=2 if percent < 10 else 3)}%"


def from_to(row: MetricResult | LabelEffect) -> str:
    """Such as `from 0.8% to 39%`, with enough digits to tell the two apart."""
    control, effect = row.control or 0.0, row.effect or 0.0
    ends, unit, mark = [control, control + effect], row.unit, ""
    if isinstance(row, MetricResult) and row.is_share:
        ends, mark = [100 * min(max(end, 0), 1) for end in ends], "%"
    apart = abs(ends[1] - ends[0])
    digits = min(2 + round(math.log10(max(*map(abs, ends), apart) / apart)), 9) if apart else 3
    return "from " + " to ".join(amount(end, unit, digits) + mark for end in ends)


def first_of(names: Sequence[str], most: int = 5) -> str:
    return ", ".join(names[:most]) + f" and {len(names) - most} more" * (len(names) > most)
