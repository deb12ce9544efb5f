"""Every change of state is one event, and the gauge follows it. Time and the store are fakes."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.api.credentials import token_hash
from switchback.schedule.experiment import Metric
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import Suspension, Trip
from switchback.server.catalog.credentials import Credential
from switchback.server.halting import announcer, webhook
from switchback.server.halting.announcements import ANNOUNCEMENTS, Announced
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.service.exposition import Scrape
from tests.schedule.world import T0, S, World, experiment

ADA = Credential(sha256=token_hash("ada"), role="admin", label="Ada")
PLAN = experiment(
    metrics={"ms": Metric("lower", unit="ms", halt_above=50.0)},
    description="Does LFU help?",
    owner="Cache team",
)
HARM = Suspension(
    trip=Trip(metric="ms", rule="halt_above"),
    from_us=T0 + 15 * S,
    clusters=("a",),
    worst_cluster="a",
    treated_us=T0,
    harmed_us=T0 + 12 * S,
)
HOOK, PAGE = "https://hooks.example", "https://page.example/#/experiments/eviction"


class Rig:
    def __init__(self):
        self.world, self.sent, self.down, self.receipts, self.looks = World(), [], set(), None, 0
        self.catalog = self.world.server()
        self.core = SimpleNamespace(catalog=self.catalog, time=self.catalog, halts=Halts(self.catalog))
        self.core.can_store, self.core.is_senior, self.core.is_dealt = True, False, lambda _: True
        self.restart()

    def restart(self):
        self.announcer = announcer.Announcer(
            self.core, self.world.store, None, self.reports, "https://page.example/"
        )

    async def reports(self):
        self.looks += 1

    async def post(self, address, event, _):
        if address in self.down:
            return "status 500"
        self.sent.append((address, event))
        return ""

    async def news(self, at_s=None):
        """The events since the last call."""
        self.world.now_us = self.world.now_us if at_s is None else T0 + at_s * S
        self.sent.clear()
        await self.catalog.refresh()
        await self.announcer._read()
        for _ in range(6):
            async with asyncio.TaskGroup() as tasks:
                await self.announcer._deliver_all(tasks)
        return [event for _, event in self.sent]

    async def pause(self, id, **fields):
        pause = Pause(id=id, from_us=self.world.now_us, by=ADA.id, by_name=ADA.name, **fields)
        await self.catalog.pause("eviction", pause)

    async def arms(self):
        await self.announcer.add_gauges(scrape := Scrape())
        family = scrape.families.get("switchback_cluster_arm")
        return {labels["cluster"]: value for _, labels, value in family.samples} if family else {}


@pytest.fixture
async def rig(monkeypatch):
    rig = Rig()
    monkeypatch.setattr(webhook, "_post", rig.post)
    monkeypatch.setattr(announcer, "all_clear", lambda *_: rig.receipts)
    monkeypatch.setattr(announcer, "_LONGEST_REST_S", 0)
    await rig.catalog.change_credentials(lambda _: [ADA])
    await rig.catalog.create(PLAN, ADA.id, webhook=HOOK)
    return rig


async def test_each_change_is_told_once_with_who_acted_and_a_link(rig):
    assert await rig.news() == []
    (started,) = await rig.news(1)
    assert (started.event, started.by, started.arms, started.page) == ("started", ADA.name, PLAN.arms, PAGE)
    assert started.text == (
        "eviction has started on a, b, and ends at 2027-02-01 00:16:40 UTC. Does LFU help? It flips policy "
        f'between "lru" and "lfu". It was created by {ADA.name}. Owner: Cache team. {PAGE}'
    )
    await rig.catalog.suspend("eviction", (), (HARM,))
    (suspended,) = await rig.news(16)
    assert (suspended.event, suspended.by, suspended.clusters) == ("suspended", "switchback", ("a",))
    assert "(the limit is 50 ms)" in suspended.text and suspended.page == f"{PAGE}/clusters/a/blocks/1"
    await rig.catalog.suspend("eviction", (HARM,), (replace(HARM, until_us=T0 + 20 * S),))
    rig.restart()
    assert [(each.event, each.by, each.trip) for each in await rig.news(21)] == [
        ("resumed", "switchback", None)
    ]

    await rig.pause("p", reason="<paged>")
    (paused,) = await rig.news()
    assert (paused.event, paused.by, paused.reason) == ("paused", ADA.name, "<paged>")
    assert '"&lt;paged&gt;"' in paused.text
    rig.receipts = "All 2 paused clusters are on control."
    rig.restart()
    assert [(each.event, each.text) for each in await rig.news()] == [
        ("on_control", f"eviction: {rig.receipts} Owner: Cache team. {PAGE}")
    ]
    await rig.catalog.resume("eviction", ADA.id, "r")
    assert [(each.event, each.by) for each in await rig.news(30)] == [("resumed", ADA.name)]
    await rig.catalog.halt("eviction", ADA.id, reason="enough")
    halted, on_control = await rig.news()
    assert (halted.event, halted.by, halted.reason, on_control.event) == (
        "halted",
        ADA.name,
        "enough",
        "on_control",
    )
    assert await rig.news(60) == [] and not rig.announcer.announced("eviction").undelivered


async def test_a_pause_that_came_and_went_unseen_has_both_events_and_no_all_clear(rig):
    await rig.news(1)
    await rig.pause("short", ends_us=T0 + 2 * S)
    await rig.pause("long", clusters=("b",))
    events = await rig.news(5)
    assert [each.event for each in events] == ["paused", "resumed", "paused"]
    assert "has run out. It is still paused on b." in events[1].text
    await rig.catalog.resume("eviction", ADA.id, "r")
    rig.receipts = ""
    assert [each.event for each in await rig.news(6)] == ["resumed"]


async def test_a_verdict_during_a_pause_does_not_say_to_keep_it_running(rig):
    await rig.news(1)
    await rig.pause("p")
    record = rig.catalog.record_of("eviction")
    told = Announced().after_results(
        record, T0 + 2 * S, "", "better", "Keep it running. So far so good.", False
    )
    assert told.undelivered[0].text.startswith("eviction: Resume it, or halt it. So far so good.")


async def test_an_address_that_fails_holds_up_no_other_and_misses_nothing(rig):
    await rig.catalog.edit(PLAN, webhook=f"{HOOK} {HOOK}/2")
    rig.down = {HOOK}
    await rig.news(1)
    await rig.catalog.halt("eviction")
    await rig.news()
    assert [(address, event.event) for address, event in rig.sent] == [(f"{HOOK}/2", "halted")]
    rig.down = set()
    await rig.news(20)
    assert [(address, event.event) for address, event in rig.sent] == [(HOOK, "started"), (HOOK, "halted")]
    assert not rig.announcer.announced("eviction").undelivered


async def test_with_no_webhook_nothing_is_owed_or_asked_and_a_later_one_gets_no_old_news(rig):
    await rig.catalog.edit(PLAN, webhook="")
    await rig.news(1)
    await rig.pause("p")
    await rig.news()
    await rig.catalog.edit(PLAN, webhook=HOOK)
    assert await rig.news() == [] and rig.looks == 0
    calls = rig.world.store.calls
    await rig.announcer._deliver_all(None)
    assert rig.world.store.calls == calls


async def test_what_the_last_release_owed_is_delivered_and_its_run_does_not_start_again(rig):
    record = b"""{"format":1,"verdict":"better","headline":"x","judged":"1","halted":false,"resumes":0,
    "finished":false,"events":1,"tries":3,"next_try_us":0,"suspended_us":0,"undelivered":[{"id":"eviction/5/1",
    "event":"verdict","experiment":"eviction","at":"","verdict":"better","may_ship":false,"trip":null,"text":"t"}]}"""
    await rig.world.store.transact(put={ANNOUNCEMENTS + "eviction": record})
    assert [each.id for each in await rig.news(50)] == ["eviction/5/1"]


async def test_the_gauge_has_the_schedule_less_what_is_withdrawn(rig):
    both = {"a": 0, "b": 0}
    await rig.news()
    assert await rig.arms() == both
    scheduled = {name: PLAN.assignment()(name, 0, 20) for name in both}
    for block in range(20):
        await rig.news(10 * block + 1)
        assert await rig.arms() == {name: its[block] for name, its in scheduled.items()}
        if block >= 10 and (await rig.arms())["a"]:
            break
    running = await rig.arms()
    assert running["a"] == 1
    await rig.catalog.suspend("eviction", (), (HARM,))
    assert await rig.arms() == running | {"a": 0}
    await rig.catalog.suspend("eviction", (HARM,), (replace(HARM, until_us=rig.world.now_us),))
    assert await rig.arms() == running
    unstored = Pause(id="p", from_us=rig.world.now_us, clusters=("a",))
    rig.core.halts.ask_pause(AskedHalt(rig.world.now_us, "", pause=("eviction", unstored)))
    assert await rig.arms() == running | {"a": 0}
    rig.core.halts.ask("eviction", AskedHalt(rig.world.now_us, ""))
    assert await rig.arms() == both
    rig.world.now_us = PLAN.end_us + 3600 * S
    assert await rig.arms() == {}
