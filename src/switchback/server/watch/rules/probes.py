"""The sequential test that halts: does harm follow treatment when we choose the moment at random?

After a harm has gone, treatment resumes at an instant drawn evenly from a window. We bet that the harm
comes back after as long on treatment as before. The payoff is how well the true instant explains the next
harm, over how well the window's instants do on average. Harm that ignores treatment would have come at the
same time whatever we drew. So its mean payoff is 1, whether it comes in bursts, by the clock or at random.

Each harm stakes a part of one unit, and each probe multiplies what is riding on that harm by its payoff. By
Ville's inequality, fair bets reach 1 / FALSE_HALTS with a chance of at most FALSE_HALTS in a whole run, for
each signal and arm.

Two payoffs rest on an assumption and not on the draw. They are for harm that is too slow or too costly to
probe often: `of_scheduled_return` and `of_recovery`.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist, fmean, pstdev
from typing import Literal

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.suspensions import FIRST_STAKE as FIRST_STAKE
from switchback.schedule.suspensions import Probe, Suspension
from switchback.schedule.suspensions import is_promising as is_promising
from switchback.spans import Span, Spans, length

FALSE_HALTS = 0.01
BLUR_US = 15 * SECOND_US
"""Times are known no better than this, since nodes report every ten seconds."""
ALIKE_SIZES, ALIKE_AGES, ALIKE_SHARES = 1.5, 3, 4
"""Two harms that differ by more than such a factor are not the same harm."""
SHORTEST_WINDOW_US, LONGEST_WINDOW_US = 90 * SECOND_US, 48 * 60 * MINUTE_US
LASTING_US = 2 * MINUTE_US, 30 * MINUTE_US
"""A recovery is bet on after the first, and counts for no more than the second."""
MOST_SCHEDULED = 20
_OFFSET_US, _ROUGHLY = MINUTE_US, 0.45
"""Ages are compared by their logarithms, after adding the first. The second is a wide spread of those."""


def age_us(one: Suspension) -> int:
    """The time on treatment before the harm began."""
    return max(one.harmed_us - one.treated_us, 0)


def lag_us(one: Suspension) -> float:
    """From the withdrawal to the recovery."""
    return math.inf if one.recovered_us is None else one.recovered_us - one.from_us


def is_prompt(one: Suspension) -> bool:
    """Whether the harm began with treatment."""
    return age_us(one) <= 2 * BLUR_US


def is_beside_a_fault(one: Suspension) -> bool:
    """Such harm comes anyway, and refutes nothing. We ask only whether treatment brings it at once."""
    return one.probe.comes_anyway and is_prompt(one)


def keeps_no_time(earlier: Sequence[Suspension]) -> bool:
    """It has gone at once four times, and its returns have proved nothing. So the withdrawal is the probe."""
    went = [lag_us(one) <= BLUR_US and not (one.probe.comes_anyway or one.confounded) for one in earlier[-4:]]
    return (
        sum(went) == 4
        and (earlier[-1].probe.erratic or len(earlier[-1].probe.ages_us) < 3)
        and not all(age_us(one) <= _OFFSET_US for one in earlier[-4:])
    )


def is_familiar(one: Suspension, others: Sequence[Suspension]) -> bool:
    """Two harms of about its size, or greater, have been tested and dismissed."""
    same = (each for each in others if (each.trip, each.arm, each.stage) == (one.trip, one.arm, "dismissed"))
    return sum(not each.unreported and each.probe.size * ALIKE_SIZES >= one.probe.size for each in same) >= 2


def is_proven(one: Suspension) -> bool:
    return one.probe.odds * FALSE_HALTS >= 1 and len(one.probe.ages_us) > 1 and not one.confounded


class Forecast:
    """Of the next age: half that it is as exact as the last three were, and half that it is roughly so."""

    def __init__(self, ages_us: Sequence[int], only_roughly: bool = False) -> None:
        logs = [math.log(each + _OFFSET_US) for each in ages_us[-3:]]
        self._middle = fmean(logs)
        exactly = min(max(1.5 * pstdev(logs), BLUR_US / 2 / math.exp(self._middle)), _ROUGHLY)
        spreads = [_ROUGHLY] if only_roughly else [_ROUGHLY, exactly]
        self._parts = [NormalDist(self._middle, spread) for spread in spreads]

    def admits(self, age_us: float) -> bool:
        return abs(math.log(age_us + _OFFSET_US) - self._middle) <= math.log(ALIKE_AGES)

    def density(self, age_us: float) -> float:
        return fmean(part.pdf(math.log(age_us + _OFFSET_US)) for part in self._parts) / (age_us + _OFFSET_US)

    def chance(self, least_us: float, most_us: float) -> float:
        low, high = (math.log(max(each, 0) + _OFFSET_US) for each in (least_us, most_us))
        return fmean(part.cdf(high) - part.cdf(low) for part in self._parts)

    @property
    def width_us(self) -> float:
        return 1 / self.density(math.exp(self._middle) - _OFFSET_US)


def of_return(ages_us: Sequence[int], instants_us: Spans, resumed_us: int, harmed_us: int) -> float:
    """`instants_us` are those that the draw could have given."""
    forecast = Forecast(ages_us)
    chance = sum(forecast.chance(harmed_us - to_us, harmed_us - from_us) for from_us, to_us in instants_us)
    return forecast.density(max(harmed_us - resumed_us, 0)) * length(instants_us) / chance if chance else 1


def of_scheduled_return(ages_us: Sequence[int], stays_us: Sequence[Span], calm_us: int, age_us: int) -> float:
    """The trial was cut short, and the harm came in a later stay. Assumes incidents ignore stays."""
    forecast = Forecast(ages_us, only_roughly=True)
    tries = sum(forecast.chance(0, to_us - from_us) for from_us, to_us in stays_us)
    return min(forecast.density(age_us) * calm_us / max(tries, 1), MOST_SCHEDULED)


def of_recovery(lasted_us: int, at_once: bool, always_has: bool) -> float:
    """Assumes that an incident which has lasted n moments ends in the next with a chance of at most 1 / n."""
    if lasted_us < LASTING_US[0]:
        return 1
    bet = 1 if always_has else 1 / 2
    return 1 - bet + bet * at_once * min(lasted_us, LASTING_US[1]) / BLUR_US


def first_staked(probe: Probe, fell_on: Literal["treatment", "control", "both"]) -> Probe:
    """The first stake rides on the schedule's coin too. It was as likely to put all the clusters that had
    the run's first harm on control, which loses it, as on treatment, which doubles it."""
    probe = staked(probe, Probe(unstaked=1 - FIRST_STAKE * (fell_on == "control")))
    return replace(probe, odds=probe.odds * (1 + (fell_on == "treatment")))


def staked(probe: Probe, last: Probe) -> Probe:
    """`last` is the run's latest for the signal. A harm that dwarfs those before it stakes like a first.

    So does one that is left to run for minutes."""
    weight = probe.share * probe.size**2
    weighed = last.weighed + weight
    stake = last.unstaked * FIRST_STAKE * (weight / weighed if weighed and not probe.erratic else 1)
    return replace(probe, odds=probe.odds + stake, unstaked=last.unstaked - stake, weighed=weighed)


def window_us(one: Suspension) -> int:
    """A longer one makes a return worth more. It costs an experiment time, and saves its users harm."""
    probe, times = one.probe, len(one.probe.ages_us)
    if times < 2 or probe.erratic or (probe.comes_anyway and not is_beside_a_fault(one)):
        return SHORTEST_WINDOW_US
    if one.confounded or not is_promising(probe):
        return SHORTEST_WINDOW_US << (0 if one.confounded else min(times - 1, 3))
    # A costly harm's next return must do. Ages that are near, and not the same, may be so by chance.
    is_unsure = (
        probe.harm_us >= LASTING_US[0] * times and max(probe.ages_us) - min(probe.ages_us) > _OFFSET_US
    )
    decisive_us = (
        3 * Forecast(probe.ages_us, only_roughly=is_unsure).width_us / max(probe.odds * FALSE_HALTS, 1e-9)
    )
    affordable_us = 5 * probe.harm_us + 16 * fmean(probe.ages_us)
    return int(max(min(decisive_us, affordable_us, LONGEST_WINDOW_US), SHORTEST_WINDOW_US))


def fit(tried: Suspension | None, age_us: int) -> float:
    """How well a treatment of this age explains a harm, to rank it among others. It is no evidence."""
    probe = tried.probe if tried else Probe(odds=FIRST_STAKE)
    forecasts = Forecast(probe.ages_us or [0]), Forecast([0])
    return (probe.odds + FALSE_HALTS) * max(each.density(max(age_us, 0)) for each in forecasts)
