"""The all-clear after a halt or a pause."""

from collections.abc import Sequence

from switchback.clock import SECOND_US
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import WHOLE, Scope
from switchback.server.results.halted import exposures_in_pauses, exposures_of
from switchback.server.results.owners import SelfReport
from switchback.server.results.team_view import BEYOND, clusters_within
from switchback.wording.format import count, listed

_NEWS_US = 24 * 3600 * SECOND_US
"""After this, a halted experiment's targets may be another's."""


def receipts_of(
    catalog: Catalog,
    record: ExperimentRecord,
    reports: Sequence[SelfReport],
    now_us: int,
    scope: Scope = WHOLE,
) -> tuple[str, list[str]]:
    """A sentence, from what decides the exit code of `halt` and `pause`, and the clusters that it doubts.

    The sentence is empty unless a halt or a pause is news.
    """
    clusters = clusters_within(record, scope)
    if pauses := [each for each in record.paused(now_us) if any(map(each.covers, clusters))]:
        found = exposures_in_pauses(catalog, record, reports, pauses)
        clusters = {name for name in clusters if any(pause.covers(name) for pause in pauses)}
    elif record.halted_us is not None and now_us < record.halted_us + _NEWS_US and not record.loss:
        found = exposures_of(catalog, record, reports)
    elif record.open_pauses and now_us < record.end_us + _NEWS_US and record.state(now_us) == "finished":
        clusters = {name for name in clusters if any(pause.covers(name) for pause in record.open_pauses)}
        found = exposures_of(catalog, record, reports)
        if not (found := [each for each in found if each.cluster in clusters and each.kind != "cluster"]):
            return "", []
    else:
        return "", []
    noun = "paused cluster" if pauses else "cluster"
    others = len(clusters_within(record, scope) - clusters)
    rest = f" The pause leaves out {count(others, 'other cluster')}." * bool(others)
    named = {name for each in found for name in ([each.cluster] if each.cluster else clusters)}
    if named:
        own = sorted(filter(scope.covers, named))
        share = f"{len(own):,} of {count(len(clusters), noun)}: " * (len(clusters) > 1)
        places = [f"{share}{listed(own)}"] * bool(own) + [BEYOND] * (len(own) < len(named))
        return f"Control is not confirmed in {', nor in '.join(places)}.{rest}", own
    if len(clusters) == 1:
        return f"All of {listed(clusters)} is on control.{rest}", []
    return f"All {count(len(clusters), noun)} are on control.{rest}", []
