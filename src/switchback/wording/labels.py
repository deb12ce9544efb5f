"""The words around a breakdown, for the command line and the page."""

from switchback.analysis.report import MIN_PAIRS, Breakdown, LabelValue
from switchback.wording.format import count


def value_name(row: LabelValue) -> str:
    return "(other or none)" if row.value is None else row.value


def shown(breakdown: Breakdown) -> list[LabelValue]:
    """The busiest first, and the other values last if there were any."""
    rows = [row for row in breakdown.values if row.value is not None or any(m.count for m in row.metrics)]
    return sorted(rows, key=lambda row: (row.value is None, -row.metrics[0].count))


def share(row: LabelValue) -> str:
    if row.control_share is None or row.treatment_share is None:
        return "-"
    if row.mix_changed:
        return f"{row.control_share:.1%} to {row.treatment_share:.1%}"
    return f"{(row.control_share + row.treatment_share) / 2:.1%}"


def notes(breakdown: Breakdown) -> list[str]:
    rows = shown(breakdown)
    lines = [
        "These are short-run effects, and the verdict does not come from them. "
        "The intervals allow for the number of values."
    ]
    if rows[-1].value is None and not any(row.metrics[0].count for row in rows[:-1]):
        lines.append(
            f"No value of {rows[0].metrics[0].metric} came with a listed value of {breakdown.label}. "
            "Check how nodes spell them. A metric from an agent's `--hits`, or a gauge, has no labels."
        )
    elif any(row.metrics[0].effect is None for row in rows):
        lines.append(f"A value has numbers once {MIN_PAIRS} short pairs have it in both their blocks.")
    if any(row.mix_changed for row in rows):
        lines.append(
            "Where two shares are given, treatment changes how many requests have that value. Its effect "
            "then compares unlike requests, and may be only that change. The overall effect is not misled."
        )
    if breakdown.pairs_set_aside:
        lines.append(f"This leaves out what was set aside: {count(breakdown.pairs_set_aside, 'pair')}.")
    return lines
