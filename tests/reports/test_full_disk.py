"""Real servers on small file systems, which another program or their own measurements fill."""

import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest

import switchback
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.schedule.experiment import Experiment, Metric
from tests.creating import created
from tests.reports.test_commands import BLOCKS, CLUSTERS, create, until


def in_own_mounts(*arguments):
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-m", __name__, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2])
    assert result.returncode == 0, result.stderr


def test_reads_work_and_status_names_the_full_disk(tmp_path):
    in_own_mounts(tmp_path)


@pytest.mark.parametrize("servers", [1, 3])
def test_a_first_retention_frees_full_disks_and_acknowledgements_resume(tmp_path, servers):
    in_own_mounts(tmp_path, servers)


def mount(folder, size):
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder], check=True)


def cli(*arguments):
    return subprocess.check_output([sys.executable, "-m", "switchback", *arguments], text=True)


def fill_and_read(folder):
    mount(folder, "100m")
    install = Install(folder / "install")
    os.environ[CONFIG_VARIABLE] = str(install.config_path)
    try:
        install.up(1)
        experiment = create()
        until(lambda: time.time() > experiment.end_us / 1e6 and '"waiting": []' in cli("status", "--json"))
        subprocess.run(["cp", "/dev/zero", folder / "filler"], capture_output=True)
        until(lambda: "The disk of s1 is full" in "".join(json.loads(cli("status", "--json"))["problems"]))
        shown = until(lambda: "The disk of s1 is full" in (text := cli("status")) and text)
        assert shown.splitlines()[1].split()[:2] == ["s1", "full"], shown
        assert len(json.loads(cli("blocks", "e", "--json"))) == BLOCKS * len(CLUSTERS)
    finally:
        install.kill("s1")


def fill_and_get_out(folder, servers):
    install, names = Install(folder / "install"), [f"s{n + 1}" for n in range(servers)]
    os.environ[CONFIG_VARIABLE] = str(install.config_path)
    install.up(servers)
    install.down()
    disks = [install.data(name) / "server/segments" for name in names]
    for disk in disks:
        mount(disk, "8m")

    def full():
        return sum(server["storage"]["full"] for server in json.loads(cli("status", "--json"))["servers"])

    def raw_packs():
        return {pack for disk in disks for pack in disk.glob("raw-*")}

    try:
        install.up()
        node, recorded = switchback.connect("a", spool_dir=folder / "spool"), 0
        assert node.wait_ready(60)
        experiment = Experiment(
            name="e",
            weights={"a": 1.0},
            start_us=0,
            block_us=2_000_000,
            washout_us=0,
            blocks=300,
            seed=1,
            primary="x",
            metrics={"x": Metric("lower")},
            control={"policy": "lru"},
            treatment={"policy": "lfu"},
        )
        experiment = created(experiment, 3_000_000)
        until(lambda: time.time() > experiment.start_us / 1e6 + 0.1)
        while node.flush(10) or full() < servers:
            for _ in range(20_000):
                node.begin().record(x=random.random(), y=random.random(), z=random.random())
            recorded += 20_000
        before = raw_packs()
        assert "switchback retention" in cli("status")

        cli("retention", "8s", "--force")
        assert node.flush(120)
        until(lambda: not full() and not before & raw_packs())
        assert node.close(60)
        last = experiment.block_at(time.time_ns() // 1000)
        blocks = until(lambda: len(found := json.loads(cli("blocks", "e", "--json"))) > last and found)
        assert not any(block["missing"] for block in blocks)
        assert sum(sum(block["counts"].values()) for block in blocks) == recorded
        assert json.loads(cli("audit", "e", "--json"))["problems"] == []
        assert json.loads(cli("retention", "--json"))["problem"] == ""
    finally:
        install.kill(*names)


if __name__ == "__main__":
    fill_and_get_out(Path(sys.argv[1]), int(sys.argv[2])) if sys.argv[2:] else fill_and_read(
        Path(sys.argv[1])
    )
