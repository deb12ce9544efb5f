"""An install, its nodes and its users, and what must come true once every fault has ended."""

import asyncio
from collections.abc import Callable, Sequence
from random import Random
from typing import Any

import msgspec

from switchback.clock import SECOND_US
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import ExperimentRecord
from verification.simulation.clocks import true_us
from verification.simulation.evidence import Evidence
from verification.simulation.network import Network
from verification.simulation.nodes import Node
from verification.simulation.rawlog import Stored
from verification.simulation.servers import Install
from verification.simulation.users import Users

SEALS_WITHIN_S = 40
"""Of the last block's end, on top of the longest `missing_after`, in a healed world."""
CLOSES_WITHIN_S = 30
REPAIRS_WITHIN_S = 150


class StuckError(Exception):
    """Something that must happen did not."""


class World:
    def __init__(self, seed: int, servers: int = 3, zones: Sequence[str] = "") -> None:
        self.random = Random(seed)
        self.evidence = Evidence()
        self.network = Network(self.random, self.evidence.counts)
        self.install = Install(servers, self.random, self.network, self.evidence, zones)
        self.users = Users(self.install)
        self.nodes: list[Node] = []

    def node(self, cluster: str, **options: Any) -> Node:
        return Node(self.install, self.nodes, cluster, **options)

    def experiment(self, name: str, clusters: list[str], **fields: Any) -> Experiment:
        usual = Experiment(
            name=name,
            weights=dict.fromkeys(clusters, 1.0),
            start_us=true_us() + SECOND_US,
            block_us=2 * SECOND_US,
            washout_us=0,
            blocks=4,
            seed=self.random.getrandbits(32),
            primary="value",
            metrics={"value": Metric("lower")},
            control={name: "old"},
            treatment={name: "new"},
        )
        return msgspec.structs.replace(usual, **fields)

    def records(self) -> list[ExperimentRecord]:
        entries = self.install.metadata.read("experiments/").values()
        return [msgspec.json.decode(entry.value, type=ExperimentRecord) for entry in entries]

    async def until(
        self, what: str, done: Callable[[], object], within_s: float, step_s: float = 0.5
    ) -> None:
        deadline_us = true_us() + within_s * SECOND_US
        while not done():
            if true_us() > deadline_us:
                raise StuckError(f"not within {within_s:g} s: {what}")
            await asyncio.sleep(step_s)

    async def started(self) -> None:
        cores = [machine.server.core for machine in self.install.machines.values()]
        await self.until("the servers start", lambda: all(core.ready for core in cores), 10, 0.1)
        await asyncio.sleep(1.5)

    def unsealed(self) -> list[tuple[str, str, int]]:
        """Blocks that no reader has seen."""
        seen = {(seal.plan.experiment, seal.cluster, seal.plan.block) for _, seal in self.evidence.seen}
        return [
            (record.name, cluster, block)
            for record in self.records()
            for version, blocks in record.spans()
            for cluster in version.experiment.weights
            for block in blocks
            if (record.name, cluster, block) not in seen
        ]

    async def all_seal(self) -> None:
        """Only an operator can end the wait for a stream whose spool is gone, short of `missing_after`."""
        deadline_us = max([true_us(), *(h.end_us for h in self.records())]) + SEALS_WITHIN_S * SECOND_US
        while unsealed := self.unsealed():
            if true_us() > deadline_us:
                raise StuckError(f"{len(unsealed)} blocks did not seal, first {unsealed[0]}")
            await asyncio.sleep(1)
            await self.users.read()
            for client in self.evidence.clients.values():
                if client.abandoned and (owner := self.install.owner(shard := self.install.shard_of(client))):
                    view = owner.server.shards[shard].view()
                    if any(client.stream in waiting.streams for waiting in view.waiting):
                        await self.users.mark(client, gone=True)

    async def all_close(self) -> None:
        for node in self.nodes:
            if node.serving:
                node.close(None)
        nodes = [node for node in self.nodes if not node.client.abandoned]
        await self.until("every stream closes", lambda: all(n.finished for n in nodes), CLOSES_WITHIN_S)

    async def all_repaired(self) -> None:
        install = self.install
        wanted, zones = min(3, len(install.machines)), min(3, len(set(install.zones)))
        refs = [ref for log in Stored(install).logs.values() for ref in log.refs]

        def whole() -> bool:
            while refs and (
                (install.copies(refs[-1]) >= wanted and install.zones_with(refs[-1]) >= zones)
                or any(disk.holds(refs[-1]) for disk in install.evidence.deleted)
            ):
                refs.pop()
            return not refs

        await self.until(f"every committed segment has {wanted} copies", whole, REPAIRS_WITHIN_S, 1)

    async def settle(self) -> None:
        await self.all_seal()
        self.evidence.note("every block is sealed")
        await self.all_close()
        self.evidence.note("every stream is closed")
        await self.all_repaired()
        self.evidence.note("every segment has all its copies")
