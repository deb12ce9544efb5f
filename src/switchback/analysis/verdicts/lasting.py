"""Whether a clear short-run effect lasts, while the launch's interval still holds zero.

Flips measure the short run precisely, so the holds need only choose between two stories: that effect lasts,
or a launch takes all of it back. They are asked on fixed days, so that looking more often adds no error. What
one day has shown then stands until some answer crosses zero, or the effect is no longer clear.
"""

import math
from collections.abc import Callable, Iterator, Sequence

from switchback.analysis.estimates.intervals import FULL_RUN, Estimate
from switchback.analysis.estimates.long_run_effect import Holds
from switchback.analysis.estimates.settling import Settled
from switchback.analysis.report import Interval

FIRST_ASKED, ASKED_EVERY = 6, 2
"""In times to settle, so by default daily from day 3."""
MAIN_ASKING, MAIN_ODDS, MOST_ODDS = 22, 3, 150
"""How much likelier the first story must be. Day 11 spends most of the error, as `rare_harm` lets no gain
pass sooner. Earlier days need the most odds."""
LATER = 3
"""The odds then grow by this power of the time."""
FINAL_ERROR = 0.115
"""The planned end also takes even odds, if every answer is clear of zero with this one-sided error. They
seldom all are, so all looks together pass a taken-back effect in under a tenth of runs."""
SHORT_RUN, SHORTER = 17, 6
"""Below that length, the error falls by this power of it, again since rare harm may not have come."""
CLEAR, CLEAR_AT_THE_END = 2.1, 1.6
"""The short-run effect, in standard errors, which keeps verdicts on no effect rare. Its correlation with the
answers is added, since the holds are no second test as far as they share its noise."""
CLEAR_BESIDE_ALL = 2.5
"""The same for the effect with every neighbour fitted, with a usual correlation added."""

Biased = Callable[[Estimate, float], Estimate]
"""Adds what the fleet's series does not show, for a claim that the effect has this sign."""


def lasting_range(holds: Holds, biased: Biased, final: bool, declared: bool) -> Interval:
    """It excludes zero once an effect has been shown to last. It may lack ends.

    An effect that is larger by the same amount everywhere moves both ends by that much, which `plan` uses.
    If the time to settle is `declared`, the user vouches that no harm takes longer to come.
    """
    rise, fall = (_lead(holds, biased, final, declared, side) for side in (1, -1))
    return Interval(None, *(end if math.isfinite(end) else None for end in (rise, -fall)))


def clear_range(beside_all: Estimate) -> Interval:
    """Several neighbours, none of them clear, can add up to the pattern of our holds."""
    reach = beside_all.reach(CLEAR_BESIDE_ALL)
    return Interval(None, beside_all.value - reach, beside_all.value + reach)


def in_all(ranges: Sequence[Interval]) -> Interval:
    """It excludes zero only if each of them does."""
    lows, highs = [each.low for each in ranges], [each.high for each in ranges]
    low = None if None in lows else min(each for each in lows if each is not None)
    return Interval(None, low, None if None in highs else max(each for each in highs if each is not None))


def _lead(holds: Holds, biased: Biased, final: bool, declared: bool, side: int) -> float:
    """How much smaller an effect of this sign could have been, and still be shown to last."""
    now, length = holds.now, holds.blocks / holds.horizon

    def answers(settled: Settled) -> list[Estimate]:
        spikes = settled.spikes.against(side)
        return [biased(each.plus(spikes), side) for each in settled.allowed]

    def lead_in(settled: Settled, clear: float, odds: float, error: float = 0.5) -> float:
        steady, found = biased(settled.steady, side), answers(settled)
        correlation = steady.se / max(steady.se, *(each.se for each in found[: len(settled.answers)]))
        leads = [side * steady.value - steady.reach(clear + correlation)]
        for each in found:
            needed = math.sqrt(each.less(settled.steady.value).z ** 2 + 2 * math.log(odds))
            leads.append(side * each.value - max(each.reach(needed), each.half_width(2 * error)))
        return min(leads)

    error = FINAL_ERROR * math.sqrt(min(length / FULL_RUN, FULL_RUN / length))
    error *= 1 if declared else min(length / SHORT_RUN, 1) ** SHORTER
    lead = lead_in(now, CLEAR_AT_THE_END, 1, error) if final and length >= FIRST_ASKED else -math.inf
    standing = min(
        side * each.value for each in (now.steady.less(side * now.steady.reach(CLEAR)), *answers(now))
    )
    for asked in sorted(_times_asked(length), key=_odds):
        if lead > 0 or standing <= 0:
            break
        if then := holds.after(round(asked * holds.horizon)):
            lead = max(lead, min(lead_in(then, CLEAR, _odds(asked)), standing))
    return lead


def _odds(asked: int) -> float:
    return MOST_ODDS if asked < MAIN_ASKING else min(MAIN_ODDS * (asked / MAIN_ASKING) ** LATER, MOST_ODDS)


def _times_asked(length: float) -> Iterator[int]:
    asked = FIRST_ASKED
    while asked <= length * (1 + 1e-9):
        yield asked
        asked += ASKED_EVERY if asked < FULL_RUN else asked // 4
