"""Works out each recent experiment's verdict with nobody asking, and sees that its events are delivered.

A verdict against treatment halts it. The server that the experiment is dealt to does the work. The others
only read its outcome, for their Prometheus metrics.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import get_args

from switchback.analysis.report import Verdict
from switchback.clock import SECOND_US
from switchback.errors import InputError, UnavailableError
from switchback.metadata.store import MetaStore
from switchback.metadata.watched_key import WatchedKey
from switchback.periods import next_period
from switchback.schedule.versions import ExperimentRecord, HaltingVerdict
from switchback.server.core import Core
from switchback.server.halting.announcements import ANNOUNCEMENTS, Announced, Announcements, verdict_of_halt
from switchback.server.halting.webhook import try_delivery
from switchback.server.results.briefs import FAILED, Findings
from switchback.server.watch.restarts import forget_restarts
from switchback.server.watch.usual_levels import UsualLevels
from switchback.service.exposition import Scrape

RECENT_US = 7 * 24 * 3600 * SECOND_US
JUDGE_EVERY_S = 15
_READ_EVERY_S = 5
_DELIVER_EVERY_S = 0.5

log = logging.getLogger(__name__)


class Announcer:
    def __init__(self, core: Core, meta: MetaStore, findings: Findings) -> None:
        self._core = core
        self._findings = findings
        self._announcements = Announcements(meta)
        self.key = WatchedKey(ANNOUNCEMENTS)
        self._meta, self._usual = meta, UsualLevels(meta)
        self._deliveries: dict[str, asyncio.Task[None]] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_repeat(_READ_EVERY_S, self._read))
            tasks.create_task(_repeat(JUDGE_EVERY_S, self._judge_all))
            tasks.create_task(_repeat(_DELIVER_EVERY_S, partial(self._deliver_all, tasks)))

    def announced(self, name: str) -> Announced:
        return self._announcements.of(name)

    def add_gauges(self, scrape: Scrape) -> None:
        waiting = len(self._core.halts.uncommitted)
        scrape.gauge("uncommitted_halts", "Halts that hold on this server and wait for a quorum.", waiting)
        for name, record in self._recent().items():
            announced, gauge = self._announcements.of(name), partial(scrape.gauge, experiment=name)
            present = verdict_of_halt(record) or announced.verdict
            for verdict in get_args(Verdict):
                gauge("experiment_verdict", "1 for its present verdict.", verdict == present, verdict=verdict)
            by_itself = record.halted_itself is not None
            gauge("experiment_halted_itself", "1 if it was halted automatically.", by_itself)
            suspended = len(record.suspended(self._now_us()))
            gauge("experiment_suspensions", "That are in force, to test a suspicion of harm.", suspended)
            gauge("webhook_undelivered_events", "That its webhook has not taken.", len(announced.undelivered))

    def _recent(self) -> dict[str, ExperimentRecord]:
        now, records = self._core.time.now(), self._core.catalog.records
        return {name: one for name, one in records.items() if now and one.end_us > now.low_us - RECENT_US}

    def _dealt(self) -> dict[str, ExperimentRecord]:
        core = self._core
        return {name: one for name, one in self._recent().items() if core.is_dealt(name) and core.can_store}

    def _now_us(self) -> int:
        return self._core.catalog.known_now().middle_us

    async def _read(self) -> None:
        if self.key.is_due:
            with self.key.reading():
                await self._announcements.read()
        if self._core.is_senior and self._core.healthy:
            for name in self._announcements.by_name.keys() & self._core.catalog.records.keys():
                if self._core.catalog.records[name].end_us <= self._now_us() - RECENT_US:
                    await self._usual.forget(name)
                    await forget_restarts(self._meta, name)
                    await self._announcements.forget(name)

    async def _deliver_all(self, tasks: asyncio.TaskGroup) -> None:
        self._deliveries = {name: task for name, task in self._deliveries.items() if not task.done()}
        for name, record in self._dealt().items():
            told = self._announcements.of(name)
            if told.after_halt(record, 0) != told:
                halted = partial(Announced.after_halt, record=record, now_us=self._now_us())
                await self._announcements.change(name, halted)
            suspended = partial(Announced.after_suspension, record=record, now_us=self._now_us())
            if suspended(self._announcements.of(name)) != self._announcements.of(name):
                await self._announcements.change(name, suspended)
            announced = self._announcements.of(name)
            if (
                announced.undelivered
                and announced.next_try_us <= self._now_us()
                and name not in self._deliveries
            ):
                delivery = partial(try_delivery, name, self._core.catalog, self._announcements)
                self._deliveries[name] = tasks.create_task(_contained(delivery))

    async def _judge_all(self) -> None:
        await asyncio.gather(*(_contained(partial(self._judge, each)) for each in self._dealt().values()))

    async def _judge(self, record: ExperimentRecord) -> None:
        basis = await self._findings.basis(record)
        if not basis.has_seals or basis.key == self.announced(record.name).judged:
            return
        verdict, headline, halting = judged = await self._findings.verdict(record)
        key = "" if judged == FAILED else basis.key
        if halting and _halts_now(self._core.catalog.record_of(record.name), halting, self._now_us()):
            # The basis is not noted as judged, so whichever server comes next repeats a halt that failed.
            log.warning("halting %s: %s", record.name, halting)
            with contextlib.suppress(InputError):  # It has just finished.
                await self._core.catalog.halt(record.name, verdict=halting)
            return
        await self._announcements.change(
            record.name,
            lambda old: old.after_results(record, self._now_us(), key, verdict, headline, basis.all_sealed),
        )


def _halts_now(record: ExperimentRecord, halting: HaltingVerdict, now_us: int) -> bool:
    """An edit counts only once it is in effect."""
    if record.state(now_us) != "running":
        return False
    judged = record.version_at(halting.end_block - 1).experiment
    served = record.version_at(record.experiment.block_at(now_us)).experiment
    same_arms = (judged.control, judged.treatment) == (served.control, served.treatment)
    return judged.auto_halt and served.auto_halt and same_arms


async def _repeat(pause_s: float, step: Callable[[], Awaitable[None]]) -> None:
    while True:
        await next_period(pause_s)
        await _contained(step)


async def _contained(step: Callable[[], Awaitable[None]]) -> None:
    try:
        await step()
    except UnavailableError as error:
        log.debug("announcing must wait: %s", error)
    except Exception:  # A fault on the read side must not take ingest down with it.
        log.exception("Failed to announce a verdict or an event")
