"""`results` and `plan --from` against a real server, fed by the SDK."""

import json
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from subprocess import CompletedProcess

import pytest

import switchback
from tests.waiting import until
from verification.harness.creating import create_now

EXPERIMENT = """
name = "eviction"
clusters = ["cache-01"]
start = "now"
block = "500ms"
washout = "100ms"
duration = "12s"
seed = 1
primary = "latency_ms"

[arms]
control = { policy = "lru" }
treatment = { policy = "lfu" }

[metrics]
latency_ms = { better = "lower", quantiles = [0.5] }
"""


@pytest.mark.usefixtures("one_server", "no_collections")
def test_results_and_a_plan_come_from_sealed_blocks(
    cli: Callable[..., CompletedProcess[str]], tmp_path: Path
) -> None:
    with switchback.connect("cache-01", spool_dir=tmp_path / "spool") as node:
        assert node.wait_ready(90)
        start = datetime.fromtimestamp(create_now(EXPERIMENT), UTC)
        due_s = time.time()
        while datetime.now(UTC) < start + timedelta(seconds=12):
            request = node.begin()
            request.record(latency_ms=8.0 if request.arm("eviction") == "treatment" else 10.0)
            due_s += 0.002  # A busy machine must not give one arm less traffic.
            time.sleep(max(0, due_s - time.time()))
    until(lambda: json.loads(cli("results", "eviction", "--json").stdout)["pairs"] >= 12)
    found = json.loads(cli("results", "eviction", "--json").stdout)

    assert (found["effect"], found["look"], found["seals"]["count"]) == (pytest.approx(-2), "final", 24)
    assert found["seals"]["digest"] in cli("results", "eviction").stdout
    assert cli("results", "eviction", "--settles-within", "0s").stdout.startswith("Ship it.")
    assert cli("results", "eviction").stdout.startswith("Do not ship on this evidence.")
    assert 'block = "500ms"' in cli("plan", "--from", "eviction", "--effect", "1%").stdout
    assert "nothing" in cli("results", "nothing", check=False).stderr

    times = ("--from", (start + timedelta(seconds=3.2)).isoformat(), "--to")
    incident = (*times, (start + timedelta(seconds=3.4)).isoformat(), "--reason", "<b>INC-7</b>")
    assert "Blocks 6 to 7 of eviction are set aside" in cli("set-aside", "eviction", *incident).stdout
    assert (
        "UTC offset"
        in cli("set-aside", "eviction", *times, "2027-02-03", "--reason", "x", check=False).stderr
    )
    after = json.loads(cli("results", "eviction", "--json", "--html", tmp_path / "report.html").stdout)
    assert (after["set_aside"]["pairs"], after["seals"]) == ([3], found["seals"])
    assert after["metrics"][0]["count"] < found["metrics"][0]["count"]
    event = json.loads(cli("history", "eviction", "--json").stdout)[-1]
    assert (event["action"], "admin" in event["by_name"]) == ("set_aside", True)
    report = (tmp_path / "report.html").read_text()
    assert report.count("&lt;b&gt;INC-7") == 2
    assert "With every pair" in report
