"""The SDK's own TLS connection, as a relay uses it."""

import asyncio
import os

import pytest

from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.node.link.tls import open_tls


@pytest.mark.parametrize("ending", ["read", "abort"])
async def test_drain_waits_for_a_peer_that_does_not_read(tmp_path, ending):
    Manifest.new(local=True).with_servers([Server(name="s1", host="127.0.0.1", port=7000)]).save(tmp_path)
    settings = Install(tmp_path).bundle("s1").settings(tmp_path, "127.0.0.1")
    peers, data = asyncio.Queue(), os.urandom(48 << 20)
    server = await asyncio.start_server(
        lambda *streams: peers.put_nowait(streams), "127.0.0.1", 0, ssl=settings.serving_tls()
    )
    connection = await open_tls(settings.calling_tls(), f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
    reader, writer = await peers.get()
    try:
        connection.write(data)
        draining = asyncio.create_task(connection.drain())
        await asyncio.sleep(0.1)
        assert not draining.done()
        if ending == "read":
            assert await reader.readexactly(len(data)) == data
        else:
            connection.abort()
        await draining
    finally:
        connection.abort()
        writer.transport.abort()
        server.close()
