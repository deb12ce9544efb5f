"""What `status` asks about many experiments takes one call, and no work that was done before."""

import asyncio

import msgspec
import pytest

from switchback.errors import UnavailableError
from switchback.server.http.questions import Question, Questions
from tests.reports.logs import new_record


async def test_questions_go_together_and_each_gets_its_own_answer_when_ready():
    calls, ended = [], asyncio.Event()

    async def call(body):
        calls.append([each.experiment for each in msgspec.json.decode(body, type=list[Question])])
        yield b"[2, 7]"
        yield b'[1, null, "unreadable"]'
        await ended.wait()

    questions, names = Questions(call), ["slow", "broken", "quick"]
    slow, broken, quick = (
        asyncio.create_task(questions.ask("basis", new_record(name), int)) for name in names
    )
    assert await quick == 7
    with pytest.raises(UnavailableError, match="unreadable"):
        await broken
    assert calls == [names] and not slow.done()
    ended.set()
    with pytest.raises(UnavailableError, match="ended before"):
        await slow


async def test_a_finding_is_worked_out_again_only_after_a_change(reader, a):
    found = []

    async def find(_):
        found.append(len(a.seals))
        return found[-1]

    for _ in range(2):
        await a.run(4)
        assert [await reader.remembered(new_record(), find) for _ in range(3)] == [len(a.seals)] * 3
    await reader.remembered(msgspec.structs.replace(new_record(), halted_us=1), find)
    assert len(found) == 3
