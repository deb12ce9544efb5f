"""A cache's turnover: how it is measured, which files it refuses, and what is vouched for after a flip."""

import random
import re

import pytest
from msgspec.structs import replace

from switchback.agent.targets.observer import Look, Observer
from switchback.agent.targets.settling import Settling
from switchback.agent.targets.target import Contents, Reading, Usage
from switchback.node.stamper import Choice, Decision, GrantState
from switchback.schedule.durations import parse_duration_us
from switchback.schedule.turnover import CacheTurnover, objection
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Arm, Stamp, Status
from switchback.wire.vouch import Turnover
from tests.agent.rig import POLICIES, ROOT, Agent, Cache
from tests.schedule.world import experiment
from tests.waiting import until

S = 1_000_000
ARMS = {"policy": "lru"}, {"policy": "lfu"}
FULL = Contents(("policy",), 1000, is_full=True)


class Watched:
    """A cache that is read once a second, and flips at every block of 100 s."""

    def __init__(self, contents=FULL, washout_s=0, settles_s=0, arms=ARMS):
        self.contents, self.arms, self.now_s, self.epoch = contents, arms, 0, 0
        self.lookups, self.is_used, self.is_replica = 0, True, False
        self.settling, self.observer = Settling(), Observer(["policy", "hz"], 2 * S, "hit")
        run = GrantedRun(1, 0, bytes([0, 1] * 50), arms, waits_us=(washout_s * S, settles_s * S))
        self.grants = GrantState((ExperimentGrant("e", 0, 100 * S, 0, 0, False, (run,)),))

    def run(self, seconds, **per_s):
        for _ in range(seconds):
            grown = {name: getattr(self.contents, name) + count for name, count in per_s.items()}
            self.contents, now_us = self.contents._replace(**grown), self.now_s * S
            arm = Arm(self.now_s // 100 % 2)
            stamp = Stamp("e", 1, self.now_s // 100, arm, Status.CONFIRMED)
            decisions = {"e": Decision(stamp, Choice(arm, self.arms[arm]), Choice(Arm.CONTROL, self.arms[0]))}
            self.lookups += self.is_used
            usage = Usage(self.lookups, 0, self.epoch)
            reading = Reading(self.arms[arm], usage=usage, contents=self.contents, standby=self.is_replica)
            self.settling.see(reading, now_us)
            unsettled = frozenset(self.settling.unsettled(self.grants, decisions, now_us))
            self.observer.see(Look(reading, now_us, now_us, decisions, unsettled))
            self.now_s += 1
        return self

    @property
    def turnover_s(self):
        return (time_us := self.settling.turnover.time_us) and time_us / S

    def vouched_s(self):
        """Within the second block."""
        spans = ((round(each.from_us / S), each.to_us // S) for each in self.observer.take().report.vouches)
        return [(start - 100, end - 100) for start, end in spans if 100 <= start < 200]


@pytest.mark.parametrize(
    ("contents", "per_s", "turnover_s"),
    [
        (FULL, {"evicted": 100}, 10),
        (FULL, {"evicted": 1}, 1000),
        (FULL, {"evicted": 5000}, 0.2),
        (FULL, {}, None),
        (FULL._replace(expiring=1000, left_us=5 * S), {"expired": 100}, None),
        (FULL._replace(expiring=1000, left_us=5 * S), {"evicted": 50, "expired": 50}, 10),
        (FULL._replace(expiring=100, left_us=S), {"evicted": 1, "expired": 50}, 1000),
        (FULL._replace(expiring=1000, left_us=500 * S), {"evicted": 1, "expired": 50}, 500),
    ],
    ids=["busy", "slow", "tiny", "idle", "never full", "expiring", "few expire", "few are short-lived"],
)
def test_the_turnover_is_the_time_to_take_in_as_many_keys_as_are_held(contents, per_s, turnover_s):
    assert Watched(contents).run(60, **per_s).turnover_s == pytest.approx(turnover_s)


@pytest.mark.parametrize(("busy_s", "turnover_s"), [(1, None), (3, None), (4, 1), (12, 1)])
def test_the_time_before_its_traffic_began_does_not_count(busy_s, turnover_s):
    assert Watched().run(30).run(busy_s, evicted=1000).turnover_s == turnover_s


def test_one_eviction_gives_no_turnover_and_rare_ones_do():
    cache = Watched().run(5).run(1, evicted=100).run(99)
    assert cache.turnover_s is None and cache.run(1, evicted=100).turnover_s == 1000


def test_it_follows_the_traffic_and_outlives_a_reset_of_the_counts_in_bounded_memory():
    cache = Watched().run(500, evicted=500).run(60, evicted=50)
    assert cache.turnover_s == pytest.approx(20)
    cache.contents, cache.epoch = FULL, 1
    assert cache.run(5, evicted=50).turnover_s == pytest.approx(20, rel=0.05)
    assert len(cache.run(3000, evicted=50).settling._window) < 25


@pytest.mark.parametrize(
    ("washout_s", "settles_s", "vouched_s"),
    [
        (45, 45, [(0, 99)]),
        (20, 45, [(0, 99)]),
        (3, 3, [(0, 2), (40, 99)]),
        (3, 45, [(0, 2), (16, 99)]),
        (20, 25, [(0, 24), (40, 99)]),
    ],
)
def test_a_flip_costs_nothing_if_the_file_allows_for_its_turnovers_and_else_waits_for_them(
    washout_s, settles_s, vouched_s
):
    cache = Watched(FULL._replace(held=1024), washout_s, settles_s).run(200, evicted=128)
    assert cache.vouched_s() == vouched_s


def test_the_seal_learns_why_and_the_harm_watch_still_gets_the_lookups():
    seen = Watched(washout_s=3, settles_s=3).run(100, evicted=1).observer.take()
    assert [(each.cause, each.from_us // S, each.to_us // S) for each in seen.report.causes] == [
        ("turnover", 2, 99)
    ]
    assert {each.stamps[0].status for each in seen.rows} == {Status.CONFIRMED}


def test_a_cache_that_does_not_evict_waits_for_nothing():
    assert Watched(FULL._replace(is_full=False)).run(200, held=1).vouched_s() == [(0, 99)]


def test_nor_does_an_experiment_on_a_setting_that_keeps_the_same_keys():
    arms = {"policy": "lru", "hz": 10}, {"policy": "lru", "hz": 20}
    assert Watched(arms=arms).run(200, evicted=1).vouched_s() == [(0, 99)]


def test_nor_does_a_cache_that_has_been_shrunk_and_takes_in_no_keys():
    cache = Watched().run(50).run(2, held=-200, evicted=200).run(60).run(1, held=-1, evicted=1).run(87)
    assert cache.turnover_s is None and cache.vouched_s() == [(0, 99)]


def test_a_full_cache_waits_between_its_evictions_too():
    assert Watched().run(50, evicted=1).run(150).vouched_s() == []


def test_a_cache_that_has_room_again_waits_only_until_it_has_its_keys_back():
    cache = Watched(FULL._replace(is_full=False)).run(50).run(1, held=-400, evicted=400).run(49)
    assert cache.run(40, held=10).run(60).vouched_s() == [(34, 99)]


def caches(turnover_s, cluster="a", settings=("policy",)):
    return [CacheTurnover(cluster, "valkey", Turnover(settings, turnover_s and int(turnover_s * S)))]


def timed(washout_s, settles_s, **more):
    settles_us = None if settles_s is None else settles_s * S
    return experiment(block_us=100 * S, washout_us=washout_s * S, settles_within_us=settles_us, **more)


@pytest.mark.parametrize(
    ("file", "found", "words"),
    [
        (timed(3, 3), caches(6.8), "in 6.8s. After a flip, a gain can look like a loss"),
        (timed(13, None), caches(6.8), 'write washout = "28s", block = "1m40s".'),
        (timed(14, 30), caches(6.8), 'write settles_within = "1m8s".'),
        (timed(90, 0), caches(6.8), 'write settles_within = "1m8s".'),
        (timed(14, 34), caches(0.1, "b") + caches(7), "valkey of a"),
        (timed(14, None), caches(1e6), "No experiment can wait so long"),
        (timed(14, 34), caches(6.8), ""),
        (timed(14, None), caches(6.8), ""),
        (timed(0, 0), caches(None), ""),
        (timed(0, 0), caches(6.8, cluster="another"), ""),
        (timed(0, 0), caches(6.8, settings=("maxmemory",)), ""),
    ],
)
def test_which_files_are_refused(file, found, words):
    said = objection(file, found)
    assert words in said and bool(said) == bool(words)


@pytest.mark.parametrize("seed", range(50))
def test_the_advice_passes_with_room_to_spare(seed):
    draw = random.Random(seed)
    file, turnover_s = timed(0, draw.choice([None, 0, 10, 1000])), 10 ** draw.uniform(-1, 5)
    advice = {
        f"{k}_us": parse_duration_us(v)
        for k, v in re.findall(r'(\w+) = "(.*?)"', objection(file, caches(turnover_s)))
    }
    file = replace(file, **advice)
    assert not objection(file, caches(turnover_s))
    assert 4 * turnover_s * S - 4 <= file.washout_us < file.block_us


@pytest.mark.parametrize(
    ("before", "is_refused"),
    [
        (timed(3, 3, blocks=200), False),
        (timed(2, 2), False),
        (timed(4, 3), True),
        (timed(3, None), True),
        (timed(3, 3, weights={"b": 1.0}), True),
        (timed(3, 3, treatment={"policy": "lru", "hz": 20}), True),
    ],
)
def test_an_edit_is_judged_only_on_what_it_shortens_or_adds(before, is_refused):
    assert bool(objection(timed(3, 3), caches(60), before)) == is_refused


def test_every_command_refuses_times_that_a_real_cache_does_not_allow(rig):
    """It takes in a few keys and then none, so its turnover is long."""
    cache, keys = Cache(rig, "maxmemory 4mb"), iter(range(10**9))

    def add_until_it_evicts():
        before = cache.client.info("stats")["evicted_keys"]
        while cache.client.info("stats")["evicted_keys"] < before + 200:
            cache.client.mset({f"key-{next(keys)}": "x" * 400 for _ in range(100)})

    add_until_it_evicts()
    Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url, "--hits", "x")
    for _ in range(2):
        cache.await_readings(2)
        add_until_it_evicts()

    def run(*words, washout):
        (file := rig.folder / "e.toml").write_text(
            f'name = "e"\nclusters = ["a"]\nstart = 2100-01-01T00:00:00Z\nblock = "20d"\n'
            f'washout = "{washout}"\n'
            f'settles_within = "{washout}"\nduration = "240d"\nseed = 1\nprimary = "x"\n[arms]\n{POLICIES}\n'
            '[metrics]\nx.better = "higher"\n'
        )
        done = rig.cli(*words, file, check=False)
        return done.returncode, "v of a turns its keys over in" in done.stdout + done.stderr

    until(lambda: run("create", "--check", washout="3s") == (1, True))
    for words in ["create"], ["apply"], ["apply", "--no-check"]:
        assert run(*words, washout="3s") == (1, True)
    assert run("create", "--check", washout="19d") == (0, True)
    assert run("create", washout="19d") == (0, False)
    assert run("edit", washout="3s") == run("apply", washout="3s") == (1, True)


@pytest.mark.parametrize(
    "page", ["agent.md", "candidates.md", "kubernetes.md", "first-experiment.md", "existing-metrics.md"]
)
def test_no_recipe_for_a_users_own_system_says_how_soon_it_settles(page):
    assert not re.search(r"settles_within *=", (ROOT / "docs" / page).read_text())


@pytest.mark.parametrize("is_replica", [False, True])
def test_a_cache_that_has_been_drained_or_is_now_a_replica_waits_for_nothing(is_replica):
    cache = Watched().run(60, evicted=100)
    cache.is_replica, cache.is_used = is_replica, is_replica
    assert cache.run(140).vouched_s() == [(0, 99)]
    assert cache.turnover_s == (None if is_replica else pytest.approx(10))


def test_a_change_of_the_limit_alone_waits_for_one_turnover():
    cache = Watched(FULL._replace(held=1024, sized_by=("policy",)), washout_s=3, settles_s=3)
    assert cache.run(200, evicted=128).vouched_s() == [(0, 2), (8, 99)]
