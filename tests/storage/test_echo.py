"""A commit is confirmed by a second member's echo. `test_damaged_etcd` has real members."""

import asyncio
from collections import defaultdict

import pytest

from switchback.metadata.etcd_echo import PATIENCE_S, REST_S, TRIAL_COMMITS, Echoes
from switchback.metadata.store import Entry
from verification.simulation.loop import simulated


class Members:
    def __init__(self):
        self.delays_s = {"giver": 0, "near": 0.01, "far": 0.07}
        self.watches, self.opened = defaultdict(list), 0
        self.echoes = Echoes(list(self.delays_s), "", self.watch)

    async def watch(self, url, _):
        self.opened += 1
        self.watches[url].append(queue := asyncio.Queue())
        try:
            yield []
            while True:
                yield [await queue.get()]
        finally:
            self.watches[url].remove(queue)

    def watched(self):
        return {url for url, queues in self.watches.items() if queues}

    async def commit(self, echoed_at=7, answered_by="giver", term=1):
        """Whether an echo confirms it, and how long that took."""
        loop = asyncio.get_running_loop()
        await asyncio.sleep(0.2)
        with self.echoes.awaiting("giver", term) as echo:
            if echo is None:
                return False, 0
            for url in self.watched():
                loop.call_later(
                    self.delays_s[url], self.watches[url][0].put_nowait, Entry(echo.token, echoed_at)
                )
            began_s = loop.time()
            return await self.echoes.confirms(echo, answered_by, 7), round(loop.time() - began_s, 3)


async def listening():
    members = Members()
    assert await members.commit() == (False, 0)
    return members


@simulated
async def test_only_the_quickest_member_stays_watched_until_there_is_another_leader():
    members = await listening()
    assert [await members.commit() for _ in range(TRIAL_COMMITS + 1)] == [(True, 0.01)] * (TRIAL_COMMITS + 1)
    assert members.watched() == {"near"}
    members.delays_s["far"] = 0
    await members.commit(term=2)
    assert await members.commit(term=2) == (True, 0)


@pytest.mark.parametrize("fault", [{"echoed_at": 8}, {"answered_by": "near"}], ids=str)
@simulated
async def test_an_echo_of_another_revision_or_from_the_member_that_answered_confirms_nothing(fault):
    confirmed, _ = await (await listening()).commit(**fault)
    assert not confirmed


@simulated
async def test_members_that_fall_silent_cost_one_wait_and_are_tried_again_later():
    members = await listening()
    members.delays_s |= {"near": 60, "far": 60}
    assert [await members.commit() for _ in range(5)] == [(False, PATIENCE_S), *[(False, 0)] * 4]
    assert members.opened == 2
    members.delays_s["far"] = 0.07
    await asyncio.sleep(REST_S)
    await members.commit()
    assert await members.commit() == (True, 0.07)
