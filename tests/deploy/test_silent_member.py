"""A member's packets vanish, and its seat is vacated. This file is also the program for the sandbox."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from switchback.deploy.etcd.placeholder_members import DEAD_AFTER_S
from switchback.deploy.remote import fetch
from switchback.errors import UnavailableError
from verification.harness import etcd, network, sandbox
from verification.harness.margins import Limit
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


def vacate_beside_a_blocked_write(folder):
    """A leader that removes a member sends nothing while a write to that one is blocked."""

    def leads(name):
        status = etcd.call(servers, name, "maintenance/status")
        return status.get("leader") == status["header"]["member_id"]

    def ask(url):
        return json.loads(fetch(servers.bundle(leader.name).tls(), url))

    def is_blocked():
        command = ["ss", "-Htn", "state", "established", "sport", str(leader.port + 4), "dst", dead.host]
        sockets = subprocess.check_output([*network.prefix(leader.name), *command]).splitlines()
        return any(int(line.split()[1]) > 30_000 for line in sockets)

    def urls_of_etcd_member():
        etcd_members = (etcd_member["peerURLs"] for etcd_member in ask(f"{leader.etcd_peer_url}/members"))
        return next((len(urls) for urls in etcd_members if dead.etcd_peer_url in urls), 0)

    def commit():
        with suppress(UnavailableError):
            etcd.call(servers, leader.name, "kv/put", key=etcd.encoded("any"))
            commits_s.append(time.monotonic())
            return True
        return False

    servers = Servers(folder)
    servers.boot()
    leader = servers.manifest().server(until(lambda: next(filter(leads, servers.names), None)))
    dead = servers.manifest().server(network.others(leader.name)[0])
    with network.dropping(network.between([dead.name], network.others(dead.name))):
        until(lambda: ask(f"{leader.launcher_url}/view")["silent_s"].get(dead.name, 0) > DEAD_AFTER_S - 1)
        etcd.write(servers, leader.name, ["fills the leader's socket"], "x" * 1_000_000)
        commits_s = [time.monotonic()]
        with ThreadPoolExecutor() as pool:
            committing = pool.submit(until, lambda: commit() and urls_of_etcd_member() == 2)
            until(is_blocked)
            until(lambda: urls_of_etcd_member() != 1)
            was_blocked = is_blocked()
            etcd.write(servers, leader.name, ["after the removal"])
            has_waited = was_blocked and not is_blocked()
            committing.result()
    return has_waited, max(later - earlier for earlier, later in pairwise(commits_s))


def test_etcd_commits_while_a_silent_member_s_etcd_member_is_vacated(tmp_path):
    result = sandbox.run("tests.deploy.test_silent_member", tmp_path)
    result.check_returncode()
    assert float(result.stdout) < Limit(LONGEST_PAUSE_S)


def test_etcd_commits_while_an_etcd_member_is_vacated_in_a_container(tmp_path):
    result = sandbox.run("tests.deploy.test_silent_member", tmp_path, "contained")
    result.check_returncode()
    has_waited_for_the_socket, longest_pause_s = json.loads(result.stdout)
    assert not has_waited_for_the_socket and longest_pause_s < Limit(LONGEST_PAUSE_S)


if __name__ == "__main__":
    sandbox.set_up()
    if "contained" in sys.argv:
        sandbox.forbid_copying_descriptors()  # So nothing ends a blocked write but the launcher's hang-up.
        print(json.dumps(vacate_beside_a_blocked_write(Path(sys.argv[1]))))
    else:
        print(longest_pause_s(Path(sys.argv[1])))
