"""Every described operation is called on a real server or agent, and its answer is checked."""

import ast
import base64
import json
import re
import time
from pathlib import Path

import msgspec

import switchback
import switchback.server.http
from switchback.api.credentials import token_hash
from switchback.ledger.seal import LATEST_FORMAT
from switchback.log.chain import HEADS, decode_head
from tests.agent.rig import Agent
from tests.observe.asking import DescribedApi
from tests.waiting import until

ROOT = "/v1/experiments/{name}"


def test_the_server(one_server, tmp_path):
    config = one_server.config
    api = DescribedApi(config.api[0], config.admin_token, config.tls())

    def created():
        experiment = {
            "name": "e",
            "weights": {"a": 1, "b": 1},
            "start_us": None,
            "block_us": 500_000,
            "washout_us": 0,
            "blocks": 4000,
            "hold_us": 0,
            "seed": 1,
            "auto_halt": False,  # The values are noise, which a verdict may take for harm.
            "primary": "x",
            "metrics": {"x": {"better": "lower", "quantiles": [0.5]}},
            "control": {"policy": "lru"},
            "treatment": {"policy": "lfu"},
        }
        assert api.ask("POST", "/v1/experiments", {"experiment": experiment})[0] == 200
        return experiment | {"start_us": api.ask("GET", ROOT + "/schedule", name="e")[1]["start_us"]}

    def has_a_pilot():
        for node in nodes:
            node.begin().record(x=time.time() % 0.01)
        return api.ask("GET", ROOT + "/pilot", name="e")[0] == 200

    with (
        switchback.connect("a", spool_dir=tmp_path / "a") as a,
        switchback.connect("b", spool_dir=tmp_path / "b") as b,
    ):
        assert a.wait_ready(60)
        a.begin().record(x=1)
        assert a.flush(60) and api.ask("GET", "/v1/totals", query="metric=x")[1]["sums"][0][0] == 1
        nodes, experiment = (a, b), created()
        until(has_a_pilot)
        for method, path in sorted(api.operations):
            if method == "GET":
                api.ask("GET", path, name="e", cluster="a", block=1)
                api.ask("GET", path, name="e", cluster="a", block=3900, query="first_block=1&cluster=b")
                api.ask("GET", path, name="none", cluster="none", block=1, query="first_block=x")
            else:
                api.ask(method, path, {"what": 1}, name="none", cluster="none", id="none")
            public = not api.document["paths"][path][method.lower()]["security"]
            status, _ = api.ask(method, path, token="", name="e", cluster="a", block=1, id="none")
            assert status == (200 if public else 401)
        api.ask("POST", "/v1/clusters/{cluster}/cache-check", {"control": {}, "treatment": {}}, cluster="a")
        api.ask("POST", "/v1/clusters/{cluster}/check", {"control": {}, "treatment": {}}, cluster="a")
        api.ask("POST", "/v1/clusters/{cluster}/marks", {"streams": [a.stats().stream]}, cluster="a")
    _, snapshot = api.ask("GET", "/v1/backup/snapshot", query=f"reads_format={LATEST_FORMAT}")
    head = base64.b64decode(snapshot["entries"][HEADS + "a"])
    wanted = msgspec.to_builtins({"segments": [decode_head(head).tail]})
    api.ask("POST", "/v1/backup/segments", json.loads(json.dumps(wanted)))
    api.ask(
        "POST", "/v1/backup/chain", json.loads(msgspec.json.encode({"newest": decode_head(head).reports}))
    )
    api.ask("POST", ROOT + "/edit", {"experiment": experiment | {"blocks": 4002}}, name="e")
    api.ask("POST", ROOT + "/apply", {"experiment": experiment | {"blocks": 4004}}, name="e")
    incident = {"from_us": 0, "to_us": experiment["start_us"] + 1, "reason": "x"}
    api.ask("POST", ROOT + "/set-aside", incident, name="e")
    assert api.ask("GET", "/v1/totals")[0] == 400
    for prefix, named in ("/v1", {}), (ROOT, {"name": "e"}):
        _, paused = api.ask("POST", prefix + "/pause", {"reason": "x"}, **named)
        api.ask("GET", "/v1/receipts", query=f"experiment=e&pause={paused['pause']}&explain=1")
        api.ask("POST", prefix + "/resume", {}, **named)
    api.ask("POST", "/v1/alertmanager", {"alerts": [{"status": "firing"}]})
    api.ask("POST", ROOT + "/halt", name="e")
    api.ask("POST", "/v1/retention", {"keep_us": None})
    api.ask("POST", "/v1/homes", {"homes": {}})
    api.ask("POST", "/v1/clock", {})
    _, issued = api.ask("POST", "/v1/credentials", {"sha256": token_hash("one"), "role": "reader"})
    api.ask("POST", "/v1/credentials/{id}/rotate", {"sha256": token_hash("two")}, id=issued["id"])
    api.ask("POST", "/v1/credentials/{id}/revoke", id=issued["id"])
    assert api.succeeded == api.operations
    assert not re.search("/launch", " ".join(api.document["paths"]))


def test_no_route_of_the_api_goes_undescribed():
    plain = [
        ast.unparse(node.args[0])
        for file in Path(switchback.server.http.__file__).parent.glob("*.py")
        for node in ast.walk(ast.parse(file.read_text()))
        if isinstance(node, ast.Call) and re.fullmatch(r"web\.(get|post|put|delete)", ast.unparse(node.func))
    ]
    assert plain and not [path for path in plain if re.match(r"'/v1/(?!pages/)|root", path)]


def test_the_agent(rig):
    api = DescribedApi(Agent(rig, "--cluster", rig.create(), "--listen", 0).url)
    one = "/ofrep/v1/evaluate/flags/{key}"
    until(lambda: api.ask("POST", one, {"context": {"targetingKey": "u"}}, key="e.policy")[0] == 200)
    stamp = api.ask("POST", "/ofrep/v1/evaluate/flags", {})[1]["metadata"]["stamp"]
    measurement = {"stamp": stamp, "time_ms": time.time() * 1000, "metrics": {"x": 1.5, "y": True, "z": None}}
    assert api.ask("POST", "/v1/record", {"id": "1", "measurements": [measurement]})[0] == 202
    assert api.ask("POST", "/v1/record", {"id": "1", "measurements": []})[0] == 409
    assert api.ask("POST", one, {}, key="none")[0] == 404
    for method, path in api.operations:
        assert api.ask(method, path, [] if method == "POST" else None, key="e")[0] == (
            400 if method == "POST" else 200
        )
    assert api.succeeded == api.operations
