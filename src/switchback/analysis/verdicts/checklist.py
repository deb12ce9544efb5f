"""The one place where a verdict is decided: for two arms, for a screen's winner and for a file.

The rules:

1. The numbers earn a verdict, by `rule` and `guardrails`. No check can give a better one.
2. A check has one of three outcomes, each with its words. It passed, it objected, or it could not see.
3. `EFFECTS` says what an objection does to each verdict. Where it does nothing, its words join the reasons.
   Of several objections the gravest holds, so their order changes no verdict. It only says which one gets
   the first line.
4. What a check could not see withholds nothing, since that would cost most sound gains. A verdict for
   shipping names it in its first line, which is the one text that the command, the page and the webhook
   all show.
5. A verdict for shipping needs an outcome from every check in `OF_THE_RUN`, and on the primary metric from
   every one in `OF_THE_METRIC`. So a new path to a verdict cannot skip one. Other verdicts need none.
6. Nothing changes a result once `decide` has made it.

To add a check, list its name, and give every `Case` a `Finding` under it.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple, get_args

from msgspec.structs import replace

from switchback.analysis.report import SHIPPABLE, Conclusion, MetricResult, Results, Verdict
from switchback.analysis.verdicts.headline import headline_of

OF_THE_RUN = (
    "stored_halt",
    "open_harm",
    "screen",
    "harm_watch",
    "applied",
    "units",
    "margins",
    "vanished",
    "edits",
    "earlier_looks",
    "settings",
    "suspicion",
    "suspended_pairs",
    "lost_pairs",
    "pauses",
    "unreported",
    "set_aside",
    "crashes",
    "deaths",
    "hangs",
    "hang_ups",
    "absent_series",
    "unhealed",
    "shared",
    "untested",
)
OF_THE_METRIC = (
    *("loss", "missing", "exclusion", "contamination", "traffic", "hidden_effect"),
    *("carry_over", "previous_arm", "shared", "minutes", "long_holds", "launch"),
)
"""A metric's other checks report only if there is something to judge, such as a death or an invalid value."""


class Effect(NamedTuple):
    turns: tuple[Verdict, ...]
    into: Verdict | None
    """None leaves the verdict, and takes only its first line."""
    rows: Literal["none", "primary", "all"] = "none"
    """The metrics whose own verdicts follow."""


Objection = Literal[
    "warns", "waits", "delays", "unsettles", "bars", "taints", "voids", "withheld", "worse", "harmful"
]
_ANY: tuple[Verdict, ...] = get_args(Verdict)
EFFECTS: dict[Objection, Effect] = {
    # It matters more than the reason that the run has no verdict.
    "warns": Effect(("undecided", "withheld"), None),
    # The numbers are sound, but they are not all that counts.
    "waits": Effect((*SHIPPABLE, "undecided"), "undecided"),
    # More data may clear it.
    "delays": Effect(SHIPPABLE, "undecided", "primary"),
    "unsettles": Effect((*SHIPPABLE, "undecided", "worse"), "undecided", "primary"),
    # It could have flattered treatment, so a verdict for control stands.
    "bars": Effect(SHIPPABLE, "withheld", "primary"),
    "taints": Effect((*SHIPPABLE, "undecided", "withheld"), "withheld", "all"),
    # The numbers mean nothing. Harm stands, since something did it and control is the safe side.
    "voids": Effect((*SHIPPABLE, "undecided", "withheld", "worse"), "withheld", "all"),
    # The experiment halted itself, with this verdict.
    "withheld": Effect(_ANY, "withheld"),
    "worse": Effect(_ANY, "worse"),
    "harmful": Effect(_ANY, "harmful"),
}
OF_STATUS: dict[str, Objection] = {"failed": "voids", "suspect": "unsettles"}
"""The objections of a metric's own checks."""
_GRAVEST_FIRST: tuple[Objection, ...] = (
    *("withheld", "worse", "harmful"),
    *("voids", "taints", "bars", "unsettles", "delays", "waits"),
)


@dataclass(frozen=True, kw_only=True)
class Finding:
    """With neither an `objection` nor anything `unseen`, the check passed."""

    objection: Objection | None = None
    unseen: tuple[str, ...] = ()
    """What it cannot rule out, each as the object of a sentence."""
    cause: str = ""
    """The objection, as a clause for the first line."""
    remedy: str = ""
    """A sentence after that, on what would settle it."""
    headline: str = ""
    """A whole first line, in place of those two."""
    remark: str = ""
    """A sentence that ends the first line, whatever the verdict."""
    reasons: tuple[str, ...] = ()
    keeps_reasons: bool = False
    """Those that the numbers gave still hold."""
    next_steps: tuple[str, ...] = ()
    notes: tuple[str, ...] = ()


PASSED = Finding()


def could_not_see(*clauses: str) -> Finding:
    """Empty ones are left out, so with only those it passed."""
    return Finding(unseen=tuple(filter(None, clauses)))


def ruled(earned: Verdict, objections: Iterable[Objection]) -> Verdict:
    """What is left of the verdict that the numbers earned."""
    raised = set(objections)
    effects = (EFFECTS[each] for each in _GRAVEST_FIRST if each in raised)
    return next((effect.into for effect in effects if effect.into and earned in effect.turns), earned)


@dataclass(frozen=True)
class Case:
    """All that a verdict is decided from."""

    numbers: Results
    """It has no verdict or first line yet."""
    earned: Conclusion
    findings: Mapping[str, Finding]

    def checked(self, **findings: Finding) -> "Case":
        assert findings.keys() <= set(OF_THE_RUN) - self.findings.keys(), "Each listed check reports once."
        return dataclasses.replace(self, findings={**self.findings, **findings})

    def with_numbers(self, **fields: object) -> "Case":
        return dataclasses.replace(self, numbers=replace(self.numbers, **fields))

    @cached_property
    def listed(self) -> list[Finding]:
        return [self.findings[name] for name in OF_THE_RUN if name in self.findings]

    @cached_property
    def verdict(self) -> Verdict:
        """By the checks so far. A check may read it, to spare work that only a verdict for shipping needs."""
        return ruled(self.earned.verdict, filter(None, (each.objection for each in self.listed)))

    @cached_property
    def upheld(self) -> Finding | None:
        """The objection that gets the first line. None if the numbers' own verdict has it."""
        for finding in self.listed:
            if finding.objection:
                turns, into, _ = EFFECTS[finding.objection]
                if into in (self.verdict, None) and {self.earned.verdict, self.verdict} & set(turns):
                    return finding
        return None

    @property
    def reasons(self) -> tuple[str, ...]:
        first = self.upheld or self.earned
        kept = self.earned.reasons if self.upheld and self.upheld.keeps_reasons else ()
        others = (each for found in self.listed for each in found.reasons)
        return tuple(dict.fromkeys((*first.reasons, *kept, *others)))

    @property
    def next_steps(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys((self.upheld or self.earned).next_steps))


def decide(case: Case) -> Results:
    if case.verdict in SHIPPABLE and (skipped := [*_skipped(case)]):
        cause = f"these checks did not run: {', '.join(skipped)}"
        step = "This is a fault in Switchback. Please report it."
        case = dataclasses.replace(case, earned=Conclusion("withheld", cause, (), (step,)))
    verdict, upheld, findings = case.verdict, case.upheld, case.listed
    said = upheld or case.earned
    results = replace(
        case.numbers,
        verdict=verdict,
        metrics=_rows(case),
        reasons=case.reasons,
        next_steps=case.next_steps,
        notes=(*case.numbers.notes, *(each for found in findings for each in found.notes)),
        unseen=tuple(each for found in findings for each in found.unseen if case.earned.verdict in SHIPPABLE),
    )
    if upheld and upheld.objection == "warns":
        results = replace(results, halted_in_harm=True, needed_pairs=None, needed_us=None)
    if upheld and upheld.headline:
        return replace(results, headline=upheld.headline)
    sentences = headline_of(results, said.cause, said.remedy), *(each.remark for each in findings[::-1])
    return replace(results, headline=" ".join(filter(None, sentences)))


def _skipped(case: Case) -> Iterator[str]:
    yield from (name for name in OF_THE_RUN if name not in case.findings)
    ran = {check.name for check in case.numbers.metrics[0].checks}
    yield from (name for name in OF_THE_METRIC if name not in ran)


def _rows(case: Case) -> tuple[MetricResult, ...]:
    """No row may look like a reason to ship, once its numbers are in doubt."""
    rows, verdict = case.numbers.metrics, case.verdict
    effects = (EFFECTS[each.objection] for each in case.listed if each.objection)
    doubted = {rows for turns, into, rows in effects if into == verdict and case.earned.verdict in turns}
    count = len(rows) if "all" in doubted else int("primary" in doubted)
    return (*(replace(row, verdict=verdict) for row in rows[:count]), *rows[count:])
