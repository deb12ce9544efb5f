"""The all-clear after a halt or a pause."""

from collections.abc import Sequence

from switchback.clock import SECOND_US
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.halted import exposures_of
from switchback.server.results.owners import SelfReport
from switchback.wording.format import count, listed

_NEWS_US = 24 * 3600 * SECOND_US
"""After this, a halted experiment's targets may be another's."""


def receipts_of(
    catalog: Catalog, record: ExperimentRecord, reports: Sequence[SelfReport], now_us: int
) -> str:
    """A sentence, from what decides the exit code of `halt` and `pause`. Empty unless one of them is news."""
    clusters = record.clusters()
    if pauses := record.paused(now_us):
        latest = {each.clusters: each for each in pauses}.values()
        found = [each for pause in latest for each in exposures_of(catalog, record, reports, pause)]
        clusters = {name for name in clusters if any(pause.covers(name) for pause in pauses)}
    elif record.halted_us is not None and now_us < record.halted_us + _NEWS_US and not record.loss:
        found = exposures_of(catalog, record, reports)
    else:
        return ""
    noun = "paused cluster" if pauses else "cluster"
    if found:
        unconfirmed = {name for each in found for name in ([each.cluster] if each.cluster else clusters)}
        share = f"{len(unconfirmed):,} of {count(len(clusters), noun)}: " * (len(clusters) > 1)
        return f"Control is not confirmed in {share}{listed(unconfirmed)}."
    if len(clusters) == 1:
        return f"All of {listed(clusters)} is on control."
    return f"All {count(len(clusters), noun)} are on control."
