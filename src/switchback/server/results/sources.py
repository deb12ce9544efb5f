"""Why sources are not counted, in their agents' words, gathered for `status`."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from switchback.api.status import Concern
from switchback.ledger.state import State
from switchback.schedule.versions import History
from switchback.wire.series import SourceProblem
from switchback.wire.source_names import without_secrets
from switchback.wording.format import count, listed

MAX_TROUBLES = 32
"""For one cluster."""
_RANK = "blind", "absent", "unread", "uncertain"


class SourceTrouble(msgspec.Struct, frozen=True):
    cluster: str
    problem: SourceProblem
    example: str
    sources: int
    everywhere: bool
    """None of the cluster's sources is free of such trouble."""


def troubles_of(state: State) -> list[SourceTrouble]:
    """That a source lacks a metric's series is no trouble, as long as another source has them."""
    owners = {owner.stream for owner in state.roster.owners.values()}
    live = [(key, each) for key, each in state.roster.streams.items() if each.ended_us is None]
    sources = {each.node for key, each in live if key in owners}
    by_problem: dict[SourceProblem, list[str]] = defaultdict(list)
    blind: dict[str, set[str]] = defaultdict(set)
    for _, stream in live:
        for problem in stream.source.problems if stream.source else ():
            by_problem[problem].append(stream.node)
            blind[problem.metric] |= {stream.node} if problem.kind != "uncertain" else set()
    found = []
    for problem, names in by_problem.items():
        everywhere = (
            problem.kind != "uncertain" and bool(sources) and sources <= blind[problem.metric] | blind[""]
        )
        if everywhere or problem.kind != "absent":
            found.append(
                SourceTrouble(state.cluster, problem, without_secrets(min(names)), len(names), everywhere)
            )
    return sorted(found, key=lambda each: (_RANK.index(each.problem.kind), -each.sources))[:MAX_TROUBLES]


def of_sources(
    troubles: Iterable[SourceTrouble], histories: Mapping[str, History], now_us: int
) -> Iterator[Concern]:
    by_problem: dict[SourceProblem, list[SourceTrouble]] = defaultdict(list)
    for each in troubles:
        by_problem[each.problem].append(each)
    live = [each for each in histories.values() if each.state(now_us) in ("waiting", "running")]
    for (kind, why, metric), its in ((msgspec.structs.astuple(key), its) for key, its in by_problem.items()):
        clusters, more = {each.cluster for each in its}, sum(each.sources for each in its) - 1
        experiments = [
            history.name
            for history in live
            if not clusters.isdisjoint(history.clusters())
            if any(metric in ("", rule.metric) for rule in history.versions[-1].experiment.series_rules)
        ]
        others = f" and {count(more, 'more source')}" if more else ""
        where = f"{its[0].example}{others}, in {listed(clusters)}"
        if not metric:
            text = f"{where}: {why}"
        elif kind == "uncertain":
            text = f"Part of {metric} is left out, and named missing, at {where}: {why}."
        else:
            text = f"The metric {metric} cannot be fully read at {where}: {why}."
        if experiments:
            urgent = kind == "blind" or any(each.everywhere for each in its)
            yield Concern("blind", text, urgent=urgent, experiments=experiments)
