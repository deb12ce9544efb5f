import asyncio

import pytest

from switchback.errors import UnavailableError
from switchback.metadata.coalescer import Carpool
from switchback.metadata.sqlite import SqliteMeta


class Counting(SqliteMeta):
    trips = 0
    down = False

    async def transact(self, **arguments):
        self.trips += 1
        if self.down:
            raise UnavailableError("down")
        return await super().transact(**arguments)


@pytest.fixture
async def meta(tmp_path):
    meta = Counting(tmp_path / "meta")
    yield meta
    await meta.close()


async def board(carpool):
    riders = asyncio.gather(carpool.ride({"beat": b"1"}, ["beat"]), carpool.ride({}, ["head"]))
    await asyncio.sleep(0)
    return riders


async def test_riders_share_a_commit(meta):
    carpool = Carpool(meta, patience_s=600)
    riders = await board(carpool)
    await carpool.drive({"head": 0}, {"head": b"2"})
    beat, look = await riders
    assert (meta.trips, beat.entries["beat"].value, look.entries["head"].value) == (1, b"1", b"2")


async def test_a_failed_compare_does_not_lose_a_riders_write(meta):
    carpool = Carpool(meta, patience_s=600)
    riders = await board(carpool)
    assert not (await carpool.drive({"head": 7}, {"head": b"2"})).succeeded
    beat, look = await riders
    assert beat.succeeded and "beat" in beat.entries and "head" not in look.entries


@pytest.mark.parametrize("patience_s", [0.01, 600])
async def test_riders_go_together_when_tired_or_hurried(meta, patience_s):
    carpool = Carpool(meta, patience_s)
    riders = await board(carpool)
    if patience_s > 1:
        carpool.hurry()
    await riders
    assert meta.trips == 1


async def test_riders_share_a_failure(meta):
    carpool, meta.down = Carpool(meta, patience_s=600), True
    riders = await board(carpool)
    with pytest.raises(UnavailableError):
        await carpool.drive({}, {"head": b"2"})
    with pytest.raises(UnavailableError):
        await riders
