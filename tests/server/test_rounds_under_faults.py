"""Real nodes and servers, so many and in such long blocks that the doors read in rounds, under faults."""

import asyncio
import resource
import signal
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

import switchback
from benchmarks import behind_the_api, bulk, bulk_totals
from benchmarks.bulk_rows import LATENCY_UNIT
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.clock import SECOND_US, drift_us
from switchback.deploy import processes
from switchback.node.dating import VAGUE_US
from switchback.node.link.session import Session
from switchback.server.placement.workers import CORES_VARIABLE
from switchback.server.ticks import MANY_STREAMS
from switchback.wire.limits import guard_us_of
from switchback.wire.stamp import Status
from tests.server.test_rounds import linux_only
from tests.waiting import until

LOAD = bulk.Load(clusters=4, block=400, nodes=5 * MANY_STREAMS, halts=(0,))
SERVERS = "s1", "s2", "s3"
SETTLING_S = 40


class Pongs:
    """What the nodes of this process are told."""

    def __init__(self, monkeypatch):
        self.left_for_a_round, self.overstated, self.next_takes_s = 0, [], 0
        receive = Session._on_pong

        def watch(session, pong, now_us):
            was_urgent = pong.sent_us == session._pinged_us and session._pinged_seq is not None
            self.left_for_a_round += was_urgent and pong.held_us > 100_000
            if pong.held_us - drift_us(pong.held_us) > now_us - pong.sent_us:
                self.overstated.append(pong)
            receive(session, pong, now_us)
            if self.next_takes_s:
                time.sleep(self.next_takes_s)
                self.next_takes_s = 0

        monkeypatch.setattr(Session, "_on_pong", watch)


class Traffic(threading.Thread):
    """A request that the guard at the block's end may exclude has a latency of 0, so the sums are known."""

    def __init__(self, nodes, edge_s):
        super().__init__(daemon=True)
        self.nodes, self.edge_s, self.ended = nodes, edge_s, threading.Event()
        self.counts, self.sums, self.arms_before_edge = Counter(), Counter(), defaultdict(set)
        self.straddling = Counter()
        """The requests that began with the block's end between their node's bounds on the time."""
        self._near_edge_s, self._errors_us = defaultdict(list), Counter()

    def run(self):
        while not self.ended.wait(0.1):
            for number, (node, cluster) in enumerate(self.nodes.items()):
                request, left_s = node.begin(), self.edge_s - time.time()
                self.straddling[cluster] += any(
                    each.experiment == "eviction" and each.status is Status.CLOCK for each in request.stamps
                )
                request.record(latency_ms=(value := 0 if -2 < left_s < 3 else number), hit=0, error=0)
                self.counts[cluster] += 1
                self.sums[cluster] += value
                if -10 < left_s < 3 and (now := node.now()):
                    self._near_edge_s[node].append(left_s)
                    self._errors_us[node] = max(self._errors_us[node], (now.high_us - now.low_us) // 2)
                if left_s > 1:
                    self.arms_before_edge[cluster].add(request.arm("eviction"))

    def vague(self, cluster):
        """A node whose bounds grew wide on a busy machine also doubts the kept window's last rows."""
        guard_us = guard_us_of(LOAD.block * SECOND_US)
        return sum(
            abs(left_s * SECOND_US - guard_us) <= 2 * error_us
            for node, error_us in self._errors_us.items()
            if self.nodes[node] == cluster and error_us > VAGUE_US
            for left_s in self._near_edge_s[node]
        )


@pytest.fixture
def connect(tmp_path):
    limits, nodes = resource.getrlimit(resource.RLIMIT_NOFILE), []
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))

    def connect(cluster):
        nodes.append(switchback.connect(cluster=cluster, name=f"node-{len(nodes)}", spool_dir=tmp_path))
        return nodes[-1]

    yield connect
    with ThreadPoolExecutor(100) as pool:
        list(pool.map(lambda node: node.close(), nodes))
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def workers(install, role, *names):
    found = processes.find(map(install.bundle, names)).values()
    return [each for roles in found for each in roles if roles[each] == "worker" and role in each.cmdline()]


@linux_only
def test_faults_around_a_long_blocks_end_cost_no_measurement(install, connect, monkeypatch, cli):
    monkeypatch.setenv(CORES_VARIABLE, "1")  # One door each.
    install.up(len(SERVERS))
    client, pongs, edge_s = Client(patience_s=60), Pongs(monkeypatch), int(time.time()) + SETTLING_S
    begun_s, clusters = edge_s - LOAD.block, bulk.cluster_names(LOAD.clusters)
    files = [f'coin = "matched"\n{text}' for text in bulk.experiment_files(LOAD, begun_s)]
    asyncio.run(behind_the_api.create_in_the_past(install, files))
    nodes = {connect(cluster): cluster for cluster in clusters * (LOAD.nodes // LOAD.clusters)}
    assert all(node.wait_ready(60) for node in nodes)
    (traffic := Traffic(nodes, edge_s)).start()
    doors, owner = workers(install, "door", "s1", "s2"), workers(install, "owner", "s1")
    assert (len(doors), len(owner)) == (2, 1)

    try:
        pongs.left_for_a_round = 0  # A first Pong is held while the server checks its time.
        until(lambda: pongs.left_for_a_round >= 20, 90)
        processes.send(doors, signal.SIGSTOP)
        time.sleep(1.5)
        processes.send(doors, signal.SIGCONT)
        pongs.next_takes_s = 1.5
        time.sleep(3)
        processes.send(owner, signal.SIGKILL)
        until(lambda: any(node.peek().arm("halted-0") == "treatment" for node in nodes), 1)  # None at a flip.
        client.call("POST", "/v1/experiments/halted-0/halt", urgent=True)
        until(lambda: all(node.peek().arm("halted-0") == "control" for node in nodes), 30)
        time.sleep(8)
        install.send(signal.SIGSTOP, "s2")
        time.sleep(5)
        install.send(signal.SIGCONT, "s2")
        time.sleep(3)
        install.kill("s3")
        time.sleep(5)
    finally:
        traffic.ended.set()
        traffic.join()
    with ThreadPoolExecutor(100) as pool:
        assert all(pool.map(lambda node: node.flush(60), nodes))

    held = bulk_totals.collect(install, LOAD, begun_s, time.time())["eviction"]
    assert not pongs.overstated
    assert {name: (each.amounts[0], each.amounts[2]) for name, each in held.items()} == {
        name: (traffic.counts[name], round(traffic.sums[name] / LATENCY_UNIT)) for name in clusters
    }
    assert all(each.doubted <= traffic.straddling[name] + traffic.vague(name) for name, each in held.items())
    # The sums allow those only at the edge. This limits how far apart the bounds may be.
    assert all(each.doubted <= each.amounts[0] / 200 for each in held.values())
    assert {
        each.cluster: {each.arm} for each in sealed_blocks(client, "eviction")
    } == traffic.arms_before_edge
    cli("audit", "eviction")
