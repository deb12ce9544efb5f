"""A daemon closes all that it inherits. Whatever it opens under those numbers is its own."""

import signal
from subprocess import PIPE

import pytest

from switchback.wire.stamp import Status
from tests.node.processes import python
from tests.relay.machine import told
from tests.relay.test_python_client import CONNECT
from tests.waiting import until

FORKS = {
    "one fork": "os.fork() and wait()",
    "two forks": "os.fork() and wait(); os.closerange(3, 1024); os.fork() and wait()",
    "a fork in C": "ctypes.PyDLL(None).fork() and wait()",
}
DAEMON = """
import ctypes, socket
def wait():
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
node.begin().record(n=0)
assert node.flush(90)
{forks}
os.closerange(3, 1024)
{opens}
node.begin().record(n=1)
assert node.flush(90)
"""
SOCKETS = """
pairs = [socket.socketpair() for _ in range(30)]
for one, other in pairs:
    one.sendall(b"from one"), other.sendall(b"from the other")
"""
READS_THEM = """
node.close()
for one, other in pairs:
    assert [each.recv(99, socket.MSG_DONTWAIT) for each in (other, one)] == [b"from one", b"from the other"]
"""


@pytest.fixture(params=["relayed", "direct"])
def connecting(request):
    return CONNECT.replace("CONFIG", "RELAY") if request.param == "direct" else CONNECT


@pytest.fixture
def language():
    return "python"


@pytest.mark.parametrize("forks", FORKS)
def test_its_sockets_are_neither_read_nor_closed(machine, platform, connecting, forks):
    program = connecting + DAEMON.format(forks=FORKS[forks], opens=SOCKETS) + READS_THEM
    assert machine.start(*python(program)).wait() == 0
    assert platform.values() == [0, 1]
    assert connecting != CONNECT or all(row.stamps[0].status is Status.CONFIRMED for row in platform.rows())


@pytest.mark.parametrize("forks", FORKS)
def test_files_that_it_leaves_open_are_flushed_at_its_end(machine, connecting, forks, tmp_path):
    (folder := tmp_path / "files").mkdir()
    opens = f"files = [open(f'{folder}/{{n}}', 'w') for n in range(60)]; [f.write('all') for f in files]"
    assert machine.start(*python(connecting + DAEMON.format(forks=FORKS[forks], opens=opens))).wait() == 0
    assert [each.read_text() for each in folder.iterdir()] == ["all"] * 60


def test_a_child_that_never_uses_the_node_is_nothing_to_a_stalled_relay(machine, platform):
    program = """
print(flush=True), input()
if not (pid := os.fork()):
    names = os.listdir("/proc/self/fd")
    links = [os.path.realpath(f"/proc/self/fd/{name}") for name in names]
    print(sum("socket" in each for each in links), flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
os.waitpid(pid, 0), input()
node.begin().record(n=1)
"""
    process = machine.start(*python(CONNECT + program), stdin=PIPE, stdout=PIPE)
    process.stdout.readline()
    machine.stop_relay(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert int(process.stdout.readline()) == 2  # The pair that wakes its parent's loop.
    machine.relay.send_signal(signal.SIGCONT)
    process.communicate("\n")
    until(lambda: len(told(platform, "clients")) == 2 and not machine.files())
    assert platform.values() == [1] and not told(platform, "dropped")
