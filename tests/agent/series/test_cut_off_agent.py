"""An agent that measures takes a harmful setting back while no server answers."""

import json
import signal
from collections import Counter

import pytest

from tests.agent.rig import pool_agent
from tests.agent.series.targets import text
from tests.waiting import until

TABLE = """[metrics]
failed = { better = "lower", series = "failed", per = "asked", counter = "added", halt_above = 0.05 }
"""


@pytest.mark.parametrize("asked", [500, 2500], ids=["at once", "when the watch knows what is usual"])
def test_it_restores_control_within_a_minute_and_tells_the_servers_afterwards(rig, serve, install, asked):
    counts, state = Counter(), {"harms": False}

    def pool_size():
        return json.loads((rig.folder / "pool.json").read_text())["pool_size"]

    def page():
        counts.update(asked=100, failed=50 * (state["harms"] and pool_size() == 16))
        return f"asked_total {counts['asked']}\nfailed_total {counts['failed']}\n"

    cluster = rig.create(arms="control.pool_size = 4\ntreatment.pool_size = 16", metrics=(), table=TABLE)
    pool_agent(rig, cluster, "--scrape", serve(text(page)).address, "--scrape-every", "1s")
    until(lambda: pool_size() == 16 and counts["asked"] >= asked)
    install.send(signal.SIGSTOP, "s1")
    try:
        state["harms"] = True
        until(lambda: pool_size() == 4, 60)
    finally:
        install.send(signal.SIGCONT, "s1")
    until(lambda: "halt_above" in rig.cli("history", "e", check=False).stdout)
