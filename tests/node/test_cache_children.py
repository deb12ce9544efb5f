"""A cache's forked child may serve without using its node, so it follows the flips and vouches by itself."""

import asyncio
import contextlib
import os
import signal
import subprocess

import pytest

from switchback.clock import SECOND_US
from switchback.node.parent_watch import LOOK_S, PAUSED_LOOKS, ParentWatch
from switchback.wire.batch import decode_batch
from tests.node.processes import python, run
from tests.node.test_deaths import deaths
from tests.node.test_green import PATCHES
from tests.waiting import strike, until
from verification.simulation.loop import simulated

CACHE = """
from switchback.node.parent_watch import LOOK_S
parent, held = os.getpid(), []
def on_flip(_, arm, __):
    held.append(arm)
node = switchback.connect("cache-01", role="cache", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
"""
WORKER = """
if not os.fork():
    {start}
    print(held[-1], flush=True)
    for _ in range(6000):
        if held[-1] == "control":
            break
        time.sleep(0.01)
    print(held[-1], flush=True)
else:
    {then}
time.sleep(900)
"""


@pytest.fixture(autouse=True)
def one_long_treatment(platform):
    platform.pattern, platform.block_us, platform.lease_us = b"\1", 1200 * SECOND_US, 900 * SECOND_US
    platform.start_us = platform.now_us() - 100 * SECOND_US


@contextlib.contextmanager
def cache_with_a_worker(setup="", start="pass", then="pass"):
    program = python(setup + CACHE + WORKER.format(start=start, then=then))
    with subprocess.Popen(program, start_new_session=True, stdout=subprocess.PIPE) as parent:
        try:
            assert parent.stdout.readline() == b"treatment\n"
            yield parent
        finally:
            os.killpg(parent.pid, signal.SIGKILL)


def reports(stream):
    caches = (decode_batch(batch).cache for batch in list(stream.batches.values()))
    return [cache.driver for cache in caches if cache and cache.driver]


def halt(platform):
    platform.halted = True
    platform.announce()


@pytest.mark.parametrize(
    ("setup", "start"),
    [("", "pass"), ("", "os.fork() and os._exit(0)"), (PATCHES["gevent"], "pass")],
    ids=["child", "grandchild", "gevent"],
)
def test_a_worker_that_never_uses_the_node_leaves_treatment_at_a_halt(platform, setup, start):
    with cache_with_a_worker(setup, start) as parent:
        halt(platform)
        assert parent.stdout.readline() == b"control\n"


def test_a_worker_answers_for_itself_from_before_its_parent_s_flip(platform):
    with cache_with_a_worker() as parent:
        (first,) = platform.streams
        platform.pattern = b"\0"
        platform.announce()
        assert parent.stdout.readline() == b"control\n"
        until(lambda: len(platform.streams) > 1)
        (worker,) = (stream for key, stream in list(platform.streams.items()) if key != first)
        flipped_us = until(
            lambda: [
                v.from_us for each in reports(platform.streams[first]) for v in each.vouches if not v.arm
            ]
        )[0]
        own = until(lambda: reports(worker))[0]
        assert own.serves_others and own.from_us < flipped_us


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_worker_follows_once_its_parent_has_ended(platform, number):
    with cache_with_a_worker() as parent:
        parent.send_signal(number)
        until(lambda: len(platform.streams) == 2)
        halt(platform)
        assert parent.stdout.readline() == b"control\n"


def test_a_worker_follows_while_its_parent_is_paused(platform):
    with cache_with_a_worker() as parent:
        strike(parent, signal.SIGSTOP)
        halt(platform)
        assert parent.stdout.readline() == b"control\n"


async def looks_until_changed(watch, beats):
    if beats:
        watch.beat()
    for look in range(10 * PAUSED_LOOKS):
        if not watch.is_unchanged():
            return look
        await asyncio.sleep(LOOK_S)


@pytest.mark.parametrize(("beats", "looks"), [(True, None), (False, PAUSED_LOOKS)])
@simulated
async def test_a_child_waits_only_for_a_parent_that_runs(beats, looks):
    with contextlib.closing(ParentWatch()) as watch:
        assert await looks_until_changed(watch, beats) == looks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The beat needs the parent's GIL.")
@simulated
async def test_a_parent_that_is_too_busy_to_beat_is_not_taken_for_paused():
    with contextlib.closing(ParentWatch()) as watch:
        watch.beat()
        assert all(watch.is_unchanged() for _ in range(2 * PAUSED_LOOKS))


@pytest.mark.parametrize("call", ["os.execv", "unwatched_execv"])
def test_a_worker_follows_once_its_parent_runs_another_program(platform, call):
    with cache_with_a_worker(
        "unwatched_execv = os.execv", then=f"{call}('/bin/sleep', ['sleep', '900'])"
    ) as parent:
        until(lambda: len(platform.streams) == 2)
        halt(platform)
        assert parent.stdout.readline() == b"control\n"


def test_a_worker_follows_once_its_parent_has_closed_the_node(platform):
    with cache_with_a_worker(then="node.close(90)") as parent:
        until(lambda: len(platform.streams) == 2)
        halt(platform)
        assert parent.stdout.readline() == b"control\n"


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.execlp('true', 'true')", "signal.raise_signal(9)"])
def test_a_child_that_ends_before_its_parent_s_next_flip_is_never_seen(platform, ending):
    program = f"""
if not os.fork():
    time.sleep(3 * LOOK_S)
    print(held, len(os.listdir("/proc/self/task")), flush=True)
    {ending}
os.wait()
"""
    assert run(CACHE + program).stdout == "['treatment'] 2\n"
    assert (len(platform.streams), deaths(platform)) == (1, [])


def test_a_parent_beats_for_its_children(platform):
    program = """
if not os.fork():
    while node._parent_watch._shared[1] < 3:
        time.sleep(LOOK_S)
    os._exit(0)
os.wait()
"""
    run(CACHE + program)


def test_a_child_that_closes_the_node_serves_nobody_and_is_left_alone(platform):
    program = """
(closed, closing), (left, leaving) = os.pipe(), os.pipe()
if not os.fork():
    node.close()
    os.write(leaving, b".")
    os.read(closed, 1)
    time.sleep(3 * LOOK_S)
    print(held)
    sys.exit()
os.read(left, 1)
assert node.close(90)
os.write(closing, b".")
os.wait()
"""
    assert (run(CACHE + program).stdout, len(platform.streams)) == ("['treatment']\n", 1)


def test_a_child_that_on_flip_forks_calls_nothing(platform):
    program = """
from switchback.node.parent_watch import LOOK_S
def on_flip(_, arm, __):
    os.write(1, f"{arm} ".encode())
    if not os.fork():
        time.sleep(5 * LOOK_S)
        os._exit(0)
node = switchback.connect("cache-01", role="cache", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
os.wait()
"""
    assert (run(program).stdout, len(platform.streams)) == ("treatment ", 1)


def test_a_cache_s_child_that_runs_a_program_after_a_slow_preexec_fn_is_no_death(platform):
    program = """
def outlast_the_block():
    node._parent_watch._changes -= 1
    time.sleep(5 * LOOK_S)
    print(held, len(os.listdir("/proc/self/task")), flush=True)
subprocess.run("true", preexec_fn=outlast_the_block)
"""
    assert run(CACHE + program).stdout == "['treatment'] 1\n"
    assert (len(platform.streams), deaths(platform)) == (1, [])
