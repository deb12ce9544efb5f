"""The memory of the commands that ask every server for its packs."""

import asyncio
import tracemalloc
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from benchmarks import many_packs
from switchback.backup.all_packs import OnDisks
from switchback.deploy import copies
from switchback.metadata.store import Outcome
from switchback.segments.layout import Layout
from verification.simulation.loop import simulated


class WithNothingLost(many_packs.Other):
    async def inventory(self, *arguments):
        return replace(await super().inventory(*arguments), lost_bytes=0)


async def wait_and_remove(others, monkeypatch):
    transport = SimpleNamespace(
        to=lambda peer: WithNothingLost(others, int(peer.name)), close=lambda: asyncio.sleep(0)
    )
    monkeypatch.setattr(copies, "HttpsTransport", lambda *_: transport)
    monkeypatch.setattr(copies, "_settings", AsyncMock(return_value=Outcome(True, 1, {})))
    bundle = SimpleNamespace(tls=lambda: None, machine=lambda: SimpleNamespace(s3=None, server_token=""))
    await copies.await_copies(bundle, others.peers(), [], print, scrub=False)


async def rebuild_and_give_up(others, _):
    replicas = {peer.name: others.to(peer) for peer in others.peers()}
    await OnDisks(None, replicas, Layout.of(others.peers(), 2)).relist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they hold a line for every copy")
@pytest.mark.parametrize("command", [wait_and_remove, rebuild_and_give_up])
@simulated
async def test_a_command_takes_under_a_hundred_bytes_for_each_pack(command, monkeypatch):
    async def peak_bytes(packs):
        tracemalloc.start()
        try:
            await command(many_packs.Others(packs, 9), monkeypatch)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    monkeypatch.setattr(many_packs, "INVENTORY_PAGE", 20)
    assert await peak_bytes(10_000) / 10_000 < 100
