"""The seeded faults and operator's actions. Each lane runs on a thread of its own."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from verification.harness import disks
from verification.harness.network import between, dropping, others

from .diary import Diary
from .nodes import HOSTS, Nodes, cut_off
from .plan import CLUSTERS, HALTED, HASTY, PATIENT, SECOND, now, sleep_until
from .servers import Servers


class Faults:
    def __init__(
        self, servers: Servers, nodes: Nodes, diary: Diary, seed: int, start: int, seconds: int
    ) -> None:
        self.servers, self.nodes, self.diary = servers, nodes, diary
        self.seed, self.start, self.seconds = seed, start, seconds
        self.random = random.Random(seed)
        self.victims: dict[str, tuple[str, int]] = {}

    def at(self, fraction: float) -> int:
        return int(self.start + fraction * self.seconds * SECOND)

    @contextmanager
    def fault(self, what: str, **whom: Any) -> Iterator[None]:
        since = now()
        print(f"{(since - self.start) / SECOND:6.1f} s  {what} {whom or ''}", flush=True)
        yield
        self.diary.note("fault", what=what, since=since, **whom)

    def blackout(self, seconds: float, cluster: str | None = None) -> None:
        """Waits through a span in which no grant can be renewed, in one cluster or in all."""
        since = now()
        time.sleep(seconds)
        self.diary.note("blackout", since=since, cluster=cluster)

    def kill(self, names: list[str], harm: Callable[[str], None] | None = None) -> None:
        with self.fault(harm.__name__ if harm else "kill", servers=names):
            self.servers.kill(*names)
            if names == self.servers.names:
                self.blackout(self.random.uniform(1, 6))
            else:
                time.sleep(1 if harm else 4)
            if harm:
                harm(names[0])
            self.servers.up()
        if harm:
            self.await_repair()

    def pause(self, names: list[str]) -> None:
        with self.fault("pause", servers=names), self.servers.paused(*names):
            if 2 * len(names) > len(self.servers.names):
                self.blackout(self.random.uniform(6, 10))
            else:
                time.sleep(self.random.uniform(2, 6))

    def isolate(self, name: str) -> None:
        """It loses the other servers, while nodes and readers still reach it."""
        with self.fault("isolate", servers=[name]), dropping(between([name], others(name))):
            time.sleep(7)

    def back_up(self, name: str) -> None:
        with self.fault("back_up", servers=[name]), self.servers.paused(name):
            shutil.copytree(self.servers.data(name), self.nodes.folder / f"backup-{name}")

    def empty(self, name: str) -> None:
        disks.replace(self.servers.data(name))
        self.servers.data(name).mkdir()

    def roll_back(self, name: str) -> None:
        disks.replace(self.servers.data(name), self.nodes.folder / f"backup-{name}")

    def corrupt(self, name: str) -> None:
        draw = random.Random(self.seed + 7)
        disks.corrupt(self.servers.data(name), draw, lambda last: [draw.randint(0, last) for _ in range(6)])

    def await_repair(self) -> None:
        since = now()
        time.sleep(4)  # `short_packs` lags by up to this.
        while not (whole := self.is_whole()) and now() < since + 40 * SECOND:
            time.sleep(0.5)
        self.diary.note("repair", since=since, ok=whole)

    def is_whole(self) -> bool:
        status = self.servers.get(self.servers.names[0], "status")
        return bool(status) and all(
            s["up"] and s["storage"] and s["storage"]["short_packs"] == 0 for s in status["servers"]
        )

    def halt(self) -> None:
        time.sleep(2)
        with self.fault("cut", cluster=CLUSTERS[0]), cut_off(HOSTS[CLUSTERS[0]]):
            since = now()
            self.diary.note("halt", answer=self.servers.halt(HALTED.name), since=since)
            self.blackout(3, CLUSTERS[0])
        self.servers.halt(HALTED.name)  # A repeat must leave no entry in the history.

    def server_lane(self) -> None:
        names = self.random.sample(self.servers.names, len(self.servers.names))
        everyone = self.servers.names
        steps: list[Callable[[], None]] = [lambda: self.kill(everyone), lambda: self.pause(names[:2])]
        if len(names) == 1:
            steps = [*steps * 3, steps[0]]
        else:
            self.back_up(names[0])
            steps += [
                lambda: self.kill([self.random.choice(names)]),
                lambda: self.pause([self.random.choice(names)]),
                lambda: self.isolate(self.random.choice(names)),
                lambda: self.kill(names[:1], self.roll_back),
                lambda: self.kill(names[1:2], self.empty),
                lambda: self.kill(names[2:], self.corrupt),
            ]
        self.random.shuffle(steps)
        steps.insert(self.random.randrange(1, 4), self.halt)
        sleep_until(self.start + 5 * SECOND)
        for step in steps:
            if now() > self.at(1) - 5 * SECOND:
                self.diary.note("skipped")
                continue
            step()
            time.sleep(self.random.uniform(1, 2) if len(names) > 1 else 5)

    def populate(self) -> None:
        luck = random.Random(self.seed + 1)
        for cluster in CLUSTERS:
            self.nodes.start(cluster, fork_at=self.at(luck.uniform(0.1, 0.8)))
            self.nodes.start(cluster, skew_us=luck.choice([1, -1, 3600, -86400]) * SECOND)
            self.nodes.start(cluster, cache=True, vouches=CLUSTERS.index(cluster) % 2 == 0, quiet=True)
        self.nodes.start(CLUSTERS[2], small_spool=True)
        for role in ("freeze", "crash", "vanish", "freeze again", "crash again"):
            cluster = luck.choice(CLUSTERS)
            self.victims[role] = cluster, self.nodes.start(cluster, lone_spool=role == "vanish")

    def partition_lane(self) -> None:
        luck = random.Random(self.seed + 2)
        for fraction, cluster, seconds in (
            (0.1, CLUSTERS[1], 5),
            (0.3, CLUSTERS[2], 16),
            (0.6, CLUSTERS[3], 13),
        ):
            sleep_until(self.at(fraction + luck.random() / 10))
            with self.fault("cut", cluster=cluster), cut_off(HOSTS[cluster]):
                self.nodes.start(cluster, skew_us=luck.choice([0, 3600 * SECOND]))
                self.blackout(seconds, cluster)

    def node_lane(self) -> None:
        luck = random.Random(self.seed + 3)
        for i, role in enumerate(luck.sample(list(self.victims), len(self.victims))):
            sleep_until(self.at(0.08 + 0.15 * i + luck.random() / 20))
            cluster, number = self.victims[role]
            process = self.nodes.processes[number]
            with self.fault(role.split()[0], node=number):
                if role.startswith("freeze"):
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(12 if role == "freeze" else 3)
                    process.send_signal(signal.SIGCONT)
                    continue
                process.kill()
                self.nodes.start(cluster)
                if role == "vanish":
                    time.sleep(10)
                    born = next(e for e in self.diary.read() if e["kind"] == "born" and e["number"] == number)
                    self.servers.ask("mark", cluster, born["stream"], "--gone")
                    self.diary.note("mark", cluster=cluster)

    def edit_lane(self) -> None:
        luck = random.Random(self.seed + 4)
        for edition in range(1, 5):
            sleep_until(self.at(0.12 * edition + luck.random() / 20))
            experiment = (PATIENT, HASTY)[edition % 2]
            if now() > self.at(1) - 40 * SECOND:
                return
            since = now()
            text = experiment.toml(self.start, self.seconds, self.seed, edition)
            self.diary.note("edit", since=since, answer=self.servers.ask("edit", "-", stdin=text))

    def backup_lane(self) -> None:
        """A fault may interrupt any of these. The last that succeeds is restored after the run."""
        luck = random.Random(self.seed + 6)
        for fraction in (0.15, 0.3, 0.45, 0.6, 0.75):
            sleep_until(self.at(fraction + luck.random() / 10))
            since = now()
            done = self.servers.run("backup", str(self.nodes.folder / "archive"))
            self.diary.note("backup", since=since, ok=done.returncode == 0, said=done.stderr[-300:])

    def clock_lane(self) -> None:
        """One server of three has a wrong wall clock from here on. The majority's time must prevail."""
        luck = random.Random(self.seed + 5)
        for fraction in (0.05, 0.3, 0.55, 0.8) if len(self.servers.names) > 1 else ():
            sleep_until(self.at(fraction + luck.random() / 10))
            seconds = luck.choice([-3600, -2, 2, 3600])
            with self.fault("step_clock", seconds=seconds):
                self.servers.set_clock(self.servers.names[self.seed % 3], seconds)
