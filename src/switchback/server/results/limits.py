"""The install's limits that use can reach, each shown in `status` before it is reached."""

from collections import Counter
from collections.abc import Collection, Iterator

from switchback.api.status import Concern
from switchback.schedule.changes import MAX_VERSIONS
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import MAX_CREDENTIALS
from switchback.server.catalog.scope import Scope
from switchback.server.placement import shares
from switchback.server.placement.assignment import MAX_SHARDS
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wording.format import listed

NEAR = 0.8
"""The share of a limit from which it is shown."""
_FEWER_SHARDS = "Check that no app gives each machine a cluster name of its own."


def of_limits(catalog: Catalog, shards: Collection[str], scope: Scope) -> Iterator[Concern]:
    """`catalog` is as `scope` sees it, and `shards` are all of the install's."""
    now = catalog.now()
    working = [each for each in catalog.access.credentials.values() if each.works(now)]
    refused = "At the limit, a node of a new cluster is refused unless an experiment names it."
    yield from _near("This install has", len(shards), MAX_SHARDS, f"shards. {refused} {_FEWER_SHARDS}")
    if len(shards) >= NEAR * shares.TEAM_SHARDS:
        seen = [shard for shard in shards if shares.taken(scope, [shard])]
        for team in dict.fromkeys(each.scope for each in working if not each.scope.is_whole):
            if (used := shares.taken(team, seen)) >= NEAR * shares.TEAM_SHARDS:
                text = (
                    f"The clusters {listed(team.patterns)} have {used:,} shards, and their share is "
                    f"{shares.TEAM_SHARDS:,}. Past that, a node of a new cluster is refused once the install "
                    f"has {shares.COMMON_SHARDS:,}, unless an experiment names it. {_FEWER_SHARDS}"
                )
                yield Concern("install", text, urgent=used >= shares.TEAM_SHARDS)
    if scope.is_whole:
        remedy = "credentials. Revoke those that are not in use."
        yield from _near("This install has", len(working), MAX_CREDENTIALS, remedy)
    live = [h for h in catalog.records.values() if now and h.state(now.middle_us) in ("waiting", "running")]
    counts = Counter(cluster for record in live for cluster in record.experiment.weights)
    for cluster, count in counts.most_common(1):
        remedy = "experiments running or waiting. At the limit, `create` is refused."
        yield from _near(f"{cluster} has", count, MAX_EXPERIMENTS, remedy)
    for record in live:
        remedy = "versions. At the limit, `edit` is refused."
        yield from _near(f"{record.name} has", len(record.versions), MAX_VERSIONS, remedy)


def _near(who: str, used: int, limit: int, rest: str) -> Iterator[Concern]:
    if used >= NEAR * limit:
        yield Concern("install", f"{who} {used:,} of at most {limit:,} {rest}", urgent=used >= limit)
