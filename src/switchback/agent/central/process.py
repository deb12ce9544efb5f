"""One process in a store. Its pages go through `series.meter`, as they would if the agent had scraped them.

This adds what a scraper sees for itself. A process whose `up` is 0 has died if it answers again, or stays
down. If it leaves sooner, the cluster decides whether it was scaled in. No I/O, and no clock.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from switchback.agent.central.naming import Loss, name_of
from switchback.agent.central.samples import Key, Kind, Timeline
from switchback.agent.central.scrapes import Scrape, Scrapes
from switchback.agent.series import identity
from switchback.agent.series.meter import Meter
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import Page, Reading, Series
from switchback.agent.series.row_maker import Part, Settled
from switchback.agent.series.rules import Rules, Use
from switchback.agent.series.stamps import Stamps
from switchback.clock import SECOND_US
from switchback.spans import Span, union
from switchback.wire.batch import Death

_LEAVING_US = 35 * SECOND_US
"""Kubernetes lists a pod that has stopped listening until its grace is over, which is 30 s by default."""


@dataclass
class Round:
    """What all of a cluster's processes share in one reading of the store, and what they add to it."""

    rules: Rules
    stamps: Stamps
    earliest_us: int
    paces: dict[str, float]
    """By metric, the measurements in a microsecond of the last process to have had any."""
    refused: dict[str, str] = field(default_factory=dict)
    """The metrics whose series may be lacking, each with the cause."""
    parts: list[Part] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    deaths: list[Death] = field(default_factory=list)


def uses_of(key: Key, rules: Rules) -> tuple[Use, ...]:
    if key.kind is Kind.SIGN:
        return ()
    return rules.gauge_uses(key.series) if key.kind is Kind.GAUGE else rules.uses(key.series)


class Process:
    def __init__(self, target: Series, wait_us: int, peers: Peers, from_us: int) -> None:
        """Nobody has counted anything of its cluster after `from_us`."""
        self.name, self.scrapes = name_of(target), Scrapes(target if target.name else None, wait_us)
        self.meter: Meter | None = None
        """None until it answers, and after it has ended or stayed down."""
        self.is_live = False
        self.metrics: set[str] = set()
        """Those that it has had a series of."""
        self.series: set[Series] = set()
        """Those of its last page that are read."""
        self.complete_us = self.answered_us = self.arrived_us = 0
        self.is_down = False
        self._wait_us, self._peers, self._from_us = wait_us, peers, from_us
        self._target, self._dead_until_us = target, 0
        self._paces: dict[str, float] = {}
        self._counted_us: dict[str, int] = {}

    def take(
        self, timelines: dict[Key, Timeline], taken_us: dict[Key, int], has_ended: bool, now: Round
    ) -> None:
        used = {key: uses for key in timelines if (uses := uses_of(key, now.rules))}
        self.metrics |= {use.rule.metric for uses in set(used.values()) for use in uses}
        self.series = {key.series for key in used} or self.series
        before_us = self.scrapes.read_us
        for scrape in self.scrapes.take(timelines, taken_us, has_ended):
            if scrape.page:
                self._read(scrape, scrape.page, before_us, now)
            elif self.is_live:
                self._miss((before_us, scrape.time_us), now)
            before_us = scrape.time_us

    def note_silence(self, at_us: int) -> None:
        """Once it has missed a scrape, it vouches for no name of a ratio. Its successor may have another."""
        if self.meter and at_us > self.scrapes.newest_us + self.scrapes.gap_us * 5 // 4:
            self.meter.forget_process()

    def end(self, until_us: int, now: Round) -> None:
        """What it may have counted from its last answer until then is named."""
        self._lose(self.metrics, (self.answered_us if self.meter else self.complete_us, until_us), now)
        self._close(now)
        self.is_live = False

    def _read(self, scrape: Scrape, page: Page, before_us: int, now: Round) -> None:
        time_us = scrape.time_us
        if not self.meter:
            from_us = max(self._from_us, now.earliest_us, before_us, time_us - self._wait_us)
            opened_us = from_us if self.is_live or from_us == self._from_us else time_us
            self.meter = Meter(from_us, from_us, opened_us, self._peers)
            self._counted_us = dict.fromkeys(self.metrics, time_us)
            self.arrived_us = self.arrived_us if self.is_live else time_us
        for key, first_us in scrape.late:
            if key.kind is Kind.GAUGE:
                self._lose({use.rule.metric for use in uses_of(key, now.rules)}, (first_us, time_us), now)
            elif now.stamps.period_at(first_us - self.scrapes.gap_us) != now.stamps.period_at(time_us):
                self.meter.increases.note_partial()  # Its first value may be of another arm.
                lacking = {use.rule.metric for use in uses_of(key, now.rules)}
                self._lose(lacking, (first_us - self.scrapes.gap_us, before_us), now)
        page.unidentified = identity.of_stored(page, self._target, now.rules) | now.refused
        self.meter.see(Reading(page, time_us, time_us, (0, 0), True), now.rules, self.scrapes.longest_us)
        self._note(self.meter.settle(now.stamps, now.earliest_us), time_us, now)
        self.is_live, self.is_down, self.answered_us = True, False, time_us

    def _miss(self, span: Span, now: Round) -> None:
        self.is_down = True
        if self.meter:
            self.meter.note_refusal(span[1])
            if span[1] - self.answered_us <= max(self._wait_us, _LEAVING_US):
                return
            self._close(now)
            span = self.answered_us, span[1]
        self._die(span, now)
        self._lose(self.metrics, span, now)
        self.complete_us = span[1]

    def _close(self, now: Round) -> None:
        if meter := self.meter:
            self._note(meter.settle(now.stamps, now.earliest_us, final=True), self.answered_us, now)
            meter.forget_process()
        self.meter = None

    def _note(self, settled: Settled, time_us: int, now: Round) -> None:
        """The cluster has one stream, so each span needs a count to show what share of the cluster it is."""
        self.complete_us = settled.watermark_us
        now.parts += settled.parts
        spans, most = defaultdict[str, list[Span]](list), defaultdict[str, float](float)
        for each in settled.uncertain:
            spans[each.metric].append((each.from_us, each.to_us))
            most[each.metric] += each.most or math.inf
        for span in union(settled.unread):
            self._die(span, now)
            for metric in self.metrics:
                spans[metric].append(span)
                most[metric] = math.inf
        lacked = {each.side.rule.metric for each in self.meter.lacked} if self.meter else set()
        for metric in (self.metrics | lacked) & spans.keys():
            for span in union(spans[metric]):
                self._lose({metric}, span, now, most[metric])
        counts = Counter[str]()
        for rows in (rows for part in settled.parts for rows in part.rows):
            counts.update(dict.fromkeys(rows.columns.keys() & self.metrics, len(rows.times_us)))
        for metric, count in counts.items():
            if (took_us := time_us - self._counted_us.get(metric, self.answered_us or time_us)) > 0:
                self._paces[metric] = now.paces[metric] = count / took_us
            self._counted_us[metric] = time_us

    def _die(self, span: Span, now: Round) -> None:
        """An outage that goes on is one death."""
        if span[0] > self._dead_until_us:
            now.deaths.append(Death(self.name, *span))
        self._dead_until_us = max(self._dead_until_us, span[1])

    def _lose(self, metrics: Iterable[str], span: Span, now: Round, most: float = math.inf) -> None:
        for metric in metrics:
            pace = self._paces.get(metric) or (most == math.inf and now.paces.get(metric)) or math.inf
            if span[0] < span[1]:
                now.losses.append(Loss(self.name, metric, *span, min(most, pace * (span[1] - span[0]))))
