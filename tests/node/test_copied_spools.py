"""Real processes and folders: what a lock proves, and what a machine's spools may take."""

import asyncio
import mmap
import os
import shutil
import signal
import socket
import struct
import threading
import time
from zlib import crc32

import msgspec
import pytest

import switchback
from switchback.node.spool import folder as folders
from switchback.node.spool import hardware, orphans, proof
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.records import read_cuts
from switchback.node.spool.usage import Usage
from switchback.wire.messages import Close
from tests.node.processes import run
from tests.waiting import until

# The first ten stay in the log, though they are answered. The next five are only in the page.
KILLED = """
node = switchback.connect("cache-01")
assert node.wait_ready(90)
async def stop():
    node._running.stream.stop()
for number in range(15):
    node.begin().record(n=number)
    if number == 9:
        assert node.flush(90)
        node._running.runtime.run(stop(), 90)
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def orphan(platform, spools):
    run(KILLED, returncode=-signal.SIGKILL)
    (stream,) = platform.streams.values()
    (path,) = spools.glob("*/*/*")
    return stream, path


def files_of(path):
    return {file.name: file.read_bytes() for file in path.iterdir()}


def pretend_another_boot(path, hardware):
    (marker,) = path.glob("home-*")
    _, _, ours, device, inode = marker.name.split("-")
    marker.rename(path / f"home-0123-{ours if hardware == 'same' else 'abcd'}-{device}-{inode}")


def test_a_copy_passes_on_only_what_was_cut_and_closes_nothing(platform, orphan, spools, tmp_path):
    stream, path = orphan
    stream.next_seq, stream.watermark_us, stream.rows = 0, 0, []
    shutil.copytree(spools, tmp_path / "image")
    with switchback.connect("cache-01", spool_dir=tmp_path / "image"):
        until(lambda: not list((tmp_path / "image").glob(f"*/*/{path.name}")))
    assert (platform.values(), stream.close) == (list(range(10)), None)
    with switchback.connect("cache-01"):
        assert until(lambda: stream.close) == Close()
    assert platform.values() == list(range(15))


def test_a_spool_that_another_machine_may_be_using_is_only_read(platform, orphan, monkeypatch):
    stream, path = orphan
    stream.next_seq, stream.watermark_us, stream.rows = 0, 0, []
    pretend_another_boot(path, "other")
    monkeypatch.setattr(proof, "_LOCAL_FILE_SYSTEMS", set())
    monkeypatch.setattr(orphans, "IN_USE_S", 1)
    before = files_of(path)
    with switchback.connect("cache-01"):
        until(lambda: len(platform.values()) == 10)
        until(lambda: all(s.hung_up for s in platform.sessions if s.stream is stream))
    assert (files_of(path), stream.close) == (before, None)


@pytest.mark.skipif(not proof.hardware_id(), reason="this process can see no hardware")
def test_after_a_reboot_of_the_same_machine_the_stream_is_closed(platform, orphan):
    stream, path = orphan
    pretend_another_boot(path, "same")
    with switchback.connect("cache-01"):
        until(lambda: stream.close and not path.exists())


@pytest.mark.parametrize(
    ("then", "now", "is_local", "found"),
    [
        ("", "", True, "REBOOTED"),
        ("", "", False, "NONE"),
        ("card", "", True, "NONE"),
        ("", "card", True, "NONE"),
    ],
)
def test_a_container_that_sees_no_hardware_knows_a_reboot_by_its_own_disk(
    tmp_path, monkeypatch, then, now, is_local, found
):
    (path := tmp_path / f"1-{os.urandom(16).hex()}").mkdir()
    folder = DiskFolder(path)
    monkeypatch.setattr(proof, "is_local", lambda _: is_local)
    monkeypatch.setattr(proof, "hardware_id", lambda: then)
    proof.leave_marker(folder)
    monkeypatch.setattr(proof, "hardware_id", lambda: now)
    monkeypatch.setattr(proof, "this_boot", lambda: "the next")
    assert proof.proof_of_death(folder).name == found
    folder.release()


def as_version_1(cut):
    origin, progress, batches = msgspec.msgpack.decode(msgspec.msgpack.encode(cut))
    body = msgspec.msgpack.encode([origin, progress[:8], [batch[:4] for batch in batches]])
    return struct.pack("<5sBII", b"SWCUT", 1, len(body), crc32(body, 1)) + body


def test_a_spool_of_version_1_is_finished_in_the_boot_that_wrote_it(platform, orphan):
    stream, path = orphan
    stream.next_seq, stream.watermark_us, stream.rows = 0, 0, []
    next(path.glob("home-*")).unlink()
    for log in path.glob("cuts-*"):
        log.write_bytes(b"".join(as_version_1(cut) for _, cut in read_cuts(log.read_bytes())))
    with switchback.connect("cache-01"):
        assert until(lambda: stream.close) == Close()
    assert platform.values() == list(range(15))


def test_a_spool_that_cannot_be_read_holds_up_no_other(platform, orphan, monkeypatch):
    stream, _ = orphan
    real, calls = orphans.Orphan, []

    def fails_once(*arguments):
        calls.append(arguments)
        return real(*arguments) if len(calls) > 1 else [].pop()

    monkeypatch.setattr(orphans, "Orphan", fails_once)
    with switchback.connect("cache-01"):
        assert until(lambda: stream.close) == Close()


def test_a_child_forked_while_a_folder_is_opened_does_not_keep_its_lock(tmp_path, monkeypatch):
    opened, real_flock = threading.Event(), folders.fcntl.flock
    path, made = tmp_path / "a" / "b" / "c", []
    path.mkdir(parents=True)

    def slow_flock(*arguments):
        opened.set()
        time.sleep(0.2)
        real_flock(*arguments)

    monkeypatch.setattr(folders.fcntl, "flock", slow_flock)
    thread = threading.Thread(target=lambda: made.append(DiskFolder(path)))
    thread.start()
    opened.wait()
    ours, theirs = socket.socketpair()
    if not (child := os.fork()):
        theirs.send(b".")
        time.sleep(60)
        os._exit(0)
    try:
        with ours, theirs:
            ours.recv(1)  # Until the child has run at all, it has a copy of every descriptor.
        thread.join()
        made[0].release()
        DiskFolder(path).release()
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def disk_used(spools):
    return sum(file.stat().st_size for file in spools.rglob("*") if file.is_file())


def test_all_the_spools_of_a_machine_share_one_bound(platform, spools):
    platform.lose_answers, limit_bytes = True, 4 << 20
    program = f"""
        import random
        node = switchback.connect("cache-%d" % os.getpid(), spool_bytes={limit_bytes})
        for _ in range(20):
            for _ in range(4000):
                node.begin().record(n=random.random(), m=random.random())
            node.flush(0)
        os.kill(os.getpid(), signal.SIGKILL)
    """
    for _ in range(6):
        run(program, returncode=-signal.SIGKILL)
    (root,) = spools.iterdir()
    assert limit_bytes * 0.8 < disk_used(spools) <= Usage(root).read_bytes() + 100 <= limit_bytes * 1.02


def test_a_recount_mends_the_usage_and_clears_folders_that_hold_nothing(tmp_path):
    root = tmp_path / "root"
    kept, emptied = (orphans.new_folder(root / "a", digit * 32) for digit in "01")
    kept.append("cuts-0000000000", bytes(10_000))
    for folder in (kept, emptied):
        folder.release()
        os.utime(folder.path, (0, 0))
    Usage(root).add(1 << 30)
    asyncio.run(orphans._recount(root))
    assert (Usage(root).read_bytes(), list(root.glob("a/*"))) == (4 * 4096, [kept.path])


def test_a_copy_that_passes_for_the_folder_proves_nothing_while_the_process_maps_the_real_one(tmp_path):
    name = f"{os.getpid()}-{os.urandom(16).hex()}"
    for path in (real := tmp_path / "real" / name), (copy := tmp_path / "copy" / name):
        path.mkdir(parents=True)
    folders = [DiskFolder(real), DiskFolder(copy)]
    for folder in folders:
        proof.leave_marker(folder)
    (real / "page").write_bytes(bytes(8))
    with (real / "page").open("r+b") as file, mmap.mmap(file.fileno(), 0):
        assert list(map(proof.proof_of_death, folders)) == [proof.Proof.DIED, proof.Proof.NONE]
    for folder in folders:
        folder.release()


def test_a_process_s_place_changes_with_its_machine_and_not_with_a_card_that_is_added(tmp_path, monkeypatch):
    monkeypatch.setattr(hardware, "_CARDS", tmp_path)
    monkeypatch.setattr(hardware, "_PRODUCT_ID", tmp_path / "product_uuid")

    def place_with(card, index, address):
        (tmp_path / card / "device").mkdir(parents=True, exist_ok=True)
        (tmp_path / card / "ifindex").write_text(f"{index}\n")
        (tmp_path / card / "address").write_text(address)
        return hardware.place()

    assert hardware.place() == ""
    assert place_with("eth1", 2, "bb") == place_with("eth0", 10, "aa") != place_with("eth1", 2, "cc")
    (tmp_path / "product_uuid").write_text("a machine")
    assert hardware.place() == place_with("eth1", 2, "dd") != ""
