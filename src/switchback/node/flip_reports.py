"""What a stream tells the servers about its flip callback, and about the arms that it serves to others.

`halt` waits until no live node has control pending, and `status` shows a callback that fails. A cache that
sends no tokens also vouches for its arms, since the nodes that it serves cannot see them.
"""

from collections.abc import Callable, Mapping
from typing import Protocol

from msgspec.structs import replace

from switchback.clock import SECOND_US, TimeBounds
from switchback.node.spool.records import Origin
from switchback.node.stamper import Choice, GrantState, Settings, is_over
from switchback.node.vouching import Vouching
from switchback.wire.limits import MAX_GROUPS, MAX_LABEL_CHARACTERS
from switchback.wire.messages import ExperimentGrant, Grant
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Arm
from switchback.wire.stops import is_stop_of, stops_in
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheReport, DriverReport, Duty

LONGEST_EXIT_US = 12 * SECOND_US
"""While its stream closes, a process's other threads may serve on under the settings that it had."""


class Callback(Protocol):
    """A `Flipper`, or those of all a relay's clients."""

    @property
    def failure(self) -> str: ...

    def pending_controls(self) -> dict[str, Choice]: ...

    def correct_control(self, name: str, settings: Settings) -> None: ...


class FlipReports:
    def __init__(
        self,
        flipper: Callback | None,
        origin: Origin,
        in_children: Callable[[], Mapping[str, Choice]],
        sends_tokens: Callable[[], bool],
    ) -> None:
        """`in_children` gives the controls that are pending in forked children which cannot say so."""
        self._in_children = in_children
        self._sends_tokens = sends_tokens
        self._over: set[str] = set()
        self.exit_us: int | None = None
        """Once the process is ending, by when it and its settings will have. The ledger takes the report's
        arrival if that is sooner."""
        self._flipper = flipper
        self.is_cache = origin.role == "cache"
        self._origin = origin
        self.vouching = Vouching()
        self._granted: tuple[ExperimentGrant, ...] = ()
        """As the servers gave them, since only their halts are final."""
        self._reported_us: int | None = None
        self._reported: tuple[set[str], bool, bool] = set(), False, self.is_cache

    @property
    def serves_others(self) -> bool:
        return self.is_cache and not self._sends_tokens()

    @property
    def _failure(self) -> str:
        return self._flipper.failure if self._flipper else ""

    def on_grant(self, grant: Grant) -> None:
        self._granted = grant.experiments
        for owed in grant.owed:
            if self._flipper and owed.stream == grant.stream:
                self._flipper.correct_control(owed.experiment, owed.control)

    def review(self, grant_state: GrantState, now_us: int) -> None:
        """Call this whenever what is applied or granted has changed."""
        low_us = grant_state.time_bounds.at(now_us).low_us if grant_state.time_bounds else 0
        self._over = {grant.name for grant in self._granted if stops_in(grant) or is_over(grant, low_us)}
        if self.is_cache and not self.exit_us:
            self.vouching.review(grant_state, now_us)

    def note_exit(self, grant_state: GrantState, now_us: int) -> None:
        self.review(grant_state, now_us)
        self.exit_us = self.exit_us or now_us + LONGEST_EXIT_US
        self.vouching.hold_until(self.exit_us)

    @property
    def has_news(self) -> bool:
        """Whether a halt may be waiting for the next report, or the cache has turned out to send tokens."""
        return self._reported != self._summary()

    def report(
        self, grant_state: GrantState, now_us: int, own: NodeReport, *, last: bool
    ) -> CacheReport | None:
        """Call `on_cut` once it is in a batch. A cache may serve, and end, before it reaches a server."""
        if (time_bounds := grant_state.time_bounds) is None and not self.is_cache:
            return None
        self.review(grant_state, now_us)
        serves_others = self.serves_others
        duties = self._duties(last)
        driver = DriverReport(
            machine=0,
            shared=False,
            serves_others=serves_others,
            from_us=self._reported_us or self._dated_us(self._origin.born_us, time_bounds),
            to_us=self._dated_us(self.exit_us or now_us, time_bounds),
            vouches=self.vouching.vouches(time_bounds) if serves_others and time_bounds else (),
            duties=duties,
            failure=self._failure.encode(errors="replace").decode()[:MAX_DETAIL_CHARACTERS],
            finished=last,
        )
        return CacheReport(node=replace(own, halts=self.receipts(own.halts, last)), driver=driver)

    def receipts(self, stops: tuple[str, ...], last: bool = False) -> tuple[str, ...]:
        """Those of `stops` for whose experiment it has no duty left."""
        owed = [duty.experiment for duty in self._duties(last)] if stops else []
        return tuple(stop for stop in stops if not any(is_stop_of(name, stop) for name in owed))

    def on_cut(self, report: DriverReport, now_us: int, *, in_fleet_time: bool) -> None:
        self._reported_us, self._reported = report.to_us if in_fleet_time else None, self._summary()
        self.vouching.forget_before(now_us)

    def _dated_us(self, monotonic_us: int, time_bounds: TimeBounds | None) -> int:
        """On the batch's clock."""
        return (
            time_bounds.at(monotonic_us).low_us
            if time_bounds
            else max(0, monotonic_us + self._origin.own_offset_us)
        )

    def _summary(self) -> tuple[set[str], bool, bool]:
        return set(self._controls(self._granted)), bool(self._failure), self.serves_others

    def _controls(self, granted: tuple[ExperimentGrant, ...]) -> dict[str, Settings]:
        """For what may be on treatment, and what the callback may yet put there."""
        if not self._flipper:
            return {}
        live = (grant for grant in granted if grant.name not in self._over)
        controls = {grant.name: grant.runs[0].settings[Arm.CONTROL] if grant.runs else {} for grant in live}
        pending = {**self._in_children(), **self._flipper.pending_controls()}
        return controls | {name: each.settings for name, each in pending.items()}

    def _duties(self, last: bool) -> tuple[Duty, ...]:
        """An exit ends the process's own settings, but not its children's."""
        if self.exit_us:
            controls = {name: each.settings for name, each in self._in_children().items()}
        else:
            controls = self._controls(() if last else self._granted)
        return tuple(
            Duty(name, tuple(sorted(key[:MAX_LABEL_CHARACTERS] for key in keys if key)[:MAX_GROUPS]), True)
            for name, keys in sorted(controls.items())[:MAX_GROUPS]
        )
