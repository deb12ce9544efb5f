"""A disk of one founding of etcd never overwrites a disk of another."""

import asyncio
import json
import re
import shutil
from functools import partial

import pytest

from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.cluster_ids import etcd_cluster_id_of, note_etcd_cluster_id, why_foreign
from switchback.deploy.etcd.epoch_markers import EpochMarkers, read_epoch_markers
from switchback.deploy.etcd.start_order import Report, founding_token, obstacle
from switchback.deploy.etcd.wal import Disk, read_disk
from switchback.http_client.pooled import HttpClient
from switchback.metadata.etcd import PREFIX
from switchback.metadata.etcd_layout import Layout
from switchback.metadata.transaction import checked
from switchback.server.catalog.catalog import restoration_puts
from switchback.server.catalog.restore_state import CATALOG, Restoration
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


def test_a_server_with_no_etcd_member_stays_out_too_until_it_is_emptied(install):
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
    real, empty = (
        Report(disk=Disk(1, (2, 50)), etcd_cluster_id=7),
        Report(disk=Disk(1, (9, 2000)), etcd_cluster_id=8),
    )
    for me in "abc":
        reason = obstacle(me, {"a": real, "b": real, "c": empty}, "abc", None, excused)
        assert "(one on a, b; another on c)" in reason
    assert obstacle("a", {"a": real, "b": real, "c": Report()}, "abc", None, excused) is None


def test_no_history_is_founded_on_a_folder_that_has_one(tmp_path):
    assert etcd_cluster_id_of(tmp_path, Disk(1, (1, 3), cluster_id=8)) == 0
    note_etcd_cluster_id(tmp_path, 7)
    reports = {"a": Report(), "b": Report(), "c": Report(etcd_cluster_id=etcd_cluster_id_of(tmp_path, None))}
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


def founded_by_the_last_release(install, *restorations):
    """The data folders of one history for each. All have the same ids, and each holds its own number."""
    bare, etcd_cluster_ids = BareEtcd(install), []

    def has_opened(name):
        return read_epoch_markers(install.data(name)) is not None

    for number, restoration in enumerate(restorations):
        bare.start(*NAMES, new=True)
        write(install, "s1", [str(number)] * 20 * (number + 1))
        puts = restoration_puts(restoration) if restoration else {CATALOG: b"any"}
        request = json.loads(Layout(PREFIX).request(checked(None, puts, (), ())))
        until(partial(call, install, "s1", "kv/txn", **request))
        until(lambda: all(map(has_opened, NAMES)))
        bare.kill(*NAMES)
        etcd_cluster_ids.append({name: install.folder / str(number) / name for name in NAMES})
        for name, folder in etcd_cluster_ids[-1].items():
            shutil.move(install.data(name), folder / "etcd")
    return etcd_cluster_ids


def start_on(install, *disks):
    for name, etcd_cluster_id in zip(NAMES, disks, strict=True):
        etcd_cluster_id[name].rename(install.data(name))
        install.start(name)


OPENED = Restoration(done=True, revisions_before=1 << 50)
RESTORED = Restoration(done=True, backup="any", revisions_before=1 << 51)


@pytest.mark.parametrize("first", [OPENED, None], ids=["by init", "before there was init"])
def test_two_histories_that_the_last_release_founded_are_told_apart(install, first):
    before, after = founded_by_the_last_release(install, first, RESTORED)
    start_on(install, after, after, before)
    for name in NAMES:
        until(lambda name=name: "(one on s1, s2; another on s3)" in waiting(install, name))
    install.stop("s3")
    kept = shutil.copytree(install.data("s3"), install.folder / "kept")
    mount(install, "s3", after["s3"])
    assert all(list(read(install, name)) == ["1"] for name in NAMES)
    mount(install, "s3", kept)  # Its log is behind theirs.
    until(lambda: "another history than the running servers" in waiting(install, "s3"))


def test_an_empty_history_of_the_last_release_does_not_lead(install):
    real, empty = founded_by_the_last_release(install, OPENED, Restoration())
    start_on(install, real, real, empty)
    assert list(read(install, "s1")) == ["0"]


def test_a_disk_that_recover_left_out_does_not_lead_at_the_next_restart(install, cli):
    def term(name):
        return int(call(install, name, "maintenance/status")["raftTerm"])

    def elect():
        statuses = {name: call(install, name, "maintenance/status") for name in NAMES}
        ids = {name: status["header"]["member_id"] for name, status in statuses.items()}
        for name in (name for name in NAMES if statuses[name].get("leader") == ids[name]):
            successor = ids["s2" if name == "s1" else "s1"]
            call(install, name, "maintenance/transfer-leadership", targetID=successor)
        return term("s1")

    install.up(3)
    install.stop("s3")
    old = shutil.copytree(install.data("s3"), install.folder / "old")
    install.up()
    until(lambda: elect() > read_disk(old / "etcd").position[0] + 20)
    install.down()
    swap(install.data("s2"), None)
    swap(install.data("s3"), old)
    for name in "s2", "s3":
        install.start(name)
    until(lambda: all("and s1 may hold" in waiting(install, name) for name in ("s2", "s3")))
    cli("recover", install.folder)
    write(install, "s2", ["since"])
    until(lambda: not any(waiting(install, name) for name in ("s2", "s3")))
    until(lambda: read_epoch_markers(install.data("s3") / "etcd").recovery)
    install.down()

    for name in NAMES:
        install.start(name)
    assert list(read(install, "s2")) == ["since"]
    until(lambda: "another history" in waiting(install, "s1"))


def report(position, applied, *logged):
    return Report(disk=Disk(1, position, epoch_markers=frozenset(logged)), applied=applied)


@pytest.mark.parametrize(
    "fresher",
    [report((3, 9), EpochMarkers(), 5, 7), report((3, 9), EpochMarkers(4), 5, 7), report((3, 9), None)],
    ids=["just opened", "just restored", "unreadable"],
)
def test_a_database_that_lags_its_log_is_of_no_other_history(fresher):
    staler = report((3, 8), EpochMarkers(5, 7))
    assert (
        obstacle("a", {"a": fresher, "b": staler, "c": report((2, 1), EpochMarkers())}, "abc", None) is None
    )


def test_a_damaged_opening_is_no_other_opening(install):
    (etcd_cluster_id,) = founded_by_the_last_release(install, OPENED)
    folder = etcd_cluster_id["s1"] / "etcd"
    assert read_epoch_markers(folder) == EpochMarkers(OPENED.revisions_before)
    file = folder / "member/snap/db"
    file.write_bytes(file.read_bytes().replace(b"revisions_before\xcf\x00", b"revisions_before\xcf\x01"))
    assert read_epoch_markers(folder) is None


@pytest.mark.parametrize("sector_bytes", [512, 4096])
def test_an_opening_in_a_lost_sector_is_not_one_from_before_init(install, sector_bytes):
    (etcd_cluster_id,) = founded_by_the_last_release(install, OPENED)
    file = etcd_cluster_id["s1"] / "etcd/member/snap/db"
    sound = file.read_bytes()
    damaged = bytearray(sound)
    for match in re.finditer(b"/restore\x10", sound):
        at = match.start() - match.start() % sector_bytes
        damaged[at : at + sector_bytes] = bytes(sector_bytes)
    at = sound.rindex(f"{PREFIX}{CATALOG}\x10".encode())
    free_page = sound[at : at + len(PREFIX + CATALOG) + 16].ljust(4096, b"\0")
    file.write_bytes(damaged + free_page)
    assert read_epoch_markers(etcd_cluster_id["s1"] / "etcd") is None


def test_an_opening_that_a_kill_left_half_written_is_not_one_from_before_init(install):
    """Its first page is in the file, and the tree does not lead there yet."""
    (etcd_cluster_id,) = founded_by_the_last_release(install, OPENED)
    file = etcd_cluster_id["s1"] / "etcd/member/snap/db"
    sound = file.read_bytes()
    at = sound.rindex(f"{PREFIX}{CATALOG}\x10".encode())
    new_page = sound[at : at + len(PREFIX + CATALOG) + 16].ljust(4096, b"\0")
    file.write_bytes(re.sub(b"/(catalog|restore)\x10", b"/another\x10", sound) + new_page)
    assert read_epoch_markers(etcd_cluster_id["s1"] / "etcd") is None
