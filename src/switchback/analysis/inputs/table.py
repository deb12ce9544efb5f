"""What the analysis reads: arrays by cluster, block and slice. Seals and files both end up here."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.analysis.report import MIN_PAIRS
from switchback.schedule.assignment import DEFAULT_HOLD_US, Design, arms, on_fleet_toss
from switchback.schedule.experiment import MINUTE_US, Metric

Floats = NDArray[np.floating[Any]]
Flags = NDArray[np.bool_]
Integers = NDArray[np.int64]
Arms = NDArray[np.int8]

NO_ARM = -1
ASSUMED_BLOCK_US = 20 * MINUTE_US
"""For a file with no stated block length. The shorter the block, the more evidence a verdict needs."""
MOST_PAIRS = 0.6
"""Of the short pairs. `staged` and `mixed` run two thirds or more of them with the whole fleet together."""
HOLD_PARTS = 4
MAX_EXCLUDED_SHARE = 0.25
"""A block with more of its measurements excluded did not run its arm, and counts as lost."""
DEFAULT_HARM_SHARE = 0.01
ABANDONED = "abandoned"
"""A middleware records it as invalid where it could not see a caller hang up."""

Stage = Literal["running", "planned_end", "other_end"]
"""`other_end` is a halt, or an end that was moved after results could be seen."""


@dataclass(frozen=True)
class Round:
    """Two holds' worth of blocks. A cluster spends it held, or in short blocks."""

    start: int
    hold: int
    shorter_by: int = 0
    """Its second hold, than its first."""

    @property
    def holds(self) -> tuple[int, int]:
        return self.hold, self.hold - self.shorter_by

    @property
    def blocks(self) -> slice:
        return slice(self.start, self.start + sum(self.holds))


@dataclass(frozen=True)
class Schedule:
    arms: Arms
    """By cluster and block. NO_ARM where the cluster was not in the experiment, or nobody knows."""
    matches: Integers
    """By cluster and block. Clusters that shared a coin in a block have the same small number."""
    paired: bool = True
    rounds: tuple[Round, ...] = ()
    """In order, and not overlapping. Some may lie beyond the last block."""
    pattern: str = ""
    """For a file: what makes its arms look as if no coin decided them, though a rare run of luck could."""
    sides: Arms | None = None
    """By cluster and block, if the fleet ran as two halves on opposite arms: 1 for one, -1 for the other."""

    @classmethod
    def of(cls, design: Design, blocks: range | None = None) -> "Schedule":
        """Clusters are in the order of `design.weights`."""
        blocks = range(design.blocks) if blocks is None else blocks
        rows = b"".join(arms(design, cluster, blocks.start, len(blocks)) for cluster in design.weights)
        grid = np.frombuffer(rows, np.int8).reshape(len(design.weights), len(blocks))
        matches = np.array([design.match_of[cluster] for cluster in design.weights])
        rounds = (each for each in design.rounds(blocks.start) if each.start >= blocks.start)
        sides = np.array([1 - 2 * (cluster in design.second_half) for cluster in design.weights], np.int8)
        return cls(
            arms=grid,
            matches=matches[:, None] * ~np.array(on_fleet_toss(design, blocks.start, blocks.stop), bool),
            paired=design.coin != "independent",
            rounds=tuple(Round(at - blocks.start, hold, hold - second) for _, at, hold, second in rounds),
            sides=np.broadcast_to(sides[:, None], grid.shape) if design.second_half else None,
        )

    @cached_property
    def short(self) -> Flags:
        """By cluster and pair: its two blocks had different arms."""
        return np.asarray(self.arms[:, 0::2] + self.arms[:, 1::2] == 1)

    @cached_property
    def joined(self) -> Integers:
        """By cluster: its first block with an arm, if it is still listed in the last. Otherwise 0."""
        listed = self.arms != NO_ARM
        before = (~np.logical_or.accumulate(listed, axis=1)).sum(axis=1)
        return np.asarray(before * listed[:, -1:].any(axis=1))

    @cached_property
    def together(self) -> Flags:
        return on_one_arm(self.arms)

    @cached_property
    def only_together(self) -> bool:
        """Whether so many short pairs were run together that they alone give the effect."""
        pairs = self.short.any(axis=0)
        return self.paired and (pairs & self.together).sum() >= max(MIN_PAIRS, MOST_PAIRS * pairs.sum())

    @cached_property
    def compared(self) -> Flags:
        """By cluster and pair: the short pairs that give the effect."""
        return self.short & self.together if self.only_together else self.short

    def where_begun(self, by_arm: Sequence[Floats]) -> Floats:
        """Takes totals of requests by the arm that began them, and by the later block in which they ended.

        Each goes to its cluster's last block on that arm before then, if there is one.
        """
        rows, blocks = np.arange(len(self.arms))[:, None], np.arange(self.arms.shape[1])
        moved = np.zeros((len(self.arms), self.arms.shape[1] + 1))
        for arm, totals in enumerate(by_arm):
            latest = np.maximum.accumulate((blocks + 1) * (self.arms == arm), axis=1)
            np.add.at(moved, (rows, latest[:, :-1]), totals[:, 1:])
        return moved[:, 1:]

    @cached_property
    def ended_rounds(self) -> tuple[Round, ...]:
        return tuple(each for each in self.rounds if each.blocks.stop <= self.arms.shape[1])

    @cached_property
    def tosses(self) -> Integers:
        """By cluster and block: a small number for the toss that decided its arm.

        A run has too few of the fleet's rounds to count mishaps by. So each has several numbers, one for
        each part of a hold together with the same part of the other hold.
        """
        blocks = self.arms.shape[1]
        first = np.tile(np.arange(blocks) // 2 * 2 if self.paired else np.arange(blocks), (len(self.arms), 1))
        for each in self.rounds:
            held = ~self.short.repeat(2, axis=1)[:, each.blocks]
            parts = np.concatenate([np.arange(hold) * HOLD_PARTS // hold for hold in each.holds])
            parts = parts[: held.shape[1]] * (not self.matches[:, each.blocks].any())
            first[:, each.blocks] = np.where(held, max(each.start, 0) + parts, first[:, each.blocks])
        return np.asarray(self.matches * blocks + first, np.int64)


@dataclass(frozen=True)
class Histograms:
    """Merged over clusters, by pair, arm and bucket. See `quantiles.merge_blocks`."""

    keys: Integers
    short: Floats
    blocks: Floats | None = None
    """By pair, block of the pair, arm and bucket, held or not."""

    def first(self, pairs: int) -> "Histograms":
        return Histograms(self.keys, self.short[:pairs], None if self.blocks is None else self.blocks[:pairs])

    def by_requests(self, pairs: Flags) -> "Histograms":
        """In these pairs, if every cluster flipped and has both blocks, each block has its own size."""
        if self.blocks is None:
            return self
        own = self.blocks.sum(axis=1)
        pairs = pairs & np.isclose(own.sum(axis=(1, 2)), self.short.sum(axis=(1, 2)), rtol=1e-3)
        return replace(self, short=np.where(pairs[:, None, None], own, self.short))

    def only_in(self, pairs: Flags) -> "Histograms":
        kept = pairs[:, None, None]
        return Histograms(
            self.keys, self.short * kept, None if self.blocks is None else self.blocks * kept[..., None]
        )

    def only_in_blocks(self, blocks: Flags) -> "Histograms":
        """The short pairs stay as they are."""
        return replace(
            self, blocks=None if self.blocks is None else self.blocks * blocks.reshape(-1, 2, 1, 1)
        )


class Totals(NamedTuple):
    """By cluster and block."""

    counts: Floats
    sums: Floats


class Neighbour(NamedTuple):
    """Another experiment that ran at the same time."""

    name: str
    treated: Floats
    """By block: the share of those clusters' kept requests that had its treatment. It may go on further."""
    lead: int = 0
    """So many of those blocks come before the run's first."""
    elsewhere: bool = False
    """It shares no cluster, but may share a backend. `treated` is then the share of its own stated weight."""
    hidden: bool = False
    """Whoever asks may not see it, so no words name it."""


class Begun(NamedTuple):
    """By cluster and whole block."""

    requests: Floats
    """Those that nodes counted as they began."""
    unrecorded: Floats
    """Of those, the ones that had neither been recorded nor discarded when the block sealed."""
    uncounted: Floats
    """The measurements of nodes and sources that do not count their requests."""

    @property
    def complete(self) -> Flags:
        """By cluster: all its requests were counted."""
        return np.asarray(self.requests.any(axis=1) & ~self.uncounted.any(axis=1))


@dataclass(frozen=True)
class Series:
    """One metric. `counts` and `sums` are by cluster, block and slice; a lost block has no counts."""

    counts: Floats
    sums: Floats
    metric: Metric
    histograms: Histograms | None = None
    invalid: Floats | None = None
    """By cluster and block, in the kept window."""
    excluded: Totals | None = None
    """In the kept window."""
    washout: Totals | None = None
    """Outside the kept window, confirmed or not."""
    edges: tuple[Histograms, Histograms] | None = None
    """If values came in a source's buckets: the histograms of their lower and of their upper edges."""
    strays: Totals | None = None
    """Those of `excluded` that are in a block with `mixed` requests, and so may be from an earlier block."""
    carried: Totals | None = None
    """Excluded in a part of the washout that has `mixed` requests, which began in the block before."""
    guard: Totals | None = None
    """Those of `washout` that are in the guard window, at the block's end."""
    parts: "tuple[Series, Series] | None" = None
    """A ratio's numerator and denominator. It has no sums of its own until it is measured."""
    outlasting: tuple[Totals, ...] = ()
    """Those that began in an earlier block, by the arm that began them, where seals say so.

    `strays` and `carried` are what can be told from the seals that do not."""
    inferred: bool = False
    """Most of its values under treatment are zeros for a series that was absent."""
    blind: Floats | None = None
    """Those of `invalid` that are the requests of a source from whose series it cannot be made."""
    of_lookups: bool = False
    """Its values are a cache's lookups, of which a request may make any number."""
    unbucketed: Floats | None = None
    """By cluster and block: the kept values that a pause or a suspension left out of `histograms`."""

    def first(self, pairs: int) -> "Series":
        return self._with(lambda array: array[:, : 2 * pairs], lambda merged: merged.first(pairs))

    def only_in(self, blocks: Flags) -> "Series":
        """With nothing in the other blocks, which must be whole pairs."""
        if blocks.all():
            return self
        return self._with(
            lambda array: array * (blocks if array.ndim == 2 else blocks[:, None]),
            lambda merged: merged.only_in(blocks[0::2]),
        )

    def _with(self, cut: Callable[[Floats], Floats], merged: Callable[[Histograms], Histograms]) -> "Series":
        return Series(
            cut(self.counts),
            cut(self.sums),
            self.metric,
            self.histograms and merged(self.histograms),
            None if self.invalid is None else cut(self.invalid),
            self.excluded and Totals(*map(cut, self.excluded)),
            self.washout and Totals(*map(cut, self.washout)),
            self.edges and (merged(self.edges[0]), merged(self.edges[1])),
            self.strays and Totals(*map(cut, self.strays)),
            self.carried and Totals(*map(cut, self.carried)),
            self.guard and Totals(*map(cut, self.guard)),
            self.parts and (self.parts[0]._with(cut, merged), self.parts[1]._with(cut, merged)),
            tuple(Totals(*map(cut, each)) for each in self.outlasting),
            blind=None if self.blind is None else cut(self.blind),
            of_lookups=self.of_lookups,
            unbucketed=None if self.unbucketed is None else cut(self.unbucketed),
        )


@dataclass(frozen=True)
class Table:
    """An unbroken run of whole pairs. The optional arrays are by cluster and block, over the kept window."""

    clusters: tuple[str, ...]
    schedule: Schedule
    washout_slices: int
    primary: str
    series: dict[str, Series]
    stage: Stage = "planned_end"
    halted: bool = False
    """Its stage is still `running` until the last blocks are sealed."""
    primary_quantile: float | None = None
    confirmed: Floats | None = None
    """Measurements. Without it, each metric's own count."""
    excluded: Floats | None = None
    off_arm: Floats | None = None
    """Of the excluded, those that may have run the other arm. Without it, all in treatment blocks."""
    overwritten: Floats | None = None
    """Of the excluded, those for which a deploy tool had put control back."""
    rewritten: Floats | None = None
    """Of the excluded, those between two readings of the right arm, while somebody else wrote the target."""
    missing: Floats | None = None
    """The share of the block's requests that were served and not reported in time."""
    deaths: tuple[Floats, ...] = ()
    """How many nodes crashed or fell silent in the whole block, for each way of dating that."""
    death_moments: Integers | None = None
    """See `moments`."""
    unwatched: Flags | None = None
    """Some of the block's apps would not have reported a death."""
    begun: Begun | None = None
    late: Floats | None = None
    """Measurements of the whole block that came after its seal. `missing` and `off_arm` allow for them."""
    mixed: Floats | None = None
    """Of the excluded, those that may have begun in an earlier block, under an arm that is not known."""
    outlasting: Floats | None = None
    """Requests that were `mixed` in the block's guard window, or that it began and a later block ended."""
    exclusion_causes: NDArray[np.object_] | None = None
    """The main one, as a clause."""
    suspended: Flags | None = None
    """A suspension touched the block, and so ended a stay on treatment."""
    suspended_pairs: frozenset[int] = frozenset()
    """These are left out, as if they had been set aside. Pair g is the experiment's blocks 2g and 2g + 1."""
    kept: Flags | None = None
    """By block: it is in none of those pairs, and was not set aside. In others, no data is no silence."""
    first_block: int = 0
    block_us: int | None = None
    washout_us: int | None = None
    settles_within_us: int | None = None
    """The user's word that a flip has had all its effect after this long."""
    planned_pairs: int | None = None
    neighbours: tuple[Neighbour, ...] = ()
    unhealed: tuple[str, ...] = ()
    """Each harm that began under treatment and outlasted its suspension, as a clause."""
    hides_hang_ups: bool = False
    """`abandoned` guards without being listed, and some of its values were unknown."""
    bystanders: Floats | None = None
    """Measurements of the whole block that are no requests, and so in no other array. See `bystanders`."""

    @property
    def pairs(self) -> int:
        return int(self.schedule.arms.shape[1]) // 2

    @property
    def running(self) -> bool:
        """A run that was extended goes on past its planned end."""
        goes_on = self.stage == "running" or self.pairs < (self.planned_pairs or 0)
        return goes_on and not self.halted

    @property
    def doubt(self) -> Literal["suspect", "failed"]:
        """The status of a finding that rests on a few events, which later ones may balance."""
        return "suspect" if self.stage == "running" else "failed"

    @property
    def settles_in_washout(self) -> bool:
        """By the user's word."""
        washout_us = self.washout_us
        if washout_us is None:
            slices = self.series[self.primary].counts.shape[2]
            washout_us = (self.block_us or ASSUMED_BLOCK_US) * self.washout_slices // slices
        return self.settles_within_us is not None and self.settles_within_us <= washout_us

    @property
    def holds_to_come(self) -> bool:
        """A round may yet hold the whole fleet for the time to settle."""
        if not self.running or self.settles_in_washout:
            return False
        schedule, horizon_us = self.schedule, self.settles_within_us or DEFAULT_HOLD_US
        holds = (each.hold for each in schedule.rounds if each not in schedule.ended_rounds)
        long_enough = max(holds, default=0) * (self.block_us or ASSUMED_BLOCK_US) >= horizon_us
        return long_enough and (schedule.sides is not None or bool(schedule.together.any()))

    @property
    def longest_hold_left_us(self) -> int | None:
        """Until every cluster's longest hold on treatment has ended, if the user has not vouched for it."""
        schedule, blocks = self.schedule, 2 * self.pairs
        if self.settles_within_us is not None or not (schedule.rounds and self.planned_pairs):
            return None
        longest = max(schedule.rounds, key=lambda each: each.hold)
        began = schedule.arms[:, longest.start : longest.start + 1]
        treated_first = longest.shorter_by or (began.size and (began != 0).all())
        left = (longest.start + longest.hold if treated_first else longest.blocks.stop) - blocks
        return left * (self.block_us or ASSUMED_BLOCK_US) if left > 0 else None

    @property
    def neighbours_treated(self) -> list[tuple[str, Floats]]:
        """Each one's name, and its treated share in just the run's blocks."""
        return [(each.name, each.treated[each.lead : each.lead + 2 * self.pairs]) for each in self.neighbours]

    def first(self, pairs: int) -> "Table":
        """As it stood when this many pairs were sealed."""
        if pairs >= self.pairs:
            return self

        def cut(array: NDArray[Any] | None) -> NDArray[Any] | None:
            return None if array is None else array[:, : 2 * pairs]

        blocks = np.s_[:, : 2 * pairs]
        schedule = self.schedule
        return replace(
            self,
            schedule=replace(
                schedule,
                arms=schedule.arms[blocks],
                matches=schedule.matches[blocks],
                sides=cut(schedule.sides),
            ),
            series={name: each.first(pairs) for name, each in self.series.items()},
            stage="running",
            halted=False,
            confirmed=cut(self.confirmed),
            excluded=cut(self.excluded),
            off_arm=cut(self.off_arm),
            overwritten=cut(self.overwritten),
            rewritten=cut(self.rewritten),
            missing=cut(self.missing),
            deaths=tuple(each[blocks] for each in self.deaths),
            death_moments=cut(self.death_moments),
            unwatched=cut(self.unwatched),
            begun=self.begun and Begun(*(each[blocks] for each in self.begun)),
            late=cut(self.late),
            bystanders=cut(self.bystanders),
            mixed=cut(self.mixed),
            outlasting=cut(self.outlasting),
            exclusion_causes=cut(self.exclusion_causes),
            suspended=cut(self.suspended),
            kept=None if self.kept is None else self.kept[: 2 * pairs],
            planned_pairs=self.planned_pairs or self.pairs,
        )


def harm_base(control: float, ceiling: float | None) -> float:
    """Every default size of harm is a share of this. For a rate of successes, it is the rate of failures."""
    return max(ceiling - control, 0.0) if ceiling else abs(control)


def on_one_arm(arms: Arms) -> Flags:
    """By pair: in each of its blocks, all clusters had the same arm."""
    split = (arms == 0).any(axis=0) & (arms == 1).any(axis=0)
    return np.asarray(~(split[0::2] | split[1::2]))


def ran_its_arm(confirmed: Floats | int, excluded: Floats | int) -> Flags | bool:
    return excluded <= MAX_EXCLUDED_SHARE * (confirmed + excluded)


def ratio(top: NDArray[Any], bottom: NDArray[Any]) -> Floats:
    """Zero where `bottom` is."""
    result = np.zeros(np.broadcast(top, bottom).shape)
    np.divide(top, bottom, out=result, where=bottom != 0)
    return result


def next_block(array: Floats) -> Floats:
    """By cluster and block: the value of the block after it, or zero."""
    return np.concatenate([array[:, 1:], 0 * array[:, :1]], axis=1)


def over_slices(array: NDArray[Any], slices: slice) -> Floats:
    """Totals by cluster and block."""
    return np.asarray(np.einsum("cbs->cb", array[:, :, slices], dtype=np.float64))
