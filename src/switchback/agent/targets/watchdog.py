"""A second process that puts the target back on control when the agent cannot, and tells the ledger.

The agent writes its pending restore to a pipe each time round its loop. If the pipe closes, the agent is
dead. If it falls silent, the agent is hung, and is stopped first, so that it can never wake up and apply
treatment. The watchdog has a session of its own and ignores the polite signals, so whatever stops the agent
leaves it to finish.
"""

import asyncio
import contextlib
import logging
import os
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from switchback.agent.state_dir import StateDir
from switchback.agent.targets.notice import TargetName, send_notice
from switchback.agent.targets.observer import digest_of
from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.rules import (
    READ_PATIENCE_US,
    Action,
    Observed,
    Returned,
    Step,
    Wanted,
    choose,
    needs_no_reading,
)
from switchback.agent.targets.specs import Spec
from switchback.agent.targets.state import State
from switchback.agent.targets.target import Reading, TargetDownError, TargetError
from switchback.clock import SECOND_US, SystemClock
from switchback.errors import NotFoundError, UnavailableError
from switchback.node.stamper import Settings
from switchback.service.logs import start_logging
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheState

LINGER_S = 8
"""A target that stops this soon after its agent is retired. Docker gives a container 10 s to stop."""
RESTART_S = 15
"""One that answers again within this was only restarting, and is missed like any target with no agent."""
_RETRY_S = 0.25
_READINGS = 3
"""In one step: to restore control, to save it, and to read that back."""
_now_us = SystemClock().monotonic_us

log = logging.getLogger("switchback")


class Orders(msgspec.Struct, frozen=True):
    agent_pid: int
    state_dir: str
    spec: Spec
    silence_s: float
    name: TargetName | None = None


class Duty(msgspec.Struct, frozen=True):
    pending: PendingRestore
    reached: bool = False
    """The agent has reached a server, and the target directly. So a refusal shows that it has stopped."""
    driven: bool = True
    """False once its driver has ended, so that no more beats are due."""
    unseen: frozenset[str] = frozenset()
    """Settings that may have been written last with treatment. They get control, even if they show it."""
    is_shared: bool = False
    """Another agent drives the target too, and must be told that this control is no rollback by hand."""
    claimed: frozenset[str] = frozenset()
    """Settings that may show the agent's last write as a third value."""
    shown: Settings = {}
    hidden: frozenset[str] = frozenset()
    """These two are as in `State`."""


class _Beat(msgspec.Struct, array_like=True):
    state_dir: str
    duty: Duty | None
    """None once the target is no longer the agent's."""
    orders: Orders | None = None


class Watch:
    """The watchdog's duty for one target."""

    def __init__(self, watchdog: "Watchdog", orders: Orders, duty: Duty) -> None:
        self.orders, self.duty = orders, duty
        self._watchdog = watchdog

    def beat(self, duty: Duty) -> None:
        """Returns only once a watchdog has the duty."""
        self.duty = duty
        self._watchdog.send(_Beat(self.orders.state_dir, duty))


class Watchdog:
    """The agent's end. The process starts with the first target, and serves them all."""

    def __init__(self, inherited: tuple[int, ...] = ()) -> None:
        """The watchdog holds the `inherited` descriptors open."""
        self._inherited = inherited
        self._watches: dict[str, Watch] = {}
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def has_pending(self) -> bool:
        return any(watch.duty.pending for watch in self._watches.values())

    def watch(self, orders: Orders, duty: Duty) -> Watch:
        watch = self._watches[orders.state_dir] = Watch(self, orders, duty)
        self.send(_Beat(orders.state_dir, duty, orders))
        return watch

    def forget(self, watch: Watch) -> None:
        del self._watches[watch.orders.state_dir]
        self.send(_Beat(watch.orders.state_dir, None))

    def send(self, beat: _Beat) -> None:
        if process := self._process:
            assert process.stdin
            line = msgspec.json.encode([beat]) + b"\n"
            with contextlib.suppress(BrokenPipeError, BlockingIOError):
                if os.write(process.stdin.fileno(), line) == len(line):
                    return
            log.warning("The watchdog died or hung, and is being started again.")
            process.kill()
            process.wait()
            self.release()
        self._process = self._start()

    def release(self, patience_s: float = 0) -> None:
        assert self._process and self._process.stdin
        self._process.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(patience_s)

    def _start(self) -> "subprocess.Popen[bytes]":
        """The orders hold secrets, so they go down the pipe and not on the command line."""
        command, pipe = [sys.executable, "-P", "-m", __name__], subprocess.PIPE
        process = subprocess.Popen(
            command, stdin=pipe, stdout=pipe, bufsize=0, start_new_session=True, pass_fds=self._inherited
        )
        assert process.stdin and process.stdout
        beats = [_Beat(path, watch.duty, watch.orders) for path, watch in self._watches.items()]
        process.stdin.write(msgspec.json.encode(beats) + b"\n")
        with process.stdout:
            if not process.stdout.read(1):
                raise UnavailableError(
                    "The watchdog did not start, so the agent must not change any setting."
                )
        os.set_blocking(process.stdin.fileno(), False)
        return process


class _Restorer:
    def __init__(self, orders: Orders, duty: Duty, undone_us: int = 0) -> None:
        self._orders = orders
        self._state_dir = StateDir(Path(orders.state_dir))
        self._target = orders.spec.open()
        self._state = State(
            shown=duty.shown, hidden=dict.fromkeys(duty.hidden, 0), untried=duty.claimed
        ).inheriting(duty.pending, duty.unseen)
        self._reached, self._is_shared = duty.reached, duty.is_shared
        self._down = False
        self._problem = ""
        self.undone_us = undone_us

    def step(self, keep_pending: bool = True) -> bool:
        """True if the target needs nothing more.

        It reads back at once, since an agent in another folder may soon set treatment again.
        """
        wanted = Wanted(frozenset(self._target.settings), keep_pending=keep_pending)
        for _ in range(_READINGS):
            began_us = _now_us()
            observed = self._read(wanted)
            step = self._choose(wanted, observed, began_us)
            if step.action is not Action.APPLY:
                break
            if self._state.undoes_treatment(observed):
                self.undone_us = _now_us()
            self._choose(wanted, self._apply(), _now_us())
        self._down = isinstance(observed, TargetDownError) and self._reached
        saved = self._state.pending.saved
        if isinstance(observed, TargetError):
            done, failure = self._down and not saved, str(observed)
        else:
            done = not (saved or self._state.moved(observed))
            failure = next((each.why for each in self._state.backoffs), "")
        if failure not in ("", self._problem):
            log.error("The watchdog cannot restore control, and will keep trying: %s", failure)
        self._problem = failure or step.not_back
        return done

    def _read(self, wanted: Wanted) -> Reading | TargetError:
        interrupted = threading.Event()
        timer = threading.Timer(READ_PATIENCE_US / SECOND_US, interrupted.set)
        if needs_no_reading(self._state, wanted, _now_us(), self._orders.spec.converges_us):
            timer.start()
        try:
            return self._target.read(interrupted)
        except TargetError as error:
            return error
        finally:
            timer.cancel()

    def _choose(self, wanted: Wanted, observed: Observed, now_us: int) -> Step:
        step = choose(self._state, wanted, observed, now_us, self._orders.spec.converges_us)
        self._state = step.state
        return step

    def _apply(self) -> Returned:
        change = self._state.applying
        assert change
        try:
            self._target.apply(change, threading.Event())
        except TargetError as error:
            return Returned.of(error)
        if change.values:
            log.warning("The agent is gone, so the watchdog has applied control: %r", change.values)
        return Returned()

    def restore(self) -> bool:
        """Until it is done. False if a new agent has taken over the duty."""
        watch_until_s = time.monotonic() + self._orders.spec.timeout_s  # The agent's last call may yet land.
        told = None
        while self._state.pending:
            with self._turn() as ours:
                if not ours:
                    if self._is_shared and self.undone_us:
                        self._tell(done=True, is_succeeded=True)
                    return False
                watched = time.monotonic() > watch_until_s
                done = self.step(keep_pending=not watched)
                if done and watched and not self._down:
                    with contextlib.suppress(OSError):
                        self._state_dir.owe(self._state.pending)  # What is left is for the next agent.
            if watched and told != (told := (done, self._down, self._state.pending.saved, self.undone_us)):
                self._tell(done)
            if done and watched:
                break
            time.sleep(_RETRY_S)
        return True

    def linger(self, until_s: float) -> None:
        """A target and its agent that are stopped together can end in either order."""
        if not self._reached:
            return
        if not self._down:
            if not self._await_change(until_s):
                return
            self._tell(done=True)
        if self._await_change(time.monotonic() + RESTART_S):
            pending, last = self._state.pending, self._state.last
            assert last  # It sets nothing here, since an agent in another folder may have taken over.
            self._state = self._state._replace(pending=pending.keeping(pending.not_back(last)))
            self._tell(done=True, returned_as=digest_of(last.instance))

    def _await_change(self, until_s: float) -> bool:
        """True if the target stops, or answers again, in time and before it has a new agent."""
        was_down = self._down
        while time.monotonic() < until_s:
            try:
                self._state, self._down = self._state._replace(last=self._target.read()), False
            except TargetError as error:
                self._down |= isinstance(error, TargetDownError)
            if self._down != was_down:
                with self._turn() as ours:
                    return ours
            time.sleep(_RETRY_S)
        return False

    @contextlib.contextmanager
    def _turn(self) -> Iterator[bool]:
        """False if there is a new agent, which there cannot be if the folder is unusable.

        A dying agent can hold its lock after it has closed the pipe, and even after it has ceased to be our
        parent. So only a lock that stays taken is a new agent's, or that of ours if it is stuck in the
        kernel.
        """
        with contextlib.ExitStack() as turn:
            try:
                held = turn.enter_context(self._state_dir.lock(self._orders.silence_s))
            except OSError:
                held = True
            yield held or os.getppid() == self._orders.agent_pid

    def _tell(self, done: bool, returned_as: int = 0, is_succeeded: bool = False) -> None:
        if self._orders.name is None:
            return
        pending = self._state.pending.encode()
        state = CacheState(0, "down" if self._down else None, "", pending, returned_as=returned_as)
        if not done:
            state = CacheState(0, "left_on_treatment", self._problem[:MAX_DETAIL_CHARACTERS], pending)
        try:
            with contextlib.suppress(NotFoundError):
                asyncio.run(
                    send_notice(
                        self._orders.name,
                        None if is_succeeded else state,
                        retire=self._down and not is_succeeded,
                        unless_taken_over=bool(returned_as),
                        undone_us=self.undone_us,
                    )
                )
        except UnavailableError as error:
            log.warning("The watchdog could not tell the servers. %s", error)


class _Duties:
    """The watchdog's end of the pipe."""

    def __init__(self) -> None:
        self.by_target: dict[str, tuple[Orders, Duty]] = {}
        self._left_s: dict[str, float] = {}
        """Of the silence that each driver is allowed."""
        self._undone_us: dict[str, int] = {}
        """What was undone while a hung agent stood still is told only after its end."""

    def take(self, line: bytes) -> None:
        for beat in msgspec.json.decode(line, type=list[_Beat]):
            if beat.duty:
                orders = beat.orders or self.by_target[beat.state_dir][0]
                self.by_target[beat.state_dir] = orders, beat.duty
            else:
                del self.by_target[beat.state_dir]
            if beat.duty and beat.duty.driven:
                self._left_s[beat.state_dir] = orders.silence_s
            else:
                self._left_s.pop(beat.state_dir, None)

    def wait_for_the_end(self) -> Orders | None:
        """The orders for a target whose driver has fallen silent, or None if the agent is dead.

        Silence counts only while the watchdog itself runs. If their machine stood still, the agent is well.
        """
        unfinished = b""
        while True:
            began_s = time.monotonic()
            heard = select.select([0], [], [], _RETRY_S)[0]
            waited_s = min(time.monotonic() - began_s, _RETRY_S)
            self._left_s = {folder: left_s - waited_s for folder, left_s in self._left_s.items()}
            if heard:
                if not (data := os.read(0, 1 << 16)):
                    return None
                *lines, unfinished = (unfinished + data).split(b"\n")
                for line in lines:
                    self.take(line)
            if silent := next((folder for folder, left_s in self._left_s.items() if left_s <= 0), None):
                return self.by_target[silent][0]

    def for_each(self, work: Callable[[_Restorer], object]) -> None:
        """All at once, so that a target that hangs holds up no other."""
        restorers = {key: _Restorer(*its, self._undone_us.get(key, 0)) for key, its in self.by_target.items()}
        with ThreadPoolExecutor(len(restorers) or 1) as pool:
            list(pool.map(work, restorers.values()))
        self._undone_us = {key: each.undone_us for key, each in restorers.items()}


def _finish(restorer: _Restorer) -> None:
    linger_until_s = time.monotonic() + LINGER_S
    if restorer.restore():
        restorer.linger(linger_until_s)


def main() -> None:
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, lambda *_: None)
    start_logging("watchdog")
    duties = _Duties()
    duties.take(sys.stdin.buffer.readline())
    os.write(1, b".")
    if (silent := duties.wait_for_the_end()) and os.getppid() == silent.agent_pid:
        log.error("The agent has hung for %g s, so the watchdog is killing it.", silent.silence_s)
        os.kill(silent.agent_pid, signal.SIGSTOP)
        duties.for_each(_Restorer.step)  # First, since a container may end with its agent.
        os.kill(silent.agent_pid, signal.SIGKILL)
    duties.for_each(_finish)


if __name__ == "__main__":
    main()
