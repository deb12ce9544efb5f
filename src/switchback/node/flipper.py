"""Runs the flip callback, one call at a time, until what is applied is what is due.

Requests never wait for it: they compare what is due by their own clock with what was last applied. An
experiment counts as unapplied from before its call starts until that returns, as it may fail halfway.

A setting outlives experiments and versions. So whoever leaves one puts it back on control before the next
takes it over, and control is owed until a call for it has succeeded. The servers store that debt before any
treatment is applied, or else a node could be killed on treatment and never be missed.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping

from switchback.clock import SECOND_US, Clock, Fix, drift_us
from switchback.node.parent_calls import ParentCalls, digest
from switchback.node.restores import LOCK_RETRY_US, NOTICE_US, RestoreNotices
from switchback.node.stamper import Choice, Decision, GrantState, Settings, due
from switchback.node.vouching import Vouching
from switchback.wire.limits import MAX_EXPERIMENTS, MAX_GROUPS, MAX_LABEL_CHARACTERS
from switchback.wire.messages import ExperimentGrant, OwedControl
from switchback.wire.node_report import Flips
from switchback.wire.stamp import Arm, Status
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, Duty

FIRST_RETRY_US = 50_000
MAX_RETRY_US = SECOND_US
APPLY_ALLOWANCE_US = 5 * SECOND_US
"""How long the callback of a node that nobody can hear from is taken to need."""

INHERITED_WAIT_US = 400_000
"""A forked child waits this long for its first grant, before it undoes an inherited treatment."""

Apply = Callable[[str, str, Settings], Awaitable[None]]

_log = logging.getLogger("switchback")


class OtherSettingError(RuntimeError):
    """The callback asked for a setting that the experiment lacks, and read none that it has."""


def without_treatments(applied: Mapping[str, Choice | Status]) -> dict[str, Choice | Status]:
    """What still holds once another node may have restored control."""
    return {
        name: Status.APPLYING if isinstance(state, Choice) and state.arm is Arm.TREATMENT else state
        for name, state in applied.items()
    }


class Flipper:
    def __init__(
        self,
        apply: Apply,
        grant_state: Callable[[], GrantState],
        publish: Callable[[Mapping[str, Choice | Status]], None],
        clock: Clock,
        notices: RestoreNotices | None = None,
        shared: bool = False,
    ) -> None:
        """A `shared` one takes the same steps in both arms, or a deploy would be left out of only one."""
        self._shared = shared
        self.mark = b""
        """The treatments that are applied hold only while `notices` has this mark."""
        self.restores = 0
        """Goes up whenever it may have put control back by itself."""
        self.restored_us: int | None = None
        """On the monotonic clock, when the first of those began that its stream has not reported."""
        self.obeyed = 0, 0
        """The last notice of another machine's restore that it has acted on, and when it had."""
        self.has_news = False
        """That, or a change in what it owes, is in no report yet."""
        self.granted: tuple[ExperimentGrant, ...] = ()
        """As the servers gave them, since only their halts are final."""
        self.declared: frozenset[str] = frozenset()
        """The experiments for which the servers know that it owes control."""
        self.vouching = Vouching()
        self.failure = ""
        """Why a call failed that has not succeeded since."""
        self.finished = False
        self.may_be_missed = False
        """If so, the servers must hear of its first call at once, in case it is killed."""
        self.rests = 0
        """While it has any, it has left every experiment by itself, and will come back."""
        self.ignored: dict[str, set[str]] = {}
        """The experiments that the callback is not meant for, with the settings by which that showed."""
        self.treated: dict[str, bool] = {}
        """For each experiment whose treatment it has tried, whether that has ever succeeded."""
        self.sure_us = 0
        """Until then, it knew of every running experiment whether the callback is meant for it."""
        self.parent: ParentCalls | None = None
        """In a forked child."""
        self.for_children: ParentCalls | None = None
        self.handed_over = False
        """It is ending, and leaves the settings to its parent."""
        self.idle_until_us: int | None = None
        """A child that had no need to start until then answers for the time since."""
        self._has_called = False
        self._has_left = False
        """Its reports stop here. Its last calls break the vouches of those that stay, and so are in doubt."""
        self._begun: dict[str, Choice] = {}
        """The last call for each experiment, whatever became of it."""
        self._last_restore_us: int | None = None
        self._tried: set[str] = set()
        self._on_treatment: set[str] = set()
        """The experiments whose last call that succeeded was for treatment."""
        self._held_back = False
        """Its last report stopped short at `sure_us`, so a block may be waiting for the rest."""
        self._reviewed_us = 0
        self._offered: list[tuple[OwedControl, bool]] = []
        self._taken_over: set[tuple[str, str]] = set()
        self._notice_us = self._seen_notice_us = 0
        self._notices = notices
        self._running: dict[str, Decision] = {}
        """In the order of their starts."""
        self._apply = apply
        self._grant_state = grant_state
        self._publish = publish
        self._clock = clock
        self._applied: dict[str, Choice | Status] = {}
        self._controls: dict[str, Choice] = {}
        """What to go back to, for each experiment that the node has entered and not yet left."""
        self._called: dict[str, tuple[Settings, int, int]] = {}
        """The last call that succeeded, when it began, and the last notice that it had heard by then."""
        self._owed: set[str] = set()
        self._inherited: set[str] = set()
        self._waits_until_us = 0
        self._retries: dict[str, tuple[Choice, int, int]] = {}
        """What failed, when to try it again, and the wait before that."""
        self._changed = asyncio.Event()
        self._ending = self._owes_notice = False

    def debts(self) -> dict[str, Choice]:
        """The controls that a child owes if it is forked now."""
        return {name: control for name, control in self._controls.items() if self._is_dirty(name)}

    def inherit(self, debts: Mapping[str, Choice]) -> None:
        self._controls, self._applied = dict(debts), dict.fromkeys(debts, Status.APPLYING)
        self._inherited, self._waits_until_us = set(debts), self._clock.monotonic_us() + INHERITED_WAIT_US

    def steady_calls(self) -> int | None:
        """A digest of the calls that are in force. None while one is under way, or has failed."""
        calls = self._calls()
        return digest(calls) if all(self._applied.get(name) == calls[name] for name in calls) else None

    def expect_children(self) -> None:
        with contextlib.suppress(OSError):  # Then each child drives for itself.
            self.for_children = self.for_children or ParentCalls(self._clock)
        self._post()

    def hand_over(self) -> None:
        """For a process that is ending, whose own copy of the settings ends with it."""
        parent = None if self._ending else self.parent
        if parent and (parent.agrees_with(self.steady_calls()) if self._has_called else parent.is_driving):
            self.review(self._clock.monotonic_us())
            self.handed_over = self._has_left = True
            self._controls, self._applied, self._running, self._offered = {}, {}, {}, []
            self.end(None)

    def _calls(self) -> dict[str, Choice]:
        return {name: call for name, call in self._begun.items() if name not in self.ignored}

    def _post(self) -> None:
        if self.for_children and not self._ending:
            self.for_children.post(digest(self._calls()))

    def take_over(self, owed: Iterable[OwedControl], own_stream: str) -> None:
        """The servers may know of debts, or of a halt's control, that no granted experiment shows."""
        self._offered += [(each, each.stream == own_stream) for each in owed]

    def _take_over_offered(self) -> None:
        """Between calls, since one that began before it heard of a debt pays none."""
        offered, self._offered = self._offered, []
        for each, is_ours in offered:
            name, debt = each.experiment, (each.experiment, each.stream)
            if debt in self._taken_over or (is_ours and name not in self._controls):
                continue
            self._taken_over.add(debt)
            if is_ours or name not in self._controls:
                self._controls[name] = Choice(Arm.CONTROL, each.control)
            if not is_ours or name not in self._applied:
                self._applied[name] = Status.APPLYING

    def poke(self) -> None:
        self._changed.set()

    def hear_of_restore(self, notice_us: int) -> None:
        self._notice_us = max(self._notice_us, notice_us)

    def note_restore(self, from_us: int) -> None:
        self.restores, self.restored_us = self.restores + 1, min(from_us, self.restored_us or from_us)

    def report(self, machine: int, fix: Fix, interval_us: int) -> Flips:
        """For a batch. Its lease may yet be renewed before the next batch is due, and so last longer."""
        grant_state, (notice_us, applied_us), lapse_us = self._grant_state(), self.obeyed, None
        restored_us, self.restored_us = fix.at(self.restored_us).low_us if self.restored_us else 0, None
        if live := [grant for grant in grant_state.experiments if not grant.halted]:
            granted_us, now = fix.at(grant_state.granted_us).low_us, fix.at(self._clock.monotonic_us())
            first_us = min(min(grant.expires_us, granted_us + grant.lease_us) for grant in live)
            lease_us = max(grant.lease_us for grant in live)
            lapse_us = (
                max(now.low_us, first_us - drift_us(2 * lease_us) - (now.high_us - now.low_us)),
                now.high_us + interval_us + lease_us + APPLY_ALLOWANCE_US,
            )
        applied_us = fix.at(applied_us).high_us if notice_us else 0
        return Flips(machine, self.restores, restored_us, notice_us, applied_us, lapse_us)

    def duties(self, fix: Fix) -> tuple[Duty, ...]:
        """For a batch."""
        owed, duties = self._owed_controls(), []
        for name in sorted(owed.keys() | self._called.keys())[:MAX_GROUPS]:
            called, began_us, notice_us = self._called.get(name, ({}, None, 0))
            settings = sorted(key[:MAX_LABEL_CHARACTERS] for key in owed.get(name, called) if key)
            called_us = 0 if began_us is None else max(fix.at(began_us).low_us, notice_us + 1)
            duties.append(Duty(name, tuple(settings[:MAX_GROUPS]), name in owed, called_us))
        return tuple(duties)

    def note_reported(self) -> None:
        self.has_news, self._held_back = False, self.sure_us < self._reviewed_us
        self.vouching.forget_before(self.sure_us)
        known = self._controls.keys() | {grant.name for grant in self.granted}
        self._called = {name: call for name, call in self._called.items() if name in known}
        self._tried &= known

    def review(self, now_us: int) -> None:
        """Bring `vouching` up to now. Call it before each change to what is applied, and after."""
        decisions, _ = due(self._grant_state(), now_us)
        held = {
            name: stamp
            for name, (stamp, choice, _) in decisions.items()
            if stamp and stamp.status is Status.CONFIRMED and self._applied.get(name) == choice
        }
        stamps = (stamp for stamp, _, _ in decisions.values() if stamp and not stamp.status.is_stopped)
        self._reviewed_us = now_us
        if not self._has_left and all(stamp.experiment in self._tried for stamp in stamps):
            self.sure_us = now_us
        if self._notices and self._notices.mark != self.mark:
            self.vouching.interrupt(now_us, NOTICE_US)
            self.poke()
        else:
            self.vouching.review(held, now_us)

    def end(self, restores_from_us: int | None) -> None:
        """Make `run` return once every experiment has been left.

        Other machines are told before control is back, in case of a kill, and after.
        """
        self._ending, self.granted, self._last_restore_us = True, (), restores_from_us
        if restores_from_us:
            self.note_restore(restores_from_us)
        if self.for_children:
            self.for_children.withdraw()
        self._owes_notice = self._shared and bool(self._running) and not self.debts()
        self.poke()

    async def run(self) -> None:
        while True:
            self._changed.clear()
            now_us = self._clock.monotonic_us()
            if self._notices:
                self._see_mark(self._notices.mark)
            if self._seen_notice_us != self._notice_us:
                self._seen_notice_us = self._notice_us
                self._doubt_all()
            self._take_over_offered()
            wanted, wake_us = ({}, now_us) if self.handed_over else self._wanted(now_us)
            self.review(now_us)
            self._post()
            self._has_left = self._ending
            if self._ending and not wanted:
                if self._notices and self._owes_notice:
                    async with self._notices.announce():
                        self._owes_notice = False
                if self._last_restore_us:
                    self.note_restore(self._last_restore_us)
                self.finished = True
                return
            if self.obeyed[0] != self._seen_notice_us and not wanted:
                self.obeyed, self.has_news = (self._seen_notice_us, now_us), True
            if (owed := set(self._owed_controls())) != self._owed:
                self._owed, self.has_news = owed, True
            if self.has_news:
                self._publish(dict(self._applied))
                self._changed.clear()
            for name, choice in wanted.items():
                can_wait = choice.arm is Arm.TREATMENT or (self._shared and self._is_on_due_control(name))
                if can_wait and name not in self.declared:
                    continue
                failed, retry_us, _ = self._retries.get(name, (None, 0, 0))
                if failed != choice or retry_us <= now_us:
                    if not can_wait or self._is_quiet():
                        await self._flip(name, choice)
                        break
                    retry_us = now_us + LOCK_RETRY_US
                wake_us = min(wake_us, retry_us)
            else:
                longest_us = NOTICE_US if self._shared and self._notices and self._running else SECOND_US
                with contextlib.suppress(TimeoutError):
                    # The loop's clock may stand still while the machine sleeps, so never wait long.
                    async with asyncio.timeout(min(wake_us - now_us, longest_us) / SECOND_US):
                        await self._changed.wait()

    def _owed_controls(self) -> dict[str, Settings]:
        """For what may be on treatment, and what it may yet put there."""
        owed = {
            grant.name: grant.runs[0].settings[Arm.CONTROL] if grant.runs else {}
            for grant in self.granted
            if not (grant.halted or grant.name in self.ignored)
        }
        for name, control in self._controls.items():
            if name in owed or self._is_dirty(name):
                owed[name] = control.settings
        return owed

    def _is_dirty(self, name: str) -> bool:
        """Whether this node's calls may have left the settings on anything but control."""
        is_left = name not in self._applied or name in self.ignored
        return not is_left and self._applied[name] != self._controls[name]

    def _status(self, name: str) -> Status | None:
        stamp = self._running[name].stamp if name in self._running else None
        return stamp.status if stamp else None

    def _is_stopped(self, name: str) -> bool:
        status = self._status(name)
        return status is not None and status.is_stopped

    def _see_mark(self, mark: bytes) -> None:
        if mark != self.mark:
            self.mark = mark
            self.vouching.interrupt(self._clock.monotonic_us(), NOTICE_US)
            self._doubt_all()

    def _is_on_due_control(self, name: str) -> bool:
        return self._status(name) is Status.CONFIRMED and not self._is_dirty(name)

    def _doubt_all(self) -> None:
        """Another node may have left either arm. The control of a stopped experiment stays."""
        self.vouching.interrupt()
        self._applied = {
            name: state
            for name, state in without_treatments(self._applied).items()
            if not (self._shared and self._is_on_due_control(name))
        }
        self._publish(dict(self._applied))

    def _is_quiet(self) -> bool:
        mark = self._notices.quiet_mark() if self._notices else self.mark
        if mark is not None:
            self._see_mark(mark)
        return mark is not None

    def _wanted(self, now_us: int) -> tuple[dict[str, Choice], int]:
        """The calls that can be made now, with retries last, and when to look again."""
        grant_state = self._grant_state()
        if now_us < self._waits_until_us and not (
            self._ending or (grant_state.fix and grant_state.experiments)
        ):
            return {}, self._waits_until_us
        decisions, until_us = due(grant_state, now_us)
        names = (grant.name for grant in sorted(grant_state.experiments, key=lambda grant: grant.start_us))
        self._running = {
            name: decisions[name] for name in names if name in decisions and decisions[name].stamp
        }
        wanted = self._endings()
        for name, decision in self._running.items():
            if name not in wanted and not self._is_taken_over(name):
                self._controls[name] = decision.control
                if self.ignored.get(name) != decision.control.settings.keys():
                    self.ignored.pop(name, None)
                if self._applied.get(name) != decision.choice and name not in self.ignored:
                    wanted[name] = decision.choice
        free, awaited = [], set[str]()
        for name, choice in wanted.items():
            if awaited.isdisjoint(choice.settings):
                free.append(name)
            awaited.update(choice.settings)
        free.sort(key=lambda name: self._retries[name][1] if name in self._retries else 0)
        return {name: wanted[name] for name in free}, until_us

    def _endings(self) -> dict[str, Choice]:
        """The controls that are due because an experiment has ended, or an edit has dropped a setting."""
        endings = {}
        for name, control in list(self._controls.items()):
            decision = self._running.get(name)
            if decision and control.settings.keys() <= decision.control.settings.keys():
                continue
            if self._is_dirty(name):
                endings[name] = control
            elif not decision:
                del self._controls[name]
                self._begun.pop(name, None)
                self._applied.pop(name, None)
                self._publish(dict(self._applied))
        return endings

    def _is_taken_over(self, name: str) -> bool:
        """A halted experiment is granted until its last block ends, and the next may begin before that."""
        if not self._is_stopped(name) or self._is_dirty(name):
            return False
        names = list(self._running)
        later = {
            key for each in names[names.index(name) + 1 :] for key in self._running[each].control.settings
        }
        return bool(later) and later >= self._running[name].control.settings.keys() > set()

    async def _flip(self, name: str, choice: Choice) -> None:
        stopped = self._is_stopped(name)
        is_ending = name not in self._running or self._running[name].choice != choice
        for other, decision in self._running.items() if stopped or is_ending else ():
            undone = other != name and decision.control.settings.keys() & choice.settings.keys()
            if undone and other in self._applied and not self._is_stopped(other):
                self._set(other, Status.APPLYING)
        if name not in self._retries:
            self._set(name, Status.APPLYING)
        # Where a lease has ended here, it may have nowhere else.
        alone = self._status(name) is Status.EXPIRED or (
            name in self._inherited and name not in self._running
        )
        notices = self._notices if self._ending or alone or self.rests else None
        began_us, self._begun[name], self._has_called = self._clock.monotonic_us(), choice, True
        self._post()
        try:
            async with notices.announce() if notices else contextlib.nullcontext():
                await self._call(name, choice)
        except OtherSettingError as error:
            _log.warning("on_flip is taken not to drive %s: %s", name, error)
            self.ignored = dict([*self.ignored.items(), (name, set(choice.settings))][-MAX_EXPERIMENTS:])
            self._retries.pop(name, None)
            self.failure = self.failure if self._retries else ""
            self._set(name, Status.APPLY_FAILED)
        except Exception as error:
            _, _, wait_us = self._retries.get(name, (None, 0, 0))
            if not wait_us:
                _log.exception("on_flip failed for %s (%s), and will be retried", name, choice.arm.label)
            wait_us = min(max(2 * wait_us, FIRST_RETRY_US), MAX_RETRY_US)
            self._retries[name] = (choice, self._clock.monotonic_us() + wait_us, wait_us)
            self.has_news |= not self.failure
            self.failure = (
                str(error).encode(errors="replace").decode()[:MAX_DETAIL_CHARACTERS] or "It failed."
            )
            self._set(name, Status.APPLY_FAILED)
        else:
            self._retries.pop(name, None)
            self._inherited.discard(name)
            self._called[name] = choice.settings, began_us, self._seen_notice_us
            self.failure = self.failure if self._retries else ""
            self._set(name, choice)
        if choice.arm is Arm.TREATMENT:
            self.treated[name] = self.treated.pop(name, False) or self._applied[name] == choice
            self.treated = dict([*self.treated.items()][-MAX_GROUPS:])
        if name not in self._tried:
            self._tried.add(name)
            self.has_news |= self._held_back or self.may_be_missed
        if stopped or self.rests:  # A machine that is cut off may not have heard of it.
            self.note_restore(began_us)
            self.has_news |= name not in self._retries

    async def _call(self, name: str, choice: Choice) -> None:
        """A callback may act on the arm before it finds that it lacks a setting. So control comes last."""
        try:
            await self._apply(name, choice.arm.label, choice.settings)
        except OtherSettingError as error:
            if name in self._on_treatment:
                raise RuntimeError(*error.args) from error
            for other in self._running:
                if isinstance(self._applied.get(other), Choice) and not self._is_stopped(other):
                    self._set(other, Status.APPLYING)
            if choice.arm is Arm.TREATMENT:
                await self._apply(name, Arm.CONTROL.label, self._controls[name].settings)
            raise
        self._on_treatment.discard(name)
        if choice.arm is Arm.TREATMENT:
            self._on_treatment.add(name)

    def _set(self, name: str, state: Choice | Status) -> None:
        self._applied[name] = state
        self.review(self._clock.monotonic_us())
        self._publish(dict(self._applied))
