"""What a pod's volume or a service's sandbox does to a spool."""

import os
import signal
import time

import pytest

import switchback
from switchback.agent.state_dir import StateDir
from switchback.agent.targets.pending import PendingRestore
from switchback.node.spool import boot
from switchback.node.spool.private import make_private
from switchback.wire.messages import Close
from tests.node.processes import run
from tests.node.test_copied_spools import KILLED
from tests.relay.machine import told
from tests.waiting import until

HIDDEN = "import switchback.node.spool.boot as boot; boot.boot_id = str\n"
BLIND = "An adopter that cannot see the boot's id takes a spool that has it for one of an earlier boot."


def open_to(path, bits=0o2770):
    """As the kubelet does for `fsGroup`."""
    for each in path, *path.rglob("*"):
        each.chmod(each.stat().st_mode | (bits if each.is_dir() else bits & 0o666))


def test_a_spool_is_delivered_after_fs_group_and_the_next_is_on_disk(platform, spools, caplog):
    run(KILLED, returncode=-signal.SIGKILL)
    (stream,) = platform.streams.values()
    open_to(spools)
    with switchback.connect("cache-01"):
        assert until(lambda: stream.close) == Close()
    assert platform.values() == list(range(15)) and "Cannot spool" not in caplog.text


def test_spools_that_every_user_could_write_are_named_and_left(platform, spools, caplog):
    run(KILLED, returncode=-signal.SIGKILL)
    open_to(spools, 0o777)
    with switchback.connect("cache-01"):
        until(lambda: "are not delivered" in caplog.text)
    assert platform.values() == list(range(10)) and len(list(spools.glob("*/*/*"))) == 1


def test_an_agent_keeps_its_state_after_fs_group(tmp_path):
    state_dir = StateDir(tmp_path / "volume" / "own" / "cluster" / "agent")
    with state_dir.lock():
        state_dir.owe(PendingRestore(), agent=7)
    open_to(tmp_path / "volume")
    with state_dir.lock() as is_held:
        assert is_held and state_dir.owed_by() == 7


def test_a_folder_that_another_user_has_written_in_is_refused_every_time(tmp_path, monkeypatch):
    (planted := tmp_path / "own" / "cluster" / "planted").mkdir(parents=True)
    open_to(tmp_path / "own")
    lstat = type(planted).lstat

    def another_s(path):
        found = lstat(path)
        return os.stat_result((*found[:4], found.st_uid + (path == planted), *found[5:]))

    monkeypatch.setattr(type(planted), "lstat", another_s)
    for _ in range(2):
        with pytest.raises(PermissionError, match="planted is another user's"):
            make_private(tmp_path / "own")


@pytest.fixture
def hidden(monkeypatch):
    monkeypatch.setattr(boot, "boot_id", str)
    boot.this_boot.cache_clear()
    yield
    boot.this_boot.cache_clear()


@pytest.mark.parametrize(
    ("killed", "adopter"),
    [
        (HIDDEN, HIDDEN),
        (HIDDEN, ""),
        pytest.param("", HIDDEN, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=BLIND)),
    ],
    ids=["from both", "from the killed one", "from its adopter"],
)
def test_with_no_boot_id_a_kill_loses_nothing_and_is_a_death(platform, killed, adopter):
    clocks = "import switchback.node.spool.boot as boot; boot._booted_ns = lambda: 1_700_000_000 * 10**9\n"
    run(killed + clocks + KILLED, returncode=-signal.SIGKILL)
    run(adopter + clocks + "switchback.connect('cache-01').wait_ready(90)")
    assert platform.values() == list(range(15)) and len(told(platform, "deaths")) == 1


@pytest.mark.parametrize(
    ("change", "is_same"),
    [("time passes", True), ("a time namespace", True), ("a reboot", False), ("another machine", False)],
)
def test_with_no_boot_id_the_clocks_tell_boots_apart(hidden, monkeypatch, change, is_same):
    def boot_at(wall_s, uptime_s, offsets="", place="here"):
        monkeypatch.setattr(time, "time_ns", lambda: wall_s * 10**9 + 5_000_000)
        monkeypatch.setattr(time, "clock_gettime_ns", lambda _: uptime_s * 10**9)
        monkeypatch.setattr(boot, "own_timens_offsets", lambda: offsets)
        monkeypatch.setattr(boot, "place", lambda: place)
        return boot.this_boot.__wrapped__()

    now_s = 1_800_000_000
    later = {
        "time passes": (now_s + 50, 150),
        "a time namespace": (now_s + 50, 9150, "monotonic 0 0\nboottime 9000 0\n"),
        "a reboot": (now_s + 50, 20),
        "another machine": (now_s, 100, "", "there"),
    }
    assert (boot_at(now_s, 100) == boot_at(*later[change])) == is_same
    assert boot_at(100, 100) == ""
