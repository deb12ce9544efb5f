"""How long a cache takes to settle after a change of how it evicts, and whether a file allows for that.

A cache's *turnover* is the time in which it takes in as many new keys as it holds. Its agent measures that.

1. For the first two turnovers, a cache serves what the last arm kept, and a flip between LRU and LFU garbles
   its access data. A gain then looks like a loss. So the washout must cover those.
2. It has most of the change's effect only after five. So the time to settle must cover those.

journal/turnover.md has the measurements. Servers refuse a file that breaks either rule. An agent holds each
flip to them too, since it may start later, and traffic may fall (agent/targets/settling.py).
"""

from collections.abc import Iterable, Iterator

import msgspec

from switchback.schedule.assignment import DEFAULT_HOLD_US
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.schedule.experiment import Experiment
from switchback.schedule.rules import SETTLES_WITHIN_RANGE_US
from switchback.wire.vouch import Turnover

WASHOUT_TURNOVERS, SETTLING_TURNOVERS = 2, 5
SLACK = 2
"""The advice is this many times the least, so that it still holds at half the traffic."""


class CacheTurnover(msgspec.Struct, frozen=True):
    cluster: str
    cache: str
    turnover: Turnover


def settling_us(experiment: Experiment) -> int:
    """What its verdict takes the time to settle to be."""
    return DEFAULT_HOLD_US if experiment.settles_within_us is None else experiment.settles_within_us


def changed_by(experiment: Experiment, caches: Iterable[CacheTurnover]) -> Iterator[CacheTurnover]:
    """Those whose keys depend on its arm."""
    settings = set(experiment.changed_settings)
    return (
        c for c in caches if c.cluster in experiment.weights and not settings.isdisjoint(c.turnover.settings)
    )


def describe(cache: CacheTurnover) -> str:
    if (time_us := cache.turnover.time_us) is None:
        return f"{cache.cache} of {cache.cluster} has not been seen to go on evicting"
    return f"{cache.cache} of {cache.cluster} turns its keys over in {_text(_rounded_up(time_us))}"


def objection(
    experiment: Experiment, caches: Iterable[CacheTurnover], before: Experiment | None = None
) -> str:
    """Empty if there is none. An edit of `before` is judged only on what it shortens or adds."""
    judged = list(changed_by(experiment, caches))
    if (
        before
        and before.washout_us <= experiment.washout_us
        and settling_us(before) <= settling_us(experiment)
    ):
        known = set(changed_by(before, judged))
        judged = [each for each in judged if each not in known]
    if not judged:
        return ""
    slowest = max(judged, key=lambda each: each.turnover.time_us or 0)
    time_us, advice = slowest.turnover.time_us or 0, []
    washout_us, settles_us = experiment.washout_us, settling_us(experiment)
    is_unsettled = settles_us < SETTLING_TURNOVERS * time_us
    if is_unsettled:
        settles_us = _rounded_up(SLACK * SETTLING_TURNOVERS * time_us)
    if is_unsettled and settling_us(experiment) <= washout_us:  # Such a file has no long holds to go by.
        washout_us = max(washout_us, settles_us)
    elif washout_us < WASHOUT_TURNOVERS * time_us:
        washout_us = _rounded_up(SLACK * WASHOUT_TURNOVERS * time_us)
    if washout_us != experiment.washout_us:
        block_us = max(experiment.block_us, 2 * washout_us)
        advice += [f'washout = "{_text(washout_us)}"', f'block = "{_text(block_us)}"']
    if is_unsettled:
        advice.append(f'settles_within = "{_text(settles_us)}"')
    if not advice:
        return ""
    remedy = f"With room for a fall in traffic, write {', '.join(advice)}."
    if settles_us > SETTLES_WITHIN_RANGE_US[1]:
        remedy = "No experiment can wait so long, so try it on a smaller or busier cache."
    return (
        f"{describe(slowest)}. After a flip, a gain can look like a loss for {WASHOUT_TURNOVERS} such times, "
        f"which the washout must cover, and the change takes {SETTLING_TURNOVERS} to settle. {remedy}"
    )


def _text(time_us: int) -> str:
    return f"{time_us / UNITS_US['s']:g}s" if time_us < UNITS_US["m"] else format_duration(time_us)


def _rounded_up(time_us: int) -> int:
    """To a whole number of the largest unit that errs by a tenth at most, or of tenths of a second."""
    units_us = (UNITS_US[unit] for unit in "hms")
    unit_us = next((each for each in units_us if time_us >= 10 * each), UNITS_US["s"] // 10)
    return -(-time_us // unit_us) * unit_us
