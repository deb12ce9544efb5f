"""Candidates on a real server, through the SDK and the commands."""

import json
import threading
from contextlib import ExitStack

import switchback
from tests.waiting import until

FILE = """
name = "pool"
clusters = ["a", "b", "c"]
start = "now"
block = "1s"
washout = "200ms"
duration = "1h"
lease = "6s"
seed = 1
primary = "ms"
auto_halt = false
metrics.ms.better = "lower"
arms = { control.size = 10, small.size = 5, large.size = 20 }
"""


def test_a_winner_is_chosen_served_by_name_and_audited(install, cli, tmp_path):
    install.up(1)
    (tmp_path / "pool.toml").write_text(FILE)
    assert "It screens large, small for up to 1m12s" in cli("create", tmp_path / "pool.toml").stdout
    with ExitStack() as stack:
        served, done = set(), threading.Event()
        nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in "abc"]
        for node in nodes:
            stack.callback(node.close, timeout=0)

        def serve():
            while not done.wait(0.02):
                for request in (node.begin() for node in nodes):
                    size = request.settings("pool").get("size", 10)
                    served.update((stamp.version, request.arm("pool"), size) for stamp in request.stamps)
                    request.record(ms=100 - size)

        (serving := threading.Thread(target=serve)).start()
        stack.callback(serving.join)
        stack.callback(done.set)
        until(lambda: any(version == 2 and arm != "control" for version, arm, _ in served.copy()), 150)
    results = json.loads(cli("results", "pool", "--json").stdout)
    assert {(arm, size) for _, arm, size in served} <= {("control", 10), ("small", 5), ("large", 20)}
    assert {arm for version, arm, _ in served if version == 2} - {"control"} == {results["winner"]}
    assert "Winner" in cli("results", "pool").stdout
    assert f"{results['winner']} has won" in cli("history", "pool").stdout
    blocks = json.loads(cli("blocks", "pool", "--json").stdout)
    assert {each["arm"] for each in blocks} == {"control", "small", "large"}
    audit = json.loads(cli("audit", "pool", "--json").stdout)
    assert (audit["ok"], audit["steps"]) == (True, 1)
