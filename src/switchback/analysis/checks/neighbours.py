"""The check `neighbours`: in words, what other experiments did to an answer."""

from collections.abc import Iterable

from switchback.analysis.estimates.answer import Answer
from switchback.analysis.inputs.table import Table
from switchback.analysis.report import Check, MetricResult
from switchback.analysis.verdicts.rule import guard_of, verdict_of
from switchback.wire.stamp import Arm

_NAMED = 5
_WAIT = "Let the experiment run. Later holds may tell them apart."
_RUN_ALONE = "Run a new experiment while no other runs on these clusters."
_RUN_APART = "Run a new experiment that starts a day or more from any other."


def check_neighbours(answer: Answer, row: MetricResult, alone: MetricResult) -> Check | None:
    """`alone` is the row as it would be if they were ignored. None if they neither show nor matter."""
    table = answer.biases.table
    standing, otherwise = (
        verdict_of(each) if answer.look.of_primary else guard_of(each, answer.look.final)
        for each in (row, alone)
    )
    lost_its_bound = row.launch.low is None and alone.launch.low is not None
    if standing in ("undecided", "unproven") and (standing != otherwise or lost_its_bound):
        names = _named(table, [*answer.neighbours, *_most_alike(table)])
        elsewhere = any(each.elsewhere and each.name in answer.neighbours for each in table.neighbours)
        where = "through something that their clusters share" if elsewhere else "on the same clusters"
        finding = f"Its effect on {row.name} cannot be told from that of {names}, {where}."
        step = _RUN_APART if elsewhere else _RUN_ALONE
        return Check("neighbours", table.doubt, finding, _WAIT if table.running else step)
    if not answer.neighbours:
        return None
    finding = f"The answer allows for {_named(table, answer.neighbours)}, whose arms may move {row.name} too."
    return Check("neighbours", "passed", finding, bears=True)


def _most_alike(table: Table) -> list[str]:
    """All the neighbours, from the one whose arms go most with ours, or most against them."""
    ours = (table.schedule.arms == Arm.TREATMENT).mean(axis=0)
    ranked = sorted(table.neighbours_treated, key=lambda each: -abs(each[1] @ (ours - ours.mean())))
    return [name for name, _ in ranked]


def _named(table: Table, names: Iterable[str]) -> str:
    distinct, hidden = dict.fromkeys(names), {each.name for each in table.neighbours if each.hidden}
    if not (shown := [name for name in distinct if name not in hidden][:_NAMED]):
        return "another team's experiment" if len(distinct) == 1 else "experiments of other teams"
    more = f" and {len(distinct) - len(shown)} more" if len(distinct) > len(shown) else ""
    return f"the experiment{'s' * (len(distinct) > 1)} {', '.join(shown)}{more}"
