"""Threads, locks and polling as the system provides them, whatever gevent or eventlet has patched.

Those libraries replace parts of the standard library in place, before or after the SDK is imported. A thread
from them would put the SDK's loop on the app's own thread. A second instance of a module is out of their
reach.
"""

import _socket
import builtins
import importlib.machinery
import importlib.util
import math
import pprint  # noqa: F401  # gevent's first hub imports it, which deadlocks if two threads make one at once.
import signal
import threading
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, TypeVar

from switchback.node import _forks

T = TypeVar("T")

GREEN_POLL_S = 0.005

SENT_SIGNALS = signal.valid_signals() - {signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL}
_copies: dict[str, Any] = {}


def _import(name: str, *rest: Any) -> Any:
    return _copies.get(name) or builtins.__import__(name, *rest)


def _copy(name: str) -> Any:
    """A new instance of a standard module, which imports the copies that were made before it."""
    spec = importlib.machinery.BuiltinImporter.find_spec(name) or importlib.machinery.PathFinder.find_spec(
        name
    )
    assert spec and spec.loader
    module = _copies[name] = importlib.util.module_from_spec(spec)
    vars(module)["__builtins__"] = {**vars(builtins), "__import__": _import}
    spec.loader.exec_module(module)
    return module


if TYPE_CHECKING:
    import _queue
    import _thread
    import select as select
    import selectors
else:
    _thread, _queue, select, selectors = map(_copy, ("_thread", "_queue", "select", "selectors"))

Lock = _thread.allocate_lock
RLock = _thread.RLock
get_ident = _thread.get_ident
DefaultSelector = selectors.DefaultSelector
PollSelector = selectors.PollSelector
SimpleQueue = _queue.SimpleQueue


class Socket(_socket.socket):
    """The subclass can have weak references."""


def sleep(seconds: float) -> None:
    """On a real thread. gevent's would make a hub there, which can deadlock the app as it makes its own."""
    (lock := Lock()).acquire()
    lock.acquire(timeout=seconds)


def is_green() -> bool:
    """Whether the app's threads are green ones by now."""
    return type(threading.Lock()).__module__ != "_thread"


def start_thread(work: Callable[[], object]) -> None:
    """It does not keep the process alive, and takes none of the signals that are meant for the app."""

    def run() -> None:
        _forks.uncount_at_end()
        work()

    mask = signal.pthread_sigmask(signal.SIG_BLOCK, SENT_SIGNALS)
    _forks.count_thread(1)
    try:
        _thread.start_new_thread(run, ())
    except RuntimeError:
        _forks.count_thread(-1)
        raise
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def take(queue: "_queue.SimpleQueue[T]", timeout_s: float | None = None) -> T:
    """Wait on one of the app's threads, or raise TimeoutError. A green thread lets the others run meanwhile.

    It has to poll, since neither library can be woken from a real thread through the standard interfaces.
    """
    try:
        if not is_green():
            return queue.get(timeout=timeout_s)
        deadline_s = time.monotonic() + (math.inf if timeout_s is None else timeout_s)
        while queue.empty() and time.monotonic() < deadline_s:
            time.sleep(GREEN_POLL_S)
        return queue.get_nowait()
    except _queue.Empty:
        raise TimeoutError from None
