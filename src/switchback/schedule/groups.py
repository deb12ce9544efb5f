"""`[groups]`: the user's word that clusters of different groups share nothing that the change can affect.

The rules:

1. Every cluster is in one group, and a group always runs one arm. So whatever it shares feels a launch.
2. Whole groups are dealt to two sides, which hold opposite arms. Noise that both sides feel then cancels.
3. A wrong word would cancel a shared loss too. So half of the short pairs flip the whole fleet together,
   and the analysis compares them with the other half: see `LongRunEffect.shared`.

The sides decide arms, so nothing here may change what `second_side` and `quietest` return.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate

Groups = Mapping[str, Sequence[str]]


def quietest_first(groups: Groups, weights: Mapping[str, float]) -> list[tuple[float, list[str]]]:
    """Each group's traffic and clusters. With no groups, each cluster stands alone."""
    members = map(sorted, groups.values()) if groups else ([each] for each in weights)
    return sorted((sum(weights[each] for each in clusters), clusters) for clusters in members)


def second_side(groups: Groups, weights: Mapping[str, float]) -> frozenset[str]:
    """From the busiest down, each group joins the side that has less traffic so far."""
    side, lead = list[str](), 0.0
    for traffic, clusters in reversed(quietest_first(groups, weights)):
        side += clusters * (lead > 0)
        lead += -traffic if lead > 0 else traffic
    return frozenset(side)


def quietest(groups: Groups, weights: Mapping[str, float], share: float) -> frozenset[str]:
    """The clusters of the quietest groups, up to that share of the traffic, and of one group at least."""
    traffic, members = zip(*quietest_first(groups, weights), strict=True)
    count = sum(total <= share * sum(traffic) * (1 + 1e-9) for total in accumulate(traffic))
    return frozenset(cluster for clusters in members[: max(count, 1)] for cluster in clusters)


def in_one_group(groups: Groups, clusters: Iterable[str]) -> bool:
    wanted = set(clusters)
    return any(wanted <= set(members) for members in groups.values())


def group_of(groups: Groups) -> dict[str, str]:
    return {cluster: name for name, clusters in groups.items() for cluster in clusters}
