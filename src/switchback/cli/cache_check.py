"""`create --check --caches`: what the agents say about an experiment's arms."""

from concurrent.futures import ThreadPoolExecutor

from switchback.api.blocks import Arms
from switchback.cli.client import Client
from switchback.errors import NotFoundError, SwitchbackError
from switchback.schedule.experiment import Experiment
from switchback.wire.vouch import CacheFinding

_AT_ONCE = 16
_MOST_LINES = 40


def check_caches(experiment: Experiment) -> str:
    """A sentence if every cluster can run it. Otherwise an error, which lists the causes."""
    client, arms = Client(), Arms(experiment.control, experiment.treatment)

    def ask(cluster: str) -> list[CacheFinding]:
        try:
            return client.post(f"/v1/clusters/{cluster}/cache-check", arms, type=list[CacheFinding])
        except NotFoundError:
            return []

    with ThreadPoolExecutor(_AT_ONCE) as pool:
        by_cluster = dict(zip(experiment.weights, pool.map(ask, experiment.weights), strict=True))
    problems = []
    for cluster, findings in by_cluster.items():
        problems += [f"{each.cache} of {cluster}: {each.problem}" for each in findings if each.problem]
        if not any(each.settings or each.problem for each in findings):
            problems.append(f"{cluster}: No agent there drives any of this experiment's settings.")
    if problems:
        more = [f"and {len(problems) - _MOST_LINES} more"] * (len(problems) > _MOST_LINES)
        raise SwitchbackError(
            "\n  ".join([f"{experiment.name} cannot run yet.", *problems[:_MOST_LINES], *more])
        )
    caches = [each for findings in by_cluster.values() for each in findings if each.settings]
    names = ", ".join(sorted({name for each in caches for name in each.settings}))
    return f"Agents drive {names} on {len(caches)} of its caches. Each is on control, and can take treatment."
