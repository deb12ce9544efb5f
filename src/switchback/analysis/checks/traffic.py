"""Do the arms measure the same requests? One may serve more of them.

A large fleet shows the smallest shift clearly, and a faster service often does see a few less retries. So a
shift fails only if it is large, or if the requests that one arm lacks could explain the whole effect.
"""

import math
from dataclasses import replace

import numpy as np

from switchback.analysis.checks.absent import LARGE_SHIFT, bearable_share, harm_of, room_of
from switchback.analysis.estimates.contrast import row_mean
from switchback.analysis.estimates.fleet_series import FleetSeries
from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.estimates.quantiles import rank_shift
from switchback.analysis.estimates.settling import MIN_DAYS, daily_waves
from switchback.analysis.estimates.spectrum import SeriesFit
from switchback.analysis.inputs.table import Floats, Histograms, ratio
from switchback.analysis.report import Check
from switchback.schedule.durations import UNITS_US
from switchback.wire.stamp import Arm

TRAFFIC_ERROR = 0.005
ABSENT_HARM = 3
"""With no histograms, and if lower is better, an absent request may have been worse by this many means."""
_BUSIEST = (
    " With existing metrics, the busiest stands for the requests. If that counts queries which treatment "
    "saves, give its `per` a series that counts requests."
)


def traffic_change(measure: Measure) -> Estimate:
    """As a share."""
    contrast = measure.contrast
    requests = _requests(measure) * contrast.seen
    # What a cell's change is a share of must not depend on the cell's toss.
    if not measure.table.schedule.paired:
        usual = ratio(requests.sum(axis=1), contrast.seen.sum(axis=1) * 1.0)[:, None]
        return contrast.estimate(ratio(contrast.plain_differences(requests), usual))
    changes = ratio(contrast.plain_differences(requests), contrast.plain_levels(requests))
    without_cycle = changes - contrast.signs * _fall_around_pairs(requests)
    return min(map(contrast.estimate, (changes, without_cycle)), key=lambda each: each.se)


def traffic_change_with_holds(measure: Measure) -> Estimate | None:
    """The same over every block, since hangs may come only late in a hold. None without holds."""
    schedule, seen = measure.table.schedule, measure.contrast.seen
    short = schedule.short.repeat(2, axis=1)
    if not (schedule.rounds and (seen & ~short)[:, 2:].any()):
        return None
    requests = _requests(measure) * seen
    usual = row_mean(requests, 1.0 * seen)
    fleet = FleetSeries(measure.contrast.treated, short, usual * seen, schedule.sides)
    load, day = fleet.of(ratio(requests, usual)), UNITS_US["d"] / (measure.table.block_us or math.inf)
    waves = daily_waves(load, day, MIN_DAYS)
    fit = SeriesFit(load, [fleet.treated, fleet.arm_in_short_pairs], waves, [0, 1])
    # That fit rests on the flips, so it gives only the error. Here every block counts alike.
    plain = np.linalg.lstsq(np.stack([fleet.treated, np.ones(len(load)), *waves], axis=1), load)[0][0]
    found = fit.sum_of_slopes([0, 1], [0])
    return found and replace(found, value=float(plain))


def _fall_around_pairs(requests: Floats) -> Floats:
    """By pair: the share by which traffic falls in a block, going by the blocks on either side of the pair.

    The daily cycle is most of the noise. This does not depend on the pair's toss, so it adds no bias.
    """
    padded = np.pad(requests, ((0, 0), (1, 1)))
    before, after = padded[:, :-2:2], padded[:, 3::2]
    return ratio((before - after) / 3 * (before * after > 0), (before + after) / 2)


def check_traffic(measure: Measure, ahead: Arm) -> Check:
    change = traffic_change(measure)
    finding = f"Treatment blocks have {change.value:+.2%} requests against control"
    failure = measure.judge(
        "traffic",
        change,
        TRAFFIC_ERROR,
        harmless_shift(measure, ahead, change.value) + change.se,
        f"Traffic moves with the arm. {finding}, so the arms do not serve the same requests.",
        "Look for retries, unrecorded failures or a load balancer that reacts to the change. Record "
        'every request in both arms; if load shifts between clusters, use coin = "fleet". '
        "A load test must send at a fixed rate, without waiting for replies."
        + _BUSIEST
        * any(each.metric.series for each in measure.table.series.values()),
    )
    if not failure and abs(change.value) > change.half_width(TRAFFIC_ERROR):
        return Check("traffic", "passed", f"{finding}: too few to explain the effect.", bears=True)
    return failure or Check("traffic", "passed", f"{finding}.")


def harmless_share(measure: Measure, ahead: Arm) -> float:
    """So small a share of measurements cannot move the answer, whatever plausible values they had."""
    if not measure.enough or not (reach := measure.spread or abs(measure.control)):
        return 0.0
    return room_of(measure, ahead) / reach


def harmless_shift(measure: Measure, ahead: Arm, change: float) -> float:
    """In the direction of `change`, which is below zero if treatment has fewer."""
    if measure.guardrails or not measure.enough:
        return LARGE_SHIFT
    surely_too_few = min(explaining_shift(measure, ahead, errors=2), LARGE_SHIFT)
    metric = measure.series.metric
    if _single_values(measure):
        return max(surely_too_few, harmless_share(measure, ahead), 1e-9)
    if change < 0 and ahead == Arm.TREATMENT and metric.better == "lower" and not metric.gauge:
        return max(bearable_share(measure), 1e-9)  # Nothing says how bad the absent ones were.
    return max(surely_too_few, room_of(measure, ahead) / (abs(measure.control) or np.inf), 1e-9)


def _single_values(measure: Measure) -> Histograms | None:
    """An agent spreads a series' sum over its count, which gives the real values only if they are 0 or 1."""
    made_up = measure.series.metric.series and not measure.events.are_shares
    return None if made_up else measure.series.histograms


def explaining_shift(measure: Measure, ahead: Arm, errors: float) -> float:
    """The least share of absent requests that could explain the verdict, less so many standard errors."""
    metric, effect, control = measure.series.metric, abs(measure.effect.value), abs(measure.short_control)
    harm = control * (ABSENT_HARM if metric.better == "lower" else 1)
    inside_margin = (metric.margin_at(control) or 0) - effect
    if ahead == Arm.TREATMENT and harm_of(measure) > 0 and inside_margin > 0:
        effect = 0.0  # A loss that ships must stay inside its margin, and its own size excuses nothing.
    if (values := _single_values(measure)) and effect > inside_margin:
        # Taking the most extreme share s from one arm moves the ranks by s / 2, whatever their values.
        shift = rank_shift(values)
        explains = 2 * (np.sign(measure.effect.value) * shift.value - errors * shift.se) if shift else 0.0
    else:
        explains = max(effect, inside_margin) / harm if harm else 0.0
    return float(explains)


def _requests(measure: Measure) -> Floats:
    if measure.table.confirmed is None:
        return measure.recorded + measure.invalid + measure.excluded
    return measure.confirmed + measure.excluded
