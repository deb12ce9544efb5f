"""One agent follows a real Valkey cluster, or real Sentinels, through failover and resharding."""

import re
import signal
import subprocess
import threading
import time

import psutil
import pytest

import switchback
from switchback.agent.targets.valkey.topology import parse_cluster_nodes
from switchback.cli.client import Client
from switchback.errors import NotFoundError
from tests.agent.deployments import ask, cluster_server, join
from tests.agent.rig import LFU, LRU, Agent, Cache, free_port, program
from tests.waiting import alive, until

FAILS_OVER = "sentinel down-after-milliseconds m 2000\nsentinel failover-timeout m 10000\n"
"""Sentinel gives a failover up if the replica is 0.1 s late, and by default tries again in six minutes."""


def name(cache):
    return f"127.0.0.1:{cache.port}"


@pytest.fixture
def servers(rig):
    """Three primaries, and a replica of the first."""
    made = [cluster_server(rig) for _ in range(4)]
    for index, cache in enumerate(made[:3]):
        ask(cache, "SET-CONFIG-EPOCH", index + 1)
        ask(cache, "ADDSLOTSRANGE", index * 16384 // 3, (index + 1) * 16384 // 3 - 1)
    for index in range(1, 4):
        join(made[index], made[:index])
    ask(made[3], "REPLICATE", ask(made[0], "MYID"))
    until(lambda: made[3].client.info("replication")["master_link_status"] == "up")
    until(lambda: all("cluster_state:ok" in ask(cache, "INFO") for cache in made))
    return made


@pytest.fixture
def app(rig):
    """Its own account of the caches: each request says what the `watched` ones were on as it ended."""
    done, watched = threading.Event(), []

    def serve():
        with switchback.connect("a") as node:
            while not done.wait(0.01):
                request = node.begin()
                policies = {cache.policy() for cache in list(watched)} - {None}
                request.record(x=policies <= {LFU if request.arm("e") == "treatment" else LRU})

    (thread := threading.Thread(target=serve)).start()
    yield watched
    done.set()
    thread.join()


def begin(rig, *names):
    """Once the app and these targets have joined, since a block that seals sooner knows nothing of them."""

    def have_joined():
        try:
            nodes = Client().get("/v1/clusters/a/nodes")
        except NotFoundError:  # None has.
            return False
        return {each["node"] for each in nodes} >= {*names} and any(each["role"] == "app" for each in nodes)

    until(have_joined)
    rig.create(block="3s", clusters=("a",))


def move_slot(slot, source, target, others):
    """Only an import raises the target's epoch. With a lower one it loses the slot, and becomes a replica."""

    def epochs():
        return {re.search(r"current_epoch:(\d+)", ask(each, "INFO"))[1] for each in (source, target, *others)}

    until(lambda: len(epochs()) == 1 and "cluster_state:ok" in ask(target, "INFO"))
    ask(target, "SETSLOT", slot, "IMPORTING", ask(source, "MYID"))
    ask(source, "SETSLOT", slot, "MIGRATING", ask(target, "MYID"))
    for cache in target, source, *others:
        ask(cache, "SETSLOT", slot, "NODE", ask(target, "MYID"))


def next_block(rig):
    return rig.sealed_past("e", "a", time.time() + 3)[-1]


def both_arms_count(rig):
    since_us = time.time() * 1e6

    def arms():
        blocks = rig.json("blocks", "e")
        return {each["arm"] for each in blocks if each["start_us"] > since_us and each["counts"]["included"]}

    until(lambda: len(arms()) == 2)


def assert_every_included_request_saw_its_arm(rig):
    for block in rig.json("blocks", "e"):
        if block["counts"]["included"]:
            detail = rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])
            values = detail["detail"]["metrics"]["x"]["histogram"]
            assert [(low > 0.5, count) for low, _, count in values] == [(True, block["counts"]["included"])]
    assert rig.json("audit", "e")["ok"]


def test_a_cluster_is_followed_through_a_failover_and_resharding(rig, servers, app):
    app += servers
    agent = Agent(rig, "--cluster", "a", "--valkey-cluster", servers[0].url)
    begin(rig, *map(name, servers))
    both_arms_count(rig)
    assert len(psutil.Process(agent.process.pid).children()) == 1

    app.remove(servers[0])
    next_block(rig)
    servers[0].process.send_signal(signal.SIGSTOP)  # The seed, and as silent as a machine that has gone.
    until(lambda: f"{name(servers[0])} has left" in agent.said())
    both_arms_count(rig)
    assert rig.troubles() == {}

    new = cluster_server(rig)
    join(new, servers[1:])
    until(
        lambda: all(re.search(rf"(?m)^{ask(new, 'MYID')} \S+ master ", ask(s, "NODES")) for s in servers[1:])
    )
    move_slot(16383, servers[2], new, [servers[1], servers[3]])
    until(lambda: f"Agent {name(new)} " in agent.said())
    app.append(new)
    both_arms_count(rig)

    servers[0].process.send_signal(signal.SIGCONT)
    until(lambda: agent.said().count(f"Agent {name(servers[0])} ") == 2)
    until(lambda: servers[0].policy() == LFU)
    rig.cli("halt", "e")
    until(lambda: {cache.policy() for cache in (new, *servers)} == {LRU})
    assert_every_included_request_saw_its_arm(rig)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_control_returns_to_every_server_however_the_agent_ends(rig, servers, number):
    agent = Agent(rig, "--cluster", rig.create(), "--valkey-cluster", servers[1].url)
    until(lambda: {cache.policy() for cache in servers} == {LFU})
    agent.process.send_signal(number)
    assert agent.process.wait(60) == (0 if number == signal.SIGTERM else -signal.SIGKILL)
    until(lambda: {cache.policy() for cache in servers} == {LRU})


def test_the_next_agent_needs_no_seed_and_retires_what_left_meanwhile(rig, servers, app):
    agent = Agent(rig, "--cluster", "a", "--valkey-cluster", servers[3].url)
    begin(rig, *map(name, servers))
    until(lambda: next_block(rig)["counts"]["included"])
    (watchdog,) = psutil.Process(agent.process.pid).children()
    agent.process.terminate()
    agent.process.wait(60)
    until(lambda: not alive(watchdog))
    servers[3].kill()
    until(lambda: all("slave,fail " in ask(cache, "NODES") for cache in servers[:3]))
    assert name(servers[3]) in rig.troubles()
    agent.start()
    both_arms_count(rig)
    assert rig.troubles() == {}


def test_an_agent_whose_folder_is_deleted_needs_no_seed(rig, servers):
    agent = Agent(rig, "--cluster", rig.create(), "--valkey-cluster", servers[3].url)
    until(lambda: {cache.policy() for cache in servers} == {LFU})
    servers[3].kill()
    until(lambda: f"{name(servers[3])} has left" in agent.said())
    (rig.folder / "state").rename(rig.folder / "deleted")
    until(lambda: agent.said().count("Agent servers of") == 2)
    until(lambda: agent.process.poll() or {cache.policy() for cache in servers[:3]} == {LFU})
    assert agent.process.poll() is None


def test_an_agent_that_waits_to_learn_its_servers_again_is_not_hung(rig, servers):
    agent = Agent(rig, "--cluster", rig.create(), "--valkey-cluster", servers[1].url)
    until(lambda: {cache.policy() for cache in servers} == {LFU})
    for cache in servers:
        cache.client.execute_command("ACL", "SETUSER", "default", "-cluster|nodes")
    (rig.folder / "state").rename(rig.folder / "deleted")
    until(lambda: agent.said().count("Agent servers of") == 2)
    with pytest.raises(subprocess.TimeoutExpired):
        agent.process.wait(8)  # Longer than the patience of its watchdog.
    assert {cache.policy() for cache in servers} == {LRU}
    servers[1].client.execute_command("ACL", "SETUSER", "default", "+cluster|nodes")
    until(lambda: {cache.policy() for cache in servers} == {LFU})


def test_a_seed_that_is_no_cluster_excludes_everything_and_says_why(rig, cache, app):
    Agent(rig, "--cluster", "a", "--valkey-cluster", cache.url)
    begin(rig, f"servers of {name(cache)}")
    (found,) = until(lambda: [each for each in rig.json("status")["caches"] if each["detail"]])
    assert found["trouble"] == "unconfirmed" and "cluster support disabled" in found["detail"]
    assert not next_block(rig)["counts"]["included"]


def test_sentinels_are_followed_through_a_failover(rig, app):
    primary = Cache(rig, "repl-diskless-sync-delay 0")
    replica, port = Cache(rig, f"replicaof 127.0.0.1 {primary.port}"), free_port()
    until(lambda: replica.client.info("replication")["master_link_status"] == "up")
    (rig.folder / "sentinel.conf").write_text(
        f"bind 127.0.0.1\nport {port}\nsentinel monitor m 127.0.0.1 {primary.port} 1\n{FAILS_OVER}"
    )
    sentinel = rig.start(program("valkey-server"), "sentinel.conf", "--sentinel", stdout=subprocess.DEVNULL)
    app.append(primary)
    agent = Agent(rig, "--cluster", "a", "--sentinel", f"valkey://127.0.0.1:{port}")
    begin(rig, name(primary), name(replica))
    until(lambda: replica.policy() == LFU)
    both_arms_count(rig)
    app[:] = [replica]
    next_block(rig)
    primary.kill()
    until(lambda: f"{name(primary)} has left" in agent.said())
    both_arms_count(rig)
    assert_every_included_request_saw_its_arm(rig)

    sentinel.kill()
    assert not next_block(rig)["counts"]["included"]
    assert rig.troubles() == {f"servers of 127.0.0.1:{port}": "unconfirmed"}


def test_a_failed_primary_is_a_member_until_its_slots_are_anothers():
    nodes = """a :7000@17000 myself,master - 0 0 1 connected 0-99 [100-<-b]
b 10.0.0.2:7000@17000,two.example master,fail - 0 0 2 disconnected 100-16383
c 10.0.0.3:7000@17000 master,fail - 0 0 3 disconnected
d fd00::4:7000@17000,,shard-id=1 slave,fail? a 0 0 1 connected
e :0@0 slave,noaddr a 0 0 1 disconnected
f 10.0.0.6:7000@17000 handshake - 0 0 0 connected
"""
    assert parse_cluster_nodes(nodes, "seed").members == {"seed:7000", "10.0.0.2:7000", "[fd00::4]:7000"}


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--valkey", "valkey://a", "--sentinel", "valkey://b"], "only one of"),
        (["--valkey-cluster", "valkey://a", "--primary", "m"], "needs --sentinel"),
        (["--valkey-cluster", "unix:///run/valkey"], "HOST:PORT"),
    ],
)
def test_bad_options_are_refused(cli, options, cause):
    assert cause in cli("agent", "--cluster", "a", *options, check=False).stderr
