"""The latest sealed blocks of one version of an experiment, and the harm that follows the coin through them.

This finds what `suspending` leaves alone: harm in blocks that are too short to suspend, and a steady harm
that was there before anything usual was known. It also tells a server that takes over what is usual.

A measurement counts under its block's scheduled arm, excluded or not: a treatment that crashes a cache has
its errors excluded.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from switchback.analysis.halting.bars import FACTOR, LEAST_SHARE_CHANGE
from switchback.analysis.halting.comparisons import RECENT_BLOCKS, KeptWindows, follows_the_coin
from switchback.analysis.halting.signals import REQUESTS, Floats, Signal, Totals, signals_of
from switchback.analysis.halting.traffic import LEAST_TELLING_RATE, VANISHED_FACTOR
from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import Trip, Version
from switchback.wire.stamp import Arm

_TYPICAL_OF = 12
"""Blocks."""
_TYPICAL_TRAFFIC_OF_US = 20 * MINUTE_US
"""Or of one block, if that is longer. Traffic moves with the hour."""


class RecentBlocks:
    def __init__(self, version: Version) -> None:
        self.version = version
        experiment = version.experiment
        self._signals = signals_of(experiment)
        self._rows = {cluster: row for row, cluster in enumerate(sorted(experiment.weights))}
        self._kept_s = (experiment.edges_us[KEPT.stop] - experiment.edges_us[KEPT.start]) / SECOND_US
        self._blocks: dict[int, tuple[NDArray[np.int8], Floats]] = {}
        """Each cluster's arm, and its kept window by signal and part: see `Signal.read`."""
        self._measurements: defaultdict[int, Floats] = defaultdict(lambda: np.zeros(len(self._rows)))
        """By block and cluster, whatever they recorded."""

    def first_block(self, now_us: int) -> int:
        """Earlier ones are of no use."""
        block = self.version.experiment.block_at(now_us)
        return max(self.version.first_block, (block + 2 - RECENT_BLOCKS) // 2 * 2)

    def add(self, cluster: str, block: int, arm: Arm, kept: Totals, measurements: int = 0) -> None:
        (arms, values), row = self.window(block), self._rows[cluster]
        arms[row], self._measurements[block][row] = arm, measurements
        for column, signal in enumerate(self._signals):
            values[row, column] = signal.read(kept, self._kept_s)

    def window(self, block: int) -> tuple[NDArray[np.int8], Floats]:
        if block not in self._blocks:
            rows = len(self._rows)
            self._blocks[block] = np.zeros(rows, np.int8), np.zeros((rows, len(self._signals), 3))
        return self._blocks[block]

    def typical(self) -> Floats:
        """By part, cluster and signal, a middling block. It is one on control, if there was any."""
        found = np.zeros((3, len(self._rows), len(self._signals)))
        if not self._blocks:
            return found
        arms, values = self._stacked(min(self._blocks))
        of_traffic = min(max(_TYPICAL_TRAFFIC_OF_US // self.version.experiment.block_us, 1), _TYPICAL_OF)
        for row, column in np.ndindex(found.shape[1:]):
            signal, blocks = self._signals[column], values[row, :, column]
            known = blocks[:, 1] > 0
            if not signal.is_traffic and (on_control := known & (arms[row] == Arm.CONTROL)).any():
                known = on_control
            if len(latest := blocks[known][-(of_traffic if signal.is_traffic else _TYPICAL_OF) :]):
                best_first = np.argsort(signal.sign * latest[:, 0] / latest[:, 1])
                found[:, row, column] = latest[best_first[(len(latest) - 1) // 2]]
        return found

    def trip(self, now_us: int) -> Trip | None:
        first = self.first_block(now_us)
        self._blocks = {block: window for block, window in self._blocks.items() if block >= first}
        for block in self._measurements.keys() - self._blocks.keys():
            del self._measurements[block]
        if not self._blocks:
            return None
        arms, values = self._stacked(first)
        trips = []
        for column, signal in enumerate(self._signals):
            sums, counts = values[:, :, column, 0], values[:, :, column, 1]
            if REQUESTS in signal.counted:
                rows = [self._measurements[first + block] for block in range(sums.shape[1])]
                sums = np.maximum(sums, np.transpose(rows))
            harms = _harms(signal, KeptWindows(first, arms, sums, counts))
            if harms and not signal.only_clears:
                trips.append(signal.trip)
            elif signal.only_clears and not harms and sums.sum() >= LEAST_TELLING_RATE * counts.sum():
                trips = [trip for trip in trips if trip != signal.trip]
        return trips[0] if trips else None

    def _stacked(self, first: int) -> tuple[NDArray[np.int8], Floats]:
        arms, values = zip(*map(self.window, range(first, max(self._blocks) + 1)), strict=True)
        return np.stack(arms, axis=1), np.stack(values, axis=1)


def _accepted(signal: Signal, windows: KeptWindows) -> float:
    """A change that is no harm, however many times the usual level it is."""
    _, arms, sums, counts = windows
    known = (arms == Arm.CONTROL) & (counts > 0)
    usual = float(np.median(sums[known] / counts[known])) if known.any() else 0.0
    is_rare_share = signal.sign > 0 and ((sums % 1 == 0) & (sums <= counts)).all()
    return max(signal.margin + signal.margin_share * abs(usual), LEAST_SHARE_CHANGE * bool(is_rare_share))


def _harms(signal: Signal, windows: KeptWindows) -> bool:
    if signal.trip.lacks:
        return False
    if signal.is_traffic:
        return follows_the_coin(windows, signal.sign, VANISHED_FACTOR)
    if signal.limit is None:
        return follows_the_coin(windows, signal.sign, FACTOR, _accepted(signal, windows))
    excess = signal.sign * (windows.sums - signal.limit * windows.counts)
    control, treatment = (excess[:, -4:][windows.arms[:, -4:] == arm].sum() for arm in Arm)
    beyond = windows._replace(sums=windows.counts * (excess > 0))
    return bool(control <= 0 < treatment) and follows_the_coin(beyond, 1, FACTOR)
