"""No verdict on seconds that were added to milliseconds. Each seal says in which units its sources sent."""

from collections import defaultdict

import numpy as np

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Table
from switchback.analysis.verdicts.checklist import PASSED, Finding

_STEP = (
    'Name one unit, as in NAME_seconds, or give a histogram or a gauge a unit such as "ms", and run again.'
)


def check_units(panel: Panel, table: Table) -> Finding:
    assert table.kept is not None
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)
    clusters = defaultdict[str, dict[str, str]](dict)
    for pairs, where in panel.units(table.clusters, blocks):
        if len(found_in := np.flatnonzero((where * table.kept).any(axis=1))):
            for metric, unit in pairs:
                clusters[metric].setdefault(unit, table.clusters[found_in[0]])
    reasons = {
        metric: f"{metric} came in {', and in '.join(f'{unit} from {its[unit]}' for unit in sorted(its))}."
        for metric, its in sorted(clusters.items())
        if len(its) > 1 and metric in table.series
    }
    if not reasons:
        return PASSED
    cause = f"the sources of {' and '.join(reasons)} use different units"
    return Finding(objection="voids", cause=cause, reasons=tuple(reasons.values()), next_steps=(_STEP,))
