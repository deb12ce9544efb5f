"""A server's workers: more processes that own shards, so that it can use more cores.

A server has a fixed number of slots for them. A slot's process starts when the assignment first asks for that
many, and runs until the server ends. It has no heartbeat and polls nothing. Its server briefs it after each
of its own heartbeats, and it answers with a report that goes into the next.
"""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import msgspec

from switchback.clock import SECOND_US, Clock, Fix
from switchback.errors import InputError
from switchback.server.catalog.catalog import CatalogRead
from switchback.server.halting.halts import AskedHalt
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.health import Contact, Health, HealthMonitor
from switchback.server.placement.heartbeat import Member, ShardLoad

LEAST_VARIABLE = "SWITCHBACK_WORKERS"
"""Run at least this many, even when idle."""
PROCESSES_VARIABLE = "SWITCHBACK_PROCESSES"
"""Run exactly this many, the server's own included."""
MOST_PROCESSES = 8
"""Unless a variable asks for more. With these, a server stays within its 2 GB."""
HUNG_AFTER_S = 15
"""A worker that has not answered for this long is killed."""
_RESTART_AFTER_S = 1

log = logging.getLogger(__name__)


class Briefing(msgspec.Struct, frozen=True):
    """What a heartbeat has learned. All of a server's processes read the same monotonic clock."""

    contact: Contact
    time: Fix | None
    catalog: CatalogRead | None
    assignment: Assignment | None
    """None if it has not changed."""
    halts: dict[str, AskedHalt] = {}
    """Those that are not committed yet. They need no quorum, so a new one is sent between heartbeats."""


class Report(msgspec.Struct, frozen=True):
    member: Member
    shards: dict[str, ShardLoad]
    wants_briefing: bool = False
    grace_us: int = 0


class Worker(Protocol):
    """A running one, as its server sees it."""

    def send(self, briefing: Briefing) -> None: ...

    async def receive(self) -> Report | None:
        """None once it has ended."""

    async def end(self) -> None: ...


class Slots(NamedTuple):
    start: Callable[[int], Awaitable[Worker]]
    """Given a slot, which counts from 1. May raise OSError."""
    most: int
    least: int = 0


@dataclass
class _Running:
    worker: Worker
    patience: asyncio.Timeout
    report: Report | None = None
    told: Assignment | None = None
    asked_us: int | None = None
    """When the oldest briefing that it has not answered was sent."""


def worker_name(server: str, slot: int) -> str:
    return f"{server}/{slot}"


def slot_counts(ports: int, cores: int) -> tuple[int, int]:
    """The most workers to run, and the least."""
    if (processes := _number_in(PROCESSES_VARIABLE, 1, ports + 1)) is not None:
        return processes - 1, processes - 1
    least = _number_in(LEAST_VARIABLE, 0, ports) or 0
    count = max(least, min(ports, cores - 1, MOST_PROCESSES - 1))
    return count, count


def _number_in(variable: str, least: int, most: int) -> int | None:
    if not (text := os.environ.get(variable)):
        return None
    if text not in map(str, range(least, most + 1)):
        raise InputError(f"{variable} must be a whole number from {least} to {most}, not {text[:40]!r}.")
    return int(text)


class Workers:
    def __init__(self, health: HealthMonitor, clock: Clock, slots: Slots) -> None:
        self.slots = slots.most
        self.changed = asyncio.Event()
        """Set when the server should not wait for its next heartbeat."""
        self._health = health
        self._clock = clock
        self._start = slots.start
        self._wanted = slots.most
        self._more_wanted = asyncio.Event()
        self._running: dict[int, _Running] = {}

    def reports(self) -> list[Report]:
        """Of those that answer."""
        return [
            each.report
            for _, each in sorted(self._running.items())
            if each.report and self._health_of(each) > Health.DOWN
        ]

    def healths(self) -> list[Health]:
        return [self._health_of(each) for each in self._running.values() if each.report]

    def _health_of(self, running: _Running) -> Health:
        return self._health.of_worker(running.asked_us, running.report.grace_us if running.report else 0)

    def brief(self, briefing: Briefing) -> None:
        assignment = briefing.assignment
        if assignment and (wanted := min(self.slots, assignment.processes - 1)) > self._wanted:
            self._wanted = wanted
            self._more_wanted.set()
        for each in self._running.values():
            if each.report:
                news = None if each.told is assignment else assignment
                each.worker.send(msgspec.structs.replace(briefing, assignment=news))
                each.told = assignment
                if each.asked_us is None:
                    each.asked_us = self._clock.monotonic_us()
                    each.patience.reschedule(asyncio.get_running_loop().time() + HUNG_AFTER_S)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for slot in range(1, self.slots + 1):
                while slot > self._wanted:
                    self._more_wanted.clear()
                    await self._more_wanted.wait()
                tasks.create_task(self._keep_running(slot))

    async def _keep_running(self, slot: int) -> None:
        while True:
            began_us = self._clock.monotonic_us()
            log.info("starting worker %d", slot)
            try:
                await self._listen(slot, await self._start(slot))
                log.warning("worker %d has ended", slot)
            except TimeoutError:
                log.warning("worker %d hangs, and has been killed", slot)
            except OSError as error:
                log.warning("cannot start worker %d: %s", slot, error)
            ran_s = (self._clock.monotonic_us() - began_us) / SECOND_US
            await asyncio.sleep(max(_RESTART_AFTER_S, HUNG_AFTER_S - ran_s))  # Its port may be taken.

    async def _listen(self, slot: int, worker: Worker) -> None:
        try:
            async with asyncio.timeout(HUNG_AFTER_S) as patience:
                running = self._running[slot] = _Running(worker, patience)
                while report := await worker.receive():
                    was_down = self._health_of(running) is Health.DOWN
                    last = running.report and running.report.member
                    if was_down or report.wants_briefing or report.member != last:
                        self.changed.set()
                    running.report, running.asked_us = report, None
                    patience.reschedule(None)
        finally:
            self._running.pop(slot, None)
            self.changed.set()
            await worker.end()
