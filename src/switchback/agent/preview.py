"""What the metrics of an experiment that has not been created would read, for `create --check`."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Hashable, Sequence
from typing import NamedTuple, Protocol

from switchback.agent.series.matching import Matching
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import Page, process_of
from switchback.agent.series.rows import Columns
from switchback.agent.series.rules import OVERFLOWED, Rules, rules_of
from switchback.agent.stream import AgentStream
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.wire.node_report import MAX_PROBLEM_CHARACTERS, MetricPreview, Preview
from switchback.wire.series import SeriesRule
from switchback.wire.vouch import CacheQuestion

BETWEEN_SCRAPES_S = 1.0
Sample = list[tuple[Page, Rules]]


class Sampler(Protocol):
    async def sample(self, rules: Rules) -> Sample: ...


class _Totals(NamedTuple):
    sources: int = 0
    rows: float = 0
    sum: float = 0
    invalid: str = ""
    """Why some source's values are, if they are."""


class Previewer:
    def __init__(self, stream: AgentStream, scraper: Sampler | None, receiver: Sampler | None) -> None:
        self.answer: Preview | None = None
        self._stream = stream
        self._scraper = scraper
        self._receiver = receiver

    async def run(self) -> None:
        while True:
            await self._stream.questioned.wait()
            self._stream.questioned.clear()
            self.answer = None
            if (question := self._stream.question) and question.rules:
                try:
                    self.answer = await self._preview(question)
                except InputError as error:  # An agent of another release may not read every selector.
                    refusals = (
                        _refused(rule, f"An agent cannot read it: {error}") for rule in question.rules
                    )
                    self.answer = Preview(question.id, 1, tuple(refusals))
                self._stream.cut_wanted.set()

    async def _preview(self, question: CacheQuestion) -> Preview:
        """Two scrapes give the present. An export cannot be asked for, so the latest must do."""
        rules, now_s = rules_of(frozenset(question.rules)), asyncio.get_running_loop().time
        exported = await self._receiver.sample(rules) if self._receiver else []
        before, after, span_s = Sample(), Sample(), 0.0
        if self._scraper:
            began_s, before = now_s(), await self._scraper.sample(rules)
            await asyncio.sleep(BETWEEN_SCRAPES_S)
            span_s, after = now_s() - began_s, await self._scraper.sample(rules)
        sample = after + exported
        before, span_us = [] if exported else before, int(span_s * SECOND_US)
        found = await asyncio.to_thread(previews, question.rules, sample, before, span_us)
        return Preview(question.id, len(sample), found)


def previews(
    rules: Sequence[SeriesRule], sample: Sample, before: Sample, span_us: int
) -> tuple[MetricPreview, ...]:
    """With an earlier sample of the same sources, counters give what they have counted since."""
    if not sample:
        return ()
    peers, matchings = Peers(), []
    for page, own in sample:
        matchings.append(matching := Matching(peers))
        matching.see(page, own)
        matching.findings()  # It adds to `peers`, on which the others' findings depend.
    findings, now, earlier = [each.findings() for each in matchings], _totals(sample), _totals(before)
    found = []
    for rule in rules:
        new, old = now.get(rule.metric, _Totals()), earlier.get(rule.metric, _Totals())
        problems = [each[rule.metric] for each in findings if rule.metric in each]
        if why := next(filter(None, (page.unidentified.get(rule.metric) for page, _ in sample)), ""):
            found.append(_refused(rule, f"{why}.", sources=len(sample)))
        elif len(problems) == len(sample):
            telling = max(problems, key=lambda each: (each.kind == "blind", each.effect != "none"))
            found.append(_refused(rule, f"{telling.text}."))
        elif new.invalid:
            found.append(_refused(rule, f"{new.invalid}."))
        elif not rule.tick_us and old.sources == new.sources and old.rows < new.rows and old.sum <= new.sum:
            found.append(
                MetricPreview(rule.metric, new.sources, new.rows - old.rows, new.sum - old.sum, span_us)
            )
        else:
            found.append(MetricPreview(rule.metric, len(sample) - len(problems), new.rows, new.sum, 0))
    return tuple(found)


def _refused(rule: SeriesRule, why: str, sources: int = 0) -> MetricPreview:
    """With `sources`, they have the metric, so no other agent's can make up for them."""
    return MetricPreview(rule.metric, sources, 0, 0, 0, why[:MAX_PROBLEM_CHARACTERS])


def _totals(sample: Sample) -> dict[str, _Totals]:
    """By metric. A gauge has the values of one tick."""
    totals: dict[str, _Totals] = {}
    for page, rules in sample:
        own: dict[str, list[tuple[float, int]]] = {}
        columns = Columns()
        for by_metric in columns.take(page.points, rules).values():
            for metric, runs in by_metric.items():
                own.setdefault(metric, []).extend(runs)
        levels: dict[tuple[str, Hashable], float] = defaultdict(float)
        for series, point in page.levels:
            for rule, *_, factor, is_sure in rules.gauge_uses(series):
                if not is_sure:
                    columns.invalid[rule.metric] = f"{series.name} {OVERFLOWED}"
                key = rules.measured_as(rule, series, process_of(series, point.end_us))
                levels[rule.metric, key] += point.total * factor * rule.scale
        for (metric, _), level in levels.items():
            own.setdefault(metric, []).append((level, 1))
        for metric, runs in own.items():
            valid, old = [run for run in runs if math.isfinite(run[0])], totals.get(metric, _Totals())
            count, total = sum(count for _, count in valid), sum(value * count for value, count in valid)
            invalid = columns.invalid.get(metric, old.invalid)
            totals[metric] = _Totals(old.sources + 1, old.rows + count, old.sum + total, invalid)
    return totals
