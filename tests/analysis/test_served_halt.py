"""The verdict of a real cluster that was halted while it had no quorum."""

import json
import threading
import time

import pytest

import switchback
from tests.waiting import until
from verification.harness.creating import create_now

PAIR_S, RUN_S, OUTAGE_S = 2, 16, 6
EXPERIMENT = """
name = "pool"
clusters = ["a"]
start = "now"
block = "1s"
washout = "200ms"
duration = "10m"
settles_within = "100ms"
auto_halt = false
seed = 1
primary = "latency_ms"
metrics.latency_ms.better = "lower"
"""


def test_the_run_ends_where_treatment_ended(three_servers, cli, tmp_path):
    stop = threading.Event()

    def serve(node):
        while not stop.wait(0.01):
            request = node.begin()
            treated = request.arm("pool") == "treatment"
            request.record(latency_ms=10 - 2 * treated)

    def results():
        return json.loads(cli("results", "pool", "--json").stdout)

    with switchback.connect("a", spool_dir=tmp_path / "spool") as node:
        assert node.wait_ready(90)
        start = create_now(EXPERIMENT)
        app = threading.Thread(target=serve, args=(node,))
        app.start()
        try:
            time.sleep(max(start + RUN_S - time.time(), 0))
            three_servers.kill("s2", "s3")
            asked = time.time()
            assert "is partial" in cli("halt", "pool", check=False).stderr
            answered = time.time()
            time.sleep(OUTAGE_S)
            three_servers.up(3)
            until(lambda: json.loads(cli("list", "--json").stdout)[0]["state"] == "halted")
            assert node.flush(timeout=60)
            until(lambda: (found := results())["pairs"] == found["planned_pairs"])
        finally:
            stop.set()
            app.join()

    found = results()
    assert (asked - start) // PAIR_S <= found["pairs"] <= (answered - start) // PAIR_S
    assert found["effect"] == pytest.approx(-2, rel=1e-12)
    assert not any("lost" in each for each in (*found["reasons"], *found["notes"]))
