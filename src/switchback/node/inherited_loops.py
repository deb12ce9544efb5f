"""An `on_flip` that hands a coroutine to the app's event loop, in a child that the app has forked.

The loop runs only in the parent, so the child would wait for ever, on treatment. Its copy must never run,
since it has all the parent's tasks. So there the coroutine gets a new loop, on the callback's own thread.
"""

import asyncio
import concurrent.futures
import functools
import os
import threading
from collections.abc import Coroutine
from typing import Any
from weakref import WeakSet

from switchback.node.stand_ins import stand_in

_used: WeakSet[asyncio.AbstractEventLoop] = WeakSet()
_inherited: WeakSet[asyncio.AbstractEventLoop] = WeakSet()


class FlipThread(threading.Thread):
    """Only on such a thread does anything change."""


@functools.cache
def watch_loops() -> None:
    hand_over = asyncio.run_coroutine_threadsafe

    def run(coro: Coroutine[Any, Any, object], loop: asyncio.AbstractEventLoop) -> object:
        if isinstance(threading.current_thread(), FlipThread):
            if loop in _inherited:
                done = concurrent.futures.Future[object]()
                done.set_result(asyncio.run(coro))
                return done
            _used.add(loop)
        return hand_over(coro, loop)

    stand_in(asyncio, "run_coroutine_threadsafe", run)
    os.register_at_fork(after_in_child=lambda: _inherited.update(loop for loop in _used if loop.is_running()))
