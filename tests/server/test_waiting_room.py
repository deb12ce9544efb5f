"""The order of a door's handshakes, with the SDK's own TLS client on real sockets."""

import asyncio

import pytest

from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.node.link.dialer import Call
from switchback.node.link.tls import open_tls
from switchback.server.door import listener
from switchback.server.door.listener import Listener
from switchback.wire.calling import LONGEST_WAIT_MS, Caller, caller_in
from tests.server.test_listener import Echo

NEW = Caller(new=True)


class Queue:
    """A door that shakes no hand until `serve`, and then one at a time."""

    def __init__(self, folder, monkeypatch):
        server = Server(name="s1", host="127.0.0.1", port=7000)
        Manifest.new(local=True).with_servers([server]).save(folder)
        install = Install(folder)
        self._tls, self._monkeypatch = install.config.tls(), monkeypatch
        self.calls, self.told, self._echoes = {}, [], []
        serving = install.bundle("s1").settings(folder, "127.0.0.1").serving_tls()
        self.door = Listener("127.0.0.1", 0, serving, self._protocol)
        monkeypatch.setattr(listener, "HANDSHAKES_PER_TURN", 0)
        self.door.open()
        self._port = self.door._socket.getsockname()[1]  # Other tests' nodes may still call an install's.

    def _protocol(self):
        self._echoes.append(Echo())
        return self._echoes[-1]

    async def _say(self, name, caller):
        call = Call(caller, lambda: self.told.append(name))
        connection = await open_tls(self._tls, f"127.0.0.1:{self._port}", call)
        try:
            connection.write(name.encode())
            assert await connection.read() == name.encode()
        finally:
            connection.abort()

    async def call(self, **callers):
        """Each has sent its ClientHello before the door sees it."""
        for name, caller in callers.items():
            asyncio.get_running_loop().remove_reader(self.door._socket.fileno())
            self.calls[name] = asyncio.create_task(self._say(name, caller))
            await asyncio.sleep(0.05)
            self.door._listen()
            await asyncio.sleep(0.05)

    async def serve(self):
        self._monkeypatch.setattr(listener, "HANDSHAKES_PER_TURN", 1)
        await asyncio.gather(*self.calls.values(), return_exceptions=True)
        return [echo.received.decode() for echo in self._echoes]


@pytest.fixture
async def queue(tmp_path, monkeypatch):
    yield (queue := Queue(tmp_path, monkeypatch))
    queue.door.close()


async def test_the_oldest_batch_goes_first(queue):
    await queue.call(
        idle=Caller(waited_ms=-9000),
        plain=Caller(),
        recent=Caller(waited_ms=20_000),
        oldest=Caller(waited_ms=40_000),
    )
    assert await queue.serve() == ["oldest", "recent", "plain", "idle"]
    assert not queue.told


async def test_new_streams_go_newest_first_and_take_turns_with_the_others(queue):
    await queue.call(a=NEW, b=NEW, c=NEW, x=Caller(), y=Caller())
    assert await queue.serve() == ["c", "x", "b", "y", "a"]
    assert queue.told == ["a", "b", "c"]


async def test_a_full_room_turns_away_the_new_stream_that_has_waited_longest(queue):
    queue.door._most_waiting = 3
    await queue.call(x=Caller(), a=NEW, b=NEW, y=Caller())
    assert sorted(await queue.serve()) == ["b", "x", "y"]
    assert isinstance(queue.calls["a"].exception(), OSError)


async def test_new_streams_that_gave_up_do_not_pile_up_under_the_others(queue):
    await queue.call(a=NEW)
    queue.calls["a"].cancel()
    await queue.call(b=NEW)
    assert len(queue.door._waiting) == 1
    assert await queue.serve() == ["b"]


def test_a_claim_has_a_limit():
    assert caller_in(b"\x16..switchback-waited:+99999..") == Caller(waited_ms=LONGEST_WAIT_MS)
    assert caller_in(Caller(waited_ms=10**9).label.encode()) == Caller(waited_ms=LONGEST_WAIT_MS)
    assert caller_in(b"GET / HTTP/1.1") is None
