"""What only Python's client has: forks, exits, tokens and narrower types."""

import re
import signal
import socket
import struct
import sys
from contextlib import closing
from http.client import HTTPConnection
from subprocess import PIPE

import pytest
from msgspec.structs import replace

from switchback.relay.files import ORPHAN_SUFFIX
from switchback.wire.caller_keys import caller_key, token_hash
from switchback.wire.stamp import Status
from tests.node.processes import python
from tests.relay.machine import duties, receipts, told
from tests.waiting import until

CONNECT = """
del os.environ["SWITCHBACK_CONFIG"]
import switchback.node.sdk
switchback.node.sdk.WELCOME_WAIT_S *= 90
node = switchback.connect("cache-01", metric_types={"rough": "float32"})
assert node.wait_ready(90)
"""


def test_a_forked_child_has_its_arm_at_once_and_is_a_client_only_if_it_uses_the_node(machine, platform):
    program = """
for number in range(0, 60, 2):
    inherited = node.begin()
    node.begin().record(n=number)
    if not (pid := os.fork()):
        inherited.record(n=number + 1) if number % 4 else node.begin().record(n=number + 1)
        os._exit(0)
    os.waitpid(pid, 0)
if not (pid := os.fork()):
    os.kill(os.getpid(), signal.SIGKILL)
os.waitpid(pid, 0)
"""
    assert machine.start(*python(CONNECT + program)).wait() == 0
    until(lambda: len(told(platform, "clients")) == 2 * 31 and not machine.files())
    assert platform.values() == list(range(60)) and not told(platform, "deaths")
    assert all(row.stamps[0].status is Status.CONFIRMED for row in platform.rows())


@pytest.mark.parametrize(
    ("ending", "status", "deaths"),
    [
        ("os.kill(os.getpid(), signal.SIGTERM); time.sleep(60)", -signal.SIGTERM, 0),
        ("os.execv('/bin/true', ['true'])", 0, 0),
        ("os._exit(3)", 3, 1),
        ("sys.exit(3)", 3, 1),
        ("with node: 1 / 0", 1, 1),
    ],
)
def test_the_ends_that_only_python_has(machine, platform, ending, status, deaths):
    assert machine.start(*python(f"{CONNECT}node.begin().record(n=1)\n{ending}")).wait() == status
    until(lambda: told(platform, "clients") and not machine.files())
    machine.stop_relay()
    assert (platform.values(), len(told(platform, "deaths"))) == ([1], deaths)


def test_a_halt_waits_for_a_child_that_on_flip_forked_after_its_parent_is_killed(machine, platform):
    program = """
def on_flip(*_):
    if not os.fork():
        os.read(0, 1)
        os._exit(0)
assert switchback.connect("cache-01", on_flip=on_flip, shared=False).wait_ready(90)
signal.raise_signal(signal.SIGKILL)
"""
    app = machine.start(*python(program), stdin=PIPE)
    until(lambda: told(platform, "deaths") and [each.suffix for each in machine.files()] == [ORPHAN_SUFFIX])
    platform.halted = True
    platform.announce()
    (stream,) = platform.streams.values()
    until(lambda before=stream.next_seq: stream.next_seq > before + 8)
    assert duties(platform) == ["eviction"] and not receipts(platform)
    app.stdin.close()
    until(lambda: receipts(platform) == ("eviction",) and not machine.files())


def test_a_halt_waits_for_a_child_that_was_forked_on_treatment(machine, platform):
    """The child stands still before it can say anything."""
    program = """
os.register_at_fork(after_in_child=input)
import switchback
node = switchback.connect("cache-01", on_flip=lambda _, arm, __: print(arm, flush=True), shared=False)
assert node.wait_ready(90)
if os.fork():
    print("forked", flush=True)
    os.wait()
else:
    input()
"""
    app = machine.start(sys.executable, "-c", "import os\n" + program, stdin=PIPE, stdout=PIPE)
    until(lambda: app.stdout.readline() == "forked\n")
    platform.halted = True
    platform.announce()
    assert app.stdout.readline() == "control\n"
    (stream,) = platform.streams.values()
    until(lambda before=stream.next_seq: stream.next_seq > before + 8)
    assert duties(platform) == ["eviction"] and not receipts(platform)
    print(file=app.stdin, flush=True)
    assert app.stdout.readline() == "control\n"
    until(lambda: receipts(platform) == ("eviction",))


def test_the_middleware_has_the_keys_of_its_callers(machine, platform):
    platform.grant = lambda stream, usual=platform.grant: replace(usual(stream), caller_keys=(b"key",))
    keys = b"key", caller_key("cache-01", token_hash("token"))  # The second is the relay's own.
    assert machine.start(*python(f"{CONNECT}assert node.caller_keys == {keys}")).wait() == 0


def test_it_knows_fleet_time_merges_tokens_and_rounds_as_asked(machine, platform):
    program = """
assert abs(node.now().low_us - time.time() * 1e6) < 5e6
request = node.begin()
request.merge(b"")
request.record(rough=0.1, exact=0.1)
assert node.close(90)
"""
    assert machine.start(*python(CONNECT + program)).wait() == 0
    (row,) = platform.rows()
    assert row.values == {"rough": struct.unpack("f", struct.pack("f", 0.1))[0], "exact": 0.1}
    assert row.stamps[0].status is Status.MIXED


def test_a_cache_keeps_a_stream_of_its_own(machine, platform):
    program = "assert switchback.connect('cache-01', role='cache').wait_ready(90)"
    assert machine.start(*python(program)).wait() == 0
    assert [stream.hello.role for stream in platform.streams.values()] == ["cache"]


def test_recycled_gunicorn_workers_under_the_middleware_confirm_and_count_every_request(
    machine, platform, tmp_path
):
    (tmp_path / "shop.py").write_text(f"""
import os, switchback
from switchback.agent.middleware import WsgiMiddleware, current
{CONNECT}
def plain(environ, start_response):
    start_response("200 OK", [])
    return [current().baggage().encode()]
app = WsgiMiddleware(plain, node)
""")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        options = (
            "--preload",
            "--workers=2",
            "--max-requests=10",
            "--no-control-socket",
            f"--bind=fd://{listener.fileno()}",
        )
        master = machine.start(
            sys.executable, "-m", "gunicorn", "shop:app", *options, cwd=tmp_path, pass_fds=[listener.fileno()]
        )
        for _ in range(60):
            with closing(HTTPConnection(*listener.getsockname())) as connection:
                connection.request("GET", "/")
                assert re.fullmatch(rb"switchback\.cache-01=[\w-]{15,}", connection.getresponse().read())
    until(lambda: len(platform.rows()) == 60)
    master.terminate()
    assert master.wait() == 0
    until(lambda: not machine.files())
    machine.stop_relay()
    assert all(row.stamps[0].status is Status.CONFIRMED for row in platform.rows())
    assert not told(platform, "deaths") and len(platform.streams) == 1


def test_a_bus_error_in_the_apps_own_file_still_ends_it(machine, tmp_path):
    program = f"""
import mmap, resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
file = open("{tmp_path}/own", "w+b")
file.truncate(8)
memory = mmap.mmap(file.fileno(), 8)
file.truncate(0)
memory[0]"""
    assert machine.start(*python(CONNECT + program)).wait() == -signal.SIGBUS


@pytest.mark.parametrize(("is_first", "status"), [(True, 0), (False, -signal.SIGBUS)])
def test_it_outlives_a_truncation_if_the_apps_own_handler_came_first(machine, platform, is_first, status):
    """Either way the loss is declared."""
    handler = "import faulthandler; faulthandler.enable()\n"
    program = f"""
import glob, resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
print(flush=True)
input()
os.truncate(glob.glob("{machine.folder}/clients/*")[0], 0)
node.begin().record(n=1)
node.close(0.1)"""
    start = handler + CONNECT if is_first else CONNECT + handler
    app = machine.start(*python(start + program), stdin=PIPE, stdout=PIPE)
    app.stdout.readline()
    machine.stop_relay()  # Its next table would make the file long again.
    app.communicate("\n")
    assert app.returncode == status
    machine.start_relay()
    until(lambda: told(platform, "dropped"))
