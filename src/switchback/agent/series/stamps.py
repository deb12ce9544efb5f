"""Which rules hold at a time, and the stamps and the time of an interval's rows. No I/O, and no clock.

A stamp depends only on its own interval, and never on what holds when the samples are read:

1. An interval that ends in a halt, a pause or a suspension is on control, with that status.
2. Any other that may touch one is `mixed`. One that was heard of late may have begun at any time since the
   servers were last heard.
3. An agent's sources hear of it one by one. Any grant can show a stop, and only the newest can lift it.
"""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from switchback.agent.series.levels import GaugePeriod, Period
from switchback.agent.series.points import MAX_AGE_US
from switchback.agent.series.rules import UNLISTED, Listings, Rules, rules_of
from switchback.node.stamper import FOREVER_US, GrantState
from switchback.spans import Span
from switchback.wire.limits import guard_us_of
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Arm, Stamp, Status


def blocks_at(grant_state: GrantState, time_us: int) -> list[int]:
    return [(time_us - grant.start_us) // grant.block_us for grant in grant_state.experiments]


class _Stop(NamedTuple):
    status: Status
    earliest_us: int
    """It may have begun this early."""
    from_us: int
    to_us: int = FOREVER_US
    """From when it was first seen until it was seen to have lifted."""


class Past:
    """The blocks that an agent was lately granted. A grant drops a block before its last samples come."""

    def __init__(self) -> None:
        self.grants: dict[str, ExperimentGrant] = {}
        self._stops: dict[tuple[str, int], list[_Stop]] = {}
        """By experiment and arm, in order."""
        self._granted_us = 0

    def status_in(self, name: str, arm: int, span: Span) -> Status:
        for stop in reversed(self._stops.get((name, arm), ())):
            if stop.earliest_us < span[1] and span[0] < stop.to_us:
                return stop.status if stop.from_us < span[1] <= stop.to_us else Status.MIXED
        return Status.CONFIRMED

    def wanted(self, grant_state: GrantState, since_us: int) -> Rules:
        """The rules of blocks that end after this time, and of coming ones, which need a first reading."""
        runs = [run for grant in grant_state.experiments for run in grant.runs]
        for grant in self.grants.values():
            first = (since_us - grant.start_us) // grant.block_us
            runs += (run for run in grant.runs if run.first_block + len(run.arms) > first)
        return rules_of(frozenset(rule for run in runs for rule in run.rules))

    def remember(self, grant_state: GrantState, now_us: int, heard_us: int | None = None) -> None:
        """The grant has the last word on the blocks that it reaches. `heard_us` is given after a cut."""
        granted, known = {grant.name: grant for grant in grant_state.experiments}, self.grants.copy()
        for name, grant in (known | granted).items():
            old, runs = known.get(name, grant), grant.runs if name in granted else ()
            first, now = (
                (at_us - grant.start_us) // grant.block_us for at_us in (now_us - MAX_AGE_US, now_us)
            )
            earlier = _between(old.runs, first, runs[0].first_block if runs else now)
            if old.halted and not grant.halted:  # A restore was given up, and its halts with it.
                unsure = _Stop(Status.MIXED, 0, 0, now_us)
                self._stops |= {key: [unsure] for key in self._stops if key[0] == name}
            self.grants[name] = msgspec.structs.replace(grant, runs=_joined([*earlier, *runs]))
        self.grants = {name: grant for name, grant in self.grants.items() if grant.runs}
        self._granted_us = max(self._granted_us, grant_state.granted_us)
        since_us = now_us if heard_us is None else heard_us
        self._stops = {
            (name, arm): _with_status(
                self._stops.get((name, arm), []),
                _status(grant, arm, now_us),
                since_us if name in known else 0,
                now_us,
                may_lift=grant_state.granted_us == self._granted_us,
            )
            for name, grant in self.grants.items()
            for arm in range(max(len(run.settings) for run in grant.runs))
        }


def _status(grant: ExperimentGrant, arm: int, now_us: int) -> Status:
    if grant.halted:
        return Status.HALTED
    block = (now_us - grant.start_us) // grant.block_us
    is_withdrawn = any(arm in run.withdrawn for run in _between(grant.runs, block, block + 1))
    return Status.SUSPENDED if grant.suspended or is_withdrawn else Status.CONFIRMED


def _with_status(
    stops: list[_Stop], status: Status, since_us: int, now_us: int, *, may_lift: bool
) -> list[_Stop]:
    """`status` holds now. If it is new, it began after `since_us`."""
    stops = [each for each in stops if each.to_us > now_us - MAX_AGE_US]
    if stops and stops[-1].to_us == FOREVER_US:
        if stops[-1].status is status or not may_lift:
            return stops
        stops[-1] = stops[-1]._replace(to_us=now_us)
    return stops if status is Status.CONFIRMED else [*stops, _Stop(status, since_us, now_us)]


def _between(runs: tuple[GrantedRun, ...], first: int, end: int) -> Iterator[GrantedRun]:
    for run in runs:
        start = max(first, run.first_block)
        if arms := run.arms[start - run.first_block : max(end - run.first_block, 0)]:
            yield msgspec.structs.replace(run, first_block=start, arms=arms)


def _joined(runs: list[GrantedRun]) -> tuple[GrantedRun, ...]:
    joined = runs[:1]
    for run in runs[1:]:
        last = joined[-1]
        if (last.version, last.first_block + len(last.arms)) == (run.version, run.first_block):
            joined[-1] = msgspec.structs.replace(last, arms=last.arms + run.arms, withdrawn=run.withdrawn)
        else:
            joined.append(run)
    return tuple(joined)


class Stamps:
    """As one source sees the schedule at one moment."""

    def __init__(
        self, grant_state: GrantState, monotonic_us: int, past: Past, listings: Listings = UNLISTED
    ) -> None:
        if grant_state.time_bounds:
            past.remember(grant_state, grant_state.time_bounds.at(monotonic_us).middle_us)
        self._grants, self.listings, self._past = list(past.grants.values()), listings, past
        self._rules: dict[tuple[tuple[str, int], ...], Rules] = {}

    @property
    def ticks_us(self) -> set[int]:
        return {rule.tick_us for grant in self._grants for run in grant.runs for rule in run.rules} - {0}

    @property
    def spreads(self) -> bool:
        return any(rule.spread_us for grant in self._grants for run in grant.runs for rule in run.rules)

    @property
    def shortest_block_us(self) -> int:
        return min((grant.block_us for grant in self._grants), default=FOREVER_US)

    def edges_in(self, span: Span) -> Iterator[int]:
        """Of blocks, and of their kept windows. Some may come twice."""
        times_us = *range(*span, self.shortest_block_us), span[1]
        for grant, block, run in (each for at_us in times_us for each in self._running(at_us)):
            start_us = grant.start_us + block * grant.block_us
            offsets_us = 0, run.washout_us, grant.block_us - guard_us_of(grant.block_us), grant.block_us
            yield from (start_us + each for each in offsets_us if span[0] < start_us + each < span[1])

    def rules_at(self, time_us: int) -> Rules:
        """Experiments that share a metric make it alike, but may differ in the edges and labels they want."""
        running = list(self._running(time_us))
        if (key := tuple((grant.name, run.version) for grant, _, run in running)) not in self._rules:
            by_metric: dict[str, SeriesRule] = {}
            for rule in (rule for *_, run in running for rule in run.rules):
                if other := by_metric.get(rule.metric):
                    labels = dict(other.labels)
                    labels |= {label: (*labels.get(label, ()), *values) for label, values in rule.labels}
                    edges = rule.edges or other.edges
                    counter = max(rule.counter, other.counter)  # `observed` prevails, and then `added`.
                    told = {"counter": counter, "unit": max(rule.unit, other.unit)}
                    if other.is_mean:  # Its measurements add up to the same sum.
                        rule = msgspec.structs.replace(rule, is_mean=True)
                    rule = msgspec.structs.replace(rule, edges=edges, labels=tuple(labels.items()), **told)
                by_metric[rule.metric] = rule
            self._rules[key] = rules_of(frozenset(by_metric.values())).under(self.listings)
        return self._rules[key]

    def blocks_at(self, time_us: int) -> list[int]:
        """Of each experiment that is remembered. Any time before its start is in block -1."""
        return [max((time_us - grant.start_us) // grant.block_us, -1) for grant in self._grants]

    def period_at(self, time_us: int) -> Period:
        running = list(self._running(time_us))
        in_washout = (
            (time_us - grant.start_us) % grant.block_us < run.washout_us for grant, _, run in running
        )
        return tuple(block for _, block, _ in running), tuple(in_washout)

    def gauge_period_at(self, time_us: int) -> GaugePeriod:
        guarded = (
            grant.name
            for grant, _, _ in self._running(time_us)
            if (time_us - grant.start_us) % grant.block_us >= grant.block_us - guard_us_of(grant.block_us)
        )
        return GaugePeriod(*self.period_at(time_us), frozenset(guarded))

    def stamped(self, span: Span, earliest_us: int, sound: bool) -> tuple[tuple[Stamp, ...], int]:
        """The stamps, and the time. An interval is confirmed only if it is `sound` and lies in one block.

        One that begins in a washout is timed in it, so that it is tallied there. That could hide a doubt or a
        block's end from another experiment, so then it is excluded instead, as it is if that time is before
        `earliest_us`.
        """
        from_us, to_us = span
        running = list(self._running(to_us))
        stamps, time_us = [], to_us
        for grant, block, run in running:
            start_us = grant.start_us + block * grant.block_us
            whole = sound and from_us >= start_us
            if run.washout_us and from_us < start_us + run.washout_us <= to_us:
                if len(running) == 1 and earliest_us < start_us + run.washout_us:
                    time_us = start_us + run.washout_us - 1
                else:
                    whole = False
            arm = Arm(run.arms[block - run.first_block])
            status = self._past.status_in(grant.name, arm, span)
            if status.is_stopped:
                arm = Arm.CONTROL
            elif not whole:
                status = Status.MIXED
            stamps.append(Stamp(grant.name, run.version, block, arm, status))
        return tuple(stamps), time_us

    def _running(self, time_us: int) -> Iterator[tuple[ExperimentGrant, int, GrantedRun]]:
        for grant in self._grants:
            block = (time_us - grant.start_us) // grant.block_us
            for run in grant.runs:
                if 0 <= block - run.first_block < len(run.arms):
                    yield grant, block, run
