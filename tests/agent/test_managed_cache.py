"""A cache that denies CONFIG. tests/contracts/targets takes one through a whole run."""

import pytest
import redis

from switchback.agent.targets.specs import ManagedValkeySpec
from tests.agent.managed import customer_url, driven_by_host, managed_cache
from tests.agent.rig import LFU, LRU, Agent
from tests.waiting import until

pytestmark = pytest.mark.wall_clock

LOOKUPS = """
local is_lfu = string.find(redis.call("info", "memory"), "allkeys-lfu", 1, true)
redis.call("mget", KEYS[1], KEYS[1], is_lfu and KEYS[1] or KEYS[2], KEYS[2])
"""


def opened(cache, read, settings):
    return ManagedValkeySpec(["true"], read, settings, customer_url(cache), None, timeout_s=60).open()


def test_a_policy_is_serving_only_once_info_agrees_with_the_host(bare_rig):
    cache = managed_cache(bare_rig)
    (bare_rig.folder / "stuck").touch()
    with pytest.raises(redis.ResponseError):
        redis.Redis("127.0.0.1", cache.port, username="customer", password="secret").config_get("maxmemory")
    target = opened(cache, ["echo", f'{{"policy": "{LFU}", "samples": 5}}'], ["policy", "samples"])
    behind = target.read()
    assert not behind.holds({"policy": LFU}) and not behind.holds({"policy": LRU})
    assert behind.differences({"policy": LFU}) == f"INFO still has policy as {LRU}"
    (bare_rig.folder / "asked.json").write_text(f'{{"policy": "{LFU}"}}')
    (bare_rig.folder / "stuck").unlink()
    until(lambda: target.read().holds({"policy": LFU, "samples": 5}))
    assert not target.read().holds({"samples": 6})


def test_an_arm_that_would_evict_more_than_control_is_known(bare_rig):
    reading = opened(managed_cache(bare_rig), [], ["policy"]).read()
    assert reading.destroys({"policy": "volatile-lru"}, {"policy": LRU})
    assert not reading.destroys({"policy": LRU}, {"policy": LFU})


def test_its_lookups_are_counted_under_the_arm_that_the_host_applied(rig):
    cache = managed_cache(rig)
    treated = rig.create(metrics=("hit",), block="6s")
    Agent(rig, "--cluster", treated, *driven_by_host(rig, cache), "--hits", "hit")
    cache.client.set("present", 1)

    def counted():
        cache.client.eval(LOOKUPS, 2, "present", "absent")
        blocks = rig.json("blocks", "e", "--cluster", treated)
        found = ((each["arm"], each["metrics"].get("hit")) for each in blocks)
        rates = {(arm, hit["sum"] / hit["count"]) for arm, hit in found if hit and hit["count"]}
        return rates if len({arm for arm, _ in rates}) == 2 else None

    assert until(counted) == {("control", 0.5), ("treatment", 0.75)}


@pytest.mark.parametrize(
    ("options", "said"),
    [
        (("--valkey", "valkey://127.0.0.1:1", "--apply", "true", "--setting", "hz"), "give --read"),
        (("--valkey", "valkey://127.0.0.1:1", "--read", "true"), "goes with --apply"),
        (("--valkey-cluster", "valkey://127.0.0.1:1", "--apply", "true"), "measures one server"),
    ],
)
def test_what_cannot_work_is_refused(bare_rig, options, said):
    refused = bare_rig.cli("agent", "--cluster", "a", *options, check=False)
    assert refused.returncode == 1 and said in refused.stderr
