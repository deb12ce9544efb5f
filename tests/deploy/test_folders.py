"""An install's folder that is copied, moved, or has lost its data."""

import shutil
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.deploy.launcher import MAX_LOG_BYTES, trim_log
from switchback.deploy.ports import free_ports
from switchback.deploy.work_dir import linked_bundle
from switchback.errors import InputError, UnavailableError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.segments.replicated.folder import FolderDisk
from tests.waiting import until
from verification.harness.etcd import waiting


@pytest.fixture
def other(tmp_path):
    other = Install(tmp_path / "other")
    yield other
    other.kill("s1")


def test_a_copy_never_passes_for_the_original(one_server, other, cli, monkeypatch, tmp_path):
    one_server.down()  # A copy that is made during a commit may not open.
    shutil.copytree(one_server.folder, other.folder)
    one_server.up()
    monkeypatch.setenv(CONFIG_VARIABLE, str(other.config_path))
    for command in ("up", other.folder), ("halt", "any"), ("status",):
        assert f"the servers of {one_server.folder} are running" in cli(*command, check=False).stderr
    assert not other.servers()[0].pids

    monkeypatch.setenv(CONFIG_VARIABLE, str(shutil.copy(other.config_path, tmp_path)))
    cli("status")
    one_server.down()
    other.up()
    monkeypatch.setenv(CONFIG_VARIABLE, str(one_server.config_path))
    assert f"the servers of {other.folder} are running" in cli("halt", "any", check=False).stderr


def test_down_after_a_move_leaves_nothing_running(one_server, other, cli):
    running = [psutil.Process(pid) for pid in one_server.servers()[0].pids]
    one_server.folder.rename(other.folder)
    cli("down", other.folder)
    assert not psutil.wait_procs(running, timeout=5)[1]
    assert not one_server.folder.exists()
    other.up()


async def test_nothing_is_stored_at_the_old_path_of_a_moved_folder(tmp_path):
    disk = FolderDisk(tmp_path / "server/segments")
    await disk.write("a", 0, b"1")
    (tmp_path / "server").rename(tmp_path / "moved")
    with pytest.raises(FileNotFoundError):
        await disk.write("a", 1, b"2")


@pytest.mark.parametrize("servers", [1, 3])
def test_an_install_whose_data_is_gone_does_not_start_empty(install, cli, servers):
    install.up(servers)
    names = [server.name for server in install.servers()]
    until(lambda: all(install.bundle(name).had_data_file.exists() for name in names))
    install.down()
    (install.folder / "data").rename(install.folder / "away")
    assert "its data is gone from" in cli("up", install.folder, check=False).stderr
    if servers == 1:
        said = cli("server", install.bundle("s1").folder, "--data", install.data("s1"), check=False).stderr
        assert "This server had its data in" in said
    else:
        install.start(*names)
        until(lambda: "no server has etcd's data" in waiting(install, "s1"))
        with pytest.raises(UnavailableError):
            install.wait_ready(names, timeout_s=1)
        install.down()
    shutil.rmtree(install.folder / "data")
    (install.folder / "away").rename(install.folder / "data")
    install.up()


def test_three_servers_do_not_start_from_older_copies_of_all_their_folders(three_servers, cli, tmp_path):
    three_servers.down()
    subprocess.run(["cp", "-a", "--sparse=always", three_servers.folder / "data", tmp_path], check=True)
    three_servers.up()
    cli("credentials", "issue", "halt", "--label", "pager", "--out", tmp_path / "pager.toml")
    three_servers.down()
    shutil.rmtree(three_servers.folder / "data")
    shutil.move(tmp_path / "data", three_servers.folder)
    assert "is an older copy" in cli("up", three_servers.folder, check=False).stderr


@pytest.mark.parametrize("evidence", ["note", "packs"])
def test_a_server_whose_metadata_was_emptied_does_not_start_afresh(one_server, cli, evidence):
    note, folder = one_server.bundle("s1").had_data_file, one_server.data("s1") / "server"
    until(note.exists)
    one_server.down()
    good = (folder / "metadata.sqlite").read_bytes()
    for file in folder.glob("metadata.sqlite*"):
        file.write_bytes(b"")
    if evidence == "packs":  # As in a container, whose bundle forgets.
        note.unlink()
        (folder / "segments" / f"kept-{'0' * 32}").touch()
    refused = cli("up", one_server.folder, check=False)
    assert refused.returncode == 1 and "restore a backup" in refused.stderr
    (folder / "metadata.sqlite").write_bytes(good)
    one_server.up()


def test_a_server_with_a_work_dir_knows_after_a_reboot_that_it_had_data(install, cli, tmp_path):
    cli("bundle", install.folder, f"a=127.0.0.1:{free_ports([])}")
    bundle, data, work = install.bundle("a"), tmp_path / "data", tmp_path / "run"
    words = ["server", bundle.folder, "--data", data, "--work-dir", work]
    with subprocess.Popen([Path(sys.executable).with_name("switchback"), *words]) as server:
        try:
            until(lambda: list(tmp_path.rglob("had-data")))
        finally:
            server.terminate()
    for folder in data, work:
        shutil.rmtree(folder)
    assert bundle.had_data_file.exists()
    assert "This server had its data in" in cli(*words, check=False).stderr
    bundle.had_data_file.rename(work / "had-data")  # Where 0.4.0 kept it.
    linked_bundle(bundle, work, None)
    assert bundle.had_data_file.exists()


@pytest.mark.parametrize("reads_format", [None, LATEST_FORMAT - 1])
def test_a_backup_by_an_earlier_release_is_told_to_upgrade(one_server, reads_format):
    with pytest.raises(InputError, match="Upgrade it on this machine"):
        Client().get("/v1/backup/snapshot", reads_format=reads_format)


def test_an_install_that_starts_again_empty_outranks_the_grants_of_the_one_before(one_server, cli):
    def revision():
        return Client().get("/v1/backup/snapshot", reads_format=LATEST_FORMAT)["revision"]

    first = revision()
    last = until(lambda: (now := revision()) > first + 8 and now)
    one_server.down()
    shutil.rmtree(one_server.data("s1") / "server")
    one_server.bundle("s1").had_data_file.unlink()
    one_server.up()
    cli("init")
    assert revision() > last


def test_a_log_is_cut_even_if_its_end_cannot_be_saved(tmp_path):
    log, old = tmp_path / "log", tmp_path / "log.old"
    log.write_bytes(bytes(2 * MAX_LOG_BYTES) + b"end")
    trim_log(log)
    assert (log.stat().st_size, old.stat().st_size, old.read_bytes()[-3:]) == (0, MAX_LOG_BYTES, b"end")
    old.unlink()
    old.symlink_to("/dev/full")
    log.write_bytes(bytes(MAX_LOG_BYTES + 1))
    with pytest.raises(OSError, match="No space"):
        trim_log(log)
    assert log.stat().st_size == 0
