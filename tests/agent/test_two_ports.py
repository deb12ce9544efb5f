"""What an agent learns from the stamps that another agent of its cluster gave out."""

import asyncio
import base64
import json
from types import SimpleNamespace

import msgspec
import pytest

from switchback.agent.apps import port
from switchback.agent.apps.clients import Clients
from switchback.agent.apps.signed_stamps import SignedStamps, Signer
from switchback.agent.shipper import _Call, _to_spool
from switchback.agent.stream import open_stream
from switchback.agent.targets.observer import Observations
from switchback.clock import SECOND_US
from switchback.ledger.columns import runs_of
from switchback.node.spool.folder import MemoryFolder
from switchback.wire.batch import decode_batch
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Arm, Stamp, Status
from tests.agent.test_clients import look_until
from tests.node.world import World
from verification.simulation.clocks import SimulatedClock
from verification.simulation.loop import simulated


@pytest.fixture(autouse=True)
def a_request_is_its_body(monkeypatch):
    monkeypatch.setattr(port, "read_body", lambda body, _: asyncio.sleep(0, json.dumps(body).encode()))


class Agent:
    def __init__(self, world):
        self.clock, self.clients, self.taken = SimulatedClock(), Clients(), []
        self.stream = stream = open_stream(
            world.link_config(self.clock), MemoryFolder(), world.random.randbytes(16).hex(), "agent", "app"
        )
        self.sending = asyncio.create_task(stream.link.run())
        shipper = SimpleNamespace(clients=self.clients, submit=self._submit)
        self.port = port.Port(stream, shipper, Signer(b"k" * 32), self.clock)
        stream.describe = lambda: NodeReport(self.port.asked)

    async def _submit(self, call, digest, found, size_bytes):
        self.taken += found.table
        rows, seq = _to_spool(_Call(call, digest, found, None), 0), self.stream.spool.progress.next_seq
        assert self.stream.cut_calls([rows], Observations(), 0)
        batch = decode_batch(self.stream.spool.backlog.read(self.stream.spool.backlog.entries[seq]))
        self.is_unwatched = batch.cache.unwatched_us is not None
        self.rows_asked = runs_of(batch, b"", 0, 0)[0].asked
        return "new", 0, 0

    async def evaluate(self, key="eviction", client="web"):
        answer = json.loads((await self.port._evaluate({"context": {"client": client}}, key)).body)
        return answer.get("metadata", {}).get("stamp")

    async def record(self, stamp, client="web", **more):
        row = {"stamp": stamp, "time_ms": self.clock.wall_us() / 1000, "metrics": {"x": 1}, **more}
        await self.port._record({"id": "1", "client": client, "measurements": [row]})

    def dead(self):
        now_us = self.clock.monotonic_us()
        return [each.node for each in look_until(self.clients, now_us, now_us + 60 * SECOND_US)]


async def two_agents():
    agents = Agent(world := World()), Agent(world)
    await asyncio.sleep(1)
    return agents


@pytest.mark.parametrize(("key", "asked"), [("eviction", None), (None, None), ("eviction.typo", ())])
@simulated
async def test_rows_that_were_evaluated_at_another_agent_have_asked(key, asked):
    first, second = await two_agents()
    await second.record(await first.evaluate(key))
    assert first.port.asked == second.port.asked == asked


def test_a_stamp_carries_only_what_was_asked_and_an_older_agent_can_read_it():
    signer = Signer(b"k" * 32)
    stamps = tuple(Stamp(name, 1, 2, Arm.TREATMENT, Status.CONFIRMED) for name in "ab")
    text = signer.sign(SignedStamps(stamps, 5, {"b", "ended"}, 7))
    assert signer.check(text) == (stamps, 5, {"b"}, 7, 0)
    assert msgspec.msgpack.decode(base64.urlsafe_b64decode(text)[8:-12], type=tuple[Stamp, ...]) == stamps


def test_a_candidate_s_stamp_is_mixed_to_an_agent_that_knows_two_arms():
    signer, stamps = Signer(b"k" * 32), (Stamp("a", 1, 2, Arm(3), Status.CONFIRMED),)
    text = signer.sign(SignedStamps(stamps, 5, {"a"}, 7))
    assert signer.check(text) == (stamps, 5, {"a"}, 7, 0)
    (old,) = msgspec.msgpack.decode(base64.urlsafe_b64decode(text)[8:-12], type=tuple[Stamp, ...])
    assert (old.arm, old.status) == (Arm.CONTROL, Status.MIXED)


@simulated
async def test_one_retry_to_another_agent_is_no_death():
    own, other = await two_agents()
    await own.record(await own.evaluate())
    stamp = await own.evaluate()
    for agent in own, other, other:
        await agent.record(stamp)
    assert (own.dead(), other.clients.names, other.dead()) == (["web"], [], [])
    assert not other.is_unwatched
    assert other.clients.longest_lag_us(other.clock.monotonic_us()) == 0


@simulated
async def test_a_retry_is_no_death_though_the_client_did_not_name_itself_as_it_asked():
    own, other = await two_agents()
    await own.record(await own.evaluate(client=None))
    stamp = await own.evaluate(client=None)
    for agent in own, other:
        await agent.record(stamp)
    assert (own.dead(), own.is_unwatched, other.dead(), other.is_unwatched) == (["web"], False, [], True)


@simulated
async def test_a_guest_is_watched_from_its_first_call_without_another_agent_s_stamp():
    first, second = await two_agents()
    await second.record(await first.evaluate(client=None))
    await second.record(await second.evaluate(client=None))
    await second.record(await first.evaluate(client=None))
    assert (second.is_unwatched, second.dead()) == (False, ["web"])


@pytest.mark.parametrize("how", ["never records at the first", "uses another's stamp", "moves", "crosses"])
@simulated
async def test_the_second_agent_tells_of_a_death_that_the_first_may_not(how):
    first, second = await two_agents()
    known_as = "db" if how == "uses another's stamp" else "web"
    if how != "never records at the first":
        await first.record(None, known_as)
    await second.record(await first.evaluate(client=known_as))
    if how in ("moves", "crosses"):
        await second.record(await second.evaluate())
    if how == "crosses":
        await first.record(await second.evaluate())
        await second.record(await first.evaluate())
    assert second.dead() == ["web"]


@pytest.mark.parametrize(
    ("sent", "kept"),
    [("a\ud83d", "a\ufffd"), ("\ude00\ud83d\ude00", "\ufffd\U0001f600"), ("\\ud83d", "\\ud83d")],
    ids=["first half", "second half", "no escape"],
)
@simulated
async def test_half_an_emoji_costs_no_measurement(sent, kept):
    agent, _ = await two_agents()
    await agent.record(await agent.evaluate(client=sent), labels={"query": sent})
    ((stamps, _, labels),) = agent.taken
    assert stamps and labels[0].endswith(kept)


@pytest.mark.parametrize("context", ["canary", None])
@simulated
async def test_a_client_that_asks_speaks_only_for_itself(context):
    agent, _ = await two_agents()
    await agent.record(await agent.evaluate(client=context), "canary")
    for client, asked in ("plain", ()), ("canary", True):
        await agent.record(None, client)
        assert agent.rows_asked == asked


@simulated
async def test_a_look_before_the_start_is_no_ask():
    (world := World()).platform.start_us += 20 * SECOND_US
    agent = Agent(world)
    await asyncio.sleep(1)
    assert await agent.evaluate() and agent.port.asked == ()


@simulated
async def test_a_retry_asks_only_for_its_own_rows():
    first, second = await two_agents()
    for stamp, asked in (await first.evaluate(), True), (None, ()):
        await second.record(stamp, client=None)
        assert second.rows_asked == asked
