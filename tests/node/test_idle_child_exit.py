"""How long a forked child that never uses the node takes to exit."""

import os
import signal
import subprocess

import pytest

from tests.node.processes import python
from tests.waiting import until

PROGRAM = """
node = switchback.connect("cache-01", on_flip=lambda *_: None, shared=False)
node.wait_ready(90)
if not os.fork():
    input()
    os._exit(0)
os.wait()
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it waits to close its own stream")
def test_an_idle_child_exits_at_once_though_no_server_answers(platform):
    with subprocess.Popen(python(PROGRAM), stdin=subprocess.PIPE, start_new_session=True) as parent:
        try:
            until(lambda: sum(bool(stream.batches) for stream in list(platform.streams.values())) == 2)
            platform.has_owner = lambda: False
            parent.communicate(b"\n", timeout=4)
        finally:
            if parent.returncode is None:
                os.killpg(parent.pid, signal.SIGKILL)
