"""What setting aside the hours of an incident may do to a verdict.

Whoever chooses the hours after seeing them can pick treatment's worst. So a verdict for shipping that only
the set-aside gives must also stand without twice as many of treatment's best hours, for the primary
metric and for each guardrail that it cleared. As many would undo the shift, but cutting both tails also
narrows the interval. `harmful` and `worse` are never cleared.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import replace

import numpy as np

from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Flags, Floats, Integers, Table
from switchback.analysis.report import SET_ASIDE, SHIPPABLE, Answer, BothAnswers, MetricResult, Verdict
from switchback.analysis.verdicts.checklist import PASSED, Case, Finding
from switchback.analysis.verdicts.guardrails import CLEARED
from switchback.analysis.verdicts.headline import amount, signed
from switchback.schedule.versions import ExperimentRecord

Judge = Callable[[Collection[int]], tuple[Case, Table]]
"""The case without these pairs, and the table that they are from."""


def weigh_set_asides(record: ExperimentRecord, judge: Judge) -> Case:
    """The numbers to judge, with their check."""
    whole, table = judge(())
    first = table.first_block // 2
    run, grid = set(range(first, first + table.pairs)), record.experiment
    spans = [(each, run.intersection(each.pairs(grid))) for each in record.set_asides]
    if not (spans := [(each, pairs) for each, pairs in spans if pairs]):
        return whole.checked(set_aside=PASSED)
    # Each step is judged, or a later set-aside could clear the harm that an earlier one uncovered.
    answers, aside = [whole], set[int]()
    for _, pairs in spans:
        aside |= pairs
        without, table = judge(aside)
        answers.append(without)
    found, finding = without, PASSED
    notes = [
        f"With every pair, the verdict is {described(whole)}.",
        f"Without the {len(aside):,} set aside, of {table.pairs:,} pairs, it is {described(without)}.",
    ]
    against = [each for verdict in ("harmful", "worse") for each in answers[::-1] if each.verdict == verdict]
    if against and against[0] is not without:
        found = against[0]
        notes.append(f"Setting hours aside never clears `{found.verdict}`, so that verdict stands.")
    elif without.verdict in SHIPPABLE and whole.verdict != without.verdict:
        chosen = [pairs for each, pairs in spans if not each.is_blind(grid)]
        rows = _cleared_by_it(whole, without) if chosen else []
        mirrors = (judge(aside | best_pairs(table, without.verdict, row, chosen))[0] for row in rows)
        mirrored = next((each for each in mirrors if each.verdict != without.verdict), without)
        stands = mirrored is without
        finding = _on_their_word(whole) if stands else _unconfirmed(without, mirrored)
    both = BothAnswers(tuple(sorted(aside)), _answer(whole), _answer(without))
    notes += [SET_ASIDE + each.described(grid) for each, _ in spans]
    return found.with_numbers(set_aside=both).checked(set_aside=replace(finding, notes=tuple(notes)))


def _cleared_by_it(whole: Case, without: Case) -> list[MetricResult]:
    """The primary metric's row, and one for each other metric that stood in the way with every pair."""
    primary, *guardrails = without.numbers.metrics
    clear = {row.name for row in whole.numbers.metrics if row.guard in CLEARED}
    others = {row.metric: row for row in guardrails if row.name not in clear and row.effect is not None}
    return [primary, *(row for name, row in others.items() if name != primary.metric)]


def _on_their_word(whole: Case) -> Finding:
    unseen = f"harm in the hours that were set aside, with which the verdict is {whole.verdict}"
    word = "This rests on the word of whoever set hours aside, that the change did no harm in them."
    return Finding(unseen=(unseen,), reasons=(word,))


def _unconfirmed(without: Case, mirrored: Case) -> Finding:
    reason = (
        "The hours were set aside after they could be seen. Without twice as many of treatment's best "
        f"hours too, the verdict is {described(mirrored)}."
    )
    step = "Let the experiment run." if without.numbers.running else "Run a new experiment."
    cause = "that rests on which hours were set aside"
    return Finding(objection="delays", cause=cause, reasons=(reason,), next_steps=(step,))


def best_pairs(table: Table, verdict: Verdict, row: MetricResult, chosen: list[set[int]]) -> set[int]:
    """For each choice, the two stretches of its length in which this row does most for the verdict.

    Short pairs answer for short pairs, and held ones for held ones, since only those show what lasts.
    """
    measure, first = Measure(table, row.metric), table.first_block // 2
    contrast, compared = measure.contrast, np.asarray(table.schedule.compared.any(axis=0))
    left = contrast.without_arms(measure.values, measure.cells) * measure.counts * (2 * contrast.treated - 1)
    raises = left.sum(axis=0).reshape(-1, 2).sum(axis=1)
    towards_zero = row.primary and verdict != "better"
    upwards = (row.effect or 0) < 0 if towards_zero else row.better == "higher"
    favour = raises if upwards else -raises
    free = np.asarray(contrast.seen.any(axis=0).reshape(-1, 2).any(axis=1))
    best: set[int] = set()
    for kind, length in _lengths(compared, [np.array(sorted(pairs)) - first for pairs in chosen]):
        candidates = np.flatnonzero(free & (compared == kind))
        taken = candidates[_best_stretch(favour[candidates], length)]
        free[taken] = False
        best.update((first + taken).tolist())
    return best


def _lengths(compared: Flags, chosen: list[Integers]) -> Iterator[tuple[bool, int]]:
    for pairs in chosen * 2:
        for kind in (True, False):
            if length := int((compared[pairs] == kind).sum()):
                yield kind, length


def _best_stretch(favour: Floats, length: int) -> slice:
    start = int(np.convolve(favour, np.ones(length), "valid").argmax()) if len(favour) > length else 0
    return slice(start, start + length)


def _answer(case: Case) -> Answer:
    return Answer(case.verdict, case.numbers.effect, case.numbers.low, case.numbers.high)


def described(case: Case) -> str:
    found, verdict = case.numbers, case.verdict
    if verdict == "withheld":
        return "`withheld`"
    if found.effect is None:
        return f"`{verdict}`, with no numbers"
    size = "+" * (found.effect > 0) + amount(found.effect, found.metrics[0].unit)
    ends = (
        "" if found.low is None or found.high is None else f" ({signed(found.low)} to {signed(found.high)})"
    )
    return f"`{verdict}`, with an effect of {size}{ends}"
