"""A quiet time begins while every server is dead, and ends while a cluster is cut off."""

from collections.abc import Callable, Iterator
from datetime import UTC, datetime

import numpy as np

from .checks import CONFIRMED, Findings, flag
from .doctor import Lie
from .nodes import HOSTS, cut_off
from .plan import CLUSTERS, HASTY, SECOND, Experiment
from .record import Record
from .stage import Stage

FROM_S, UNTIL_S = 31, 71  # Each is in the middle of a block.


class Quiet(Stage):
    # The leases outlast the faults, so only the schedule keeps a node on control.
    experiments = (
        Experiment("patient", 5, 90, 1800),
        Experiment("hasty", 2, 90, 1800),
        Experiment("halted", 5, 90, 1800),
    )
    seconds = 100

    def texts(self) -> list[str]:
        since, until = (self.start + s * SECOND for s in (FROM_S, UNTIL_S))
        self.diary.note("quiet", since=since, until=until)
        words = "/".join(f"{datetime.fromtimestamp(us / SECOND, UTC):%FT%T}" for us in (since, until))
        first, text, last = super().texts()
        more = f'settles_within = "300ms"\nquiet = ["{words} UTC"]\n[arms]'
        return [first, text.replace("[arms]", more), last]

    def lanes(self) -> list[Callable[[], object]]:
        for place, cluster in enumerate(CLUSTERS * 2):
            self.nodes.start(cluster, cache=place < 2, skew_us=3600 * SECOND * (place % 2))
        return [self.story]

    def story(self) -> None:
        self.wait_until(FROM_S - 2, 1)
        self.faults.kill(self.servers.names)
        self.nodes.start(cluster := self.random.choice(CLUSTERS))
        self.wait_until(UNTIL_S - 8, 4)
        with self.faults.fault("cut", cluster=cluster), cut_off(HOSTS[cluster]):
            self.wait_until(UNTIL_S + 8)


def quiet(r: Record) -> Findings:
    """4. Nothing has treatment in a quiet time, and every cluster has it before and after"""
    (span,) = r.of("quiet")
    asked, treated = r.sent["asked"], r.stamp(HASTY.name, "handed") == 1
    during = (asked >= span["since"]) & (r.sent["begun"] < span["until"])
    yield from flag(treated & during, r.sent["id"], "treatment in a quiet time")
    if (r.stamp(HASTY.name, "status")[during] == CONFIRMED).mean() < 0.5:
        yield "control was mostly unconfirmed in the quiet time, so this run shows little"
    for when, rows in ("before", asked < span["since"]), ("after", asked > span["until"]):
        if len(set(r.sent["cluster"][treated & rows])) < len(CLUSTERS):
            yield f"not every cluster had treatment {when} the quiet time"


def lies(r: Record) -> Iterator[Lie]:
    (span,) = r.of("quiet")
    last = np.argmax(r.sent["asked"] * (r.sent["begun"] < span["until"]))
    yield quiet, r.stamp(HASTY.name, "handed"), last, 1
    yield quiet, r.sent, f"{HASTY.name}.handed", np.zeros(len(r.sent["id"]))
