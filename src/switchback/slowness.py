"""Slow is not failed: timeouts that grow to fit a store, on the evidence of its late answers.

An outage gives no late answers, so it lengthens nothing. Nor does one slow call, which may have met an
election or a pause.
"""

import asyncio
from collections import deque
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")

LONGEST_S = 60.0
"""A call that takes longer has failed."""
_MARGIN = 3
_REMEMBERED_S = 20.0
_KEPT = 8


class SlowCalls:
    def __init__(self) -> None:
        self._calls = deque[tuple[float, float]](maxlen=_KEPT)
        """When each ended, and how long it took."""

    def note(self, began_s: float, ended_s: float) -> None:
        """Calls that overlap were held up by the same thing, and count once."""
        if self._calls and began_s < self._calls[-1][0]:
            first_ended_s, took_s = self._calls[-1]
            self._calls[-1] = first_ended_s, max(took_s, ended_s - began_s)
        else:
            self._calls.append((ended_s, ended_s - began_s))

    def usual_s(self, now_s: float) -> float:
        """What two calls have lately taken. 0 if no two were slow."""
        recent_s = [took_s for ended_s, took_s in self._calls if now_s - ended_s < _REMEMBERED_S + 4 * took_s]
        return sorted([0.0, 0.0, *recent_s])[-2]


class Timeout:
    """For the calls to one store."""

    def __init__(self) -> None:
        self._slow = SlowCalls()
        self._overdue: asyncio.Task[Any] | None = None

    def seconds(self, least_s: float) -> float:
        usual_s = self._slow.usual_s(asyncio.get_running_loop().time())
        return max(least_s, min(_MARGIN * usual_s, LONGEST_S))

    async def run(self, call: Coroutine[Any, Any, T], least_s: float) -> T:
        """Raise TimeoutError if it takes too long. One such call at a time goes on, to show how long."""
        loop = asyncio.get_running_loop()
        began_s, task = loop.time(), loop.create_task(call)

        def ended(_: object) -> None:
            if not (task.cancelled() or task.exception()) and _MARGIN * (loop.time() - began_s) > least_s:
                self._slow.note(began_s, loop.time())

        task.add_done_callback(ended)
        try:
            await asyncio.wait([task], timeout=self.seconds(least_s))
        except asyncio.CancelledError:
            task.cancel()
            raise
        if task.done():
            return task.result()
        if self._overdue and not self._overdue.done():
            task.cancel()
        else:
            self._overdue, end = task, loop.call_at(began_s + LONGEST_S, task.cancel)
            task.add_done_callback(lambda _: end.cancel())
        raise TimeoutError

    def close(self) -> None:
        if self._overdue:
            self._overdue.cancel()
