"""From readings of a target to what the agent may say about it. No I/O, and no clock but its arguments.

A reading is of one instant. The span between two is vouched for only if both show the arm's settings, on the
same instance, with the same revision, and they are close together. It runs from the latest that the first
can have been taken to the earliest that the second can. Where the address can move, it is vouched for only
once a later connection has led to the same instance.

A span in which the target served nothing needs no vouch. That is so for a standby that counted no lookup, and
for a target on this machine that has refused connections for longer than a crash lasts.

Each lookup that the target counted becomes one measurement of 0 or 1. A block's mean is then its hits over
its lookups. One measurement for each reading would give a quiet moment the weight of a busy one. Lookups are
known only while the target is read, so one that gives them must be vouched for in every experiment.
"""

import secrets
import zlib
from array import array
from collections.abc import Collection, Mapping
from itertools import islice
from typing import NamedTuple

import msgspec

from switchback.agent.targets.target import Reading, Usage
from switchback.agent.targets.wants import asked, unaffected_by
from switchback.node.stamper import Decision, GrantState
from switchback.timing import IN_FLIGHT_US
from switchback.wire.batch import Dropped, Rows
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.stamp import Arm, Stamp, Status
from switchback.wire.vouch import CacheReport, CacheState, Cause, Vouch

MAX_WAITING_LOOKUPS = 4_000_000
CRASH_US = 10_000_000
"""The first part of a serving target's absence stays in doubt, which names the crash in the seal."""
_UPTIME_ERROR_US = 2_000_000


SERVES_NOTHING = Reading({}, standby=True)
"""Stands for a name that is no server of its own: a deployment, or a second address of one of its servers."""


class Look(NamedTuple):
    reading: Reading
    earliest_us: int
    latest_us: int
    decisions: Mapping[str, Decision]
    """As of just after the reading."""
    unsettled: frozenset[str] = frozenset()
    """The experiments whose arm it has, while its keys are still those of the arm before."""


class Observations(NamedTuple):
    report: CacheReport | None = None
    rows: tuple[Rows, ...] = ()
    dropped: tuple[Dropped, ...] = ()


class _Held(NamedTuple):
    """What has been seen since the address was last known to lead to the instance."""

    from_us: int
    vouches: dict[tuple[str, int], Vouch]
    idle_until_us: dict[int, int]


def digest_of(instance: object) -> int:
    return 0 if instance is None else zlib.crc32(msgspec.json.encode(instance))


def is_another_server(instance: object, after: Reading, between_us: float) -> bool:
    """If not, a new instance is the same one restarted."""
    return instance != after.instance and (after.uptime_us or 0) > between_us + _UPTIME_ERROR_US


def _counts_on(before: Reading, after: Reading) -> bool:
    first, second = before.usage or Usage(0, 0), after.usage or Usage(0, 0)
    return (before.instance, first.epoch) == (after.instance, second.epoch)


def _counts(reading: Reading) -> tuple[int, int] | None:
    return reading.usage and (reading.usage.hits, reading.usage.misses)


class Observer:
    def __init__(self, settings: Collection[str], max_gap_us: int, hit_metric: str | None) -> None:
        self.agent = 1 + secrets.randbits(31)
        """It tells this agent from another of its name."""
        self.seen_us = 0
        """No later reading is of the time before this."""
        self.unaffected: tuple[tuple[str, int], ...] = ()
        self.driven: tuple[tuple[str, int], ...] = ()
        self.confirmed: dict[str, Vouch] = {}
        """By experiment: the unbroken span that the last reading began or continued."""
        self.state: CacheState | None = None
        self.unreadable = self.down = False
        """At the last reading. A target that was never read is not called down: its address may be wrong."""
        self.had_other_writes = False
        """Somebody's writes have cost a vouch, though no setting was seen to change."""
        self.name_is_shared = False
        """Another agent of its name may count the same lookups, or may not. So neither does."""
        self._settings = settings
        self._max_gap_us = max_gap_us
        self.hit_metric = hit_metric
        self._last: Look | None = None
        self._serving_since_us: int | None = None
        self._vouches: dict[tuple[str, int], Vouch] = {}
        self._held: _Held | None = None
        self._lookups: dict[tuple[Stamp, ...], tuple[list[int], array[int]]] = {}
        self._dropped: Dropped | None = None
        self._idle_from_us: int | None = None
        self._idle_until_us: dict[int, int] = {}
        self._unlisted_us: tuple[int, int] | None = None
        self._unproven_absence: tuple[Reading, tuple[int, int, int]] | None = None
        self._causes: list[Cause] = []
        self._tried_us = 0
        self._retired_us: int | None = None

    @property
    def last_reading(self) -> Reading | None:
        return self._last.reading if self._last else None

    @property
    def settled_us(self) -> int:
        """It will say nothing more about the time before this."""
        return min(self.seen_us, self._held.from_us) if self._held else self.seen_us

    @property
    def idle(self) -> bool:
        return self._idle_from_us is not None and self._idle_from_us <= self.seen_us

    @property
    def waiting_lookups(self) -> int:
        return sum(len(times) for times, _ in self._lookups.values())

    @property
    def wants_a_cut(self) -> bool:
        """Its lookups cannot wait for the next regular batch."""
        return self.waiting_lookups > MAX_WAITING_LOOKUPS // 8

    def follow(self, grant_state: GrantState, counts_lookups: bool) -> None:
        """Sort the granted versions into those that need its vouches, and those that do not."""
        self.unaffected = () if counts_lookups else unaffected_by(self._settings, grant_state)
        granted = ((grant.name, run.version) for grant in grant_state.experiments for run in grant.runs)
        self.driven = tuple(each for each in granted if each not in self.unaffected)[:MAX_GROUPS]

    def interrupt(self) -> None:
        """A reading failed, or the agent is about to write."""
        self.confirmed = {}

    def doubt(self, settings: Collection[str]) -> None:
        """A write of these may be spreading, whatever they read as."""
        for name, decision in self._last.decisions.items() if self._last else ():
            if asked(settings, decision):
                self.confirmed.pop(name, None)

    def miss(self, earliest_us: int, latest_us: int, *, down: bool) -> None:
        """A reading failed. With `down`, because nothing listens at the target's address."""
        self.interrupt()
        self._held = None
        down = down and self._last is not None and self._last.reading.local
        close = earliest_us - self._tried_us <= self._max_gap_us
        if down and close and self._idle_from_us is not None:
            self._extend_idle(earliest_us)
        elif down:
            self._idle_from_us = latest_us + CRASH_US
        elif self.unreadable:  # One failure of another kind is only the old connection's end.
            self._idle_from_us = None
        self.unreadable, self.down = True, down
        self._tried_us, self.seen_us = latest_us, earliest_us - 1

    def skip(self, now_us: int, cause: str) -> None:
        """It cannot be read until a write has returned, and seals need not wait for that."""
        self._explain(now_us - 1, cause)
        self.seen_us = max(self.seen_us, now_us - 1)

    def retire(self) -> None:
        self._retired_us = self.seen_us

    def note_absence(
        self, from_us: int, until_us: int, unlisted_us: int = 0, left_as: Reading | None = None
    ) -> None:
        """Its deployment did not list it then. It may have served for the last `unlisted_us` all the same.

        With `left_as`, only so much of that counts as the first reading shows to have had no lookup.
        """
        if left_as:
            self._unproven_absence = left_as, (from_us, until_us, unlisted_us)
            return
        sure_us = max(from_us, until_us - unlisted_us)
        if from_us < sure_us:
            self._idle_until_us[from_us] = sure_us
        self._unlisted_us = (sure_us, until_us) if sure_us < until_us else None

    def see(self, look: Look, cause: str = "") -> None:
        """`cause` is why the time since the last reading may not be vouched for, if the driver knows."""
        last, reading = self._last, look.reading
        unbroken: dict[str, Vouch] = {}
        if last is None:
            uptime_us = look.earliest_us if reading.uptime_us is None else reading.uptime_us
            self._serving_since_us = max(0, look.earliest_us - uptime_us)
            if self._unproven_absence:
                left_as, (from_us, until_us, unlisted_us) = self._unproven_absence
                restarted = left_as.instance != reading.instance
                if _counts(reading) == ((0, 0) if restarted else _counts(left_as)):
                    self.note_absence(from_us, until_us, unlisted_us)
                elif restarted:
                    self.note_absence(from_us, min(until_us - unlisted_us, self._serving_since_us))
            if self._unlisted_us and reading.standby and _counts(reading) == (0, 0):
                self.note_absence(*self._unlisted_us)
        else:
            self._follow_address(last.reading, reading)
            unbroken, was_rewritten = self._extend(last, look), self._lost_to_other_writes(last, look)
            # The missing vouch excludes these lookups, as it does any request, and the seal then says why.
            self._count(last, look, self.confirmed if was_rewritten else unbroken)
            self._note_idle(last, look)
            if not cause and was_rewritten:
                cause, self.had_other_writes = "other_write", True
            cause = cause or "turnover" * bool(last.unsettled or look.unsettled)
            self._explain(look.latest_us + IN_FLIGHT_US, cause)
        self.confirmed = {}
        for name, decision in look.decisions.items():
            stamp, values = decision.stamp, asked(self._settings, decision)
            if stamp and stamp.status is Status.CONFIRMED and reading.holds(values):
                span = unbroken.get(name)
                if span is None or (span.version, span.arm) != (stamp.version, stamp.arm):
                    from_us = look.latest_us + IN_FLIGHT_US
                    span = Vouch(name, stamp.version, stamp.arm, from_us, from_us)
                self.confirmed[name] = span
        self._last = look
        self.unreadable = self.down = False
        self._tried_us, self.seen_us = look.latest_us, look.earliest_us - 1

    def take(self) -> Observations:
        vouches, idle = tuple(self._vouches.values()), tuple(self._idle_until_us.items())
        report = CacheReport(
            vouches,
            self.unaffected,
            self._serving_since_us,
            self._retired_us,
            idle,
            self.state,
            causes=tuple(self._causes),
        )
        metric = self.hit_metric or ""
        rows = tuple(Rows(stamps, times, {metric: hits}) for stamps, (times, hits) in self._lookups.items())
        dropped = (self._dropped,) if self._dropped else ()
        self._vouches, self._idle_until_us, self._lookups, self._dropped = {}, {}, {}, None
        self._causes = []
        return Observations(report, rows, dropped)

    def _follow_address(self, before: Reading, after: Reading) -> None:
        held, self._held = self._held if before.instance == after.instance else None, None
        if after.may_have_moved:
            self._held = held or _Held(self.seen_us, {}, {})
        elif held:
            self._vouches = dict(islice((self._vouches | held.vouches).items(), MAX_GROUPS))
            self._idle_until_us = dict(islice((self._idle_until_us | held.idle_until_us).items(), MAX_GROUPS))

    def _explain(self, until_us: int, cause: str) -> None:
        """The time since it last spoke."""
        from_us = self.seen_us + 1
        if self._causes and (last := self._causes[-1]).cause == cause and from_us <= last.to_us:
            self._causes[-1] = Cause(last.from_us, until_us, cause)
        elif cause and self.seen_us and from_us < until_us and len(self._causes) < MAX_GROUPS:
            self._causes.append(Cause(from_us, until_us, cause))

    def _lost_to_other_writes(self, last: Look, look: Look) -> bool:
        before, after = last.reading, look.reading
        looks_same = (before.instance, before.values) == (after.instance, after.values)
        was_watched = bool(self.confirmed) and self._are_close(last, look)
        return looks_same and was_watched and not after.unchanged_since(before)

    def _are_close(self, last: Look, look: Look) -> bool:
        return look.earliest_us - last.latest_us <= self._max_gap_us

    def _note_idle(self, last: Look, look: Look) -> None:
        before, after = last.reading, look.reading
        unused = _counts_on(before, after) and before.usage == after.usage
        close = self._are_close(last, look)
        if not (unused and close and before.standby and after.standby) or self._awaits_arm(last, look):
            self._idle_from_us = None
            return
        if self._idle_from_us is None:
            self._idle_from_us = last.latest_us + IN_FLIGHT_US
        self._extend_idle(look.earliest_us)

    def _awaits_arm(self, *looks: Look) -> bool:
        """An idle standby is waited for like any server, unless its agent has said why it cannot be set."""
        return not (self.state and self.state.trouble) and any(
            not look.reading.holds(asked(self._settings, decision))
            for look in looks
            for decision in look.decisions.values()
            if decision.stamp and decision.stamp.status is Status.CONFIRMED
        )

    def _extend_idle(self, until_us: int) -> None:
        from_us, idle = self._idle_from_us, self._held.idle_until_us if self._held else self._idle_until_us
        if from_us is not None and from_us < until_us and len(idle) < MAX_GROUPS:
            idle[from_us] = until_us

    def _extend(self, last: Look, look: Look) -> dict[str, Vouch]:
        before, after = last.reading, look.reading
        if not after.unchanged_since(before) or not self._are_close(last, look):
            return {}
        unbroken, vouches = {}, self._held.vouches if self._held else self._vouches
        for name, span in self.confirmed.items():
            if after.holds(asked(self._settings, last.decisions[name])):
                is_settled = name not in last.unsettled | look.unsettled
                from_us = span.from_us if is_settled else max(span.from_us, look.earliest_us)
                unbroken[name] = Vouch(name, span.version, span.arm, from_us, look.earliest_us)
                if from_us < look.earliest_us and len(vouches) < MAX_GROUPS:
                    vouches[name, from_us] = unbroken[name]
        return unbroken

    def _count(self, last: Look, look: Look, unbroken: Mapping[str, Vouch]) -> None:
        before, after = last.reading.usage, look.reading.usage
        if not (self.hit_metric and before and after):
            return
        reset = after.hits < before.hits or after.misses < before.misses
        if is_another_server(last.reading.instance, look.reading, look.latest_us - last.earliest_us):
            return  # Its counts are of its own past.
        if reset or not _counts_on(last.reading, look.reading):
            before = Usage(0, 0)
        hits, misses = after.hits - before.hits, after.misses - before.misses
        time_us = max(look.earliest_us - 1, self.seen_us)
        waiting = hits + misses + self.waiting_lookups
        if waiting > MAX_WAITING_LOOKUPS or (self.name_is_shared and hits + misses):
            earlier = self._dropped or Dropped(self.seen_us, 0, 0)
            self._dropped = Dropped(earlier.from_us, time_us + 1, earlier.count + hits + misses)
        elif hits + misses:
            stamps = tuple(
                self._as_read_back(decision.stamp, unbroken)
                for decision in last.decisions.values()
                if decision.stamp
            )
            times_us, values = self._lookups.setdefault(stamps, ([], array("B")))
            times_us += [max([time_us, *times_us[-1:]])] * (hits + misses)
            values.frombytes(b"\1" * hits + bytes(misses))

    def _as_read_back(self, stamp: Stamp, unbroken: Mapping[str, Vouch]) -> Stamp:
        name = stamp.experiment
        if stamp.status is not Status.CONFIRMED or name in unbroken:
            return stamp
        return Stamp(name, stamp.version, stamp.block, Arm.CONTROL, Status.APPLYING)
