"""An earlier release makes the install and runs its experiments. Today's takes them over, under load."""

import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import switchback
from verification.harness import network

from .checks import Findings
from .nodes import HOSTS, WORKER, cut_off
from .plan import CLUSTERS, HALTED, HASTY, Experiment, now
from .read_checks import judged
from .record import Record
from .run import collect
from .stage import Stage

GAIN = -100
"""What the treatment of `halted` adds to each value."""
ROLLING_FROM, NODES_STAY_FROM = 3, 4
"""The first formats whose servers, and whose nodes, can work beside today's servers."""
DEATHS_FROM = 5
"""The first whose nodes report a crash. With earlier ones that stay to the end, the verdict is withheld."""
BOOT = """
import switchback
from switchback.deploy.install import Install
assert switchback.__file__ != {today!r}, "That Python imports today's code. Is PYTHONPATH set?"
Install({folder!r}, {prefixes!r}).up({count}, hosts={hosts!r})
"""


def is_within(old: Any, new: Any) -> bool:
    """Fields may have been added."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and is_within(value, new[key]) for key, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(is_within, old, new))
    return bool(old == new)


class Upgrade(Stage):
    experiments = (
        Experiment("patient", 60, 60, 1800),
        Experiment("hasty", 2, 20, 1800),
        Experiment("halted", 2, 60, 1800),
    )
    seconds = 240
    rate = 1000

    def __init__(self, folder: Path, seed: int, count: int, python: Path, old_format: int) -> None:
        super().__init__(folder, seed, count)
        self.python, self.old_format = python, old_format

    def texts(self) -> list[str]:
        """So that a verdict can come, which `id` does not hold up."""
        *others, text = super().texts()
        if self.old_format > 1:
            text = text.replace("[arms]", 'settles_within = "300ms"\n[arms]')
        return list(map(self.in_old_words, [*others, text]))

    def in_old_words(self, text: str) -> str:
        """Before format 6 only a limit excused the growth of `id`. Format 1 had none, and calls it good."""
        old = (
            '"higher"' if self.old_format == 1 else '"lower"' + ", halt_above = 1e18" * (self.old_format < 6)
        )
        return text.replace('"lower", margin = 1e18', f"{old}, margin = 1e18")

    def start_servers(self) -> None:
        names, self.servers.python = self.servers.names, self.python
        program = BOOT.format(
            today=switchback.__file__,
            folder=str(self.servers.folder),
            prefixes={name: network.prefix(name) for name in names},
            count=len(names),
            hosts=list(map(network.address, names)),
        )
        subprocess.run([self.python, "-c", program], check=True)

    def old_node(self, cluster: str, **traits: Any) -> int:
        return self.new_node(cluster, program=[str(self.python), *WORKER[1:]], **traits)

    def new_node(self, cluster: str, **traits: Any) -> int:
        return self.nodes.start(cluster, plain=True, worse_by=GAIN, **traits)

    def lanes(self) -> list[Callable[[], object]]:
        self.old = {self.old_node(cluster, quiet=quiet): cluster for cluster in CLUSTERS for quiet in (0, 1)}
        return [self.story, lambda: self.wait_until(self.seconds)]

    def story(self) -> None:
        self.wait_until(5)
        self.edit(1)
        self.wait_until(70, 10)  # After a checkpoint, and inside a block of `patient`.
        for each in self.experiments:
            answers = {verb: self.servers.ask(verb, each.name) for verb in ("blocks", "schedule")}
            self.diary.note("before", experiment=each.name, **answers)
        self.servers.python = Path(sys.executable)
        leaving = CLUSTERS[:1] if self.old_format >= NODES_STAY_FROM else CLUSTERS
        if NODES_STAY_FROM <= self.old_format < DEATHS_FROM:
            self.diary.note("blind", clusters=CLUSTERS[1:])
        for cluster in leaving:
            self.leave_spools(cluster)
        names = self.random.sample(self.servers.names, len(self.servers.names))
        for group in [[name] for name in names] if self.old_format >= ROLLING_FROM else [names]:
            with self.faults.fault("upgrade", servers=group):
                self.servers.stop(*group)
                self.servers.wait_ready(group, start=True)
                done = self.servers.run("wait", str(self.servers.folder), "--timeout", "100s")
            self.diary.expect("upgrades", f"`wait` says {done.stdout + done.stderr}", done.returncode, 0)
            time.sleep(5)
        for cluster in leaving * 2:
            self.new_node(cluster)
        self.diary.expect("upgrades", "it ended under load", now() < self.faults.at(0.8), True)
        self.edit(2)

    def last_looks(self) -> list[Callable[[], object]]:
        looks = super().last_looks()
        return looks if self.old_format > 1 else [*looks[:-1], self.collect_as_settled]

    def collect_as_settled(self) -> None:
        """Its file could not say so."""
        results = self.servers.ask("results", HALTED.name, "--settles-within", "300ms")
        collect(self.servers, self.diary, self.folder, HALTED.name, results=results)

    def edit(self, edition: int) -> None:
        since, text = now(), self.experiments[1].toml(self.start, self.seconds, self.seed, edition)
        self.diary.note(
            "edit", since=since, answer=self.servers.ask("edit", "-", stdin=self.in_old_words(text))
        )

    def leave_spools(self, cluster: str) -> None:
        """Its nodes die in a cut, so that only a node of today's can deliver their last seconds."""
        with self.faults.fault("cut", cluster=cluster), cut_off(HOSTS[cluster]):
            time.sleep(2)
            for number in (number for number in self.old if self.old[number] == cluster):
                with self.faults.fault("crash", node=number):
                    self.nodes.processes[number].kill()
                    self.nodes.processes[number].wait()


def upgrades(r: Record) -> Findings:
    """3, 4, 5. Old seals and arms are as the old release showed them, and the run reaches a true verdict"""
    yield from judged(r, "upgrades")
    for before in r.of("before"):
        final = r.final[name := before["experiment"]]
        seals = {(seal["cluster"], seal["block"]): seal for seal in final["blocks"]}
        if not before["blocks"]:
            yield f"{name} had no seal before the upgrade"
        for old in before["blocks"]:
            if not is_within(old, new := seals.get((old["cluster"], old["block"]))):
                yield f"{name}: {old} became {new}"
        if (
            name != HASTY.name and before["schedule"]["arms"] != final["schedule"]["arms"]
        ):  # `edits` has that.
            yield f"{name} has other arms"
    results = r.final[HALTED.name]["results"]
    is_due = results["verdict"] == "better"
    for blind in r.of("blind"):
        why = f"withheld because nobody would have seen a crash in {', '.join(blind['clusters'])}."
        is_due = why in results["headline"]
    error = min(results["high"] - results["low"], 0.05 * -GAIN) if is_due else 0
    if not (error and abs(results["effect"] - GAIN) < error):
        yield f"a gain of {GAIN} gave: {results['headline']} {results['reasons']}"
