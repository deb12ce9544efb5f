"""Single doors and owners are killed and paused, shards move and split, and each fault meets a halt.

Half of the nodes can reach the servers only through a plain TCP load balancer.
"""

import json
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

import psutil

import switchback
from verification.harness import network

from .nodes import HOSTS
from .plan import CLUSTERS, SECOND, Experiment, now, sleep_until
from .run import together
from .split import CROWD, CROWDS, LARGE
from .stage import Stage

BALANCER, BALANCER_PORT = network.NODES, 7400
BALANCED = CLUSTERS[1], CLUSTERS[3]
WATCHED = LARGE, "watched"
WATCHERS = 12
FAULTS = (
    ("owner", None),
    ("owner", 3),
    ("owner", 18),  # Long enough for it to be killed as hung.
    ("door", None),
    ("door", 3),
    ("door", 18),
    ("server", None),
    ("server", 18),
)
"""The role that is hit, and for how many seconds it is paused. With None it is killed."""
PROBES = [Experiment(f"probe{i}", 3600, 600, 600, WATCHED) for i in range(len(FAULTS) + 1)]

Call = tuple[str, str]  # A connection, by its two ends.


class Workers(Stage):
    experiments = (
        Experiment("patient", 20, 90, 1800),
        Experiment("hasty", 10, 90, 60),
        Experiment("halted", 20, 90, 60),
    )
    seconds = 240

    def lanes(self) -> list[Callable[[], object]]:
        balanced = self.balanced_config()
        for place, cluster in enumerate(CLUSTERS * 3):
            config = balanced if cluster in BALANCED else str(self.servers.config_path)
            first = place < len(CLUSTERS)
            self.nodes.start(cluster, quiet=first, cache=first, vouches=True, config=config)
        for place in range(CROWDS):
            at = self.start + (2 * place + 6) * SECOND
            self.nodes.start(LARGE, crowd=CROWD, connect_at=at, lone_spool=True, quiet=True)
        return [partial(self.story, balanced)]

    def balanced_config(self) -> str:
        command = sys.executable, "-m", f"{__package__}.balancer", str(BALANCER_PORT)
        subprocess.Popen([*network.prefix(BALANCER), *command, *self.servers.config.ingest])
        ingest = f'ingest = ["{network.address(BALANCER)}:{BALANCER_PORT}"]'
        path = self.folder / "balanced.toml"
        path.write_text(re.sub(r"ingest = \[[^]]*\]", ingest, self.servers.config_path.read_text()))
        return str(path)

    def story(self, balanced: str) -> None:
        texts = [probe.toml(self.start + 10 * SECOND, 7200, self.seed) for probe in PROBES]
        together(self.diary, *(partial(self.servers.ask, "create", "-", stdin=text) for text in texts))
        self.probes = iter(PROBES)
        spool, configs = self.folder / "spool-watchers", (balanced, str(self.servers.config_path))
        spool.mkdir()
        with ExitStack() as stack:
            behind = [HOSTS[cluster] for cluster in BALANCED]
            stack.enter_context(network.dropping(network.between(behind, network.SERVERS)))
            self.watchers = [
                switchback.connect(cluster=WATCHED[i % 3 == 0], config=configs[i % 2], spool_dir=str(spool))
                for i in range(WATCHERS)
            ]
            self.diary.note("watchers", count=sum(i % 3 > 0 for i in range(WATCHERS)))
            self.wait_until(15)
            with self.keeping_connections("a split"):
                while len(self.shards()) < 2 and now() < self.faults.at(0.35):
                    time.sleep(0.1)
                self.diary.expect("shards", "it has several shards", len(self.shards()) > 1, True)
                self.halt("a split", self.servers.names)
                self.wait_until(30)
            for role, pause_s in self.random.sample(FAULTS, len(FAULTS)):
                if role == "server" and len(self.servers.names) == 1:
                    continue
                if now() > self.faults.at(1) - (pause_s or 0) * SECOND - 12 * SECOND:
                    self.diary.note("skipped")
                    continue
                self.harm(role, pause_s)
            for node in self.watchers:
                node.close()
            self.wait_until(self.seconds)  # A lone server's faults can be over minutes before its nodes are.

    def shards(self) -> dict[str, str]:
        """The large cluster's, with their servers."""
        status = self.servers.get(self.servers.names[0], "status") or {"servers": []}
        return {k: s["name"] for s in status["servers"] for k in s["shards"] if k.partition("/")[0] == LARGE}

    def calls(self) -> dict[Call, int]:
        """The connections to the ports for nodes, each with the process that holds it."""
        found = {}
        for name, address in self.servers.addresses.items():
            command = [*network.prefix(name), "ss", "-Htnp", "state", "established", "src", address]
            for line in subprocess.check_output(command, text=True).splitlines():
                if holder := re.search(r"pid=(\d+)", line):
                    found[address, line.split()[3]] = int(holder[1])
        return found

    @contextmanager
    def keeping_connections(self, what: str, except_of: Sequence[int] = ()) -> Iterator[dict[Call, int]]:
        before = self.calls()
        yield before
        lost = [call for call in before.keys() - self.calls().keys() if before[call] not in except_of]
        self.diary.expect("staying_connected", f"lost in {what}, of {len(before)}", len(lost), 0)

    def choose(self, role: str) -> tuple[str, list[psutil.Process]]:
        name = self.random.choice(sorted(self.shards().values()) or self.servers.names)
        pids = next(server.pids for server in self.servers.servers() if server.name == name)
        processes = list(map(psutil.Process, pids))
        if role == "server":
            return name, processes
        return name, [self.random.choice([each for each in processes if each.cmdline()[-2:-1] == [role]])]

    def harm(self, role: str, pause_s: int | None) -> None:
        name, processes = self.choose(role)
        what = f"{role} paused for {pause_s} s" if pause_s else f"{role} killed"
        pids = [process.pid for process in processes]
        with self.keeping_connections(what, pids) as calls:
            ours = {network.address(BALANCER), network.gateway(name)}  # The watchers call from these.
            excused = sum(pid in pids and far.split(":")[0] in ours for (_, far), pid in calls.items())
            with self.faults.fault(what, servers=[name]):
                ends = now() + (pause_s or 3) * SECOND
                for process in processes:
                    process.send_signal(signal.SIGSTOP if pause_s else signal.SIGKILL)
                time.sleep(self.random.random())
                self.halt(what, network.others(name) if role == "server" else self.servers.names, excused)
                sleep_until(ends)
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        process.resume()
                if role == "server":
                    self.servers.up()
            time.sleep(5)

    def halt(self, during: str, among: list[str], excused: int = 0) -> None:
        """Times one from the moment it is sent, to the last confirmed request of each watcher."""
        name, server = next(self.probes).name, self.random.choice(among)

        def confirmed() -> list[bool]:
            stamps = [node.begin().stamps for node in self.watchers]
            return [any(s.experiment == name and s.status == 0 for s in each) for each in stamps]

        def watch() -> None:
            while (asked := now()) < since + 20 * SECOND and any(still := confirmed()):
                delays[:] = [asked - since if yes else us for yes, us in zip(still, delays, strict=True)]
                time.sleep(0.005)

        def send() -> None:
            path, token = f"/v1/experiments/{name}/halt", self.servers.config.admin_token
            status, body = self.servers.http(server, path, token, b"")
            if status != 200 and not json.loads(body or b"{}").get("partial"):  # As in an election.
                raise RuntimeError(f"{server} answered a halt during {during} with {status} {body!r}")

        unready, delays, since = confirmed().count(False), [0] * WATCHERS, now()
        together(self.diary, send, watch)
        self.diary.note("halt_trial", during=during, delays_us=delays, excused=excused, unready=unready)
