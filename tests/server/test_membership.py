"""Who is a member of the install, and who of those is taken for dead."""

import asyncio

import msgspec

from switchback.metadata.store import REMOVED
from switchback.metadata.transaction import checked
from switchback.segments.store import Peer
from switchback.server.placement.health import Health
from switchback.server.placement.heartbeat import SERVERS, Heartbeat
from switchback.server.placement.membership import Membership
from tests.server.clients import started
from verification.simulation import meta
from verification.simulation.loop import simulated


@simulated
async def test_a_server_that_died_with_the_store_is_known_dead_soon_after_it_returns():
    world = await started(3)
    heal = world.network.cut(("s",), (meta.PLACE,))
    world.install.machines["s3"].server.process.kill()
    await asyncio.sleep(2)
    heal()
    core = world.install.machines["s1"].server.core
    await world.until("a heartbeat gets through", lambda: core.health.own() > Health.DOUBTED, 5, 0.01)
    await asyncio.sleep(0.5)
    assert [name for name, member in core.membership.servers.items() if not member.live] == ["s3"]


@simulated
async def test_a_removed_server_counts_neither_by_its_heartbeat_nor_by_an_old_bundle():
    """One of an earlier release goes on writing its heartbeat."""
    world = await started(3)
    heartbeat = Heartbeat(name="s4", api_url="", ingest_address="", pid=0, data_dir="", zone="b")
    put = {REMOVED + "s4": b"", SERVERS + "s4": msgspec.msgpack.encode(heartbeat)}
    world.install.metadata.apply(checked(None, put, (), ()))
    await asyncio.sleep(5)
    membership = world.install.machines["s1"].server.core.membership
    restarted = Membership(membership.identity, etcd_members=[Peer("s4", "", False, "b")])
    restarted.follow(membership.assignment)
    assert [peer.name for peer in restarted.storing_peers()] == ["s1", "s2", "s3"]
