"""Adding and removing servers, and replacing secrets, in a running install."""

import asyncio
import json
import shutil
import subprocess
import threading
from collections.abc import Callable

import pytest

import switchback
from switchback.deploy.bundle import Bundle
from switchback.deploy.install import Install
from switchback.deploy.ports import free_ports
from switchback.deploy.processes import launcher_command
from switchback.deploy.remote import fetch, not_ready, not_working
from switchback.deploy.removal import remove
from switchback.errors import UnavailableError
from switchback.metadata.etcd import EtcdMeta
from switchback.server.placement.heartbeat import SERVERS
from verification.harness.etcd import call, read, write
from verification.harness.waiting import until

Cli = Callable[..., subprocess.CompletedProcess[str]]


def voters(install: Install) -> list[str]:
    members = call(install, "s1", "cluster/member/list")["members"]
    return sorted(member["name"] for member in members if not member.get("isLearner"))


async def known_servers(install: Install) -> list[str]:
    meta = EtcdMeta([install.manifest().server("s1").etcd_url], install.bundle("s1").tls())
    try:
        return sorted(key.removeprefix(SERVERS) for key in (await meta.transact(read=[SERVERS])).entries)
    finally:
        await meta.close()


def run_machine(install, name):
    """As on a machine of its own, so that no command starts or restarts it."""
    with install.bundle(name).log_file.open("a") as log:
        command = launcher_command(install.bundle(name), install.data(name), "127.0.0.1")
        threading.Thread(target=subprocess.Popen(command, stderr=log).wait, daemon=True).start()


def add_machines(install, cli, zones):
    """`zones` has a letter for each server, those that run already included."""
    ports = [server.port for server in install.manifest().servers] if install.manifest_file.exists() else []
    new = range(len(ports), len(zones))
    for _ in new:
        ports.append(free_ports(ports))
    cli("bundle", install.folder, *(f"s{n + 1}=127.0.0.1:{ports[n]}@{zones[n]}" for n in new))
    for n in new:
        run_machine(install, f"s{n + 1}")
    cli("wait", install.folder)
    cli("--config", install.config_path, "init")


def test_remove_outlasts_a_pause_of_etcd(three_servers, monkeypatch):
    async def transact(meta, **arguments):
        if "delete" in arguments and pauses:
            raise pauses.pop()
        return await real(meta, **arguments)

    three_servers.up(4)
    pauses, real = [UnavailableError("no answer within 1 s")], EtcdMeta.transact
    monkeypatch.setattr(EtcdMeta, "transact", transact)
    remove(three_servers, ["s4"], print)
    assert not pauses and asyncio.run(known_servers(three_servers)) == ["s1", "s2", "s3"]


def test_a_server_is_swapped_for_a_new_one(three_servers: Install, cli: Cli) -> None:
    install = three_servers
    write(install, "s1", ["kept"])
    assert "Add one first" in cli("remove", install.folder, "s2", check=False).stderr
    before = install.servers()
    cli("up", install.folder, "--servers", 4)
    assert install.servers()[:3] == before and len(install.config.api) == 4
    assert "switchback remove" in cli("up", install.folder, "--servers", 3, check=False).stderr

    old_bundle = shutil.copytree(install.bundle("s2").folder, install.folder / "old")
    install.kill("s3")
    refusal = cli("remove", install.folder, "s2", check=False).stderr
    assert "s3 is not ready" in refusal and refusal.count("is not ready") == 1
    install.up()
    cli("remove", install.folder, "s2")
    assert "Removed s2" in cli("remove", install.folder, "s2").stdout  # As after an interruption.
    assert "was removed" in cli("server", old_bundle, "--data", install.data("s2"), check=False).stderr
    assert voters(install) == asyncio.run(known_servers(install)) == ["s1", "s3", "s4"]

    install.kill("s1", "s3", "s4")
    install.up()
    assert list(read(install, "s4")) == ["kept"]


def test_five_servers_run_five_members(three_servers: Install) -> None:
    install = three_servers
    write(install, "s1", ["kept"])
    install.up(5)
    assert voters(install) == ["s1", "s2", "s3", "s4", "s5"]
    install.kill("s1", "s2")
    write(install, "s5", ["later"])
    install.kill("s3", "s4", "s5")
    shutil.rmtree(install.data("s4"))
    install.up()
    assert list(read(install, "s1")) == ["kept", "later"]


def test_rotation_ends_trust_in_the_old_secrets(three_servers: Install, cli: Cli) -> None:
    install = three_servers
    write(install, "s1", ["kept"])
    server = install.manifest().server("s1")
    old = Bundle(shutil.copytree(install.bundle("s2").folder, install.folder / "old"))
    for step in (1, 2, 3):
        client = install.config.tls()
        assert f"Step {step} of 3" in cli("rotate", install.folder, "certificates").stdout
        fetch(client, f"{server.api_url}/v1/experiments", token=install.config.reader_token)
    shutil.copy(install.bundle("s2").authority_file, old.authority_file)
    for url in (f"{server.etcd_url}/version", f"{server.launcher_url}/state"):
        with pytest.raises(UnavailableError):
            fetch(old.tls(), url)

    cli("rotate", install.folder, "server-token")
    with pytest.raises(UnavailableError, match="401"):
        fetch(install.config.tls(), f"{server.api_url}/peer/time", token=old.machine().server_token)
    assert list(read(install, "s3")) == ["kept"]


def test_etcd_members_move_when_a_running_install_gains_zones(three_servers: Install, cli: Cli) -> None:
    install = three_servers
    write(install, "s1", ["kept"])
    install.up(zones=["a"])
    cli("up", install.folder, "--servers", 5, "--zones", "b,c")
    until(lambda: voters(install) == ["s1", "s4", "s5"])
    until(lambda: not any(install.data("s2").glob("etcd*")))
    install.kill("s1", "s2", "s3")
    write(install, "s4", ["later"])
    assert list(read(install, "s5")) == ["kept", "later"]


def test_two_dead_servers_are_removed_in_turn(install: Install, cli: Cli) -> None:
    """They are one of two zones, so the rest have a quorum, but are not ready."""
    add_machines(install, cli, "aaabb")
    write(install, "s1", ["kept"])
    assert "s4 is running" in cli("remove", install.folder, "s4", check=False).stderr
    node = switchback.connect("k", spool_dir=install.folder / "spool")
    assert node.wait_ready(60)
    install.kill("s4", "s5")
    node.begin().record(x=1.0)
    until(lambda: len(not_working(install.bundle("s1").tls(), install.manifest().servers)) > 2)
    for name in "s4", "s5":
        assert "no longer needed" in cli("remove", install.folder, name).stdout
    assert voters(install) == asyncio.run(known_servers(install)) == ["s1", "s2", "s3"]
    assert node.close(60) and "any one server" in cli("wait", install.folder).stdout
    install.kill("s2")
    write(install, "s1", ["later"])
    assert list(read(install, "s3")) == ["kept", "later"]


def test_etcd_members_move_when_a_stopped_install_gains_zones(three_servers: Install) -> None:
    """Two of the three old members start from bundles that have no seat for them."""
    install = three_servers
    write(install, "s1", ["kept"])
    install.up(zones=["a"])
    install.down()
    install.up(5, zones=["b", "c"])
    until(lambda: voters(install) == ["s1", "s4", "s5"])
    assert list(read(install, "s5")) == ["kept"]


def test_a_running_server_is_removed_only_once_the_last_one_s_copies_are_made_up(install, monkeypatch):
    def stop(name):
        others = [server.name for server in install.servers() if server.pids and server.name != name]
        files = (install.data(other) / "server/segments" / pack.name for other in others)
        copies_left[name] = sum(file.exists() for file in files)
        Install.stop(install, name)

    install.up(5)
    node = switchback.connect("k", spool_dir=install.folder / "spool")
    node.begin().record(x=1.0)
    assert node.close(60)
    pack = next(install.folder.glob("data/*/server/segments/raw*"))
    leaving = [file.parents[2].name for file in install.folder.glob(f"data/*/server/segments/{pack.name}")][
        :2
    ]
    copies_left = {}
    with monkeypatch.context() as patch:
        patch.setattr(install, "stop", stop)
        remove(install, leaving, print)
    assert [copies_left[name] >= 2 for name in leaving] == [True, True]


def test_running_servers_with_every_copy_and_every_etcd_member_are_removed_together(three_servers, cli):
    install = three_servers
    node = switchback.connect("k", spool_dir=install.folder / "spool")
    node.begin().record(x=1.0)
    assert node.close(60)
    write(install, "s1", ["kept"])
    install.up(6)
    assert "no longer needed" in cli("remove", install.folder, "s1", "s2", "s3").stdout
    assert "any one server" in cli("wait", install.folder).stdout
    assert list(read(install, "s6")) == ["kept"]


def test_a_zone_is_lost_while_one_of_its_etcd_members_moves(install, cli):
    """s2 keeps its seat until it restarts, so zone a has two of four."""

    def can_bear():
        url = f"{install.manifest().server('s4').api_url}/v1/status"
        status = fetch(install.bundle("s4").tls(), url, token=install.config.admin_token)
        return json.loads(status)["can_bear"]

    add_machines(install, cli, "aab")
    write(install, "s1", ["kept"])
    add_machines(install, cli, "aabc")
    assert voters(install) == ["s1", "s2", "s3", "s4"]
    until(lambda: "Without the zone a, it loses nothing, but stops until etcd" in can_bear()["text"])

    install.kill("s1", "s2")
    for name in "s1", "s2":
        shutil.rmtree(install.data(name))
        run_machine(install, name)
    tls, s1 = install.bundle("s1").tls(), install.manifest().server("s1")
    until(lambda: "s2 may hold" in str(not_ready(tls, s1)))
    assert "without s2" in cli("recover", install.folder).stdout
    until(lambda: voters(install) == ["s1", "s3", "s4"])
    assert list(read(install, "s1")) == ["kept"]
