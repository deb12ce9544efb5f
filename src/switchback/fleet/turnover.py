"""When app nodes are replaced: by rolling deploys, and because their machines vanish.

The plan follows from the spec alone, so every lane works out its own part. Nodes have *seats*, numbered
within their group, and a replacement takes the seat of the node before it.
"""

import heapq
import itertools
from collections.abc import Iterator
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from switchback.fleet import layout
from switchback.fleet.spec import TICK_S, FleetSpec

DAY_S = 86_400
DEPLOYS_A_DAY = 3
ROLLOUT_S = 1800
VANISHING_A_DAY = 0.05

Cause = Literal["deploy", "scale_in", "vanished", "crashed"]
"""The first two are orderly stops. The last is a death that an experiment's setting caused."""


class Replacement(NamedTuple):
    tick: int
    cause: Cause
    seat: int | float
    """A deploy names one. A machine that vanishes is a fraction of however many the group has by then."""

    def seat_among(self, size: int) -> int:
        return int(self.seat * size if self.cause == "vanished" else self.seat)


def replacements(spec: FleetSpec, plan: layout.LanePlan) -> Iterator[Replacement]:
    """In order of time. Some may be for seats that are empty by then, or another lane's."""
    return iter(()) if spec.steady else heapq.merge(_deploys(spec, plan), _vanishings(spec, plan.group))


def _deploys(spec: FleetSpec, plan: layout.LanePlan) -> Iterator[Replacement]:
    """At a real fleet's pace, a run begins as a deploy does."""
    if spec.deploys is None:
        period_s = DAY_S / DEPLOYS_A_DAY
        first_s, rollout_s = 0.0, float(ROLLOUT_S)
    elif spec.deploys:
        period_s = spec.duration_s / spec.deploys
        first_s, rollout_s = period_s / 4, period_s / 2
    else:
        return
    group = plan.group
    most = layout.MAX_GROWTH * len(group.weights) + group.late_nodes
    turns = np.random.default_rng([spec.seed, spec.index, group.cluster.number]).random(most)
    order = sorted((float(turns[seat]), seat) for seat in plan.nodes(most))
    for number in itertools.count():
        if (start_s := first_s + number * period_s) >= spec.duration_s:
            return
        for turn, seat in order:
            yield Replacement(int((start_s + turn * rollout_s) / TICK_S), "deploy", seat)


def _vanishings(spec: FleetSpec, group: layout.Group) -> Iterator[Replacement]:
    """The whole fleet loses one machine in the second half of each equal span."""
    if spec.vanish is None:
        span_s = DAY_S / (VANISHING_A_DAY * spec.nodes)
    elif count := round(spec.vanish * spec.nodes):
        span_s = spec.duration_s / count
    else:
        return
    cluster, (low, high) = group.cluster, group.span
    nodes_before = sum(
        each.nodes for each in layout.clusters(msgspec.structs.replace(spec, only=()))[: cluster.number - 1]
    )
    random = np.random.default_rng([spec.seed])
    for number in range(round(spec.duration_s / span_s) + 1):
        time_s = (number + random.uniform(0.5, 0.9)) * span_s
        place = (random.random() * spec.nodes - nodes_before) / cluster.nodes
        if time_s < spec.duration_s and low <= place < high:
            yield Replacement(int(time_s / TICK_S), "vanished", (place - low) / (high - low))
