"""The first line of a result: what to do and why, in words for someone who will read no further."""

from switchback.analysis.report import (
    ALL_LEFT_OUT,
    DO_NOT_SHIP,
    FIX_RECORDING,
    HALT,
    KEEP_RUNNING,
    MIN_PAIRS,
    SHIP,
    Interval,
    MetricResult,
    Results,
)
from switchback.analysis.verdicts.amounts import amount as amount
from switchback.analysis.verdicts.amounts import as_shown, from_to, most_harm, size_of
from switchback.analysis.verdicts.rule import harm
from switchback.schedule.durations import format_duration

_LOST_UNEVENLY = "one arm lost more data than the other"
_CARRY_OVER = "the effect had not settled when it was measured"
_CAUSES = {
    "tosses": "the arms follow a pattern, which a trend or a cycle could share",
    "loss": _LOST_UNEVENLY,
    "missing": _LOST_UNEVENLY,
    "exclusion": _LOST_UNEVENLY,
    "invalid": "one arm records more invalid values",
    "deaths": "nodes die more often under one arm",
    "hidden_effect": "enough data was lost to change the answer",
    "silenced": "data was lost just when the fleet was under strain",
    "silent_holds": "measurements fell away in a long hold on treatment",
    "unrecorded": "one arm leaves more requests unrecorded",
    "contamination": "too many requests may have run the wrong arm",
    "traffic": "the two arms did not serve the same requests",
    "recorded": "treatment changes which requests record {}",
    "uncounted_harm": "treatment did harm in requests that the estimate leaves out",
    "unbucketed": "too much of the run was paused or suspended to measure {}",
    "outlasting": "requests that outlast their block could change the answer",
    "carry_over": _CARRY_OVER,
    "previous_arm": _CARRY_OVER,
    "long_holds": _CARRY_OVER,
    "shared": "it may also act through something that the clusters share",
    "minutes": "its effect may differ during the washout",
    "launch": "that is only the short-run effect",
    "halves": "the whole fleet never ran it at once, so harm through anything shared would not show",
    "broken_hold": "a pause or a suspension broke the longest hold, so slow harm went untested",
    "left": "that rests on clusters that have left the experiment",
    "joined": "a cluster joined too late to show what treatment does there",
    "rare_harm": "rare harm, such as a stall, may not have come yet",
}


def headline_of(results: Results, cause: str, remedy: str) -> str:
    primary = results.metrics[0]
    stop = HALT if results.running else DO_NOT_SHIP
    match results.verdict:
        case "harmful":
            return f"{stop} Treatment is harmful: {cause}."
        case "worse":
            return f"{stop} Treatment is worse: it {change_of(primary)}."
        case "withheld":
            return f"Do not ship on these numbers. The verdict is withheld because {cause}."
        case "undecided":
            action = KEEP_RUNNING if results.running else "Do not ship on this evidence."
            if results.pairs and not primary.count and ALL_LEFT_OUT not in primary.reasons:
                action = FIX_RECORDING
            return f"{action} The verdict is undecided: {_open_question(results, cause)}. {remedy}".strip()
    worse = " and ".join(change_of(row) for row in results.metrics[1:] if row.verdict == "worse")
    though = worse and f", though it {worse}"
    wait = (KEEP_RUNNING if results.running else "Do not ship yet.") if results.longest_hold_left_us else ""
    if results.verdict == "no_difference":
        margin, so_far = size_of(primary, primary.margin or 0), wait and " so far"
        moves = f"treatment moves {primary.name} by less than {margin}{though}"
        action = wait or "Choose on other grounds."
        return f"{action} There is no difference that matters{so_far}: {moves}. {_reach(results)}"
    if wait:
        return f"{wait} Treatment is better so far: it {change_of(primary)}{though}. {_reach(results)}"
    action = f"{SHIP} if you accept that it {worse}." if worse else f"{SHIP}."
    return f"{action} Treatment is better: it {change_of(primary)}. {_reach(results)}"


def _reach(results: Results) -> str:
    """What a verdict for shipping covers, and the harm that it leaves open."""
    guardrails = results.metrics[1:]
    covers = f"That covers {format_duration(results.covers_us or 0)} on treatment"
    if unsafe := [row for row in guardrails if row.guard != "safe"]:
        if left_open := [worst_case_of(row) for row in unsafe if not _was_always_zero(row)]:
            covers += f". A launch could still {', or '.join(left_open)}"
        covers += "".join(f". {_zero_so_far(row)}" for row in unsafe if _was_always_zero(row))
    elif not all(row.inferred for row in guardrails):
        other = "other " * any(row.inferred for row in guardrails)
        covers += f", and every {other}guardrail is within its margin"
    unseen = f" This run cannot rule out {'; or '.join(results.unseen)}." if results.unseen else ""
    if not (left_us := results.longest_hold_left_us):
        return f"{covers}.{unseen}"
    if not results.running:
        untested = "Slower harm went untested, since it stopped before its longest hold had ended."
        return f"{covers}. {untested}{unseen}"
    left = format_duration(left_us)
    return f"{covers}. Slower harm will have been tested in {left}, when the longest hold ends.{unseen}"


def _was_always_zero(row: MetricResult) -> bool:
    return row.better == "lower" and row.control == row.effect == 0 and row.launch.high is not None


def _zero_so_far(row: MetricResult) -> str:
    most = row.launch.high or 0
    level = f"a rate over {amount(100 * most)}%" if row.is_share else f"more than {amount(most, row.unit)}"
    return f"Both arms had {row.name} at 0, which rules out {level}"


def worst_case_of(row: MetricResult, interval: Interval | None = None) -> str:
    """Such as `raise error by 9.1%`. It is the end of the launch's bound, unless told otherwise."""
    row, verb = (
        row.showing(interval) if interval else as_shown(row),
        "raise" if row.better == "lower" else "lower",
    )
    return f"{verb} {row.name} by {most_harm(row)}"


def cause_of(row: MetricResult) -> str:
    """Why a check stands in this row's way, as a clause. Empty if none does."""
    for status in ("failed", "suspect"):
        for check in row.checks:
            if check.status == status:
                first_sentence = check.finding.partition(". ")[0].removesuffix(".")
                cause = _CAUSES.get(check.name, "").format(row.metric)
                if cause == _CARRY_OVER and status == "suspect":
                    return "the effect may not have settled when it was measured"
                return cause or first_sentence[0].lower() + first_sentence[1:]
    return ""


def change_of(row: MetricResult, verbs: tuple[str, str] = ("lowers", "raises")) -> str:
    """Such as `lowers latency_ms by 2.1% (0.42 ms, from 20 ms)`."""
    effect, control = row.effect or 0.0, row.control or 0.0
    change = f"{verbs[effect > 0]} {row.name}"
    if (share := row.relative.effect) is None:
        return f"{change} {from_to(row)}"
    size = f"{amount(abs(effect), row.unit)}, from {amount(control, row.unit)}"
    return f"{change} by {amount(100 * abs(share), digits=2)}% ({from_to(row) if row.is_share else size})"


def signed(value: float) -> str:
    return "+" * bool(value > 0) + amount(value)


def _open_question(results: Results, cause: str) -> str:
    primary = results.metrics[0]
    if primary.effect is None and results.pairs < MIN_PAIRS:
        return cause or f"too few blocks are sealed to estimate the effect on {primary.name}"
    if primary.effect is None:
        return cause or f"too few of the sealed blocks have usable values of {primary.name}"
    if primary.effect == 0:
        return cause or f"treatment has not moved {primary.name}"
    if primary.verdict in ("better", "no_difference"):
        return f"treatment {change_of(primary)}, but {cause}"
    seems = f"treatment seems to {change_of(primary, ('lower', 'raise'))}"
    return f"{seems}, but {cause or 'that could be chance'}{_loss_left_open(primary)}"


def _loss_left_open(row: MetricResult) -> str:
    if row.low is None or row.launch.low is None:
        return ", and no loss in a full launch is ruled out yet"
    if harm(row.interval, row)[1] <= 0:
        return ""
    return f", and a full launch could {worst_case_of(row, row.interval)}"
