"""The forecast of the disk from the servers' reports: for `status`, and to refuse a run that cannot fit."""

import asyncio
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.log.retention import Retention
from switchback.schedule.experiment import Experiment
from switchback.schedule.forecast import DiskForecast, Disks, Traffic, forecast
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.layout import COPIES
from switchback.server.catalog.catalog import Catalog
from switchback.server.results.owners import Owners, SelfReport
from switchback.wording.disk import outlook, ways_out


class Forecaster:
    def __init__(self, catalog: Catalog, owners: Owners, retention: Retention) -> None:
        self._catalog = catalog
        self._owners = owners
        self._retention = retention
        self._reports: Sequence[SelfReport] = ()
        self._asked_us = 0

    def as_it_stands(self, reports: Sequence[SelfReport]) -> DiskForecast | None:
        """None if no experiment is to come, or none has traffic."""
        if (now := self._catalog.now()) is None:
            return None
        found = forecast(
            self._catalog.records.values(), _traffic(reports), self._disks(reports), now.middle_us
        )
        return found if found.measurements_per_s else None

    async def reports_before(self, experiment: Experiment) -> Sequence[SelfReport] | None:
        """None if there was no time. A server that does not answer must not make it miss its start."""
        now_us, stored = self._catalog.known_now().high_us, self._catalog.records.get(experiment.name)
        try:
            async with asyncio.timeout(None if stored else (experiment.start_us - now_us) / SECOND_US / 4):
                return await self._recent_reports(now_us)
        except TimeoutError:
            return None

    def admit(self, experiment: Experiment, reports: Sequence[SelfReport], force: bool) -> DiskForecast:
        """Refuse it if the disks would fill, and it would add to that."""
        now_us, stored = self._catalog.known_now().high_us, self._catalog.records.get(experiment.name)
        traffic, disks = _traffic(reports), self._disks(reports)
        others = [record for record in self._catalog.records.values() if record.name != experiment.name]
        record = stored.extended(experiment, now_us) if stored else ExperimentRecord.begin(experiment)
        before = forecast(self._catalog.records.values(), traffic, disks, now_us)
        after = forecast([*others, record], traffic, disks, now_us)
        if after.full_at_us and after.needs_bytes > before.needs_bytes and not force:
            self._asked_us = 0  # The next try may follow a change that makes room.
            raise InputError(
                f"{experiment.name} would not fit on the disks. {outlook(after)} "
                + ways_out(others, experiment, traffic, disks, now_us)
            )
        sending = any(shard.measurements_per_s for shard in traffic if shard.cluster in experiment.weights)
        return after if sending else replace(after, measurements_per_s=0)

    async def _recent_reports(self, now_us: int) -> Sequence[SelfReport]:
        """Traffic is a long-run mean, so a script that creates many experiments need not ask for each."""
        if not 0 <= now_us - self._asked_us < SECOND_US:
            self._reports, _ = await asyncio.gather(self._owners.reports(), self._retention.policy())
            self._asked_us = now_us
        return self._reports

    def _disks(self, reports: Sequence[SelfReport]) -> Disks:
        """The server with the least room decides. Servers on one disk share it."""
        policy, share = self._retention.last_read, min(COPIES, len(reports)) / len(reports)
        on_disks = [(report, report.server.storage) for report in reports if report.device]
        sharing = Counter(report.device for report, _ in on_disks)
        rooms_bytes = (int(report.room_bytes / sharing[report.device] / share) for report, _ in on_disks)
        stored_bytes = (int(storage.stored_bytes / share) for _, storage in on_disks if storage)
        return Disks(
            min(stored_bytes, default=1 << 62),
            min(rooms_bytes, default=None),
            policy.keep_us,
            policy.limits_own,
        )


def _traffic(reports: Sequence[SelfReport]) -> list[Traffic]:
    return [shard for report in reports for shard in report.traffic]
