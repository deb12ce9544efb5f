"""A large write is handed to its transport only as fast as that can send it."""

import asyncio
import random
import socket

import pytest
import uvloop

from switchback.segments.replicated.channel import Channel


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_slow_receiver_gets_all_in_order_and_little_piles_up_in_the_transport(run):
    large = random.Random(1).randbytes(8 << 20)

    async def exchange():
        loop = asyncio.get_running_loop()
        ends = [await loop.create_connection(asyncio.Protocol, sock=end) for end in socket.socketpair()]
        (sending, _), (receiving, _) = ends
        sender, receiver = Channel(sending), Channel(receiving)
        receiving.pause_reading()
        sender.send(b"place", large)
        await asyncio.sleep(0.05)
        assert 0 < sending.get_write_buffer_size() < 1 << 20
        receiving.resume_reading()
        async with asyncio.timeout(30):
            assert [await receiver.receive(), await receiver.receive()] == [b"place", large]
            sender.send(b"")
            assert await receiver.receive() == b""
        sender.abort()
        receiver.abort()

    run(exchange())
