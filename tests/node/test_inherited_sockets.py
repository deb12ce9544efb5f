"""A forked child calls `on_flip` too, perhaps on a connection that it shares with its parent."""

import contextlib
import os
import select
import signal
import socket
import subprocess

import pytest

from tests.node.processes import python

PROGRAM = """
import socket
cache = socket.socket(fileno={descriptor})
def ask(line):
    cache.sendall(line.encode())
    cache.recv(1)
node = switchback.connect("cache-01", on_flip=lambda _, arm, __: arm == "treatment" and ask("f"))
assert node.wait_ready(90)
if not os.fork():
    time.sleep(900)
{then}
"""


@contextlib.contextmanager
def cache_of(program, platform):
    platform.pattern = b"\0"
    ours, theirs = socket.socketpair()
    ours.settimeout(90)
    command = python(program.format(descriptor=theirs.fileno()))
    options = {"pass_fds": [theirs.fileno()], "stdout": subprocess.PIPE, "start_new_session": True}
    with ours, theirs, subprocess.Popen(command, **options) as parent:
        try:
            parent.stdout.readline()
            platform.pattern = b"\1"
            platform.announce()
            yield ours
        finally:
            os.killpg(parent.pid, signal.SIGKILL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both call it at the same flip")
def test_a_parent_and_its_child_take_turns_on_a_connection_that_on_flip_uses(platform):
    with cache_of(PROGRAM.replace("{then}", "print(flush=True)\ntime.sleep(900)"), platform) as cache:
        assert cache.recv(1) == b"f"
        assert not select.select([cache], [], [], 30)[0]
        cache.sendall(b"+")
        assert cache.recv(1) == b"f"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the app's own lock holds in one process only")
def test_an_idle_child_leaves_alone_a_connection_on_which_the_app_awaits_a_reply(platform):
    program = PROGRAM.replace(
        "def ask(line):\n", "import threading\nlock = threading.Lock()\ndef ask(line):\n  with lock:\n"
    )
    program = program.replace(
        "{then}", "with lock:\n cache.sendall(b'a')\n print(flush=True)\n cache.recv(1)"
    )
    with cache_of(program, platform) as cache:
        assert cache.recv(1) == b"a"
        assert not select.select([cache], [], [], 30)[0]
