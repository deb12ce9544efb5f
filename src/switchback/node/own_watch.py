"""A node that is cut off watches its own measurements, by the thresholds in its grant. No I/O, and no clock.

It leaves an arm when a mean is plainly past a threshold: in two cuts, and by four standard errors in all. It
stays on control until the servers have had its batches for long enough to decide for themselves.
"""

import math
from collections.abc import Iterable, Sequence
from operator import mul
from typing import NamedTuple

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.wire.batch import OwnSuspension, Rows
from switchback.wire.messages import ExperimentGrant, Threshold

STANDARD_ERRORS = 4
LEAST_HARM_US = 8 * SECOND_US
"""Between the first bad cut and the last, so that one bad moment is not enough."""
HANDOVER_US = 30 * SECOND_US


class _Excess(NamedTuple):
    """How far some measurements are past a threshold."""

    measurements: float = 0
    total: float = 0
    variance: float = 0
    since_us: int = 0


class OwnWatch:
    def __init__(self) -> None:
        self._excess: dict[tuple[str, Threshold], _Excess] = {}
        self._left: set[tuple[str, int]] = set()
        """Experiments, each with the arm."""
        self._heard_from_us: int | None = None

    def judge(
        self, grants: Iterable[ExperimentGrant], groups: Sequence[Rows], now_us: int
    ) -> list[OwnSuspension]:
        """Take a cut that no server will see soon. Return the suspensions that begin with it."""
        self._heard_from_us, begun = None, []
        for grant in grants:
            for threshold in grant.thresholds:
                arm = grant.name, threshold.arm
                if arm in self._left:
                    continue
                if (mean := self._mean_if_broken(grant.name, threshold, groups, now_us)) is not None:
                    self._left.add(arm)
                    begun.append(OwnSuspension(*arm, threshold.metric, now_us, mean))
        return begun

    def note_heard(self, now_us: int) -> bool:
        """A server has all that was cut. Return whether suspensions end with that."""
        self._excess.clear()
        self._heard_from_us = self._heard_from_us or now_us
        if ends := bool(self._left) and now_us - self._heard_from_us >= HANDOVER_US:
            self._left.clear()
        return ends

    def applied_to(self, grants: tuple[ExperimentGrant, ...]) -> tuple[ExperimentGrant, ...]:
        if not (names := {name for name, _ in self._left}):
            return grants
        return tuple(replace(each, suspended=True) if each.name in names else each for each in grants)

    def _mean_if_broken(
        self, name: str, threshold: Threshold, groups: Sequence[Rows], now_us: int
    ) -> float | None:
        on_arm = (
            rows
            for rows in groups
            if any((s.experiment, s.arm) == (name, threshold.arm) for s in rows.stamps)
        )
        parts = [_excess_of(rows, threshold) for rows in on_arm]
        before = self._excess.pop((name, threshold), _Excess(since_us=now_us))
        count, total, variance = (sum(each[field] for each in (before, *parts)) for field in range(3))
        if total > 0:
            self._excess[name, threshold] = _Excess(count, total, variance, before.since_us)
        goes_on = sum(each.total for each in parts) > 0 and now_us - before.since_us >= LEAST_HARM_US
        if goes_on and count >= threshold.fewest and total > STANDARD_ERRORS * math.sqrt(variance):
            return threshold.limit + _sign_of(threshold) * total / count
        return None


def _sign_of(threshold: Threshold) -> int:
    return 1 if threshold.better == "lower" else -1


def _excess_of(rows: Rows, threshold: Threshold) -> _Excess:
    values = [*filter(math.isfinite, rows.columns.get(threshold.metric, ()))]
    total, sign = sum(values), _sign_of(threshold)
    if threshold.per:
        # A row holds many requests, so their spread is unknown. Take a count's, or else an exponential's.
        count = sum(filter(math.isfinite, rows.columns.get(threshold.per, ())))
        is_share = total % 1 == 0 and (0 <= total <= count or not count)
        variance = min(total, abs(count - total)) if is_share else total * total / max(count, 1)
    else:
        count = len(values)
        variance = sum(map(mul, values, values)) - total * total / max(count, 1)
    return _Excess(count, sign * (total - threshold.limit * count), max(variance, 0))
