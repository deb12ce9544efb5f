"""What an earlier release stored opens whole."""

import json
import os
import re
import tarfile
import time
from pathlib import Path
from unittest import mock

import msgspec
import pyarrow.parquet as pq
import pytest

from switchback.api.blocks import Story
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.deploy.bundle import Server
from switchback.deploy.manifest import Manifest
from switchback.deploy.ports import free_ports
from tests.server.test_workers import until
from tests.upgrade.make_stored import TEAM_TOKEN, TOKEN
from verification.harness.wall_clock import WallClock

RELEASES = "0.1.0", "0.2.0", "0.3.0", "0.3.0-series", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"


def within(old, new):
    """Fields may have been added."""
    if isinstance(old, dict):
        return all(key in new and within(value, new[key]) for key, value in old.items())
    if isinstance(old, list):
        return len(old) == len(new) and all(map(within, old, new))
    return old == new


def check_the_team(client, cli):
    """It sees its own experiments and no others, and its pauses and its screen are as it left them."""
    team = Client(msgspec.structs.replace(client.config, admin_token=TEAM_TOKEN), patience_s=60)
    listed = team.get("/v1/experiments")["experiments"]
    assert sorted(each["name"] for each in listed) == ["paused", "resumed", "screened"]
    for name, actions in ("paused", ["create", "pause"]), ("resumed", ["create", "pause", "resume"]):
        assert [each["action"] for each in team.get(f"/v1/experiments/{name}/history")][
            : len(actions)
        ] == actions
    assert team.get("/v1/experiments/resumed/results")["suspended_pairs"]
    results = team.get("/v1/experiments/screened/results")
    ranked = [(each["name"], each["status"]) for each in results["ranking"]["candidates"]]
    assert ranked == [("fast", "winner"), ("slow", "trailed")]
    for name in "resumed", "screened":
        cli("audit", name)


@pytest.mark.parametrize(
    ("release", "age_s"), [*((each, 86_400) for each in RELEASES), ("0.5.0", 600), ("0.8.0", 600)]
)
def test_a_data_folder_opens_whole(release, age_s, install, cli, tmp_path):
    """After a short stop a lone server believes its wall clock, and after a long one it resumes its own."""
    install.folder.mkdir()
    servers = [Server(name="s1", host="127.0.0.1", port=free_ports([]))]
    Manifest.new(local=True).with_servers(servers).save(install.folder)
    with tarfile.open(Path(__file__).with_name(f"stored-{release}.tar.gz")) as archive:
        archive.extractall(install.folder / "data", filter="data")
    expected = json.loads((install.data("s1") / "expected.json").read_text())
    config = msgspec.structs.replace(install.config, admin_token=TOKEN)
    install.config_path.write_bytes(msgspec.toml.encode(config))
    clock, first = WallClock(tmp_path / "offset"), expected["answers"]["/v1/experiments/finished/blocks"]
    clock.set(first["blocks"][0]["start_us"] // 1_000_000 + age_s - int(time.time()))
    with mock.patch.dict(os.environ, clock.environment):
        install.up()

    client = Client(patience_s=60)
    for path, answer in expected["answers"].items():
        assert answer and within(answer, client.get(path)), path
    assert client.get("/v1/retention")["keep_us"] == 3650 * 86_400_000_000
    assert [event["action"] for event in client.get("/v1/experiments/halted/history")] == [
        "create",
        "edit",
        "halt",
    ]
    assert client.get("/v1/experiments/finished/results")["seals"]["count"] == 14

    # This block was open in the old release's checkpoint and in the segments after it.
    streams = [node["stream"] for node in client.get("/v1/clusters/cache-01/nodes")]
    client.post("/v1/clusters/cache-01/marks", {"streams": streams, "gone": True})
    until(lambda: list(sealed_blocks(client, "open")), 180)
    seal = client.get("/v1/experiments/open/clusters/cache-01/blocks/0", type=Story).seal
    assert seal.counts.included == seal.metrics["hit"].count == expected["recorded"]
    assert seal.metrics["hit"].sum == expected["hits"]
    for name in ("finished", "halted", "open"):
        cli("audit", name)
    if "/v1/experiments/rate/blocks" in expected["answers"]:  # Releases plan and limit these differently.
        until(lambda: list(sealed_blocks(client, "open-rate")), 60)
        for name in ("rate", "labelled", "open-rate"):
            cli("audit", name)
        assert client.get("/v1/experiments/labelled/results")["seals"]["count"] == 14
    if driven := expected.get("driven"):  # Its callbacks were killed, one of them long before the rest.
        assert within(driven, client.get("/v1/experiments/driven/blocks")["blocks"][: len(driven)])
        cli("audit", "driven")
    if "/v1/experiments/gauged/blocks" in expected["answers"]:  # Format 7 widens its doubts otherwise.
        cli("audit", "gauged")
    if release == "0.5.0":  # No later one has shared callbacks.
        concerns = " ".join(each["text"] for each in client.get("/v1/status")["attention"])
        assert re.search(r"killed[^.]* MAY BE LEFT ON TREATMENT", concerns), concerns
        cli("mark", "pool", "killed", "--gone")
        assert "killed" not in cli("status", check=False).stdout
    if release >= "0.8.0":
        check_the_team(client, cli)
        assert "an incident" in " ".join(each["text"] for each in client.get("/v1/status")["attention"])
        assert cli("resume", "paused").stdout.startswith("Resumed paused")
    cli("export", "open", tmp_path / "export")
    rows = sum(pq.read_metadata(file).num_rows for file in (tmp_path / "export" / "raw").rglob("*.parquet"))
    assert rows == expected["recorded"]


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0"])
def test_a_backup_restores_whole(release, install, cli, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"stored-{release}.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "s1/expected.json").read_text())
    cli("restore", tmp_path / "backup", install.folder)
    client = Client(patience_s=60)
    sealed = {path: answer for path, answer in expected["answers"].items() if path.endswith("/blocks")}
    assert len(sealed) >= 5
    for path, answer in sealed.items():
        assert within(answer, client.get(path)), path
        cli("audit", path.split("/")[-2])
    if release >= "0.8.0":
        check_the_team(client, cli)
    cli("export", "open", tmp_path / "export")
    rows = sum(pq.read_metadata(file).num_rows for file in (tmp_path / "export" / "raw").rglob("*.parquet"))
    assert rows == expected["recorded"]
