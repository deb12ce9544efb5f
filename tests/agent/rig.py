"""Real caches, agents and experiments for a test. Everything listens on free loopback ports."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

import psutil
import redis

from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.deploy.ports import free_ports
from tests.waiting import until

BIN = Path(sys.executable).parent
ROOT = Path(__file__).parents[2]
LRU, LFU = "allkeys-lru", "allkeys-lfu"
POLICIES = f'control.policy = "{LRU}"\ntreatment.policy = "{LFU}"'
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def program(name):
    found = shutil.which(name, path=os.pathsep.join([str(BIN), *os.get_exec_path()]))
    assert found, f"`make test` gets {name}"
    return found


def free_port():
    return free_ports(())


def call(url, body=None, **headers):
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    try:
        with _opener.open(urllib.request.Request(url, data, headers), timeout=60) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


class Cache:
    def __init__(self, rig, *lines):
        """`lines` are added to its file."""
        self._rig, self.port = rig, free_port()
        self.url = f"valkey://127.0.0.1:{self.port}"
        self.client = redis.Redis("127.0.0.1", self.port, decode_responses=True)
        self.file = rig.folder / f"cache-{self.port}.conf"
        own = f"port {self.port}", f"dbfilename {self.port}.rdb", f"maxmemory-policy {LRU}"
        self.file.write_text("\n".join(["bind 127.0.0.1", 'save ""', *own, *lines, ""]))
        self.start()

    def start(self):
        self.process = self._rig.start(program("valkey-server"), self.file, stdout=subprocess.DEVNULL)
        until(self.policy)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def policy(self):
        with contextlib.suppress(redis.ConnectionError):
            return self.client.config_get("maxmemory-policy")["maxmemory-policy"]

    def readings(self):
        """By anybody."""
        return self.client.info("commandstats")["cmdstat_config|get"]["calls"]

    def await_readings(self, count):
        wanted = self.readings() + count
        until(lambda: self.readings() >= wanted)


class Agent:
    def __init__(self, rig, *options, under=()):
        """`under` is a command that runs it."""
        self._rig, self._options, self._under = rig, options, under
        self.log = rig.folder / f"agent-{len(rig.processes)}.log"
        self.start()

    def start(self):
        """Linux shares the CPU by session, and the test's own is busy with traffic and polling."""
        starts = self.said().count("keeps its state")
        command = *self._under, BIN / "switchback", "agent", *self._options
        with self.log.open("a") as log:
            self.process = self._rig.start(*command, stderr=log, start_new_session=True)
        until(lambda: self.process.poll() is not None or self.said().count("keeps its state") > starts)
        assert self.process.poll() is None, self.said()
        self._rig.strays += psutil.Process(self.process.pid).children(recursive=True)
        if ports := re.findall(r"Listening on (\S+)", self.said()):
            self.url = ports[-1]
            until(lambda: call(f"{self.url}/health")[0] != 503)

    def said(self):
        return self.log.read_text() if self.log.exists() else ""

    def kill(self):
        self.process.kill()
        self.process.wait()


class Rig:
    def __init__(self, folder, cli):
        self.folder, self.cli = folder, cli
        self.processes, self.strays = [], []

    def start(self, *command, **options):
        self.processes.append(subprocess.Popen(list(map(str, command)), cwd=self.folder, **options))
        return self.processes[-1]

    def close(self):
        for process in self.processes:
            if process.poll() is None:
                self.strays += psutil.Process(process.pid).children(recursive=True)
        for process in self.processes + self.strays:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for process in self.processes:
            process.wait()
        for log in self.folder.glob("agent-*.log"):
            print(f"--- {log}\n{log.read_text()}")

    def create(
        self,
        name="e",
        block="1h",
        arms=POLICIES,
        metrics=("x",),
        lease="15m",
        clusters=("a", "b"),
        more="",
        washout="0",
        table=None,
        coin='coin = "mixed"',
        leads_s=(2, 5, 15),
    ):
        """Return the cluster that starts on treatment. `table` is all of [metrics], the primary first."""
        primary = table.split()[1] if table else metrics[0]
        for lead_s in leads_s:
            start = datetime.fromtimestamp(time.time() + lead_s, UTC).isoformat()
            (file := self.folder / f"{name}.toml").write_text(
                f'name = "{name}"\nclusters = {json.dumps(clusters)}\nstart = {start}\nblock = "{block}"\n'
                f'washout = "{washout}"\nduration = "4h"\nhold = "none"\nseed = 1\nlease = "{lease}"\n'
                f'{coin}\nprimary = "{primary}"\n{more}\n[arms]\n{arms}\n{table or "[metrics]"}\n'
                + "".join(f'{metric}.better = "higher"\n' for metric in metrics)
            )
            if (created := self.cli("create", file, check=False)).returncode == 0:
                break
        assert created.returncode == 0, created.stderr
        arms = self.json("schedule", name)["arms"]
        return max(clusters, key=lambda cluster: arms[cluster][:1] == "T")

    def json(self, *arguments):
        return json.loads(self.cli(*arguments, "--json").stdout)

    def control_files(self):
        """A walk of the whole folder would fail if a spool were deleted meanwhile."""
        return self.folder.glob("state/*/*/agent-*/control.json")

    def troubles(self):
        return {each["cache"]: each["trouble"] for each in self.json("status")["caches"]}

    def sealed_past(self, name, cluster, time_s):
        """It polls over HTTP, since starting the command for each try would keep a core busy."""
        client = Client()

        def is_sealed():
            time.sleep(0.2)
            return any(each.end_us > time_s * 1e6 for each in sealed_blocks(client, name, [cluster]))

        time.sleep(ahead_s := max(0, time_s - time.time()))  # So that its margin shows only the seal's delay.
        until(is_sealed, 90 - ahead_s)
        found = self.json("blocks", name, "--cluster", cluster)
        assert found[-1]["end_us"] > time_s * 1e6
        return found


def pool_agent(rig, cluster, *options):
    """It drives `pool_size`, which starts at 4 in pool.json."""
    (rig.folder / "pool.json").write_text('{"pool_size": 4}')
    commands = "--apply", "sh -c 'cat > pool.new; mv pool.new pool.json'", "--read", "cat pool.json"
    own = "--name", "pool", "--setting", "pool_size", "--poll", "100ms"
    return Agent(rig, "--cluster", cluster, *own, *commands, *options)
