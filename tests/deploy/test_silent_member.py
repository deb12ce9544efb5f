"""A member's packets vanish, and its seat is vacated. This file is also the program for the sandbox."""

import json
import sys
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import pytest

from switchback.deploy.etcd.vacancy import DEAD_AFTER_S
from switchback.deploy.remote import fetch
from switchback.errors import UnavailableError
from tests.deploy.repeating import each_run
from verification.harness import etcd, network, sandbox
from verification.harness.servers import Servers
from verification.harness.waiting import until

LONGEST_PAUSE_S = 2


def longest_pause_s(folder):
    def leads(name):
        status = etcd.call(servers, name, "maintenance/status")
        return status.get("leader") == status["header"]["member_id"]

    def silent_s():
        view = fetch(servers.bundle(leader).tls(), f"{servers.manifest().server(leader).launcher_url}/view")
        return json.loads(view)["silent_s"].get(dead, 0)

    def commit():
        with suppress(UnavailableError):
            etcd.call(servers, leader, "kv/put", key=etcd.encoded("any"))
            commits_s.append(time.monotonic())
            members = etcd.call(servers, leader, "cluster/member/list")["members"]
            return any(len(member["peerURLs"]) > 1 for member in members)
        return False

    servers = Servers(folder)
    servers.boot()
    leader = until(lambda: next(filter(leads, servers.names), None))
    dead, commits_s = network.others(leader)[0], []
    with network.dropping(network.between([dead], network.others(dead))):
        until(lambda: silent_s() > DEAD_AFTER_S - 3)
        etcd.write(servers, leader, ["fills the leader's socket"], "x" * 1_000_000)
        commits_s.append(time.monotonic())
        until(commit)
    return max(later - earlier for earlier, later in pairwise(commits_s))


def test_etcd_commits_while_a_silent_member_s_seat_is_vacated(tmp_path):
    result = sandbox.run("tests.deploy.test_silent_member", tmp_path)
    result.check_returncode()
    assert float(result.stdout) < LONGEST_PAUSE_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The launcher cannot reach etcd's sockets.")
def test_etcd_commits_while_a_seat_is_vacated_in_a_container(tmp_path):
    for printed in each_run("tests.deploy.test_silent_member", tmp_path, "contained"):
        assert float(printed) < LONGEST_PAUSE_S


if __name__ == "__main__":
    sandbox.set_up()
    if "contained" in sys.argv:
        sandbox.forbid_copying_descriptors()
    print(longest_pause_s(Path(sys.argv[1])))
