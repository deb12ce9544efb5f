"""Which clusters run treatment now, and since when. That follows from the schedule and the suspensions."""

from itertools import compress

import numpy as np
from numpy.typing import NDArray

from switchback.analysis.halting.signals import Flags
from switchback.schedule.assignment import arms
from switchback.schedule.versions import History, Suspension, Version

_BLOCKS_BACK, _BLOCKS_AHEAD = 1024, 256


class Exposure:
    def __init__(self, version: Version) -> None:
        self.version = version
        self.rows = {cluster: row for row, cluster in enumerate(sorted(version.experiment.weights))}
        self._design = version.experiment.design
        self._blocks = range(0)
        self._arms = np.zeros((len(self.rows), 0), np.int8)
        self._known: tuple[int, tuple[Suspension, ...]] | None = None
        self.treated = np.zeros(len(self.rows), bool)
        self.flipped_us: NDArray[np.int64] = np.zeros(len(self.rows), np.int64)

    def covered_by(self, suspension: Suspension) -> Flags:
        covered = np.full(len(self.rows), not suspension.clusters)
        covered[[self.rows[name] for name in suspension.clusters if name in self.rows]] = True
        return covered

    def named(self, rows: Flags) -> tuple[str, ...]:
        return tuple(compress(self.rows, rows))

    def advance(self, history: History, now_us: int) -> None:
        grid = self.version.experiment
        block = grid.block_at(now_us)
        if self._known == (block, history.suspensions):
            return
        self._known = block, history.suspensions
        so_far = self._arms_until(block)
        changes = np.diff(so_far, axis=1, prepend=-1) != 0
        flipped_us = grid.start_us + (block - changes[:, ::-1].argmax(axis=1)) * grid.block_us
        treated = so_far[:, -1] == 1
        for each in history.suspensions:
            if each.until_us and each.until_us > flipped_us.min():
                covered = self.covered_by(each)
                flipped_us[covered & treated] = flipped_us[covered & treated].clip(each.until_us)
                stayed_off = covered & ~treated & (each.from_us < flipped_us) & (flipped_us <= each.until_us)
                flipped_us[stayed_off] = each.from_us
        for each in history.suspensions:
            if each.until_us is None:
                covered = self.covered_by(each)
                flipped_us[covered & (treated | (flipped_us > each.from_us))] = each.from_us
                treated &= ~covered
        self.treated, self.flipped_us = treated, flipped_us

    def scheduled_us(self, cluster: str, from_us: int, to_us: int) -> int:
        """How much of that time the schedule gave to treatment."""
        grid = self.version.experiment
        first = grid.block_at(from_us)
        edges_us = grid.start_us + grid.block_us * np.arange(first, max(grid.block_at(to_us), first) + 2)
        treated = np.frombuffer(arms(self._design, cluster, first, len(edges_us) - 1), np.int8)
        return int(np.diff(edges_us.clip(from_us, max(to_us, from_us))) @ treated)

    def _arms_until(self, block: int) -> NDArray[np.int8]:
        if block not in self._blocks:
            first = max(self.version.first_block, block - _BLOCKS_BACK)
            self._blocks = range(first, min(block + _BLOCKS_AHEAD, self._design.blocks))
            rows = b"".join(arms(self._design, cluster, first, len(self._blocks)) for cluster in self.rows)
            self._arms = np.frombuffer(rows, np.int8).reshape(len(self.rows), -1)
        return self._arms[:, : block + 1 - self._blocks.start]
