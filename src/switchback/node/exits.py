"""Closing a process's streams however it chooses to end, with its handlers and its exit status untouched.

A process that returns, or calls `sys.exit`, runs `atexit`. There are three other ways to end in order:

- A polite signal that nobody handles. uvicorn also ends so: it drains, restores the default and raises the
  signal again. A handler in C stands in for the default alone, and puts the same death off until the streams
  have closed. Meanwhile the main thread stands still, unless it may hold a lock that closing needs.
- `os._exit`, which is how the children of `multiprocessing` and Celery end.
- C's `exit`, which uWSGI calls.

Python has no hook for `os._exit`, nor for a signal's return to its default, so those two functions are
wrapped. So is `exec`, which is no death, and may fail. exit_status.py says which ends are deaths.

However the process ends, a thread that records after the last cut must not go on as if that had counted. It
waits for the end. If later exit handlers put that off, its rows go to a new stream, which closes after them.
A cache may serve all through those handlers, so its node closes only after them.
"""

import atexit
import contextlib
import functools
import importlib
import inspect
import os
import signal
import sys
import threading
import time
from array import array
from collections.abc import Callable
from typing import Any, NoReturn

from switchback.clock import SECOND_US
from switchback.node import _process
from switchback.node.exit_status import POLITE_SIGNALS, watch_status
from switchback.node.letting_go import let_go
from switchback.node.stand_ins import stand_in
from switchback.timing import FAILOVER_US

EXIT_TIMEOUT_S = FAILOVER_US // SECOND_US + 2
"""The disk may be about to go, so closing outlasts the loss of a server. Docker kills after 10 s."""
DEADLINE_S = EXIT_TIMEOUT_S + 1
"""A signal takes effect after this long even if the streams have not closed, as when C code keeps the GIL."""
LINGER_S = 2.0
"""A late `record` returns this long after closing, in case the process is waiting for that."""
POLL_S = 0.01
_LOCKING_MODULES = (
    "switchback.node.spool.recorder",
    "switchback.node.relayed.rows",
    "switchback.node.child",
    "switchback.node.open_requests",
    "switchback.node.process",
    "logging",
)


class _Exit:
    def __init__(self) -> None:
        self.pid, self.thread = os.getpid(), threading.get_ident()
        self.until_s = time.monotonic() + DEADLINE_S + LINGER_S


class _AfterHandlers:
    """Python has no hook for that moment, but only then does it let go of the handlers' arguments."""

    def __init__(self, work: Callable[[], None]) -> None:
        self._work = work

    def __del__(self) -> None:
        if _exits and _exits[-1].pid == os.getpid():  # Or else a forked child is forgetting its handlers.
            self._work()


_exits: list[_Exit] = []


def wait_for_the_end() -> None:
    """For a thread whose measurement came too late. It returns at once unless the process is ending."""
    _process.stop_if_dying()
    if _exits and (exit := _exits[-1]).pid == os.getpid() and exit.thread != threading.get_ident():
        while time.monotonic() < exit.until_s:
            time.sleep(POLL_S)


class ExitWatch:
    def __init__(
        self,
        close_streams: Callable[[bool], None],
        is_forking: Callable[[], bool],
        note_exec: Callable[[bool], None],
    ) -> None:
        """`close_streams` is told whether exit handlers may follow. It waits, for a bounded time."""
        self._close_streams = close_streams
        self._is_forking = is_forking
        self._note_exec = note_exec
        self._wrapped = False
        atexit.register(lambda _: self._close(handlers_follow=True), _AfterHandlers(self._after_handlers))

    def start(self, wake_descriptor: int) -> None:
        """Whoever reads a byte from the other end closes the streams, and then calls `stop`."""
        _process.watch(wake_descriptor, DEADLINE_S, self._stop_main_thread, self._before_exit)
        if not self._wrapped:
            self._wrapped = True
            self._wrap_exit()
            self._wrap_exec("execv")
            self._wrap_exec("execve")
            _wrap_signal()
            watch_status()
            _process.watch_handler(signal.SIGABRT)
            if callable(signal.getsignal(signal.SIGTERM)):
                _process.watch_handler(signal.SIGTERM)
        for number in POLITE_SIGNALS:
            _delay_default(number)

    def stop(self) -> None:
        """No stream is left to close. A signal that was put off takes effect now."""
        _process.unwatch()

    def _after_handlers(self) -> None:
        self._before_exit()
        let_go()

    def _before_exit(self) -> None:
        self._close()
        self.stop()

    def _close(self, *, handlers_follow: bool = False) -> None:
        _exits.append(exit := _Exit())
        self._close_streams(handlers_follow)
        exit.until_s = time.monotonic() + LINGER_S

    def _stop_main_thread(self, *_: object) -> None:
        """If it cannot stop here, it tries again at each call and return."""
        if not _process.is_dying():  # A child that was forked meanwhile.
            return sys.setprofile(None)
        frame = inspect.currentframe()
        while frame and frame.f_globals.get("__name__") not in _LOCKING_MODULES:
            frame = frame.f_back
        if not (frame or self._is_forking()):
            _process.stop_if_dying()
        sys.setprofile(self._stop_main_thread)

    def _wrap_exit(self) -> None:
        exit_now = os._exit

        def close_and_exit(*arguments: Any, **options: Any) -> NoReturn:
            try:
                with contextlib.suppress(TypeError, OverflowError):  # `exit_now` words these itself.
                    _process.note_status(_c_status(*arguments, **options))
                    self._before_exit()
            finally:
                exit_now(*arguments, **options)

        stand_in(os, "_exit", close_and_exit)

    def _wrap_exec(self, name: str) -> None:
        run_program = getattr(os, name)

        def note_and_run(*arguments: object, **options: object) -> object:
            self._note_exec(True)
            try:
                return run_program(*arguments, **options)
            finally:
                self._note_exec(False)

        stand_in(os, name, note_and_run)
        if run_program in os.supports_fd:
            os.supports_fd.add(getattr(os, name))


def _c_status(status: int) -> int:
    """Refuses what `os._exit` would, before anything has closed in a process that will live on."""
    return array("i", [status])[0]


def _wrap_signal() -> None:
    """`signal.signal` looks this function up at each call, so earlier imports of it are covered too."""
    module: Any = importlib.import_module("_signal")
    set_handler = module.signal

    @functools.wraps(set_handler)
    def set_handler_and_delay_default(number: int, handler: object, /) -> object:
        previous = set_handler(number, handler)
        if number in POLITE_SIGNALS:
            _delay_default(number)
        if number in (signal.SIGABRT, signal.SIGTERM) and callable(handler):
            _process.watch_handler(number)
        return previous

    module.signal = set_handler_and_delay_default


def _delay_default(number: int) -> None:
    if os.getpid() != 1:  # The kernel never gives a container's first process the default action.
        _process.delay_default(number)
