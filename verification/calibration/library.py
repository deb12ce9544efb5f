"""Histories of real caches under the default schedule, replayed once and kept on disk.

Nothing here knows what a policy does to the hit rate, or how long that takes. Caches hold keys, change policy
when the schedule says so, and count hits. The truth is the same traffic on caches that never switch.

A history belongs to its sequence of arms. So the library is itself one large experiment, and a run gives
each of its matches one of the library's matches.
"""

import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from switchback.fleet.cache import Cache, Policy
from switchback.fleet.traffic import Traffic
from switchback.schedule.assignment import Coin
from switchback.schedule.experiment import MINUTE_US, Experiment
from verification.calibration import layout
from verification.calibration.layout import DAY_MINUTES, Arms, Floats, Ints, Lengths

COIN: Coin = "mixed"
"""Its matches have tosses of their own, so one library holds many different histories."""
FORMAT = 2
"""Raise it when the fleet's caches change their behaviour. Traffic and schedule are in a file's name."""
FOLDER = Path(__file__).with_name(".library")
CAPACITY = 5000
KEY_LIFE_MINUTES = 240
STEP_MINUTES = 20
WARM_UP_STEPS = 12

Serve = Callable[[Ints, Policy], NDArray[np.uint8]]


@dataclass(frozen=True)
class Case:
    policy: Policy
    half_life_minutes: float
    requests_a_minute: int


CASES = {
    "A": Case(Policy.LFU, 1, 19_000),
    "B": Case(Policy.LFU, 10, 10_000),
    "C": Case(Policy.LFU, 60, 10_000),
    "D": Case(Policy.SIEVE, 1, 10_000),
}


@dataclass(frozen=True)
class Histories:
    experiment: Experiment
    arms: Arms
    hit_rates: Floats
    """By cluster, block and slice."""
    truth: float


@dataclass(frozen=True)
class Library:
    """In `parts`, each with a stream of traffic of its own, so that they can be replayed side by side."""

    cases: tuple[str, ...] = tuple(CASES)
    lengths: tuple[Lengths, ...] = ((20, 5), (60, 30))
    clusters: int = 64
    days: float = 14
    parts: int = 8
    compiled: bool = True
    folder: Path = FOLDER

    def experiment(self, lengths: Lengths) -> Experiment:
        return layout.experiment(self.clusters, lengths, self.days, seed=0, coin=COIN)

    def path(self, part: int) -> Path:
        digest = blake3(repr((FORMAT, CASES, self.cases, self.parts, self.compiled, part)).encode())
        digest.update(traffic(10_000, part).requests(0, 100_000).keys.tobytes())
        for experiment in map(self.experiment, self.lengths):
            digest.update(layout.scheduled_arms(experiment).tobytes())
            digest.update(layout.slice_edges_minutes(experiment).tobytes())
        return self.folder / f"{digest.hexdigest(8)}.npz"

    def missing_parts(self) -> list[int]:
        return [part for part in range(self.parts) if not self.path(part).exists()]

    def replay(self, part: int) -> None:
        arrays: dict[str, Floats] = {}
        for rate in {CASES[name].requests_a_minute for name in self.cases}:
            arrays |= self._replay_rate(part, rate)
        self.folder.mkdir(parents=True, exist_ok=True)
        unfinished = self.path(part).with_suffix(f".{os.getpid()}.npz")
        np.savez(unfinished, allow_pickle=False, **arrays)
        unfinished.rename(self.path(part))

    def _replay_rate(self, part: int, rate: int) -> dict[str, Floats]:
        steps = round(self.days * DAY_MINUTES / STEP_MINUTES)
        cases = {name: CASES[name] for name in self.cases if CASES[name].requests_a_minute == rate}
        whole = np.array([0.0, self.days * DAY_MINUTES])
        clusters: dict[str, list[_Cluster]] = {}
        for name, case in cases.items():
            always = [
                _Cluster(self._cache(case, part), case, np.full(steps, arm, np.int8), whole) for arm in (0, 1)
            ]
            clusters[f"{name}-always"] = always
            for lengths in self.lengths:
                experiment = self.experiment(lengths)
                block_minutes = experiment.block_us // MINUTE_US
                starts = block_minutes * np.arange(experiment.blocks)[:, None]
                edges = np.append(starts + layout.slice_edges_minutes(experiment)[:-1], whole[1])
                arms = layout.scheduled_arms(experiment).repeat(block_minutes // STEP_MINUTES, axis=1)
                clusters[_array_name(name, lengths)] = [
                    _Cluster(self._cache(case, row), case, arms[row], edges)
                    for row in range(part, self.clusters, self.parts)
                ]

        requests = traffic(rate, part)
        for step in range(-WARM_UP_STEPS, steps):
            minutes = range(step * STEP_MINUTES, (step + 1) * STEP_MINUTES)
            keys = np.concatenate([requests.requests(minute * rate, rate).keys for minute in minutes])
            for group in clusters.values():
                for cluster in group:
                    cluster.serve(step, keys)
        return {name: np.array([one.hit_rates() for one in group]) for name, group in clusters.items()}

    def _cache(self, case: Case, seed: int) -> Serve:
        return (compiled_cache if self.compiled else fleet_cache)(case, seed)


@lru_cache(maxsize=8)
def records(library: Library, case: str, lengths: Lengths) -> Histories:
    experiment = library.experiment(lengths)
    rows: dict[int, Floats] = {}
    truths = []
    for part in range(library.parts):
        with np.load(library.path(part)) as arrays:
            held = range(part, library.clusters, library.parts)
            rows |= zip(held, arrays[_array_name(case, lengths)], strict=True)
            always_off, always_on = arrays[f"{case}-always"]
            truths.append(always_on - always_off)
    hit_rates = np.array([rows[row].reshape(experiment.blocks, -1) for row in sorted(rows)])
    return Histories(experiment, layout.scheduled_arms(experiment), hit_rates, float(np.mean(truths)))


def draw_rows(library: Experiment, run: Experiment, random: np.random.Generator) -> list[int]:
    """For each cluster of the run, the cluster of the library whose history it gets. None is used twice."""
    matches = random.permutation(len(library.design.matches))[: len(run.design.matches)]
    return [int(row) for match in matches for row in 2 * match + random.permutation(2)]


def traffic(requests_a_minute: int, seed: int) -> Traffic:
    return Traffic(seed=seed, key_life_requests=KEY_LIFE_MINUTES * requests_a_minute)


def fleet_cache(case: Case, seed: int) -> Serve:
    cache = Cache(CAPACITY, case.half_life_minutes * case.requests_a_minute, seed=seed)

    def serve(keys: Ints, policy: Policy) -> NDArray[np.uint8]:
        cache.policy = policy
        return np.frombuffer(cache.serve(keys.tolist()), np.uint8)

    return serve


def compiled_cache(case: Case, seed: int) -> Serve:
    from verification.calibration.compiled_cache import (
        CompiledCache,  # Only the `calibration` extra brings numba.
    )

    return CompiledCache(CAPACITY, case.half_life_minutes * case.requests_a_minute, seed).serve


class _Cluster:
    """One cache on its way through a schedule. It notes its hits so far at each edge."""

    def __init__(self, serve: Serve, case: Case, arm_by_step: Arms, edges_minutes: Floats) -> None:
        self._serve = serve
        self._policies = [case.policy if arm else Policy.LRU for arm in arm_by_step]
        self._edges = np.rint(edges_minutes * case.requests_a_minute).astype(np.int64)
        self._hits_at_edge = [0]
        self._hits = 0

    def serve(self, step: int, keys: Ints) -> None:
        if step < 0:
            self._serve(keys, Policy.LRU)
            return
        hits = self._serve(keys, self._policies[step])
        first = step * len(keys)
        passed = self._edges[len(self._hits_at_edge) : self._edges.searchsorted(first + len(keys), "right")]
        *closed, rest = np.split(hits, passed - first)
        for piece in closed:
            self._hits += int(np.count_nonzero(piece))
            self._hits_at_edge.append(self._hits)
        self._hits += int(np.count_nonzero(rest))

    def hit_rates(self) -> Floats:
        return np.diff(np.array(self._hits_at_edge, np.float64)) / np.diff(self._edges)


def _array_name(case: str, lengths: Lengths) -> str:
    return f"{case}-{lengths[0]}-{lengths[1]}"
