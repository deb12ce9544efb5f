"""What a team may see.

1. Whatever decides whether something is on control is worked out for the whole install. The scope comes last.
2. It hides only names and words. What is unconfirmed beyond it stays unconfirmed.
3. A team sees where each experiment stands that it may stop, as far as its own clusters go.
"""

from collections.abc import Iterable

from blake3 import blake3
from msgspec.structs import replace

from switchback.api.checks import Exposure
from switchback.ledger.shards import cluster_of
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import Scope
from switchback.server.results.briefs import Basis
from switchback.server.results.owners import SelfReport

BEYOND = "clusters that this credential does not cover"


def report_within(report: SelfReport, scope: Scope) -> SelfReport:
    """It is built anew, so that a field that is not named here is left out. It has no receipts."""
    if scope.is_whole:
        return report
    covers = scope.covers
    shards = [each for each in report.server.shards if covers(cluster_of(each))]
    rosters = [each for each in report.rosters if covers(each.cluster)]
    return SelfReport(
        replace(report.server, shards=shards, streams=sum(each.streams - each.away for each in rosters)),
        next_shards=[each for each in report.next_shards if covers(cluster_of(each))],
        waiting=[each for each in report.waiting if covers(each.cluster)],
        rosters=rosters,
        caches=[each for each in report.caches if covers(each.cluster)],
        watch_healths=[each for each in report.watch_healths if covers(each.cluster)],
        halt_statuses=[
            replace(each, unconfirmed=[], unheard={}) for each in report.halt_statuses if covers(each.cluster)
        ],
        denials=[each for each in report.denials if covers(each.cluster)],
    )


def readers_of(catalog: Catalog) -> set[Scope]:
    """A headline is stored, for the webhook and for everyone who may see its experiment."""
    credentials = catalog.access.credentials.values()
    return {each.scope for each in credentials if each.role != "node" and not each.revoked}


def for_its_readers(basis: Basis, record: ExperimentRecord, catalog: Catalog) -> Basis:
    """The stored headline is worked out again for a new team, which may not see a name that it has."""
    teams = (each for each in readers_of(catalog) if not each.is_whole)
    if not (patterns := sorted(each.patterns for each in teams if each.covers_all(record.named_clusters()))):
        return basis
    return basis._replace(key=f"{basis.key} for {blake3(str(patterns).encode()).hexdigest(8)}")


def exposures_within(found: list[Exposure], scope: Scope) -> list[Exposure]:
    """One with no name stands for all of its kind beyond the scope, so the list is empty only if it was."""
    if scope.is_whole:
        return found
    beyond = [each for each in found if each.cluster and not scope.covers(each.cluster)]
    text = f"Control is not confirmed in {BEYOND}. An admin's `switchback status` names them."
    return [each for each in found if not each.cluster or scope.covers(each.cluster)] + [
        Exposure(kind, "", "", text, any(each.pending for each in beyond if each.kind == kind))
        for kind in dict.fromkeys(each.kind for each in beyond)
    ]


def clusters_within(record: ExperimentRecord, scope: Scope) -> set[str]:
    return record.clusters() if scope.is_whole else set(filter(scope.covers, record.clusters()))


def pauses_within(pauses: Iterable[Pause], record: ExperimentRecord, scope: Scope) -> tuple[Pause, ...]:
    """Those that reach its clusters, each with only the patterns that do."""
    own = clusters_within(record, scope)
    return tuple(filter(None, (each.matching(own) for each in pauses)))


def summary_within(record: ExperimentRecord, now_us: int, scope: Scope) -> Summary:
    """Of an experiment that it shares, a team gets no results, and nobody's reason for a halt."""
    whole = Summary.of(record, now_us)
    if scope.is_whole:
        return whole
    whole = replace(whole, paused=pauses_within(whole.paused, record, scope))
    if scope.covers_all(record.named_clusters()):
        return whole
    covers, loss, verdict = scope.covers, whole.loss, whole.halting_verdict
    suspended = tuple(
        replace(
            each,
            clusters=tuple(filter(covers, each.clusters)),
            worst_cluster=each.worst_cluster * covers(each.worst_cluster),
        )
        for each in whole.suspended
        if not each.clusters or scope.covers_any(each.clusters)
    )
    return replace(
        whole,
        clusters=sum(map(covers, record.experiment.weights)),
        loss=loss and replace(loss, first_blocks={c: b for c, b in loss.first_blocks.items() if covers(c)}),
        halting_verdict=verdict and replace(verdict, finding=""),
        halt_reason="",
        suspended=suspended,
        gaps=(),
    )
