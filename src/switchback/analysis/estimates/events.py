"""The least error that a metric's count of measurements allows, however alike its blocks are.

Two dozen checkouts that all went well have no scatter, and yet a few in a hundred may fail. So where the
values are shares, or all the same, the error is at least that of counting a few more events than were seen.
"""

import numpy as np

from switchback.analysis.estimates.quantiles import (
    highest_value,
    overall_quantile,
    size_weighted_mean,
    span,
    spread,
)
from switchback.analysis.inputs.table import Arms, Flags, Floats, Series, over_slices, ratio

UNSEEN_EVENTS = 3
"""With these, a bound on no events at all is the rule of three."""
MANY_EVENTS = 30
"""From here on, the scatter between the blocks shows the counting noise well enough."""
BUCKET = 1 / 32
"""Of a value. No bucket is wider."""
MOST = 0.9
"""Of a metric's values and blocks. So many tell what kind of metric it is."""
NEARLY_ALL = 0.999


class Events:
    """A ratio's events are its numerator's, and its trials are its denominator.

    Where those are shares, one request's trials may all fail together. So an event is that large.
    """

    def __init__(self, series: Series, counts: Floats, kept: slice, arms: Arms) -> None:
        top, bottom = series.parts or (series, None)
        self._arms, self._sums = arms, over_slices(top.sums, kept) * (counts > 0)
        self.trials: Floats = (
            counts if bottom is None else np.abs(over_slices(bottom.sums, kept)) * (counts > 0)
        )
        """By cluster and block."""
        is_over_time = bool(series.parts and series.metric.gauge)
        self.are_whole = not is_over_time and np.allclose(self._sums, np.rint(self._sums), rtol=1e-9, atol=0)
        self.never_negative = bool(
            self._sums.min(initial=0) >= 0 and not (top.histograms and (top.histograms.keys < 0).any())
        )
        recorded = over_slices(top.counts, kept) * (counts > 0)
        level = abs(float(ratio(self._sums.sum(), recorded.sum())))
        if histograms := top.histograms:
            self._size, widest = spread(histograms), span(histograms)
            alike, two_values = self._size <= BUCKET * level, len(histograms.keys) == 2
        else:
            self._size = widest = 0.0
            means = ratio(self._sums, recorded)[recorded > 0]
            alike, two_values = bool(np.allclose(means, means[:1], rtol=1e-9, atol=0)), False
        shares = self.are_whole and self.never_negative and bool((self._sums <= self.trials).all())
        self.are_shares = shares
        alike = alike and not series.metric.gauge
        self.at_once = 1.0
        """The trials that one event can take."""
        if shares and bottom is not None:
            requests = (over_slices(bottom.counts, kept) * (counts > 0)).sum()
            usual = size_weighted_mean(bottom.histograms) if bottom.histograms else 0.0
            self.at_once = max(usual, float(ratio(self.trials.sum(), requests)), 1.0)
        if self.at_once > 1:
            self._size = 1.0
        elif alike:
            self._size = max(level, widest) or 1.0
        elif shares:
            self._size = max(self._size, 1.0)
        self._are_counted = alike or shares or two_values
        self._series = series

    @property
    def ceiling(self) -> float | None:
        """For a rate of successes: its value if none failed, which is 1 or 100."""
        metric, histograms, tried = self._series.metric, self._series.histograms, self.trials > 0
        may_be_a_rate = self.are_shares or metric.rate_unit is not None
        if not (metric.better == "higher" and may_be_a_rate and tried.any()):
            return None
        # A few stray values make it no less a rate.
        sums = self._sums[tried]
        highest = float(np.quantile(sums / self.trials[tried], MOST))
        highest = max(highest, overall_quantile(histograms, MOST)) if histograms else highest
        all_or_nothing = np.isclose(sums / 100, np.rint(sums / 100), rtol=1e-9, atol=0).mean() >= MOST
        in_percent = highest > 1 + BUCKET and (metric.unit == "%" or metric.scale == 100 or all_or_nothing)
        ceiling = 100.0 if in_percent else 1.0
        # Two counters that are read a moment apart can give a little over the whole.
        return ceiling if highest <= ceiling * (1 + BUCKET) else None

    @property
    def are_fractions(self) -> bool:
        """Nearly every value is from 0 to 1, and so are most blocks of each arm."""
        metric, histograms, means = (
            self._series.metric,
            self._series.histograms,
            ratio(self._sums, self.trials),
        )
        by_arm = (means[(self.trials > 0) & (self._arms == arm)] for arm in (0, 1))
        highest = [float(np.quantile(each, MOST)) for each in by_arm if each.size]
        if histograms and not metric.per:
            # In percent, a rare failure is a rare 100.
            highest.append(
                highest_value(histograms) if metric.unit == "%" else overall_quantile(histograms, NEARLY_ALL)
            )
        return self.never_negative and bool(highest) and max(highest) <= 1 + BUCKET

    @property
    def size(self) -> float:
        """The mean if every trial were an event, as when all requests fail. 0 unless events are counted."""
        return self._size * self._are_counted

    def least_error(self, blocks: Flags, axis: int | None = None) -> Floats:
        """Of an effect from these blocks. Along axis 1, it is by cluster."""
        trials = self.trials * blocks / self.at_once
        control, treatment = ((trials * (self._arms == arm)).sum(axis=axis) for arm in (0, 1))
        one = ratio(np.asarray(self._size), np.minimum(control, treatment))
        if not self._are_counted:
            return one
        events = np.abs(ratio((self._sums * blocks).sum(axis=axis), np.asarray(self._size * self.at_once)))
        rarer = np.minimum(events, np.abs(control + treatment - events))
        return np.asarray(one * np.sqrt(UNSEEN_EVENTS + rarer.clip(max=MANY_EVENTS)))
