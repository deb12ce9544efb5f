"""Healthy programs with `on_flip` whose measurements are excluded."""

import contextlib
import itertools
import os
import select
import signal
import subprocess
import time

import pytest

from switchback.clock import SECOND_US
from switchback.spans import union
from switchback.wire.batch import decode_batch
from tests.node.processes import python, run
from tests.waiting import until

DRIVER = """
import multiprocessing, threading
called = threading.Event()
node = switchback.connect("cache-01", on_flip=lambda *_: called.set())
assert node.wait_ready(90)
"""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(autouse=True)
def one_long_treatment(platform):
    platform.pattern, platform.block_us, platform.lease_us = b"\1", 1200 * SECOND_US, 900 * SECOND_US
    platform.start_us = platform.now_us() - 100 * SECOND_US


def vouched(stream):
    """The ledger excludes the cluster's measurements outside these spans."""
    caches = (decode_batch(batch).cache for batch in list(stream.batches.values()))
    drivers = (cache.driver for cache in caches if cache and cache.driver)
    return union((vouch.from_us, vouch.to_us) for driver in drivers for vouch in driver.vouches)


def breaks_in_vouching(platform, event):
    """The seconds of each, for a shared driver that runs `event` in the middle of a block."""
    program = f"{DRIVER}print(node.stats().stream, flush=True)\ninput()\n{event}\nprint(flush=True)\ninput()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(python(program), start_new_session=True, text=True, **pipes) as driver:
        try:
            stream = platform.streams[driver.stdout.readline().strip()]
            until(lambda: vouched(stream))
            print(file=driver.stdin, flush=True)
            driver.stdout.readline()
            after_us = platform.now_us()
            until(lambda: vouched(stream)[-1][1] > after_us)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(driver.pid, signal.SIGKILL)
    spans = vouched(stream)
    return [(later[0] - earlier[1]) / SECOND_US for earlier, later in itertools.pairwise(spans)]


@known_issue("a driver restores control at its exit, though another stays")
def test_the_orderly_exit_of_one_of_two_shared_drivers_excludes_nothing(platform):
    assert breaks_in_vouching(platform, f"subprocess.run({python(DRIVER)!r}, check=True)") == []


@pytest.mark.parametrize("ending", ["None", "os.kill(os.getpid(), 9)"])
def test_a_forked_helper_that_never_uses_the_node_excludes_nothing(platform, ending):
    event = f"""
switchback.node.parent_calls.TRUSTED_US *= 100  # A busy machine may hold the parent up.
time.sleep(1.1)
called.clear()
helper = multiprocessing.get_context("fork").Process(target=lambda: (called.wait(1.5), {ending}))
helper.start()
helper.join()
"""
    assert (breaks_in_vouching(platform, event), len(platform.streams)) == ([], 1)


def test_a_forked_helper_that_idles_for_a_minute_excludes_nothing(platform):
    event = """
called.clear()
helper = multiprocessing.get_context("fork").Process(target=called.wait, args=(60,))
helper.start()
helper.join()
"""
    assert breaks_in_vouching(platform, event) == []


FOLLOWER = """
import switchback.node.parent_calls
switchback.node.parent_calls.TRUSTED_US = {trusted_s} * 10**6
parent, setting = os.getpid(), {{}}
def on_flip(experiment, arm, settings):
    setting["arm"] = arm
    if os.getpid() != parent:
        print(arm, flush=True)
node = switchback.connect("cache-01", on_flip=on_flip)
assert node.wait_ready(90)
if not os.fork():
    print("born on", setting["arm"], flush=True)
    input()
    os._exit(0)
os.wait()
print("ended", flush=True)
time.sleep(900)
"""


@contextlib.contextmanager
def parent_of_a_helper(trusted_s):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    program = python(FOLLOWER.format(trusted_s=trusted_s))
    with subprocess.Popen(program, start_new_session=True, text=True, **pipes) as parent:
        try:
            yield parent
        finally:
            os.killpg(parent.pid, signal.SIGKILL)


def test_a_helper_follows_a_flip_and_then_leaves_the_setting_to_its_parent(platform):
    platform.pattern = b"\0"
    with parent_of_a_helper(900) as parent:
        assert parent.stdout.readline() == "born on control\n"
        (first,) = platform.streams
        platform.pattern = b"\1"
        platform.announce()
        assert parent.stdout.readline() == "treatment\n"
        (helper,) = (stream for key, stream in platform.streams.items() if key != first)
        until(lambda: vouched(helper))
        print(file=parent.stdin, flush=True)
        assert parent.stdout.readline() == "ended\n"
    last = decode_batch(list(helper.batches.values())[-1]).cache
    assert last.driver.finished and not any(duty.owed for duty in last.driver.duties)
    assert last.node.flips.restores == 0 and vouched(helper)[-1][1] >= last.driver.to_us


@known_issue("it begins its stream only at that flip, and so has no lease")
def test_a_helper_follows_its_first_flip_though_no_server_takes_a_new_stream(platform):
    platform.pattern = b"\0"
    with parent_of_a_helper(900) as parent:
        parent.stdout.readline()
        time.sleep(1)  # One that started by itself would have a grant by now.
        platform.has_owner, platform.pattern = lambda: False, b"\1"
        platform.announce()
        assert select.select([parent.stdout], [], [], 3)[0]


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_helper_drives_and_restores_control_once_its_parent_does_not(platform, number):
    with parent_of_a_helper(2) as parent:
        assert parent.stdout.readline() == "born on treatment\n"
        parent.send_signal(number)
        assert parent.stdout.readline() == "treatment\n"
        time.sleep(2)  # It may have started sooner, on a busy machine.
        print(file=parent.stdin, flush=True)
        assert parent.stdout.readline() == "control\n"


def test_a_job_that_is_queued_in_a_pool_when_the_main_thread_ends_keeps_its_arm(platform):
    program = """
import concurrent.futures.thread as pools
def release_after_the_sdk_s_hook():
    while not pools._shutdown:
        time.sleep(0.01)
    gate.release()
(gate := threading.Lock()).acquire()
threading.Thread(target=release_after_the_sdk_s_hook, daemon=True).start()
pool = pools.ThreadPoolExecutor(1)
worker = pool.submit(threading.get_ident).result()
busy = pool.submit(gate.acquire)
pool.submit(lambda: print(node.begin().arm("eviction")))
while not (busy.running() and sys._current_frames()[worker].f_globals is vars(pools)):
    time.sleep(0.01)
"""
    assert run(DRIVER + program).stdout == "treatment\n"
