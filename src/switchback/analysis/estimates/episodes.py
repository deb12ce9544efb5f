"""An episode of harm late in a hold, which no shape fits.

A restart can cut late harm short, or put it off. What a shape leaves over passes for slow noise, and beside
that much noise no spell is clear, however plain it is to the eye. So here the noise is measured without the
late part of the holds. A spell may also be an incident. It proves no harm, but the answer allows for it.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.spectrum import SeriesFit
from switchback.analysis.inputs.table import Floats

STEPS = 12
"""The most into which the time beyond the horizon is cut. An episode is a few steps in a row."""
LENGTHS = (1, 2, 3, 5, 8)
EPISODE_ERROR = 1e-4
"""That one episode is clear by chance."""
SUSTAINED = 0.5
"""Of an episode's mean harm, which half of its blocks must reach. Less is a brief incident."""


def effect_in_an_episode(
    values: Floats,
    terms: Sequence[Floats],
    nuisances: Sequence[Floats],
    steps: Sequence[Floats],
    worse: int,
    share: float,
) -> Estimate | None:
    """In the worst episode that is clear, if any is. All are by block, and the first of `terms` is the arm.

    Each of `steps` is the share of the fleet that is in that step of its stay. `worse` is the sign of harm.
    `share` is the part of the error that this look may spend.
    """
    if not steps:
        return None
    calm = np.sum(steps, axis=0) < 0.5
    known = np.stack([np.ones(len(values)), *terms, *nuisances], axis=1)
    if calm.sum() <= 2 * known.shape[1]:
        return None
    left = worse * (values - known @ np.linalg.lstsq(known[calm], values[calm])[0])
    in_a_row = (np.sum(steps[at : at + n], axis=0) for n in LENGTHS for at in range(len(steps) - n + 1))
    episodes = [(episode, size) for episode in in_a_row if (size := _sustained(left[episode > 0.5]))]
    if not episodes:
        return None
    model, effects = range(len(terms)), []
    fit = SeriesFit(values, [*terms, *(episode for episode, _ in episodes)], nuisances, model, calm)
    for each, (_, size) in enumerate(episodes, len(terms)):
        slope, effect = (fit.sum_of_slopes([*model, each], summed) for summed in ([each], [0, each]))
        # The fit trusts an episode's edges most, and the true ones lie inside steps. So the median is its
        # size.
        if slope and effect and min(size, worse * slope.value) > slope.half_width(EPISODE_ERROR * share):
            effects.append(replace(effect, value=effect.value - slope.value + worse * size))
    return max(effects, key=lambda each: worse * each.value, default=None)


def _sustained(harm: Floats) -> float:
    """Its median, or 0 if there is none to speak of."""
    median = float(np.median(harm)) if harm.size else 0.0
    return median if median > 0 and median > SUSTAINED * harm.mean() else 0.0
