"""A process that does not end in order is told as a death, once, and dated by its last sign of life."""

import asyncio
import mmap
import os
import signal
from unittest.mock import Mock

import pytest

import switchback
from switchback.clock import SECOND_US
from switchback.node.child_roster import ROSTER_BYTES, ChildRoster
from switchback.node.stream import Stream
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Close
from tests.node.processes import run
from tests.node.test_children import PATIENT
from tests.node.world import World
from tests.waiting import until
from verification.simulation.loop import simulated


def batches(platform):
    return [
        decode_batch(data) for each in list(platform.streams.values()) for data in list(each.batches.values())
    ]


def deaths(platform):
    return [death for batch in batches(platform) for death in batch.deaths]


@simulated
async def test_a_kill_is_a_death_though_its_rows_are_recovered():
    with World() as world:
        node = await world.ready_node()
        await node.serve(3)
        node.record()
        killed_us = world.platform.now_us()
        node.crash()
        await asyncio.sleep(60)
        await node.adopt()
        (death,) = deaths(world.platform)
        assert death.node == "node" and node.received.close == Close()
        assert death.alive_us == pytest.approx(killed_us, abs=10_000)


@pytest.mark.parametrize("by", ["request", "on_flip"])
@simulated
async def test_a_crash_before_any_row_of_a_new_arm_is_dated_in_that_arm_s_block(by):
    async def apply(*_):
        calls_us.append(world.platform.now_us())

    with World() as world:
        world.long_blocks()
        world.platform.start_us, world.platform.pattern, calls_us = (
            world.platform.now_us() - 1195 * SECOND_US,
            b"\0\1",
            [],
        )
        edge_us = world.platform.start_us + world.platform.block_us
        node = await world.ready_node(apply=apply if by == "on_flip" else None)
        node.record()
        await asyncio.sleep((edge_us - world.platform.now_us()) / SECOND_US + 0.02)
        assert calls_us[-1] > edge_us if calls_us else node.begin().arm("eviction") == "treatment"
        node.crash()
        await node.adopt()
        assert [death.alive_us >= edge_us for death in deaths(world.platform)] == [True]


@simulated
async def test_a_node_that_closed_with_no_server_has_not_died():
    with World() as world:
        node = await world.ready_node()
        node.record()
        world.set("dead")
        assert not await node.stream.close(1)
        world.set("up")
        await node.adopt()
        assert (world.platform.values(), deaths(world.platform)) == ([0], [])


CAUGHT = "exec('try: {}\\nexcept SystemExit: pass')"
ABORTED = "signal.signal(signal.SIGABRT, lambda *_: sys.exit(1)); " + CAUGHT.format(
    "signal.raise_signal(signal.SIGABRT)"
)
ENDINGS = [
    ("sys.exit(0)", 0, False),
    ("os._exit(70)", 70, True),
    ("os._exit(155)", 155, False),
    ("sys.exit(143)", 143, False),
    ("sys.exit(256)", 0, False),
    ("signal.signal(15, lambda *_: sys.exit(7)); signal.raise_signal(15)", 7, False),
    ("signal.signal(15, lambda *_: sys.exit(1)); signal.raise_signal(15)", 1, True),
    ("os.execlp('true', 'true')", 0, False),
    ("os.execle('/bin/true', 'true', {})", 0, False),
    ("signal.raise_signal(signal.SIGTERM)", -signal.SIGTERM, False),
    ("raise KeyboardInterrupt", -signal.SIGINT, False),
    ("1 / 0", 1, True),
    ("os.execlp('absent-program', 'a')", 1, True),
    ("sys.exit(1)", 1, True),
    ("sys.exit('fatal')", 1, True),
    ("sys.exit(2)", 2, True),
    ("raise SystemExit('fatal')", 1, True),
    ("import asyncio; raise asyncio.CancelledError", 1, True),
    ("import atexit; atexit.register(node.close); 1 / 0", 1, True),
    ("import ctypes; ctypes.CDLL(None).exit(1)", 1, True),
    ("import ctypes; ctypes.CDLL(None).exit(0)", 0, False),
    ("node.close(90); sys.exit(1)", 1, True),
    ("exec('try: 1 / 0\\nexcept Exception: node.close(90)'); os._exit(0)", 0, False),
    ("with node: 1 / 0", 1, True),
    (CAUGHT.format("sys.exit(1)") + "; sys.exit(0)", 0, False),
    (CAUGHT.format("sys.exit(1)") + "; raise KeyboardInterrupt", -signal.SIGINT, False),
    (ABORTED + "; sys.exit(0)", 0, True),
    (ABORTED + "; node.close(90); os._exit(0)", 0, True),
    ("with node: sys.exit(0)", 0, False),
    ("exec('try: 1 / 0\\nfinally: node.close(90)')", 1, True),
    ("signal.raise_signal(signal.SIGKILL)", -signal.SIGKILL, True),
]


@pytest.mark.parametrize(("ending", "status", "is_death"), ENDINGS)
def test_a_process_s_death_follows_from_its_real_status(platform, ending, status, is_death):
    run(PATIENT + f"node.begin().record(n=1)\n{ending}", status)
    streams = list(platform.streams.values())
    assert len(deaths(platform)) == (is_death and status != -signal.SIGKILL)  # Its spool may go with it.
    closed_on_the_exception = "1 / 0" in ending and ("node.close(" in ending or "with node" in ending)
    assert len(streams) == 1 + (ending.startswith("node.close") or closed_on_the_exception)
    with switchback.connect("cache-01"):
        until(lambda: all(stream.close for stream in streams))
    assert {stream.close for stream in streams} == {Close()}
    assert (platform.values(), len(deaths(platform))) == ([1], is_death)


def test_a_process_that_closes_on_an_exception_and_then_ends_cleanly_is_no_death(platform):
    run(PATIENT + "try: 1 / 0\nexcept Exception: node.close(90)\nsys.exit()")
    assert deaths(platform) == [] and {each.close for each in platform.streams.values()} == {Close()}


def test_a_process_that_closes_on_an_exception_and_lingers_until_it_is_killed_is_a_death(platform):
    run(PATIENT + "try: 1 / 0\nexcept Exception: node.close(90)\nsignal.raise_signal(9)", -signal.SIGKILL)
    with switchback.connect("cache-01"):
        until(lambda: sum(bool(each.close) for each in list(platform.streams.values())) == 2)
    assert len(deaths(platform)) == 1


@pytest.mark.parametrize("status", [0, 1])
def test_a_console_script_s_status_is_seen_though_its_exit_began_before_it_connected(platform, status):
    run(f"sys.exit((lambda: switchback.connect('cache-01').wait_ready(90) and {status})())", status)
    assert len(deaths(platform)) == status


@pytest.mark.parametrize(
    "program", ["new().close(90); new()", "kept = new(); new().close(90)", "new().close(90); new().close(90)"]
)
def test_a_process_dies_once_however_many_nodes_it_has_closed(platform, program):
    run(f"new = lambda: switchback.connect('cache-01')\n{program}\nsys.exit(1)", 1)
    assert len(deaths(platform)) == 1


@pytest.mark.parametrize("use", ["node.begin()", "node.begin().record(n=1); node.wait_ready(90)"])
@pytest.mark.parametrize(("ending", "_", "is_death"), ENDINGS)
def test_a_child_s_death_is_told_once_with_or_without_its_own_stream(platform, use, ending, _, is_death):
    program = f"""
if not (pid := os.fork()):
    {use}
    {ending}
os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
print(pid)
"""
    pid = run(PATIENT + program).stdout.strip()
    assert [death.node.endswith(pid) for death in deaths(platform)] == [True] * is_death


@pytest.mark.parametrize(
    ("program", "status"),
    [
        ("try: sys.exit(1)\nexcept SystemExit: pass", 0),
        ("try: sys.exit(1)\nexcept SystemExit: raise", 1),
        ("try: sys.exit(1)\nfinally: print()", 1),
        ("import asyncio\nasync def main(): sys.exit(1)\nasyncio.run(main())", 1),
        ("import threading\nthreading.Thread(target=sys.exit, args=[1]).start()", 0),
        ("try: os.execv('/absent', ['absent'])\nexcept OSError: pass", 0),
        ("import gevent\ngevent.spawn(lambda: sys.exit(1)).join()", 1),
        ("sys.exit(SystemExit(0))", 0),
        ("try: sys.exit(1)\nexcept SystemExit: pass\nraise SystemExit(0)", 0),
        ("try: sys.exit(1)\nexcept SystemExit as error: error.code -= 1; raise", 0),
        ("try: sys.exit(0)\nexcept SystemExit as error: error.code += 1; raise", 1),
    ],
)
def test_an_exit_is_a_death_only_if_it_takes_effect(platform, program, status):
    run(PATIENT + program, status)
    assert len(deaths(platform)) == status


def test_a_process_s_abort_is_not_its_later_child_s(platform):
    run(PATIENT + ABORTED + "\nif os.fork(): os.wait()\nelse: node.begin()")
    assert len(deaths(platform)) == 1


@pytest.mark.parametrize("divisor", [0, 1])
def test_an_exception_that_ends_a_child_of_multiprocessing_is_a_death(platform, divisor):
    program = f"""
import multiprocessing
job = lambda: (node.begin().record(n=1), 1 / {divisor})
multiprocessing.get_context("fork").Process(target=job).start()
"""
    run(PATIENT + program + "multiprocessing.active_children() and os.wait()")
    assert (platform.values(), len(deaths(platform))) == ([1], not divisor)


def test_a_child_that_closes_before_it_runs_another_program_is_no_death(platform):
    run(PATIENT + "if not os.fork():\n node.begin()\n node.close(90)\n os.execlp('true', 'true')\nos.wait()")
    assert deaths(platform) == []


def test_a_kill_after_an_exec_that_failed_is_a_death(platform):
    program = "try: os.execv('/absent', ['absent'])\nexcept OSError: signal.raise_signal(signal.SIGKILL)"
    run(PATIENT + program, -signal.SIGKILL)
    with switchback.connect("cache-01"):
        until(lambda: deaths(platform))


@pytest.mark.parametrize(
    ("ending", "status"), [("signal.raise_signal(9)", -signal.SIGKILL), ("os.execlp('true', 'true')", 0)]
)
def test_an_adopter_tells_of_the_children_s_deaths_that_their_parent_did_not(platform, ending, status):
    program = f"""
node._running.runtime.loop.call_soon_threadsafe(node._running.stream._pacer.stop)
assert node.flush(90)
for end in lambda: signal.raise_signal(signal.SIGKILL), lambda: os._exit(1), lambda: os._exit(0):
    if not os.fork():
        node.begin().record(n=1)
        end()
    os.wait()
{ending}
"""
    run(PATIENT + program, status)
    (stream,) = platform.streams.values()
    with switchback.connect("cache-01"):
        until(lambda: stream.close)
    assert (platform.values(), len(deaths(platform))) == ([1] * 3, 2 + bool(status))


def test_a_child_whose_pid_another_process_has_taken_is_dead():
    roster = ChildRoster(memory := mmap.mmap(-1, ROSTER_BYTES))
    seat = roster.join()
    assert list(roster.take_dead()) == []
    memoryview(memory).cast("q")[3 * seat + 2] += 1 << 22
    assert list(roster.take_dead()) == [(os.getpid(), 0)]


@pytest.mark.parametrize("ending", ["signal.raise_signal(signal.SIGKILL)", "os._exit(1)"])
@pytest.mark.parametrize("use", ["", "node.begin()", "node.wait_ready(90)"])
def test_a_child_that_only_left_its_inherited_treatment_is_no_death(platform, use, ending):
    platform.pattern = b"\1"
    program = f"""
pids = set()
node = switchback.connect("cache-01", on_flip=lambda *_: pids.add(os.getpid()), shared=False)
assert node.wait_ready(90)
if not os.fork():
    while os.getpid() not in pids:
        time.sleep(0.01)
    {use}
    node.flush(90)
    {ending}
os.wait()
"""
    run(program)
    with switchback.connect("cache-01"):
        until(lambda: sum(bool(each.close) for each in list(platform.streams.values())) == 2)
    assert len(deaths(platform)) == bool(use)


def test_an_idle_child_s_excuse_ends_before_its_first_request_can_crash_it():
    Stream.note_use(stream := Mock(is_unused=True))
    stream.excuse_from_death.assert_called_once_with(False)


def test_a_child_that_never_used_the_node_is_no_death(platform):
    run(PATIENT + "if not os.fork():\n signal.raise_signal(signal.SIGKILL)\nos.wait()")
    assert deaths(platform) == []


def test_an_exception_that_a_server_printed_for_a_request_is_no_death(platform):
    program = """
def handler():
    try:
        1 / 0
    except Exception as error:
        sys.last_value, sys.last_traceback = error, error.__traceback__
handler()
"""
    run(PATIENT + program)
    assert deaths(platform) == []
