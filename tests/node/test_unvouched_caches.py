"""Every cache tells the servers for which time it must vouch."""

import asyncio

import pytest

import switchback
from switchback.clock import SECOND_US
from switchback.node.vouching import Vouching
from tests.node.processes import run
from tests.node.test_deaths import batches
from tests.node.test_receipts import halt, next_receipts
from tests.node.world import World
from verification.simulation.loop import simulated


@pytest.mark.parametrize("is_killed", [False, True])
@simulated
async def test_a_cache_that_lives_and_ends_in_an_outage_leaves_word_that_it_served(is_killed):
    with World() as world:
        world.set("dead")
        node = world.node(apply=lambda *_: asyncio.sleep(0), role="cache")
        await asyncio.sleep(3)
        node.crash() if is_killed else await node.stream.close(1)
        world.set("up")
        await node.adopt()
    last = [each.cache.driver for each in batches(world.platform) if each.cache][-1]
    assert (last.serves_others, last.vouches, last.finished) == (True, (), not is_killed)
    assert is_killed or last.to_us - last.from_us == pytest.approx(3e6, rel=0.01)


@pytest.mark.parametrize(("name", "asked"), [("eviction", None), ("misspelled", ())])
def test_a_cache_with_no_on_flip_vouches_and_applies_only_what_it_asks_for(platform, name, asked):
    node = switchback.connect("cache-01", role="cache")
    assert node.wait_ready(90)
    node.peek().arm(name)
    assert node.close(90)
    last = batches(platform)[-1].cache
    assert last and last.driver and (last.driver.serves_others, last.node.asked) == (True, asked)


def reports(platform):
    return [each.cache.driver for each in batches(platform) if each.cache]


def is_vouched(platform, at_us):
    return any(v.from_us <= at_us < v.to_us for each in reports(platform) for v in each.vouches)


@pytest.mark.parametrize("at_exit", [False, True])
@simulated
async def test_a_closing_cache_with_no_on_flip_vouches_for_just_what_it_hands_out(at_exit):
    with World() as world:
        world.long_blocks()
        world.platform.pattern, world.platform.lease_us = b"\1", 6 * SECOND_US
        node = await world.ready_node(role="cache")
        await asyncio.sleep(3)
        await node.stream.close(1, at_exit=at_exit)
        for wait_s, is_treated in (0.1, at_exit), (8, False):  # The second is after its lease.
            await asyncio.sleep(wait_s)
            assert (node.peek().arm("eviction") == "treatment") == is_treated
            assert is_vouched(world.platform, world.platform.now_us()) == is_treated


@simulated
async def test_a_cache_with_no_on_flip_vouches_for_no_control_that_it_served_while_its_thread_stalled():
    with World() as world:
        world.long_blocks()
        world.platform.pattern, world.platform.lease_us = b"\1", 6 * SECOND_US
        node = await world.ready_node(role="cache")
    state, now_us = node.stream.grant_state, node.clock.monotonic_us()
    (vouching := Vouching()).review(state, now_us)
    vouching.review(state, now_us + 60 * SECOND_US)
    (vouch,) = vouching.vouches(state.time_bounds)
    assert 5 * SECOND_US < vouch.to_us - vouch.from_us < 6 * SECOND_US


@simulated
async def test_a_cache_with_no_on_flip_owes_a_halt_only_its_receipt():
    with World() as world:
        await world.ready_node(role="cache")
        await asyncio.sleep(11)
        halt(world)
        assert await next_receipts(world) == ("eviction",)
    assert not any(each.duties for each in reports(world.platform))


def test_the_fork_of_a_cache_with_no_on_flip_has_its_arm_at_once(platform):
    platform.block_us = 3_600_000_000
    program = """
import os, switchback
node = switchback.connect("cache-01", role="cache")
assert node.wait_ready(90)
if not os.fork():
    os.write(1, node.peek().arm("eviction").encode())
    os._exit(0)
os.wait()
"""
    assert run(program).stdout == "treatment"


def test_a_cache_whose_forks_send_tokens_need_not_vouch(platform):
    run("""
import os, switchback
node = switchback.connect("cache-01", role="cache", name="parent")
assert node.wait_ready(90)
if not os.fork():
    os._exit(not node.begin().token)
os.wait()
assert node.close(90)
""")
    assert not [each.cache.driver for each in batches(platform) if each.cache][-1].serves_others


def test_the_fork_of_a_cache_with_no_on_flip_answers_for_itself_once_its_parent_has_closed(platform):
    run("""
node, (closed, closing) = switchback.connect("cache-01", role="cache"), os.pipe()
assert node.wait_ready(90)
if not os.fork():
    os.read(closed, 1)
    node.peek()
    os._exit(not node.close(90))
assert node.close(90)
os.write(closing, b".")
assert not os.wait()[1]
""")
    assert [key[:2] for key in platform.streams] == ["00", "00"]
    assert sum(each.serves_others and each.finished for each in reports(platform)) == 2
