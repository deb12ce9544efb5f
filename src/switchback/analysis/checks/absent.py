"""How many values treatment may lack, whether they were invalid, skipped or never recorded.

Failures are what goes unmeasured, so each is taken to have been a disaster, however alike the others are.
"""

from switchback.analysis.checks.loss_under_load import disaster
from switchback.analysis.checks.outlasting import TAIL_SHARE
from switchback.analysis.estimates.measure import TOLERANCE, Measure
from switchback.wire.stamp import Arm

LARGE_SHIFT = 0.01
"""So many requests that one arm lacks may be failures that nobody recorded, whatever the effect."""


def bearable_share(measure: Measure, ahead: Arm = Arm.TREATMENT) -> float:
    """So small a share of disasters could move neither the mean nor a quantile by enough to matter."""
    harm = disaster(measure)
    tails = (TAIL_SHARE * min(q, 1 - q) for q in measure.series.metric.quantiles)
    return min(LARGE_SHIFT, room_of(measure, ahead) / harm if harm else LARGE_SHIFT, *tails)


def room_of(measure: Measure, ahead: Arm = Arm.TREATMENT) -> float:
    """A bias in this arm's favour that is too small to matter. It never grows as that arm does worse."""
    lead = harm_of(measure) * (1 if ahead == Arm.CONTROL else -1)
    margin = measure.harm_margin if measure.guardrails else 0.0
    return max(TOLERANCE * lead, margin + min(lead, 0), measure.effect.se / 2)


def harm_of(measure: Measure) -> float:
    """The effect on the mean, which is above zero if treatment is worse."""
    return measure.effect.value * (1 if measure.series.metric.better == "lower" else -1)
