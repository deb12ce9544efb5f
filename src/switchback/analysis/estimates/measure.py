"""One metric of a table, measured: what the checks and the verdict share."""

from functools import cached_property

import numpy as np

from switchback.analysis.estimates.contrast import Contrast, Edges
from switchback.analysis.estimates.events import Events
from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, Look, correlation
from switchback.analysis.estimates.quantiles import spread
from switchback.analysis.estimates.ratios import Ratio
from switchback.analysis.inputs.table import (
    ASSUMED_BLOCK_US,
    DEFAULT_HARM_SHARE,
    Flags,
    Floats,
    Table,
    harm_base,
    over_slices,
    ran_its_arm,
    ratio,
)
from switchback.analysis.report import Check, ControlError

TOLERANCE = 0.05
"""A bias below this share of the effect does not matter."""
GUARDRAILS_SHARE = 0.25
"""Of each check's error, for all guardrails together. A false alarm in any one withholds the verdict."""


class Measure:
    """All but the attributes set here need `enough`."""

    def __init__(self, table: Table, name: str, guardrails: int = 0, sparse: bool = False) -> None:
        """`guardrails` is 0 for the primary metric. For any other, it is how many others there are.

        A `sparse` series is of some of the requests, so any block may have none and not be lost.
        """
        self.table, self.series = table, table.series[name]
        self.name, self.guardrails = name, guardrails
        self.kept = slice(table.washout_slices, self.series.counts.shape[2])
        self.recorded = over_slices(self.series.counts, self.kept)
        self.confirmed = self.recorded if table.confirmed is None else table.confirmed
        self.excluded = np.zeros_like(self.recorded) if table.excluded is None else table.excluded
        self.counts: Floats = self.recorded * ran_its_arm(self.confirmed, self.excluded)
        self.invalid = np.zeros_like(self.recorded) if self.series.invalid is None else self.series.invalid
        self.idle = self._idle_pairs().repeat(2, axis=1)
        if sparse:
            self.idle = self.idle | (self.recorded == 0) & (self.confirmed > 0)
        parts = self.series.parts
        sizes = ratio(np.abs(over_slices(parts[1].sums, self.kept)), self.counts) if parts else None
        self.contrast = Contrast(
            table.schedule, self.counts, self.idle, sizes, table.block_us or ASSUMED_BLOCK_US
        )
        self.ratio = Ratio(parts, self.contrast, self.counts, self.kept) if parts else None
        if self.ratio:
            self.series = self.ratio.with_values(self.series)
        self.values = ratio(over_slices(self.series.sums, self.kept), self.counts)
        self.enough = self.contrast.pairs >= MIN_PAIRS and (not self.ratio or self.ratio.exists)

    def _idle_pairs(self) -> Flags:
        """Every node reported nothing in both blocks. A single empty block may be the arm's doing."""
        reported = False if self.table.missing is None else self.table.missing == 0
        idle = (self.recorded + self.invalid == 0) & ran_its_arm(self.confirmed, self.excluded) & reported
        return np.asarray(idle[:, 0::2] & idle[:, 1::2])

    @cached_property
    def _adjusted(self) -> tuple[Floats, int]:
        return self.contrast.adjusted(self.values, self.edges)

    @cached_property
    def edges(self) -> Edges | None:
        """None if a kept window is one slice."""
        start, stop = self.kept.start, self.kept.stop
        if stop - start < 2:
            return None
        third = max((stop - start) // 3, 1)
        early, late = (self.in_slices(slice(at, at + third)) - self.values for at in (start, stop - third))
        return Edges(early, late, self.table.settles_in_washout)

    @property
    def cells(self) -> Floats:
        return self._adjusted[0]

    @cached_property
    def effect(self) -> Estimate:
        least = float(self.events.least_error(self.contrast.block_weights > 0))
        return self.contrast.estimate(*self._adjusted).at_least(max(least, self.least_error))

    @cached_property
    def events(self) -> Events:
        return Events(self.series, self.counts, self.kept, self.table.schedule.arms)

    @cached_property
    def least_error(self) -> float:
        """What all its measurements allow, held ones too, even if every block gave the same value."""
        return max(self.contrast.rounding(self.values), float(self.events.least_error(self.contrast.seen)))

    @cached_property
    def counts_events(self) -> bool:
        """Its values are whole numbers from zero, as for errors, and less is better."""
        return self.series.metric.better == "lower" and self.events.never_negative and self.events.are_whole

    @property
    def harm_if_all_fail(self) -> float:
        """For a rate of errors, however rare they are under control. 0 for any other metric."""
        return max(self.events.size - self.control, 0.0) * (self.series.metric.better == "lower")

    @cached_property
    def never_negative(self) -> bool:
        histograms = self.series.histograms
        return bool(self.values.min(initial=0) >= 0 and not (histograms and (histograms.keys < 0).any()))

    @cached_property
    def _control_cells(self) -> Floats:
        """As they were measured. What is taken out of the differences may be treatment's noise alone."""
        return self.contrast.levels(self.values) - self.contrast.differences(self.values) / 2

    @cached_property
    def control(self) -> float:
        """In kept windows, over all hours, as a launch's effect is."""
        contrast = self.contrast
        if not (parts := self.series.parts):
            return contrast.level(self.values, 0)
        top, bottom = (contrast.level(ratio(over_slices(p.sums, self.kept), self.counts), 0) for p in parts)
        return top / bottom if bottom else contrast.mean(self._control_cells)

    @property
    def short_control(self) -> float:
        """Over the same hours as `effect`."""
        return self._control_estimate.value

    @cached_property
    def _control_estimate(self) -> Estimate:
        return self.contrast.estimate(self._control_cells)

    @property
    def clear_of_zero(self) -> bool:
        """Whether control is, so that an effect can be given as a share of it."""
        return abs(self.control) > 5 * self._control_estimate.se

    def control_error(self, look: Look) -> ControlError | None:
        """None unless control is clear of zero."""
        if not self.clear_of_zero:
            return None
        own, effects = (self.contrast.scatter(each).sum(axis=0) for each in (self._control_cells, self.cells))
        reach = look.reach(self._control_estimate)
        return ControlError(reach, correlation(own, effects, self.effect.se), self.never_negative)

    @cached_property
    def spread(self) -> float:
        """Between single measurements. 0 without histograms."""
        return spread(self.series.histograms) if self.series.histograms else 0.0

    @cached_property
    def ceiling(self) -> float | None:
        """For a rate of successes that is nearer to all than to none: its value if nothing failed."""
        ceiling = self.events.ceiling
        if not ceiling or self.control <= ceiling / 2:
            return None
        is_over = self.control - ceiling > max(self._control_estimate.half_width(1e-4), 1e-9)
        return None if is_over else ceiling

    @property
    def harm_margin(self) -> float:
        """A guardrail that is worse by more than this is harmed."""
        margin = self.series.metric.margin_at(self.control)
        return DEFAULT_HARM_SHARE * harm_base(self.control, self.ceiling) if margin is None else margin

    @property
    def tolerance(self) -> float:
        """A guardrail's bias matters only if it could hide harm."""
        least = self.harm_margin if self.guardrails else 0.0
        return max(TOLERANCE * abs(self.effect.value), least)

    def in_slices(self, slices: slice) -> Floats:
        """The values in a part of each block. A block with no requests there keeps its own value."""
        counts = over_slices(self.series.counts, slices)
        return np.where(counts > 0, ratio(over_slices(self.series.sums, slices), counts), self.values)

    def judge(
        self, name: str, sign: Estimate, error: float, tolerance: float, finding: str, step: str
    ) -> Check | None:
        """None if `sign`, which is zero in a sound experiment, is within its noise or too small to matter."""
        error *= GUARDRAILS_SHARE / self.guardrails if self.guardrails else 1
        if abs(sign.value) <= max(sign.half_width(error), tolerance):
            return None
        if self.table.stage == "running" and abs(sign.value) <= sign.sequence_half_width(error):
            return Check(name, "suspect", f"{finding} So far this may be chance.", "Let the experiment run.")
        return Check(name, "failed", finding, step)
