"""`up`, `down`, `bundle` and `server`, as a user runs them."""

import contextlib
import os
import signal
import socket
import ssl
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from switchback.config import TLS_NAME
from switchback.deploy.install import Install, local_servers
from switchback.deploy.machines import make_bundles, parse_server
from switchback.deploy.ports import free_ports
from switchback.deploy.remote import fetch
from switchback.errors import InputError, UnavailableError
from switchback.server.feed_messages import Introduce, Probe
from switchback.wire.frames import encode_frame
from tests.waiting import until
from verification.harness.etcd import read, write

Cli = Callable[..., subprocess.CompletedProcess[str]]
WORKERS = 4
"""Two doors, an owner and a reader. A server is ready before its reader has started."""


def pids(install: Install) -> dict[str, list[int]]:
    return {server.name: server.pids for server in local_servers(install.config_path)}


def test_one_server_needs_no_etcd_and_concurrent_runs_start_it_once(
    install: Install, cli: Cli, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWITCHBACK_ETCD", "no-such-etcd")
    assert "need etcd" in cli("up", install.folder, "--servers", 3, check=False).stderr
    with ThreadPoolExecutor() as pool:
        outputs = list(pool.map(lambda _: cli("up", install.folder).stdout, range(3)))
    assert all(str(install.config_path) in output for output in outputs)
    until(lambda: len(pids(install)["s1"]) == 2 + WORKERS)
    assert "cannot grow" in cli("up", install.folder, "--servers", 3, check=False).stderr

    config = install.config
    install.send(signal.SIGSTOP, "s1")
    cli("down", install.folder)
    assert pids(install) == {"s1": []}
    with socket.create_server(("127.0.0.1", install.manifest().servers[0].port)):
        assert "Cannot listen on 127.0.0.1" in cli("up", install.folder, check=False).stderr
    cli("up", install.folder)
    assert install.config == config


def test_up_restarts_only_what_is_down(three_servers: Install) -> None:
    def once_all_run() -> dict[str, list[int]]:
        return until(lambda: [*map(len, (now := pids(install)).values())] == [3 + WORKERS] * 3 and now)

    install = three_servers
    before = once_all_run()
    for pid in before["s2"]:
        os.kill(pid, signal.SIGKILL)
    until(lambda: not pids(install)["s2"])

    os.kill(before["s3"][2], signal.SIGKILL)  # A server process alone is restarted by its launcher.
    until(lambda: len(now := pids(install)["s3"]) == 3 + WORKERS and before["s3"][2] not in now)
    assert [server.up for server in install.servers()] == [True, False, True]

    install.send(signal.SIGSTOP, "s1")
    install.up()
    after = once_all_run()
    assert after["s1"] == before["s1"] and after["s3"][:2] == before["s3"][:2]

    os.kill(after["s1"][0], signal.SIGKILL)  # The children of a dead launcher are replaced, not doubled.
    until(lambda: len(pids(install)["s1"]) == 2 + WORKERS)
    install.up()
    assert not set(pids(install)["s1"]) & set(after["s1"])
    once_all_run()


def test_servers_run_at_given_addresses_inside_given_commands(install: Install) -> None:
    Install(install.folder, {"s2": ["env", "INSIDE=yes"]}).up(
        3, hosts=["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    )
    assert [address.partition(":")[0] for address in install.config.ingest] == [
        f"127.0.0.{n}" for n in (2, 3, 4)
    ]
    inside = [
        {psutil.Process(pid).environ().get("INSIDE") for pid in numbers} for numbers in pids(install).values()
    ]
    assert inside == [{None}, {"yes"}, {None}]


def test_every_port_is_on_loopback_and_needs_credentials(three_servers: Install) -> None:
    install = three_servers
    server = install.manifest().server("s1")
    client = install.config.tls()
    until(lambda: fetch(client, install.config.api[0] + "/"))  # The reader makes it, once it has started.
    listening = {
        tuple(connection.laddr)
        for pid in pids(install)["s1"]
        for connection in psutil.Process(pid).net_connections()
        if connection.status == psutil.CONN_LISTEN
    }
    private = listening - {("127.0.0.1", server.port + offset) for offset in range(6)}
    assert len(listening) == 8 and len(private) == 2  # The APIs of its one owner and of its reader.
    for host, port in private:
        assert host == "127.0.0.1"
        for path in "peer/v1/status", "v1/totals":
            with pytest.raises(UnavailableError, match="401"):
                fetch(client, f"https://127.0.0.1:{port}/{path}")
    with client.wrap_socket(
        socket.create_connection(("127.0.0.1", server.port + 5)), server_hostname=TLS_NAME
    ) as feed:
        feed.sendall(encode_frame(Introduce(install.config.admin_token, "s2")) + encode_frame(Probe()))
        with contextlib.suppress(ConnectionError):
            assert feed.recv(1) == b""
    for url in (
        f"{server.launcher_url}/state",
        f"{server.etcd_url}/metrics",
        f"{server.etcd_peer_url}/members",
    ):
        assert fetch(install.bundle("s2").tls(), url)
        with pytest.raises(UnavailableError, match="does not answer"):
            fetch(client, url)
    with pytest.raises(UnavailableError, match="401"):
        fetch(client, f"{server.api_url}/v1/experiments")
    with pytest.raises(UnavailableError, match="certificate verify failed"):
        fetch(ssl.create_default_context(), f"{server.api_url}/health")

    secrets = [*install.folder.rglob("*.toml"), *install.folder.rglob("*.pem")]
    assert {file.stat().st_mode & 0o777 for file in secrets} == {0o600}
    assert not [file for file in secrets if file.is_relative_to(install.folder / "data")]


def test_bundles_run_as_a_real_deployment(install: Install, cli: Cli) -> None:
    ports: list[int] = []
    for _ in range(3):
        ports.append(free_ports(ports))
    hosts = {"a": "127.0.0.1", "b": "127.0.0.1", "c": "localhost"}
    cli(
        "bundle",
        install.folder,
        *(f"{n}={h}:{port}" for (n, h), port in zip(hosts.items(), ports, strict=True)),
    )
    assert local_servers(install.config_path) == []
    assert "switchback server" in cli("up", install.folder, check=False).stderr

    command = [str(Path(sys.executable).with_name("switchback")), "server"]
    launchers = [
        subprocess.Popen([*command, f"servers/{name}", "--data", f"disk-{name}"], cwd=install.folder)
        for name in hosts
    ]
    try:
        install.wait_ready(list(hosts))
        write(install, "a", ["key"])
        assert list(read(install, "c")) == ["key"]
        again = cli("server", install.bundle("a").folder, "--data", install.folder / "disk-a", check=False)
        assert "already running" in again.stderr
        children = [child for launcher in launchers for child in psutil.Process(launcher.pid).children()]
    finally:
        for launcher in launchers:
            launcher.terminate()
        codes = [launcher.wait() for launcher in launchers]
    assert codes == [0, 0, 0]
    assert len(children) == 6 and not any(child.is_running() for child in children)


@pytest.mark.parametrize(
    ("servers", "complaint"),
    [
        ("a=one b=two", "1 server, or from 3"),
        ("a=one b=two c", "is not NAME=ADDRESS"),
        ("../a=one b=two c=three", "is not NAME=ADDRESS"),
        ("a=one b=two c=0.0.0.0", "other machines reach"),
        ("a=one b=two c=three:65535", "needs a port"),
        ("a=one b=two c=two:7404", "share ports"),
        ("a=one b=two b=three", "another name"),
    ],
)
def test_a_bad_list_of_machines_is_refused(install: Install, servers: str, complaint: str) -> None:
    with pytest.raises(InputError, match=complaint):
        make_bundles(install, [parse_server(text) for text in servers.split()])
    assert not install.manifest_file.exists()


def test_up_and_down_refuse_a_folder_that_is_not_theirs(install: Install) -> None:
    with pytest.raises(InputError, match="holds no install"):
        install.down()
    (install.folder / "data").mkdir(parents=True)
    with pytest.raises(InputError, match=r"has data but no install\.toml"):
        install.up()


def test_status_beside_the_bundles_says_whom_etcd_waits_for(install: Install, cli: Cli) -> None:
    ports: list[int] = []
    for _ in range(3):
        ports.append(free_ports(ports))
    cli(
        "bundle",
        install.folder,
        *(f"{name}=127.0.0.1:{port}" for name, port in zip("abc", ports, strict=True)),
    )
    command = [sys.executable, "-m", "switchback", "server", "servers/a", "--data", "disk-a"]
    with subprocess.Popen(command, cwd=install.folder) as launcher:
        try:
            said = "etcd on a does not vote: no etcd quorum is running, and b, c may hold"
            until(lambda: said in cli("status", check=False).stderr)
        finally:
            launcher.terminate()
