"""Draws one experiment: both arms' outcomes for every slice, then what the seals would have shown of them.

The truth is the request-weighted effect of a full launch over these very days, lost blocks included.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.special import expit

from switchback.schedule.experiment import MINUTE_US, Experiment
from switchback.schedule.plan import KEPT
from verification.calibration import latency, layout, noise
from verification.calibration.changes import Change
from verification.calibration.layout import Arms, Floats, Ints

REQUESTS_A_MINUTE = {1: 12_000, 4: 500_000}
"""By number of clusters. Any other fleet has Farepath's two million a second."""
HIT_NOISE, LATENCY_NOISE, ERROR_NOISE = 0.015, 0.04, 0.3
"""One unit of strain: in the hit rate, in the logarithm of latency, and in the log odds of an error."""
EFFECTS = {"hit": 0.005, "latency_ms": -0.02, "error": -0.1, "timeout": -0.1}
"""The size of a real effect, in the same units."""
LOST_BLOCKS, PARTIAL_BLOCKS, EXCLUDED_REQUESTS = 0.003, 0.01, 0.0005
"""Mishaps that have nothing to do with the arm. Even a sound experiment has them."""


@dataclass(frozen=True)
class Run:
    """Arrays are by cluster and block, then by slice or bucket."""

    experiment: Experiment
    arms: Arms
    counts: Ints
    excluded: Ints
    missing: Floats
    """The share of the nodes that reported nothing."""
    sums: dict[str, Floats]
    truths: dict[tuple[str, str], float]
    """By metric and statistic."""
    histograms: Ints | None = None
    """Of latency in the kept window, under `latency.KEYS`."""
    unrecorded: Floats | None = None
    """Requests that began and were never recorded. None if nodes do not count them."""
    deaths: Floats | None = None

    @property
    def truth(self) -> float:
        return self.truths[self.experiment.primary, "mean"]


@dataclass(frozen=True)
class World:
    """A fleet over the days of one experiment."""

    experiment: Experiment
    random: np.random.Generator
    cycle: Floats
    """By cluster and minute."""
    requests: Floats
    """Expected, by cluster, block and slice."""
    missing: Floats

    @classmethod
    def draw(cls, experiment: Experiment, random: np.random.Generator) -> "World":
        cycle = noise.daily_cycle(layout.by_minute(experiment), random)
        return cls.under(experiment, cycle, layout.slice_means(noise.load(cycle, random), experiment), random)

    @classmethod
    def under(
        cls, experiment: Experiment, cycle: Floats, load: Floats, random: np.random.Generator
    ) -> "World":
        shares = np.array(list(experiment.weights.values()))[:, None, None]
        rate = REQUESTS_A_MINUTE.get(len(shares), 120_000_000)
        requests = rate * shares * load * np.diff(layout.slice_edges_minutes(experiment))
        shape = requests.shape[:2]
        missing = (random.random(shape) < PARTIAL_BLOCKS) * random.uniform(0.01, 0.05, shape)
        missing[random.random(shape) < LOST_BLOCKS] = 1.0
        return cls(experiment, random, cycle, requests, missing)

    def strain(self, correlated: bool = True) -> Floats:
        return layout.slice_means(noise.strain(self.cycle, self.random, correlated), self.experiment)

    def losing(self, missing: Floats) -> "World":
        return replace(self, missing=np.maximum(self.missing, missing))

    def average(self, values: Floats) -> float:
        return float((self.requests * values).sum() / self.requests.sum())

    def effect_shape(self) -> Floats:
        """Averages 1 over requests. It is greatest at the daily peak and in the busiest cluster, and falls
        with a cluster's rank until it changes sign, so that the average cluster is not the fleet."""
        by_size = np.linspace(1, -0.5, len(self.requests))[:, None, None]
        shape = by_size * (1 + 0.3 * layout.slice_means(self.cycle, self.experiment))
        return shape / self.average(shape)

    def run(self, scale: float = 1.0) -> Run:
        """With no carry-over, and `scale` times each metric's usual effect."""
        arms, shape = layout.scheduled_arms(self.experiment), scale * self.effect_shape()
        served, outcomes = {}, {}
        for metric in self.experiment.metrics:
            strain = self.strain()
            off, on = outcomes[metric] = [mean(metric, strain, by) for by in (0.0, EFFECTS[metric] * shape)]
            served[metric] = np.where(arms[..., None], on, off)
        truths = {(metric, "mean"): self.average(on - off) for metric, (off, on) in outcomes.items()}
        run = self.observe(arms, served, truths)
        return self._with_quantiles(run, *outcomes["latency_ms"]) if self._quantiles else run

    def changed_by(self, change: Change, strain: Floats, errors: Change | None, others_noise: float) -> Run:
        """The change acts on latency, and `errors` on the error rate. `strain` is by cluster and minute."""
        experiment = self.experiment
        arms = layout.scheduled_arms(experiment)
        by_minute = arms.repeat(experiment.block_us // MINUTE_US, axis=1).astype(np.float64)
        shares = self.requests.sum(axis=(1, 2)) / self.requests.sum()
        served, launched = change(by_minute, shares[None] @ by_minute, self.random)
        off = mean("latency_ms", strain)
        others = [name for name in experiment.metrics if name != "latency_ms"]
        means = {name: mean(name, others_noise * self.strain()) for name in others}
        means["latency_ms"] = layout.slice_means(off * (1 + served), experiment)
        if errors:
            more = errors(by_minute, shares[None] @ by_minute, self.random).served
            means["error"] = (means["error"] * (1 + layout.slice_means(more, experiment))).clip(max=1)
        truth = self.average(layout.slice_means(off * launched, experiment))
        return self.observe(arms, means, {("latency_ms", "mean"): truth})

    def observe(self, arms: Arms, means: dict[str, Floats], truths: dict[tuple[str, str], float]) -> Run:
        reported = self.requests * (1 - self.missing[..., None])
        counts = self.random.poisson(reported * (1 - EXCLUDED_REQUESTS))
        excluded = self.random.poisson(reported * EXCLUDED_REQUESTS)
        sums = {metric: self._sums(metric, counts, values) for metric, values in means.items()}
        return Run(
            self.experiment, arms, counts, excluded, self.missing, sums, truths, None, 0 * self.missing
        )

    def _sums(self, metric: str, counts: Ints, means: Floats) -> Floats:
        if metric == "latency_ms":
            return self.random.gamma(counts / latency.VARIANCE_RATIO, means * latency.VARIANCE_RATIO)
        return self.random.binomial(counts, means).astype(np.float64)

    @property
    def _quantiles(self) -> tuple[float, ...]:
        return self.experiment.metrics[self.experiment.primary].quantiles

    def _with_quantiles(self, run: Run, off: Floats, on: Floats) -> Run:
        weights = self.requests[..., KEPT].sum(axis=2)
        off, on = (means[..., KEPT].mean(axis=2) / latency.MEAN_MS for means in (off, on))
        truths = {
            ("latency_ms", f"p{100 * q:g}"): latency.quantile(q, weights, on)
            - latency.quantile(q, weights, off)
            for q in self._quantiles
        }
        counts = run.counts[..., KEPT].sum(axis=2)
        histograms = latency.histograms(counts, np.where(run.arms, on, off), self.random)
        return replace(run, truths=run.truths | truths, histograms=histograms)


def mean(metric: str, strain: Floats, effect: Floats | float = 0.0) -> Floats:
    if metric == "hit":
        return np.asarray((0.6 - HIT_NOISE * strain).clip(0.05, 0.95) + effect)
    if metric in ("error", "timeout"):
        return expit(-7 + ERROR_NOISE * strain + effect)
    return np.asarray(latency.MEAN_MS * np.exp((LATENCY_NOISE * strain).clip(max=2.3) + effect))
