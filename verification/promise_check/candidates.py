"""Three candidates are screened, and the winner is tested. Servers, relays and agents fail.

The screen is `hasty`. Clients in each language ask for it, and in each cluster an agent drives a target that
writes down every value that it is given.
"""

import json
import shlex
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

from verification.harness import network, waiting

from .nodes import HOSTS, cut_off
from .plan import ARMS, CANDIDATES, CLUSTERS, HASTY, SECOND, Experiment
from .relays import Relays

SCREEN = Experiment(HASTY.name, 2, 20, 1800)
ADDS = {"alpha": 0, "beta": -300, "gamma": 90}
"""What each candidate adds to the values of Python's clients, which are half of all."""
BEST = min(ADDS, key=ADDS.__getitem__)
SCREEN_S = 152


def settings(arm: str) -> str:
    number = ARMS.index(arm)
    return f"{arm} = {{ {SCREEN.name} = {number}, level = {number} }}"


class Candidates(Relays):
    experiments = (Experiment("patient", 5, 20, 1800), SCREEN)
    seconds = SCREEN_S + 48
    rate = 200

    def texts(self) -> list[str]:
        arms = "\n".join(map(settings, (ARMS[0], *CANDIDATES)))
        screen = f"""
name = "{SCREEN.name}"
clusters = {list(CLUSTERS)}
start = {datetime.fromtimestamp(self.start / SECOND, UTC).isoformat()}
block = "{SCREEN.block_s}s"
washout = "1s"
settles_within = "1s"
duration = "{SCREEN_S}s"
seed = {self.seed}
primary = "value"
lease = "{SCREEN.lease_s}s"
[arms]
{arms}
[metrics]
value = {{ better = "lower" }}
id = {{ better = "lower", margin = 1e18 }}
"""
        return [super().texts()[0], screen]

    def start_servers(self) -> None:
        super().start_servers()
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        for cluster in CLUSTERS:
            self.set_by_hand(cluster, ARMS[0])
            self.start_agent(cluster)

    def target(self, verb: str, cluster: str) -> list[str]:
        return [str(Path(__file__).with_name("target.sh")), verb, str(self.folder / f"target-{cluster}")]

    def set_by_hand(self, cluster: str, arm: str) -> None:
        text = json.dumps({"level": ARMS.index(arm)})
        subprocess.run(self.target("apply", cluster), input=text, text=True, check=True)

    def serving_arms(self) -> list[str]:
        return [ARMS[json.loads(subprocess.check_output(self.target("read", c)))["level"]] for c in CLUSTERS]

    def start_agent(self, cluster: str) -> None:
        (state := self.folder / f"agent-{cluster}").mkdir(exist_ok=True)
        words = [Path(sys.executable).with_name("switchback"), "--config", self.servers.config_path, "agent"]
        words += "--cluster", cluster, "--name", f"pool-{cluster}", "--state-dir", state, "--setting", "level"
        for verb in "apply", "read":
            words += f"--{verb}", shlex.join(self.target(verb, cluster))
        with open(self.folder / f"agent-{cluster}.log", "ab") as log:
            command = [*network.prefix(HOSTS[cluster]), *map(str, words), "--poll", "250ms"]
            self.agents[cluster] = subprocess.Popen(command, stdout=log, stderr=log)

    def lanes(self) -> list[Callable[[], object]]:
        for place, machine in enumerate(CLUSTERS):
            adds = [ADDS.get(arm, 0) for arm in ARMS]
            self.in_each_language(machine, adds=adds, applies=place == 0)
            self.nodes.start(machine, adds=adds, plain=True)
        return [self.story]

    def kill_agent(self, cluster: str, with_watchdog: bool) -> None:
        """While its target is off control, and for long enough that the arm changes meanwhile."""
        with suppress(AssertionError):
            waiting.until(lambda: self.serving_arms()[CLUSTERS.index(cluster)] != ARMS[0], 10)
        with self.faults.fault(
            "agent and watchdog killed" if with_watchdog else "agent killed", agent=cluster
        ):
            agent = psutil.Process(self.agents[cluster].pid)
            processes = [agent, *(agent.children(recursive=True) if with_watchdog else [])]
            for how in signal.SIGSTOP, signal.SIGKILL:
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        process.send_signal(how)
            self.agents[cluster].wait()
            time.sleep(2 * SCREEN.block_s)
            self.start_agent(cluster)

    def cut(self, cluster: str) -> None:
        with self.faults.fault("cut", cluster=cluster), cut_off(HOSTS[cluster]):
            self.faults.blackout(5, cluster)

    def kill_a_server(self) -> None:
        self.faults.kill([self.random.choice(self.servers.names)])

    def story(self) -> None:
        clusters = self.random.sample(CLUSTERS, len(CLUSTERS))
        steps: list[Callable[[], None]] = [
            self.kill_a_server,
            partial(self.faults.kill, self.servers.names),
            partial(self.kill_agent, clusters[0], with_watchdog=True),
            partial(self.restart, clusters[1], signal.SIGKILL, 4),
            partial(self.cut, clusters[2]),
        ]
        self.wait_until(4, 2)
        for step in self.random.sample(steps, len(steps)):
            step()
            time.sleep(1)
        self.wait_until(SCREEN_S)
        self.diary.note("summary", text=self.servers.ask("results", SCREEN.name, "--wait")["headline"])
        self.hand_over()

    def hand_over(self) -> None:
        with suppress(AssertionError):
            waiting.until(lambda: set(self.serving_arms()) == {ARMS[0]}, 15)
        self.expect("the targets at its end", self.serving_arms(), [ARMS[0]] * len(CLUSTERS))
        time.sleep(3)
        for cluster in CLUSTERS:
            self.set_by_hand(cluster, BEST)
        time.sleep(3)
        for agent in self.agents.values():
            agent.terminate()
            agent.wait()
        self.expect("the targets once handed over", self.serving_arms(), [BEST] * len(CLUSTERS))
        for cluster in CLUSTERS:
            for line in (self.folder / f"target-{cluster}").read_text().splitlines():
                since, _, text = line.partition(" ")
                self.diary.note("target", cluster=cluster, since=int(since), **json.loads(text))

    def expect(self, what: str, got: object, allowed: object) -> None:
        self.diary.expect("screen", what, got, allowed)
