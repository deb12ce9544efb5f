"""Why sources are not counted, in their agents' words, gathered for `status`."""

import shlex
from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from switchback.api.status import Concern
from switchback.ledger.sources import lacking_terms, reads_another_process, unit_clashes
from switchback.ledger.state import State
from switchback.schedule.experiment import Experiment
from switchback.wire.series import MAX_PROBLEM_CHARACTERS, SourceProblem
from switchback.wire.source_names import without_secrets
from switchback.wording.format import count, listed

MAX_TROUBLES = 32
"""For one cluster."""
_RANK = "blind", "absent", "unread", "uncertain"
_ANOTHER_PROCESS = SourceProblem(
    "unread",
    "Two agents reach different processes at this address, so one is named missing. Give each process an "
    "address of its own, or scrape it on 127.0.0.1.",
)
_UNITS_DIFFER = (
    "its sources use different units, so they are named missing. Name one, as in NAME_seconds, or give a "
    "histogram or a gauge a `unit`"
)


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
    live = [
        (key, each)
        for key, each in state.roster.streams.items()
        if each.ended_us is None and (each.source or key in owners)
    ]
    sources = {each.node for key, each in live if key in owners}
    by_problem: dict[SourceProblem, list[str]] = defaultdict(list)
    blind: dict[str, set[str]] = defaultdict(set)
    for _, stream in live:
        if reads_another_process(state, stream):
            by_problem[_ANOTHER_PROCESS].append(stream.node)
        for problem in stream.source.problems if stream.source else ():
            by_problem[problem].append(stream.node)
            blind[problem.metric] |= {stream.node} if problem.kind != "uncertain" else set()
    for stream in state.roster.streams.values():
        if stream.left_by:
            by_problem[_left(state.cluster, stream.left_by)].append(stream.node)
    for name, port in state.ports.away():
        by_problem[_away(state.cluster, port.agent)].append(name)
    metrics = {metric for plan in state.open_plans() for metric in plan.metrics}
    for metric, streams in unit_clashes(dict(live), metrics).items():
        names = [state.roster.streams[key].node for key in streams]
        by_problem[SourceProblem("blind", _UNITS_DIFFER, metric)] += names
    whole = {metric for metric, streams in lacking_terms(dict(live), metrics).items() if not streams}
    found = []
    for problem, names in by_problem.items():
        everywhere = (
            problem.kind != "uncertain" and bool(sources) and sources <= blind[problem.metric] | blind[""]
        )
        if problem.kind != "absent" or (everywhere and problem.metric not in whole):
            found.append(
                SourceTrouble(state.cluster, problem, without_secrets(min(names)), len(names), everywhere)
            )
    return sorted(found, key=lambda each: (_RANK.index(each.problem.kind), -each.sources))[:MAX_TROUBLES]


def _left(cluster: str, agent: str) -> SourceProblem:
    text = "Its agent has stopped, so it is named missing. If both are gone for good, run"
    return _advise_retiring(text, cluster, agent)


def _away(cluster: str, agent: str) -> SourceProblem:
    text = "It took deltas and has stopped, so it is named missing. If it is gone for good, run"
    return _advise_retiring(text, cluster, agent)


def _advise_retiring(text: str, cluster: str, agent: str) -> SourceProblem:
    retire = shlex.join(["switchback", "agent", "--cluster", cluster, "--name", agent, "--retire"])
    return SourceProblem("unread", f"{text} `{retire}`."[:MAX_PROBLEM_CHARACTERS])


def of_sources(experiment: Experiment, troubles: Iterable[SourceTrouble]) -> Iterator[Concern]:
    metrics = {rule.metric for rule in experiment.series_rules}
    by_problem: dict[SourceProblem, list[SourceTrouble]] = defaultdict(list)
    for each in troubles:
        if metrics and each.problem.metric in ("", *metrics):
            by_problem[each.problem].append(each)
    for problem, its in by_problem.items():
        more = sum(each.sources for each in its) - 1
        others = f" and {count(more, 'more source')}" if more else ""
        where = f"{its[0].example}{others}, in {listed({each.cluster for each in its})}"
        metric = f"{problem.metric} of {experiment.name}"
        if not problem.metric:
            text = f"{where}: {problem.text}"
        elif problem.kind == "uncertain":
            text = f"Part of the metric {metric} is left out, and named missing, at {where}: {problem.text}."
        else:
            text = f"The metric {metric} cannot be made at {where}: {problem.text}."
        urgent = problem.kind == "blind" or any(each.everywhere for each in its)
        yield Concern("blind", text, urgent=urgent, experiments=[experiment.name])
