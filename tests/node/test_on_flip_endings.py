"""Control comes back however a process with `on_flip` ends or forks, and ending never hangs the app."""

import contextlib
import os
import signal
import stat
import subprocess
import textwrap

import pytest

from switchback.wire.messages import Close
from tests.node.processes import python, run
from tests.waiting import until

CONNECT = """
def on_flip(experiment, arm, settings):
    apply(arm)
node = switchback.connect("cache-01", on_flip=on_flip)
assert node.wait_ready(90)
"""
PRINT = "def apply(arm): os.write(1, f'{arm} '.encode())\n"


@pytest.fixture(autouse=True)
def always_treatment(platform):
    platform.pattern = b"\1"


def closes(platform):
    return [stream.close for stream in list(platform.streams.values())]


def test_sigterm_lets_the_main_thread_give_up_a_lock_that_on_flip_needs(platform):
    setup = """
import threading
lock = threading.Lock()
def apply(arm):
    with lock:
        os.write(1, f"{arm} ".encode())
"""
    program = "with lock:\n signal.raise_signal(signal.SIGTERM)\n time.sleep(0.01)\ntime.sleep(900)"
    assert run(setup + CONNECT + program, -signal.SIGTERM).stdout == "treatment control "
    assert closes(platform) == [Close()]


def test_sigterm_stops_the_main_thread_on_the_spot_if_on_flip_does_not_need_it(platform):
    patient = "import switchback.node.exits\nswitchback.node.exits.RESTORE_WAIT_S = 60\n"
    program = "signal.raise_signal(signal.SIGTERM)\nos.write(1, b'after')"
    assert run(patient + PRINT + CONNECT + program, -signal.SIGTERM).stdout == "treatment control "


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
    "call", ["asyncio.run(asyncio.to_thread(write, arm))", "pool.submit(write, arm).result()"]
)
def test_an_ordinary_exit_can_run_an_on_flip_that_uses_a_pool(platform, call):
    setup = f"""
import asyncio, concurrent.futures
pool = concurrent.futures.ThreadPoolExecutor()
def write(arm): os.write(1, f"{{arm}} ".encode())
def apply(arm): {call}
"""
    result = run(setup + CONNECT)
    assert (result.stdout, result.stderr, closes(platform)) == ("treatment control ", "", [Close()])


@pytest.mark.parametrize(
    "start", ["threading.Thread(target=work).start()", "concurrent.futures.ThreadPoolExecutor().submit(work)"]
)
def test_a_program_that_goes_on_in_another_thread_keeps_its_arm(platform, start):
    program = f"""
import concurrent.futures, threading
def work():
    while not concurrent.futures.thread._shutdown:
        time.sleep(0.01)
    os.write(1, f"still-{{node.begin().arm('eviction')}} ".encode())
{start}
"""
    assert run(PRINT + CONNECT + program).stdout == "treatment still-treatment control "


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
    assert (result.stdout, result.stderr) == ("treatment control ", "")
    assert (sorted(platform.values()), closes(platform)) == (list(range(101)), [Close(), Close()])
    assert not list(spools.glob("*/*/*"))


def test_an_on_flip_that_needs_the_app_s_own_loop_restores_control_at_an_ordinary_exit(platform):
    program = """
import asyncio, switchback.node.process
switchback.node.process.EXIT_TIMEOUT_S = 1
async def main():
    loop = asyncio.get_running_loop()
    async def write(arm): os.write(1, f"{arm} ".encode())
    def on_flip(_, arm, __): asyncio.run_coroutine_threadsafe(write(arm), loop).result()
    assert await switchback.connect("cache-01", on_flip=on_flip).wait_ready_async(90)
asyncio.run(main())
"""
    assert run(program).stdout == "treatment control "


ON_THE_LOOP = """
import asyncio
async def write(arm): os.write(1, f"{arm} ".encode())
def on_flip(_, arm, __): asyncio.run_coroutine_threadsafe(write(arm), loop).result()
async def main():
    global loop, node
    loop = asyncio.get_running_loop()
    node = node or switchback.connect("cache-01", on_flip=on_flip)
    while not node.begin().arm("eviction") == "treatment":
        await asyncio.sleep(0.01)
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
node = None
"""


def test_a_program_that_goes_on_in_another_loop_gets_its_arm_back(platform):
    result = run(ON_THE_LOOP + "asyncio.run(main())\nasyncio.run(main())")
    assert (result.stdout, result.stderr, closes(platform)) == ("treatment control " * 2, "", [Close()])


def test_the_end_of_a_loop_that_on_flip_does_not_use_changes_nothing(platform):
    program = "async def main():\n" + textwrap.indent(CONNECT, " ") + " return node\n"
    program += "import asyncio\napply(asyncio.run(main()).begin().arm('eviction'))"
    assert run(PRINT + program).stdout == "treatment treatment control "


def test_the_end_of_a_loop_that_on_flip_runs_for_one_call_changes_nothing(platform):
    setup = """
import asyncio, queue, threading
def apply(arm):
    async def serve():
        started.put((asyncio.get_running_loop(), done := asyncio.Event()))
        await done.wait()
        os.write(1, f"{arm} ".encode())
    started = queue.Queue()
    (thread := threading.Thread(target=asyncio.run, args=(serve(),), daemon=True)).start()
    loop, done = started.get()
    loop.call_soon_threadsafe(done.set)
    thread.join()
"""
    assert run(setup + CONNECT.replace("90", "20")).stdout == "treatment control "


@pytest.mark.xfail(strict=True, reason="a loop that is closed by hand runs no hook")
def test_an_on_flip_that_needs_a_loop_which_the_app_closes_by_hand_restores_control(platform):
    program = """
import switchback.node.process
switchback.node.process.EXIT_TIMEOUT_S = 1
loop = asyncio.new_event_loop()
loop.run_until_complete(main())
loop.close()
"""
    assert run(ON_THE_LOOP + program).stdout == "treatment control "


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="asyncio.run cancels the task before the hook")
def test_an_on_flip_that_needs_a_long_lived_task_of_the_app_s_loop_restores_control(platform):
    program = """
import asyncio, switchback.node.process
switchback.node.process.EXIT_TIMEOUT_S = 1
async def main():
    loop, jobs = asyncio.get_running_loop(), asyncio.Queue()
    async def work():
        while True:
            os.write(1, f"{await jobs.get()} ".encode())
            jobs.task_done()
    async def write(arm):
        jobs.put_nowait(arm)
        await jobs.join()
    def on_flip(_, arm, __): asyncio.run_coroutine_threadsafe(write(arm), loop).result()
    worker = asyncio.create_task(work())
    assert await switchback.connect("cache-01", on_flip=on_flip).wait_ready_async(90)
asyncio.run(main())
"""
    assert run(program).stdout == "treatment control "


CHILD = """
setting = {}
def on_flip(experiment, arm, settings):
    setting["arm"] = arm
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(90)
print(flush=True)
input()
if not os.fork():
    last, end_s = None, time.monotonic() + 60
    while last != "control" and time.monotonic() < end_s:
        if last != (last := setting["arm"]):
            print(last, flush=True)
        time.sleep(0.01)
    os._exit(0)
os.wait()
"""


@pytest.mark.parametrize("cause", ["halt", "end", "outage"])
def test_a_child_that_begins_no_request_still_leaves_the_treatment_that_it_was_born_with(platform, cause):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(python(CHILD), start_new_session=True, **pipes) as parent:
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


def test_a_brief_child_and_one_that_on_flip_forks_call_nothing(platform):
    setup = """
import switchback.node.sdk
def apply(arm):
    os.write(1, f"{arm} ".encode())
    if arm == "treatment":
        if not (pid := os.fork()):
            time.sleep(3 * switchback.node.sdk.BRIEF_CHILD_S)
            os._exit(0)
        os.waitpid(pid, 0)
"""
    program = "switchback.node.sdk.BRIEF_CHILD_S = 60\nif os.fork():\n os.wait()"
    assert run(setup + CONNECT + program).stdout == "treatment control "
    assert len(platform.streams) == 1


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


POOL = """
import concurrent.futures, threading
pool = concurrent.futures.ThreadPoolExecutor()
def apply(arm): pool.submit(os.write, 1, f"{arm} ".encode()).result()
def outlive():
    while not concurrent.futures.thread._shutdown:
        time.sleep(0.01)
"""
LOCK = """
import threading
lock = threading.Lock()
def apply(arm):
    with lock:
        os.write(1, f"{arm} ".encode())
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="on_flip cannot run, or the SDK sees no exit")
@pytest.mark.parametrize(
    ("setup", "ending"),
    [
        (POOL, "threading.Thread(target=outlive).start()"),
        (LOCK, "with lock: os._exit(0)"),
        (PRINT + "from os import _exit\n", "_exit(0)"),
    ],
    ids=["a pool after the main thread", "os._exit under its lock", "_exit imported before connect"],
)
def test_an_exit_that_takes_away_what_on_flip_needs_restores_control(platform, setup, ending):
    impatient = "import switchback.node.process\nswitchback.node.process.EXIT_TIMEOUT_S = 1\n"
    assert run(impatient + setup + CONNECT + ending).stdout == "treatment control "
