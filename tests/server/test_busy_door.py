"""A door that has more to do than it can shares its time, keeps its nodes, and hides nobody's wait."""

import asyncio
import contextlib
import errno
import socket
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from switchback.clock import SECOND_US, SystemClock
from switchback.server import feed_writer
from switchback.server.door import listener, read_queue, rounds
from switchback.server.door.door import Door
from switchback.server.door.listener import Listener
from switchback.server.door.tls_transport import NodeProtocol, TlsTransport
from switchback.server.feed_messages import Probe
from switchback.server.placement.briefing import Admissions, Briefing
from switchback.server.placement.health import Contact
from switchback.wire.calling import Caller
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame
from switchback.wire.messages import Ping, Send
from tests.server.test_rounds import Conversation, linux_only
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated


@pytest.fixture
def speakers():
    """Sockets with two bytes each, whose readers take one at a time and note their numbers."""
    with contextlib.ExitStack() as stack:
        read, made = [], []
        for number in range(150):
            ours, theirs = map(stack.enter_context, socket.socketpair())
            theirs.send(b"..")
            reader = SimpleNamespace(read=lambda _, n=number, s=ours: read.append(n) or s.recv(1))
            made.append((ours, reader))
        yield made, read


@linux_only
async def test_a_turn_reads_only_a_few_and_nobody_is_read_again_before_all_have_been(speakers):
    (made, read), clock = speakers, SimpleNamespace(monotonic_us=lambda: len(speakers[1]), wall_us=int)
    queue, sizes, behind = read_queue.ReadQueue(clock, may_rest=bool), [], []
    for each in made:
        queue.add(*each)
    while (before := len(read)) < 2 * len(made):
        await asyncio.sleep(0)
        sizes.append(len(read) - before)
        behind.append(queue.behind_us)
    assert max(sizes) == read_queue.READS_PER_TURN
    assert len(set(read[: len(made)])) == len(made)
    assert behind[-2] > 0 == behind[-1]


@linux_only
async def test_a_round_goes_in_slices_and_passes_over_those_that_leave_meanwhile(speakers, monkeypatch):
    monkeypatch.setattr(rounds, "MANY_STREAMS", 1)
    (made, read), patient = speakers, rounds.Rounds(SystemClock())
    for each in made:
        patient.add(*each)
    assert patient.read_some() and len(read) == rounds.READS_PER_TURN
    leaver = max(set(range(len(made))) - set(read))
    patient.remove(made[leaver][0])
    while patient.read_some():
        pass
    assert Counter(read) == {number: 2 for number in range(len(made)) if number != leaver}


@pytest.mark.parametrize(("unread_us", "behind_us"), [(400_000, 0), (2_000_000, 3_000_000)])
def test_a_pong_that_was_long_unread_asks_for_patience(unread_us, behind_us):
    talk = Conversation()
    talk.connection._waiting_us, talk.connection.waited_us = None, unread_us
    talk.say(10, Ping(1))
    (pong,) = FrameReader(FROM_SERVER).feed(talk.written)
    assert (pong.held_us, pong.behind_us) == (unread_us, behind_us)


def test_only_a_gap_between_two_looks_may_be_a_leap():
    times_us = [100 * SECOND_US]
    door = Door(None, None, SimpleNamespace(monotonic_us=lambda: times_us[-1], wall_us=int), 1)
    for _ in range(50):
        times_us.append(times_us[-1] + 100_000)
        door.now()
    assert not door.may_have_leapt()
    times_us.append(times_us[-1] + 300_000)
    assert door.may_have_leapt()


@simulated
async def test_briefings_that_waited_to_be_read_do_not_cut_a_door_off():
    door, shut = Door(None, None, SimpleNamespace(monotonic_us=true_us, wall_us=true_us), 1), []
    port = SimpleNamespace(
        open=bool, close=lambda: shut.append(True), read_round=bool, is_crowded=bool, turned_away=set
    )

    async def briefings():
        for age_s in 0, 8, 6, 4, 2, 0:
            contact = Contact(heartbeat_us=true_us() - age_s * SECOND_US, heartbeat_failed=True)
            yield Briefing(contact, None, None, {}, None, Admissions(current=True))
        await asyncio.sleep(1)
        assert not shut
        await asyncio.sleep(3)

    await door.work(port, briefings(), lambda _: None)
    assert shut


@simulated
async def test_a_large_doors_feeds_are_written_together_five_times_a_second():
    loop, written_s = asyncio.get_running_loop(), []
    writers = [feed_writer.FeedWriter(lambda _: written_s.append(round(loop.time(), 3))) for _ in range(7)]
    for turn in range(1100):
        if turn == 100:
            written_s.clear()
        writers[turn % 7].keeps_beat = True
        writers[turn % 7].say(Probe())
        await asyncio.sleep(0.01)
    assert 49 <= len(set(written_s)) <= 51


@pytest.fixture
async def port():
    """It accepts only when a test tells it to."""
    port = Listener("127.0.0.1", 0, None, None)
    port._listen = lambda: None
    port.open()
    yield port
    port.close()


def call(port):
    caller = socket.create_connection(port._socket.getsockname())
    while not read_queue.is_readable(port._socket.fileno()):
        time.sleep(0.01)
    return caller


@pytest.mark.wall_clock
@pytest.mark.parametrize("tag", [7, None])
async def test_a_door_with_no_descriptor_to_spare_turns_a_caller_away_and_says_so(port, tag, monkeypatch):
    monkeypatch.setattr(listener, "CROWDED_AFTER_S", 3600)
    monkeypatch.setattr(listener, "caller_of", lambda _: Caller(tag=tag))
    port._first_spare = 0
    with call(port) as caller:
        port._accept(port._socket)
        assert caller.recv(1) == b""
    if tag is None:
        assert port.is_crowded() and port.waiting_tags() is None
    else:
        assert port.turned_away() == {tag} and not port.turned_away()


@pytest.mark.wall_clock
@pytest.mark.parametrize("has_caller", [True, False])
async def test_a_door_that_cannot_accept_is_crowded_only_while_somebody_calls(port, has_caller, monkeypatch):
    def accept():
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(listener, "CROWDED_AFTER_S", 0)
    with call(port) if has_caller else contextlib.nullcontext():
        port._accept(SimpleNamespace(accept=accept, fileno=port._socket.fileno))
        assert port.is_crowded() == (port.waiting_tags() is None) == has_caller


@pytest.mark.wall_clock
async def test_a_door_that_is_behind_with_its_reading_says_that_any_node_may_be_waiting(port):
    port._queue._behind_from_us = port._queue._clock.monotonic_us() - 2 * SECOND_US
    assert port.is_crowded() and port.waiting_tags() is None


@pytest.mark.parametrize(
    ("pieces", "refused"),
    [
        ([("ping first", 5)], False),
        ([("ping first", 3)], True),
        ([("ping begun", 5), ("ended", 0)], False),
        ([("ping", 5), ("first", 0)], True),
        ([("begun", 5), ("ended second", 0)], True),
    ],
)
def test_a_deadline_holds_for_when_a_batch_began_to_arrive_and_not_for_when_it_is_read(pieces, refused):
    """Each piece is a record, with its age in seconds. The deadline was 4 s ago."""
    talk = Conversation()
    talk.connection.finish = (refusals := []).append
    frame = encode_frame(Send(b"rows", deadline_us=talk.now_us - 4 * SECOND_US))
    known = {"ping": encode_frame(Ping(0)), "begun": frame[:9], "ended": frame[9:]}
    for names, age_s in pieces:
        talk.connection.age_us = age_s * SECOND_US
        talk.connection.data_received(b"".join(known.get(name, frame) for name in names.split()))
    assert len(refusals) == refused and len(talk.connection.unanswered) == ("second" in names or not refused)


async def test_only_the_first_record_of_a_late_read_has_its_age():
    records, given = [bytes(16 << 10), b"later"], []

    def read(_, into):
        into[: len(records[0])] = records[0]
        return len(records.pop(0))

    protocol, queue = NodeProtocol(), SimpleNamespace(add=lambda *_: None)
    protocol.data_received = lambda data: given.append((len(data), protocol.age_us))
    tls = SimpleNamespace(_wrap_socket=lambda *_: SimpleNamespace(read=read))
    TlsTransport(None, tls, protocol, None, queue, None).read(5 * SECOND_US)
    assert given == [(16 << 10, 5 * SECOND_US), (5, 0)]


@pytest.mark.wall_clock
async def test_callers_that_have_left_take_nobodys_turn(port, monkeypatch):
    callers, shaken = [SimpleNamespace(is_there=n % 10 == 0, close=bool) for n in range(200)], []
    monkeypatch.setattr(port, "_waiting", type("Room", (list,), {"take": list.pop})(callers))
    monkeypatch.setattr(listener, "has_hung_up", lambda caller: not caller.is_there)
    monkeypatch.setattr(listener, "TlsTransport", lambda *_: SimpleNamespace(read=lambda: shaken.append(1)))
    port._protocol = NodeProtocol
    await port._take_turn()
    assert len(shaken) == listener.HANDSHAKES_PER_TURN
