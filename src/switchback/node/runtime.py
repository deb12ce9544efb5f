"""The one background thread of a process, and its event loop.

A forked child inherits the loop and its objects, but not the thread. It must not use them, and must not let
them be finalized either, since the epoll set and the TLS sessions are shared with the parent. So it closes
its own copies of the sockets and locks, and keeps the rest for ever, untouched.
"""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import copy
import inspect
import os
import selectors
import ssl
import sys
import threading
import traceback
from collections import Counter
from collections.abc import Callable, Coroutine
from math import ceil, inf
from pathlib import Path
from time import monotonic
from typing import Any, TypeVar

from switchback.config import ClientConfig
from switchback.node import _forks, letting_go, unpatched
from switchback.node.descriptors import close_own, close_own_socket
from switchback.node.green_log import GreenLog
from switchback.node.halt_file import POLL_S, HaltFile
from switchback.node.link import tls
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Call
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.orphans import adopt_orphans
from switchback.node.stamper import Settings

T = TypeVar("T")

OnFlip = Callable[[str, str, Settings], object]


class _Selector(unpatched.DefaultSelector):
    """Holds `busy` except while it waits, so that a fork can pick a moment outside OpenSSL and its locks.

    It also looks for halt files while it waits. A turn of the loop for each look would cost a quiet node
    more than all its batches do.
    """

    def __init__(self) -> None:
        super().__init__()
        self.busy = unpatched.Lock()
        self.busy.acquire()
        self.halt_files: dict[HaltFile, list[Callable[[bool], None]]] = {}
        """With whom to tell of a change."""
        self._look_s = 0.0

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        now_s = monotonic()
        end_s = inf if timeout is None else now_s + timeout
        self.busy.release()
        try:
            while True:
                if now_s >= self._look_s:
                    self._look_s = now_s + POLL_S
                    for halt_file in self.halt_files:
                        if halt_file.present() != halt_file.seen:
                            asyncio.get_running_loop().call_soon(self.tell, halt_file)
                            end_s = now_s
                wait_ms = max(0, ceil(1000 * (min(end_s, self._look_s) - now_s)))
                events = super().select(0) if _forks.sleep_until_readable(self.fileno(), wait_ms) else []
                if events or (now_s := monotonic()) >= end_s:
                    return events
        finally:
            self.busy.acquire()

    def tell(self, halt_file: HaltFile) -> None:
        present = halt_file.check()
        for on_change in self.halt_files.get(halt_file, ()):
            on_change(present)


class _Loop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, callback: Any, *arguments: Any, context: Any = None) -> asyncio.Handle:  # type: ignore[override]
        """The caller's context would keep the app's values alive."""
        context = contextvars.Context() if context is None else context
        return super().call_soon_threadsafe(callback, *arguments, context=context)


class Runtime:
    def __init__(self, on_wake: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """`on_wake` runs once a byte is written to `wake_descriptor`, as a signal's handler can do."""
        self._contexts: dict[str, ssl.SSLContext] = {}
        self._searches: dict[Path, asyncio.Task[None]] = {}
        self._searchers: Counter[Path] = Counter()
        with contextlib.ExitStack() as undo:
            self._pipe = woken, self.wake_descriptor = os.pipe()
            for descriptor in self._pipe:
                undo.callback(os.close, descriptor)
            self._pipe_file = os.fstat(woken)
            selector = self._selector = undo.enter_context(_Selector())
            self.busy = selector.busy
            for spare in os.pipe():  # A loop that finds no room for its own pair prints a traceback.
                os.close(spare)
            self.loop = _Loop(selector)
            undo.callback(self.loop.close)
            self.loop.add_reader(woken, self._wake, on_wake)
            unpatched.start_thread(self.loop.run_forever)
            undo.pop_all()
        self.log = GreenLog(self.loop)

    def _wake(self, on_wake: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self.loop.remove_reader(self._pipe[0])
        self._woken = self.loop.create_task(on_wake())

    def run(self, work: Coroutine[Any, Any, T], timeout_s: float | None) -> T:
        """Wait for `work` on one of the app's threads. After a TimeoutError it goes on."""
        done: unpatched.SimpleQueue[asyncio.Task[T]] = unpatched.SimpleQueue()
        self.loop.call_soon_threadsafe(lambda: self.loop.create_task(work).add_done_callback(done.put))
        try:
            return unpatched.take(done, timeout_s).result()
        finally:
            self.log.drain()

    async def run_async(self, work: Coroutine[Any, Any, T]) -> T:
        """Wait for `work` on one of the app's loops."""
        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, self.loop))

    async def open_connection(self, config: ClientConfig, address: str, call: Call) -> tls.TlsConnection:
        if config.authority not in self._contexts:
            self._contexts[config.authority] = tls.trusting(config.authority)
        return await tls.open_tls(self._contexts[config.authority], address, call)

    def watch_halt_file(self, spool_dir: Path, on_change: Callable[[bool], None]) -> Callable[[], None]:
        """Call `on_change` at once, and after each change until the result is called."""
        watched, new = self._selector.halt_files, HaltFile(spool_dir)
        halt_file = next((each for each in watched if each.path == new.path), new)
        if halt_file.present() != halt_file.seen:
            self._selector.tell(halt_file)
        watched.setdefault(halt_file, []).append(on_change)
        on_change(halt_file.seen)

        def stop() -> None:
            watched[halt_file].remove(on_change)
            if not watched[halt_file]:
                del watched[halt_file]

        return stop

    def join_search(self, spools: Path, link_config: LinkConfig) -> None:
        """Look for orphans in `spools` for as long as a node of this process uses it."""
        self._searchers[spools] += 1
        if spools not in self._searches:
            self._searches[spools] = self.loop.create_task(adopt_orphans(spools, link_config))

    def leave_search(self, spools: Path) -> None:
        self._searchers[spools] -= 1
        if not self._searchers[spools]:
            self._searches.pop(spools).cancel()

    def disown(self) -> None:
        """In a forked child: let go of what would keep a dead parent looking alive."""
        self.log.disown()
        for descriptor in self._pipe:
            close_own(descriptor, self._pipe_file)
        for socket, opened in list(tls.sockets.items()):
            close_own_socket(socket, opened)
        for folder in list(DiskFolder.held):
            folder.release()


class CallbackThread:
    """Runs one node's flip callback, so that a slow one holds up neither requests nor other nodes.

    The callback is the app's code, so it gets the app's kind of thread. Under gevent that is a greenlet.
    """

    def __init__(self, on_flip: OnFlip) -> None:
        self._on_flip = on_flip
        self._calls: unpatched.SimpleQueue[tuple[asyncio.Future[None], str, str, Settings] | None]
        self._calls = unpatched.SimpleQueue()
        self._thread: threading.Thread | None = None
        self._pid = os.getpid()
        self._is_calling = False
        letting_go.holders.add(self)

    def start(self) -> None:
        if not self._thread:
            thread = threading.Thread(target=self._run, name="switchback-flip", daemon=True)
            thread.start()
            self._thread = thread

    @property
    def is_current(self) -> bool:
        return threading.current_thread() is self._thread

    async def apply(self, experiment: str, arm: str, settings: Settings) -> None:
        done: asyncio.Future[None] = asyncio.Future()
        self._calls.put((done, experiment, arm, copy.deepcopy(settings)))
        await done

    def stop(self) -> None:
        self._calls.put(None)

    def _let_go(self, deadline_s: float) -> None:
        """A call that never returns, or that a fork cut short, keeps the globals of its frames."""
        if (thread := self._thread) and not self.is_current:
            self.stop()
            if self._pid == os.getpid():
                thread.join(max(0, deadline_s - monotonic()))
            else:
                vars(thread).pop("_invoke_excepthook", None)  # It has the app's hooks.
            if self._is_calling:
                top = sys._current_frames().get(thread.ident or 0)
                frames = traceback.walk_stack(top) if top else ()
                letting_go.have_emptied(frame.f_globals.get("__name__", "") for frame, _ in frames)
                letting_go.have_emptied([getattr(self._on_flip, "__module__", "")])
        self._on_flip = lambda *_: None

    def _run(self) -> None:
        while call := unpatched.take(self._calls):
            self._call(*call)

    def _call(self, done: asyncio.Future[None], experiment: str, arm: str, settings: Settings) -> None:
        if done.cancelled():
            return
        failure, self._is_calling = None, True
        try:
            _check_done(self._on_flip(experiment, arm, settings))
        except BaseException as error:
            failure = RuntimeError(f"on_flip raised {error!r}")
            failure.__cause__ = error
        self._is_calling = False
        done.get_loop().call_soon_threadsafe(_settle, done, failure)


def _check_done(result: object) -> None:
    if isinstance(result, concurrent.futures.Future):
        result = result.result()
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        if inspect.iscoroutine(result):
            result.close()
        raise TypeError(f"it returned a {type(result).__name__} instead of applying the settings")


def _settle(done: asyncio.Future[None], failure: Exception | None) -> None:
    if done.cancelled():
        return
    if failure:
        done.set_exception(failure)
    else:
        done.set_result(None)
