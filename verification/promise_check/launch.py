"""A change to one target, which all four clusters share, wins. It is launched and handed over, under faults.

The clients, the target and the faults are those of `candidates`.
"""

import json
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import numpy as np

from verification.harness import waiting

from .candidate_checks import targets
from .candidates import SCREEN, Candidates, settings
from .checks import CONFIRMED, Findings, flag
from .doctor import Lie, wrong_answers
from .plan import ARMS, CLUSTERS, SECOND, now
from .read_checks import judged
from .record import Record

CONTROL, TREATMENT = ARMS[:2]
HOME = CLUSTERS[0]  # Where the agent runs.
TEST_S = 60


class Launch(Candidates):
    seconds = 260
    check = "launches"

    def texts(self) -> list[str]:
        other, text = super().texts()
        head, metrics = text.partition("[arms]")[0], text.partition("[metrics]")[2]
        head = "\n".join(line for line in head.splitlines() if not line.startswith("duration"))
        arms = "\n".join(map(settings, (CONTROL, TREATMENT)))
        return [other, f'{head}\nduration = "{TEST_S}s"\n[arms]\n{arms}\n[metrics]{metrics}']

    def start_servers(self) -> None:
        """`create` flips the clusters together only if it hears of the agent."""
        super().start_servers()
        waiting.until(lambda: "keeps its state" in (self.folder / f"agent-{HOME}.log").read_text(), 60)
        time.sleep(10)

    def agent_clusters(self) -> dict[str, str]:
        return {HOME: "c*"}

    def target(self, verb: str, cluster: str) -> list[str]:
        return super().target(verb, HOME)

    def lanes(self) -> list[Callable[[], object]]:
        for machine in CLUSTERS:
            self.in_each_language(machine, adds=[0, -300])
            self.nodes.start(machine, adds=[0, -300], plain=True)
        return [self.story]

    def comes_to(self, arm: str, when: str, within_s: int = 30) -> None:
        with suppress(AssertionError):
            waiting.until(lambda: self.serving_arms()[0] == arm, within_s)
        self.expect(f"the target {when}", self.serving_arms()[0], arm)

    def pause_one_cluster(self) -> None:
        done = self.servers.run("pause", SCREEN.name, "--cluster", CLUSTERS[-1])
        self.expect(f"`pause` says {done.stdout}", [done.returncode, self.serving_arms()[0]], [0, CONTROL])
        time.sleep(3)
        self.expect("the target in a pause of one cluster", self.serving_arms()[0], CONTROL)
        self.servers.ask("resume", SCREEN.name)

    def story(self) -> None:
        try:
            self.win_and_launch()
            self.wait_until(self.seconds)
        finally:
            self.end_agents()

    def win_and_launch(self) -> None:
        servers = self.servers
        (version,) = servers.ask("schedule", SCREEN.name)["versions"]
        self.expect("the coin", version["experiment"]["coin"], "fleet")
        self.wait_until(TEST_S)
        self.diary.note("won", results=servers.ask("results", SCREEN.name, "--wait"))
        servers.ask("launch", SCREEN.name, "--guard-for", "20s")
        self.expect("a handover at once", servers.run("launch", SCREEN.name, "--hand-over").returncode, 1)
        self.comes_to(TREATMENT, "once launched", 60)
        steps: dict[str, Callable[[], None]] = {
            "a server's death": self.kill_a_server,
            "every server's death": partial(self.faults.kill, servers.names),
            "its agent's death": partial(self.kill_agent, HOME, with_watchdog=False),
            "a relay's death": partial(self.restart, CLUSTERS[1], signal.SIGKILL, 4),
            "its agent's cut": partial(self.cut, HOME),
            "a resume": self.pause_one_cluster,
        }
        for what in self.random.sample(list(steps), len(steps)):
            steps[what]()
            self.comes_to(TREATMENT, f"after {what}")
            time.sleep(5)
        while (done := servers.run("launch", SCREEN.name, "--hand-over", "--json")).returncode:
            if now() > self.faults.at(0.9):
                raise RuntimeError(f"No handover: {done.stdout} {done.stderr}")
            time.sleep(2)
        self.diary.note("handed_over", answer=json.loads(done.stdout))
        self.faults.kill(servers.names)
        self.kill_agent(HOME, with_watchdog=False)


def launches(r: Record) -> Findings:
    """4. A launch keeps its verdict, comes back after each fault, and leaves treatment on once handed over"""
    yield from judged(r, "launches")
    final = r.final[SCREEN.name]["results"]
    for won in (each["results"] for each in r.of("won")):
        if won["verdict"] != "better" or any(
            won[key] != final[key] for key in ("verdict", "effect", "seals")
        ):
            yield f"before the launch: {won['headline']} After it: {final['headline']}"
    for done in r.of("handed_over"):
        changes = [each for each in r.of("target") if each["cluster"] == HOME]
        before = [each for each in changes if each["since"] < done["at"]]
        if any(each["level"] != 1 for each in changes[len(before) - 1 :]):
            yield "the target left treatment after the handover"
        after = (r.sent["asked"] > done["at"]) & (r.stamp(SCREEN.name, "status") == CONFIRMED)
        wrong = after & (r.stamp(SCREEN.name, "setting") != 1)
        yield from flag(wrong, r.sent["id"], "confirmed with control's settings after the handover")


def lies(r: Record) -> Iterator[Lie]:
    s, changes = r.stored[SCREEN.name], [each for each in r.of("target") if each["cluster"] == HOME]
    row = np.argmax(s["time"] * ((s["tally"] == 0) & (s["cluster"] == 0)))
    yield targets, [each for each in changes if each["since"] < s["time"][row] - SECOND][-1], "level", 2
    yield launches, changes[-1], "level", 0
    yield launches, r.final[SCREEN.name]["results"], "effect", 0
    yield from wrong_answers(r, launches)
