"""Delivery through faults of the network and the servers. All times here are virtual."""

import asyncio
from collections import Counter

import pytest

from switchback.clock import SECOND_US
from switchback.node.link.session import QUICK_PINGS
from switchback.timing import NEWBORN_WAIT_US
from switchback.wire import messages as wire
from tests.goals import missed
from tests.node.world import World
from verification.simulation.clocks import SimulatedClock
from verification.simulation.loop import simulated


@simulated
async def test_an_idle_node_sends_a_watermark_each_second_in_short_blocks():
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(100)
        assert 99 <= node.received.next_seq <= 102
        assert world.platform.now_us() - node.received.watermark_us < 1.1 * SECOND_US
        pings_us, sends_us = world.heard_at_us(wire.Ping), world.heard_at_us(wire.Send)
        assert len(pings_us) < 30 and len({*pings_us} - {*sends_us}) <= QUICK_PINGS


@pytest.mark.parametrize("fewer_than", [12, missed(5, "it sends 8")])
@simulated
async def test_a_long_outage_piles_up_no_empty_batches(fewer_than):
    with World() as world:
        node = await world.ready_node()
        world.set("cut")
        await asyncio.sleep(600)
        world.set("up")
        await asyncio.sleep(4)
        assert node.received.next_seq < fewer_than
        assert world.platform.now_us() - node.received.watermark_us < 1.1 * SECOND_US


@simulated
async def test_ten_late_minutes_in_short_blocks_are_few_batches_and_every_row_counts():
    with World() as world:
        node = await world.ready_node()
        world.set("cut")
        await node.serve(600)
        world.set("up")
        await node.serve(4)
        assert node.received.next_seq < 85
        assert world.platform.now_us() - node.received.watermark_us < 1.1 * SECOND_US
        assert await node.stream.close(5)
        assert node.stream.stats().acknowledged == node.stream.stats().recorded == len(world.platform.rows())


@simulated
async def test_it_serves_before_any_server_is_up_and_corrects_the_times_later():
    with World() as world:
        world.set("dead")
        node = world.node(clock=SimulatedClock(wall_error_us=7200 * SECOND_US))
        born_us = world.platform.now_us()
        for _ in range(30):
            request = node.begin()
            assert (request.arm("eviction"), request.stamps, request.settings("eviction")) == (
                "control",
                (),
                {},
            )
            request.record(n=world.platform.now_us())
            await asyncio.sleep(1)
        assert node.stream.now() is None
        assert not await node.stream.flush(1)
        assert "cannot reach" in node.stream.stats().problem
        world.set("up")
        assert await node.stream.flush(5)
        assert len(node.received.rows) == 30
        assert max(abs(row.time_us - row.values["n"]) for row in node.received.rows) < 5_000
        assert abs(world.heard_at_us(wire.Hello)[0] - node.received.hello.age_us - born_us) < 50_000


@simulated
async def test_a_slow_first_round_trip_does_not_misdate_an_untimed_backlog():
    with World() as world:
        world.set("dead")
        node = world.node(clock=SimulatedClock(wall_error_us=7200 * SECOND_US))
        node.begin().record(n=world.platform.now_us())
        await asyncio.sleep(2)
        world.set("up", world.owner)
        while not world._pipes:
            await asyncio.sleep(0.0005)
        world.delay_s = 0.8  # The Ping has left, so only the way back is slow.
        await asyncio.sleep(0.7)
        world.delay_s = 0.001
        assert await node.stream.flush(20)
        (row,) = node.received.rows
        assert abs(row.time_us - row.values["n"]) < 5_000


@simulated
async def test_upload_without_an_answer_is_not_counted_as_sent():
    with World() as world:
        node = await world.ready_node()
        world.platform.lose_answers = True
        node.record(10)
        assert not await node.stream.flush(5)
        assert node.stream.stats().acknowledged == 0
        calls = world.calls
        assert not await node.stream.flush(120)
        assert (world.calls, node.stream.stats().acknowledged) == (calls, 0), "it still answers Pings"
        world.platform.sessions[-1].send(wire.Refuse("unavailable", "this server cannot commit"))
        assert await node.stream.flush(1)
        assert node.stream.stats().acknowledged == 10
        assert world.platform.values() == list(range(10))


@simulated
async def test_late_answers_survive_a_lost_connection_and_fail_every_later_flush():
    with World() as world:
        node = await world.ready_node()
        node.record(3)
        await asyncio.sleep(0.01)
        world.platform.late_before_us = world.platform.now_us() - 5_000
        node.record(4)
        node.stream.cut()
        await asyncio.sleep(0.01)
        world.set("dead")
        world.set("up")
        assert not await node.stream.flush(5)
        stats = node.stream.stats()
        assert (stats.recorded, stats.acknowledged, stats.late, stats.dropped) == (7, 4, 3, 0)
        node.record()
        assert not await node.stream.flush(5)
        assert node.stream.stats().acknowledged == 5


@simulated
async def test_a_refused_batch_is_given_up_and_leaves_a_declared_gap():
    with World() as world:
        node = await world.ready_node()
        world.platform.refuse_seq = node.stream.spool.progress.next_seq
        node.record(5)
        assert not await node.stream.flush(5)
        node.record(2)
        assert not await node.stream.flush(5)
        assert node.stream.stats().acknowledged == 2
        assert (world.platform.values(), node.received.gaps, node.stream.stats().dropped) == ([5, 6], 1, 5)


@simulated
async def test_a_denied_node_says_why_keeps_its_batches_and_tries_again(caplog):
    with World() as world:
        node = await world.ready_node()
        world.platform.sessions[-1].send(wire.Refuse("denied", "not for this cluster"))
        await asyncio.sleep(0.01)
        node.record(3)
        assert "not for this cluster" in node.stream.stats().problem
        assert "not for this cluster" in caplog.text
        assert await node.stream.flush(5)


@simulated
async def test_a_denied_node_takes_a_new_token_at_once():
    with World() as world:
        world.read_token = lambda: "new"
        node = await world.ready_node()
        world.platform.sessions[-1].send(wire.Refuse("denied", "revoked"))
        await asyncio.sleep(0.5)
        assert node.stream.stats().connected
        assert [hello.token for hello in world.heard(wire.Hello)][-1] == "new"


@simulated
async def test_halted_withdraws_treatment_for_good_and_the_connection_goes_on():
    with World() as world:
        world.platform.pattern = b"\1"
        node = await world.ready_node()
        await asyncio.sleep(1)
        calls = world.calls
        assert node.begin().arm("eviction") == "treatment"
        world.platform.sessions[-1].send(wire.Halted(("eviction",)))
        await asyncio.sleep(0.01)
        assert node.begin().arm("eviction") == "control"
        world.platform.announce()
        await asyncio.sleep(0.01)
        assert node.begin().arm("eviction") == "control"
        assert world.calls == calls and node.stream.stats().connected


@simulated
async def test_a_backlog_goes_out_within_credit():
    with World() as world:
        node = await world.ready_node()
        world.set("dead")
        await node.serve(60, rate=1000)
        world.set("up")
        assert await node.stream.flush(60)
        sends = [
            (at_us, len(sent.batch)) for at_us, sent in world.platform.heard if isinstance(sent, wire.Send)
        ]
        for at_us, _ in sends:
            flying = [size for other_us, size in sends if at_us - 100_000 < other_us <= at_us]
            assert sum(flying) - max(flying) < world.platform.credit_bytes
        assert world.platform.values() == list(range(60_000))


@pytest.mark.parametrize("fault", ["dead", "paused", "cut"])
@simulated
async def test_answers_resume_within_five_seconds_of_losing_the_owner(fault):
    with World() as world:
        nodes = await world.nodes_at_the_owner(200)
        await asyncio.sleep(5)
        world.set(fault, world.owner)
        await asyncio.sleep(0.01)
        for node in nodes:
            node.record()
            node.stream.cut()
        await asyncio.sleep(3)
        world.owner = "b:1"
        await asyncio.sleep(1.99)
        assert sum(node.stream.stats().acknowledged for node in nodes) == len(nodes)


@simulated
async def test_the_next_server_gets_the_batches_with_the_hello():
    with World() as world:
        world.configured = (world.owner,)
        node = await world.ready_node()
        await asyncio.sleep(2)
        calls, hellos = world.calls, len(world.heard_at_us(wire.Hello))
        world.platform.sessions[-1].send(wire.Welcome(("a:1", "c:1", "b:1"), world.platform.interval_us))
        await asyncio.sleep(0.01)
        world.set("paused", world.owner)
        world.owner = "c:1"
        node.record()
        assert await node.stream.flush(2)
        assert world.calls == calls + 1
        assert world.heard_at_us(wire.Hello)[hellos] in world.heard_at_us(wire.Send)


@simulated
async def test_a_new_owner_s_welcome_costs_no_call_and_no_second_copy_of_a_batch():
    with World() as world:
        world.configured = ("b:1",)
        node = await world.ready_node()
        await asyncio.sleep(2)
        world.set("dead", world.owner)
        node.record(5)
        assert not await node.stream.flush(20)
        world.owner, session = "c:1", world.platform.sessions[-1]
        for message in wire.Welcome(()), wire.Ack(0, 32 << 10), world.platform.grant(node.id):
            session.send(message)
        assert await node.stream.flush(1)
        batches = [sent.batch for sent in world.heard(wire.Send)]
        assert (world.calls, len(batches), world.platform.values()) == (1, len(set(batches)), list(range(5)))


@simulated
async def test_a_crowd_that_reconnects_to_slow_servers_calls_once():
    with World() as world:
        nodes = [world.node() for _ in range(50)]
        await asyncio.sleep(3)
        calls, handshakes, world.delay_s = world.calls, len(world.handshakes()), 0.3
        world.set("dead")
        world.set("up")
        await asyncio.sleep(4)
        assert all(node.stream.stats().connected for node in nodes)
        assert len(world.handshakes()) == handshakes + len(nodes)
        assert world.calls == calls + len(nodes)


@pytest.mark.parametrize(("early_s", "first_s", "then_s"), [(0.001, 4, 20), (0.4, 15, 30)])
@simulated
async def test_an_owner_that_has_been_slow_gets_longer_until_it_is_quick_again(early_s, first_s, then_s):
    with World() as world:
        node = await world.ready_node()
        (world.owner,) = world.handshakes()
        calls, world.platform.commit_s, world.delay_s = world.calls, 1.5, early_s
        await asyncio.sleep(first_s)
        world.delay_s = 1.2
        await asyncio.sleep(then_s)
        assert world.calls == calls
        world.platform.commit_s, world.delay_s = 0.1, 0.001
        await asyncio.sleep(25)
        world.set("paused", world.owner)
        world.owner = node.stream.link.dialer._turns[0]
        node.record()
        assert await node.stream.flush(3)


@simulated
async def test_nodes_that_are_all_hung_up_on_do_not_all_call_at_once():
    with World() as world:
        for _ in range(300):
            world.node()
        await asyncio.sleep(3)
        world.platform.heard.clear()
        world.set("dead")
        world.set("up")
        await asyncio.sleep(2)
        tenths = Counter(at_us // 100_000 for at_us in world.heard_at_us(wire.Hello))
        assert tenths.total() == 300 and max(tenths.values()) < 40


@pytest.mark.parametrize("outage", ["dead", "cut"])
@pytest.mark.parametrize("third", ["cut", "paused", "dead"])
@simulated
async def test_every_node_says_hello_within_the_grace_after_a_heal(outage, third):
    with World() as world:
        world.set(outage)
        nodes = [world.node() for _ in range(1000)]
        await asyncio.sleep(12)
        world.set("up")
        world.set(third, "c:1")
        await asyncio.sleep(NEWBORN_WAIT_US / SECOND_US)
        assert len(world.platform.streams) == len(nodes)


@simulated
async def test_a_stall_of_our_own_is_not_taken_for_silence():
    with World() as world:
        node = await world.ready_node()
        world.delay_s = 0.02
        calls = world.calls
        for _ in range(200):
            await asyncio.sleep(world.random.random())
            node.clock.booted_us += 3 * SECOND_US
            world.platform.now_us = lambda: node.clock.monotonic_us() + world.platform.start_us - 10**9
            node.stream.cut(heartbeat=True)
        assert world.calls == calls


@simulated
async def test_calls_to_servers_that_all_refuse_are_slowed():
    with World() as world:
        world.platform.refuses = True
        node = world.node()
        await asyncio.sleep(60)
        assert world.calls < 60 * 6
        world.platform.refuses = False
        assert await node.stream.wait_ready(2)


@simulated
async def test_stampede_nodes_born_together_never_call_together():
    with World() as world:
        for _ in range(300):
            world.node()
        await asyncio.sleep(35)
        world.platform.heard.clear()
        world.platform.announce()
        await asyncio.sleep(25)
        tenths = Counter(at_us // 100_000 for at_us, _ in world.platform.heard)
        assert max(tenths.values()) < 2 * tenths.total() / 250
        renewals = Counter(at_us // SECOND_US for at_us in world.heard_at_us(wire.Renew))
        assert renewals.total() >= 300
        assert max(renewals.values()) < 60


@pytest.mark.parametrize("seed", range(20))
@simulated
async def test_each_measurement_is_stored_once_through_random_faults(seed):
    with World(seed) as world:
        random = world.random
        node = world.node(clock=SimulatedClock(random.randrange(-SECOND_US, SECOND_US)), spool_bytes=1 << 20)
        for _ in range(25):
            world.set(random.choice(["up", "up", "dead", "paused", "cut"]), random.choice(list(world.states)))
            world.owner = random.choice(list(world.states))
            await node.serve(random.uniform(0.1, 3), rate=random.choice([0, 10, 500]))
        recorded = node.stream.stats().recorded
        world.set("up")
        if seed % 2:
            node.crash()
            await node.adopt()
        else:
            assert await node.stream.close(30)
        assert world.platform.values() == list(range(recorded))
        assert (node.received.close, node.received.gaps, node.folder.files) == (wire.Close(), 0, {})
