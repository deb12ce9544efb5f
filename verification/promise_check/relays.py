"""Go, Java and Python clients report through relays, while both are killed, paused and upgraded."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from verification.harness import network, waiting
from verification.harness.go import build_go
from verification.harness.java import SMALL_JVM, build_java, java_command

from .nodes import HOSTS, cut_off
from .plan import CLUSTERS, HALTED, SECOND, Experiment, now
from .stage import Stage

CALM, KILLED, PAUSED, UPGRADED = CLUSTERS
"""Each machine is named for the cluster of most of its clients, and here for what its relay suffers."""


class Relays(Stage):
    experiments: tuple[Experiment, ...] = (
        Experiment("patient", 5, 8, 1800),
        Experiment("hasty", 2, 4, 60),
        Experiment("halted", 3, 6, 60),
    )
    seconds = 80
    rate = 1000

    def __init__(self, folder: Path, seed: int, count: int, starts: int) -> None:
        super().__init__(folder, seed, count)
        self.starts = starts

    def start_servers(self) -> None:
        self.go = [str(build_go("verification/promise_check/go_worker", self.folder))]
        classes = build_java("verification/promise_check/java_worker", self.folder)
        self.java = java_command(classes, *SMALL_JVM, "Worker")
        super().start_servers()
        self.relays: dict[str, subprocess.Popen[bytes]] = {}
        for machine in CLUSTERS:
            self.start_relay(machine)

    def start_relay(self, machine: str) -> None:
        program, log = Path(sys.executable).with_name("switchback"), self.folder / f"relay-{machine}.log"
        names = "--cluster", machine, "--name", machine
        with log.open("ab") as file:
            size = file.tell()
            self.relays[machine] = relay = subprocess.Popen(
                [*network.prefix(HOSTS[machine]), program, "relay", f"/run/{machine}", *names],
                env=os.environ | {"SWITCHBACK_CONFIG": str(self.servers.config_path)},
                stderr=file,
                start_new_session=True,
            )
        while b"Relaying" not in log.read_bytes()[size:]:
            if relay.poll() is not None:
                raise RuntimeError(f"A relay did not start: see {log}")
            time.sleep(0.02)

    def client(self, machine: str, program: list[str], cluster: str = "", **traits: Any) -> int:
        """With no program, it is Python's worker."""
        traits |= {"relay": machine, "plain": True} | ({"program": program} if program else {})
        return self.nodes.start(cluster or machine, HOSTS[machine], **traits)

    def in_each_language(self, machine: str, **traits: Any) -> list[int]:
        return [self.client(machine, program, **traits) for program in (self.go, [], self.java)]

    def serving(self, machine: str, **traits: Any) -> list[int]:
        """One new client in each language, once all have recorded something."""
        numbers = self.in_each_language(machine, **traits)
        for number in numbers:
            while self.nodes.processes[number].poll() is None and not self.has_rows(number):
                time.sleep(0.05)
        time.sleep(0.3)
        return numbers

    def has_rows(self, number: int) -> bool:
        if not (path := self.folder / f"rows-{number}").exists():
            return False
        with path.open("rb") as file:
            return any(file.read(8))

    def lanes(self) -> list[Callable[[], object]]:
        for place, machine in enumerate(CLUSTERS):
            self.in_each_language(machine)
            self.in_each_language(machine, applies=True)
            self.client(machine, self.go, cluster=CLUSTERS[place - 1])
            until = self.start + (self.seconds - 5) * SECOND
            self.client(machine, self.go, short_lived=True, starts=self.starts // len(CLUSTERS), until=until)
        return [self.harm_clients, self.kill_relay, self.pause_relay, self.upgrade, self.operate]

    def send(self, numbers: list[int], number: signal.Signals) -> None:
        for node in numbers:
            self.nodes.processes[node].send_signal(number)

    def crash(self, numbers: list[int]) -> None:
        for node in numbers:
            with self.faults.fault("crash", node=node):
                self.send([node], signal.SIGKILL)
                self.nodes.processes[node].wait()

    def away(self, machine: str, seconds: float, meanwhile: Callable[[], object] = bool) -> None:
        """Waits through a span in which that relay is sure not to run."""
        since = now()
        meanwhile()
        time.sleep(max(0, seconds - (now() - since) / SECOND))
        self.diary.note("away", relay=machine, since=since)

    def restart(
        self, machine: str, number: signal.Signals, seconds: float = 0, meanwhile: Callable[[], object] = bool
    ) -> None:
        with self.faults.fault(f"relay {number.name}", relay=machine):
            self.diary.expect("relays_live", "a relay's own exit", self.relays[machine].poll(), None)
            self.relays[machine].send_signal(number)
            self.relays[machine].wait()
            self.away(machine, seconds, meanwhile)
            self.start_relay(machine)

    def harm_clients(self) -> None:
        paused, damaged = self.in_each_language(CALM), self.in_each_language(CALM, unaware=True)
        paused.append(self.client(CALM, self.java, applies=True))
        self.wait_until(4, 2)
        self.crash(self.serving(CALM))
        with self.faults.fault("freeze", nodes=paused):
            self.send(paused, signal.SIGSTOP)
            time.sleep(13)
            self.send(paused, signal.SIGCONT)
        for node in damaged:
            files = psutil.Process(self.nodes.processes[node].pid).open_files()
            path = next(file.path for file in files if "/clients/" in file.path)
            with self.faults.fault("damage", node=node), open(path, "r+b") as file:
                file.write(self.random.randbytes(8))
        self.crash(self.serving(CALM, applies=True))

    def kill_relay(self) -> None:
        victims = self.in_each_language(KILLED)

        def meanwhile() -> None:
            self.crash(victims)
            self.in_each_language(KILLED)
            self.crash(self.serving(KILLED))

        self.wait_until(6, 3)
        self.restart(KILLED, signal.SIGKILL)
        self.wait_until(16, 3)
        self.restart(KILLED, signal.SIGKILL, 4, meanwhile)
        self.wait_until(36, 3)
        for _ in range(3):  # Each may be killed as it takes over from the one before.
            self.restart(KILLED, signal.SIGKILL)
            time.sleep(self.random.random())

    def pause_relay(self) -> None:
        def meanwhile() -> None:
            self.in_each_language(PAUSED)
            self.crash(self.serving(PAUSED))

        for at_s, then in (8, signal.SIGCONT), (32, signal.SIGKILL):
            self.wait_until(at_s, 3)
            with self.faults.fault("relay SIGSTOP", relay=PAUSED):
                self.relays[PAUSED].send_signal(signal.SIGSTOP)
                self.away(PAUSED, 4, meanwhile)
                if then == signal.SIGKILL:
                    self.restart(PAUSED, then)
                self.relays[PAUSED].send_signal(signal.SIGCONT)

    def upgrade(self) -> None:
        """Python clients move from their own connections to the relay, and then all is replaced by turns."""
        old = [self.nodes.start(UPGRADED, plain=True, drains=True)]
        for at_s in 5, 15, 28, 40:
            self.wait_until(at_s, 3)
            new = self.serving(UPGRADED, drains=True)
            self.send(old, signal.SIGTERM)
            old, restart = new, partial(self.restart, UPGRADED, signal.SIGTERM)
            if at_s != 28:
                restart()
                continue
            with self.faults.fault("cut", relay=UPGRADED), cut_off(HOSTS[UPGRADED]):
                time.sleep(1)
                restart()
                time.sleep(1)

    def operate(self) -> None:
        self.wait_until(22, 3)
        self.faults.kill([self.random.choice(self.servers.names)])
        self.wait_until(64)
        with self.faults.fault("relay SIGSTOP", relay=PAUSED):
            self.relays[PAUSED].send_signal(signal.SIGSTOP)
            try:
                since = now()
                self.diary.note("halt", answer=self.servers.halt(HALTED.name), since=since)
            finally:
                self.relays[PAUSED].send_signal(signal.SIGCONT)

    def files_left(self, machine: str) -> list[str]:
        return [
            path.name for name in ("clients", "waiting") for path in Path("/run", machine, name).glob("*")
        ]

    def last_looks(self) -> list[Callable[[], object]]:
        with suppress(AssertionError):  # A file goes at the relay's next cut, which can be 10 s away.
            waiting.until(lambda: not any(map(self.files_left, self.relays)), 20)
        for machine, relay in self.relays.items():
            log = (self.folder / f"relay-{machine}.log").read_text()
            errors = [
                line
                for line in log.splitlines()
                if "Traceback" in line and "did not take the setting" not in line
            ]
            self.diary.expect("relays_live", "a relay's own exit", relay.poll(), None)
            self.diary.expect("relays_live", f"errors in {machine}'s log", errors, [])
            self.diary.expect("relays_live", f"files left on {machine}", self.files_left(machine), [])
        return super().last_looks()
