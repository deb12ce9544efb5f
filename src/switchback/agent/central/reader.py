"""Reading one cluster from the store, again and again, into the cluster's one stream."""

import asyncio
import random
from dataclasses import replace
from operator import attrgetter

from switchback.agent.central.meter import LOOKBACK_US, ClusterMeter
from switchback.agent.central.options import CentralOptions
from switchback.agent.central.queries import Spellings, selectors_for, ups_of
from switchback.agent.central.samples import Kind, Samples
from switchback.agent.central.scrapes import page_of
from switchback.agent.central.store import Store
from switchback.agent.central.stored import Matrix, Stored
from switchback.agent.central.targets import by_target
from switchback.agent.series import identity
from switchback.agent.series.meter import Meter
from switchback.agent.series.points import CLOCK_SLACK_US, MAX_AGE_US, Page
from switchback.agent.series.row_maker import Settled
from switchback.agent.series.rules import Rules, rules_of
from switchback.agent.series.source import NOT_OWNER, Source
from switchback.clock import SECOND_US
from switchback.errors import InputError, SwitchbackError, UnavailableError
from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import DEFAULT_MISSING_AFTER_US
from switchback.spans import Span
from switchback.wire.series import SourceState

_LONGEST_PATIENCE_US = MAX_AGE_US * 3 // 4
"""The agent remembers the schedule for `MAX_AGE_US`."""
_LAGS = "Prometheus has no recent sample of {}. Blocks wait for one until `missing_after`."
_BACKLOG = "Prometheus has a backlog of samples. Blocks wait `--samples-within` for the rest of it."
_MOST_SAMPLED = 64


class ClusterReader:
    def __init__(
        self,
        source: Source,
        store: Store,
        labels: Spellings,
        turns: asyncio.Semaphore,
        options: CentralOptions,
        unseen_us: int,
    ) -> None:
        """`turns` limits how many clusters ask the store at once.

        The cluster may have had samples for `unseen_us` before it was found.
        """
        self._source, self._store, self._labels, self._turns = source, store, labels, turns
        self._options, self._unseen_us = options, unseen_us
        self._meter: ClusterMeter | None = None
        self._tenure: Meter | None = None
        """The source has a new one whenever another agent may have counted meanwhile."""
        self._patience_us = DEFAULT_MISSING_AFTER_US
        source.central = SourceState()

    async def run(self) -> None:
        self._source.lag_us = 2 * self._options.wait_us + self._options.every_us
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_up())
            every_s, now_s = self._options.every_us / SECOND_US, asyncio.get_running_loop().time
            await asyncio.sleep(random.uniform(0, every_s))
            while True:
                began_s = now_s()
                try:
                    await self._read()
                except SwitchbackError as error:
                    self._source.say(str(error))
                await asyncio.sleep(max(began_s + every_s - now_s(), every_s / 10))

    async def sample(self, rules: Rules) -> list[tuple[Page, Rules]]:
        """For `create --check`."""
        if not (now := self._source.now()):
            return []
        try:
            answer = await self._fetch(rules, (now.low_us - self._options.wait_us, now.low_us))
        except UnavailableError as error:
            raise InputError(str(error)) from error
        window = Samples(self._options.replica_label).window(answer, rules, lambda _: 0, now.low_us)
        if window.refused:
            raise InputError(f"{min(window.refused.values())}.")
        pages = []
        for target, its in by_target(window.timelines).items():
            page = page_of(
                {k: each.points[-1] for k, each in its.items() if each.points and k.kind != Kind.SIGN}
            )
            page.unidentified = identity.of_stored(page, target, rules)
            pages += [page] * rules.reads_any(page)
        pages = sorted(pages, key=lambda each: not each.unidentified) or [Page()]
        return [
            (replace(each, is_anonymous=False), rules) for each in pages[:: len(pages) // _MOST_SAMPLED + 1]
        ]

    async def _keep_up(self) -> None:
        """Apart from the reading, since a query may hang. The servers take a silent stream for a lost one."""
        source, wait_us = self._source, self._options.wait_us
        while True:
            source.rest(patience_us=None)
            if (meter := self._current()) and (now := source.now()):
                runs = (run for grant in source.grant_state.experiments for run in grant.runs)
                self._patience_us = min(
                    filter(None, (r.missing_after_us for r in runs)), default=self._patience_us
                )
                patience_us = min(self._patience_us, _LONGEST_PATIENCE_US - 2 * wait_us)
                until_us = (
                    now.low_us - 2 * wait_us - patience_us
                )  # A healthy watermark lags by two waits at most.
                if until_us > meter.watermark_us + self._options.every_us:
                    self._send(meter, meter.skip_to(until_us, source.stamps()))
            await asyncio.sleep(min(self._options.every_us / SECOND_US, 1))

    def _current(self) -> ClusterMeter | None:
        """None while there is nothing to count, or this agent may not count it."""
        source, old = self._source, self._meter
        if self._unseen_us and source.meter and source.ready:
            source.doubt((source.earliest_us - self._unseen_us, source.earliest_us), "")
            self._unseen_us = 0
        if not (source.meter and source.rules.rules):
            self._meter = self._tenure = None
            source.central = SourceState()
            source.say(NOT_OWNER if source.is_anothers else "")
        elif source.meter is not self._tenure:
            from_us, self._tenure = source.earliest_us, source.meter
            self._meter = ClusterMeter(
                from_us, self._options.wait_us, self._options.by, self._options.replica_label
            )
            if old and old.watermark_us < from_us:
                source.doubt((old.watermark_us, from_us), "")
        return self._meter if source.owns and source.ready and source.has_room else None

    async def _read(self) -> None:
        """After an outage, it catches up in steps, so that no answer is much larger than usual."""
        source, wait_us, steps = self._source, self._options.wait_us, 3
        every_us, has_seen_present = self._options.every_us, False
        while (meter := self._current()) and (now := source.now()):
            from_us, rules = meter.watermark_us, source.rules
            to_us = min(now.low_us, max(from_us + steps * wait_us, meter.asked_us + 2 * every_us))
            if to_us < now.low_us and not has_seen_present:
                has_seen_present = True
                answer, _ = await self._fetch_each(rules, (now.low_us - wait_us, now.low_us))
                meter.note_present(answer, rules, self._since(now.low_us))
            if at_us := meter.checks_at_us:
                query = ups_of(self._options.by, source.link.cluster, self._labels)
                lookback = f"{LOOKBACK_US // SECOND_US}s"  # VictoriaMetrics takes it from `step`.
                listed = await self._ask(query, at_us, lookback_delta=lookback, step=lookback)
                meter.note_listed(listed, at_us)
            answer, meter.refused = await self._fetch_each(rules, (meter.asks_from_us, to_us))
            if meter is not self._current():
                return
            settled = meter.take(answer, rules, source.stamps(), to_us, self._since(now.low_us))
            source.due_us = meter.due_us + every_us
            self._send(meter, settled)
            if meter.awaits_backlog:  # One moment's delay is no problem to tell of.
                return source.say(source.problem and _BACKLOG)
            if to_us == now.low_us:
                late = ["this cluster's metrics"] * (meter.newest_us < to_us - wait_us)
                late += sorted(each.name for each in meter.overdue(2).values())
                return source.say(_LAGS.format(late[0]) if late else "")
            steps = 3 if meter.watermark_us > from_us else 2 * steps

    def _since(self, from_us: int) -> Span:
        return from_us, now.high_us if (now := self._source.now()) else from_us

    def _send(self, meter: ClusterMeter, settled: Settled) -> None:
        self._source.send_central(settled, meter.newest_us, meter.state())

    async def _fetch_each(self, rules: Rules, span: Span) -> tuple[list[Stored], dict[str, str]]:
        """With the metrics that the store refuses, each with its reason. They cost the others nothing.

        A store also refuses when a part of it fails, and then blocks must wait. So a refusal is taken for
        one metric's own only if it is repeated after another metric's query has been answered.
        """
        try:
            return await self._fetch(rules, span), {}
        except InputError as error:
            refusal = error
        found, refused = dict[bytes, Stored](), dict[str, str]()
        is_answered, left = False, sorted(rules.rules, key=attrgetter("metric"))
        for _ in range(2):
            for rule in list(left):
                try:
                    answer = await self._fetch(rules_of(frozenset([rule])), span)
                except InputError as error:
                    refused[rule.metric] = str(error)
                else:
                    found |= {bytes(each.metric): each for each in answer}
                    is_answered = True
                    left.remove(rule)
            if not is_answered:
                raise refusal
        return list(found.values()), {rule.metric: refused[rule.metric] for rule in left}

    async def _fetch(self, rules: Rules, span: Span) -> list[Stored]:
        """The range is longer than the span, since Prometheus 3 leaves out its start, and 2 does not."""
        found, seconds = [], (span[1] - span[0]) // SECOND_US + 2
        for selector in selectors_for(rules, self._options.by, self._source.link.cluster, self._labels):
            found += await self._ask(f"{selector}[{seconds}s]", span[1])
        return found

    async def _ask(self, query: str, at_us: int, **fields: str) -> list[Stored]:
        fields |= {"query": query, "time": f"{at_us // 1000 / 1000:.3f}"}
        async with self._turns:
            asked = self._source.now()
            answer = await self._store.ask("query", fields, Matrix)
        if answer.warnings:
            raise UnavailableError(f"Prometheus may have left something out: {answer.warnings[0]}")
        if answer.second and asked and (now := self._source.now()):
            earliest_us, latest_us = asked.low_us - SECOND_US - CLOCK_SLACK_US, now.high_us + CLOCK_SLACK_US
            if not earliest_us <= answer.second * SECOND_US <= latest_us:
                raise UnavailableError(
                    f"Prometheus's clock is over {format_duration(CLOCK_SLACK_US)} off the fleet's, "
                    "so its samples cannot be placed in blocks. Set it right."
                )
        return answer.data.result
