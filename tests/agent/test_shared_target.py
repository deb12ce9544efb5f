"""One agent drives a target for several clusters. tests/contracts/targets takes one through a whole run."""

import json
import time

import pytest
from msgspec.structs import replace

import switchback
from switchback.agent.shared.grants import merged
from switchback.clock import Interval, TimeBounds
from switchback.node.stamper import GrantState, due
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Arm, Status
from tests.agent.rig import Agent, Cache, pool_agent
from tests.waiting import until

S = 1_000_000
RUN = GrantedRun(1, 0, b"\1\0", ({"size": 4}, {"size": 8}))
GRANT = ExperimentGrant("e", 0, 100 * S, 60 * S, 200 * S, False, (RUN,))
POOLS = "control.pool_size = 4\ntreatment.pool_size = 8"


def state(*grants, granted_s=50):
    return GrantState(grants, granted_s * S, TimeBounds(50 * S, Interval(50 * S, 50 * S), 0))


def stamp_of(*states, at_s=51):
    return due(merged(states)[0], at_s * S)[0]["e"].stamp


def test_it_follows_clusters_that_agree_beside_one_that_has_no_experiment():
    stamp = stamp_of(state(GRANT), state(GRANT), state(granted_s=0), GrantState())
    assert (stamp.arm, stamp.status) == (Arm.TREATMENT, Status.CONFIRMED)


@pytest.mark.parametrize(
    ("other", "status"),
    [
        (replace(GRANT, halted=True), Status.HALTED),
        (replace(GRANT, suspended=True), Status.SUSPENDED),
        (replace(GRANT, expires_us=51 * S), Status.EXPIRED),
        (replace(GRANT, runs=(replace(RUN, arms=b"\0\1"),)), Status.SUSPENDED),
        (replace(GRANT, runs=(replace(RUN, withdrawn=(1,)),)), Status.SUSPENDED),
    ],
    ids=["halted", "suspended", "expired", "flips apart", "withdrawn"],
)
def test_one_cluster_that_forbids_treatment_keeps_it_on_control(other, status):
    for states in (state(GRANT), state(other)), (state(other), state(GRANT)):
        stamp = stamp_of(*states)
        assert (stamp.arm, stamp.status) == (Arm.CONTROL, status)


def test_the_lease_of_a_cluster_that_is_cut_off_is_not_renewed_by_the_others():
    states = state(GRANT), state(GRANT, granted_s=10)
    assert stamp_of(*states, at_s=69).status is Status.CONFIRMED
    assert stamp_of(*states, at_s=71).status is Status.EXPIRED


def write(rig, clusters, more=""):
    (file := rig.folder / "e.toml").write_text(
        f'name = "e"\nclusters = {json.dumps(clusters)}\nstart = "now"\nblock = "4s"\nwashout = "1s"\n'
        f'duration = "1h"\nhold = "none"\nseed = 1\nprimary = "x"\nmetrics.x.better = "higher"\n{more}\n'
        f"[arms]\n{POOLS}\n"
    )
    return file


@pytest.mark.wall_clock
def test_its_clusters_flip_together_and_a_halt_of_a_killed_agent_is_confirmed_in_all(rig):
    names = ["web-1", "web-2", "web-3"]
    nodes = {name: switchback.connect(name) for name in [*names, "other"]}

    def size():
        return json.loads((rig.folder / "pool.json").read_text())["pool_size"]

    def serve():
        for node in nodes.values():
            request = node.begin()
            request.arm("e")
            request.record(x=size())
            node.flush(30)

    def refusal(*arguments):
        serve()
        tried = rig.cli("create", *arguments, check=False)
        return tried.returncode and tried.stdout + tried.stderr

    def counted():
        serve()
        blocks = [each for each in rig.json("blocks", "e") if each["metrics"].get("x", {}).get("count")]
        found = {
            (b["cluster"], b["arm"], b["metrics"]["x"]["sum"] / b["metrics"]["x"]["count"]) for b in blocks
        }
        return len({each[:2] for each in found}) == 6 and found

    try:
        assert all(node.wait_ready(90) for node in nodes.values())
        agent = pool_agent(rig, "web-*")
        until(lambda: "Add web-3" in (refusal("--check", write(rig, names[:2])) or ""))
        assert "Add web-3" in refusal(write(rig, names[:2]))
        for option in (), ("--check",):
            assert '"fleet"' in refusal(*option, write(rig, names, 'coin = "staged"'))
        rig.cli("create", write(rig, names))
        arms = rig.json("schedule", "e")["arms"]
        assert len(set(arms.values())) == 1 and set(arms["web-1"]) == {"C", "T"}
        assert until(counted) == {
            (name, *arm) for name in names for arm in [("control", 4), ("treatment", 8)]
        }
        until(lambda: size() == 8)
        agent.process.terminate()
        agent.process.wait()
        agent.start()
        until(lambda: size() == 8)
        agent.kill()
        until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
        assert size() == 4
    finally:
        for node in nodes.values():
            node.close()


@pytest.mark.wall_clock
def test_two_agents_of_one_server_are_named_before_the_start(rig):
    cache = Cache(rig)
    for cluster in "ab":
        Agent(rig, "--cluster", cluster, "--name", f"cache-{cluster}", "--valkey", cache.url)
    file = write(rig, ["a", "b"])
    file.write_text(
        file.read_text().replace(POOLS, 'control.policy = "allkeys-lru"\ntreatment.policy = "allkeys-lfu"')
    )

    def problems():
        checked = rig.cli("create", "--check", file, check=False)
        return checked.returncode == 1 and "are one server" in checked.stdout + checked.stderr

    until(problems)


@pytest.mark.wall_clock
def test_a_cluster_that_comes_later_keeps_it_on_control_and_is_named(rig):
    def named():
        late.begin().record(x=1)
        late.flush(30)
        return "to add web-2" in rig.cli("status", check=False).stdout

    def has_passed_a_treatment_block():
        blocks = rig.json("blocks", "e")
        return any(each["arm"] == "treatment" and each["start_us"] > named_us for each in blocks)

    with switchback.connect("web-1") as first:
        assert first.wait_ready(90)
        pool_agent(rig, "web-*")
        rig.cli("create", write(rig, ["web-1"], 'coin = "fleet"'))
        until(lambda: "8" in (rig.folder / "pool.json").read_text())
        with switchback.connect("web-2") as late:
            until(named)
            until(lambda: "4" in (rig.folder / "pool.json").read_text())
            named_us, changed_ns = time.time() * S, (rig.folder / "pool.json").stat().st_mtime_ns
            until(lambda: named() and has_passed_a_treatment_block())
            assert (rig.folder / "pool.json").stat().st_mtime_ns == changed_ns
