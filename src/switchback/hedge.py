"""Ask several places for the same thing, so that one that hangs costs only a short wait."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from switchback.errors import UnavailableError

T = TypeVar("T")


async def first_answer(
    asks: Sequence[Callable[[], Awaitable[T]]], patience_s: float, timeout_s: float, *, turns: int = 0
) -> tuple[int, T]:
    """Return the first answer, and the index of its ask.

    The next ask starts when one raises UnavailableError, or after `patience_s`. Earlier ones go on.
    A busy caller is itself slow to see an answer, and more asks would only make it busier. So it then
    waits for `turns` more turns of its loop, which take no time in an idle one.
    """

    async def run(index: int) -> tuple[int, T]:
        return index, await asks[index]()

    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    running: list[asyncio.Task[tuple[int, T]]] = []
    reasons: list[str] = []
    started = 0
    try:
        while running or started < len(asks):
            wait_s = deadline - loop.time()
            if wait_s <= 0:
                reasons.append(f"no answer within {timeout_s:g} s")
                break
            if started < len(asks):
                running.append(loop.create_task(run(started)))
                started += 1
                wait_s = min(wait_s, patience_s)
            await asyncio.wait(running, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
            for _ in range(turns):
                if not any(task.done() for task in running):
                    await asyncio.sleep(0)
            for task in [task for task in running if task.done()]:
                running.remove(task)
                try:
                    return task.result()
                except UnavailableError as error:
                    reasons.append(str(error))
        raise UnavailableError("; ".join(dict.fromkeys(reasons)))
    finally:
        for task in running:
            if not task.cancel() and not task.cancelled():
                task.exception()  # A loser's failure is of no interest, and would be logged if unread.
