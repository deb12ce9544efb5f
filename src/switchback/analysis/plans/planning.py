"""How long an experiment must run, from history that nothing was done to.

The planned schedule is rehearsed on that history, and judged by the real analysis: see `rehearsal`. This
module looks for the shortest run that has the power.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

import msgspec
import numpy as np

from switchback.analysis.checks.rare_harm import WAIT_US
from switchback.analysis.estimates.intervals import MIN_PAIRS
from switchback.analysis.inputs.table import Floats, ratio
from switchback.analysis.plans.rehearsal import TARGET_POWER, Past, Rehearsal
from switchback.errors import InputError
from switchback.schedule.assignment import DEFAULT_HOLD_US, NEWEST_LAYOUT, ROTATION, Coin, Design
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.schedule.experiment import DEFAULT_COIN
from switchback.schedule.rules import MAX_BLOCKS, MAX_DURATION_US

TRIAL_SHARE = 0.001
"""Of a cluster's requests. It has not begun before so many, which may be a smoke test's."""
BEGUN_SHARE = 0.9
"""Of the traffic. History starts once clusters with so much of it have begun."""
FIRST_GUESS_PAIRS = 48
FIRST_GUESS_HORIZONS = 14
"""With a `settles_within` that needs holds, the search starts from a run so many times as long."""
CLOSE_ENOUGH = 1.1
"""The search ends when a run that has the power is only this much longer than one that has not."""
BYTES_PER_MEASUREMENT = 7.3
BYTES_WITH_PRECISION = 2.0
"""One copy of a time, a latency and two flags, from nodes with several hundred requests a second.

The latency is an exact float64 in the first, and has a precision of 0.1% in the second.
"""


@dataclass(frozen=True)
class Question:
    block_us: int
    washout_us: int
    effect: float | None = None
    """The smallest effect worth finding, in the metric's units."""
    duration_us: int | None = None
    """Without it, the shortest that finds `effect`."""
    coin: Coin = DEFAULT_COIN
    hold_us: int | None = None
    settles_within_us: int | None = None
    measured_us: int | None = None
    """How much of each row of the history its noise is from, if not all of it."""
    resolution: float = 0.0
    """So much of an effect is hidden, however long the run."""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    block_us: int
    washout_us: int
    coin: Coin
    pairs: int
    duration_us: int
    hold_us: int
    """0 for no long holds."""
    settles_within_us: int | None
    short_run_only: bool
    """This schedule cannot show what a launch would do. `power` is then for the short-run effect."""
    effect: float | None
    power: float | None
    """The chance of the right verdict at the planned end, if the effect is `effect`."""
    detectable: float
    """The smallest effect with 80% power."""
    level: float
    """The metric's mean in the history."""
    measurements: int
    disk_bytes: int
    """For one copy of the raw measurements."""
    disk_bytes_with_precision: int
    history_pairs: int
    weights: list[float]
    """Each cluster's share of the traffic."""


def plan(counts: Floats, sums: Floats, row_us: int, question: Question) -> Plan:
    """`counts` and `sums` are by cluster and time, and each column covers `row_us`."""
    return _Planner(counts, sums, row_us, question).shortest()


def recommend(counts: Floats, sums: Floats, row_us: int, question: Question) -> tuple[Plan, Plan | None]:
    """The plan to run and, if no duration was given, the shortest one that has the power.

    The one to run covers whole days, so that every hour counts alike.
    """
    planner = _Planner(counts, sums, row_us, question)
    first = planner.shortest()
    if question.duration_us is not None:
        return first, None
    if question.block_us < UNITS_US["m"]:
        return first, first  # Time has been compressed, so days mean nothing.
    pair_us, day_us = 2 * question.block_us, UNITS_US["d"]
    days = -(-first.duration_us // day_us)
    # A longer run can have less power, when one more round of holds takes the place of short pairs.
    while not planner.has_power(pairs := -(-days * day_us // pair_us)):
        if pairs > planner.most:
            return first, first
        days += 1 + days // 10
    return planner.plan_of(pairs), first


class _Planner:
    def __init__(self, counts: Floats, sums: Floats, row_us: int, question: Question) -> None:
        if question.effect is None and question.duration_us is None:
            raise InputError("Give the smallest effect worth finding, or a duration, or both.")
        if question.effect is not None and abs(question.effect) <= question.resolution:
            raise InputError(
                f"No experiment could find an effect of {question.effect:g}, since the buckets behind this "
                f"quantile hide {question.resolution:.3g}. Give its source finer buckets."
            )
        self._counts, self._sums, self._row_us, self._question = counts, sums, row_us, question
        # A cluster that is new is no quieter for that, and the time before it does not show its noise.
        begun = counts.cumsum(axis=1) > TRIAL_SHARE * counts.sum(axis=1, keepdims=True)
        rates = ratio(counts.sum(axis=1), begun.sum(axis=1))
        self._shares = ratio(rates, np.asarray(rates.sum()))
        early = int((self._shares @ begun < BEGUN_SHARE).sum())
        kept = slice(early - early % max(2 * question.block_us // row_us, 1), None)
        lengths_us = question.block_us, question.washout_us, question.measured_us
        self._past = Past(counts[:, kept], sums[:, kept], row_us, *lengths_us)
        self._rehearsed: Callable[[int], Rehearsal] = cache(
            lambda pairs: self._past.rehearse(self._design(pairs)).hiding(question.resolution)
        )
        self._fewest = max(MIN_PAIRS, ROTATION * (question.hold_us or 0) // question.block_us)
        self.most = min(MAX_BLOCKS, MAX_DURATION_US // question.block_us) // 2

    def shortest(self) -> Plan:
        question = self._question
        if question.duration_us is None:
            return self.plan_of(self._search())
        pairs = question.duration_us // (2 * question.block_us)
        if not MIN_PAIRS <= pairs <= self.most:
            low, high = (format_duration(2 * each * question.block_us) for each in (MIN_PAIRS, self.most))
            raise InputError(f"With these blocks, the duration must be from {low} to {high}.")
        return self.plan_of(pairs)

    def has_power(self, pairs: int) -> bool:
        """A run that is too short for holds has not, if a longer one could tell what a launch would do."""
        found = self._rehearsed(pairs)
        blind = found.short_run_only and not self._rehearsed(self._first_guess).short_run_only
        return not blind and found.power(self._question.effect or 0) >= TARGET_POWER

    @property
    def _first_guess(self) -> int:
        """Blocks of seconds are a trial run, which nobody wants to last for days."""
        question, pairs = self._question, FIRST_GUESS_PAIRS
        compressed = question.block_us < UNITS_US["m"] and question.settles_within_us is None
        if not (compressed or self._design(pairs).settles_in_washout):
            horizon_us = question.settles_within_us or DEFAULT_HOLD_US
            least_us = FIRST_GUESS_HORIZONS * horizon_us if question.settles_within_us else WAIT_US
            pairs = max(pairs, -(-least_us // (2 * question.block_us)))
        return min(max(pairs, self._fewest), self.most)

    def _search(self) -> int:
        """Each step goes where the error would be right if it fell as the root of the duration."""
        effect, pairs = abs(self._question.effect or 0), self._first_guess
        too_few, enough = self._fewest - 1, math.inf
        if self._question.settles_within_us is None and not self._rehearsed(pairs).short_run_only:
            too_few = max(too_few, min(pairs, -(-WAIT_US // (2 * self._question.block_us))) - 1)
        while True:
            detectable = self._rehearsed(pairs).detectable
            too_few, enough = (too_few, pairs) if self.has_power(pairs) else (pairs, enough)
            if enough <= max(too_few * CLOSE_ENOUGH, too_few + 1):
                return int(enough)
            if too_few == self.most:
                raise InputError(
                    f"No experiment could find an effect of {effect:g} with blocks of "
                    f"{format_duration(self._question.block_us)}. The longest finds {detectable:.3g}."
                )
            guess = pairs * min(detectable / effect, 100.0) ** 2
            if enough == math.inf:
                guess = max(guess, too_few * CLOSE_ENOUGH)
            else:
                reach = (enough / too_few) ** 0.25
                guess = min(max(guess, too_few * reach), enough / reach)
            pairs = int(min(max(guess, too_few + 1), enough - 1, self.most))

    def plan_of(self, pairs: int) -> Plan:
        question, counts, found = self._question, self._counts, self._rehearsed(pairs)
        duration_us = 2 * pairs * question.block_us
        a_row = float(ratio(counts.sum(axis=1), (counts > 0).sum(axis=1)).sum())
        measurements = a_row * duration_us / self._row_us
        return Plan(
            block_us=question.block_us,
            washout_us=question.washout_us,
            coin=question.coin,
            pairs=pairs,
            duration_us=duration_us,
            hold_us=self._design(pairs).hold_blocks * question.block_us,
            settles_within_us=question.settles_within_us,
            short_run_only=found.short_run_only,
            effect=question.effect,
            power=None if question.effect is None else found.power(question.effect),
            detectable=found.detectable,
            level=float(self._sums.sum() / counts.sum()),
            measurements=round(measurements),
            disk_bytes=round(measurements * BYTES_PER_MEASUREMENT),
            disk_bytes_with_precision=round(measurements * BYTES_WITH_PRECISION),
            history_pairs=self._past.pairs,
            weights=self._shares.tolist(),
        )

    def _design(self, pairs: int) -> Design:
        question = self._question
        return Design(
            name="plan",
            seed=0,
            weights={str(row): float(share) for row, share in enumerate(self._shares)},
            block_us=question.block_us,
            blocks=2 * pairs,
            coin=question.coin,
            hold_us=question.hold_us,
            washout_us=question.washout_us,
            settles_within_us=question.settles_within_us,
            layout=NEWEST_LAYOUT,
        )
