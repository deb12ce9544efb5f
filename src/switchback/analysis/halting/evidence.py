"""How much a suspension says that treatment causes the harm, and how the next one is to be run.

An unrelated incident takes no notice of us. So the evidence is coincidence, in units of log odds:

- The harm ended just after treatment was withdrawn, though it had lasted much longer before.
- It came back just after treatment did, or after the same time on treatment as the last time.
- It keeps coming back soon after treatment does, and stays away for ever longer rests in between.
- It comes and goes without treatment too, but whenever treatment resumes it is back at once: `resumptions`.
- Failing those, it has come several times, and never in a much longer time without treatment.

One such coincidence is common in a fortnight, so evidence adds up over suspensions that look alike. To make
each worth more, the waits grow with the evidence, and are drawn at random so that no clockwork can keep step.
"""

import math
from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.versions import Suspension

ENOUGH = 7.0
"""To halt, for harm to the whole fleet. Harm to a tenth of the traffic has ten times the chances to occur."""
PROMPT, SUSPICIOUS = 0.25, 1.5
"""To stand in the way of shipping: for harm to much of the traffic, and for any."""
MUCH_TRAFFIC = 0.1
PER_TRY = 1.25
"""What each later incident takes off, since it is one more chance of a coincidence."""
REFUTED = 4.0
"""What harm without treatment takes off."""
PROMPT_RETURN = 1.2
MOST_PER_RETURN, MOST_PER_AGE = 3.0, 5.5
SAME_AGE = 3.0
"""Ages within about a twentieth of each other."""
BLUR_US = 15 * SECOND_US
"""Times are known no better than this, since nodes report every ten seconds."""
SLOWEST_RECOVERY_US = 30 * MINUTE_US
LATELY_US = 24 * 60 * MINUTE_US
LOOK_BACK = 4
"""Suspensions, for one that is alike."""
FLIP_US = 5 * MINUTE_US
"""Harm that begins this soon may come from the flip itself, as from a rolling restart."""
APART_US = 60 * MINUTE_US
LEAST_EXPOSED_SHARE = 0.15
SPELLS_TO_REST, HARM_TO_REST_US = 3, 10 * MINUTE_US
REST_PER_AGE, LONGEST_REST_US = 4, 24 * 60 * MINUTE_US
LONGEST_PAST_LIMIT_US = 3 * MINUTE_US
"""A metric that stays past its limit is mostly suspended by then, so a longer spell was hovering."""
PLAIN_WITHIN_US = 75 * SECOND_US
"""A metric that takes longer to show itself past its limit is hovering there, and falls back by chance."""
RETURNS_TO_REST, LONGEST_STREAK_REST_US = 3, 60 * MINUTE_US
ENOUGH_RETURNS = 9.0
"""More than `ENOUGH`, since nothing is taken off for a streak that breaks."""
BACKOFF_WINDOW_US = 6 * 60 * MINUTE_US
LAST_CALM_US, LONGEST_TEST_US = 5 * MINUTE_US, 36 * 60 * MINUTE_US


def lag_us(one: Suspension) -> float:
    """From the withdrawal to the recovery."""
    return math.inf if one.recovered_us is None else one.recovered_us - one.from_us


def age_us(one: Suspension) -> int:
    """The time on treatment before the harm began."""
    return max(one.harmed_us - one.treated_us, 0)


def is_prompt(one: Suspension) -> bool:
    """Whether the harm began with treatment."""
    return age_us(one) <= 2 * BLUR_US


def lasted_us(one: Suspension) -> int:
    """Before the withdrawal. A metric that hovers is suspended at a peak, which would have passed anyway."""
    spell_us = one.from_us - one.harmed_us
    return min(spell_us, LONGEST_PAST_LIMIT_US) if one.trip.rule in ("halt_above", "halt_below") else spell_us


def of_return(treated_us: float, calm_us: float) -> float:
    """The harm stayed away for `calm_us`, of which treatment ran for `treated_us`."""
    return min(math.log(max(calm_us / (treated_us + BLUR_US), 1)), MOST_PER_RETURN)


def of_same_age(one: Suspension, other: Suspension, block_us: int) -> float:
    """Only in holds. Whatever happens at ten past the hour has the same age in every block."""
    ages_us = age_us(one), age_us(other)
    in_one_hold = one.treated_us == other.until_us
    if min(ages_us) < max(0 if in_one_hold else 2 * block_us, MINUTE_US):
        return 0
    chance = math.log((max(ages_us) + BLUR_US) / min(ages_us))
    return min(max(-math.log(chance), 0), MOST_PER_AGE)


def are_alike(one: Suspension, other: Suspension, block_us: int) -> bool:
    """Whether the harm took as long to go, or just as long to come. A cause works at its own pace."""
    if of_same_age(one, other, block_us) >= SAME_AGE:
        return True
    quick_us, slow_us = sorted((lag_us(one), lag_us(other)))
    return slow_us <= min(1.5 * quick_us + 2 * BLUR_US, SLOWEST_RECOVERY_US)


def after_recovery(
    one: Suspension,
    earlier: Sequence[Suspension],
    returned: float,
    spells: float,
    block_us: int,
    crept_us: int = 0,
) -> float:
    """`earlier` are those for the same harm to its witness, and `returned` is from `of_return`.

    It counts for less where there have lately been `spells` of such harm that treatment did not cause.
    It had been growing for `crept_us` before it reached the bar.
    """
    if block_us >= MINUTE_US and one.harmed_us < one.treated_us - BLUR_US:
        return 0  # It was there before treatment was.
    spells += sum(
        not are_alike(one, each, block_us) and each.from_us > one.from_us - LATELY_US for each in earlier
    )
    own = math.log(1 + (crept_us + lasted_us(one)) / max(lag_us(one), BLUR_US)) - math.log(1 + spells)
    other = next((each for each in reversed(earlier[-LOOK_BACK:]) if are_alike(one, each, block_us)), None)
    if other is None or other.relapsed:
        return max(own, 0)
    tries = len(earlier) - earlier.index(other) - (returned >= PROMPT_RETURN)
    recurred = max(returned, of_same_age(one, other, block_us)) - PER_TRY * tries
    return max(own + max(other.evidence + recurred, 0), 0)


def of_numbers(seen: Sequence[Suspension], exposed_share: float) -> float:
    """For harm that has only ever begun in this share of the time. It is slow, but needs no timing at all.

    Incidents come in bursts, so only one after a calm hour counts, and only for so much.
    """
    ends_us = [-math.inf, *(one.recovered_us or one.until_us or math.inf for one in seen)]
    apart = sum(one.harmed_us - end_us >= APART_US for one, end_us in zip(seen, ends_us, strict=False))
    return -math.log(max(exposed_share, LEAST_EXPOSED_SHARE)) * apart


class Streak(NamedTuple):
    """Of suspensions whose harm went at once, stayed away, and came back soon after treatment did.

    It needs no spell to last, so it finds harm that flickers. Each rest is twice the last, and harm that
    takes no notice of treatment soon falls into one.
    """

    length: int = 0
    evidence: float = 0

    @property
    def rest_us(self) -> int:
        """At least, after its latest suspension."""
        if self.length < RETURNS_TO_REST:
            return 0
        return min(2 * MINUTE_US << (self.length - RETURNS_TO_REST), LONGEST_STREAK_REST_US)


def streak_of(suspensions: Sequence[Suspension]) -> Streak:
    """They are for the same harm, and the streak ends with the last."""
    streak, last = Streak(), None
    for one in suspensions:
        if one.confounded:
            continue
        if lag_us(one) > 3 * BLUR_US:
            streak = Streak()
        elif streak.length and last and last.until_us and last.recovered_us and not last.relapsed:
            rested_us, treated_us = last.until_us - last.recovered_us, one.harmed_us - last.until_us
            goes_on = rested_us >= streak.rest_us and -BLUR_US <= treated_us <= FLIP_US
            worth = of_return(max(treated_us, 0), rested_us + treated_us) if streak.rest_us else 0
            streak = Streak(streak.length + 1, streak.evidence + worth) if goes_on else Streak(1)
        else:
            streak = Streak(1)
        last = one
    return streak


def backoff_us(one: Suspension, earlier: Sequence[Suspension]) -> int:
    """The least that a suspension lasts. From the third in six hours, it doubles with each."""
    lately = sum(each.from_us > one.from_us - BACKOFF_WINDOW_US for each in earlier)
    return min(2 * MINUTE_US << (lately - 2), BACKOFF_WINDOW_US) if lately >= 2 else 0


def rest_us(seen: Sequence[Suspension]) -> float:
    """How long to give such harm to come without treatment. That evidence costs time, but no failures."""
    harm_us = sum(one.recovered_us - one.harmed_us for one in seen if one.recovered_us)
    if len(seen) < SPELLS_TO_REST or harm_us < HARM_TO_REST_US or age_us(seen[-1]) < FLIP_US:
        return 0
    wanted_us = max(REST_PER_AGE * sum(map(age_us, seen)) / len(seen), 2 * APART_US)
    return wanted_us if wanted_us <= LONGEST_REST_US else 0


def is_suspect(total: float, share: float, explained: int) -> bool:
    """In a run that has had many unrelated incidents, one that ended as we withdrew is to be expected."""
    least = PROMPT if share >= MUCH_TRAFFIC else SUSPICIOUS - math.log(share)
    return total >= least + math.log(1 + explained)


def follows_flips(one: Suspension) -> bool:
    """Whether its harm came with treatment, and lasted for longer than withdrawing took to end it.

    So it is not one that any flip causes, and that passes by itself.
    """
    lasted = one.from_us - one.harmed_us > lag_us(one)
    return is_prompt(one) and lasted and one.evidence >= SUSPICIOUS


def patience_us(earlier: Sequence[Suspension], returned: float, flip_us: float, draw: Random) -> float:
    """How long harm that has been seen before must last, so that a passing spell shows itself as one.

    The flip itself may be hurting, for up to `flip_us`, and for as long as the last one did.
    """
    if not earlier:
        return 0
    if returned >= PROMPT_RETURN:
        return min(1.5 * lag_us(earlier[-1]), flip_us)
    quick = [other.evidence for other in earlier[-LOOK_BACK:] if lag_us(other) <= MINUTE_US]
    if not any(quick):
        return 0
    return draw.uniform(1, 2) * MINUTE_US * (1 if max(quick) < 2.5 else 1.5)


def calm_to_resume_us(one: Suspension, draw: Random) -> float:
    """Where each spell is long and may return at once, a longer calm makes fewer of them enough."""
    least_us = min(lag_us(one), LAST_CALM_US) if age_us(one) < FLIP_US else 0
    return draw.uniform(1, 2) * max(30 * SECOND_US * (1 + one.evidence), least_us)


def calm_to_halt_us(one: Suspension, earlier: Sequence[Suspension], block_us: int) -> float:
    """A job that runs every few hours looks like a meltdown, until its next run comes without treatment."""
    period_us = 1.1 * (one.harmed_us - earlier[-1].harmed_us) if earlier else 0
    if any(of_same_age(one, other, block_us) for other in earlier[-LOOK_BACK:]):
        period_us = 1.5 * (one.from_us + lag_us(one) - one.treated_us)
    return min(max(period_us, LAST_CALM_US), LONGEST_TEST_US)
