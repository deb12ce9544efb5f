"""What an experiment file says, in microseconds. `schedule.files` reads it; `schedule.rules` checks it.

A version's digest covers its experiment's JSON, which must therefore never change. So a field is left out of
the JSON while it has its default, except for those of the first release, which were always written.
"""

import copy
import math
import re
from collections.abc import Callable
from decimal import Decimal
from functools import cached_property, partial
from typing import Any, Literal, TypeVar

import msgspec

from switchback.clock import SECOND_US
from switchback.schedule.assignment import NEWEST_LAYOUT, Coin, Design, Layout, arms
from switchback.schedule.plan import slice_edges_us
from switchback.schedule.screen import Screen, Turns
from switchback.wire.limits import MAX_LABEL_CHARACTERS, guard_us_of
from switchback.wire.rounding import EXACT_BITS
from switchback.wire.series import SeriesRule

MINUTE_US = 60 * SECOND_US
MIN_PAIRS = 6
"""Fewer pairs of blocks give no numbers."""
DEFAULT_LEASE_US = 15 * MINUTE_US
DEFAULT_MISSING_AFTER_US = 30 * MINUTE_US
DEFAULT_COIN: Coin = "staged"
"""Of a new experiment. One that exists keeps its own, unless an edit names another."""
_BUCKET_BITS = 5

T = TypeVar("T")


def _always_written(default: T) -> T:
    """A default that `omit_defaults` does not omit, since it cannot see into a factory."""
    return msgspec.field(default_factory=lambda: copy.copy(default))


class Metric(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    better: Literal["lower", "higher"]
    quantiles: tuple[float, ...] = _always_written(())
    margin: float | None = _always_written(None)
    """The smallest effect that matters, in the metric's units."""
    margin_percent: float | None = None
    """The same as a percentage of control's value. A metric has at most one of the two."""
    unit: str = ""
    ratio: tuple[str, str] | None = None
    """If set, nodes do not record this metric. It is the sum of the first name over the sum of the second.

    For a gauge over a counter, these are the names that `parts_over_time` gives."""
    halt_above: float | None = None
    halt_below: float | None = None
    precision_percent: float | None = None
    """Nodes may round each value by up to this much of itself."""
    series: str = ""
    """If set, agents make this metric from what apps export to Prometheus or over OTLP."""
    per: str = ""
    """The series that count the measurements, unless `series` is a histogram, which counts its own."""
    scale: float | None = None
    gauge: Literal["mean", "sum"] | None = None
    """If set, `series` is a gauge. This says how a cluster's series are combined at each instant."""
    counter: Literal["added", "observed"] | None = None
    """Whether its counters begin at 0, or may bring a past. With none, a first value is only a baseline."""
    implied: bool = False
    """The file does not list it, and nodes need not record it. See `schedule.implied`."""

    @property
    def series_unit(self) -> str:
        """That to which agents convert its series. A gauge over a counter is left as it is."""
        return self.unit if self.series and not self.ratio else ""

    @property
    def rate_unit(self) -> str | None:
        """Its unit, if that lets its fractions be a rate of successes, which is judged by its failures."""
        return self.unit if self.better == "higher" and self.unit in ("", "%") else None

    def unmatched_name(self, name: str) -> str:
        """The metric that marks a ratio's measurements from a source that lacked one of its series."""
        marker = f"{name}.unmatched"
        return marker if self.per and not self.gauge and len(marker) <= MAX_LABEL_CHARACTERS else ""

    def edge_names(self, name: str) -> tuple[str, str] | None:
        """The metrics that bound each value, if this one's quantiles come from a source's buckets."""
        return (f"{name}.bucket_low", f"{name}.bucket_high") if self.series and self.quantiles else None

    @property
    def kept_bits(self) -> int:
        """After the binary point. Never fewer than a histogram's buckets tell apart."""
        if self.precision_percent is None:
            return EXACT_BITS
        return min(max(math.ceil(-math.log2(self.precision_percent / 100)), _BUCKET_BITS), EXACT_BITS)

    def margin_at(self, control: float) -> float | None:
        """The margin in the metric's units, however it was given, where control has this value."""
        return self.margin if self.margin_percent is None else abs(control) * self.margin_percent / 100


def parts_over_time(name: str, denominator: str = "") -> tuple[str, str]:
    """Of a gauge over a counter. Each is a metric of its own, so they may come from different sources."""
    return f"{name}.gauge", denominator or f"{name}.per"


def split_quantile(name: str) -> tuple[str, float | None]:
    """`latency_ms.p99` is the metric `latency_ms` and the quantile 0.99."""
    match = re.fullmatch(r"(.+)\.[pP]([0-9]{1,9}(?:\.[0-9]{1,9})?)", name)
    return (match[1], float(Decimal(match[2]) / 100)) if match else (name, None)


class Experiment(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, dict=True
):
    """Block b is [start_us + b * block_us, start_us + (b + 1) * block_us). Pair g is blocks 2g and 2g + 1."""

    name: str
    weights: dict[str, float]
    """Each cluster's share of the traffic, in any unit. All 1 if the file gave a list."""
    start_us: int
    block_us: int
    washout_us: int
    blocks: int
    """Even."""
    seed: int
    primary: str
    """As the file has it: a metric's name, or that and a quantile, such as `latency_ms.p99`."""
    metrics: dict[str, Metric]
    control: dict[str, Any] = _always_written({})
    treatment: dict[str, Any] = _always_written({})
    lease_us: int = _always_written(DEFAULT_LEASE_US)
    missing_after_us: int = _always_written(DEFAULT_MISSING_AFTER_US)
    coin: Coin = _always_written(DEFAULT_COIN)
    hold_us: int | None = _always_written(None)
    """The length of a long hold. None for the default rule, and 0 for no long holds."""
    settles_within_us: int | None = None
    """The user's word that a flip has had all its effect after this long."""
    auto_halt: bool = True
    """Whether a metric that is twice as bad halts the experiment. Limits halt it either way."""
    keep_raw_us: int | None = None
    """For how long its raw measurements are kept. None leaves that to the install's retention."""
    labels: dict[str, tuple[str, ...]] = {}
    """The labels to break the effect down by, each with the values that get a row of their own."""
    ramp_block: int = 0
    """Where the staged coin's schedule begins. The servers move it to any edit of the arms or the coin."""
    layout: Layout = 1
    """Of its holds. The servers choose it, and change it only where they move the ramp."""
    candidates: dict[str, dict[str, Any]] = {}
    """Each one's settings. `treatment` is then empty, until the servers give it the winner's."""
    keep: tuple[str, ...] = ()
    """The candidates that warm slowly, and are not dropped on short blocks for trailing."""
    screen: Screen | None = None
    """The servers set it, in an experiment with candidates."""
    unguarded: tuple[str, ...] = ()
    """The implied guardrails that the file turns off."""
    may_evict: bool = False
    """The user's word that an arm may evict keys that control would keep."""

    @property
    def is_screening(self) -> bool:
        return self.screen is not None and len(self.screen.steps[-1].running) > 1

    @property
    def winner(self) -> str | None:
        return self.screen.steps[-1].running[0] if self.screen and not self.is_screening else None

    @property
    def treatments(self) -> dict[str, dict[str, Any]]:
        """The settings of each arm in the file but control."""
        return self.candidates or {"treatment": self.treatment}

    @property
    def arms(self) -> dict[str, dict[str, Any]]:
        """The settings of each arm that this version runs, in the order of their numbers."""
        names = self.screen.steps[-1].running if self.screen else self.treatments
        return {"control": self.control} | {name: self.treatments[name] for name in names}

    def assignment(self, design: Design | None = None) -> Callable[[str, int, int], bytes]:
        """Gives a cluster's arms, from a first block and a count. `design` spares working it out again."""
        if self.screen is None or self.winner:
            return partial(arms, design or self.design)
        ranked = sorted(self.weights, key=lambda cluster: (-self.weights[cluster], cluster))
        return Turns(
            self.name, self.seed, {name: at for at, name in enumerate(ranked)}, self.screen.steps[-1]
        ).arms

    @property
    def primary_metric(self) -> str:
        """A key of `metrics`."""
        return self.primary if self.primary in self.metrics else split_quantile(self.primary)[0]

    @property
    def primary_quantile(self) -> float | None:
        """One of the primary metric's `quantiles`, or None if its mean or ratio decides."""
        return None if self.primary in self.metrics else split_quantile(self.primary)[1]

    @property
    def recorded_metrics(self) -> tuple[str, ...]:
        """What nodes record and seals hold, sorted. A ratio's two parts stand in its place."""
        parts = (metric.ratio or (name,) for name, metric in self.metrics.items())
        edges = (rule.edges or () for rule in self.series_rules)
        markers = [rule.unmatched for rule in self.series_rules if rule.unmatched]
        return tuple(sorted({name for names in (*parts, *edges, markers) for name in names}))

    @property
    def expected_metrics(self) -> tuple[str, ...]:
        """The recorded metrics whose absence is a fault."""
        implied = {name for name, metric in self.metrics.items() if metric.implied}
        return tuple(name for name in self.recorded_metrics if name not in implied)

    @property
    def tick_us(self) -> int:
        """How often a gauge is measured. There are few choices, so that most experiments can share one."""
        kept_us = self.block_us - self.washout_us
        return next((each for each in (10 * SECOND_US, SECOND_US) if kept_us >= 60 * each), SECOND_US // 10)

    @property
    def series_rules(self) -> tuple[SeriesRule, ...]:
        labels, tick_us = tuple(sorted(self.labels.items())), self.tick_us
        counts = tuple(
            SeriesRule(each.ratio[1], "", each.per, 1.0, None, counter=each.counter or "", spread_us=tick_us)
            for each in self.metrics.values()
            if each.ratio and each.per
        )
        return counts + tuple(
            SeriesRule(
                metric.ratio[0] if metric.ratio else name,
                metric.series,
                "" if metric.gauge else metric.per,
                metric.scale or 1.0,
                metric.edge_names(name),
                () if metric.gauge else labels,
                tick_us if metric.gauge else 0,
                "" if (marker := metric.unmatched_name(name)) in self.metrics else marker,
                metric.counter or "",
                metric.series_unit,
                is_mean=metric.gauge == "mean",
            )
            for name, metric in self.metrics.items()
            if metric.series
        )

    @property
    def summaries(self) -> int:
        """The most in a seal: each recorded metric, in all and for each value of each label."""
        return len(self.recorded_metrics) * (1 + sum(1 + len(values) for values in self.labels.values()))

    @cached_property
    def kept_bits(self) -> dict[str, int]:
        """For each recorded metric."""
        declared = self.metrics
        return {
            name: declared[name].kept_bits if name in declared else EXACT_BITS
            for name in self.recorded_metrics
        }

    @property
    def design(self) -> Design:
        return Design(
            name=self.name,
            seed=self.seed,
            weights=self.weights,
            block_us=self.block_us,
            blocks=self.blocks,
            coin=self.coin,
            hold_us=self.hold_us,
            washout_us=self.washout_us,
            settles_within_us=self.settles_within_us,
            ramp_block=self.ramp_block,
            layout=self.layout,
        )

    def newly_laid_out(self) -> "Experiment":
        """With the newest layout, unless that gives the same arms as the first."""
        newest = msgspec.structs.replace(self, layout=NEWEST_LAYOUT)
        return newest if newest.design.is_shaken else msgspec.structs.replace(self, layout=1)

    @property
    def guard_us(self) -> int:
        return guard_us_of(self.block_us)

    @property
    def edges_us(self) -> list[int]:
        """Of every block's slices, from its start."""
        return slice_edges_us(0, self.block_us, self.washout_us, self.guard_us)

    @property
    def end_us(self) -> int:
        return self.start_of(self.blocks)

    @property
    def settings_key(self) -> bytes:
        """Equal exactly when two versions' files give the same settings, to control and to each other arm."""
        return msgspec.json.encode((self.control, self.treatments), order="sorted")

    @property
    def driven_settings(self) -> set[str]:
        return set(self.control).union(*self.treatments.values())

    @property
    def changed_settings(self) -> list[str]:
        """Those that something must apply, or else treatment is not what the file says."""
        _, *others = self.arms.values()
        return sorted(
            {name for its in others for name, value in its.items() if self.control.get(name) != value}
        )

    def start_of(self, block: int) -> int:
        return self.start_us + block * self.block_us

    def block_at(self, instant_us: int) -> int:
        """Negative before the start, and `blocks` or more after the end."""
        return (instant_us - self.start_us) // self.block_us

    def blocks_before(self, instant_us: int) -> int:
        """How many blocks begin before that instant."""
        return max(0, min(self.blocks, self.block_at(instant_us - 1) + 1))

    def canonical(self) -> bytes:
        """Equal exactly when two experiments say the same thing. Unlike `==`, it tells `true` from 1."""
        return msgspec.json.encode(self, order="sorted")
