"""A run's figures, from its files alone."""

from collections import Counter
from collections.abc import Iterator, Sequence
from statistics import fmean

import msgspec

from switchback.fleet import layout
from switchback.fleet.reconcile import category, total
from switchback.fleet.report import Row
from verification.scenarios import outside
from verification.scenarios.findings import Finding, Outcome, none_of
from verification.scenarios.large import timings
from verification.scenarios.large.gathered import Gathered
from verification.scenarios.large.plan import Plan
from verification.scenarios.large.records import Observed


class Report(msgspec.Struct, frozen=True):
    """Effects are on the hit rate. 0.01 is one point."""

    truth: float | None
    effect: float | None
    low: float | None
    high: float | None
    verdict: str | None
    reasons: tuple[str, ...]
    outcome: Outcome
    """It is `ok` if every target is met, but for those that depend on the machines' speed."""


def report(plan: Plan, run: Gathered) -> Report:
    replays = [replay for machine in run.machines.values() for replay in machine.replays]
    requests, caches = sum(each.requests for each in replays), len(layout.cache_nodes(plan.fleet))
    truth = sum(each.treatment_hits - each.control_hits for each in replays) / requests if requests else None
    findings = [
        Finding(
            "records that are absent or tell of a failure",
            len(run.problems),
            at_most=0,
            examples=run.problems,
        ),
        *_fleet(plan, run),
        *timings.flips(plan, run),
        *timings.joiners(plan, run),
        *timings.seals(plan, run),
        *timings.servers(plan, run),
        *(_promises(plan, run, run.observed) if run.observed else ()),
        Finding("cache nodes replayed for the truth", len(replays), at_least=caches),
    ]
    size = f"{len(plan.machines)} machines, {plan.nodes} nodes, {plan.nodes_per_process} to a process"
    outcome = Outcome(plan.name, size, all(each.met or each.timed for each in findings), findings)
    if not run.observed:
        return Report(truth, None, None, None, None, (), outcome)
    results = run.observed.results
    return Report(truth, results.effect, results.low, results.high, results.verdict, results.reasons, outcome)


def _fleet(plan: Plan, run: Gathered) -> Iterator[Finding]:
    machines = run.machines.values()
    if not (reports := [machine.report for machine in machines if machine.report]):
        return
    offered = max(1, sum(each.offered for each in reports))
    walls_us = [machine.wall_error_us for machine in machines]
    loads = sorted((fmean(m.cpu_percents or [0]), index) for index, m in run.machines.items())
    yield Finding("app nodes at the end", sum(each.nodes.end for each in reports))
    yield Finding("cache nodes", sum(each.nodes.cache for each in reports))
    yield Finding("processes", sum(each.processes for each in reports))
    yield Finding("load offered", sum(each.offered_rate for each in reports), "/s")
    for what, count in [
        ("shed", sum(each.shed for each in reports)),
        ("not answered by a cache", sum(each.unserved for each in reports)),
    ]:
        yield Finding(f"  {what}", 100 * count / offered, "%", at_most=0.1, timed=True)
    yield Finding("dropped or never answered", sum(r.dropped + r.unanswered for r in reports), at_most=0)
    yield Finding("CPU of the fleet's processes", sum(each.cores for each in reports), "cores")
    yield Finding("mean CPU of the median machine", loads[len(loads) // 2][0], "%")
    yield Finding(
        f"  and of the busiest, {plan.machines[loads[-1][1]]}", loads[-1][0], "%", at_most=80, timed=True
    )
    yield Finding("most memory in use on a machine", max(m.memory_bytes for m in machines) / 2**20, "MiB")
    yield timings.timing("spread of the machines' wall clocks, halfway", max(walls_us) - min(walls_us))


def _excluded_percent(rows: Sequence[Row]) -> float:
    excluded = sum(row.count for row in rows if category(row) != "included")
    return 100 * excluded / max(1, sum(row.count for row in rows))


def _promises(plan: Plan, run: Gathered, observed: Observed) -> Iterator[Finding]:
    evidence = observed.evidence
    record = outside.inside(evidence.record, [row for each in run.machines.values() for row in each.rows])
    sealed = max(1, sum(map(total, evidence.seals)))
    reasons = sum((Counter(seal.excluded) for seal in evidence.seals), Counter[str]())
    kept = [row for row in record if row.kept]
    cpu_s = sum(
        sample.cpu_s
        for samples in run.samples.values()
        for sample in samples
        if plan.start_us <= sample.at_us <= plan.at_us(plan.blocks)
    )
    yield Finding("servers' CPU for a million measurements, faults included", 1e6 * cpu_s / sealed, "s")
    yield Finding("excluded, of all that was sealed", 100 * reasons.total() / sealed, "%")
    yield from (Finding(f"  {reason}", 100 * count / sealed, "%") for reason, count in reasons.most_common())
    yield Finding("excluded outside washout", _excluded_percent(kept), "%")
    stamped = [row for row in kept if row.status]
    yield Finding("  of those with a stamp", _excluded_percent(stamped), "%", at_most=0.1, timed=True)
    yield Finding("servers that left samples", len(run.samples), at_least=evidence.servers_answering)
    yield Finding("seals", len(evidence.seals), at_least=plan.clusters * plan.blocks)
    yield from outside.compare(record, evidence, allow_missing=False)
    yield from observed.audit or [
        none_of("audits that had not finished", ["Gather the observer's files again."])
    ]
