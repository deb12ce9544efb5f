"""A server that has no note of its data starts without its disk. Only an operator can open it to nodes."""

import json
import shutil
import subprocess
import sys
from contextlib import contextmanager

import pytest

import switchback
from switchback.api.credentials import ID_DIGITS, Initialized, token_hash
from switchback.cli.client import Client
from switchback.deploy.initializing import INIT_PATH, initialize
from switchback.deploy.ports import free_ports
from switchback.deploy.remote import fetch
from switchback.errors import InputError, UnavailableError
from tests.waiting import until

FILE = """
name = "{name}"
clusters = ["c", "quiet"]
start = "now"
block = "2s"
washout = "0s"
duration = "400s"
seed = 1
primary = "x"
metrics.x.better = "lower"
arms.control.size = 0
arms.treatment.size = 1
"""


class Scene:
    def __init__(self, install, cli, folder):
        self.install, self.cli, self.folder, self.nodes = install, cli, folder, []
        self.data = install.data("s1") / "server"

    def create(self, name):
        (file := self.folder / "e.toml").write_text(FILE.format(name=name))
        self.cli("create", file)

    def connect(self, cluster="c"):
        self.nodes.append(switchback.connect(cluster, spool_dir=self.folder / "spools"))
        return self.nodes[-1]

    def start_without_disk(self):
        """As after a reboot that emptied the folder which had the note."""
        self.data.rename(self.folder / "disk")
        self.install.bundle("s1").had_data_file.unlink(missing_ok=True)
        self.install.up()

    def status(self):
        return self.cli("status", check=False).stdout


@pytest.fixture
def scene(one_server, cli, tmp_path):
    yield (scene := Scene(one_server, cli, tmp_path))
    for node in scene.nodes:
        node.close(0)


def confirmed(node):
    return any(stamp.status.name == "CONFIRMED" for stamp in node.begin().stamps)


def is_refused(node):
    return "waiting for `switchback restore` or `init`" in node.stats().problem


def test_spools_are_kept_until_the_disk_is_back(scene):
    scene.create("e")
    live, closed = scene.connect(), scene.connect()
    for node in live, closed:
        until(lambda node=node: confirmed(node))
        node.begin().record(x=1)
        assert node.flush(30)
    scene.install.down()
    for node in [live, closed] * 100:
        node.begin().record(x=1)
    assert not closed.close(0)

    scene.start_without_disk()
    assert "This install is empty" in scene.status()
    newborn, elsewhere = scene.connect(), scene.connect("quiet")
    newborn.begin().record(x=1)
    for node in live, newborn, elsewhere:
        until(lambda node=node: is_refused(node))
    assert live.stats().acknowledged == 1 and not newborn.stats().acknowledged

    scene.install.down()
    shutil.rmtree(scene.data)
    (scene.folder / "disk").rename(scene.data)
    scene.install.up()
    assert live.flush(30) and newborn.flush(30)
    until(lambda: confirmed(elsewhere))

    def sealed():
        seals = json.loads(scene.cli("blocks", "e", "--json").stdout)
        return sum(sum(seal["counts"].values()) for seal in seals)

    until(lambda: sealed() == 203)


def test_a_node_that_is_born_meanwhile_in_a_quiet_cluster_keeps_its_rows(scene):
    scene.install.down()
    scene.start_without_disk()
    (node := scene.connect()).begin().record(x=1)
    until(lambda: is_refused(node) or node.stats().acknowledged)
    assert not node.stats().acknowledged


def test_an_install_that_is_meant_to_be_empty_takes_its_nodes_back_once_it_is_initialized(scene):
    node = scene.connect()
    node.begin().record(x=1)
    assert node.flush(30)
    scene.install.down()
    scene.start_without_disk()
    until(lambda: is_refused(node))
    said = scene.cli("wait", scene.install.folder).stdout
    assert "This install is empty" in said and "whole" not in said
    with pytest.raises(InputError, match="switchback init"):
        Client().post("/v1/experiments/e/halt", {})
    assert "This install is empty" in scene.status()
    scene.cli("init")
    scene.create("new")
    until(lambda: confirmed(node))
    node.begin().record(x=1)
    assert node.flush(30) and "is empty" not in scene.status()


def test_an_install_with_no_experiment_knows_its_own_nodes_after_a_restart(scene):
    node = scene.connect()
    for _ in range(2):
        node.begin().record(x=1)
        assert node.flush(30)
        scene.install.down()
        scene.install.up()


@pytest.fixture
def container(install, cli, tmp_path_factory, monkeypatch):
    """Each starts with a fresh copy of the bundle, and no data."""
    cli("bundle", install.folder, f"a=127.0.0.1:{free_ports([])}")
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(install.config_path))

    @contextmanager
    def running():
        folder = shutil.copytree(install.bundle("a").folder, tmp_path_factory.mktemp("container") / "bundle")
        command = [sys.executable, "-m", "switchback", "server", folder, "--data", folder.with_name("data")]
        with subprocess.Popen(command) as server:
            try:
                until(lambda: fetch(install.bundle("a").tls(), install.config.api[0] + "/health"))
                yield
            finally:
                server.terminate()

    return running


def is_empty(install):
    return any("This install is empty" in p for p in Client(install.config).get("/v1/status")["problems"])


def test_an_emptied_install_refuses_a_first_token_that_was_rotated(install, cli, container):
    first = install.config
    with container():
        cli("init")
        assert install.config == first and Client(first).get("/v1/credentials")
        cli("credentials", "rotate", token_hash(first.admin_token)[:ID_DIGITS], "--grace", "0s")
    with container():
        with pytest.raises(InputError, match="Only servers"):
            Client(first).post(INIT_PATH, {})
        with pytest.raises(InputError, match="is empty"):
            Client(first).post("/v1/credentials", {"role": "admin", "sha256": token_hash("usurper")})
        assert "tokens are new" in cli("init").stdout
        for token in first.admin_token, first.reader_token:
            with pytest.raises(InputError, match="revoked"):
                Client(first).call("GET", "/v1/status", token=token)
        second = install.config
        assert "tokens are new" not in cli("init").stdout and install.config == second
        assert not is_empty(install) and Client(second).call("GET", "/v1/status", token=second.reader_token)


def test_an_emptied_install_refuses_a_first_node_token_that_was_rotated(install, cli, container):
    token = install.config.node_token

    def is_revoked():
        with pytest.raises(InputError) as refusal:
            Client(install.config).call("GET", "/v1/status", token=token)
        return "revoked" in str(refusal.value)

    with container():
        cli("init")
        cli("credentials", "rotate", token_hash(token)[:ID_DIGITS], "--grace", "0s")
        until(is_revoked)
    with container():
        cli("init")
        assert is_revoked()


def test_new_tokens_outlast_an_answer_that_is_lost(install, cli):
    def ask(body):
        asked.append(body.new_tokens)
        if len(asked) == 1:
            raise UnavailableError("no answer")
        return Initialized(True)

    cli("bundle", install.folder, "a=127.0.0.1")
    (install.folder / "uninitialized").write_bytes(b"")  # As `bundle` of 0.6.0 left it.
    asked = []
    with pytest.raises(UnavailableError):
        initialize(install.folder, [install.config_path], ask)
    assert initialize(install.folder, [install.config_path], ask)
    assert asked[0] == asked[1] and asked[0]["admin"] == token_hash(install.config.admin_token)


def test_only_init_opens_an_install_that_bundle_made(install, cli, container):
    with container():
        assert "switchback init" in cli("wait", install.folder).stdout
        assert is_empty(install)
        cli("init")
        assert not is_empty(install)
    with container():
        cli("wait", install.folder)
        assert is_empty(install)


@pytest.mark.parametrize("command", ["status", "wait"])
def test_an_install_that_was_initialized_from_elsewhere_is_not_opened_again_by_its_folder(
    install, cli, container, command
):
    with container():
        cli("init", shutil.copytree(install.folder, install.folder.with_name("elsewhere")))
    with container():
        cli(command, *[install.folder] * (command == "wait"), check=False)
        assert is_empty(install)
