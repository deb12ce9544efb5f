"""Every cache tells the servers for which time it must vouch."""

import asyncio

import pytest

import switchback
from tests.node.processes import run
from tests.node.test_deaths import batches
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


@simulated
async def test_an_exiting_cache_with_no_on_flip_stops_vouching():
    with World() as world:
        node = world.node(apply=lambda *_: asyncio.sleep(0), role="cache")
        node.stream.applies_by_asking = True
        await asyncio.sleep(3)
        exit_us = world.platform.now_us()
        await node.stream.close(1, at_exit=True)
    vouches = [each.cache.driver for each in batches(world.platform) if each.cache][-1].vouches
    assert max(each.to_us for each in vouches) <= exit_us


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A parent does not hear of its forks' tokens.")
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
