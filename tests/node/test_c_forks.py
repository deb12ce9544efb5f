"""C code may fork without Python's hooks. An app with one thread can, and so can one that has a node."""

import pytest

from tests.node.processes import run

FORK = """
import ctypes, functools, operator, select
from switchback.node import unpatched
from switchback.node.process import process
node = switchback.connect("cache-01")
assert node.wait_ready(90)
loop = process.runtime().loop

def compute():
    end = time.monotonic() + 0.2
    while time.monotonic() < end:
        pass

def fork():
    '''No instruction runs between the two calls, so a thread that asks for the GIL is still asking.'''
    calls = functools.partial(ctypes.PyDLL(None).usleep, 30_000), ctypes.{library}(None).fork
    return list(map(operator.call, calls))[1]

def expect_exit(pid):
    if not select.select([os.pidfd_open(pid)], [], [], 60)[0]:
        os.kill(pid, 9)
    assert os.waitpid(pid, 0)[1] == 0, "the child hung"
"""
LIBRARIES = pytest.mark.parametrize("library", ["PyDLL", "CDLL"], ids=["with the GIL", "without the GIL"])


@LIBRARIES
@pytest.mark.parametrize("start", ["loop.call_soon_threadsafe", "unpatched.start_thread"])
def test_a_child_does_not_wait_for_a_thread_that_only_its_parent_has(platform, library, start):
    program = f"""
for number in range(5):
    {start}(compute)
    if not (pid := fork()):
        node.begin().record(n=number)
        os._exit(0)
    expect_exit(pid)
"""
    run(FORK.format(library=library) + program)
    assert platform.values() == list(range(5))


@LIBRARIES
def test_a_thread_that_is_stuck_does_not_stop_a_fork(platform, library):
    program = """
unpatched.start_thread(lambda: time.sleep(900))
if not (pid := fork()):
    os._exit(0)
expect_exit(pid)
node.begin().record(n=1)
assert node.flush(90)
"""
    run(FORK.format(library=library) + program)
    assert platform.values() == [1]


def test_a_pause_of_the_process_does_not_use_up_a_fork_s_wait(platform):
    program = """
(began, beginning), done = os.pipe(), []
pausing = f"read _; sleep 0.2; kill -STOP {os.getpid()}; sleep 2.2; kill -CONT {os.getpid()}; sleep 0.1"
pauser = subprocess.Popen(["sh", "-c", pausing], stdin=began)
unpatched.start_thread(lambda: (os.close(beginning), pauser.wait(), done.append(True)))
if not (pid := fork()):
    os._exit(not done)
expect_exit(pid)
"""
    run(FORK.format(library="CDLL") + program)
