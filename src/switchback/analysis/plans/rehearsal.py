"""Runs a planned experiment many times on stretches of untreated history, through the real analysis.

An effect that is the same everywhere moves every interval by just its own size. So a run with no effect tells
the smallest one that would have won in it: the far end of its interval, or of its `lasting` range if that is
nearer. Power is the share of runs whose end is smaller than the effect. One that a check stopped never wins.
"""

import dataclasses
import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.special import chdtri

from switchback.analysis.checks.data_loss import DataLoss
from switchback.analysis.estimates.intervals import MIN_PAIRS
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Floats, Integers, Schedule, Series, Table, ratio
from switchback.analysis.verdicts.decision import analyze
from switchback.errors import InputError
from switchback.schedule.assignment import Design
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.schedule.experiment import Metric

TARGET_POWER = 0.8
MISHAPS, LONE_MISHAPS = 0.03, 0.06
"""The share of verdicts that lost data costs a large fleet, and a single cluster, where one lost block weighs
more. A rehearsal has none of an experiment's mishaps."""
RUNS = 64
"""Each gives two ends."""
LONGEST_BLOCKS, LONGEST_HOLDS = 1000, 28
"""A run that is longer than both is rehearsed at that length, and its error scaled by the root of time."""
STRETCHES = 4
"""A run is pieced together from stretches of up to this share of the history, drawn with replacement."""
RAMP_FORGOTTEN_PAIRS = 24
"""From here on, a fleet that flips as one is rehearsed as one cluster."""
FREEDOM_A_HOLD, FREEDOM_A_PAIR = 1.0, 0.25
"""How well history knows its own noise: over days for holds, and between blocks for short pairs."""
_NEW_CLUSTERS = "History counts only from when nearly all of the traffic's clusters are in it."


@dataclasses.dataclass(frozen=True)
class Rehearsal:
    least_effects: Floats
    """The smallest effect that would have got its verdict, for equally likely futures."""
    short_run_only: bool
    no_mishap: float

    def hiding(self, size: float) -> "Rehearsal":
        return Rehearsal(self.least_effects + size, self.short_run_only, self.no_mishap)

    def power(self, effect: float) -> float:
        return self.no_mishap * float((self.least_effects < abs(effect)).mean())

    @property
    def detectable(self) -> float:
        """If checks stop too many runs for any effect to have the power, it is what all the others find."""
        finite = np.sort(self.least_effects[np.isfinite(self.least_effects)])
        rank = math.ceil(TARGET_POWER / self.no_mishap * self.least_effects.size)
        return float(finite[min(rank, len(finite) - 1)])


class _Fleet(NamedTuple):
    design: Design
    counts: Floats
    sums: Floats


class Past:
    """History, cut into the planned blocks."""

    def __init__(
        self,
        counts: Floats,
        sums: Floats,
        row_us: int,
        block_us: int,
        washout_us: int,
        measured_us: int | None,
    ) -> None:
        """`counts` and `sums` are by cluster and time. A column covers `row_us`, or stands for it."""
        columns, rest_us = divmod(block_us, row_us)
        if rest_us or not columns:
            raise InputError(
                f"The history comes in steps of {format_duration(row_us)}, which do not make up a block of "
                f"{format_duration(block_us)}. Choose another block, or export finer history."
            )
        if not 0 <= washout_us < block_us:
            raise InputError("The washout must be shorter than the block.")
        self.pairs = counts.shape[1] // (2 * columns)
        # Part of a column cannot be had. Dropping it makes the plan cautious; keeping it would flatter it.
        washout = min(-(-washout_us // row_us), columns - 1)
        if washout_us > washout * row_us and self.pairs:  # The last column has to stay, so it is cut in two.
            kept, measured = (block_us - washout_us) / row_us, (measured_us or row_us) / row_us
            counts, sums = (each[:, : 2 * self.pairs * columns] for each in (counts, sums))
            counts, sums = _with_the_last_cut(counts, sums, columns, kept, measured)
            columns, washout = columns + 1, washout + 1
        third = max((columns - washout) // 3, 1)
        edges = sorted({0, washout, min(washout + third, columns - 1), max(columns - third, washout)})
        self._washout_slices = int(washout > 0)
        self._counts, self._sums = (
            np.add.reduceat(each[:, : 2 * self.pairs * columns].reshape(len(each), -1, columns), edges, 2)
            for each in (counts, sums)
        )
        seen = self._counts[:, :, self._washout_slices :].sum(axis=2) > 0
        if (whole := int((seen[:, 0::2] & seen[:, 1::2]).any(axis=0).sum())) < MIN_PAIRS:
            raise InputError(
                f"The history holds {whole} pairs of {format_duration(block_us)} blocks, "
                f"and a plan needs {MIN_PAIRS}. Give more history: a week shows the noise well. "
                + _NEW_CLUSTERS
            )
        self._has_gaps = not seen.all()
        self._day_pairs = UNITS_US["d"] / (2 * block_us)

    def rehearse(self, planned: Design) -> Rehearsal:
        self._check_covers_holds(planned)
        design = self._coarser(planned)
        blocks = min(design.blocks, max(LONGEST_BLOCKS, LONGEST_HOLDS * design.hold_blocks))
        fleet = merged = _Fleet(replace(design, blocks=blocks), self._counts, self._sums)
        if design.coin == "fleet" or (design.coin == "staged" and blocks >= 2 * RAMP_FORGOTTEN_PAIRS):
            merged = _Fleet(replace(fleet.design, weights={"0": 1.0}), *_as_one(fleet.counts, fleet.sums))
        ends, confirmed = np.full((RUNS, 2), np.inf), 0
        for seed in range(RUNS):
            row = analyze(self._run(merged, seed)).metrics[0]
            confirmed += row.launch.low is not None
            if row.low is not None and row.high is not None and row.verdict != "withheld":
                tops = row.high, -row.low
                if row.lasting.low is not None and row.lasting.high is not None:
                    tops = min(row.high, row.lasting.high), min(-row.low, -row.lasting.low)
                least, effect = self._least_beside_gaps(fleet, seed), row.effect or 0.0
                ends[seed] = max(tops[0], least + effect), max(tops[1], least - effect)
        if not np.isfinite(ends).any():
            raise InputError("The history has too many gaps to plan from. Give history with fewer of them.")
        by_holds = confirmed >= RUNS / 2 and not design.settles_in_washout
        short_run_only = confirmed < RUNS / 2 or not planned.may_ship
        scales = self._misjudgements(planned.hold_blocks if by_holds else 0) * math.sqrt(
            blocks / planned.blocks
        )
        return Rehearsal(np.outer(ends, scales).ravel(), short_run_only, self._no_mishap())

    def _run(self, fleet: _Fleet, seed: int) -> Table:
        design = fleet.design
        taken = self._draw(design.blocks // 2, np.random.default_rng(seed))
        return Table(
            clusters=tuple(design.weights),
            schedule=Schedule.of(replace(design, seed=seed)),
            washout_slices=self._washout_slices,
            primary="metric",
            series={"metric": Series(fleet.counts[:, taken], fleet.sums[:, taken], Metric("lower"))},
            block_us=design.block_us,
            washout_us=design.washout_us,
            settles_within_us=design.settles_within_us,
        )

    def _least_beside_gaps(self, fleet: _Fleet, seed: int) -> float:
        """The smallest estimate that empty blocks leave standing, which no run without an effect shows.

        As in seals that name no loss, a pair that is wholly empty is idle.
        """
        if not self._has_gaps:
            return 0.0
        table = self._run(fleet, seed)
        measure = Measure(dataclasses.replace(table, missing=np.zeros(table.schedule.arms.shape)), "metric")
        return DataLoss(measure).least_standing_effect if measure.enough else math.inf

    def _check_covers_holds(self, design: Design) -> None:
        """Stretches that are shorter than a hold would average away the very noise that holds meet."""
        blocks, needed = 2 * self.pairs, STRETCHES * design.hold_blocks
        if blocks < needed and not design.settles_in_washout:
            raise InputError(
                f"A history of {format_duration(blocks * design.block_us)} cannot show how the metric "
                f"wanders from one hold to the next. Plan from {format_duration(needed * design.block_us)} "
                "or more, or give --settles-within if you know that the change settles sooner. "
                + _NEW_CLUSTERS
            )

    def _coarser(self, planned: Design) -> Design:
        """With fewer, longer blocks, if a hold outlasts all of history, which then has no more to show."""
        times = planned.hold_blocks // max(2 * self.pairs, LONGEST_BLOCKS // 4)
        if times < 2:
            return planned
        return replace(
            planned,
            block_us=planned.block_us * times,
            washout_us=planned.washout_us * times,
            blocks=planned.blocks // times // 2 * 2,
            hold_us=planned.hold_us and planned.hold_blocks // times // 2 * 2 * times * planned.block_us,
        )

    def _no_mishap(self) -> float:
        """A fleet is like a single cluster as far as two of its requests are likely to share one."""
        shares = self._counts.sum(axis=(1, 2)) / self._counts.sum()
        return 1 - MISHAPS - (LONE_MISHAPS - MISHAPS) * float(shares @ shares)

    def _misjudgements(self, hold_blocks: int) -> Floats:
        """Equally likely ratios of the future's noise to the history's."""
        freedom = FREEDOM_A_PAIR * self.pairs
        freedom = max(
            min(freedom, 2 * FREEDOM_A_HOLD * self.pairs / hold_blocks) if hold_blocks else freedom, 3
        )
        return np.sqrt(freedom / chdtri(freedom, np.linspace(0.025, 0.975, 20)))

    def _draw(self, pairs: int, random: np.random.Generator) -> Integers:
        """The blocks of history that make one run. With enough days, each follows on at the same hour."""
        length, step = max(self.pairs // STRETCHES, 1), 1.0
        if self.pairs >= STRETCHES * self._day_pairs >= STRETCHES:
            step = self._day_pairs
            length = round(length // step * step)
        count, first = -(-pairs // length), random.integers(self.pairs)
        starts = first + np.rint(step * random.integers(max(int(self.pairs // step), 1), size=count))
        whole = round(self.pairs // step * step)
        taken = (starts.astype(np.int64)[:, None] + np.arange(length)).ravel()[:pairs] % whole
        return np.asarray((2 * taken[:, None] + np.arange(2)).ravel())


def _with_the_last_cut(
    counts: Floats, sums: Floats, columns: int, kept: float, measured: float
) -> tuple[Floats, Floats]:
    """Each block's last column becomes two, the second with the share `kept`.

    Each is as noisy as it is short. The history's own noise is from the share `measured` of a column.
    """
    lasts = np.arange(columns - 1, counts.shape[1], columns)
    noise, size = _quick_noise(counts, sums)[:, lasts], counts[:, lasts]
    late = ratio(sums[:, lasts], size) + noise * math.sqrt(max(measured / kept - 1, 0))
    early = late - noise * math.sqrt(measured / (kept * (1 - kept)))
    counts, sums = counts * 1.0, sums * 1.0
    counts[:, lasts], sums[:, lasts] = kept * size, kept * size * late
    size = (1 - kept) * size
    return np.insert(counts, lasts, size, axis=1), np.insert(sums, lasts, size * early, axis=1)


def _quick_noise(counts: Floats, sums: Floats) -> Floats:
    """New noise in the means, as large as what their neighbours cannot predict, and as much shared."""
    means, seen = (
        np.pad(each, ((0, 0), (1, 1)), "reflect") for each in (ratio(sums, counts), np.sign(counts))
    )
    bends = np.diff(means, 2) * seen[:, :-2] * seen[:, 1:-1] * seen[:, 2:] / math.sqrt(6)
    return np.asarray(bends * np.random.default_rng(0).choice((-1, 1), counts.shape[1]))


def _as_one(counts: Floats, sums: Floats) -> tuple[Floats, Floats]:
    """Without the clusters' own levels, so that a gap in one moves nothing."""
    totals = counts.sum(axis=(1, 2), keepdims=True)
    levels = sums.sum(axis=(1, 2), keepdims=True) / np.maximum(totals, 1e-300)
    even = sums + counts * (sums.sum() / totals.sum() - levels)
    return counts.sum(axis=0, keepdims=True), even.sum(axis=0, keepdims=True)
