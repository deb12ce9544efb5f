"""A server's one regular transaction, and the election of the assigner.

Once a second a server writes its heartbeat, and reads whether the catalog or the assignment has changed.
Watches bring a change sooner, and nothing depends on them but speed. Only the assigner reads every heartbeat.
The others read the assigner's, and that of any server that does not answer their calls.

Whoever finds the assigner dead makes the next assignment itself. Writing one compares on the last, so of
servers that race, one wins, and a former assigner that wakes from a pause writes nothing.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Mapping
from itertools import islice

import msgspec

from switchback.clock import SECOND_US, Clock
from switchback.errors import RemovedError, UnavailableError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.shards import cluster_of
from switchback.log.chain import SPLITS
from switchback.metadata.store import REMOVED, Outcome, WatchedStore
from switchback.periods import until_next_s
from switchback.schedule.grants import has_short_lease
from switchback.server.catalog.catalog import Catalog, CatalogRead
from switchback.server.catalog.restore_state import CATALOG
from switchback.server.fleet_time.keeper import SET_BACK, TIME_KEYS, FleetTime
from switchback.server.placement.assigner import Assigner, experiments_on, is_sealing
from switchback.server.placement.assignment import ASSIGNMENT, MAX_SHARDS, Assignment, decode_assignment
from switchback.server.placement.formats import FormatGate
from switchback.server.placement.health import HEARTBEAT_US, LAG_EVERY_US, Health, HealthMonitor
from switchback.server.placement.heartbeat import SERVERS, Heartbeat, decode_heartbeat
from switchback.server.placement.homes import HOMES, homes_in
from switchback.server.placement.leavers import Leavers
from switchback.server.placement.membership import Membership
from switchback.server.placement.workers import Workers

SIGNALS = "placement/"
ASSIGNED = SIGNALS + "assigned"
"""Written with the assignment, which is too large to read every second."""
NOTICE = SIGNALS + "notice"
"""Written with a heartbeat that the assigner should read at once."""
_FOR_ASSIGNING = SERVERS, SPLITS, HOMES
_UNEASY_US = HEARTBEAT_US // 5
"""Between heartbeats, while a verdict on somebody's health is near, or a lease would not outlast them."""
_LEAST_GAP_US = HEARTBEAT_US // 20

log = logging.getLogger(__name__)


class HeartbeatLoop:
    def __init__(
        self,
        membership: Membership,
        health: HealthMonitor,
        time: FleetTime,
        catalog: Catalog,
        workers: Workers,
        readers: Workers,
        meta: WatchedStore,
        clock: Clock,
    ) -> None:
        self._membership = membership
        self._health = health
        self._time = time
        self._catalog = catalog
        self._workers = workers
        self._readers = readers
        self._meta = meta
        self._clock = clock
        self._key = SERVERS + membership.name
        self._assigner: Assigner | None = None
        self._assignment, self._assigned_revision = Assignment(), 0
        self._leavers = Leavers(meta)
        self._since_revision = 0
        self._starting = True
        self._gate = FormatGate(membership.name, membership.identity.zone)
        self._last_gist: object = None
        self._news = asyncio.Event()

    async def run(self, brief: Callable[[CatalogRead | None], None]) -> None:
        """`brief` is given the read of each heartbeat that gets through, and None for any other news.

        Raises RemovedError, which ends the server.
        """
        async with asyncio.TaskGroup() as tasks:
            for key in CATALOG, SIGNALS, SPLITS:
                tasks.create_task(self._watch(key))
            for event in self._health.changed, self._workers.changed:
                tasks.create_task(self._pass_on(event, brief))
            tasks.create_task(self._measure_lag())
            while True:
                began_us = self._clock.monotonic_us()
                self._news.clear()
                uneasy = await self._round(brief)
                if self._health.contact.slow_us:  # Commits and reads need their turns at a slow store.
                    took_us = self._clock.monotonic_us() - began_us
                    await asyncio.sleep(min(took_us, self._health.contact.slow_us) / SECOND_US)
                until_beat_s = until_next_s(HEARTBEAT_US / SECOND_US, self._membership.phase_s)
                left_s = self._left_s(began_us, _UNEASY_US if uneasy else HEARTBEAT_US + _LEAST_GAP_US)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(min(until_beat_s, left_s)):
                        await self._news.wait()
                await asyncio.sleep(self._left_s(began_us, _LEAST_GAP_US))

    async def leave(self) -> None:
        """Tell the others at once, so that they need not wait to find us dead."""
        last = msgspec.structs.replace(self._heartbeat(), able=False, stopped=True, loads={}, owners=())
        with contextlib.suppress(UnavailableError):
            await self._meta.transact(put={self._key: msgspec.msgpack.encode(last), NOTICE: b""})

    def _left_s(self, began_us: int, length_us: int) -> float:
        return max(0, began_us + length_us - self._clock.monotonic_us()) / SECOND_US

    async def _measure_lag(self) -> None:
        while True:
            due_us = self._clock.monotonic_us() + LAG_EVERY_US
            await asyncio.sleep(LAG_EVERY_US / SECOND_US)
            self._health.lagged(self._clock.monotonic_us() - due_us)

    async def _watch(self, key: str) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                async for _ in self._meta.watch(key):
                    self._news.set()
            await asyncio.sleep(_UNEASY_US / SECOND_US)

    async def _pass_on(self, event: asyncio.Event, brief: Callable[[CatalogRead | None], None]) -> None:
        while await event.wait():
            event.clear()
            self._health.contact.cut_off = self._health.is_cut_off()
            brief(None)  # The heartbeat may be waiting for a store that it cannot reach.
            self._news.set()

    async def _round(self, brief: Callable[[CatalogRead | None], None]) -> bool:
        """Return whether to look again soon."""
        try:
            catalog = await self._beat()
        except RemovedError:
            raise
        except UnavailableError as error:
            log.warning("no heartbeat: %s", error)
            self._health.heartbeat_failed()
            catalog = None
        uneasy = catalog is None or self._is_uneasy()
        self._membership.follow(self._gate.to_obey(self._assignment))
        self._health.contact.cut_off = self._health.is_cut_off()
        brief(catalog)
        return uneasy

    def _is_uneasy(self) -> bool:
        servers, unanswering = self._assignment.servers, self._health.unanswering()
        return (
            (now := self._time.now()) is None
            or any(has_short_lease(each, now.high_us) for each in self._catalog.records.values())
            or Health.DOUBTED in self._workers.healths()
            or any(
                server.live and (name in unanswering or self._health.of_server(name) is Health.DOUBTED)
                for name, server in servers.items()
            )
        )

    async def _beat(self) -> CatalogRead:
        if self._health.contact.heartbeat_us is None:
            before = await self._meta.transact(read=[SERVERS, REMOVED, SET_BACK])
            last = _heartbeats_in(before)
            own = last.get(self._membership.name)
            holds = before.revision_of(self._key) >= before.revision_of(SET_BACK)
            self._time.recall(own[0].bookmark if own and holds else None)
            stopped = [name for name, (each, _) in last.items() if each.stopped]
            self._gate.look([each for each, _ in last.values()], stopped, self._clock.monotonic_us())
        elif self._health.is_cut_off():  # One that is heard but hears nothing would pass for a live assigner.
            await self._meta.transact(read=[ASSIGNED])
        if self._health.own() <= Health.DOUBTED:
            self._since_revision = 0
        heartbeat = self._heartbeat()
        put = {self._key: msgspec.msgpack.encode(heartbeat), **self._time.puts()}
        asked_for = heartbeat.loads.keys() - self._assignment.owners.keys()
        paths = heartbeat.cannot_call, heartbeat.kept_out, heartbeat.door_lag_s, heartbeat.takes_nodes
        gist = (
            heartbeat.since_revision,
            heartbeat.has_time,
            heartbeat.able,
            heartbeat.owners,
            asked_for,
            paths,
        )
        if gist != self._last_gist:
            put[NOTICE] = b""
        leads = self._assignment.assigner == self._membership.name
        watched = sorted({self._assignment.assigner, *self._health.unanswering()} - {""})
        # In a failover, each further read would cost a trip between regions, or two.
        lost = self._health.unanswering() - self._health.contact.apart
        reads_all = leads or not self._gate.is_open or self._assignment.assigner in lost
        keys = [*_FOR_ASSIGNING] if reads_all else [SERVERS + name for name in watched]
        if any(server.live and name in lost for name, server in self._assignment.servers.items()):
            keys.append(ASSIGNMENT)
        sent_us, asked = self._clock.monotonic_us(), self._time.now()
        asked_us = asked and asked.low_us
        outcome = await self._meta.transact(put=put, read=[CATALOG, ASSIGNED, REMOVED, *TIME_KEYS, *keys])
        self._last_gist = gist
        self._since_revision = self._since_revision or outcome.revision
        self._time.read(outcome)
        catalog = CatalogRead(outcome.revision_of(CATALOG), outcome.revision, asked_us)

        if outcome.revision_of(ASSIGNED) != self._assigned_revision:
            self._take(outcome if ASSIGNMENT in keys else await self._meta.transact(read=[ASSIGNMENT]))
        self._health.heartbeat_written(sent_us)  # Only now: it vouches for the assignment too.
        self._see(outcome, asked_us)
        if not self._gate.is_open:
            self._gate.look(self._health.heartbeats().values(), self._down(), self._clock.monotonic_us())
            if self._gate.is_open:
                self._news.set()
        if self._assignment.assigner != self._membership.name:
            self._assigner = None
        if not reads_all and self._should_assign():
            outcome = await self._meta.transact(read=[REMOVED, *_FOR_ASSIGNING])
            self._see(outcome, asked_us)
        if self._should_assign():
            await self._assign(outcome)
        return catalog

    def _should_assign(self) -> bool:
        """We are the assigner, or have not seen a live one that knows who can read the ledgers."""
        name = self._assignment.assigner
        its = self._health.heartbeats().get(name)
        if name == self._membership.name or not its or self._health.of_server(name) is Health.DOWN:
            return True
        return self._gate.is_open and its.reads_format < LATEST_FORMAT

    def _down(self) -> set[str]:
        return {name for name in self._health.heartbeats() if self._health.of_server(name) is Health.DOWN}

    def _heartbeat(self) -> Heartbeat:
        now, me, reports = self._time.now(), self._membership.identity, self._workers.reports().values()
        owners = tuple(report.member for report in reports if report.member)
        loads = {shard: load for report in reports for shard, load in report.shards.items()}
        contact = self._health.contact
        return Heartbeat(
            name=me.name,
            api_url=me.api_url,
            ingest_address=me.ingest_address,
            pid=me.pid,
            data_dir=me.data_dir,
            zone=me.zone,
            since_revision=self._since_revision if self._gate.is_open else 0,
            has_time=now is not None and self._since_revision > 0,
            able=any(owner.able for owner in owners),
            loads=dict(islice(loads.items(), MAX_SHARDS)),
            at_us=now and now.middle_us,
            bookmark=self._time.bookmark(),
            owners=owners if self._gate.takes_shards(self._assignment) else (),
            reader_fails=self._readers.failing or contact.bucket_works is False,
            cannot_call=tuple(sorted(contact.apart.union(*(report.cannot_call for report in reports)))),
            kept_out=tuple(sorted({tag for report in reports for tag in report.kept_out})),
            door_lag_s=self._workers.lag_s("door"),
            takes_nodes="door" not in self._workers.lacking() and not self._membership.has_expired(now),
            reads_format=LATEST_FORMAT,
            writes_format=LATEST_FORMAT if self._gate.is_open else 0,
        )

    def _see(self, outcome: Outcome, asked_us: int | None) -> None:
        if self._membership.name in _removed_in(outcome):
            raise RemovedError(self._membership.name)
        self._health.saw(_heartbeats_in(outcome), asked_us)

    def _take(self, outcome: Outcome) -> None:
        entry = outcome.entries.get(ASSIGNMENT)
        self._assignment = decode_assignment(entry.value) if entry else Assignment()
        self._assigned_revision = outcome.revision_of(ASSIGNMENT)
        self._health.redial_us = self._assignment.redial_us
        me = self._assignment.members.get(self._membership.name)
        if me and not me.live:  # It may not know of its own absence, if its clock stood still meanwhile.
            self._since_revision = 0
        if me and me.able and self._time.now():
            self._starting = False

    async def _assign(self, outcome: Outcome) -> None:
        """Given a read of every heartbeat."""
        last, heartbeats = self._assignment, self._health.heartbeats()
        self._assigner = self._assigner or Assigner(self._membership.name, starting=self._starting)
        down = self._down() | {  # An earlier verdict stands until the heartbeat moves.
            name
            for name, server in last.servers.items()
            if not server.live and outcome.revision_of(SERVERS + name) < self._assigned_revision
        }
        splits = [key.removeprefix(SPLITS) for key in outcome.entries if key.startswith(SPLITS)]
        splits = splits if self._catalog.restoration.done else []  # The restore still writes their heads.
        now = self._time.now()
        sealing = now is not None and is_sealing(self._catalog.records.values(), now.middle_us)
        new = self._assigner.next(
            last,
            heartbeats,
            down,
            self._catalog.clusters() | await self._leavers.find(last, self._clock.monotonic_us()),
            self._clock.monotonic_us(),
            sealing,
            split={*splits, *map(cluster_of, splits)},
            in_bucket=self._health.contact.bucket_works is not None,
            homes=homes_in(outcome),
            experiments=now and experiments_on(self._catalog.records.values(), now.middle_us),
        )
        new = msgspec.structs.replace(new, removed=_removed_in(outcome))
        if new != last:
            put = {ASSIGNMENT: msgspec.msgpack.encode(new), ASSIGNED: b""}
            expect = {ASSIGNMENT: self._assigned_revision}
            self._take(await self._meta.transact(expect=expect, put=put, read=[ASSIGNMENT]))
            for name, server in self._assignment.servers.items():
                if server.live and not server.able and last.servers.get(name, server).able:
                    log.warning("server %s gets no shards: %s", name, _why_unable(name, heartbeats))


def _why_unable(name: str, heartbeats: Mapping[str, Heartbeat]) -> str:
    if (its := heartbeats.get(name)) and not its.able:
        return "its owners lack the time, or cannot store" if its.owners else "none of its owners runs"
    count = sum(name in each.cannot_call for each in heartbeats.values())
    return f"{count} servers cannot call it" if count else "it waits for the others, or for its upgrade"


def _removed_in(outcome: Outcome) -> tuple[str, ...]:
    return tuple(sorted(key.removeprefix(REMOVED) for key in outcome.entries if key.startswith(REMOVED)))


def _heartbeats_in(outcome: Outcome) -> dict[str, tuple[Heartbeat, int]]:
    """With their revisions. A removed server of an earlier release still writes its own."""
    return {
        name: (decode_heartbeat(entry.value), entry.revision)
        for key, entry in outcome.entries.items()
        if key.startswith(SERVERS) and key.count("/") == 1  # Stored format 1 has keys for workers too.
        if REMOVED + (name := key.removeprefix(SERVERS)) not in outcome.entries
    }
