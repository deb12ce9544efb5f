"""A page of a waiting block's tallies is lost, and is given up while its owner goes on. Time is virtual."""

import asyncio

import msgspec
import pytest

from switchback.backup.give_up import give_up_in
from switchback.segments.store import Ref
from switchback.server.ingest import limits
from tests.backup.test_new_history import on_server, spoil
from tests.server.clients import CLUSTER
from tests.simulation.test_waiting_blocks import ROOM, running, shards
from verification.simulation.loop import simulated
from verification.simulation.rebuilds import Operator, packs_of

BLOCKS = 80


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize("returns", ["before", "after"])
@simulated
async def test_only_its_pair_is_lost_however_slow_the_command_is(returns, is_split, monkeypatch):
    async def read_slowly(*place):
        await asyncio.sleep(0.02)
        return await read(*place)

    monkeypatch.setattr(limits, "OPEN_SUMMARIES", ROOM)
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 3 if is_split else 100)
    world, (away, *_) = await running(blocks=BLOCKS)
    away.process.pause()
    await asyncio.sleep(40)
    archived = [each for shard in shards(world) for each in shard.ledger.state.tallies if each.archived]
    name, block = (tally := archived[len(archived) // 3]).plan.place
    spoil(world, [msgspec.msgpack.decode(tally.archived, type=Ref)])
    if returns == "before":
        away.process.resume()
        await asyncio.sleep(5)
    packs = packs_of(world.install)
    read, packs._read = packs._read, read_slowly
    found = await on_server(world, lambda server: give_up_in(Operator(server), packs, True, "me"))
    pair = {(name, CLUSTER, each) for each in range(block, block + 2 - block % 2)}
    assert [(each.experiment, each.first_block, each.last_block) for each in found.blocks] == [
        (name, block, block | 1)
    ]
    if returns == "after":
        away.process.resume()
    await asyncio.sleep(60)
    await world.users.read()
    assert set(world.unsealed()) == pair
    again = await on_server(world, lambda s: give_up_in(Operator(s), packs_of(world.install), False, "me"))
    assert not again.segments
