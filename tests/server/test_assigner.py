"""The assigner's rules, on made-up heartbeats."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.server.placement.assigner import STEADY_AFTER_US, STREAMS_AT_ONCE, Assigner, is_sealing
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Heartbeat, Member, ShardLoad
from switchback.server.placement.load import FULL_US, SHARD_US, STREAM_US, LoadMeter
from switchback.server.placement.workers import LEAST_VARIABLE, PROCESSES_VARIABLE, slot_counts

PLACE = {"api_url": "", "ingest_address": "", "pid": 0, "data_dir": ""}


class Servers:
    """They obey each assignment by the next second. A shard's work is that of its streams."""

    def __init__(self, count, slots, streams):
        self.names, self.slots, self.streams = [f"s{n}" for n in range(1, count + 1)], slots, streams
        self.down, self.released = set(), {}
        self.assignment, self.now_us, self.workers = Assignment(), 0, 0
        self.assigner = Assigner("s1", starting=False)

    def load(self, shard, process, noise=1.0):
        streams = self.streams[shard]
        return ShardLoad(1, int(SHARD_US + streams * STREAM_US * noise), streams, process=process)

    def heartbeat(self, name, noise):
        workers = [
            Member(name=f"{name}/{n + 1}", worker_of=name, able=True, **PLACE) for n in range(self.workers)
        ]
        owned = [(s, owner) for s, owner in self.assignment.owners.items() if owner.split("/")[0] == name]
        shards = {shard: self.load(shard, owner, noise()) for shard, owner in owned}
        usual = {"name": name, "since_revision": 9, "has_time": True, "able": True, "at_us": 1, **PLACE}
        return Heartbeat(shards=shards, workers=tuple(workers), most_processes=1 + self.slots, **usual)

    def run(self, seconds=30, noise=lambda: 1.0):
        """Return the moves of each second."""
        rounds = []
        for _ in range(seconds):
            self.now_us += SECOND_US
            last = self.assignment
            self.workers = max(self.workers, min(self.slots, last.processes - 1))
            heartbeats = {name: self.heartbeat(name, noise) for name in self.names} | self.released
            self.assignment = self.assigner.next(last, heartbeats, self.down, self.streams, self.now_us)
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
    assert servers.work_us().keys() == {"s1", "s2", "s3"} and servers.workers == 0


@pytest.mark.parametrize(("count", "slots"), [(5, 7), (15, 3), (3, 1)])
def test_a_large_fleet_settles_and_stays_still_under_noise_also_after_a_death(count, slots):
    servers, rng = Servers(count, slots, uneven(490, 200_000)), random.Random(1)
    for down in set(), {"s2"}:
        before, servers.down = servers.assignment.owners, down
        (first,) = servers.run(1)
        assert first.keys() == {shard for shard, owner in before.items() if owner.split("/")[0] in down}
        servers.run(60, lambda: rng.uniform(0.9, 1.1))
        assert not any(servers.run(30, lambda: rng.uniform(0.9, 1.1)))
        work_us = servers.work_us().values()
        assert max(work_us) <= max(FULL_US, sum(work_us) / len(work_us) + FULL_US // 4)


def test_a_server_that_returns_gets_its_shards_after_a_while_and_a_few_at_a_time():
    servers = Servers(3, 0, {f"cache-{n}": 200 for n in range(60)})
    servers.run()
    before, servers.down = servers.assignment.owners, {"s3"}
    servers.run()
    servers.down = set()
    assert not any(servers.run(STEADY_AFTER_US // SECOND_US))
    assert max(map(len, servers.run())) * 200 == STREAMS_AT_ONCE
    assert servers.assignment.owners == before


def test_a_released_server_keeps_what_it_lists_and_inherits_nothing_that_it_cannot_read():
    servers = Servers(2, 0, {f"cache-{n}": 10 for n in range(30)})
    listed = {f"cache-{n}": ShardLoad(1, 300, 10) for n in range(10)}
    listed["cache-0"] = ShardLoad(1, 300, 10, offered_to="s2")
    old = Heartbeat(name="old", since_revision=2, has_time=True, able=True, shards=listed, **PLACE)
    servers.released = {"old": old}
    servers.run()
    assignment = servers.assignment
    assert assignment.upgrading and assignment.time_keeper == "old"
    assert all(assignment.owners[shard] == "old" for shard in listed)
    servers.released = {"old": replace(old, able=False)}
    assert servers.run(1)[0]["cache-0"] == "s2"
    servers.released = {"old": replace(old, shards={f"cache-{n}": listed["cache-1"] for n in range(1, 10)})}
    servers.down = {"s2"}
    assert set(servers.run(1)[0].values()) == {"s1"}
    servers.down = {"old"}
    servers.run()
    assert not servers.assignment.upgrading and set(servers.assignment.owners.values()) == {"s1", "s2"}


def test_a_shard_s_work_does_not_follow_its_batches_rhythm():
    meter = LoadMeter(0)
    loads = [meter.load(s * SECOND_US, "s1", 1, 100, s // 10 * 10_000_000) for s in range(1, 90)]
    assert loads[0].unsettled and loads[0].work_us < loads[-1].work_us
    assert len({load.work_us for load in loads if not load.unsettled}) == 1


@pytest.mark.parametrize(
    ("variables", "cores", "counts"),
    [
        ({}, 1, (0, 0)),
        ({}, 4, (3, 0)),
        ({}, 64, (7, 0)),
        ({LEAST_VARIABLE: "2"}, 4, (3, 2)),
        ({LEAST_VARIABLE: "15"}, 4, (15, 15)),
        ({PROCESSES_VARIABLE: "1", LEAST_VARIABLE: "2"}, 64, (0, 0)),
        ({PROCESSES_VARIABLE: "6"}, 2, (5, 5)),
    ],
)
def test_the_slots_follow_the_cores_unless_a_variable_says_otherwise(variables, cores, counts, monkeypatch):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    assert slot_counts(15, cores) == counts


@pytest.mark.parametrize("value", ["0", "17", "many", "-1"])
def test_a_bad_count_is_refused(value, monkeypatch):
    monkeypatch.setenv(PROCESSES_VARIABLE, value)
    with pytest.raises(InputError, match="SWITCHBACK_PROCESSES must be a whole number from 1 to 16"):
        slot_counts(15, 4)


@pytest.mark.parametrize(("block_s", "free_s"), [(2, [0]), (10, [5, 6, 7, 8, 9]), (1200, range(12, 1189))])
def test_every_block_has_a_time_for_moves_and_a_long_one_has_none_near_its_end(block_s, free_s):
    experiment = SimpleNamespace(start_us=0, block_us=block_s * SECOND_US)
    histories = [SimpleNamespace(experiment=experiment, end_us=4 * experiment.block_us)]
    assert [s for s in range(block_s) if not is_sealing(histories, (block_s + s) * SECOND_US)] == list(free_s)
