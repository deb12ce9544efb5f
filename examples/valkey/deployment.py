"""One copy of the service: a Valkey cluster, and the pods that use it. Nothing here knows of Switchback."""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median_low

import aiohttp
import redis
from prometheus_client.parser import text_string_to_metric_families

from switchback.deploy.ports import free_ports

REGIONS = "bca"
"""Their hash slots fall in the first, second and last third of the range, so each primary has one."""
SLOTS = 16384
PODS = 2
GRACE_S = 3
"""A pod lives this long after it has left the list of targets."""


def program(*names: str) -> str:
    search = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    found = next(filter(None, (shutil.which(name, path=search) for name in names)), None)
    return found or sys.exit(f"This needs {names[0]}. `make valkey-example` gets it.")


async def until(condition, failure: str = "A Valkey cluster did not form") -> None:
    deadline_s = time.monotonic() + 90
    while time.monotonic() < deadline_s:
        with contextlib.suppress(redis.RedisError):
            if condition():
                return
        await asyncio.sleep(0.1)
    sys.exit(f"{failure} within 90 s.")


class Processes(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder

    def start(self, *command: object, **options) -> subprocess.Popen:
        """Each has its own session, since a busy Linux may give all of one session a single share of CPU."""
        options = {"stdout": sys.stderr, "cwd": self.folder, "start_new_session": True} | options
        process = subprocess.Popen(list(map(str, command)), **options)
        self.callback(process.wait)
        self.callback(process.terminate)
        return process


class Server:
    def __init__(self, processes: Processes, policy: str) -> None:
        self.port, self.bus = free_ports(()), free_ports(())
        settings = {
            "bind": "127.0.0.1",
            "port": self.port,
            "save": "",
            "logfile": f"{self.port}.log",
            "dbfilename": f"{self.port}.rdb",
            "cluster-enabled": "yes",
            "cluster-port": self.bus,
            "cluster-config-file": f"{self.port}.conf",
            "cluster-node-timeout": 1500,
            "cluster-require-full-coverage": "no",
            "repl-diskless-sync-delay": 0,
            "repl-backlog-size": 16384,
            "latency-tracking": "no",  # Its tables would take a different share of each cache.
            "maxmemory-policy": policy,
        }
        words = (word for name, value in settings.items() for word in (f"--{name}", value))
        self.process = processes.start(program("valkey-server", "redis-server"), *words)
        self.client = redis.Redis("127.0.0.1", self.port, decode_responses=True)

    def cluster(self, *words: object):
        return self.client.execute_command("CLUSTER", *words)


class Deployment:
    """Three primaries, and a replica of the first."""

    def __init__(self, processes: Processes, name: str, policy: str, fare_lasts_s: int) -> None:
        self.servers = [Server(processes, policy) for _ in range(len(REGIONS) + 1)]
        self.targets_file = processes.folder / f"{name}-targets.json"
        self.answers: dict[str, list[dict]] = defaultdict(list)
        """By pod."""
        self._processes, self._fare_lasts_s = processes, fare_lasts_s
        self._pods: dict[str, subprocess.Popen] = {}
        self._serving: list[str] = []
        self._retired = Counter()
        self._unanswered = Counter()
        self._turn = 0

    async def start(self) -> None:
        *primaries, replica = self.servers
        await until(lambda: all(server.client.ping() for server in self.servers))
        for index, server in enumerate(primaries):
            server.cluster("ADDSLOTSRANGE", SLOTS * index // 3, SLOTS * (index + 1) // 3 - 1)
            server.cluster("MEET", "127.0.0.1", replica.port, replica.bus)
        await until(lambda: replica.cluster("REPLICATE", primaries[0].cluster("MYID")))
        await until(lambda: all("cluster_state:ok" in server.cluster("INFO") for server in self.servers))
        await until(lambda: all("slave" in server.cluster("NODES") for server in self.servers))
        await until(lambda: replica.client.info("replication")["master_link_status"] == "up")
        self._serving = list(await asyncio.gather(*(self._start_pod() for _ in range(PODS))))

    async def search(self, session: aiohttp.ClientSession, query: dict[str, str]) -> None:
        self._turn += 1
        pod = self._serving[self._turn % PODS]
        self._unanswered[pod] += 1
        async with session.get(f"http://{pod}/fares", params=query) as response:
            self.answers[pod].append(json.loads(await response.read()))
        self._unanswered[pod] -= 1

    async def deploy(self, session: aiohttp.ClientSession) -> None:
        """Replace the pods one at a time, as Kubernetes would."""
        for index, old in enumerate(self._serving):
            self._serving[index] = await self._start_pod()
            while self._unanswered[old]:  # On a busy machine, searches queue for a connection.
                await asyncio.sleep(0.05)
            process = self._pods.pop(old)
            self._publish()
            await asyncio.sleep(GRACE_S)
            self._retired.update(await _counters(session, old))
            process.terminate()

    def crash_a_primary(self) -> None:
        self.servers[0].process.kill()

    def has_failed_over(self) -> bool:
        return self.servers[-1].client.info("replication")["role"] == "master"

    async def totals(self, session: aiohttp.ClientSession) -> Counter:
        """What its pods have counted, past ones included."""
        return sum([await _counters(session, pod) for pod in self._serving], self._retired)

    async def _start_pod(self) -> str:
        caches = ",".join(f"127.0.0.1:{server.port}" for server in self.servers)
        settings = os.environ | {"CACHES": caches, "FARE_LASTS_MS": str(self._fare_lasts_s * 1000)}
        script = Path(__file__).resolve().with_name("fares.js")
        process = self._processes.start(program("node"), script, stdout=subprocess.PIPE, env=settings)
        address = (await asyncio.to_thread(process.stdout.readline)).decode().strip()
        self._pods[address or sys.exit("The service did not start. Run `make node-example`.")] = process
        self._publish()
        return address

    def _publish(self) -> None:
        new = self.targets_file.with_suffix(".new")
        new.write_text(json.dumps([{"targets": list(self._pods)}]))
        new.rename(self.targets_file)


def limit_memory(copies: list[Deployment], cache_bytes: int) -> None:
    """Alike in every copy. What a server uses at one moment includes buffers that come and go."""
    for twins in zip(*(copy.servers for copy in copies), strict=True):
        used_bytes = median_low(server.client.info("memory")["used_memory"] for server in twins)
        for server in twins:
            server.client.config_set("maxmemory", used_bytes + cache_bytes)


async def _counters(session: aiohttp.ClientSession, pod: str) -> Counter:
    async with session.get(f"http://{pod}/metrics") as response:
        totals = Counter()
        for family in text_string_to_metric_families(await response.text()):
            for sample in family.samples if family.name.startswith(("fare_", "http_")) else ():
                totals[sample.name] += sample.value
        return totals
