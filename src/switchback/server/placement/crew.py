"""A server's workers: started while its processes are busy, and retired when it can do without them.

Busy means CPU that was really had. So where the cores are taken, or capped by a quota, the crew stops
growing by itself. A process that is catching up on one shard's backlog cannot share that work,
so it is a reason neither to add a worker nor to retire one.
"""

import asyncio
import contextlib
import logging
import math
import os
from collections import deque
from dataclasses import dataclass
from itertools import islice

import psutil

from switchback.clock import SECOND_US
from switchback.errors import InputError, UnavailableError
from switchback.metadata.store import MetaStore
from switchback.server.placement.membership import SERVERS, Membership
from switchback.service.processes import end, usable_cores

LEAST_VARIABLE = "SWITCHBACK_WORKERS"
"""Keep at least this many, even when idle."""
BUSY_CORES = 0.65
SPARE_CORES = 0.5
"""For each process: more than the first adds workers, and less than the second, without one, retires it."""
GROW_AFTER_S = 4
UNEXPLAINED_AFTER_S = 20
"""The wait instead, if demand accounts for under half of the bar. A stampede of handshakes ends sooner."""
SHRINK_AFTER_S = 60
HUNG_AFTER_S = 15
"""A worker that has no heartbeat for this long while its server has one, or is still retiring, is killed."""
_RETRY_SLOT_S = 30
_LEAVE_GRACE_S = 2

log = logging.getLogger(__name__)


def worker_name(server: str, slot: int) -> str:
    return f"{server}/{slot}"


class Sizer:
    """How many processes a server should have, from a look each second. No I/O."""

    def __init__(self, most: int) -> None:
        self._most = most
        self._processes = 0
        self._looks: deque[tuple[float, float]] = deque(maxlen=SHRINK_AFTER_S)

    def wanted(self, processes: int, busy_cores: float, demand_cores: float) -> int:
        if processes != self._processes:
            self._processes = processes
            self._looks.clear()
        self._looks.appendleft((busy_cores, max(busy_cores, demand_cores)))
        wait_s = GROW_AFTER_S if 2 * demand_cores > BUSY_CORES * processes else UNEXPLAINED_AFTER_S
        lately = [busy for busy, _ in islice(self._looks, wait_s)]
        steady_cores = sorted(lately)[len(lately) // 5]  # A few dips do not count.
        if len(lately) == wait_s and steady_cores > BUSY_CORES * processes:
            return min(self._most, math.ceil(steady_cores / BUSY_CORES))
        mean_cores = sum(needed for _, needed in self._looks) / len(self._looks)
        spare = max(mean_cores, *lately) < SPARE_CORES * (processes - 1)
        return processes - (spare and len(self._looks) == SHRINK_AFTER_S)


@dataclass
class _Hand:
    child: asyncio.subprocess.Process
    retiring: bool = False
    overdue_s: int = 0


class Crew:
    def __init__(self, membership: Membership, meta: MetaStore, slots: int, command: list[str]) -> None:
        self._membership = membership
        self._meta = meta
        self._command = command
        self._least = _least_workers(slots)
        self._sizer = Sizer(min(usable_cores(), 1 + slots))
        self._hands: dict[int, _Hand] = {}
        self._free_at_s = dict.fromkeys(range(1, slots + 1), 0.0)
        self._meters: dict[int, psutil.Process] = {}

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(1)
                self._reap()
                if self._membership.fresh:
                    self._kill_hung()
                    await self._resize()
                    await self._forget_the_dead()
        finally:
            await asyncio.gather(*(end(hand.child, _LEAVE_GRACE_S) for hand in self._hands.values()))

    def _name(self, slot: int) -> str:
        return worker_name(self._membership.name, slot)

    def _reap(self) -> None:
        for slot, hand in list(self._hands.items()):
            if hand.child.returncode is not None:
                log.info("worker %s ended with status %d", self._name(slot), hand.child.returncode)
                del self._hands[slot]
                self._meters.pop(hand.child.pid, None)
                self._free_at_s[slot] = (
                    asyncio.get_running_loop().time() + _RETRY_SLOT_S
                )  # Its port may be taken.

    def _kill_hung(self) -> None:
        beating = {beat.pid for beat in self._membership.live() if beat.worker_of == self._membership.name}
        for slot, hand in self._hands.items():
            hand.overdue_s = 0 if hand.child.pid in beating and not hand.retiring else hand.overdue_s + 1
            if hand.overdue_s > HUNG_AFTER_S:
                log.warning("killing worker %s, which hangs", self._name(slot))
                with contextlib.suppress(ProcessLookupError):
                    hand.child.kill()

    async def _resize(self) -> None:
        working = [slot for slot, hand in self._hands.items() if not hand.retiring]
        loads = {slot: self._load(self._name(slot), self._hands[slot].child.pid) for slot in working}
        own = self._load(self._membership.name, os.getpid())
        busy_cores, demand_cores = map(sum, zip(own, *loads.values(), strict=True))
        wanted = max(self._least, self._sizer.wanted(1 + len(working), busy_cores, demand_cores) - 1)
        now_s = asyncio.get_running_loop().time()
        free = [slot for slot, at_s in self._free_at_s.items() if at_s <= now_s and slot not in self._hands]
        for slot in free[: max(0, wanted - len(working))]:
            log.info("starting worker %s, with %.1f cores busy", self._name(slot), busy_cores)
            try:
                child = await asyncio.create_subprocess_exec(
                    *self._command, str(slot), stdin=asyncio.subprocess.PIPE
                )
            except OSError as error:
                log.warning("cannot start a worker: %s", error)
                self._free_at_s[slot] = now_s + _RETRY_SLOT_S
            else:
                self._hands[slot] = _Hand(child)
        if wanted < len(working):
            slot = min(working, key=lambda slot: loads[slot][1])
            log.info("retiring worker %s", self._name(slot))
            hand = self._hands[slot]
            hand.retiring = True
            if hand.child.stdin and not hand.child.stdin.is_closing():
                hand.child.stdin.write(b"\n")

    def _load(self, name: str, pid: int) -> tuple[float, float]:
        """The cores that a process has used since the last call, and its shards' demand."""
        member = self._membership.members.get(name)
        holdings = member.beat.shards.values() if member and member.live else ()
        demand_cores = sum(holding.work_us for holding in holdings) / SECOND_US
        try:
            meter = self._meters.get(pid) or self._meters.setdefault(pid, psutil.Process(pid))
            busy_cores = min(1.0, meter.cpu_percent() / 100)
        except psutil.Error:
            return 0, 0
        if sum(holding.catching_up for holding in holdings) == 1:
            return min(busy_cores, demand_cores), max(busy_cores, demand_cores)
        return busy_cores, demand_cores

    async def _forget_the_dead(self) -> None:
        running = set(map(self._name, self._hands))
        members = self._membership.members.items()
        mine = [name for name, m in members if m.beat.worker_of == self._membership.name]
        if dead := [SERVERS + name for name in mine if name not in running]:
            with contextlib.suppress(UnavailableError):
                await self._meta.transact(delete=dead)


def _least_workers(slots: int) -> int:
    text = os.environ.get(LEAST_VARIABLE) or "0"
    if text not in map(str, range(slots + 1)):
        raise InputError(f"{LEAST_VARIABLE} must be a whole number from 0 to {slots}, not {text[:40]!r}.")
    return int(text)
