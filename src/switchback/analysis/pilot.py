"""Turns a pilot or an A/A run into history to plan from, and advice on the block and the washout."""

import msgspec

from switchback.analysis.decision import analyze
from switchback.analysis.intervals import MIN_PAIRS
from switchback.analysis.measure import TOLERANCE, Measure
from switchback.analysis.report import MetricResult
from switchback.analysis.table import Table, ratio
from switchback.errors import InputError

MAX_BLOCK_GROWTH = 3
CARRY_OVER = ("carry_over", "previous_arm", "long_holds")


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


def from_table(table: Table, block_us: int, edges_us: list[int]) -> Pilot:
    """Slice i runs from `edges_us[i]` into the block, to `edges_us[i + 1]`."""
    measure = Measure(table, table.primary)
    if not measure.enough:
        raise InputError(
            f"A plan needs {MIN_PAIRS} usable pairs of blocks, and there are {measure.contrast.pairs}."
        )
    contrast = measure.contrast
    levels = ratio((measure.values * measure.counts).sum(axis=1), measure.counts.sum(axis=1))[:, None]
    values = contrast.without_arms(measure.values, measure.cells) + levels
    counts = measure.counts * block_us / (edges_us[measure.kept.stop] - edges_us[measure.kept.start])
    result = analyze(table).metrics[0]
    next_block_us, washout_us, advice = _lengths(table, result, block_us, edges_us)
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
    )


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
