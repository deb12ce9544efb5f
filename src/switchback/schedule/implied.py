"""The guardrails that a file need not list.

Every middleware records `error` and `abandoned`, and a change that fails requests often looks faster. So:

1. The servers add both to a new experiment's metrics, marked `implied`. All that guards a listed metric
   then guards these: the verdict, the harm watch, a cut-off node, and a screen.
2. A file overrides one by using its name, in a metric or a ratio, and turns it off with `NAME = false`.
3. Nobody promised to record one. So its absence is no fault, and a run that never has it does not show it.
4. An edit keeps them. An experiment of an earlier release gains none, since that would be a new rule for a
   run whose numbers could be seen.
"""

from msgspec.structs import replace

from switchback.schedule.experiment import Experiment, Metric

IMPLIED = ("error", "abandoned")


def with_implied(given: Experiment, stored: Experiment | None) -> Experiment:
    """`stored` is its latest version, unless it is new."""
    given = without_implied(given)
    names = [name for name in IMPLIED if stored is None or name in (*stored.metrics, *stored.unguarded)]
    taken = {*given.metrics, *given.recorded_metrics, *given.unguarded}
    added = {name: Metric("lower", implied=True) for name in names if name not in taken}
    return replace(given, metrics=given.metrics | added)


def without_implied(experiment: Experiment) -> Experiment:
    """As its file has it."""
    return replace(
        experiment, metrics={n: each for n, each in experiment.metrics.items() if not each.implied}
    )
