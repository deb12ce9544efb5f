"""Which clusters run treatment now, and since when. That follows from the schedule and the withdrawals."""

from functools import lru_cache
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord, Suspension, Version
from switchback.server.watch.rules.signals import Flags
from switchback.spans import Span, Spans, common, union

_BLOCKS_BACK, _BLOCKS_AHEAD = 1024, 256


class OnTreatment:
    def __init__(self, version: Version) -> None:
        self.version = version
        self.rows = {cluster: row for row, cluster in enumerate(sorted(version.experiment.weights))}
        self._design = version.experiment.design
        self._assignment = version.experiment.assignment(self._design)
        self._numbers = {name: number for number, name in enumerate(version.experiment.arms)}
        self.arms = np.zeros(len(self.rows), np.int8)
        """As scheduled now."""
        self._blocks = range(0)
        self._arms = np.zeros((len(self.rows), 0), np.int8)
        self._known: tuple[int, tuple[Suspension, ...], tuple[Pause, ...]] | None = None
        self.suspensions: list[Suspension] = []
        """Those of this version's arms."""
        self._withdrawals: list[Suspension | Pause] = []
        """Those, and the pauses."""
        self.treated = np.zeros(len(self.rows), bool)
        self.flipped_us: NDArray[np.int64] = np.zeros(len(self.rows), np.int64)
        self._scheduled_us = self.flipped_us
        self.is_blurred = version.experiment.block_us < MINUTE_US
        """Reports mix the arms of such short blocks, so treatment seems to run unless it is suspended."""
        self.openings_us = lru_cache(self._openings_us)

    def covered_by(self, suspension: Suspension) -> Flags:
        covered = np.full(len(self.rows), not suspension.clusters)
        covered[[self.rows[name] for name in suspension.clusters if name in self.rows]] = True
        return covered

    def named(self, rows: Flags) -> tuple[str, ...]:
        return tuple(compress(self.rows, rows))

    def arm_of(self, suspension: Suspension) -> int | None:
        """The number that its arm has in this version. None for a candidate that has been dropped."""
        return self._numbers.get(suspension.candidate) if suspension.candidate else suspension.arm

    def _withdrawn_by(self, suspension: Suspension | Pause) -> Flags:
        if isinstance(suspension, Pause):
            return np.array([suspension.covers(cluster) for cluster in self.rows])
        covered = self.covered_by(suspension)
        return covered & (self.arms == self.arm_of(suspension)) if suspension.candidate else covered

    def advance(self, record: ExperimentRecord, now_us: int) -> None:
        grid = self.version.experiment
        block = grid.block_at(now_us)
        if self._known == (block, record.suspensions, record.pauses):
            return
        self._known = block, record.suspensions, record.pauses
        self.suspensions = [each for each in record.suspensions if self.arm_of(each) is not None]
        self._withdrawals = [*self.suspensions, *record.pauses]
        so_far = self._arms_until(block)
        changes = np.diff(so_far, axis=1, prepend=-1) != 0
        flipped_us = grid.start_us + (block - changes[:, ::-1].argmax(axis=1)) * grid.block_us
        self.arms = so_far[:, -1]
        treated, self._scheduled_us = self.arms != 0, flipped_us.copy()
        for each in self._withdrawals:
            if each.until_us and each.until_us > flipped_us.min():
                covered = self._withdrawn_by(each)
                flipped_us[covered & treated] = flipped_us[covered & treated].clip(each.until_us)
                stayed_off = covered & ~treated & (each.from_us < flipped_us) & (flipped_us <= each.until_us)
                flipped_us[stayed_off] = each.from_us
        for each in self._withdrawals:
            if each.until_us is None:
                covered = self._withdrawn_by(each)
                flipped_us[covered & (treated | (flipped_us > each.from_us))] = each.from_us
                treated &= ~covered
        self.treated, self.flipped_us = treated, flipped_us

    def scheduled_by(self, at_us: int) -> Flags:
        """Whether each cluster had been due for treatment by then, as far back as its arms are kept."""
        blocks = self.version.experiment.block_at(at_us) + 1 - self._blocks.start
        return np.asarray(self._arms[:, : max(blocks, 0)].any(axis=1))

    def is_scheduled(self, cluster: str, from_us: int, to_us: int) -> bool:
        """Whether the schedule keeps it off control for all that time."""
        first, last = map(self.version.experiment.block_at, (from_us, to_us - 1))
        return all(self._assignment(cluster, first, last + 1 - first))

    def has_room(self, suspension: Suspension, now_us: int) -> bool:
        """Whether the schedule has any of its clusters on treatment for the next minute."""
        first, last = (
            self.version.experiment.block_at(now_us + us) - self._blocks.start for us in (0, MINUTE_US)
        )
        return self.is_blurred or bool(
            self._arms[self.covered_by(suspension), first : last + 1].all(axis=1).any()
        )

    def _openings_us(self, cluster: str, window_us: Span, room_us: int) -> Spans:
        """The instants of a window from which the schedule keeps the cluster on treatment for that long."""
        if self.is_blurred or cluster not in self.rows:
            return (window_us,)
        grid = self.version.experiment
        first = max(grid.block_at(window_us[0]), 0)
        last = min(grid.block_at(window_us[1] + room_us), self._design.blocks - 1)
        scheduled = np.frombuffer(self._assignment(cluster, first, last + 1 - first), np.int8)
        stays_us = self._spans_us(scheduled, first).tolist()
        return common(union((from_us, to_us - room_us) for from_us, to_us in stays_us), (window_us,))

    def resumed_at(self, cluster: str, at_us: int) -> Suspension | None:
        """The suspension whose rest ended then, at an instant that was drawn."""
        ended = (each for each in self.suspensions if each.until_us == at_us)
        return next((each for each in ended if each.covers(cluster) and each.probe.rest_us[0]), None)

    def scheduled_from_us(self, row: int) -> int:
        """When the schedule last changed the cluster's arm."""
        return 0 if self.is_blurred else int(self._scheduled_us[row])

    def stays_us(self, row: int, from_us: int, to_us: int) -> list[Span]:
        """The cluster's unbroken times on treatment between those, as far back as its arms are kept."""
        cluster = list(self.rows)[row]
        edges_us = self._spans_us(self._arms[row] | self.is_blurred, self._blocks.start).clip(from_us, to_us)
        stays_us = [(first, end) for first, end in edges_us.tolist() if first < end]
        for each in self._withdrawals:
            if (until_us := each.until_us or to_us) > from_us and each.covers(cluster):
                parts = (((a, min(b, each.from_us)), (max(a, until_us), b)) for a, b in stays_us)
                stays_us = [(first, end) for both in parts for first, end in both if first < end]
        return stays_us

    def _spans_us(self, scheduled: NDArray[np.int8], first_block: int) -> NDArray[np.int64]:
        """The start and the end of each run of blocks on treatment."""
        grid, changes = self.version.experiment, np.flatnonzero(np.diff(scheduled, prepend=0, append=0))
        return (grid.start_us + (first_block + changes) * grid.block_us).reshape(-1, 2)

    def _arms_until(self, block: int) -> NDArray[np.int8]:
        if block not in self._blocks:
            first = max(self.version.first_block, block - _BLOCKS_BACK)
            self._blocks = range(first, min(block + _BLOCKS_AHEAD, self._design.blocks))
            rows = b"".join(self._assignment(cluster, first, len(self._blocks)) for cluster in self.rows)
            self._arms = np.frombuffer(rows, np.int8).reshape(len(self.rows), -1)
        return self._arms[:, : block + 1 - self._blocks.start]
