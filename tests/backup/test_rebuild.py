"""Real servers lose their metadata, and are rebuilt from their packs as an operator would."""

import json
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager

from switchback.cli.client import Client
from switchback.deploy.ports import free_ports
from switchback.server.settings import HALTS_FILE
from tests.backup.rig import digests
from tests.backup.test_restore import CLUSTERS, sealed_everywhere, seals, traffic
from tests.creating import started
from tests.fleet.test_live import create
from tests.waiting import until

CURRENT = "--disks-are-current"


def lose_metadata(install):
    install.kill(*(server.name for server in install.manifest().servers))
    for folder in install.folder.glob("data/*/etcd"):
        shutil.rmtree(folder)
    for file in install.folder.glob("data/*/server/metadata.sqlite*"):
        file.write_bytes(b"spoilt")


def rows_in(found):
    return sum(s.counts.included + s.counts.washout + s.counts.excluded + s.late for s in found.values())


def test_every_row_seal_and_change_outlasts_the_metadata(three_servers, cli, tmp_path):
    def settings():
        return [Client().get(path) for path in ("/v1/credentials", "/v1/experiments/halted")]

    install = three_servers
    assert "nothing to rebuild" in cli("rebuild", install.folder, CURRENT, check=False).stderr
    started(CLUSTERS, "hit")
    create("halted", {}, {}, blocks=600)
    with traffic(tmp_path / "spool") as nodes:
        sealed_everywhere("e", 2)
        cli("retention", "30d")
        cli("halt", "halted")
        reader = next(each["id"] for each in settings()[0] if each["role"] == "reader")
        cli("credentials", "revoke", reader)
        published, before = digests(), settings()
        lose_metadata(install)
        shutil.rmtree(install.data("s3"), ignore_errors=True)
        assert json.loads(cli("rebuild", install.folder, CURRENT, "--json").stdout)["ended"] == []
        assert published.items() <= digests().items() and settings() == before
        assert "30d" in cli("retention").stdout and "was restored" not in cli("status").stdout
        block = Client().get("/v1/experiments/e")["block"]
        until(lambda: len({c for (c, b), s in seals("e").items() if b > block and s.counts.included}) == 2)
    stats = [node.stats() for node in nodes]
    assert all(each.recorded == each.acknowledged for each in stats)
    until(lambda: rows_in(seals("e")) == sum(each.recorded for each in stats))
    assert not any(seal.missing for seal in seals("e").values())
    cli("audit", "e")
    cli("wait", install.folder)
    cli("backup", tmp_path / "backup")


def test_it_changes_nothing_unless_told_one_thing_of_the_disks(one_server, cli):
    def files():
        return {path: path.is_file() and path.read_bytes() for path in one_server.folder.rglob("*")}

    lose_metadata(one_server)
    before = files()
    for options in [], [CURRENT, "--accept-loss"]:
        refused = cli("rebuild", one_server.folder, *options, check=False)
        assert refused.returncode and f"exactly one of {CURRENT}" in refused.stderr
        assert files() == before


def test_a_halt_without_a_quorum_outlasts_a_rebuild(three_servers, cli):
    started(CLUSTERS, "hit")
    three_servers.send(signal.SIGSTOP, "s2", "s3")
    assert "partial" in (halt := cli("halt", "e", check=False)).stdout + halt.stderr
    lose_metadata(three_servers)
    cli("rebuild", three_servers.folder, CURRENT)
    until(lambda: Client().get("/v1/experiments/e")["state"] == "halted")


def test_a_halt_that_reached_no_pack_outlasts_a_rebuild(one_server, cli, tmp_path):
    folder = one_server.data("s1") / "server"
    started(CLUSTERS, "hit")
    shutil.copytree(folder / "segments", tmp_path / "segments")
    cli("halt", "e")
    until(lambda: b'"halted":true' in (folder / HALTS_FILE).read_bytes())
    until(lambda: b'"uncommitted":{}' in (folder / HALTS_FILE).read_bytes())
    lose_metadata(one_server)
    shutil.rmtree(folder / "segments")
    (tmp_path / "segments").rename(folder / "segments")
    cli("rebuild", one_server.folder, CURRENT)
    until(lambda: Client().get("/v1/experiments/e")["state"] == "halted")


def test_with_two_disks_of_three_lost_it_stops_the_run_until_that_is_resumed(three_servers, cli, tmp_path):
    install = three_servers
    started(CLUSTERS, "hit", lease_us=5_000_000)
    with traffic(tmp_path / "spool"):
        sealed_everywhere("e", 2)
        published = digests()
        cli("wait", install.folder)
        lose_metadata(install)
        for name in "s2", "s3":
            shutil.rmtree(install.data(name))
        for _ in range(2):  # Repair refills them meanwhile.
            assert "s2, s3 lost the packs too" in cli("rebuild", install.folder, CURRENT, check=False).stderr
        assert "Paused e." in cli("rebuild", install.folder, "--accept-loss").stdout
        assert published.items() <= digests().items()
        until(lambda: cli("resume", "e", check=False).returncode == 0)
        sealed_everywhere("e", Client().get("/v1/experiments/e")["gaps"][0]["end_block"])
    cli("audit", "e")


def test_a_server_on_another_machine_is_rebuilt_as_the_runbook_says(install, cli, tmp_path, monkeypatch):
    @contextmanager
    def running():
        command = [sys.executable, "-m", "switchback", "server", install.bundle("a").folder, "--data", data]
        with subprocess.Popen(command) as server:
            try:
                yield
            finally:
                server.terminate()

    data = tmp_path / "data"
    cli("bundle", install.folder, f"a=127.0.0.1:{free_ports([])}")
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(install.config_path))
    with running():
        cli("wait", install.folder, check=False)  # It is empty.
        cli("init")
        started(CLUSTERS, "hit", blocks=2)
        sealed_everywhere("e", 1)
        published = digests()
        assert "await-rebuild" in cli("rebuild", install.folder, CURRENT, check=False).stderr
    for _ in range(2):
        (data / "server" / "metadata.sqlite").write_bytes(b"spoilt")
        (data / "await-rebuild").touch()
        with running():
            cli("rebuild", install.folder, CURRENT)
            assert digests() == published
            until(lambda: not list(data.glob("await-*")))
