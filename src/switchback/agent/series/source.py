"""One source's stream: whether this agent owns it, and what each reading or silence adds to it.

The watermark stands at the last reading, so a block waits for the reading that completes it. The one that
is sent passes no time for which the stream may have lacked a grant, until a new grant shows what to name.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from functools import lru_cache, partial, reduce
from itertools import groupby
from operator import attrgetter
from typing import TYPE_CHECKING, Literal

from switchback.agent.series.meter import Meter
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import MEMORY, Reading
from switchback.agent.series.row_maker import Part, Settled
from switchback.agent.series.rules import UNLISTED, Rules
from switchback.agent.series.stamps import Stamps, blocks_at
from switchback.agent.series.unscheduled import scheduled_until_us, unscheduled
from switchback.agent.stream import AgentStream
from switchback.agent.targets.observer import Observations
from switchback.clock import SECOND_US, drift_us
from switchback.errors import UnavailableError
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US
from switchback.spans import Span, Spans, minus, union
from switchback.timing import NEWBORN_WAIT_US
from switchback.wire.batch import Death, Rows
from switchback.wire.limits import MAX_GROUPS, MAX_METRICS
from switchback.wire.messages import ExperimentGrant, Grant
from switchback.wire.series import (
    MAX_PROBLEM_CHARACTERS,
    MAX_PROBLEMS,
    UNTIL_READ_US,
    SourceProblem,
    SourceReport,
    SourceState,
    Uncertain,
    Vanishing,
)
from switchback.wire.vouch import CacheReport

if TYPE_CHECKING:
    from switchback.agent.series.sources import Sources

MAX_SOURCES = 1000
"""For one agent."""
NOT_OWNER = "Another agent owns it, or its server. This one will take over when that one stops."
EXIT_WITHIN_US = 2 * SECOND_US
"""A process that is connected for longer after its last export may have gone on serving."""
Ending = Literal["complete", "exited", "uncertain", "unread", "handed_over"]
"""What is named of the time since the last reading. `exited` is `uncertain` for `EXIT_WITHIN_US`. The last is
for a source that outlives its agent: it is `uncertain` until it is read again, and has died only if it had
stopped answering."""

_NO_ROWS = Part([], 0, 0)
_ANSWERED_WITHIN_US = SECOND_US
_DUE_STEP_US = 5 * SECOND_US
"""A pace that wavers must not make a new state each time."""

log = logging.getLogger("switchback")


class NotCountingError(UnavailableError):
    """The agent cannot take a reading just now, which is no fault of the source."""


@lru_cache(256)
def warn_once(message: str) -> None:
    log.warning("%s", message)


class Source(AgentStream):
    def __init__(self, sources: "Sources", spool: Spool) -> None:
        super().__init__(sources.link_config, spool)
        self.name = spool.origin.node
        self.problem = ""
        self.listed_us = 0
        """It was not among the agent's targets before this."""
        self.listings = UNLISTED
        self.meter: Meter | None = None
        """None unless it owns the source."""
        self.server = ""
        """The run id of the server that it claims."""
        self.started_us = 0
        """When the process that last answered began, if it said."""
        self._unsent: list[tuple[list[Rows], SourceReport, int]] | None = None
        """Until a grant answers that claim: each report, with its rows and its watermark."""
        self._claim_seq = self._claimed_us = 0
        self._sources = sources
        self._ever_owned = False
        self._set_back_to_us = 0
        self._told = SourceState()
        self._owned_until_us = self._watermark_us = self._cut_us = 0
        self._named: Spans = ()
        """The latest that it has named `unread`. An earlier one may be known only after a later."""
        self.needs_schedule = spool.origin.role == "source"
        """Series go uncounted while it has none."""
        self._sent_us = 0
        """The latest watermark that it has let go."""
        self._unanswered: deque[tuple[int, int]] = deque()
        """The last batch of each report, and when it was cut."""
        self._may_be_cut_off = False
        """An answer has been overdue since the last grant, so an experiment may have begun unheard of."""
        self._left_by = ""
        self.away_from_us = 0
        """When the last stream of this OTLP port ended, if it has had one."""
        self._takes_deltas = self._may_be_another = False
        self.due_us = self.lag_us = 0
        """As in `SourceState`. It lags by at least the first."""
        self.is_empty_list = False
        self.central: SourceState | None = None
        """Set if it stands for a whole cluster in a central store."""

    @property
    def rules(self) -> Rules:
        wanted = self._sources.past.wanted(self.grant_state, self._watermark_us or self._born_us)
        return wanted.under(self.listings)

    @property
    def owns(self) -> bool:
        return self.meter is not None and self._clock.monotonic_us() < self._owned_until_us

    @property
    def earliest_us(self) -> int:
        """That a new row may have."""
        assert self.meter
        return max(self._watermark_us, self._born_us, self.meter.increases.uncounted_from_us)

    @property
    def is_anothers(self) -> bool:
        return self.ready and self.meter is None

    def on_grant(self, grant: Grant) -> None:
        self._follow_set_back()
        lapsed, missed, unheard = not self.owns, self._missed(grant.experiments), self._unheard(grant)
        self._watch_link()
        heard_us = self._granted_us if self._may_be_cut_off else None
        self._may_be_cut_off = False
        self._unanswered.clear()
        if self._committed_seq > self._claim_seq:
            self._send_unsent(with_rows=grant.uncounted_from_us is not None)
        super().on_grant(grant)
        lease_us = min((each.lease_us for each in grant.experiments), default=FOREVER_US)
        self._owned_until_us = self.link.granted_us + lease_us - drift_us(lease_us)
        if self.spool.origin.role == "reader":
            self.meter = self.meter or Meter(0, 0, 0, Peers())
        elif grant.uncounted_from_us is None:
            if self.meter:
                self.meter.forget_process()
            self.meter = None
        elif lapsed:  # Another agent may have owned it in between.
            self._begin(max(grant.uncounted_from_us, self._watermark_us if self._ever_owned else 0))
            self._ever_owned = True
        if now := self.now():
            self._sources.past.remember(self.grant_state, now.middle_us, heard_us)
            self._sources.peers.keep_only(self.rules.rules)
        if (missed or unheard or (self.meter and self._holds_a_block)) and not self.spool.progress.ended:
            self._report(self._watermark_us, unheard, missed, asks=False)
        if grant.away_from_us and self.needs_schedule and not self.spool.progress.ended:
            self._name_absence(grant.away_from_us)

    def _name_absence(self, from_us: int) -> None:
        """Of an OTLP port. Its last stream named only the exporters that it knew."""
        if not self.away_from_us and self.ready and from_us < self._born_us:
            self.away_from_us = from_us
            self.doubt((from_us, self._born_us), "")

    def note_deltas(self) -> None:
        """Of an OTLP port. No later export makes up for those that it misses, so the servers must know."""
        if not self._takes_deltas and self.ready:
            self._takes_deltas = True
            self._report(self._watermark_us)
            self.link.poke(hurry=True)

    def _missed(self, grants: Sequence[ExperimentGrant]) -> list[Uncertain]:
        """Before these are taken: the spans in which it had no rules to count their metrics by."""
        if not (self.needs_schedule and self.meter and (now := self.now())):
            return []
        return list(unscheduled(self.grant_state.experiments, self._granted_us, grants, now.high_us))

    def _unheard(self, grant: Grant) -> list[Span]:
        """A whole experiment may have run while it was cut off. If none did, no block has this span."""
        is_idle = not (self.grant_state.experiments or grant.experiments)
        if self.needs_schedule and self.meter and self._may_be_cut_off and is_idle and (now := self.now()):
            return [(self._granted_us, now.low_us)]
        return []

    def _follow_set_back(self) -> None:
        """Fleet time goes back only while no experiment runs, so the source can begin afresh."""
        if (now := self.now()) and max(self._watermark_us, self._born_us) > now.high_us + NEWBORN_WAIT_US:
            self._watermark_us = self._claimed_us = self._set_back_to_us = now.low_us
            self._named = ((0, now.low_us),)
            self._sent_us = min(self._sent_us, now.low_us)
            self.listed_us = min(self.listed_us, now.low_us)
            if self.meter:
                self.meter = None
                self._begin(now.high_us)
        elif now and self.meter and self.meter.increases.read_us is None:
            # An idle source begins anew at each rest, even if no report moves its watermark.
            from_us = self.meter.increases.uncounted_from_us
            if from_us > now.high_us + NEWBORN_WAIT_US:
                self._begin(now.high_us)

    def on_ack(self, next_seq: int) -> None:
        super().on_ack(next_seq)
        while self._unanswered and self._unanswered[0][0] < next_seq:
            self._unanswered.popleft()
        if self._unsent is not None and next_seq > self._claim_seq:
            self.link.renew()

    def claim(self, server: str) -> None:
        """Of all the agents' streams that claim one server, the first counts it."""
        if server != self.server:
            self._give_up_claim()
            self.server = server
            self._report(self._watermark_us)
            self._unsent = [] if server else None
            self._claim_seq, self._claimed_us = self.spool.progress.next_seq - 1, self._sent_us
            self.link.poke(hurry=True)

    def _give_up_claim(self) -> None:
        had_rows = any(rows for rows, *_ in self._unsent or ())
        self._send_unsent(with_rows=False)
        if had_rows and (now := self.now()):
            self.doubt((self._claimed_us, now.high_us), "")

    def _send_unsent(self, *, with_rows: bool) -> None:
        unsent, self._unsent = self._unsent or [], None
        for rows, report, watermark_us in unsent:
            seen = Observations(CacheReport(source=report))
            self.cut(rows if with_rows else [], seen, watermark_us if with_rows else self._claimed_us)

    def _begin(self, uncounted_from_us: int) -> None:
        if self.meter:  # A series may have been counted past the watermark, which waits for the slowest.
            uncounted_from_us = max(uncounted_from_us, self.meter.increases.read_us or 0)
            self.meter.forget_process()
            if span := self.meter.withheld:
                self.doubt(span, "")
        self.meter = Meter(uncounted_from_us, self.listed_us, self._born_us, self._sources.peers)

    async def until_ready(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not self.ready:
                    self.news.clear()
                    await self.news.wait()

    def say(self, problem: str, *, may_be_another: bool = False) -> None:
        """With `may_be_another`, it stands by, and the owner may be reading another process."""
        self._may_be_another = may_be_another
        if problem != self.problem:
            log.warning("%s: %s", self.name, problem or "It is being read again.")
        self.problem = problem

    async def see(self, reading: Reading, rules: Rules, longest_us: int) -> None:
        """It was read for `rules`. Nothing is sent until `settle`."""
        if not (self.owns and self.meter and self.ready):
            raise NotCountingError(NOT_OWNER if self.is_anothers else "No server answers.")
        if not self.has_room:
            raise NotCountingError("The agent's spool is full.")
        if self.meter.increases.is_full and self.meter.is_settled:
            self._begin(0)
        meter, series = (
            self.meter,
            len(reading.page.points) + len(reading.page.levels) + len(reading.page.refused),
        )
        await self._sources.metered(series + meter.series, partial(meter.see, reading, rules, longest_us))
        if meter is not self.meter:
            raise NotCountingError("No server answers.")

    async def settle(self) -> None:
        """The readings since the last call make a whole. No other call may overlap this, or `see`."""
        if not (meter := self.meter) or meter.is_settled or not self.owns:
            return
        from_us = self._watermark_us or self._born_us
        settled = await self._sources.metered(meter.series, self._settling(meter, final=False))
        if meter is self.meter:
            self._send(settled)
        elif now := self.now():  # Its lease lapsed meanwhile.
            self.doubt((from_us, now.high_us), "")

    def _settle_last(self) -> None:
        if self.meter and self.owns:
            self._send(self._settling(self.meter, final=True)())

    def _settling(self, meter: Meter, *, final: bool) -> Callable[[], Settled]:
        return partial(meter.settle, self.stamps(), self.earliest_us, final)

    def send_central(self, settled: Settled, read_us: int, state: SourceState) -> None:
        """Each span goes by itself. A report joins its spans, and these are of different processes."""
        assert self.meter
        self.meter.complete_us, self.meter.increases.read_us = settled.watermark_us, read_us
        self.central, self.meter.units, self.meter.lacks = state, state.units, state.lacks
        self.meter.names = state.names
        offset_us = self.spool.progress.offset_us or 0
        self.spool.note_deaths(
            *(
                Death(d.node, d.alive_us - offset_us, d.dead_us and d.dead_us - offset_us)
                for d in settled.deaths
            )
        )
        for _, spans in groupby(settled.uncertain, attrgetter("from_us", "to_us")):
            self._report(self._watermark_us, uncertain=list(spans))
        for at in range(0, len(settled.vanished), MAX_GROUPS):
            self._report(self._watermark_us, vanished=settled.vanished[at : at + MAX_GROUPS])
        self._send(Settled(settled.watermark_us, settled.parts, settled.unread))

    def report_now(self) -> None:
        self._report(self._watermark_us)

    def _send(self, settled: Settled) -> None:
        *earlier, last = settled.parts or [_NO_ROWS]
        for part in earlier:
            self._report(self._watermark_us, part=part)
        self._report(settled.watermark_us, settled.unread, settled.uncertain, last)

    def doubt(self, span: Span, why: str, *, died: bool = False) -> None:
        if self.meter:
            self._report(self._watermark_us, [span] * died, self.meter.doubt_all(span, why, self.stamps()))

    def stand_aside(self) -> None:
        """Nothing so far is this stream's to count."""
        if self.meter and (now := self.now()):
            self._begin(now.high_us)
            if self._is_due(now.low_us):
                self._report(now.low_us)

    def rest(self, *, patience_us: int | None) -> None:
        """There is no reading just now. After `patience_us` of that, no block waits, but names the span."""
        self._follow_set_back()
        if not (self.ready and self.has_room and (now := self.now())):
            return
        self._watch_link()
        monotonic_us = self._clock.monotonic_us()
        if not self.meter:  # As of its last grant, the source was another's.
            self._watermark_us = self._granted_us
            if self.link.caught_up and self._unsent is None:
                self._stand_by()
        elif not self.rules.rules:
            if self.meter.withheld or not self.meter.is_settled:
                self._settle_last()
            self.stand_aside()
        elif patience_us is not None and self.silent_us >= patience_us and self._has_ended_block(now.low_us):
            self._report(now.low_us, [(self._unread_from_us, now.low_us)])
        elif monotonic_us - self._cut_us >= self.link.interval_us and self.link.caught_up:
            self._report(self._watermark_us)

    def _stand_by(self) -> None:
        """Given its start, the ledger can tell whether the owner reads the same process."""
        from_us, self._sent_us = self._sent_us or self._born_us, self._watermark_us
        is_named = from_us < self._sent_us and (self.started_us or self._may_be_another)
        metrics = sorted({rule.metric for rule in self.rules.rules if is_named})[:MAX_GROUPS]
        spans, state = tuple(Uncertain(each, from_us, self._sent_us) for each in metrics), self._new_state()
        if self._may_be_another:
            report = SourceReport(state=state, uncertain=spans)
        else:
            report = SourceReport(state=state, stood_by=spans)
        seen = Observations(CacheReport(source=report)) if state or spans else Observations()
        self.cut([], seen, self._sent_us)
        self.link.renew()

    def vouch(self, *, was_unread: bool, until_us: int = FOREVER_US) -> None:
        """For a stream that has no series: it has been read just now. Blocks wait from `until_us` on."""
        self._watch_link()
        if self.meter and (now := self.now()):
            unread = [(self._unread_from_us, now.low_us)] if was_unread and self.rules.rules else []
            if unread or self._is_due(now.low_us):
                self._report(min(now.low_us, until_us), unread)
            self.meter.complete_us = self.meter.increases.read_us = now.low_us

    def idle(self, lag_us: int) -> None:
        """It is known to have had nothing to count, until so long ago."""
        if self.owns and self.meter and self.meter.is_settled and (now := self.now()):
            if self.meter.withheld:  # No next reading has come to decide on it.
                self._settle_last()
            self.meter.complete_us = max(self.meter.complete_us, now.low_us - lag_us)
            if self._is_due(self.meter.complete_us):
                span = self._watermark_us, self.meter.complete_us
                self._report(span[1], uncertain=self.meter.doubt_gauges(span, self.stamps()))

    def name_unread(self, from_us: int) -> None:
        if now := self.now():
            self._report(self._watermark_us, [(from_us or self._born_us, now.high_us)])

    def end(self, ending: Ending) -> None:
        if self.spool.origin.role == "source" and not self.central:
            self._settle_last()
            self._give_up_claim()
        if not (self.meter and (now := self.now())):
            return
        self.meter.forget_process()
        if missed := self._missed(()):
            self._report(self._watermark_us, uncertain=missed)
        from_us, unread, uncertain, self.needs_schedule = self._unread_from_us, [], [], False
        if ending in ("complete", "exited", "uncertain"):
            # Series that lag behind the readings have not told of the time since.
            to_us = now.high_us if ending == "uncertain" else self.meter.increases.read_us or 0
            to_us += EXIT_WITHIN_US * (ending == "exited")
            uncertain = self.meter.doubt_all((from_us, to_us), "", self.stamps()) if from_us < to_us else []
        elif self.rules.rules:
            goes_on, until_us = ending == "handed_over", from_us
            if self.meter.has_failed or not goes_on:
                ahead_us = max((each.lease_us for each in self.grant_state.experiments), default=0)
                unread = [(from_us, until_us := now.high_us + ahead_us * goes_on)]
            if goes_on and not self.meter.increases.lives.was_refused:
                metrics, self._left_by = {rule.metric for rule in self.rules.rules}, self._sources.agent
                uncertain = [Uncertain(each, until_us, UNTIL_READ_US) for each in sorted(metrics)]
        self._report(now.high_us, unread, uncertain)

    @property
    def silent_us(self) -> int:
        now = self.now()
        return (
            now.low_us - (self.meter.increases.read_us or self._unread_from_us) if now and self.meter else 0
        )

    @property
    def _unread_from_us(self) -> int:
        assert self.meter
        uncounted_from_us = self.meter.increases.uncounted_from_us
        return self.meter.complete_us or max(uncounted_from_us, self.listed_us) or self._born_us

    @property
    def _born_us(self) -> int:
        born_us = self.spool.origin.born_us + (self.spool.progress.offset_us or 0)
        return min(born_us, self._set_back_to_us or born_us)

    @property
    def _granted_us(self) -> int:
        """When its grant came."""
        now = self.now()
        return now.low_us - (self._clock.monotonic_us() - self.grant_state.granted_us) if now else 0

    @property
    def _sure_until_us(self) -> int:
        """It knows of every block until then. Rows with no stamp for a new experiment are excluded there."""
        if not self.needs_schedule:
            return FOREVER_US
        until_us = scheduled_until_us(self.grant_state.experiments)
        return min(until_us, self._granted_us) if self._may_be_cut_off or not self.rules.rules else until_us

    @property
    def _holds_a_block(self) -> bool:
        return blocks_at(self.grant_state, self._sent_us) != blocks_at(self.grant_state, self._watermark_us)

    def _watch_link(self) -> None:
        waited_us = self._clock.monotonic_us() - self._unanswered[0][1] if self._unanswered else 0
        self._may_be_cut_off |= waited_us > _ANSWERED_WITHIN_US or not self.link.connected

    def stamps(self) -> Stamps:
        return Stamps(self.grant_state, self._clock.monotonic_us(), self._sources.past, self.listings)

    def _has_ended_block(self, now_us: int) -> bool:
        since_us = self._watermark_us or self._born_us
        return blocks_at(self.grant_state, since_us) != blocks_at(self.grant_state, now_us)

    def _is_due(self, now_us: int) -> bool:
        quiet_us = self._clock.monotonic_us() - self._cut_us
        return self._has_ended_block(now_us) or (quiet_us >= self.link.interval_us and self.link.caught_up)

    def _new_state(self) -> SourceState | None:
        problems = (
            [SourceProblem("unread", self.problem[:MAX_PROBLEM_CHARACTERS])]
            if self.problem not in ("", NOT_OWNER)
            else []
        )
        problems += self.meter.problems() if self.meter else ()
        problems += self.central.problems if self.central else ()
        due_us = -(-self.due_us // _DUE_STEP_US) * _DUE_STEP_US
        told, self._told = (
            self._told,
            SourceState(
                tuple(problems[:MAX_PROBLEMS]),
                self.server,
                self._left_by,
                self.started_us,
                takes_deltas_for=self._sources.agent if self._takes_deltas else "",
                units=self.meter.units[:MAX_METRICS] if self.meter else (),
                lacks=self.meter.lacks[:MAX_METRICS] if self.meter else (),
                central=self.central is not None,
                names=self.meter.names if self.meter else (),
                due_us=due_us,
                lag_us=0 if self.problem else max(self.lag_us, due_us),
                is_empty_list=self.is_empty_list,
            ),
        )
        for each in set(self._told.problems) - set(told.problems):
            if each.metric:
                warn_once(f"The metric {each.metric}, at one source or more: {each.text}.")
        return None if self._told == told else self._told

    def _report(
        self,
        watermark_us: int,
        unread: Sequence[Span] = (),
        uncertain: Sequence[Uncertain] = (),
        part: Part = _NO_ROWS,
        asks: bool = True,
        vanished: Sequence[Vanishing] = (),
    ) -> None:
        """It `asks` for a grant if a block waits for one."""
        spans = minus(union(unread), self._named)
        self._named = union(self._named, spans)[-MEMORY:]
        self._watermark_us, self._cut_us = max(self._watermark_us, watermark_us), self._clock.monotonic_us()
        by_metric: dict[str, list[Uncertain]] = defaultdict(list)
        for each in uncertain:
            by_metric[each.metric].append(each)
        named = tuple(reduce(Uncertain.joined, each) for each in by_metric.values())[:MAX_GROUPS]
        report = SourceReport(
            part.interval_us,
            part.time_us,
            spans,
            named,
            self._new_state(),
            ticks=part.ticks,
            vanished=tuple(vanished),
        )
        self._watch_link()
        self._sent_us = max(self._sent_us, min(self._watermark_us, self._sure_until_us))
        if self._unsent is None:
            self.cut(part.rows, Observations(CacheReport(source=report)), self._sent_us)
            self._unanswered.append((self.spool.progress.next_seq - 1, self._cut_us))
        else:
            self._unsent.append((part.rows, report, self._sent_us))
        if self._holds_a_block and asks:
            self.link.renew()
