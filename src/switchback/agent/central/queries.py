"""Selectors, as a store must be asked for them. No I/O."""

from collections.abc import Iterable, Mapping

import msgspec

from switchback.agent.central.scraped_twice import TARGETS
from switchback.agent.series.rules import Rules, Term
from switchback.schedule.selectors import Matcher, plain_name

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
    """All the cluster's series that the rules may read. One that another includes is left out.

    `up` shows who scrapes each process, and that the store hears from a cluster whose other series stopped.
    """
    wanted = {
        (frozenset(spelt(t.selector.matchers, labels)), name) for t in rules.terms for name in _names(t)
    }
    wanted |= {(frozenset(), name) for name in TARGETS}
    by_matchers: dict[frozenset[str], list[str]] = {}
    for matchers, name in wanted:
        if not any(name == other and fewer < matchers for fewer, other in wanted):
            by_matchers.setdefault(matchers, []).append(name.replace("_", "[._]"))
    own = f'{quoted(labels.get(by, by))}="{cluster}"'
    return sorted(
        f'{{__name__=~"{"|".join(sorted(names))}",{",".join([own, *sorted(matchers)])}}}'
        for matchers, names in by_matchers.items()
    )


def _names(term: Term) -> list[str]:
    """A native histogram is stored under its own name, and a classic one under those of its parts."""
    name, family = term.selector.name, term.selector.family
    if term.rule.tick_us:
        return [name]
    if name.endswith("_total"):
        return [name, name.removesuffix("_total")]
    more = [f"{name}_total"] if term.rule.per else [f"{family}_bucket"]
    return [family, f"{family}_count", f"{family}_sum", *more]
