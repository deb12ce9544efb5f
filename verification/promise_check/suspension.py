"""Treatment breaks a limit for a while. Servers fail and nodes are born while it is suspended."""

import time
from collections.abc import Callable

from .plan import CLUSTERS, HALTED, SECOND, Experiment, now
from .stage import Stage

HARM_FROM_S, HARM_UNTIL_S = 25, 70


class Suspension(Stage):
    experiments = (
        Experiment("patient", 20, 90, 1800),
        Experiment("hasty", 10, 90, 60),
        Experiment("halted", 120, 90, 60, harm_limit=0.1),
    )
    seconds = 240
    rate = 200

    def lanes(self) -> list[Callable[[], object]]:
        self.nodes.defaults["harm"] = [self.start + s * SECOND for s in (HARM_FROM_S, HARM_UNTIL_S)]
        for cluster in CLUSTERS:
            self.nodes.start(cluster, quiet=True)
        for cluster in CLUSTERS:
            self.nodes.start(cluster, cache=True, quiet=True)
            self.nodes.start(cluster, fork_at=self.start + HARM_UNTIL_S * SECOND)
        self.is_suspended = False
        return [self.story, self.keep_looking]

    def keep_looking(self) -> None:
        while (since := now()) < self.faults.at(1):
            server = self.random.choice(self.servers.names)
            if listing := self.servers.get(server, "experiments"):
                (summary,) = (each for each in listing["experiments"] if each["name"] == HALTED.name)
                self.is_suspended = bool(summary["suspended"])
                self.diary.note("look", since=since, server=server, suspended=summary["suspended"])
            time.sleep(0.1)

    def story(self) -> None:
        before = self.servers.ask("schedule", HALTED.name)
        while not self.is_suspended and now() < self.start + HARM_UNTIL_S * SECOND:
            time.sleep(0.1)
        time.sleep(2)
        self.faults.kill([self.random.choice(self.servers.names)])
        for cluster in CLUSTERS:
            self.nodes.start(cluster)
        time.sleep(4)
        self.faults.kill(self.servers.names)
        self.wait_until(self.seconds - 2)
        after = self.servers.ask("schedule", HALTED.name)
        for key in ("arms", "versions", "halted_us"):
            self.diary.expect("suspensions", f"the schedule's {key}", after[key], before[key])
        self.diary.note("acts", entries=self.servers.ask("history"))
