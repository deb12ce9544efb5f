"""Clusters on which experiments and nodes disagree. A misspelt name shows as one of each."""

from collections.abc import Iterable, Set

from switchback.schedule.versions import History

NAMED_CLUSTERS = 5


def mismatches(histories: Iterable[History], served: Set[str], joined: Set[str], now_us: int) -> list[str]:
    """`served` has the clusters whose owner answered, and `joined` those that have a node on their roster."""
    notes, covered = [], set[str]()
    for history in histories:
        if (state := history.state(now_us)) not in ("waiting", "running"):
            continue
        clusters = set(history.clusters_at(max(0, history.experiment.block_at(now_us))))
        covered |= history.clusters()
        if empty := (clusters & served) - joined:
            notes.append(f"{history.name} is {state}, and has no node in {_listed(empty)}.")
    if notes and (uncovered := joined - covered):
        notes.append(
            f"No running or waiting experiment covers the nodes in {_listed(uncovered)}. "
            "Compare the name in connect() or --cluster with the experiment file."
        )
    return notes


def _listed(clusters: Set[str]) -> str:
    more = len(clusters) - NAMED_CLUSTERS
    return ", ".join(sorted(clusters)[:NAMED_CLUSTERS]) + (f" and {more:,} more" if more > 0 else "")
