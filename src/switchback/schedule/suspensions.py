"""What the harm watch stores in an experiment's history. `server.watch.rules` makes and moves these."""

from typing import Literal

import msgspec

from switchback.clock import SECOND_US
from switchback.schedule.durations import format_instant

Stage = Literal[
    "unreported", "withdrawn", "resting", "interrupted", "on_trial", "returned", "dismissed", "proven"
]
"""See `server.watch.rules.stages`."""
FIRST_STAKE = 0.4
"""See `server.watch.rules.probes`."""
SLOWEST_HEALING_US = 25 * 60 * SECOND_US
"""Harm that outlasts treatment by more, on average, looks too much like an incident for long rests."""


class Trip(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Why an experiment was suspended or halted itself. It rests on unsealed blocks, so it has no number."""

    metric: str
    rule: Literal["halt_above", "halt_below", "twice_as_bad", "traffic_vanished"]
    infinite: bool = False
    """The rule judged the share of the metric's values that are infinite, or too large to be valid."""
    lacks: Literal["", "values", "usual"] = ""
    """What the watch needed in order to judge the metric. That suspends, and never halts."""

    @property
    def outlook(self) -> str:
        """What becomes of a suspension for it."""
        if self.lacks == "usual":
            return "It then resumes."
        if self.lacks == "values":
            return (
                "It is tried again from time to time. Record a value under both arms, or remove the metric."
            )
        return "The experiment halts itself if treatment is the cause, and otherwise resumes."

    def __str__(self) -> str:
        if self.lacks == "values":
            return f"{self.metric} had only `None` under treatment, so the harm watch could not judge it"
        if self.lacks == "usual":
            return f"the harm watch needs two minutes of control, to learn what is usual for {self.metric}"
        if self.infinite:
            return f"many values of {self.metric} were infinite under treatment"
        if self.rule == "traffic_vanished":
            return f"many requests that report {self.metric} vanished under treatment"
        if self.rule == "twice_as_bad":
            return f"{self.metric} was at least twice as bad under treatment"
        return f"{self.metric} broke its `{self.rule}` limit under treatment"


class Probe(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Where the test of a harm stands. It has numbers from unsealed blocks, so the API leaves it out."""

    size: float = 0
    """How far the harm was from the usual level."""
    share: float = 0
    """Of the traffic, that suffered."""
    ages_us: tuple[int, ...] = ()
    """The time on treatment before the harm began, each time in a row that it came."""
    harm_us: int = 0
    """How long it has taken to notice and to heal, in all those times."""
    rising_us: int = 0
    """How long it had been growing before it reached the bar."""
    crept: bool = False
    """It has grown slowly and gone at once, so its return is looked for at a lower bar."""
    erratic: bool = False
    """It keeps no time, so the moment of withdrawal is drawn, and its return is not bet on."""
    comes_anyway: bool = False
    """Harm of its size has also come without treatment."""
    odds: float = 0
    """That treatment is the cause."""
    unstaked: float = 1
    weighed: float = 0
    """Of the whole run: the share of the error rate that is left, and the weight of all its harms."""
    lean: float = 1
    payoff: float = 1
    """In a screen: the odds against the candidate, and what this harm will multiply them by."""
    rest_us: tuple[int, int] = (0, 0)
    """Treatment resumes at a random instant between these."""
    second_worst_cluster: str = msgspec.field(default="", name="second_witness")
    """The next busiest cluster that showed the harm. The two change places if the first leaves its trial."""
    heard_from_us: int | None = 0
    """When the worst cluster's last silence ended. None while it lasts."""
    eased_s: float = 0
    """How far the harm's score has fallen, so that watches which keep dying can add up their looks."""


def is_promising(probe: Probe) -> bool:
    """Enough to be worth long rests, in every cluster. One among many incidents has too small a stake."""
    times = len(probe.ages_us)
    stands_out = probe.odds >= FIRST_STAKE / 4 and probe.harm_us <= SLOWEST_HEALING_US * times
    return (stands_out or times > 3) and not probe.comes_anyway


class Suspension(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Treatment is withdrawn from some clusters, to see whether harm goes with it. No arm changes.

    It holds all that the harm watch has concluded, so that any server can carry on from it.
    """

    trip: Trip
    from_us: int
    until_us: int | None = None
    """None while it is in force."""
    clusters: tuple[str, ...] = ()
    """Empty for all."""
    worst_cluster: str = msgspec.field(name="witness")
    """At first, the busiest cluster that showed the harm. The times below are that one's."""
    treated_us: int
    """When its unbroken time on treatment began."""
    harmed_us: int
    """When the harm began."""
    recovered_us: int | None = None
    """When it ended, if it has."""
    suspect: bool = True
    """False once the harm has been explained, or is too slight to stand in the way of a verdict."""
    confounded: bool = False
    """Another experiment's treatment was withdrawn too, so this one is not halted on it."""
    by_node: bool = False
    """A node that was cut off had left treatment by itself."""
    unreported: bool = False
    """Its traffic vanished along with every report, so the requests may only have gone unseen."""
    arm: int = 1
    candidate: str = ""
    """Set if it began in a screen. Only that candidate is withdrawn."""
    stage: Stage = "withdrawn"
    """One from 0.7.0 or earlier has this default even if it has ended: see `stages.stage_of`."""
    probe: Probe = Probe()

    def covers(self, cluster: str) -> bool:
        return not self.clusters or cluster in self.clusters

    def stops(self, cluster: str) -> bool:
        """Whether it takes the cluster off every arm."""
        return not self.candidate and self.covers(cluster)

    def public(self) -> "Suspension":
        return msgspec.structs.replace(self, probe=Probe())

    @property
    def where(self) -> str:
        if len(self.clusters) > 3:
            return f"{len(self.clusters):,} clusters"
        return ", ".join(self.clusters) or "every cluster"

    @property
    def why(self) -> str:
        if not self.unreported:
            return str(self.trip)
        causes = "nodes that are down or cut off, or an outage of the metrics store"
        return f"all reports of {self.trip.metric} stopped ({causes})"

    def __str__(self) -> str:
        after = "" if self.recovered_us is None else ", and that ended once treatment was withdrawn"
        return f"{self.why} at {format_instant(self.harmed_us - self.harmed_us % SECOND_US)}{after}"


class GraveLevels(msgspec.Struct, frozen=True, kw_only=True):
    """Where a node that is cut off should take a metric for harm. Grants carry these as thresholds."""

    arm: int
    metric: str
    version: int
    limits: tuple[float | None, ...]
    """For each of that version's clusters, in order of name."""
