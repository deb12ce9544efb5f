"""From increases and levels to stamped rows, however they were read. No I/O, and no clock."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache
from operator import attrgetter, sub
from typing import NamedTuple

from switchback.agent.series.intervals import Increase, Interval
from switchback.agent.series.kin import Pairing
from switchback.agent.series.levels import Level
from switchback.agent.series.matching import Finding, Matching
from switchback.agent.series.peers import Peers
from switchback.agent.series.rows import (
    MAX_ROWS,
    Columns,
    Table,
    counts_of,
    fill,
    level_rows,
    row_count,
    to_rows,
)
from switchback.agent.series.rules import Rules
from switchback.agent.series.spread import Spread
from switchback.agent.series.stamps import Stamps
from switchback.clock import SECOND_US
from switchback.spans import Span
from switchback.wire.batch import Death, Rows
from switchback.wire.limits import MAX_LABEL_CHARACTERS
from switchback.wire.series import (
    MAX_PROBLEM_CHARACTERS,
    MAX_UNCERTAIN,
    NameUse,
    SourceProblem,
    Uncertain,
    Vanishing,
)
from switchback.wire.stamp import Stamp, Status

TOLD_FOR_US = 300 * SECOND_US
"""How long `status` gives the cause of a doubt."""
UNREAD = "The source was not read for a while"
_STALL_US = 3 * SECOND_US


class Part(NamedTuple):
    rows: list[Rows]
    time_us: int
    interval_us: int
    """How long before that time a confirmed measurement of these may have finished."""
    ticks: tuple[int, int, int] | None = None
    """As in `SourceReport`."""


@dataclass
class Settled:
    watermark_us: int
    parts: list[Part] = field(default_factory=list)
    unread: list[Span] = field(default_factory=list)
    uncertain: list[Uncertain] = field(default_factory=list)
    vanished: list[Vanishing] = field(default_factory=list)
    deaths: list[Death] = field(default_factory=list)
    """These two are of processes in a central store, in fleet time."""


class RowMaker:
    def __init__(self, peers: Peers) -> None:
        self._columns, self._matching, self._spread = Columns(), Matching(peers), Spread()
        self.units: tuple[tuple[str, str], ...] = ()
        self.lacks: tuple[tuple[str, int], ...] = ()
        self.names: tuple[NameUse, ...] = ()
        """These three are as in `SourceState`."""
        self._findings: dict[str, Finding] = {}
        self.lacked: list[Pairing] = []
        """What its kin have, and it does not."""
        self._causes: dict[str, tuple[str, int]] = {}
        """By metric, the latest, with its time."""
        self._last_stamps: tuple[Stamp, ...] = ()
        self._last_span = 0, 0
        """Of the latest increases to have gone into rows."""
        self._now_us = self._first_read_us = 0
        self._usual_us = 0
        """An increase over a longer time than this has missed a reading."""

    def problems(self) -> Iterator[SourceProblem]:
        for metric, (kind, text, _) in sorted(self._findings.items()):
            yield SourceProblem(kind, text[:MAX_PROBLEM_CHARACTERS], metric)
        for metric, (text, at_us) in sorted(self._causes.items()):
            if self._now_us - at_us < TOLD_FOR_US:
                yield SourceProblem("uncertain", text[:MAX_PROBLEM_CHARACTERS], metric)

    def doubt_all(self, span: Span, why: str, stamps: Stamps) -> list[Uncertain]:
        metrics = {rule.metric for at_us in span for rule in stamps.rules_at(at_us).rules}
        return [self._doubt(metric, span, why) for metric in sorted(metrics)]

    def _review_names(self) -> None:
        self._findings, units = self._matching.findings(), self._matching.units().items()
        self.units = tuple(sorted((metric, unit[:MAX_LABEL_CHARACTERS]) for metric, unit in units))
        self.lacks = tuple(sorted(self._matching.lacks().items()))

    def _make_rows(self, interval: Interval, stamps: Stamps, earliest_us: int, settled: Settled) -> None:
        for its_stamps, time_us, its in self._by_stamps(interval.increases, stamps, earliest_us):
            confirmed = {stamp for stamp in its_stamps if stamp.status is Status.CONFIRMED}
            has_moved_on = stamps.period_at(time_us) != stamps.period_at(self._last_span[1])
            if confirmed and (has_moved_on or not confirmed.issubset(self._last_stamps)):
                self._drop_waiting(settled)
            span, rules = (min(each.from_us for each in its), time_us), stamps.rules_at(time_us)
            self._last_stamps, self._last_span = its_stamps, span
            table = self._columns.take(((each.series, each.point) for each in its), rules)
            settled.uncertain += (self._doubt(each, span, why) for each, why in self._columns.invalid.items())
            self._mark(table, rules, interval.invalid)
            self._limit(table, rules, span, settled)
            if not confirmed and self._is_out_of_place(span, stamps):
                metrics = {use.rule.metric for each in its for use in rules.uses(each.series)}
                settled.uncertain += (self._doubt(metric, span, UNREAD) for metric in sorted(metrics))
            if rows := to_rows(table, its_stamps, time_us):
                settled.parts.append(Part(rows, time_us, max(time_us - span[0], 0) * bool(confirmed)))
        # The measurements that these totals belong to are in doubt, so later ones must not get them.
        dropped = self._columns.drop_waiting(interval.invalid)
        settled.uncertain += (self._doubt(each, self._last_span, "") for each in sorted(dropped))

    def _is_out_of_place(self, span: Span, stamps: Stamps) -> bool:
        """Its rows are excluded in its last block. After a missed reading, earlier blocks must say so too."""
        first, last = (stamps.blocks_at(at_us) for at_us in span)
        crossed, took_us = max(map(sub, last, first), default=0), span[1] - span[0]
        has_stalled = crossed > 1 and took_us > _STALL_US and span[0] >= self._first_read_us
        return has_stalled or (crossed > 0 and took_us > self._usual_us)

    def _drop_waiting(self, settled: Settled) -> None:
        why = "One side of the ratio grew, and the other did not within the same washout or kept window"
        settled.uncertain += (
            self._doubt(each, self._last_span, why) for each in self._columns.drop_waiting()
        )

    def _doubt(self, metric: str, span: Span, why: str, most: float = math.inf) -> Uncertain:
        if why:
            self._causes[metric] = why, self._now_us
        return Uncertain(metric, *span, math.ceil(most) if 0 < most < MAX_UNCERTAIN else None)

    def _by_stamps(
        self, increases: list[Increase], stamps: Stamps, earliest_us: int
    ) -> list[tuple[tuple[Stamp, ...], int, list[Increase]]]:
        """Each increase is stamped by its own times. Those that are stamped alike share rows."""
        by_span: dict[Span, list[Increase]] = defaultdict(list)
        for each in increases:
            by_span[each.from_us, each.to_us].append(each)
        groups: dict[object, tuple[tuple[Stamp, ...], int, list[Increase]]] = {}
        for (from_us, to_us), its in by_span.items():
            to_us = max(to_us, earliest_us)
            sound = to_us - from_us <= self._usual_us
            its_stamps, time_us = stamps.stamped((from_us, to_us), earliest_us, sound)
            key = its_stamps, stamps.period_at(time_us)
            _, latest_us, members = groups.get(key, ((), 0, []))
            members += its
            groups[key] = its_stamps, max(latest_us, time_us), members
        return sorted(groups.values(), key=lambda group: group[1])

    def _mark(self, table: Table, rules: Rules, invalid: set[str]) -> None:
        """A ratio's marker is invalid too if the source cannot make it, and not for a passing doubt."""
        for (rule, _), beside in self.lacked:
            if rule in rules.rules and not (rule.tick_us or rule.spread_us):
                fill(table, beside, rule.metric, math.nan)
        for rule in rules.rules:
            effect = finding.effect if (finding := self._findings.get(rule.metric)) else "none"
            if effect == "invalid" or rule.metric in self._columns.invalid:
                for column in filter(None, (rule.metric, rule.unmatched)):
                    fill(table, rule.metric, column, math.nan)
            elif rule.per and rule.metric in invalid:
                fill(table, rule.metric, rule.metric, math.nan)
            elif effect == "unmatched" and rule.unmatched:
                fill(table, rule.metric, rule.unmatched, 1.0)

    def _limit(self, table: Table, rules: Rules, span: Span, settled: Settled) -> None:
        while row_count(table) > MAX_ROWS:
            counts = counts_of(table)
            rule = max(rules.rules, key=lambda each: counts[each.metric])
            for columns in table.values():
                for name in rule.metric, rule.unmatched, *(rule.edges or ()):
                    columns.pop(name, None)
            why = f"It counts over {MAX_ROWS:,} measurements between two readings, which is the limit"
            settled.uncertain.append(self._doubt(rule.metric, span, why))

    def _add_levels(self, levels: list[Level], stamps: Stamps, settled: Settled) -> None:
        by_stamps: dict[tuple[str, tuple[Stamp, ...]], list[Level]] = defaultdict(list)
        levels, stamped = sorted(levels, key=attrgetter("time_us")), cache(stamps.stamped)
        for each in levels:
            if (finding := self._findings.get(each.rule.metric)) and finding.effect == "invalid":
                each = each._replace(value=math.nan)
            by_stamps[each.rule.metric, stamped((each.time_us, each.time_us), 0, each.sound)[0]].append(each)
        rows = [
            level_rows(*key, [each.time_us for each in its], [each.value for each in its])
            for key, its in by_stamps.items()
        ]
        if rows:
            last = settled.parts.pop() if settled.parts else Part([], 0, 0)
            sound = [each for each in levels if each.sound]
            reach_us = max((each.reach_us for each in sound), default=0)
            ticks = (sound[0].time_us, sound[-1].time_us, reach_us) if sound else None
            settled.parts.append(last._replace(rows=last.rows + rows, ticks=ticks))
