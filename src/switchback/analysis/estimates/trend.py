"""The primary metric's estimate as it stood at earlier looks."""

import numpy as np

from switchback.analysis.estimates.intervals import MIN_PAIRS, Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Table
from switchback.analysis.report import PastLook
from switchback.analysis.verdicts.verdict import order_is_confounded

MAX_LOOKS = 24


def past_looks(table: Table) -> list[PastLook]:
    """Evenly spaced, up to and with the present one."""
    if table.pairs < MIN_PAIRS:
        return []
    looks = []
    for pairs in np.unique(np.linspace(MIN_PAIRS, table.pairs, MAX_LOOKS).round().astype(int)).tolist():
        measure = Measure(table.first(pairs), table.primary)
        if measure.enough:
            look = Look(final=measure.table.stage == "planned_end")
            look = look.unbounded() if order_is_confounded(measure) else look
            looks.append(PastLook(pairs, look.interval(measure.effect)))
    return looks
