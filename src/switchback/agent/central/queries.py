"""Selectors, as a store must be asked for them. No I/O."""

from collections.abc import Iterable, Mapping
from urllib.parse import quote

import msgspec

from switchback.agent.central.scraped_twice import TARGETS
from switchback.agent.series.exposition import CRASHES, START
from switchback.agent.series.points import UP
from switchback.agent.series.rules import OVERFLOW, Rules, Term
from switchback.schedule.selectors import Matcher, plain_name

_NAMES_BYTES = 4096
"""In one query's URL. Proxies commonly take 8 KiB, and its labels need room too."""

Spellings = Mapping[str, str]
"""The names that a store has, by their plain form. Prometheus 3 may keep OpenTelemetry's dots."""


def spellings(names: Iterable[str]) -> dict[str, str]:
    """A name that is plain already prevails."""
    return {plain_name(name): name for name in sorted(names, key=lambda each: each == plain_name(each))}


def quoted(name: str) -> str:
    return name if name == plain_name(name) else msgspec.json.encode(name).decode()


def spelt(matchers: Iterable[Matcher], labels: Spellings) -> list[str]:
    return [str(each._replace(label=quoted(labels.get(each.label, each.label)))) for each in matchers]


def selectors_for(rules: Rules, by: str, cluster: str, labels: Spellings) -> list[str]:
    """All the cluster's series that the rules may read, or judge by. One that another includes is left out.

    - The signs of life of each process, and of each server behind an exporter.
    - An SDK's overflow series, which has lost the labels that a selector names.
    - All of a ratio's numerator that is within its denominator, to show whether the rest is a true zero.
    """
    overflow = frozenset([_equals(*OVERFLOW, labels)])
    wanted = {(frozenset[str](), name) for name in (*TARGETS, START, CRASHES)}
    for term in rules.terms:
        pers = [each.selector.matchers for each in rules.terms if each.rule == term.rule and each.is_per]
        kept = (m for m in term.selector.matchers if term.is_per or all(m in each for each in pers))
        own = frozenset(spelt(kept, labels))
        wanted |= {(each, name) for name in _names(term) for each in (own, overflow)}
        wanted.add((frozenset(), f"{term.selector.name.partition('_')[0]}_{UP.name}"))
    by_matchers: dict[frozenset[str], list[str]] = {}
    for matchers, name in wanted:
        if not any(name == other and fewer < matchers for fewer, other in wanted):
            by_matchers.setdefault(matchers, []).append(name.replace("_", "[._]"))
    within = _equals(by, cluster, labels)
    return sorted(
        f'{{__name__=~"{"|".join(some)}",{",".join([within, *sorted(matchers)])}}}'
        for matchers, names in by_matchers.items()
        for some in _in_parts(sorted(names))
    )


def _in_parts(names: list[str]) -> list[list[str]]:
    parts, size = [list[str]()], 0
    for name in names:
        if (size := size + (own := len(quote(f"{name}|")))) > _NAMES_BYTES and parts[-1]:
            parts, size = [*parts, []], own
        parts[-1].append(name)
    return parts


def ups_of(by: str, cluster: str, labels: Spellings) -> str:
    return f"{UP.name}{{{_equals(by, cluster, labels)}}}"


def _equals(label: str, value: str, labels: Spellings) -> str:
    return f'{quoted(labels.get(label, label))}="{value}"'


def _names(term: Term) -> list[str]:
    """A native histogram is stored under its own name, and a classic one under those of its parts."""
    name, family = term.selector.name, term.selector.family
    if term.rule.tick_us:
        return [name]
    if name.endswith("_total"):
        return [name, name.removesuffix("_total")]
    more = [f"{name}_total"] if term.rule.per else [f"{family}_bucket"]
    return [family, f"{family}_count", f"{family}_sum", *more]
