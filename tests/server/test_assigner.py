"""The assigner's rules, on made-up heartbeats."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.server.placement.assigner import (
    STEADY_AFTER_US,
    STREAMS_AT_ONCE,
    Assigner,
    is_sealing,
)
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.backlogs import SLOW_FOR_US
from switchback.server.placement.heartbeat import Heartbeat, Member, ShardLoad
from switchback.server.placement.load import FULL_US, SHARD_US, STREAM_US, LoadMeter
from switchback.server.placement.workers import CORES_VARIABLE, slots_for

PLACE = {"api_url": "", "ingest_address": "", "pid": 0, "data_dir": ""}


class Servers:
    """They obey each assignment by the next second. A shard's work is that of its streams."""

    def __init__(self, count, owners, streams):
        self.names, self.owners, self.streams = [f"s{n}" for n in range(1, count + 1)], owners, streams
        self.down, self.lagging, self.zones, self.homes = set(), set(), {}, {}
        self.assignment, self.now_us, self.experiments = Assignment(), 0, {}
        self.assigner = Assigner("s1", starting=False)

    def load(self, shard, process, noise=1.0):
        streams = self.streams[shard]
        work_us, lags = int(SHARD_US + streams * STREAM_US * noise), process.split("/")[0] in self.lagging
        return ShardLoad(1, work_us, streams, process=process, lags=lags)

    def heartbeat(self, name, noise):
        owners = [
            Member(name=f"{name}/{n + 1}", worker_of=name, able=True, **PLACE) for n in range(self.owners)
        ]
        owned = [(s, owner) for s, owner in self.assignment.owners.items() if owner.split("/")[0] == name]
        shards = {shard: self.load(shard, owner, noise()) for shard, owner in owned}
        usual = {"name": name, "since_revision": 9, "has_time": True, "able": True, "at_us": 1, **PLACE}
        return Heartbeat(loads=shards, owners=tuple(owners), zone=self.zones.get(name, ""), **usual)

    def run(self, seconds=30, noise=lambda: 1.0):
        """Return the moves of each second."""
        rounds = []
        for _ in range(seconds):
            self.now_us += SECOND_US
            last = self.assignment
            heartbeats = {name: self.heartbeat(name, noise) for name in self.names}
            self.assignment = self.assigner.next(
                last,
                heartbeats,
                self.down,
                self.streams,
                self.now_us,
                homes=self.homes,
                experiments=self.experiments,
            )
            owners = self.assignment.owners.items()
            rounds.append({s: to for s, to in owners if last.owners.get(s, to) != to})
        return rounds

    def work_us(self):
        work_us = Counter()
        for shard, owner in self.assignment.owners.items():
            work_us[owner] += self.load(shard, owner).work_us
        return work_us


def uneven(clusters, nodes):
    """A quarter is in one cluster, split into shards of at most 3,000."""
    halves = -(-nodes // 4 // 3000)
    first = {f"cache-0/{n:02}".removesuffix("/00"): nodes // 4 // halves for n in range(halves)}
    return first | {f"cache-{n}": nodes * 3 // 4 // (clusters - 1) for n in range(1, clusters)}


def test_a_small_fleet_needs_one_process_on_each_server_and_no_move():
    servers = Servers(3, 7, uneven(40, 3000))
    assert not any(servers.run())
    assert servers.work_us().keys() == {"s1/1", "s2/1", "s3/1"}


@pytest.mark.parametrize("created_at_once", [True, False])
def test_clusters_with_many_experiments_are_spread_over_owners_before_any_node_has_come(created_at_once):
    servers = Servers(3, 2, {f"cache-{n}": 0 for n in range(66)})
    if not created_at_once:
        servers.experiments = dict.fromkeys(servers.streams, 10)
        assert not any(servers.run()) and len(servers.work_us()) == 3
    servers.experiments = dict.fromkeys(servers.streams, 100)
    servers.run(1)
    shards = Counter(servers.assignment.owners.values())
    assert len(shards) == 6 and max(shards.values()) <= 12
    assert not any(servers.run())


@pytest.mark.parametrize(("count", "owners"), [(5, 8), (15, 4), (3, 2)])
def test_a_large_fleet_settles_and_stays_still_under_noise_also_after_a_death(count, owners):
    servers, rng = Servers(count, owners, uneven(490, 200_000)), random.Random(1)
    for down in set(), {"s2"}:
        before, servers.down = servers.assignment.owners, down
        (first,) = servers.run(1)
        assert first.keys() == {shard for shard, owner in before.items() if owner.split("/")[0] in down}
        servers.run(60, lambda: rng.uniform(0.9, 1.1))
        assert not any(servers.run(30, lambda: rng.uniform(0.9, 1.1)))
        work_us = servers.work_us().values()
        assert max(work_us) <= max(FULL_US, sum(work_us) / len(work_us) + FULL_US // 4)


def test_a_server_that_lags_gives_up_about_half_of_its_work_at_most_twice():
    servers = Servers(9, 2, {f"cache-{n}": 800 for n in range(200)})
    servers.run(60)
    before, servers.lagging = servers.work_us(), {"s4"}
    moved = [shard for moves in servers.run(20) for shard in moves]
    after, its = servers.work_us(), ("s4/1", "s4/2")
    assert len(moved) == len(set(moved)) <= 12
    assert 0.4 < sum(after[each] for each in its) / sum(before[each] for each in its) < 0.65
    moved += [shard for moves in servers.run(20) for shard in moves]
    after = servers.work_us()
    assert len(moved) == len(set(moved))
    assert 0.15 < sum(after[each] for each in its) / sum(before[each] for each in its) < 0.35
    assert not any(servers.run(60))
    servers.lagging = set()
    servers.now_us += SLOW_FOR_US
    assert not any(servers.run(30))


@pytest.mark.parametrize(
    ("streams", "lagging"), [(800, {"s1", "s2"}), (60, {"s1"})], ids=["most lag", "its load is light"]
)
def test_a_backlog_that_no_move_would_help_moves_nothing(streams, lagging):
    servers = Servers(3, 2, {f"cache-{n}": streams for n in range(66)})
    servers.run(60)
    servers.lagging = lagging
    assert not any(servers.run(60))


def test_a_server_that_returns_gets_its_shards_after_a_while_and_a_few_at_a_time():
    servers = Servers(3, 1, {f"cache-{n}": 200 for n in range(60)})
    servers.run()
    before, servers.down = servers.assignment.owners, {"s3"}
    servers.run()
    servers.down = set()
    assert not any(servers.run(STEADY_AFTER_US // SECOND_US))
    assert max(map(len, servers.run())) * 200 == STREAMS_AT_ONCE
    assert servers.assignment.owners == before


def test_only_a_server_that_has_come_is_sent_its_shards_and_not_while_it_is_behind():
    servers = Servers(9, 2, {f"cache-{n}": 800 for n in range(200)})
    servers.run(60)
    servers.lagging = {"s4"}
    servers.run(15)
    servers.lagging, servers.down = set(), {"s2"}
    servers.now_us += SLOW_FOR_US
    servers.run(1)
    assert not any(servers.run(60))
    servers.down, servers.streams = set(), dict.fromkeys(servers.streams, 10)
    servers.run(1)
    servers.assignment.owners["cache-0"], servers.lagging = "s2/1", {"s2"}
    assert not any(servers.run(60))
    servers.lagging = set()
    assert {to for moves in servers.run(10) for to in moves.values()} == {"s2/1"}


def test_a_shard_s_work_does_not_follow_its_batches_rhythm():
    meter = LoadMeter(0)
    loads = [meter.load(s * SECOND_US, "s1", 1, 100, s // 10 * 10_000_000) for s in range(1, 90)]
    assert loads[0].unsettled and loads[0].work_us < loads[-1].work_us
    assert len({load.work_us for load in loads if not load.unsettled}) == 1


@pytest.mark.parametrize(
    ("variable", "cores", "doors", "owners"),
    [("", 1, 1, 1), ("", 2, 2, 1), ("", 4, 2, 2), ("", 64, 2, 4), ("1", 64, 1, 1), ("16", 2, 4, 8)],
)
def test_the_slots_follow_the_cores_unless_a_variable_says_otherwise(
    variable, cores, doors, owners, monkeypatch
):
    monkeypatch.setenv(CORES_VARIABLE, variable)
    assert Counter(slot.role for slot in slots_for(cores)) == {"door": doors, "owner": owners}


@pytest.mark.parametrize("value", ["0", "17", "many", "-1"])
def test_a_bad_count_is_refused(value, monkeypatch):
    monkeypatch.setenv(CORES_VARIABLE, value)
    with pytest.raises(InputError, match="SWITCHBACK_PROCESSES must be a whole number from 1 to 16"):
        slots_for(4)


@pytest.mark.parametrize(("block_s", "free_s"), [(2, [0]), (10, [5, 6, 7, 8, 9]), (1200, range(20, 1181))])
def test_every_block_has_a_time_for_moves_and_a_long_one_has_none_near_its_end(block_s, free_s):
    experiment = SimpleNamespace(start_us=0, block_us=block_s * SECOND_US)
    records = [SimpleNamespace(experiment=experiment, end_us=4 * experiment.block_us)]
    assert [s for s in range(block_s) if not is_sealing(records, (block_s + s) * SECOND_US)] == list(free_s)


def shares_of(servers):
    """By live server, its work against the mean."""
    work_us = Counter()
    for owner, its in servers.work_us().items():
        work_us[owner.split("/")[0]] += its
    return {name: its * len(work_us) / work_us.total() for name, its in work_us.items()}


def nine_servers():
    servers = Servers(9, 2, uneven(200, 200_000))
    servers.run(60)
    return servers


@pytest.mark.parametrize("tail_s", [5, 15, 35])
@pytest.mark.parametrize("last", [{"s4", "s5"}, {"s1", "s4", "s5", "s8"}], ids=["two", "four"])
def test_the_last_to_catch_up_still_take_their_part_of_a_lost_zone(last, tail_s):
    servers = nine_servers()
    servers.lagging = set(servers.names)
    assert not any(servers.run(40))
    servers.lagging = last
    assert not any(servers.run(tail_s)[:19])
    servers.lagging = set()
    servers.run(30)
    before, servers.down = servers.assignment.owners, {"s1", "s2", "s3"}
    (moves,) = servers.run(1)
    assert moves.keys() == {shard for shard, owner in before.items() if owner.split("/")[0] in servers.down}
    assert max(shares_of(servers).values()) < (1.05 if tail_s < 20 else 1.25)


@pytest.mark.parametrize("count", [6, 9])
def test_while_most_catch_up_a_shard_goes_only_from_one_that_lags_to_one_that_does_not(count):
    servers, rng = nine_servers(), random.Random(2)
    servers.lagging, settled = set(servers.names[:count]), servers.streams
    for _ in range(10):
        pace, before = {each: rng.uniform(0.3, 1.3) for each in sorted(servers.work_us())}, servers.assignment
        servers.streams = {shard: int(n * pace[before.owners[shard]]) for shard, n in settled.items()}
        for shard, to in (move for moves in servers.run(5) for move in moves.items()):
            assert before.owners[shard][:2] in servers.lagging and to[:2] not in servers.lagging


def test_a_zone_that_returns_helps_the_others_while_they_are_behind():
    servers = nine_servers()
    servers.down, servers.lagging = {"s1", "s2", "s3"}, set(servers.names[3:])
    servers.run(30)
    servers.down = set()
    servers.run(50)
    assert max(shares_of(servers).values()) < 1.15


@pytest.mark.parametrize("seed", range(5))
def test_servers_of_uneven_speed_come_to_keep_up_if_together_they_can(seed):
    """Whichever were taken for slow before. A server lags while it has more than its speed allows."""
    servers, rng = nine_servers(), random.Random(seed)
    servers.lagging = set(rng.sample(servers.names, 4))
    servers.run(15)
    servers.down = {"s1", "s2", "s3"}
    speeds = {name: rng.uniform(0.7, 1.3) for name in servers.names[3:]}
    most = {name: 1.25 * speed * len(speeds) / sum(speeds.values()) for name, speed in speeds.items()}
    for _ in range(120):
        servers.run(1)
        servers.lagging = {name for name, share in shares_of(servers).items() if share > most[name]}
    assert not servers.lagging and not any(servers.run(60))


def test_a_shard_that_makes_any_server_lag_comes_to_rest():
    servers, moved = Servers(6, 2, {f"cache-{n}": 800 for n in range(200)}), []
    servers.run(60)
    for _ in range(500):
        servers.lagging = {servers.assignment.owners["cache-7"].split("/")[0]}
        moved += servers.run(1)
    assert not any(moved[-200:])


def test_the_install_is_behind_while_any_owner_lags_and_for_a_while_after():
    servers, said = Servers(3, 1, uneven(40, 3000)), []
    for lagging in set(), {"s2"}, set(), set():
        servers.lagging = lagging
        servers.run(15)
        said.append(servers.assignment.behind)
    assert said == [False, True, True, False]


def test_a_server_is_not_taken_for_slow_for_the_backlog_that_it_was_sent():
    servers = nine_servers()
    servers.lagging = {"s4"}
    takers = {to[:2] for moves in servers.run(5) for to in moves.values()}
    servers.lagging = {min(takers)}
    assert not any(servers.run(15))
    assert any(servers.run(10))
