"""Reading an ASGI request's messages before its app does, since only `receive` tells of a hang-up."""

import asyncio
from collections.abc import Awaitable, Callable, MutableMapping
from typing import Any

Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]

MAX_AHEAD_BYTES = 1 << 20


class ReadAhead:
    """It starts once the app first waits for anything. The app gets the same messages, in the same order."""

    __slots__ = ("_is_direct", "_loop", "_queue", "_receive", "_start", "_task")

    def __init__(self, loop: asyncio.AbstractEventLoop, receive: Receive, expects_continue: bool) -> None:
        """If the client `expects_continue`, reading would ask it for a body that the app may refuse."""
        self._loop, self._receive = loop, receive
        self._is_direct = False
        self._task: asyncio.Task[None] | None = None
        self._start = None if expects_continue else loop.call_soon(self._begin)

    def _begin(self) -> None:
        if not self._task:
            self._queue: asyncio.Queue[Message | Exception | None] = asyncio.Queue()
            self._task = self._loop.create_task(self._read())
            self._task.add_done_callback(lambda _: self._queue.put_nowait(None))

    async def _read(self) -> None:
        """The body, and then one more message."""
        has_more, ahead_bytes = True, 0
        try:
            while has_more:
                self._queue.put_nowait(message := await self._receive())
                if message["type"] != "http.request":
                    return
                has_more = message.get("more_body", False)
                ahead_bytes += len(message.get("body", b""))
                if has_more and ahead_bytes >= MAX_AHEAD_BYTES:
                    await self._queue.join()
                    ahead_bytes = 0
            self._queue.put_nowait(await self._receive())
        except Exception as error:
            self._queue.put_nowait(error)

    async def receive(self) -> Message:
        if self._is_direct:
            return await self._receive()
        self._begin()
        message = await self._queue.get()
        self._queue.task_done()
        if message is None:
            self._queue.put_nowait(None)
            return await self._receive()
        if isinstance(message, Exception):
            raise message
        return message

    def stop(self) -> None:
        self._is_direct = not self._task
        if pending := self._task or self._start:
            pending.cancel()
