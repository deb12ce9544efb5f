"""What the nodes of one process share: the background thread, and the hooks on its forks and its end."""

import asyncio
import contextlib
import contextvars
import os
import sys
import time
import traceback
from collections.abc import Callable, Hashable
from pathlib import Path
from typing import Protocol

from switchback.node import _forks, _process, _request, unpatched
from switchback.node.exit_status import is_death
from switchback.node.exits import EXIT_TIMEOUT_S, ExitWatch
from switchback.node.open_requests import renew_lock
from switchback.node.runtime import Runtime
from switchback.node.spool.folder import end_fork
from switchback.node.uwsgi import adapt_to_uwsgi, keeps_the_gil

FORK_WAIT_S = 0.25
LEAST_CLOSE_S = 1.0

_FORKED_WITHOUT_EXEC = 0x40


class OpenNode(Protocol):
    @property
    def _serves_to_the_end(self) -> bool:
        """Whether other nodes' requests meet its settings for as long as the process lives."""

    def _expect_children(self) -> None:
        """Before a fork, while the background thread stands still."""

    def _disown(self) -> None:
        """In a forked child: leave the parent's stream to the parent."""

    def _start_afresh(self) -> None:
        """Start a new stream at the next use, now that the last has closed."""

    def _start_for_exit(self) -> None:
        """Get a thread, if the node has measurements and has had none so far."""

    def _note_exec(self, *, is_due: bool) -> None:
        """The process is about to run another program, which is no death, or has failed to."""

    async def _close_stream(self, timeout_s: float | None, *, at_exit: bool = False) -> bool: ...


class NodeProcess:
    def __init__(self) -> None:
        self.inherited: list[object] = []
        """What a forked child must neither use nor let be finalized."""
        self._exits = ExitWatch(self._close_for_exit, self._is_forking, self._note_exec)
        self._begin()
        os.register_at_fork(
            before=self._before_fork,
            after_in_parent=self._after_fork_in_parent,
            after_in_child=self.notice_fork,
        )
        _request.call_after_fork(self.notice_fork)

    def _begin(self) -> None:
        self.lock = unpatched.RLock()
        self.nodes: set[OpenNode] = set()
        """Those with an open stream in this process, or with their parent's."""
        self._pid = os.getpid()
        self._runtime: Runtime | None = None
        self._paused: dict[int, Runtime] = {}
        """By the thread that is forking."""
        self._forking: set[int] = set()
        self.reopeners: dict[Hashable, Callable[[], object]] = {}
        """For each cluster whose last node has closed, how to start one that tells of a death."""
        self.is_ending = False
        self._closed_for_s = 0.0
        """An exit may close streams twice, and has one allowance for both."""

    @property
    def has_runtime(self) -> bool:
        return self._runtime is not None

    def runtime(self) -> Runtime:
        """Raises OSError or RuntimeError if the process is out of file descriptors or threads."""
        with self.lock:
            if not self._runtime:
                self._runtime = contextvars.Context().run(Runtime, self._on_signal)
                self._exits.start(self._runtime.wake_descriptor)
                adapt_to_uwsgi(self._runtime.loop)
            return self._runtime

    def resume(self) -> None:
        """A signal's handler may run in the middle of a fork, and wait for the background thread."""
        if runtime := self._paused.pop(unpatched.get_ident(), None):
            runtime.busy.release()
        if self._is_forking():
            end_fork()

    def _is_forking(self) -> bool:
        return unpatched.get_ident() in self._forking

    def _before_fork(self) -> None:
        self._forking.add(unpatched.get_ident())
        _forks.note_python_fork()
        if keeps_the_gil():  # This process's streams would fall silent, and its children's with them.
            nodes = list(self.nodes)
            self._close_streams()
            for node in nodes:
                node._start_afresh()
        if self._runtime and self._runtime.busy.acquire(timeout=FORK_WAIT_S):
            self._paused[unpatched.get_ident()] = self._runtime
            for node in list(self.nodes):
                node._expect_children()

    def _after_fork_in_parent(self) -> None:
        self.resume()
        self._forking.discard(unpatched.get_ident())

    def notice_fork(self) -> None:
        """Does nothing but in a new child. One that C code forked gets here when it first uses a node."""
        if self._pid == os.getpid():
            return
        runtime, nodes = self._runtime, self.nodes
        self._begin()
        renew_lock()
        if runtime:
            runtime.disown()
            self.inherited.append(runtime)
        for node in nodes:
            node._disown()

    async def _close_nodes(self, handlers_follow: bool = False) -> None:
        timeout_s = max(EXIT_TIMEOUT_S - self._closed_for_s, LEAST_CLOSE_S)
        nodes = [node for node in list(self.nodes) if not (handlers_follow and node._serves_to_the_end)]
        await asyncio.gather(*(node._close_stream(timeout_s, at_exit=True) for node in nodes))

    async def _on_signal(self) -> None:
        try:
            self._reopen_if_dying()
            await self._close_nodes()
        finally:
            self._exits.stop()

    def _close_for_exit(self, handlers_follow: bool) -> None:
        self.notice_fork()
        with self.lock:  # A cache's child may be starting its stream.
            self.is_ending, began_s = True, time.monotonic()
        _process.end(not is_death())
        self._reopen_if_dying()
        self._close_streams(handlers_follow)
        self._closed_for_s += time.monotonic() - began_s

    def _reopen_if_dying(self) -> None:
        while self.reopeners and is_death():
            self.reopeners.popitem()[1]()

    def _note_exec(self, is_due: bool) -> None:
        self.notice_fork()
        for node in list(self.nodes):
            node._note_exec(is_due=is_due)

    def _close_streams(self, handlers_follow: bool = False) -> None:
        self.notice_fork()
        self.resume()
        for node in list(self.nodes):
            node._start_for_exit()
        if self._runtime and self.nodes:
            with contextlib.suppress(TimeoutError):
                self._runtime.run(self._close_nodes(handlers_follow), EXIT_TIMEOUT_S + 1)


def is_bound_to_exec() -> bool:
    """For a new child: whether `subprocess` forked it, to call a `preexec_fn` and then run a program."""
    return any(
        (frame.f_globals.get("__name__"), frame.f_code.co_name) == ("subprocess", "_execute_child")
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def is_forked_worker() -> bool:
    """Whether this process was forked and has run no program since. Only Linux tells."""
    try:
        flags = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6])
    except OSError:
        return False
    return bool(flags & _FORKED_WITHOUT_EXEC)


process = NodeProcess()
