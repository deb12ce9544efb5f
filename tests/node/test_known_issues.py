"""Healthy programs with `on_flip` whose measurements are excluded."""

import contextlib
import itertools
import os
import signal
import subprocess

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


@known_issue("a forked child becomes a driver, and restores control at its exit")
def test_a_forked_helper_that_never_uses_the_node_excludes_nothing(platform):
    event = """
called.clear()
helper = multiprocessing.get_context("fork").Process(target=called.wait, args=(60,))
helper.start()
helper.join()
"""
    assert breaks_in_vouching(platform, event) == []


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
