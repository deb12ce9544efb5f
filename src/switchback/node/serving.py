"""What an app says of its arms in the experiments that series measure. No I/O, and no clock.

A series has no stamp, so it counts only while every app of its cluster vouches: see `ledger.measured_apps`.
A process answers for the time from its connecting until it begins to close. Its first `START_US` are left
out unless its callback has failed, since each new process of a deploy would else cost its whole cluster a
scrape. So it must wait until it is ready before it serves.

A process with no callback that has begun no request since its last fork answers for nothing, if that shows
that it serves none: see `Node.is_known_idle`. Any other may be serving without the node, so it must ask.
"""

from collections.abc import Container, Mapping

from switchback.clock import SECOND_US
from switchback.node.stamper import FOREVER_US, GrantState
from switchback.node.vouching import Vouching
from switchback.spans import Span, Spans, union
from switchback.wire.limits import MAX_GROUPS, MAX_LABEL_CHARACTERS
from switchback.wire.messages import ExperimentGrant
from switchback.wire.vouch import Serving

START_US = 2 * SECOND_US


def measured_in(grant_state: GrantState) -> tuple[ExperimentGrant, ...]:
    return tuple(grant for grant in grant_state.experiments if any(run.rules for run in grant.runs))


class ServingReports:
    """Times are on the monotonic clock until they go into a batch."""

    def __init__(self, born_us: int) -> None:
        self.vouching = Vouching()
        self.reviewed_us = 0
        self._born_us = born_us
        self._grant_state = GrantState()
        self.is_needed = False
        """Series measure some experiment, or did at its last report."""
        self._idle: tuple[Span, ...] = ()
        self._idle_until_us = 0

    def review(self, grant_state: GrantState, now_us: int, idle_until_us: int) -> None:
        """From now on this holds, and until `idle_until_us` there is no process to answer for."""
        self._grant_state = grant_state._replace(experiments=measured_in(grant_state))
        self.is_needed |= bool(self._grant_state.experiments)
        self.vouching.review(self._grant_state, now_us)
        is_new = not self.reviewed_us and now_us < min(idle_until_us, self._born_us + START_US)
        idle = (0, now_us) if is_new else (self.reviewed_us, min(now_us, self._idle_until_us))
        self._idle = union(self._idle, [idle])[-MAX_GROUPS // 2 :]
        self.reviewed_us, self._idle_until_us = now_us, idle_until_us

    def excuse_until(self, now_us: int) -> None:
        """Since the last review, there was no process to answer for."""
        self._idle_until_us = max(self._idle_until_us, now_us)

    def note_unsure(self) -> None:
        """Something may have changed at any time since the last review."""
        self.review(GrantState(), self.reviewed_us, 0)

    def report(
        self, asked: Container[str] | None, unasked: Mapping[str, Spans] = {}, *, last: bool
    ) -> Serving | None:
        """Until the last review. `asked` is None if a callback applies every experiment."""
        if not (self.is_needed and (time_bounds := self._grant_state.time_bounds)):
            return None
        idle = [
            (from_us and time_bounds.at(from_us).low_us, time_bounds.at(to_us).high_us)
            for from_us, to_us in self._idle
        ]
        if last and self._idle_until_us == FOREVER_US:
            idle.append((time_bounds.at(self.reviewed_us).low_us, FOREVER_US - 1))
        grants = self._grant_state.experiments
        applies = tuple(
            (each.name, _settings(each)) for each in grants if asked is None or each.name in asked
        )
        report = Serving(applies[:MAX_GROUPS], self.vouching.vouches(time_bounds, unasked), tuple(idle))
        self.vouching.forget_before(self.reviewed_us)
        self._idle, self.is_needed = (), bool(grants)
        return report


def _settings(grant: ExperimentGrant) -> tuple[str, ...]:
    names = {name[:MAX_LABEL_CHARACTERS] for run in grant.runs for each in run.settings for name in each}
    return tuple(sorted(filter(None, names)))[:MAX_GROUPS]
