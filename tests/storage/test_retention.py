"""Old raw packs go, on every server, and nothing that a shard needs goes with them."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from switchback.clock import SECOND_US, Interval
from switchback.errors import UnavailableError
from switchback.log import retention
from switchback.log.chain import HEADS, LogWriter, decode_head, read_heads, read_since
from switchback.log.policy import Policy, RetentionPeriod
from switchback.log.retention import RETENTION, Retention
from switchback.metadata.transaction import checked
from switchback.segments import pack
from switchback.segments.expiry import Expiry
from switchback.segments.store import PackGroup
from tests.server.clients import seals, started
from tests.storage.simulated import Install
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

KEEP_US = 16 * SECOND_US


def keeper_of(machine):
    server = machine.server
    return Retention(
        server.meta, server, server.core.time.now, true_us, lambda: server.core.catalog.records.values()
    )


def keep_house(machine):
    machine.server.process.start(keeper_of(machine).run(machine.server.store.expire))


async def retaining(seed=1, keep_us=KEEP_US):
    world = await started(3, seed)
    for machine in world.install.machines.values():
        keep_house(machine)
    await keeper_of(machine).keep_for(keep_us)
    return world


def policy_of(world):
    return msgspec.msgpack.decode(world.install.metadata.entries[RETENTION].value, type=Policy)


def packs_on(disk):
    return set(filter(pack.is_name, disk.cache))


async def replay(machine, since_us):
    """Read all that a takeover and a refold would."""
    server = machine.server
    for cluster, head in (await read_heads(server.meta)).items():
        ledger = await LogWriter(cluster, head, 0).load(server)
        for start_us in [tally.plan.start_us for tally in ledger.state.tallies] + since_us:
            checkpoint, steps = await read_since(server, head, start_us)
            assert checkpoint is None or await server.get(checkpoint.state)
            async for _ in steps:
                pass


@simulated
async def test_with_retention_off_nothing_is_written_or_deleted():
    world = await retaining(keep_us=None)
    world.node("a")
    await asyncio.sleep(10)
    before = [packs_on(machine.disk) for machine in world.install.machines.values()]
    await asyncio.sleep(60)
    assert RETENTION not in world.install.metadata.entries
    assert [packs_on(machine.disk) for machine in world.install.machines.values()] == before != [set()] * 3


@pytest.mark.parametrize("seed", range(6))
@simulated
async def test_through_crashes_and_pauses_a_shard_keeps_what_it_needs(seed, monkeypatch):
    """Cluster `idle` stops early, and `slow` has blocks that are far longer than the retention."""
    monkeypatch.setattr("switchback.log.chain.CHAPTER_SEGMENTS", 6)
    world = await retaining(seed)
    machines, random = list(world.install.machines.values()), world.random
    shapes = {"idle": (2, 2), "busy": (2, 80), "slow": (40, 2)}
    for name, (block_s, blocks) in shapes.items():
        experiment = world.experiment(name, [name], block_us=block_s * SECOND_US, blocks=blocks)
        assert await world.users.write("create", experiment)
    world.node("busy"), world.node("slow")
    for turn in range(9):
        await asyncio.sleep(4)
        victim = random.choice(machines)
        if turn % 3 == 0:
            victim.server.process.pause()
            await asyncio.sleep(random.uniform(1, 25))
            victim.server.process.resume()
        else:
            victim.server.process.kill()
            victim.disk.lose_power()
            await asyncio.sleep(random.uniform(1, 15))
            victim.start()
            keep_house(victim)
        await asyncio.sleep(6)
        await replay(random.choice(machines), [])
    await world.all_seal()
    assert len(seals(world)) == 84
    assert not any(seal.missing for seal in seals(world))
    await world.all_close()
    await asyncio.sleep(60)

    expiry = policy_of(world).expiry
    assert expiry.before_period > 60 and 0 < len(expiry.pinned) <= 3 * (6 + 1)
    for machine in machines:
        raw = {name for name in packs_on(machine.disk) if name.startswith("raw")}
        assert raw == expiry.pinned
        health = machine.server.store.health()
        assert (health.short_packs, health.lost_bytes, health.packs) == (0, 0, len(packs_on(machine.disk)))
        await replay(machine, [])


@simulated
async def test_a_block_after_a_long_idleness_can_be_replayed_for_the_whole_retention(monkeypatch):
    monkeypatch.setattr("switchback.log.chain.CHAPTER_SEGMENTS", 3)
    world = await retaining()
    assert await world.users.write("create", world.experiment("first", ["a"], blocks=2))
    await asyncio.sleep(60)
    second = world.experiment("second", ["a"], blocks=4)
    assert await world.users.write("create", second)
    await asyncio.sleep((second.start_us + KEEP_US - true_us()) / SECOND_US - 1)
    await replay(world.install.machines["s1"], [second.start_us])
    assert policy_of(world).expiry.before_period > 20


@simulated
async def test_a_commit_that_stalls_past_its_period_is_stored_again():
    world = await started(3)
    world.node("a")
    await asyncio.sleep(5)
    owner = world.install.owner("a")

    def leap(_):
        policy = Policy(
            keep_us=KEEP_US, periods=(RetentionPeriod(0, 0, 0), RetentionPeriod(7, true_us(), None))
        )
        put = {RETENTION: msgspec.msgpack.encode(policy)}
        world.install.metadata.apply(checked(None, put, (), ()))
        writes.append(len(world.install.metadata.writes))

    writes = []
    world.install.traps["commit.drafted"] = leap
    await world.until("the idle node reports", lambda: writes, 11, 0.01)
    await asyncio.sleep(3)
    later = [w.value for w in world.install.metadata.writes[writes[0] :] if w.key == "shards/a"]
    assert {pack.period_of(decode_head(value).tail.pack) for value in later} == {7}
    assert world.install.owner("a") is owner


@simulated
async def test_a_server_that_was_away_or_rolled_back_brings_nothing_back():
    install = Install("abc")
    old = (await install.put("a"))[0].pack
    pinned = (await install.put("b"))[0].pack
    (kept,), (young,) = (
        await install["a"].put("kept", [b"seal"]),
        await install["a"].put("raw", [b"new"], PackGroup(1)),
    )
    await asyncio.sleep(20)
    before, expiry = install.disks["b"].snapshot(), Expiry(1, frozenset([pinned]))
    install.kill("c")
    for name in "ab":
        await install[name].expire(expiry)
    install.kill("b")
    install.disks["b"].restore(before)
    for name in "bc":
        install.start(name)
    await asyncio.sleep(20)
    assert old not in install.disks["a"].cache
    assert install["a"].health().short_packs == 0
    await install.put("c")  # A writer that has not heard, into a pack that has already expired.
    for _ in range(2):
        for name in "abc":
            await install[name].expire(expiry)
        await asyncio.sleep(10)
    for name, disk in install.disks.items():
        assert packs_on(disk) == {pinned, kept.pack, young.pack}
        assert install[name].health().stored_bytes == sum(len(disk.cache[p]) for p in packs_on(disk))
    assert install.reports_whole()


@simulated
async def test_a_clock_that_leaps_ahead_expires_nothing():
    world = await started(1)
    server, now_us, monotonic_us = world.install.machines["s1"].server, true_us(), 0
    keeper = Retention(server.meta, server, lambda: Interval(now_us, now_us), lambda: monotonic_us)
    await keeper.keep_for(KEEP_US)
    for _ in range(40):
        now_us, monotonic_us = now_us + SECOND_US, monotonic_us + SECOND_US
        await keeper.step()
    policy = await keeper.policy()
    assert len(policy.periods) == retention.PERIODS_KEPT + 1
    for _ in range(40):
        now_us += 1000 * KEEP_US
        await keeper.step()
    assert (await keeper.policy()).expiry == policy.expiry


def test_a_long_block_holds_its_period_with_a_bounded_policy():
    policy = Policy(keep_us=16, periods=tuple(RetentionPeriod(n, n, n) for n in range(4)))
    for number in range(4, 3000):
        periods = (*policy.periods, RetentionPeriod(number, number, 3))
        policy = msgspec.structs.replace(policy, periods=periods).aged(number)
    assert policy.expiry.before_period == 3 and len(policy.periods) <= 1024
    assert all(policy.period_at(time_us) <= time_us for time_us in range(3, 3000, 7))


@simulated
async def test_stale_heads_decide_nothing():
    world = await retaining(keep_us=None)
    world.node("a")
    await asyncio.sleep(5)
    server = next(iter(world.install.machines.values())).server
    stale = await server.meta.transact(read=[HEADS])
    await asyncio.sleep(5)

    async def transact(**request):
        return stale if request == {"read": [HEADS]} else await server.meta.transact(**request)

    keeper = Retention(SimpleNamespace(transact=transact), server, server.core.time.now, true_us)
    await keeper.keep_for(KEEP_US)
    with pytest.raises(UnavailableError, match="stale"):
        await keeper.step()
    assert policy_of(world).periods[-1].needs_from is None
