"""An agent that is over one release old counts no series, and `status` says to upgrade it."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from switchback.schedule.experiment import Metric
from switchback.wire.batch import Batch, decode_batch, encode_batch
from switchback.wire.messages import Ack, Grant, Renew, Send
from switchback.wire.node_report import NodeReport
from switchback.wire.series import SourceReport
from switchback.wire.vouch import CacheReport
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

REPORT_FIELDS = {"0.5.0": 11, "0.6.0": 12, "0.7.0": 14, "today": None}
REPORTS = {
    "source": CacheReport(source=SourceReport()),
    "reader": CacheReport(node=NodeReport(reads_series=True)),
}


@pytest.mark.parametrize("role", REPORTS)
@pytest.mark.parametrize("release", REPORT_FIELDS)
@simulated
async def test_only_an_agent_from_before_the_last_release_is_refused_experiments_on_series(release, role):
    world, metrics = await started(), {"value": Metric("lower", series="latency")}
    assert await world.users.write(
        "create", world.experiment("series", [CLUSTER], blocks=40, metrics=metrics)
    )
    other = {"primary": "other", "metrics": {"other": Metric("lower")}}
    assert await world.users.write("create", world.experiment("plain", [CLUSTER], blocks=40, **other))
    await asyncio.sleep(2)
    agent = await RawClient.join(world, role=role, node="fares a")
    batch = replace(decode_batch(encode_batch(agent.stream, 0, true_us(), [])), cache=REPORTS[role])
    fields, place = (
        msgspec.msgpack.decode(msgspec.msgpack.encode(batch)),
        Batch.__struct_fields__.index("cache"),
    )
    fields[place] = fields[place][: REPORT_FIELDS[release]]
    agent.say(Send(msgspec.msgpack.encode(fields)))
    assert (await agent.next(Ack)).next_seq == 1
    if not (is_refused := release < "0.7"):
        agent.say(Renew())
    grant = await agent.next(Grant)
    assert [each.name for each in grant.experiments if not each.expires_us] == ["series"] * is_refused
    said = world.install.owner(CLUSTER).server.shards[CLUSTER].held.advice()
    assert said.endswith("none of those count: fares a. Upgrade it.") if is_refused else said is None
