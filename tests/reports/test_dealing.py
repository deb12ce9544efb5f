"""Each experiment is analyzed by one server's reader, and any server gives its answer."""

import http.client
import json
from contextlib import closing
from urllib.parse import urlsplit

import psutil
import pytest
from msgspec.structs import replace

import switchback
from switchback.analysis.results import results
from switchback.config import load_config
from switchback.ledger.seal import LATEST_FORMAT
from switchback.schedule.experiment import Experiment, Metric
from switchback.server.http.reader_link import ANSWERED_BY
from switchback.server.placement.assigner import Assigner
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Heartbeat
from switchback.server.results import follower
from switchback.server.results import reader as reader_module
from switchback.server.results.reader import Reader
from tests.creating import created
from tests.reports.logs import Owner, new_record
from tests.waiting import until

WORKING = Heartbeat(
    name="",
    api_url="",
    ingest_address="",
    pid=1,
    data_dir="",
    has_time=True,
    reads_format=LATEST_FORMAT,
    writes_format=LATEST_FORMAT,
)


def deal(down=(), **of_c):
    heartbeats = {name: replace(WORKING, name=name, **(of_c if name == "c" else {})) for name in "abc"}
    assignment = Assigner("a", starting=False).next(Assignment(), heartbeats, down, (), 0)
    return [assignment.reader_of(f"e{number}").name for number in range(100)]


@pytest.mark.parametrize(
    "fault", [{"down": ["c"]}, {"reader_fails": True}, {"reads_format": 6, "writes_format": 6}]
)
def test_only_the_experiments_of_a_reader_that_is_out_move(fault):
    before, after = deal(), deal(**fault)
    assert all(before.count(name) > 20 for name in "abc")
    assert {move for move in zip(before, after, strict=True) if move[0] != move[1]} == {
        ("c", "a"),
        ("c", "b"),
    }
    assert "c" not in after


@pytest.mark.parametrize(
    ("dealt", "free_bytes", "kept"), [(True, 1e12, True), (False, 1e12, False), (True, 0, False)]
)
async def test_a_reader_adds_only_new_seals_to_its_own_panels(
    meta, store, monkeypatch, dealt, free_bytes, kept
):
    monkeypatch.setattr(follower, "PUBLISH_REPORTS", 1)
    monkeypatch.setattr(follower, "PUBLISH_REPORTS_PER_SHARD", 0)
    monkeypatch.setattr(reader_module, "MAX_PANELS_BYTES", 0)
    monkeypatch.setattr(reader_module, "MAX_EXPERIMENTS", 1)
    monkeypatch.setattr(reader_module, "free_memory_bytes", lambda: free_bytes)
    first, second = new_record(), new_record("f", seed=2)
    owner, reader = (
        Owner(meta, store, "a", first, second),
        Reader(meta, store, lambda _: True, lambda _: dealt),
    )
    panels = []
    for _ in range(2):
        await owner.run(6)
        assert await reader.follower.publish_if_due()
        panels.append(await reader.analyze(first, lambda panel, _: panel))
        assert await reader.analyze(first, results) == await Reader(meta, store).analyze(first, results)
        await reader.analyze(second, results)
    assert (panels[0] is panels[1]) == kept


def test_any_server_answers_through_the_dealt_reader_and_without_it(three_servers, cli, tmp_path):
    config = load_config()

    def ask(url, token=config.reader_token, path="experiments/e/results"):
        with closing(
            http.client.HTTPSConnection(urlsplit(url).netloc, timeout=60, context=config.tls())
        ) as link:
            link.request("GET", f"/v1/{path}", headers={"Authorization": f"Bearer {token}"})
            response = link.getresponse()
            return response.status, response.headers[ANSWERED_BY], response.read()

    def agreed(urls):
        answers = set(map(ask, urls))
        status, reader, body = answers.pop()
        return not answers and status == 200 and not json.loads(body)["running"] and (reader, body)

    with switchback.connect("a-1", spool_dir=tmp_path / "spool") as node:
        assert node.wait_ready(60)
        grid = {"start_us": 0, "block_us": 1_000_000, "washout_us": 250_000, "blocks": 4}
        created(
            Experiment(
                name="e", weights={"a-1": 1.0}, seed=1, primary="x", metrics={"x": Metric("lower")}, **grid
            ),
            4_000_000,
        )
        reader, body = until(lambda: node.begin().record(x=1) or agreed(config.api))
    assert json.loads(body)["seals"]["count"] == 4
    assert {ask(url, path="pages/experiments/e")[:2] for url in config.api} == {(200, reader)}

    for team, status in ("a", 200), ("b", 404):
        cli("credentials", "issue", "reader", "--cluster", f"{team}-*", "--out", tmp_path / f"{team}.toml")
        token = load_config(tmp_path / f"{team}.toml").reader_token
        assert [ask(url, token)[0] for url in config.api] == [status] * 3

    servers = sorted(
        json.loads(cli("status", "--json", check=False).stdout)["servers"], key=lambda each: each["name"]
    )
    others = [url for url, server in zip(config.api, servers, strict=True) if server["name"] != reader]
    paused = [psutil.Process(pid) for server in servers if server["name"] == reader for pid in server["pids"]]
    try:
        for process in paused:
            process.suspend()
        # A paused server keeps its connections open. Only an election in etcd may fail a read meanwhile.
        assert until(lambda: (answer := ask(others[0]))[0] != 503 and answer)[::2] == (200, body)
        successor, again = until(lambda: agreed(others))
        assert successor != reader and again == body
    finally:
        for process in paused:
            process.resume()
    until(lambda: agreed(config.api) == (reader, body))
