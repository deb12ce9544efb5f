"""Restarts while one server of three is dead."""

import signal

import pytest

from switchback.deploy import processes
from switchback.deploy.install import local_servers
from tests.waiting import until
from verification.harness.disks import copied
from verification.harness.etcd import member_id, read, signal_role, swap, vacant, waiting, write

KEYS = [f"{number:02}" for number in range(20)]


def lose_s3(install, number=signal.SIGKILL):
    write(install, "s3", ["before"])
    install.send(number, "s3")
    for name in "s1", "s2":
        until(lambda name=name: vacant(install, name) == ["s3"])


def runs_etcd(install, name):
    return "etcd" in processes.find([install.bundle(name)])[install.bundle(name)].values()


def test_the_survivors_restart_in_turn_with_no_operator(three_servers):
    install = three_servers
    lose_s3(install)
    ids = [member_id(install, name) for name in ("s1", "s2")]
    for key, name in zip(KEYS, ["s2", "s1"], strict=False):
        install.kill(name)
        install.wait_ready([name], start=True)
        write(install, name, [key])
    signal_role(install, "s1", "etcd", signal.SIGKILL)
    write(install, "s1", KEYS)
    assert [member_id(install, name) for name in ("s1", "s2")] == ids

    install.up()
    assert list(read(install, "s3")) == [*KEYS, "before"] and not vacant(install, "s3")
    assert not (install.data("s3") / "etcd.old").exists()


def test_an_orderly_restart_need_not_wait_for_the_etcd_member_to_be_vacated(three_servers):
    install = three_servers
    install.kill("s3")
    write(install, "s2", KEYS)
    install.stop("s2")
    install.wait_ready(["s2"], start=True)
    assert list(read(install, "s2")) == KEYS


@pytest.mark.parametrize("fault", ["emptied", "rolled back"])
def test_a_stale_disk_never_meets_the_member_that_lost_its_etcd_member(three_servers, cli, fault):
    """s3 is only paused. It and s2's old disk would be a majority of the members that both remember."""
    install = three_servers
    install.kill("s2")
    old = copied(install.data("s2"), install.folder / "old") if fault == "rolled back" else None
    install.up()
    lose_s3(install, signal.SIGSTOP)
    write(install, "s1", KEYS)
    install.kill("s2")
    swap(install.data("s2"), old)
    install.start("s2")
    until(lambda: "must not start while s3 may still run" in waiting(install, "s2"))
    assert not runs_etcd(install, "s2")
    assert "etcd on s2 does not vote: no etcd quorum is running" in cli("status").stdout

    install.up()
    for name in "s1", "s2", "s3":
        assert list(read(install, name)) == [*KEYS, "before"]


def test_a_survivor_that_restarted_too_is_no_witness(three_servers, cli):
    install = three_servers
    lose_s3(install)
    write(install, "s1", KEYS)
    install.kill("s1", "s2")
    install.start("s1", "s2")
    for name in "s1", "s2":
        until(lambda name=name: "s3 may hold the newest writes" in waiting(install, name))
        assert not runs_etcd(install, name)
    until(lambda: any(server.up for server in local_servers(install.config_path)))  # It only takes halts.
    said = cli("status").stdout
    assert "switchback recover" in said and "switchback up" not in said

    cli("recover", install.folder)
    install.wait_ready(["s1", "s2"])
    install.kill("s1")
    install.wait_ready(["s1"], start=True)
    assert list(read(install, "s1")) == [*KEYS, "before"]


def test_only_an_operator_lets_the_dead_member_stand_in_for_a_lost_survivor(three_servers, cli):
    install = three_servers
    lose_s3(install)
    write(install, "s1", KEYS)
    install.kill("s2")
    install.start("s3")
    until(lambda: "no etcd quorum is running" in waiting(install, "s3"))
    assert not runs_etcd(install, "s3")
    until(lambda: "without s2" in cli("recover", install.folder).stdout)
    install.wait_ready(["s1", "s3"])
    assert list(read(install, "s3")) == [*KEYS, "before"] and "s3" not in vacant(install, "s3")


def test_a_survivor_with_a_damaged_disk_is_refilled_once_all_answer(three_servers):
    install = three_servers
    lose_s3(install)
    write(install, "s1", KEYS)
    install.kill("s1", "s2")
    (install.data("s2") / "etcd/member/snap/db").write_bytes(b"\xff" * 65536)
    install.up()
    for name in "s1", "s2", "s3":
        assert list(read(install, name)) == [*KEYS, "before"]
