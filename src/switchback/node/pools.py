"""The last moment of an ordinary exit at which `on_flip` can use asyncio or a thread pool.

`concurrent.futures` takes no work once the main thread has ended, which is before `atexit`. But the program
may go on in other threads after that, and then it is not ending.
"""

import concurrent.futures.thread
import contextlib
import sys
import threading
import time
from collections.abc import Callable

STRAGGLERS_S = 1.0
"""How long the app's other threads get to end. Python would wait for them anyway."""
POLL_S = 0.01


def before_pools_end(work: Callable[[], None]) -> None:
    """Python runs the latest of these hooks first, and that of thread pools was added by the import above."""

    def work_if_ending() -> None:
        end_s = time.monotonic() + STRAGGLERS_S
        idle_looks = 0
        while idle_looks < 2:  # A worker looks idle between taking a job and beginning it.
            if idle_looks == 0 and time.monotonic() > end_s:
                return
            time.sleep(POLL_S)
            idle_looks = 0 if any(map(_keeps_the_app_going, threading.enumerate())) else idle_looks + 1
        work()

    with contextlib.suppress(RuntimeError):  # The main thread has ended already.
        threading._register_atexit(work_if_ending)  # type: ignore[attr-defined]


def _keeps_the_app_going(thread: threading.Thread) -> bool:
    if thread.daemon or thread is threading.current_thread() or thread is threading.main_thread():
        return False
    is_idle_process_pool = getattr(thread, "pending_work_items", None) == {}
    return not (is_idle_process_pool or _is_idle_worker(thread))


def _is_idle_worker(thread: threading.Thread) -> bool:
    """A job that is a C function has no frame of its own, but is called from another than the idle one."""
    pools = concurrent.futures.thread
    if (jobs := pools._threads_queues.get(thread)) is None or not jobs.empty():
        return False
    frame = sys._current_frames().get(thread.ident or 0)
    return frame is not None and frame.f_code is pools._worker.__code__
