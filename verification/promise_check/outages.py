"""Outages from which control must come back by itself: a dead server, no quorum, wrong wall clocks."""

import json
import time
from collections.abc import Callable
from functools import partial

from .plan import CLUSTERS, HALTED, HASTY, PATIENT, SECOND, now
from .stage import Stage

AHEAD_S = 30 * 86_400


class Outages(Stage):
    # The lease outlasts the run, so only the halt itself can stop a node.
    experiments = (PATIENT, HASTY, HALTED._replace(lease_s=600))

    def start_servers(self) -> None:
        self.seconds = 120 if len(self.servers.names) > 1 else 60
        super().start_servers()

    def lanes(self) -> list[Callable[[], object]]:
        for cluster in CLUSTERS:
            self.nodes.start(cluster, jobs=cluster == CLUSTERS[0])
            self.nodes.start(cluster, cache=True)
        story = self.three_servers if len(self.servers.names) > 1 else self.one_server
        return [story, self.clocks_ahead, self.halt_one_machine]

    def clocks_ahead(self) -> None:
        """For longer than the 20 s after which fleet time follows a steady clock, and across a restart."""
        self.wait_until(4, 4)
        with self.faults.fault("every_clock_ahead", seconds=AHEAD_S):
            for name in self.servers.names:
                self.servers.set_clock(name, AHEAD_S)
            time.sleep(40)
            for name in self.servers.names:
                self.servers.set_clock(name, 0)

    def halt_one_machine(self) -> None:
        number = self.nodes.start(CLUSTERS[1], lone_spool=True, jobs=True)
        self.wait_until(6, 2)
        (file := self.folder / f"spool-{number}" / "switchback-halt").touch()
        since = now()
        time.sleep(4)
        self.diary.note("halt_file", node=number, since=since)
        file.unlink()

    def one_server(self) -> None:
        self.wait_until(14, 3)
        self.faults.kill(self.servers.names)
        self.diary.expect("comebacks", "acknowledgements with the clock ahead", self.acknowledges(30), True)

    def three_servers(self) -> None:
        servers, expect = self.servers, partial(self.diary.expect, "comebacks")
        dead, second, third = self.random.sample(self.servers.names, 3)
        self.wait_until(5, 3)
        with self.faults.fault("dead", servers=[dead]):
            servers.kill(dead)
            time.sleep(20)  # Its seat is vacant after about 12 s.
            for name, end in self.random.sample([(second, servers.stop), (third, servers.kill)], 2):
                with self.faults.fault(f"{end.__name__}_another", servers=[name]):
                    end(name)
                    servers.start(name)
                    expect(f"acknowledgements after {end.__name__} of {name}", self.acknowledges(30), True)
                time.sleep(3)
            servers.up()
        self.faults.await_repair()
        self.halt_without_quorum()

    def halt_without_quorum(self) -> None:
        servers, expect = self.servers, partial(self.diary.expect, "comebacks")
        survivor, *others = self.random.sample(self.servers.names, 3)
        with self.faults.fault("no_quorum", servers=others):
            servers.kill(*others)
            time.sleep(self.random.uniform(0, 4))
            since, done = now(), self.servers.run("halt", HALTED.name, "--json")
            self.diary.note("partial_halt", since=since)
            expect(
                "a halt with no quorum", [done.returncode, json.loads(done.stdout)["state"]], [1, "partial"]
            )
            time.sleep(8)
            servers.kill(survivor)  # Only its disk has the halt now.
            servers.up()
        deadline, halted = now() + 20 * SECOND, False
        while not halted and now() < deadline:
            time.sleep(0.5)
            halted = bool((self.servers.get(others[0], f"experiments/{HALTED.name}") or {}).get("halted_us"))
        expect("the halt is committed with no operator", halted, True)
        expect("there was time left to see it hold", now() < self.faults.at(1) - 5 * SECOND, True)
        self.nodes.start(CLUSTERS[2])
