"""Turns a pilot or an A/A run into history to plan from, and advice on the block and the washout."""

import math

import msgspec
import numpy as np

from switchback.analysis.estimates.intervals import MIN_PAIRS, Look
from switchback.analysis.estimates.measure import TOLERANCE, Measure
from switchback.analysis.inputs.table import Floats, Table, ratio
from switchback.analysis.report import MetricResult
from switchback.analysis.verdicts.decision import analyze
from switchback.analysis.verdicts.quantile_rows import short_quantile
from switchback.errors import InputError

MAX_BLOCK_GROWTH = 3
CARRY_OVER = ("carry_over", "previous_arm", "long_holds")
_QUANTILE_ADVICE = "These are the pilot's own lengths. A quantile may settle later than its mean has."


class Pilot(msgspec.Struct, frozen=True, kw_only=True):
    """The primary metric by cluster and block, with the treatment's effect taken out."""

    clusters: tuple[str, ...]
    step_us: int
    counts: list[list[float]]
    """Scaled from the kept window to the whole block."""
    sums: list[list[float]]
    fleet_coin: bool
    """Every cluster shared one coin."""
    block_us: int
    washout_us: int
    advice: str
    """Why that block and washout."""
    settles_within_us: int | None = None
    """The pilot's own, unless its data spoke against that."""
    measured_us: int | None = None
    """How much of each step its noise is from."""
    statistic: str = "mean"
    """For a quantile, the means of `sums` stand in for it, with its level and its noise."""
    resolution: float = 0.0
    """How much of a quantile's effect the buckets of its source could hide, however long the run."""


def from_table(table: Table, block_us: int, edges_us: list[int]) -> Pilot:
    """Slice i runs from `edges_us[i]` into the block, to `edges_us[i + 1]`."""
    measure = Measure(table, table.primary)
    if not measure.enough:
        raise InputError(
            f"A plan needs {MIN_PAIRS} usable pairs of blocks, and there are {measure.contrast.pairs}."
        )
    contrast = measure.contrast
    untreated = measure.values - contrast.treated * contrast.by_cluster(measure.cells)
    levels = ratio((untreated * measure.counts).sum(axis=1), measure.counts.sum(axis=1))[:, None]
    values: Floats = contrast.without_arms(measure.values, measure.cells) + levels
    measured_us = edges_us[measure.kept.stop] - edges_us[measure.kept.start]
    counts = measure.counts * block_us / measured_us
    rows = analyze(table).metrics
    # Only the mean has slices.
    primary, result = rows[0], next(row for row in rows if row.name == table.primary)
    if table.primary_quantile:
        values = _like_the_quantile(measure, table.primary_quantile, values, primary)
    next_block_us, washout_us, advice = _lengths(table, result, block_us, edges_us)
    if table.primary_quantile and washout_us < edges_us[table.washout_slices]:
        washout_us, advice = edges_us[table.washout_slices], _QUANTILE_ADVICE
    doubted = any(c.name in CARRY_OVER and c.status in ("suspect", "failed") for c in result.checks)
    return Pilot(
        clusters=table.clusters,
        step_us=block_us,
        counts=counts.tolist(),
        sums=(counts * values).tolist(),
        fleet_coin=len(table.clusters) > 2 and not table.schedule.matches.any(),
        block_us=next_block_us,
        washout_us=washout_us,
        advice=advice,
        settles_within_us=None if doubted else table.settles_within_us,
        measured_us=measured_us,
        statistic=primary.statistic if table.primary_quantile else "mean",
        resolution=primary.resolution or 0.0,
    )


def _like_the_quantile(measure: Measure, q: float, means: Floats, row: MetricResult) -> Floats:
    """Slow noise is taken to move a quantile in proportion, and quick noise as far as the pilot shows."""
    look = Look(final=True)
    found, mean = short_quantile(measure, q, look), look.interval(measure.effect)
    if not found or found.interval.low is None or found.interval.high is None:
        raise InputError(f"The pilot gives no number for {row.name}. {' '.join(row.reasons)}")
    level = float(np.average(means, weights=measure.counts))
    width = max(found.interval.high - found.interval.low - sum(found.hidden or ()), 0)
    scale = width / (((mean.high or 0) - (mean.low or 0)) or math.inf)
    if found.control_error and measure.clear_of_zero:
        scale = max(scale, abs(found.control / measure.control))
    return np.asarray(found.control + scale * (means - level))


def _lengths(table: Table, result: MetricResult, block_us: int, edges_us: list[int]) -> tuple[int, int, str]:
    washout_us = edges_us[table.washout_slices]
    if result.basis == "long_holds":
        advice = "The pilot's effect took longer than a block to settle, so leave out `settles_within`."
        return block_us, washout_us, advice
    if any(
        check.status in ("suspect", "failed") and check.name in ("carry_over", "previous_arm")
        for check in result.checks
    ):
        advice = "Carry-over outlasted the pilot's washout, so the new washout is two of its whole blocks."
        return MAX_BLOCK_GROWTH * block_us, (MAX_BLOCK_GROWTH - 1) * block_us, advice

    # Noise is no evidence of settling: a slice counts only if its whole interval is close to the effect.
    effect = result.effect or 0.0
    settled = len(result.slices)
    for each in reversed(result.slices):
        if (
            each.low is None
            or each.high is None
            or max(effect - each.low, each.high - effect) > TOLERANCE * abs(effect)
        ):
            break
        settled = each.slice
    shorter_us = 2 * edges_us[max(settled, 1)]
    if shorter_us < washout_us:
        return (
            block_us,
            shorter_us,
            "The pilot's effect settled early. The new washout is twice the time it took.",
        )
    return block_us, washout_us, "These are the pilot's own lengths: it showed no reason to change them."
