"""A server's workers: the fixed set of processes that do all but its heartbeat, its clock and its disk.

Doors hold the nodes' connections, and owners hold shards. So no flood of handshakes delays a commit, no
commit delays a Pong or a halt, and neither delays the heartbeat. All start with the server, and one that ends
or hangs is started again. journal/doors.md has the measurements.
"""

import asyncio
import logging
import math
import os
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol

from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock
from switchback.errors import InputError
from switchback.server.placement.briefing import Briefing, Report
from switchback.server.placement.health import HUNG_AFTER_US, OVERDUE_US, Health, HealthMonitor

CORES_VARIABLE = "SWITCHBACK_PROCESSES"
"""How many cores to start workers for. It is unset by default, since a server counts its own, up to
`USUAL_MOST_CORES`. Set it lower where servers share a machine, which saves 80 MB for each owner, and higher
if the owners of a large machine are all busy. journal/doors.md has the costs."""
USUAL_MOST_CORES = 8
"""With workers for these, a server stays within its 2 GB."""
MOST_CORES = 16
_STARTS_WITHIN_S = 60
_RESTART_AFTER_S = 0.5
STEADY_AFTER_US = 10 * SECOND_US
FAILING_AFTER_US = 30 * SECOND_US
"""With no worker that has run for `STEADY_AFTER_US`. One restart takes less."""
SPARE_BRIEFED_EVERY_US = 10 * SECOND_US
"""An owner with no shard needs no news of heartbeats. It still must look at its clock: see `gaps`."""
_LONGEST_STEP_US = 64 * HUNG_AFTER_US
_FORGIVEN_AFTER_US = 600 * SECOND_US

log = logging.getLogger(__name__)

Role = Literal["door", "owner", "reader"]


class Slot(NamedTuple):
    role: Role
    number: int
    """From 1, in each role."""

    def __str__(self) -> str:
        return f"{self.role} {self.number}"


class Worker(Protocol):
    """A running one, as its server sees it."""

    def send(self, briefing: Briefing) -> None: ...

    async def receive(self) -> Report | None:
        """None once it has ended."""

    def is_paused(self) -> bool: ...

    async def end(self) -> None: ...


StartWorker = Callable[[Slot], Awaitable[Worker]]
"""May raise OSError."""


@dataclass
class _Running:
    worker: Worker
    patience: asyncio.Timeout
    report: Report | None = None
    told: Briefing | None = None
    asked_us: int | None = None
    """When the oldest briefing that it has not answered was sent."""
    owes_halt: bool = False
    """Whether those briefings had a new halt."""
    last_beat: tuple[int, object] = 0, None
    """When it was last briefed after a heartbeat, and the gist of that."""


def owner_name(server: str, number: int) -> str:
    return f"{server}/{number}"


def slots_for(usable_cores: int) -> list[Slot]:
    """Doors work only in bursts, when many nodes call at once, so they may share cores with the owners."""
    cores = min(usable_cores, USUAL_MOST_CORES)
    if text := os.environ.get(CORES_VARIABLE):
        if text not in map(str, range(1, MOST_CORES + 1)):
            raise InputError(
                f"{CORES_VARIABLE} must be a whole number from 1 to {MOST_CORES}, not {text[:40]!r}."
            )
        cores = int(text)
    counts: dict[Role, int] = {"owner": max(1, cores // 2), "door": max(min(cores, 2), cores // 4)}
    return [Slot(role, number) for role, count in counts.items() for number in range(1, count + 1)]


class Workers:
    def __init__(
        self, health: HealthMonitor, clock: Clock, slots: Sequence[Slot], start: StartWorker
    ) -> None:
        self.slots = slots
        self.changed = asyncio.Event()
        """Set when the server should not wait for its next heartbeat."""
        self.want_time_check = asyncio.Event()
        self._health = health
        self._clock = clock
        self._start = start
        self._running: dict[Slot, _Running] = {}
        self._steady_us = math.inf
        """When a steady worker last answered, or else when the first was started."""
        self._early_ends = Counter[Slot]()
        """How many have ended since one was last ready."""
        self._killed: dict[Slot, tuple[int, int]] = {}
        """Of those that were last killed at work: when, and how long the next is given."""

    @property
    def ready(self) -> bool:
        """Whether some worker of each role is."""
        ready = {slot.role for slot, report in self.reports().items() if report.ready}
        return ready == {slot.role for slot in self.slots}

    def lacking(self) -> list[Role]:
        """The roles in which every worker has lately failed to start, or has ended at once."""
        failing = {slot for slot, ends in self._early_ends.items() if ends > 1}
        return sorted({slot.role for slot in failing} - {s.role for s in self.slots if s not in failing})

    def lag_s(self, role: Role) -> int:
        """The longest that any has owed an answer, be it paused or only busy. 0 unless one is overdue."""
        now_us = self._clock.monotonic_us()
        asked_us = (each.asked_us or now_us for slot, each in self._running.items() if slot.role == role)
        lag_us = now_us - min(asked_us, default=now_us)
        return math.ceil(lag_us / SECOND_US) if lag_us >= OVERDUE_US else 0

    @property
    def failing(self) -> bool:
        """Whether none can start, or each ends soon after it has."""
        return self._clock.monotonic_us() - self._steady_us > FAILING_AFTER_US

    def reports(self) -> dict[Slot, Report]:
        """Of those that are alive."""
        return {
            slot: each.report
            for slot, each in sorted(self._running.items())
            if each.report and self._health_of(each) > Health.DOWN
        }

    def healths(self) -> list[Health]:
        return [self._health_of(each) for each in self._running.values() if each.report]

    def brief(self, briefing: Briefing, only: Role | None = None) -> None:
        now_us, gist = self._clock.monotonic_us(), _gist(briefing)
        for slot, each in self._running.items():
            if each.report and not each.patience.expired() and only in (None, slot.role):
                if gist:
                    told_us, told = each.last_beat
                    if self._is_spare(slot) and told == gist and now_us - told_us < SPARE_BRIEFED_EVERY_US:
                        continue
                    each.last_beat = now_us, gist
                each.worker.send(_news_in(briefing, each.told))
                each.owes_halt |= slot.role == "door" and bool(
                    _halted(briefing) - _halted(each.told or briefing)
                )
                each.told = briefing
                if each.asked_us is None:
                    each.asked_us = self._clock.monotonic_us()
                    patience_s = self._patience_us(slot) / SECOND_US
                    each.patience.reschedule(asyncio.get_running_loop().time() + patience_s)
                if each.owes_halt and each.worker.is_paused():
                    each.patience.reschedule(0)  # Its nodes hear of the halt at the next door that they call.

    def has_paused(self, role: Role) -> bool:
        return any(slot.role == role and each.worker.is_paused() for slot, each in self._running.items())

    def replace_paused(self) -> None:
        """At once, for workers whose work no other takes over meanwhile."""
        for each in self._running.values():
            if self._health_of(each) is Health.DOWN and not each.patience.expired():
                each.patience.reschedule(0)

    async def run(self) -> None:
        self._steady_us = self._clock.monotonic_us()
        async with asyncio.TaskGroup() as tasks:
            for slot in self.slots:
                tasks.create_task(self._keep_running(slot))

    def _is_spare(self, slot: Slot) -> bool:
        """No node is sent to it before an assignment names it: others go to the server's first able owner."""
        each, first = self._running[slot], self._running.get(Slot("owner", 1))
        return bool(
            slot.role == "owner"
            and first is not each
            and first
            and first.report
            and first.report.ready
            and each.report
            and each.report.ready
            and not (each.report.shards or each.report.wants_briefing)
        )

    def _health_of(self, each: _Running) -> Health:
        return self._health.of_worker(each.asked_us, each.worker.is_paused)

    def _patience_us(self, slot: Slot) -> int:
        """The next meets the work that the last was killed at, so it gets longer, or it might never end."""
        killed_us, patience_us = self._killed.get(slot, (0, HUNG_AFTER_US))
        lately = self._clock.monotonic_us() - killed_us < _FORGIVEN_AFTER_US + patience_us
        return patience_us if lately else HUNG_AFTER_US

    async def _keep_running(self, slot: Slot) -> None:
        while True:
            log.info("starting %s", slot)
            try:
                await self._listen(slot, await self._start(slot))
                log.warning("%s has ended", slot)
            except TimeoutError:
                log.warning("%s hangs, and has been killed", slot)
            except OSError as error:
                log.warning("cannot start %s: %s", slot, error)
            self._early_ends[slot] += 1
            await asyncio.sleep(_RESTART_AFTER_S)

    async def _listen(self, slot: Slot, worker: Worker) -> None:
        steady_from_us = self._clock.monotonic_us() + STEADY_AFTER_US
        try:
            async with asyncio.timeout(_STARTS_WITHIN_S) as patience:
                running = self._running[slot] = _Running(worker, patience)
                while report := await worker.receive():
                    last, was_down = running.report, self._health_of(running) is Health.DOWN
                    if last is None or was_down or report.wants_briefing or report.member != last.member:
                        self.changed.set()
                    if report.wants_time_check:
                        self.want_time_check.set()
                    running.report, running.asked_us, running.owes_halt = report, None, False
                    patience.reschedule(None)
                    if report.ready:
                        del self._early_ends[slot]
                    if (now_us := self._clock.monotonic_us()) >= steady_from_us:
                        self._steady_us = now_us
        except TimeoutError:
            if slot.role == "owner" and not worker.is_paused():
                patience_us = min(2 * self._patience_us(slot), _LONGEST_STEP_US)
                self._killed[slot] = self._clock.monotonic_us(), patience_us
            raise
        finally:
            self._running.pop(slot, None)
            self.changed.set()
            await worker.end()


def _gist(briefing: Briefing) -> object:
    return briefing.catalog and (briefing.catalog.catalog_revision, briefing.assignment, briefing.halts)


def _halted(briefing: Briefing) -> set[str]:
    return set(briefing.admissions.halted if briefing.admissions else ())


def _news_in(briefing: Briefing, told: Briefing | None) -> Briefing:
    if told and told.assignment is briefing.assignment:
        briefing = replace(briefing, assignment=None)
    if told and told.admissions == briefing.admissions:
        briefing = replace(briefing, admissions=None)
    return briefing
