"""An operator pauses and resumes, while servers fail, come back with old disks, and have no quorum."""

import json
import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from .checks import CONFIRMED, FLEET_ERROR_US, HALT_US, Findings, flag
from .diary import Event
from .doctor import Lie, wrong_answers
from .fleet_checks import PARTIAL_HALT_US, REDIAL_US, SUSPENDED
from .nodes import HOSTS, cut_off
from .plan import CLUSTERS, EXPERIMENTS, HALTED, HASTY, PATIENT, SECOND, Experiment, now
from .read_checks import judged
from .record import Array, Record
from .stage import Stage

NAMES = [experiment.name for experiment in EXPERIMENTS]
BETWEEN_S = 9  # From a resume to the next pause. Each cluster of `hasty` is due treatment in that time.


class Pauses(Stage):
    # No lease ends in an outage, so only a pause can stop a node.
    experiments = (
        Experiment("patient", 20, 120, 1800),
        Experiment("hasty", 2, 120, 1800),
        Experiment("halted", 5, 600, 1800),
    )
    rate = 200

    def start_servers(self) -> None:
        self.seconds = 360 if len(self.servers.names) > 1 else 200
        super().start_servers()

    def lanes(self) -> list[Callable[[], object]]:
        for cluster in CLUSTERS:
            self.nodes.start(cluster, quiet=True)
            self.nodes.start(cluster, fork_at=self.faults.at(self.random.uniform(0.1, 0.7)))
        return [self.story, lambda: self.wait_until(self.seconds)]

    def expect(self, what: str, got: Any, *allowed: Any) -> None:
        self.diary.expect("pauses", what, got, *allowed)

    def story(self) -> None:
        before = self.servers.ask("schedule", HASTY.name)
        steps = [self.across_a_restart, self.one_cluster, self.nested, self.in_a_cut]
        if len(self.servers.names) > 1:
            steps += [self.across_old_disks, self.without_quorum]
        self.wait_until(6)
        for step in self.random.sample(steps, len(steps)):
            step()
            time.sleep(BETWEEN_S)
        self.pause(HALTED.name)
        since = now()
        self.diary.note("halt", answer=self.servers.halt(HALTED.name), since=since)
        self.servers.run("resume", HALTED.name)  # It must lift no halt.
        after = self.servers.ask("schedule", HASTY.name)
        self.expect("the schedule", [after["arms"], after["versions"]], [before["arms"], before["versions"]])
        self.diary.note("acts", entries=self.servers.ask("history"))
        self.expect("it ended under load", now() < self.faults.at(1) - 5 * SECOND, True)

    def pause(
        self, name: str = "--all", cluster: str = "", for_s: int = 0, names: tuple[str, ...] | None = ()
    ) -> None:
        """`names` has the clusters that it must name. With None there is no quorum, and it must fail."""
        options = ["--cluster", cluster] * bool(cluster) + ["--for", f"{for_s}s"] * bool(for_s)
        since = now()
        reason = f"paged at {since}"
        done = self.servers.run("pause", name, *options, "--reason", reason, "--json")
        answer = json.loads(done.stdout)
        named = sorted({each["cluster"] for some in answer["exposures"].values() for each in some})
        self.diary.note(
            "paused",
            since=since,
            reason=reason,
            experiments=NAMES if name == "--all" else [name],
            clusters=[cluster] if cluster else CLUSTERS,
            for_us=for_s * SECOND,
            named=[] if names is None else named,  # With no quorum it names all, but must stop them.
            is_partial=names is None,
            answer=answer,
        )
        self.expect(f"the exit of the pause at {since}", done.returncode, int(names != ()))
        if names is not None:
            self.expect(f"what the pause at {since} named", named, list(names))

    def resume(self) -> None:
        since = now()
        self.servers.ask("resume", "--all")
        self.diary.note("resumed", since=since)

    def across_a_restart(self) -> None:
        self.pause()
        self.faults.kill(self.servers.names)
        self.nodes.start(self.random.choice(CLUSTERS))
        time.sleep(6)
        self.resume()

    def one_cluster(self) -> None:
        """It ends by itself, though a server is killed meanwhile."""
        since = time.monotonic()
        self.pause(HASTY.name, self.random.choice(CLUSTERS), for_s=12)
        self.faults.kill([self.random.choice(self.servers.names)])
        time.sleep(max(3, since + 15 - time.monotonic()))

    def nested(self) -> None:
        """A short pause does not end a long one."""
        self.pause(HASTY.name)
        self.pause(for_s=3)
        time.sleep(10)
        self.resume()

    def in_a_cut(self) -> None:
        cluster = self.random.choice(CLUSTERS)
        with self.faults.fault("cut", cluster=cluster), cut_off(HOSTS[cluster]):
            self.pause(names=(cluster,))
        time.sleep(REDIAL_US / SECOND)
        self.pause()
        time.sleep(4)
        self.resume()

    def across_old_disks(self) -> None:
        """One server comes back from before the pause, and one empty. Later one comes back from inside it."""
        first, second, third = self.random.sample(self.servers.names, 3)
        self.faults.back_up(first)
        time.sleep(REDIAL_US / SECOND)
        self.pause()
        self.faults.kill([first], self.faults.roll_back)
        self.faults.kill([second], self.faults.empty)
        self.faults.back_up(third)
        self.resume()
        self.faults.kill([third], self.faults.roll_back)

    def without_quorum(self) -> None:
        servers = self.servers
        survivor, *others = self.random.sample(servers.names, 3)
        with self.faults.fault("no_quorum", servers=others):
            servers.kill(*others)
            time.sleep(self.random.uniform(0, 4))
            self.pause(names=None)
            self.expect("a resume with no quorum", servers.run("resume", "--all").returncode, 1)
            time.sleep(8)
            servers.kill(survivor)  # Only its disk has the pause now.
            servers.up()
        time.sleep(10)
        listed = (servers.get(others[0], f"experiments/{name}") or {} for name in NAMES)
        self.expect("it is committed with no operator", all(each.get("paused") for each in listed), True)
        self.resume()


def starts_of(pause: Event, names: list[str]) -> list[int]:
    """By the servers' word, which there is none of without a quorum."""
    lines = (line for line in pause["answer"]["experiments"] if line["name"] in names)
    return [each["from_us"] for line in lines for each in line["paused"] if each["reason"] == pause["reason"]]


def span_of(r: Record, pause: Event) -> tuple[float, float]:
    """Until when it surely held, and by when it had surely ended."""
    ends = [(each["since"], each["at"]) for each in r.of("resumed") if each["since"] > pause["at"]]
    if pause["for_us"]:
        began = min(starts_of(pause, NAMES), default=pause["since"])
        ends.append((began + pause["for_us"], pause["at"] + pause["for_us"]))
    return min(ends, default=(np.inf, np.inf))


def within(r: Record, clusters: Any) -> Array:
    return np.isin(r.sent["cluster"], [CLUSTERS.index(each) for each in clusters])


def settled(r: Record, time_us: float) -> float:
    """When every node must have heard of what happened then. It may first have to call again."""
    for fault in sorted(r.of("fault"), key=lambda fault: fault["since"]):
        if fault["since"] < time_us + REDIAL_US and fault["at"] > time_us:
            time_us = fault["at"]
    return time_us + REDIAL_US


def pauses(r: Record) -> Findings:
    """2. A pause holds in a second, across faults, for just what it covers, and until it is lifted"""
    yield from judged(r, "pauses")
    asked, ids = r.sent["asked"], r.sent["id"]
    for name in NAMES:
        status, may_be_paused = r.stamp(name, "status"), np.zeros(len(ids), bool)
        for pause in (each for each in r.of("paused") if name in each["experiments"]):
            held_until, ended_by = span_of(r, pause)
            may_be_paused |= (
                within(r, pause["clusters"])
                & (r.sent["begun"] > pause["since"])
                & (asked < settled(r, ended_by))
            )
            due = pause["at"] + PARTIAL_HALT_US * pause["is_partial"]
            due = min([due, *(start + HALT_US for start in starts_of(pause, [name]))])
            wrong = within(r, set(pause["clusters"]) - set(pause["named"])) & (status == CONFIRMED)
            wrong &= (asked > due) & (r.sent["begun"] < held_until - FLEET_ERROR_US)
            yield from flag(wrong, ids, f"{name}: confirmed in the pause at {pause['since']}")
        yield from flag((status == SUSPENDED) & ~may_be_paused, ids, f"{name}: paused outside any pause")
    treated = (r.stamp(HASTY.name, "status") == CONFIRMED) & (r.stamp(HASTY.name, "handed") == 1)
    for resumed in r.of("resumed"):
        soon = (asked > resumed["since"]) & (asked < settled(r, resumed["at"]) + BETWEEN_S * SECOND)
        if len(set(r.sent["cluster"][treated & soon])) < len(CLUSTERS):
            yield f"treatment did not come back to every cluster after the resume at {resumed['since']}"
    for acts in r.of("acts"):
        for pause in r.of("paused"):
            entries = [
                e for e in acts["entries"] if e["action"] == "pause" and pause["reason"] in e["detail"]
            ]
            if sorted(each["subject"] for each in entries) != sorted(pause["experiments"]):
                yield f"the pause at {pause['since']} is in the history as {entries}"


def lies(r: Record) -> Iterator[Lie]:
    asked = r.sent["asked"]
    for pause in r.of("paused"):
        name, until = pause["experiments"][0], min(span_of(r, pause)[0], asked.max())
        covered = within(r, set(pause["clusters"]) - set(pause["named"]))
        last = np.argmax(asked * (covered & (r.sent["begun"] < until - 2 * FLEET_ERROR_US)))
        yield pauses, r.stamp(name, "status"), last, CONFIRMED
    yield pauses, r.stamp(PATIENT.name, "status"), np.argmin(asked), SUSPENDED
    yield pauses, r.sent, f"{HASTY.name}.handed", np.zeros(len(asked))
    yield from ((pauses, acts, "entries", []) for acts in r.of("acts"))
    yield from wrong_answers(r, pauses)
