"""What is served from a history: the horizon's next move, grants for nodes, and plans for the ledger.

The horizon is kept a lease ahead of fleet time, so a node that is cut off can follow the schedule for that
long. It moves in strides of an eighth of the lease, or a pair if that is longer: short blocks then cost few
writes, and an edit waits at most that much longer than the lease.

A grant expires a lease after the server's last linearizable read began, so a server that has not seen a
halt cannot extend anyone's lease past it. It expires sooner if the frozen blocks end sooner, since a node
takes any time that its grant does not cover to be outside the experiment.

A suspended cluster's grant has expired already. A node remembers a halt for good, but takes a later grant in
place of an expired one, so every node obeys a suspension and its end. A pause is a suspension whose name the
grant gives, for the node's receipt. So is the stop that a restore makes.
"""

from collections.abc import Iterable
from math import inf

import msgspec

from switchback.clock import SECOND_US
from switchback.schedule.assignment import Design, held_rounds
from switchback.schedule.plan import BlockPlan
from switchback.schedule.thresholds import thresholds_of
from switchback.schedule.turnover import settling_us
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.messages import ExperimentGrant, GrantedRun, Threshold
from switchback.wire.rounding import EXACT_BITS, Rounding, Use
from switchback.wire.stamp import Arm
from switchback.wire.stops import pause_name, paused, suspension_name

MAX_AHEAD_BLOCKS = 2048
"""The horizon covers a lease, or this many blocks if that is less."""
MAX_GRANT_BLOCKS = 4096
STRIDES_PER_LEASE = 8
SHORTEST_SCREEN_LEASE_US = 20 * SECOND_US
SHORT_LEASE_US = 3 * SECOND_US
LOOK_BACK_US = 10 * SECOND_US
"""Grants keep blocks this long after they end, for nodes whose clock error reaches back into them."""
ROUNDS_BACK_US = 3600 * SECOND_US
"""Grants tell of an experiment for this long after its end, so that a backlog can still be rounded."""
OLD_PAUSES = 8
"""Grants name so many as lifted, however long ago that was. A server that was down may still tell of one."""


def lease_us(record: ExperimentRecord, now_us: int) -> int:
    """A screen's step waits for the horizon, so a lease there lasts no longer than a round."""
    experiment = record.version_at(record.experiment.block_at(now_us)).experiment
    if not experiment.is_screening:
        return experiment.lease_us
    round_us = (len(experiment.candidates) + 1) * experiment.block_us
    return min(experiment.lease_us, max(round_us, SHORTEST_SCREEN_LEASE_US))


def has_short_lease(record: ExperimentRecord, now_us: int) -> bool:
    """A lease runs from a server's last read, so servers must then read more often than once a second."""
    if all(version.experiment.lease_us >= SHORT_LEASE_US for version in record.versions):
        return False
    soon_us = now_us + SHORT_LEASE_US
    return "running" in (record.state(now_us), record.state(soon_us)) and any(
        lease_us(record, at_us) < SHORT_LEASE_US for at_us in (now_us, soon_us)
    )


def frozen(record: ExperimentRecord, now_us: int) -> ExperimentRecord:
    """With its horizon a lease ahead of `now_us`. The same object if the horizon need not move."""
    experiment = record.experiment
    if record.halted_us is not None or record.horizon == experiment.blocks:
        return record
    ahead_us = min(lease_us(record, now_us), MAX_AHEAD_BLOCKS * experiment.block_us)
    if experiment.blocks_before(now_us + ahead_us) <= record.horizon:
        return record
    blocks = experiment.blocks_before(now_us + ahead_us + ahead_us // STRIDES_PER_LEASE)
    return msgspec.structs.replace(record, horizon=blocks + blocks % 2)


def opens_no_more(old: ExperimentRecord, new: ExperimentRecord) -> bool:
    """Whether no block is due by `new`, wherever `Schedule.plans` found none to be due by `old`.

    A horizon's move is such a change, since beyond its horizon `old` gave no answer at all.
    """
    is_laid_out_alike = (old.versions, old.gaps, old.loss) == (new.versions, new.gaps, new.loss)
    return is_laid_out_alike and new.blocks <= old.blocks


def rounding(records: Iterable[ExperimentRecord], cluster: str, now_us: int) -> Rounding:
    """What the cluster's experiments let its nodes round."""
    since_us, spans = 0, []
    for record in records:
        start_of = record.experiment.start_of
        for version, blocks in record.spans():
            if cluster not in version.experiment.weights:
                continue
            if start_of(blocks.stop) < now_us - ROUNDS_BACK_US:
                since_us = max(since_us, start_of(blocks.stop))
            else:
                spans.append((start_of(blocks.start), start_of(blocks.stop), version.experiment))
    rounded = {name for *_, held in spans for name, bits in held.kept_bits.items() if bits < EXACT_BITS}
    uses = (
        Use(
            from_us,
            to_us,
            held.block_us,
            held.washout_us,
            {name: bits for name, bits in held.kept_bits.items() if name in rounded},
            held.name,
        )
        for from_us, to_us, held in spans
    )
    return Rounding(since_us, tuple(uses), reads_unrecorded_each=True)


def _holds(design: Design, cluster: str, blocks: range) -> tuple[tuple[int, int], ...]:
    rounds = list(design.rounds(blocks.start, blocks.stop))
    if rounds and design.coin in ("matched", "fleet") and not design.is_shaken:
        own = held_rounds(design, design.match_of[cluster], blocks.start, blocks.stop)
        rounds = [each for each in rounds if each.number in own]
    return tuple(hold for r in rounds for hold in ((r.start, r.hold), (r.start + r.hold, r.second_hold)))


class Schedule:
    """One state of a history, indexed for the questions that a server asks many times a second."""

    def __init__(self, record: ExperimentRecord) -> None:
        self.record = record
        self.name = record.name
        self._grid = record.experiment
        self.blocks = record.blocks
        self.granted_until_us = record.end_us + LOOK_BACK_US
        self._designs = {version.number: version.experiment.design for version, _ in record.spans()}
        self._assignments = {
            version.number: version.experiment.assignment(self._designs[version.number])
            for version, _ in record.spans()
        }
        self.end_blocks = {
            cluster: blocks.stop
            for version, blocks in record.spans()
            for cluster in version.experiment.weights
        }
        """Every cluster that has a block, and the block after its last."""
        self._runs: dict[str, tuple[GrantedRun, ...]] = {}
        self._runs_from = 0
        self._thresholds: dict[int, dict[str, tuple[Threshold, ...]]] = {}
        self._granted: dict[str, tuple[tuple[int, int], ExperimentGrant, float]] = {}
        """By cluster: the blocks that its last grant was made for, and what `_grant` gave."""

    def runs(self, cluster: str, first_block: int, end_block: int) -> tuple[GrantedRun, ...]:
        """The cluster's blocks in [first_block, end_block), frozen or not."""
        withdrawn = self.record.withdrawn(cluster)
        return tuple(
            self._unless_cancelled(
                GrantedRun(
                    version.number,
                    blocks.start,
                    self._assignments[version.number](cluster, blocks.start, len(blocks)),
                    tuple(version.experiment.arms.values()),
                    rules := version.experiment.series_rules,
                    version.experiment.washout_us if rules else 0,
                    missing_after_us=version.experiment.missing_after_us if rules else 0,
                    holds=()
                    if version.experiment.is_screening
                    else _holds(self._designs[version.number], cluster, blocks),
                    names=(names := tuple(version.experiment.arms) if version.experiment.candidates else ()),
                    withdrawn=tuple(arm for arm, name in enumerate(names) if name in withdrawn),
                    may_evict=version.experiment.may_evict,
                    waits_us=(version.experiment.washout_us, settling_us(version.experiment)),
                )
            )
            for version, blocks in self.record.spans(first_block, end_block)
            if cluster in version.experiment.weights
        )

    def _unless_cancelled(self, run: GrantedRun) -> GrantedRun:
        """An edit that had not taken effect by a halt never does, so the control of that moment stays."""
        record = self.record
        if record.halted_us is not None:
            last = record.version_at(self._grid.block_at(record.stopped_us or record.halted_us))
            if last.number < run.version:
                return run.cancelled(tuple(last.experiment.arms.values()))
        return run

    def grant(self, cluster: str, read_us: int) -> ExperimentGrant | None:
        """None once the cluster has no block left. The history was read no earlier than `read_us`."""
        blocks = self._grid.block_at(read_us - LOOK_BACK_US), self._grid.block_at(read_us)
        if (first := max(0, blocks[0])) >= self.end_blocks.get(cluster, 0):
            return None
        known = self._granted.get(cluster)
        if known is None or known[0] != blocks or self.record.pauses:  # Those age within a block.
            known = self._granted[cluster] = blocks, *self._grant(cluster, first, read_us)
        _, grant, latest_us = known
        return msgspec.structs.replace(grant, expires_us=min(read_us + grant.lease_us, latest_us))

    def _grant(self, cluster: str, first: int, read_us: int) -> tuple[ExperimentGrant, float]:
        """All but when it expires, and the latest that it may."""
        grid = self._grid
        if not 0 <= first - self._runs_from < MAX_AHEAD_BLOCKS // STRIDES_PER_LEASE or not self._runs:
            self._runs, self._runs_from = {}, first
        end = min(self.record.horizon, self.blocks, self._runs_from + MAX_GRANT_BLOCKS)
        if cluster not in self._runs:
            self._runs[cluster] = self.runs(cluster, self._runs_from, end)
        suspended = any(each.stops(cluster) for each in self.record.suspended(read_us))
        grant = ExperimentGrant(
            name=grid.name,
            start_us=grid.start_us,
            block_us=grid.block_us,
            lease_us=lease_us(self.record, read_us),
            expires_us=0,
            halted=self.record.is_halted_for_good,
            runs=self._runs[cluster],
            suspended=suspended,
            unreported_us=self._unreported_us(cluster, read_us) if suspended else 0,
            thresholds=self._thresholds_at(grid.block_at(read_us)).get(cluster, ()),
            lifted=self._lifted(cluster, read_us),
        )
        grant = paused(grant, self.pauses(cluster))
        return grant, 0 if grant.suspended else inf if end == self.blocks else grid.start_of(end)

    def pauses(self, cluster: str) -> tuple[str, ...]:
        """The names of those that are in force there."""
        return tuple(pause_name(self.name, one.id) for one in self.record.open_pauses if one.covers(cluster))

    def _lifted(self, cluster: str, read_us: int) -> tuple[str, ...]:
        """A node forgets a pause by itself, a lease after it last heard of it."""
        ended = sorted(
            (one.until_us, one.id) for one in self.record.pauses if one.until_us and one.covers(cluster)
        )
        since_us = read_us - self.record.longest_lease_us if ended else 0
        old = sum(until_us < since_us for until_us, _ in ended)
        names = [pause_name(self.name, id) for _, id in ended[max(0, old - OLD_PAUSES) :]]
        told_since_us = read_us - 2 * self.record.longest_lease_us if self.record.suspensions else 0
        told = (each for each in self.record.suspensions if (each.until_us or inf) > told_since_us)
        return *names, *(suspension_name(self.name, each.from_us) for each in told if each.covers(cluster))

    def _unreported_us(self, cluster: str, read_us: int) -> int:
        its = (each for each in self.record.suspended(read_us) if each.stops(cluster))
        return min((each.from_us * (each.stage == "unreported") for each in its), default=0)

    def _thresholds_at(self, block: int) -> dict[str, tuple[Threshold, ...]]:
        version = self.record.version_at(block)
        if version.number not in self._thresholds:
            self._thresholds[version.number] = thresholds_of(self.record, version)
        return self._thresholds[version.number]

    def plans(
        self, cluster: str, first_block: int, now_us: int, limit: int | None = None
    ) -> list[BlockPlan] | None:
        """The cluster's blocks from `first_block` that have begun. None if one of them is not frozen."""
        grid = self._grid
        end = min(grid.block_at(now_us) + 1, self.end_blocks.get(cluster, 0))
        if first_block >= end:
            return []
        runs = self.runs(cluster, first_block, end)
        if runs and runs[-1].first_block + len(runs[-1].arms) > self.record.horizon:
            return None
        plans: list[BlockPlan] = []
        for run in runs:
            experiment = self.record.versions[run.version - 1].experiment
            for block, arm in enumerate(run.arms, run.first_block):
                if len(plans) == limit:
                    return plans
                if self.record.gaps and self.record.is_lost(cluster, block):
                    continue
                plans.append(
                    BlockPlan(
                        experiment=grid.name,
                        block=block,
                        version=run.version,
                        arm=Arm(arm),
                        start_us=grid.start_of(block),
                        end_us=grid.start_of(block + 1),
                        washout_us=experiment.washout_us,
                        guard_us=experiment.guard_us,
                        missing_after_us=experiment.missing_after_us,
                        metrics=experiment.recorded_metrics,
                        labels=tuple(sorted(experiment.labels.items())),
                    )
                )
        return plans
