"""What can go wrong. Each fault is a coroutine that undoes itself, at the latest when the world heals.

The budget: any number of processes, links and clocks may fail at once, but a disk loses data only while
every other disk has all of its own. The metadata store never loses a write.
"""

import asyncio
import contextlib
import contextvars
from collections.abc import Callable, Coroutine
from typing import Any

from switchback.clock import SECOND_US
from switchback.node.spool.spool import DEFAULT_SPOOL_BYTES, MIN_SPOOL_BYTES
from switchback.segments.store import Ref
from verification.simulation import meta
from verification.simulation.clocks import true_us
from verification.simulation.network import EVERYONE, Side
from verification.simulation.nodes import NODE_DRIFT_PPM, Node
from verification.simulation.servers import STEPS, Machine
from verification.simulation.world import World

Fault = Callable[[], Coroutine[Any, Any, None]]


class Faults:
    def __init__(self, world: World, clusters: list[str], tasks: asyncio.TaskGroup) -> None:
        self.healed = asyncio.Event()
        self._world = world
        self._random = world.random
        self._install = world.install
        self._network = world.network
        self._machines = list(world.install.machines.values())
        self._clusters = clusters
        self._tasks = tasks

    def all(self) -> list[Fault]:
        servers = [self.server, self.server, self.all_servers, self.trap, self.trap, self.trap, self.clock]
        links = [self.partition, self.partition, self.cluster_outage, self.trouble, self.trouble]
        repeats = [self.echo, self.echo, self.replay]
        disks = [self.disk_loses_data, self.disk_refuses]
        nodes = [self.node_dies, self.node_pauses, self.churn, self.overflow, self.node_ails, self.mark]
        machines = [self.spool_copied, self.node_cloned, self.node_frozen, self.node_slewed]
        return [*servers, *links, *repeats, *disks, *nodes, *machines]

    def _note(self, name: str, detail: object = "") -> None:
        self._world.evidence.counts[name] += 1
        self._world.evidence.note(f"FAULT {name} {detail}")

    async def _lasts(self, what: str) -> None:
        """Half are brief. The rest reach past takeovers, leases and `missing_after`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._random.uniform(0, self._random.choice([1, 3, 6, 16]))):
                await self.healed.wait()
        self._world.evidence.note(f"end of: {what}")

    def _machine(self) -> Machine:
        shards = [shard for cluster in self._clusters for shard in self._install.shards_of(cluster)]
        owner = self._install.owner(self._random.choice(shards))
        anyone = self._random.choice(self._machines)
        return self._random.choice([owner or self._machines[0], self._install.assigner() or anyone, anyone])

    def _node(self) -> Node | None:
        return self._random.choice(
            [n for n in self._world.nodes if n.serving and n.process.running] or [None]
        )

    def _strike(self, machine: Machine, how: str) -> Coroutine[Any, Any, None]:
        """Takes effect at once. Returns the recovery."""
        process = machine.server.process
        undo: list[Callable[[], None]] = []
        if how in ("power_loss", "isolation"):
            undo.append(self._network.cut((machine.name,), EVERYONE))
        if how in ("crash", "power_loss"):
            process.kill()
            undo.append(machine.start)
        if how == "power_loss":
            machine.disk.lose_power()
            machine.clock.booted_us = self._random.randrange(1 << 40)
        if how == "pause":
            process.pause()
            undo.append(process.resume)

        async def recover() -> None:
            await self._lasts(f"{how} of {machine.name}")
            for act in undo:
                act()

        return recover()

    async def server(self) -> None:
        machine = self._machine()
        how = self._random.choice(["crash", "power_loss", "pause", "pause", "isolation", "stop"])
        self._note(f"server.{how}", machine.name)
        if how == "stop":
            await asyncio.wait([machine.server.terminate()], timeout=3)
            how = "crash"
        await self._strike(machine, how)

    async def all_servers(self) -> None:
        how = self._random.choice(["crash", "power_loss", "pause"])
        self._note(f"all_servers.{how}")
        await asyncio.gather(*(self._strike(machine, how) for machine in self._machines))

    async def trap(self) -> None:
        how = self._random.choice(["crash", "crash", "power_loss", "pause", "isolation"])
        await self.trap_at(self._random.choice(STEPS), how)

    async def trap_at(self, step: str, how: str) -> None:
        def spring(machine: Machine) -> None:
            self._note(f"{how}@{step}", machine.name)
            contextvars.Context().run(self._tasks.create_task, self._strike(machine, how))  # Outlives it.

        self._install.traps[step] = spring
        if step.startswith(("claim", "assignment")):
            await self.server()

    async def clock(self) -> None:
        clock = (machine := self._machine()).clock
        step_us = self._random.choice([-1, 1]) * self._random.choice([300_000, 2 * SECOND_US, 8 * SECOND_US])
        self._note("server.clock_step", f"{machine.name} by {step_us} us")
        clock.wall_error_us += step_us
        await self._lasts(f"clock step of {machine.name}")
        clock.wall_error_us -= step_us

    async def _cut(self, name: str, sources: Side, targets: Side) -> None:
        one_way = self._random.random() < 0.5
        if self._random.random() < 0.5:
            sources, targets = targets, sources
        what = f"{sources} {'->' if one_way else '<->'} {targets}"
        self._note(name + ".one_way" * one_way, what)
        heal = self._network.cut(sources, targets, one_way=one_way)
        await self._lasts(f"{name} {what}")
        heal()

    async def partition(self) -> None:
        one, other, node = (self._machine().name,), (self._machine().name,), self._node()
        sides = [
            (one, other),
            (one, ("s",)),
            (one, (meta.PLACE,)),
            (one, ("cache",)),
            (("s",), (meta.PLACE,)),
        ]
        await self._cut(
            "partition", *self._random.choice([*sides, ((node.place if node else "user",), ("s",))])
        )

    async def cluster_outage(self) -> None:
        cluster = self._random.choice(self._clusters)
        self._tasks.create_task(self._join(cluster))
        await self._cut("cluster_outage", (cluster,), ("s",))

    async def trouble(self) -> None:
        self._network.trouble = self._random.choice([0.01, 0.03, 0.1, 0.3])
        self._note("trouble", self._network.trouble)
        await self._lasts("trouble")
        self._network.trouble = 0

    async def echo(self) -> None:
        self._network.echo = self._random.choice([0.1, 0.5])
        self._note("echo", self._network.echo)
        await self._lasts("echo")
        self._network.echo = 0

    async def replay(self) -> None:
        node = self._random.choice(self._world.nodes)
        self._note("connection.replayed", node.place)
        with contextlib.suppress(OSError):
            await node.replay()

    def _may_lose_data(self) -> bool:
        install = self._install
        if len(self._machines) == 1:
            return False
        spanning = any(not p.dead and damages < install.damages for p, damages in install.puts.values())
        return not spanning and all(install.copies(ref) >= 3 for ref in self._at_risk())

    def _at_risk(self) -> list[Ref]:
        """Segments whose put began before the last damage."""
        return [ref for ref, damages in self._install.stored.items() if damages < self._install.damages]

    async def disk_loses_data(self) -> None:
        machine, random = self._machine(), self._random
        disk = machine.disk
        how = random.choice(["emptied", "rolled_back", "corrupted", "truncated"])
        if how == "rolled_back":
            backup = disk.snapshot()
            await self._lasts(f"backup of {machine.name}")
        files = [name for name, file in disk.durable.items() if file]
        if not (files and self._may_lose_data()):
            return
        self._note(f"disk.{how}", machine.name)
        if self._install.damages:
            self._note("disk.another_after_repair")
        self._install.damages += 1
        if how == "corrupted":
            for name in random.choices(files, k=5):
                disk.corrupt(name, random.randrange(len(disk.durable[name])))
            return
        recovery = self._strike(machine, "crash")
        if how == "truncated":
            disk.truncate(name := random.choice(files), random.randrange(len(disk.durable[name])))
        else:
            disk.restore(backup if how == "rolled_back" else {})
        await recovery

    async def disk_refuses(self) -> None:
        how, value = self._random.choice(
            [("others_bytes", 1 << 30), ("syncs_fail", True), ("reads_fail", True), ("sync_s", 1.5)]
        )
        machine = self._machine()
        name = {"others_bytes": "full", "sync_s": "slow"}.get(how, how)
        if (usual := getattr(machine.disk, how)) != value:
            self._note(f"disk.{name}", machine.name)
            setattr(machine.disk, how, value)
            await self._lasts(f"disk.{name} of {machine.name}")
            setattr(machine.disk, how, usual)

    async def _join(self, cluster: str) -> None:
        await self._lasts(f"the wait for a new node in {cluster}")
        spool_bytes = self._random.choice([MIN_SPOOL_BYTES, DEFAULT_SPOOL_BYTES])
        self._world.node(cluster, cache=self._random.random() < 0.3, spool_bytes=spool_bytes)

    async def node_dies(self) -> None:
        if node := self._node():
            how = self._random.choice(["crash", "crash", "power_loss", "gone_for_good"])
            self._note(f"node.{how}", node.place)
            node.lose_power() if how == "power_loss" else node.crash()
            self._tasks.create_task(self._join(node.client.cluster))
            node.client.abandoned = how == "gone_for_good"
            await self._adopt(node)

    async def _adopt(self, node: Node) -> None:
        while not (node.finished or node.client.abandoned):
            await self._lasts(f"the wait for an adopter of {node.place}")
            self._note("node.adopted", node.place)
            node.adopt()
            if self._random.random() < 0.7:
                return
            await asyncio.sleep(self._random.uniform(0, 0.6))
            self._note("node.adopter_crash", node.place)
            node.crash()

    async def node_pauses(self) -> None:
        if node := self._node():
            self._note("node.pause", node.place)
            node.process.pause()
            await self._lasts(f"pause of {node.place}")
            node.process.resume()

    async def spool_copied(self) -> None:
        if node := self._node():
            self._note("node.spool_copied", node.place)
            if self._random.random() < 0.5:
                self._tasks.create_task(self._cut("partition", (node.place,), ("s",)))
                await asyncio.sleep(self._random.uniform(0, 3))
            if node.serving:
                await node.pass_on_copy(elsewhere=self._random.random() < 0.5)

    async def node_cloned(self) -> None:
        if (node := self._node()) and not node.folder.full:
            self._note("node.cloned", node.place)
            node.clone()

    async def node_frozen(self) -> None:
        if node := self._node():
            self._note("node.frozen", node.place)
            node.client.clock_lied, began_us = True, true_us()
            node.client.lies.append(lie := [began_us])
            node.process.pause()
            await self._lasts(f"freeze of {node.place}")
            node.clock.hold_back(true_us() - began_us)
            lie.append(true_us())
            node.process.resume()

    async def node_slewed(self) -> None:
        if (node := self._node()) and abs(node.clock.drift_ppm) <= NODE_DRIFT_PPM:
            clock, by_ppm = node.clock, self._random.choice([-83_333, 83_333])
            self._note("node.slewed", f"{node.place} by {by_ppm} ppm")
            node.client.clock_lied = True
            node.client.lies.append(lie := [true_us()])
            clock.slew(by_ppm)
            await self._lasts(f"slew of {node.place}")
            clock.slew(-by_ppm)
            lie.append(true_us())

    async def churn(self) -> None:
        if node := self._node():
            self._note("node.exit", node.place)
            self._tasks.create_task(self._join(node.client.cluster))
            node.close(self._random.choice([0.05, 2]))
            await self._world.until("the node exits", lambda: node.process.dead, 3, 0.1)
            await self._adopt(node)

    async def overflow(self) -> None:
        node = self._world.node(self._random.choice(self._clusters), spool_bytes=MIN_SPOOL_BYTES)
        self._note("node.overflow", node.place)
        await asyncio.sleep(self._random.uniform(0, 1))
        for _ in range(4):
            if node.serving and node.process.running:
                node.record(40, padding=64)
            await asyncio.sleep(self._random.uniform(0, 0.3))

    async def node_ails(self) -> None:
        if node := self._node():
            how = (
                "flips_fail"
                if node.in_force is not None
                else self._random.choice(["disk_full", "clock_step"])
            )
            self._note(f"node.{how}", node.place)
            folder = node.folder
            node.flips_fail, folder.full = how == "flips_fail", how == "disk_full"
            node.clock.wall_error_us += self._random.randint(-60 * SECOND_US, 60 * SECOND_US)
            await self._lasts(f"{how} of {node.place}")
            node.flips_fail = folder.full = False

    async def mark(self) -> None:
        await self._world.users.mark(
            self._random.choice(self._world.nodes).client, self._random.random() < 0.5
        )
