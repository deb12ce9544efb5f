import asyncio
from functools import partial
from unittest.mock import Mock

import pytest

from switchback.errors import UnavailableError
from switchback.schedule.versions import Trip
from switchback.server.halting import webhook
from switchback.server.halting.announcements import MAX_UNDELIVERED, Announced, Announcements
from tests.halting.listener import listening
from tests.schedule.world import T0, S, World, experiment


@pytest.fixture
def listener():
    with listening() as listener:
        yield listener


@pytest.fixture
async def world(listener):
    world = World()
    catalog = world.server()
    await catalog.create(experiment(), webhook=listener.url)
    await catalog.halt("eviction", trip=Trip(metric="<!channel>", rule="halt_above"))
    return world


async def announce(world):
    """As a server that has just started."""
    catalog, announcements = world.server(), Announcements(world.store)
    await catalog.read()
    halted = partial(Announced.after_halt, record=catalog.record_of("eviction"), now_us=world.now_us)
    await announcements.change("eviction", halted)
    await webhook.try_delivery("eviction", catalog, announcements)


async def test_servers_that_race_deliver_an_event_once(world, listener):
    await asyncio.gather(*(announce(world) for _ in range(5)))
    world.now_us += 3600 * S
    await announce(world)
    (event,) = listener.tries
    assert (event["event"], event["verdict"], event["trip"]["metric"]) == ("halted", "harmful", "<!channel>")
    assert "&lt;!channel&gt; broke its `halt_above` limit" in event["text"]


@pytest.mark.parametrize("status", [307, 404, 500])
async def test_an_event_is_tried_again_after_a_pause_under_one_id(world, listener, caplog, status):
    listener.status = status
    await announce(world)
    await announce(world)
    assert len(listener.tries) == 1 and f"status {status}" in caplog.text and "secret" not in caplog.text
    listener.status, world.now_us = 200, world.now_us + 3 * S
    await announce(world)
    assert listener.tries == listener.taken * 2


async def test_an_event_outlives_the_server_that_claimed_it(world, listener):
    world.store.write_faults = ["", "landed"]
    with pytest.raises(UnavailableError):
        await announce(world)
    await announce(world)
    assert not listener.tries
    world.now_us += webhook.CLAIM_US
    await announce(world)
    assert len(listener.taken) == 1


async def test_an_event_says_when_a_better_treatment_may_ship(listener):
    catalog, announced = World().server(), Announced()
    await catalog.create(experiment(), webhook=listener.url)
    for headline in ("Keep it running.", "Keep it running.", "Ship it.", "Ship it."):
        announced = announced.after_results(catalog.record_of("eviction"), T0, "", "better", headline, False)
    await catalog.halt("eviction")
    events = announced.after_halt(catalog.record_of("eviction"), T0).undelivered
    assert [(e.event, e.may_ship) for e in events] == [
        ("verdict", False),
        ("verdict", True),
        ("halted", False),
    ]


async def test_events_follow_changes_and_have_a_bound(listener):
    catalog = World().server()
    await catalog.create(experiment(), webhook=listener.url)

    def after(announced, verdict, all_sealed=False):
        return announced.after_results(catalog.record_of("eviction"), T0, "", verdict, "Do this.", all_sealed)

    assert not after(Announced(), "undecided").undelivered
    ended = after(after(after(after(Announced(), "better"), "better"), "better", True), "better", True)
    assert [event.event for event in ended.undelivered] == ["verdict", "finished"]
    for verdict in ["worse", "better"] * MAX_UNDELIVERED:
        ended = after(ended, verdict)
    assert len(ended.undelivered) == MAX_UNDELIVERED and ended.undelivered[1].event == "finished"


def test_no_number_of_suspensions_pushes_out_the_latest_verdict():
    record, announced = Mock(webhook="https://example.com", trip=None), Announced()
    for kind in ["suspended", "verdict", *["suspended"] * 2 * MAX_UNDELIVERED]:
        announced = announced._owing(kind, record, T0, "")
    kinds = [event.event for event in announced.undelivered]
    assert len(kinds) == MAX_UNDELIVERED and "verdict" in kinds
