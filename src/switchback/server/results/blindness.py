"""What a running experiment cannot see or do: a metric that reads nothing, and a setting that nobody applies.

A shard's owner says which metrics have any value at all, and so shows no number of an unsealed block.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from switchback.api.status import Concern
from switchback.ledger.appliers import applied
from switchback.ledger.merge import all_applied
from switchback.schedule.experiment import MINUTE_US, Experiment
from switchback.schedule.rules import suggestion
from switchback.schedule.versions import ExperimentRecord
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.results.sources import SourceTrouble, of_sources, troubles_of
from switchback.wire.labels import MARK
from switchback.wire.limits import MAX_METRICS
from switchback.wording.format import listed

FIRST_LOOK_US = 5 * MINUTE_US
"""Into an experiment's first block, or half of it if that is less."""


class WatchHealth(msgspec.Struct, frozen=True):
    """Of one experiment in one shard, over the last block that it closed and those that are open."""

    cluster: str
    experiment: str
    due: bool
    """Its nodes have reported for long enough to judge."""
    unread: list[str]
    applied: tuple[str, ...] | None
    """As in a seal."""
    known_metrics: list[str] = []
    """Some that its nodes do record, if any is unread."""
    troubles: list[SourceTrouble] = []


def watch_healths_of(shard: OwnedShard) -> Iterator[WatchHealth]:
    """A shard with no node has none, since `status` names its cluster for that."""
    if not (shard.held and shard.senders.by_stream):
        return
    ledger = shard.held.ledger
    state, by_experiment, known = ledger.state, defaultdict(list), None
    for tally in state.tallies:
        by_experiment[tally.plan.experiment].append(tally)
    troubles = troubles_of(state)
    for name, tallies in by_experiment.items():
        first, closed = tallies[0].plan, ledger.last_read.get(name)
        due_us = first.start_us + min(FIRST_LOOK_US, (first.end_us - first.start_us) // 2)
        if (
            closed is not None
        ):  # But it may have been sealed without its nodes, which says nothing of metrics.
            due_us = min(first.start_us, state.at_us - (first.end_us - first.start_us))
        due = any(each.watermark_us >= due_us for each in state.roster.streams.values())
        read = set(closed or ()).union(*(tally.read_metrics() for tally in tallies))
        if not read.issuperset(first.metrics):  # Only then, since it tallies the latest rows apart for each.
            read = read.union(*(ledger.updated(each).read_metrics() for each in tallies))
        if (unread := [metric for metric in first.metrics if metric not in read]) and known is None:
            groups = (group for sender in shard.senders.by_stream.values() for group in sender.meter.groups)
            columns = {column for group in groups for column in group.metrics}
            known = sorted(column for column in columns if not column.startswith(MARK))[:MAX_METRICS]
        yield WatchHealth(
            state.cluster, name, due, unread, applied(state, tallies[-1]), known or [], troubles
        )


def of_blindness(
    watch_healths: Iterable[WatchHealth], records: Mapping[str, ExperimentRecord], now_us: int
) -> Iterator[Concern]:
    grouped: dict[str, dict[str, list[WatchHealth]]] = defaultdict(lambda: defaultdict(list))
    for watch_health in watch_healths:
        grouped[watch_health.experiment][watch_health.cluster].append(watch_health)
    for name, by_cluster in sorted(grouped.items()):
        if (record := records.get(name)) and record.state(now_us) == "running":
            experiment = record.version_at(record.experiment.block_at(now_us)).experiment
            due = {cluster: some for cluster, some in by_cluster.items() if all(each.due for each in some)}
            yield from _unapplied(experiment, due)
            troubles = [
                each
                for some in by_cluster.values()
                for watch_health in some
                for each in watch_health.troubles
            ]
            yield from of_sources(experiment, troubles)
            explained = {(each.cluster, each.problem.metric) for each in troubles if each.everywhere}
            yield from _unread(experiment, due, explained)


def _unapplied(experiment: Experiment, by_cluster: Mapping[str, list[WatchHealth]]) -> Iterator[Concern]:
    driven = {cluster: all_applied([each.applied for each in some]) for cluster, some in by_cluster.items()}
    for setting in experiment.changed_settings:
        lacking = {cluster: own for cluster, own in driven.items() if own is not None and setting not in own}
        if lacking:
            hint = suggestion(setting, {name for own in lacking.values() for name in own})
            text = (
                f"Nobody applies the setting {setting} of {experiment.name} in {listed(lacking)}: no agent "
                f"there drives it, and no app has asked for the arm.{hint} Compare the experiment file with "
                "the agent's --setting, or with the name in arm() and settings()."
            )
            yield Concern("blind", text, f"switchback nodes {min(lacking)}", True, [experiment.name])


def _unread(
    experiment: Experiment, by_cluster: Mapping[str, list[WatchHealth]], explained: set[tuple[str, str]]
) -> Iterator[Concern]:
    rules = {rule.metric: rule for rule in experiment.series_rules}
    companions = {name for rule in rules.values() for name in rule.companions}
    for metric in experiment.expected_metrics:
        blind = {
            cluster: some
            for cluster, some in by_cluster.items()
            if all(metric in s.unread for s in some) and (cluster, metric) not in explained
        }
        if not blind or metric in companions:
            continue
        text = f"The metric {metric} of {experiment.name} reads nothing in {listed(blind)}."
        if metric in rules:
            text += f" `switchback create --check FILE` shows what {rules[metric].series} matches."
        else:
            known = {name for some in blind.values() for each in some for name in each.known_metrics}
            if others := known - {metric}:
                text += f"{suggestion(metric, others)} The nodes there record {listed(others)}."
        yield Concern("blind", text, f"switchback nodes {min(blind)}", True, [experiment.name])
