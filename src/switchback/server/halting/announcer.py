"""Works out each recent experiment's verdict with nobody asking, and sees that its events are delivered.

A verdict against treatment halts it. The server that the experiment is dealt to does the work. The others
only read its outcome, for their Prometheus metrics.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import get_args

from switchback.analysis.report import Verdict
from switchback.clock import SECOND_US
from switchback.errors import InputError, UnavailableError
from switchback.metadata.store import MetaStore
from switchback.metadata.watched_key import WatchedKey
from switchback.periods import next_period
from switchback.schedule.versions import ExperimentRecord, HaltingVerdict, State
from switchback.server.arm_gauges import ArmGauges
from switchback.server.core import Core
from switchback.server.halting.announcements import ANNOUNCEMENTS, Announced, Announcements, verdict_of_halt
from switchback.server.halting.webhook import due, try_delivery, without_taken
from switchback.server.results.all_clear import all_clear
from switchback.server.results.briefs import Findings
from switchback.server.results.owners import SelfReport
from switchback.server.watch.restarts import forget_restarts
from switchback.server.watch.usual_levels import UsualLevels
from switchback.service.exposition import Scrape

RECENT_US = 7 * 24 * 3600 * SECOND_US
JUDGE_EVERY_S = 15
_READ_EVERY_S = 5
_DELIVER_EVERY_S = 0.5
_LONGEST_REST_S = 20
PAGE_VARIABLE = "SWITCHBACK_PAGE_URL"
"""The address at which people open the page, if that is not the server's own."""

log = logging.getLogger(__name__)


class Announcer:
    def __init__(
        self,
        core: Core,
        meta: MetaStore,
        findings: Findings,
        reports: Callable[[], Awaitable[Sequence[SelfReport]]],
        page_url: str,
    ) -> None:
        self._core, self._reports, self._page_url = core, reports, page_url
        self._findings = findings
        self._announcements = Announcements(meta)
        self.key = WatchedKey(ANNOUNCEMENTS)
        self._meta, self._usual = meta, UsualLevels(meta)
        self._errands: dict[tuple[str, str], asyncio.Task[None]] = {}
        """By experiment and address. The look at its receipts has none."""
        self._noted: dict[str, tuple[ExperimentRecord, State, Announced]] = {}
        self._arms = ArmGauges(core.catalog)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_repeat(_READ_EVERY_S, self._read))
            tasks.create_task(_repeat(JUDGE_EVERY_S, self._judge_all))
            tasks.create_task(_repeat(_DELIVER_EVERY_S, partial(self._deliver_all, tasks)))

    def announced(self, name: str) -> Announced:
        return self._announcements.of(name)

    async def add_gauges(self, scrape: Scrape) -> None:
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
            gauge("experiment_pauses", "That are in force.", len(record.paused(self._now_us())))
        if dealt := [record for name, record in self._recent().items() if self._core.is_dealt(name)]:
            await self._arms.add(scrape, dealt, self._core.halts.in_force(), self._now_us())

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
        self._errands = {key: task for key, task in self._errands.items() if not task.done()}
        dealt = self._dealt()
        self._noted = {name: noted for name, noted in self._noted.items() if name in dealt}

        def begin(key: tuple[str, str], errand: Callable[[], Awaitable[None]]) -> None:
            if key not in self._errands:
                self._errands[key] = tasks.create_task(_contained(errand))

        for name, record in dealt.items():
            announced = await self._note_changes(record)
            if announced.stopped_us is not None:
                begin((name, ""), partial(self._await_receipts, name, announced.stopped_us))
            for address in record.webhook.split() if announced.undelivered else ():
                if due(announced, address, self._now_us()):
                    where = address, self._page_url, self._core.catalog, self._announcements
                    begin((name, address), partial(try_delivery, name, *where))

    async def _note_changes(self, record: ExperimentRecord) -> Announced:
        """It costs next to nothing while the history, its state and the record stay as they are."""
        name, now_us = record.name, self._now_us()
        state, noted = record.state(now_us), self._noted.get(name)
        if not (noted and noted[0] is record and noted[1:] == (state, self.announced(name))):
            if self._with_changes(name, self.announced(name)) != self.announced(name):
                await self._announcements.change(name, partial(self._with_changes, name))
            self._noted[name] = record, state, self.announced(name)
        return self.announced(name)

    def _with_changes(self, name: str, old: Announced) -> Announced:
        catalog = self._core.catalog
        record, names = (
            catalog.record_of(name),
            {id: each.name for id, each in catalog.access.credentials.items()},
        )
        return without_taken(old.after_changes(record, self._now_us(), names), record.webhook)

    async def _await_receipts(self, name: str, stopped_us: int) -> None:
        """One look, and then a rest that grows with the wait, since a look asks every server."""
        catalog, reports = self._core.catalog, await self._reports()
        record, now_us = catalog.record_of(name), self._now_us()
        if (sentence := all_clear(catalog, record, reports, now_us)) is None:
            await asyncio.sleep(min((now_us - stopped_us) / SECOND_US / 4, _LONGEST_REST_S))
            return
        await self._announcements.change(
            name,
            lambda old: self._with_changes(name, old).after_receipts(record, now_us, stopped_us, sentence),
        )

    async def _judge_all(self) -> None:
        await asyncio.gather(*(_contained(partial(self._judge, each)) for each in self._dealt().values()))

    async def _judge(self, record: ExperimentRecord) -> None:
        basis = await self._findings.basis(record)
        if not basis.has_seals or basis.key == self.announced(record.name).judged:
            return
        verdict, headline, halting, values, _ = await self._findings.verdict(record)
        if halting and _halts_now(self._core.catalog.record_of(record.name), halting, self._now_us()):
            # The basis is not noted as judged, so whichever server comes next repeats a halt that failed.
            log.warning("halting %s: %s", record.name, halting)
            with contextlib.suppress(InputError):  # It has just finished.
                await self._core.catalog.halt(record.name, verdict=halting)
            return
        await self._announcements.change(
            record.name,
            lambda old: self._with_changes(record.name, old).after_results(
                record, self._now_us(), basis.key, verdict, headline, basis.all_sealed, values
            ),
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
