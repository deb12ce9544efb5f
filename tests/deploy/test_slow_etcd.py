"""etcd on three slow disks. This file is also the program that runs in the sandbox."""

import sys
from contextlib import suppress
from pathlib import Path

import pytest

from switchback.errors import UnavailableError
from tests.deploy.repeating import each_run
from verification.harness import etcd, sandbox
from verification.harness.servers import Servers


def takes_a_write(folder):
    servers = Servers(folder)
    servers.use_disks_that_can_slow()
    servers.boot()
    with servers.slow_disks(8000, *servers.names), suppress(UnavailableError):
        return bool(etcd.call(servers, "s1", "kv/put", 30, key=etcd.encoded("any")))
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd's own timeouts are fixed when it starts.")
def test_etcd_takes_writes_while_every_sync_takes_eight_seconds(tmp_path):
    for printed in each_run("tests.deploy.test_slow_etcd", tmp_path):
        assert printed == "True"


if __name__ == "__main__":
    sandbox.set_up()
    print(takes_a_write(Path(sys.argv[1])))
