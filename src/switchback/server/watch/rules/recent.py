"""The latest sealed blocks of one version of an experiment, and the harm that follows the coin through them.

This finds what `suspending` leaves alone: harm in blocks that are too short to suspend, and a steady harm
that was there before anything usual was known. It also tells a server that takes over what is usual.

A measurement counts under its block's scheduled arm, excluded or not: a treatment that crashes a cache has
its errors excluded.
"""

from collections import defaultdict
from math import comb

import numpy as np
from numpy.typing import NDArray

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import Suspension, Trip, Version
from switchback.server.watch.rules.comparisons import RECENT_BLOCKS, KeptWindows, follows_the_coin
from switchback.server.watch.rules.signals import REQUESTS, Flags, Floats, Signal, Totals, signals_of
from switchback.server.watch.rules.thresholds import FACTOR, LEAST_SHARE_CHANGE
from switchback.server.watch.rules.traffic import LEAST_TELLING_RATE, VANISHED_FACTOR
from switchback.wire.stamp import Arm

_CANDIDATE_ODDS = 10_000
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
        if not self._blocks or self.version.experiment.is_screening:
            return None
        arms, values = self._with_all_requests(first)
        trips = []
        for column, signal in enumerate(self._signals):
            sums, counts = values[:, :, column, 0], values[:, :, column, 1]
            harms = _harms(signal, KeptWindows(first, arms, sums, counts))
            if harms and not signal.only_clears:
                trips.append(signal.trip)
            elif signal.only_clears and not harms and sums.sum() >= LEAST_TELLING_RATE * counts.sum():
                trips = [trip for trip in trips if trip != signal.trip]
        return trips[0] if trips else None

    def harmful_candidates(self, now_us: int) -> list[Suspension]:
        """In a screen, after `trip`: a suspension for good of each one whose blocks are the bad ones."""
        experiment, found = self.version.experiment, {}
        if not (self._blocks and experiment.is_screening):
            return []
        arms, values = self._with_all_requests(first := min(self._blocks))
        for column, signal in enumerate(self._signals):
            if signal.trip.lacks or signal.only_clears:
                continue
            seen, bad = _bad_blocks(signal, values[:, :, column])
            if signal.is_traffic:
                bad &= ~self._only_saved_work(values)
            for arm, name in list(enumerate(experiment.arms))[1:]:
                if _singles_out(bad[seen], arms[seen], arm):
                    block, row = np.argwhere((bad & (arms == arm)).T)[0].tolist()
                    began_us = experiment.start_of(first + block)
                    found[name] = Suspension(
                        trip=signal.trip,
                        from_us=now_us,
                        worst_cluster=list(self._rows)[row],
                        treated_us=began_us,
                        harmed_us=began_us,
                        arm=arm,
                        candidate=name,
                        stage="proven",
                    )
        return list(found.values())

    def _only_saved_work(self, values: Floats) -> Flags:
        """By cluster and block: see `Signal.only_clears`."""
        holds = np.zeros(values.shape[:2], bool)
        for column, signal in enumerate(self._signals):
            its = values[:, :, column]
            if signal.only_clears and its[..., 0].sum() >= LEAST_TELLING_RATE * its[..., 1].sum():
                holds |= ~_bad_blocks(signal, its)[1]
        return holds

    def _with_all_requests(self, first: int) -> tuple[NDArray[np.int8], Floats]:
        """A request that does not record the primary is still traffic."""
        arms, values = self._stacked(first)
        measurements = np.transpose([self._measurements[first + block] for block in range(arms.shape[1])])
        for column, signal in enumerate(self._signals):
            if REQUESTS in signal.counted:
                values[:, :, column, 0] = np.maximum(values[:, :, column, 0], measurements)
        return arms, values

    def _stacked(self, first: int) -> tuple[NDArray[np.int8], Floats]:
        arms, values = zip(*map(self.window, range(first, max(self._blocks) + 1)), strict=True)
        return np.stack(arms, axis=1), np.stack(values, axis=1)


def _accepted(signal: Signal, sums: Floats, counts: Floats, usual: Floats | float) -> Floats:
    """A change that is no harm, however many times the usual level it is."""
    is_share = bool(((sums % 1 == 0) & (sums <= counts)).all())
    margin = signal.margin * (not (signal.doubts_margin and is_share)) + signal.margin_share * np.abs(usual)
    return np.asarray(np.maximum(margin, LEAST_SHARE_CHANGE * (is_share and signal.sign > 0)))


def _bad_blocks(signal: Signal, values: Floats) -> tuple[Flags, Flags]:
    """By cluster and block: which have a value, and which are past the limit or far from usual."""
    seen = values[..., 1] > 0
    levels = values[..., 0] / np.where(seen, values[..., 1], 1)
    if signal.limit is not None:
        return seen, seen & (signal.sign * (levels - signal.limit) > 0)
    usual = np.array(
        [[np.median(row[has]) if has.any() else 0] for row, has in zip(levels, seen, strict=True)]
    )
    threshold = usual * float(VANISHED_FACTOR if signal.is_traffic else FACTOR) ** signal.sign
    beyond = signal.sign * (levels - usual) > _accepted(signal, values[..., 0], values[..., 1], usual)
    return seen, seen & (signal.sign * (levels - threshold) > 0) & beyond & (usual >= 0)


def _singles_out(bad: Flags, arms: NDArray[np.int8], arm: int) -> bool:
    """Most of its blocks are bad, most of control's are not, and Fisher's exact test rules out chance."""
    own, control = bad[arms == arm], bad[arms == Arm.CONTROL]
    if not (2 * own.sum() > len(own) and 2 * control.sum() < len(control)):
        return False
    count, others = int(bad.sum()), len(bad) - len(own)
    ways = sum(
        comb(len(own), n) * comb(others, count - n) for n in range(own.sum(), min(len(own), count) + 1)
    )
    return ways * _CANDIDATE_ODDS < comb(len(bad), count)


def _harms(signal: Signal, windows: KeptWindows) -> bool:
    if signal.trip.lacks:
        return False
    if signal.is_traffic:
        return follows_the_coin(windows, signal.sign, VANISHED_FACTOR)
    if signal.limit is None:
        _, arms, sums, counts = windows
        known = (arms == Arm.CONTROL) & (counts > 0)
        usual = float(np.median(sums[known] / counts[known])) if known.any() else 0.0
        return follows_the_coin(windows, signal.sign, FACTOR, float(_accepted(signal, sums, counts, usual)))
    excess = signal.sign * (windows.sums - signal.limit * windows.counts)
    control, treatment = (excess[:, -4:][windows.arms[:, -4:] == arm].sum() for arm in Arm)
    beyond = windows._replace(sums=windows.counts * (excess > 0))
    return bool(control <= 0 < treatment) and follows_the_coin(beyond, 1, FACTOR)
