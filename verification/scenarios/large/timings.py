"""How long things took in a run. Faults are dated by what the machines saw, and not by the plan."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.api.blocks import SealedBlock
from switchback.clock import SECOND_US
from verification.scenarios.findings import BUSIEST, Finding
from verification.scenarios.large.gathered import Gathered
from verification.scenarios.large.plan import Plan
from verification.scenarios.large.records import STALL_US, Flip, Machine

_UNITS_US = {"ms": 1000, "s": SECOND_US}
_QUANTILES = {"median": 0.5, "p99": 0.99, "most": 1.0}
_POWER_CUT = "around the power cut"
_SEAL_TARGETS_S = {"steady": {"p99": 2, "most": 5}, _POWER_CUT: {"most": 8}}
_NAMED = 5


class Span(NamedTuple):
    from_us: int
    to_us: int

    def meets(self, from_us: int, to_us: int) -> bool:
        return from_us <= self.to_us and self.from_us <= to_us

    def holds(self, at_us: int) -> bool:
        return self.meets(at_us, at_us)


def timing(what: str, figure_us: float, unit: str = "s", at_most: float | None = None) -> Finding:
    return Finding(what, figure_us / _UNITS_US[unit], unit, at_most=at_most, timed=True)


def spread(what: str, values_us: Sequence[int], unit: str, **limits: float) -> Iterator[Finding]:
    """`limits` has a target for any of `median`, `p99` and `most`."""
    for name, share in _QUANTILES.items() if values_us else ():
        yield timing(f"{what}, {name}", float(np.quantile(values_us, share)), unit, limits.get(name))


def flips(plan: Plan, run: Gathered) -> Iterator[Finding]:
    """A node counts as cut off only while its machine was, and not until it has reconnected."""
    every = [
        (flip, (cut := _cut(machine)) is not None and cut.holds(plan.at_us(flip.block)))
        for machine in run.machines.values()
        for flip in machine.flips
    ]
    apps, caches = ([flip for flip, _ in every if flip.cache == cache] for cache in (False, True))
    lags_us: dict[bool, list[int]] = {False: [], True: []}
    cut_off = [off for flip, off in every if not flip.cache]
    for off, lag_us in zip(cut_off, _after_first(apps, lambda f: f.due_us), strict=True):
        lags_us[off].append(lag_us)
    yield Finding("flips of connected app nodes", len(lags_us[False]), at_least=1)
    yield from spread("  after the first node's", lags_us[False], "ms", p99=20)
    yield Finding("flips of app nodes that were cut off", len(lags_us[True]))
    yield from spread("  after the first of any node", lags_us[True], "ms")
    yield from spread("both together", [*lags_us[False], *lags_us[True]], "ms")
    yield from spread("  error of each reading, either way", [flip.error_us for flip in apps], "ms")
    yield from spread("the same as polled", _after_first(apps, lambda f: f.seen_us), "ms")
    yield from spread("  further error of polling, late only", [flip.poll_us for flip in apps], "ms")
    yield from spread(
        "cache's flip after the first cache's, polled", _after_first(caches, lambda f: f.seen_us), "ms"
    )


def joiners(plan: Plan, run: Gathered) -> Iterator[Finding]:
    joined = [joiner for machine in run.machines.values() for joiner in machine.joiners]
    yield Finding("joiners that were confirmed", len(joined), at_least=plan.joiners)
    yield from spread("joiner confirmed, from `connect`", [j.from_connect_us for j in joined], "s", most=2)
    yield from spread("joiner confirmed, from its process's start", [j.from_spawn_us for j in joined], "s")


def outages(plan: Plan, run: Gathered) -> dict[str, Span]:
    """By server: from the last sample of one life to the first of the next."""
    found = {}
    for server, samples in run.samples.items():
        for before, after in pairwise(sample for sample in samples if sample.launcher_pid):
            if before.launcher_pid != after.launcher_pid and after.at_us > plan.start_us:
                found[server] = Span(before.at_us, after.at_us)
    return found


def seals(plan: Plan, run: Gathered) -> Iterator[Finding]:
    """A seal's delay runs from its block's end until the watcher first saw it."""
    cuts = [cut for machine in run.machines.values() if (cut := _cut(machine))]
    seen = [(each.seal, each.seen_us) for each in run.sightings if each.seal and each.seen_us]
    down = list(outages(plan, run).values())
    troubles = {_POWER_CUT: [Span(each.from_us, each.to_us + plan.block_us) for each in down]}
    yield Finding("machines that were cut off", len(cuts), at_least=plan.fleet.busiest_machines, timed=True)
    if cuts:
        cut = Span(min(each.from_us for each in cuts), max(each.to_us for each in cuts))
        held = [at_us for seal, at_us in seen if seal.cluster == BUSIEST and cut.holds(seal.end_us)]
        caught_up_us = max([cut.to_us, *held])
        troubles["during the cut and catch-up"] = [Span(cut.from_us, caught_up_us)]
        yield timing("the cut, from the first machine's to the last one's heal", cut.to_us - cut.from_us)
        yield timing("  the heal took to reach them all", cut.to_us - min(each.to_us for each in cuts))
        yield Finding("  blocks that ended in it, and were sealed", len(held))
        yield timing("catch-up, from the last heal until they were", caught_up_us - cut.to_us)
        seen = [(s, at_us) for s, at_us in seen if s.cluster != BUSIEST or not cut.meets(s.end_us, at_us)]
    by_phase: defaultdict[str, list[tuple[SealedBlock, int]]] = defaultdict(list)
    for seal, at_us in seen:
        met = (name for name, spans in troubles.items() if any(s.meets(seal.end_us, at_us) for s in spans))
        by_phase[next(met, "steady")].append((seal, at_us))
    for name in "steady", *troubles:
        yield from _delays(name, by_phase[name])
    yield Finding("servers that were restarted", len(down), at_least=1, timed=True)
    stalls = [Span(*stall) for machine in run.machines.values() for stall in machine.stalls]
    for outage in down:
        waits_us = [each.to_us - each.from_us for each in stalls if outage.meets(*each)]
        yield timing("  down for", outage.to_us - outage.from_us)
        yield timing("  longest wait from a batch's cut to its answer", max([STALL_US, *waits_us]), at_most=5)


def _delays(phase: str, seen: Sequence[tuple[SealedBlock, int]]) -> Iterator[Finding]:
    delays_us = [at_us - seal.end_us for seal, at_us in seen]
    slowest = sorted(zip(delays_us, (f"{seal.cluster}, block {seal.block}" for seal, _ in seen), strict=True))
    examples = [f"{which}: {delay_us / SECOND_US:.1f} s" for delay_us, which in reversed(slowest[-_NAMED:])]
    for finding in spread(f"seal delay, {phase}", delays_us, "s", **_SEAL_TARGETS_S.get(phase, {})):
        yield replace(finding, examples=examples) if finding.what.endswith("most") else finding
    yield from spread("  by the seals' own times", [seal.sealed_us - seal.end_us for seal, _ in seen], "s")


def servers(plan: Plan, run: Gathered) -> Iterator[Finding]:
    for name, samples in run.samples.items():
        during = [each for each in samples if plan.start_us <= each.at_us <= plan.at_us(plan.blocks)]
        cores = [after.cpu_s * SECOND_US / (after.at_us - before.at_us) for before, after in pairwise(during)]
        if cores:
            mean = sum(each.cpu_s for each in during) * SECOND_US / (plan.blocks * plan.block_us)
            yield Finding(f"server {name}: CPU, mean", mean, "cores")
            yield Finding(f"server {name}: CPU, busiest second", max(cores), "cores")
            yield Finding(f"server {name}: memory, most", max(s.memory_bytes for s in during) / 2**20, "MiB")


def _cut(machine: Machine) -> Span | None:
    return Span(*machine.cut) if machine.cut and machine.cut[1] - machine.cut[0] > STALL_US else None


def _after_first(found: Sequence[Flip], when_us: Callable[[Flip], int]) -> list[int]:
    first_us: dict[int, int] = {}
    for flip in sorted(found, key=when_us):
        first_us.setdefault(flip.block, when_us(flip))
    return [when_us(flip) - first_us[flip.block] for flip in found]
