"""Mistakes that a new user makes. Each must get a message that names the cause and the fix."""

import asyncio
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

import switchback
from switchback.cli.main import main
from switchback.config import CONFIG_VARIABLE
from tests.node.world import World
from verification.simulation.loop import simulated

EVICTION = Path(__file__).parent / "schedule/eviction.toml"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["reslts", "e"], "Did you mean `results`?"),
        (["stop", "e"], "Did you mean `halt` or `pause` or `down`?"),
        (["status", "--config", "client.toml"], "switchback --config FILE status"),
        (["status", "--jsno"], "--json"),
        (["--config", EVICTION.parent, "status"], "Is a directory. Name the client.toml"),
        (["--config", EVICTION, "status"], "Name the client.toml"),
        (
            ["restore", EVICTION.parent / "absent", EVICTION.parent / "new"],
            "a folder that `backup` has filled",
        ),
        (["plan", EVICTION], "A plan needs past measurements"),
    ],
)
def test_a_wrong_command_is_told_the_right_one(arguments, message):
    result = CliRunner().invoke(main, [*map(str, arguments)], env={CONFIG_VARIABLE: ""})
    assert result.exit_code and message in result.stderr


def experiment(clusters: list[str], duration: str = "12h") -> str:
    return (
        f'name = "e"\nclusters = {clusters}\nstart = 2100-01-01T00:00:00Z\nduration = "{duration}"\n'
        'seed = 1\nprimary = "m"\n[metrics]\nm = { better = "lower" }\n'
    )


@pytest.mark.parametrize("duration", ["10h", "12h"])
def test_an_experiment_that_is_too_short_for_results_gets_a_note(duration, tmp_path):
    (tmp_path / "e.toml").write_text(experiment(["a"], duration))
    result = CliRunner().invoke(main, ["create", "--check", str(tmp_path / "e.toml")])
    assert result.exit_code == 0
    assert ("Make `duration` at least 12h" in result.stderr) == (duration == "10h")


def test_misspelt_names_are_shown_by_the_node_and_by_status(one_server, cli, tmp_path, caplog):
    (tmp_path / "e.toml").write_text(experiment(["web-01", "web-02"]))
    config = ("--config", one_server.config_path)
    cli(*config, "create", tmp_path / "e.toml")
    nodes = [switchback.connect(c, config=one_server.config, spool_dir=tmp_path) for c in ("web-01", "web02")]
    with nodes[0], nodes[1]:
        for node, names in zip(nodes, (["e", "ee"], ["e"]), strict=True):
            assert node.wait_ready(60)
            for name in names * 2:
                request = node.begin()
                assert request.arm(name) == "control"
                request.record(m=1)
                assert node.flush(60)
        deadline_s = time.monotonic() + 60
        while "has no node in web-02." not in (status := cli(*config, "status").stdout):
            assert time.monotonic() < deadline_s, status
        assert "covers the nodes in web02." in status
    wrong_experiment, wrong_cluster = (text for text in caplog.messages if "get control" in text)
    assert "'ee'" in wrong_experiment and "It is in e." in wrong_experiment
    assert "'web02'" in wrong_cluster and "none at all" in wrong_cluster


@simulated
async def test_a_wrong_name_is_warned_of_if_only_its_settings_are_read(caplog):
    with World() as world:
        node = world.node()
        await asyncio.sleep(5)
        for _ in range(3):
            assert node.begin().settings("evictoin") == {}
            await asyncio.sleep(2)
        assert caplog.text.count("experiment named 'evictoin'") == 1
        assert await node.stream.close(5)


@simulated
async def test_a_node_that_reaches_no_server_says_so_once(caplog):
    with World() as world:
        world.set("dead")
        node = world.node()
        node.record(1)
        await asyncio.sleep(60)
        assert caplog.text.count("has reached no server yet") == 1
        assert not await node.stream.close(1)
        assert "to deliver (cannot reach" in caplog.text


@simulated
async def test_endless_unknown_names_cost_a_bounded_number_of_warnings(caplog):
    with World() as world:
        node = await world.ready_node()
        assert {node.begin().arm(f"user-{n}") for n in range(10_000)} == {"control"}
        await asyncio.sleep(3)
        assert 0 < caplog.text.count("get control") <= 128
