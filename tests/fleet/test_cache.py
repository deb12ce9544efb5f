import numpy as np
import pytest

from switchback.errors import InputError
from switchback.fleet.cache import Cache, Policy, parse_policy
from switchback.fleet.cache_node import CacheNode
from switchback.fleet.layout import cache_nodes
from switchback.fleet.spec import FleetSpec
from switchback.fleet.traffic import Traffic

TRAFFIC = Traffic(seed=1).scaled(0.2)


def keys(first, count):
    return TRAFFIC.requests(first, count).keys.tolist()


@pytest.mark.parametrize("policy", Policy)
def test_a_hit_means_that_the_key_was_held(policy):
    cache = Cache(100, 400, policy)
    for key in keys(0, 5000):
        held = key in cache
        assert cache.serve([key]) == bytes([held])
        assert key in cache
        assert len(cache) <= 100
    assert len(cache) >= 98


@pytest.mark.parametrize("policy", Policy)
def test_answers_do_not_depend_on_batching(policy):
    whole, pieces, asked = Cache(500, 2000, policy), Cache(500, 2000, policy), keys(0, 20_000)
    assert whole.serve(asked) == b"".join(pieces.serve(asked[i : i + 7]) for i in range(0, len(asked), 7))


def test_sieve_matches_the_textbook_algorithm():
    queue, visited, hand, expected = [], {}, 0, bytearray()
    for key in keys(0, 20_000):
        expected.append(key in visited)
        if key in visited:
            visited[key] = True
            continue
        if len(queue) == 60:
            while visited[queue[hand]]:
                visited[queue[hand]] = False
                hand = (hand + 1) % 60
            del visited[queue.pop(hand)]
            hand %= 59
        queue.append(key)
        visited[key] = False
    assert Cache(60, 1, Policy.SIEVE).serve(keys(0, 20_000)) == expected


@pytest.mark.parametrize(("policy", "kept"), [(Policy.LRU, 0), (Policy.LFU, 20), (Policy.SIEVE, 20)])
def test_only_lru_lets_a_scan_flush_popular_keys(policy, kept):
    cache = Cache(200, 1e9, policy)
    cache.serve(list(range(20)) * 10)
    cache.serve(range(1000, 3000))
    assert sum(key in cache for key in range(20)) == kept


def test_carry_over_comes_from_the_contents_and_fades():
    never, always, flipped = (Cache(1000, 3800, policy) for policy in (Policy.LRU, Policy.LFU, Policy.LFU))
    for cache in (never, always, flipped):
        cache.serve(keys(0, 60_000))
    flipped.policy = Policy.LRU
    assert all((key in flipped) == (key in always) for key in keys(0, 60_000))
    gain = np.subtract(flipped.serve(keys(60_000, 60_000)), never.serve(keys(60_000, 60_000)), dtype=float)
    assert gain[:1000].mean() > 0.015
    assert abs(gain[10_000:].mean()) < 0.003


def test_a_cache_node_follows_settings_and_refuses_bad_ones_whole():
    spec = FleetSpec(cache_keys=100)
    node = CacheNode(spec, cache_nodes(spec)[0])
    node.on_flip("eviction", "treatment", {"policy": "allkeys-lfu"})
    node.on_flip("pool", "treatment", {"pool_size": 24})
    node.on_flip("colour", "treatment", {"button": "red"})
    for bad in ({"policy": "random"}, {"policy": ["lru"]}, {"policy": "sieve", "pool_size": True}):
        with pytest.raises(InputError):
            node.on_flip("eviction", "control", bad)
    assert (node.cache.policy, node.settings.pool_size) == (Policy.LFU, 24)
    node.on_flip("eviction", "control", {})
    assert (node.cache.policy, node.settings.pool_size) == (Policy.LRU, 24)


def test_an_unknown_policy_names_the_known_ones():
    with pytest.raises(InputError, match=r"no policy 'arc'.*allkeys-lru"):
        parse_policy("arc")
