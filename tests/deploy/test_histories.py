"""A disk of one founding of etcd never overwrites a disk of another."""

import asyncio
import shutil

import pytest

from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.history import history_of, note_history, why_foreign
from switchback.deploy.etcd.start_order import Report, founding_token, obstacle
from switchback.deploy.etcd.wal import Disk, read_disk
from switchback.http_client.pooled import HttpClient
from tests.waiting import until
from verification.harness.etcd import BareEtcd, call, read, swap, waiting, write

NAMES = "s1", "s2", "s3"


def two_histories(install, names):
    """Leaves the second running, and returns the disks of the first."""
    install.up(len(names))
    write(install, "s1", ["first"])
    install.down()
    disks = {name: install.data(name).rename(install.folder / f"first-{name}") for name in names}
    install.up(await_restore=True)
    write(install, "s1", ["second"])
    return disks


def mount(install, name, disk):
    install.stop(name)
    swap(install.data(name), disk)
    install.start(name)


def contents(folder):
    return {file.relative_to(folder): hash(file.read_bytes()) for file in folder.rglob("*") if file.is_file()}


def test_disks_of_another_history_are_mounted_one_at_a_time(install, cli):
    disks = two_histories(install, NAMES)
    before = contents(disks["s1"] / "etcd")
    mount(install, "s1", disks["s1"])
    until(lambda: "another history than the running servers" in waiting(install, "s1"))
    assert list(read(install, "s2")) == ["second"]

    mount(install, "s2", disks["s2"])
    until(lambda: "(one on s1, s2; another on s3)" in waiting(install, "s2"))
    assert "Recovery cannot choose" in cli("recover", install.folder, check=False).stderr
    assert contents(install.data("s1") / "etcd") == before

    mount(install, "s3", disks["s3"])
    for name in NAMES:
        assert list(read(install, name)) == ["first"]
    install.up()


def test_a_server_with_no_seat_stays_out_too_until_it_is_emptied(install):
    disks = two_histories(install, (*NAMES, "s4"))
    assert not install.manifest().server("s4").etcd
    for name in "s4", "s3":
        mount(install, name, disks[name])
        until(lambda name=name: "another history than the running servers" in waiting(install, name))
        mount(install, name, None)
        install.up()
    assert list(read(install, "s3")) == ["second"]


@pytest.mark.parametrize("excused", [None, ()])
def test_nobody_starts_among_two_histories(excused):
    real, empty = Report(disk=Disk(1, (2, 50)), history=7), Report(disk=Disk(1, (9, 2000)), history=8)
    for me in "abc":
        reason = obstacle(me, {"a": real, "b": real, "c": empty}, "abc", None, excused)
        assert "(one on a, b; another on c)" in reason
    assert obstacle("a", {"a": real, "b": real, "c": Report()}, "abc", None, excused) is None


def test_no_history_is_founded_on_a_folder_that_has_one(tmp_path):
    assert history_of(tmp_path, Disk(1, (1, 3), cluster_id=8)) == 0
    note_history(tmp_path, 7)
    reports = {"a": Report(), "b": Report(), "c": Report(history=history_of(tmp_path, None))}
    assert "which c once had" in obstacle("a", reports, "abc", None)


def test_founders_agree_though_the_first_restarts():
    assert founding_token({name: Report(token=name) for name in "cab"}) == "a"
    assert founding_token({"a": Report(token="new"), "b": Report(token="a", running=True)}) == "a"


@pytest.fixture
def twins(install):
    """As 0.6.0 founded them. The second runs, and the folder has a log of the first, which is ahead."""
    bare = BareEtcd(install)

    def found():
        bare.start(*NAMES, new=True)
        for name in NAMES:
            write(install, name, ["any"])
        return int(call(install, "s1", "maintenance/status")["raftTerm"])

    def take(label):
        bare.kill(*NAMES)
        return {
            name: shutil.move(install.data(name), install.folder / label / name / "etcd") for name in NAMES
        }

    term = found()
    second = take("second")
    while found() < term + 5:
        bare.kill(*NAMES)
    first = take("first")
    for name in NAMES:
        second[name].rename(install.data(name))
    found()
    yield first["s1"].parent
    bare.kill(*NAMES)


def test_a_log_of_the_last_release_that_is_ahead_of_the_quorum_stays_out(install, twins):
    async def ask(data):
        async with HttpClient(install.bundle("s1").tls(), connect_timeout_s=2) as http:
            return [await why_foreign(EtcdAdmin(http), install.manifest().server("s2"), data)]

    assert "another history" in until(lambda: asyncio.run(ask(twins)))[0]
    (own := install.folder / "own").mkdir()
    (own / "etcd").symlink_to(install.data("s1"))
    assert until(lambda: asyncio.run(ask(own))) == [None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.6.0 gave all its foundings the same ids")
def test_two_histories_that_the_last_release_founded_are_told_apart(install):
    bare, reports = BareEtcd(install), {}
    for names in ["s1", "s2"], ["s3"]:
        bare.start(*NAMES, new=True)
        for name in NAMES:
            write(install, name, names)
        bare.kill(*NAMES)
        for name in names:
            disk = read_disk(install.data(name))
            reports[name] = Report(disk=disk, history=history_of(install.data(name), disk))
        shutil.rmtree(install.folder / "data")
    assert all(obstacle(name, reports, NAMES, None) for name in NAMES)
