"""The nodes' port, against asyncio's own TLS client."""

import asyncio
import os
import socket
import struct
import time

import pytest

from switchback.config import TLS_NAME
from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.server.door import listener
from switchback.server.door.listener import Listener
from switchback.server.door.tls_transport import NodeProtocol


class Echo(NodeProtocol):
    def __init__(self):
        self.received = bytearray()
        self.lost = asyncio.Event()
        self.overfull = False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.received += data
        if data == b"fail":
            raise RuntimeError("a bug")
        self.transport.write(data)

    def pause_writing(self):
        self.overfull = True

    def connection_lost(self, exc):
        self.lost.set()


@pytest.fixture
async def dial(tmp_path):
    Manifest.new(local=True).with_servers([Server(name="s1", host="127.0.0.1", port=7000)]).save(tmp_path)
    install, made, writers = Install(tmp_path), asyncio.Queue(), []

    def protocol():
        made.put_nowait(echo := Echo())
        return echo

    tls = install.bundle("s1").settings(tmp_path, "127.0.0.1").serving_tls()
    board = Listener("127.0.0.1", 0, tls, protocol)
    board.open()
    port = board._socket.getsockname()[1]  # Other tests' nodes may still call an install's.

    async def dial(secure=True):
        options = {"ssl": install.config.tls(), "server_hostname": TLS_NAME} if secure else {}
        reader, writer = await asyncio.open_connection("127.0.0.1", port, **options)
        writers.append(writer)
        return reader, writer, await made.get()

    dial.port, dial.made, dial.listener = port, made, board
    yield dial
    board.close()
    for writer in writers:
        writer.transport.abort()


async def test_more_than_the_sockets_hold_arrives_whole_both_ways(dial):
    reader, writer, echo = await dial()
    data = os.urandom(30 << 20)
    writer.write(data)
    while len(echo.received) < len(data):
        await asyncio.sleep(0.01)
    assert echo.overfull
    assert await reader.readexactly(len(data)) == data


async def test_last_words_arrive_though_the_node_is_still_sending(dial):
    reader, writer, echo = await dial()
    echo.transport.pause_reading()
    writer.write(bytes(1 << 20))
    await asyncio.sleep(0.05)
    echo.transport.write(b"goodbye")
    echo.transport.close()
    assert await reader.readexactly(7) == b"goodbye"
    await echo.lost.wait()
    assert not echo.received


async def test_a_paused_line_is_read_again_when_resumed(dial):
    reader, writer, echo = await dial()
    echo.transport.pause_reading()
    writer.write(b"wait")
    await asyncio.sleep(0.05)
    assert not echo.received
    echo.transport.resume_reading()
    assert await reader.readexactly(4) == b"wait"


@pytest.mark.parametrize(("secure", "data"), [(False, b"GET / HTTP/1.1\r\n\r\n"), (True, b"fail")])
async def test_one_bad_line_ends_alone(dial, secure, data):
    reader, writer, _ = await dial()
    _, bad_writer, bad = await dial(secure)
    bad_writer.write(data)
    await bad.lost.wait()
    writer.write(b"fine")
    assert await reader.readexactly(4) == b"fine"


async def test_callers_who_gave_up_in_the_queue_cost_no_handshake(dial):
    for _ in range(50):
        with socket.create_connection(("127.0.0.1", dial.port)) as impatient:
            impatient.send(b"\x16")
    reader, writer, echo = await dial()
    writer.write(b"a")
    assert await reader.read(1) == echo.received == b"a"
    assert dial.made.empty()


async def test_the_loop_turns_between_slices_of_a_stampede(dial):
    callers = [socket.create_connection(("127.0.0.1", dial.port)) for _ in range(100)]
    turns = 0
    while dial.made.qsize() < len(callers):
        accepted = dial.made.qsize()
        await asyncio.sleep(0)
        assert dial.made.qsize() - accepted <= 10
        turns += dial.made.qsize() > accepted
    assert turns >= 10
    for caller in callers:
        caller.close()


async def test_a_caller_that_vanishes_as_it_is_accepted_does_not_close_the_port(dial, monkeypatch):
    caller, has_hung_up = socket.create_connection(("127.0.0.1", dial.port)), listener.has_hung_up

    def just_after_the_check(plain):
        monkeypatch.undo()
        answer = has_hung_up(plain)
        caller.shutdown(socket.SHUT_WR)
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        caller.close()
        time.sleep(0.05)
        return answer

    monkeypatch.setattr(listener, "has_hung_up", just_after_the_check)
    while caller.fileno() >= 0:
        await asyncio.sleep(0.01)
    reader, writer, _ = await dial()
    writer.write(b"hello")
    assert await reader.readexactly(5) == b"hello"


async def test_callers_wait_in_the_door_s_queue_and_not_in_the_kernel_s(dial, monkeypatch):
    monkeypatch.setattr(listener, "HANDSHAKES_PER_TURN", 0)
    callers = [socket.create_connection(("127.0.0.1", dial.port)) for _ in range(200)]
    while len(dial.listener._waiting) < len(callers):
        await asyncio.sleep(0.01)
    assert dial.made.empty()
    monkeypatch.undo()
    while dial.made.qsize() < len(callers):
        await asyncio.sleep(0.01)
    for caller in callers:
        caller.close()


async def test_it_is_crowded_from_when_callers_have_waited_until_all_are_in(dial, monkeypatch):
    admitting, take_turn = asyncio.Event(), Listener._take_turn

    async def take_turn_later(self):
        await admitting.wait()
        await take_turn(self)

    monkeypatch.setattr(listener, "CROWDED_AFTER_S", 0.05)
    monkeypatch.setattr(Listener, "_take_turn", take_turn_later)
    assert not dial.listener.is_crowded()
    calling = asyncio.create_task(dial())
    async with asyncio.timeout(60):
        while not dial.listener.is_crowded():
            await asyncio.sleep(0.01)
    admitting.set()
    await calling
    assert not dial.listener.is_crowded()


async def test_a_full_waiting_room_does_not_spin_and_everyone_gets_in(dial, monkeypatch):
    admitting, take_turn, tries = asyncio.Event(), Listener._take_turn, []

    async def take_turn_later(self):
        await admitting.wait()
        await take_turn(self)

    monkeypatch.setattr(Listener, "_take_turn", take_turn_later)
    monkeypatch.setattr(dial.listener, "_most_waiting", 3)
    monkeypatch.setattr(dial.listener._waiting, "make_room", lambda: tries.append(time.monotonic()))
    calls = [asyncio.create_task(dial()) for _ in range(10)]
    while len(tries) < 5:
        await asyncio.sleep(0.01)
    assert tries[4] - tries[0] > 0.05
    admitting.set()
    await asyncio.gather(*calls)
