"""The readers' questions to one owner, in one call at a time.

Every reader asks every owner. Calls that overlap each need a connection, so a slow owner would spend its time
on handshakes, and on answers that nobody waits for any more.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from switchback.errors import UnavailableError
from switchback.server.results.outliving import outliving

Question = TypeVar("Question")
Answer = TypeVar("Answer")


class GatheredCalls(Generic[Question, Answer]):
    def __init__(self, call: Callable[[list[Question]], Awaitable[list[Answer]]]) -> None:
        self._call = call
        self._waiting: list[tuple[Question, asyncio.Future[Answer]]] = []
        self._calling: asyncio.Future[None] | None = None

    async def ask(self, question: Question) -> Answer:
        """The answer is to a call that began after this did."""
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._waiting.append((question, answer))
        if self._calling is None:
            self._calling = outliving(self._call_until_none_waits())
        return await answer

    async def _call_until_none_waits(self) -> None:
        try:
            while gathered := [each for each in self._waiting if not each[1].done()]:
                self._waiting = []
                try:
                    answers = await self._call([question for question, _ in gathered])
                    for (_, waiting), answer in zip(gathered, answers, strict=True):
                        if not waiting.done():
                            waiting.set_result(answer)
                except UnavailableError as error:
                    for _, waiting in gathered:
                        if not waiting.done():
                            waiting.set_exception(error)
        finally:
            self._calling, self._waiting = None, []
