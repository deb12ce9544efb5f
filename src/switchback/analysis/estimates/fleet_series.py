"""The whole fleet as one series, by block. What is fitted to it does not grow with the clusters.

The series is the average request, so it holds every effect in its true proportion: each cluster's own, the
busiest cluster's, and one through anything that they share. Nothing cancels the fleet's own noise, since
whatever did would cancel a shared effect too. Where the user vouches that there is none, the fleet runs as
two halves on opposite arms, and the series is one half less the other.
"""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.table import Arms, Flags, Floats, Integers, ratio

WHOLE_FLEET = 0.9
"""Of the requests. The rest may have joined late, or been suspended."""


class FleetSeries:
    def __init__(self, treated: Floats, short: Flags, counts: Floats, sides: Arms | None = None) -> None:
        """All are by cluster and block. `sides` are 1 for one half, and -1 for the other."""
        self.counts, self.requests, self.sides = counts, counts.sum(axis=0), sides
        shares = ratio(counts, self.requests)
        self._weights = shares if sides is None else shares * sides
        self._usual_shares = ratio(counts.sum(axis=1), self.requests.sum())
        self._treated, self._short = treated, short
        self._short_share = np.einsum("cb,cb->b", shares, short)
        self._stay = stays(treated)

    def of(self, by_cluster: Floats) -> Floats:
        """By block: the mean over its requests."""
        return self.bridged(np.einsum("cb,cb->b", self._weights, by_cluster))

    def bridged(self, series: Floats) -> Floats:
        """A block with no requests lies on the line between its neighbours, in every series alike."""
        seen = np.flatnonzero(self.requests)
        return np.asarray(np.interp(np.arange(len(series)), seen, series[seen])) if seen.size else series

    @cached_property
    def treated(self) -> Floats:
        return self.of(self._treated)

    @cached_property
    def short(self) -> Floats:
        """The share that is in short pairs."""
        return self.bridged(self._short_share)

    @cached_property
    def arm_in_short_pairs(self) -> Floats:
        return self.of(self._short * (self._treated - 0.5))

    def by_stay(self, effect: Callable[[Integers], Floats | Flags]) -> Floats:
        """The series of an effect that depends on the blocks for which a cluster has been on treatment."""
        blocks, stays, weights = self._stays
        return self.bridged(1.0 * np.bincount(blocks, weights * effect(stays), len(self.requests)))

    @cached_property
    def _stays(self) -> tuple[Integers, Integers, Floats]:
        on, length = self._stay > 0, len(self.requests)
        keys, places = np.unique((self._stay * length + np.arange(length))[on], return_inverse=True)
        return keys % length, keys // length, 1.0 * np.bincount(places, self._weights[on])

    @cached_property
    def longest_stay(self) -> int:
        """The most blocks for which the whole fleet had been on treatment without a break, when measured."""
        return self._longest_stay(WHOLE_FLEET)

    @cached_property
    def usual_longest_stay(self) -> int:
        """The same for a good part of it."""
        return max(self._longest_stay(1 - WHOLE_FLEET), 1)

    def was_seen_after(self, blocks: float) -> bool:
        """Whether the whole fleet stayed on treatment so long, and its clusters had data from then on."""
        seen = self.counts > 0
        # A gap makes a cluster no smaller, but one that has stopped for good counts only until then.
        present = np.maximum.accumulate(seen, axis=1) & np.maximum.accumulate(seen[:, ::-1], axis=1)[:, ::-1]
        sizes = ratio(self.counts.sum(axis=1), seen.sum(axis=1)) * present.sum(axis=1)
        held = self._stay >= blocks
        unseen = held.any(axis=1) & ~(held & seen).any(axis=1)
        return self.longest_stay >= blocks and bool(sizes @ unseen <= (1 - WHOLE_FLEET) * sizes.sum())

    def _longest_stay(self, share: float) -> int:
        stay = self._stay[:, self.requests > 0]
        if self.sides is not None:  # The halves take turns.
            stay = stay.max(axis=1, keepdims=True, initial=0)
        low, high = 0, int(stay.max(initial=0))
        while low < high:
            middle = (low + high + 1) // 2
            reached = (self._usual_shares @ (stay >= middle)).max() >= share
            low, high = (middle, high) if reached else (low, middle - 1)
        return low
