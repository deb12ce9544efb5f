"""A subject is whatever applies the arm in a trial. It has faults, and can be looked at from outside."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path
from random import Random

import psutil

from verification.harness import network
from verification.harness.waiting import until

Fault = AbstractContextManager[None]
Sighting = tuple[int, str]  # What was on treatment, after a time at which it still was, or had yet to be.


def send(processes: Sequence[psutil.Process], *signals: signal.Signals) -> None:
    for number in signals:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)


@contextmanager
def stalled(processes: Sequence[psutil.Process]) -> Iterator[None]:
    send(processes, signal.SIGSTOP)
    yield
    send(processes, signal.SIGCONT)


class Subject:
    faults: tuple[str, ...] = ("healthy", "unheard", "deaf")
    """The names of its methods that give a `Fault`. Each heals with no operator."""
    kind: str
    setting: str
    values: Sequence[object]  # Of control, and of treatment.
    block_s = 3

    def __init__(self, folder: Path, hosts: Sequence[str], random: Random) -> None:
        """The folder has the cluster's name. What talks to the servers runs on the `near` host."""
        self.folder, self.cluster, self.random = folder, folder.name, random
        self.near, self.far = hosts
        self.traits: dict[str, object] = {}
        self.sightings: list[Sighting] = []
        self.started: list[psutil.Popen] = []
        self.apps: list[psutil.Popen] = []

    def start(self) -> None:
        raise NotImplementedError

    def look(self) -> Iterator[Sighting]:
        raise NotImplementedError

    def draw(self, trait: str, *choices: object) -> str:
        return str(self.traits.setdefault(trait, self.random.choice(choices)))

    def spawn(self, host: str, log_name: str, *words: object) -> psutil.Popen:
        with open(self.folder / f"{log_name}.log", "ab") as log:
            process = psutil.Popen(
                [*network.prefix(host), *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.folder,
                start_new_session=True,
            )
        self.started.append(process)
        return process

    def start_program(self, host: str, name: str, *words: object) -> psutil.Popen:
        return self.spawn(host, name, sys.executable, "-m", f"{__package__}.programs.{name}", *words)

    def start_node(self, host: str, name: str, *words: object) -> psutil.Popen:
        process = self.start_program(host, name, self.cluster, *words)
        until((self.folder / f"ready-{process.pid}").exists)
        return process

    def start_app(self, host: str, kind: str, where: object) -> None:
        self.apps.append(self.start_node(host, "app", kind, where))

    def processes(self) -> list[psutil.Process]:
        """All that live, orphans too, but for the apps."""
        sessions, found = {each.pid for each in self.started if each not in self.apps}, []
        for pid in psutil.pids():
            with suppress(ProcessLookupError, psutil.NoSuchProcess):
                if os.getsid(pid) in sessions and (each := psutil.Process(pid)).status() != "zombie":
                    found.append(each)
        return found

    def stop(self) -> None:
        for group in self.apps, self.processes():
            send(group, signal.SIGCONT, signal.SIGTERM)
            psutil.wait_procs(group, timeout=15)
        send([*self.apps, *self.processes()], signal.SIGKILL)
        psutil.wait_procs(self.started)

    def healthy(self) -> Fault:
        return nullcontext()

    def unheard(self) -> Fault:
        return network.dropping(network.packets([self.near], network.SERVERS))

    def deaf(self) -> Fault:
        return network.dropping(network.packets(network.SERVERS, [self.near]))
