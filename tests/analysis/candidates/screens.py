"""A screen on a real catalog, real logs and a real reader, with a clock that the test moves."""

import msgspec
import numpy as np
from msgspec.structs import replace

from switchback.analysis.results import results
from switchback.schedule.experiment import Metric
from switchback.schedule.grants import Schedule
from switchback.server.results.reader import Reader
from switchback.server.results.screens import Stepper, with_ranking
from switchback.wire.batch import Batch
from switchback.wire.stamp import Status
from tests.reports.logs import BLOCK_S, T0, MemoryStore, Owner, S
from tests.schedule.world import World, experiment

GAINS = {"control": 0, "arc": 0.02, "lfu": 0.1, "random": -0.05}


def plan(**changes):
    usual = {"start_us": T0, "block_us": BLOCK_S * S, "washout_us": 5 * S, "blocks": 60, "treatment": {}}
    usual |= {"candidates": {name: {"policy": name} for name in GAINS if name != "control"}}
    usual |= {"weights": dict.fromkeys("abcd", 1.0), "settles_within_us": S}
    return experiment(**usual | {"metrics": {"ms": Metric("lower", unit="ms")}} | changes)


def reporting_deaths(deliver, **more):
    """As every node since 0.6.0 does. Nothing ships where a crash would go unseen."""
    batch = msgspec.msgpack.decode(deliver.batch, type=Batch)
    return replace(deliver, batch=msgspec.msgpack.encode(replace(batch, **{"deaths": ()} | more)))


class Screened:
    """`serve` takes an arm's name and for how many blocks it has run, and gives the means or None.

    `fail` takes the name, the block and its middle, and gives more fields for a batch.
    """

    def __init__(self, serve=lambda name, _: {"ms": 10 * (1 - GAINS[name])}, fail=lambda *_: {}):
        self._fail = fail
        self.world, self.store, self._serve = World(), MemoryStore(), serve
        self.world.now_us = T0 - 5 * S
        self.block, self._random, self._stays = 0, np.random.default_rng(1), {}
        self.replace_server()

    def replace_server(self):
        self.catalog, self.reader = self.world.server(), Reader(self.world.store, self.store)
        self.stepper = Stepper(self.catalog, self.reader)

    @property
    def record(self):
        return self.catalog.record_of("eviction")

    async def start(self, **changes):
        await self.catalog.create(wanted := plan(**changes))
        self.owners = {
            name: Owner(self.world.store, self.store, name, self.record) for name in wanted.weights
        }
        for owner in self.owners.values():
            await owner.step(0)
        return self

    async def run(self, blocks, stalled=""):
        for _ in range(blocks):
            self.block += 1
            self.world.now_us = T0 + (self.block * BLOCK_S + 4) * S
            await self.catalog.refresh()
            for name, owner in self.owners.items():
                while name not in stalled and owner.second // BLOCK_S < self.block:
                    await self._seal_next(owner)
            await self.stepper.advance(self.record)
        return await with_ranking(await self.reader.analyze(self.record, results), self.reader, self.record)

    async def _seal_next(self, owner):
        owner.schedules = {"eviction": Schedule(self.record)}
        stamp = owner.stamp(block := owner.second // BLOCK_S, "eviction")
        name, (last, stay) = self.record.arm_name(stamp.version, stamp.arm), self._stays.get(owner, ("", 0))
        self._stays[owner] = name, (stay := (stay + 1) * (name == last))
        if (means := self._serve(name, stay)) is None:
            stamp, means = owner.stamp(block, "eviction", Status.APPLY_FAILED), {"ms": 1}
        values = {metric: mean * self._random.normal(1, 0.05, 20) for metric, mean in means.items()}
        end_s = (block + 1) * BLOCK_S
        group = [stamp], [end_s - BLOCK_S + 0.2 + at for at in range(20)], values
        more = self._fail(name, block, T0 + (end_s - BLOCK_S // 2) * S)
        await owner.step(
            end_s, *(reporting_deaths(owner.batch(stream, end_s, group), **more) for stream in ("s0", "s1"))
        )
        await owner.step(end_s + 4)
