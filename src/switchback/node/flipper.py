"""Runs the flip callback, one call at a time, until what is applied is what is due.

Requests never wait for it: they compare what is due by their own clock with what was last applied. An
experiment counts as unapplied from before its call starts until that returns, as it may fail halfway.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping

from switchback.clock import SECOND_US, Clock, Fix, drift_us
from switchback.node.restores import LOCK_RETRY_US, RestoreNotices
from switchback.node.stamper import Choice, GrantState, Settings, due
from switchback.wire.node_report import Flips
from switchback.wire.stamp import Arm, Status

FIRST_RETRY_US = 50_000
MAX_RETRY_US = SECOND_US
APPLY_ALLOWANCE_US = 5 * SECOND_US
"""How long the callback of a node that nobody can hear from is taken to need."""

Apply = Callable[[str, str, Settings], Awaitable[None]]

_log = logging.getLogger("switchback")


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
    ) -> None:
        self.mark = b""
        """The treatments that are applied hold only while `notices` has this mark."""
        self.restores = 0
        """Goes up whenever it may have put control back by itself."""
        self.restored_us: int | None = None
        """On the monotonic clock, when the first of those began that its stream has not reported."""
        self.obeyed = 0, 0
        """The last notice of another machine's restore that it has acted on, and when it had."""
        self.has_news = False
        """That is in no report yet."""
        self._notice_us = self._seen_notice_us = 0
        self._notices = notices
        self._alone: set[str] = set()
        """Experiments whose lease has ended here, and perhaps nowhere else."""
        self._stopped: set[str] = set()
        """Those, and the halted and suspended, of which a machine that is cut off may not have heard."""
        self._apply = apply
        self._grant_state = grant_state
        self._publish = publish
        self._clock = clock
        self._applied: dict[str, Choice | Status] = {}
        self._controls: dict[str, Choice] = {}
        """What to go back to, for each experiment that the node has entered and not yet left."""
        self._retries: dict[str, tuple[Choice, int, int]] = {}
        """What failed, when to try it again, and the wait before that."""
        self._changed = asyncio.Event()
        self._ending = False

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
        applied_us, self.has_news = fix.at(applied_us).high_us if notice_us else 0, False
        return Flips(machine, self.restores, restored_us, notice_us, applied_us, lapse_us)

    def end(self) -> None:
        """Make `run` return once every experiment has been left."""
        self._ending = True
        self.poke()

    async def run(self) -> None:
        while True:
            self._changed.clear()
            now_us = self._clock.monotonic_us()
            if self._notices:
                self._see_mark(self._notices.mark)
            if self._seen_notice_us != self._notice_us:
                self._seen_notice_us, self._applied = self._notice_us, without_treatments(self._applied)
                self._publish(dict(self._applied))
            wanted, wake_us = self._wanted(now_us)
            if self.obeyed[0] != self._seen_notice_us and not wanted:
                self.obeyed, self.has_news = (self._seen_notice_us, now_us), True
                self._publish(dict(self._applied))
            if self._ending and not wanted:
                return
            for name, choice in wanted.items():
                failed, retry_us, _ = self._retries.get(name, (None, 0, 0))
                if failed != choice or retry_us <= now_us:
                    if choice.arm is Arm.CONTROL or self._may_apply_treatment():
                        await self._flip(name, choice)
                        break
                    retry_us = now_us + LOCK_RETRY_US
                wake_us = min(wake_us, retry_us)
            else:
                with contextlib.suppress(TimeoutError):
                    # The loop's clock may stand still while the machine sleeps, so never wait long.
                    async with asyncio.timeout(min(wake_us - now_us, SECOND_US) / SECOND_US):
                        await self._changed.wait()

    def _see_mark(self, mark: bytes) -> None:
        if mark != self.mark:
            self.mark, self._applied = mark, without_treatments(self._applied)
            self._publish(dict(self._applied))

    def _may_apply_treatment(self) -> bool:
        mark = self._notices.quiet_mark() if self._notices else self.mark
        if mark is not None:
            self._see_mark(mark)
        return mark is not None

    def _wanted(self, now_us: int) -> tuple[dict[str, Choice], int]:
        """The calls to make, and when to look again.

        Endings come first, as the next experiment may drive the same setting. Retries come last.
        """
        decisions, until_us = due(self._grant_state(), now_us)
        running = {name: decision for name, decision in decisions.items() if decision.stamp}
        self._alone = {
            name for name, (stamp, _, _) in running.items() if stamp and stamp.status is Status.EXPIRED
        }
        self._stopped = {name for name, (stamp, _, _) in running.items() if stamp and stamp.status.is_stopped}
        wanted = {}
        for name, control in list(self._controls.items()):
            if name in running:
                continue
            if self._applied.get(name, control) == control:
                del self._controls[name]
                self._applied.pop(name, None)
                self._publish(dict(self._applied))
            else:
                wanted[name] = control
        for name, decision in running.items():
            self._controls[name] = decision.control
            if self._applied.get(name) != decision.choice:
                wanted[name] = decision.choice
        order = sorted(wanted, key=lambda name: self._retries[name][1] if name in self._retries else 0)
        return {name: wanted[name] for name in order}, until_us

    async def _flip(self, name: str, choice: Choice) -> None:
        if name not in self._retries:
            self._set(name, Status.APPLYING)
        notices = self._notices if self._ending or name in self._alone else None
        began_us, alone = self._clock.monotonic_us(), name in self._stopped
        try:
            async with notices.announce() if notices else contextlib.nullcontext():
                await self._apply(name, choice.arm.label, choice.settings)
        except Exception:
            _, _, wait_us = self._retries.get(name, (None, 0, 0))
            if not wait_us:
                _log.exception("on_flip failed for %s (%s), and will be retried", name, choice.arm.label)
            wait_us = min(max(2 * wait_us, FIRST_RETRY_US), MAX_RETRY_US)
            self._retries[name] = (choice, self._clock.monotonic_us() + wait_us, wait_us)
            self._set(name, Status.APPLY_FAILED)
        else:
            self._retries.pop(name, None)
            self._set(name, choice)
        if alone:
            self.note_restore(began_us)

    def _set(self, name: str, state: Choice | Status) -> None:
        self._applied[name] = state
        self._publish(dict(self._applied))
