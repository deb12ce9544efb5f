"""What a scenario is asked for, and what it reports."""

import sys
from typing import TypeVar

import msgspec

T = TypeVar("T")

BUSIEST = "cache-01"
"""Of the stand-in fleet's clusters."""


class Size(msgspec.Struct, frozen=True):
    name: str
    clusters: int
    nodes: int
    rate: float

    def pick(self, *, ci: T, full: T) -> T:
        return full if self.name == "full" else ci


SIZES = {size.name: size for size in (Size("ci", 4, 24, 3000), Size("full", 40, 3000, 2_000_000))}


class Finding(msgspec.Struct, frozen=True):
    """A figure, and its target if it has one."""

    what: str
    figure: float
    unit: str = ""
    at_least: float | None = None
    at_most: float | None = None
    timed: bool = False
    """It depends on the machine's speed, so it is judged only at full size."""
    examples: list[str] = []

    @property
    def met(self) -> bool:
        too_low = self.at_least is not None and self.figure < self.at_least
        return not too_low and (self.at_most is None or self.figure <= self.at_most)


class Outcome(msgspec.Struct, frozen=True):
    scenario: str
    size: str
    ok: bool
    findings: list[Finding]


def none_of(what: str, cases: list[str]) -> Finding:
    return Finding(what, len(cases), at_most=0, examples=cases[:5])


def seconds(what: str, figure: float, at_most: float | None = None) -> Finding:
    return Finding(what, figure, "s", at_most=at_most, timed=True)


def _number(value: float, unit: str) -> str:
    digits = f"{value:,.0f}" if value >= 1000 or value == round(value) else f"{value:.3g}"
    return f"{digits} {unit}".strip()


def _target(finding: Finding) -> str:
    if finding.at_most is not None:
        exact = finding.at_most in (0, finding.at_least)
        return ("" if exact else "at most ") + _number(finding.at_most, finding.unit)
    return "" if finding.at_least is None else f"at least {_number(finding.at_least, finding.unit)}"


def show(outcome: Outcome) -> None:
    print(f"\n{outcome.scenario} ({outcome.size}): {'passed' if outcome.ok else 'FAILED'}")
    width = max(len(finding.what) for finding in outcome.findings)
    for finding in outcome.findings:
        target = _target(finding)
        mark = "" if not target else "ok" if finding.met else "slow" if finding.timed else "FAIL"
        figure = _number(finding.figure, finding.unit)
        print(f"  {mark:4} {finding.what:{width}} {figure:>14}  {target}".rstrip())
        for example in finding.examples:
            print(f"         {example}")
    sys.stdout.flush()
