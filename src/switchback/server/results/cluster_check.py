"""What a shard's nodes would make of an experiment that has not been created.

The question goes out with the agents' grants, and each answer comes back in a batch.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Sequence
from itertools import chain

from switchback.api.checks import ClusterCheck, MetricReading
from switchback.clock import SECOND_US
from switchback.ledger.state import State
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.turnover import CacheTurnover
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.wire.labels import MARK
from switchback.wire.node_report import Preview
from switchback.wire.vouch import CacheFinding, CacheQuestion

ANSWER_TIMEOUT_S = 7.0
"""An agent may be in the middle of a call to its cache, and then makes two more."""
_POLL_S = 0.05
_RECENT_MINUTES = 5
_NO_AGENT = "It has no agent. Start one, or retire it."
_NO_ANSWER = "Its agent gave no answer. It may be busy."


async def check_shard(shard: OwnedShard, question: CacheQuestion) -> ClusterCheck:
    def unanswered() -> bool:
        caches, previews = _findings(shard, question), _previews(shard, question)
        return any(each.problem == _NO_ANSWER for each in caches) or None in previews.values()

    async with shard.asking(question):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                while unanswered():
                    await asyncio.sleep(_POLL_S)
        state, previews = shard.state, _previews(shard, question)
        streams = [entry for key, entry in state.roster.streams.items() if key in shard.senders.by_stream]
        return ClusterCheck(
            nodes=len(streams),
            apps=sum(e.role in ("app", "cache") or bool(e.report and e.report.serves_apps) for e in streams),
            driven=sorted({name for entry in streams if entry.report for name in entry.report.drives}),
            caches=_findings(shard, question),
            recorded=_recorded(shard),
            series=[each for preview in filter(None, previews.values()) for each in _read(preview, state)],
            sources=sum(preview.sources for preview in previews.values() if preview),
            silent=[name for name, preview in previews.items() if not preview],
        )


def one_check(of_shards: Sequence[ClusterCheck]) -> ClusterCheck:
    return ClusterCheck(
        nodes=sum(each.nodes for each in of_shards),
        apps=sum(each.apps for each in of_shards),
        driven=sorted({name for each in of_shards for name in each.driven}),
        caches=[cache for each in of_shards for cache in each.caches],
        recorded=[reading for each in of_shards for reading in each.recorded],
        series=[reading for each in of_shards for reading in each.series],
        sources=sum(each.sources for each in of_shards),
        silent=[name for each in of_shards for name in each.silent],
    )


def turnovers_of(state: State) -> list[CacheTurnover]:
    """Of the caches that evict, as their agents last said."""
    return [
        CacheTurnover(state.cluster, name, turnover)
        for name, cache in state.targets.known.items()
        if cache.retired_us is None
        and cache.state
        and (turnover := cache.state.turnover)
        and turnover.time_us
    ]


def _findings(shard: OwnedShard, question: CacheQuestion) -> list[CacheFinding]:
    found, agents = [], {each.hello.node for each in shard.senders.agents()}
    for name, cache in sorted(shard.state.targets.known.items()):
        answer = cache.state and cache.state.answer
        if answer and answer.question == question.id:
            found.append(
                CacheFinding(
                    name,
                    answer.settings,
                    answer.problem,
                    answer.tried_treatment,
                    answer.converges_us,
                    answer.warning,
                    cache.state.turnover if cache.state else None,
                )
            )
        elif cache.retired_us is None:
            found.append(CacheFinding(name, (), _NO_ANSWER if name in agents else _NO_AGENT))
    return found


def _previews(shard: OwnedShard, question: CacheQuestion) -> dict[str, Preview | None]:
    """By the name of each connected agent that reads series. None until it has answered."""
    return {
        entry.node: report.preview if report.preview and report.preview.question == question.id else None
        for key, entry in (shard.state.roster.streams.items() if question.rules else ())
        if (report := entry.report) and report.reads_series and key in shard.senders.by_stream
    }


def _read(preview: Preview, state: State) -> list[MetricReading]:
    shown = not state.tallies
    return [
        MetricReading(
            each.metric,
            each.sources,
            each.count * SECOND_US / each.span_us if each.span_us else None,
            each.count * shown,
            each.sum * shown,
            each.problem,
            each.warning,
        )
        for each in preview.metrics
    ]


def _recorded(shard: OwnedShard) -> list[MetricReading]:
    """Rates are from each node's last batch. Values are from the totals, which cover no block."""
    state, nodes, per_s = shard.state, Counter[str](), dict[str, float]()
    for sender in shard.senders.by_stream.values():
        meter = sender.meter
        if sender.hello.role == "source" or not meter.groups:
            continue
        nodes.update({name for group in meter.groups for name in group.metrics})
        last_count = sum(group.count for group in meter.groups)
        for group in meter.groups:
            rate = meter.measurements * group.count / last_count / max(1, meter.span_us / SECOND_US)
            per_s |= {name: per_s.get(name, 0) + rate for name in group.metrics}
    first = state.at_us // MINUTE_US - _RECENT_MINUTES
    recent = [minute.metrics for number, minute in state.totals.items() if number >= first]
    names = {*nodes, *chain.from_iterable(minute.metrics for minute in state.totals.values())}
    return [
        MetricReading(
            name,
            nodes[name],
            per_s.get(name),
            sum(each[name].count for each in recent if name in each),
            sum(each[name].sum for each in recent if name in each),
        )
        for name in sorted(names)
        if not name.startswith(MARK)
    ]
