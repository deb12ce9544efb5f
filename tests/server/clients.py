"""A client that says exactly what a test tells it to, to production servers in a simulated world."""

import asyncio
from array import array
from collections import deque

import msgspec

from switchback.wire.batch import Rows, encode_batch
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame
from switchback.wire.messages import PROTOCOL, Ack, Grant, Hello, Send
from verification.simulation.clocks import true_us
from verification.simulation.loop import Process
from verification.simulation.servers import TOKEN
from verification.simulation.world import World

CLUSTER = "cache-01"


async def started(servers=1, seed=1):
    world = World(seed, servers)
    await world.started()
    return world


def seals(world):
    return list({seal.digest(): seal for _, seal in world.evidence.seen}.values())


class RawClient:
    @classmethod
    async def connect(cls, world, address="s1:7400", stream=None, hello=False):
        self = cls()
        self.world = world
        self.stream = stream or world.random.randbytes(16).hex()
        self.socket = await world.network.connect(Process("raw"), address)
        self._frames = FrameReader(FROM_SERVER)
        self._heard = deque()
        if hello:
            self.hello()
        return self

    @classmethod
    async def join(cls, world, stream=None, **fields):
        """Connect to the only server, and read up to the first grant."""
        self = await cls.connect(world, stream=stream)
        self.hello(**fields)
        self.first_ack = await self.next(Ack)
        assert await self.next(Grant)
        return self

    def hello(self, **fields):
        usual = Hello(PROTOCOL, TOKEN, CLUSTER, self.stream, "raw", "app", 0, 0)
        self.say(msgspec.structs.replace(usual, **fields))

    def say(self, *messages):
        self.socket.write(b"".join(map(encode_frame, messages)))

    def batch(self, seq, rows=1, at_us=None):
        """Of about 8 bytes a row."""
        values = array("d", [self.world.random.random() for _ in range(rows)])
        at_us = at_us or true_us()
        return Send(encode_batch(self.stream, seq, at_us, [Rows((), [at_us] * rows, {"value": values})]))

    async def next(self, kind=object, within_s=90):
        """The next message of that kind. None if the connection ends first."""
        async with asyncio.timeout(within_s):
            while True:
                while self._heard:
                    if isinstance(message := self._heard.popleft(), kind):
                        return message
                if not (data := await self.socket.read()):
                    return None
                self._heard += self._frames.feed(data)
