"""How much traffic to expect of each cluster, and how much must be missing before that means anything.

A request that hangs is never reported, so it shows only as less traffic. But traffic also swings by itself,
and arrives in bursts and backlogs. So it is kept in bins, and every level here is a median of bins.

A sudden loss shows against the last quarter of an hour. One that creeps up shows against the last hour, or
the one before, once we allow for how traffic moved at this time yesterday.

A source's reading covers the time since its last, so nothing is missing until the next is due.

Arrays have a row for each count of each cluster, and rates are requests a second. NaN stands for what is not
known.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.server.watch.rules.cells import Cells
from switchback.server.watch.rules.signals import Flags, Floats, lower_median, over

FACTOR, VANISHED_FACTOR = 1 / 0.7, 4
"""The threshold is well above half, so that losing half shows soon. For restless traffic it sinks to a
quarter."""
RESTLESS_SIGMAS, LEAST_BENDS = 6, 5
BIN_S = 120
RECENT, HOUR, DAY = 7, 30, 720
"""In bins."""
KEPT_BINS = DAY + 2 * HOUR
_WANDER = 5
"""Noise is judged by one bin in this many."""
HOURLY_RISE = 1.15
"""What is usual stays within this of the last hour, so that the end of a spike is not taken for a loss."""
CREEP_ALLOWANCE, STEEPEST_FALL, STEEPEST_RISE = 0.9, 0.5, 1.2
STALE_SHARE = 0.9
"""To expect of traffic that was last seen an hour ago."""
BURST_S = 30
"""Assumed until the real bursts have been seen, unless a source says more."""
BURSTS_OVER_S = 15, 600
"""They are averaged over this long at first, and in the end."""
SILENCE_S, LEAST_MISSED = 45, 20
"""The first is for apps, and the least for sources."""
LEAST_SCORE_S, LEAST_SCORE_REQUESTS = 17, 55
LEAST_TELLING_RATE = LEAST_SCORE_REQUESTS / SILENCE_S
"""A rarer count is too slow to say that traffic holds."""
CATCH_UP_S = 120
"""After a cut, or an outage of ours, nodes deliver a backlog, which must not be learned as usual."""


class Expected(NamedTuple):
    """By cluster, as `watch.reporters` has it."""

    due_s: Floats
    unread: Flags
    has_left: Flags


class Traffic:
    def __init__(self, clusters: int, columns: Flags, takes_over: bool) -> None:
        """`columns` says which signals are counts of traffic."""
        self._columns, self.counts = columns, max(int(columns.sum()), 1)
        rows = clusters * self.counts
        self.usual, self._factor = np.full(rows, np.nan), np.full(rows, FACTOR)
        self._bins = np.full((rows, KEPT_BINS), np.nan)
        """The latest comes first."""
        self._next = np.full(rows, np.nan)
        """What will be usual once all is calm, unless the last bin turns out to begin a bad episode."""
        self._open, self._open_s = np.zeros((2, rows)), 0.0
        """The requests and seconds of the next bin, and its age."""
        self._was_calm, self._was_bad, self._binned = np.zeros((3, rows), bool)
        self._bursts_s, self._silent_s = np.full(rows, float(BURST_S)), np.zeros(rows)
        """About how many seconds' worth arrive at once, and how long ago the last did."""
        self._bursts_over_s = np.full(rows, float(BURSTS_OVER_S[0]))
        self._steady_s = np.full(rows, 0.0 if takes_over else 2.0 * CATCH_UP_S)
        """It grows while a cluster's shards work, and falls three times as fast while they do not."""
        self._gap_s, self._owed_s = np.zeros((2, rows))
        """How long its reports last stopped for, and how many seconds' worth have yet to come since."""
        self.due_s, self.unread_s = np.zeros((2, rows))
        """How far apart its readings may be, and for how long no source has been read."""
        self._has_begun, self.has_left = np.zeros((2, rows), bool)

    def of(self, values: Floats | Flags) -> Floats:
        """Its rows, from an array whose last axes are cluster and signal. Zeros if traffic is not watched."""
        if not self._columns.any():
            return np.zeros(values.shape[:-1])
        return values[..., self._columns].reshape(*values.shape[:-2], -1).astype(float)

    def by_signal(self, rows: Floats | Flags) -> Floats:
        """The reverse. What other signals get means nothing."""
        return np.asarray(rows.reshape(-1, self.counts)[:, (self._columns.cumsum() - 1).clip(0)], float)

    @property
    def factor(self) -> Floats:
        """The threshold is what is usual over this. After an outage of ours, nodes are slow to come back."""
        return np.where(self.catching_up, VANISHED_FACTOR, self._factor)

    @property
    def score_s(self) -> Floats:
        """So many seconds' worth are never missing by chance."""
        for_bursts_s = np.minimum(LEAST_SCORE_S + 1.5 * self._bursts_s, SILENCE_S)
        for_chance_s = over(np.full_like(self.usual, LEAST_SCORE_REQUESTS), self.usual)
        return np.asarray(np.fmax(np.fmax(for_bursts_s, for_chance_s), LEAST_SCORE_S + self.due_s))

    @property
    def silent(self) -> Flags:
        is_unread = self.unread_s >= self._overdue_s
        is_missed = np.where(self.usual > 0, self._silent_s * self.usual >= LEAST_MISSED, is_unread)
        return np.asarray((self._silent_s >= self._overdue_s) & is_missed)

    @property
    def _overdue_s(self) -> Floats:
        return np.asarray(np.maximum(SILENCE_S, LEAST_SCORE_S + self.due_s))

    @property
    def catching_up(self) -> Flags:
        return np.asarray(self._steady_s < CATCH_UP_S)

    @property
    def made_up(self) -> Flags:
        """By cluster: the requests from when its reports stopped have come, or as many as the threshold
        asks."""
        has_come = (self._owed_s < self._gap_s * (1 - 1 / FACTOR)) & (self._gap_s > 0)
        return np.asarray(has_come | ~(self.usual > 0))[:: self.counts]

    def recall(self, rates: Floats, is_fresh: bool) -> None:
        known = (rates > 0) & ~self._binned
        self.usual[known], self._binned[known] = rates[known] * (1 if is_fresh else STALE_SHARE), True

    def levels(self) -> Floats:
        """By part and row, for the watch that takes over."""
        return np.array([self.usual, self._bursts_s, self._bursts_over_s, self._steady_s, self._factor])

    def restore(self, levels: Floats, is_fresh: bool) -> None:
        """What another watch took for usual replaces whatever this one has learned.

        Levels that are not fresh show an outage of ours, so nodes may be catching up.
        """
        known = levels[0] > 0
        self._binned[known] = False
        self.recall(levels[0], is_fresh)
        if is_fresh:
            parts = np.where(known & ~np.isnan(levels), levels, self.levels())
            _, self._bursts_s, self._bursts_over_s, self._steady_s, self._factor = parts

    def day(self) -> Floats:
        """For the watch that takes over: the last two hours' bins, and a sample of the earlier ones."""
        return np.hstack([self._bins[:, : 2 * HOUR], self._bins[:, 2 * HOUR + _WANDER // 2 :: _WANDER]])

    def recall_day(self, day: Floats, age_s: float) -> None:
        unseen = np.full((len(day), max(round(age_s / BIN_S), 0)), np.nan)
        bins = np.hstack([unseen, day[:, : 2 * HOUR], day[:, 2 * HOUR :].repeat(_WANDER, axis=1)])
        self.recall_bins(bins[:, :KEPT_BINS])

    def recall_bins(self, bins: Floats) -> None:
        self._bins = np.where(np.isnan(bins), self._bins, bins)
        known = (expected := self._expected()) > 0
        self.usual[known], self._binned[known], self._factor = expected[known], True, self._by_noise()

    def rows_in(self, old_columns: Flags, old_clusters: int, cells: Cells) -> NDArray[np.int64]:
        """For each row, the one that it was in an earlier version, or -1."""
        numbers = np.full((old_clusters, len(old_columns)), -1)
        numbers[:, old_columns] = np.arange(old_clusters * old_columns.sum()).reshape(old_clusters, -1)
        return self.of(cells.moved(numbers, -1) + 1).astype(np.int64) - 1

    def take_over(self, old: "Traffic", cells: Cells) -> None:
        """Of each count that `old` had too."""
        rows = self.rows_in(old._columns, len(old.usual) // old.counts, cells)
        known = (rows >= 0) & old._binned[rows] & (old.usual[rows] > 0)
        self._bins[known], self._factor[known] = old._bins[rows[known]], old._factor[rows[known]]
        self.usual[known], self._binned[known] = old.usual[rows[known]], True

    def forget(self, rows: Flags) -> None:
        """Their traffic has changed for good."""
        self._bins[rows, : 2 * HOUR] = self.usual[rows] = self._next[rows] = np.nan
        self._open[:, rows] = self._binned[rows] = self._was_bad[rows] = False

    def expect(self, expected: Expected, worked_s: Floats) -> None:
        """What is due falls no faster than time passes, since what was held back may still be on its way."""
        self.due_s = np.maximum(expected.due_s.repeat(self.counts), self.due_s - worked_s)
        self.unread_s = (self.unread_s + worked_s) * expected.unread.repeat(self.counts)
        self.has_left = expected.has_left.repeat(self.counts)

    def hear(self, requests: Floats, worked_s: Floats, unreported: Flags) -> None:
        """`unreported` is by cluster."""
        self._silent_s = (self._silent_s + worked_s) * (requests == 0)
        self._owed_s += worked_s - over(requests, self.usual)
        if (
            stopped := unreported.repeat(self.counts) & (self._silent_s > np.maximum(BURST_S, self.due_s))
        ).any():
            self._gap_s[stopped] = self._owed_s[stopped] = self._silent_s[stopped]
            self._steady_s[stopped & (self._silent_s >= self._overdue_s)] = 0

    def learn(self, requests: Floats, worked_s: Floats, passed_s: float, calm: Flags, bad: Flags) -> None:
        gained_s = (4 * worked_s - 3 * passed_s) * ~self.has_left  # That is no outage of ours.
        self._steady_s = (self._steady_s + gained_s).clip(0, 2 * CATCH_UP_S)
        steady = ~self.catching_up
        self._learn_bursts(requests, worked_s * (steady & ~bad & (self.usual > 0)))
        # A first reading covers a time that was not watched. If that may be long, it is only a first guess.
        is_long = ~self._has_begun & ~self._binned & (self.due_s > BURST_S)
        self._has_begun |= requests > 0
        self._open += np.array([requests, worked_s]) * (steady & ~is_long)
        self._was_calm |= calm
        self._was_bad |= bad
        if not self._binned.all():
            has_none = (self._open[0] == 0) & ~(self._has_begun & (self.due_s > BURST_S))
            self._open[1, ~self._binned & has_none] = 0  # No node has started yet.
            first = ~self._binned & ~bad & (requests > 0) & steady
            self.usual[first] = self._open[0, first] / (self._open[1, first] + BURST_S)
            self.usual[first & is_long] = (requests / (self.due_s + BURST_S))[first & is_long]
        bins, self._open_s = divmod(self._open_s + passed_s, BIN_S)
        if bins:
            self._close(min(int(bins), DAY))
        self._bins[bad, 0] = self._next[bad] = np.nan
        self.usual = np.where(calm & (self._next >= 0), self._next, self.usual)

    def _learn_bursts(self, requests: Floats, worked_s: Floats) -> None:
        ahead_s = np.where(worked_s > 0, over(requests, self.usual) - worked_s, 0).clip(-SILENCE_S, SILENCE_S)
        over_s = self._bursts_over_s + worked_s
        self._bursts_s = (self._bursts_s * self._bursts_over_s + ahead_s**2) / over_s
        self._bursts_over_s = over_s.clip(*BURSTS_OVER_S)

    def _close(self, bins: int) -> None:
        sound = self._was_calm & ~self._was_bad & (self._open[1] >= 0.75 * BIN_S)
        self._bins[:, bins:] = self._bins[:, :-bins]
        self._bins[:, :bins] = np.where(sound, over(*self._open), np.nan)[:, None]
        self._binned |= sound
        self._open[:, self._binned] = self._was_calm[:] = self._was_bad[:] = False
        self._next, self._factor = np.where(sound, self._expected(), self._next), self._by_noise()

    def _expected(self) -> Floats:
        def level(first: int, bins: int) -> Floats:
            return lower_median(self._bins[:, first : first + bins])

        recent, hour, before = level(0, RECENT), level(0, HOUR), level(HOUR, HOUR)
        moved = over(level(DAY - RECENT, 2 * RECENT), level(DAY + HOUR, HOUR))
        moved[np.isnan(moved)] = STEEPEST_FALL
        lately = np.fmax((HOURLY_RISE * hour).clip(recent / 3, recent), CREEP_ALLOWANCE * hour)
        return np.asarray(np.fmax(lately, CREEP_ALLOWANCE * before * np.minimum(moved, STEEPEST_RISE)))

    def _by_noise(self) -> Floats:
        """The factor, from how far traffic wanders in ten minutes, apart from its trend."""
        bends = np.diff(np.log(self._bins[:, 1::_WANDER].clip(1e-9)), 2)
        sigma = 0.8 * lower_median(np.abs(bends))
        sigma[np.count_nonzero(bends == bends, axis=1) < LEAST_BENDS] = 0
        return np.asarray(np.exp((RESTLESS_SIGMAS * sigma).clip(np.log(FACTOR), np.log(VANISHED_FACTOR))))
