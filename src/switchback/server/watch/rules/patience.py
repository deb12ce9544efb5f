"""How long a harm must last before treatment is withdrawn."""

import math
from collections.abc import Sequence

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.suspensions import Suspension
from switchback.server.watch.rules.monitor import Cell, Monitor
from switchback.server.watch.rules.probes import is_prompt, lag_us
from switchback.server.watch.rules.traffic import SILENCE_S

LEAST_HARM_US = 30 * SECOND_US
"""By the default rule. A limit waits only until the monitor is sure."""
UNEXPECTED_US = 45 * SECOND_US
"""In a washout, where it may be fading, or while another experiment is the likelier cause."""
LEAST_LOCAL_HARM_US = 75 * SECOND_US
"""For harm that is not grave, to less than `MUCH_TRAFFIC` of what is on treatment."""
MUCH_TRAFFIC = 0.1
FLIP_US = 5 * MINUTE_US
"""A flip itself may hurt for this long, as a rolling restart does."""


def patience_us(
    one: Suspension,
    earlier: Sequence[Suspension],
    monitor: Monitor,
    cell: Cell,
    reach: float,
    washout_us: int,
) -> float:
    """`one` is the suspension that it would be, and `earlier` are those for the same signal."""
    has_returned, is_grave = len(one.probe.ages_us) > 1, monitor.grave[cell]
    in_washout, warms_up = one.from_us < one.treated_us + washout_us, monitor.warms_up[cell]
    may_be_old = monitor.found_bad[cell] and one.treated_us < monitor.since_s * SECOND_US
    least_us = 0 if has_returned or may_be_old else LEAST_HARM_US
    if reach < MUCH_TRAFFIC and not (is_grave or has_returned):
        least_us = LEAST_LOCAL_HARM_US
    if monitor.thresholds.traffic[cell[1]]:
        least_us = max(least_us, SILENCE_S * SECOND_US)
        if in_washout and monitor.slowed[cell[0]] and not is_grave:
            return math.inf  # Callers that wait for a cold cache send less. Its own signal judges that.
    elif not math.isnan(monitor.thresholds.limit[cell[1]]):
        least_us = 0
    elif in_washout and (warms_up or not any(_was_no_cold_start(each, washout_us) for each in earlier)):
        # A cold cache is what a washout is for. It is bad at first, and then steadily less so.
        if monitor.fading(washout_us / SECOND_US)[cell] or not is_grave:
            return math.inf
        least_us = 0 if has_returned and not warms_up else UNEXPECTED_US
    if monitor.flickers[cell]:
        return 0
    may_be_the_flip = is_prompt(one) and (warms_up or has_returned) and not any(map(_outlasted_flip, earlier))
    lags_us = [lag_us(each) for each in earlier if may_be_the_flip and is_prompt(each)]
    flip_us = min(1.5 * lags_us[-1], FLIP_US, washout_us) if lags_us else 0
    return max(least_us, flip_us)


def _outlasted_flip(one: Suspension) -> bool:
    """Its harm lasted for longer than withdrawing took to end it. So it is not one that any flip causes."""
    return (
        is_prompt(one)
        and one.stage != "dismissed"
        and one.from_us - one.harmed_us >= min(lag_us(one), FLIP_US)
    )


def _was_no_cold_start(one: Suspension, washout_us: int) -> bool:
    """Its harm came after the washout, or was given all of it to pass. And then it went with treatment."""
    went = 3 * lag_us(one) <= one.from_us - one.harmed_us
    return went and one.from_us >= one.treated_us + washout_us and one.stage != "dismissed"
