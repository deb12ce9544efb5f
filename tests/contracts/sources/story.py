"""What truly happens to a fleet, whatever reads it. A driver turns this into the bytes of its kind of source.

Times are in seconds from the start of block 0. Blocks last 300 s, of which the first 60 are washout, and the
odd ones are on treatment. Each process is sampled every 10 s, unless it says otherwise.
"""

import math
from dataclasses import dataclass
from typing import Literal

from switchback.wire.series import SeriesRule
from tests.agent.series.meters import S

BLOCK_S, WASHOUT_S, EVERY_S = 300, 60, 10
BEGINS_S = -200
"""When the agent starts."""
PACE, DEPTH = 20, 5
"""Each process serves so many requests a second, and has this in its gauge."""
FAILING = 0.2, 0.1
"""The share of requests, by arm."""

ERROR = SeriesRule(
    "error", "failed_total", "asked_total", 1.0, None, unmatched="error.unmatched", counter="added"
)
QUEUE = SeriesRule("queue", "depth", "", 1.0, None, tick_us=10 * S)
RULES = ERROR, QUEUE
SIZE = SeriesRule("size", "sent_total", "served_total", 1.0, None, counter="added")
"""Of the same requests."""

Span = tuple[float, float]


def _within(at_s, spans):
    return any(from_s <= at_s < to_s for from_s, to_s in spans)


@dataclass(frozen=True)
class Process:
    address: str
    """A process that is restarted in place has the address of the last."""
    from_s: float = -1000.25
    to_s: float = math.inf
    ends: Literal["in order", "crash", "eviction"] = "in order"
    """In order, it leaves the list of targets 15 s before it ends, and an SDK shuts down. After a crash it
    stays listed. An eviction kills it and takes it off the list at once."""
    cluster: str = "a"
    outages: tuple[Span, ...] = ()
    """It lives on, but serves nothing and cannot be reached."""
    late: tuple[Span, ...] = ()
    """What it measures in one of these arrives at its end."""
    lacks_gauge: tuple[Span, ...] = ()
    stale: tuple[Span, ...] = ()
    """It serves on, but what passes its samples along repeats the last, with its old time."""
    renamed_s: float = math.inf
    """From then on its failures have another name."""
    lacks: tuple[str, ...] = ()
    """The names that it never shows."""
    job: str = "fares"
    is_doubled: bool = False
    """It is read twice: at two addresses, through two Collectors, or under two jobs."""
    says_who: bool = True
    """With a start time, or an instance id."""
    pace: float = PACE
    arms: bytes = bytes([0, 1])
    """Those of its blocks, again and again."""
    every_s: float = EVERY_S
    idle: tuple[Span, ...] = ()
    """It answers, and its requests hang."""
    has_route: tuple[Span, ...] = ()
    """It has a series of one more route, with no requests. Only a store shows it."""

    def lives(self, at_s):
        return self.from_s <= at_s < self.to_s

    def answers(self, at_s):
        return self.lives(at_s) and not _within(at_s, self.outages)

    def is_listed(self, at_s):
        until_s = {"in order": self.to_s - 15, "crash": math.inf, "eviction": self.to_s}[self.ends]
        return self.from_s <= at_s < until_s

    def sampled_s(self, at_s):
        """The time of the sample that a reading at `at_s` gets."""
        return next((from_s for from_s, to_s in self.stale if from_s <= at_s < to_s), at_s)

    def arrives_s(self, at_s):
        return next((to_s for from_s, to_s in self.late if from_s <= at_s < to_s), at_s)

    def served_s(self, from_s, to_s):
        """For how much of that time it took requests."""
        from_s = max(from_s, self.from_s)
        to_s = min(to_s, self.to_s - 15 * (self.ends == "in order"))
        away_s = sum(
            max(min(to_s, end_s) - max(from_s, start_s), 0) for start_s, end_s in self.outages + self.idle
        )
        return max(to_s - from_s - away_s, 0)

    def counters(self, at_s):
        blocks = range(math.floor(self.from_s / BLOCK_S), math.floor(at_s / BLOCK_S) + 1)
        failed = sum(
            self.pace
            * FAILING[self.arms[block % len(self.arms)]]
            * self.served_s(block * BLOCK_S, min((block + 1) * BLOCK_S, at_s))
            for block in blocks
        )
        name = "failed_total" if at_s < self.renamed_s else "faults_total"
        asked = int(self.pace * self.served_s(-math.inf, at_s))
        values = {"asked_total": asked, name: int(failed), "served_total": asked, "sent_total": 9 * asked}
        values["unread_total"] = asked
        return {name: value for name, value in values.items() if name not in self.lacks}

    def gauges(self, at_s):
        return {} if _within(at_s, self.lacks_gauge) or "depth" in self.lacks else {"depth": DEPTH}


@dataclass(frozen=True)
class Story:
    processes: tuple[Process, ...]
    blocks: int = 4
    rules: tuple[SeriesRule, ...] = RULES
    agent_away: tuple[Span, ...] = ()
    """It is stopped in order, and started again."""
    wait_s: int = 40
    """`--samples-within`."""
    new_series_s: float = 0
    """A store takes so long to show a new series, from when it gets its first sample."""

    @property
    def agent_runs(self):
        edges_s = [BEGINS_S, *(at_s for span in self.agent_away for at_s in span), self.until_s]
        return list(zip(edges_s[::2], edges_s[1::2], strict=True))

    @property
    def until_s(self):
        """The agent reads until then, so that the last block is complete."""
        return self.blocks * BLOCK_S + 200

    @property
    def clusters(self):
        return sorted({each.cluster for each in self.processes})

    def of(self, cluster):
        return [each for each in self.processes if each.cluster == cluster]

    def requests(self, block, cluster="a"):
        """Those of the block's kept window."""
        span = block * BLOCK_S + WASHOUT_S, (block + 1) * BLOCK_S
        return sum(each.pace * each.served_s(*span) for each in self.of(cluster))


def fleet(*more, **settings):
    """Two processes to which nothing happens, and these."""
    return Story((Process("steady-1"), Process("steady-2"), *more), **settings)
