"""A margin that was meant as a percentage is dropped before anything is judged. See `schedule.shares`."""

import dataclasses

from msgspec.structs import replace

from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Table
from switchback.analysis.verdicts.checklist import Finding
from switchback.schedule.shares import has_doubtful_margin, ways_to_write


def without_false_margins(table: Table) -> tuple[Table, Finding]:
    """Such a metric then has the default, which is safe whichever percentage was meant."""
    series, remarks, notes = dict(table.series), [], []
    for name, each in table.series.items():
        if has_doubtful_margin(name, each.metric) and Measure(table, name).events.are_fractions:
            series[name] = dataclasses.replace(each, metric=replace(each.metric, margin=None))
            remarks.append(f"The margin = {each.metric.margin:g} for {name} was ignored, as that is a share.")
            notes.append(f"{name} is judged as if it had no margin. {ways_to_write(each.metric)}")
    finding = Finding(remark=" ".join(remarks), notes=tuple(notes))
    return dataclasses.replace(table, series=series) if notes else table, finding
