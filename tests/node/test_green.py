"""The SDK beside gevent and eventlet. test_app_servers.py has their servers."""

import signal

import msgspec
import pytest

from switchback.config import load_config
from tests.node.processes import run

PATCHES = {
    "gevent": "from gevent import monkey; monkey.patch_all()\n",
    "eventlet": "import eventlet; eventlet.monkey_patch()\n",
}
pytestmark = pytest.mark.parametrize("library", PATCHES)


def test_on_flip_runs_on_the_app_s_thread_and_waiting_lets_others_run(platform, tmp_path, library):
    platform.pattern, config = b"\1", load_config()
    by_name = (config.ingest[0].replace("127.0.0.1", "localhost"),)
    (tmp_path / "client.toml").write_bytes(
        msgspec.toml.encode(msgspec.structs.replace(config, ingest=by_name))
    )
    program = """
import threading
calls = []
def on_flip(experiment, arm, settings):
    calls.append((arm, threading.get_native_id()))
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(30) and node.close(30)
assert calls == [("treatment", os.getpid()), ("control", os.getpid())]
"""
    run(PATCHES[library] + program)


def test_an_unhandled_signal_still_closes_the_stream(platform, library):
    platform.pattern = b"\1"
    program = """
import signal, time
def on_flip(experiment, arm, settings):
    time.sleep(0.01)
    os.write(1, f"{arm} ".encode())
node = switchback.connect("cache-01", on_flip=on_flip, shared=False)
assert node.wait_ready(30)
os.kill(os.getpid(), signal.SIGTERM)
time.sleep(60)
"""
    assert run(PATCHES[library] + program, -signal.SIGTERM).stdout == "treatment "
    assert all(stream.close for stream in platform.streams.values())


def test_a_forked_child_that_begins_no_request_follows_on_flip_too(platform, library):
    platform.pattern = b"\1"
    program = """
calls = []
node = switchback.connect("cache-01", on_flip=lambda *_: calls.append(os.getpid()), shared=False)
assert node.wait_ready(30)
if not (pid := os.fork()):
    end_s = time.monotonic() + 30
    while os.getpid() not in calls and time.monotonic() < end_s:
        time.sleep(0.01)
    os._exit(os.getpid() not in calls)
assert os.waitpid(pid, 0)[1] == 0
"""
    run(PATCHES[library] + program)


def test_a_warning_while_the_app_is_logging_stalls_nobody(platform, library):
    program = """
import logging
handler = logging.StreamHandler()
logging.getLogger().addHandler(handler)
node = switchback.connect("cache-01")
assert node.wait_ready(30)
with handler.lock:
    node.begin().record(n="text")
    node.flush(3)
node.begin().record(n=1)
assert node.flush(30)
"""
    # With httpx2 installed, eventlet prints a traceback of its own as it patches, even in an empty program.
    result = run(PATCHES[library] + "os.write(2, b'PATCHED')" + program)
    said = result.stderr.partition("PATCHED")[2]
    assert "is not a number" in said and "Traceback" not in said
