"""The last moment at which an `on_flip` that hands its work to one of the app's event loops can do so.

`asyncio.run` closes its loop before any hook of the process's end, but first closes the loop's asynchronous
generators. One of those is the hook. Unlike a task, it is in nothing that the app may list or wait for.
"""

import asyncio
import contextlib
import os
import sys
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from types import FrameType

from switchback.node import unpatched

_LOOP_ARGUMENTS = {
    asyncio.run_coroutine_threadsafe.__code__: "loop",
    asyncio.BaseEventLoop.call_soon_threadsafe.__code__: "self",
}


class AppLoops:
    def __init__(self, before_end: Callable[[], Awaitable[object]]) -> None:
        """`before_end` is awaited on the loop that is ending."""
        self._before_end = before_end
        self._pid = os.getpid()
        self._hooks: dict[asyncio.AbstractEventLoop, AsyncGenerator[None, None]] = {}

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Around a call of `on_flip`. A profiler keeps its place, and a green thread has none of its own."""
        if sys.getprofile() or unpatched.is_green():
            yield
            return
        sys.setprofile(self._see)
        try:
            yield
        finally:
            sys.setprofile(None)

    def _see(self, frame: FrameType, event: str, _: object) -> None:
        if event == "call" and (argument := _LOOP_ARGUMENTS.get(frame.f_code)):
            loop = frame.f_locals[argument]
            is_loop = isinstance(loop, asyncio.AbstractEventLoop)
            if is_loop and loop not in self._hooks and loop is not asyncio._get_running_loop():
                self._hooks = {each: hook for each, hook in self._hooks.items() if not each.is_closed()}
                self._hooks[loop] = self._hook()
                with contextlib.suppress(RuntimeError):  # It has closed, as the callback is about to learn.
                    loop.call_soon_threadsafe(_begin, self._hooks[loop])

    async def _hook(self) -> AsyncGenerator[None, None]:
        try:
            yield
        finally:
            if self._pid == os.getpid() and asyncio._get_running_loop():
                await self._before_end()


def _begin(hook: AsyncGenerator[None, None]) -> None:
    """The running loop learns of a generator at its first step.

    A loop in another thread than the main one may be the callback's own, and end with each call.
    """
    if threading.current_thread() is threading.main_thread():
        with contextlib.suppress(StopIteration):
            hook.asend(None).send(None)
