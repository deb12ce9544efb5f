"""Whether a source says which process it is. No I/O, and no clock.

If it does not, a restart or a second process has the bytes of ordinary traffic. Nothing is guessed about such
a source: `create --check` refuses the metrics that read it, and their values are invalid and named.

- A page needs a start time, a run id or an uptime. Without those, a series counts if it has a start of its
  own, or describes a Kubernetes object or a container that its labels name.
- A series on `/federate` needs the start time and the `up` of its target.
- A series in a store needs an `up` or an instance, unless it describes such an object.
- An SDK's own lasting connection says which process sends, if it is the only one with its resource. Any other
  export needs an instance id.
- A Collector can lose an export and keep its connection. So what it passes on must be cumulative, and have a
  start or an `up` that would show a restart.
"""

from collections.abc import Iterable

from switchback.agent.series.points import UP, Line, Page, Point, Series, process_of, target_of
from switchback.agent.series.rules import Rules

Refusals = dict[str, str]
"""By metric, what to change."""

NO_START = (
    "A page does not say which process it is of, so a restart or a second process would go unseen. Export "
    "process_start_time_seconds, or read it through a central Prometheus"
)
NOT_FEDERATED = (
    "A federated page lacks the up or the process_start_time_seconds of a target, so its crash would go "
    "unseen. Federate both, or read that Prometheus with --prometheus"
)
NO_ID = (
    "An export has no service.instance.id, and does not come over its SDK's own connection, so several "
    "processes would pass for one. Give each process its own id"
)
SHARED_RESOURCE = (
    "Several processes export the same resource, so a crash cannot be told from a shutdown. Give each its "
    "own service.instance.id"
)
NO_INSTANCE = (
    "Its stored series have no instance or service.instance.id, so several processes would pass for one, and "
    "a crash would go unseen. Read series that keep that label"
)
RELAYED_DELTAS = (
    "Its deltas do not come straight from an SDK, so one that is lost would pass for idle time. Export "
    "cumulative points, or send them straight to the agent"
)
UNDATED = (
    "A source behind a Collector has no cumulative counter with a start time, and no up, so a restart would "
    "go unseen. Have each process add 0 to a counter as it starts"
)


def of_page(page: Page, rules: Rules) -> Refusals:
    if not page.starts_us and (page.started_us or page.server or page.uptime_s is not None):
        return {}
    listed = {target_of(each) for each in page.ups if each.name == UP.name} & page.starts_us.keys()
    listed |= {(instance, "") for instance, _ in listed}  # A recording rule may have dropped the job.
    found = Refusals()
    for series, point in page.points + page.levels:
        if describes_another(series) or series in page.ups:
            continue
        if process_of(series, point.end_us):
            found |= {} if target_of(series) in listed else _refuse([series], rules, NOT_FEDERATED)
        elif not (page.started_us or point.start_us):
            found |= _refuse([series], rules, NO_START)
    return found


def of_stored(page: Page, target: Series, rules: Rules) -> Refusals:
    """`target` is the process's `up`, or else has only its job and instance."""
    if target.name or dict(target.labels)["instance"]:
        return {}
    return _refuse((s for s, _ in page.points + page.levels if not describes_another(s)), rules, NO_INSTANCE)


def describes_another(series: Series) -> bool:
    """kube-state-metrics and cAdvisor give no start of their own, and lose nothing when they restart."""
    is_container = series.name.startswith("container_") and any(label == "id" for label, _ in series.labels)
    return is_container or series.name.startswith("kube_")


def of_export(
    page: Page, line: Line | None, rules: Rules, *, is_dated: bool, has_twin: bool = False
) -> Refusals:
    """`is_dated` is for the whole source, since a request may hold only a part of an export.

    It `has_twin` if the same resource also comes over another open connection.
    """
    every = [series for series, _ in page.points + page.levels]
    if page.is_anonymous and not (line and line.is_kept):
        return _refuse(every, rules, NO_ID)
    if line:
        return _refuse(every, rules, SHARED_RESOURCE) if page.is_anonymous and has_twin else {}
    deltas = _refuse((series for series, point in page.points if point.delta), rules, RELAYED_DELTAS)
    return deltas if is_dated else _refuse(every, rules, UNDATED) | deltas


def shows_restarts(page: Page) -> bool:
    return bool(page.ups) or any(_is_dated(point) for _, point in page.points + page.unwanted)


def _is_dated(point: Point) -> bool:
    return not point.delta and 0 < point.start_us < point.end_us


def _refuse(series: Iterable[Series], rules: Rules, why: str) -> Refusals:
    return {use.rule.metric: why for each in series for use in rules.uses(each) + rules.gauge_uses(each)}
