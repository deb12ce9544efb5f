"""The rule: which numbers earn which verdict. Nothing else decides that.

A verdict is a claim about a full launch, so it needs an interval for the launch that rules out the opposite.
For the primary metric the opposite is a loss, and a clear effect that is `lasting` will also do. For a
guardrail it is harm beyond its margin. Harm needs less evidence than that: a guardrail's, or a large loss on
the primary metric, counts as soon as it is seen.
"""

import math

from switchback.analysis.inputs.table import DEFAULT_HARM_SHARE, harm_base
from switchback.analysis.report import Guard, Interval, MetricResult, Verdict

LARGE_REGRESSION = 0.1
"""Of control. A change that is surely this bad in the short run is not worth waiting for."""
TOLERATED_SHARE = 0.25
"""Of control. With no stated margin, a guardrail must rule out the least harm that its noise allows, and
this much however noisy it is. The first line names whatever harm is left open."""
RARE_RATE, RARE_EVENTS = 0.01, 5
"""Events may be too few for that. Then it is this many times their counting noise, up to this rate."""
TAIL = "tail"
"""The check that finds harm beyond the edge of a coarse bucket."""
LEANING = 1 / 6
"""Of the width of an early look's interval. That is a little over one standard error, and more at first."""


def verdict_of(row: MetricResult) -> Verdict:
    """Before any check has objected."""
    if is_large_regression(row):
        return "worse"
    if row.launch.low is None:
        return "undecided"
    effect, verdict = row.effect or 0, decide(row.interval, row)
    lasts = (row.lasting.low or 0) > 0 < effect or (row.lasting.high or 0) < 0 > effect
    if verdict == "undecided" and lasts:
        return "better" if (effect > 0) == (row.better == "higher") else "worse"
    return verdict


def decide(interval: Interval, row: MetricResult) -> Verdict:
    """What this interval would earn, if it were the launch's."""
    low, high = interval.low, interval.high
    if low is None or high is None:
        return "undecided"
    if row.margin is not None and -row.margin < low and high < row.margin:
        return "no_difference"
    if low > 0 or high < 0:
        return "better" if (low > 0) == (row.better == "higher") else "worse"
    return "undecided"


def is_large_regression(row: MetricResult) -> bool:
    large = max(LARGE_REGRESSION * _base(row), row.margin or 0)
    return row.relative.effect is not None and harm(row.short_blocks, row)[0] > large


def tolerated(margin: float | None, row: MetricResult, events_in: float, noise: float) -> float:
    """The harm that a guardrail must rule out. `events_in` is its measurements if they count events, or 0."""
    if margin is not None:
        return margin
    base, whole = _base(row), row.ceiling or 1.0
    counting_noise = 2 * math.sqrt(max(base / whole * events_in, 1)) / events_in if events_in else 0.0
    most = max(TOLERATED_SHARE * base, whole * min(RARE_EVENTS * counting_noise, RARE_RATE))
    return min(DEFAULT_HARM_SHARE * base + noise, most)


def harm_margin_of(row: MetricResult) -> float:
    return DEFAULT_HARM_SHARE * _base(row) if row.margin is None else row.margin


def _base(row: MetricResult) -> float:
    return harm_base(row.control or 0.0, row.ceiling)


def guard_of(row: MetricResult, final: bool) -> Guard:
    """Where a guardrail stands, if its numbers can be trusted."""
    margin, limit = harm_margin_of(row), row.tolerated or 0.0
    if harm(row.likeliest, row)[0] > margin or is_large_regression(row):
        return "harmed"
    if row.basis == "short_blocks" and (harm(row.short_blocks, row)[0] > margin or tail_harm(row)):
        return "harmed"
    if row.low is None or math.isnan(row.low):
        return "blind"
    if (row.resolution or 0) > limit < harm(row.launch, row)[1]:
        return "coarse"
    # An early interval is too wide to prove harm, and waiting is cheap.
    least, most = harm(_uncut(row.likeliest, row), row)
    leans = not final and (least + most) / 2 - LEANING * (most - least) > margin
    if leans or not (most := harm(row.launch, row)[1]) <= limit:
        return "unproven"
    return "safe" if most <= margin else "bounded"


def _uncut(interval: Interval, row: MetricResult) -> Interval:
    """An interval that was cut off where the metric would reach zero does not lean upwards for that."""
    effect, low, high = interval.effect, interval.low, interval.high
    if effect is None or low is None or high is None or not row.control or low != -row.control:
        return interval
    return Interval(effect, min(low, 2 * effect - high), high)


def tail_harm(row: MetricResult) -> str:
    return next((check.finding for check in row.checks if check.name == TAIL), "")


def harm(interval: Interval, row: MetricResult) -> tuple[float, float]:
    """The least and the most that the interval allows."""
    if interval.low is None or interval.high is None:
        return -math.inf, math.inf
    return (interval.low, interval.high) if row.better == "lower" else (-interval.high, -interval.low)
