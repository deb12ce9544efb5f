"""Seeded sequences of backups, restores, rebuilds, give-ups and rollbacks, as the runbook has them.

Between them, nodes join, close and are cut off, disks are damaged, and the operator halts, pauses and
revokes. Commands are interrupted and run again. `repair_record` judges the install after each repair.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from switchback.api.backup import Snapshot
from switchback.api.credentials import token_hash
from switchback.backup.epoch import new_epoch
from switchback.backup.give_up import give_up_in
from switchback.backup.open_install import begin, finish
from switchback.backup.rebuild import from_packs
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.log.chain import HEADS, decode_head
from switchback.metadata.store import Entry, Outcome
from switchback.segments.pack import is_name
from switchback.server.catalog.credentials import Credential
from switchback.server.catalog.new_history import Evidence
from switchback.server.catalog.restore_state import RESTORE, ROLLBACK, ranked, restoration_in, rollback_in
from verification.simulation.clocks import true_us
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.nodes import EXPERIMENTS, Node
from verification.simulation.pausing import unconfirmed
from verification.simulation.rebuilds import Operator, equip, packs_of, start_empty
from verification.simulation.repair_record import RepairRecord
from verification.simulation.servers import Server
from verification.simulation.world import StuckError, World

T = TypeVar("T")

REPAIRS = 4
_CLUSTERS = ["a", "b"]
_LEASE_S = 20
_SETTLES_S = 8


class _Copy(NamedTuple):
    """Of every disk and the metadata, at one moment."""

    at_us: int
    disks: list[dict[str, bytearray]]
    metadata: Outcome


class Repairs:
    def __init__(self, world: World) -> None:
        self._world, self._random, self._install = world, world.random, world.install
        self.record = RepairRecord(world)
        self._names = list(EXPERIMENTS)
        self._heals: dict[Node, Callable[[], None]] = {}
        self._backups: list[_Copy] = []
        self._snapshots: list[_Copy] = []

    async def run(self) -> None:
        for machine in self._install.machines.values():
            equip(machine)
        await self._world.started()
        for cluster in "aaab":  # The first is always there to show a rollback.
            self._world.node(cluster, rate=2)
        for _ in range(REPAIRS):
            await self._go_on()
            await self._everyday()
            await self.record.read()
            repairs = [self._give_up_damage, self._rebuild, self._rebuild_with_damage]
            repairs += [self._restore] * bool(self._backups) + [self._roll_back] * bool(self._snapshots)
            repair = self._random.choice(repairs)
            self._world.evidence.note(f"REPAIR {repair.__name__}")
            self._world.evidence.counts[f"repair.{repair.__name__.lstrip('_')}"] += 1
            await repair()
            if self._random.random() < 0.5:
                await self._stop_one()
        for heal in self._heals.values():
            heal()
        await self._go_on()
        await self.record.check_goes_on()

    async def _go_on(self) -> None:
        """Resume what a repair has paused, and begin a run if none is left."""
        world = self._world
        for record in world.records():
            if record.loss and record.can_resume:
                await asyncio.sleep(max(0, record.loss.leases_end_us - true_us()) / SECOND_US + 1)
            if record.open_pauses:
                self.record.resumes(record.name)
                await world.users.resume(record.name)
        if self._names and all(each.halted_us is not None for each in world.records()):
            fields = {"blocks": 400, "lease_us": _LEASE_S * SECOND_US, "missing_after_us": 10 * SECOND_US}
            await world.users.write("create", world.experiment(self._names.pop(0), _CLUSTERS, **fields))

    async def _everyday(self) -> None:
        acts: list[Callable[[], Awaitable[None]]] = [self._copy, self._join, self._close, self._cut_or_heal]
        for act in self._copy, *self._random.choices([*acts, self._revoke, self._stop_one], k=3):
            await asyncio.sleep(self._random.uniform(1, 5))
            await act()
        if self._random.random() < 0.5:  # So only the last steps know of it.
            await self._join()
            self._cut(self._world.nodes[-1])
        await asyncio.sleep(self._random.choice([0.1, 2]))

    async def _copy(self) -> None:
        metadata, disks = self._install.metadata, [each.disk for each in self._install.machines.values()]
        outcome = Outcome(True, metadata.revision, dict(metadata.entries))
        copy = _Copy(true_us(), [disk.snapshot() for disk in disks], outcome)
        self._backups.append(copy)
        self._snapshots.append(copy)
        await asyncio.sleep(3)  # So some node has an answer that the copy lacks.

    async def _join(self) -> None:
        self._world.node(self._random.choice(_CLUSTERS), rate=2)
        await asyncio.sleep(1.5)

    async def _close(self) -> None:
        if nodes := [node for node in self._world.nodes[1:] if node.serving]:
            self._random.choice(nodes).close(None)

    async def _cut_or_heal(self) -> None:
        if (node := self._random.choice(self._world.nodes[1:])) in self._heals:
            self._heals.pop(node)()
        else:
            self._cut(node)

    def _cut(self, node: Node) -> None:
        self._world.evidence.note(f"FAULT {node.place} is cut off")
        self._heals[node] = self._world.network.cut((node.place,), ("s",))

    async def _revoke(self) -> None:
        leaked = Credential(sha256=token_hash(str(self._random.random())), role="reader")
        catalog = self._server.core.catalog
        await self._on_server(catalog.change_credentials(lambda _: [leaked]))
        if self._random.random() < 0.5:
            await self._copy()
        await self._on_server(catalog.change_credentials(lambda _: catalog.access.revoke(leaked.id)))
        await asyncio.sleep(2)  # The command waits for its copy in the packs.
        self.record.revoked(leaked.id)

    async def _stop_one(self) -> None:
        world = self._world
        if not (names := [each.name for each in world.records() if each.halted_us is None]):
            return
        name = self._random.choice(names)
        if len(self._names) > 1 and self._random.random() < 0.3:
            await world.users.halt(name)
            await asyncio.sleep(2)
            self.record.halted(name)
        elif pause := await world.users.pause(name):
            await asyncio.sleep(4)
            self.record.paused(name, pause.id, is_confirmed=await unconfirmed(world, name, pause) == [])
            await asyncio.sleep(5)

    async def _give_up_damage(self) -> None:
        await self._servers_die()
        self._damage()
        await self._servers_start()
        await self._give_up()
        await self.record.check()

    async def _rebuild(self, may_lose: bool = False) -> None:
        await self._servers_die()
        if may_lose:
            self._damage()
            self.record.may_show_rollback = True
        await start_empty(self._world)

        def rebuild(accept_loss: bool) -> Coroutine[Any, Any, object]:
            return from_packs(Operator(self._server), packs_of(self._install), "", accept_loss, "operator")

        try:
            await self._open_by(lambda: rebuild(accept_loss=False))
        except InputError as error:
            if not may_lose:
                raise StuckError(f"the rebuild is refused: {error}") from error
            self._world.evidence.counts["repair.refused"] += 1
            await self._open_by(lambda: rebuild(accept_loss=True))
            self.record.accept_loss()
            self._snapshots.clear()
        await self._give_up()
        await self.record.check()

    async def _rebuild_with_damage(self) -> None:
        await self._rebuild(may_lose=True)

    async def _restore(self) -> None:
        backup = self._random.choice(self._backups)
        await self._servers_die()
        self._put_back([{name: file for name, file in its.items() if is_name(name)} for its in backup.disks])
        await start_empty(self._world)
        stored = backup.metadata
        snapshot = Snapshot(
            install="",
            restored_us=0,
            revision=ranked(stored.revision, restoration_in(stored), rollback_in(stored)),
            at_us=backup.at_us,
            entries={
                key: each.value for key, each in stored.entries.items() if key not in (RESTORE, ROLLBACK)
            },
        )

        async def restore() -> None:
            target, packs = Operator(self._server), packs_of(self._install)
            await packs.relist()
            begun = await begin(target, "a backup", Evidence(backup.at_us, highest_rank=snapshot.revision))
            ended, _ = await new_epoch(target, packs, snapshot, restoration_in(begun).at_us)
            await finish(target, begun, ended, "operator", "")

        await self._open_by(restore)
        self._went_back_to(backup)
        self._snapshots.clear()  # Nodes of a later opening cannot show a rollback to an earlier one.
        self.record.restored(backup.at_us)
        await self._give_up()
        await self.record.check()

    async def _roll_back(self) -> None:
        snapshot, metadata = self._random.choice(self._snapshots), self._install.metadata
        await self._servers_die()
        self._put_back(snapshot.disks)
        metadata.entries, metadata.revision = (
            dict[str, Entry](snapshot.metadata.entries),
            snapshot.metadata.revision,
        )
        await self._servers_start()
        self._went_back_to(snapshot)
        self.record.rolled_back(snapshot.at_us)
        await asyncio.sleep(_SETTLES_S)
        await self.record.check()

    def _went_back_to(self, copy: _Copy) -> None:
        for copies in self._backups, self._snapshots:
            copies[:] = [each for each in copies if each.at_us <= copy.at_us]

    async def _give_up(self) -> None:
        def give_up() -> Coroutine[Any, Any, Any]:
            return give_up_in(Operator(self._server), packs_of(self._install), True, "operator")

        if self._random.random() < 0.3:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._on_server(give_up()), self._random.uniform(0, 1))
            self.record.accept_loss()  # An interrupted command has not said what it gave up.
            await asyncio.sleep(1)
        self.record.given_up(await self._on_server(give_up()))
        await asyncio.sleep(_SETTLES_S)

    def _damage(self) -> None:
        """Every copy of a log's last step, or of some whole packs."""
        disks, heads = (
            [each.disk for each in self._install.machines.values()],
            self._install.metadata.read(HEADS),
        )
        if self._random.random() < 0.5 and heads:
            ref = decode_head(self._random.choice(list(heads.values())).value).tail
            for disk in (disk for disk in disks if ref and disk.holds(ref)):
                assert ref
                disk.corrupt(ref.pack, ref.offset + ref.size // 2)
            return
        names = sorted({name for disk in disks for name in disk.durable if name.startswith("raw")})
        gone = self._random.sample(names, max(1, len(names) // 5))
        self._put_back(
            [{name: file for name, file in disk.durable.items() if name not in gone} for disk in disks]
        )

    def _put_back(self, disks: list[dict[str, bytearray]]) -> None:
        for machine, files in zip(self._install.machines.values(), disks, strict=True):
            machine.disk.restore(files)

    async def _servers_die(self) -> None:
        for machine in self._install.machines.values():
            machine.server.process.kill()
            machine.disk.lose_power()
        await asyncio.sleep(LONGEST_DELAY_S + 1)

    async def _servers_start(self) -> None:
        for machine in self._install.machines.values():
            machine.start()
            equip(machine)
        await self._world.started()

    async def _open_by(self, command: Callable[[], Coroutine[Any, Any, object]]) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._on_server(command()), self._random.uniform(0, 2))
        await asyncio.sleep(1)  # Its last transaction may still land.
        if not restoration_in(Outcome(True, 0, self._install.metadata.read(RESTORE))).done:
            self._world.evidence.counts["repair.interrupted"] += 1
            await self._on_server(command())

    @property
    def _server(self) -> Server:
        return self._install.machines["s1"].server

    async def _on_server(self, work: Coroutine[Any, Any, T]) -> T:
        return await self._server.process.spawn(work)
