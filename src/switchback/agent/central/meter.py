"""From a store's answers about one cluster to its rows, deaths and named spans. No I/O, and no clock.

Each process has a meter of its own, and the cluster has one stream.

1. The user gives one bound: the store has a series' next sample within `wait_us` of its last. Samples are
   counted as they come, and the watermark stays that far behind the newest, for processes that are new.
   `arrivals` keeps the same wait by the clock.
2. It also waits for each process that has a series to read, until `routes` shows that it has ended.
3. A process that ended while it was down, and is then replaced, has died: see `replacements`.
4. Any other end is a vanishing, since a deploy and an eviction leave the same samples. In a washout that
   needs a replacement too, because a flip may itself scale a fleet in.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator
from functools import reduce
from operator import and_, attrgetter

import msgspec

from switchback.agent.central import naming
from switchback.agent.central.arrivals import Arrivals
from switchback.agent.central.process import Process, Round, uses_of
from switchback.agent.central.replacements import Replacements
from switchback.agent.central.routes import Route, route_of
from switchback.agent.central.samples import Key, Kind, Samples, Timeline
from switchback.agent.central.stored import Stored, address_of
from switchback.agent.central.targets import by_target
from switchback.agent.series.matching import Matching
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import Page, Series
from switchback.agent.series.row_maker import Part, Settled
from switchback.agent.series.rows import MAX_ROWS
from switchback.agent.series.rules import Rules
from switchback.agent.series.stamps import Stamps
from switchback.clock import SECOND_US
from switchback.spans import Span
from switchback.wire.batch import Death
from switchback.wire.series import (
    MAX_PROBLEM_CHARACTERS,
    SourceProblem,
    SourceState,
    Uncertain,
    added_up,
)

ALL_GONE = "All its series have vanished from Prometheus"
LOOKBACK_US = 300 * SECOND_US
"""A series that is not marked stale is in an instant query's answer for this long."""


class ClusterMeter:
    def __init__(self, from_us: int, wait_us: int, by: str, replica_label: str | None) -> None:
        """Nobody has counted anything after `from_us`."""
        self.watermark_us = self.newest_us = self._from_us = self._heard_us = from_us
        self._wait_us, self._by, self._replica_label = wait_us, by, replica_label
        self._samples, self._peers = Samples(replica_label), Peers()
        self._processes: dict[Series, Process] = {}
        self._taken_us: dict[Key, int] = {}
        self._routes = defaultdict[Hashable, Route](lambda: Route(wait_us))
        self._routes_of: dict[Series, Hashable] = {}
        self._stale_us: dict[Series, int] = {}
        """The last sample of each target that was then marked stale."""
        self._replacements, self._arrivals = Replacements(), Arrivals(from_us, wait_us)
        self._paces: dict[str, float] = {}
        self._shown: set[str] = set()
        """The metrics that have had a series."""
        self._doubted: dict[str, str] = {}
        """Those that the last answer leaves in doubt for the whole cluster, each with the cause."""
        self.refused: dict[str, str] = {}
        """Those whose queries the store refused for the next answer, each with its reason."""
        self._rules = Rules(frozenset())
        self.asked_us = 0
        """The end of the last range that it took."""

    @property
    def asks_from_us(self) -> int:
        """Its first answer reaches further back, to show which series are old, and what parts they have."""
        return self.watermark_us - 2 * self._wait_us * (not self.asked_us)

    def overdue(self, waits: int = 1) -> dict[Series, Process]:
        due_us = self.asked_us - waits * self._wait_us
        return {target: each for target, each in self._live().items() if each.scrapes.newest_us < due_us}

    @property
    def checks_at_us(self) -> int | None:
        """When an instant query of `up` would show which of those that are overdue have been marked stale."""
        times_us = [each.scrapes.newest_us for target, each in self.overdue().items() if target.name]
        return min(min(times_us) + LOOKBACK_US * 4 // 5, self.asked_us) if times_us else None

    def note_listed(self, answer: Iterable[Stored], at_us: int) -> None:
        listed = self._samples.series_of(answer)
        for target, each in self.overdue().items():
            if target.name and target not in listed and each.scrapes.newest_us < at_us:
                self._stale_us[target] = each.scrapes.newest_us

    @property
    def due_us(self) -> int:
        """From one of a process's scrapes to the next that is read, which may wait for a series.

        Until that has been measured, it is the user's bound.
        """
        scrapes = [each.scrapes for each in self._live().values() if each.scrapes.gap_us]
        return max((each.gap_us + each.newest_us - each.read_us for each in scrapes), default=self._wait_us)

    @property
    def awaits_backlog(self) -> bool:
        return bool(self._arrivals.backlogs)

    def note_present(self, answer: Iterable[Stored], rules: Rules, asked: Span) -> None:
        """`answer` has only the latest samples. What came before them need not wait again at each step."""
        window = Samples(self._replica_label).window(answer, rules, lambda _: 0, asked[0])
        times_us = {target: _times_us(target, its) for target, its in by_target(window.timelines).items()}
        self._arrivals.see(times_us, asked, self.watermark_us)

    def take(
        self, answer: Iterable[Stored], rules: Rules, stamps: Stamps, to_us: int, asked: Span
    ) -> Settled:
        """`answer` has all that the store held for `rules`, from `asks_from_us` until `to_us`."""
        from_us, self.asked_us, self._rules = self.watermark_us, to_us, rules
        window = self._samples.window(
            answer, rules, lambda key: max(self._taken_us.get(key, 0), from_us - 1), to_us - self._wait_us
        )
        targets, now = by_target(window.timelines), Round(rules, stamps, from_us, self._paces, self.refused)
        self._arrivals.see({target: _times_us(target, its) for target, its in targets.items()}, asked)
        backlogs = self._arrivals.backlogs
        for target in backlogs.keys() & targets.keys():
            for timeline in targets[target].values():
                timeline.points[:] = [each for each in timeline.points if each.end_us < backlogs[target]]
        read = self._read(targets, rules)
        for target, each in self._live().items():
            if not any(timeline.points for timeline in read.get(target, {}).values()):
                each.note_silence(min(window.newest_us, to_us))
        for target, timelines in read.items():
            self._take(target, timelines, now)
        self._heard_us = max(self._heard_us, min(window.newest_us, to_us))
        newest_us = max((each.scrapes.newest_us for each in self._live().values()), default=0)
        if not newest_us and (self._shown or window.refused):
            newest_us = self._heard_us
        self.newest_us = max(self.newest_us, min(newest_us, to_us))
        settled = Settled(from_us)
        for target, each in self._live().items():
            if target not in backlogs and self._has_ended(target, each):
                each.take(read.get(target, {}), self._taken_us, True, now)
                self._end(target, each, each.scrapes.read_us + (each.scrapes.gap_us or 1), now, settled)
        held_us = [self._arrivals.whole_until_us, *(each.complete_us for each in self._live().values())]
        self._doubted = window.refused | self.refused
        for part in now.parts if window.refused else ():  # Both copies were read until they overlapped.
            part.rows[:] = [each for each in part.rows if not each.columns.keys() <= window.refused.keys()]
        return self._settled(max(from_us, min([self.newest_us - self._wait_us, *held_us])), now, settled)

    def skip_to(self, to_us: int, stamps: Stamps) -> Settled:
        """Stop waiting for the time before this, and name it."""
        from_us, settled = self.watermark_us, Settled(max(self.watermark_us, to_us))
        now, is_read = (
            Round(self._rules, stamps, from_us, self._paces),
            self.newest_us > to_us + self._wait_us,
        )
        for target, each in self._live().items():
            if each.complete_us < to_us and is_read:
                self._end(target, each, self.newest_us, now, settled)
            elif each.complete_us < to_us:
                each.end(0, now)
        if not is_read and from_us < to_us:
            if self._shown or self._heard_us < to_us:
                settled.unread = [(from_us, to_us)]
            else:
                settled.uncertain += (Uncertain(each.metric, from_us, to_us) for each in self._rules.rules)
        return self._settled(settled.watermark_us, now, settled)

    def state(self) -> SourceState:
        """A metric is absent only if it is in every process."""
        meters = [each.meter for each in self._live().values() if each.meter]
        told = [set(each.problems()) for each in meters] or [self._with_no_series()]
        lacking = Counter(
            m for its in told for m in {each.metric for each in its if each.kind != "uncertain"}
        )
        problems = {
            each for its in told for each in its if each.kind != "absent" or lacking[each.metric] == len(told)
        }
        problems |= {
            SourceProblem("uncertain", why[:MAX_PROBLEM_CHARACTERS], metric)
            for metric, why in self._doubted.items()
        }
        lacks = defaultdict[str, list[int]](list)
        for metric, bits in (pair for each in meters for pair in each.lacks):
            lacks[metric].append(bits)
        return SourceState(
            tuple(sorted(problems, key=attrgetter("kind", "metric", "text"))),
            units=tuple(sorted({pair for each in meters for pair in each.units})),
            lacks=tuple(sorted((metric, reduce(and_, bits)) for metric, bits in lacks.items())),
            names=added_up(use for each in meters for use in each.names),
        )

    def _with_no_series(self) -> set[SourceProblem]:
        (matching := Matching(Peers())).see(Page(), self._rules)
        found = matching.findings().items()
        return {SourceProblem(each.kind, each.text[:MAX_PROBLEM_CHARACTERS], m) for m, each in found}

    def _live(self) -> dict[Series, Process]:
        return {target: each for target, each in self._processes.items() if each.is_live}

    def _read(
        self, targets: dict[Series, dict[Key, Timeline]], rules: Rules
    ) -> dict[Series, dict[Key, Timeline]]:
        """Those with a series to read. One that has no `up` first waits for it, in case that is only late."""
        read, times_us = {}, defaultdict[Hashable, list[int]](list)
        for target, timelines in targets.items():
            route = self._routes_of[target] = route_of(target, _own(target, timelines)[0].replica)
            its_us = _times_us(target, timelines)
            times_us[route] += its_us
            is_sure = target.name or min(its_us, default=math.inf) <= self.asked_us - self._wait_us
            if target in self._processes or (is_sure and any(uses_of(key, rules) for key in timelines)):
                read[target] = timelines
        self._routes_of = {
            target: route
            for target, route in self._routes_of.items()
            if target in targets or target in self._processes
        }
        for route, its in times_us.items():
            self._routes[route].see(its)
        for route in self._routes.keys() - set(self._routes_of.values()):
            del self._routes[route]
        return read

    def _take(self, target: Series, timelines: dict[Key, Timeline], now: Round) -> None:
        if target not in self._processes:
            self._processes[target] = Process(target, self._wait_us, self._peers, self._from_us)
        was_live = (process := self._processes[target]).is_live
        process.take(timelines, self._taken_us, False, now)
        if process.is_live and not was_live:
            if process.arrived_us > self._from_us + self._wait_us:
                self._replacements.note_arrival(address_of(target)[0], process.arrived_us)
            for metric in (each for each in process.metrics if self._doubted.get(each) == ALL_GONE):
                now.losses.append(naming.Loss("", metric, now.earliest_us, process.arrived_us, math.inf))

    def _has_ended(self, target: Series, process: Process) -> bool:
        last_us = process.scrapes.newest_us
        route = self._routes[self._routes_of[target]]
        return self._stale_us.get(target) == last_us or route.has_gone_on_after(last_us)

    def _end(self, target: Series, process: Process, until_us: int, now: Round, settled: Settled) -> None:
        """One with no meter has stayed down, and its death has been told."""
        if process.meter and process.metrics & {each.metric for each in now.rules.rules}:
            last_us = max(process.answered_us, now.earliest_us)
            vanishing = naming.vanishing(last_us, process.series, self._by)
            death = Death(process.name, last_us, max(last_us, process.scrapes.read_us))
            if is_kept := not all(now.stamps.period_at(last_us)[1]):
                settled.vanished.append(vanishing)
            self._replacements.note_end(
                address_of(target)[0],
                last_us,
                None if is_kept else vanishing,
                death if process.is_down else None,
            )
        process.end(until_us, now)

    def _settled(self, to_us: int, now: Round, settled: Settled) -> Settled:
        """The watermark moves at least to that of `settled`, and at most to `to_us`."""
        from_us = self.watermark_us
        for each in self._replacements.settle(to_us, now.stamps):
            if isinstance(each, Death):
                now.deaths.append(each)
            else:
                settled.vanished.append(msgspec.structs.replace(each, last_us=max(each.last_us, from_us)))
        to_us = max(
            settled.watermark_us, min([to_us, *self._replacements.awaited_from_us(to_us, now.stamps)])
        )
        span, self.watermark_us = (from_us, to_us), to_us
        settled.watermark_us, settled.deaths = to_us, now.deaths
        settled.parts = list(_joined(now.parts, now.stamps))
        settled.uncertain += naming.uncertain(now.losses, now.stamps, span[0])
        live = {metric for each in self._live().values() for metric in each.metrics}
        self._shown = (self._shown | live) & {rule.metric for rule in now.rules.rules}
        if not settled.unread:
            self._doubted = dict.fromkeys(self._shown - live, ALL_GONE) | self._doubted
            settled.uncertain += (Uncertain(metric, *span) for metric in self._doubted if span[0] < span[1])
        self._forget(to_us - 3 * self._wait_us)
        return settled

    def _forget(self, before_us: int) -> None:
        """No answer reaches so far back."""
        self._arrivals.forget(self.watermark_us)
        self._taken_us = {key: at_us for key, at_us in self._taken_us.items() if at_us >= before_us}
        self._stale_us = {key: at_us for key, at_us in self._stale_us.items() if at_us >= before_us}
        self._processes = {
            target: each
            for target, each in self._processes.items()
            if each.is_live or each.scrapes.newest_us >= before_us
        }


def _own(target: Series, timelines: dict[Key, Timeline]) -> list[Timeline]:
    """Those that give the times of its scrapes."""
    return [timelines[Key(Kind.SIGN, target)]] if target.name else list(timelines.values())


def _times_us(target: Series, timelines: dict[Key, Timeline]) -> set[int]:
    return {each.end_us for timeline in _own(target, timelines) for each in timeline.points}


def _joined(parts: list[Part], stamps: Stamps) -> Iterator[Part]:
    """Each part is a batch, so those of one block go together."""
    groups = defaultdict[Hashable, list[list[Part]]](lambda: [[]])
    sizes = Counter[Hashable]()
    for part in parts:
        key = tuple(tuple(stamps.blocks_at(at_us)) for at_us in (part.time_us, *(part.ticks or ())[:2]))
        if sizes[key] > MAX_ROWS / 4:
            groups[key].append([])
            sizes[key] = 0
        groups[key][-1].append(part)
        sizes[key] += sum(len(each.times_us) for each in part.rows)
    for its in (its for each in groups.values() for its in each):
        ticks = [each.ticks for each in its if each.ticks]
        firsts_us, lasts_us, reaches_us = zip(*ticks, strict=True) if ticks else ((), (), ())
        yield Part(
            [rows for each in its for rows in each.rows],
            max(each.time_us for each in its),
            max(each.interval_us for each in its),
            (min(firsts_us), max(lasts_us), max(reaches_us)) if ticks else None,
        )
