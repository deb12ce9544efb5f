"""What each cluster reported before an experiment, or a version of it, began there."""

import numpy as np

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.server.watch.rules.outliers import MOST_EVENTS
from switchback.server.watch.rules.signals import REQUESTS, Flags, Floats, Signal, Totals, over
from switchback.server.watch.rules.thresholds import FACTOR, LEAST_MEASUREMENTS
from switchback.server.watch.rules.traffic import BIN_S, KEPT_BINS

LATEST_MINUTES = 10
EARLIER_MINUTES = 50
"""Before those, in bins of ten. They show whether the latest were an incident."""
_MOST_EARLIER_WEIGHT = 0.4
"""Of one such bin, as a share of the latest minutes'. So no one bin overrules them."""
_MINUTES_A_BIN = BIN_S // 60
_LEAST_S, _LEAST_REQUESTS = 10, 100
"""To know a rate from."""


class Before:
    """It says nothing of a cluster that had fallen silent by the start."""

    def __init__(self, clusters: int, signals: list[Signal], start_us: int, now_us: int) -> None:
        self._signals = signals
        self._start, self._now = start_us // MINUTE_US, now_us // MINUTE_US
        self._last_two_s = 60 + start_us % MINUTE_US / SECOND_US
        """The time before the start in its own minute and the one before."""
        self.is_fresh = self._now - self._start < LATEST_MINUTES
        self.since_us = now_us - KEPT_BINS * BIN_S * SECOND_US
        self._hour = np.zeros((3, clusters, len(signals), LATEST_MINUTES + EARLIER_MINUTES // LATEST_MINUTES))
        self._latest = self._hour[..., :LATEST_MINUTES]
        self._counts = [column for column, signal in enumerate(signals) if signal.is_traffic]
        self._requests = np.zeros((clusters * len(self._counts), KEPT_BINS * _MINUTES_A_BIN))
        """The latest minute comes first in both."""

    def add(self, row: int, minute: int, totals: Totals, only_traffic: bool = False) -> None:
        """`minute` counts from 1970. Each of a cluster's shards may have a part of it."""
        for column, signal in enumerate(self._signals):
            reading = signal.read({} if only_traffic and not signal.is_traffic else totals, 0)
            if 0 <= (age := self._start - minute) < LATEST_MINUTES + EARLIER_MINUTES:
                self._hour[:, row, column, min(age, LATEST_MINUTES - 1 + age // LATEST_MINUTES)] += reading
            if signal.is_traffic and minute < self._start and self._now - minute < self._requests.shape[1]:
                self._requests[row * len(self._counts) + self._counts.index(column), self._now - minute] += (
                    reading[0]
                )

    def typical(self) -> Floats:
        """By part, cluster and signal. A limit needs nothing usual."""
        found = self._typical_minutes().sum(axis=3)
        for column, signal in enumerate(self._signals):
            if signal.is_traffic:
                found[0, :, column], found[1:, :, column] = self._traffic(column)
            found[:, :, column] *= self._reporting() & (signal.limit is None)
        return np.asarray(found)

    def overruled(self) -> Floats:
        """The last two minutes, where only the earlier ones say that they were an incident."""
        worse = self._odd(self._hour)[0][..., :2] & ~self._odd(self._latest)[0][..., :2]
        return np.asarray((self._latest[..., :2] * worse).sum(axis=3))

    def may_be_an_outlier(self) -> Flags:
        """By cluster and signal: no second minute bears the level out, so one value may have made it."""
        minutes = self._typical_minutes()
        total, divisor, _ = minutes.sum(axis=3)
        is_share = (total % 1 == 0) & (total <= divisor)
        rest = total - minutes[0].max(axis=2)
        rest_divisor = (
            divisor - np.take_along_axis(minutes[1], minutes[0].argmax(axis=2)[..., None], 2)[..., 0]
        )
        borne_out = (rest_divisor > 0) & (FACTOR * rest * divisor >= total * rest_divisor)
        return np.asarray(~borne_out & (total > 0) & ~is_share & self._reporting()[:, None])

    def broke_limit(self) -> Flags:
        """By cluster and signal: in the start's own minute, or the one before."""
        signs, limits = np.array([(each.sign, each.limit) for each in self._signals], float).T[..., None]
        totals, divisors, _ = self._latest[..., :2]
        return np.asarray((signs * (totals - limits * divisors) > 0).any(axis=2))

    def bins(self) -> Floats:
        """As `Traffic` keeps them. A minute after a silent one may be cut short, so it is left out."""
        heard = (self._requests > 0) & self._reporting().repeat(len(self._counts))[:, None]
        minutes = np.where(heard & np.roll(heard, -1, axis=1), self._requests / 60, np.nan)
        return np.asarray(minutes.reshape(len(minutes), KEPT_BINS, _MINUTES_A_BIN).mean(axis=2))

    def _typical_minutes(self) -> Floats:
        """The latest that are not odd, or the whole hour's if those have too few measurements."""
        worse, bursts = self._odd(self._hour)
        odd = np.logical_or(*self._odd(self._latest)) | worse[..., :LATEST_MINUTES]
        latest = np.zeros_like(self._hour)
        latest[..., :LATEST_MINUTES] = self._latest * ~odd
        enough = latest[2].sum(axis=2, keepdims=True) >= LEAST_MEASUREMENTS
        return np.where(enough, latest, self._hour * ~(worse | bursts))

    def _traffic(self, column: int) -> tuple[Floats, Floats]:
        """Requests and seconds. Nodes that began in the minute before the start's had only part of it."""
        own, last, earlier = self._latest[0, :, column, :3].T
        own_s = self._last_two_s - 60
        enough = (own >= _LEAST_REQUESTS) & (own_s >= _LEAST_S) & (REQUESTS in self._signals[column].counted)
        young = enough & (earlier == 0) & (own * 60 > last * own_s)
        return np.where(young, own, own + last), np.where(young, own_s, self._last_two_s)

    def _odd(self, minutes: Floats) -> tuple[Flags, Flags]:
        """Those that are far worse than the best third of the measurements, and the bursts of a good thing.

        A mean cannot fall as far as it can rise. So a share of successes is judged by its failures, and any
        other mean that should be high by its median.
        """
        totals, divisors, counts = minutes
        is_share = ((totals % 1 == 0) & (totals <= divisors)).all(axis=2, keepdims=True)
        falls = np.array([each.sign < 0 for each in self._signals], bool)[:, None]
        totals, falls = np.where(is_share & falls, divisors - totals, totals), falls & ~is_share
        levels = over(totals, divisors)
        order = np.argsort(levels, axis=2)
        weights, latest = divisors.copy(), divisors[..., :LATEST_MINUTES].sum(axis=2, keepdims=True)
        weights[..., LATEST_MINUTES:] = np.minimum(
            weights[..., LATEST_MINUTES:], _MOST_EARLIER_WEIGHT * latest
        )
        so_far = np.take_along_axis(weights, order, axis=2).cumsum(axis=2)
        place = np.argmax(so_far >= so_far[..., -1:] / np.where(falls, 2, 3), axis=2, keepdims=True)
        level = np.take_along_axis(levels, np.take_along_axis(order, place, axis=2), axis=2)
        by_chance = MOST_EVENTS * np.where(is_share, 1, level * over(divisors, counts))
        high = ((level > 0) | is_share) & (totals - FACTOR * level * divisors > by_chance)
        low = (level > 0) & (level * divisors / FACTOR - totals > by_chance)
        return np.where(falls, low, high), falls & high

    def _reporting(self) -> Flags:
        return np.asarray(self._latest[..., :2].any(axis=(0, 2, 3)))
