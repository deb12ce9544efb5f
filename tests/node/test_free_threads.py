"""The SDK on a Python that has no GIL."""

import subprocess
from pathlib import Path

import pytest

from tests.node.test_unrecorded import unrecorded

ROOT = Path(__file__).parents[2]
PYTHON = ROOT / ".venv/free-threaded/bin/python"
THREADS, EACH = 8, 20_000
PROGRAM = f"""
import sys, threading, switchback, switchback.agent.middleware
node = switchback.connect("cache-01", on_flip=lambda *_: None, shared=False)
assert node.wait_ready(90) and not sys._is_gil_enabled()
def serve(first):
    for number in range(first, first + {EACH}):
        request = node.begin()
        request.arm("eviction"), request.settings("eviction")
        request.label(route=number % 7)
        request.record(n=number, **{{f"m{{number % 1500}}": 1}} if number % 20 == 0 else {{}})
        node.begin().discard()
        if number % 1000 == 0:
            node.stats()
threads = [threading.Thread(target=serve, args=(index * {EACH},)) for index in range({THREADS})]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
assert node.close(90)
"""


def test_the_gil_stays_off_and_every_thread_s_requests_count_once(platform):
    result = subprocess.run(
        [PYTHON, "-W", "error", "-c", PROGRAM], capture_output=True, text=True, timeout=300
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert sorted(platform.values()) == list(range(THREADS * EACH)) and not unrecorded(platform)


VISITS = """
import sys, threading, switchback
from switchback.agent.middleware import WsgiMiddleware, current
node = switchback.connect("cache-01")
assert node.wait_ready(90)
latest = []
def app(environ, start_response):
    latest[:] = [current()]
    current().metrics["n"] = environ["n"]
    start_response("200 OK", [("Content-Length", "2")])
    return (list, iter)[environ["n"] % 2]([current().baggage()[:2].encode()])
def serve(first, wrapped=WsgiMiddleware(app, node)):
    for number in range(first, 8000, 4):
        list(wrapped({"n": number, "HTTP_BAGGAGE": latest and latest[0].baggage()}, lambda *_: None))
        latest[0].metrics |= {"other": 1}
threads = [threading.Thread(target=serve, args=(index,)) for index in range(4)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
assert node.close(90) and not sys._is_gil_enabled()
"""


def test_threads_that_use_each_other_s_visits_count_each_once(platform):
    result = subprocess.run([PYTHON, "-c", VISITS], capture_output=True, text=True, timeout=300)
    assert (result.returncode, result.stderr) == (0, "")
    assert sorted(platform.values()) == list(range(8000))


FORKS = """
import os, select, signal, threading, switchback
node = switchback.connect("cache-01")
assert node.wait_ready(90)
def serve():
    while True:
        {work}
for _ in range(4):
    threading.Thread(target=serve, daemon=True).start()
for number in range(100):
    ended, held = os.pipe()
    if not (pid := os.fork()):
        node.begin().record(n=number)
        os._exit(0)
    os.close(held)
    if not select.select([ended], [], [], 60)[0]:
        os.kill(pid, signal.SIGKILL)
    assert os.waitpid(pid, 0)[1] == 0
"""


@pytest.mark.parametrize("work", ['node.peek().arm("eviction")', "node.open_requests.new_words(())"])
def test_a_child_that_is_forked_while_other_threads_serve_does_not_wait_for_them(platform, work):
    program = FORKS.format(work=work)
    result = subprocess.run([PYTHON, "-c", program], capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    assert sorted(platform.values()) == list(range(100))
