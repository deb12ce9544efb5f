"""However a process with `on_flip` ends or forks, ending never hangs the app, and calls nothing."""

import contextlib
import os
import signal
import stat
import subprocess

import pytest

import switchback
from switchback.clock import SECOND_US
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Close
from tests.node.processes import python, run
from tests.waiting import until

CONNECT = """
def on_flip(experiment, arm, settings):
    apply(arm)
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
"""
PRINT = "def apply(arm): os.write(1, f'{arm} '.encode())\n"


@pytest.fixture(autouse=True)
def always_treatment(platform):
    platform.pattern = b"\1"


def closes(platform):
    return [stream.close for stream in list(platform.streams.values())]


def test_sigterm_stops_the_main_thread_on_the_spot(platform):
    program = "signal.raise_signal(signal.SIGTERM)\nos.write(1, b'after')"
    assert run(PRINT + CONNECT + program, -signal.SIGTERM).stdout == "treatment "


def test_sigterm_inside_logging_does_not_block_the_sdk_s_own_warnings(platform):
    program = """
import logging
class Handler(logging.Handler):
    def emit(self, record):
        if record.name == "root":
            signal.raise_signal(signal.SIGTERM)
            time.sleep(0.01)
logging.getLogger().addHandler(Handler())
node = switchback.connect("cache-01")
assert node.wait_ready(90)
node.begin().record(n="text")
logging.warning("a line")
os.write(1, b"after")
"""
    assert run(program, -signal.SIGTERM).stdout == ""
    assert closes(platform) == [Close()]


@pytest.mark.parametrize(
    ("handler", "status"), [("signal.SIG_DFL", -signal.SIGTERM), ("lambda *_: os._exit(3)", 3)]
)
def test_sigterm_in_the_middle_of_a_fork_closes_the_stream(platform, spools, handler, status):
    program = f"""
os.register_at_fork(after_in_parent=lambda: (signal.raise_signal(signal.SIGTERM), time.sleep(0.01)))
signal.signal(signal.SIGTERM, {handler})
node = switchback.connect("cache-01")
assert node.wait_ready(90)
node.begin().record(n=1)
if not os.fork():
    os._exit(0)
time.sleep(900)
"""
    run(program, status)
    assert (platform.values(), closes(platform)) == ([1], [Close()])
    assert not list(spools.glob("*/*/*"))


@pytest.mark.parametrize(
    "start", ["threading.Thread(target=work).start()", "concurrent.futures.ThreadPoolExecutor().submit(work)"]
)
def test_a_program_that_goes_on_in_another_thread_keeps_its_arm(platform, start):
    program = f"""
import concurrent.futures.thread, threading
def work():
    while not concurrent.futures.thread._shutdown:
        time.sleep(0.01)
    os.write(1, f"still-{{node.begin().arm('eviction')}} ".encode())
{start}
"""
    assert run(PRINT + CONNECT + program).stdout == "treatment still-treatment "


@pytest.mark.parametrize("ending", ["sys.exit(0)", "os._exit(0)"])
def test_every_record_that_returns_in_a_daemon_thread_during_the_exit_is_stored(platform, ending):
    platform.commit_s = 0.3
    program = f"""
import threading
node = switchback.connect("cache-01")
assert node.wait_ready(90)
def work():
    for number in range(10**9):
        node.begin().record(n=number)
        os.write(1, b".")
        begun.set()
        time.sleep(0.001)
begun = threading.Event()
threading.Thread(target=work, daemon=True).start()
begun.wait()
{ending}
"""
    returned = len(run(program).stdout)
    assert platform.values() in (list(range(returned)), list(range(returned + 1)))


def test_an_exit_handler_that_waits_for_a_recording_thread_is_not_hung(platform):
    program = """
import atexit, threading
def work():
    closed.wait()
    node.begin().record(n=1)
closed, thread = threading.Event(), threading.Thread(target=work, daemon=True)
atexit.register(lambda: (closed.set(), thread.join(), print("joined")))
node = switchback.connect("cache-01")
thread.start()
"""
    assert run(program).stdout == "joined\n"


def test_what_a_thread_records_during_a_slow_later_exit_handler_is_stored_or_named(platform):
    program = """
import atexit, threading
def work():
    closed.wait()
    node.begin().record(n=1)
closed, thread = threading.Event(), threading.Thread(target=work, daemon=True)
atexit.register(lambda: (closed.set(), thread.join()))
node = switchback.connect("cache-01")
assert node.wait_ready(90)
thread.start()
"""
    run(program)
    assert platform.values() == [1] or closes(platform) != [Close()]


@pytest.mark.parametrize(
    ("ending", "status"), [("None", 0), ("os._exit(3)", 3), ("signal.raise_signal(15)", -signal.SIGTERM)]
)
def test_all_that_is_recorded_in_and_beside_a_later_exit_handler_is_stored(platform, spools, ending, status):
    setup = f"""
import atexit, threading
def work(numbers):
    for number in numbers:
        request = node.begin()
        assert request.arm("eviction") == "control"
        request.record(n=number)
def later_handler():
    closed.set()
    thread.join()
    work(range(50, 100))
    assert node.flush() and node.stats().acknowledged == node.stats().recorded == 100
    work([100])
    {ending}
closed = threading.Event()
thread = threading.Thread(target=lambda: closed.wait() and work(range(50)), daemon=True)
thread.start()
atexit.register(later_handler)
"""
    result = run(setup + PRINT + CONNECT, status)
    assert (result.stdout, result.stderr) == ("treatment ", "")
    assert (sorted(platform.values()), closes(platform)) == (list(range(101)), [Close(), Close()])
    assert not list(spools.glob("*/*/*"))


CHILD = """
setting = dict()
def on_flip(experiment, arm, settings):
    setting["arm"] = arm
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
print(flush=True)
input()
if not os.fork():
    print(setting["arm"], flush=True)
    {use}
    last, end_s = "treatment", time.monotonic() + 60
    while last != "control" and time.monotonic() < end_s:
        if last != (last := setting["arm"]):
            print(last, flush=True)
        time.sleep(0.01)
    os._exit(0)
os.wait()
"""


@pytest.mark.parametrize("cause", ["halt", "end", "outage"])
@pytest.mark.parametrize("use", ["node.begin()", "pass"])
def test_a_child_leaves_the_treatment_that_it_was_born_with(platform, cause, use):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(python(CHILD.format(use=use)), start_new_session=True, **pipes) as parent:
        try:
            parent.stdout.readline()
            if cause == "outage":
                platform.has_owner = lambda: False
            elif cause == "end":  # The parent does not hear of it.
                platform.blocks = 0
            parent.stdin.write(b"\n")
            parent.stdin.flush()
            assert parent.stdout.readline() == b"treatment\n"
            if cause == "halt":
                until(lambda: len(platform.streams) == 2)
                platform.halted = True
                platform.announce()
            assert parent.stdout.readline() == b"control\n"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(parent.pid, signal.SIGKILL)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_a_child_that_becomes_another_user_has_a_spool_of_its_own(platform, spools):
    spools.mkdir()
    spools.chmod(0o777 | stat.S_ISVTX)
    program = f"""
node = switchback.connect("cache-01", spool_dir="/proc/self/cwd")
assert node.wait_ready(90)
os.chdir({str(spools)!r})  # The other user cannot pass through the folders above it.
if not os.fork():
    os.seteuid(65534)
    print(node.stats().stream, *os.listdir("."), flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
"""
    stream = run(f"os.chdir({str(spools)!r})" + program).stdout.split()[0]
    assert [path.stat().st_uid for path in spools.glob(f"*/cache-01/*-{stream}")] == [65534]


LOCKED = """
import threading
lock = threading.Lock()
def apply(arm):
    with lock:
        os.write(1, f"{arm} ".encode())
"""
ON_A_LOOP = """
import asyncio, threading
loop = asyncio.new_event_loop()
(thread := threading.Thread(target=loop.run_forever)).start()
async def write(arm): os.write(1, f"{arm} ".encode())
def apply(arm): asyncio.run_coroutine_threadsafe(write(arm), loop).result()
"""


@pytest.mark.parametrize(
    ("setup", "ending", "status"),
    [
        (PRINT, "", 0),
        (ON_A_LOOP, "loop.call_soon_threadsafe(loop.stop); thread.join(); loop.close()", 0),
        (LOCKED, "with lock: os._exit(0)", 0),
        (LOCKED, "with lock: signal.raise_signal(signal.SIGTERM)", -signal.SIGTERM),
    ],
    ids=["return", "a closed loop", "os._exit under its lock", "SIGTERM under its lock"],
)
def test_an_exit_needs_nothing_of_on_flip_and_leaves_nothing_pending(platform, setup, ending, status):
    result = run(setup + CONNECT + ending, status)
    assert (result.stdout, result.stderr, closes(platform)) == ("treatment ", "", [Close()])
    (stream,) = platform.streams.values()
    last = decode_batch(list(stream.batches.values())[-1]).cache.driver
    assert last.finished and not last.duties


def test_a_job_that_is_queued_in_a_pool_when_the_main_thread_ends_keeps_its_arm(platform):
    program = """
import concurrent.futures.thread as pools
pool = pools.ThreadPoolExecutor(1)
pool.submit(lambda: [time.sleep(0.01) for _ in iter(lambda: pools._shutdown, True)])
pool.submit(lambda: print(node.begin().arm("eviction")))
"""
    assert run(PRINT + CONNECT + program).stdout == "treatment treatment\n"


def test_an_idle_child_that_is_born_on_control_has_no_stream_or_call(platform):
    """Its one thread more only waits to hear that series measure an experiment."""
    platform.pattern = b"\0"
    program = """
calls = []
def on_flip(_, arm, __): calls.append(arm)
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
closed, closing = os.pipe()
if not os.fork():
    os.read(closed, 1)
    print(calls, len(os.listdir("/proc/self/task")))
    sys.exit()
assert node.close(90)
os.write(closing, b".")
os.wait()
"""
    assert (run(program).stdout, len(platform.streams)) == ("['control'] 2\n", 1)


@pytest.mark.parametrize(
    "then", ["restored.wait(90) and os.read(0, 1)", "os._exit(0)", "os.execlp('cat', 'cat')"]
)
def test_a_parent_gives_no_receipt_while_an_idle_child_may_hold_treatment(platform, then):
    def reports():
        parent = next(iter(platform.streams.values()))
        return [cache for each in list(parent.batches.values()) if (cache := decode_batch(each).cache)]

    platform.block_us = 3600 * SECOND_US
    program = f"""
import threading
restored = threading.Event()
def apply(arm): arm == "control" and (restored.set(), os.write(1, b"control\\n"))
{CONNECT}
if not (child := os.fork()):
    signal.raise_signal(signal.SIGSTOP)
    {then}
    os._exit(0)
os.waitpid(child, os.WUNTRACED)
print(child, flush=True)
time.sleep(900)
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(python(program), start_new_session=True, **pipes) as parent:
        try:
            child = int(parent.stdout.readline())
            platform.halted = True
            platform.announce()
            assert parent.stdout.readline() == b"control\n"
            count = len(reports())
            until(lambda: len(reports()) > count)
            assert not any(each.node.halts for each in reports()) and reports()[-1].driver.duties
            os.kill(child, signal.SIGCONT)
            until(lambda: reports()[-1].node.halts == ("eviction",))
            assert "restored" not in then or parent.stdout.readline() == b"control\n"
        finally:
            os.killpg(parent.pid, signal.SIGKILL)


def test_an_idle_child_s_close_puts_it_on_control(platform):
    platform.block_us = 3600 * SECOND_US
    program = "if not os.fork(): os._exit(not node.close(90))\nassert not os.wait()[1]"
    assert run(PRINT + CONNECT + program).stdout.split()[-1] == "control"


@pytest.mark.parametrize("opts_out", [False, True])
def test_a_child_whose_on_flip_waits_for_its_parent_s_loop_is_on_treatment_and_says_so(platform, opts_out):
    """That loop does not run in the child. Only the app can say that the child does not use the setting."""
    platform.block_us = 3600 * SECOND_US
    program = f"""
import asyncio
async def main():
    async def apply(arm):
        setting["arm"] = arm
    def flip(_, arm, __):
        if os.getpid() == parent or not {opts_out}:
            return asyncio.run_coroutine_threadsafe(apply(arm), loop)
    loop, parent, setting = asyncio.get_running_loop(), os.getpid(), dict()
    node = switchback.connect("cache-01", on_flip=flip, shared=False)
    assert await node.wait_ready_async(90)
    if not os.fork():
        print(node.close(90 if {opts_out} else 1), setting["arm"], flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    os.wait()
    assert await node.close_async(90)
    print(setting["arm"])
asyncio.run(main())
"""
    assert run(program).stdout.split() == [str(opts_out), "treatment", "control"]


FROZEN_CHILD = """
if not (child := os.fork()):
    signal.raise_signal(signal.SIGSTOP)
    os._exit(0)
os.waitpid(child, os.WUNTRACED)
"""


def test_a_parent_stays_open_for_a_frozen_child(platform):
    program = "closed = node.close(1)\nos.kill(child, signal.SIGCONT)\nassert not closed"
    run(PRINT + CONNECT + FROZEN_CHILD + program)


POOL = """
workers = {}
def apply(arm):
    if REPLACES and "treatment" in workers:
        os.kill(workers.pop("treatment"), signal.SIGKILL)
    workers[arm] = os.fork()
    if not workers[arm]:
        OPTS_OUT and node.close()
        time.sleep(900)
"""


@pytest.mark.parametrize(("replaces", "opts_out"), [(False, False), (True, False), (False, True)])
def test_a_parent_owes_control_only_while_a_child_that_on_flip_forked_may_serve_treatment(
    platform, replaces, opts_out
):
    platform.block_us = 3600 * SECOND_US
    program = """
print(node.close(90 if REPLACES or OPTS_OUT else 1))
while "control" not in workers:
    time.sleep(0.01)
for pid in workers.values():
    os.kill(pid, signal.SIGKILL)
assert node.close(90)
"""
    result = run(f"REPLACES, OPTS_OUT = {replaces}, {opts_out}" + POOL + CONNECT + program)
    assert result.stdout == f"{replaces or opts_out}\n"


@pytest.mark.parametrize("how", ["its parent ends", "on_flip forks it"])
def test_somebody_owes_control_for_every_child_on_treatment(platform, how):
    platform.block_us = 3600 * SECOND_US
    fork = "if not os.fork(): os.close(1); os.close(2); signal.raise_signal(signal.SIGSTOP)\n"
    setup, rest = PRINT, fork + "os.waitpid(-1, os.WUNTRACED)"
    if how == "on_flip forks it":
        setup, rest = f"def apply(arm):\n if arm == 'control': return\n {fork}", "node.close(5); os._exit(0)"
    with subprocess.Popen(python(setup + CONNECT + rest), start_new_session=True) as parent:
        parent.wait(120)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(parent.pid, signal.SIGKILL)
    assert any(
        decode_batch([*each.batches.values()][-1]).cache.driver.duties for each in platform.streams.values()
    )


@pytest.mark.parametrize("child_lives", [True, False])
def test_the_adopter_of_a_killed_parent_owes_control_for_its_children(platform, child_lives):
    platform.block_us = 3600 * SECOND_US
    setup = f"def apply(arm): os.fork() or os._exit({child_lives} and len(os.read(0, 1)))\n"
    rest = f"{child_lives} or os.wait()\nsignal.raise_signal(signal.SIGKILL)"
    with subprocess.Popen(python(setup + CONNECT + rest), stdin=subprocess.PIPE) as parent:
        parent.wait(120)
        (stream,) = platform.streams.values()
        with switchback.connect("cache-01"):
            until(lambda: stream.close)
    report = decode_batch([*stream.batches.values()][-1]).cache
    duties = report.driver.duties if report and report.driver.finished else ()
    assert [duty.experiment for duty in duties] == ["eviction"] * child_lives


def test_a_parent_whose_idle_workers_outlive_it_leaves_no_duty(platform):
    platform.block_us = 3600 * SECOND_US
    program = """
switchback.node.stream.CHILDREN_WAIT_S = 90
ended, ending = os.pipe()
for _ in range(2):
    if not os.fork():
        os.close(ending)
        sys.exit(len(os.read(ended, 1)))
"""
    run(PRINT + CONNECT + program)
    last = [decode_batch([*each.batches.values()][-1]).cache.driver for each in platform.streams.values()]
    assert [(each.finished, each.duties) for each in last] == [(True, ())] * 3


def test_a_cache_follows_the_schedule_all_through_a_slow_exit_handler(platform):
    platform.pattern = b"\0\1"
    program = """
import atexit, queue
calls = queue.Queue()
atexit.register(lambda: [calls.get(timeout=30) for _ in range(calls.qsize() + 2)] and print("flipped"))
switchback.connect("cache-01", role="cache", on_flip=lambda *call: calls.put(call), shared=False)
"""
    assert (run(program).stdout, closes(platform)) == ("flipped\n", [Close()])


def test_a_neighbour_that_closes_changes_nothing_here(platform):
    platform.block_us, calls = 3600 * SECOND_US, []
    with switchback.connect("cache-01", on_flip=lambda _, arm, __: calls.append(arm), shared=False) as node:
        assert node.wait_ready(90)
        with switchback.connect("cache-01", on_flip=lambda *_: None, shared=False) as neighbour:
            assert neighbour.wait_ready(90)
        assert node.flush(90) and (node.begin().arm("eviction"), calls) == ("treatment", ["treatment"])


def test_an_idle_child_s_thread_takes_no_signal_that_the_child_has_blocked(platform):
    platform.pattern = b"\0"
    program = """
if not os.fork():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    os.kill(os.getpid(), signal.SIGUSR1)
    print(signal.sigwait([signal.SIGUSR1]) == signal.SIGUSR1, flush=True)
    os._exit(0)
os.wait()
"""
    assert run("def apply(arm): pass" + CONNECT + program).stdout == "True\n"
