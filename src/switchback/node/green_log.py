"""Under gevent or eventlet, the background thread's warnings are logged by a green thread.

The app's handlers have green locks. If a real thread meets a green one there, eventlet never wakes the loser.
"""

import asyncio
import contextlib
import logging
import threading
import time
from collections import deque

from switchback.node.unpatched import is_green

POLL_S = 0.5
MAX_WAITING = 1000

_log = logging.getLogger("switchback")


class GreenLog(logging.Filter):
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        """Call this on one of the app's threads. It does nothing unless those are green."""
        super().__init__()
        self._loop = loop
        self._waiting: deque[logging.LogRecord] = deque(maxlen=MAX_WAITING)
        if is_green():
            threading.Thread(target=self._run, name="switchback-log", daemon=True).start()
            _log.addFilter(self)

    def filter(self, record: logging.LogRecord) -> bool:
        if asyncio._get_running_loop() is not self._loop:
            return True
        self._waiting.append(record)
        return False

    def drain(self) -> None:
        for _ in range(len(self._waiting)):
            with contextlib.suppress(IndexError):  # Another green thread has taken it meanwhile.
                _log.handle(self._waiting.popleft())

    def disown(self) -> None:
        """In a forked child, where the green thread lives on."""
        self._waiting.clear()

    def _run(self) -> None:
        while True:
            time.sleep(POLL_S)
            self.drain()
