"""etcd is lost under load, twice, at some step of a commit, and the install is rebuilt from its packs.

Before that, an owner is paused with a seal in hand until another has taken over, so it stores a fenced tail.
In half of the seeds, retention deletes the logs' early segments meanwhile.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from switchback.backup.all_packs import OnDisks
from switchback.backup.log_ends import refs_in
from switchback.backup.open_install import OWNER
from switchback.backup.rebuild import from_packs
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.log.chain import HEADS, decode_head
from switchback.log.retention import Retention
from switchback.metadata.store import Outcome
from switchback.segments.expiry import Expiry
from switchback.segments.layout import Layout
from switchback.segments.store import Peer
from switchback.server.catalog.copies import Copier
from switchback.server.catalog.restore_state import RESTORE, restoration_in
from verification.simulation import meta
from verification.simulation.disk import SimulatedDisk
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.servers import STEPS, Install, Machine, Server
from verification.simulation.world import StuckError, World

_CLUSTERS = ["cache-01", "cache-02"]


async def lose_etcd(world: World) -> None:
    random, install = world.random, world.install
    keepers = [equip(machine) for machine in install.machines.values()]
    await world.started()
    if random.random() < 0.5:
        await install.machines["s1"].server.process.spawn(keepers[0].keep_for(6 * SECOND_US))
    await world.users.write("create", world.experiment("alpha", _CLUSTERS, block_us=SECOND_US, blocks=60))
    for name in "beta", "gamma":
        await world.users.write("create", world.experiment(name, _CLUSTERS[:1], blocks=10))
        for cluster in _CLUSTERS * 2:
            world.node(cluster)
        await asyncio.sleep(random.choice([0, 3, 9]))
        if random.random() < 0.5:
            await world.users.halt(name)
        await _strike(world)
        await _rebuild(world)
        await asyncio.sleep(random.choice([1.5, 4]))


def equip(machine: Machine) -> Retention:
    """With what `server.app` runs beside the core."""
    install, server, core = machine.install, machine.server, machine.server.core
    copier = Copier(core.catalog, server.meta, server.store, lambda: core.is_senior, server.store.losses)
    keeper = Retention(server.meta, server.store, core.time.now, machine.clock.monotonic_us)
    install.evidence.deleted.append(deleted := SimulatedDisk(install.random))

    async def expire(expiry: Expiry) -> None:
        copier.follow(expiry)
        gone = {pack: file for pack, file in machine.disk.durable.items() if expiry.covers(pack)}
        install.evidence.counts["rebuild.packs_expired"] += len(gone.keys() - deleted.durable.keys())
        deleted.durable |= gone
        await server.store.expire(expiry)

    for duty in copier.run(), keeper.run(expire):
        server.process.watch(server.process.spawn(duty))
    return keeper


async def _at(world: World, step: str, befall: Callable[[Machine], object], within_s: float) -> None:
    sprung = asyncio.get_running_loop().create_future()
    world.install.traps[step] = lambda machine: sprung.set_result(befall(machine))
    await asyncio.wait([sprung], timeout=within_s)
    world.install.traps.clear()


async def _strike(world: World) -> None:
    random, machines = world.random, list(world.install.machines.values())
    heals = []

    def end_etcd(machine: Machine) -> None:
        heals.append(world.network.cut(("s",), (meta.PLACE,)))
        if random.random() < 0.5:
            machine.server.process.kill()
            machine.disk.lose_power()

    if len(machines) > 1 and random.random() < 0.7:
        step = random.choice(["seal.drafted", "seal.stored", "split.stored"])
        await _at(world, step, lambda machine: machine.server.process.pause(), 6)
        await _at(world, "claim.sent", lambda _: None, 10)
    await _at(
        world, random.choice([s for s in STEPS if not s.startswith(("catalog", "assign"))]), end_etcd, 3
    )
    end_etcd(machines[0])
    for machine in machines:
        if not machine.server.process.dead:
            machine.server.process.resume()
    await asyncio.sleep(random.choice([0.2, 1]))
    for machine in machines:
        machine.server.process.kill()
        machine.disk.lose_power()
    if len(machines) > 1 and not world.install.damages and random.random() < 0.5:
        world.install.damages += 1
        random.choice(machines).disk.restore({})
    world.evidence.note("FAULT etcd is lost")
    for heal in heals:
        heal()


async def start_empty(world: World) -> None:
    install, metadata = world.install, world.install.metadata
    await asyncio.sleep(LONGEST_DELAY_S + 1)  # No request to the old etcd can reach a new one.
    metadata.entries.clear()
    metadata.revision = 1
    for machine in install.machines.values():
        machine.start()
        machine.server.core.catalog.closes_empty_store = True
        machine.server.core.time.replace_install()
        equip(machine)
    await world.started()


async def _rebuild(world: World) -> None:
    install, counts, metadata = world.install, world.evidence.counts, world.install.metadata
    before = metadata.read(HEADS)
    await start_empty(world)
    server = install.machines["s1"].server

    async def run() -> None:
        try:
            rebuilt = await from_packs(Operator(server), packs_of(install), "", False, "operator")
        except InputError as error:
            raise StuckError(f"the rebuild is refused: {error}") from error
        if rebuilt.outdated:
            raise StuckError(f"the rebuild ends {rebuilt.outdated}")

    with suppress(TimeoutError):
        await asyncio.wait_for(server.process.spawn(run()), world.random.uniform(0, 1))
    await asyncio.sleep(1)  # Its last transaction may still land.
    if not restoration_in(Outcome(True, 0, metadata.read(RESTORE))).done:
        counts["rebuild.interrupted"] += 1
        await server.process.spawn(run())
    world.evidence.note("HEALING by a rebuild")
    counts["rebuild.done"] += 1
    for head in (decode_head(write.value) for write in metadata.writes if write.key.startswith(HEADS)):
        for ref in refs_in(head) if head.owner == OWNER else ():  # The put of its step may not have returned.
            world.evidence.syncs.setdefault(ref, install.copies(ref))
    for key, entry in before.items():
        old, new = decode_head(entry.value), decode_head(metadata.entries.get(key, entry).value)
        counts["rebuild.took_uncommitted_step"] += old.tail != new.tail
        counts["rebuild.took_unpublished_reports"] += old.reports != new.reports


def packs_of(install: Install) -> OnDisks:
    server, peers = install.machines["s1"].server, [Peer(name, name, True) for name in install.machines]
    replicas = {peer.name: server.to(peer) for peer in peers}
    return OnDisks(server.store, replicas, Layout.of(peers, install.copies_needed))


class Operator:
    def __init__(self, server: Server) -> None:
        self._server, self.put = server, server.store.put

    async def now_us(self) -> int:
        return self._server.core.catalog.known_now().high_us

    async def await_time(self, time_us: int) -> None:
        await asyncio.sleep(max(0, time_us - await self.now_us()) / SECOND_US)

    async def await_written_out(self, progress: object) -> None:
        """Its disks sync."""

    async def transact(self, **call: Any) -> Outcome:
        return await self._server.meta.transact(**call)
