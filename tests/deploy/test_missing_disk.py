"""A server that has no note of its data starts without its disk. The nodes know better."""

import json
import shutil
import time
from datetime import UTC, datetime

import pytest

import switchback
from tests.creating import TOO_LATE
from tests.waiting import until

FILE = """
name = "{name}"
clusters = ["c", "quiet"]
start = {start}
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
        def try_once():
            start = datetime.fromtimestamp(int(time.time()) + 3, UTC).isoformat()
            (file := self.folder / "e.toml").write_text(FILE.format(name=name, start=start))
            done = self.cli("create", file, check=False)
            return TOO_LATE not in done.stderr and done

        until(try_once).check_returncode()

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
    until(lambda: "This install has started empty" in scene.status() or live.stats().acknowledged > 1)
    assert live.stats().acknowledged == 1 and not live.flush(1)
    newborn, elsewhere = scene.connect(), scene.connect("quiet")
    assert elsewhere.wait_ready(30)
    newborn.begin().record(x=1)
    until(lambda: "must keep its spool" in newborn.stats().problem or newborn.stats().acknowledged)
    assert not newborn.stats().acknowledged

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing there tells it from a first start.")
def test_a_node_that_is_born_meanwhile_in_a_quiet_cluster_keeps_its_rows(scene):
    scene.install.down()
    scene.start_without_disk()
    (node := scene.connect()).begin().record(x=1)
    until(lambda: "must keep its spool" in node.stats().problem or node.stats().acknowledged)
    assert not node.stats().acknowledged


def test_an_install_that_is_meant_to_be_empty_takes_its_nodes_back_at_its_first_experiment(scene):
    node = scene.connect()
    node.begin().record(x=1)
    assert node.flush(30)
    scene.install.down()
    scene.start_without_disk()
    until(lambda: "must keep its spool" in node.stats().problem)
    scene.create("new")
    until(lambda: confirmed(node))
    node.begin().record(x=1)
    assert node.flush(30) and "started empty" not in scene.status()


def test_an_install_with_no_experiment_knows_its_own_nodes_after_a_restart(scene):
    node = scene.connect()
    for _ in range(2):
        node.begin().record(x=1)
        assert node.flush(30)
        scene.install.down()
        scene.install.up()
