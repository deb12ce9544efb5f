"""`create --check --caches`, against real agents and caches."""

from tests.agent.rig import LFU, LRU, Agent, Cache
from tests.waiting import until


def check(rig, treatment=LFU, more=""):
    (file := rig.folder / "e.toml").write_text(
        'name = "e"\nclusters = ["a", "b"]\nstart = 2099-01-01T00:00:00Z\nduration = "14d"\nseed = 1\n'
        f'primary = "x"\n[arms]\ncontrol.policy = "{LRU}"\ntreatment.policy = "{treatment}"\n{more}\n'
        '[metrics]\nx.better = "higher"\n'
    )
    result = rig.cli("create", "--check", "--caches", file, check=False)
    return result.returncode == 0, " ".join((result.stdout + result.stderr).split())


def test_it_names_each_cache_that_could_not_run_the_experiment(three_servers, bare_rig):
    rig = bare_rig
    first, second = Cache(rig), Cache(rig, "maxmemory-policy volatile-lru")
    Agent(rig, "--cluster", "a", "--name", "one", "--valkey", first.url)
    ok, said = check(rig)
    assert not ok and "b: No agent there drives" in said

    agent = Agent(rig, "--cluster", "b", "--name", "two", "--valkey", second.url)
    until(lambda: "two of b: It is not on control: policy is 'volatile-lru'" in check(rig)[1])
    second.client.config_set("maxmemory-policy", LRU)
    until(lambda: check(rig)[0])
    assert "policy: Agents drive it on one, two. Each is on control, and can take treatment." in check(rig)[1]

    for cache in first, second:
        cache.client.config_set("maxmemory", "64mb")
    smaller = 'control.maxmemory = "64mb"\ntreatment.maxmemory = "48mb"'
    until(lambda: (found := check(rig, more=smaller))[0] and found[1].count("Each flip evicts") == 2)

    ok, said = check(rig, treatment="allkeys-lfuu")
    assert not ok and said.count("It would refuse treatment") == 2
    assert first.policy() == second.policy() == LRU and first.client.config_get("hz") == {"hz": "10"}
    assert rig.json("list") == []

    agent.kill()
    until(lambda: "two of b: It has no agent" in check(rig)[1])
