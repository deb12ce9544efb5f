"""Following a Valkey cluster, or a primary and its replicas, and keeping a driver on each of its servers.

Each server is a cache of its own in the ledger. The deployment is one more, which serves nothing itself, and
says so only for spans in which every server was known and had a driver. So while a server could be serving
unseen, the cluster's measurements are excluded, and no block seals ahead of a server that has just joined.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from pathlib import Path

import msgspec

from switchback.agent.state_dir import StateDir
from switchback.agent.stream import AgentStream
from switchback.agent.targets.membership import Membership
from switchback.agent.targets.observer import SERVES_NOTHING, Look, Observer, digest_of
from switchback.agent.targets.specs import ValkeySpec
from switchback.agent.targets.target import Reading
from switchback.agent.targets.valkey.second_opinions import SecondOpinions
from switchback.agent.targets.valkey.topology import MAX_MEMBERS, Contact, Deployment, Topology
from switchback.clock import SECOND_US
from switchback.durable import write_secret
from switchback.errors import UnavailableError
from switchback.hedge import first_answer
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheAnswer, CacheState

LOOK_EVERY_S = 0.5
_NEXT_CONTACT_S = 0.25
SENTINEL_LEARNS_US = 12 * SECOND_US
"""It asks the primary for its replicas every ten seconds."""

Drive = Callable[[str, ValkeySpec, Membership], Coroutine[None, None, None]]

log = logging.getLogger("switchback")


def _read(file: Path) -> Topology:
    try:
        return msgspec.json.decode(file.read_bytes(), type=Topology)
    except FileNotFoundError:
        return Topology(frozenset(), (), frozenset())


class Follower:
    def __init__(
        self,
        deployment: Deployment,
        stream: AgentStream,
        state_dir: StateDir,
        drive: Drive,
        known: Topology | None,
        counts_lookups: bool,
    ) -> None:
        """`known` is what this agent had learned before its folder was deleted."""
        self._deployment = deployment
        self._stream = stream
        self._drive = drive
        self._counts_lookups = counts_lookups
        self.observer = Observer(
            deployment.seed.parameters, int((LOOK_EVERY_S + deployment.seed.timeout_s) * SECOND_US), None
        )
        self._file = state_dir.path / "topology-1.json"
        """So that the next agent needs no seed, and retires the servers that leave in between."""
        self._written = _read(self._file)
        self._topology = known or self._written
        self._contacts = {each: Contact(deployment, each) for each in (None, *self._topology.contacts)}
        """The one that last answered comes first."""
        self._opinions = SecondOpinions(deployment)
        self._stranger: Topology | None = None
        """What the seed said at this look, if that was of another deployment."""
        self._complete = True
        """No server can be serving but the topology's members."""
        self._drivers: dict[str, Membership] = {}
        self._left_as: dict[str, Reading] = {}
        """The last reading of each server that the deployment has given up, oldest first."""
        self._recorded: tuple[str, ...] = ()
        """The servers that the ledger is sure to name to the next agent. No other may get treatment."""
        self._inherited = self._has_looked = False
        self._known_since_us: int | None = None
        self._known_until_us = 0
        """An unbroken run of answers, since the last that lost a member."""
        self._problem = ""
        self._stopping = asyncio.Event()

    @property
    def observers(self) -> list[Observer]:
        return [each.observer for each in self._drivers.values() if each.observer and not each.left]

    @property
    def topology(self) -> Topology:
        return self._topology

    def stop(self) -> None:
        self._stopping.set()

    async def run(self) -> None:
        """Return once stopped, and every driver has ended."""
        async with asyncio.TaskGroup() as tasks:
            while not self._stopping.is_set():
                await self._step(tasks)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), LOOK_EVERY_S)
            for membership in self._drivers.values():
                membership.stop.set()

    async def _step(self, tasks: asyncio.TaskGroup) -> None:
        self._start_remembered(tasks)
        began, problem = self._stream.now(), ""
        try:
            await self._look()
        except UnavailableError as error:
            problem = f"Cannot learn which servers it has, so its cluster is excluded: {error}"
            self._known_since_us = None
        else:
            self._follow(tasks)
        if problem != self._problem:
            log.warning("%s", problem or "The deployment's servers are known again.")
        self._problem = problem
        await self._remember()
        if not (self._inherited and began and (ended := self._stream.now())):
            return
        observer = self.observer
        observer.follow(self._stream.grant_state, self._counts_lookups)
        detail, question = problem[:MAX_DETAIL_CHARACTERS], self._stream.question
        answer = CacheAnswer(question.id, (), detail) if question else None
        members = tuple(sorted(self._drivers))
        if answer or not observer.state or observer.state.members != members:
            self._stream.cut_wanted.set()
        observer.state = CacheState(
            ended.low_us,
            "unconfirmed" if problem else None,
            detail,
            answer=answer,
            members=members,
            driven=observer.driven,
            agent=observer.agent,
            instance=digest_of(None if problem else self._topology.identity or None),
        )
        if problem:
            observer.miss(began.low_us, ended.high_us, down=False)
        elif self._complete and len(self.observers) == len(self._topology.members):
            self._known_since_us, self._known_until_us = self._known_since_us or ended.high_us, began.low_us
            observer.see(Look(SERVES_NOTHING, began.low_us, ended.high_us, {}))

    async def _look(self) -> None:
        addresses, self._stranger = list(self._contacts), None
        asks = [partial(asyncio.to_thread, self._ask, each, self._contacts[each]) for each in addresses]
        try:
            winner, topology = await first_answer(asks, _NEXT_CONTACT_S, self._deployment.seed.timeout_s)
        except UnavailableError:
            if (topology_of_seed := self._stranger) is None:
                raise
            self._check_successor(topology_of_seed)
            winner, topology = addresses.index(None), topology_of_seed
        self._has_looked = True
        members, self._complete = self._opinions.members(topology, self._topology.members)
        self._topology = topology._replace(members=members)
        self._contacts = {
            address: self._contacts.get(address) or Contact(self._deployment, address)
            for address in (addresses[winner], None, *topology.contacts)
        }

    def _ask(self, address: str | None, contact: Contact) -> Topology:
        topology = contact.ask()
        if self._topology.ids and not topology.ids & self._topology.ids:
            if address is None:
                self._stranger = topology
            raise UnavailableError(f"{address or 'the seed'} is now part of another deployment")
        return topology

    def _check_successor(self, topology: Topology) -> None:
        """The seed's address may have gone to a stranger, while the old servers are only slow to answer."""
        serving = (
            address
            for address, driver in self._drivers.items()
            if address not in topology.members and not (driver.observer and driver.observer.down)
        )
        if self._has_looked and (old := next(serving, None)):
            raise UnavailableError(
                f"the seed is now part of another deployment, and {old} may still be serving. "
                "To follow the new one, start the agent again."
            )

    def _start_remembered(self, tasks: asyncio.TaskGroup) -> None:
        """They may be owed control, which must not wait until the deployment answers."""
        self._start(tasks, self._topology.members)
        if self._stream.ready and not self._inherited:
            self._inherited = True
            self._start(tasks, state.members if (state := self._stream.first_state) else ())

    def _start(self, tasks: asyncio.TaskGroup, addresses: Iterable[str]) -> None:
        absent_us = (self._known_since_us, self._known_until_us) if self._known_since_us else None
        for address in sorted(set(addresses) - self._drivers.keys()):
            unlisted_us = SENTINEL_LEARNS_US if self._deployment.sentinel else 0
            fellows, left_as = self._drivers.values(), self._left_as.pop(address, None)
            self._drivers[address] = Membership(absent_us, unlisted_us, fellows, left_as, listed=False)
            tasks.create_task(self._run_driver(address))

    async def _run_driver(self, address: str) -> None:
        try:
            await self._drive(address, self._deployment.member(address), self._drivers[address])
        finally:
            gone = self._drivers.pop(address)
            last = (gone.observer and gone.observer.last_reading) or gone.left_as
            if last:
                self._left_as = dict([*self._left_as.items(), (address, last)][-MAX_MEMBERS:])

    def _follow(self, tasks: asyncio.TaskGroup) -> None:
        members = self._topology.members
        self._start(tasks, members)
        if (state := self.observer.state) and self._stream.has_committed(members=state.members):
            self._recorded = state.members
        for address, membership in self._drivers.items():
            membership.listed = address in members and address in self._recorded
            if self._complete and not (address in members or membership.left):
                log.info("%s has left the deployment.", address)
                membership.left, self._known_since_us = True, None
            if membership.left and membership.observer:
                membership.stop.set()

    async def _remember(self) -> None:
        if self._topology != self._written and self._drivers.keys() == self._topology.members:
            with contextlib.suppress(OSError):  # On a full disk, the seed must do.
                await asyncio.to_thread(write_secret, self._file, msgspec.json.encode(self._topology))
                self._written = self._topology
