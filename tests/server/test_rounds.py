"""Nodes in no hurry are read in rounds and share the regular commit, and nobody else waits for either."""

import asyncio
import socket
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US, Interval, SystemClock, TimeBounds
from switchback.node.dating import _inside_until_us
from switchback.server.door import rounds
from switchback.server.door.connection import Connection
from switchback.server.door.door import ROUND_US, Door
from switchback.server.door.feed import FEED_LEAD_US
from switchback.server.door.rounds import Rounds
from switchback.server.placement.health import Health
from switchback.server.ticks import MANY_STREAMS, until_tick_us
from switchback.timing import BATCH_INTERVAL_US, SLOT_US, STALL_US
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame
from switchback.wire.messages import PROTOCOL, Ack, Grant, Hello, Ping, Renew, Send
from tests.server.clients import RawClient, started
from tests.server.test_listener import dial  # noqa: F401
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

linux_only = pytest.mark.skipif(sys.platform != "linux", reason="elsewhere every node is read at once")


@pytest.fixture
async def patient(dial, monkeypatch):  # noqa: F811
    """A connection that is left for rounds, once the kernel has begun to date packets."""
    monkeypatch.setattr(rounds, "MANY_STREAMS", 1)
    while True:
        reader, writer, echo = await dial()
        echo.can_wait = True
        for _ in range(2):
            writer.write(b".")
            await asyncio.sleep(0.02)
            dial.listener.read_round()
            await reader.readexactly(1)
        if echo.waited_us:
            echo.received.clear()
            return reader, writer, echo, dial.listener


@linux_only
async def test_a_patient_node_is_read_in_the_round_and_its_wait_is_known(patient):
    reader, writer, echo, listener = patient
    before_us = SystemClock().monotonic_us()
    writer.write(b"later")
    await asyncio.sleep(0.2)
    assert not echo.received
    echo.can_wait = False
    listener.read_round()
    assert 190_000 < echo.waited_us <= SystemClock().monotonic_us() - before_us
    writer.write(b" and now")
    assert await reader.readexactly(13) == b"later and now"


@linux_only
async def test_a_patient_node_that_hangs_up_is_heard_with_no_round(patient):
    _, writer, echo, _ = patient
    writer.write(b"last words")
    writer.transport.abort()
    await echo.lost.wait()
    assert echo.received == b"last words"


async def test_a_door_with_few_nodes_leaves_none_for_a_round(dial):  # noqa: F811
    reader, writer, echo = await dial()
    echo.can_wait = True
    for _ in range(3):
        writer.write(b"now")
        assert await reader.readexactly(3) == b"now"


@linux_only
@pytest.mark.parametrize("step_us", [80_000, 3600 * SECOND_US, -20_000, -3600 * SECOND_US])
async def test_a_wall_clock_that_is_set_never_lengthens_a_wait(patient, step_us):
    system, waits_us = SystemClock(), []
    clock = SimpleNamespace(monotonic_us=system.monotonic_us, wall_us=system.wall_us)
    with (
        socket.create_server(("127.0.0.1", 0)) as port,
        socket.create_connection(port.getsockname()) as node,
        port.accept()[0] as plain,
    ):
        each = Rounds(clock)
        each.add(plain, SimpleNamespace(read=lambda us: (waits_us.append(us), plain.recv(9))))
        before_us = system.monotonic_us()
        node.send(b"ping")
        await asyncio.sleep(0.05)
        clock.wall_us = lambda: system.wall_us() + step_us
        each.read_some()
    (waited_us,) = waits_us
    assert (waited_us or 0) <= system.monotonic_us() - before_us


class Conversation:
    """A connection, with a door whose clock the test moves."""

    def __init__(self):
        self.now_us, self.written = 100 * SECOND_US, bytearray()
        door = SimpleNamespace(clock=SimpleNamespace(monotonic_us=lambda: self.now_us), scatter_us=0)
        door.now = lambda: Interval(self.now_us, self.now_us)
        door.opened, door.greet = lambda _: None, lambda connection: connection.begin(door.now())
        door.may_have_leapt = lambda: False
        self.connection = Connection(door)
        self.connection.connection_made(
            SimpleNamespace(write=self.written.extend, set_write_buffer_limits=int, is_closing=bool)
        )
        self.say(0, Hello(PROTOCOL, "", "cache-01", "0" * 32, "raw", "app", 0, 0))

    def say(self, after_s, *messages):
        self.now_us += int(after_s * SECOND_US)
        self.connection.data_received(b"".join(map(encode_frame, messages)))
        return self.connection.can_wait


def test_only_a_node_that_speaks_seldom_and_in_no_hurry_is_left_for_rounds():
    say, batch = Conversation().say, Send(b"", can_wait=True)
    assert not say(10, batch)
    assert say(10, Ping(0, can_wait=True), batch)
    assert not say(0.1, batch)
    assert [say(10, Ping(0), batch) for _ in range(3)] == [True, True, False]


@pytest.mark.parametrize("phase_us", range(0, BATCH_INTERVAL_US, SECOND_US))
def test_a_node_stays_in_the_rounds_through_a_long_blocks_end(phase_us):
    say, block_us, urgent = Conversation().say, 1200 * SECOND_US, 0
    grant = SimpleNamespace(start_us=0, block_us=block_us, expires_us=2 * block_us)
    for cut_us in range(block_us - 30 * SECOND_US + phase_us, block_us + 30 * SECOND_US, BATCH_INTERVAL_US):
        first_us = cut_us - BATCH_INTERVAL_US
        time_bounds = TimeBounds(0, Interval(*[first_us - BATCH_INTERVAL_US] * 2))
        can_wait = _inside_until_us(grant, first_us, cut_us, time_bounds) - cut_us > STALL_US
        urgent += not can_wait
        assert say(10, Ping(0, can_wait), Send(b"", can_wait=True))
    assert urgent


def test_a_node_with_a_short_lease_is_not_left_for_rounds():
    say = Conversation().say
    for _ in range(2):
        say(1, Renew())
    assert not say(1, Ping(0, can_wait=True), Send(b"", can_wait=True))


def test_only_a_ping_that_came_first_is_taken_to_have_waited():
    talk = Conversation()
    talk.connection.waited_us = 400_000
    talk.say(10, Ping(1), Ping(2))
    assert [pong.held_us for pong in FrameReader(FROM_SERVER).feed(talk.written)] == [400_000, 0]


@pytest.mark.parametrize(
    ("read_us", "has_pings"), [(5000, False), (150_000, False), (5000, True), (60_000, True)]
)
@simulated
async def test_a_round_ends_shortly_before_the_tick_however_long_it_takes(read_us, has_pings):
    reads_us, left_us = [], []
    clock = SimpleNamespace(monotonic_us=lambda: true_us() + sum(reads_us), wall_us=true_us)
    door = Door(None, None, clock, 1)
    door.now = lambda: Interval(clock.monotonic_us(), clock.monotonic_us())
    door._health.own, door._follow_health = lambda: Health.UP, lambda _: None
    feed = SimpleNamespace(silent_us=0, end_round=lambda: left_us.append(until_tick_us(door.now(), ROUND_US)))
    door._feeds["owner"] = feed, None

    def read_round():
        reads_us.append(read_us)
        door.has_answered_ping = has_pings

    making = asyncio.create_task(door._make_rounds(SimpleNamespace(read_round=read_round, is_crowded=bool)))
    await asyncio.sleep(15)
    making.cancel()
    last_of_each_us = left_us[5::2] if has_pings else left_us[2:]
    assert FEED_LEAD_US <= min(last_of_each_us) <= max(last_of_each_us) <= FEED_LEAD_US + SLOT_US


async def waits_s(streams, act):
    """Of ten acts, at all phases of the tick, while nodes keep joining."""
    world, found = await started(), []
    await RawClient.join(world)  # This one waits for the shard to have an owner.
    clients = await asyncio.gather(*(RawClient.join(world) for _ in range(streams)))

    async def deploy():
        while True:
            await RawClient.connect(world, hello=True)
            await asyncio.sleep(1.5)

    deploying = asyncio.create_task(deploy())
    start_us = true_us() + 10 * SECOND_US
    for turn, client in enumerate(clients[:10]):
        await asyncio.sleep((start_us + turn * 2_100_000 - true_us()) / SECOND_US)
        began_us = true_us()
        await act(client)
        found.append((true_us() - began_us) / SECOND_US)
    deploying.cancel()
    return found


async def join(client):
    await RawClient.join(client.world)


async def flush(client, rows=1):
    client.say(replace(client.batch(0, rows), can_wait=False))
    assert await client.next(Ack)


async def send_backlog(client):
    await flush(client, rows=10_000)


async def call_again(client):
    again = await RawClient.connect(client.world, stream=client.stream, hello=True)
    assert await again.next(Grant)


@pytest.mark.parametrize("act", [join, flush])
@simulated
async def test_among_many_streams_a_node_waits_for_the_regular_commit(act):
    assert 0.8 < max(await waits_s(MANY_STREAMS, act)) < 1.2


@pytest.mark.parametrize(
    ("streams", "act"), [(10, join), (10, flush), (MANY_STREAMS, send_backlog), (MANY_STREAMS, call_again)]
)
@simulated
async def test_others_get_a_commit_of_their_own(streams, act):
    assert max(await waits_s(streams, act)) < 0.6
