"""An agent drives a real Valkey. With each request, an app asks the cache which policy it truly has."""

import math
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import psutil
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

import switchback
from verification.harness import network

from .plan import CLUSTERS, SECOND, now
from .sources import Sources
from .stage import Stage

NAME, CLUSTER, HOST, PORT = "eviction", "cached", network.NODES, 6379
BLOCK_S = 10
POLICY = "maxmemory-policy"
CONTROL, TREATMENT, OTHER = "allkeys-lru", "allkeys-lfu", "allkeys-random"
VALUES = {CONTROL: 0, TREATMENT: 1, OTHER: 1000}
STALE_US = 30_000  # An older look at the policy says nothing of the moment of `record`.
RESTORE_S = 15  # The docs give no bound for a watchdog.
PROGRAMS = Path(sys.executable).parent


class Cache(Stage):
    experiments = Sources.experiments
    seconds = 200
    rate = 200

    def lanes(self) -> list[Callable[[], object]]:
        self.servers.ask("create", "-", stdin=self.experiment())
        self.arms = self.servers.ask("schedule", NAME)["arms"][CLUSTER]
        self.client = redis.Redis(
            network.address(HOST), PORT, socket_timeout=1, decode_responses=True, retry=Retry(NoBackoff(), 0)
        )
        self.start_cache()
        self.start_agent()
        for cluster in CLUSTERS:
            self.nodes.start(cluster)
        return [self.app, self.story, self.server_lane]

    def experiment(self) -> str:
        return f"""
name = "{NAME}"
clusters = ["{CLUSTER}"]
start = {datetime.fromtimestamp(self.start / SECOND, UTC).isoformat()}
block = "{BLOCK_S}s"
washout = "10ms"  # So only the agent's word keeps a flip out.
duration = "{2 * self.seconds}s"
seed = {self.seed}
coin = "independent"
primary = "policy"
auto_halt = false
lease = "60s"
[arms]
control = {{ policy = "{CONTROL}" }}
treatment = {{ policy = "{TREATMENT}" }}
[metrics]
policy = {{ better = "lower" }}
hit = {{ better = "higher" }}
"""

    def spawn(self, log_name: str, *words: object) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{log_name}.log", "ab") as log:
            return subprocess.Popen([*network.prefix(HOST), *map(str, words)], stdout=log, stderr=log)

    def start_cache(self) -> None:
        options = "--port", PORT, "--save", "", "--protected-mode", "no", f"--{POLICY}", CONTROL
        self.cache = self.spawn("valkey", PROGRAMS / "valkey-server", *options, "--dir", self.folder)

    def start_agent(self) -> None:
        (state := self.folder / "agent").mkdir(exist_ok=True)
        program = PROGRAMS / "switchback", "--config", self.servers.config_path, "agent"
        drives = "--valkey", f"valkey://127.0.0.1:{PORT}", "--hits", "hit"
        self.agent = self.spawn("agent", *program, "--cluster", CLUSTER, "--state-dir", state, *drives)

    def policy(self) -> str | None:
        with suppress(redis.RedisError):
            return str(self.client.config_get(POLICY)[POLICY])
        return None

    def app(self) -> None:
        (spool := self.folder / "spool-app").mkdir()
        node = switchback.connect(cluster=CLUSTER, config=str(self.servers.config_path), spool_dir=str(spool))
        self.lookups = 0
        while (asked := now()) < self.faults.at(1):
            request = node.begin()
            if policy := self.policy():
                request.record(policy=VALUES[policy] if now() < asked + STALE_US else math.nan)
                self.lookups += 1
                with suppress(redis.RedisError):
                    self.client.get("absent")
            time.sleep(0.002)
        node.close(timeout=45)

    def await_block(self, arms: str, offset_s: float) -> str:
        """Until that far into the next block that has one of these arms. Gives its policy."""
        block = math.ceil(((now() - self.start) / SECOND - offset_s) / BLOCK_S)
        block = next(b for b in range(max(block, 0), len(self.arms)) if self.arms[b] in arms)
        self.wait_until(block * BLOCK_S + offset_s)
        return TREATMENT if self.arms[block] == "T" else CONTROL

    def expect_control(self, after: str, within_s: float) -> None:
        since = now()
        while (policy := self.policy()) != CONTROL and now() < since + within_s * SECOND:
            time.sleep(0.01)
        self.diary.note("summary", text=f"Control came {(now() - since) / SECOND:.2f} s after {after}")
        self.diary.expect("true_settings", f"the policy after {after}", policy, CONTROL)

    def lose_agent(self, how: signal.Signals) -> None:
        self.agent.send_signal(how)
        self.expect_control(f"{how.name} to the agent", RESTORE_S)
        time.sleep(1)
        if how == signal.SIGSTOP:
            self.agent.send_signal(signal.SIGCONT)
            time.sleep(1)
            if self.agent.poll() is None:
                return
        self.agent.wait()
        self.start_agent()

    def lose_container(self) -> None:
        """Across a boundary, so the cache is left on treatment into the next block."""
        processes = [psutil.Process(self.agent.pid), *psutil.Process(self.agent.pid).children(recursive=True)]
        for how in signal.SIGSTOP, signal.SIGKILL:
            for process in processes:
                process.send_signal(how)
        self.agent.wait()
        time.sleep(BLOCK_S)
        self.start_agent()

    def restart_cache(self) -> None:
        self.cache.kill()
        self.cache.wait()
        self.start_cache()

    def meddle(self, policy: str, seconds: float) -> None:
        self.client.config_set(POLICY, policy)
        time.sleep(seconds)
        self.client.config_set(POLICY, TREATMENT)

    def cut_agent(self) -> None:
        with network.dropping(network.between([HOST], network.SERVERS)):
            time.sleep(BLOCK_S)

    def story(self) -> None:
        """Each fault begins under treatment."""
        steps: dict[str, Callable[[], None]] = {
            "agent stopped": partial(self.lose_agent, signal.SIGTERM),
            "agent killed": partial(self.lose_agent, signal.SIGKILL),
            "agent paused": partial(self.lose_agent, signal.SIGSTOP),
            "agent and watchdog killed": self.lose_container,
            "agent cut off": self.cut_agent,
            "cache restarted": self.restart_cache,
            "control set by hand": partial(self.meddle, CONTROL, 1.5),
            "another value for a moment": partial(self.meddle, OTHER, 0.03),
        }
        self.wait_until(5)
        for what in self.random.sample(list(steps), len(steps)):
            if now() > self.faults.at(1) - 45 * SECOND:
                self.diary.note("skipped")
                continue
            self.await_block("T", self.random.uniform(2, 6))
            with self.faults.fault(what):
                steps[what]()
            time.sleep(5)
        self.wait_until(self.seconds - 30)
        self.await_block("T", 4)
        self.diary.expect("true_settings", "the policy before the halt", self.policy(), TREATMENT)
        self.diary.expect("true_settings", "left on treatment", self.servers.halt(NAME)["exposures"], [])
        self.expect_control("the halt returned", 0)

    def server_lane(self) -> None:
        for place, step in enumerate(self.random.sample([self.faults.kill, self.faults.pause], 2)):
            self.wait_until(30 + 60 * place, 30)
            step(self.servers.names)

    def last_looks(self) -> list[Callable[[], object]]:
        return [*super().last_looks(), self.compare]

    def compare(self) -> None:
        seals = self.servers.ask("blocks", NAME)
        for seal in seals:
            self.diary.note("cache_seal", **seal)
        hits = sum(seal["metrics"]["hit"]["count"] for seal in seals)
        found = sum(seal["metrics"]["hit"]["sum"] for seal in seals)
        included = sum(seal["metrics"]["policy"]["count"] for seal in seals)
        self.diary.note("summary", text=f"Of {self.lookups} requests, {included} included; {hits} lookups")
        self.diary.expect("true_settings", "a quarter is included", included > self.lookups / 4, True)
        self.diary.expect("true_settings", "lookups were made", 0 < hits <= self.lookups, True)
        self.diary.expect("true_settings", "hits, where every lookup missed", found, 0)
        self.diary.expect("true_settings", "audit", self.servers.ask("audit", NAME)["ok"], True)
