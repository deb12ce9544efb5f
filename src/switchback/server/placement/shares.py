"""How many shards one credential may take, so that no team leaves the others none."""

from collections.abc import Collection, Iterable, Mapping

from switchback.ledger.shards import cluster_of
from switchback.schedule.experiment import Experiment
from switchback.schedule.rules import refuse
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.scope import Scope
from switchback.server.placement.assignment import MAX_SHARDS, Assignment

TEAM_SHARDS = 1024
"""For the clusters of a credential that does not cover every cluster."""
COMMON_SHARDS = MAX_SHARDS - TEAM_SHARDS
"""Until the install has this many, nodes may go past their share. The rest are kept for those within it."""


class Unclaimed(Scope, frozen=True):
    """The clusters that match none of its patterns, which are the teams'. They have one share together."""

    def covers(self, cluster: str) -> bool:
        return not super().covers(cluster)


def share_for(cluster: str, scope: Scope, scopes: Iterable[Scope]) -> Scope:
    """Whose share a node uses. Beside teams, a credential for every cluster cannot take all either."""
    teams = [each for each in scopes if not each.is_whole]
    if not (scope.is_whole and teams):
        return scope
    unclaimed = Unclaimed(tuple(pattern for team in teams for pattern in team.patterns))
    return next((team for team in teams if team.covers(cluster)), unclaimed)


def taken(scope: Scope, shards: Iterable[str]) -> int:
    return sum(scope.covers(cluster_of(shard)) for shard in shards)


def has_share_left(scope: Scope, assignment: Assignment, own: Collection[str]) -> bool:
    """For an owner of the shards `own`. It cannot see those that other owners have opened since the
    assignment, so each server takes only its part of what was left then."""
    if scope.is_whole or len(assignment.owners.keys() | own) < COMMON_SHARDS:
        return True
    opened = taken(scope, (shard for shard in own if shard not in assignment.owners))
    return taken(scope, assignment.owners) + opened * len(assignment.servers) < TEAM_SHARDS


def check_share(scope: Scope, records: Mapping[str, ExperimentRecord], new: Experiment, now_us: int) -> None:
    """An experiment's clusters always get their shards, so a team's count when it names them."""
    if scope.is_whole:
        return
    named = {cluster for each in records.values() if each.end_us > now_us for cluster in each.clusters()}
    if new.weights.keys() - named and (count := taken(scope, named.union(new.weights))) > TEAM_SHARDS:
        raise refuse(
            "clusters",
            f"this token would have experiments on {count:,} clusters, and its share is {TEAM_SHARDS:,}. "
            "Name fewer, or wait for another experiment to end.",
        )
