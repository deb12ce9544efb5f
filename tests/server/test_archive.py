"""Old dedupe marks leave the checkpoint, and still hold."""

import asyncio

from simulation.loop import simulated
from switchback.server import limits
from switchback.storage import archive, log
from switchback.wire.messages import Ack, Close, Closed
from tests.server.clients import CLUSTER, RawClient, started


@simulated
async def test_a_stream_that_left_long_ago_resumes_at_its_mark_under_a_new_owner(monkeypatch):
    monkeypatch.setattr(limits, "ARCHIVE_MARKS", 3)
    monkeypatch.setattr(archive, "PAGE_MARKS", 2)
    monkeypatch.setattr(log, "CHAPTER_SEGMENTS", 2)
    world = await started()
    machine = world.install.machines["s1"]
    marks = {world.random.randbytes(16).hex(): 0 for _ in range(12)}
    for _ in range(3):
        for stream, mark in marks.items():
            client = await RawClient.connect(world, stream=stream, hello=True)
            assert (await client.next(Ack)).next_seq == mark
            marks[stream] += world.random.randint(1, 3)
            client.say(*(client.batch(seq) for seq in range(marks[stream])), Close(None))
            assert await client.next(Closed)
        machine.server.process.kill()
        machine.start()
        await asyncio.sleep(5)
    await RawClient.join(world)
    _, replayed = machine.server.core.placement.shards[CLUSTER].held
    assert len(replayed.state.progress) <= 5
    found = await archive.find_marks(machine.server, replayed.state.archived_marks, marks)
    assert {stream: (found | replayed.state.progress)[stream].next_seq for stream in marks} == marks
