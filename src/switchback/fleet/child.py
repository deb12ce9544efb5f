"""The supervisor's handle on one worker process."""

import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection

from msgspec.structs import replace

from switchback.fleet.messages import Orders, Outcome, Setup, Status


class Child:
    """A thread answers each status with `orders()`. The worker stops by itself if this process dies."""

    def __init__(self, setup: Setup, orders: Callable[[], Orders]) -> None:
        self.status: Status | None = None
        self.outcome: Outcome | None = None
        self.heard_s = time.monotonic()
        mine, theirs = socket.socketpair()
        with theirs:
            self.process = _spawn(theirs.fileno(), setup.listeners)
        self._thread = threading.Thread(target=self._talk, args=(mine.detach(), setup, orders), daemon=True)
        self._thread.start()

    @property
    def ended(self) -> bool:
        return not self._thread.is_alive()

    def kill(self) -> None:
        self.process.kill()
        self._thread.join()

    def _talk(self, descriptor: int, setup: Setup, orders: Callable[[], Orders]) -> None:
        told = setup.orders.records
        try:
            with Connection(descriptor) as worker:
                worker.send(setup)
                while isinstance(message := worker.recv(), Status):
                    self.status, self.heard_s = message, time.monotonic()
                    new = orders()
                    worker.send(replace(new, records=None) if new.records is told else new)
                    told = new.records
                self.status, self.outcome = message.status, message
        except (OSError, EOFError):
            pass
        self.process.wait()


def _spawn(descriptor: int, listeners: Sequence[int]) -> "subprocess.Popen[bytes]":
    """In a session of its own, so that Ctrl-C reaches only the supervisor, which stops all at one tick."""
    return subprocess.Popen(
        [sys.executable, "-P", "-m", "switchback.fleet.worker", str(descriptor)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        pass_fds=(descriptor, *listeners),
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        start_new_session=True,
    )
