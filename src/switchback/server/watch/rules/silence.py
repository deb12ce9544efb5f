"""What the watch makes of a cluster that has fallen silent."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.suspensions import Suspension
from switchback.server.watch.rules.monitor import LASTING_S, Monitor
from switchback.server.watch.rules.patience import FLIP_US


def has_recurred(one: Suspension, others: Iterable[Suspension]) -> bool:
    """Its cluster's reports had stopped not long before, so a backlog proves no cut.

    Nodes that treatment kills or freezes bring one too, if their requests wait in a queue.
    """
    since_us = one.from_us - LASTING_S * SECOND_US
    return any(
        each.unreported and each.covers(one.worst_cluster) and since_us < (each.until_us or 0) <= one.from_us
        for each in others
    )


def with_a_reporting_worst_cluster(one: Suspension, monitor: Monitor, rows: Mapping[str, int]) -> Suspension:
    """A trial that its worst cluster has left begins again in the other cluster that showed the harm."""
    worst_cluster, second = rows.get(one.worst_cluster), rows.get(one.probe.second_worst_cluster)
    if one.stage != "on_trial" or second is None or monitor.silence_s(second):
        return one
    if worst_cluster is not None and monitor.silence_s(worst_cluster) * SECOND_US < FLIP_US:
        return one
    probe = replace(one.probe, second_worst_cluster=one.worst_cluster, heard_from_us=None)
    return replace(one, worst_cluster=one.probe.second_worst_cluster, probe=probe)
