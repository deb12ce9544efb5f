"""Effects on quantiles: merge each arm's histograms, interpolate, and jackknife over the tosses.

The mean of the blocks' own quantiles is not a quantile of anything, so histograms are merged first. The two
blocks of a short pair are scaled to the same size, which gives both arms the same mix of clusters and hours.
"""

import math

import numpy as np

from switchback.analysis.intervals import MIN_PAIRS, Estimate, from_totals, norm
from switchback.analysis.table import Floats, Histograms, Integers, Schedule, ratio
from switchback.ledger.histogram import bucket_bounds


def merge_blocks(keys: Integers, counts: Floats, schedule: Schedule) -> Histograms:
    """From counts by cluster, block and bucket. `Panel` does the same a pair at a time."""
    clusters, blocks, buckets = counts.shape
    counts = counts.reshape(clusters, blocks // 2, 2, buckets)
    sizes = counts.sum(axis=3, dtype=np.float64)
    on_arm = schedule.arms.reshape(clusters, -1, 2, 1) == np.arange(2)
    short = on_arm * (pair_scales(sizes) * schedule.short[:, :, None])[..., None]
    held = on_arm * ~schedule.short[:, :, None, None] * 1.0
    merged = (np.einsum("cpba,cpbk->pak", scales, counts, optimize=True) for scales in (short, held))
    return Histograms(keys, *merged)


def pair_scales(sizes: Floats) -> Floats:
    """What brings each of a pair's blocks (the last axis) to their mean size. 0 if either is empty."""
    return ratio(sizes.mean(axis=-1, keepdims=True) * sizes.all(axis=-1, keepdims=True), sizes)


def held_units(histograms: Histograms, schedule: Schedule) -> Floats:
    """By round, arm and bucket: the kept halves of its holds. A round with a broken hold is left out."""
    units = []
    for column, each in enumerate(schedule.ended_rounds):
        first, half = each.start // 2, each.hold // 2
        flat = ~schedule.short[:, first : first + each.hold] & (schedule.arms[:, each.blocks][:, 0::2] >= 0)
        if (flat.any(axis=1) == (schedule.held[:, column] != 0)).all():
            halves = histograms.held[first : first + each.hold].reshape(2, half, 2, -1)
            units.append(halves[:, half // 2 :].sum(axis=(0, 1)))
    return np.array(units).reshape(-1, 2, len(histograms.keys))


def quantile_effect(
    keys: Integers, units: Floats, q: float
) -> tuple[float, Estimate, Estimate | None] | None:
    """Control's quantile, the effect, and the effect relative to control. None with too few units."""
    units = units[units.sum(axis=2).all(axis=1)]
    size = len(units)
    if size < MIN_PAIRS:
        return None
    total = units.sum(axis=0)
    whole, without = _quantiles(keys, total[None], q)[0], _quantiles(keys, total - units, q)

    def jackknife(value: float, values: Floats) -> Estimate:
        return Estimate(float(value), norm(values - values.mean()) * math.sqrt((size - 1) / size), size - 1)

    effect = jackknife(whole[1] - whole[0], without[:, 1] - without[:, 0])
    control = jackknife(whole[0], without[:, 0])
    relative = None
    if abs(control.value) > 10 * control.se and (np.abs(without[:, 0]) >= np.finfo(float).tiny).all():
        relative = jackknife(
            effect.value / abs(control.value), np.diff(without)[:, 0] / np.abs(without[:, 0])
        )
    return control.value, effect.at_least(1e-9 * abs(control.value)), relative


def spread(histograms: Histograms) -> float:
    """How far apart two measurements can plausibly be: from the 0.1st percentile to the 99.9th."""
    total = histograms.short.sum(axis=(0, 1))[None, None]
    if not total.any():
        return 0.0
    low, high = (float(_quantiles(histograms.keys, total, q)[0, 0]) for q in (0.001, 0.999))
    return high - low


def highest_value(histograms: Histograms) -> float:
    return float(bucket_bounds(histograms.keys[-1:])[0].sum())


def rank_shift(histograms: Histograms) -> Estimate | None:
    """The chance that a request in treatment has a higher value than one in control, less a half."""
    sizes = histograms.short.sum(axis=2, keepdims=True)
    control, treatment = ratio(histograms.short, sizes).transpose(1, 0, 2)
    higher = (treatment * (control.cumsum(axis=1) - control / 2)).sum(axis=1)
    weights = sizes.min(axis=(1, 2))
    return from_totals((higher - 0.5) * weights, weights)


def _quantiles(keys: Integers, counts: Floats, q: float) -> Floats:
    """Along the last axis, taking values to be evenly spread inside a bucket."""
    low, high = bucket_bounds(keys)
    high = np.where(keys == 0, 0.0, high)
    below = counts.cumsum(axis=-1)
    rank = q * below[..., -1:]
    bucket = (below < rank).sum(axis=-1, keepdims=True).clip(max=len(keys) - 1)
    inside = np.take_along_axis(counts, bucket, axis=-1)
    share = 1 - ratio(np.take_along_axis(below, bucket, axis=-1) - rank, inside)
    return np.asarray((low[bucket] + share.clip(0, 1) * (high - low)[bucket])[..., 0])
