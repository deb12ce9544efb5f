"""Runs the flip callback, one call at a time, until what is applied is what is due.

The callback changes only its own process, so its settings end with the process and nobody else changes them.
Each experiment that it has been called for is in one of three phases:

    APPLYING  -> APPLIED    the call returns
    APPLYING  -> FAILED     the call raises
    FAILED    -> APPLIED    a retry returns
    APPLIED   -> APPLYING   another arm is due, or another experiment's control is about to overwrite it

Requests never wait: they compare what is due by their own clock with what is `APPLIED`. A setting outlives
experiments and versions, so whoever leaves one puts it back on control before the next takes it over.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from enum import Enum, auto

from switchback.clock import SECOND_US, Clock
from switchback.node.stamper import Choice, Decision, GrantState, Settings, due
from switchback.wire.stamp import Arm, Status

FIRST_RETRY_US = 50_000
MAX_RETRY_US = SECOND_US
INHERITED_WAIT_US = 400_000
"""A forked child waits this long for its first grant, before it undoes an inherited treatment."""

Apply = Callable[[str, str, Settings], Awaitable[None]]

_log = logging.getLogger("switchback")


class Phase(Enum):
    APPLYING = auto()
    """The settings may be anything, since a call may stop halfway."""
    APPLIED = auto()
    FAILED = auto()


@dataclass
class _Flip:
    """Where the callback stands with one experiment."""

    control: Choice
    """What to go back to."""
    called: Choice | None = None
    """The last call, whatever became of it."""
    phase: Phase = Phase.APPLYING
    failure: str = ""
    backoff_us: int = 0
    retry_us: int = 0
    """These three are set only while it is `FAILED`."""

    def holds(self, choice: Choice) -> bool:
        return self.phase is Phase.APPLIED and self.called == choice

    @property
    def state(self) -> Choice | Status:
        if self.phase is Phase.APPLIED and self.called:
            return self.called
        return Status.APPLY_FAILED if self.phase is Phase.FAILED else Status.APPLYING


class Flipper:
    def __init__(
        self, apply: Apply, grant_state: Callable[[], GrantState], on_change: Callable[[], None], clock: Clock
    ) -> None:
        """`on_change` is called when what is due changes, and before and after each call of `apply`."""
        self._treated: dict[str, bool] = {}
        """For each experiment whose treatment it has tried, whether that has ever succeeded."""
        self._apply = apply
        self._grant_state = grant_state
        self._on_change = on_change
        self._clock = clock
        self._flips: dict[str, _Flip] = {}
        self._running: dict[str, Decision] = {}
        """In the order of their starts."""
        self._waits_until_us = 0
        self._poked = asyncio.Event()

    @property
    def applied(self) -> dict[str, Choice | Status]:
        return {name: flip.state for name, flip in self._flips.items()}

    @property
    def failure(self) -> str:
        """Why a call failed that has not succeeded since."""
        return next((flip.failure for flip in self._flips.values() if flip.failure), "")

    def pending_controls(self) -> dict[str, Choice]:
        """For each experiment whose settings may be on anything else, its control."""
        return {name: flip.control for name, flip in self._flips.items() if not flip.holds(flip.control)}

    def pending_once_called(self) -> dict[str, Choice]:
        """The same for a child that the callback forks, which has the settings of that call."""
        return {name: flip.control for name, flip in self._flips.items() if flip.called != flip.control}

    def applies(self, granted: list[str]) -> set[str]:
        """The callback applies every experiment, but for one whose treatment has always failed."""
        self._treated = {name: ever for name, ever in self._treated.items() if name in granted}
        return {name for name in granted if self._treated.get(name, True)}

    def inherit(self, pending_controls: Mapping[str, Choice]) -> None:
        """For a process that has its settings from a parent, or from an earlier stream."""
        if pending_controls:
            self._flips = {name: _Flip(control) for name, control in pending_controls.items()}
            self._waits_until_us = self._clock.monotonic_us() + INHERITED_WAIT_US

    def correct_control(self, name: str, settings: Settings) -> None:
        """A node that missed a halt may have gone on to an edit that the halt cancelled."""
        if flip := self._flips.get(name):
            flip.control = Choice(Arm.CONTROL, settings)

    def poke(self) -> None:
        self._poked.set()

    async def run(self) -> None:
        while True:
            self._poked.clear()
            now_us = self._clock.monotonic_us()
            wanted, wake_us = self._wanted(now_us)
            for name, choice in wanted.items():
                flip = self._flips.get(name)
                if not flip or flip.called != choice or flip.retry_us <= now_us:
                    await self._call(name, choice)
                    break
                wake_us = min(wake_us, flip.retry_us)
            else:
                with contextlib.suppress(TimeoutError):
                    # The loop's clock may stand still while the machine sleeps, so never wait long.
                    async with asyncio.timeout(min(wake_us - now_us, SECOND_US) / SECOND_US):
                        await self._poked.wait()

    def _wanted(self, now_us: int) -> tuple[dict[str, Choice], int]:
        """The calls that can be made now, with retries last, and when to look again."""
        grant_state = self._grant_state()
        if now_us < self._waits_until_us and not (grant_state.time_bounds and grant_state.granted_us):
            return {}, self._waits_until_us
        decisions, until_us = due(grant_state, now_us)
        names = (grant.name for grant in sorted(grant_state.experiments, key=lambda grant: grant.start_us))
        running = {name: decisions[name] for name in names if name in decisions and decisions[name].stamp}
        before, self._running = self._running, running
        if running != before:
            self._on_change()
        wanted = self._endings()
        for name, (_, choice, control) in self._running.items():
            if name in wanted or self._is_taken_over(name):
                continue
            if flip := self._flips.get(name):
                flip.control = control
            if not (flip and flip.holds(choice)):
                wanted[name] = choice
        free, awaited = [], set[str]()
        for name, choice in wanted.items():
            if awaited.isdisjoint(choice.settings):
                free.append(name)
            awaited.update(choice.settings)
        free.sort(key=lambda name: self._flips[name].retry_us if name in self._flips else 0)
        return {name: wanted[name] for name in free}, until_us

    def _endings(self) -> dict[str, Choice]:
        """The controls that are due because an experiment has ended, or an edit has dropped a setting."""
        endings = {}
        for name, flip in list(self._flips.items()):
            decision = self._running.get(name)
            if decision and flip.control.settings.keys() <= decision.control.settings.keys():
                continue
            if not flip.holds(flip.control):
                endings[name] = flip.control
            elif not decision:
                del self._flips[name]
                self._on_change()
        return endings

    def _is_stopped(self, name: str) -> bool:
        stamp = self._running[name].stamp if name in self._running else None
        return stamp is not None and stamp.status.is_stopped

    def _is_taken_over(self, name: str) -> bool:
        """A halted experiment is granted until its last block ends, and the next may begin before that."""
        if not self._is_stopped(name) or name in self.pending_controls():
            return False
        names = list(self._running)
        later = {
            key for each in names[names.index(name) + 1 :] for key in self._running[each].control.settings
        }
        return bool(later) and later >= self._running[name].control.settings.keys() > set()

    def _overwritten_by(self, name: str, choice: Choice) -> list[_Flip]:
        """Two experiments share a setting only when one has stopped, and the other has taken it over."""
        if name in self._running and self._running[name].choice == choice and not self._is_stopped(name):
            return []
        return [
            self._flips[other]
            for other, decision in self._running.items()
            if other != name and other in self._flips and not self._is_stopped(other)
            if decision.control.settings.keys() & choice.settings.keys()
        ]

    async def _call(self, name: str, choice: Choice) -> None:
        flip = self._flips[name] = self._flips.get(name) or _Flip(self._running[name].control)
        for each in flip, *self._overwritten_by(name, choice):
            if each.phase is Phase.APPLIED:
                each.phase = Phase.APPLYING
        flip.called = choice
        self._on_change()
        try:
            await self._apply(name, choice.name, choice.settings)
        except Exception as error:
            if flip.phase is not Phase.FAILED:
                _log.exception("on_flip failed for %s (%s), and will be retried", name, choice.name)
            flip.phase, flip.failure = Phase.FAILED, str(error) or "It failed."
            flip.backoff_us = min(max(2 * flip.backoff_us, FIRST_RETRY_US), MAX_RETRY_US)
            flip.retry_us = self._clock.monotonic_us() + flip.backoff_us
        else:
            self._flips[name] = flip = _Flip(flip.control, choice, Phase.APPLIED)
        if choice.arm is not Arm.CONTROL:
            self._treated[name] = self._treated.get(name, False) or flip.holds(choice)
        self._on_change()
