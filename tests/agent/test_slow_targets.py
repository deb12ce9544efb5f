"""A setting that takes time, behind real commands, with a real agent and server."""

import json
import signal
import sys
import threading
import time

import psutil
import pytest

from switchback.agent.targets.command import Command
from switchback.agent.targets.target import Change, TargetError
from switchback.cli import plan
from switchback.config import load_config
from tests.agent.rig import Agent, call, pool_agent
from tests.agent.test_halt_reach import POOLS, kill_with_its_watchdog
from tests.observe.asking import Api
from tests.waiting import alive, until

TOOL = """
import json, os, signal, sys, time
def write(name, text):
    open(f"{name}.{os.getpid()}", "w").write(text)
    os.replace(f"{name}.{os.getpid()}", name)
if sys.argv[1] == "read":
    pods = {open(pod).read() for pod in ("pod-1", "pod-2")}
    sys.exit(print(json.dumps({"pool_size": int(*pods) if len(pods) == 1 else None})))
size = str(json.load(sys.stdin)["pool_size"])
print(size, file=open("applied", "a"))
write("pod-1", size)
if size == "4":
    write("pod-2", size)
elif os.path.exists("blocks"):  # A child that will not be told goes on with the rollout.
    if not os.fork():
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        write("child", str(os.getpid()))
        time.sleep(500)
    os.wait()
"""


class Pods:
    """Treatment reaches the second pod only when the test says so."""

    def __init__(self, rig, *options, blocks=False, **plan):
        self._folder = rig.folder
        for name, text in ("tool.py", TOOL), ("pod-1", "4"), ("pod-2", "4"), *[("blocks", "")] * blocks:
            (rig.folder / name).write_text(text)
        apply, read = (f"{sys.executable} -S tool.py {verb}" for verb in ("apply", "read"))
        own = "--name", "pool", "--setting", "pool_size", "--poll", "100ms", "--timeout", "10m"
        self.cluster = rig.create(arms=POOLS, **plan)
        self.agent = Agent(rig, "--cluster", self.cluster, *own, "--apply", apply, "--read", read, *options)
        until(lambda: self["pod-1"] == "16")
        if blocks:
            until((rig.folder / "child").exists)
            self.child = psutil.Process(int(self["child"]))
            rig.strays.append(self.child)

    def __getitem__(self, name):
        return (self._folder / name).read_text()

    def finish(self):
        (self._folder / "new").write_text("16")
        (self._folder / "new").rename(self._folder / "pod-2")


def test_halt_interrupts_a_running_apply_with_all_that_it_started(rig):
    pods = Pods(rig, blocks=True)
    assert rig.json("halt", "e")["exposures"] == []
    assert (pods["applied"].split(), pods["pod-1"], alive(pods.child)) == (["16", "4"], "4", False)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_no_apply_outlives_its_agent(rig, number):
    pods = Pods(rig, blocks=True)
    pods.agent.process.send_signal(number)
    until(lambda: pods["pod-1"] == "4" and not alive(pods.child))


def test_blocks_seal_while_an_apply_runs(rig):
    rig.create("other", block="1s", arms="control.x = 1\ntreatment.x = 2")
    pods = Pods(rig, blocks=True)
    rig.sealed_past("other", pods.cluster, time.time())
    assert alive(pods.child)


def test_the_next_agent_restores_a_change_that_was_left_half_way(rig):
    pods = Pods(rig)
    until(lambda: any(b'"unsettled":["pool' in each.read_bytes() for each in rig.control_files()))
    kill_with_its_watchdog(pods.agent)
    assert rig.cli("halt", "e", check=False).returncode == 1
    pods.agent.start()
    until(lambda: pods["pod-1"] == "4")


@pytest.mark.parametrize("end", ["halt", signal.SIGKILL])
def test_control_returns_though_treatment_has_come_to_break_the_reading(rig, end):
    pods = Pods(rig)
    pods.finish()
    until(lambda: "for treatment" in pods.agent.said())
    (rig.folder / "pod-2").unlink()
    until(lambda: "Cannot read it" in pods.agent.said())
    if end == "halt":
        rig.cli("halt", "e", check=False)
    else:
        pods.agent.kill()
    until(lambda: pods["pod-1"] == "4")


def test_a_converging_change_is_left_alone_and_then_vouched_for(rig):
    def confirmed():
        return call(f"{pods.agent.url}/health")[1]["cache_confirmed"]

    pods = Pods(rig, "--listen", 0)
    until(lambda: rig.troubles() == {"pool": "converging"})
    assert not confirmed()
    pods.finish()
    until(lambda: confirmed() == {"e": "treatment"} and not rig.troubles())
    assert pods["applied"].split() == ["16"]


def test_a_stuck_change_goes_back_to_control_and_counts_against_its_arm(rig):
    plan = {"block": "4s", "clusters": ("a",), "more": "auto_halt = false"}
    pods = Pods(rig, "--converges-within", "500ms", **plan)
    # The first may be found only as its block ends, and is then no death.
    until(lambda: pods.agent.said().count("is stuck") > 1 and "16\n4\n" in pods["applied"])
    assert "--converges-within" in pods.agent.said()
    found, causes, config = [], [], load_config()
    api = Api(config.api[0], config.admin_token, config.tls())
    for block in rig.sealed_past("e", "a", time.time()):
        detail = rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])["detail"]
        found += [(block["arm"], each["node"]) for each in detail["died"]]
        causes += [each["cause"] for each in detail["causes"]]
        if detail["died"]:
            told = rig.cli("blocks", "e", "--cluster", "a", "--block", block["block"]).stdout
            page = api.send("GET", f"/v1/pages/experiments/e/clusters/a/blocks/{block['block']}")[2]
            assert "DIED OR GOT STUCK" in told and 'id="deaths"' in page
    assert "stuck" in causes and set(found) == {("treatment", "pool")}


@pytest.mark.parametrize("said", [True, False, "yes"])
def test_a_command_can_say_that_its_target_is_converging(said):
    command = Command([], ["echo", json.dumps({"p": 1, "converging": said})], ["p"], 60)
    if said == "yes":
        with pytest.raises(TargetError, match="true or false"):
            command.read()
    else:
        assert command.read().holds({"p": 1}) is not said


def test_a_daemon_that_a_successful_apply_starts_lives_on(tmp_path):
    script = f"sleep 500 & echo $! > {tmp_path}/pid"
    Command(["sh", "-c", script], [], ["p"], 60).apply(Change({"p": 1}), threading.Event())
    daemon = psutil.Process(int((tmp_path / "pid").read_text()))
    assert alive(daemon)
    daemon.kill()


def test_converges_within_is_refused_where_it_means_nothing(cli):
    refused = cli(
        "agent", "--cluster", "a", "--valkey", "valkey://127.0.0.1:1", "--converges-within", "1m", check=False
    )
    assert refused.returncode == 1 and "needs --apply" in refused.stderr


def test_the_check_fits_the_washout_to_a_target_that_is_declared_slow(rig):
    def check(cluster, lengths):
        (file := rig.folder / "e.toml").write_text(
            f'name = "e"\nclusters = ["{cluster}"]\nstart = 2099-01-01T00:00:00Z\nduration = "14d"\n'
            f'seed = 1\nprimary = "x"\n{lengths}\n[arms]\n{POOLS}\n[metrics]\nx.better = "higher"\n'
        )
        result = rig.cli("create", "--check", "--caches", file, check=False)
        return " ".join(result.stderr.split()) if result.returncode else "valid"

    pool_agent(rig, "slow", "--converges-within", "10m")
    pool_agent(rig, "quick")
    short = 'block = "5m"\nwashout = "0"'
    until(lambda: 'Write washout = "10m" and block = "15m"' in check("slow", short))
    until(lambda: check("slow", 'washout = "10m"\nblock = "15m"') == check("quick", short) == "valid")
    assert (plan._ask_agents(("quick",), []), plan._ask_agents(("quick", "slow"), [])) == (0, 600_000_000)


@pytest.mark.parametrize(
    ("options", "minutes"),
    [
        ("10m", (60, 30)),
        ("42m", (75, 42)),
        ("15m --block 20m", (20, 15)),
        ("20m --block 20m", None),
        ("10m --washout 5m", None),
    ],
)
def test_a_plan_fits_the_washout(cli, tmp_path, options, minutes):
    rows = (f"a,{block},100,{1000 + block * 7919 % 101}\n" for block in range(2000))
    (file := tmp_path / "history.csv").write_text("".join(["cluster,block,count,sum\n", *rows]))
    done = cli(
        "plan", file, "--history-block=5m", "--json", "--converges-within", *options.split(), check=False
    )
    if minutes:
        assert tuple(json.loads(done.stdout)[key] / 60e6 for key in ("block_us", "washout_us")) == minutes
    else:
        assert done.returncode == 1 and "A flip may take" in done.stderr


def test_a_slow_command_is_applied_once_for_each_block_flip_or_not(rig):
    (rig.folder / "pool.json").write_text('{"pool_size": 4}')
    (applied := rig.folder / "applied").touch()
    apply = "sh -c 'cat > new; mv new pool.json; echo $SWITCHBACK_RESTART >> applied'"
    own = "--setting", "pool_size", "--converges-within", "1m", "--poll", "100ms"
    Agent(rig, "--cluster", "a", "--apply", apply, "--read", "cat pool.json", *own)
    rig.create(arms=POOLS, block="1s", clusters=("a",))
    arms = rig.json("schedule", "e")["arms"]["a"]

    def restarted_without_a_flip():
        blocks = [int(each.removeprefix("e/")) for each in applied.read_text().split()]
        assert len(blocks) == len(set(blocks))
        return {arms[block] for block in blocks if 0 < block < len(arms) and arms[block] == arms[block - 1]}

    until(lambda: restarted_without_a_flip() == {"C", "T"})
