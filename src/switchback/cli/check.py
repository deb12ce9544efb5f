"""`create --check`: what each metric reads now, and who would apply each setting."""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec

from switchback.api.checks import CheckRequest, ClusterCheck, MetricReading
from switchback.cli.client import Client
from switchback.errors import NotFoundError
from switchback.schedule import turnover
from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import Experiment
from switchback.schedule.implied import with_implied
from switchback.schedule.rules import suggestion
from switchback.schedule.turnover import CacheTurnover
from switchback.wording.format import count, listed, number

_AT_ONCE = 16
_SURE_SIGMAS, _SURE_EVENTS = 4, 5
Checks = Mapping[str, ClusterCheck]


class Finding(msgspec.Struct, frozen=True):
    name: str
    """Of a metric or a setting."""
    text: str


class Findings(msgspec.Struct):
    metrics: list[Finding] = []
    settings: list[Finding] = []
    problems: list[str] = []
    """Each would leave the experiment blind, or its change unapplied."""
    warnings: list[str] = []
    unchecked: list[str] = []


def ask_clusters(client: Client, clusters: Collection[str], request: CheckRequest) -> Checks:
    def ask(cluster: str) -> ClusterCheck:
        try:
            return client.post(f"/v1/clusters/{cluster}/check", request, type=ClusterCheck)
        except NotFoundError:
            return ClusterCheck()

    with ThreadPoolExecutor(_AT_ONCE) as pool:
        return dict(zip(clusters, pool.map(ask, clusters), strict=True))


def check_fleet(experiment: Experiment, client: Client, *, needs_caches: bool) -> Findings:
    request = CheckRequest(
        experiment.control,
        experiment.treatment,
        experiment.series_rules,
        experiment.candidates,
        experiment.may_evict,
    )
    checks = ask_clusters(client, experiment.weights, request)
    found, live = Findings(), {cluster: check for cluster, check in checks.items() if check.nodes}
    for cluster, check in checks.items():
        found.problems += [
            f"{each.cache} of {cluster}: {each.problem}" for each in check.caches if each.problem
        ]
        found.warnings += [
            f"{each.cache} of {cluster}: {each.warning}" for each in check.caches if each.warning
        ]
        if needs_caches and not any(each.settings or each.problem for each in check.caches):
            found.problems.append(f"{cluster}: No agent there drives any of this experiment's settings.")
    if empty := checks.keys() - live.keys():
        found.unchecked.append(f"No node is connected in {listed(empty)}.")
    if live:
        _check_settings(experiment, live, found)
        _check_washout(experiment, live, found)
        _check_turnover(experiment, live, found)
        _check_metrics(experiment, live, found)
        _check_limits(experiment, live, found)
        found.metrics += _implied(experiment, live)
    return found


def _check_settings(experiment: Experiment, checks: Checks, found: Findings) -> None:
    for setting in experiment.changed_settings:
        driving = {name: [c for c in check.caches if setting in c.settings] for name, check in checks.items()}
        undriven = {name: check for name, check in checks.items() if not driving[name]}
        hint = suggestion(setting, {name for check in undriven.values() for name in check.driven})
        who = []
        if caches := [cache for some in driving.values() for cache in some]:
            clusters = Counter(name for some in driving.values() for name in {each.cache for each in some})
            places = (name + f" (in {each:,} clusters)" * (each > 1) for name, each in clusters.items())
            who.append(f"Agents drive it on {listed(places)}.")
            if (repeated := [n for n, each in clusters.items() if each > 1]) and experiment.coin != "fleet":
                found.warnings.append(
                    f"Several clusters have a target named {listed(repeated)}. If it is one thing that they "
                    f'share, their agents will undo each other\'s {setting}. Then set `coin = "fleet"`.'
                )
            if not any(cache.problem for cache in caches):
                tried = all(cache.tried_treatment for cache in caches)
                others = "every candidate" if experiment.candidates else "treatment"
                who.append(f"Each is on control{f', and can take {others}' * tried}.")
            if untried := [cache.cache for cache in caches if not (cache.tried_treatment or cache.problem)]:
                found.unchecked.append(
                    f"Whether {listed(untried)} would take the treatment's {setting}, since only applying it "
                    "would show that."
                )
        if apps := {name: check.apps for name, check in undriven.items() if check.apps}:
            who.append(f"No agent drives it in {listed(apps)}.{hint}")
            who.append(f"It is left to the app, on {count(sum(apps.values()), 'node')}.")
            found.unchecked.append(
                f"Whether the app uses {setting}. `status` will say if it asks for no arm."
            )
        # A cache that gave no answer may drive it, and is a problem already.
        if nobody := [
            n for n, c in undriven.items() if not (c.apps or any(each.problem for each in c.caches))
        ]:
            who.append(f"Nobody would apply it in {listed(nobody)}.")
            found.problems.append(
                f"Nobody would apply {setting} in {listed(nobody)}: no agent there drives it, and no app is "
                f"connected.{hint}"
            )
        found.settings.append(Finding(setting, " ".join(who) or "Its agents gave no answer."))


def _check_washout(experiment: Experiment, checks: Checks, found: Findings) -> None:
    """What a change excludes beyond the washout falls on the arm that is slower to roll out."""
    targets = (each for check in checks.values() for each in check.caches if each.settings)
    if slow := [each for each in targets if each.converges_us > experiment.washout_us]:
        washout_us = max(each.converges_us for each in slow)
        washout, block = map(
            format_duration, (washout_us, washout_us + experiment.block_us - experiment.washout_us)
        )
        found.problems.append(
            f"A change of {listed({each.cache for each in slow})} may take {washout}, which outlasts the "
            f'washout. Write washout = "{washout}" and block = "{block}", or give its agent a shorter '
            "--converges-within."
        )


def _check_turnover(experiment: Experiment, checks: Checks, found: Findings) -> None:
    told = ((cluster, each) for cluster, check in checks.items() for each in check.caches)
    every = (CacheTurnover(cluster, each.cache, each.turnover) for cluster, each in told if each.turnover)
    if not (caches := list(turnover.changed_by(experiment, every))):
        return
    slowest = max(caches, key=lambda each: each.turnover.time_us or 0)
    if slowest.turnover.time_us is None:
        found.unchecked.append(
            f"Whether the washout covers the turnover, since {turnover.describe(slowest)}. If it comes to, "
            "the time after a flip is excluded until its keys have turned over."
        )
    elif objection := turnover.objection(experiment, caches):
        found.problems.append(objection)
    else:
        found.settings.append(Finding("turnover", f"{turnover.describe(slowest)}, and no cache is slower."))


def _check_metrics(experiment: Experiment, checks: Checks, found: Findings) -> None:
    rules = {rule.metric: rule for rule in experiment.series_rules}
    companions = {name for rule in rules.values() for name in rule.companions}
    if silent := [f"{name} of {cluster}" for cluster, check in checks.items() for name in check.silent]:
        found.unchecked.append(f"The series that {listed(silent)} reads, since it gave no answer.")
    for metric in (name for name in experiment.expected_metrics if name not in companions):
        by_cluster = {
            cluster: [r for r in (check.series if metric in rules else check.recorded) if r.metric == metric]
            for cluster, check in checks.items()
        }
        readings = [reading for some in by_cluster.values() for reading in some if not reading.problem]
        unit = experiment.metrics[metric].unit if metric in experiment.metrics else ""
        rule = rules.get(metric)
        summed_in = sum(any(not each.problem for each in its) for its in by_cluster.values())
        summed_in *= bool(rule and rule.tick_us and not rule.is_mean)
        found.metrics.append(Finding(metric, _reading(readings, unit, metric in rules, summed_in)))
        if metric in rules:
            found.problems += _blind_series(metric, by_cluster)
            unseen = [cluster for cluster, check in checks.items() if not check.sources]
            why = "no agent there has a source to read"
        else:
            blind = {name: check for name, check in checks.items() if check.recorded and not by_cluster[name]}
            known = {reading.metric for check in blind.values() for reading in check.recorded}
            if blind:
                found.problems.append(
                    f"No node of {listed(blind)} records {metric}. They record {listed(known)}."
                    + suggestion(metric, known)
                )
            unseen = [cluster for cluster, check in checks.items() if not check.recorded]
            why = "nothing has been recorded there lately"
        if unseen:
            found.unchecked.append(f"{metric} in {listed(unseen)}, since {why}.")


def _check_limits(experiment: Experiment, checks: Checks, found: Findings) -> None:
    """A limit that the fleet is already past would suspend a harmless treatment.

    A reading is short, so only many events beyond the limit prove that. Less is a warning, and so are the
    totals of a process's whole life.
    """
    for name, metric in experiment.metrics.items():
        every = [each for c in checks.values() for each in (c.series if metric.series else c.recorded)]
        top, bottom = ([r for r in every if r.metric == part] for part in metric.ratio or (name, ""))
        total = sum(each.sum for each in top)
        divisor = sum(each.sum for each in bottom) if metric.ratio else sum(each.count for each in top)
        for field, sign, limit in ("halt_above", 1, metric.halt_above), ("halt_below", -1, metric.halt_below):
            if limit is None or divisor <= 0 or (beyond := sign * (total - limit * divisor)) <= 0:
                continue
            # As if each value varied by as much as the limit, or a share's as its events do.
            is_share = 0 <= total <= divisor and 0 <= limit <= 1
            noise = math.sqrt(divisor * (limit * (1 - limit) if is_share else limit**2))
            is_present = not metric.series or all(each.per_s is not None for each in top)
            is_sure = beyond > _SURE_SIGMAS * noise + _SURE_EVENTS * (1 if is_share else abs(limit))
            (found.problems if is_sure and is_present else found.warnings).append(
                f"{name} is {number(total / divisor, metric.unit)} now, which is past {field} = {limit:g}. "
                "That would suspend even a harmless treatment. Mend the fleet, or move the limit."
            )


def _implied(experiment: Experiment, checks: Checks) -> Iterator[Finding]:
    for name, metric in with_implied(experiment, None).metrics.items():
        readings = [each for check in checks.values() for each in check.recorded if each.metric == name]
        if metric.implied and readings:
            guards = "It is a guardrail of a new experiment, though the file does not list it."
            yield Finding(name, f"{_reading(readings, '', False)} {guards}")


def _blind_series(metric: str, by_cluster: Mapping[str, list[MetricReading]]) -> Iterator[str]:
    """One agent may read only other services, so a cluster is blind if none of its agents can read it.

    An agent whose sources have the metric, and are refused, speaks for its whole cluster.
    """
    by_problem: dict[tuple[str, str], list[str]] = {}
    for cluster, readings in by_cluster.items():
        if refused := [each for each in readings if each.problem and each.sources]:
            by_problem.setdefault(("cannot be counted", refused[0].problem), []).append(cluster)
        elif readings and all(each.problem for each in readings):
            by_problem.setdefault(("reads nothing", readings[0].problem), []).append(cluster)
    for (fault, problem), clusters in by_problem.items():
        yield f"{metric} {fault} in {listed(clusters)}: {problem}"


def _reading(readings: Sequence[MetricReading], unit: str, from_series: bool, summed_in: int = 0) -> str:
    """A gauge may be `summed_in` so many clusters."""
    if not readings:
        return "Nothing."
    parts = []
    if summed_in:
        each_has = " in the average cluster" * (summed_in > 1)
        parts.append(f"sum {number(sum(each.sum for each in readings) / summed_in, unit)}{each_has}")
    elif values := sum(each.count for each in readings):
        parts.append(f"mean {number(sum(each.sum for each in readings) / values, unit)}")
    if rates := [each.per_s for each in readings if each.per_s is not None]:
        parts.append(f"{number(sum(rates))} a second")
    sources = sum(each.sources for each in readings)
    parts.append(f"from {count(sources, 'sampled source' if from_series else 'node')}")
    text = ", ".join(parts)
    return f"{text[0].upper()}{text[1:]}."
