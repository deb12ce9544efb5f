"""Whether a clear effect lasts, in a run whose opening has measured the direct effect.

1. The effect must be clear. The direct effect shows that, and shares no noise with the holds, so verdicts on
   no effect are rare. A gain may also show in the fleet's own flips, as one through something shared does.
   A loss may not, since an incident in a hold could pass for it.
2. The holds are asked one question: is the wary answer clear of zero, and at least half of the direct effect?
   They are asked on whole days, once rare harm has had its time, and at the planned end. So looking more
   often adds no error.
3. Most of the error is spent on the day when an effect like the direct one should be plain, or at the planned
   end if that is sooner. All days together pass a gain that is wholly taken back in about 8% of runs.
4. What one day has shown stands until an answer crosses zero.
"""

import math

from switchback.analysis.checks.rare_harm import waited_blocks
from switchback.analysis.estimates.answer import Answer
from switchback.analysis.estimates.long_run_effect import Holds
from switchback.analysis.estimates.settling import Settled
from switchback.analysis.report import Interval
from switchback.analysis.verdicts.lasting import (
    CLEAR,
    CLEAR_BESIDE_ALL,
    Biased,
    as_range,
    in_all,
    steady_lead,
    times_asked,
)

DIRECT_CLEAR = 1.65
"""In standard errors."""
WITHIN_REACH = 0.8
"""Of the wary answer's error. The holds could confirm a smaller effect only by luck, such as an incident."""
SHOULDERS = 0.1
"""An incident's lesser blocks are no spikes, and stay in the fit. They are taken to add this share of it."""
PLAIN, BAR = 2.1, 1.55
"""On the day when the direct effect is the first number of the wary answer's errors, that answer needs the
second. An earlier day needs more by the root of the time."""
LATER = 0.35
"""A later day needs more by this power of it, and by the time itself after the planned end."""


def lasting_range(answer: Answer, holds: Holds, biased: Biased, flips_count: bool) -> Interval:
    """As in `lasting`. Unless the `flips_count`, only the direct effect can make an effect clear."""
    direct, gain = answer.direct, _gain(answer)

    def clear(side: int) -> float:
        least = WITHIN_REACH * holds.now.warily_allowed[0].se
        leads = [side * direct.value - max(direct.reach(DIRECT_CLEAR), least)] if direct else []
        if flips_count and (side == gain or not direct):
            flips = [steady_lead(holds.now, biased, CLEAR, side), side * holds.now.steady.value - least]
            if answer.beside_all:
                flips.append(side * answer.beside_all[0].value - answer.beside_all[0].reach(CLEAR_BESIDE_ALL))
            leads.append(min(flips))
        return max(leads, default=-math.inf)

    every = (holds, *filter(None, answer.beside.with_rival))
    lasts = (as_range(*(_lead(answer, each, biased, side) for side in (1, -1))) for each in every)
    return in_all([as_range(clear(1), clear(-1)), *lasts])


def _gain(answer: Answer) -> int:
    table = answer.biases.table
    return 1 if table.series[table.primary].metric.better == "higher" else -1


def _lead(answer: Answer, holds: Holds, biased: Biased, side: int) -> float:
    """How much smaller an effect of this sign could have been, and still be shown to last."""
    table, direct = answer.biases.table, answer.direct.value if answer.direct else 0.0
    unseen = min(side * answer.unseen_in_washouts, 0)
    waited, planned = waited_blocks(table), 2 * table.blind_pairs

    def lead_in(settled: Settled, z: float) -> float:
        spikes = (settled.stalls if side == _gain(answer) else None) or settled.spikes
        shoulders = SHOULDERS * max(side * settled.spikes.effect.value, 0)
        answers = (biased(each.plus(spikes.against(side)), side) for each in settled.warily_allowed)
        return min(side * each.value - each.reach(z) for each in answers) + unseen - shoulders

    def bar(settled: Settled, blocks: int) -> float:
        root = PLAIN * settled.warily_allowed[0].se / abs(direct) if direct else math.inf
        plain = min(max(blocks * min(root, planned) ** 2, waited), planned)
        return BAR * max(math.sqrt(plain / blocks), math.pow(blocks / plain, LATER), blocks / planned)

    days = (round(each * holds.horizon) for each in times_asked(holds.blocks / holds.horizon + 1))
    asked = {each for each in (*(day for day in days if day >= waited), planned) if each <= holds.blocks}
    standing, lead = lead_in(holds.now, 0), -math.inf
    for blocks in sorted(asked, reverse=True):
        if lead > 0 or (standing <= 0 and blocks < holds.blocks):
            break
        if then := holds.after(blocks):
            half_is_left = side * (2 * then.warily_allowed[0].value - direct)
            lead = max(lead, min(lead_in(then, bar(then, blocks)), half_is_left, standing))
    return lead
