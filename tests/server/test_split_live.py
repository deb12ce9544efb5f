"""A cluster outgrows a shard on real servers, at the real limit, and every command still sees one cluster."""

import asyncio
import json
import os
import shutil
import threading
from contextlib import ExitStack

import pyarrow.parquet as pq

import switchback
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.node.link.tls import open_tls
from switchback.server.ingest.limits import SPLIT_STREAMS
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame
from switchback.wire.messages import PROTOCOL, Hello, Welcome
from tests.observe.asking import Api, samples
from tests.waiting import until

CROWD = SPLIT_STREAMS + 50
FILE = """
name = "{name}"
clusters = ["big"]
start = "now"
block = "2s"
duration = "1h"
seed = 1
primary = "{name}"
auto_halt = false
metrics.{name} = {{ better = "lower", {limit} }}
"""


def create(cli, folder, name, limit="quantiles = []"):
    (folder / name).write_text(FILE.format(name=name, limit=limit))
    cli("create", folder / name)


async def register_a_crowd(config):
    """Each of its streams joins the roster and vanishes."""
    tls, left = config.tls(), iter(range(CROWD))

    async def answer(address, hello):
        connection, frames = await open_tls(tls, address), FrameReader(FROM_SERVER)
        try:
            connection.write(encode_frame(hello))
            while data := await connection.read():
                for message in frames.feed(data):
                    return message
        finally:
            connection.abort()

    async def register_some():
        address = config.ingest[0]
        for _ in left:
            hello = Hello(PROTOCOL, config.node_token, "big", os.urandom(16).hex(), "crowd", "app", 0, 0)
            while not isinstance(await answer(address, hello), Welcome):
                await asyncio.sleep(0.1)

    await asyncio.gather(*(register_some() for _ in range(200)))


def serve_from_both_halves(stack, spool):
    """Only the upper half's treatment does harm."""
    nodes, done = {}, threading.Event()
    while len(nodes) < 2:
        node = stack.enter_context(switchback.connect("big", name="app", spool_dir=spool))
        assert node.wait_ready(60)
        if nodes.setdefault(node.stats().stream >= "8", node) is not node:
            assert node.close(60)

    def serve():
        while not done.wait(0.01):
            for upper, node in nodes.items():
                request = node.begin()
                request.record(plain=1, after=1, harm=upper and request.arm("harm") == "treatment")

    (serving := threading.Thread(target=serve)).start()
    stack.callback(serving.join)
    stack.callback(done.set)
    return list(nodes.values())


def seals(name):
    return list(sealed_blocks(Client(), name))


def test_every_command_sees_one_cluster(three_servers, cli, tmp_path):
    install, config = three_servers, three_servers.config

    def report(*command):
        return json.loads(cli(*command, "--json").stdout)

    def shards():
        return sorted(shard for server in report("status")["servers"] for shard in server["shards"])

    def is_halted():
        return any(one["state"] == "halted" for one in report("status")["experiments"])

    def status_with_the_crowd():
        """A status leaves out a server that is slow to answer, and each shard learns of a halt by itself."""
        status = report("status")
        awaited = [each["awaited"] for each in status["waiting"]]
        return len(awaited) > 1 and max(awaited) >= CROWD and "crowd" in str(status["problems"]) and status

    def away_in_both_shards():
        scrapes = [Api(url, config.reader_token, config.tls()).scrape() for url in config.api]
        away = [
            each for one in scrapes for each in samples(one, "cluster_streams", cluster="big", state="away")
        ]
        return len(away) > 1 and away

    with ExitStack() as stack:
        nodes = serve_from_both_halves(stack, tmp_path / "spool")
        create(cli, tmp_path, "plain")
        until(lambda: seals("plain"))
        asyncio.run(register_a_crowd(config))
        until(lambda: shards() == ["big", "big/80"] and all(node.stats().connected for node in nodes))

        create(cli, tmp_path, "harm", "halt_above = 0.05")
        until(is_halted)
        assert not seals("harm")
        status = until(status_with_the_crowd)
        assert sorted((each["experiment"], each["cluster"]) for each in status["waiting"]) == [
            ("harm", "big"),
            ("plain", "big"),
        ]
        assert max(each["awaited"] for each in status["waiting"]) == CROWD
        (problem,) = status["problems"]  # The crowd has vanished with its leases, and the halt was not heard.
        assert "harm is halted" in problem and "nodes of big (" in problem and "crowd" in problem
        assert len(report("nodes", "big")) == CROWD + 2
        away = until(away_in_both_shards)
        assert len(away) == 2 and sum(each.value for each in away) == CROWD

        marked = report("mark", "big", "crowd", "--gone")
        assert (len(marked["marked"]), marked["absent"]) == (CROWD, [])
        until(lambda: not report("status")["problems"])
        until(lambda: any(len(seal.missing) == CROWD for seal in seals("plain")))
        until(lambda: not seals("plain")[-1].missing)
        assert max(seal.roster_size for seal in seals("plain")) == CROWD + 2
        cli("backup", tmp_path / "backup")
        published = {seal.block: seal.digest for seal in seals("plain")}

        install.kill("s1", "s2", "s3")
        shutil.rmtree(install.folder / "data")
        cli("restore", tmp_path / "backup", install.folder)
        restored = seals("plain")
        assert restored[-1].block and all(published[seal.block] == seal.digest for seal in restored)
        until(lambda: shards() == ["big", "big/80"] and all(node.stats().connected for node in nodes))
        create(cli, tmp_path, "after")
        until(lambda: sum(seal.counts.included > 0 for seal in seals("after")) >= 2)
        assert {(seal.roster_size, len(seal.missing)) for seal in seals("after")} == {(2, 0)}

    for name in "plain", "harm", "after":
        cli("audit", name)
    cli("export", "plain", tmp_path / "export")
    exported = pq.read_table(next((tmp_path / "export" / "raw").rglob("*.parquet")), partitioning=None)
    assert set(exported["stream"].to_pylist()) == {node.stats().stream for node in nodes}
    counts = [(s.counts.included, s.counts.washout, s.counts.excluded, s.late) for s in seals("plain")]
    rows = exported.select(["block", "reason"]).to_pylist()
    lost = [row["block"] for row in rows if row["reason"] == "lost_block"]
    assert len(seals("plain")) == len(restored) and len(rows) - len(lost) == sum(map(sum, counts))
    assert all(block > restored[-1].block for block in lost)
