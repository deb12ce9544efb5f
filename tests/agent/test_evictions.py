"""An arm that could delete a Valkey's keys for good is refused, by the check and by the agent."""

import pytest

from switchback.agent.targets import dry_run
from switchback.agent.targets.rules import Action, Want, Wanted, choose
from switchback.agent.targets.state import State
from switchback.agent.targets.valkey.eviction import Memory, cost, loss
from switchback.agent.targets.valkey.keys import Keys
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey
from switchback.wire.vouch import CacheQuestion
from tests.agent.rig import LFU, LRU, Agent, Cache
from tests.waiting import until

MB = 1 << 20


@pytest.mark.parametrize(
    ("control", "arm", "words"),
    [
        (("volatile-lru", 64), (LFU, 64), "allkeys-lfu may evict any key"),
        (("volatile-lru", 0), (LFU, 0), "evicts only keys with an expiry"),
        (("noeviction", 64), ("volatile-ttl", 64), "evicts no key"),
        ((LRU, 64), (LRU, 32), "most of control's 67,108,864"),
        (("volatile-lru", 0), ("volatile-lru", 5), "most of control's 10,485,760"),
        ((LRU, 64), (LFU, 64), ""),
        ((LRU, 64), ("volatile-lfu", 64), ""),
        ((LRU, 64), (LRU, 33), ""),
        ((LRU, 64), (LRU, 0), ""),
        ((LRU, 0), (LRU, 6), ""),
        ((LRU, 1), (LFU, 1), ""),
        (("noeviction", 64), ("noeviction", 2), ""),
    ],
)
def test_what_could_be_lost(control, arm, words):
    found = loss(*(Memory(policy, limit * MB, 10 * MB, MB) for policy, limit in (control, arm)))
    assert words in found and bool(found) == bool(words)


@pytest.mark.parametrize(
    ("control", "arm", "words"),
    [
        ((LRU, 64), (LRU, 48), "16,777,216 bytes below control's 67,108,864. Each flip evicts"),
        ((LRU, 0), (LRU, 6), "below control's 10,485,760"),
        (("noeviction", 64), ("noeviction", 2), "writes fail"),
        ((LRU, 64), (LFU, 64), ""),
        ((LRU, 64), (LRU, 0), ""),
        ((LRU, 0), (LRU, 11), ""),
    ],
)
def test_what_a_smaller_cache_costs(control, arm, words):
    found = cost(*(Memory(policy, limit * MB, 10 * MB, MB) for policy, limit in (control, arm)))
    assert words in found and bool(found) == bool(words)


def first_change(reading, control, values, treatments, may_evict):
    wanted = Wanted(frozenset(DEFAULT_PARAMETERS), (Want("e", values, control, treatments, "", may_evict),))
    state = choose(State(), wanted, reading, 0, 0).state
    step = choose(state, wanted._replace(recorded=state.pending), reading, 1, 0)
    return step.state.applying.values if step.action is Action.APPLY else None, step.troubles


def test_the_check_and_the_rules_agree_on_a_real_server(bare_rig):
    cache = Cache(bare_rig, "maxmemory-policy volatile-lru", "maxmemory 8mb")
    valkey = Valkey(cache.url, None, DEFAULT_PARAMETERS | {"size": "maxmemory"}, 30)
    for name, was, sound, lossy in [
        ("policy", "volatile-lru", "volatile-lfu", "AllKeys-LFU"),
        ("maxmemory", "8mb", "100mb", "100"),
        ("size", 8 * MB, 7e6, "2MB"),
    ]:
        control, arms = {name: was}, {"sound": {name: sound}, "lossy": {name: lossy}}
        for may_evict in False, True:
            reading = valkey.read()
            question = CacheQuestion("q", control, {}, candidates=arms, may_evict=may_evict)
            problem = dry_run.answer(valkey, question, reading, 0).problem
            assert problem == "" if may_evict else "not apply lossy" in problem and "may_evict" in problem
            for arm, values in arms.items():
                change, troubles = first_change(reading, control, values, (*arms.values(),), may_evict)
                assert change == (values if may_evict or arm == "sound" else None)
                assert bool(troubles) != may_evict


def test_only_a_file_that_allows_it_gets_such_a_treatment(rig):
    cache = Cache(rig, "maxmemory-policy volatile-lru")
    arms = f'control.policy = "volatile-lru"\ntreatment.policy = "{LFU}"'
    Agent(rig, "--cluster", rig.create(arms=arms), "--name", "v", "--valkey", cache.url)
    until(lambda: rig.json("status")["experiments"][0]["state"] == "running")
    until(lambda: "may_evict = true" in " ".join(rig.cli("status").stdout.split()))
    cache.await_readings(3)
    assert "cmdstat_config|set" not in cache.client.info("commandstats")

    allowed = Cache(rig, "maxmemory-policy volatile-lru")
    cluster = rig.create("allowed", arms=arms, clusters=("c", "d"), more="may_evict = true")
    Agent(rig, "--cluster", cluster, "--name", "w", "--valkey", allowed.url)
    until(lambda: allowed.policy() == LFU)
    assert cache.policy() == "volatile-lru"


@pytest.mark.parametrize(
    ("policy", "info", "keys", "is_lossy"),
    [
        (LRU, {}, Keys(9, 0), False),
        (LRU, {"repl_backlog_active": 1, "mem_replication_backlog": 32 * MB}, Keys(9, 0), True),
        (LRU, {"repl_backlog_active": 1, "mem_replication_backlog": 1 * MB}, Keys(9, 0), True),
        (LRU, {"mem_clients_normal": 32 * MB}, Keys(9, 0), True),
        (LRU, {"used_memory_scripts": 32 * MB}, Keys(9, 0), True),
        (LRU, {"mem_cluster_links": 32 * MB}, Keys(9, 0), True),
        (LRU, {"used_memory": 132 * MB, "mem_not_counted_for_evict": 32 * MB}, Keys(9, 0), False),
        ("volatile-lru", {}, Keys(9, 9), False),
        ("volatile-lru", {}, Keys(9, 8), True),
        ("volatile-lru", {"used_memory": 10 * MB}, Keys(9, 8), False),
    ],
)
def test_the_room_for_keys_is_the_limit_less_all_that_cannot_be_evicted(policy, info, keys, is_lossy):
    plain = {"maxmemory_policy": policy, "maxmemory": 100 * MB, "used_memory": 100 * MB}
    plain |= {"used_memory_startup": MB, "repl_backlog_size": 32 * MB, "repl_backlog_active": 0}
    control = Memory.of(plain | {"mem_replication_backlog": 0, "mem_not_counted_for_evict": 0} | info, keys)
    assert bool(loss(control, control._replace(limit_bytes=60 * MB))) == is_lossy


def test_a_real_servers_backlog_counts(bare_rig):
    cache = Cache(bare_rig, "maxmemory 100mb", "repl-backlog-size 32mb")
    valkey, arms = (
        Valkey(cache.url, None, DEFAULT_PARAMETERS, 30),
        ({"maxmemory": "100mb"}, {"maxmemory": "55mb"}),
    )
    assert not valkey.read().destroys(*arms)
    Cache(bare_rig, f"replicaof 127.0.0.1 {cache.port}")
    until(lambda: cache.client.info("replication")["repl_backlog_active"])
    assert "hold no keys" in valkey.read().destroys(*arms)


@pytest.mark.parametrize(("backlog_mb", "is_lossy"), [(2, False), (30, True)])
@pytest.mark.parametrize("serving_mb", [1, 30])
def test_an_arms_own_backlog_counts(serving_mb, backlog_mb, is_lossy):
    serving = Memory(LRU, 40 * MB, 40 * MB, (1 + serving_mb) * MB, backlog_bytes=serving_mb * MB)
    arms = (serving.under({"repl-backlog-size": str(each * MB)}) for each in (1, backlog_mb))
    assert bool(loss(*arms)) == is_lossy
