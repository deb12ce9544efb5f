"""Whom a node calls when its servers are in three regions. Time is virtual."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from switchback.node.link.dialer import RAREST_LOOK_S, Dialer
from switchback.wire.calling import Caller
from verification.simulation.loop import simulated

TRIPS_S = {"eu": 0.001, "us": 0.07, "ap": 0.14}
REGIONS = {f"{region}{number}": region for region in TRIPS_S for number in range(9)}
pytestmark = pytest.mark.parametrize("seed", range(8))


class Servers:
    def __init__(self, seed, told=REGIONS):
        self.silent, self.calls, self.handshakes = set(), [], []
        self.dialer = Dialer(REGIONS, self.open, Random(seed), Caller, told)

    async def open(self, address, _):
        self.calls.append(region := REGIONS[address])
        await asyncio.sleep(1e6 if region in self.silent else TRIPS_S[region])
        self.handshakes.append(region)
        await asyncio.sleep(TRIPS_S[region])
        return SimpleNamespace(region=region, abort=lambda: None)

    def welcome(self, connection):
        self.dialer.welcomed(REGIONS, REGIONS.values())
        self.dialer.measured(int(TRIPS_S[connection.region] * 1e6))
        return connection.region

    async def connect(self):
        return self.welcome(await self.dialer.connect(at_once=True))

    async def look(self):
        taken = []
        await self.dialer.find_nearer(lambda call: not taken.append(call.result()))
        return [self.welcome(connection) for connection in taken]


@simulated
async def test_it_costs_far_servers_no_handshake_and_stays_near_when_its_own_is_lost(seed):
    servers = Servers(seed)
    assert await servers.connect() == "eu" and await servers.look() == []
    assert await servers.connect() == "eu"
    assert servers.handshakes == ["eu", "eu"] and len(servers.calls) == 4


@simulated
async def test_it_moves_near_though_its_configuration_has_no_regions(seed):
    servers = Servers(seed, told={})
    assert [await servers.connect(), *await servers.look()][-1] == "eu"


@pytest.mark.parametrize("redial_s", [0, 2])
@simulated
async def test_it_leaves_a_silent_region_and_comes_back(seed, redial_s):
    servers, now_s = Servers(seed), asyncio.get_running_loop().time
    await servers.connect()
    servers.dialer.set_redial(redial_s)
    servers.silent, began_s = {"eu"}, now_s()
    if (region := await servers.connect()) == "ap":
        assert await servers.look() == ["us"]
    assert region != "eu" and now_s() - began_s < 12
    looking = asyncio.create_task(servers.look())
    await asyncio.sleep(600)
    assert not looking.done() and len(servers.calls) < 60
    servers.silent = set()
    assert await asyncio.wait_for(looking, RAREST_LOOK_S + 1) == ["eu"]
