"""The arm that each cluster is told to run now, for users' own dashboards.

It is the schedule, less what a halt, a pause or a suspension has withdrawn, stored or not. It says nothing of
what nodes have confirmed. An experiment has its series at 0 before its start and for a while after its end,
so that its first and last flips show.
"""

import asyncio
from collections.abc import Collection, Iterable

from switchback.clock import SECOND_US
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord, Suspension
from switchback.server.catalog.catalog import Catalog
from switchback.service.exposition import Scrape

AFTERWARDS_US = 3600 * SECOND_US
_MEANING = "The arm that it is told to run: 0 for the old settings, and from 1 for the others, by name."


class ArmGauges:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._known: dict[tuple[str, int], dict[str, str]] = {}
        """By a version's digest and a block, the name of each cluster's arm."""

    async def add(
        self, scrape: Scrape, records: Iterable[ExperimentRecord], halting: Collection[str], now_us: int
    ) -> None:
        known = {}
        for record in records:
            if now_us >= record.end_us + AFTERWARDS_US:
                continue
            block = record.experiment.block_at(now_us)
            version, told = record.version_at(block), {}
            if record.state(now_us) == "running" and record.name not in halting:
                key = version.digest, block
                known[key] = self._known.get(key) or await asyncio.to_thread(_scheduled, record, block)
                told = self._not_withdrawn(record, known[key], now_us)
            numbers = {name: at for at, name in enumerate(sorted(version.experiment.treatments), 1)}
            for cluster in version.experiment.weights:
                arm = numbers.get(told.get(cluster, ""), 0)
                scrape.gauge("cluster_arm", _MEANING, arm, experiment=record.name, cluster=cluster)
        self._known = known

    def _not_withdrawn(self, record: ExperimentRecord, arms: dict[str, str], now_us: int) -> dict[str, str]:
        pauses = *record.paused(now_us), *self._catalog.unstored_pauses(record.name)
        stops: list[Suspension | Pause] = [*record.suspended(now_us), *pauses]
        return {
            cluster: arm
            for cluster, arm in arms.items()
            if not any(each.covers(cluster) and each.candidate in ("", arm) for each in stops)
        }


def _scheduled(record: ExperimentRecord, block: int) -> dict[str, str]:
    """It takes 0.1 ms a cluster, which the heartbeat must not wait for."""
    experiment = record.version_at(block).experiment
    assign, names = experiment.assignment(), list(experiment.arms)
    return {cluster: names[assign(cluster, block, 1)[0]] for cluster in experiment.weights}
