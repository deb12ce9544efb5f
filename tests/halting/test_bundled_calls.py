"""However many experiments a watch has, it makes few calls on the metadata."""

import asyncio

import pytest

from switchback.errors import UnavailableError
from switchback.server.watch.bundled_calls import BundledCalls
from tests.schedule.world import Store


@pytest.mark.parametrize("count, size, calls", [(100, 100, 1), (300, 100, 3), (3, 1_000_000, 3)])
async def test_calls_of_one_moment_go_together_and_each_gets_its_own_answer(count, size, calls):
    bundled = BundledCalls(store := Store())
    values = {f"k/{number}": str(number).encode().ljust(size) for number in range(count)}
    await asyncio.gather(*(bundled.transact(put={key: value}) for key, value in values.items()))
    assert store.calls == calls
    outcomes = await asyncio.gather(*(bundled.transact(read=[key]) for key in values))
    assert store.calls <= 2 * calls
    found = [{key: entry.value for key, entry in each.entries.items()} for each in outcomes]
    assert found == [{key: value} for key, value in values.items()]


async def test_a_failed_write_fails_every_writer_and_no_reader():
    bundled = BundledCalls(store := Store())
    store.write_faults = ["lost"]
    calls = bundled.transact(put={"a": b"1"}), bundled.transact(read=["a"]), bundled.transact(put={"b": b"1"})
    first, read, second = await asyncio.gather(*calls, return_exceptions=True)
    assert isinstance(first, UnavailableError) and isinstance(second, UnavailableError) and read.succeeded


async def test_no_call_waits_for_one_that_hangs_or_ends_with_one_that_is_cancelled():
    bundled = BundledCalls(store := Store())
    store.hold_answers = [answer := asyncio.Event()]
    first, second = (asyncio.create_task(bundled.transact(put={key: b"1"})) for key in "ab")
    while store.hold_answers:
        await asyncio.sleep(0)
    first.cancel()
    assert (await bundled.transact(put={"c": b"1"})).succeeded
    answer.set()
    assert (await second).succeeded
