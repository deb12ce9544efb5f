"""Works out from its arms alone how a finished experiment was randomized, or refuses it.

Every interval here rests on fair tosses. A schedule that alternates, or that rolls a change out and leaves it
on, lines the arms up with whatever else changes over time, and no analysis can separate them again. So the
tosses that a schedule implies are tested for balance and for patterns. A fair coin shows any pattern now and
then, so only a pattern beyond all luck is refused. One that is merely unlikely withholds the verdict.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from itertools import chain
from typing import NamedTuple

import numpy as np
from scipy.special import bdtr

from switchback.analysis.estimates.intervals import MIN_PAIRS
from switchback.analysis.inputs.table import (
    NO_ARM,
    Arms,
    Flags,
    Floats,
    Integers,
    Round,
    Schedule,
    on_one_arm,
    ratio,
)
from switchback.errors import InputError

MIN_HOLD = 4
MAX_LAG = 200
NEAR_LAGS = 3
NEAR_CHANCE = 1e-3
FAR_CHANCE = 1e-8
UNBROKEN_CHANCE = 0.005
"""For a near pattern with no exception, which is all that a short schedule can show, and for tosses
that mostly fell one way. With all these, a fair coin has a pattern in under 1% of schedules."""
FEW_TOSSES_CHANCE, TOSSES_A_HALVING = 0.02, 6
"""Blocks that are not in pairs have only their coin against a trend or a cycle, and a few of them can show
nothing very unlikely. So their patterns count at this chance, which falls once there are more tosses."""
REFUSAL_CHANCE = 1e-12
"""With every lag tested, a fair coin is refused less than once in a billion schedules."""

_WANTED = (
    "It takes pairs of blocks that run control and treatment in a tossed order, with or without long holds, "
    "or a fair coin for every block."
)


class _Pattern(NamedTuple):
    chance: float
    """That a fair coin shows it."""
    words: str


def infer_design(arms: Arms, starts: tuple[int, ...] = (0,)) -> tuple[Schedule, slice]:
    """The schedule, and the blocks that make up its whole pairs.

    `arms` is by cluster and block, with NO_ARM for a lost block. `starts` are the blocks at which the first
    pair may start, the likeliest first.
    """
    enough = arms.shape[1] >= 2 * MIN_PAIRS
    if enough:
        _require_switches(arms)
    windows = [slice(start, start + max(arms.shape[1] - start, 0) // 2 * 2) for start in starts]
    for blocks in windows:
        part = arms[:, blocks]
        after_ramp = _without_ramp(part)
        rounds = _find_rounds(after_ramp)
        if (rounds := _fleet_rounds(after_ramp) if rounds is None else rounds) is not None:
            together = on_one_arm(part)
            matches = _matches(part[:, ~together.repeat(2)])
            schedule = Schedule(
                _filled(part, rounds, together), matches[:, None] * ~together.repeat(2), True, rounds
            )
            if enough:
                patterns = _patterns_in_pairs(part, schedule.short, matches, together)
                schedule = replace(schedule, pattern=_unless_refused(patterns))
            return schedule, blocks
    if (sides := _halves(arms)) is not None:
        schedule, blocks = infer_design(_turned(arms, sides), starts)
        sides = np.broadcast_to(sides, schedule.arms.shape)
        if schedule.paired:
            return replace(schedule, arms=_turned(schedule.arms, sides), sides=sides), blocks
    blocks = slice(0, arms.shape[1] // 2 * 2)
    part = arms[:, blocks]
    matches = _matches(part)
    tosses = _signs(part)[np.unique(matches)]
    schedule = Schedule(part, np.broadcast_to(matches[:, None], part.shape), paired=False)
    if enough:
        problem = "the blocks are not in pairs, and seem not to be tossed one by one either"
        chance = min(FEW_TOSSES_CHANCE, 0.5 ** (np.count_nonzero(tosses) / TOSSES_A_HALVING))
        patterns = chain(
            _patterns(tosses, problem, "block", "ran treatment", int((tosses == 0).sum()), chance),
            _trend(tosses, problem, max(chance, NEAR_CHANCE)),
        )
        schedule = replace(schedule, pattern=_unless_refused(patterns))
    return schedule, blocks


def _halves(arms: Arms) -> Arms | None:
    """A column of 1 and -1, if the fleet always ran as two halves on opposite arms."""
    signs = _signs(arms)
    first = signs[np.abs(signs).sum(axis=1).argmax()]
    agreement = signs @ first
    in_halves = (np.abs(agreement) == np.abs(signs) @ np.abs(first)).all() and (agreement < 0).any()
    return np.where(agreement < 0, -1, 1).astype(np.int8)[:, None] if in_halves else None


def _turned(arms: Arms, sides: Arms) -> Arms:
    """With the second half on its other arm."""
    return np.where((sides < 0) & (arms != NO_ARM), 1 - arms, arms).astype(np.int8)


def _refusal(problem: str) -> InputError:
    return InputError(f"This schedule cannot be analyzed validly: {problem}. {_WANTED}")


def _require_switches(arms: Arms) -> None:
    switches = max(np.count_nonzero(np.diff(row[row != NO_ARM])) for row in arms)
    if switches == 0:
        raise _refusal("no cluster ever changes arm, so the effect cannot be told from how clusters differ")
    if switches == 1:
        raise _refusal("no cluster ever switches back, so the effect cannot be told from a change over time")


def _unless_refused(patterns: Iterator[_Pattern]) -> str:
    """The first pattern, which is the plainest, or nothing."""
    found = list(patterns)
    if certain := next((each for each in found if each.chance < REFUSAL_CHANCE), None):
        raise _refusal(certain.words)
    return found[0].words if found else ""


def _patterns_in_pairs(arms: Arms, short: Flags, matches: Integers, together: Flags) -> Iterator[_Pattern]:
    signs = _signs(arms)
    orders = np.sign(signs[:, 0::2] - signs[:, 1::2]) * short
    if not short.any():
        raise _refusal("every arm is held for several blocks. Make each hold one block, cut into slices")
    never_changes = not ((orders.min(axis=1) < 0) & (orders.max(axis=1) > 0)).any()
    if never_changes and orders.any(axis=0).sum() >= MIN_PAIRS:
        words = "the arms strictly alternate, so any trend or cycle would look like an effect"
        yield _Pattern(0.5 ** (int(np.abs(orders).sum(axis=1).max()) - 1), words)
    tosses = np.vstack([orders[np.unique(matches)] * ~together, np.sign(orders.sum(axis=0)) * together])
    yield from _patterns(
        tosses, "the order within pairs seems not to be tossed", "pair", "ran treatment first"
    )


def _patterns(
    tosses: Floats, problem: str, unit: str, heads: str, lost: int = 0, lax: float = 0.0
) -> Iterator[_Pattern]:
    """What is unlikely in these rows of 1, -1 and 0 (unknown). Loss may explain an imbalance.

    The chance `lax` is enough for long runs of one arm and for an exact cycle, and all other lags share it.
    """
    known = np.abs(tosses)
    for lag in range(min(MAX_LAG, tosses.shape[1] - 1) + 1):
        if lag:
            count = int(np.einsum("ij,ij", known[:, lag:], known[:, :-lag]))
            excess = int(np.einsum("ij,ij", tosses[:, lag:], tosses[:, :-lag]))
            unexplained, what = abs(excess), f"repeat the one {f'{lag} ' * (lag > 1)}before"
        else:
            count, excess = int(known.sum()), int(tosses.sum())
            unexplained, what = max(abs(excess) - lost, 0), heads
        chance = 2 * float(bdtr((count - unexplained) // 2, count, 0.5)) if count else 1.0
        near = UNBROKEN_CHANCE if unexplained == count or not lag else NEAR_CHANCE
        as_planned = (lag == 1 and excess > 0) or excess == count >= lag > 0
        own_lax = lax if as_planned else lax / tosses.shape[1]
        far = NEAR_CHANCE if excess == count >= lag else FAR_CHANCE
        if chance < max(near if lag <= NEAR_LAGS else far, own_lax):
            share = f"{(count + excess) / 2 / count:.0%} of the {unit}s {what}"
            yield _Pattern(chance, f"{problem}: {share}, where a fair coin gives half")


def _trend(tosses: Floats, problem: str, least_chance: float) -> Iterator[_Pattern]:
    """One arm came mostly after the other, as in a rollout."""
    known = np.abs(tosses)
    blocks = np.arange(tosses.shape[1])
    times = (blocks - ratio(known @ blocks, known.sum(axis=1))[:, None]) * known
    lean = float((times * tosses).sum() / (np.linalg.norm(times) or 1))
    if (chance := math.erfc(abs(lean) / math.sqrt(2))) < least_chance:
        yield _Pattern(chance, f"{problem}: treatment came mostly {'late' if lean > 0 else 'early'}")


def _signs(arms: Arms) -> Floats:
    return np.where(arms == NO_ARM, 0.0, 2.0 * arms - 1)


def _matches(arms: Arms) -> Integers:
    """Clusters that mostly agree, or mostly disagree, shared a coin. Each gets the number of the first."""
    signs = _signs(arms)
    alike = np.abs(signs @ signs.T) > 0.75 * (np.abs(signs) @ np.abs(signs).T)
    return np.asarray((alike | np.eye(len(arms), dtype=bool)).argmax(axis=1), np.int64)


def _flat(arms: Arms) -> Flags:
    """By cluster and pair: both blocks are known to have run one arm."""
    return np.asarray((arms[:, 0::2] == arms[:, 1::2]) & (arms[:, 0::2] != NO_ARM))


def _find_rounds(arms: Arms) -> tuple[Round, ...] | None:
    """A grid of rounds whose holds explain every flat pair. None if there is none."""
    if not _flat(arms).any():
        return ()
    blocks = arms.shape[1]
    for hold, start, period in _likely_grids(arms):
        rounds = [Round(at, hold) for at in range(start - period, blocks, period) if at > -2 * hold]
        unexplained = _flat(arms)
        for each in rounds:
            pairs = slice(max(each.start, 0) // 2, each.blocks.stop // 2)
            unexplained[_held_signs(arms, each) != 0, pairs] = False
        whole = any(each.start >= 0 and each.blocks.stop <= blocks for each in rounds)
        # A file may end in its first round, but then short pairs came before that.
        if not unexplained.any() and (whole or not _flat(arms[:, : 2 * MIN_PAIRS]).any()):
            return tuple(each for each in rounds if each.start >= 0 and _held_signs(arms, each).any())
    return None


def _without_ramp(arms: Arms) -> Arms:
    """Clusters may sit out the first pair on control, while others meet the treatment."""
    waiting = (arms[:, :2] == 0).all(axis=1) & (arms[:, 2:4] != NO_ARM).any()
    if not (waiting.any() and (arms[:, :2] != 0).any()):
        return arms
    arms = arms.copy()
    arms[waiting, :2] = NO_ARM
    return arms


def _fleet_rounds(arms: Arms) -> tuple[Round, ...] | None:
    """Rounds of any lengths that hold the whole fleet. None if they do not explain every flat pair."""
    signs = np.sign(_signs(arms).sum(axis=0))
    flipping = (arms[:, 0::2] + arms[:, 1::2] == 1).any(axis=0)
    flat = np.flatnonzero(_flat(arms).any(axis=0))
    stretch = np.cumsum(flipping)[flat]
    runs = np.split(flat, np.flatnonzero((np.diff(signs[2 * flat]) != 0) | (np.diff(stretch) != 0)) + 1)
    spans, rounds = [(2 * int(run[0]), 2 * int(run[-1]) + 2) for run in runs], list[Round]()
    while spans:
        (start, stop), *spans = spans
        if spans and not flipping[start // 2 : spans[0][0] // 2].any():
            (resumed, end), *spans = spans
            holds = {middle: max(middle - start, end - middle) for middle in range(stop, resumed + 1, 2)}
            tried = [
                Round(middle - holds[middle], holds[middle])
                for middle in sorted(holds, key=holds.__getitem__)
            ]
            # The default schedule's longest hold is on treatment, and follows rounds that were tossed.
            if rounds and signs[start] > 0 and stop - start > end - stop:
                tried.append(Round(start, stop - start, 2 * stop - start - end))
        elif spans or flipping[start // 2 :].any():
            tried = [Round(-stop, stop)] * (not start)
        else:
            tried = [Round(start, max(arms.shape[1] - start, MIN_HOLD))]
        fits = (
            each
            for each in tried
            if each.hold >= MIN_HOLD
            and not flipping[max(each.start, 0) // 2 : each.blocks.stop // 2].any()
            and np.ptp(held := _held_signs(arms, each)) < 2
            and held.any()
        )
        if (found := next(fits, None)) is None:
            return None
        rounds.append(found)
    return tuple(each for each in rounds if each.start >= 0)


def _likely_grids(arms: Arms) -> Iterator[tuple[int, int, int]]:
    """Hold lengths, first starts, and the blocks from one start to the next.

    Lost blocks only ever shorten a run of flat pairs.
    """
    flat = _flat(arms)
    between = ~(arms[:, 0::2] + arms[:, 1::2] == 1) | (arms[:, 0::2] == NO_ARM) | (arms[:, 1::2] == NO_ARM)
    lengths: Counter[int] = Counter()
    middles: list[int] = []
    for row, flats, open_pairs in zip(arms, flat, between, strict=True):
        at = np.flatnonzero(flats)
        arm, stretch = row[2 * at], np.cumsum(~open_pairs)[at]
        ends = np.flatnonzero((np.diff(arm) != 0) | (np.diff(stretch) != 0))
        if len(at):
            lengths.update((at[np.append(ends, -1)] - at[np.append(0, ends + 1)] + 1).tolist())
        middles += (2 * at[ends + 1][np.diff(at)[ends] == 1]).tolist()
    common = [length for length, _ in lengths.most_common(3)]
    gaps = [gap for gap, _ in Counter(np.diff(np.unique(middles)).tolist()).most_common(2)]
    first_flat = 2 * int(flat.any(axis=0).argmax())
    # The last length is for a file that ends inside its first hold, or inside the second hold of a round.
    after = [middle - first_flat for middle in sorted(middles)[:1]] or [
        max(arms.shape[1] - first_flat, MIN_HOLD)
    ]
    for hold in dict.fromkeys((*(2 * pairs for pairs in (*common, max(lengths), max(lengths) + 1)), *after)):
        if hold < MIN_HOLD:
            continue
        last_gap = [
            2 * int(at) - first_flat
            for at in np.flatnonzero(flat.any(axis=0))
            if 2 * at >= first_flat + 2 * hold
        ][:1]
        for period in dict.fromkeys((2 * hold, *(gap for gap in (*gaps, *last_gap) if gap > 2 * hold))):
            starts = Counter((middle - hold) % period for middle in middles)
            likely = (0, *(at for at, _ in starts.most_common(2)), first_flat % period)
            yield from ((hold, start, period) for start in dict.fromkeys(likely))


def _window(arms: Arms, each: Round) -> Arms:
    before, after = max(-each.start, 0), max(each.blocks.stop - arms.shape[1], 0)
    return np.pad(
        arms[:, max(each.start, 0) : each.blocks.stop], ((0, 0), (before, after)), constant_values=NO_ARM
    )


def _held_signs(arms: Arms, each: Round) -> Floats:
    """By cluster: 1 or -1 if it has a flat pair and every known block fits a hold, else 0."""
    window = _window(arms, each)
    signs = _signs(window)
    fit = signs @ np.repeat([1.0, -1.0], each.holds)
    return np.asarray(np.sign(fit) * (np.abs(fit) == np.abs(signs).sum(axis=1)) * _flat(window).any(axis=1))


def _filled(arms: Arms, rounds: tuple[Round, ...], together: Flags) -> Arms:
    """With the arm that each lost block must have had, between a cluster's first pair and its last."""
    first, second = arms[:, 0::2], arms[:, 1::2]
    known = (first != NO_ARM) | (second != NO_ARM)
    present = np.maximum.accumulate(known, axis=1) & np.maximum.accumulate(known[:, ::-1], axis=1)[:, ::-1]
    filled = np.empty_like(arms)
    # Where both blocks are lost, either order will do, since each arm lost one. The fleet's is the likelier.
    fleet = together & ((first == 1) | (second == 0)).any(axis=0)
    filled[:, 0::2] = np.where(first != NO_ARM, first, np.where(second != NO_ARM, second == 0, fleet))
    filled[:, 1::2] = np.where(second != NO_ARM, second, 1 - filled[:, 0::2])
    for each in rounds:
        signs, window = _held_signs(arms, each), _signs(_window(arms, each))
        pattern = np.repeat([1, -1], each.holds)
        if signs.any() and not (window[:, 0::2] * window[:, 1::2] < 0).any():
            # Nobody flipped, so a cluster that lost nearly all of the round was held too.
            fit = np.sign(window @ pattern)
            signs = np.where(fit != 0, fit, signs[np.abs(signs).argmax()])
        filled[signs != 0, each.blocks] = (
            np.outer(signs[signs != 0], pattern[: arms.shape[1] - each.start]) > 0
        )
    filled[~present.repeat(2, axis=1)] = NO_ARM
    return filled
