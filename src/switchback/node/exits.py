"""Closing a process's streams however it chooses to end, with its handlers and its exit status untouched.

A process that returns, or calls `sys.exit`, runs `atexit`. There are three other ways to end in order:

- A polite signal that nobody handles. uvicorn also ends so: it drains, restores the default and raises the
  signal again. A handler in C stands in for the default alone, and puts the same death off until the streams
  have closed. Meanwhile the main thread stands still, and so does any thread that records too late.
- `os._exit`, which is how the children of `multiprocessing` and Celery end.
- C's `exit`, which uWSGI calls.

Python has no hook for `os._exit`, nor for a signal's return to its default, so those two functions are
wrapped.
"""

import atexit
import functools
import importlib
import inspect
import os
import signal
from collections.abc import Callable
from typing import Any, NoReturn

from switchback.clock import SECOND_US
from switchback.node import _process
from switchback.timing import FAILOVER_US

POLITE_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
EXIT_TIMEOUT_S = FAILOVER_US // SECOND_US + 2
"""The disk may be about to go, so closing outlasts the loss of a server. Docker kills after 10 s."""
DEADLINE_S = EXIT_TIMEOUT_S + 1
"""A signal takes effect after this long even if the streams have not closed, as when C code keeps the GIL."""
_LOCKING_MODULES = ("switchback.node.spool.recorder", "switchback.node.child")


class ExitWatch:
    def __init__(self, close_streams: Callable[[], None]) -> None:
        """`close_streams` waits, for a bounded time, on the thread that is ending the process."""
        self._close_streams = close_streams
        self._wrapped = False
        atexit.register(self._before_exit)

    def start(self, wake_descriptor: int) -> None:
        """Whoever reads a byte from the other end closes the streams, and then calls `stop`."""
        _process.watch(wake_descriptor, DEADLINE_S, _stop_main_thread, self._before_exit)
        if not self._wrapped:
            self._wrapped = True
            self._wrap_exit()
            _wrap_signal()
        for number in POLITE_SIGNALS:
            _delay_default(number)

    def stop(self) -> None:
        """No stream is left to close. A signal that was put off takes effect now."""
        _process.unwatch()

    def _before_exit(self) -> None:
        self._close_streams()
        self.stop()

    def _wrap_exit(self) -> None:
        exit_now = os._exit

        @functools.wraps(exit_now)
        def close_and_exit(status: int) -> NoReturn:
            try:
                self._before_exit()
            finally:
                exit_now(status)

        os._exit = close_and_exit


def _wrap_signal() -> None:
    """`signal.signal` looks this function up at each call, so earlier imports of it are covered too."""
    module: Any = importlib.import_module("_signal")
    set_handler = module.signal

    @functools.wraps(set_handler)
    def set_handler_and_delay_default(number: int, handler: object, /) -> object:
        previous = set_handler(number, handler)
        if number in POLITE_SIGNALS:
            _delay_default(number)
        return previous

    module.signal = set_handler_and_delay_default


def _delay_default(number: int) -> None:
    if os.getpid() != 1:  # The kernel never gives a container's first process the default action.
        _process.delay_default(number)


def _stop_main_thread() -> None:
    """A thread inside the recorder may hold a lock that closing needs. It stops at its next `record`."""
    frame = inspect.currentframe()
    while frame and frame.f_globals.get("__name__") not in _LOCKING_MODULES:
        frame = frame.f_back
    if not frame:
        _process.stop_if_dying()
