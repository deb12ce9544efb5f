"""How long an experiment must run, from history that nothing was done to.

The history is cut into the planned blocks, and the real estimators are run on it under many schedules. That
gives the variance that one short pair brings, and one held block. A verdict needs both the short blocks'
interval and the evidence for a launch, so power is the chance of the two together, less the sound
experiments that a check stops by chance.
"""

import math
from dataclasses import dataclass, replace
from functools import cache
from itertools import count

import msgspec
import numpy as np
from scipy.special import nctdtr, ndtr, ndtri, stdtrit

from switchback.analysis.checks.evidence import EVIDENCE_ERROR
from switchback.analysis.contrast import MIN_ADJUSTED_UNITS, MIN_EDGED_UNITS
from switchback.analysis.intervals import FINAL_ERROR, MIN_PAIRS, Estimate
from switchback.analysis.launch import NOTHING, Launch
from switchback.analysis.measure import Measure
from switchback.analysis.table import Floats, Schedule, Series, Table, ratio
from switchback.errors import InputError
from switchback.schedule.assignment import DEFAULT_HOLD_US, MATCHED_PAIR_EVERY, ROTATION, Coin, Design
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.schedule.experiment import DEFAULT_COIN, Metric
from switchback.schedule.rules import MAX_BLOCKS, MAX_DURATION_US

TARGET_POWER = 0.8
CHECKS_PASSED = 0.94
"""The share of sound experiments that no check stops."""
CHECKS_PASSED_WITHOUT_HOLDS = 0.9
"""With no holds to measure it, a chance sign of carry-over stops the verdict too."""
SCHEDULES = 24
HELD_SCHEDULES = 6
HELD_RUN = 28
"""The noise of holds is measured on a run this many times as long as the change may take to settle."""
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
    if question.effect is None and question.duration_us is None:
        raise InputError("Give the smallest effect worth finding, or a duration, or both.")
    kept_counts, kept_sums = (_cut(array, row_us, question) for array in (counts, sums))
    shares = ratio(counts.sum(axis=1), np.asarray(counts.sum()))
    weights = {str(row): float(share) for row, share in enumerate(shares)}
    history_pairs = kept_counts.shape[1] // 2

    @cache
    def pair_variance(least_units: int) -> tuple[float, float]:
        return _pair_variance(kept_counts, kept_sums, weights, question, least_units)

    @cache
    def bias_variances() -> tuple[float, float, float] | None:
        return _bias_variances(kept_counts, kept_sums, weights, question)

    def errors(pairs: int) -> tuple[Estimate, Estimate | None]:
        """Of the short blocks' effect, and of what a launch adds to it, if that can be told."""
        design = _design(question, weights, pairs)
        compared, held = _pairs_and_held_blocks(design)
        units = (compared if question.coin == "mixed" else pairs) * (1 + (question.coin == "independent"))
        variance, fitted = pair_variance(
            max(each for each in (0, MIN_ADJUSTED_UNITS, MIN_EDGED_UNITS) if each <= units)
        )
        variance *= (units - 1) / (units - 1 - fitted / 2) / compared
        short = Estimate(0.0, math.sqrt(variance), units - 1 - fitted)
        if design.settles_in_washout:
            return short, NOTHING
        if not held or not (variances := bias_variances()):
            return short, None
        shared, slow, df = variances
        return short, Estimate(0.0, math.sqrt(shared / pairs + slow / held), max(df * pairs, 2))

    def power(effect: float, pairs: int) -> float:
        return _power(abs(effect), *errors(pairs))

    fewest = max(MIN_PAIRS, ROTATION * (question.hold_us or 0) // question.block_us)
    most = min(MAX_BLOCKS, MAX_DURATION_US // question.block_us) // 2
    if question.duration_us is not None:
        pairs = question.duration_us // (2 * question.block_us)
        if not MIN_PAIRS <= pairs <= most:
            low, high = (format_duration(2 * each * question.block_us) for each in (MIN_PAIRS, most))
            raise InputError(f"With these blocks, the duration must be from {low} to {high}.")
    else:
        effect, pairs = question.effect or 0.0, fewest
        can_confirm = not _is_compressed(question) and errors(most)[1] is not None
        while power(effect, pairs) < TARGET_POWER or (can_confirm and errors(pairs)[1] is None):
            pairs += 1 + pairs // 200
            if pairs > most:
                raise InputError(
                    f"No experiment could find an effect of {effect:g} with blocks of "
                    f"{format_duration(question.block_us)}. The longest finds "
                    f"{_detectable(*errors(most)):.3g}."
                )

    duration_us = 2 * pairs * question.block_us
    measurements = float(ratio(counts.sum(axis=1), (counts > 0).sum(axis=1)).sum()) * duration_us / row_us
    return Plan(
        block_us=question.block_us,
        washout_us=question.washout_us,
        coin=question.coin,
        pairs=pairs,
        duration_us=duration_us,
        hold_us=_design(question, weights, pairs).hold_blocks * question.block_us,
        settles_within_us=question.settles_within_us,
        short_run_only=errors(pairs)[1] is None,
        effect=question.effect,
        power=None if question.effect is None else power(question.effect, pairs),
        detectable=_detectable(*errors(pairs)),
        level=float(sums.sum() / counts.sum()),
        measurements=round(measurements),
        disk_bytes=round(measurements * BYTES_PER_MEASUREMENT),
        disk_bytes_with_precision=round(measurements * BYTES_WITH_PRECISION),
        history_pairs=history_pairs,
        weights=shares.tolist(),
    )


def recommend(counts: Floats, sums: Floats, row_us: int, question: Question) -> tuple[Plan, Plan | None]:
    """The plan to run and, if no duration was given, the shortest one that has the power.

    The one to run covers whole days, so that every hour counts alike.
    """
    first = plan(counts, sums, row_us, question)
    if question.duration_us is not None:
        return first, None
    if question.block_us < UNITS_US["m"]:
        return first, first  # Time has been compressed, so days mean nothing.
    pair_us, day_us = 2 * question.block_us, UNITS_US["d"]
    # A longer run can have less power, when one more round of holds takes the place of short pairs.
    for days in count(-(-first.duration_us // day_us)):
        whole = plan(
            counts, sums, row_us, replace(question, duration_us=-(-days * day_us // pair_us) * pair_us)
        )
        if (whole.power or 0) >= TARGET_POWER:
            break
    return whole, first


def _is_compressed(question: Question) -> bool:
    """Blocks of seconds are a trial run, which nobody wants to last for days."""
    return question.block_us < UNITS_US["m"] and question.settles_within_us is None


def _design(question: Question, weights: dict[str, float], pairs: int, seed: int = 0) -> Design:
    return Design(
        name="plan",
        seed=seed,
        weights=weights,
        block_us=question.block_us,
        blocks=2 * pairs,
        coin=question.coin,
        hold_us=question.hold_us,
        washout_us=question.washout_us,
        settles_within_us=question.settles_within_us,
    )


def _pairs_and_held_blocks(design: Design) -> tuple[float, float]:
    """For each cluster: the pairs that give the effect, and the blocks that show its own carry-over."""
    rounds, hold, pairs = len(design.round_starts), design.hold_blocks, design.blocks // 2
    if design.coin != "mixed":
        return pairs - rounds * hold / ROTATION, 2 * rounds * hold / ROTATION
    short = pairs - rounds * hold
    if len(design.weights) == 1:
        return short, 2 * rounds * hold
    together = short - -(-short // MATCHED_PAIR_EVERY)
    return together if together >= MIN_PAIRS else short, -(-rounds // 2) * 2 * hold


def _cut(array: Floats, row_us: int, question: Question) -> Floats:
    """By cluster, planned block and slice: the columns that lie in the kept window."""
    columns, rest_us = divmod(question.block_us, row_us)
    if rest_us or not columns:
        raise InputError(
            f"The history comes in steps of {format_duration(row_us)}, which do not make up a block of "
            f"{format_duration(question.block_us)}. Choose another block, or export finer history."
        )
    if not 0 <= question.washout_us < question.block_us:
        raise InputError("The washout must be shorter than the block.")
    blocks = array.shape[1] // (2 * columns) * 2
    # Part of a column cannot be had. Dropping it makes the plan cautious; keeping it would flatter it.
    washout = min(-(-question.washout_us // row_us), columns - 1)
    return np.asarray(array[:, : blocks * columns].reshape(len(array), blocks, columns)[:, :, washout:])


def _measure(counts: Floats, sums: Floats, design: Design) -> Measure:
    """Of the history, as if it had run under this design. Its washout is already gone."""
    table = Table(
        clusters=tuple(design.weights),
        schedule=Schedule.of(design),
        washout_slices=0,
        primary="",
        series={"": Series(counts, sums, Metric("lower"))},
        block_us=design.block_us,
        washout_us=design.washout_us,
        settles_within_us=design.settles_within_us,
    )
    return Measure(table, "")


def _pair_variance(
    counts: Floats, sums: Floats, weights: dict[str, float], question: Question, least_units: int
) -> tuple[float, float]:
    """With the predictions of noise that so many units allow. Also gives the freedom that they cost."""
    found = []
    for seed in range(SCHEDULES):
        design = _design(replace(question, hold_us=0), weights, counts.shape[1] // 2, seed)
        measure = _measure(counts, sums, design)
        contrast = measure.contrast
        if not measure.enough:
            raise InputError(
                f"The history holds {contrast.pairs} pairs of {format_duration(question.block_us)} blocks, "
                f"and a plan needs {MIN_PAIRS}. Give more history: a week shows the noise well."
            )
        cells, fitted = contrast.differences(measure.values), 0
        if least_units:
            cells, fitted = contrast.adjusted(
                measure.values, measure.edges if least_units >= MIN_EDGED_UNITS else None
            )
        # Half of the cost is in the fit itself, and the other half depends on how long the experiment is.
        found.append(
            (contrast.estimate(cells, fitted // 2).se ** 2 * _pairs_and_held_blocks(design)[0], fitted)
        )
    variance, freedom = np.mean(found, axis=0).tolist()
    return variance, freedom


def _bias_variances(
    counts: Floats, sums: Floats, weights: dict[str, float], question: Question
) -> tuple[float, float, float] | None:
    """Of a shared effect for one pair, and of carry-over for one held block. Then the freedom of one pair.

    A history that is too short for the holds is run forwards and backwards in turn.
    """
    if _is_compressed(question):
        return None
    settles_us = max(question.settles_within_us or DEFAULT_HOLD_US, question.hold_us or 0)
    pairs = HELD_RUN * max(settles_us // question.block_us, 4) // 2
    more = ((0, 0), (0, max(2 * pairs - counts.shape[1], 0)), (0, 0))
    counts, sums = (np.pad(each, more, "symmetric")[:, -2 * pairs :] for each in (counts, sums))
    found = []
    for seed in range(HELD_SCHEDULES):
        design = _design(question, weights, pairs, seed)
        launch = Launch(_measure(counts, sums, design), question.settles_within_us or DEFAULT_HOLD_US)
        if not (launch.has_held and launch.shared and launch.slow):
            return None
        held = _pairs_and_held_blocks(design)[1]
        found.append((launch.shared.se**2 * pairs, launch.slow.se**2 * held, launch.slow.df / pairs))
    shared, slow, df = np.mean(found, axis=0).tolist()
    return shared, slow, df


def _power(effect: float, short: Estimate, bias: Estimate | None) -> float:
    passed = CHECKS_PASSED_WITHOUT_HOLDS if bias is None or bias is NOTHING else CHECKS_PASSED
    if not short.se:
        return passed
    missed = float(nctdtr(short.df, min(effect / short.se, 30.0), -stdtrit(short.df, FINAL_ERROR / 2)))
    missed = 0.0 if math.isnan(missed) else missed
    confirmed = 1.0
    if bias and bias.se:
        # The short blocks' effect at evenly spaced quantiles of the runs in which it is clear of zero.
        found = effect + short.se * ndtri(missed + (1 - missed) * np.linspace(0.005, 0.995, 100))
        confirmed = float(ndtr((found - short.plus(bias).half_width(EVIDENCE_ERROR)) / bias.se).mean())
    return passed * (1 - missed) * confirmed


def _detectable(short: Estimate, bias: Estimate | None) -> float:
    low, high = 0.0, 10 * short.plus(bias or NOTHING).se
    for _ in range(30):
        middle = (low + high) / 2
        low, high = (middle, high) if _power(middle, short, bias) < TARGET_POWER else (low, middle)
    return high
