"""States that an install once could not leave, or lied about."""

import signal
import socket
from contextlib import suppress

import pytest

from switchback.deploy import processes
from switchback.deploy.bundle import FIXED_PORTS
from switchback.deploy.etcd import recovery
from switchback.deploy.etcd.stalemate import goes_on_alone
from switchback.deploy.etcd.start_order import Report
from switchback.deploy.etcd.wal import Disk, _parse
from switchback.deploy.remote import fetch
from switchback.errors import UnavailableError
from switchback.server.settings import AWAIT_RESTORE
from tests.waiting import alive, until
from verification.harness.etcd import BareEtcd, call, encoded, member_id, read, signal_role, waiting, write


def test_a_member_that_missed_the_first_start_joins_later(install):
    bare = BareEtcd(install)
    bare.start("s1", "s2", new=True)
    write(install, "s1", ["first"])
    url = f"{install.manifest().server('s1').etcd_peer_url}/version"
    until(lambda: b'"etcdcluster":"3.0.0"' in fetch(install.bundle("s1").tls(), url))
    install.start("s3")
    until(lambda: not waiting(install, "s3") or "cluster runs" in waiting(install, "s3"))
    assert not waiting(install, "s3") and list(read(install, "s3")) == ["first"]
    bare.kill("s1", "s2")


def unseat(install, via, etcd_member):
    """A try that timed out may have worked."""

    def is_gone():
        try:
            return call(install, via, "cluster/member/remove", ID=etcd_member)
        except UnavailableError as error:
            return "member not found" in str(error)

    until(is_gone)


def lose_a_voter_while_s3_has_no_vote(install):
    """As if s2 died just as s3 was being replaced."""
    etcd_member = member_id(install, "s3")
    install.kill("s3")
    unseat(install, "s1", etcd_member)
    install.kill("s2")
    install.start("s3")
    until(lambda: "leader" not in call(install, "s1", "maintenance/status") and waiting(install, "s3"))


def lose_the_only_voter(install):
    """s2 may have committed writes that no other disk has."""
    etcd_members = member_id(install, "s1"), member_id(install, "s3")
    install.kill("s3")
    unseat(install, "s2", etcd_members[1])
    signal_role(install, "s1", "launcher", signal.SIGSTOP)
    unseat(install, "s2", etcd_members[0])
    install.kill("s1", "s2")
    install.start("s1", "s3")
    until(lambda: waiting(install, "s1") and waiting(install, "s3"))


def test_recover_claims_only_a_quorum_that_takes_a_write(three_servers, monkeypatch):
    lose_the_only_voter(three_servers)
    monkeypatch.setattr(recovery, "RECOVERY_TIMEOUT_S", 3)
    with pytest.raises(UnavailableError, match=r"formed no quorum(?s:.*)Start the bundle of s2"):
        recovery.recover(three_servers.bundle("s1"))


def test_a_hung_worker_does_not_outlive_its_server(one_server):
    bundle = one_server.bundle("s1")
    hung = [process for process, role in processes.find([bundle])[bundle].items() if role == "worker"]
    # The reader would be replaced at once, and the server must not get to see the others hang.
    signal_role(one_server, "s1", "server", signal.SIGSTOP)
    processes.send(hung, signal.SIGSTOP)
    signal_role(one_server, "s1", "server", signal.SIGKILL)
    until(lambda: not any(map(alive, hung)))
    one_server.wait_ready(["s1"])


@pytest.mark.parametrize("plain", [b"\x08\x00", b""], ids=["to 3.6", "3.7"])
def test_an_ordinary_entry_is_not_taken_for_a_change_of_members(plain, monkeypatch, tmp_path):
    entries = [
        kind + bytes([0x10, 2, 0x18, index]) for index, kind in enumerate([b"\x08\x01", plain, plain], 5)
    ]
    monkeypatch.setattr("switchback.deploy.etcd.wal._records", lambda _: ((2, entry) for entry in entries))
    contents = _parse(tmp_path)
    assert (contents.last_entry, contents.members_changed_by) == ((2, 7), 5)


def test_launchers_with_old_bundles_ask_the_members_that_were_added(three_servers):
    install, old_names = three_servers, ["s1", "s2", "s3"]
    old = {name: install.bundle(name).machine_file.read_bytes() for name in old_names}
    install.up(5)
    write(install, "s5", ["kept"])
    install.kill("s3")
    write(install, "s1", ["later"])
    install.kill("s1", "s2", "s4", "s5")
    for name, machine in old.items():
        install.bundle(name).machine_file.write_bytes(machine)
    install.start(*old_names)
    until(lambda: "may hold the newest writes" in waiting(install, "s3") and "s4" in waiting(install, "s3"))
    install.start("s4", "s5")
    assert list(read(install, "s5")) == ["kept", "later"]


def test_status_names_a_server_whose_owners_cannot_start(one_server, cli):
    bundle = one_server.bundle("s1")
    (owner,) = (each for each in processes.find([bundle])[bundle] if each.cmdline()[-2:] == ["owner", "1"])
    signal_role(one_server, "s1", "server", signal.SIGSTOP)
    processes.stop([owner], grace_s=0)
    with socket.create_server(("127.0.0.1", one_server.manifest().server("s1").port + FIXED_PORTS)):
        signal_role(one_server, "s1", "server", signal.SIGCONT)
        until(lambda: "none of its owners runs" in cli("status", check=False).stdout)
    until(lambda: "Nothing needs attention" in cli("status", check=False).stdout)


def test_a_server_that_was_made_for_a_restore_listens_while_etcd_is_down(three_servers):
    install = three_servers
    install.kill("s1", "s2", "s3")
    (install.data("s1") / AWAIT_RESTORE).touch()
    install.start("s1")
    url = f"{install.manifest().server('s1').api_url}/health/live"
    until(lambda: fetch(install.bundle("s1").tls(), url))


@pytest.mark.parametrize("restarted", [False, True])
def test_recover_forms_a_quorum_with_a_member_that_has_no_vote(three_servers, restarted):
    install = three_servers
    write(install, "s1", ["acknowledged"])
    lose_a_voter_while_s3_has_no_vote(install)
    if restarted:
        install.kill("s1")
        install.start("s1")
        until(lambda: waiting(install, "s1"))
    assert recovery.recover(install.bundle("s1")) == ["s2"]
    call(install, "s1", "kv/put", 10, key=encoded("at once"))  # With no second try.
    install.wait_ready(["s1", "s3"])
    write(install, "s3", ["later"])
    install.start("s2")
    install.wait_ready(["s2"])
    install.kill("s1")
    assert list(read(install, "s2")) == ["acknowledged", "later"]


def test_a_member_that_goes_on_alone_keeps_the_entries_that_it_did_not_know_to_be_committed(three_servers):
    install, etcd_member = three_servers, member_id(three_servers, "s3")
    install.kill("s3")
    unseat(install, "s1", etcd_member)
    write(install, "s1", ["acknowledged"])
    files = list(install.data("s1").glob("etcd/member/wal/*.wal"))

    def only_s1_has_a_write():
        signal_role(install, "s2", "etcd", signal.SIGCONT)
        with suppress(UnavailableError):  # It refuses if s1 leads already.
            call(install, "s2", "maintenance/transfer-leadership", targetID=member_id(install, "s1"))
        signal_role(install, "s2", "etcd", signal.SIGSTOP)
        with suppress(UnavailableError):
            call(install, "s1", "kv/put", 0.5, key=encoded("test/in doubt"))
        return any(b"test/in doubt" in file.read_bytes() for file in files)

    until(only_s1_has_a_write)
    install.kill("s2")
    install.start("s3")
    until(lambda: "leader" not in call(install, "s1", "maintenance/status") and waiting(install, "s3"))
    recovery.recover(install.bundle("s1"))
    assert list(read(install, "s1")) == ["acknowledged", "in doubt"]


@pytest.mark.parametrize(
    ("logs", "voters", "is_sure", "alone"),
    [
        ({"a": 5, "c": 4}, "ab", False, "a"),
        ({"a": 5, "c": 6}, "ab", True, "a"),
        ({"a": 5, "c": 6}, "ab", False, ""),
        ({"a": 5, "c": 5}, "abc", True, ""),
        ({"a": 5, "c": 5, "e": 1}, "abcd", True, "a"),
        ({"a": 5, "c": 6, "e": 1}, "abcd", True, "c"),
        ({"a": 5, "c": 5, "e": 1}, "abd", True, ""),
        ({"a": 5, "c": 5}, "af", True, ""),
    ],
)
def test_only_the_freshest_voter_goes_on_alone_and_only_if_half_are_excused(logs, voters, is_sure, alone):
    reports = {name: Report(disk=Disk(1, (2, index))) for name, index in logs.items()}
    assert "".join(me for me in logs if goes_on_alone(me, reports, voters, "bd", is_sure)) == alone


def test_recover_forms_a_quorum_of_five_from_two_voters_and_a_member_that_has_no_vote(three_servers):
    install = three_servers
    install.up(5)
    write(install, "s1", ["acknowledged"])
    etcd_member = member_id(install, "s5")
    install.kill("s5")
    unseat(install, "s1", etcd_member)
    write(install, "s2", ["acknowledged"])
    install.kill("s3", "s4")
    install.start("s5")
    until(lambda: "leader" not in call(install, "s1", "maintenance/status") and waiting(install, "s5"))
    assert recovery.recover(install.bundle("s1")) == ["s3", "s4"]
    install.wait_ready(["s1", "s2", "s5"])
    assert all(list(read(install, name)) == ["acknowledged"] for name in ("s1", "s2", "s5"))
