"""A server's questions about many experiments go to its reader in one call.

Each answer comes as a line of JSON when it is ready, so a slow experiment holds up no other.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Literal, TypeVar

import msgspec

from switchback.errors import UnavailableError
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.scope import Scope

T = TypeVar("T")
Kind = Literal["basis", "exclusions", "verdict"]


class Question(msgspec.Struct, frozen=True, array_like=True):
    kind: Kind
    experiment: str
    record: msgspec.Raw
    readers: tuple[Scope, ...] = ()
    """Of a verdict's headline. The server may know of a credential that is newer than its reader's copy."""

    @classmethod
    def of(cls, kind: Kind, record: ExperimentRecord, readers: Iterable[Scope] = ()) -> "Question":
        return cls(kind, record.name, msgspec.Raw(record.encode()), tuple(readers))


class Answer(msgspec.Struct, frozen=True, array_like=True):
    number: int
    found: msgspec.Raw = msgspec.Raw(b"null")
    error: str | None = None


class Questions:
    def __init__(self, call: Callable[[bytes], AsyncIterator[bytes]]) -> None:
        """`call` sends a list of questions, and gives the lines that come back."""
        self._call = call
        self._unsent: list[tuple[Question, asyncio.Future[Answer]]] = []
        self._sending: set[asyncio.Task[None]] = set()

    async def ask(self, kind: Kind, record: ExperimentRecord, shape: type[T]) -> T:
        """Those that are asked in one turn of the event loop go together."""
        if not self._unsent:
            self._sending.add(task := asyncio.create_task(self._send()))
            task.add_done_callback(self._sending.discard)
        self._unsent.append((Question.of(kind, record), waiting := asyncio.Future[Answer]()))
        if (answer := await waiting).error is not None:
            raise UnavailableError(answer.error)
        return msgspec.json.decode(answer.found, type=shape)

    async def _send(self) -> None:
        asked, self._unsent = self._unsent, []

        def give(answer: Answer) -> None:
            if not (waiting := asked[answer.number][1]).done():
                waiting.set_result(answer)

        why = "This server's reader ended before it had answered."
        try:
            async for line in self._call(msgspec.json.encode([question for question, _ in asked])):
                give(msgspec.json.decode(line, type=Answer))
        except UnavailableError as error:
            why = str(error)
        finally:
            for number in range(len(asked)):
                give(Answer(number, error=why))
