"""Calls that outlive an impatient caller.

Cancelling an HTTP call closes its connection, so the next one needs a handshake. Callers give up on a slow
server, the handshakes make it slower, and it never recovers. So an abandoned call gets time to finish.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

LINGER_S = 2.0


class Errands:
    def __init__(self, most: int) -> None:
        self._slots = asyncio.Semaphore(most)
        self._running: set[asyncio.Task[bytes]] = set()

    async def run(self, call: Callable[[], Coroutine[Any, Any, bytes]]) -> bytes:
        """A call that is given up while it waits its turn is never made."""
        await self._slots.acquire()
        task = asyncio.create_task(call())
        self._running.add(task)
        task.add_done_callback(self._end)
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            asyncio.get_running_loop().call_later(LINGER_S, task.cancel)
            raise
        return task.result()

    async def close(self) -> None:
        for task in self._running:
            task.cancel()
        await asyncio.gather(*self._running, return_exceptions=True)

    def _end(self, task: asyncio.Task[bytes]) -> None:
        self._running.remove(task)
        self._slots.release()
        if not task.cancelled():
            task.exception()  # It would be logged if nobody is left to read it.
