"""What the SDK's stream and the agent's share: a spool, its link, and the grant and fleet time it brings."""

import asyncio
import logging
from weakref import WeakSet

from switchback.clock import Clock, Interval, TimeBounds
from switchback.node.after_cut import UNHEARD_US, kept_through_cut
from switchback.node.halt_file import halted
from switchback.node.link.config import LinkConfig
from switchback.node.link.link import Link
from switchback.node.own_watch import OwnWatch
from switchback.node.spool import last_answer
from switchback.node.spool.spool import Spool
from switchback.node.stamper import GrantState, begun_us, is_over
from switchback.wire.batch import Rows
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.messages import Grant
from switchback.wire.stops import is_pause, stops_in

_log = logging.getLogger("switchback")


class GrantHolder:
    def __init__(self, link_config: LinkConfig, spool: Spool) -> None:
        self.spool = spool
        self.link = Link(link_config, spool, self, spool.origin.born_us)
        self.grant_state = GrantState()
        self.halted_here = False
        self._halts_heard_us: dict[str, int] = {}
        self._clock = link_config.clock
        self._passed_us = 0
        """Blocks that end by then had ended here before the time was put back."""
        self._own_watch: OwnWatch | None = None
        self._watched: WeakSet[GrantHolder] = WeakSet()
        """The streams that share that watch."""
        self._awaited = -1, 0
        """A batch that had no answer at the last cut, and when it was cut."""

    def protect_itself(self, together_with: "GrantHolder | None" = None) -> None:
        """Only for a stream that applies treatment, or one that measures for such a stream."""
        if together_with:
            self._own_watch, self._watched = together_with._own_watch, together_with._watched
        else:
            self._own_watch = OwnWatch()
        self._watched.add(self)
        self.spool.on_rows = self._watch_rows

    def _watch_rows(self, groups: list[Rows]) -> None:
        spool, now_us = self.spool, self._clock.monotonic_us()
        if not spool.unanswered_seq <= self._awaited[0] < spool.progress.next_seq:
            self._awaited = spool.progress.next_seq, now_us
        if self.link.connected and now_us - self._awaited[1] < UNHEARD_US:
            return
        if self._own_watch and (now := self.now()):
            for own in self._own_watch.judge(self.grant_state.experiments, groups, now.low_us):
                _log.warning(
                    "No server answers, and %s is bad. So %s runs control.", own.metric, own.experiment
                )
                spool.progress.suspensions += (own,)
                asyncio.get_running_loop().call_soon(self._follow_own_watch)

    def _follow_own_watch(self) -> None:
        for stream in list(self._watched):
            stream._learn_grant()

    @property
    def clock(self) -> Clock:
        return self._clock

    @property
    def ready(self) -> bool:
        return bool(self.link.grant and self.grant_state.time_bounds)

    def now(self) -> Interval | None:
        time_bounds = self.grant_state.time_bounds
        return time_bounds.at(self._clock.monotonic_us()) if time_bounds else None

    def halts(self, known_for_us: int = 0) -> tuple[str, ...]:
        """For `NodeReport.halts`: the servers' halts and pauses. A halt file may go at any time.

        If they do not all fit, the oldest pauses are left out. Whoever paused has had those receipts.
        """
        by_us = self._clock.monotonic_us() - known_for_us
        names = [name for name, heard_us in self._halts_heard_us.items() if heard_us <= by_us]
        if len(names) > MAX_GROUPS:
            names.sort(key=lambda name: (is_pause(name), -self._halts_heard_us[name]))
        return tuple(names[:MAX_GROUPS])

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        """A node cannot tell a leap of its clocks from a pause of the servers'. So it repeats no block."""
        self.spool.progress.offset_us = time_bounds.offset_us
        if old := self.grant_state.time_bounds:
            was_us = old.at(time_bounds.monotonic_us).low_us
            for grant in (each for each in self.grant_state.experiments if not is_over(each, was_us)):
                reached_us = min(was_us, time_bounds.then.low_us + grant.lease_us)
                self._passed_us = max(self._passed_us, begun_us(grant, reached_us))
        may_lag_us = max(self.link.time_bounds_keeper.may_lag_us, self._passed_us - time_bounds.then.high_us)
        if self._passed_us <= time_bounds.then.low_us:  # Or it would outlast a date that is put right.
            self._passed_us = 0
        self._learn(self.grant_state._replace(time_bounds=time_bounds, may_lag_us=may_lag_us))

    def on_grant(self, grant: Grant) -> None:
        self.spool.see_grants(grant.experiments)
        self.spool.uses = grant.rounding.uses if grant.rounding else None
        heard_us, now_us = self._halts_heard_us, self._clock.monotonic_us()
        stops = (name for each in grant.experiments for name in stops_in(each))
        self._halts_heard_us = {name: heard_us.get(name, now_us) for name in stops}
        self._learn_grant()

    def on_halt_file(self, present: bool) -> None:
        self.halted_here = present
        self._learn_grant()

    def on_ack(self, next_seq: int) -> None:
        watch, is_all = self._own_watch, next_seq == self.spool.progress.next_seq
        if watch and is_all and watch.note_heard(self._clock.monotonic_us()):
            self._follow_own_watch()

    def _learn_grant(self) -> None:
        granted = self.link.grant.experiments if self.link.grant else ()
        if now := self.now():
            granted = kept_through_cut(granted, self.grant_state.experiments, now.low_us)
        granted = self._own_watch.applied_to(granted) if self._own_watch else granted
        experiments = halted(granted) if self.halted_here else granted
        self._learn(self.grant_state._replace(experiments=experiments, granted_us=self.link.granted_us))

    def _learn(self, grant_state: GrantState) -> None:
        self.grant_state = grant_state

    async def _deliver(self, tasks: list[asyncio.Task[None]], timeout_s: float | None) -> bool:
        """End `tasks`, of which the first runs the link, and let go of the spool. True if nothing is left."""
        sending, unheard_of = tasks[0], not (self.link.introduced or self.spool.backlog.entries)
        if unheard_of:
            sending.cancel()
        await asyncio.wait(tasks, timeout=timeout_s)
        finished = unheard_of or (sending.done() and not sending.exception())
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        if finished:
            last_answer.leave(self.spool)
            self.spool.folder.destroy()
        else:
            self.spool.folder.release()
        return finished
