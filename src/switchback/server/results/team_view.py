"""A server's report, as a team may see it."""

from collections.abc import Collection

from msgspec.structs import replace

from switchback.ledger.shards import cluster_of
from switchback.server.catalog.scope import Scope
from switchback.server.results.owners import SelfReport


def report_within(report: SelfReport, scope: Scope, hidden: Collection[str] = ()) -> SelfReport:
    """It is built anew, so that a field that is not named here is left out.

    `hidden` names the experiments that the team may not see, though some may be on its clusters.
    """
    if scope.is_whole:
        return report
    covers = scope.covers
    return SelfReport(
        replace(report.server, shards=[each for each in report.server.shards if covers(cluster_of(each))]),
        next_shards=[each for each in report.next_shards if covers(cluster_of(each))],
        waiting=[each for each in report.waiting if covers(each.cluster)],
        rosters=[each for each in report.rosters if covers(each.cluster)],
        caches=[each for each in report.caches if covers(each.cluster)],
        watch_healths=[each for each in report.watch_healths if covers(each.cluster)],
        halt_statuses=[
            replace(each, unconfirmed=[one for one in each.unconfirmed if one.experiment not in hidden])
            for each in report.halt_statuses
            if covers(each.cluster)
        ],
        denials=[each for each in report.denials if covers(each.cluster)],
    )
