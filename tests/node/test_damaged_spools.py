"""Damage to a live node's page, or to what holds its children's rows, is never passed over."""

import asyncio
import signal
from pathlib import Path

import pytest

import switchback
from switchback.node.spool.slots import SLOT_BYTES, SLOTS_NAME
from tests.node.processes import run
from tests.node.test_deaths import batches
from tests.node.world import World
from tests.waiting import until
from verification.simulation.loop import simulated


@pytest.mark.parametrize("damage", ["value", "tag", "zeros", "check"])
@simulated
async def test_a_live_node_declares_the_rows_of_a_damaged_page_and_goes_on(damage):
    with World() as world:
        world.long_blocks()
        node = await world.ready_node()
        node.record(5)
        assert await node.stream.flush(5)
        node.record(5)
        page = node.stream.recorder.page
        if damage == "zeros":
            page.memory[page.read_bytes : page.written_bytes] = bytes(page.unread_bytes)
        else:
            page.memory[
                {"value": page.written_bytes - 1, "tag": page.read_bytes + 5, "check": 44}[damage]
            ] ^= 1
        assert node.stream.stats().recorded == 10
        assert not await node.stream.flush(5)
        await asyncio.sleep(0)
        node.record(5)
        await node.stream.close(5)
    assert world.platform.values() == [*range(5), *range(10, 15)]
    assert [span.count for batch in batches(world.platform) for span in batch.dropped] == [5]
    assert (node.stream.stats().acknowledged, node.stream.stats().dropped) == (10, 5)


@pytest.mark.parametrize("damage", [None, "the log's end", "a slot", "every slot"])
def test_an_adopter_says_so_if_damage_took_a_child_s_row(platform, damage):
    program = """
import msgspec, time
from pathlib import Path
from switchback.config import load_config
from switchback.node.spool.slots import SLOTS_NAME
config = msgspec.structs.replace(load_config(None), ingest=("127.0.0.1:0",))
node = switchback.connect("cache-01", config=config)
node.flush(0)
print(folder := node._running.stream.spool.folder.path, flush=True)
if not os.fork():
    os._exit(node.begin().record(n=0) or 0)
os.wait()
node.flush(0)
while any(Path(folder, SLOTS_NAME).read_bytes()[:8]):  # Until a cut has freed the first slot.
    time.sleep(0.01)
if not os.fork():
    os.kill(parent := os.getppid(), signal.SIGSTOP)  # So that no cut takes this row.
    node.begin().record(n=1)
    os.kill(parent, signal.SIGKILL)
    signal.raise_signal(signal.SIGKILL)
os.wait()
"""
    spool = Path(run(program, -signal.SIGKILL).stdout.strip())
    if damage == "the log's end":
        (log := max(spool.glob("cuts-*"))).write_bytes(log.read_bytes()[:-1])
    elif damage == "a slot":
        (slots := spool / SLOTS_NAME).write_bytes(bytes(SLOT_BYTES) + slots.read_bytes()[SLOT_BYTES:])
    elif damage:
        (spool / SLOTS_NAME).unlink()
    with switchback.connect("cache-01"):
        stream = spool.name.partition("-")[2]
        close = until(lambda: stream in platform.streams and platform.streams[stream].close)
    assert (sorted(platform.values()) != [0, 1]) == bool(close.lost_until_us) == bool(damage)
