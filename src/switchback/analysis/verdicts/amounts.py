"""Values in a verdict's sentences. `results` imports this, so keep it light."""

import math
from decimal import Decimal

from switchback.analysis.report import LabelEffect, MetricResult


def amount(value: float, unit: str = "", digits: int = 3) -> str:
    text = f"{value:.{digits}g}"
    if 1e-9 < abs(value) < 1e12:
        rounded = float(text)
        text = f"{rounded:,.0f}" if abs(rounded) >= 1e4 else f"{Decimal(text):f}"
    return f"{text} {unit}".rstrip()


def from_to(row: MetricResult | LabelEffect) -> str:
    """Such as `from 0.8% to 39%`, with enough digits to tell the two apart."""
    control, effect = row.control or 0.0, row.effect or 0.0
    ends, unit, mark = [control, control + effect], row.unit, ""
    if isinstance(row, MetricResult) and row.is_share:
        ends, mark = [100 * min(max(end, 0), 1) for end in ends], "%"
    apart = abs(ends[1] - ends[0])
    digits = min(2 + round(math.log10(max(*map(abs, ends), apart) / apart)), 9) if apart else 3
    return "from " + " to ".join(amount(end, unit, digits) + mark for end in ends)
