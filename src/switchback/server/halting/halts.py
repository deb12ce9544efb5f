"""Halts and pauses that take effect before they are committed, so that stopping needs no quorum.

Control and excluded is always safe, and a halt is final. So a server may act on one alone: it marks the
experiment as halted in its grants, and names it to the nodes that it has to turn away. It tries to commit the
halt until that works. The commit is dated when it happens, since until then other servers may extend leases.

Results end when the halt was asked for. A server without fleet time cannot say when that is, and its wall
clock may be wrong. So it notes its own clocks, and works out the date from the halt's age when it commits.

A pause takes the same way, under its own name (see `wire.stops`). It cannot be lifted before it is committed,
and the record then keeps its id, so that no server which was late can make it again.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from functools import lru_cache, partial

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US, ServerClock, SystemClock
from switchback.errors import InputError, UnavailableError
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord, Trip
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import Credential
from switchback.server.halting.alerts import ALERTED
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wire.stops import pause_name, suspension_name

MAX_UNKNOWN_NAMES = MAX_EXPERIMENTS
"""Halts that wait, of experiments that this server has not heard of. They may be newer than its last read."""
_RETRY_S = 0.25
_ANSWERS_WITHIN_S = 6

log = logging.getLogger(__name__)


class AskedHalt(msgspec.Struct, frozen=True):
    asked_us: int
    by: str
    """A credential's id. Empty if the halt is automatic."""
    trip: Trip | None = None
    undated: tuple[str, int] | None = None
    """The server's boot and monotonic clock, if it had no fleet time. `asked_us` is then its wall clock."""
    is_blind: bool = False
    """The server knew no experiment of that name. Then it holds only for one that existed by `asked_us`."""
    reason: str = ""
    pause: tuple[str, Pause] | None = None
    """With its experiment, if it is only a pause."""


class KnownExperiment(msgspec.Struct, frozen=True):
    clusters: frozenset[str]
    halted: bool
    pauses: tuple[Pause, ...] = ()
    """Those in force."""
    alerted: tuple[Pause, ...] = ()
    """Those that alerts have made, though they may have ended."""


class LastRead(msgspec.Struct, frozen=True):
    """As much of the catalog as it takes to halt, and to tell nodes so."""

    credentials: tuple[Credential, ...] = ()
    experiments: dict[str, KnownExperiment] = {}
    """Those that have not ended."""


@lru_cache(1024)
def _covered(pause: Pause, clusters: frozenset[str]) -> frozenset[str]:
    """Every briefing has these."""
    return frozenset(filter(pause.covers, clusters))


@contextlib.asynccontextmanager
async def answering_in_time() -> AsyncIterator[None]:
    """For a route. The stop holds already, and its commit goes on by itself, however long the store takes."""
    try:
        async with asyncio.timeout(_ANSWERS_WITHIN_S):
            yield
    except TimeoutError:
        raise UnavailableError("The metadata store has not answered in time.") from None


class Halts:
    def __init__(
        self,
        catalog: Catalog,
        regrant: Callable[[], None] = lambda: None,
        clock: ServerClock | None = None,
        left_off_us: Callable[[], int] = lambda: 0,
    ) -> None:
        """`regrant` gives every connected node a new grant.

        `left_off_us` gives the last fleet time that this server had before it started.
        """
        self._clock, self._left_off_us = clock or SystemClock(), left_off_us
        self.uncommitted: Mapping[str, AskedHalt] = {}
        self._catalog = catalog
        self._regrant = regrant
        self._waiting = asyncio.Event()
        self._last_read, self._guard = LastRead(), catalog.guard

    @property
    def last_read(self) -> LastRead:
        catalog = self._catalog
        if self._guard != catalog.guard and (now := catalog.now()):
            self._guard = catalog.guard
            experiments = {
                name: KnownExperiment(
                    frozenset(record.clusters()),
                    record.is_halted_for_good,
                    record.open_pauses,
                    tuple(
                        Pause(id=each.id, from_us=each.from_us, alerts=each.alerts)
                        for each in (*record.dormant_pauses, *record.pauses)
                        if each.alerts or each.reason.startswith(ALERTED)
                    ),
                )
                for name, record in catalog.records.items()
                if record.end_us > now.low_us
            }
            credentials = tuple(one for one in catalog.access.credentials.values() if one.works(now))
            self._last_read = LastRead(credentials, experiments)
        return self._last_read

    def recall(self, last_read: LastRead) -> None:
        """Before the catalog's first read, which replaces all of this."""
        self._last_read = last_read
        self._catalog.access.load(last_read.credentials)

    def repeat_recalled(self) -> None:
        """The metadata will be replaced by a copy, which may lack the last halts that this server saw."""
        for name, known in self._last_read.experiments.items():
            if known.halted:
                self.ask(name, self.asked_now("switchback"))
            for pause in (each for each in known.pauses if not each.is_restore):
                self.ask_pause(AskedHalt(pause.from_us, pause.by, pause=(name, pause)))

    def obey(self, uncommitted: Mapping[str, AskedHalt]) -> None:
        """From now on, these are the halts that wait."""
        added = any(halt != self.uncommitted.get(name) for name, halt in uncommitted.items())
        self.uncommitted = uncommitted
        self._waiting.set() if uncommitted else self._waiting.clear()
        self._catalog.treat_as_halted(
            {name: partial(self._is_meant, name, one) for name, one in uncommitted.items() if not one.pause}
        )
        self._catalog.treat_as_paused([one.pause for one in uncommitted.values() if one.pause])
        if added:
            self._regrant()

    def in_force(self) -> dict[str, AskedHalt]:
        """Those that wait, less any whose name has been given to an experiment since."""
        return {name: halt for name, halt in self.uncommitted.items() if self._is_meant(name, halt)}

    def is_dormant(self, halt: AskedHalt) -> bool:
        """A pause that covers no cluster of its experiment. No peer is told: 0.8.0 would put it in force."""
        known = halt.pause and self.last_read.experiments.get(halt.pause[0])
        return bool(halt.pause and known and not _covered(halt.pause[1], known.clusters))

    def told(self) -> dict[str, frozenset[str] | None]:
        """The stops that doors tell of, and their clusters. None if the last read lacks the experiment."""
        known, waiting = self.last_read.experiments, self.in_force()
        halted = {name for name, one in waiting.items() if not one.pause}
        halted.update(name for name, one in known.items() if one.halted)
        pauses = [(name, pause) for name, one in known.items() for pause in one.pauses]
        pauses += (one.pause for one in waiting.values() if one.pause and not self._is_stored("", one))
        return {name: known[name].clusters if name in known else None for name in halted} | {
            pause_name(name, pause.id): _covered(pause, known[name].clusters)
            for name, pause in pauses
            if name in known
        }

    def suspensions_told(self, has_owner: Callable[[str], bool]) -> dict[str, frozenset[str]]:
        """As for `told`. Only a cluster that gets no grant needs these. It leaves every candidate for one."""
        found: dict[str, frozenset[str]] = {}
        now_us = now.low_us if (now := self._catalog.now()) else 0
        for name, record in self._catalog.records.items():
            for one in record.suspended(now_us) if record.suspensions else ():
                if unowned := {
                    each for each in record.clusters() if one.covers(each) and not has_owner(each)
                }:
                    stop = suspension_name(name, one.from_us)
                    found[stop] = found.get(stop, frozenset()) | unowned
        return found

    def asked_now(self, by: str, reason: str = "") -> AskedHalt:
        if now := self._catalog.now():
            return AskedHalt(now.middle_us, by, reason=reason)
        undated = self._clock.boot(), self._clock.monotonic_us()
        return AskedHalt(self._clock.wall_us(), by, undated=undated, reason=reason)

    def ask(self, name: str, halt: AskedHalt) -> None:
        """It holds on this process at once."""
        known = self.last_read.experiments
        if name not in known and len(self.uncommitted.keys() - known.keys()) >= MAX_UNKNOWN_NAMES:
            raise UnavailableError(f"This server has no quorum, and knows no experiment named {name}.")
        is_known = name in known or name in self._catalog.records
        earlier = self.in_force().get(name)
        if earlier is None or (earlier.is_blind and not is_known):
            self.obey({**self.uncommitted, name: halt if is_known else replace(halt, is_blind=True)})

    def ask_pause(self, asked: AskedHalt) -> str:
        """It holds on this process at once. Return its name."""
        return self.ask_pauses([asked])[0]

    def ask_pauses(self, asked: Sequence[AskedHalt]) -> list[str]:
        names = [pause_name(one.pause[0], one.pause[1].id) for one in asked if one.pause]
        new = {
            name: one
            for name, one in zip(names, asked, strict=True)
            if name not in self.uncommitted and not self._is_stored(name, one)
        }
        if new:
            self.obey({**self.uncommitted, **new})
        return names

    async def commit_pauses(self, names: Iterable[str]) -> None:
        """Those of them that wait, in as few writes as can be. On UnavailableError they go on waiting."""
        waiting = {name: self.uncommitted[name] for name in names if name in self.uncommitted}
        pauses = [
            (one.pause[0], one.pause[1].dated(self._date_us(one))) for one in waiting.values() if one.pause
        ]
        try:
            if pauses:
                await self._catalog.pause_all(pauses)
                self._forget(*waiting)
        except InputError:  # One that cannot be stored must not hold the others up.
            refusals = []
            for name in waiting:
                try:
                    if name in self.uncommitted:
                        await self.commit(name)
                except InputError as refusal:
                    refusals.append(refusal)
            if refusals:
                raise refusals[0] from None

    async def commit(self, name: str) -> ExperimentRecord:
        """Of a halt or a pause that waits. On UnavailableError it goes on waiting."""
        halt = self.uncommitted[name]
        try:
            if halt.is_blind:
                await self._catalog.read()
                self._catalog.check_restored()
                self._catalog.record_of(name)
                if not self._is_meant(name, halt := self.uncommitted.get(name, halt)):
                    raise InputError(f"{name} was created after this halt was asked for.")
            if halt.pause:
                record = await self._catalog.pause(halt.pause[0], halt.pause[1].dated(self._date_us(halt)))
            else:
                record = await self._catalog.halt(
                    name, halt.by, halt.trip, self._date_us(halt), reason=halt.reason
                )
        except InputError as error:
            if not self._catalog.restoration.done:  # It may be about to be rebuilt.
                raise UnavailableError(str(error)) from error
            self._forget(name)
            raise
        self._forget(name)
        return record

    async def run(self) -> None:
        while True:
            await self._waiting.wait()
            await asyncio.sleep(_RETRY_S)
            # Another server may have committed some.
            if stored := [name for name, one in self.uncommitted.items() if self._is_stored(name, one)]:
                self._forget(*stored)
            for name in [name for name, one in self.uncommitted.items() if not one.pause]:
                if name in self.uncommitted:
                    await _tried(f"the halt of {name}", self.commit(name))
            await _tried(
                "a pause", self.commit_pauses([n for n, one in self.uncommitted.items() if one.pause])
            )

    def _is_stored(self, name: str, halt: AskedHalt) -> bool:
        if (record := self._catalog.records.get(halt.pause[0] if halt.pause else name)) is None:
            return False
        return record.is_halted_for_good or bool(halt.pause and record.has_pause(halt.pause[1].id))

    def _is_meant(self, name: str, halt: AskedHalt) -> bool:
        """It is, unless the experiment is surely newer. A wall clock's word is not enough for that."""
        record, now = self._catalog.records.get(name), self._catalog.now()
        if not (halt.is_blind and record and now):
            return True
        if halt.undated and not halt.undated[0] == self._clock.boot() != "":
            return True
        return not self._date_us(halt) + SECOND_US < record.versions[0].created_us <= now.high_us + SECOND_US

    def _date_us(self, halt: AskedHalt) -> int:
        if halt.undated is None:
            return halt.asked_us
        now_us, (boot, monotonic_us) = self._catalog.known_now().middle_us, halt.undated
        if boot and boot == self._clock.boot():
            age_us = self._clock.monotonic_us() - monotonic_us
        else:
            age_us = self._clock.wall_us() - halt.asked_us
        return max(now_us - max(age_us, 0), self._left_off_us())

    def _forget(self, *names: str) -> None:
        gone = set(names)
        self.obey({name: halt for name, halt in self.uncommitted.items() if name not in gone})


async def _tried(what: str, commit: Awaitable[object]) -> None:
    try:
        with contextlib.suppress(UnavailableError):
            await commit
    except InputError as error:
        log.warning("dropping %s: %s", what, error)
