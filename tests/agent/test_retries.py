"""A record call counts once, whichever of a cluster's agents it is sent to."""

import time

from tests.agent.rig import Agent, call
from tests.agent.test_http import DEPTHS, confirmed, measurement


def test_a_call_that_is_retried_to_another_agent_is_stored_once(rig, one_server):
    def post(agent, body):
        assert call(f"{agent.url}/v1/record", body)[1]["unstamped"] == 0

    def body(name, value, rows=10, metrics=("x",)):
        row = measurement(confirmed(first)["metadata"]["stamp"], **dict.fromkeys(metrics, value))
        return {"id": name, "measurements": [row] * rows}

    rig.create("prefetch", block="2s", arms=DEPTHS, clusters=("a",))
    first, second = (Agent(rig, "--cluster", "a", "--name", name, "--listen", 0) for name in "12")
    confirmed(second)
    twice, elsewhere = body("1", 1), body("2", 1)
    large = body("3", 0.1, 9000, "abcdefghijklmnopqrstuvx")  # It takes several batches.
    for agent, sent in (first, twice), (second, twice), (second, elsewhere), (second, large), (first, large):
        post(agent, sent)
    spooled = body("4", 1)
    one_server.kill("s1")
    post(first, spooled)
    first.kill()
    post(second, spooled)
    one_server.up(1)
    first.start()
    blocks = rig.sealed_past("prefetch", "a", time.time())
    assert sum(sum(block["counts"].values()) + block["late"] for block in blocks) == 9030
    assert not any("no_stamp" in block["excluded"] for block in blocks)
    assert rig.json("audit", "prefetch")["ok"]
