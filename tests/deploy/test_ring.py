"""Each of three servers cannot call the next. This file is also the program that runs in the sandbox."""

import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

from switchback.errors import UnavailableError
from tests.deploy.repeating import each_run
from verification.harness import etcd, network, sandbox
from verification.harness.servers import Servers
from verification.harness.waiting import until

RECOVERS_WITHIN_S = 15


def takes_a_write(servers):
    with suppress(UnavailableError):
        return bool(etcd.call(servers, "s1", "kv/put", key=etcd.encoded("any")))
    return False


def tries(servers, for_s):
    end_s = time.monotonic() + for_s
    while time.monotonic() < end_s:
        yield takes_a_write(servers)
        time.sleep(0.1)


def outlasts_a_ring(folder):
    servers = Servers(folder)
    servers.boot()
    until(lambda: takes_a_write(servers))
    time.sleep(3)  # For every member to connect to every other.
    ring = [("s1", "s2"), ("s2", "s3"), ("s3", "s1")]
    with network.dropping([rule for caller, called in ring for rule in network.calls([caller], [called])]):
        list(tries(servers, 8))  # A connection carries data for a moment with no acknowledgement.
        return any(tries(servers, RECOVERS_WITHIN_S))


def test_etcd_takes_writes_though_each_server_cannot_call_the_next(tmp_path):
    result = sandbox.run("tests.deploy.test_ring", tmp_path)
    result.check_returncode()
    assert result.stdout.strip() == "True"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The launcher cannot reach etcd's sockets.")
def test_etcd_outlasts_a_ring_in_a_container(tmp_path):
    for printed in each_run("tests.deploy.test_ring", tmp_path, "contained"):
        assert printed == "True"


if __name__ == "__main__":
    sandbox.set_up()
    if "contained" in sys.argv:
        sandbox.forbid_copying_descriptors()
    print(outlasts_a_ring(Path(sys.argv[1])))
