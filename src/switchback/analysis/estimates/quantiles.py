"""Effects on quantiles: merge each arm's histograms, interpolate, and jackknife over the tosses.

The mean of the blocks' own quantiles is not a quantile of anything, so histograms are merged first. Each
request counts once. Where data was lost, the two blocks of a short pair are scaled to the same size instead,
which gives both arms the same mix of clusters and hours.
A bucket is up to 3% wide, so the interval also allows for where in it the values lie.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import expit, logit

from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, Look, correlation, from_totals, norm
from switchback.analysis.inputs.table import Flags, Floats, Histograms, Integers, Schedule, ratio
from switchback.analysis.report import ControlError, Interval
from switchback.ledger.histogram import bucket_bounds
from switchback.wire.rounding import EXACT_BITS

_STEPS = (1.0, 0.1, 0.01, 0.001)
_FEWEST_BEYOND, _MANY_BEYOND = 3, 30
"""Values beyond a quantile. With fewer than the first, even the last value may well fall short of it. With
more than the second, the scatter between the pairs shows the counting noise well enough."""
_LONGEST_INCIDENT = 0.25
"""Of a phase's blocks."""
_GAP_REACH = 3
"""A gap between values counts if it is within so many standard errors of the quantile's rank."""
_COUNTING_NOISE = 2.5
"""Two standard deviations of a count less the mean of two others, over the root of the count."""


def merge_blocks(keys: Integers, counts: Floats, schedule: Schedule) -> Histograms:
    """From counts by cluster, block and bucket. `Panel` does the same a pair at a time."""
    clusters, blocks, buckets = counts.shape
    counts = counts.reshape(clusters, blocks // 2, 2, buckets)
    sizes = counts.sum(axis=3, dtype=np.float64)
    on_arm = schedule.arms.reshape(clusters, -1, 2, 1) == np.arange(2)
    short = on_arm * (pair_scales(sizes) * schedule.short[:, :, None])[..., None]
    blocks = on_arm.transpose(1, 2, 3, 0) @ counts.transpose(1, 2, 0, 3)
    return Histograms(keys, np.einsum("cpba,cpbk->pak", short, counts, optimize=True), blocks)


def pair_scales(sizes: Floats) -> Floats:
    """What brings each of a pair's blocks (the last axis) to their mean size. 0 if either is empty."""
    return ratio(sizes.mean(axis=-1, keepdims=True) * sizes.all(axis=-1, keepdims=True), sizes)


class QuantileEffect(NamedTuple):
    control: float
    control_error: ControlError | None
    """None unless control is clear of zero."""
    estimate: Estimate
    interval: Interval
    """Wider than the estimate's own, by what the buckets hide."""
    hidden: tuple[float, float] | None = None
    """If values came in a source's buckets: how much lower and higher the effect may be, with no noise."""


def quantile_effect(
    keys: Integers, units: Floats, q: float, look: Look, step: float, kept_bits: int = EXACT_BITS
) -> QuantileEffect | None:
    """None with too few units, or too few values to reach beyond the quantile.

    Every value is a multiple of `step`, unless that is 0. Nodes may have rounded values to `kept_bits`. A
    bucket's edges are among the rounded values, so that can carry a value over the edge away from zero, and
    never the other way.
    """
    units = units[units.sum(axis=2).all(axis=1)]
    size = len(units)
    total = units.sum(axis=0)
    values = float(total.sum(axis=1).min())
    if size < MIN_PAIRS or values < fewest_values(q):
        return None
    whole, without = quantiles_of(keys, total, q), quantiles_of(keys, total - units, q)

    def jackknife(value: float, values: Floats) -> Estimate:
        return Estimate(float(value), norm(values - values.mean()) * math.sqrt((size - 1) / size), size - 1)

    control = jackknife(whole[0], without[:, 0])
    effect = jackknife(whole[1] - whole[0], without[:, 1] - without[:, 0]).at_least(1e-9 * abs(control.value))
    interval, parts = look.interval(effect), without - without.mean(axis=0)
    together = correlation(parts[:, 0], parts[:, 1] - parts[:, 0], effect.se)
    control_error = ControlError(look.reach(control), together, not (keys < 0).any())
    if interval.low is not None and interval.high is not None:
        # The jackknife cannot see a gap between buckets that no single unit moves the quantile across.
        inside = shares_below(keys, whole)
        ranks = (units * inside).sum(axis=2)
        ranks = (ranks - units.sum(axis=2) * ranks.sum(axis=0) / total.sum(axis=1)) / total.sum(axis=1)
        counting = math.sqrt(min(2 * values * q * (1 - q), _MANY_BEYOND)) / values
        error = max(norm(ranks[:, 1] - ranks[:, 0]), counting)
        # On the scale of odds, so that no reach takes in the last value, which says nothing of the others.
        reach = min(look.reach(Estimate(0.0, error, size - 1)), _GAP_REACH * error) / (q * (1 - q))
        down = whole - quantiles_of(keys, total, max(expit(logit(q) - reach), 1e-12))
        up = quantiles_of(keys, total, expit(logit(q) + reach)) - whole
        under, over = np.transpose([_hidden(keys, total[arm], whole[arm], step) for arm in (0, 1)])
        if kept_bits < EXACT_BITS:
            under, over = under + whole.clip(min=0) / 2**kept_bits, over - whole.clip(max=0) / 2**kept_bits
        plain, interval = (
            interval,
            Interval(
                effect.value,
                float(min(interval.low, effect.value - max(down[1], up[0])) - under[1] - over[0]),
                float(max(interval.high, effect.value + max(up[1], down[0])) + over[1] + under[0]),
            ),
        )
        reach = float(max(control_error.reach, down[0], up[0]) + max(under[0], over[0]))
        control_error = _widened(control_error, reach, plain, interval)
    clear_of_zero = abs(control.value) > 10 * control.se
    return QuantileEffect(control.value, control_error if clear_of_zero else None, effect, interval)


def _widened(error: ControlError, reach: float, plain: Interval, wider: Interval) -> ControlError:
    """The error that control gains, up to this `reach`, moves the effect by as much the other way.

    That widens a rise as a share of control. It would narrow a fall, which is left as it is.
    """
    before, after = (((each.high or 0) - (each.low or 0)) / 2 for each in (plain, wider))
    if not (reach and after):
        return error
    kept, rises = error.reach / reach, (wider.effect or 0) > 0
    together = error.correlation * kept * before / after - rises * (1 - kept**2) * reach / after
    return ControlError(reach, max(together, -1.0), error.never_negative)


def fewest_values(q: float) -> int:
    """For each arm."""
    return round(_FEWEST_BEYOND / min(q, 1 - q))


def across_buckets(
    found: QuantileEffect, lower: Histograms, upper: Histograms, pairs: Flags, q: float, look: Look
) -> QuantileEffect | None:
    """For values that are known only to lie between the edges of a source's buckets.

    The effect is least if treatment's values are all on their lower edges and control's on their upper edges,
    and greatest the other way round. The interval takes in both.
    """
    keys = np.union1d(lower.keys, upper.keys)
    at_edge = np.zeros((2, int(pairs.sum()), 2, len(keys)))
    for counts, histograms in zip(at_edge, (lower, upper), strict=True):
        counts[:, :, keys.searchsorted(histograms.keys)] = histograms.short[pairs]
    least, most = (
        quantile_effect(keys, np.stack([at_edge[1 - edge, :, 0], at_edge[edge, :, 1]], axis=1), q, look, 0.0)
        for edge in (0, 1)
    )
    if not (least and most):
        return None
    found = found._replace(
        hidden=(found.estimate.value - least.estimate.value, most.estimate.value - found.estimate.value)
    )
    own, low, high = found.interval, least.interval.low, most.interval.high
    if own.low is None or own.high is None or low is None or high is None:
        return found._replace(interval=Interval(own.effect))
    interval, error = Interval(own.effect, min(own.low, low), max(own.high, high)), found.control_error
    inside_bucket = max(abs(each.control - found.control) for each in (least, most))
    error = error and _widened(error, error.reach + inside_bucket, own, interval)
    return found._replace(control_error=error, interval=interval)


def quantile_by_block(
    histograms: Histograms, q: float, schedule: Schedule, phases: Integers, with_incidents: bool
) -> Floats | None:
    """Of the whole fleet, or half of the difference between its halves. A block may be a phase by itself."""
    if histograms.blocks is None:
        return None
    keys, by_arm = histograms.keys, histograms.blocks.reshape(-1, 2, len(histograms.keys))
    if schedule.sides is None:
        return _in_phases(keys, by_arm.sum(axis=1), q, phases, with_incidents)
    if not (both := np.flatnonzero(by_arm.sum(axis=2).min(axis=1))).size:
        return None
    first_arm = 1 * ((schedule.sides * (schedule.arms == 1)).sum(axis=0) > 0)[both]
    first, second = (
        _in_phases(keys, by_arm[both, arm], q, phases[both], with_incidents)
        for arm in (first_arm, 1 - first_arm)
    )
    return np.asarray(np.interp(np.arange(len(by_arm)), both, (first - second) / 2))


def _in_phases(keys: Integers, counts: Floats, q: float, phases: Integers, with_incidents: bool) -> Floats:
    """By block: values whose mean over the requests of each phase is the quantile of those requests.

    Each starts as its block's own quantile. Their mean misses the phase's only as far as blocks differ, so
    the gap goes to the blocks that stand out. Spread evenly, it would look like a sharp step at every flip,
    and so like a sure effect. Unless `with_incidents`, each phase's most extreme episode has no part in that.
    """
    values, sizes = quantiles_of(keys, counts, q), counts.sum(axis=1)
    for phase in np.flatnonzero(np.bincount(phases[sizes > 0]) > 1):
        blocks = (phases == phase) & (sizes > 0)
        apart = np.abs(values - np.median(values[blocks])) * blocks
        blocks = blocks if with_incidents else blocks & ~_incident(apart, int(blocks.sum()))
        weights = sizes[blocks] / sizes[blocks].sum()
        gap = quantiles_of(keys, counts[blocks].sum(axis=0), q) - weights @ values[blocks]
        stands_out = ratio(apart[blocks], np.asarray(apart[blocks].max())) ** 2
        values[blocks] += gap * ratio(stands_out, np.asarray(weights @ stands_out))
    return values


def _incident(apart: Floats, among: int) -> Flags:
    """The unbroken blocks that stand over half as far `apart` as the furthest, if they are few of so many."""
    far = apart > apart.max() / 2
    episodes = (~far).cumsum()
    episode = far & (episodes == episodes[apart.argmax()])
    return np.asarray(episode & (episode.sum() <= _LONGEST_INCIDENT * among))


def value_step(sums: Floats) -> float:
    """The step to which values were rounded, such as 1 for whole milliseconds, from their sums. 0 if none."""
    some = sums[sums != 0][:1000]
    return next(
        (step for step in _STEPS if np.abs(some / step - np.rint(some / step)).max(initial=0) < 1e-3), 0.0
    )


def _hidden(keys: Integers, counts: Floats, value: float, step: float) -> tuple[float, float]:
    """How far below and above an interpolated quantile the true one may lie.

    Interpolation is nearly exact where a bucket's density follows from its neighbours'. The less it does, the
    more of the bucket is in doubt: all of it, for a timeout or any other spike.
    """
    key = keys[counts > 0][_bounds(keys[counts > 0])[0].searchsorted(value, "right") - 1]
    near = key + np.arange(-1, 2)
    low, high = _bounds(near)
    if not (width := float(high[1] - low[1])):
        return 0.0, 0.0
    before, own, after = ratio((counts * (keys == near[:, None])).sum(axis=1), (high - low) / width)
    bend = max(abs(own - (before + after) / 2) - _COUNTING_NOISE * math.sqrt(own), 0)
    doubt = width * ((2 * bend + abs(after - before) / 16) / own) + step
    return min(doubt, value - low[1]), min(doubt, high[1] - value)


def spread(histograms: Histograms) -> float:
    """How far apart two measurements can plausibly be: from the 0.1st percentile to the 99.9th."""
    return overall_quantile(histograms, 0.999) - overall_quantile(histograms, 0.001)


def overall_quantile(histograms: Histograms, q: float) -> float:
    """Of both arms' short pairs. 0 if they are empty."""
    total = histograms.short.sum(axis=(0, 1))
    return float(quantiles_of(histograms.keys, total, q)) if total.any() else 0.0


def size_weighted_mean(histograms: Histograms) -> float:
    """Of values from zero, each counted as often as it is large. It is up to a bucket too low."""
    counts = (histograms.short if histograms.blocks is None else histograms.blocks.sum(axis=1)).sum(
        axis=(0, 1)
    )
    sizes = _bounds(histograms.keys)[0].clip(min=0)
    weights = counts * ratio(sizes, sizes.max(initial=0))
    return float(ratio(weights, weights.sum()) @ sizes)


def span(histograms: Histograms) -> float:
    """From the lowest bucket to the highest."""
    return float(np.ptp(_bounds(histograms.keys)[0])) if len(histograms.keys) else 0.0


def highest_value(histograms: Histograms) -> float:
    return float(bucket_bounds(histograms.keys[-1:])[0].sum())


def rank_shift(histograms: Histograms) -> Estimate | None:
    """The chance that a request in treatment has a higher value than one in control, less a half."""
    sizes = histograms.short.sum(axis=2, keepdims=True)
    control, treatment = ratio(histograms.short, sizes).transpose(1, 0, 2)
    higher = (treatment * (control.cumsum(axis=1) - control / 2)).sum(axis=1)
    weights = sizes.min(axis=(1, 2))
    return from_totals((higher - 0.5) * weights, weights)


def shares_below(keys: Integers, values: Floats) -> Floats:
    """By value and bucket: how much of the bucket lies below it."""
    low, high = _bounds(keys)
    into = (values[:, None] - low).clip(0, high - low)
    return np.where(high > low, ratio(into, high - low), values[:, None] >= low)


def _bounds(keys: Integers) -> tuple[Floats, Floats]:
    low, high = bucket_bounds(keys)
    return low, np.where(keys == 0, 0.0, high)


def quantiles_of(keys: Integers, counts: Floats, q: float) -> Floats:
    """Along the last axis, taking values to be evenly spread inside a bucket."""
    low, high = _bounds(keys)
    below = counts.cumsum(axis=-1)
    rank = q * below[..., -1:]
    bucket = (below < rank).sum(axis=-1, keepdims=True).clip(max=len(keys) - 1)
    inside = np.take_along_axis(counts, bucket, axis=-1)
    share = 1 - ratio(np.take_along_axis(below, bucket, axis=-1) - rank, inside)
    return np.asarray((low[bucket] + share.clip(0, 1) * (high - low)[bucket])[..., 0])
