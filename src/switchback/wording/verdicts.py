"""How a verdict's parts read: each metric's standing, the evidence, and which numbers not to trust.

A row's badge rests on the very interval that the row shows, which is that of `as_shown`. So a guardrail has
one worst case, and the first line gives the same one.
"""

from typing import NamedTuple

from msgspec.structs import replace

from switchback.analysis.report import (
    IF_HALTED,
    SHIP,
    Check,
    Interval,
    LabelEffect,
    MetricResult,
    Results,
    Verdict,
)
from switchback.analysis.verdicts.amounts import amount, most_harm, size_of
from switchback.analysis.verdicts.amounts import as_shown as as_shown
from switchback.schedule.versions import ExperimentRecord
from switchback.wording.format import count, label, number, signed

WITHHELD = "Not to be trusted: a check failed."
OVERRULED = "These are the short blocks, which the long holds overruled."


class Standing(NamedTuple):
    tone: str
    """The verdict whose colour it takes."""
    label: str


class LeftOut(NamedTuple):
    first_block: int
    end_block: int
    why: str


def is_withheld(results: Results, row: MetricResult) -> bool:
    """Harm stands whatever a check doubts."""
    return row.verdict == "withheld" or (results.verdict == "withheld" and row.verdict != "harmful")


def standing(results: Results, row: MetricResult) -> Standing:
    """No row may look like a reason to ship while the verdict as a whole is open."""
    if is_withheld(results, row):
        return Standing("withheld", "Withheld")
    if row.verdict == "harmful":
        return Standing("harmful", "Harmful")
    if not row.primary:
        return _of_guardrail(results, as_shown(row))
    if results.verdict == "undecided" and row.verdict in ("better", "no_difference"):
        guarded = any(each.guard in ("unproven", "coarse", "blind") for each in results.metrics)
        return Standing("undecided", f"{label(row.verdict)} by itself" if guarded else "Undecided")
    if results.headline.startswith(SHIP + IF_HALTED):
        return Standing("undecided", f"{label(row.verdict)}, but halted")
    if results.only_so_far:
        return Standing("undecided", f"{label(row.verdict)} so far")
    return Standing(row.verdict, label(row.verdict))


def listed(verdict: Verdict, headline: str) -> Standing:
    """The same for a list of experiments, which has only their first lines."""
    if verdict == "better" and not headline.startswith(SHIP):
        return Standing("undecided", "Better so far")
    if headline.startswith(SHIP + IF_HALTED):
        return Standing("undecided", f"{label(verdict)}, but halted")
    return Standing(verdict, label(verdict))


def _of_guardrail(results: Results, row: MetricResult) -> Standing:
    if row.low is None or row.high is None:
        return Standing("undecided", "Undecided")
    least, most = (row.low, row.high) if row.better == "lower" else (-row.high, -row.low)
    if row.guard == "unproven" and row.margin is not None and 0 < least <= row.margin < most:
        return Standing("worse", "Worse, maybe past its margin")
    if least > 0:
        return (
            Standing("suspect", "Worse, within its margin")
            if row.guard == "safe"
            else Standing("worse", "Worse")
        )
    if row.inferred:
        return Standing("undecided", "Mostly absent")
    if row.guard == "safe":
        better = most < 0 and results.verdict != "undecided"
        return Standing("better", "Better") if better else Standing("no_difference", "Within its margin")
    if row.guard == "bounded":
        return Standing("undecided", f"At most {most_harm(row)} worse")
    if row.guard == "blind":
        return Standing("undecided", "Undecided")
    if row.launch.low is None:
        return Standing("undecided", "Short run only")
    if row.guard == "unproven" and most <= (row.tolerated or 0):
        return Standing("undecided", "Too early to tell")
    return Standing("undecided", "Too coarse to tell" if row.guard == "coarse" else "Harm not ruled out")


def in_table(row: MetricResult) -> MetricResult:
    """As shown, but with no range in percent where that would contradict "within its margin".

    The rule goes by the metric's units. A range in percent has control's error too, so it can pass a margin
    that the metric keeps.
    """
    row = as_shown(row)
    if row.guard != "safe" or row.margin is None or not row.control:
        return row
    worst = row.relative.high if row.better == "lower" else -(row.relative.low or 0)
    passes = (worst or 0) > row.margin / abs(row.control)
    return replace(row, relative=Interval(row.relative.effect)) if passes else row


def margin_of(row: MetricResult) -> str:
    """Such as `0.75 ms (1%)`. Empty if it has none."""
    if row.margin is None:
        return ""
    size = size_of(row, row.margin)
    if not row.control or as_shown(row).relative.effect is None:
        return size
    return f"{size} ({amount(100 * row.margin / abs(row.control), digits=2)}%)"


def in_points(row: MetricResult) -> MetricResult:
    """For a table: a rate's effect and its ends, in percentage points. Any other row is as it was."""
    if not row.is_share:
        return row
    effect, low, high = (each and 100 * each for each in (row.effect, row.low, row.high))
    return replace(row, effect=effect, low=low, high=high, unit="points")


def control_of(row: MetricResult) -> str:
    if row.is_share and row.control is not None:
        return f"{number(100 * row.control)}%"
    return number(row.control, row.unit)


def effect_sentence(row: MetricResult) -> str:
    row = in_points(as_shown(row))
    ends = f", from {signed(row.low)} to {signed(row.high)}" * (row.low is not None)
    return f"Effect on {row.name}: {signed(row.effect, row.unit)}{ends}. That is treatment minus control."


def doubts(results: Results) -> list[tuple[MetricResult, Check]]:
    """Every metric's checks that did not pass, the failed ones first. One that they share is given once."""
    found: dict[tuple[str, str], tuple[MetricResult, Check]] = {}
    for row in results.metrics:
        for check in row.checks:
            if check.status in ("failed", "suspect") or (row.primary and check.status == "untested"):
                found.setdefault((check.name, check.finding), (row, check))
    return sorted(found.values(), key=lambda each: each[1].status)


def warning_on(results: Results, part: MetricResult | LabelEffect) -> str:
    """For any view of that metric's short blocks: by time, by cluster or by label. Empty if there is none."""
    for row in results.metrics:
        if (row.metric, row.statistic) == (part.metric, part.statistic):
            return WITHHELD if is_withheld(results, row) else OVERRULED if _is_overruled(row) else ""
    return ""


def _is_overruled(row: MetricResult) -> bool:
    if row.basis != "long_holds" or (short := row.short_blocks.effect) is None or row.effect is None:
        return False
    outside = row.low is not None and row.high is not None and not row.low <= short <= row.high
    return outside or short * row.effect < 0


def _why_earlier(results: Results) -> str:
    return "before the winner's own test" if results.winner else "before an edit"


def left_out(results: Results) -> list[LeftOut]:
    """The sealed blocks that the numbers do not use."""
    spans = []
    if results.seals and results.seals.first_block:
        spans.append(LeftOut(0, results.seals.first_block, _why_earlier(results)))
    for pair in pairs_left_out(results):
        why = "with lost blocks" if pair in results.lost_pairs else "set aside"
        if spans and spans[-1][1:] == (2 * pair, why):
            spans[-1] = spans[-1]._replace(end_block=2 * pair + 2)
        else:
            spans.append(LeftOut(2 * pair, 2 * pair + 2, why))
    return spans


def pairs_left_out(results: Results) -> list[int]:
    """Apart from those in which treatment was suspended."""
    return sorted({*pairs_set_aside(results), *results.lost_pairs})


def pairs_set_aside(results: Results) -> tuple[int, ...]:
    """None are, if the verdict is one that setting hours aside cannot clear."""
    both = results.set_aside
    return both.pairs if both and both.without.effect == results.effect else ()


def reasons_set_aside(record: ExperimentRecord, block: int) -> list[str]:
    return [each.reason for each in record.set_asides if block // 2 in each.pairs(record.experiment)]


def omissions(results: Results) -> str:
    """It goes under the headline. Empty if nothing is left out."""
    parts = []
    if results.seals and results.seals.first_block:
        parts.append(f"the {count(results.seals.first_block, 'block')} {_why_earlier(results)}")
    if aside := len(pairs_set_aside(results)):
        parts.append(f"{count(aside, 'pair')} that {'was' if aside == 1 else 'were'} set aside")
    if suspended := results.suspended_pairs:
        parts.append(f"{count(suspended, 'pair')} in which treatment was suspended or paused")
    if lost := len(results.lost_pairs):
        parts.append(f"{count(lost, 'pair')} in which blocks were lost")
    return f"This leaves out {', and '.join(parts)}." if parts else ""


def evidence(results: Results) -> str:
    if results.ranking and not results.winner:
        return f"From {count(results.ranking.blocks, 'block')} of the screen."
    used = results.pairs - results.suspended_pairs - len(pairs_left_out(results))
    pairs = count(used, "pair")
    if results.planned_pairs is not None and not results.running and results.look != "final":
        return f"From {pairs} of blocks. It did not stop at its planned end, so this counts as an early look."
    if results.planned_pairs is not None:
        pairs = f"{used:,} of {count(results.planned_pairs, 'pair')}"
    return f"From {pairs} of blocks, at {'the planned end' if results.look == 'final' else 'an early look'}."
