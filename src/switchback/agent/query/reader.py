"""Asking a query about one cluster, window after window, into the cluster's one stream.

1. The servers say where to begin and which blocks are open, so nothing here need outlive the agent.
   `ledger.queries` has the rules by which one stream follows another.
2. A window is asked about once `arrives_within` has passed since its end. The first whole answer is final.
3. A failed or partial answer is asked for again, until `missing_after` has passed too. The window is then
   named `uncertain`, and has no rows of that metric. So is one whose answer no rows can hold.
4. A window's rows go with the watermark that passes it.
"""

import asyncio
from itertools import pairwise

from switchback.agent.query.command import Answer, Query
from switchback.agent.query.windows import Window, window_from
from switchback.agent.series.row_maker import Part, Settled
from switchback.agent.series.rows import MAX_ROWS, divided, to_rows
from switchback.agent.series.source import NOT_OWNER, Source
from switchback.agent.series.sources import Sources
from switchback.agent.series.stamps import blocks_at
from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.timing import BATCH_INTERVAL_US, NEWBORN_WAIT_US
from switchback.wire.limits import MAX_METRICS
from switchback.wire.node_report import MAX_PROBLEM_CHARACTERS, MetricPreview, NodeReport, Preview
from switchback.wire.queries import PREFIX, OpenBlocks, QueryState
from switchback.wire.series import Uncertain

_LOOK_US = SECOND_US // 4
_LONGEST_RETRY_US = 60 * SECOND_US
_PREVIEW_US = 300 * SECOND_US


async def follow(sources: Sources, query: Query, arrives_within_us: int) -> None:
    """Until it is cancelled. A stream owns the query only once, so another follows one that loses it."""
    while True:
        async with sources.opened(PREFIX + sources.agent) as source:
            await _Reader(source, query, arrives_within_us).run()


class _Reader:
    def __init__(self, source: Source, query: Query, arrives_within_us: int) -> None:
        self._source, self._query, self._wait_us = source, query, arrives_within_us
        self._answered_us = self._began_us = 0
        """How far the query has been answered, and when this stream took it over. 0 until it has."""
        self._preview: Preview | None = None
        source.needs_schedule = False
        source.describe = lambda: NodeReport((), reads_series=True, preview=self._preview)

    async def run(self) -> None:
        """Until it has lost the query."""
        async with asyncio.TaskGroup() as tasks:
            work = [tasks.create_task(each) for each in (self._read(), self._answer_checks())]
            await self._keep_up()
            for each in work:
                each.cancel()

    @property
    def _listed(self) -> OpenBlocks | None:
        return self._source.grant.open_blocks if self._source.grant else None

    async def _keep_up(self) -> None:
        """Apart from the reading, since a query may hang. The servers take a silent stream for a lost one."""
        source, said_us, claimed_us = self._source, 0, 0
        while True:
            if (grant := source.grant) and (now := source.now()):
                is_set_back = self._answered_us > now.high_us + NEWBORN_WAIT_US
                if self._began_us and (grant.uncounted_from_us is None or is_set_back):
                    return
                if grant.uncounted_from_us is not None and not self._began_us:
                    self._answered_us, self._began_us = grant.uncounted_from_us, now.high_us
                    source.say("")
                elif claimed_us and source.link.caught_up and not self._began_us:
                    self._stand_by(claimed_us)
                is_due = source.clock.monotonic_us() - said_us >= source.link.interval_us
                if not said_us or (is_due and source.link.caught_up):
                    said_us = source.clock.monotonic_us()
                    claimed_us = claimed_us or said_us
                    source.report_now()
                    source.link.poke(hurry=not self._began_us)
                    source.link.renew()
            await asyncio.sleep(_LOOK_US / SECOND_US)

    def _stand_by(self, claimed_us: int) -> None:
        """Each report is a claim. Only a later grant answers the first."""
        if self._source.link.granted_us > claimed_us + 2 * SECOND_US:
            self._source.say(NOT_OWNER)
        else:
            self._source.link.renew()

    async def _read(self) -> None:
        source = self._source
        while True:
            listed, now = self._listed, source.now()
            if listed and now and self._began_us and source.has_room:
                self._tell(listed, self._answered_us)
                window = window_from(self._answered_us, listed)
                if window and (not window.metrics or window.to_us + self._wait_us <= now.low_us):
                    await self._settle(window)
                    continue
                if not window and self._needs_more(listed, now.low_us):
                    source.link.renew()
            await asyncio.sleep(_LOOK_US / SECOND_US)

    def _needs_more(self, listed: OpenBlocks, now_us: int) -> bool:
        """Whether a window or a block may have ended since that list was made."""
        grant_state = self._source.grant_state
        due_us = now_us - self._wait_us
        edges_us = (at_us for each in listed.blocks for at_us in each.edges_us)
        if any(each.metrics and each.edges_us[-1] > self._answered_us for each in listed.blocks):
            return any(listed.until_us < at_us <= due_us for at_us in edges_us)
        return blocks_at(grant_state, listed.until_us) != blocks_at(grant_state, now_us)

    def _tell(self, listed: OpenBlocks, answered_us: int) -> None:
        asking = [each for each in listed.blocks if each.metrics and each.edges_us[-1] > answered_us]
        metrics = sorted({metric for each in asking for metric in each.metrics})[:MAX_METRICS]
        longest_us = max((b - a for each in asking for a, b in pairwise(each.edges_us)), default=0)
        lag_us = self._wait_us + longest_us + BATCH_INTERVAL_US if asking else 0
        if (state := QueryState(tuple(metrics), lag_us)) != self._source.query:
            self._source.query = state
            self._source.report_now()

    async def _settle(self, window: Window) -> None:
        answers, problem = await self._ask(window)
        settled, span = Settled(window.to_us), window[:2]
        held = {metric: each for metric, each in answers.items() if not _refusal(each)}
        refusals = (f"{name}: {_refusal(each)}" for name, each in answers.items() if name not in held)
        settled.uncertain = [Uncertain(metric, *span) for metric in window.metrics if metric not in held]
        columns = {metric: divided(each.total, each.rows) for metric, each in held.items() if each.rows}
        if rows := to_rows({frozenset(): columns}, window.stamps, window.to_us - 1):
            settled.parts = [Part(rows, window.to_us - 1, window.to_us - window.from_us)]
        if window.metrics:
            problem = problem or next(refusals, "")
            self._source.say(problem and f"A window is named missing, for {problem}.")
        self._answered_us = window.to_us
        self._source.send(settled)
        self._source.link.poke(hurry=self._ends_a_block(window))

    def _ends_a_block(self, window: Window) -> bool:
        return any(
            each.edges_us[-1] == window.to_us for each in (self._listed.blocks if self._listed else ())
        )

    async def _ask(self, window: Window) -> tuple[dict[str, Answer], str]:
        """The answers that came in time, and why another did not."""
        source, answers, problem, pause_us = self._source, dict[str, Answer](), "", _LOOK_US
        until_us = max(window.to_us + self._wait_us, self._began_us) + window.missing_after_us
        while (wanted := [each for each in window.metrics if each not in answers]) and (now := source.now()):
            if now.low_us >= until_us:
                return answers, problem or f"{wanted[0]}: the command has fallen behind by `missing_after`"
            for metric in wanted:
                try:
                    answers[metric] = await self._query.ask(metric, source.link.cluster, window[:2])
                except UnavailableError as error:
                    problem = f"{metric}: {error}"
            if len(answers) < len(window.metrics):
                source.say(f"Blocks wait until `missing_after`, for {problem}.")
                await asyncio.sleep(min(pause_us, until_us - now.low_us) / SECOND_US)
                pause_us = min(2 * pause_us, _LONGEST_RETRY_US, window.missing_after_us // 8)
        return answers, ""

    async def _answer_checks(self) -> None:
        """For `create --check`."""
        source = self._source
        while await source.questioned.wait():
            source.questioned.clear()
            self._preview = None
            if (question := source.question) and (now := source.now()):
                metrics = (
                    metric for metric, name in question.queries.items() if PREFIX + name == source.name
                )
                to_us = (now.low_us - self._wait_us) // SECOND_US * SECOND_US
                found = await asyncio.gather(*(self._tried(each, to_us) for each in metrics))
                self._preview = Preview(question.id, 0, tuple(found))
                source.report_now()
                source.link.poke(hurry=True)

    async def _tried(self, metric: str, to_us: int) -> MetricPreview:
        try:
            answer = await self._query.ask(metric, self._source.link.cluster, (to_us - _PREVIEW_US, to_us))
        except UnavailableError as error:
            return MetricPreview(metric, 1, 0, 0, 0, f"The query failed: {error}."[:MAX_PROBLEM_CHARACTERS])
        return MetricPreview(metric, 1, answer.rows, answer.total, _PREVIEW_US)


def _refusal(answer: Answer) -> str:
    if answer.rows > MAX_ROWS:
        return f"its count is over {MAX_ROWS:,}, which is the limit"
    if answer.total and not answer.rows:
        return "it has a sum and a count of 0. Count the rows that you add up"
    return ""
