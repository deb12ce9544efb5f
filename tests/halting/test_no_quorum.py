"""A halt needs no quorum."""

import asyncio
import json
from contextlib import ExitStack
from functools import partial

import pytest
from msgspec.structs import replace

import switchback
from switchback.cli.client import Client, NoServerError
from switchback.clock import SystemClock
from switchback.config import load_config
from switchback.errors import NotFoundError, UnavailableError
from switchback.server.core import admissions_of
from switchback.server.door.door import Door
from switchback.server.feed_messages import Introduce
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.server.placement.workers import CORES_VARIABLE
from switchback.server.settings import HALTS_FILE
from switchback.wire.messages import PROTOCOL, Hello, Refuse
from switchback.wire.stamp import Status
from tests.node.world import World as NodeWorld
from tests.schedule.served import FIRST_TOKENS, TOKENS
from tests.schedule.world import T0, S, World, experiment
from tests.waiting import etcd_processes, until
from verification.harness.creating import create_file_soon
from verification.simulation.loop import simulated

CLUSTERS = [f"cache-{number}" for number in range(6)]
FILE = """
name = "{name}"
clusters = {clusters}
start = {start}
block = "1h"
duration = "2d"
seed = 1
primary = "ms"
metrics.ms.better = "lower"
"""
ASKED = AskedHalt(T0, "someone")


def create(name):
    create_file_soon(partial(FILE.format, name=name, clusters=json.dumps(CLUSTERS)), 5)


def status(gate, name="eviction"):
    return next((stamp.status for stamp in gate.begin().stamps if stamp.experiment == name), None)


def test_the_last_server_halts_before_and_after_a_restart(install, cli, tmp_path, monkeypatch):
    monkeypatch.setenv(CORES_VARIABLE, "4")
    install.up(3)
    pager = tmp_path / "pager.toml"
    cli("credentials", "issue", "halt", "--out", pager)
    for name in ("first", "second", "spared"):
        create(name)

    with ExitStack() as stack:
        nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in CLUSTERS]
        for node in nodes:
            stack.callback(node.close, timeout=0)

        def everywhere(name, wanted):
            return all(status(node, name) is wanted for node in nodes)

        def halt_partly(name):
            answer = cli("--config", pager, "halt", name, "--json", check=False)
            return answer.returncode == 1 and "is partial" in answer.stderr and json.loads(answer.stdout)

        until(lambda: everywhere("spared", Status.CONFIRMED))
        install.kill("s2", "s3")
        until(lambda: not any(node.stats().connected for node in nodes))
        assert halt_partly("first")["state"] == "partial"
        until(lambda: everywhere("first", Status.HALTED))

        install.kill("s1")
        install.start("s1")
        until(lambda: halt_partly("second"))
        until(lambda: everywhere("second", Status.HALTED))

        install.kill("s1")
        install.up(3)
        states = {"first": "halted", "second": "halted", "spared": "running"}
        until(
            lambda: {one["name"]: one["state"] for one in json.loads(cli("list", "--json").stdout)} == states
        )
        until(lambda: all(node.stats().connected for node in nodes))
        assert everywhere("first", Status.HALTED) and everywhere("spared", Status.CONFIRMED)
        assert "Halted at" in cli("--config", pager, "halt", "spared").stdout


def test_a_halt_that_cannot_be_committed_is_passed_to_the_other_servers(three_servers, tmp_path):
    create("eviction")
    config = load_config()
    with ExitStack() as stack:
        nodes = []
        for cluster, address in zip(CLUSTERS, config.ingest, strict=False):
            one = replace(config, ingest=(address,))
            nodes.append(switchback.connect(cluster, config=one, spool_dir=tmp_path / "spool"))
            stack.callback(nodes[-1].close, timeout=0)
        until(lambda: all(status(node) is Status.CONFIRMED for node in nodes))
        members = etcd_processes(tmp_path)
        assert members
        for process in members:
            process.suspend()
            stack.callback(process.resume)
        with pytest.raises(NoServerError):
            Client(replace(config, api=config.api[:1]), patience_s=0).call(
                "POST", "/v1/experiments/eviction/halt"
            )
        until(lambda: all(status(node) is Status.HALTED for node in nodes))


@simulated
async def test_a_halt_in_a_refusal_outranks_later_grants():
    with NodeWorld() as world:
        node = await world.ready_node()
        world.platform.sessions[-1].send(Refuse("unavailable", "no quorum", halted=("eviction", "other")))
        await asyncio.sleep(0.1)
        assert status(node) is Status.HALTED
        world.platform.revision += 1
        await asyncio.sleep(200)
        assert node.stream.stats().connected and status(node) is Status.HALTED


@simulated
async def test_a_halt_in_an_older_grant_counts():
    with NodeWorld() as world:
        node = await world.ready_node()
        world.platform.halted = True
        world.platform.sessions[-1].send(replace(world.platform.grant(node.id), revision=0))
        await asyncio.sleep(0.1)
        assert status(node) is Status.HALTED


@simulated
async def test_the_halt_of_another_experiment_changes_nothing():
    with NodeWorld() as world:
        node = await world.ready_node()
        world.platform.sessions[-1].send(Refuse("unavailable", "no quorum", halted=("other",)))
        await asyncio.sleep(0.1)
        assert status(node) in (Status.CONFIRMED, Status.CLOCK)


@pytest.fixture
async def world():
    world = World()
    await world.server(FIRST_TOKENS).create(experiment())
    return world


async def started(world, folder):
    catalog = world.server(FIRST_TOKENS)
    halts = Halts(catalog)
    disk = HaltDisk(halts, folder)
    if not world.store.down:
        await catalog.read()
    return catalog, halts, disk


async def test_only_the_clusters_own_nodes_hear_of_it_after_a_restart(world, tmp_path):
    catalog, _, disk = await started(world, tmp_path)
    await catalog.halt("eviction")
    await disk.save()
    world.store.down, world.knows_time = True, False
    catalog, halts, _ = await started(world, tmp_path)
    door = Door(Introduce("", "s1"), None, SystemClock(), 1)
    door._follow_admissions(admissions_of(catalog, halts))

    def news_for(token, cluster):
        return door.halted(Hello(PROTOCOL, token, cluster, "0" * 32, "node", "app", 0, 0))

    assert news_for(TOKENS["node"], "a") == ("eviction",)
    assert news_for(TOKENS["node"], "elsewhere") == news_for("guess", "a") == ()


async def test_a_halt_that_waited_past_the_end_is_still_recorded(world, tmp_path):
    _, halts, _ = await started(world, tmp_path)
    world.store.down = True
    for name in "eviction", "misspelt":
        halts.ask(name, ASKED)
        with pytest.raises(UnavailableError):
            await halts.commit(name)
    world.store.down, world.now_us = False, T0 + 5000 * S
    assert (await halts.commit("eviction")).halted_by == "someone"
    with pytest.raises(NotFoundError):
        await halts.commit("misspelt")
    assert not halts.uncommitted


async def test_a_damaged_or_unwritable_file_does_not_stop_a_halt(world, tmp_path):
    (tmp_path / HALTS_FILE).write_bytes(b"\xff{")
    (tmp_path / f"{HALTS_FILE}.new").symlink_to(tmp_path / "missing" / "file")
    catalog, halts, disk = await started(world, tmp_path)
    halts.ask("eviction", ASKED)
    assert not await disk.save() and catalog.grants("a")[0].halted
    assert await disk.save()
