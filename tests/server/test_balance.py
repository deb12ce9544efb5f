"""Where shards live."""

import asyncio
from collections import Counter
from random import Random

import pytest

from switchback.server.placement import balance
from switchback.server.placement.balance import heir, offers
from switchback.server.placement.membership import Beat, Holding
from tests.server.clients import CLUSTER, started
from verification.simulation.loop import simulated

CLUSTERS = [f"cache-{n:02}" for n in range(1, 301)]


def beats(loads, full=()):
    """A name with a slash is a worker's. Each node makes 200 us of work a second."""
    return [
        Beat(
            name=name,
            worker_of=name.rpartition("/")[0] or None,
            api_url="",
            ingest_address="",
            pid=0,
            data_dir="",
            full=name in full,
            shards={cluster: Holding(1, 300 + 200 * nodes, nodes) for cluster, nodes in shards.items()},
        )
        for name, shards in loads.items()
    ]


def settle(loads):
    """Return the moves of each round, in which all members act at once."""
    rounds = []
    while moves := [(name, *move) for name in loads for move in offers(name, beats(loads)).items()]:
        for name, cluster, to in moves:
            loads[to][cluster] = loads[name].pop(cluster)
        rounds.append(moves)
        assert len(rounds) < 50
    return rounds


def test_heirs_are_spread_and_only_a_dead_servers_shards_move():
    before = {cluster: heir(cluster, beats({"a": {}, "b": {}, "c": {}})) for cluster in CLUSTERS}
    assert min(Counter(before.values()).values()) > 75
    assert all(
        heir(cluster, beats({"b": {}, "a": {}})) == name for cluster, name in before.items() if name != "c"
    )
    assert heir(CLUSTER, []) is None


def test_a_full_member_inherits_only_if_all_are_full():
    assert {heir(cluster, beats({"a": {}, "b": {}}, full="a")) for cluster in CLUSTERS} == {"b"}
    assert {heir(cluster, beats({"a": {}, "b": {}}, full="ab")) for cluster in CLUSTERS} == {"a", "b"}


@pytest.mark.parametrize(
    "loads",
    [
        {},
        {"a": {"x": 900, "y": 900}},
        {"a": {"x": 9000}, "b": {}},
        {"a": {"x": 20, "y": 20}, "b": {}},
        {"a": {"x": 900, "y": 100}, "b": {"z": 850}},
    ],
)
def test_no_move_is_made_that_gains_little(loads):
    assert [offers(name, beats(loads)) for name in "ab"] == [{}, {}]


def test_idle_shards_are_spread_in_one_round():
    loads = {"a": dict.fromkeys(CLUSTERS[:40], 0), "b": {}, "c": {}}
    assert len(settle(loads)) == 1
    assert min(map(len, loads.values())) >= 12


@pytest.mark.parametrize("seed", range(10))
def test_moves_end_with_an_even_load_and_the_largest_shard_stays(seed):
    random = Random(seed)
    shards = {cluster: random.randint(10, 100) for cluster in CLUSTERS[1:40]}
    shards[CLUSTER] = sum(shards.values()) // 3
    loads = {"a": shards, "b": {}, "c": {}}
    assert len(settle(loads)) <= 2
    totals = [sum(held.values()) for held in loads.values()]
    assert min(totals) > 0.75 * max(totals) and CLUSTER in loads["a"]


def test_a_taker_gets_a_limited_number_of_nodes_at_a_time():
    loads = {name: {f"{name}{n}": 50 for n in range(100)} for name in "abc"} | {"d": {}}
    rounds = settle(loads)
    assert max(map(len, rounds)) * 50 <= balance.STREAMS_AT_ONCE and len(loads["d"]) > 60


def test_a_new_worker_relieves_its_own_server_and_draws_nothing_to_it():
    loads = {name: {f"{name}{n}": 50 for n in range(40)} for name in "abc"} | {"a/1": {}}
    assert {giver for moves in settle(loads) for giver, _, _ in moves} == {"a"}
    assert len(loads["a"]) + len(loads["a/1"]) == 40 and len(loads["a/1"]) >= 20


def test_a_giant_shard_ends_alone_on_a_worker():
    loads = {"a": {CLUSTER: 5000, **dict.fromkeys(CLUSTERS[1:60], 50)}, "a/1": {}, "b": {}, "c": {}}
    settle(loads)
    assert list(loads["a/1"]) == [CLUSTER]


@simulated
async def test_a_retiring_member_hands_over_its_shards():
    world = await started(3)
    node = world.node(CLUSTER)
    await asyncio.sleep(3)
    placement = world.install.owner(CLUSTER).server.core.placement
    placement.retiring = True
    await asyncio.sleep(3)
    node.record()
    assert await node.stream.flush(2) and not placement.shards


@simulated
async def test_a_server_that_returns_is_given_shards_and_nothing_is_lost(monkeypatch):
    monkeypatch.setattr(balance, "WORTH_MOVING_US", 0)
    world = await started(3)
    (machine := world.install.machines["s3"]).server.process.kill()
    nodes = [world.node(cluster) for cluster in CLUSTERS[:9]]
    await asyncio.sleep(15)
    machine.start()
    await asyncio.sleep(30)
    owners = Counter(world.install.owner(cluster).name for cluster in CLUSTERS[:9])
    assert len(owners) == 3 and min(owners.values()) >= 2
    await world.all_close()
    assert all(node.client.last_stats.recorded == node.client.last_stats.acknowledged for node in nodes)


@pytest.mark.parametrize("fault", ["crash", "pause", "isolation", "cut from etcd", "cut from peers"])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_acknowledgements_resume_within_five_seconds(fault, seed):
    world = await started(3, seed)
    node = world.node(CLUSTER)
    await asyncio.sleep(3 + world.random.random())
    owner = world.install.owner(CLUSTER)
    if fault in ("crash", "pause"):
        owner.server.process.kill() if fault == "crash" else owner.server.process.pause()
    else:
        world.network.cut((owner.name,), ({"isolation": "", "cut from etcd": "etcd"}.get(fault, "s"),))
    node.record()
    assert await node.stream.flush(5)


@simulated
async def test_a_server_keeps_its_shards_while_its_only_peer_is_slow_to_tell_the_time():
    world = await started(3)
    world.install.machines["s3"].server.process.kill()
    for turn in range(10):  # So that a batch comes each second.
        world.node(CLUSTER).stream._pacer._phase = turn / 10
    await asyncio.sleep(8)
    server = world.install.owner(CLUSTER).server
    shard = server.core.placement.shards[CLUSTER]
    server.core.time._ask = lambda peer: asyncio.sleep(60)
    await asyncio.sleep(10)
    assert not server.core.time.reaches_enough_peers and shard.held
