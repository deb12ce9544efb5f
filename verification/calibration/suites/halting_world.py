"""A fleet that obeys the harm watch, look by look. Quiet stretches pass in longer looks, to save time."""

import math
from bisect import bisect_right
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.ledger.fold import infinities_of, presence_of
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.server.watch.rules.suspending import Suspender
from verification.calibration import layout
from verification.calibration.harness import new_seed
from verification.calibration.layout import Floats, Lengths

MINUTE_S, HOUR_S, DAY_S = 60, 3600, 86400
LOOK_S = 5
"""Each look also comes one look late, as nodes report every ten seconds."""
BUSY_S = 60
"""After anything changes, every look is taken for this long."""


class Incident(NamedTuple):
    """It takes no notice of the arms."""

    from_s: float
    to_s: float
    clusters: slice
    errors: float = 0
    """The share of requests that fail."""
    slower: float = 1
    traffic: float = 1


@dataclass(frozen=True)
class Harm:
    does: Literal["fail", "hang", "slow"] = "fail"
    size: float = 0.5
    """The share that fails or hangs, or how many times slower."""
    after_s: tuple[float, float] = (0, 0)
    """On treatment. It is drawn from this range each time."""
    shared: bool = False
    """It needs most of the traffic on treatment, and then hits every cluster."""
    busiest_only: bool = False
    heals_s: tuple[float, float] = (0, 0)
    """It goes on for this long without treatment. That too is drawn each time."""
    fades: bool = False
    """Meanwhile it falls steadily."""
    ramp_s: float = 0
    wear_stays: bool = False
    """Time off treatment only undoes as much time on it."""


@dataclass(frozen=True)
class Fleet:
    clusters: int = 40
    lengths: Lengths = (20, 5)
    days: float = 14
    requests_per_s: float = 5000
    error_rate: float = 1e-3
    limit: float | None = None
    """`halt_above`, on errors."""
    noise: float = 0.1
    """The standard deviation of the logarithm of a block's latency and error rate."""
    cold: float = 0
    """Just after a flip to treatment, how many times over latency rises. That halves every minute."""
    restart_s: float = 0
    """Any flip stops a cluster's traffic for this long."""
    flip_errors_s: float = 0
    """Any flip makes a fifth of requests fail for this long."""
    warm_up_s: float = 0
    """After a flip to treatment, requests are three times slower for this long."""
    traffic_noise: float = 0
    """The standard deviation of the logarithm of each cluster's traffic, which wanders over ten minutes."""
    night: float = 0.25
    """The day's least traffic, as a share of its most."""
    minutes_before: int = 1
    """How long its nodes have reported when the experiment starts."""
    harm: Harm | None = None
    takeover: bool = False
    """Another server takes over the watch whenever harm has lasted 20 s."""
    stores_levels: bool = True
    """Or else it has only the seals."""


class Outcome(NamedTuple):
    halted: bool
    harm_minutes: float
    """In which treatment harmed any cluster."""
    first_harm_s: float
    """How long the first spell of it lasted."""
    suspended: float
    """The share of all requests."""
    suspect: bool
    """At the end, something stands in the way of shipping."""


def experiment_for(fleet: Fleet, random: np.random.Generator) -> Experiment:
    plan = layout.experiment(fleet.clusters, fleet.lengths, fleet.days, new_seed(random), ("latency_ms",))
    return replace(plan, metrics={**plan.metrics, "error": Metric("lower", halt_above=fleet.limit)})


class _Wear:
    """How much of the harm each cluster feels, from 0 to 1."""

    def __init__(self, harm: Harm, shares: Floats, random: np.random.Generator) -> None:
        self._harm, self._shares, self._random = harm, shares, random
        self._age_s, self._off_s, self._felt = np.zeros((3, len(shares)))
        self._due_s = np.full(len(shares), random.uniform(*harm.after_s))
        self._heals_s = np.full(len(shares), random.uniform(*harm.heals_s))
        self._driven = np.zeros(len(shares), bool)

    def felt(self, treated: np.ndarray) -> Floats:
        harm = self._harm
        self._driven = np.full_like(treated, self._shares @ treated > 0.6) if harm.shared else treated.copy()
        self._driven[1:] &= not harm.busiest_only
        over_s = self._age_s - self._due_s
        rising = ((over_s + 1e-3) / max(harm.ramp_s, 1e-3)).clip(0, 1) * self._driven
        self._felt = np.maximum(rising, self._felt * (self._driven | (self._off_s < self._heals_s)))
        return np.asarray(self._felt * (1 - harm.fades * self._off_s / self._heals_s.clip(1)))

    def next_change_s(self) -> float:
        waits_s = np.where(self._driven, self._due_s - self._age_s, self._heals_s - self._off_s)
        return float(waits_s[waits_s > 0].min(initial=math.inf))

    def advance(self, passed_s: float) -> None:
        left_s = (self._age_s - passed_s).clip(0) * self._harm.wear_stays
        self._due_s[~self._driven] = self._random.uniform(*self._harm.after_s)
        self._heals_s[self._driven] = self._random.uniform(*self._harm.heals_s)
        self._age_s = np.where(self._driven, self._age_s + passed_s, left_s)
        self._off_s = np.where(self._driven, 0, self._off_s + passed_s)


def run(fleet: Fleet, incidents: list[Incident], random: np.random.Generator) -> Outcome:
    plan = experiment_for(fleet, random)
    record = replace(ExperimentRecord.begin(plan), horizon=plan.blocks)
    version, arms, count = record.versions[0], layout.scheduled_arms(plan), fleet.clusters
    suspender, recent = Suspender(version, 0), RecentBlocks(version)
    shares, names = np.array(list(plan.weights.values())), list(plan.weights)
    block_s, washout_s = (MINUTE_S * minutes for minutes in fleet.lengths)
    wear = fleet.harm and _Wear(fleet.harm, shares, random)
    edges_s = sorted({edge for each in incidents for edge in each[:2]} | {math.inf})
    base = np.exp(random.normal(0, ((0.5,), (0.3,)), (2, count))) * ((fleet.error_rate,), (10,))
    wander, swell = np.zeros((2, count)), np.zeros(count)
    treated, flipped_s = np.zeros(count, bool), np.full(count, -math.inf)
    shown = calm = np.array([np.zeros(count), np.ones(count), np.ones(count)])
    now_s = changed_s = harm_s = episode_s = first_s = suspended_s = 0.0
    block = edge = -1
    coming, present = sorted(incidents, key=lambda each: -each.from_s), list[Incident]()

    def outcome(halted: bool) -> Outcome:
        suspect = record.suspicion() is not None
        return Outcome(halted, harm_s / MINUTE_S, first_s or episode_s, suspended_s / now_s, suspect)

    def measure(at_s: float, step_s: float) -> dict[str, tuple[np.ndarray, np.ndarray]]:
        kept = math.exp(-step_s / (10 * MINUTE_S))
        swell[:] = kept * swell + random.normal(0, fleet.traffic_noise * math.sqrt(1 - kept**2), count)
        daily = 1 + (1 - fleet.night) / (1 + fleet.night) * math.sin(2 * math.pi * at_s / DAY_S)
        counts = random.poisson(fleet.requests_per_s * step_s * daily * shares * shown[2] * np.exp(swell))
        usual = base * np.exp(wander)
        errors = random.binomial(counts, (usual[0] + shown[0]).clip(0, 1))
        latency = random.gamma(counts, usual[1] * shown[1] * (0.7 + 0.3 * daily))
        totals = {"latency_ms": (counts, latency), "error": (counts, 1.0 * errors)}
        present = {presence_of(name): (counts, 1.0 * counts) for name in totals}
        return totals | present | {infinities_of(name): (counts, 0.0 * counts) for name in totals}

    before = Before(count, suspender.signals, 0, 0)
    for minute in range(-fleet.minutes_before, 0):
        totals = measure(minute * MINUTE_S, MINUTE_S)
        for row in range(count):
            before.add(row, minute, {name: (n[row], sums[row]) for name, (n, sums) in totals.items()})
    suspender.monitor.recall_before(before)
    suspender.has_recalled = True

    while now_s < plan.blocks * block_s:
        if block != (block := int(now_s // block_s)):
            if block and block % 2 == 0 and recent.trip(int(now_s * SECOND_US)):
                return outcome(True)
            wander = 0.5 * wander + random.normal(0, fleet.noise * math.sqrt(0.75), wander.shape)
            recent.window(block)[0][:] = arms[:, block]
        in_force = [each for each in record.suspensions if each.until_us is None]
        off = np.array([any(each.covers(name) for each in in_force) for name in names]) if in_force else False
        flipped_s[treated != (treated := (arms[:, block] == 1) & np.logical_not(off))] = now_s
        if edge != (edge := bisect_right(edges_s, now_s)):
            outside = calm.copy()
            while coming and coming[-1].from_s <= now_s:
                present.append(coming.pop())
            for each in (present := [each for each in present if now_s < each.to_s]):
                outside[0, each.clusters] += each.errors
                outside[1:, each.clusters] *= ((each.slower,), (each.traffic,))
        state = outside.copy()
        felt = wear.felt(treated) if wear else calm[0]
        if harm := fleet.harm:
            state[0] += felt * harm.size * (harm.does == "fail")
            state[1] *= 1 + felt * (harm.size - 1) * (harm.does == "slow")
            state[2] *= 1 - felt * harm.size * (harm.does == "hang")
        state[2] *= now_s - flipped_s >= fleet.restart_s
        state[0] += 0.2 * (now_s - flipped_s < fleet.flip_errors_s)
        state[1] *= 1 + 2 * treated * (now_s - flipped_s < fleet.warm_up_s)
        if not np.allclose(state, shown, 0.1, 0.01):
            changed_s = now_s
        state[1] *= 1 + fleet.cold * treated * 0.5 ** np.minimum((now_s - flipped_s) / MINUTE_S, 99)

        worried = (
            felt.any()
            or (now_s - flipped_s < fleet.flip_errors_s).any()
            or (suspender.monitor.suffering[treated]).any()
        )
        step_s: float = LOOK_S if now_s - changed_s < BUSY_S else 10 if worried else 30 if in_force else 600
        into_s = now_s - block * block_s
        next_s = min(
            edges_s[edge] - now_s,
            (washout_s if into_s < washout_s else block_s) - into_s,
            wear.next_change_s() if wear else math.inf,
        )
        step_s = max(min(step_s, next_s), 1)
        shown = shown if now_s else state  # The watch gets no report from before the start.
        totals = measure(now_s, step_s)
        read = [each.read(totals, np.full(count, step_s)) for each in suspender.signals]  # type: ignore[arg-type]
        reading: Floats = np.array(read, np.float64)
        if into_s >= washout_s:
            recent.window(block)[1][:] += reading.transpose(2, 0, 1)

        shown, now_s = state, now_s + step_s
        if wear:
            wear.advance(step_s)
        suspended_s += step_s * float((shares * off).sum())
        harm_s += step_s * felt.any()
        first_s, episode_s = (first_s, episode_s + step_s) if felt.any() else (first_s or episode_s, 0)
        now_us = min(int(now_s * SECOND_US), plan.end_us - 1)
        if fleet.takeover and episode_s - step_s < 20 <= episode_s:
            levels, suspender = suspender.monitor.levels(), Suspender(version, now_us)
            suspender.monitor.recall(recent.typical())
            if fleet.stores_levels:
                suspender.monitor.restore(levels, is_fresh=True)
            continue
        suspensions, trip = suspender.look(record, reading.transpose(1, 2, 0), now_us)
        record = replace(record, suspensions=suspensions)
        if trip:
            return outcome(True)
    return outcome(False)
