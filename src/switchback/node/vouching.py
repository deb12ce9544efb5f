"""The spans for which a cache has served each experiment on the arm that was due.

The nodes that it serves cannot see that, so the ledger counts their measurements only in such spans. With a
callback, its arms change only as that is called. With none, each request gets what is due at that instant,
however late the next review comes. Times are on the monotonic clock until they go into a batch.
"""

from collections.abc import Mapping
from typing import NamedTuple

from switchback.clock import TimeBounds
from switchback.node.stamper import FOREVER_US, GrantState, decide
from switchback.spans import Spans, minus
from switchback.timing import IN_FLIGHT_US
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.stamp import Arm, Status
from switchback.wire.vouch import Vouch


class _Span(NamedTuple):
    experiment: str
    version: int
    arm: Arm
    from_us: int
    to_us: int


class Vouching:
    def __init__(self) -> None:
        self._open: dict[str, _Span] = {}
        self._closed: list[_Span] = []
        self._grant_state, self._holds_until_us = GrantState(), FOREVER_US
        self.lag_us = 0
        """How much later its forked children may learn of a grant."""

    def review(self, grant_state: GrantState, now_us: int) -> None:
        """The last review's state has held until now, and this one holds from now on."""
        while self._holds_until_us < now_us:
            self._move_to(self._grant_state, self._holds_until_us)
        self._move_to(grant_state, now_us)

    def _move_to(self, grant_state: GrantState, now_us: int) -> None:
        decisions, until_us = decide(grant_state, now_us)
        self._grant_state = grant_state
        self._holds_until_us = until_us if grant_state.applied is None else FOREVER_US
        before, self._open = self._open, {}
        for name, (stamp, _, _) in decisions.items():
            if not stamp or stamp.status is not Status.CONFIRMED:
                continue
            span = _Span(name, stamp.version, stamp.arm, now_us + self.lag_us + IN_FLIGHT_US, now_us)
            if (last := before.get(name)) and last.arm is stamp.arm:  # An edit may leave the settings alone.
                span = span._replace(from_us=last.from_us)
                if last.version == stamp.version:
                    del before[name]
            self._open[name] = span
        self._keep([span._replace(to_us=now_us) for span in before.values()])

    def hold_until(self, time_us: int) -> None:
        """No other state will follow, and no call of a callback."""
        if self._grant_state.applied is None:
            self.review(self._grant_state, time_us)
        self._open = {name: span._replace(to_us=time_us) for name, span in self._open.items()}

    def vouches(self, time_bounds: TimeBounds, but_for: Mapping[str, Spans] = {}) -> tuple[Vouch, ...]:
        """`but_for` has spans to leave out, by experiment."""
        return tuple(
            Vouch(span.experiment, span.version, span.arm, from_us, to_us)
            for span in [*self._closed, *self._open.values()]
            for part in minus(((span.from_us, span.to_us),), but_for.get(span.experiment, ()))
            if (from_us := time_bounds.at(part[0]).high_us) < (to_us := time_bounds.at(part[1]).low_us)
        )[-MAX_GROUPS:]

    def forget_before(self, time_us: int) -> None:
        """A batch has answered for that time."""
        self._closed = [span for span in self._closed if span.to_us > time_us]

    def _keep(self, spans: list[_Span]) -> None:
        if spans:
            self._closed = [*self._closed, *spans][-MAX_GROUPS:]
